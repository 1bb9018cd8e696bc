//! Fills a new guest from a snapshot file.

use std::fs::File;
use std::io::{self, BufReader};

use stillpoint_machine::snapshot::Reader;
use stillpoint_machine::{MachineError, PAGE_BYTES, Result, Shape};

use crate::guest::cannot;
use crate::memory::Memory;
use crate::memory::checksum::words_of;
use crate::saved::{SavedVcpus, decode};

const READ_BYTES: usize = 256 << 10;

fn unreadable(cause: io::Error) -> MachineError {
    match cause.kind() {
        io::ErrorKind::InvalidData => MachineError::Invalid(cause.to_string()),
        _ => cannot("read the snapshot")(cause),
    }
}

pub fn restore(path: &str, shape: &Shape, memory: &Memory) -> Result<SavedVcpus> {
    let file = BufReader::with_capacity(READ_BYTES, File::open(path).map_err(unreadable)?);
    let mut reader = Reader::open(file).map_err(unreadable)?;
    let header = reader.header().clone();
    let (vcpus, memory_bytes) = (header.shape.vcpus, header.shape.memory_bytes);
    if (vcpus, memory_bytes) != (shape.vcpus, shape.memory_bytes) {
        return Err(MachineError::Invalid(format!(
            "the snapshot is of a guest with {vcpus} vCPUs and {memory_bytes}B of memory"
        )));
    }
    let saved: SavedVcpus = decode(&header.saved.bytes)?;
    let (mut writer, mut bytes) = (memory.writer(), [0; PAGE_BYTES]);
    while let Some(page) = reader.next_page(&mut bytes).map_err(unreadable)? {
        writer.place(page, |words| words.copy_from_slice(&words_of(&bytes)));
    }
    drop(writer);
    if memory.running_checksum() != header.saved.checksum || saved.steps.len() != usize::from(vcpus)
    {
        let cause = "the snapshot is damaged: its contents do not match its header";
        return Err(MachineError::Invalid(cause.into()));
    }
    Ok(saved)
}
