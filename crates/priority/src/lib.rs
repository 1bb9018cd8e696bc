//! Tells Linux's scheduler what each thread is for. Nothing here needs a privilege.
//!
//! Niceness sets a thread's share of a busy core, and its time slice how soon it gets its turn:
//! from Linux 6.12 on, a thread that wakes takes the core from one whose slice is longer. Older
//! kernels ignore the slice.

use std::time::Duration;

/// What a thread is for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Role {
    /// Answers calls in a few microseconds each, while somebody waits.
    Control,
    /// Works through pages for as long as there are any.
    Bulk,
    /// Runs guest code, and stands below the daemons.
    Vcpu,
    /// Does what nobody waits for yet.
    Background,
}

const LOWEST_PRIORITY: i32 = 19;
/// The least that Linux allows.
const SHORTEST_SLICE: Duration = Duration::from_micros(100);
const DEFAULT_SLICE: Duration = Duration::ZERO;

pub fn knob(name: &str, default: u64) -> u64 {
    std::env::var(name).ok().and_then(|v| v.parse().ok()).unwrap_or(default)
}

impl Role {
    /// Applies to this thread and to those that it starts. Niceness is added to what the thread
    /// has, so call it once. If the kernel refuses, waits are only longer.
    pub fn assume(self) {
        let (nicer_by, slice) = match self {
            Self::Control => (0, SHORTEST_SLICE),
            Self::Bulk => (0, DEFAULT_SLICE),
            Self::Vcpu => (10, DEFAULT_SLICE),
            Self::Background => (2 * LOWEST_PRIORITY, DEFAULT_SLICE),
        };
        let n = match self { Self::Control => "C", Self::Bulk => "P", Self::Vcpu => "V", Self::Background => "B" };
        let nicer_by = knob(&format!("X_{n}NICE"), nicer_by as u64) as i32;
        let slice = Duration::from_micros(knob(&format!("X_{n}SLICE"), slice.as_micros() as u64));
        #[allow(unsafe_code)]
        unsafe { libc::prctl(libc::PR_SET_TIMERSLACK, knob(&format!("X_{n}SLACK"), 50) * 1000) };
        let this_thread = Some(rustix::thread::gettid());
        if let Ok(niceness) = rustix::process::getpriority_process(this_thread) {
            schedule(LOWEST_PRIORITY.min(niceness + nicer_by), slice, knob(&format!("X_{n}POL"), 0));
        }
    }
}

fn schedule(niceness: i32, slice: Duration, pol: u64) {
    #[allow(unsafe_code)]
    // SAFETY: it takes no pointer.
    let policy = unsafe { libc::sched_getscheduler(0) };
    // Whoever started the process under another policy wants no changes.
    if ![libc::SCHED_OTHER, libc::SCHED_BATCH].contains(&policy) {
        return;
    }
    let attributes = libc::sched_attr {
        size: size_of::<libc::sched_attr>() as u32,
        sched_policy: pol as u32,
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
            rustix::process::getpriority_process(Some(rustix::thread::gettid())).unwrap()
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
