//! The destination's side of a copy.

mod inlet;
mod stream;

use std::sync::Arc;
use std::sync::atomic::{AtomicI64, Ordering::Relaxed};
use std::time::Duration;

use parking_lot::Mutex;
use stillpoint_handoff::Word;
use stillpoint_machine::{Lane, Machine, PageNumber, Saved};
use stillpoint_precopy::Batch;
use stillpoint_protocol::{Plan, Stream};
use stillpoint_runstate::Ticket;
use tokio::sync::{RwLock, RwLockReadGuard, watch};
use tokio::time::{Instant, sleep_until};

use self::inlet::Inlet;
use crate::error::{Result, TransferError, ask, lost};
use crate::packing::Codec;
use crate::runner::Runner;
use crate::{Greeting, Link, RETRY_FOR, SILENCE};

/// A source that has been silent for this long has given up its retries.
const SOURCE_GONE: Duration = RETRY_FOR.saturating_add(SILENCE).saturating_add(SILENCE);
/// The controller may take this much longer to tell the source to begin.
const TIME_TO_BEGIN: Duration = Duration::from_secs(5);

/// Receives one attempt's pages into an incoming copy.
pub struct Inbound {
    link: Arc<Link>,
    machine: Arc<dyn Machine>,
    ticket: Ticket,

    /// Every write to the guest is made under its read lock, from the check to the guest's answer.
    /// So whoever changes it knows that no earlier write is still under way.
    fence: RwLock<Fence>,
    inlet: tokio::sync::Mutex<Inlet>,
    gives_up_at: Mutex<Instant>,
    /// The latest generation of which the source has closed a stream, or -1.
    closed: AtomicI64,
    has_seen_final_pause: watch::Sender<bool>,
    saved: watch::Sender<Option<Saved>>,
    /// With the number of reopenings before it.
    is_ready: watch::Sender<Option<u32>>,
    reopenings: watch::Sender<Reopenings>,
    go: watch::Sender<Option<Word>>,
    /// The first word counts.
    last_word: watch::Sender<Option<Result<Word>>>,
}

#[derive(Default)]
struct Fence {
    generation: u32,
    /// The saved state has arrived.
    is_shut: bool,
}

#[derive(Default)]
struct Reopenings {
    asked: u32,
    done: u32,
    /// In the latest.
    lost: Vec<PageNumber>,
}

/// The right to write to the guest. If it is dropped before the guest has answered, the write may
/// still happen at any time, so nothing later can be trusted.
struct Writing<'a> {
    inbound: &'a Inbound,
    outcome: Result<()>,
    _fence: RwLockReadGuard<'a, Fence>,
}

impl Inbound {
    pub fn new(link: Arc<Link>, machine: Arc<dyn Machine>, plan: &Plan) -> Arc<Self> {
        Arc::new(Self {
            link,
            machine,
            ticket: plan.attempt.ticket.clone(),
            fence: RwLock::default(),
            inlet: Default::default(),
            gives_up_at: Mutex::new(Instant::now() + TIME_TO_BEGIN + SOURCE_GONE),
            closed: AtomicI64::new(-1),
            has_seen_final_pause: watch::Sender::default(),
            saved: watch::Sender::default(),
            is_ready: watch::Sender::default(),
            reopenings: watch::Sender::default(),
            go: watch::Sender::default(),
            last_word: watch::Sender::default(),
        })
    }

    /// Await it while the source cannot be told to begin, so that its silence does not count.
    pub async fn postpone<T>(&self) -> T {
        loop {
            *self.gives_up_at.lock() = Instant::now() + SILENCE + TIME_TO_BEGIN + SOURCE_GONE;
            tokio::time::sleep(SILENCE).await;
        }
    }

    /// Serves one of the source's streams to its end.
    pub async fn serve(self: &Arc<Self>, greeting: Greeting, stream: Box<dyn Stream>) {
        let inbound = self.clone();
        let work = async move { stream::serve(&inbound, greeting, stream).await };
        Runner::start(self.link.streams_have_threads(), work).ended().await;
    }

    /// Returns when the source has held its guest for the last pages, and so may be about to seal it.
    pub async fn final_pause(&self) -> Result<()> {
        let mut is_seen = self.has_seen_final_pause.subscribe();
        // Each pass waits for a later time, which only a frame from the source can set.
        loop {
            let gives_up_at = *self.gives_up_at.lock();
            if gives_up_at <= Instant::now() && !*is_seen.borrow() {
                let silence = format!("the source was silent for {SOURCE_GONE:?}");
                self.end(Err(lost(silence)));
            }
            tokio::select! {
                biased;
                word = self.last_word() => return Err(word.err().unwrap_or(TransferError::Stopped)),
                Ok(_) = is_seen.wait_for(|is_seen| *is_seen) => return Ok(()),
                // The first frame moves the time back, so look again soon enough.
                () = sleep_until(gives_up_at.min(Instant::now() + SOURCE_GONE)) => {}
            }
        }
    }

    /// The sealed guest's state. Every page sent before it has landed, and no other can. After a
    /// final pause no silence ends the wait, since these pages may be all that is left.
    pub async fn saved(&self) -> Result<Saved> {
        let mut saved = self.saved.subscribe();
        self.final_pause().await?;
        tokio::select! {
            biased;
            word = self.last_word() => Err(word.err().unwrap_or(TransferError::Stopped)),
            Ok(saved) = saved.wait_for(Option::is_some) => Ok(saved.clone().expect("it was just seen")),
        }
    }

    /// Whether the source has closed one of its latest streams. A cut or a reset does not count.
    pub async fn is_closed(&self) -> bool {
        i64::from(self.fence.read().await.generation) == self.closed.load(Relaxed)
    }

    /// Tells the source that the copy is verified, and returns its go. That may never come.
    pub async fn ready(&self) -> Word {
        self.is_ready.send_replace(Some(self.reopenings.borrow().done));
        let mut go = self.go.subscribe();
        let go = go.wait_for(Option::is_some).await.ok().and_then(|go| *go);
        go.expect("the sender is here, and it was just seen")
    }

    /// Returns if the source says, in place of go, that its guest has gone on from the saved state.
    pub async fn reopening(&self) {
        drop(self.reopenings.subscribe().wait_for(|it| it.asked > it.done).await);
    }

    /// The machine has forgotten that state, and has `lost` these pages with it.
    pub fn reopened(&self, lost: Vec<PageNumber>) {
        self.saved.send_replace(None);
        self.is_ready.send_replace(None);
        self.reopenings.send_modify(|it| (it.done, it.lost) = (it.asked, lost));
    }

    /// Ends every stream, with this host's word or with why it will not run the guest.
    pub fn announce(&self, outcome: Result<Word, String>) {
        self.end(outcome.map_err(TransferError::Refused));
    }

    fn end(&self, word: Result<Word>) {
        self.last_word.send_if_modified(|last| last.is_none() && last.replace(word).is_none());
    }

    async fn last_word(&self) -> Result<Word> {
        let mut word = self.last_word.subscribe();
        let word = word.wait_for(Option::is_some).await;
        word.ok().and_then(|word| word.clone()).unwrap_or(Err(TransferError::Stopped))
    }

    fn heard_source(&self) {
        *self.gives_up_at.lock() = Instant::now() + SOURCE_GONE;
    }

    /// Shuts out the streams of older generations.
    async fn admit(&self, greeting: &Greeting) -> Result<()> {
        let pages = self.machine.shape().pages();
        if (greeting.attempt, greeting.pages) != (self.ticket.attempt, pages) {
            return Err(TransferError::Malformed(format!(
                "it is for {} pages in attempt {}, not {pages} in {}",
                greeting.pages, greeting.attempt, self.ticket.attempt
            )));
        }
        let mut fence = self.fence.write().await;
        if let Some(pages) = greeting.filled_pages.filter(|_| fence.generation == 0) {
            ask(self.machine.pages().expect_pages(pages)).await?;
        }
        fence.generation = fence.generation.max(greeting.generation);
        fence.check(greeting.generation)
    }

    async fn store_pages(&self, generation: u32, lane: &mut dyn Lane, batch: &Batch) -> Result<()> {
        let writing = self.begin_write(generation).await?;
        writing.finish(ask(lane.write(&batch.filled, &batch.zeroed)).await)
    }

    async fn store_piece(
        &self,
        generation: u32,
        offset: u64,
        piece: &[u8],
        packing: Option<(Codec, u32)>,
    ) -> Result<()> {
        let writing = self.begin_write(generation).await?;
        let mut inlet = self.inlet.lock().await;
        writing.finish(inlet.feed(&*self.machine, offset, piece, packing).await)
    }

    async fn store_ahead(&self, generation: u32, bytes: &[u8]) -> Result<()> {
        let writing = self.begin_write(generation).await?;
        let load =
            async { if bytes.is_empty() { Ok(()) } else { self.machine.load_ahead(bytes).await } };
        writing.finish(ask(load).await)
    }

    /// After a link retry the source sends it again, which changes nothing.
    async fn store_saved(&self, generation: u32, saved: Saved) -> Result<()> {
        let mut fence = self.fence.write().await;
        fence.check(generation)?;
        if !std::mem::replace(&mut fence.is_shut, true) {
            self.saved.send_replace(Some(saved));
        }
        Ok(())
    }

    /// Returns the pages that were lost. It too is sent again after a link retry.
    async fn reopen(&self, generation: u32, count: u32) -> Result<Vec<PageNumber>> {
        self.fence.read().await.check(generation)?;
        let mut reopenings = self.reopenings.subscribe();
        let is_next = self.is_ready.borrow().is_some_and(|done| count == done + 1);
        let is_repeat = count == reopenings.borrow().asked && count > 0;
        if !is_repeat && !is_next {
            return Err(TransferError::Malformed("it reopens a state that is not here".into()));
        }
        self.reopenings.send_modify(|it| it.asked = it.asked.max(count));
        let done = reopenings.wait_for(|it| it.done >= count).await.map(|it| it.lost.clone());
        let lost = done.or(Err(TransferError::Stopped))?;
        let mut fence = self.fence.write().await;
        fence.check(generation)?;
        if fence.is_shut && self.saved.borrow().is_none() {
            self.inlet.lock().await.reopen();
            fence.is_shut = false;
        }
        Ok(lost)
    }

    async fn begin_write(&self, generation: u32) -> Result<Writing<'_>> {
        let fence = self.fence.read().await;
        fence.check(generation)?;
        if fence.is_shut {
            return Err(TransferError::Malformed("it goes on after the saved state".into()));
        }
        Ok(Writing { inbound: self, outcome: Err(TransferError::Stopped), _fence: fence })
    }
}

impl Fence {
    fn check(&self, generation: u32) -> Result<()> {
        let replaced = || lost("a newer stream has replaced this one");
        (generation == self.generation).then_some(()).ok_or_else(replaced)
    }
}

impl Writing<'_> {
    fn finish(mut self, outcome: Result<()>) -> Result<()> {
        self.outcome = outcome.clone();
        outcome
    }
}

impl Drop for Writing<'_> {
    fn drop(&mut self) {
        if let Err(cause) = &self.outcome {
            self.inbound.end(Err(cause.clone()));
        }
    }
}
