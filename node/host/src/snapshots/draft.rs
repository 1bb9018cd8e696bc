//! Reads a stopped guest into a new snapshot file.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use futures_util::TryStreamExt;
use futures_util::stream::FuturesOrdered;
use stillpoint_api::{Code, Problem, Result, Snapshot};
use stillpoint_machine::checksum::Sums;
use stillpoint_machine::snapshot::{
    Encoder, Header, RECORD_BYTES, Rescue, Verifier, decode_page, encode_page,
};
use stillpoint_machine::{
    Hypervisor, LANE_PAGES, Lane, Loan, Machine, MachineError, Memory, PAGE_BYTES, PageNumber,
    Pages, Purpose, Streaming,
};
use stillpoint_protocol::spawn;
use stillpoint_runstate::Epoch;
use tokio::sync::{OwnedMutexGuard, OwnedSemaphorePermit, SemaphorePermit, mpsc};
use tokio::task::JoinHandle;
use tokio::time::timeout;

use super::{BUFFERED_CHUNKS, FileName, SnapshotStore};
use crate::NewFile;

/// A capture is given up when the guest, or the disk under a hold, makes no progress for this long.
const STALL: Duration = Duration::from_secs(5);
/// The guest fills some lanes while the daemon empties another.
const MOST_LANES: usize = 3;
/// Fewer are not worth opening a lane for.
const BATCHES_A_LANE: usize = 16;
const CHUNK_BYTES: u64 = (LANE_PAGES * RECORD_BYTES) as u64;
/// A capture's lanes, and the chunks on their way to its queue.
const CHUNKS_IN_HAND: u64 = 2 * MOST_LANES as u64 + 1;

#[derive(Debug, thiserror::Error)]
pub enum CaptureError {
    #[error(transparent)]
    Machine(#[from] MachineError),
    #[error("the snapshot could not be written: {0}")]
    Disk(#[from] io::Error),
    #[error("the guest's memory is damaged: its pages do not sum to its checksum, {checksum:016x}")]
    Damaged { checksum: u64, found: Sums },
}

impl CaptureError {
    pub fn into_problem(self, of_machine: impl FnOnce(MachineError) -> Problem) -> Problem {
        match self {
            Self::Machine(error) => of_machine(error),
            _ => Problem::new(Code::Failed, self),
        }
    }
}

/// Counts as an unfinished snapshot, so the host is not safe to reboot.
pub struct Slot<'a> {
    pub(super) store: &'a SnapshotStore,
    pub(super) _permit: SemaphorePermit<'a>,
    pub(super) loan: Loan,
}

impl<'a> Slot<'a> {
    /// Takes real memory for the chunks that wait for the disk. With little, the hold is longer.
    pub async fn with_buffer(self, hypervisor: &dyn Hypervisor, guest_bytes: u64) -> Self {
        let chunks = guest_bytes.div_ceil((LANE_PAGES * PAGE_BYTES) as u64);
        let wanted = chunks.min(BUFFERED_CHUNKS as u64) + CHUNKS_IN_HAND;
        Self { loan: hypervisor.lend_memory(wanted * CHUNK_BYTES).await, ..self }
    }

    fn chunks(&self) -> usize {
        (self.loan.bytes / CHUNK_BYTES).saturating_sub(CHUNKS_IN_HAND) as usize
    }

    /// The daemon's own reserve has room for one capture that has no buffer.
    pub fn check_affordable(self) -> Result<Self> {
        if self.chunks() == 0 && !self.store.unfinished.lock().is_empty() {
            let detail = "the host has no real memory for a second snapshot at once";
            return Err(Problem::new(Code::Overloaded, detail));
        }
        Ok(self)
    }

    pub fn begin(self, id: String) -> Draft<'a> {
        self.store.unfinished.lock().insert(id.clone());
        Draft {
            slot: self,
            id,
            request_id: None,
            rescue: None,
            purpose: Purpose::Save,
            guard: None,
            damage: None,
            writer: None,
        }
    }
}

/// A snapshot on its way to the disk. Dropping it leaves no file.
pub struct Draft<'a> {
    slot: Slot<'a>,
    id: String,
    pub request_id: Option<String>,
    pub rescue: Option<Rescue>,
    pub purpose: Purpose,
    /// Kept until the file has its name, even if the draft is dropped, so that no discard comes first.
    pub guard: Option<Arc<OwnedMutexGuard<()>>>,
    /// Wrong sums that are accepted, since an earlier capture found the same.
    pub damage: Option<Sums>,
    writer: Option<JoinHandle<Result<Written, CaptureError>>>,
}

/// The way to the writer, and how long a capture waits for room on it.
struct Queue {
    chunks: mpsc::Sender<(Vec<u8>, OwnedSemaphorePermit)>,
    patience: Duration,
}

/// A whole file, not yet durable.
pub struct Written {
    file: Box<dyn NewFile>,
    name: FileName,
    header: Header,
    bytes: u64,
}

pub(super) async fn unless_stalled<T>(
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
    let mut chunk = Vec::with_capacity(batch.len() * RECORD_BYTES);
    for ((number, _), page) in filled.zip(lane.buffer().chunks(PAGE_BYTES)) {
        encode_page(&mut chunk, *number, page);
    }
    Ok((lane, chunk))
}

impl Draft<'_> {
    /// Reads a stopped guest.
    pub async fn capture(
        &mut self,
        machine: &dyn Machine,
        epoch: Epoch,
    ) -> Result<(), CaptureError> {
        let mut saved = unless_stalled(machine.save_vcpus()).await?;
        let is_stream = machine.streaming().is_ok();
        if is_stream {
            // It keeps no checksum, and checks this one when it has loaded the file.
            let patience = STALL * (1 + (machine.shape().memory_bytes >> 30) as u32);
            let sums = timeout(patience, machine.checksums()).await;
            saved.checksum = sums.or(Err(MachineError::Silent))??.memory;
        }
        let (request_id, rescue) = (self.request_id.take(), self.rescue.take());
        // A rescued copy is stopped anyway, so it can wait for the disk.
        let patience = if rescue.is_some() { Duration::MAX } else { STALL };
        let header = Header { shape: machine.shape().clone(), epoch, saved, request_id, rescue };
        let pages = header.shape.pages();
        let queue = Queue {
            chunks: self.start_writing((!is_stream).then(|| machine.pages()), header),
            patience,
        };
        match machine.memory() {
            Memory::Pages(memory) => self.read_pages(memory, pages, queue).await,
            Memory::Both(_, memory) => self.read_stream(memory, queue).await,
        }
    }

    /// Ends because each read takes the next pages of a fixed number.
    async fn read_pages(
        &mut self,
        memory: &dyn Pages,
        pages: PageNumber,
        queue: Queue,
    ) -> Result<(), CaptureError> {
        let mut batches =
            (0..pages).step_by(LANE_PAGES).map(|first| (first..pages).take(LANE_PAGES));
        let lanes = (batches.len() / BATCHES_A_LANE).clamp(1, MOST_LANES);
        let mut reads = FuturesOrdered::new();
        for batch in batches.by_ref().take(lanes) {
            let lane = unless_stalled(memory.open_lane()).await?;
            reads.push_back(read_chunk(lane, batch.collect()));
        }
        // Only time spent on the guest counts as its stall, since reads rest while the disk is slow.
        while let Some((lane, chunk)) = unless_stalled(reads.try_next()).await? {
            reads.extend(batches.next().map(|batch| read_chunk(lane, batch.collect())));
            self.enqueue(&queue, chunk).await?;
        }
        Ok(())
    }

    /// Ends because the stream of a stopped guest does.
    async fn read_stream(
        &mut self,
        memory: &dyn Streaming,
        queue: Queue,
    ) -> Result<(), CaptureError> {
        let pipe = unless_stalled(open_outlet(memory, self.purpose)).await?;
        let (mut numbers, mut has_ended) = (0.., false);
        while !has_ended {
            let mut bytes = Vec::with_capacity(LANE_PAGES * PAGE_BYTES);
            while !has_ended && bytes.len() < bytes.capacity() {
                has_ended = unless_stalled(pipe.read(&mut bytes)).await? == 0;
            }
            bytes.resize(bytes.len().next_multiple_of(PAGE_BYTES), 0);
            let mut chunk = Vec::with_capacity(LANE_PAGES * RECORD_BYTES);
            for (page, number) in bytes.chunks(PAGE_BYTES).zip(&mut numbers) {
                encode_page(&mut chunk, number, page);
            }
            self.enqueue(&queue, chunk).await?;
        }
        // A stream that fails ends too.
        Ok(unless_stalled(memory.flow()).await.map(drop)?)
    }

    async fn enqueue(&mut self, queue: &Queue, chunk: Vec<u8>) -> Result<(), CaptureError> {
        let send = async {
            let room = self.slot.store.buffer.clone().acquire_owned().await;
            io::Result::Ok(
                queue.chunks.send((chunk, room.map_err(io::Error::other)?)).await.is_ok(),
            )
        };
        let sent = timeout(queue.patience, send).await;
        if !sent.map_err(|_| io::Error::other("the disk has stalled"))?? {
            // The writer stops early only when it fails.
            self.written().await?;
        }
        Ok(())
    }

    /// Sums and digests are left to the writer, so that they do not lengthen the hold.
    fn start_writing(
        &mut self,
        pages: Option<&dyn Pages>,
        header: Header,
    ) -> mpsc::Sender<(Vec<u8>, OwnedSemaphorePermit)> {
        let (chunks, mut queued) = mpsc::channel::<(Vec<u8>, _)>(self.slot.chunks().max(1));
        let attempt = header.rescue.as_ref().map(|rescue| rescue.ticket.attempt);
        let name = FileName { id: self.id.clone(), attempt };
        let (disk, add_page) = (self.slot.store.disk.clone(), pages.map(Pages::page_summer));
        let damage = self.damage;
        self.writer = Some(spawn(async move {
            let mut file = disk.create(&name.text()).await?;
            let (mut encoder, start) = Encoder::new(&header);
            let (mut sums, mut bytes) = (Sums::default(), start.len());
            file.append(start).await?;
            while let Some((chunk, _room)) = queued.recv().await {
                if let Some(add_page) = add_page {
                    for (number, page) in chunk.as_chunks().0.iter().map(decode_page) {
                        add_page(&mut sums, number, page);
                    }
                }
                encoder.add(&chunk);
                bytes += chunk.len();
                file.append(chunk).await?;
            }
            let checksum = header.saved.checksum;
            if add_page.is_some() && sums.formula_of(checksum).is_none() && damage != Some(sums) {
                return Err(CaptureError::Damaged { checksum, found: sums });
            }
            let end = encoder.finish();
            bytes += end.len();
            file.append(end).await?;
            // A rescue is read back under its name, since a repeat must do that too.
            if name.attempt.is_none() {
                file.read_back(Verifier::default()).await.map_err(|error| {
                    io::Error::new(error.kind(), format!("it did not read back: {error}"))
                })?;
            }
            Ok(Written { file, name, header, bytes: bytes as u64 })
        }));
        chunks
    }

    async fn written(&mut self) -> Result<Written, CaptureError> {
        let writer = self.writer.as_mut().expect("only a captured draft is written");
        writer.await.map_err(io::Error::from)?
    }

    /// Returns once the file is whole. It has no name yet.
    pub async fn write(&mut self) -> Result<Written> {
        self.written().await.map_err(failure_of_disk)
    }

    /// Returns once the file is safe on disk.
    pub async fn finish(self, written: Written) -> Result<Snapshot> {
        self.name(written).await.map_err(failure_of_disk)
    }

    pub(super) async fn commit(mut self) -> Result<Snapshot, CaptureError> {
        let written = self.written().await?;
        self.name(written).await
    }

    async fn name(mut self, written: Written) -> Result<Snapshot, CaptureError> {
        let (store, Written { file, name, header, bytes }) = (self.slot.store, written);
        let guard = self.guard.take();
        let commit = spawn(async move { (file.commit().await, guard).0 });
        if let Err(error) = commit.await.map_err(io::Error::from).flatten() {
            // It may have its name already, and would be taken for durable.
            let _ = store.remove(&name).await;
            return Err(error.into());
        }
        store.summary.add(&name.id);
        Ok(store.describe(&name, &header, bytes))
    }
}

fn failure_of_disk(error: CaptureError) -> Problem {
    match error {
        // The file may yet get its name.
        CaptureError::Disk(ref cause) if cause.kind() == io::ErrorKind::TimedOut => {
            Problem::unreachable(error)
        }
        _ => Problem::new(Code::Failed, error),
    }
}

impl Drop for Draft<'_> {
    fn drop(&mut self) {
        self.writer.iter().for_each(JoinHandle::abort);
        self.slot.store.unfinished.lock().remove(&self.id);
        self.slot.store.finished.notify_waiters();
        self.slot.store.summary.outdate();
    }
}

/// A stopped VM refuses until it has a QEMU. The caller sets the deadline.
async fn open_outlet(
    memory: &dyn Streaming,
    purpose: Purpose,
) -> Result<Box<dyn stillpoint_machine::Pipe>, MachineError> {
    loop {
        match memory.open_outlet(purpose).await {
            Err(MachineError::Refused(stillpoint_runstate::Refusal::Capturing)) => {
                tokio::time::sleep(Duration::from_millis(20)).await;
            }
            outcome => return outcome,
        }
    }
}
