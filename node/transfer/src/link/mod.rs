//! A host's link, which all its copies share.

mod alarm;
mod pacer;
mod route;

use std::collections::{BTreeMap, VecDeque};
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, Weak};
use std::time::{Duration, SystemTime};

pub(crate) use alarm::Alarm;
pub use alarm::Timer;
pub(crate) use pacer::Pacer;
use parking_lot::Mutex;
pub(crate) use route::Route;
use stillpoint_precopy::{
    Claim, Crowding, Governor, HANDSHAKE_BYTES, Layout, Packets, Reading, Roster, Schedule, Urgency,
};
use tokio::sync::Notify;
use tokio::time::Instant;

use crate::packing::{Round, SpareCores};

const COPIES_KEPT: usize = 4096;
/// Pages at this rate take a few percent of a core, which is less than waking threads for them.
const WORTH_A_THREAD_BYTES_S: u64 = 16_000_000;

/// A host that has stalled is expected to stall again for so long.
const STALL_MEMORY: Duration = Duration::from_secs(3);

/// Keeps the page streams of one host to its limit each way, and to what their paths carry.
pub struct Link {
    /// In bytes a second, with who else is sending under it.
    limit: Mutex<Option<(u64, Crowding)>>,
    sending: Mutex<Sending>,
    origin: Instant,
    timer: Timer,
    pub(crate) cores: usize,
    spare_cores: Mutex<SpareCores>,
    pub(crate) outgoing: Pacer,
    incoming: Pacer,
    paths: Mutex<BTreeMap<String, Weak<Pacer>>>,
    routes: Mutex<BTreeMap<u128, Weak<Route>>>,
    pub(crate) roster: Mutex<Roster>,
    /// Wakes the streams that wait for an earlier copy, when one no longer insists.
    pub(crate) relented: Notify,
    copies: Mutex<VecDeque<Arc<Mutex<Period>>>>,
    /// The length of this host's last stall, and until when that counts.
    stall: Mutex<(Duration, Duration)>,
    is_starved: AtomicBool,
}

#[derive(Default)]
struct Sending {
    limit: Option<u64>,
    governor: Governor,
    /// Yielding may cost time, but not a move. So the governor's cap counts as at least this.
    needed: u64,
    /// The copy that had the last turn.
    last: u128,
}

impl Sending {
    fn rate(&self, urgency: Urgency) -> Option<u64> {
        // These are brief, and the longer they take, the longer a guest stands still.
        let share = match urgency {
            Urgency::FinalPause => 4.0,
            Urgency::Tail => 1.5,
            Urgency::Bulk | Urgency::Parked => 1.0,
        };
        self.governor
            .bytes_s()
            .map(|rate| (rate.max(self.needed) as f64 * share) as u64)
            .into_iter()
            .chain(self.limit)
            .min()
    }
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
            sending: Mutex::default(),
            origin,
            timer,
            cores: match timer {
                Timer::Precise => std::thread::available_parallelism().map_or(1, usize::from),
                // A simulation must not depend on the machine that runs it.
                Timer::Runtime => 8,
            },
            spare_cores: Mutex::default(),
            outgoing: Pacer::new(Schedule::outgoing, origin),
            incoming: Pacer::new(Schedule::incoming, origin),
            paths: Mutex::default(),
            routes: Mutex::default(),
            roster: Mutex::default(),
            relented: Notify::new(),
            copies: Mutex::default(),
            stall: Mutex::default(),
            is_starved: false.into(),
        });
        link.set_limit(bytes_s);
        link
    }

    /// Copies that are under way keep to it too, but get no faster than they were planned to be.
    pub fn set_limit(&self, bytes_s: Option<u64>) {
        let mut limit = self.limit.lock();
        if limit.as_ref().map(|(old, _)| *old) != bytes_s {
            *limit = bytes_s.map(|rate| (rate, Crowding::new(rate)));
            self.change_sending(|sending| sending.limit = bytes_s);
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

    /// One schedule for all copies to a host, if the path there allows less than this link.
    fn path_to(&self, host: &str, bytes_s: Option<u64>) -> Option<Arc<Pacer>> {
        let rate = bytes_s.filter(|rate| self.bytes_s().is_none_or(|own| *rate < own))?;
        let mut paths = self.paths.lock();
        paths.retain(|_, path| path.strong_count() > 0);
        let path = paths.get(host).and_then(Weak::upgrade);
        let path = path.unwrap_or_else(|| Pacer::new(Schedule::outgoing, self.origin).into());
        path.set_limit(Some(rate));
        paths.insert(host.into(), Arc::downgrade(&path));
        Some(path)
    }

    /// At which a copy may send now, if there is any rate to keep.
    pub(crate) fn rate(&self, urgency: Urgency) -> Option<u64> {
        self.sending.lock().rate(urgency)
    }

    pub(crate) fn is_clear(&self) -> bool {
        self.sending.lock().governor.is_clear(self.now())
    }

    pub(crate) fn note_stall(&self, length: Duration) {
        *self.stall.lock() = (length, self.now() + STALL_MEMORY);
    }

    /// For how long this host's streams may not run, judging by the last seconds.
    pub(crate) fn likely_stall(&self) -> Option<Duration> {
        let (length, until) = *self.stall.lock();
        (self.now() < until).then_some(length)
    }

    /// Call it when a copy's need has changed, or a copy has left.
    pub(crate) fn review_needs(&self) {
        let needed = self.roster.lock().most_needed();
        self.change_sending(|sending| sending.needed = needed);
    }

    pub(crate) fn note_path(&self, reading: Reading) {
        self.change_sending(|Sending { governor, .. }| {
            let was_contested = governor.is_contested();
            governor.note(reading, self.now());
            if governor.is_contested() && !was_contested {
                tracing::info!(
                    "the path's queue is not of this host's making, so copies stop yielding"
                );
            }
        });
    }

    fn change_sending(&self, change: impl FnOnce(&mut Sending)) {
        let mut sending = self.sending.lock();
        let before = sending.rate(Urgency::Bulk);
        change(&mut sending);
        if sending.rate(Urgency::Bulk) != before {
            tracing::trace!(governor = ?sending.governor, "the link's rate changes");
            self.outgoing.set_limit(sending.rate(Urgency::Bulk));
        }
    }

    pub(crate) fn layout(&self, bytes_s: Option<u64>, round_trip: Duration, pages: u32) -> Layout {
        Layout::at_distance(bytes_s, round_trip, pages, self.cores)
    }

    /// Those that nobody but this daemon uses. In a simulation, all are.
    pub(crate) fn spare_cores(&self, round: Round) -> f64 {
        match round {
            _ if !self.has_threads() => self.cores as f64,
            // It does not wait for the kernel's figures.
            Round::FinalPause { .. } => self.spare_cores.lock().latest(),
            _ => self.spare_cores.lock().get(),
        }
    }

    /// On a full core even a slow stream takes much of the daemon's share, and delays final pauses.
    pub fn note_starvation(&self, is_starved: bool) {
        self.is_starved.store(is_starved, Relaxed);
    }

    pub(crate) fn streams_have_threads(&self) -> bool {
        let is_fast = self.bytes_s().is_none_or(|rate| rate >= WORTH_A_THREAD_BYTES_S);
        self.has_threads() && (is_fast || self.is_starved.load(Relaxed))
    }

    /// A simulation has none.
    pub(crate) fn has_threads(&self) -> bool {
        self.timer == Timer::Precise
    }

    pub(crate) fn alarm(&self) -> Alarm {
        Alarm::new(self.timer)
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

    /// Counts what answers a turn of `copy`: TCP's acknowledgements. Returns whether another copy
    /// had the turn before.
    pub(crate) fn note_turn(&self, copy: u128, packets: Packets, bytes: usize) -> bool {
        // No host has the empty name. These bytes crowd a sender like any others.
        self.hear_from("");
        self.incoming.charge(packets.backward(bytes));
        std::mem::replace(&mut self.sending.lock().last, copy) != copy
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
