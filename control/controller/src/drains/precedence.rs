//! Which source gets the next seat, when those are too few. See `journal/scarce-seats.md`.

use std::collections::BTreeMap;
use std::time::Duration;

use stillpoint_planning::links::ASSUMED_BYTES_S;
use stillpoint_state::view::{HostEntry, View};
use tokio::time::Instant;

/// A link that is busy for longer than this can wait.
const HORIZON_S: f64 = 2.0;

/// A source goes a second earlier for each five that it has left to send. It would otherwise end the
/// drain alone.
const WEIGHT_OF_THE_REST: f64 = 0.2;

/// The lower goes first: by its copies, and then by when its link runs dry, in microseconds.
pub type Rank = (u32, i64);

pub struct Precedence {
    born: Instant,
    /// For each source that is sending: its copies, and when their number last fell.
    sources: BTreeMap<String, (u32, Option<Instant>)>,
}

impl Default for Precedence {
    fn default() -> Self {
        Self { born: Instant::now(), sources: BTreeMap::new() }
    }
}

impl Precedence {
    /// Call it at each news of the source.
    pub fn rank(&mut self, view: &View, source: &HostEntry, now: Instant) -> Rank {
        let (before, eased) = self.sources.remove(&source.name).unwrap_or_default();
        let eased = if source.outbound < before { Some(now) } else { eased };
        if source.outbound > 0 {
            self.sources.insert(source.name.clone(), (source.outbound, eased));
        }
        let rate = source.link_bytes_s().unwrap_or(ASSUMED_BYTES_S).max(1) as f64;
        let left_s = (source.used_bytes + source.used_disk_bytes()) as f64 / rate;
        let mut copies = view
            .attempts_of(source)
            .filter(|it| it.decision.is_in_flight() && it.ticket().from == source.name);
        let dry_at_s = copies.next().filter(|_| source.outbound == 1).map_or(0.0, |copy| {
            let guest = view.guests.get(&copy.attempt.guest.id);
            let copy_s = guest.map_or(0, |it| view.bytes_to_expect(it)) as f64 / rate;
            let alone_since = eased.map_or(copy.since, |at| at.max(copy.since));
            let has_shared = copy.terms.as_ref().is_some_and(|it| it.shares_link);
            let shared = if has_shared { alone_since - copy.since } else { Duration::ZERO };
            let done = shared / 2 + (now - alone_since);
            (now - self.born).as_secs_f64() + HORIZON_S.min(copy_s - done.as_secs_f64())
        });
        (source.outbound, ((dry_at_s - WEIGHT_OF_THE_REST * left_s) * 1e6) as i64)
    }
}
