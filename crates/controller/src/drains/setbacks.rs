//! What recent aborts teach: when to try a guest again, and where not to send it.

use std::collections::BTreeMap;
use std::time::Duration;

use stillpoint_handoff::{GuestId, Side};
use tokio::time::Instant;

use crate::records::{AttemptRecord, DrainId};
use crate::view::View;

const FIRST_WAIT: Duration = Duration::from_millis(50);
const LONGEST_WAIT: Duration = Duration::from_secs(30);

/// A destination that was at fault is a last resort for this long.
const SHUN_FOR: Duration = Duration::from_secs(5);

/// A source that could not send is probably restarting, and would fail its other guests too.
const SOURCE_REST: Duration = Duration::from_millis(250);

/// A guest blocks its drain once it has failed this often, for longer than a host takes to restart
/// or to be found silent.
const BLOCKING_FAILURES: u32 = 3;
const BLOCKING_TIME: Duration = Duration::from_secs(6);

const REMEMBERED_DESTINATIONS: usize = 4;

pub struct Setback {
    /// A new drain, or a source that has restarted, gives the guest a fresh start.
    occasion: (Option<DrainId>, Option<u64>),
    failures: u32,
    since: Instant,
    pub retry_at: Instant,
    pub tried: Vec<String>,
    /// It may have failed for want of the whole link, so its next try has that.
    goes_alone: bool,
    reason: String,
}

impl Setback {
    pub fn blocker(&self, now: Instant) -> Option<String> {
        (self.failures >= BLOCKING_FAILURES && now >= self.since + BLOCKING_TIME).then(|| {
            format!("{} attempts have failed; the last because {}", self.failures, self.reason)
        })
    }
}

/// Only this controller's. One that takes over starts afresh, which costs a retry and no more.
#[derive(Default)]
pub struct Setbacks {
    guests: BTreeMap<GuestId, Setback>,
    /// Until when each host is left alone.
    resting: BTreeMap<String, Instant>,
}

fn occasion(view: &View, guest: GuestId) -> (Option<DrainId>, Option<u64>) {
    let host = view.guests.get(&guest).and_then(|guest| view.hosts.get(&guest.host));
    host.map_or((None, None), |host| (host.drain(), host.boot()))
}

impl Setbacks {
    pub fn note_abort(&mut self, view: &View, record: &AttemptRecord, now: Instant) {
        if let Some(side) = record.blame {
            let rest = if side == Side::Source { SOURCE_REST } else { SHUN_FOR };
            self.resting.insert(record.host(side).to_owned(), now + rest);
        }
        let id = record.attempt.guest.id;
        let occasion = occasion(view, id);
        if record.drain().is_none() || record.drain() != occasion.0 {
            return;
        }
        let old = self.guests.remove(&id).filter(|old| old.occasion == occasion);
        let (failures, since, mut tried) =
            old.map_or((1, now, Vec::new()), |old| (old.failures + 1, old.since, old.tried));
        tried.insert(0, record.ticket().to.clone());
        tried.truncate(REMEMBERED_DESTINATIONS);
        let wait = FIRST_WAIT.saturating_mul(2u32.saturating_pow(failures - 1)).min(LONGEST_WAIT);
        let times = record.elapsed.zip(record.terms.as_ref());
        let was_slow = times.is_some_and(|(elapsed, terms)| elapsed >= terms.deadline / 2);
        let goes_alone = record.blame.is_none() && (was_slow || failures > 1);
        let reason = record.reason.clone().unwrap_or_else(|| "a host ended it".into());
        self.guests.insert(
            id,
            Setback { occasion, failures, since, retry_at: now + wait, tried, goes_alone, reason },
        );
    }

    pub fn of(&self, view: &View, guest: GuestId) -> Option<&Setback> {
        self.guests.get(&guest).filter(|setback| setback.occasion == occasion(view, guest))
    }

    pub fn goes_alone(&self, view: &View, guest: GuestId) -> bool {
        self.of(view, guest).is_some_and(|setback| setback.goes_alone)
    }

    pub fn rests_until(&self, host: &str, now: Instant) -> Option<Instant> {
        self.resting.get(host).copied().filter(|until| *until > now)
    }

    pub fn forget_the_past(&mut self, view: &View, now: Instant) {
        self.guests.retain(|id, setback| setback.occasion == occasion(view, *id));
        self.resting.retain(|_, until| *until > now);
    }
}
