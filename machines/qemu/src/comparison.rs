//! Compares a stopped guest's RAM with what its stream has carried, for as long as the blackout
//! allows. It trusts no dirty log, and needs nothing of the destination.

use std::io;
use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use parking_lot::{Condvar, Mutex};
use stillpoint_machine::PAGE_BYTES;
use stillpoint_priority::Role;
use stillpoint_supervisor::server::thread;

use crate::memory::{CHUNK_BYTES, Ram};
use crate::tally::{Tally, hash};

const CHUNK_PAGES: usize = CHUNK_BYTES as usize / PAGE_BYTES;
/// About what a thread compares on a busy host.
const THREAD_BYTES_S: f64 = 2e9;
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

pub fn compare(ram: &Ram, sent: Arc<Tally>, allowed: Duration) -> Result<Findings, String> {
    let (threads, own) = (ram.readers(), ram.clone());
    let fits = ram.bytes as f64 <= allowed.as_secs_f64() * THREAD_BYTES_S * threads as f64;
    // A part proves nothing of the rest. It is worth its time only under KVM, whose log is untried.
    if allowed.is_zero() || ram.is_emulated && !fits {
        return Ok(Findings::default());
    }
    let findings = sweep(sent, threads, allowed, move |at, chunk| own.read_chunk(at, chunk));
    findings.unless_beyond_mending(ram.bytes)
}

impl Findings {
    fn unless_beyond_mending(self, memory_bytes: u64) -> Result<Self, String> {
        let cause = format!("QEMU's dirty log missed writes to {} pages", self.missed.len());
        if self.missed.len() > MOST_MISSED_PAGES {
            Err(cause)
        } else if !self.missed.is_empty() && self.compared_bytes < memory_bytes {
            Err(cause + ", and max_blackout leaves no time to compare the rest")
        } else {
            Ok(self)
        }
    }
}

struct Sweep {
    sent: Arc<Tally>,
    next_chunk: AtomicUsize,
    /// And how many threads are still at work.
    findings: Mutex<(Findings, usize)>,
    has_ended: Condvar,
}

/// It returns on time even if its threads get no core. What cannot be read is not compared.
fn sweep(
    sent: Arc<Tally>,
    threads: u64,
    allowed: Duration,
    read: impl Fn(u64, &mut [u8]) -> io::Result<()> + Clone + Send + 'static,
) -> Findings {
    let (began, (next_chunk, findings, has_ended)) = (Instant::now(), Default::default());
    let sweep = Arc::new(Sweep { sent, next_chunk, findings, has_ended });
    for _ in 0..threads {
        let (shared, read) = (sweep.clone(), read.clone());
        let help = move || {
            Role::Bulk.assume();
            let _ = shared.work(read);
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
    sweep.next_chunk.store(sweep.sent.pages() as usize, Relaxed);
    std::mem::take(&mut findings.0)
}

impl Sweep {
    fn work(&self, read: impl Fn(u64, &mut [u8]) -> io::Result<()>) -> io::Result<()> {
        let mut buffer = vec![0; CHUNK_BYTES as usize];
        while let first = (self.next_chunk.fetch_add(1, Relaxed) * CHUNK_PAGES) as u64
            && let left @ 1.. = self.sent.pages().saturating_sub(first)
        {
            let chunk = &mut buffer[..CHUNK_PAGES.min(left as usize) * PAGE_BYTES];
            read(first * PAGE_BYTES as u64, chunk)?;
            let pages = (first..).zip(chunk.chunks(PAGE_BYTES));
            let differing = pages.filter(|(page, content)| hash(content) != self.sent.of(*page));
            let missed: Vec<_> = differing.map(|(page, _)| page).collect();
            let (findings, _) = &mut *self.findings.lock();
            findings.compared_bytes += chunk.len() as u64;
            findings.missed.extend(missed);
        }
        Ok(())
    }

    fn leave(&self) {
        self.findings.lock().1 -= 1;
        self.has_ended.notify_one();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const PAGES: usize = 2 * CHUNK_PAGES + 1;
    const BYTES: u64 = (PAGES * PAGE_BYTES) as u64;

    /// RAM is all zeros, and these pages were sent otherwise.
    fn sent(missed: &[usize]) -> Arc<Tally> {
        let sent = Tally::new(BYTES);
        sent.note(missed.iter().map(|page| (*page as u64, hash(&[1; PAGE_BYTES]))));
        sent.into()
    }

    #[test]
    fn every_page_that_differs_is_found() {
        let mut found = sweep(sent(&[1, PAGES - 1]), 2, Duration::from_secs(600), |_, _| Ok(()));
        found.missed.sort();
        let expected = Findings { compared_bytes: BYTES, missed: vec![1, PAGES as u64 - 1] };
        assert_eq!(found.unless_beyond_mending(BYTES), Ok(expected));
    }

    #[test]
    fn a_reader_that_is_held_up_does_not_hold_up_the_guest() {
        let gate = Arc::new(Mutex::new(()));
        let (_closed, readers) = (gate.lock(), gate.clone());
        let read = move |_, _: &mut [u8]| {
            drop(readers.lock());
            Ok(())
        };
        assert_eq!(sweep(sent(&[1]), 2, Duration::from_millis(5), read), Findings::default());
    }

    #[test]
    fn a_missed_write_aborts_the_move_if_some_memory_was_not_compared() {
        let read = |at, _: &mut [u8]| if at == 0 { Ok(()) } else { Err(io::Error::other("")) };
        let judge = |missed| {
            sweep(sent(missed), 1, Duration::from_secs(600), read).unless_beyond_mending(BYTES)
        };
        assert_eq!(judge(&[]).unwrap().compared_bytes, CHUNK_BYTES);
        assert!(judge(&[1]).unwrap_err().contains("no time to compare the rest"));
    }
}
