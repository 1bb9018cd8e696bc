//! The snapshot files on this host.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::sync::Arc;
use std::time::Duration;

use futures_util::TryStreamExt;
use futures_util::stream::FuturesOrdered;
use parking_lot::Mutex;
use stillpoint_api::{Code, Problem, Result, Snapshot, checksum_text, snapshot_host};
use stillpoint_machine::snapshot::{END, Header, Reader, encode_page};
use stillpoint_machine::{LANE_PAGES, Lane, Machine, MachineError, PAGE_BYTES, PageNumber};
use stillpoint_runstate::Epoch;
use stillpoint_wire::spawn;
use tokio::sync::{Notify, OwnedSemaphorePermit, Semaphore, SemaphorePermit, mpsc};
use tokio::task::JoinHandle;
use tokio::time::timeout;
use tracing::warn;

use crate::{Disk, NewFile};

const EXTENSION: &str = ".snapshot";
const MAX_UNFINISHED: usize = 32;
/// Captured chunks, of a MiB at most, that may wait for the disk. Up to here a slow disk does not
/// lengthen a hold.
const BUFFERED_CHUNKS: usize = 512;
/// A capture is given up when the guest or the disk makes no progress for this long.
const STALL: Duration = Duration::from_secs(5);
const HEADER_BYTES: usize = 1 << 20;
/// The guest fills some lanes while the daemon empties another.
const MOST_LANES: usize = 3;
/// Fewer are not worth opening a lane for.
const BATCHES_A_LANE: usize = 16;

#[derive(Debug, thiserror::Error)]
pub enum CaptureError {
    #[error(transparent)]
    Machine(#[from] MachineError),
    #[error("the snapshot could not be written: {0}")]
    Disk(#[from] io::Error),
}

impl CaptureError {
    pub fn into_problem(self, of_machine: impl FnOnce(MachineError) -> Problem) -> Problem {
        match self {
            Self::Machine(error) => of_machine(error),
            Self::Disk(_) => Problem::new(Code::Failed, self),
        }
    }
}

#[derive(Default)]
struct Index {
    finished: BTreeMap<String, Snapshot>,
    unfinished: BTreeSet<String>,
}

pub struct SnapshotStore {
    disk: Arc<dyn Disk>,
    index: Mutex<Index>,
    index_changed: Notify,
    slots: Semaphore,
    buffer: Arc<Semaphore>,
}

impl SnapshotStore {
    pub async fn open(disk: Arc<dyn Disk>) -> Self {
        let mut index = Index::default();
        // Guests must be adopted even if the disk is broken.
        let files =
            disk.list().await.inspect_err(|error| warn!(%error, "could not look for snapshots"));
        for (name, bytes) in files.unwrap_or_default() {
            let Some(id) = name.strip_suffix(EXTENSION) else { continue };
            let start = disk.read(&name, 0, HEADER_BYTES).await;
            match start.and_then(|start| Ok(Reader::open(start.as_slice())?.header().clone())) {
                Ok(header) => {
                    drop(index.finished.insert(id.into(), describe(&*disk, id, &header, bytes)))
                }
                Err(error) => warn!(file = disk.path(&name), %error, "leaving out a snapshot"),
            }
        }
        Self {
            disk,
            index: Mutex::new(index),
            index_changed: Notify::new(),
            slots: Semaphore::new(MAX_UNFINISHED),
            buffer: Arc::new(Semaphore::new(BUFFERED_CHUNKS)),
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
        Ok(Slot { store: self, _permit: permit })
    }

    pub fn list(&self) -> Vec<Snapshot> {
        self.index.lock().finished.values().cloned().collect()
    }

    /// Waits for a snapshot that is still being written.
    pub async fn get(&self, id: &str) -> Result<Snapshot> {
        loop {
            let changed = self.index_changed.notified();
            {
                let index = self.index.lock();
                if !index.unfinished.contains(id) {
                    let missing =
                        || Problem::new(Code::NotFound, format!("no snapshot has the id {id:?}"));
                    return index.finished.get(id).cloned().ok_or_else(missing);
                }
            }
            changed.await;
        }
    }

    pub async fn delete(&self, id: &str) -> Result<()> {
        self.get(id).await?;
        match self.disk.remove(&file_name(id)).await {
            Err(error) if error.kind() != io::ErrorKind::NotFound => {
                return Err(Problem::new(
                    Code::Failed,
                    format!("the snapshot could not be deleted: {error}"),
                ));
            }
            _ => self.index.lock().finished.remove(id),
        };
        Ok(())
    }
}

fn file_name(id: &str) -> String {
    format!("{id}{EXTENSION}")
}

fn describe(disk: &dyn Disk, id: &str, header: &Header, file_bytes: u64) -> Snapshot {
    Snapshot {
        id: id.to_owned(),
        guest_id: header.shape.id.to_string(),
        guest: header.shape.name.clone(),
        host: snapshot_host(id).unwrap_or_default().to_owned(),
        epoch: header.epoch,
        checksum: checksum_text(header.saved.checksum),
        vcpus: header.shape.vcpus,
        memory_bytes: header.shape.memory_bytes,
        file_bytes,
        path: disk.path(&file_name(id)),
    }
}

/// Counts as an unfinished snapshot, so the host is not safe to reboot.
pub struct Slot<'a> {
    store: &'a SnapshotStore,
    _permit: SemaphorePermit<'a>,
}

type Chunk = (Vec<u8>, OwnedSemaphorePermit);

impl<'a> Slot<'a> {
    pub fn begin(self, id: String) -> Draft<'a> {
        self.store.index.lock().unfinished.insert(id.clone());
        let (chunks, mut queued) = mpsc::unbounded_channel::<Chunk>();
        let (disk, name) = (self.store.disk.clone(), file_name(&id));
        let writer = spawn(async move {
            let mut file = disk.create(&name).await?;
            while let Some((bytes, _room)) = queued.recv().await {
                file.append(bytes).await?;
            }
            Ok(file)
        });
        Draft { slot: self, id, chunks: Some(chunks), writer, header: None, bytes: 0 }
    }
}

/// A snapshot on its way to the disk. Dropping it leaves no file.
pub struct Draft<'a> {
    slot: Slot<'a>,
    id: String,
    chunks: Option<mpsc::UnboundedSender<Chunk>>,
    writer: JoinHandle<io::Result<Box<dyn NewFile>>>,
    header: Option<Header>,
    bytes: u64,
}

async fn unless_stalled<T>(
    call: impl Future<Output = Result<T, MachineError>>,
) -> Result<T, MachineError> {
    timeout(STALL, call).await.unwrap_or(Err(MachineError::Silent))
}

/// Gives the lane back with the file's bytes for `batch`.
async fn read_chunk(
    mut lane: Box<dyn Lane>,
    batch: Vec<PageNumber>,
) -> Result<(Box<dyn Lane>, Vec<u8>), MachineError> {
    let zero = lane.read(&batch).await?;
    let filled = batch.iter().zip(zero).filter(|(_, zero)| !zero);
    let mut chunk = Vec::with_capacity(batch.len() * (size_of::<PageNumber>() + PAGE_BYTES));
    for ((number, _), page) in filled.zip(lane.buffer().chunks(PAGE_BYTES)) {
        encode_page(&mut chunk, *number, page);
    }
    Ok((lane, chunk))
}

impl Draft<'_> {
    /// Reads a stopped guest. Ends because each read takes the next pages of a fixed number.
    pub async fn capture(
        &mut self,
        machine: &dyn Machine,
        epoch: Epoch,
    ) -> Result<(), CaptureError> {
        let saved = unless_stalled(machine.save_vcpus()).await?;
        let header = Header { shape: machine.shape().clone(), epoch, saved };
        self.queue(header.encode()).await?;
        let pages = header.shape.pages();
        self.header = Some(header);
        let mut batches =
            (0..pages).step_by(LANE_PAGES).map(|first| (first..pages).take(LANE_PAGES));
        let lanes = (batches.len() / BATCHES_A_LANE).clamp(1, MOST_LANES);
        let mut reads = FuturesOrdered::new();
        for batch in batches.by_ref().take(lanes) {
            let lane = unless_stalled(machine.open_lane()).await?;
            reads.push_back(read_chunk(lane, batch.collect()));
        }
        // Only time spent on the guest counts as its stall, since reads rest while the disk is slow.
        while let Some((lane, chunk)) = unless_stalled(reads.try_next()).await? {
            reads.extend(batches.next().map(|batch| read_chunk(lane, batch.collect())));
            self.queue(chunk).await?;
        }
        Ok(self.queue(END.to_vec()).await?)
    }

    async fn queue(&mut self, bytes: Vec<u8>) -> io::Result<()> {
        let room = timeout(STALL, self.slot.store.buffer.clone().acquire_owned()).await;
        let room = room
            .map_err(|_| io::Error::other("the disk has stalled"))?
            .map_err(io::Error::other)?;
        self.bytes += bytes.len() as u64;
        if self.chunks.as_ref().is_some_and(|chunks| chunks.send((bytes, room)).is_err()) {
            // The writer stops early only when it fails.
            (&mut self.writer).await??;
        }
        Ok(())
    }

    /// Returns once the file is safe on disk.
    pub async fn finish(mut self) -> Result<Snapshot> {
        self.chunks = None;
        let written = async { (&mut self.writer).await??.commit().await };
        written.await.map_err(|error| Problem::new(Code::Failed, CaptureError::Disk(error)))?;
        let header = self.header.as_ref().expect("only a captured draft is finished");
        let store = self.slot.store;
        let snapshot = describe(&*store.disk, &self.id, header, self.bytes);
        store.index.lock().finished.insert(self.id.clone(), snapshot.clone());
        Ok(snapshot)
    }
}

impl Drop for Draft<'_> {
    fn drop(&mut self) {
        self.writer.abort();
        self.slot.store.index.lock().unfinished.remove(&self.id);
        self.slot.store.index_changed.notify_waiters();
    }
}
