//! Checks a snapshot's file against the checksum at its hold.

use std::fs::File;
use std::io::{self, BufReader, Read};

use stillpoint_api::{Snapshot, checksum_text};
use stillpoint_guest::{checksum_of_page, monotonic_ns};
use stillpoint_history::{During, Event, Sum};
use stillpoint_machine::PAGE_BYTES;
use stillpoint_machine::snapshot::Reader;

use crate::Recorder;

fn recompute(file: impl Read) -> io::Result<u64> {
    let mut reader = Reader::open(BufReader::with_capacity(1 << 20, file))?;
    let (mut page, mut sum) = ([0; PAGE_BYTES], 0u64);
    while let Some(number) = reader.next_page(&mut page)? {
        sum = sum.wrapping_add(checksum_of_page(number, &page));
    }
    Ok(sum)
}

/// Records what the file sums to. Returns false if a fault may have taken the file away.
pub async fn check(recorder: &Recorder, snapshot: &Snapshot) -> bool {
    let path = snapshot.path.clone();
    let sum = tokio::task::spawn_blocking(|| recompute(File::open(path)?)).await;
    let recomputed = match sum.map_err(io::Error::other).flatten() {
        Ok(sum) => checksum_text(sum),
        Err(error)
            if error.kind() != io::ErrorKind::InvalidData
                && recorder.has_had_fault(&snapshot.host) =>
        {
            return false;
        }
        Err(error) => format!("nothing, since {} cannot be read: {error}", snapshot.id),
    };
    recorder.push(Event::Summed(Sum {
        guest: snapshot.guest.clone(),
        // The snapshot's own call has the exact times.
        during: During(0, monotonic_ns()),
        epoch: snapshot.epoch,
        running: snapshot.checksum.clone(),
        recomputed,
    }));
    true
}
