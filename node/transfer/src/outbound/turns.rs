//! How one stream takes its turns at the link, and tells the link what it sees of the path.

use std::collections::VecDeque;
use std::time::Duration;

use stillpoint_precopy::{Claim, Packets, Reading, Urgency, burst_bytes};
use stillpoint_protocol::Path;
use tokio::time::Instant;

use super::shared::Shared;

/// The kernel must not fall behind the schedule, although it also sends lost packets again.
const PACE_MARGIN: f64 = 1.02;
/// A pace this close to the rate is left as it is.
const CLOSE_ENOUGH: f64 = 0.01;
/// How many times a first round's bytes count beside another copy's later rounds and final pause.
const MAKING_WAY: (f64, f64) = (1.3, 3.0);
/// TCP's round trip is news once more than pings has been acknowledged.
const FRESH_AFTER_BYTES: u64 = 1024;
/// What the governor's target has room for.
const USUAL_JITTER: Duration = Duration::from_micros(1200);
/// The most that may wait in the kernel where there is no rate to keep.
const UNPACED_UNSENT_BYTES: usize = 128 << 10;

pub(super) struct Turns<'a> {
    shared: &'a Shared,
    packets: Packets,
    /// Without one, nothing spreads a turn's bytes out.
    path: Option<Box<dyn Path>>,
    pace: Option<u64>,
    is_urgent: bool,
    /// The class of the most urgent other copy, and since when.
    beside: (Option<Urgency>, Instant),
    acknowledged_bytes: u64,
    repeated_bytes: u64,
    /// Where in the stream each turn began, and when, from the last that was acknowledged in part.
    written: VecDeque<(u64, Instant)>,
}

/// Some of a cargo, and its claim on the link.
pub(super) struct Turn {
    pub bytes: usize,
    pub claim: Claim,
    /// When it was claimed, and later when it was taken.
    since: Instant,
    pace: Option<u64>,
    /// How many bytes a whole turn has at present.
    full_bytes: usize,
}

impl<'a> Turns<'a> {
    pub fn new(shared: &'a Shared, packets: Packets, path: Option<Box<dyn Path>>) -> Self {
        Self {
            beside: (None, Instant::now()),
            shared,
            packets,
            path,
            pace: None,
            is_urgent: true,
            acknowledged_bytes: 0,
            repeated_bytes: 0,
            written: VecDeque::new(),
        }
    }

    /// TCP's figure does not count the time that either host took to answer.
    pub fn note_distance(&self) {
        let least = self.path.as_ref().map(|path| path.state().least_round_trip);
        if let Some(least) = least.filter(|it| !it.is_zero()) {
            self.shared.state.lock().note_round_trip(least);
        }
    }

    /// For the next of the bytes that are `left`, of which the first are a `head`.
    pub fn next(&mut self, head: usize, left: usize) -> Turn {
        let (shared, layout) = (self.shared, self.shared.layout());
        let beside = shared.link.roster.lock().beside(shared.attempt.0);
        if self.beside.0 != beside {
            self.beside = (beside, Instant::now());
        }
        let most = match beside {
            _ if self.path.is_none() => layout.slice_bytes,
            Some(Urgency::FinalPause) if !shared.link.is_clear() => layout.slice_bytes,
            // A path that needs the governor has a queue, which must be gone by the final pause.
            Some(Urgency::Tail) if shared.bytes_s() != shared.limit() => layout.slice_bytes,
            Some(Urgency::Tail | Urgency::FinalPause) => {
                layout.turn_beside_a_tail(self.beside.1.elapsed())
            }
            _ => layout.turn_bytes,
        };
        let is_paced =
            self.path.is_some() && (beside <= Some(Urgency::Bulk) || most > layout.slice_bytes);
        let bytes = left.min(head + most);
        let claim = shared.claim(self.packets.forward(bytes));
        let (usual, own) = (shared.link.rate(Urgency::Bulk), shared.link.rate(claim.urgency));
        let is_governed = usual != shared.link.bytes_s();
        let weight = match beside {
            // The path's queue is then gone by the time of that copy's final pause.
            Some(Urgency::Tail) if is_governed && claim.urgency <= Urgency::Bulk => MAKING_WAY.0,
            Some(Urgency::FinalPause) if is_governed && claim.urgency <= Urgency::Bulk => {
                MAKING_WAY.1
            }
            _ => usual.zip(own).map_or(1.0, |(usual, own)| usual as f64 / own as f64),
        };
        let claim = Claim { is_paced, bytes: (claim.bytes as f64 * weight) as u64, ..claim };
        let pace = own.into_iter().chain(shared.route.bytes_s()).min();
        // On a fast link a turn fits the burst, and the kernel's timers would only cost time.
        let pace = pace.filter(|rate| layout.turn_bytes as u64 > burst_bytes(*rate));
        Turn { bytes, claim, since: Instant::now(), pace, full_bytes: layout.turn_bytes }
    }

    /// The link has admitted the turn, and its bytes are about to be written.
    pub fn take(&mut self, turn: &mut Turn) {
        let Self { shared, packets, .. } = *self;
        let was_behind_another = shared.link.note_turn(shared.attempt.0, packets, turn.bytes);
        let claimed_at = std::mem::replace(&mut turn.since, Instant::now());
        let waited = if was_behind_another { claimed_at.elapsed() } else { Duration::ZERO };
        shared.note_sent(packets.forward(turn.bytes), waited);
        let is_urgent = turn.claim.urgency == Urgency::FinalPause;
        if std::mem::replace(&mut self.is_urgent, is_urgent) != is_urgent {
            self.path.iter().for_each(|path| path.set_urgent(is_urgent));
        }
        self.set_pace(turn.pace, turn.full_bytes);
    }

    /// The turn's bytes have been written.
    pub fn finish(&mut self, turn: &Turn) {
        let state = self.path.as_ref().map(|path| path.state());
        let Some(state) = state.filter(|state| state.written_bytes > 0) else { return };
        if !state.least_round_trip.is_zero() {
            self.shared.state.lock().note_round_trip(state.least_round_trip);
        }
        // A count that includes what came out of order can fall.
        let news = state.acknowledged_bytes.saturating_sub(self.acknowledged_bytes);
        self.acknowledged_bytes += news;
        self.written.push_back((state.written_bytes.saturating_sub(turn.bytes as u64), turn.since));
        let is_reached = |(start, _): &&(u64, Instant)| *start < state.acknowledged_bytes;
        while self.written.get(1).filter(is_reached).is_some() {
            self.written.pop_front();
        }
        // TCP's mean remembers one late acknowledgement for long, and a busy receiver sends many.
        let at_most =
            self.written.front().filter(is_reached).map_or(Duration::MAX, |(_, at)| at.elapsed());
        // A queue delays every packet, and a host that is short of processors only some.
        let usual = state.round_trip.saturating_sub(2 * state.jitter.saturating_sub(USUAL_JITTER));
        let repeated_before = std::mem::replace(&mut self.repeated_bytes, state.repeated_bytes);
        self.shared.link.note_path(Reading {
            delivered_bytes: (news as f64 / self.packets.payload_share()) as u64,
            repeated_bytes: state.repeated_bytes.saturating_sub(repeated_before),
            round_trip: (news >= FRESH_AFTER_BYTES).then_some(usual.min(at_most)),
            least_round_trip: state.least_round_trip,
            packet_bytes: self.packets.payload_bytes().min(turn.full_bytes),
        });
    }

    fn set_pace(&mut self, pace: Option<u64>, turn_bytes: usize) {
        let is_close =
            |(old, new): (u64, u64)| old.abs_diff(new) as f64 <= new as f64 * CLOSE_ENOUGH;
        if let Some(path) = &self.path
            && self.pace != pace
            && !self.pace.zip(pace).is_some_and(is_close)
        {
            self.pace = pace;
            let payload =
                pace.map(|rate| (rate as f64 * self.packets.payload_share() * PACE_MARGIN) as u64);
            path.pace(payload, payload.map_or(UNPACED_UNSENT_BYTES, |_| 2 * turn_bytes));
        }
    }
}
