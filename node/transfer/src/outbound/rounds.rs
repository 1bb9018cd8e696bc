//! Runs rounds: reads the dirty log, feeds the streams and applies the dirty limit.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use parking_lot::Mutex;
use stillpoint_api::Progress;
use stillpoint_handoff::Word;
use stillpoint_machine::{
    Flow, LastPages, MachineError, PAGE_BYTES, PageNumber, Saved, SavedAhead, Status,
};
use stillpoint_precopy::{Backlog, Convergence, Layout, Next, RoundEnd, Sample, Urgency};
use tokio::sync::{Notify, watch};
use tokio::time::{Instant, timeout_at};

use super::devices::{self, TrustsLog};
use super::gauge::Gauge;
use super::prospects::Prospects;
use super::shared::{Shared, State};
use super::side::{self, Side};
use super::slowdown::Slowdown;
use super::streams::Streams;
use super::{distance, strides};
use crate::error::{Result, TransferError, ask};
use crate::frame::{Cargo, LARGEST_STATE};
use crate::runner::Runner;

/// A copy that stops making progress holds up the others for no longer than this.
const SHORT_OF_TIME_LEASE: Duration = Duration::from_secs(1);
/// In pages that the guest has written. Each reading and round wakes several processes.
const WORTH_A_READING: u32 = 8;
const WORTH_A_ROUND: u32 = 2;

/// Whether the host is ready for the final pause.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Clearance {
    NotAsked,
    /// The machine's own checks come first.
    Preparing,
    Awaited,
    Given,
}

/// If a call fails or is dropped, pages may have been lost, and this is of no further use.
pub(super) struct Rounds {
    pub shared: Arc<Shared>,
    pub streams: Streams,
    /// They read a machine's own stream.
    pub packers: Vec<Runner>,
    pub side: Side,
    pub trusts_log: TrustsLog,
    /// The next final pause is to compare all memory, even with a log that is trusted.
    pub compares_all: bool,
    /// How long the latest took for that, if it did.
    pub compared_in: Duration,
    /// Why the last try at a guest that writes too fast was given up.
    pub outrun: Option<TransferError>,
    /// The dirty log has been cleared for the first round.
    pub has_begun: bool,
    /// Between two readings of that log.
    pub least_rest: Duration,
    policy: Convergence,
    pub prospects: Prospects,
    /// Told whenever the end looks near.
    pub near_the_end: Arc<Notify>,
    /// The dirty limit that the guest has.
    limit: Option<u32>,
    slowdown: Mutex<Slowdown>,
    parked_until: Option<watch::Receiver<Clearance>>,
    /// The destination has all the state that was saved ahead of this.
    pub cursor: u64,
    pub gauge: Gauge,
    /// When the dirty log was last read, and how many pages were confirmed by then.
    sampled: (Instant, u64),
    /// The guest at that time, if its speed matters.
    seen: Option<(Instant, Status)>,
}

impl Rounds {
    pub fn new(shared: Arc<Shared>, policy: Convergence, prospects: Prospects) -> Self {
        shared.progress.lock().stall_ms.get_or_insert(0.0);
        Self {
            shared,
            streams: Streams::default(),
            packers: Vec::new(),
            side: Side::default(),
            trusts_log: Arc::new(|| true),
            compares_all: false,
            compared_in: Duration::ZERO,
            outrun: None,
            has_begun: false,
            least_rest: Duration::ZERO,
            policy,
            prospects,
            near_the_end: Arc::default(),
            limit: None,
            slowdown: Mutex::default(),
            parked_until: None,
            cursor: 0,
            gauge: Gauge::default(),
            sampled: (Instant::now(), 0),
            seen: None,
        }
    }

    /// Sends every page, unless that has been done.
    pub async fn first(&mut self) -> Result<()> {
        if !std::mem::replace(&mut self.has_begun, true) {
            let machine = self.shared.machine.clone();
            // Clear, then copy. What was written before says little about what is hot now.
            ask(machine.pages().take_dirty()).await?;
            let bitmap = ask(machine.pages().ever_written()).await?;
            {
                let mut state = self.shared.state.lock();
                if state.pages == 0 {
                    (state.pages, state.backlog) =
                        (machine.shape().pages(), Backlog::new(machine.page_limit()));
                }
                if let Some(bitmap) = bitmap {
                    state.backlog.keep_only(&bitmap);
                    state.filled_pages = Some(state.backlog.waiting());
                }
            }
            self.least_rest = devices::rest_after(&self.shared, Duration::ZERO);
            self.sampled.0 = Instant::now();
            self.shared.set_urgency(Urgency::Bulk);
            if self.streams.is_unopened() {
                self.streams.open(&self.shared);
            } else {
                self.shared.work.notify_one();
                self.streams.widen(&self.shared);
            }
            let limit = self.prospects.max_blackout();
            let seems_far = |state: &State| {
                state.is_measured_in_first_round()
                    && state.round_trip.is_some_and(|it| Convergence::too_far(it, limit).is_some())
            };
            self.wait_until(|state| state.is_round_over() || seems_far(state), true).await?;
            self.check_distance().await?;
            self.finish_round(true).await?;
        }
        Ok(())
    }

    /// Sends what has been spoiled and saved so far. Its last confirmation is at most a moment old
    /// on return.
    pub async fn another(&mut self, ahead: SavedAhead) -> Result<(u64, Duration)> {
        let (began, confirmed_before) = (Instant::now(), self.shared.state.lock().confirmed_pages);
        let (cargo, state_pages) =
            (Cargo::Ahead { bytes: state_length(&ahead.bytes)? }, pages_in(&ahead));
        self.begin_round(|state| state.post(cargo, ahead.bytes.into()));
        self.steer().await?;
        self.finish_round(true).await?;
        self.cursor = ahead.next;
        let pages = self.shared.state.lock().confirmed_pages - confirmed_before;
        Ok((pages + state_pages, began.elapsed()))
    }

    /// Reads the dirty log, and returns the state that the next round is to carry.
    pub async fn take_stock(&mut self) -> Result<SavedAhead> {
        let (machine, cursor) = (self.shared.machine.clone(), self.cursor);
        self.check_distance().await?;
        let ((), ahead) =
            tokio::try_join!(biased; self.harvest(), ask(machine.save_ahead(cursor)))?;
        Ok(ahead)
    }

    pub async fn check_distance(&mut self) -> Result<()> {
        distance::check(self).await
    }

    pub async fn judge_distance(&mut self) -> Result<()> {
        self.prospects.judge_distance(&self.shared, &mut self.policy).await
    }

    /// The copy is held up by something that slowing the guest cannot help.
    pub async fn lift_limit(&mut self) -> Result<()> {
        self.policy.lift_limit();
        self.set_limit(None).await
    }

    /// Lets the guest go, and forgets the rounds so far.
    pub async fn begin_anew(&mut self) -> Result<()> {
        self.policy.begin_anew();
        self.set_limit(None).await
    }

    pub fn note_flow(&mut self, flow: Flow) {
        self.policy.note_slowest(flow.is_slowest);
        self.side.flow = flow;
        self.note_throttle(self.stall());
        self.report();
    }

    /// For how long at a time the throttle keeps a vCPU back, if there is one. A VM's machine says.
    fn stall(&self) -> Option<Duration> {
        match side::of(&self.shared) {
            Some(_) => {
                let slows_disks = self.side.flow.disks.throttle_bytes_s.is_some();
                (self.limit.is_some() || slows_disks).then_some(Duration::ZERO)
            }
            None => self.limit.map(|pages_s| Duration::from_secs(1) / pages_s.max(1)),
        }
    }

    /// Decides what follows a round of `pages` that `took` so long.
    pub fn judge(
        &mut self,
        (pages, took): (u64, Duration),
        ahead: &SavedAhead,
        by: Instant,
    ) -> Next {
        let state = self.shared.state.lock();
        self.policy.judge(RoundEnd {
            pages,
            took,
            rest: u64::from(state.backlog.owed()) + pages_in(ahead),
            round_trip: state.round_trip.unwrap_or_default(),
            time_left: by.saturating_duration_since(Instant::now()),
        })
    }

    pub fn is_last_chance(&self, ahead: &SavedAhead) -> bool {
        let state = self.shared.state.lock();
        let rest = u64::from(state.backlog.owed()) + pages_in(ahead);
        let round_trip = state.round_trip.unwrap_or_default();
        let stall = self.shared.link.likely_stall().unwrap_or_default();
        self.policy.is_last_chance(rest, round_trip, stall, self.prospects.time_left())
    }

    /// A parked copy gets only what the others leave of the link, and does not slow its guest.
    /// That ends with the clearance, even in a round that was getting nowhere.
    pub fn park(&mut self, clearance: watch::Receiver<Clearance>) {
        self.parked_until = Some(clearance);
    }

    /// The guest is held, so this round spoils nothing.
    pub async fn last(&mut self) -> Result<()> {
        let shared = self.shared.clone();
        shared.set_urgency(Urgency::FinalPause);
        match side::of(&shared) {
            Some(machine) => {
                shared.outlet.hurry();
                let known = self.side.flow;
                let settle = async {
                    machine.settle().await?;
                    // Without local disks its figures are final, and the pause is spared a call.
                    if known.disks.sent_bytes > 0 { ask(machine.flow()).await } else { Ok(known) }
                };
                let ((), flow) = tokio::try_join!(biased; self.last_pages(), settle)?;
                side::until_landed(self).await?;
                self.side.flow = flow;
                self.report();
            }
            None => self.last_pages().await?,
        }
        shared.state.lock().copying = None;
        Ok(())
    }

    async fn last_pages(&mut self) -> Result<()> {
        let shared = self.shared.clone();
        match devices::of(&shared) {
            Some(devices) => {
                let (began, trusts_log) =
                    (Instant::now(), !self.compares_all && (self.trusts_log)());
                let LastPages { pages, is_compared, .. } =
                    devices.take_last_dirty(trusts_log).await?;
                self.compared_in = if trusts_log { Duration::ZERO } else { began.elapsed() };
                shared.progress.lock().compared_bytes =
                    is_compared.then(|| shared.machine.shape().memory_bytes);
                self.take_in(&pages)?;
            }
            None => self.harvest().await?,
        }
        self.begin_round(|state| {
            // The source seals only after the destination has answered under its hold.
            if state.backlog.left_in_round() == 0 {
                state.post(Cargo::Ahead { bytes: 0 }, Bytes::new());
            }
        });
        self.finish_round(false).await
    }

    /// Each pass follows a lost link and a rest. Only the caller knows when the state is needless.
    pub async fn hand_over(&mut self, saved: &Saved, lost: impl Fn(TransferError)) -> Result<()> {
        let cargo = Cargo::Saved { bytes: state_length(&saved.bytes)?, checksum: saved.checksum };
        {
            let mut state = self.shared.state.lock();
            state.is_sealed = true;
            state.post(cargo, saved.bytes.clone().into());
        }
        self.shared.work.notify_one();
        loop {
            let ready = self.until_verified().await;
            self.report();
            let Err(cause @ TransferError::LinkLost(_)) = ready else { return ready };
            lost(cause);
            self.streams.insist(&self.shared).await;
        }
    }

    async fn until_verified(&mut self) -> Result<()> {
        self.wait_until(|state| state.is_round_over() || state.is_ready, false).await?;
        self.shared.leave_the_link();
        self.wait_until(|state| state.is_ready, false).await
    }

    /// Follows [`hand_over`](Self::hand_over), in place of [`go`](Self::go).
    pub async fn reopen(&mut self) -> Result<()> {
        // `Ready` can overtake the state's own confirmation, which would pass for this one's.
        self.wait_until(|state| !state.has_parcel(), false).await?;
        {
            let state = &mut *self.shared.state.lock();
            (state.is_sealed, state.is_ready) = (false, false);
            state.reopenings += 1;
            state.post(Cargo::Reopening { count: state.reopenings }, Bytes::new());
        }
        self.shared.work.notify_one();
        self.wait_until(|state| !state.has_parcel(), false).await?;
        let lost = std::mem::take(&mut self.shared.state.lock().lost);
        self.take_in(&lost)
    }

    pub async fn go(&mut self, word: Word) -> Result<Word> {
        self.shared.state.lock().go = Some((word, false));
        self.shared.work.notify_one();
        let outcome = self.wait_until(|state| state.last_word.is_some(), false).await;
        self.report();
        // The word may have come while the streams were being replaced.
        let last_word = self.shared.state.lock().last_word;
        last_word.ok_or_else(|| outcome.err().unwrap_or(TransferError::Stopped))
    }

    fn begin_round(&mut self, add: impl FnOnce(&mut State)) {
        let mut state = self.shared.state.lock();
        state.backlog.begin_round();
        add(&mut state);
        drop(state);
        self.shared.work.notify_one();
    }

    async fn finish_round(&mut self, guest_runs: bool) -> Result<()> {
        self.wait_until(|state| state.is_round_over() && state.failure.is_none(), guest_runs)
            .await?;
        self.report();
        let Progress { rounds, sent_bytes, remaining_bytes, throttle_bytes_s, .. } =
            *self.shared.progress.lock();
        let guest = &self.shared.machine.shape().name;
        tracing::debug!(
            guest,
            rounds,
            sent_bytes,
            remaining_bytes,
            throttle_bytes_s,
            "a round has ended"
        );
        Ok(())
    }

    /// Each pass follows news from a stream, a retry or a harvest. The last two take time, which
    /// the caller's deadline bounds.
    pub async fn wait_until(
        &mut self,
        is_done: impl Fn(&State) -> bool,
        harvests: bool,
    ) -> Result<()> {
        let shared = self.shared.clone();
        loop {
            let (done, failed, rest) = {
                let (layout, state) = (shared.layout(), shared.state.lock());
                let rest = self.rest_in_round(&layout, state.stands_still);
                (is_done(&state), state.failure.is_some(), rest)
            };
            if self.is_about_to_end() && shared.is_long() {
                self.near_the_end.notify_one();
            }
            let harvest_at = self.sampled.0 + rest;
            if done {
                return Ok(());
            } else if failed {
                self.policy.lift_limit();
                if harvests {
                    self.steer().await?;
                } else if !shared.state.lock().is_sealed {
                    // The host may have lifted the final pause by now.
                    self.set_limit(None).await?;
                }
                self.streams.retry(&shared).await?;
            } else if !harvests {
                shared.news.notified().await;
            } else if timeout_at(harvest_at, shared.news.notified()).await.is_err() {
                self.harvest().await?;
                self.steer().await?;
                self.streams.widen(&shared);
            }
        }
    }

    /// Between readings of the dirty log. They tell little of a guest that is quiet by itself.
    fn rest_in_round(&self, layout: &Layout, stands_still: bool) -> Duration {
        let quiet = self.limit.is_none().then(|| self.gauge.time_to_dirty(WORTH_A_READING));
        let rest = layout.harvest_of_a_quiet_guest(quiet.unwrap_or_default());
        rest.max(layout.harvest_after(stands_still)).max(self.least_rest)
    }

    /// Between the rounds of a copy that has `waited` so long for its clearance.
    pub fn rest_until_cleared(&self, waited: Duration) -> Duration {
        let quiet = self.gauge.time_to_dirty(WORTH_A_ROUND);
        self.shared.layout().rest_after(waited, quiet).max(self.least_rest)
    }

    /// Whether the first round's last batch has been taken, and the rest will soon have followed it.
    fn is_about_to_end(&self) -> bool {
        let backlog = &self.shared.state.lock().backlog;
        let (owed, in_flight) = (backlog.owed().into(), backlog.left_in_round().into());
        // Beside copies that share the link, there is no telling how long those in flight will take.
        let is_foreseeable =
            backlog.round() == 1 && (self.shared.place.is_some() || in_flight == 0);
        is_foreseeable && backlog.waiting() == 0 && self.policy.ends_soon(owed, in_flight)
    }

    async fn harvest(&mut self) -> Result<()> {
        let began = Instant::now();
        let dirty = ask(self.shared.machine.pages().take_dirty()).await?;
        self.least_rest = devices::rest_after(&self.shared, began.elapsed());
        side::look(self).await?;
        if self.policy.wants_strides() && self.shared.state.lock().urgency != Urgency::FinalPause {
            self.measure_stride(dirty.len() as u64).await?;
        }
        self.take_in(&dirty)?;
        if self.shared.state.lock().is_measured_in_first_round() {
            self.prospects.check_deadline(&self.shared)?;
        }
        Ok(())
    }

    fn take_in(&mut self, dirty: &[PageNumber]) -> Result<()> {
        if dirty.iter().max() >= Some(&self.shared.machine.page_limit()) {
            return Err(MachineError::Failed("the dirty log is outside memory".into()).into());
        }
        self.note_dirty(dirty);
        Ok(())
    }

    fn note_dirty(&mut self, dirty: &[PageNumber]) {
        self.policy.follow(&self.shared.layout(), self.shared.bytes_s());
        let mut state = self.shared.state.lock();
        let spoiled = state.backlog.note_dirty(dirty).into();
        let (then, confirmed_then) =
            std::mem::replace(&mut self.sampled, (Instant::now(), state.confirmed_pages));
        let confirmed = state.confirmed_pages - confirmed_then;
        state.stands_still = confirmed == 0;
        let sample =
            Sample { elapsed: then.elapsed(), confirmed, dirtied: dirty.len() as u64, spoiled };
        let owed = state.backlog.owed().into();
        self.policy.observe(sample, owed, state.backlog.has_cold_pages());
        // A small guest is within a moment of its end even while it waits for its turn.
        if state.backlog.left_in_round() == 0 && self.policy.is_near_the_end(owed) {
            self.near_the_end.notify_one();
        }
        let is_bulk = state.urgency == Urgency::Bulk;
        drop(state);
        let left_bytes = owed * PAGE_BYTES as u64 + self.side.flow.disks.left_bytes;
        self.prospects.ask_for_rate(&self.shared, left_bytes);
        self.gauge.add(sample);
        self.report();
        if is_bulk && confirmed > 0 {
            let needs = self.shared.progress.lock().time_left_s.unwrap_or_default();
            let needs = Duration::try_from_secs_f64(needs).unwrap_or(Duration::MAX);
            // On a path slower than the limit, copies that shared it could all miss their deadlines.
            let now = self.shared.link.now();
            if self.shared.place.is_some_and(|deadline| needs > deadline.saturating_sub(now) / 2) {
                self.shared.insist(SHORT_OF_TIME_LEASE);
            }
        }
    }

    async fn measure_stride(&mut self, dirtied: u64) -> Result<()> {
        let now = ask(self.shared.machine.status()).await?;
        if let Some((then, before)) = self.seen.take()
            && let Some(stride) = strides::between(&before, &now, then.elapsed(), dirtied)
        {
            self.policy.note_stride(stride, self.limit);
        }
        self.seen = Some((Instant::now(), now));
        Ok(())
    }

    /// Brings the copy's urgency and the guest's dirty limit into line with the policy.
    async fn steer(&mut self) -> Result<()> {
        self.parked_until.take_if(|clearance| *clearance.borrow() == Clearance::Given);
        let is_parked = self.parked_until.is_some();
        if is_parked {
            self.policy.lift_limit();
        }
        let (limit, round) = (self.policy.dirty_limit(), self.shared.state.lock().backlog.round());
        self.shared.set_urgency(match (is_parked, limit, round) {
            (true, ..) => Urgency::Parked,
            (false, None, 1) => Urgency::Bulk,
            _ => Urgency::Tail,
        });
        self.set_limit(limit).await
    }

    async fn set_limit(&mut self, limit: Option<u32>) -> Result<()> {
        let before = std::mem::replace(&mut self.limit, limit);
        if before != limit {
            let pages = self.shared.machine.pages();
            ask(async {
                if before.is_none() {
                    pages.respect_blackout(self.prospects.longest_pause).await;
                }
                pages.limit_dirtying(limit).await
            })
            .await?;
            self.note_throttle(self.stall());
        }
        Ok(())
    }

    /// `stall` is for how long at a time it keeps a vCPU back.
    pub fn note_throttle(&self, stall: Option<Duration>) {
        let mut progress = self.shared.progress.lock();
        self.slowdown.lock().set(stall, &mut progress);
    }

    pub fn report(&self) {
        let state = self.shared.state.lock();
        let mut progress = self.shared.progress.lock();
        self.slowdown.lock().count(&mut progress);
        progress.sent_bytes = state.sent_bytes;
        progress.path_bytes_s = state.carried.bytes_s();
        progress.link_retries = self.streams.retries();
        progress.source_lag_ms = state.lag.source.as_millis() as u64;
        progress.destination_lag_ms = state.lag.destination.as_millis() as u64;
        let (shape, is_early) = (self.shared.machine.shape(), state.pages == 0);
        self.gauge.show(&mut progress, if is_early { shape.pages() } else { state.backlog.owed() });
        progress.rounds = if is_early { 0 } else { state.backlog.round() };
        progress.throttle_bytes_s = self.limit.map(|pages| u64::from(pages) * PAGE_BYTES as u64);
        if self.shared.has_stream() {
            side::show(&self.side.flow, self.prospects.max_blackout(), &mut progress);
        }
    }
}

fn pages_in(ahead: &SavedAhead) -> u64 {
    (ahead.bytes.len() / PAGE_BYTES) as u64
}

fn state_length(bytes: &[u8]) -> Result<u32> {
    if bytes.len() > LARGEST_STATE {
        let cause =
            format!("{} bytes of saved state, and the most is {LARGEST_STATE}", bytes.len());
        return Err(TransferError::Machine(MachineError::Failed(cause)));
    }
    Ok(bytes.len() as u32)
}

impl Drop for Rounds {
    fn drop(&mut self) {
        self.note_throttle(None);
        self.shared.leave_the_link();
        self.shared.state.lock().copying = None;
    }
}
