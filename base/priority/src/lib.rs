//! Tells Linux's scheduler what each thread is for. Nothing here needs a privilege.
//!
//! Niceness sets a thread's share of a busy core, and its time slice how soon it gets its turn:
//! from Linux 6.12 on, a thread that wakes takes the core from one whose slice is longer. Older
//! kernels ignore the slice.

use std::ffi::c_int;
use std::num::NonZero;
use std::time::Duration;

use libc::{SCHED_BATCH, SCHED_OTHER};
use rustix::process::getpriority_process;
use rustix::thread::{gettid, set_current_timer_slack};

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
/// The least that Linux allows.
const SHORTEST_SLICE: Duration = Duration::from_micros(100);
const DEFAULT_SLICE: Duration = Duration::ZERO;
/// A vCPU that yields forfeits the rest of its slice, and one whose slice runs out is stopped inside
/// the gate. So this is a little over two of its turns.
const VCPU_SLICE: Duration = Duration::from_micros(500);
/// Lets one interrupt wake several vCPUs.
const VCPU_TIMER_SLACK_NS: u64 = 500_000;

impl Role {
    /// Applies to this thread and to those that it starts. Niceness is added to what the thread
    /// has, so call it once. If the kernel refuses, waits are only longer.
    pub fn assume(self) {
        let (policy, nicer_by, slice) = match self {
            Self::Control => (SCHED_OTHER, 0, SHORTEST_SLICE),
            Self::Bulk => (SCHED_OTHER, 0, DEFAULT_SLICE),
            Self::Vcpu => (SCHED_BATCH, 10, VCPU_SLICE),
            Self::Background => (SCHED_BATCH, 2 * LOWEST_PRIORITY, DEFAULT_SLICE),
        };
        if let Ok(niceness) = getpriority_process(Some(gettid())) {
            schedule(policy, LOWEST_PRIORITY.min(niceness + nicer_by), slice);
        }
        if self == Self::Vcpu {
            let _ = set_current_timer_slack(NonZero::new(VCPU_TIMER_SLACK_NS));
        }
    }
}

fn schedule(policy: c_int, niceness: i32, slice: Duration) {
    #[allow(unsafe_code)]
    // SAFETY: it takes no pointer.
    let inherited = unsafe { libc::sched_getscheduler(0) };
    // Whoever started the process under another policy wants no changes.
    if ![SCHED_OTHER, SCHED_BATCH].contains(&inherited) {
        return;
    }
    let attributes = libc::sched_attr {
        size: size_of::<libc::sched_attr>() as u32,
        sched_policy: policy as u32,
        sched_flags: 0,
        sched_nice: niceness,
        sched_priority: 0,
        sched_runtime: slice.as_nanos() as u64,
        sched_deadline: 0,
        sched_period: 0,
    };
    #[allow(unsafe_code)]
    // SAFETY: the kernel only reads `attributes`, which states its own size.
    unsafe {
        libc::syscall(libc::SYS_sched_setattr, 0, &raw const attributes, 0)
    };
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
}
