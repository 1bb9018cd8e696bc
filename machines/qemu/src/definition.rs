//! Turns a VM's definition into QEMU's devices, within what the host allows.
//!
//! Every file is opened here, and QEMU names it by its descriptor. So no text of an operator's
//! reaches QEMU's option parser, and a file cannot be swapped after it has been checked.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::File;
use std::os::fd::{AsRawFd, OwnedFd, RawFd};
use std::path::PathBuf;
use std::process::Command;

use serde::{Deserialize, Serialize};
use serde_json::json;
use stillpoint_api::{Accelerator, DiskFormat, Vm, VmDisk};

use crate::editions::NOT_THE_SOURCES;
use crate::files::Access;
use crate::locks::Use;
use crate::preface::{BootFiles, OwnFiles};
use crate::probe::vendor_under;
use crate::{confine, files, locks, tap};

/// What a host's operator allows.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Policy {
    /// QEMU itself, by its absolute path.
    pub program: PathBuf,
    pub folders: Vec<PathBuf>,
    #[serde(default)]
    pub local_folder: Option<PathBuf>,
    pub bridges: BTreeSet<String>,
    /// The host's own folders, with their links resolved.
    #[serde(default)]
    pub private: Vec<PathBuf>,
    /// QEMU's, as the daemon's probe found it.
    #[serde(default)]
    pub version: String,
}

/// How a copy comes to its disks.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Arrival {
    /// An operator has just defined it.
    Alone,
    /// It comes from a file, or takes a lost guest's place.
    Again,
    /// It is on its way from another host, which must have them open.
    Incoming,
}

/// Keep it for as long as the copy lives, since its files carry the marks on the disks.
#[derive(Debug)]
pub struct Opened {
    pub cpu: String,
    pub accelerator: Accelerator,
    /// The disks, network cards and serial port.
    args: Vec<String>,
    cmdline: Option<String>,
    files: Vec<(File, Access)>,
    taps: Vec<OwnedFd>,
    /// The originals of the kernel and the initrd.
    marked: Vec<File>,
    /// Places in `files`.
    writable_disks: Vec<usize>,
    log: Option<usize>,
    pub(crate) own: OwnFiles,
}

/// `vm` must have been [completed](Vm::completed). An error is a sentence for the operator.
pub fn open(vm: &Vm, id: u128, arrival: Arrival, policy: &Policy) -> Result<Opened, String> {
    vm.check().map_err(|problem| problem.detail)?;
    let mut opened = Opened::without_devices(vm)?;
    let naming = |path: &str, cause| format!("cannot use {path}: {cause}");
    for path in vm.kernel.iter().chain(&vm.initrd) {
        opened.add_boot_file(path, id, policy).map_err(|it| naming(path, it))?;
    }
    for (index, disk) in vm.disks.iter().enumerate() {
        let added = opened.add_disk(index, disk, id, arrival, policy);
        added.map_err(|cause| naming(&disk.path, cause))?;
    }
    for (index, nic) in vm.nics.iter().enumerate() {
        let bridge = &nic.bridge;
        if !policy.bridges.contains(bridge) {
            return Err(format!("the host has no --vm-bridge {bridge}"));
        }
        let tap = tap::on_bridge(bridge)
            .map_err(|cause| format!("cannot put a tap on the bridge {bridge}: {cause}"))?;
        let (name, mac) = (format!("nic{index}"), nic.mac.as_ref().ok_or_else(incomplete)?);
        opened.add("-netdev", format!("tap,id={name},fd={},vhost=off", tap.as_raw_fd()));
        opened.add("-device", format!("virtio-net-pci,netdev={name},romfile=,mac={mac}"));
        opened.taps.push(tap);
    }
    let backend = match &vm.serial_log {
        Some(path) => {
            let file = files::open_log(policy, path).map_err(|it| naming(path, it))?;
            locks::mark(&file, id, Use::Log).map_err(|it| naming(path, it))?;
            opened.log = Some(opened.files.len());
            format!("file,append=on,path={}", opened.keep(file, Access::Write))
        }
        None => "null".into(),
    };
    opened.add("-chardev", format!("{backend},id=serial"));
    opened.add("-serial", "chardev:serial");
    Ok(opened)
}

fn incomplete() -> String {
    "the VM's definition is incomplete".into()
}

fn node_of(disk: usize) -> String {
    format!("disk{disk}")
}

fn name_of(file: &File) -> String {
    format!("/proc/self/fd/{}", file.as_raw_fd())
}

impl Opened {
    pub(crate) fn without_devices(vm: &Vm) -> Result<Self, String> {
        let machine_type = vm.machine_type.clone().ok_or_else(incomplete)?;
        let accelerator = vm.accelerator.ok_or_else(incomplete)?;
        Ok(Self {
            cpu: vm.cpu.clone().ok_or_else(incomplete)?,
            accelerator,
            args: Vec::new(),
            cmdline: vm.cmdline.clone(),
            files: Vec::new(),
            taps: Vec::new(),
            marked: Vec::new(),
            writable_disks: Vec::new(),
            log: None,
            own: OwnFiles {
                machine_type,
                vendor: vendor_under(accelerator),
                ..OwnFiles::default()
            },
        })
    }

    /// A confined QEMU with these devices. It also inherits `others`, under their numbers.
    pub fn command(&self, policy: &Policy, others: &[RawFd]) -> std::io::Result<Command> {
        let taps = self.taps.iter().map(AsRawFd::as_raw_fd);
        let boot = self.own.boot.iter().map(AsRawFd::as_raw_fd);
        let inherited = taps.chain(boot).chain(others.iter().copied()).collect();
        let mut command = confine::qemu(&policy.program, &self.files, inherited)?;
        for (flag, file) in ["-kernel", "-initrd"].into_iter().zip(&self.own.boot) {
            command.arg(flag).arg(name_of(file));
        }
        if let Some(cmdline) = self.cmdline.as_ref().filter(|_| !self.own.boot.is_empty()) {
            command.args(["-append", cmdline]);
        }
        command.args(&self.args);
        Ok(command)
    }

    /// The next QEMU gets these, whatever has become of the originals.
    pub(crate) fn boot_from(&mut self, files: BootFiles) -> Result<(), String> {
        if files.len() != self.marked.len() {
            return Err("the stream is of a VM with other boot files".into());
        }
        (self.own.boot, self.own.complaint) = (files, None);
        Ok(())
    }

    /// The serial log, and QEMU's name for it.
    pub(crate) fn log(&self) -> std::io::Result<Option<(File, String)>> {
        let file = self.log.map(|place| &self.files[place].0);
        file.map(|file| Ok((file.try_clone()?, name_of(file)))).transpose()
    }

    pub(crate) fn writable_disks(&self) -> std::io::Result<Vec<File>> {
        self.writable_disks.iter().map(|place| self.files[*place].0.try_clone()).collect()
    }

    /// QEMU knows a file only by its descriptor, and a disk by its node.
    pub(crate) fn in_operators_terms(&self, complaint: &str, vm: &Vm) -> String {
        let mut paths = BTreeMap::new();
        for (index, (disk, (file, _))) in vm.disks.iter().zip(&self.files).enumerate() {
            paths.extend([(node_of(index), &disk.path), (name_of(file), &disk.path)]);
        }
        let boot = self.own.boot.iter().map(|file| name_of(file));
        paths.extend(boot.zip(vm.kernel.iter().chain(&vm.initrd)));
        let ends_word = |it: char| !it.is_alphanumeric() && it != '/';
        let translate = |piece: &str| {
            let word = piece.trim_end_matches(ends_word);
            paths.get(word).map_or(piece.into(), |path| piece.replacen(word, path, 1))
        };
        let mut text: String = complaint.split_inclusive(ends_word).map(translate).collect();
        if complaint.contains("not a multiple of request alignment") {
            text += "; round its size up to a multiple of 4096 bytes, with `truncate -s %4096`";
        }
        text
    }

    fn add(&mut self, flag: &str, value: impl ToString) {
        self.args.extend([flag.into(), value.to_string()]);
    }

    /// Returns QEMU's name for the file.
    fn keep(&mut self, file: File, access: Access) -> String {
        let name = name_of(&file);
        self.files.push((file, access));
        name
    }

    fn add_boot_file(&mut self, path: &str, id: u128, policy: &Policy) -> std::io::Result<()> {
        let file = files::open(policy, path, Access::Read)?;
        locks::mark(&file, id, Use::Read)?;
        self.own.boot.push(files::sealed_copy(&file)?.into());
        self.marked.push(file);
        Ok(())
    }

    fn add_disk(
        &mut self,
        index: usize,
        disk: &VmDisk,
        id: u128,
        arrival: Arrival,
        policy: &Policy,
    ) -> std::io::Result<()> {
        let access = if disk.read_only { Access::Read } else { Access::Write };
        let file = files::open(policy, &disk.path, access)?;
        match (disk.format, arrival) {
            (DiskFormat::Qcow2, _) => files::check_stands_alone(&file)?,
            (DiskFormat::Raw, Arrival::Alone) => files::check_is_raw(&file)?,
            // What a guest writes must not keep it from moving, or from being recovered.
            (DiskFormat::Raw, Arrival::Incoming | Arrival::Again) => {}
        }
        let is_incoming = arrival == Arrival::Incoming;
        let is_sources =
            locks::mark(&file, id, if disk.read_only { Use::Read } else { Use::Write })?;
        if disk.read_only {
            // It is judged when the stream says what the source has.
            self.own.editions.add(&disk.path, &file)?;
        } else if is_incoming && !is_sources {
            return Err(std::io::Error::other(NOT_THE_SOURCES));
        } else {
            self.writable_disks.push(self.files.len());
            self.own.writable.add(&disk.path, &file, disk.format)?;
        }
        let name = node_of(index);
        let mut node = json!({
            "node-name": name,
            "driver": disk.format,
            "read-only": disk.read_only,
            // Another host's cache must not hide a write.
            "cache": {"direct": true},
            // The device offers discards in any case, so the guest's hardware is the same.
            "discard": "unmap",
            "file": {"driver": "file", "filename": self.keep(file, access)},
        });
        if disk.format == DiskFormat::Qcow2 {
            node["backing"] = json!(null);
        }
        self.add("-blockdev", node);
        // A disk that fails stops the guest, which is better than a guest that loses a write.
        // But no wait makes a read-only disk take one.
        let werror = if disk.read_only { "report" } else { "stop" };
        self.add("-device", format!("virtio-blk-pci,drive={name},werror={werror},rerror=stop"));
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use std::fs;
    use std::os::unix::fs::symlink;

    use super::*;

    struct Rig(tempfile::TempDir);

    impl Rig {
        fn new() -> Self {
            let rig = Self(tempfile::tempdir().unwrap());
            fs::create_dir(rig.path("vms")).unwrap();
            rig
        }

        fn path(&self, name: &str) -> PathBuf {
            self.0.path().join(name)
        }

        fn open(&self, name: &str, format: &str, id: u128, how: Arrival) -> Result<Opened, String> {
            let vm = json!({"disks": [{"path": self.path(name), "format": format}]});
            let vm: Vm = serde_json::from_value(vm).unwrap();
            let (machine_type, accelerator) = (Some("q35".into()), Some(Accelerator::Tcg));
            let vm = Vm { machine_type, accelerator, ..vm }.completed(id, &Default::default());
            open(&vm, id, how, &Policy { folders: vec![self.path("vms")], ..Policy::default() })
        }

        fn refusal(&self, name: &str, format: &str) -> String {
            self.open(name, format, 1, Arrival::Alone).unwrap_err()
        }
    }

    #[test]
    fn only_plain_files_within_the_folders_are_opened() {
        let rig = Rig::new();
        fs::write(rig.path("outside"), "").unwrap();
        symlink("../outside", rig.path("vms/relative")).unwrap();
        symlink(rig.0.path(), rig.path("vms/absolute")).unwrap();
        let (fifo, mode) = (rig.path("vms/fifo"), rustix::fs::Mode::RWXU);
        rustix::fs::mkfifoat(rustix::fs::CWD, fifo, mode).unwrap();
        assert!(rig.refusal("outside", "raw").contains("no --vm-folder"));
        assert!(rig.refusal("vms/relative", "raw").contains("leads out"));
        assert!(rig.refusal("vms/absolute/outside", "raw").contains("leads out"));
        assert!(rig.refusal("vms/fifo", "raw").contains("not a plain file"));
        assert!(rig.refusal("vms/absent", "raw").contains("No such file"));

        fs::write(rig.path("vms/a,readonly=off"), "").unwrap();
        let opened = rig.open("vms/a,readonly=off", "raw", 1, Arrival::Alone).unwrap();
        assert!(opened.args.iter().all(|arg| !arg.contains("readonly=off")));
    }

    #[test]
    fn qemus_complaint_names_the_file_and_the_size_that_it_needs() {
        let rig = Rig::new();
        fs::write(rig.path("vms/odd"), "").unwrap();
        let opened = rig.open("vms/odd", "raw", 1, Arrival::Alone).unwrap();
        let vm = serde_json::from_value(json!({"disks": [{"path": "/vms/odd"}]})).unwrap();
        let name = name_of(&opened.files[0].0);
        let said = format!("drive=disk0,x: '{name}' {name}0: not a multiple of request alignment");
        let told = opened.in_operators_terms(&said, &vm);
        assert!(told.starts_with(&format!("drive=/vms/odd,x: '/vms/odd' {name}0:")), "{told}");
        assert!(told.contains("4096 bytes"), "{told}");
    }

    /// The daemon cannot tell when it starts, if the storage is not there then.
    #[test]
    fn a_folder_that_has_come_to_lead_to_the_hosts_own_is_refused() {
        let rig = Rig::new();
        symlink("vms", rig.path("link")).unwrap();
        let private = vec![rig.path("vms").canonicalize().unwrap().join("data")];
        let policy = Policy { folders: vec![rig.path("link")], private, ..Policy::default() };
        let refusal = files::open_log(&policy, rig.path("link/log").to_str().unwrap()).unwrap_err();
        assert!(refusal.to_string().contains("overlaps") && !rig.path("vms/log").exists());
    }

    #[test]
    fn an_image_that_names_another_file_is_refused() {
        let rig = Rig::new();
        let mut plain = [0; 104];
        plain[..8].copy_from_slice(b"QFI\xfb\0\0\0\x03");
        for (at, bits, words) in [(15, 104, "backing file"), (79, 4, "data file"), (0, 0, "qcow2")]
        {
            let mut header = plain;
            header[at] = bits;
            fs::write(rig.path("vms/image"), header).unwrap();
            assert!(rig.refusal("vms/image", "qcow2").contains(words), "{words}");
        }
        fs::write(rig.path("vms/image"), plain).unwrap();
        rig.open("vms/image", "qcow2", 1, Arrival::Alone).unwrap();
        assert!(rig.refusal("vms/image", "raw").contains("not raw"));
    }

    /// A VM of 0.3.0 that has not run since it moved has no lock on a read-only disk.
    #[test]
    fn an_old_sources_read_only_disk_is_judged_by_its_age_and_if_the_guest_ran_by_its_lock() {
        let rig = Rig::new();
        fs::write(rig.path("vms/base"), "").unwrap();
        let vm = json!({"disks": [{"path": rig.path("vms/base"), "read_only": true}]});
        let vm: Vm = serde_json::from_value(vm).unwrap();
        let (machine_type, accelerator) = (Some("q35".into()), Some(Accelerator::Tcg));
        let vm = Vm { machine_type, accelerator, ..vm }.completed(1, &Default::default());
        let policy = Policy { folders: vec![rig.path("vms")], ..Policy::default() };
        let editions = open(&vm, 1, Arrival::Incoming, &policy).unwrap().own.editions;
        let (now, hour) = (std::time::SystemTime::now(), std::time::Duration::from_secs(3600));
        let judge = |came_at, was_running| editions.require_of_old_source(came_at, was_running);
        judge(now + hour, false).unwrap();
        assert!(judge(now + hour, true).unwrap_err().contains("has been replaced"));
        // Whatever locks other VMs have on it.
        let has_birth = fs::metadata(rig.path("vms/base")).unwrap().created().is_ok();
        assert_eq!(judge(now - hour, false).is_err(), has_birth, "it is younger than the VM");
    }

    #[test]
    fn a_disk_has_one_guest_and_must_be_the_one_that_the_source_has_open() {
        let rig = Rig::new();
        fs::write(rig.path("vms/disk"), "").unwrap();
        let open = |id, how| rig.open("vms/disk", "raw", id, how);
        assert!(open(1, Arrival::Incoming).unwrap_err().contains("not shared"));
        let source = open(1, Arrival::Alone).unwrap();
        let destination = open(1, Arrival::Incoming).unwrap();
        drop(source);
        assert!(open(2, Arrival::Alone).unwrap_err().contains("another VM"));
        drop(destination);
    }
}
