//! The snapshot files on this host. Every answer is read from the folder, so none is out of date,
//! and a file that cannot be read is never taken for one that is not there.

mod closing;
mod draft;
mod keeper;
mod recovery;
mod rescue;
mod summary;
mod take;

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::sync::{Arc, Weak};
use std::time::Duration;

use parking_lot::Mutex;
use stillpoint_api::{Code, Problem, Result, Snapshot, checksum_text, snapshot_host};
use stillpoint_handoff::GuestId;
use stillpoint_machine::snapshot::Header;
use stillpoint_protocol::{Recovery, RescueReport, SnapshotBatch};
use stillpoint_runstate::{AttemptId, Epoch};
use tokio::sync::{Notify, Semaphore};
use tokio::time::Instant;

use self::draft::Slot;
use self::take::{Asking, Taking};
use crate::Disk;
use crate::recent::Recent;
use crate::runtime_files::RuntimeFiles;

const MAX_UNFINISHED: usize = 32;
/// Captured chunks, of a MiB at most, that may wait for the disk. Up to here a slow disk does not
/// lengthen a hold.
const BUFFERED_CHUNKS: usize = 512;
/// Enough for most headers.
const FIRST_READ_BYTES: usize = 4096;
/// So that a file's name stays within the usual 255 bytes.
const MAX_ID_BYTES: usize = 246;
/// A batch of a list ends after so many files, or so long.
const BATCH_FILES: usize = 1000;
const BATCH_TIME: Duration = Duration::from_secs(1);

pub struct SnapshotStore {
    disk: Arc<dyn Disk>,
    runtime_files: RuntimeFiles,
    /// The ids of those that are being written.
    unfinished: Mutex<BTreeSet<String>>,
    finished: Notify,
    summary: summary::Summary,
    slots: Semaphore,
    buffer: Arc<Semaphore>,
    askings: Mutex<Vec<Weak<Asking>>>,
    /// By guest and hold.
    takings: Mutex<BTreeMap<(GuestId, Epoch), Taking>>,
    /// The ids of those whose guests are not known to have heard that they were taken.
    unclosed: Mutex<BTreeSet<String>>,
    /// Held while a rescue is saved or discarded.
    rescuing: Arc<tokio::sync::Mutex<()>>,
    /// Held while the record of a guest's recoveries changes.
    amending: tokio::sync::Mutex<()>,
    /// Held while `rescues` is read afresh, so that an older reading never replaces a newer.
    looking: tokio::sync::Mutex<()>,
    rescues: Mutex<Option<Vec<RescueReport>>>,
    /// The attempts that had a rescue when the folder was last read, by any daemon of this boot.
    rescued_attempts: Mutex<Option<BTreeSet<AttemptId>>>,
    /// What is wrong with the rescues, as last read.
    damage: Mutex<Vec<String>>,
    /// Whether the folder has been read, and every rescue and record that it may have had since.
    mentions: Mutex<(bool, BTreeSet<String>)>,
    /// By guest, and the host that may start it.
    lent: Mutex<Recent<(GuestId, String), (Recovery, FileName)>>,
}

/// `ID.snapshot`, or `ID.ATTEMPT.rescue` for the last copy that an attempt left.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct FileName {
    pub id: String,
    pub attempt: Option<AttemptId>,
}

impl FileName {
    fn parse(name: &str) -> Option<Self> {
        if let Some(id) = name.strip_suffix(".snapshot") {
            return Some(Self { id: id.into(), attempt: None });
        }
        let (id, attempt) = name.strip_suffix(".rescue")?.rsplit_once('.')?;
        Some(Self { id: id.into(), attempt: Some(attempt.parse().ok()?) })
    }

    fn text(&self) -> String {
        match self.attempt {
            None => format!("{}.snapshot", self.id),
            Some(attempt) => format!("{}.{attempt}.rescue", self.id),
        }
    }
}

fn unless_absent<T>(outcome: io::Result<T>) -> io::Result<Option<T>> {
    match outcome {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
        other => other.map(Some),
    }
}

fn is_of(snapshot: &Snapshot, guest: &str) -> bool {
    guest == snapshot.guest || guest == snapshot.guest_id
}

fn missing(id: &str) -> Problem {
    Problem::new(Code::NotFound, format!("no snapshot has the id {id:?}"))
}

impl crate::Host {
    /// For its own API, since it cannot tell whether another host's snapshot exists.
    pub fn check_is_keeper_of(&self, id: &str) -> Result<()> {
        let named =
            snapshot_host(id).filter(|host| stillpoint_api::check_name("host", host).is_ok());
        match named.filter(|host| *host != self.config.name) {
            Some(host) => {
                Err(Problem::new(Code::NotHere, format!("ask {host:.64}, or a controller")))
            }
            None => Ok(()),
        }
    }
}

impl SnapshotStore {
    pub fn new(disk: Arc<dyn Disk>, runtime_files: RuntimeFiles) -> Self {
        Self {
            rescued_attempts: runtime_files.recall(rescue::RESCUED_ATTEMPTS).into(),
            unclosed: Mutex::new(runtime_files.recall(closing::UNCLOSED).unwrap_or_default()),
            disk,
            runtime_files,
            unfinished: Mutex::default(),
            finished: Notify::new(),
            summary: Default::default(),
            slots: Semaphore::new(MAX_UNFINISHED),
            buffer: Arc::new(Semaphore::new(BUFFERED_CHUNKS)),
            askings: Default::default(),
            takings: Default::default(),
            rescuing: Default::default(),
            amending: Default::default(),
            looking: Default::default(),
            rescues: Default::default(),
            damage: Default::default(),
            mentions: Default::default(),
            lent: Default::default(),
        }
    }

    pub fn unfinished(&self) -> u32 {
        (MAX_UNFINISHED - self.slots.available_permits()) as u32
    }

    pub fn reserve(&self) -> Result<Slot<'_>> {
        let permit = self.slots.try_acquire().map_err(|_| {
            Problem::new(
                Code::Overloaded,
                format!("the host has {MAX_UNFINISHED} snapshots under way"),
            )
        })?;
        Ok(Slot { store: self, _permit: permit, loan: Default::default() })
    }

    /// Damage stays, but a disk may answer next time.
    fn unreadable(&self, name: &str, error: io::Error) -> Problem {
        let detail = format!("cannot read {}: {error}", self.disk.path(name));
        match error.kind() {
            io::ErrorKind::InvalidData => Problem::invalid(detail),
            _ => Problem::unsent(detail),
        }
    }

    /// In the order of their ids.
    async fn files(&self) -> Result<Vec<FileName>> {
        let files = self.disk.list().await.map_err(|error| self.unreadable("", error))?;
        self.note_mentions(files.iter().map(|(name, _)| name));
        let mut files: Vec<_> =
            files.iter().filter_map(|(name, _)| FileName::parse(name)).collect();
        files.sort();
        self.note_rescued_attempts(&files);
        Ok(files)
    }

    /// None if there is no such file.
    async fn open(&self, file: &FileName) -> Result<Option<(Snapshot, Header)>> {
        let name = file.text();
        let read = async {
            let mut start = self.disk.read(&name, 0, FIRST_READ_BYTES).await?;
            let length = Header::length(&start)?;
            if length > start.len() {
                start = self.disk.read(&name, 0, length).await?;
            }
            let header = Header::decode(&start)?;
            Ok((self.describe(file, &header, self.disk.size(&name).await?), header))
        };
        unless_absent(read.await).map_err(|error| self.unreadable(&name, error))
    }

    /// `guest` is a name or an id.
    pub async fn list(
        &self,
        after: Option<&str>,
        limit: u64,
        guest: Option<&str>,
    ) -> Result<SnapshotBatch> {
        let files = self.files().await?;
        let (mut batch, began) = (SnapshotBatch::default(), Instant::now());
        for (read, file) in (1..).zip(files.into_iter().filter(|file| Some(&*file.id) > after)) {
            match self.open(&file).await {
                Ok(Some((it, _)))
                    if guest.is_none_or(|guest| is_of(&it, guest))
                        && !self.unfinished.lock().contains(&it.id) =>
                {
                    batch.snapshots.push(it)
                }
                Ok(_) => {}
                Err(problem) => batch.unreadable.push(problem.detail),
            }
            if batch.snapshots.len() as u64 >= limit
                || read == BATCH_FILES
                || began.elapsed() >= BATCH_TIME
            {
                batch.next = Some(file.id);
                break;
            }
        }
        Ok(batch)
    }

    /// Waits for a snapshot that is still being written.
    async fn look_for(&self, id: &str) -> Result<Option<FileName>> {
        if id.len() > MAX_ID_BYTES || id.contains(['/', '\0']) {
            return Err(missing(id));
        }
        loop {
            let finished = self.finished.notified();
            if !self.unfinished.lock().contains(id) {
                break;
            }
            finished.await;
        }
        let usual = FileName { id: id.into(), attempt: None };
        if self.disk.size(&usual.text()).await.is_ok() {
            return Ok(Some(usual));
        }
        Ok(self.files().await?.into_iter().find(|file| file.id == id))
    }

    async fn find(&self, id: &str) -> Result<FileName> {
        match self.look_for(id).await? {
            Some(file) => Ok(file),
            None => Err(self.gone(id).await),
        }
    }

    /// The folder shows a removal before that is on disk, when a loss of power would still undo it.
    async fn gone(&self, id: &str) -> Problem {
        match self.disk.sync().await {
            Ok(()) => missing(id),
            Err(error) => Problem::unsent(format!("cannot make sure that {id} is gone: {error}")),
        }
    }

    pub async fn get(&self, id: &str) -> Result<Snapshot> {
        match self.get_if_there(id).await? {
            Some(snapshot) => Ok(snapshot),
            None => Err(self.gone(id).await),
        }
    }

    /// Does not wait for a sick disk to confirm that there is none.
    async fn get_if_there(&self, id: &str) -> Result<Option<Snapshot>> {
        let Some(file) = self.look_for(id).await? else { return Ok(None) };
        // A daemon may have died after it had named the file, and before that was safe.
        if self.unclosed.lock().contains(id) {
            let name = file.text();
            let flushed = unless_absent(self.disk.write_through(&name).await);
            flushed.map_err(|error| self.unreadable(&name, error))?;
        }
        Ok(self.open(&file).await?.map(|(snapshot, _)| snapshot))
    }

    async fn delete(&self, id: &str) -> Result<()> {
        self.remove(&self.find(id).await?).await
    }

    async fn remove(&self, file: &FileName) -> Result<()> {
        let removed = match unless_absent(self.disk.remove(&file.text()).await) {
            // Another deletion was first, and may still be waiting for the disk.
            Ok(None) => self.disk.sync().await,
            removed => removed.map(drop),
        };
        self.summary.outdate();
        if file.attempt.is_some() {
            self.look_for_rescues().await;
        }
        removed.map_err(|error| {
            Problem::new(Code::Failed, format!("the snapshot could not be deleted: {error}"))
        })
    }

    fn describe(&self, file: &FileName, header: &Header, file_bytes: u64) -> Snapshot {
        Snapshot {
            id: file.id.clone(),
            guest_id: header.shape.id.to_string(),
            guest: header.shape.name.clone(),
            host: snapshot_host(&file.id).unwrap_or_default().to_owned(),
            epoch: header.epoch,
            checksum: checksum_text(header.saved.checksum),
            vcpus: header.shape.vcpus,
            memory_bytes: header.shape.memory_bytes,
            vm: stillpoint_api::Vm::shown(&header.shape.machine).map(Box::new),
            file_bytes,
            path: self.disk.path(&file.text()),
            last_copy: file.attempt.is_some(),
        }
    }
}
