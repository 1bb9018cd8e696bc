//! Turns a VM's definition into QEMU's devices, within what the host allows.
//!
//! Every file is opened here, and QEMU names it by its descriptor. So no text of an operator's
//! reaches QEMU's option parser, and a file cannot be swapped after it has been checked.

mod cards;
pub(crate) mod channel;
mod devices;
pub(crate) mod drives;
pub(crate) mod firmware;
pub mod hook;
pub(crate) mod models;
pub(crate) mod own_files;
pub(crate) mod port;
pub(crate) mod uncached;

use std::collections::BTreeMap;
use std::fs::File;
use std::io::{Error, ErrorKind};
use std::os::fd::{AsRawFd, OwnedFd, RawFd};
use std::process::Command;
use std::sync::Arc;

use stillpoint_api::{Accelerator, Device, Firmware, Size, Vm, VmDisk};

use self::cards::Tap;
use self::channel::Channel;
use self::devices::Devices;
use self::drives::Opener;
use self::models::vendor_under;
use self::own_files::{BootFiles, OwnFiles};
use self::port::Port;
pub use crate::files::Policy;
use crate::files::drive::Drive;
use crate::files::image_locks::ImageLocks;
use crate::files::locks::{self, Use};
use crate::files::volumes::Volumes;
use crate::files::{self, Access, identity, image, name_of};
use crate::network::tap;

/// How a copy comes to its disks.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Arrival {
    /// An operator has just defined it.
    Alone,
    /// It comes from a file, or takes a lost guest's place.
    Again,
    /// It is stopped here, and its local disks may have a move's names.
    Stopped,
    /// It is on its way from another host, which must have them open.
    Incoming,
}

/// Keep it for as long as the copy lives, since its files carry the marks on the disks.
#[derive(Debug)]
pub struct Opened {
    pub cpu: String,
    pub accelerator: Accelerator,
    pub(crate) devices: Devices,
    /// The cards, and what is behind the ports.
    args: Vec<String>,
    cmdline: Option<String>,
    pub(crate) drives: Vec<Drive>,
    /// Those of the definition, and any that it lacks.
    pub(crate) device_ids: Option<BTreeMap<String, String>>,
    /// Its first QEMU has no drives, since only its stream can say what they hold.
    awaits_luggage: bool,
    /// Each queue of each card.
    pub(crate) taps: Vec<Arc<OwnedFd>>,
    /// The originals of the kernel and the initrd.
    marked: Vec<File>,
    /// How many of the boot files are those.
    linux_files: usize,
    /// The last boot file is UEFI's code.
    has_uefi: bool,
    /// The code that this host has for a store of `store_bytes`.
    hosts_code: Option<Arc<File>>,
    store_bytes: u64,
    /// UEFI's variables, if the VM has no `nvram`.
    variables: Option<File>,
    log: Option<File>,
    pub(crate) port: Option<Arc<Port>>,
    pub(crate) own: OwnFiles,
    pub(crate) volumes: Volumes,
}

/// `vm` must have been [completed](Vm::completed). An error is a sentence for the operator.
pub fn open(vm: &Vm, id: u128, arrival: Arrival, policy: &Policy) -> Result<Opened, String> {
    open_after(vm, (id, ""), arrival, policy, None)
}

/// It takes over the taps of the `last` QEMU, since a supervisor has given up the right to make any.
pub(crate) fn open_after(
    vm: &Vm,
    (id, name): (u128, &str),
    arrival: Arrival,
    policy: &Policy,
    last: Option<&Opened>,
) -> Result<Opened, String> {
    vm.check().map_err(|problem| problem.detail)?;
    let mut opened = Opened::without_devices(vm)?;
    let laid_out = opened.devices.vm().clone();
    let taps = opened.add_cards(&laid_out, policy, last.map_or(&[], |last| &last.taps))?;
    policy.hook.iter().try_for_each(|hook| hook.prepare(vm, id, name, &taps))?;
    opened.volumes = Volumes::of(vm, policy);
    last.iter().try_for_each(|last| opened.volumes.require_all_of(&last.volumes))?;
    let naming = |path: &str, cause| format!("cannot use {path}: {cause}");
    for path in vm.kernel.iter().chain(&vm.initrd) {
        match opened.add_boot_file(path, id, policy) {
            Err(cause) if cause.kind() == ErrorKind::NotFound && arrival != Arrival::Alone => {
                opened.own.complaint = Some(naming(path, cause));
            }
            added => added.map_err(|cause| naming(path, cause))?,
        }
    }
    if arrival == Arrival::Incoming {
        crate::files::replaced::await_marks(vm, id, policy);
    }
    let mut ids = vm.device_ids.clone().unwrap_or_default();
    let has_secure_boot = opened.devices.has_secure_boot();
    let mut opener = Opener { guest: id, arrival, policy, has_secure_boot, own: &mut opened.own };
    for (index, disk) in laid_out.drives().enumerate() {
        let is_same = |it: &Drive| (&it.disk.path, it.disk.format) == (&disk.path, disk.format);
        let is_added = last.is_some_and(|last| !last.drives.iter().any(is_same));
        opener.arrival = if is_added { Arrival::Alone } else { arrival };
        if opener.arrival == Arrival::Alone {
            check_holds_its_base(disk, policy).map_err(|cause| naming(&disk.path, cause))?;
        }
        let drive = opener.open(disk, (index < vm.disks.len()).then_some(index));
        let drive = drive.map_err(|cause| naming(&disk.path, cause))?;
        // A move has a stronger proof: its source has that very file open.
        if disk.has_identity() && arrival != Arrival::Incoming {
            let is_new = opener.arrival == Arrival::Alone;
            identity::check(policy, (&disk.path, &drive.file), is_new, &mut ids)?;
        }
        opened.drives.push(drive);
    }
    opened.device_ids = vm.device_ids.as_ref().map(|_| ids);
    opened.own.editions.read_ahead(policy, &opened.drives, arrival == Arrival::Incoming);
    opened.own.drives.clone_from(&opened.drives);
    opened.own.locks = ImageLocks::of(id, &opened.drives).into();
    opened.awaits_luggage = arrival == Arrival::Incoming && !opened.own.luggage.is_empty();
    if opened.has_uefi {
        let store = vm.nvram.as_ref().map_or("OVMF", |nvram| &nvram.path);
        opened.add_uefi().map_err(|cause| naming(store, cause))?;
        if opened.hosts_code.is_none() {
            opened.own.complaint = Some(naming(store, Error::other(firmware::UNKNOWN_STORE)));
        }
    }
    if opened.own.complaint.is_some() {
        opened.own.boot.clear();
    }
    if vm.guest_agent {
        let agent = Channel::new().map_err(|cause| format!("cannot make a socket: {cause}"))?;
        opened.add("-chardev", agent.option());
        opened.own.agent = Some(agent);
    }
    vm.uuid.iter().for_each(|uuid| opened.add("-uuid", uuid));
    let log = match &vm.serial_log {
        Some(path) => {
            let file = files::open_log(policy, path).map_err(|it| naming(path, it))?;
            locks::mark(&file, id, Use::Log).map_err(|it| naming(path, it))?;
            Some(name_of(opened.log.insert(file)))
        }
        None => None,
    };
    let port = Port::new().map_err(|cause| format!("cannot make a serial port: {cause}"))?;
    opened.add("-chardev", port.option(log.as_deref()));
    opened.port = Some(port);
    Ok(opened)
}

/// For a clone that is yet to be made. Whatever else is wrong with its files shows as they are opened.
fn check_holds_its_base(disk: &VmDisk, policy: &Policy) -> std::io::Result<()> {
    let open = |path| files::open(policy, path, Access::Read);
    let Some((size, base)) = disk.size.zip(disk.backing.first()) else { return Ok(()) };
    match open(&base.path).and_then(|file| image::size_of(&file, base.format)) {
        Ok(bytes) if size.0 < bytes && open(&disk.path).is_err() => {
            Err(Error::other(format!("{} has {}, {}", base.path, Size(bytes), image::BELOW_BASE)))
        }
        _ => Ok(()),
    }
}

fn incomplete() -> String {
    "the VM's definition is incomplete".into()
}

impl Opened {
    pub(crate) fn without_devices(vm: &Vm) -> Result<Self, String> {
        let machine_type = vm.machine_type.clone().ok_or_else(incomplete)?;
        let accelerator = vm.accelerator.ok_or_else(incomplete)?;
        let devices = Devices::of(vm);
        Ok(Self {
            cpu: vm.cpu.clone().ok_or_else(incomplete)? + &devices.cpu_options(),
            accelerator,
            devices,
            args: Vec::new(),
            cmdline: vm.cmdline.clone(),
            drives: Vec::new(),
            device_ids: None,
            awaits_luggage: false,
            taps: Vec::new(),
            marked: Vec::new(),
            has_uefi: vm.firmware == Firmware::Uefi,
            linux_files: vm.kernel.iter().chain(&vm.initrd).count(),
            hosts_code: None,
            store_bytes: 0,
            variables: None,
            log: None,
            port: None,
            volumes: Volumes::default(),
            own: OwnFiles {
                machine_type,
                vendor: vendor_under(accelerator),
                picture_bytes: vm
                    .hardware
                    .iter()
                    .flat_map(|it| &it.devices)
                    .map(Device::picture_bytes)
                    .sum(),
                ..OwnFiles::default()
            },
        })
    }

    fn present_drives(&self) -> &[Drive] {
        if self.awaits_luggage { &[] } else { &self.drives }
    }

    /// The files that QEMU may open.
    pub(crate) fn files(&self) -> Vec<(&File, Access)> {
        let mut files = Vec::from_iter(self.log.iter().map(|log| (log, Access::Write)));
        for drive in self.present_drives() {
            files.push((&drive.file, drives::access_to(&drive.disk)));
            files.extend(self.own.locks.file_of(drive).map(|file| (file, Access::Write)));
            files.extend(
                drive.bases.iter().flat_map(|it| it.file.get()).map(|it| (it, Access::Read)),
            );
        }
        files
    }

    /// What else QEMU inherits, under the same numbers.
    pub(crate) fn descriptors(&self) -> Vec<RawFd> {
        let taps = self.taps.iter().map(AsRawFd::as_raw_fd);
        let in_memory = self.own.boot.iter().map(|it| &**it).chain(&self.variables);
        let in_memory = in_memory.chain(self.devices.blank_rom());
        let inherited = taps.chain(in_memory.map(AsRawFd::as_raw_fd));
        let inherited = inherited.chain(self.port.iter().flat_map(|port| port.descriptors()));
        let inherited = inherited.chain(self.own.agent.iter().map(|agent| agent.descriptor()));
        inherited.chain(hook::lifeline()).collect()
    }

    pub(crate) fn add_devices_to(&self, command: &mut Command) -> std::io::Result<()> {
        self.taps.iter().for_each(tap::attach_queue);
        let drives = self.present_drives();
        let (linux, uefi) = self.own.boot.split_at_checked(self.linux_files).unwrap_or_default();
        for (flag, file) in ["-kernel", "-initrd"].into_iter().zip(linux) {
            command.arg(flag).arg(name_of(file));
        }
        if let Some(cmdline) = self.cmdline.as_ref().filter(|_| !linux.is_empty()) {
            command.args(["-append", cmdline]);
        }
        if self.port.is_none() {
            command.args(["-chardev", "null,id=serial"]);
        }
        command.args(self.devices.arguments());
        for (index, drive) in drives.iter().enumerate() {
            let cache = self.own.uncached.lock().must_start_so(drive).then_some(",write-cache=off");
            let seen_as = self.devices.disk(index).map(|it| it + cache.unwrap_or_default());
            command.args(drives::arguments(drive, seen_as, self.own.locks.file_of(drive))?);
        }
        if let Some(code) = uefi.first().filter(|_| self.has_flash()) {
            command.args(firmware::arguments(code, self.variables.as_ref()));
        }
        command.args(&self.args).args(self.devices.blank_roms());
        Ok(())
    }

    /// The next QEMU gets these, whatever has become of the originals.
    pub(crate) fn boot_from(&mut self, files: BootFiles) -> Result<(), String> {
        if files.len() != self.linux_files + usize::from(self.has_uefi) {
            return Err("the stream is of a VM with other boot files".into());
        }
        (self.own.boot, self.own.complaint, self.awaits_luggage) = (files, None, false);
        Ok(())
    }

    /// For a VM without memory, whose store may have been replaced. It keeps its last code only if
    /// the host has none for that store.
    pub(crate) fn renew_firmware(&mut self) -> Result<(), String> {
        let Some(code) = self.own.boot.get_mut(self.linux_files) else { return Ok(()) };
        match self.hosts_code.clone() {
            Some(hosts) => *code = hosts,
            None if firmware::goes_with(code, self.store_bytes) => {}
            None => return Err(firmware::UNKNOWN_STORE.into()),
        }
        Ok(())
    }

    pub(crate) fn has_flash(&self) -> bool {
        self.own.boot.len() > self.linux_files && !self.awaits_luggage
    }

    /// The serial log, and QEMU's name for it.
    pub(crate) fn log(&self) -> std::io::Result<Option<(File, String)>> {
        self.log.as_ref().map(|file| Ok((file.try_clone()?, name_of(file)))).transpose()
    }

    /// Opened anew, since a flush of a duplicate would use up the error that a move's must see.
    pub(crate) fn writable_disks(&self) -> std::io::Result<Vec<File>> {
        let writable = self.drives.iter().filter(|it| !it.disk.read_only);
        writable.map(|it| File::open(name_of(&it.file))).collect()
    }

    /// QEMU knows a file only by its descriptor, and a disk by its node.
    pub(crate) fn in_operators_terms(&self, complaint: &str, vm: &Vm) -> String {
        let mut paths = BTreeMap::new();
        for (disk, drive @ Drive { file, node, bases, .. }) in vm.drives().zip(&self.drives) {
            paths.extend(self.own.locks.file_of(drive).map(|it| (drives::set_of(it), &disk.path)));
            paths.extend([(node.clone(), &disk.path), (name_of(file), &disk.path)]);
            paths.extend(
                bases.iter().flat_map(|it| Some((name_of(it.file.get()?), &it.named.path))),
            );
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

    pub(crate) fn add(&mut self, flag: &str, value: impl ToString) {
        self.args.extend([flag.into(), value.to_string()]);
    }

    /// Returns the names of their taps.
    fn add_cards(
        &mut self,
        vm: &Vm,
        policy: &Policy,
        taps: &[Arc<OwnedFd>],
    ) -> Result<Vec<String>, String> {
        let mut names = Vec::new();
        for (index, card) in vm.nics.iter().enumerate() {
            let tap = Tap::open(card, policy, taps.get(self.taps.len()..).unwrap_or_default())?;
            let (id, mac) = (format!("nic{index}"), card.mac.as_ref().ok_or_else(incomplete)?);
            let device = self.devices.card(card) + &cards::properties(card);
            self.add("-netdev", tap.backend(&id));
            self.add("-device", format!("{device},netdev={id},mac={mac}"));
            self.taps.extend(tap.queues);
            names.push(tap.name);
        }
        Ok(names)
    }

    fn add_boot_file(&mut self, path: &str, id: u128, policy: &Policy) -> std::io::Result<()> {
        let file = files::open(policy, path, Access::Read)?;
        locks::mark(&file, id, Use::Read)?;
        self.own.boot.push(files::sealed_copy(&file)?.into());
        self.marked.push(file);
        Ok(())
    }

    /// An incoming copy gets its source's code in any case.
    fn add_uefi(&mut self) -> std::io::Result<()> {
        let (nvram, is_secure) = (self.own.nvram(), self.devices.has_secure_boot());
        self.store_bytes = match nvram.filter(|_| !self.awaits_luggage) {
            Some(nvram) => image::size_of(&nvram.file, nvram.disk.format)?,
            None => firmware::blank_store(is_secure)?.metadata()?.len(),
        };
        if nvram.is_none() {
            self.variables = Some(files::copy_of(firmware::blank_store(is_secure)?)?);
        }
        let code = firmware::code_for(self.store_bytes, is_secure)?;
        self.hosts_code = code.map(files::sealed_copy).transpose()?.map(Arc::new);
        self.own.boot.extend(self.hosts_code.clone());
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use std::fs;
    use std::os::unix::fs::symlink;
    use std::path::PathBuf;

    use serde_json::json;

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
        let name = name_of(&opened.drives[0].file);
        let said = format!("drive=disk0,x: '{name}' {name}0: not a multiple of request alignment");
        let told = opened.in_operators_terms(&said, &vm);
        assert!(told.starts_with(&format!("drive=/vms/odd,x: '/vms/odd' {name}0:")), "{told}");
        assert!(told.contains("4096 bytes"), "{told}");
    }

    #[test]
    fn a_vm_moves_to_a_host_that_has_no_code_for_its_store() {
        let rig = Rig::new();
        fs::write(rig.path("vms/vars"), [0; 4096]).unwrap();
        fs::write(rig.path("vms/disk"), "").unwrap();
        let vm = json!({
            "disks": [{"path": rig.path("vms/disk")}], "machine_type": "q35", "accelerator": "tcg",
            "firmware": "uefi", "nvram": {"path": rig.path("vms/vars")},
        });
        let vm = serde_json::from_value::<Vm>(vm).unwrap().completed(1, &Default::default());
        let policy = Policy { folders: vec![rig.path("vms")], ..Policy::default() };
        let mut source = open(&vm, 1, Arrival::Stopped, &policy).unwrap();
        let mut incoming = open(&vm, 1, Arrival::Incoming, &policy).unwrap();
        let code = |bytes| vec![files::sealed_copy(&vec![0; bytes][..]).unwrap().into()];
        assert!(incoming.own.complaint.is_some() && !incoming.has_flash());
        incoming.boot_from(code(4096)).unwrap();
        assert!(incoming.own.complaint.is_none() && incoming.has_flash());
        for (bytes, fits) in [(4096, true), (8192, false)] {
            source.boot_from(code(bytes)).unwrap();
            assert_eq!(source.renew_firmware().is_ok(), fits);
        }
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

    #[test]
    fn a_stopped_vm_opens_no_image_under_a_volume_that_has_gone() {
        let folder = tempfile::tempdir().unwrap();
        let pool = folder.path().canonicalize().unwrap();
        let disks = json!([{"path": pool.join("disk"), "size": "1MiB"}]);
        let vm = json!({"disks": disks, "machine_type": "q35", "accelerator": "tcg"});
        let vm = serde_json::from_value::<Vm>(vm).unwrap().completed(1, &Default::default());
        let policy = Policy { folders: vec![pool.clone()], ..Policy::default() };
        let mut last = open(&vm, 1, Arrival::Alone, &policy).unwrap();
        let start = |last: &_| open_after(&vm, (1, "g"), Arrival::Stopped, &policy, Some(last));
        start(&last).unwrap();
        // As if the folder had been a mount point then.
        *last.volumes.0.get_mut(&vm.disks[0].path).unwrap() = pool;
        assert!(start(&last).unwrap_err().contains("mount that"));
    }
}
