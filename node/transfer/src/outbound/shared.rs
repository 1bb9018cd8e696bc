//! What an outbound copy and its streams have in common.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use parking_lot::Mutex;
use stillpoint_api::{Phase, Progress};
use stillpoint_handoff::Word;
use stillpoint_machine::Machine;
use stillpoint_precopy::{Backlog, Claim, Layout, Page, Urgency};
use stillpoint_protocol::{Network, Peer};
use stillpoint_runstate::AttemptId;
use tokio::sync::Notify;
use tokio::time::timeout;

use super::gauge::Carried;
use super::lag::Lag;
use super::outlet::Outlet;
use crate::frame::Cargo;
use crate::link::{Alarm, Copying, Route};
use crate::packing::{Conditions, Method, Round};
use crate::{Link, TransferError};

pub(super) struct Shared {
    pub link: Arc<Link>,
    pub network: Arc<dyn Network>,
    pub machine: Arc<dyn Machine>,
    pub destination: Peer,
    pub attempt: AttemptId,
    pub route: Arc<Route>,
    /// The copy's place in the link's queue, unless it shares the link.
    pub place: Option<Duration>,
    pub progress: Arc<Mutex<Progress>>,
    pub state: Mutex<State>,
    /// Only a VM has a stream.
    pub outlet: Outlet,
    /// Wakes one stream when there is work, and that one the next if it leaves some. A short round
    /// thus wakes one thread.
    pub work: Notify,
    /// Wakes the copy when a round or a stream has ended, a long first round is about to, or the
    /// destination is ready.
    pub news: Notify,
}

pub(super) struct State {
    /// How many pages the guest has, if lanes carry them.
    pub pages: u32,
    /// The machine has a stream of its own, which has yet to begin.
    pub asks_terms: bool,
    pub terms: Option<Vec<u8>>,
    /// This generation's destination has said so.
    pub unpacks_zstd: bool,
    /// How many streams Zstandard needs to fill the link, while it is in use.
    zstd_streams: usize,
    pub backlog: Backlog,
    pub urgency: Urgency,
    /// Whether the destination made the last confirmed cargo wait for other senders.
    pub takes_turns: bool,
    /// Opaque state that is owed. One at a time keeps it in order.
    parcel: Option<Parcel>,
    /// How many pages the first round had, if the machine could leave out those of zeros.
    pub filled_pages: Option<u32>,
    pub confirmed_pages: u64,
    pub carried: Carried,
    /// Nothing has happened since the reading of the dirty log before the last.
    pub stands_still: bool,
    pub sent_bytes: u64,
    /// The shortest seen.
    pub round_trip: Option<Duration>,
    /// The quickest confirmation since the last final pause, and the slowest since this one began.
    pub answers: (Option<Duration>, Duration),
    pub lag: Lag,
    /// No page may go, so that a probe shows the path alone.
    pub is_probing: bool,
    /// Whether this generation's streams have sent any cargo, and whether any was confirmed.
    pub has_sent: bool,
    pub has_landed: bool,
    /// How many of this generation's streams the destination has welcomed.
    pub welcomed: usize,
    /// How many it has, without those that failed before their welcome.
    pub streams: usize,
    /// Why a stream of this generation has ended.
    pub failure: Option<TransferError>,
    /// The guest's state is here, and its pages have landed, so its process is needed no more.
    pub is_sealed: bool,
    pub is_ready: bool,
    /// The destination has said so.
    pub can_reopen: bool,
    pub reopenings: u32,
    /// What the latest has cost the destination.
    pub lost: Vec<Page>,
    /// The source's go, and whether a stream of this generation has taken it.
    pub go: Option<(Word, bool)>,
    pub last_word: Option<Word>,
    pub copying: Option<Copying>,
}

struct Parcel {
    cargo: Cargo,
    bytes: Bytes,
    is_in_flight: bool,
}

pub(super) enum Work {
    Pages(Vec<Page>),
    Parcel(Cargo, Bytes),
    Go(Word),
}

impl Shared {
    /// A VM's side stream.
    pub fn has_stream(&self) -> bool {
        self.machine.streaming().is_ok()
    }

    /// The rate that the copy can expect, if anything is known to limit it.
    pub fn bytes_s(&self) -> Option<u64> {
        self.link.rate(Urgency::Bulk).into_iter().chain(self.route.bytes_s()).min()
    }

    /// The lower of the two hosts' limits.
    pub fn limit(&self) -> Option<u64> {
        self.link.bytes_s().into_iter().chain(self.route.bytes_s()).min()
    }

    /// How much a stream may have unconfirmed. A window that shrank with the governor's cap would
    /// hold a copy back for good where confirmations are slow.
    pub fn window_bytes(&self) -> usize {
        let (layout, state) = (self.layout_at(self.limit()), self.state.lock());
        let usual = layout.window_bytes(state.round_trip.unwrap_or_default());
        // A destination that stalls finds the pages in its kernel when it goes on.
        match state.urgency == Urgency::Bulk && !state.takes_turns {
            true => usual.max((layout.bytes_in(state.lag.bridged) / layout.streams).min(16 << 20)),
            false => usual,
        }
    }

    /// It follows the link's rate. The state must not be locked.
    pub fn layout(&self) -> Layout {
        self.layout_at(self.bytes_s())
    }

    fn layout_at(&self, bytes_s: Option<u64>) -> Layout {
        let (is_clear, state) = (self.link.is_clear(), self.state.lock());
        let mut layout =
            self.link.layout(bytes_s, state.round_trip.unwrap_or_default(), state.pages);
        layout.streams = layout.streams.max(state.zstd_streams);
        // Its first and last turns lie beside those of the copies before and after it.
        let is_midway = state.confirmed_pages > 0 && state.backlog.waiting() > 0;
        match self.link.likely_stall() {
            _ if state.urgency != Urgency::Bulk || state.takes_turns => layout,
            Some(stall) => layout.across_a_stall(stall),
            None if is_clear && is_midway => layout.on_a_clear_path(),
            None => layout,
        }
    }

    /// For the next cargo of a stream, and whether its latest have shrunk.
    pub fn choose_codec(&self, is_shrinking: bool) -> Method {
        let (bytes_s, streams) = (self.bytes_s(), self.layout().streams);
        let state = self.state.lock();
        let round = match state.urgency {
            Urgency::FinalPause => Round::FinalPause { streams },
            _ if state.backlog.round() == 1 => Round::First,
            _ => Round::Later { waiting_pages: state.backlog.waiting() },
        };
        let may_zstd = is_shrinking && state.unpacks_zstd;
        let pages = state.pages;
        drop(state);
        let spare_cores = may_zstd.then(|| self.link.spare_cores(round));
        let method = Conditions { bytes_s, round, cores: self.link.cores, spare_cores }.choose();
        if is_shrinking {
            let wanted = if let Method::Zstd { streams, .. } = method { streams } else { 0 };
            let worthwhile = self.link.layout(None, Duration::ZERO, pages).streams;
            self.state.lock().zstd_streams = wanted.min(worthwhile);
        }
        method
    }

    pub fn round_trip(&self) -> Duration {
        self.state.lock().round_trip.unwrap_or_default()
    }

    /// Returns when the path and the link both let the claim's bytes go.
    pub async fn admit(&self, claim: Claim, alarm: &Alarm) {
        if let Some(path) = self.route.pacer() {
            path.admit(claim, alarm).await;
        }
        self.link.outgoing.admit(claim, alarm).await;
    }

    pub fn claim(&self, bytes: u64) -> Claim {
        let urgency = self.state.lock().urgency;
        Claim { owner: self.attempt.0, urgency, deadline: self.place, bytes, is_paced: false }
    }

    pub fn set_urgency(&self, urgency: Urgency) {
        let before = std::mem::replace(&mut self.state.lock().urgency, urgency);
        if self.link.roster.lock().note(self.attempt.0, urgency, self.place) {
            self.link.relented.notify_waiters();
        }
        // Also when it is unchanged, since a claim may have been made up just before the change.
        self.link.outgoing.rerank(self.attempt.0, urgency);
        self.route.pacer().iter().for_each(|path| path.rerank(self.attempt.0, urgency));
        if before == Urgency::Parked && urgency > before {
            // It may have been waiting for an earlier copy.
            self.work.notify_one();
        }
    }

    /// Keeps later copies off the link for so long, while its first round has pages to take.
    pub fn insist(&self, lease: Duration) {
        let state = self.state.lock();
        if state.backlog.waiting() > 0 && !state.takes_turns {
            self.link.roster.lock().insist(self.attempt.0, self.link.now() + lease);
        }
    }

    /// Whether it asks for clearance while its last batches cross.
    pub fn is_long(&self) -> bool {
        self.layout().is_long(self.state.lock().confirmed_pages)
    }

    fn relent(&self) {
        if self.link.roster.lock().relent(self.attempt.0) {
            self.link.relented.notify_waiters();
        }
    }

    /// The copy will send no more.
    pub fn leave_the_link(&self) {
        self.relent();
        self.link.roster.lock().leave(self.attempt.0);
        self.link.review_needs();
    }

    /// Each pass follows new work, or the end of an earlier copy's lease.
    pub async fn next_work(&self) -> Work {
        loop {
            let layout = self.layout();
            let relented = self.link.relented.notified();
            let waits_until = self.link.roster.lock().waits_until(self.attempt.0);
            let wait = waits_until.saturating_sub(self.link.now());
            let has_pieces = self.has_stream() && !self.outlet.reel.lock().unconfirmed.is_empty();
            let (work, has_more, takes_turns, is_first_round) = {
                let mut state = self.state.lock();
                let work = state
                    .take_parcel()
                    .or_else(|| wait.is_zero().then(|| state.take_pages(&layout))?);
                if work.is_none() && !has_pieces {
                    state.carried.note_idle();
                }
                let has_more = state.backlog.waiting() > 0 && !state.is_probing;
                (work, has_more, state.takes_turns, state.backlog.round() == 1)
            };
            if takes_turns || !has_more {
                self.relent();
            }
            if !has_more && is_first_round && work.is_some() && self.is_long() {
                self.news.notify_one();
            }
            match work {
                Some(work) => {
                    if has_more {
                        self.work.notify_one();
                    }
                    return work;
                }
                None if has_more => tokio::select! {
                    biased;
                    () = self.work.notified() => {}
                    _ = timeout(wait, relented) => {}
                },
                None => self.work.notified().await,
            }
        }
    }

    /// Changes the state, and tells the copy if that ends the round, a standstill or a probe.
    pub fn settle<T>(&self, change: impl FnOnce(&mut State) -> T) -> T {
        let mut state = self.state.lock();
        let result = change(&mut state);
        if std::mem::take(&mut state.stands_still) || state.is_round_over() || state.is_probing {
            self.news.notify_one();
        }
        result
    }

    /// Its turn has `waited` so long for other copies.
    pub fn note_sent(&self, wire_bytes: u64, waited: Duration) {
        let bytes_s = self.bytes_s();
        let mut state = self.state.lock();
        state.carried.note_turn(wire_bytes, waited, bytes_s);
        if state.sent_bytes == 0 {
            tracing::debug!(
                guest = self.machine.shape().name,
                to = self.destination.address,
                "the first pages go"
            );
            state.copying = Some(self.link.begin_copy());
            let phase = &mut self.progress.lock().phase;
            if *phase == Phase::Preparing {
                *phase = Phase::Copying;
            }
        }
        state.sent_bytes += wire_bytes;
        state.has_sent = true;
    }

    pub fn note_failure(&self, cause: TransferError) {
        let failure = &mut self.state.lock().failure;
        // A lost link is retried, so it must not hide anything worse.
        let is_lost = |cause: &TransferError| matches!(cause, TransferError::LinkLost(_));
        if failure.as_ref().is_none_or(|first| is_lost(first) && !is_lost(&cause)) {
            *failure = Some(cause);
        }
        self.news.notify_one();
    }
}

impl State {
    pub fn new(pages: u32) -> Self {
        Self {
            pages,
            asks_terms: pages == 0,
            terms: None,
            unpacks_zstd: false,
            zstd_streams: 0,
            backlog: Backlog::new(pages),
            urgency: Urgency::Bulk,
            takes_turns: false,
            parcel: None,
            filled_pages: None,
            confirmed_pages: 0,
            carried: Carried::default(),
            stands_still: false,
            sent_bytes: 0,
            round_trip: None,
            answers: Default::default(),
            lag: Lag::default(),
            is_probing: false,
            has_sent: false,
            has_landed: false,
            welcomed: 0,
            streams: 0,
            failure: None,
            is_sealed: false,
            is_ready: false,
            can_reopen: false,
            reopenings: 0,
            lost: Vec::new(),
            go: None,
            last_word: None,
            copying: None,
        }
    }

    pub fn is_round_over(&self) -> bool {
        self.backlog.left_in_round() == 0 && self.parcel.is_none()
    }

    pub fn has_parcel(&self) -> bool {
        self.parcel.is_some()
    }

    pub fn is_measured_in_first_round(&self) -> bool {
        self.backlog.round() == 1 && self.carried.bytes_s().is_some()
    }

    pub fn post(&mut self, cargo: Cargo, bytes: Bytes) {
        self.parcel = Some(Parcel { cargo, bytes, is_in_flight: false });
    }

    pub fn confirm(&mut self, cargo: &Cargo, round_trip: Duration) {
        if matches!(cargo, Cargo::Reopening { .. }) {
            // Its time says nothing of the next answer's.
            self.parcel = None;
            return;
        }
        self.note_round_trip(round_trip);
        let (quickest, slowest) = self.answers;
        self.answers = (quickest.into_iter().chain([round_trip]).min(), slowest.max(round_trip));
        if let Cargo::Pages(batch) = cargo {
            self.backlog.confirm(batch);
            self.confirmed_pages += batch.len() as u64;
        } else if !matches!(cargo, Cargo::Stream { .. }) {
            self.parcel = None;
        }
    }

    /// The destination has verified the state that followed so many reopenings.
    pub fn note_ready(&mut self, reopenings: u32) {
        self.is_ready |= self.is_sealed && reopenings == self.reopenings;
    }

    pub fn note_round_trip(&mut self, took: Duration) {
        self.round_trip = Some(self.round_trip.map_or(took, |shortest| shortest.min(took)));
    }

    /// Call it only once every stream has ended.
    pub fn link_lost(&mut self) {
        self.backlog.link_lost();
        self.unpacks_zstd = false;
        self.carried.note_idle();
        if let Some(parcel) = &mut self.parcel {
            parcel.is_in_flight = false;
        }
        self.go = self.go.map(|(word, _)| (word, false));
        (self.welcomed, self.streams, self.failure) = (0, 0, None);
        (self.has_sent, self.has_landed) = (false, false);
    }

    fn take_parcel(&mut self) -> Option<Work> {
        if let Some((word, is_taken @ false)) = &mut self.go {
            *is_taken = true;
            return Some(Work::Go(*word));
        }
        let parcel = self.parcel.as_mut().filter(|parcel| !parcel.is_in_flight)?;
        parcel.is_in_flight = true;
        Some(Work::Parcel(parcel.cargo.clone(), parcel.bytes.clone()))
    }

    fn take_pages(&mut self, layout: &Layout) -> Option<Work> {
        if self.is_probing {
            return None;
        }
        Some(
            self.backlog.take(layout.next_batch(self.backlog.waiting(), self.backlog.round() == 1)),
        )
        .filter(|pages| !pages.is_empty())
        .map(Work::Pages)
    }
}
