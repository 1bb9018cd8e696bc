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

/// A source's link sets its pace if it has sent about what that carries, within this factor.
const AT_LINK_RATE: f64 = 2.0;

/// The lower goes first: by its copies, and then by when its link runs dry, in microseconds.
pub type Rank = (u32, i64);

pub struct Precedence {
    born: Instant,
    sources: BTreeMap<String, Sending>,
}

struct Sending {
    /// When it was first seen with a copy, and how long it had left to send then.
    began: (Instant, f64),
    copies: u32,
    /// When their number last fell.
    eased: Option<Instant>,
}

impl Default for Precedence {
    fn default() -> Self {
        Self { born: Instant::now(), sources: BTreeMap::new() }
    }
}

impl Precedence {
    /// Call it at each news of the source. Unless its link sets its pace, the end of a copy cannot be
    /// foreseen, and a second may send more. It then goes only by what it has left.
    pub fn rank(&mut self, view: &View, source: &HostEntry, now: Instant) -> Rank {
        let rate = source.link_bytes_s().unwrap_or(ASSUMED_BYTES_S).max(1) as f64;
        let left_s = (source.used_bytes + source.used_disk_bytes()) as f64 / rate;
        let new = Sending { began: (now, left_s), copies: 0, eased: None };
        let old = self.sources.remove(&source.name);
        let has_begun = old.is_some() || source.outbound > 0;
        let Sending { began, copies, eased } = old.unwrap_or(new);
        let eased = if source.outbound < copies { Some(now) } else { eased };
        if has_begun && source.drain().is_some() && !source.guests.is_empty() {
            let sending = Sending { began, copies: source.outbound, eased };
            self.sources.insert(source.name.clone(), sending);
        }
        let (sent_s, took_s) = (began.1 - left_s, (now - began.0).as_secs_f64());
        let is_at_link_rate = sent_s < took_s * AT_LINK_RATE && took_s < sent_s * AT_LINK_RATE;
        let mut copies = view
            .attempts_of(source)
            .filter(|it| it.decision.is_in_flight() && it.ticket().from == source.name);
        let only_copy = copies.next().filter(|_| source.outbound == 1 && is_at_link_rate);
        let dry_at_s = only_copy.map_or(0.0, |copy| {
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
