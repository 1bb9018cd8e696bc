//! Compares a stopped guest's RAM with what its stream has carried. It does not trust QEMU's dirty
//! log, and needs nothing of the destination.
//!
//! With the [kernel's log](crate::kernel_log) it covers all RAM, and reads only the latest writes.
//! Without, it reads as much as its time allows.

use std::io;
use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use parking_lot::{Condvar, Mutex};
use stillpoint_machine::PAGE_BYTES;
use stillpoint_priority::Role;
use stillpoint_supervisor::server::thread;

use crate::kernel_log::KernelLog;
use crate::memory::{CHUNK_BYTES, Ram};
use crate::tally::{Tally, hash};

/// More would not cross the link within a blackout.
const MOST_MISSED_PAGES: usize = 4096;

/// A quarter of the limit at most, and nothing of its second half, which the handoff needs.
pub fn time_allowed(max_blackout: Duration, stopped_for: Duration) -> Duration {
    (max_blackout / 2).saturating_sub(stopped_for).min(max_blackout / 4)
}

#[derive(Debug, Default, PartialEq)]
pub struct Findings {
    pub compared_bytes: u64,
    /// The pages that are not as they were sent.
    pub missed: Vec<u64>,
}

pub fn compare(
    ram: &Ram,
    log: Option<Arc<KernelLog>>,
    sent: Arc<Tally>,
    allowed: Duration,
) -> Result<Findings, String> {
    let (threads, own) = (ram.readers(), ram.clone());
    let findings = match log {
        _ if allowed.is_zero() => Findings::default(),
        Some(log) => {
            log.stop_keeping_up();
            sweep(log.slices(), threads, allowed, move |slice, buffer| {
                log.compare(slice, &sent, buffer)
            })
        }
        None => {
            let chunks = ram.bytes.div_ceil(CHUNK_BYTES) as usize;
            sweep(chunks, threads, allowed, move |chunk, buffer| {
                compare_chunk(&own, &sent, chunk, buffer)
            })
        }
    };
    findings.unless_beyond_mending(ram)
}

/// The pages that the guest has freed since they were sent, however long that takes. Any other
/// difference is left for the two hosts' sums to show.
pub fn find_freed(ram: &Ram, sent: Arc<Tally>) -> Vec<u64> {
    let (chunks, own) = (ram.bytes.div_ceil(CHUNK_BYTES) as usize, ram.clone());
    let compare = move |chunk, buffer: &mut Vec<u8>| compare_chunk(&own, &sent, chunk, buffer);
    let mut pages = sweep(chunks, ram.readers(), Duration::MAX, compare).missed;
    pages.retain(|page| may_be_freed(ram, *page));
    pages
}

fn may_be_freed(ram: &Ram, page: u64) -> bool {
    let mut content = [0; PAGE_BYTES];
    ram.is_reported
        && ram.read_chunk(page * PAGE_BYTES as u64, &mut content).is_ok()
        && hash(&content) == 0
}

fn compare_chunk(
    ram: &Ram,
    sent: &Tally,
    chunk: usize,
    buffer: &mut Vec<u8>,
) -> io::Result<Findings> {
    let offset = chunk as u64 * CHUNK_BYTES;
    buffer.resize(CHUNK_BYTES.min(ram.bytes - offset) as usize, 0);
    ram.read_chunk(offset, buffer)?;
    let pages = (offset / PAGE_BYTES as u64..).zip(buffer.chunks(PAGE_BYTES));
    let missed = pages.filter(|(page, content)| hash(content) != sent.of(*page));
    Ok(Findings { compared_bytes: buffer.len() as u64, missed: missed.map(|it| it.0).collect() })
}

impl Findings {
    fn unless_beyond_mending(self, ram: &Ram) -> Result<Self, String> {
        // A page that was freed says nothing against the log.
        let missed = self.missed.iter().filter(|page| !may_be_freed(ram, **page)).count();
        let cause = format!("QEMU's dirty log missed writes to {missed} pages");
        if missed > MOST_MISSED_PAGES {
            Err(cause)
        } else if missed > 0 && self.compared_bytes < ram.bytes {
            Err(cause + ", and there is no time to compare the rest")
        } else {
            Ok(self)
        }
    }
}

#[derive(Default)]
struct Sweep {
    parts: usize,
    next_part: AtomicUsize,
    /// And how many threads are still at work.
    findings: Mutex<(Findings, usize)>,
    has_ended: Condvar,
}

/// It returns on time even if its threads get no core. What cannot be read is not compared.
fn sweep(
    parts: usize,
    threads: u64,
    allowed: Duration,
    compare: impl Fn(usize, &mut Vec<u8>) -> io::Result<Findings> + Clone + Send + 'static,
) -> Findings {
    let (began, sweep) = (Instant::now(), Arc::new(Sweep { parts, ..Sweep::default() }));
    for _ in 0..threads {
        let (shared, compare) = (sweep.clone(), compare.clone());
        let help = move || {
            Role::Bulk.assume();
            shared.work(compare);
            shared.leave();
        };
        sweep.findings.lock().1 += 1;
        if thread("helper").spawn(help).is_err() {
            sweep.leave();
        }
    }
    let mut findings = sweep.findings.lock();
    let left = allowed.saturating_sub(began.elapsed());
    sweep.has_ended.wait_while_for(&mut findings, |(_, at_work)| *at_work > 0, left);
    sweep.next_part.store(parts, Relaxed);
    std::mem::take(&mut findings.0)
}

impl Sweep {
    fn work(&self, compare: impl Fn(usize, &mut Vec<u8>) -> io::Result<Findings>) {
        let mut buffer = Vec::new();
        while let part = self.next_part.fetch_add(1, Relaxed)
            && part < self.parts
        {
            let found = compare(part, &mut buffer).unwrap_or_default();
            let (findings, _) = &mut *self.findings.lock();
            findings.compared_bytes += found.compared_bytes;
            findings.missed.extend(found.missed);
        }
    }

    fn leave(&self) {
        self.findings.lock().1 -= 1;
        self.has_ended.notify_one();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const PAGES: u64 = 2 * CHUNK_BYTES / PAGE_BYTES as u64 + 1;
    const BYTES: u64 = PAGES * PAGE_BYTES as u64;
    const LONG: Duration = Duration::from_secs(600);

    /// RAM is all zeros, and these pages were sent otherwise.
    fn compared(bytes: u64, is_emulated: bool, missed: &[u64]) -> Result<Findings, String> {
        let (memory, sent) = (vec![0; bytes as usize], Tally::new(bytes));
        let mut ram = Ram::of_own(&memory);
        ram.is_emulated = is_emulated;
        sent.note(missed.iter().map(|page| (*page, hash(&[1; PAGE_BYTES]))));
        compare(&ram, None, sent.into(), LONG)
    }

    #[test]
    fn every_page_that_differs_is_found() {
        let expected = Findings { compared_bytes: BYTES, missed: vec![1, PAGES - 1] };
        assert_eq!(compared(BYTES, true, &[1, PAGES - 1]), Ok(expected));
    }

    #[test]
    fn pages_that_were_freed_are_sent_and_are_not_held_against_the_log() {
        let (bytes, freed) = (32 << 20, Vec::from_iter(0..=MOST_MISSED_PAGES as u64));
        let (mut memory, sent) = (vec![0; bytes as usize], Arc::new(Tally::new(bytes)));
        memory[bytes as usize - 1] = 1;
        let mut ram = Ram::of_own(&memory);
        (ram.is_emulated, ram.is_reported) = (false, true);
        sent.note(freed.iter().map(|page| (*page, hash(&[1; PAGE_BYTES]))));
        assert_eq!(compare(&ram, None, sent.clone(), LONG).unwrap().missed.len(), freed.len() + 1);
        assert_eq!(find_freed(&ram, sent).len(), freed.len(), "the last page is no freed one");
    }

    #[test]
    fn a_reader_that_is_held_up_does_not_hold_up_the_guest() {
        let gate = Arc::new(Mutex::new(()));
        let (_closed, readers) = (gate.lock(), gate.clone());
        let compare = move |_, _: &mut Vec<u8>| {
            drop(readers.lock());
            Ok(Findings { compared_bytes: 1, missed: vec![1] })
        };
        assert_eq!(sweep(3, 2, Duration::from_millis(5), compare), Findings::default());
    }

    #[test]
    #[allow(unsafe_code)]
    fn a_missed_write_aborts_the_move_if_some_memory_was_not_compared() {
        // The last page lies beyond its file's end, and so cannot be read.
        let file = tempfile::tempfile().unwrap();
        file.set_len(2 * CHUNK_BYTES).unwrap();
        let (length, descriptor) = (BYTES as usize, std::os::fd::AsRawFd::as_raw_fd(&file));
        // SAFETY: the kernel chooses the place, and only it reads there.
        let start = unsafe {
            libc::mmap(
                std::ptr::null_mut(),
                length,
                libc::PROT_READ,
                libc::MAP_SHARED,
                descriptor,
                0,
            )
        };
        assert_ne!(start, libc::MAP_FAILED);
        // SAFETY: the slice is empty.
        let mut ram = Ram::of_own(unsafe { std::slice::from_raw_parts(start.cast(), 0) });
        ram.bytes = BYTES;
        let judge = |missed: &[u64]| {
            let sent = Tally::new(BYTES);
            sent.note(missed.iter().map(|page| (*page, 1)));
            compare(&ram, None, sent.into(), LONG)
        };
        assert_eq!(judge(&[]).unwrap().compared_bytes, 2 * CHUNK_BYTES);
        assert!(judge(&[1]).unwrap_err().contains("no time to compare the rest"));
    }

    // Known issue: move-without-userfaultfd-loses-an-unlogged-write.
    #[test]
    #[should_panic(expected = "the write is lost")]
    fn an_unlogged_write_is_not_lost_for_want_of_time() {
        let (memory, sent) = (vec![1; BYTES as usize], Tally::new(BYTES));
        let found = compare(&Ram::of_own(&memory), None, sent.into(), Duration::ZERO);
        assert!(!found.is_ok_and(|it| it.missed.is_empty()), "the write is lost");
    }

    #[test]
    fn only_time_limits_a_comparison_without_the_kernels_log() {
        let (bytes, last) = (160 << 20, (160 << 8) - 1);
        for is_emulated in [true, false] {
            let expected = Findings { compared_bytes: bytes, missed: vec![last] };
            assert_eq!(compared(bytes, is_emulated, &[last]), Ok(expected));
        }
    }
}
