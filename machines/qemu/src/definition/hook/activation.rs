//! Calls `activate` once this host has the VM, and until that succeeds.
//!
//! The supervisor makes the call, so it needs no daemon. Nothing waits for it. A call never outlasts
//! the copy's right to run: a seal kills it before the next host can start the VM, and so does the
//! supervisor's end before the `cleanup`.

use std::io::{self, PipeWriter, Write};
use std::os::unix::process::CommandExt;
use std::process::{Command, ExitStatus, Stdio};
use std::sync::Arc;
use std::time::Duration;

use parking_lot::{Condvar, Mutex, MutexGuard};
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::process::{Pid, PidfdFlags, Signal, kill_process_group, pidfd_open};
use stillpoint_priority::Role;
use stillpoint_supervisor::server::thread;

use super::{Call, PATIENCE, TRY_LOG};

const SLOW_AFTER: Duration = Duration::from_secs(3);
const FIRST_REST: Duration = Duration::from_millis(250);
const LONGEST_REST: Duration = Duration::from_secs(10);

/// Its input is a pipe from the supervisor. A first line starts the call, and without a second the
/// end of that pipe kills it. Its output is the keeper's lifeline.
const SCRIPT: &str = r#"
    read -r _ || exit
    exec 3<&0 </dev/null
    { read -r _ <&3 || kill -9 0; } &
    exec 3<&-
    try_log activate "$1"
    "$0" activate >>"${usable:-/dev/null}" 2>&1
    exit
"#;

/// Where a copy stands with its guest.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Stance {
    /// It has the right to run, in this generation.
    Here(u64),
    /// It has that right, and no power.
    Stopped,
    /// It has yet to get that right, or has offered it to another.
    Away,
}

/// What follows one `prepare`.
pub(super) struct Job {
    pub guest: (u128, String),
    pub call: Call,
    pub lifeline: PipeWriter,
}

struct Activation {
    stance: Stance,
    due: Option<Arc<Job>>,
    /// The process group of the call that is under way.
    running: Option<Pid>,
    /// Has the guest's cards send a frame.
    announce: Option<Box<dyn Fn() + Send>>,
    has_thread: bool,
}

/// A supervisor has one guest.
static OWN: Mutex<Activation> = Mutex::new(Activation {
    stance: Stance::Away,
    due: None,
    running: None,
    announce: None,
    has_thread: false,
});
static CHANGED: Condvar = Condvar::new();

impl Activation {
    fn interrupt(&mut self) {
        // Its leader is reaped only after it has left `running`, so the id is still its own.
        let _ = self.running.take().map(|group| kill_process_group(group, Signal::KILL));
        CHANGED.notify_all();
    }

    fn wants(&self, job: &Arc<Job>) -> bool {
        matches!(self.stance, Stance::Here(_)) && self.due.iter().any(|it| Arc::ptr_eq(it, job))
    }
}

/// It does not block. `announce` is made once.
pub fn follow<F: Fn() + Send + 'static>(stance: Stance, announce: impl FnOnce() -> F) {
    let mut own = OWN.lock();
    if own.has_thread && own.stance != stance {
        own.announce.get_or_insert_with(|| Box::new(announce()));
        own.interrupt();
    }
    own.stance = stance;
}

/// Before any other call of the hook.
pub(super) fn call_off() {
    let mut own = OWN.lock();
    own.due.take().iter().for_each(|job| job.call.hook.report(job.guest.0, None));
    own.interrupt();
}

/// After a `prepare` that has succeeded.
pub(super) fn arm(job: Job) -> io::Result<()> {
    let mut own = OWN.lock();
    if !own.has_thread {
        // It inherits the right to change taps, which only the supervisor's first thread gives up.
        thread("hook").spawn(serve)?;
        own.has_thread = true;
    }
    // That is the trial of a change, which may fail. A start has a `prepare` of its own.
    own.due = (own.stance != Stance::Stopped).then(|| job.into());
    CHANGED.notify_all();
    Ok(())
}

fn serve() {
    Role::Control.assume();
    let (mut own, mut rest) = (OWN.lock(), FIRST_REST);
    loop {
        let (Stance::Here(generation), Some(job)) = (own.stance, own.due.clone()) else {
            own.due.iter().for_each(|job| job.call.hook.report(job.guest.0, None));
            rest = FIRST_REST;
            CHANGED.wait(&mut own);
            continue;
        };
        let outcome = MutexGuard::unlocked(&mut own, || job.run(generation));
        if outcome == Outcome::Done && own.wants(&job) {
            own.due = None;
            // QEMU's own announcement may have come before the port was open.
            own.announce.iter().for_each(|announce| announce());
        } else if outcome == Outcome::Failed {
            CHANGED.wait_while_for(&mut own, |own| own.wants(&job), rest);
            rest = LONGEST_REST.min(2 * rest);
        }
    }
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Outcome {
    Done,
    Failed,
    Interrupted,
}

impl Job {
    fn run(self: &Arc<Self>, generation: u64) -> Outcome {
        let cause = match self.call(generation) {
            Ok(None) => return Outcome::Interrupted,
            Ok(Some(status)) if status.success() => {
                self.call.hook.report(self.guest.0, None);
                return Outcome::Done;
            }
            Ok(Some(status)) => match status.code() {
                Some(code) => format!("exited with {code}"),
                None => "was killed".into(),
            },
            Err(cause) if cause.kind() == io::ErrorKind::TimedOut => {
                format!("took over {PATIENCE:?}")
            }
            Err(cause) => format!("cannot be run: {cause}"),
        };
        self.complain(&cause);
        Outcome::Failed
    }

    fn complain(&self, cause: &str) {
        let (hook, log) = (&self.call.hook, self.call.hook.log.display());
        let text =
            format!("the hook's activate {cause}, and is tried again; its output is in {log}");
        hook.report(self.guest.0, Some(&text));
    }

    /// None if it was called off.
    fn call(self: &Arc<Self>, generation: u64) -> io::Result<Option<ExitStatus>> {
        let Call { hook, taps, vm, labels, .. } = &self.call;
        let (orders, mut go) = io::pipe()?;
        let mut child = (Command::new("/bin/sh").args(["-c", &[TRY_LOG, SCRIPT].concat()]))
            .args([&hook.program, &hook.log])
            .envs(super::names_of(&self.guest))
            .env("STILLPOINT_TAPS", taps.join(" "))
            .env("STILLPOINT_VM", vm.describe())
            .env("STILLPOINT_LABELS", labels)
            .env("STILLPOINT_GENERATION", generation.to_string())
            .stdin(orders)
            .stdout(self.lifeline.try_clone()?)
            .stderr(Stdio::null())
            .process_group(0)
            .spawn()?;
        let group = Pid::from_child(&child);
        // The lock is not held during the spawn, since the thread that serves commands needs it.
        let mut own = OWN.lock();
        own.running = own.wants(self).then_some(group);
        let is_wanted = own.running.is_some();
        drop(own);
        let ended = if is_wanted { writeln!(go).and_then(|()| self.wait(group)) } else { Ok(()) };
        let is_wanted = OWN.lock().running.take().is_some();
        if ended.is_err() || !is_wanted {
            let _ = kill_process_group(group, Signal::KILL);
        }
        let status = child.wait()?;
        if status.success() {
            // What it has left running may stay.
            let _ = writeln!(go);
        }
        is_wanted.then(|| ended.map(|()| status)).transpose()
    }

    /// Leaves the process to be reaped.
    fn wait(&self, process: Pid) -> io::Result<()> {
        let process = pidfd_open(process, PidfdFlags::empty())?;
        let ends_within = |time: Duration| {
            let time = Timespec { tv_sec: time.as_secs() as _, tv_nsec: 0 };
            let wait = || poll(&mut [PollFd::new(&process, PollFlags::IN)], Some(&time));
            rustix::io::retry_on_intr(wait).map(|ready| ready > 0)
        };
        if ends_within(SLOW_AFTER)? {
            return Ok(());
        }
        self.complain(&format!("takes over {SLOW_AFTER:?}"));
        ends_within(PATIENCE - SLOW_AFTER)?.then_some(()).ok_or(io::ErrorKind::TimedOut.into())
    }
}
