//! When each source's link will have carried the copies that are recorded for it.
//!
//! A second seat is needed only while the next destination is prepared. So scarce seats go to the
//! links that are about to run dry, and a few are enough for all.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::time::Duration;

use stillpoint_planning::links::ASSUMED_BYTES_S;
use stillpoint_state::view::{HostEntry, View};
use tokio::time::Instant;

/// About what it takes from a free seat to the first page.
const LEAD: Duration = Duration::from_millis(250);

/// Copies of one size that share a link and begin together also end together, and leave it idle.
/// So the second begins this much later, or after this share of the first.
const STAGGER: Duration = Duration::from_millis(500);
const STAGGER_SHARE: u32 = 4;

const LONGEST_COPY: Duration = Duration::from_secs(24 * 3600);

/// The lowest gets the next seat.
pub type Rank = (u32, Option<Instant>, Reverse<u64>);

#[derive(Default)]
pub struct Horizons(BTreeMap<String, Horizon>);

struct Horizon {
    dry_at: Instant,
    shared_from: Instant,
}

/// If all of its memory crosses once.
pub fn copy_time(view: &View, bytes: u64, from: &HostEntry, to: &HostEntry) -> Duration {
    let rate = view.path_bytes_s(from, to).unwrap_or(ASSUMED_BYTES_S).max(1);
    Duration::from_secs_f64((bytes as f64 / rate as f64).min(LONGEST_COPY.as_secs_f64()))
}

impl Horizons {
    /// For an attempt that is being recorded.
    pub fn note_move(&mut self, source: &HostEntry, time: Duration, now: Instant) {
        match self.0.get_mut(&source.name).filter(|_| source.outbound > 0) {
            Some(horizon) => horizon.dry_at = horizon.dry_at.max(now) + time,
            None => {
                let shared_from = now + STAGGER.min(time / STAGGER_SHARE);
                self.0.insert(source.name.clone(), Horizon { dry_at: now + time, shared_from });
            }
        }
    }

    /// Call it at any news of the host. Copies may end sooner than their sizes say.
    pub fn note_source(&mut self, view: &View, source: &HostEntry, now: Instant) {
        let Some(horizon) = self.0.get_mut(&source.name) else { return };
        let sending = view.attempts_of(source).filter(|it| it.decision.is_in_flight());
        let times = sending.filter(|it| it.ticket().from == source.name).filter_map(|it| {
            let bytes = view.bytes_to_move(view.guests.get(&it.attempt.guest.id)?);
            Some(copy_time(view, bytes, source, view.hosts.get(&it.ticket().to)?))
        });
        match source.drain() {
            Some(_) if source.outbound == 0 && !source.guests.is_empty() => {}
            Some(_) if source.outbound > 0 => {
                horizon.dry_at = horizon.dry_at.min(now + times.sum())
            }
            _ => _ = self.0.remove(&source.name),
        }
    }

    /// Idle links first, then those that will be soonest, and then the source with the most left to
    /// send, which would otherwise end the drain alone.
    pub fn rank(&self, source: &HostEntry, now: Instant) -> Rank {
        let horizon = self.0.get(&source.name).filter(|_| source.outbound > 0);
        let busy_until = horizon.map(|it| it.dry_at).filter(|dry_at| *dry_at > now + LEAD);
        (source.outbound, busy_until, Reverse(source.used_bytes + source.used_disk_bytes()))
    }

    /// Until when a source's first copy has the link to itself.
    pub fn alone_until(&self, source: &HostEntry, now: Instant) -> Option<Instant> {
        let horizon = self.0.get(&source.name).filter(|_| source.outbound == 1)?;
        Some(horizon.shared_from).filter(|from| *from > now)
    }
}
