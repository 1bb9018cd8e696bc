//! Fills a guest from a snapshot file.

use std::fs::File;
use std::io::{self, BufReader, Read};

use parking_lot::Mutex;
use stillpoint_machine::checksum::words_of;
use stillpoint_machine::snapshot::{Header, Reader};
use stillpoint_machine::{MachineError, PAGE_BYTES, PageNumber, Result, Shape};
use stillpoint_runstate::Authority;

use crate::guest::cannot;
use crate::memory::Memory;
use crate::saved::{Ahead, SavedVcpus, decode};
use crate::threads;

const READ_BYTES: usize = 64 << 10;
const BATCH_PAGES: usize = 128;
/// Enough that one of them is always reading.
const THREADS: usize = 6;

fn unreadable(cause: io::Error) -> MachineError {
    match cause.kind() {
        io::ErrorKind::InvalidData => MachineError::Invalid(cause.to_string()),
        _ => cannot("read the snapshot")(cause),
    }
}

pub fn restore(path: &str, shape: &Shape, memory: &Memory) -> Result<(SavedVcpus, Header)> {
    let file = BufReader::with_capacity(READ_BYTES, File::open(path).map_err(unreadable)?);
    let reader = Reader::open(file).map_err(unreadable)?;
    let header = reader.header().clone();
    let (vcpus, memory_bytes) = (header.shape.vcpus, header.shape.memory_bytes);
    if (vcpus, memory_bytes) != (shape.vcpus, shape.memory_bytes) {
        return Err(MachineError::Invalid(format!(
            "the snapshot is of a guest with {vcpus} vCPUs and {memory_bytes}B of memory"
        )));
    }
    let saved: SavedVcpus = decode(&header.saved.bytes)?;
    place_pages(reader, memory).map_err(unreadable)?;
    if !memory.adopt_formula_of(header.saved.checksum) || saved.steps.len() != usize::from(vcpus) {
        let cause = "the snapshot is damaged: its contents do not match its header";
        return Err(MachineError::Invalid(cause.into()));
    }
    Ok((saved, header))
}

/// The authority with which the guest in a rescue's file goes on.
pub fn recover(header: Header, shape: &Shape, generation: u64) -> Result<Authority> {
    header.recover(shape, generation, |bytes| decode(bytes).map(|Ahead { receipts, .. }| receipts))
}

/// Threads take turns to read a batch, so the file is read in order, and store their batches together.
fn place_pages(reader: Reader<impl Read + Send>, memory: &Memory) -> io::Result<()> {
    let source = Mutex::new(Source::Reading(reader.into()));
    threads::share(memory.pages(), THREADS, || {
        let (mut writer, mut batch) = (memory.writer(), vec![[0; PAGE_BYTES]; BATCH_PAGES]);
        loop {
            let pages = source.lock().fill(&mut batch);
            if pages.is_empty() {
                return;
            }
            for (page, bytes) in pages.into_iter().zip(&batch) {
                memory.fault_in(page);
                writer.place(page, |words| words.copy_from_slice(&words_of(bytes)));
            }
        }
    });
    match source.into_inner() {
        Source::Ended(outcome) => outcome,
        Source::Reading(_) => unreachable!("a batch is empty only at the end"),
    }
}

enum Source<R> {
    Reading(Box<Reader<R>>),
    Ended(io::Result<()>),
}

impl<R: Read> Source<R> {
    /// Returns the numbers of the pages that it has put in `batch`.
    fn fill(&mut self, batch: &mut [[u8; PAGE_BYTES]]) -> Vec<PageNumber> {
        let read = |bytes| {
            let Self::Reading(reader) = self else { return None };
            match reader.next_page(bytes) {
                Ok(Some(page)) => return Some(page),
                last => *self = Self::Ended(last.map(drop)),
            }
            None
        };
        batch.iter_mut().map_while(read).collect()
    }
}
