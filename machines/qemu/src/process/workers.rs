//! Finds out from outside whether QEMU has any work left for its disks.
//!
//! QEMU's monitor has no count of the commands in flight. But each step of one is either with a
//! thread of its pool or with its main loop, and whichever hands it on wakes the other before it
//! sleeps. So none is left at an instant in which all of them sleep, unless a limit holds it back.

use std::fs;
use std::io::ErrorKind;
use std::time::Duration;

/// How the names begin of the threads that serve no disk, and may be busy meanwhile.
const SERVE_NO_DISK: [&str; 4] = ["CPU ", "IO ", "vhost-", "mig/"];
const POOL: &str = "worker";
/// A command makes a step in each turn of the main loop, and an UNMAP has fewer ranges than this.
const TURNS: u64 = 4096;
const COUNT_EVERY: Duration = Duration::from_millis(1);

/// What a thread sleeps in.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Sleep {
    Poll,
    Condition,
    Lock,
}

impl Sleep {
    pub fn in_call(number: i64, second_argument: u64) -> Option<Self> {
        let operation = second_argument as i32 & libc::FUTEX_CMD_MASK;
        match number {
            libc::SYS_ppoll | libc::SYS_poll => Some(Self::Poll),
            libc::SYS_futex if operation == libc::FUTEX_WAIT_BITSET => Some(Self::Condition),
            libc::SYS_futex => Some(Self::Lock),
            _ => None,
        }
    }

    /// None if it runs, or is in any other call.
    pub fn of(process: u32, thread: u32) -> Option<Self> {
        let read = |name| fs::read_to_string(format!("/proc/{process}/task/{thread}/{name}"));
        match read("syscall") {
            Ok(call) => {
                let mut words = call.split(' ');
                let (number, second) = (words.next()?.parse().ok()?, words.nth(1)?);
                Self::in_call(number, u64::from_str_radix(second.strip_prefix("0x")?, 16).ok()?)
            }
            // Where tracing is forbidden, the kernel still names the function in which it waits.
            Err(cause) if cause.kind() == ErrorKind::PermissionDenied => {
                match read("wchan").ok()? {
                    name if name.contains("poll") => Some(Self::Poll),
                    name => name.contains("futex").then_some(Self::Condition),
                }
            }
            Err(_) => None,
        }
    }
}

#[derive(PartialEq)]
struct Status {
    name: String,
    state: char,
    /// In its process.
    threads: usize,
    /// How often it has gone to sleep.
    sleeps: u64,
}

impl Status {
    fn of(process: u32, thread: u32) -> Option<Self> {
        let text = fs::read_to_string(format!("/proc/{process}/task/{thread}/status")).ok()?;
        let field = |name| text.lines().find_map(|line| line.strip_prefix(name)).map(str::trim);
        Some(Self {
            name: field("Name:")?.into(),
            state: field("State:")?.chars().next()?,
            threads: field("Threads:")?.parse().ok()?,
            sleeps: field("voluntary_ctxt_switches:")?.parse().ok()?,
        })
    }
}

pub fn has_ended(process: u32) -> bool {
    match Status::of(process, process) {
        Some(main) => matches!(main.state, 'Z' | 'X'),
        None => fs::exists(format!("/proc/{process}")).is_ok_and(|exists| !exists),
    }
}

/// Whether there has just been such an instant. Timers wake the main loop too often for two looks,
/// so it gets one, and the others must sleep from before that until after it.
pub fn are_idle(process: u32) -> bool {
    // One that is frozen shows its last call too.
    let sleeps = || Status::of(process, process).is_some_and(|it| it.state == 'S');
    others_sleep_through(process, || Sleep::of(process, process) == Some(Sleep::Poll) && sleeps())
}

/// The same for a main loop that never sleeps, since it fails to read a deleted tap in each turn.
/// It must have gone round often enough to end any command that needs no other thread.
pub fn are_idle_beside_a_spin(process: u32, gives_up: &dyn Fn() -> bool) -> bool {
    let has_spun = || {
        let (calls_before, bytes_before) = reads_of(process)?;
        while !gives_up() && Status::of(process, process)?.state == 'R' {
            std::thread::sleep(COUNT_EVERY);
            let (calls, bytes) = reads_of(process)?;
            // The shortest read that succeeds is that of an eventfd.
            if calls - calls_before >= TURNS + (bytes - bytes_before) / 8 {
                return Some(());
            }
        }
        None
    };
    others_sleep_through(process, || has_spun().is_some())
}

/// The main thread's calls, and their bytes.
fn reads_of(process: u32) -> Option<(u64, u64)> {
    let text = fs::read_to_string(format!("/proc/{process}/task/{process}/io")).ok()?;
    let field = |name| text.lines().find_map(|line| line.strip_prefix(name)?.parse().ok());
    field("syscr: ").zip(field("rchar: "))
}

fn others_sleep_through(process: u32, is_main_loop_idle: impl Fn() -> bool) -> bool {
    let look = || {
        let listed = fs::read_dir(format!("/proc/{process}/task")).ok()?;
        let threads = listed.map(|entry| entry.ok()?.file_name().to_str()?.parse().ok());
        let (threads, mut sleepers) = (threads.collect::<Option<Vec<u32>>>()?, Vec::new());
        for thread in threads.iter().copied().filter(|thread| *thread != process) {
            let status = Status::of(process, thread)?;
            if SERVE_NO_DISK.iter().any(|name| status.name.starts_with(name)) {
                continue;
            }
            let waits_for_work = || Sleep::of(process, thread) == Some(Sleep::Condition);
            (status.state == 'S' && (status.name != POOL || waits_for_work())).then_some(())?;
            sleepers.push((thread, status));
        }
        is_main_loop_idle().then_some(())?;
        // A listing can skip a thread.
        Status::of(process, process).filter(|it| it.threads == threads.len())?;
        let has_slept_on = |(thread, then)| Status::of(process, thread) == Some(then);
        Some(sleepers.into_iter().all(has_slept_on))
    };
    look() == Some(true)
}
