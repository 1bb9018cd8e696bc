//! Where the notes are kept: on the disk for the next boot, and in memory in case the disk fails.
//!
//! Writing them is also how the host finds out whether its disk works.

use std::io::{self, ErrorKind};
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use stillpoint_api::{Code, Problem, Result, Span};
use stillpoint_machine::lines::{self, Flaw, Head};
use tokio::time::{Instant, sleep, timeout};
use tracing::warn;

use super::{Notes, log};
use crate::health::Ailment;
use crate::runtime_files::RuntimeFiles;
use crate::{Disk, Host};

const FILE: &str = "notes.json";
const VERSION: u32 = 1;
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
    let unwritten = |notes| (Notes { edition: 1, ..notes }, Notes::default());
    let kept = recall(memory);
    // They may have had revocations that the disk lacks.
    let is_unread = kept
        .as_ref()
        .inspect_err(|error| warn!(%error, "cannot read the notes in memory"))
        .is_err();
    let Some(kept) = kept.ok().flatten().filter(|it| it.version == VERSION) else {
        let (mut notes, flaw) = read(disk).await?.unwrap_or_default();
        if flaw.is_none() && !is_unread {
            return Ok((notes.clone(), notes));
        }
        notes.doubt();
        notes.were_damaged = flaw == Some(Flaw::Damaged);
        return Ok(unwritten(notes));
    };
    let mut newest = kept.notes;
    if !kept.is_ahead {
        match timeout(READ_PATIENCE, read(disk)).await {
            Ok(Err(problem)) if problem.code != Code::Failed => return Err(problem),
            Ok(Ok(Some((on_disk, Some(flaw))))) => {
                newest.take_revocations_of(&on_disk);
                newest.were_damaged = flaw == Flaw::Damaged;
            }
            // Release 0.2 keeps nothing in memory, so it may have run since.
            Ok(Ok(Some((mut on_disk, _)))) if on_disk.standing.is_some() => {
                on_disk.take_revocations_of(&newest);
                newest = on_disk;
            }
            // A host with a new data folder starts anew, and takes no token until it is told.
            Ok(Ok(None)) => return Ok(Default::default()),
            Ok(Ok(Some((on_disk, _)))) if on_disk.record == newest.record => {
                return Ok((newest, on_disk));
            }
            Ok(Ok(Some((on_disk, _)))) => newest.take_revocations_of(&on_disk),
            Ok(Err(_)) | Err(_) => {}
        }
    }
    Ok(unwritten(newest))
}

fn recall(memory: &RuntimeFiles) -> io::Result<Option<Stored<Notes>>> {
    Ok(memory.read_bytes(FILE)?.map(|file| lines::from_file(&file)).transpose()?)
}

/// None if there is no file. Of a flawed one, it returns what is left.
async fn read(disk: &dyn Disk) -> Result<Option<(Notes, Option<Flaw>)>> {
    let file = match disk.read(FILE, 0, usize::MAX).await {
        Ok(file) => file,
        Err(it) if matches!(it.kind(), ErrorKind::NotFound | ErrorKind::NotADirectory) => {
            return Ok(None);
        }
        // They may be whole, and have revocations that no other disk has.
        Err(error) => {
            let detail = format!("cannot read {}: {error}", disk.path(FILE));
            return Err(Problem::new(Code::Failed, detail));
        }
    };
    let (newest, flaw) = log::salvage(&file);
    let notes = match newest.map(serde_json::from_value::<Stored<serde_json::Value>>) {
        Some(Ok(Stored { version: VERSION, notes, .. })) => serde_json::from_value(notes).ok(),
        Some(Ok(Stored { version, .. })) => {
            return Err(Problem::invalid(format!(
                "{} has format version {version}, and this build reads {VERSION}",
                disk.path(FILE)
            )));
        }
        _ => None,
    };
    Ok(Some(notes.map_or_else(|| (Notes::default(), Some(Flaw::Damaged)), |it| (it, flaw))))
}

/// The disk's file, while it is known to end in a whole line.
struct Tail {
    head: Head,
    /// How much more may be appended.
    room: usize,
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
        if std::mem::take(&mut self.registry.lock().notes.were_damaged) {
            self.report_damage(FILE);
        }
        let (mut tail, mut tried_at) = (None, Instant::now());
        loop {
            let is_doubted = std::mem::take(&mut self.registry.lock().doubts_disk);
            if is_doubted || tried_at.elapsed() >= TRY_DISK_EVERY {
                (tail, tried_at) = (None, Instant::now());
            }
            *self.writing_since.lock() = Some(Instant::now());
            let written = self.store_notes(&mut tail).await;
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

    /// Memory comes first, so that it is never older than the disk.
    async fn store_notes(&self, tail: &mut Option<Tail>) -> io::Result<()> {
        let (Stored { mut notes, is_ahead, .. }, mut bytes) = self.keep_in_memory();
        let encode = |notes: &Notes| Stored { version: VERSION, notes, is_ahead: false }.to_bytes();
        if is_ahead {
            bytes = encode(&notes);
        }
        let has_same_record = self.registry.lock().stored_notes.record == notes.record;
        let line = tail.as_ref().map(|tail| {
            if !has_same_record {
                return lines::further(&bytes, tail.head);
            }
            let record = std::mem::take(&mut notes.record);
            let object = log::with_same_record(&encode(&notes));
            notes.record = record;
            lines::further(&object, tail.head)
        });
        let mut write = pin!(async {
            // Nothing is appended after a failure, which may have left half a line.
            if let Some((Tail { head, room }, line)) = tail.take().zip(line)
                && let Some(room) = room.checked_sub(line.len())
                && self.disk.append(FILE, line).await.is_ok()
            {
                *tail = Some(Tail { head, room });
                return Ok(());
            }
            let (line, head) = lines::first(&bytes);
            let written = self.disk.write(FILE, line).await;
            written.map(|()| *tail = Some(Tail { head, room: MOST_APPENDED }))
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

    /// Returns them, also as JSON.
    pub(crate) fn keep_in_memory(&self) -> (Stored<Notes>, Vec<u8>) {
        let _in_order = self.keeping_in_memory.lock();
        let notes = self.registry.lock().notes.clone();
        let stored = Stored { version: VERSION, notes, is_ahead: self.has(Ailment::Disk) };
        let explain = |cause| format!("it cannot write its folder in /dev/shm: {cause}");
        let bytes = stored.to_bytes();
        let written =
            self.runtime_files.write_bytes(FILE, &lines::first(&bytes).0).map_err(explain);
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

    async fn load_file(file: &[u8]) -> Notes {
        let data = tempfile::tempdir().unwrap();
        std::fs::write(data.path().join(FILE), file).unwrap();
        let disk = FileDisk::new(&data).unwrap();
        disk.open();
        load(&disk, &RuntimeFiles(None)).await.unwrap().0
    }

    const RELEASED: &[u8] = include_bytes!("../../testdata/0.6.0/notes.json");

    #[tokio::test]
    async fn the_notes_of_0_6_0_open_whole() {
        let notes = load_file(RELEASED).await;
        assert!(!notes.lacks_revocations && !notes.were_damaged);
        assert!(notes.is_revoked("15e7ec28e0265651fb4773145986e903"));
        assert_eq!(notes.cordon("host-0"), Some("is cordoned"));
        assert_eq!((notes.residents.len(), notes.graves(true).count()), (2, 1));
    }

    #[tokio::test]
    async fn damaged_notes_keep_what_their_sound_lines_have_and_are_doubted() {
        let notes = load_file(&[RELEASED, b"{damage}\n"].concat()).await;
        assert!(notes.lacks_revocations && notes.were_damaged);
        assert_eq!((notes.cordon("host-0"), notes.residents.len()), (Some("is cordoned"), 2));
    }

    #[tokio::test]
    async fn notes_of_any_size_are_read() {
        let notes = load_file(&[&vec![b' '; 65 << 20], RELEASED].concat()).await;
        assert!(!notes.were_damaged && notes.residents.len() == 2);
    }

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
