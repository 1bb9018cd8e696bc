//! Starts the QEMU of one copy of a guest, stopped, with its only monitor in our hands.

use std::io::{self, Read};
use std::os::fd::{AsRawFd, OwnedFd};
use std::os::unix::net::UnixStream;
use std::os::unix::process::CommandExt;
use std::process::{Child, Stdio};

use rustix::process::{Signal, getpid, getppid, set_parent_process_death_signal};
use stillpoint_api::{Accelerator, Vm};
use stillpoint_machine::Shape;
use stillpoint_priority::Role;

use crate::definition::{self, Arrival, Opened, Policy};
use crate::preface::BootFiles;

const LAST_LINES: usize = 3;

/// Keep it for as long as the copy lives.
pub struct Qemu {
    pub child: Child,
    /// QMP, with its greeting unread.
    pub monitor: UnixStream,
    pub vm: Vm,
    complaints: UnixStream,
    pub(crate) opened: Opened,
    policy: Policy,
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
    let policy: Policy = serde_json::from_str(settings).map_err(|_| "this host runs no VMs")?;
    let description = shape.machine.as_deref().unwrap_or_default();
    let vm = Vm::described_by(description).map_err(|problem| problem.detail)?;
    let mut opened = definition::open(&vm, shape.id.0, arrival, &policy)?;
    boot.map(|files| opened.boot_from(files)).transpose()?;
    let (child, monitor, complaints) = spawn(shape, &opened, &policy, is_loading)
        .map_err(|cause| format!("cannot start {}: {cause}", policy.program.display()))?;
    Ok(Qemu { child, monitor, vm, complaints, opened, policy })
}

#[allow(unsafe_code)]
fn spawn(
    shape: &Shape,
    opened: &Opened,
    policy: &Policy,
    is_loading: bool,
) -> io::Result<(Child, UnixStream, UnixStream)> {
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
    let mut command = opened.command(policy, &[theirs.as_raw_fd()])?;
    command
        .args(["-S", "-machine", &machine, "-accel", accelerator, "-cpu", &opened.cpu])
        .args(["-name", &format!("{},debug-threads=on", shape.id)])
        .args(["-smp", &shape.vcpus.to_string(), "-m", &format!("{}B", shape.memory_bytes)])
        // QEMU must never run a vCPU again by itself: not after a reset, and not for an alarm.
        .args(["-action", "reboot=shutdown,shutdown=pause,panic=pause", "-rtc", "clock=vm"])
        .args(["-device", "pvpanic", "-mon", "monitor,mode=control"])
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
    Ok((child, monitor, complaints))
}

impl Qemu {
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
        (self.child, self.monitor, self.complaints) =
            spawn(shape, &self.opened, &self.policy, true)?;
        Role::Control.assume();
        Ok(())
    }

    /// The last lines that it has written to its standard error.
    pub fn last_words(&mut self) -> String {
        let mut bytes = Vec::new();
        // The read ends with an error while QEMU lives.
        _ = (&self.complaints).take(1 << 20).read_to_end(&mut bytes);
        let text = String::from_utf8_lossy(&bytes);
        let lines: Vec<_> = text.lines().collect();
        lines[lines.len().saturating_sub(LAST_LINES)..].join("; ")
    }
}

#[cfg(test)]
mod tests {
    use std::fs::{self, File};
    use std::io::{BufRead, BufReader, Write};
    use std::os::unix::process::ExitStatusExt;
    use std::path::Path;

    use serde_json::json;

    use super::*;
    use crate::probe;

    #[test]
    fn qemu_starts_stopped_and_confined_and_ends_with_its_supervisor() {
        let folder = tempfile::tempdir().unwrap();
        let program = probe::locate(Path::new(probe::PROGRAM));
        let policy = Policy { program, folders: vec![folder.path().into()], ..Policy::default() };
        let offer = probe::offer(&policy);
        if let Some(cause) = offer.unusable {
            return probe::leave_out("QEMU's start", &cause);
        }
        let (disk, log) = (folder.path().join("disk"), folder.path().join("log"));
        File::create(&disk).unwrap().set_len(1 << 20).unwrap();
        let vm = json!({"disks": [{"path": disk}], "serial_log": log});
        let vm = serde_json::from_value::<Vm>(vm).unwrap().completed(1, &offer);
        let (id, machine) = (format!("{:032x}", 1).parse().unwrap(), Some(vm.describe()));
        let shape = Shape { id, name: "g".into(), vcpus: 1, memory_bytes: 32 << 20, machine };
        let supervise = move || {
            let mut qemu =
                start(&shape, &json!(policy).to_string(), Arrival::Alone, None, false).unwrap();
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
}
