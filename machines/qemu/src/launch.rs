//! Starts the QEMU of one copy of a guest, stopped, with its only monitor in our hands.

use std::io::{self, Read};
use std::os::fd::{AsRawFd, OwnedFd};
use std::os::unix::net::UnixStream;
use std::os::unix::process::CommandExt;
use std::process::{Child, Stdio};
use std::sync::Arc;

use rustix::process::{Signal, getpid, getppid, set_parent_process_death_signal};
use stillpoint_api::{Accelerator, Vm};
use stillpoint_machine::Shape;
use stillpoint_priority::Role;

use crate::definition::{self, Arrival, Opened, Policy};
use crate::kernel_log::Faults;
use crate::preface::BootFiles;
use crate::probe::{is_i440fx, version_of};
use crate::trap::Trap;

const LAST_LINES: usize = 3;
/// From this machine type on, a stream waits for `switchover-ack` only if a device asks it to. It
/// would then stop its guest, and run it again on failing.
const FIRST_TYPE_THAT_DOES_NOT_WAIT: (u32, u32) = (11, 1);

/// Keep it for as long as the copy lives.
pub struct Qemu {
    pub child: Child,
    /// QMP, with its greeting unread.
    pub monitor: UnixStream,
    pub vm: Vm,
    pub(crate) complaints: Complaints,
    pub(crate) trap: Option<Arc<Trap>>,
    pub(crate) faults: Option<Arc<Faults>>,
    pub(crate) opened: Opened,
    pub(crate) policy: Policy,
}

/// QEMU's standard error, which does not block.
#[derive(Clone)]
pub(crate) struct Complaints(pub Arc<UnixStream>);

impl Complaints {
    /// What it has written since the last call.
    pub fn take(&self) -> String {
        let mut bytes = Vec::new();
        // The read ends with an error while QEMU lives.
        _ = (&*self.0).take(1 << 20).read_to_end(&mut bytes);
        String::from_utf8_lossy(&bytes).into()
    }
}

/// `settings` are a [`Policy`] as JSON, and `boot` are the files that the guest has brought
/// along. QEMU is killed when the calling thread ends. An error is a sentence for the operator.
pub fn start(
    shape: &Shape,
    settings: &str,
    arrival: Arrival,
    boot: Option<BootFiles>,
    is_loading: bool,
) -> Result<Qemu, String> {
    start_after(shape, policy_of(settings)?, arrival, boot, is_loading, None)
}

pub(crate) fn policy_of(settings: &str) -> Result<Policy, String> {
    let mut policy: Policy = serde_json::from_str(settings).map_err(|_| "this host runs no VMs")?;
    policy.local_folder = policy.local_folder.map(|it| it.canonicalize().unwrap_or(it));
    Ok(policy)
}

pub(crate) fn start_after(
    shape: &Shape,
    policy: Policy,
    arrival: Arrival,
    boot: Option<BootFiles>,
    is_loading: bool,
    last: Option<&Opened>,
) -> Result<Qemu, String> {
    let description = shape.machine.as_deref().unwrap_or_default();
    let vm = Vm::described_by(description).map_err(|problem| problem.detail)?;
    let mut opened =
        definition::open_after(&vm, (shape.id.0, &shape.name), arrival, &policy, last)?;
    boot.map(|files| opened.boot_from(files)).transpose()?;
    match (opened.own.complaint.clone(), arrival) {
        // Its stream may yet bring what the host lacks.
        (_, Arrival::Incoming) => {}
        (Some(lack), _) => return Err(lack),
        (None, Arrival::Stopped) => opened.renew_firmware()?,
        (None, _) => {}
    }
    if !is_loading {
        opened.own.locks.take().map_err(|cause| cause.to_string())?;
    }
    Qemu::start(shape, vm, opened, policy.clone(), is_loading)
        .map_err(|cause| format!("cannot start {}: {cause}", policy.program.display()))
}

#[allow(unsafe_code)]
fn spawn(
    shape: &Shape,
    opened: &Opened,
    policy: &Policy,
    is_loading: bool,
) -> io::Result<(Child, UnixStream, Complaints, Option<Arc<Trap>>)> {
    let (monitor, theirs) = UnixStream::pair()?;
    let (complaints, stderr) = UnixStream::pair()?;
    // A guest can make QEMU talk without end, and that must neither block it nor fill anything.
    stderr.set_nonblocking(true)?;
    complaints.set_nonblocking(true)?;
    let accelerator = match opened.accelerator {
        Accelerator::Kvm => "kvm",
        Accelerator::Tcg => "tcg,thread=multi,tb-size=64",
    };
    let machine = format!("{},sata=off,smbus=off,suppress-vmdesc=on", opened.own.machine_type);
    let (trap_from, trap_to) = UnixStream::pair()?;
    let mut command = opened.command(policy, &[theirs.as_raw_fd()], trap_to.into())?;
    if version_of(&opened.own.machine_type) >= Some(FIRST_TYPE_THAT_DOES_NOT_WAIT) {
        command.args(["-global", "migration.switchover-ack-legacy=on"]);
    }
    if is_i440fx(&opened.own.machine_type) {
        // A copy would have the devices again that the guest had ejected. Streams are the same without.
        command.args(["-global", "PIIX4_PM.acpi-root-pci-hotplug=off"]);
    }
    // QEMU would otherwise leave out a flag that it cannot give, and only warn.
    let cpu = opened.cpu.clone() + if opened.cpu.contains(',') { ",enforce=on" } else { "" };
    // Later ones name their threads unasked.
    let naming = if policy.version.starts_with("10.") { ",debug-threads=on" } else { "" };
    command
        .args(["-S", "-machine", &machine, "-accel", accelerator, "-cpu", &cpu])
        .args(["-name", &format!("{}{naming}", shape.id)])
        .args(["-smp", &shape.vcpus.to_string(), "-m", &format!("{}B", shape.memory_bytes)])
        // QEMU must never run a vCPU again by itself: not after a reset, and not for an alarm.
        .args(["-action", "reboot=shutdown,shutdown=pause,panic=pause", "-rtc", "clock=vm"])
        .args(["-device", "pvpanic", "-qmp", "chardev:monitor"])
        .args(["-chardev", &format!("socket,id=monitor,fd={}", theirs.as_raw_fd())])
        .args(if is_loading { &["-incoming", "defer"][..] } else { &[] })
        .stdin(Stdio::null())
        .stdout(Stdio::null())
        .stderr(OwnedFd::from(stderr));
    let supervisor = getpid();
    let follow = move || {
        set_parent_process_death_signal(Some(Signal::KILL))?;
        // The kernel sends one to a group with a stopped member when its daemon dies, and QEMU
        // would quit. It installs its own handler, but leaves the mask.
        let mut hangup = std::mem::MaybeUninit::uninit();
        // SAFETY: `sigemptyset` fills in the set, and all three may be called after a fork.
        unsafe {
            libc::sigemptyset(hangup.as_mut_ptr());
            libc::sigaddset(hangup.as_mut_ptr(), libc::SIGHUP);
            libc::sigprocmask(libc::SIG_BLOCK, hangup.as_ptr(), std::ptr::null_mut());
        }
        if getppid() == Some(supervisor) { Ok(()) } else { Err(io::ErrorKind::BrokenPipe.into()) }
    };
    // SAFETY: `follow` makes only system calls, and does not allocate.
    let child = unsafe { command.pre_exec(follow) }.spawn()?;
    Ok((child, monitor, Complaints(complaints.into()), Trap::receive(&trap_from)?))
}

impl Qemu {
    pub(crate) fn start(
        shape: &Shape,
        vm: Vm,
        mut opened: Opened,
        policy: Policy,
        is_loading: bool,
    ) -> io::Result<Self> {
        let (child, monitor, complaints, trap) = spawn(shape, &opened, &policy, is_loading)?;
        let faults = Faults::of(child.id());
        opened.own.digest_boot();
        Ok(Self { child, monitor, vm, complaints, trap, faults, opened, policy })
    }

    /// Ends a QEMU that has loaded nothing, and starts another with the same devices.
    pub(crate) fn restart(&mut self, shape: &Shape, boot: BootFiles) -> io::Result<()> {
        self.opened.boot_from(boot).map_err(io::Error::other)?;
        self.respawn(shape)
    }

    /// For a QEMU that has failed to start, and whose stream may yet bring other boot files.
    pub(crate) fn restart_without_boot_files(&mut self, shape: &Shape) -> io::Result<()> {
        self.child.kill().and_then(|()| self.child.wait())?;
        self.opened.own.complaint = Some(self.last_words());
        self.opened.own.boot.clear();
        self.respawn(shape)
    }

    fn respawn(&mut self, shape: &Shape) -> io::Result<()> {
        self.child.kill().and_then(|()| self.child.wait())?;
        // QEMU inherits this thread's place in the scheduler.
        Role::Bulk.assume();
        (self.child, self.monitor, self.complaints, self.trap) =
            spawn(shape, &self.opened, &self.policy, true)?;
        self.faults = Faults::of(self.child.id());
        self.opened.own.digest_boot();
        Role::Control.assume();
        Ok(())
    }

    /// The last lines that it has written to its standard error.
    pub fn last_words(&mut self) -> String {
        let text = self.complaints.take();
        let lines: Vec<_> = text.lines().collect();
        let words = lines[lines.len().saturating_sub(LAST_LINES)..].join("; ");
        self.opened.in_operators_terms(&words, &self.vm)
    }
}

#[cfg(test)]
mod tests {
    use std::fs;
    use std::io::{BufRead, BufReader, Write};
    use std::os::unix::fs::MetadataExt;
    use std::os::unix::process::ExitStatusExt;
    use std::path::Path;

    use serde_json::json;

    use super::*;
    use crate::probe;
    use crate::qmp::Qmp;

    const UUID: &str = "4c4c4544-0042-4a10-8054-b4c04f564d31";

    /// With its folder and its host's settings. None without QEMU.
    fn small_vm(test: &str) -> Option<(tempfile::TempDir, Shape, String)> {
        let folder = tempfile::tempdir().unwrap();
        let program = probe::locate(Path::new(probe::PROGRAM));
        let policy = Policy { program, folders: vec![folder.path().into()], ..Policy::default() };
        let offer = probe::offer(&policy);
        if let Some(cause) = offer.unusable {
            probe::leave_out(test, &cause);
            return None;
        }
        let (disk, log) = (folder.path().join("disk"), folder.path().join("log"));
        fs::write(&disk, vec![1; 1 << 20]).unwrap();
        let vm = json!({"disks": [{"path": disk}], "serial_log": log, "uuid": UUID});
        let vm = serde_json::from_value::<Vm>(vm).unwrap().completed(1, &offer);
        let (id, machine) = (format!("{:032x}", 1).parse().unwrap(), Some(vm.describe()));
        let shape = Shape { id, name: "g".into(), vcpus: 1, memory_bytes: 32 << 20, machine };
        Some((folder, shape, json!(policy).to_string()))
    }

    #[test]
    fn qemu_starts_stopped_and_confined_and_ends_with_its_supervisor() {
        let Some((_folder, shape, settings)) = small_vm("QEMU's start") else { return };
        let supervise = move || {
            let mut qemu = start(&shape, &settings, Arrival::Alone, None, false).unwrap();
            _ = write!(
                qemu.monitor,
                r#"{{"execute":"qmp_capabilities"}}{{"execute":"query-status"}}"#
            );
            let answer = BufReader::new(&qemu.monitor).lines().map_while(Result::ok).nth(2);
            assert!(answer.is_some_and(|it| it.contains("prelaunch")), "{}", qemu.last_words());
            let status = fs::read_to_string(format!("/proc/{}/status", qemu.child.id())).unwrap();
            for line in ["CapPrm:\t0000000000000000", "NoNewPrivs:\t1", "Seccomp:\t2"] {
                assert!(status.contains(line), "{status}");
            }
            qemu
        };
        let mut qemu = std::thread::spawn(supervise).join().unwrap();
        assert_eq!(qemu.child.wait().unwrap().signal(), Some(Signal::KILL.as_raw()));
    }

    #[test]
    fn a_vm_has_the_uuid_that_it_was_given() {
        let Some((_folder, shape, settings)) = small_vm("a uuid") else { return };
        let mut qemu = start(&shape, &settings, Arrival::Alone, None, false).unwrap();
        let mut qmp = Qmp::greet(qemu.monitor.try_clone().unwrap()).unwrap();
        assert_eq!(qmp.call("query-uuid", json!({})).unwrap()["UUID"], UUID);
        qemu.child.kill().and_then(|()| qemu.child.wait()).unwrap();
    }

    /// One that the guest can write must be in QEMU's dirty log, or be mended as the flash is.
    #[test]
    fn every_block_of_a_vms_memory_has_a_known_fate_in_a_move() {
        let logged = ["pc.ram", "pc.rom"];
        let read_only = ["pc.bios", "system.flash0"];
        let Some((_folder, mut shape, settings)) = small_vm("QEMU's blocks") else { return };
        let plain = Vm::shown(&shape.machine).unwrap();
        for machine_type in [plain.machine_type.clone(), Some("pc-i440fx-10.0".into())] {
            for firmware in [Default::default(), stillpoint_api::Firmware::Uefi] {
                let machine_type = machine_type.clone();
                let vm = Vm { machine_type, firmware, guest_agent: true, ..plain.clone() };
                shape.machine = Some(Vm { free_page_reporting: Some(true), ..vm }.describe());
                let mut qemu = start(&shape, &settings, Arrival::Alone, None, false).unwrap();
                let mut qmp = Qmp::greet(qemu.monitor.try_clone().unwrap()).unwrap();
                let mut blocks = crate::memory::blocks(&mut qmp).unwrap();
                qemu.child.kill().and_then(|()| qemu.child.wait()).unwrap();
                assert_eq!(blocks.remove(crate::flash::BLOCK).is_some(), qemu.opened.has_flash());
                for name in blocks.keys().map(String::as_str) {
                    let is_rom = read_only.contains(&name) || name.starts_with("/rom@");
                    assert!(is_rom || logged.contains(&name), "{name}");
                }
            }
        }
    }

    #[test]
    fn a_uefi_variable_is_durable_when_it_is_confirmed() {
        let Some((folder, mut shape, settings)) = small_vm("a durable variable") else { return };
        let nvram = serde_json::from_value(json!({"path": folder.path().join("vars")})).unwrap();
        let (firmware, plain) =
            (stillpoint_api::Firmware::Uefi, Vm::shown(&shape.machine).unwrap());
        shape.machine = Some(Vm { firmware, nvram, ..plain }.describe());
        let mut qemu = start(&shape, &settings, Arrival::Alone, None, false).unwrap();
        let mut qmp = Qmp::greet(qemu.monitor.try_clone().unwrap()).unwrap();
        let blocks = qmp.call("query-block", json!({})).unwrap();
        qemu.child.kill().and_then(|()| qemu.child.wait()).unwrap();
        let mut blocks = blocks.as_array().unwrap().iter();
        let flash = blocks.find(|it| it["qdev"] == "/machine/system.flash1").unwrap();
        let is_cached = &flash["inserted"]["cache"]["writeback"];
        assert_eq!(is_cached, false, "it is confirmed before its sync");
    }

    #[test]
    fn a_discard_gives_space_back() {
        let Some((folder, shape, settings)) = small_vm("a discard") else { return };
        let mut qemu = start(&shape, &settings, Arrival::Alone, None, false).unwrap();
        let mut qmp = Qmp::greet(qemu.monitor.try_clone().unwrap()).unwrap();
        let device = qmp.call("query-block", json!({})).unwrap()[0]["qdev"].take();
        let discard = json!({"command-line": format!(r#"qemu-io -d {device} "discard 0 1M""#)});
        qmp.call("human-monitor-command", discard).unwrap();
        qemu.child.kill().and_then(|()| qemu.child.wait()).unwrap();
        assert!(fs::metadata(folder.path().join("disk")).unwrap().blocks() < 1024);
    }
}
