//! Memory, a dirty log and state that grows. Its guest is always said to run.

use std::collections::BTreeSet;
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use async_trait::async_trait;
use parking_lot::Mutex;
use stillpoint_machine::{
    Checksums, Devices, LANE_PAGES, Lane, Machine, MachineError, Memory, PAGE_BYTES, PageNumber,
    Pages, Result, Saved, SavedAhead, Shape, Status, StoredMark,
};
use stillpoint_runstate::{Answer, AttemptId, Authority, Epoch, Order, Request};

use super::devices::{Board, Tracker};

pub struct MemoryMachine {
    shape: Shape,
    pub(super) inner: Arc<Mutex<Inner>>,
    pub(super) tracker: OnceLock<Arc<Tracker>>,
}

#[derive(Default)]
pub(super) struct Inner {
    pub memory: Vec<u8>,
    pub dirty: BTreeSet<PageNumber>,
    pub board: Board,
    /// Only if it is to tell them.
    ever_written: Option<Vec<u8>>,
    dirty_limit: Option<u32>,
    log: Vec<u8>,
    pages_stored: u64,
    readings: u64,
    store_delay: Duration,
    most_lanes: Option<usize>,
}

struct MemoryLane {
    inner: Arc<Mutex<Inner>>,
    tracker: Option<Arc<Tracker>>,
    buffer: Vec<u8>,
}

impl MemoryMachine {
    /// Its memory is all zero.
    pub fn new(shape: Shape) -> Arc<Self> {
        let inner = Inner { memory: vec![0; shape.memory_bytes as usize], ..Inner::default() };
        Arc::new(Self { shape, inner: Arc::new(Mutex::new(inner)), tracker: OnceLock::new() })
    }

    /// Writes a page as the guest would.
    pub fn write(&self, page: PageNumber, fill: impl FnOnce(&mut [u8])) {
        let mut inner = self.inner.lock();
        fill(inner.page(page));
        inner.dirty.insert(page);
        if let Some(bitmap) = &mut inner.ever_written {
            bitmap[page as usize / 8] |= 1 << (page % 8);
        }
    }

    /// Makes it keep a record of the pages that are written from now on, as a new machine can.
    pub fn record_writes(&self) {
        self.inner.lock().ever_written =
            Some(vec![0; self.shape.pages().div_ceil(64) as usize * 8]);
    }

    /// Adds to the state that can be saved ahead.
    pub fn append_to_log(&self, bytes: &[u8]) {
        self.inner.lock().log.extend_from_slice(bytes);
    }

    pub fn log(&self) -> Vec<u8> {
        self.inner.lock().log.clone()
    }

    pub fn checksum(&self) -> u64 {
        BuildHasherDefault::<DefaultHasher>::default().hash_one(&self.inner.lock().memory)
    }

    /// Obeying it is up to whoever calls [`write`](Self::write).
    pub fn dirty_limit(&self) -> Option<u32> {
        self.inner.lock().dirty_limit
    }

    /// How many pages lanes have written, repeats included.
    pub fn pages_stored(&self) -> u64 {
        self.inner.lock().pages_stored
    }

    /// Of the dirty log.
    pub fn readings(&self) -> u64 {
        self.inner.lock().readings
    }

    /// Makes it refuse further lanes while it has so many, as one that is short of threads does.
    pub fn limit_lanes(&self, most: usize) {
        self.inner.lock().most_lanes = Some(most);
    }

    /// Makes each later write of a lane wait this long before it takes effect.
    pub fn delay_stores(&self, delay: Duration) {
        self.inner.lock().store_delay = delay;
    }
}

impl Inner {
    pub fn page(&mut self, page: PageNumber) -> &mut [u8] {
        &mut self.memory[page as usize * PAGE_BYTES..][..PAGE_BYTES]
    }

    /// The log from `cursor` on, after that offset.
    fn save_log(&self, cursor: u64) -> Vec<u8> {
        [&cursor.to_le_bytes(), &self.log[cursor as usize..]].concat()
    }

    fn load_log(&mut self, bytes: &[u8]) -> Result<()> {
        let gap = || MachineError::Invalid("the state does not follow what was loaded".into());
        let (cursor, rest) = bytes.split_first_chunk().ok_or_else(gap)?;
        let known = (self.log.len() as u64).checked_sub(u64::from_le_bytes(*cursor));
        self.log.extend(rest.iter().skip(known.ok_or_else(gap)? as usize));
        Ok(())
    }
}

fn unsupported<T>() -> Result<T> {
    Err(MachineError::Failed("a machine in memory has no run state".into()))
}

#[async_trait]
impl Machine for MemoryMachine {
    fn shape(&self) -> &Shape {
        &self.shape
    }

    fn instance(&self) -> u64 {
        0
    }

    async fn follow_mark(&self, _: AttemptId, _: Arc<dyn StoredMark>) -> Result<()> {
        Ok(())
    }

    fn pid(&self) -> u32 {
        0
    }

    async fn submit(&self, _: &Request, _: Duration) -> Result<Answer> {
        unsupported()
    }

    async fn order(&self, _: &Order, _: Duration) -> Result<Answer> {
        unsupported()
    }

    async fn status(&self) -> Result<Status> {
        let state = Authority::owner().state().clone();
        let (steps, build, stalled_for, running_for, saves_latest, shape) = Default::default();
        Ok(Status {
            state,
            steps,
            build,
            stalled_for,
            running_for,
            saves_latest,
            shape,
            is_hashing: false,
        })
    }

    async fn checksums(&self) -> Result<Checksums> {
        Ok(Checksums { running: self.checksum(), memory: self.checksum() })
    }

    async fn meter(&self, _: Option<&str>) -> Result<String> {
        unsupported()
    }

    fn memory(&self) -> Memory<'_> {
        Memory::Pages(self)
    }

    async fn save_ahead(&self, cursor: u64) -> Result<SavedAhead> {
        let inner = self.inner.lock();
        Ok(SavedAhead { bytes: inner.save_log(cursor), next: inner.log.len() as u64 })
    }

    async fn load_ahead(&self, bytes: &[u8]) -> Result<()> {
        self.inner.lock().load_log(bytes)
    }

    async fn seal(&self, _: AttemptId, _: Epoch, cursor: u64) -> Result<Saved> {
        let bytes = self.inner.lock().save_log(cursor);
        Ok(Saved { bytes, checksum: self.checksum() })
    }

    async fn arrive(&self, saved: &Saved) -> Result<u64> {
        let (expected, found) = (saved.checksum, self.checksum());
        if expected != found {
            return Err(MachineError::Mismatch { expected, found });
        }
        self.inner.lock().load_log(&saved.bytes).map(|()| found)
    }

    async fn save_vcpus(&self) -> Result<Saved> {
        unsupported()
    }

    async fn destroy(&self) {}

    async fn gone(&self) {
        std::future::pending().await
    }
}

#[async_trait]
impl Lane for MemoryLane {
    async fn read(&mut self, pages: &[PageNumber]) -> Result<Vec<bool>> {
        if let Some(tracker) = &self.tracker {
            return tracker.read(pages, &mut self.buffer);
        }
        let (mut inner, mut slots) = (self.inner.lock(), self.buffer.chunks_mut(PAGE_BYTES));
        let copy_unless_zero = |&page| {
            let page = inner.page(page);
            let is_zero = *page == [0; PAGE_BYTES];
            if !is_zero {
                slots.next().expect("a read fits the buffer").copy_from_slice(page);
            }
            is_zero
        };
        Ok(pages.iter().map(copy_unless_zero).collect())
    }

    async fn write(&mut self, pages: &[PageNumber], zeroed: &[PageNumber]) -> Result<()> {
        let delay = self.inner.lock().store_delay;
        if !delay.is_zero() {
            tokio::time::sleep(delay).await;
        }
        let mut inner = self.inner.lock();
        for (&page, bytes) in pages.iter().zip(self.buffer.chunks(PAGE_BYTES)) {
            inner.page(page).copy_from_slice(bytes);
        }
        zeroed.iter().for_each(|&page| inner.page(page).fill(0));
        inner.pages_stored += (pages.len() + zeroed.len()) as u64;
        Ok(())
    }

    fn buffer(&mut self) -> &mut [u8] {
        &mut self.buffer
    }
}

#[async_trait]
impl Pages for MemoryMachine {
    async fn take_dirty(&self) -> Result<Vec<PageNumber>> {
        self.inner.lock().readings += 1;
        if let Some(tracker) = self.tracker.get() {
            return Ok(tracker.take_dirty()?.pages().collect());
        }
        Ok(std::mem::take(&mut self.inner.lock().dirty).into_iter().collect())
    }

    async fn ever_written(&self) -> Result<Option<Vec<u8>>> {
        let owed = self.tracker.get().map(|tracker| tracker.owed_bitmap());
        Ok(owed.or_else(|| self.inner.lock().ever_written.clone()))
    }

    fn devices(&self) -> Option<&dyn Devices> {
        self.tracker.get().map(|_| self as _)
    }

    async fn reopen(&self) -> Result<Vec<PageNumber>> {
        Ok(Vec::new())
    }

    async fn limit_dirtying(&self, pages_per_second: Option<u32>) -> Result<()> {
        self.inner.lock().dirty_limit = pages_per_second;
        Ok(())
    }

    async fn open_lane(&self) -> Result<Box<dyn Lane>> {
        if self.inner.lock().most_lanes.is_some_and(|most| Arc::strong_count(&self.inner) > most) {
            return Err(MachineError::Failed("it cannot start a lane's thread".into()));
        }
        let buffer = vec![0; LANE_PAGES * PAGE_BYTES];
        Ok(Box::new(MemoryLane {
            inner: self.inner.clone(),
            tracker: self.tracker.get().cloned(),
            buffer,
        }))
    }
}
