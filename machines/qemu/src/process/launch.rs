//! Starts the QEMU of one copy of a guest, stopped, with its only monitor in our hands.

use std::collections::BTreeMap;
use std::io::{self, Read};
use std::os::fd::{AsRawFd, OwnedFd};
use std::os::unix::net::UnixStream;
use std::os::unix::process::CommandExt;
use std::path::Path;
use std::process::{Child, Stdio};
use std::sync::Arc;

use rustix::process::{Signal, getpid, getppid, set_parent_process_death_signal};
use stillpoint_api::{Accelerator, CardModel, Size, Vm, word};
use stillpoint_machine::Shape;
use stillpoint_priority::Role;

use super::confine;
use super::faults::Faults;
use super::flash::Syncs;
use super::trap::{Entrance, Trap};
use crate::definition::models::version_of;
use crate::definition::own_files::BootFiles;
use crate::definition::{self, Arrival, Opened};
use crate::files::Policy;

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
    /// With QEMU's end.
    pub fn new() -> io::Result<(Self, OwnedFd)> {
        let (ours, qemus) = UnixStream::pair()?;
        // A guest can make QEMU talk without end, and that must neither block it nor fill anything.
        qemus.set_nonblocking(true)?;
        ours.set_nonblocking(true)?;
        Ok((Self(ours.into()), qemus.into()))
    }

    pub fn last_lines(&self) -> String {
        let text = self.take();
        let lines: Vec<_> = text.lines().collect();
        lines[lines.len().saturating_sub(LAST_LINES)..].join("; ")
    }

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

/// The space that QEMU gives to each card's ROM, if it is not told.
pub(crate) fn card_roms(program: &Path) -> io::Result<BTreeMap<CardModel, Size>> {
    let mut qemu = confine::qemu(program, &[], Vec::new(), None)?;
    let listed = qemu.args(["-L", "help"]).stdin(Stdio::null()).output()?.stdout;
    let folders = String::from_utf8_lossy(&listed);
    let rom_of = |model| {
        let name = format!("efi-{}.rom", word(&model));
        let file = folders.lines().find_map(|it| Path::new(it).join(&name).metadata().ok())?;
        Some((model, Size(file.len().next_power_of_two())))
    };
    let models = [CardModel::Virtio, CardModel::E1000, CardModel::E1000e, CardModel::Rtl8139];
    Ok(models.into_iter().filter_map(rom_of).collect())
}

#[allow(unsafe_code)]
fn spawn(
    shape: &Shape,
    opened: &Opened,
    policy: &Policy,
    is_loading: bool,
) -> io::Result<(Child, UnixStream, Complaints, Option<Arc<Trap>>)> {
    let (monitor, theirs) = UnixStream::pair()?;
    let (complaints, stderr) = Complaints::new()?;
    let accelerator = match opened.accelerator {
        Accelerator::Kvm => "kvm",
        Accelerator::Tcg => "tcg,thread=multi,tb-size=64",
    };
    let machine = format!("{},suppress-vmdesc=on", opened.own.machine_type);
    let (trap_from, trap_to) = UnixStream::pair()?;
    let nvram = opened.drives.iter().find(|drive| drive.is_nvram());
    let locked = nvram.and_then(|drive| opened.own.locks.file_of(drive));
    // QEMU's locks on it must end with QEMU, so only that keeps it open.
    let lent = nvram.filter(|drive| locked.is_none() && drive.is_lent());
    let lent = lent.map(|drive| drive.open_to_lend().map(|file| (drive, file))).transpose()?;
    let guarded = locked.or(lent.as_ref().map(|(_, file)| file)).map(AsRawFd::as_raw_fd);
    let inherited = opened.descriptors().into_iter().chain([theirs.as_raw_fd()]).chain(guarded);
    let entrance = Some(Entrance::new(trap_to, guarded));
    let mut command =
        confine::qemu(&policy.program, &opened.files(), inherited.collect(), entrance)?;
    if let Some((drive, file)) = &lent {
        command
            .args(["-add-fd", &format!("fd={},set={}", file.as_raw_fd(), drive.file.as_raw_fd())]);
    }
    opened.add_devices_to(&mut command)?;
    // A distribution's own type may be as late as its QEMU.
    let own_version = || version_of(&format!("pc-q35-{}", policy.version));
    if version_of(&opened.own.machine_type).or_else(own_version)
        >= Some(FIRST_TYPE_THAT_DOES_NOT_WAIT)
    {
        command.args(["-global", "migration.switchover-ack-legacy=on"]);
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
        .args(["-qmp", "chardev:monitor"])
        .args(["-chardev", &format!("socket,id=monitor,fd={}", theirs.as_raw_fd())])
        .args(if is_loading { &["-incoming", "defer"][..] } else { &[] })
        .stdin(Stdio::null())
        .stdout(Stdio::null())
        .stderr(stderr);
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
    let guard = nvram.map(|drive| Box::new(Syncs::new(drive.file.clone(), child.id())) as _);
    Ok((child, monitor, complaints, Trap::receive(&trap_from, guard)?))
}

impl Qemu {
    pub(crate) fn start(
        shape: &Shape,
        vm: Vm,
        mut opened: Opened,
        policy: Policy,
        is_loading: bool,
    ) -> io::Result<Self> {
        super::limits::check(shape, &vm)?;
        // A stream brings its own.
        if !is_loading && vm.nics.iter().flat_map(|it| &it.device).any(|it| it.rom.is_some()) {
            opened.devices.fit_roms(&card_roms(&policy.program)?)?;
        }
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
        self.opened.in_operators_terms(&self.complaints.last_lines(), &self.vm)
    }
}
