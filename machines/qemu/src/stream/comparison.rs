//! Compares a stopped guest's RAM with what its stream has carried. It does not trust QEMU's dirty
//! log, and needs nothing of the destination.
//!
//! It covers all RAM, or the move does not commit. With the [kernel's log](crate::stream::kernel_log) it
//! need read only the latest writes.

use std::io;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, mpsc};
use std::time::{Duration, Instant};

use stillpoint_machine::PAGE_BYTES;
use stillpoint_priority::Role;
use stillpoint_supervisor::server::thread;

use super::kernel_log::KernelLog;
use super::tally::{Tally, hash};
use crate::process::memory::{CHUNK_BYTES, Ram};

/// More would not cross the link within a blackout.
const MOST_MISSED_PAGES: usize = 4096;
/// A low guess of what one thread reads and hashes. The clock decides in the end.
const BYTES_S_A_READER: u64 = 1 << 30;

/// Returns the pages that are not as they were sent. It fails as soon as the stream `is_over`. The
/// final pause can spare so much `time`.
pub fn compare(
    ram: &Ram,
    log: Option<Arc<KernelLog>>,
    sent: Arc<Tally>,
    time: Duration,
    is_over: impl Fn() -> bool,
) -> Result<Vec<u64>, String> {
    let pages = match log {
        Some(log) => {
            log.stop_keeping_up();
            match read_all_in_time(ram, sent.clone(), time, &is_over) {
                Some(pages) => pages,
                None => sweep(log.slices(), ram.readers(), is_over, move |slice, buffer| {
                    log.compare(slice, &sent, buffer)
                })?,
            }
        }
        None => read_all(ram, sent, is_over)?,
    };
    // A page that was freed says nothing against the log.
    match pages.iter().filter(|page| !may_be_freed(ram, **page)).count() {
        ..=MOST_MISSED_PAGES => Ok(pages),
        missed => Err(format!("QEMU's dirty log missed writes to {missed} pages")),
    }
}

/// Under KVM both logs rest on the processor's flushing its TLB, so a write can escape both.
fn read_all_in_time(
    ram: &Ram,
    sent: Arc<Tally>,
    time: Duration,
    is_over: impl Fn() -> bool,
) -> Option<Vec<u64>> {
    let needed_s = ram.bytes as f64 / (ram.readers() * BYTES_S_A_READER) as f64;
    if ram.is_emulated || needed_s > time.as_secs_f64() {
        return None;
    }
    let began = Instant::now();
    read_all(ram, sent, || is_over() || began.elapsed() > time).ok()
}

fn may_be_freed(ram: &Ram, page: u64) -> bool {
    let mut content = [0; PAGE_BYTES];
    ram.is_reported
        && ram.read_chunk(page * PAGE_BYTES as u64, &mut content).is_ok()
        && hash(&content) == 0
}

fn read_all(ram: &Ram, sent: Arc<Tally>, is_over: impl Fn() -> bool) -> Result<Vec<u64>, String> {
    let (chunks, ram) = (ram.bytes.div_ceil(CHUNK_BYTES) as usize, ram.clone());
    sweep(chunks, ram.readers(), is_over, move |chunk, buffer| {
        let offset = chunk as u64 * CHUNK_BYTES;
        buffer.resize(CHUNK_BYTES.min(ram.bytes - offset) as usize, 0);
        ram.read_chunk(offset, buffer)?;
        let pages = (offset / PAGE_BYTES as u64..).zip(buffer.chunks(PAGE_BYTES));
        Ok(pages.filter(|(page, content)| hash(content) != sent.of(*page)).map(|it| it.0).collect())
    })
}

/// This thread works too, and does not wait for a helper that has had no core yet.
fn sweep(
    parts: usize,
    threads: u64,
    is_over: impl Fn() -> bool,
    compare: impl Fn(usize, &mut Vec<u8>) -> io::Result<Vec<u64>> + Clone + Send + 'static,
) -> Result<Vec<u64>, String> {
    let (next, (tell, told)) = (Arc::new(AtomicUsize::new(0)), mpsc::channel());
    let mut buffer = Vec::new();
    let mut take_part = move || {
        let part = next.fetch_add(1, Relaxed);
        part < parts && tell.send(compare(part, &mut buffer)).is_ok()
    };
    for _ in 1..threads {
        let mut take_part = take_part.clone();
        // With fewer helpers it is only slower.
        drop(thread("helper").spawn(move || {
            Role::Bulk.assume();
            while take_part() {}
        }));
    }
    while take_part() {
        if is_over() {
            return Err("the stream ended before the VM's memory was compared".into());
        }
    }
    drop(take_part);
    let found = (0..parts).map(|_| told.recv().map_err(io::Error::other)?);
    let found = found.collect::<io::Result<Vec<_>>>();
    Ok(found.map_err(|cause| format!("cannot read the VM's memory: {cause}"))?.concat())
}

#[cfg(test)]
mod tests {
    use super::*;

    const PAGES: u64 = 2 * CHUNK_BYTES / PAGE_BYTES as u64 + 1;
    const BYTES: u64 = PAGES * PAGE_BYTES as u64;

    #[test]
    fn every_page_that_differs_is_found_in_a_vm_of_any_size() {
        for (pages, is_emulated) in [(PAGES, true), (160 << 8, true), (160 << 8, false)] {
            let (memory, missed) = (vec![0; pages as usize * PAGE_BYTES], [1, pages - 1]);
            let mut ram = Ram::of_own(&memory);
            ram.is_emulated = is_emulated;
            let sent = Tally::new(ram.bytes);
            sent.note(missed.map(|page| (page, hash(&[1; PAGE_BYTES]))));
            let mut found = compare(&ram, None, sent.into(), Duration::ZERO, || false).unwrap();
            found.sort_unstable();
            assert_eq!(found, missed);
        }
    }

    #[test]
    fn pages_that_were_freed_are_sent_and_are_not_held_against_the_log() {
        let (bytes, freed) = (32 << 20, Vec::from_iter(0..=MOST_MISSED_PAGES as u64));
        let (mut memory, sent) = (vec![0; bytes as usize], Arc::new(Tally::new(bytes)));
        memory[bytes as usize - 1] = 1;
        let mut ram = Ram::of_own(&memory);
        (ram.is_emulated, ram.is_reported) = (false, true);
        sent.note(freed.iter().map(|page| (*page, hash(&[1; PAGE_BYTES]))));
        assert_eq!(
            compare(&ram, None, sent, Duration::ZERO, || false).unwrap().len(),
            freed.len() + 1
        );
    }

    #[test]
    fn a_part_that_cannot_be_read_fails_the_comparison() {
        let compare = |part, _: &mut Vec<u8>| match part {
            2 => Err(io::ErrorKind::InvalidData.into()),
            _ => Ok(Vec::new()),
        };
        assert!(sweep(3, 2, || false, compare).unwrap_err().contains("cannot read"));
    }

    #[test]
    fn an_unlogged_write_is_not_lost_for_want_of_time() {
        let (memory, sent) = (vec![1; BYTES as usize], Tally::new(BYTES));
        let found = compare(&Ram::of_own(&memory), None, sent.into(), Duration::ZERO, || true);
        assert!(!found.is_ok_and(|missed| missed.len() < PAGES as usize), "the write is lost");
    }

    #[test]
    fn all_memory_is_read_under_kvm_only_while_there_is_time() {
        let mut memory = vec![0; BYTES as usize];
        memory[PAGE_BYTES] = 1;
        let mut ram = Ram::of_own(&memory);
        ram.is_emulated = false;
        let find = |time, delay| {
            let is_over = || {
                std::thread::sleep(delay);
                false
            };
            read_all_in_time(&ram, Tally::new(BYTES).into(), time, is_over)
        };
        let (none, brief) = (Duration::ZERO, Duration::from_millis(10));
        assert_eq!(find(Duration::from_secs(60), none), Some(vec![1]));
        assert_eq!(find(none, none), None, "it does not fit");
        assert_eq!(find(brief, brief), None, "a busy host falls back on the log");
    }
}
