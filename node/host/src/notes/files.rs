//! Where the notes are kept: on the disk for the next boot, and in memory in case the disk fails.
//!
//! Writing them is also how the host finds out whether its disk works.

use std::io::{self, ErrorKind};
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use stillpoint_api::{Code, Problem, Result, Span};
use tokio::time::{Instant, sleep, timeout};
use tracing::warn;

use super::{Notes, log};
use crate::health::Ailment;
use crate::runtime_files::RuntimeFiles;
use crate::{Disk, Host};

const FILE: &str = "notes.json";
const VERSION: u32 = 1;
const MAX_BYTES: usize = 64 << 20;
const REST: Duration = Duration::from_millis(100);
const REST_AFTER_FAILURE: Duration = Duration::from_secs(1);
/// An idle host writes them all the same, as a trial of its disk.
const TRY_DISK_EVERY: Duration = Duration::from_secs(30);
/// The file begins anew once so much has been appended.
const MOST_APPENDED: usize = 512 << 10;
/// A busy disk can take seconds over one flush.
const HUNG_AFTER: Duration = Duration::from_secs(10);
/// How long a new daemon waits for the disk's notes, if memory has them too.
const READ_PATIENCE: Duration = Duration::from_millis(300);

#[derive(Serialize, Deserialize)]
pub(crate) struct Stored<T> {
    version: u32,
    notes: T,
    /// In memory: the disk was failing, so its own are older.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    is_ahead: bool,
}

impl<T: Serialize> Stored<T> {
    fn to_bytes(&self) -> Vec<u8> {
        serde_json::to_vec(self).expect("its keys are strings")
    }
}

/// The newest notes, and those that the disk is known to have. Memory is never behind the disk.
pub async fn load(disk: &dyn Disk, memory: &RuntimeFiles) -> Result<(Notes, Notes)> {
    let both = |notes: Notes| (notes.clone(), notes);
    let kept = memory.read::<Stored<Notes>>(FILE);
    // They may have had revocations that the disk lacks.
    let is_unread = kept
        .as_ref()
        .inspect_err(|error| warn!(%error, "cannot read the notes in memory"))
        .is_err();
    let Some(kept) = kept.ok().flatten().filter(|it| it.version == VERSION) else {
        let mut notes = read(disk).await?.unwrap_or_default();
        notes.lacks_revocations |= is_unread;
        return Ok(both(notes));
    };
    let mut newest = kept.notes;
    if !kept.is_ahead {
        match timeout(READ_PATIENCE, read(disk)).await {
            Ok(Err(problem)) if problem.code != Code::Failed => return Err(problem),
            // Release 0.2 keeps nothing in memory, so it may have run since.
            Ok(Ok(Some(mut on_disk))) if on_disk.standing.is_some() => {
                on_disk.take_revocations_of(&newest);
                newest = on_disk;
            }
            // A host with a new data folder starts anew, and takes no token until it is told.
            Ok(Ok(None)) => return Ok(both(Notes::default())),
            Ok(Ok(Some(on_disk))) if on_disk.record == newest.record => {
                return Ok((newest, on_disk));
            }
            Ok(Ok(Some(on_disk))) => newest.take_revocations_of(&on_disk),
            Ok(Err(_)) | Err(_) => {}
        }
    }
    Ok((Notes { edition: 1, ..newest }, Notes::default()))
}

/// None if there is no file. A damaged one has no notes.
async fn read(disk: &dyn Disk) -> Result<Option<Notes>> {
    let read = async {
        let stored: Stored<serde_json::Value> =
            serde_json::from_value(log::newest_notes(&disk.read(FILE, 0, MAX_BYTES).await?)?)?;
        io::Result::Ok(match stored.version {
            VERSION => Ok(serde_json::from_value(stored.notes)?),
            other => Err(other),
        })
    };
    match read.await {
        Ok(Ok(notes)) => Ok(Some(notes)),
        Ok(Err(version)) => Err(Problem::new(
            Code::Invalid,
            format!(
                "{} has format version {version}, and this build reads {VERSION}",
                disk.path(FILE)
            ),
        )),
        Err(error) => match error.kind() {
            ErrorKind::NotFound | ErrorKind::NotADirectory => Ok(None),
            ErrorKind::InvalidData | ErrorKind::UnexpectedEof => {
                warn!(%error, "the disk's notes of the last daemon are damaged");
                Ok(Some(Notes::default()))
            }
            // They may be whole, and have revocations that no other disk has.
            _ => {
                Err(Problem::new(Code::Failed, format!("cannot read {}: {error}", disk.path(FILE))))
            }
        },
    }
}

impl Host {
    pub(crate) fn note(&self, change: impl FnOnce(&mut Notes)) {
        self.update(|registry| change(&mut registry.notes));
        self.notes_changed.notify_one();
    }

    /// Should the machine die, only this tells a ledger that forgets of a guest that has just come.
    pub(crate) fn note_residents(&self) {
        let mut registry = self.registry.lock();
        let copies: Vec<_> = registry.reports().collect();
        if registry.notes.note_residents(&copies) {
            self.notes_changed.notify_one();
        }
    }

    /// For a caller that has seen the disk fail, or stall.
    pub(crate) fn try_disk(&self) {
        self.registry.lock().doubts_disk = true;
        self.notes_changed.notify_one();
    }

    /// How long the disk has kept the notes waiting. A failing one may do so for ever.
    pub(crate) fn disk_lag(&self) -> Duration {
        match self.has(Ailment::Disk) {
            true => Duration::MAX,
            false => self.writing_since.lock().map_or(Duration::ZERO, |since| since.elapsed()),
        }
    }

    pub(crate) async fn keep_notes(self: Arc<Self>) {
        let (mut room, mut tried_at) = (0, Instant::now());
        loop {
            let is_doubted = std::mem::take(&mut self.registry.lock().doubts_disk);
            if is_doubted || tried_at.elapsed() >= TRY_DISK_EVERY {
                (room, tried_at) = (0, Instant::now());
            }
            *self.writing_since.lock() = Some(Instant::now());
            let written = self.store_notes(&mut room).await;
            *self.writing_since.lock() = None;
            let has_failed = written.is_err();
            if self.judge_disk(written.map_err(|error| error.to_string())) {
                self.keep_in_memory();
            }
            sleep(if has_failed { REST_AFTER_FAILURE } else { REST }).await;
            if !has_failed {
                let _ = timeout(TRY_DISK_EVERY, self.notes_changed.notified()).await;
            }
        }
    }

    /// Memory comes first, so that it is never older than the disk. The file has `room` for so much more.
    async fn store_notes(&self, room: &mut usize) -> io::Result<()> {
        let (Stored { mut notes, is_ahead, .. }, mut bytes) = self.keep_in_memory();
        let encode = |notes: &Notes| Stored { version: VERSION, notes, is_ahead: false }.to_bytes();
        if is_ahead {
            bytes = encode(&notes);
        }
        let line = if *room > 0 && self.registry.lock().stored_notes.record == notes.record {
            let record = std::mem::take(&mut notes.record);
            let line = log::line(&encode(&notes), true);
            notes.record = record;
            line
        } else {
            log::line(&bytes, false)
        };
        let mut write = pin!(async {
            // Nothing is appended after a failure, which may have left half a line.
            if let Some(left) = std::mem::take(room).checked_sub(line.len())
                && self.disk.append(FILE, line).await.is_ok()
            {
                *room = left;
                return Ok(());
            }
            self.disk.write(FILE, log::line(&bytes, false)).await.map(|()| *room = MOST_APPENDED)
        });
        loop {
            if let Ok(written) = timeout(REST_AFTER_FAILURE, &mut write).await {
                break written?;
            }
            if self.disk_lag() >= HUNG_AFTER {
                self.judge_disk(Err(format!("no answer for {}", Span(HUNG_AFTER))));
            }
            self.keep_in_memory();
        }
        self.update(|registry| registry.stored_notes = notes);
        Ok(())
    }

    /// Returns them, and their file.
    pub(crate) fn keep_in_memory(&self) -> (Stored<Notes>, Vec<u8>) {
        let _in_order = self.keeping_in_memory.lock();
        let notes = self.registry.lock().notes.clone();
        let stored = Stored { version: VERSION, notes, is_ahead: self.has(Ailment::Disk) };
        let explain = |cause| format!("it cannot write its folder in /dev/shm: {cause}");
        let bytes = stored.to_bytes();
        let written = self.runtime_files.write_bytes(FILE, &bytes).map_err(explain);
        self.diagnose(Ailment::RuntimeFolder, written);
        (stored, bytes)
    }

    fn judge_disk(&self, outcome: Result<(), String>) -> bool {
        let explain = |cause| format!("it cannot write {}: {cause}", self.disk.path(FILE));
        self.diagnose(Ailment::Disk, outcome.map_err(explain))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::FileDisk;

    #[tokio::test]
    async fn the_disks_notes_do_not_pass_for_whole_if_those_in_memory_cannot_be_read() {
        let (data, runtime) = (tempfile::tempdir().unwrap(), tempfile::tempdir().unwrap());
        let (disk, memory) =
            (FileDisk::new(&data).unwrap(), RuntimeFiles(Some(runtime.path().into())));
        disk.open();
        assert!(!load(&disk, &memory).await.unwrap().0.lacks_revocations);
        std::fs::create_dir(runtime.path().join(FILE)).unwrap();
        assert!(load(&disk, &memory).await.unwrap().0.lacks_revocations);
    }
}
