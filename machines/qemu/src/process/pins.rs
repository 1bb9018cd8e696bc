//! Finds out when the reads have ended that QEMU's disks were serving at one instant.
//!
//! Direct I/O pins its pages, and fills them later with no fault. QEMU makes each such read as one
//! system call on a thread of its pool, and its confinement allows no other way. So a pin lasts no
//! longer than that call. Watching the threads asks nothing of QEMU, whose own drain would halt the
//! VM for as long as a disk hangs.

use std::collections::BTreeSet;
use std::io::ErrorKind;
use std::time::{Duration, Instant};
use std::{fs, thread};

const READS: [i64; 3] = [libc::SYS_pread64, libc::SYS_preadv, libc::SYS_preadv2];
/// How the names begin of the busy threads that leave such calls to the pool.
const READ_NO_DISK: [&str; 3] = ["CPU ", "IO ", "vhost-"];
const PATIENCE: Duration = Duration::from_millis(4);
const LOOK_EVERY: Duration = Duration::from_micros(200);

#[derive(Default)]
pub struct Pins {
    qemu: u32,
    /// Each with its call, once the kernel has shown that. It shows none while a thread runs.
    threads: Vec<(u32, Option<String>)>,
    is_unlisted: bool,
}

impl Pins {
    pub fn of(qemu: u32) -> Self {
        let Some(threads) = threads_of(qemu) else {
            return Self { qemu, threads: Vec::new(), is_unlisted: true };
        };
        let threads = threads.into_iter().filter(|thread| *thread != qemu);
        let mut pins =
            Self { qemu, threads: threads.map(|it| (it, None)).collect(), ..Self::default() };
        pins.look();
        pins.threads.retain(|(thread, call)| {
            let name = || fs::read_to_string(format!("/proc/{qemu}/task/{thread}/comm"));
            call.is_some() || !name().is_ok_and(|it| READ_NO_DISK.iter().any(|s| it.starts_with(s)))
        });
        pins
    }

    pub fn have_ended(&mut self, may_wait: bool) -> bool {
        if self.is_unlisted {
            *self = Self::of(self.qemu);
            return false;
        }
        let began = Instant::now();
        self.look();
        while !self.threads.is_empty() && may_wait && began.elapsed() < PATIENCE {
            thread::sleep(LOOK_EVERY);
            self.look();
        }
        self.threads.is_empty()
    }

    /// A thread is done with once it has gone, or sleeps in another call than its first read.
    fn look(&mut self) {
        self.threads.retain_mut(|(thread, first)| {
            match fs::read_to_string(format!("/proc/{}/task/{thread}/syscall", self.qemu)) {
                Ok(call) => match call.split(' ').next().unwrap_or_default().parse() {
                    Ok(number) if READS.contains(&number) => {
                        *first.get_or_insert(call.clone()) == call
                    }
                    number => number.is_err(),
                },
                Err(cause) => {
                    cause.kind() != ErrorKind::NotFound && cause.raw_os_error() != Some(libc::ESRCH)
                }
            }
        });
    }
}

/// A listing can skip a thread when another ends meanwhile, so two in a row must agree.
fn threads_of(process: u32) -> Option<BTreeSet<u32>> {
    let list = || -> Option<BTreeSet<u32>> {
        let entries = fs::read_dir(format!("/proc/{process}/task")).ok()?;
        entries.map(|entry| entry.ok()?.file_name().to_str()?.parse().ok()).collect()
    };
    (0..4).find_map(|_| list().filter(|first| list().as_ref() == Some(first)))
}
