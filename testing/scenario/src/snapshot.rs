//! Checks a snapshot's file against the checksum at its hold.

use std::fs::File;
use std::io::{self, BufReader, Read};

use futures_util::TryStreamExt;
use stillpoint_api::{Snapshot, checksum_text};
use stillpoint_checker::{During, Event, Sum};
use stillpoint_machine::PAGE_BYTES;
use stillpoint_machine::checksum::{Formula, Sums};
use stillpoint_machine::snapshot::Reader;
use stillpoint_synthetic::monotonic_ns;

use crate::Recorder;

fn recompute(file: impl Read) -> io::Result<u64> {
    let mut reader = Reader::open(BufReader::with_capacity(1 << 20, file))?;
    let (mut page, mut sums) = ([0; PAGE_BYTES], Sums::default());
    while let Some(number) = reader.next_page(&mut page)? {
        sums.add_page(number, &page);
    }
    let formula = sums.formula_of(reader.header().saved.checksum).unwrap_or(Formula::NEWEST);
    Ok(sums.0[formula as usize])
}

/// A local file is read in place, so that checking it does not load the engine.
async fn open(
    recorder: &Recorder,
    snapshot: &Snapshot,
    is_local: bool,
) -> io::Result<Box<dyn Read + Send>> {
    if is_local {
        return Ok(Box::new(File::open(&snapshot.path)?));
    }
    let download = recorder.client().snapshot_file(&snapshot.id).await.map_err(io::Error::other)?;
    let chunks: Vec<_> = download.try_collect().await.map_err(io::Error::other)?;
    Ok(Box::new(io::Cursor::new(chunks.concat())))
}

/// Records what the file sums to. Returns false if a fault may have kept the file away.
pub async fn check(recorder: &Recorder, snapshot: &Snapshot, is_local: bool) -> bool {
    let sum = match open(recorder, snapshot, is_local).await {
        Ok(file) => tokio::task::spawn_blocking(|| recompute(file))
            .await
            .map_err(io::Error::other)
            .flatten(),
        Err(_) if !is_local || recorder.has_had_fault(&snapshot.host) => return false,
        Err(error) => Err(error),
    };
    let recomputed = match sum {
        Ok(sum) => checksum_text(sum),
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
