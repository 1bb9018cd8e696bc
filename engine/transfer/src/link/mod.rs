//! A host's link, which all its copies share.

mod alarm;
mod pacer;

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::{Duration, SystemTime};

pub(crate) use alarm::Alarm;
pub use alarm::Timer;
use pacer::Pacer;
use parking_lot::Mutex;
use stillpoint_precopy::{Claim, Crowding, HANDSHAKE_BYTES, Layout, Packets, Roster, Schedule};
use tokio::sync::Notify;
use tokio::time::Instant;

const COPIES_KEPT: usize = 4096;

/// Keeps the page streams of one host to a rate, each way.
pub struct Link {
    /// In bytes a second, with who else is sending under it.
    limit: Mutex<Option<(u64, Crowding)>>,
    origin: Instant,
    timer: Timer,
    cores: usize,
    pub(crate) outgoing: Pacer,
    incoming: Pacer,
    pub(crate) roster: Mutex<Roster>,
    /// Wakes the streams that wait for an earlier copy, when one no longer insists.
    pub(crate) relented: Notify,
    copies: Mutex<VecDeque<Arc<Mutex<Period>>>>,
}

/// In seconds since 1970. One that goes on has no end.
type Period = (f64, Option<f64>);

/// An outbound copy is sending pages until this is dropped.
pub(crate) struct Copying(Arc<Mutex<Period>>);

impl Link {
    /// `None` is no limit.
    pub fn new(bytes_s: Option<u64>, timer: Timer) -> Arc<Self> {
        let origin = Instant::now();
        let link = Arc::new(Self {
            limit: Mutex::default(),
            origin,
            timer,
            cores: match timer {
                Timer::Precise => std::thread::available_parallelism().map_or(1, usize::from),
                // A simulation must not depend on the machine that runs it.
                Timer::Runtime => 8,
            },
            outgoing: Pacer::new(Schedule::outgoing, origin),
            incoming: Pacer::new(Schedule::incoming, origin),
            roster: Mutex::default(),
            relented: Notify::new(),
            copies: Mutex::default(),
        });
        link.set_limit(bytes_s);
        link
    }

    /// Copies that are under way keep to it too, but get no faster than they were planned to be.
    pub fn set_limit(&self, bytes_s: Option<u64>) {
        let mut limit = self.limit.lock();
        if limit.as_ref().map(|(old, _)| *old) != bytes_s {
            *limit = bytes_s.map(|rate| (rate, Crowding::new(rate)));
            self.outgoing.set_limit(bytes_s);
            self.incoming.set_limit(bytes_s);
        }
    }

    /// When each of the latest outbound copies started and stopped sending pages, in seconds since
    /// 1970. One that is still sending stops now.
    pub fn copies(&self) -> Vec<(f64, f64)> {
        let now = wall_clock();
        let periods = self.copies.lock();
        periods
            .iter()
            .map(|period| *period.lock())
            .map(|(from, to)| (from, to.unwrap_or(now)))
            .collect()
    }

    pub(crate) fn bytes_s(&self) -> Option<u64> {
        self.limit.lock().as_ref().map(|(bytes_s, _)| *bytes_s)
    }

    pub(crate) fn layout(&self, bytes_s: Option<u64>, pages: u32) -> Layout {
        Layout::new(bytes_s, pages, self.cores)
    }

    /// Whether streams get threads of their own. A simulation has none.
    pub(crate) fn has_threads(&self) -> bool {
        self.timer == Timer::Precise
    }

    pub(crate) fn alarm(&self) -> Alarm {
        // Without a limit it is seldom set, so it gets no timerfd.
        Alarm::new(if self.bytes_s().is_some() { self.timer } else { Timer::Runtime })
    }

    /// `instant` on the schedule's clock.
    pub(crate) fn time_of(&self, instant: Instant) -> Duration {
        instant.saturating_duration_since(self.origin)
    }

    pub(crate) fn now(&self) -> Duration {
        self.origin.elapsed()
    }

    pub(crate) fn begin_copy(&self) -> Copying {
        let period = Arc::new(Mutex::new((wall_clock(), None)));
        let mut periods = self.copies.lock();
        if periods.len() == COPIES_KEPT {
            periods.pop_front();
        }
        periods.push_back(period.clone());
        Copying(period)
    }

    /// Counts what answers an outbound slice: TCP's acknowledgements.
    pub(crate) fn note_slice_sent(&self, packets: Packets, bytes: usize) {
        // No host has the empty name. These bytes crowd a sender like any others.
        self.hear_from("");
        self.incoming.charge(packets.backward(bytes));
    }

    /// Waits until a cargo from `sender`, whose own link has `sender_bytes_s`, may be confirmed.
    /// Returns whether it had to wait for other senders.
    pub(crate) async fn receive(
        &self,
        sender: &str,
        sender_bytes_s: Option<u64>,
        claim: Claim,
        alarm: &Alarm,
    ) -> bool {
        let is_no_faster = sender_bytes_s.is_some() && sender_bytes_s <= self.bytes_s();
        let is_alone = self.hear_from(sender);
        if self.incoming.admit_if_idle(claim.bytes) || (is_alone && is_no_faster) {
            return false;
        }
        self.incoming.admit(claim, alarm).await;
        !is_alone
    }

    /// Counts a frame that is too small and too urgent to wait.
    pub(crate) fn note_small_sent(&self, packets: Packets, bytes: usize) {
        self.outgoing.charge(packets.forward(bytes));
        self.incoming.charge(packets.backward(bytes));
    }

    pub(crate) fn note_small_received(&self, packets: Packets, bytes: usize) {
        self.incoming.charge(packets.forward(bytes));
        self.outgoing.charge(packets.backward(bytes));
    }

    /// Counts a handshake that has happened, except for what its source paid beforehand.
    pub(crate) fn note_handshake(&self, dialled: bool) {
        self.incoming.charge(HANDSHAKE_BYTES);
        if !dialled {
            self.outgoing.charge(HANDSHAKE_BYTES);
        }
    }

    /// Returns whether no other sender has been heard of late.
    fn hear_from(&self, sender: &str) -> bool {
        self.limit.lock().as_mut().is_none_or(|(_, crowding)| crowding.is_alone(sender, self.now()))
    }
}

impl Drop for Copying {
    fn drop(&mut self) {
        self.0.lock().1 = Some(wall_clock());
    }
}

/// Only for reports: no decision depends on it.
fn wall_clock() -> f64 {
    SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_secs_f64()
}
