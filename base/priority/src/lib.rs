//! Tells Linux's scheduler what each thread is for.
//!
//! Niceness sets a thread's share of a busy core, and its time slice how soon it gets its turn:
//! from Linux 6.12 on, a thread that wakes takes the core from one whose slice is longer. Older
//! kernels ignore the slice.
//!
//! A process that has [`RAISE`] in its environment also ranks its work above the guests' vCPUs, if it
//! has the right to. No thread or process inherits that, so a tenant's never has it by mistake.

use std::ffi::c_int;
use std::num::NonZero;
use std::sync::LazyLock;
use std::time::Duration;

use libc::{SCHED_BATCH, SCHED_FLAG_RESET_ON_FORK, SCHED_OTHER, SCHED_RESET_ON_FORK};
use rustix::process::getpriority_process;
use rustix::thread::{gettid, set_current_timer_slack};

/// Set to 1 by the package's unit, which also grants the right. It is off elsewhere, since a lab that
/// root runs would otherwise outrank all else on its machine. See `journal/priorities.md`.
pub const RAISE: &str = "STILLPOINT_RAISE_PRIORITY";

/// Whether this process was asked to raise its threads. The kernel may still refuse.
pub fn is_raised() -> bool {
    static IS_RAISED: LazyLock<bool> =
        LazyLock::new(|| std::env::var_os(RAISE).is_some_and(|it| it == "1"));
    *IS_RAISED
}

/// What a thread is for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Role {
    /// Answers calls in a few microseconds each, while somebody waits.
    Control,
    /// Works through pages for as long as there are any.
    Bulk,
    /// Runs guest code. It stands below the daemons, and never takes a core by waking: that would
    /// catch another vCPU inside its gate.
    Vcpu,
    /// Does what nobody waits for yet.
    Background,
}

const LOWEST_PRIORITY: i32 = 19;
/// Such a thread weighs as much as 87 vCPUs.
const RAISED_CONTROL: i32 = -20;
/// And such a one as three. That is a copy's share of a busy core.
const RAISED_BULK: i32 = -5;
/// Names the calling thread to the kernel.
const THIS_THREAD: u32 = 0;
/// The least that Linux allows.
const SHORTEST_SLICE: Duration = Duration::from_micros(100);
const DEFAULT_SLICE: Duration = Duration::ZERO;
/// A vCPU that yields forfeits the rest of its slice, and one whose slice runs out is stopped inside
/// the gate. So this is a little over two of its turns.
const VCPU_SLICE: Duration = Duration::from_micros(500);
/// Lets one interrupt wake several vCPUs.
const VCPU_TIMER_SLACK_NS: u64 = 500_000;

impl Role {
    /// Applies to this thread, and unless it is raised, to those that it starts. Niceness is added to
    /// what the thread has, so call it once. If the kernel refuses, waits are only longer.
    pub fn assume(self) {
        self.assume_raised_if(is_raised());
    }

    fn assume_raised_if(self, is_raised: bool) {
        let has_been_raised = match self {
            Self::Control => is_raised && raise(THIS_THREAD, RAISED_CONTROL, SHORTEST_SLICE),
            Self::Bulk => is_raised && raise(THIS_THREAD, RAISED_BULK, DEFAULT_SLICE),
            Self::Vcpu | Self::Background => false,
        };
        if has_been_raised {
            return;
        }
        let (policy, nicer_by, slice) = match self {
            Self::Control => (SCHED_OTHER, 0, SHORTEST_SLICE),
            Self::Bulk => (SCHED_OTHER, 0, DEFAULT_SLICE),
            Self::Vcpu => (SCHED_BATCH, 10, VCPU_SLICE),
            Self::Background => (SCHED_BATCH, 2 * LOWEST_PRIORITY, DEFAULT_SLICE),
        };
        if let Ok(niceness) = getpriority_process(Some(gettid())) {
            schedule(THIS_THREAD, policy, 0, LOWEST_PRIORITY.min(niceness + nicer_by), slice);
        }
        if self == Self::Vcpu {
            let _ = set_current_timer_slack(NonZero::new(VCPU_TIMER_SLACK_NS));
        }
    }
}

/// Ranks one thread of a child process with [`Role::Control`], or with the vCPUs again. It does nothing
/// unless this process is raised.
pub fn lend_to(thread: u32, is_lent: bool) {
    if is_raised() && thread != THIS_THREAD {
        match is_lent {
            true => raise(thread, RAISED_CONTROL, SHORTEST_SLICE),
            false => raise(thread, 0, DEFAULT_SLICE),
        };
    }
}

/// Lets a vCPU's thread take a core as soon as it wakes, or no longer. Its share stays as it is, so a
/// tenant gains nothing by keeping this. It does nothing unless this process is raised.
pub fn hasten(thread: u32, hastens: bool) {
    if is_raised() && thread != THIS_THREAD {
        raise(thread, 0, if hastens { SHORTEST_SLICE } else { DEFAULT_SLICE });
    }
}

fn raise(thread: u32, niceness: i32, slice: Duration) -> bool {
    schedule(thread, SCHED_OTHER, SCHED_FLAG_RESET_ON_FORK, niceness, slice)
}

fn schedule(thread: u32, policy: c_int, flags: c_int, niceness: i32, slice: Duration) -> bool {
    #[allow(unsafe_code)]
    // SAFETY: it takes no pointer.
    let inherited = unsafe { libc::sched_getscheduler(thread as libc::pid_t) };
    // Whoever started the process under another policy wants no changes.
    if ![SCHED_OTHER, SCHED_BATCH].contains(&(inherited & !SCHED_RESET_ON_FORK)) {
        return false;
    }
    let attributes = libc::sched_attr {
        size: size_of::<libc::sched_attr>() as u32,
        sched_policy: policy as u32,
        sched_flags: flags as u64,
        sched_nice: niceness,
        sched_priority: 0,
        sched_runtime: slice.as_nanos() as u64,
        sched_deadline: 0,
        sched_period: 0,
    };
    #[allow(unsafe_code)]
    // SAFETY: the kernel only reads `attributes`, which states its own size.
    unsafe {
        libc::syscall(libc::SYS_sched_setattr, thread, &raw const attributes, 0) == 0
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn niceness_after(roles: &'static [Role]) -> i32 {
        let assume = move || {
            roles.iter().for_each(|role| role.assume());
            getpriority_process(Some(gettid())).unwrap()
        };
        std::thread::spawn(assume).join().unwrap()
    }

    #[test]
    fn niceness_is_added_to_the_inherited_one_and_for_one_thread() {
        let inherited = niceness_after(&[]);
        assert_eq!(niceness_after(&[Role::Vcpu]), LOWEST_PRIORITY.min(inherited + 10));
        assert_eq!(niceness_after(&[Role::Background, Role::Control]), LOWEST_PRIORITY);
        assert_eq!(niceness_after(&[Role::Control, Role::Bulk]), inherited);
    }

    /// It passes with the right to raise a thread, and without.
    #[test]
    fn a_raised_thread_passes_nothing_on_and_one_that_is_refused_stays_as_it_was() {
        let own = || getpriority_process(Some(gettid())).unwrap();
        let may_raise = || rustix::process::setpriority_process(Some(gettid()), -20).is_ok();
        let (inherited, may_raise) = (own(), std::thread::spawn(may_raise).join().unwrap());
        let assume = move || {
            [Role::Control, Role::Bulk, Role::Control].map(|role| {
                role.assume_raised_if(true);
                (own(), std::thread::spawn(own).join().unwrap())
            })
        };
        let expected = match may_raise {
            true => [(-20, 0), (-5, 0), (-20, 0)],
            false => [(inherited, inherited); 3],
        };
        assert_eq!(std::thread::spawn(assume).join().unwrap(), expected);
    }
}
