//! Finds the destinations that take copies far more slowly than they should.

use std::collections::BTreeMap;
use std::time::Duration;

use stillpoint_store::Revision;
use tokio::time::Instant;

use crate::records::AttemptRecord;
use crate::view::{HostEntry, Stored, View};

/// A shorter copy says more of its handoff than of its path.
const SHORTEST: Duration = Duration::from_secs(1);

/// A copy is slow at under this share of what its path is known to carry.
const SLOW_SHARE: u64 = 4;

/// Links are often said to be faster than their hosts, so more than this must have been seen.
const BELIEVED_BYTES_S: u64 = 125_000_000;

/// Then the host gets another chance.
const REMEMBERED: Duration = Duration::from_secs(120);

#[derive(Default)]
pub struct Pace {
    /// When each source last finished a copy, and its best rate.
    sources: BTreeMap<String, (Instant, u64)>,
    slow: BTreeMap<String, Slow>,
}

struct Slow {
    bytes_s: u64,
    seen: Instant,
    /// When a second copy in a row was slow.
    confirmed: Option<Revision>,
}

impl Pace {
    /// Where it cannot tell, it takes the copy for faster than it was.
    pub fn note_commit(&mut self, view: &View, record: &Stored<AttemptRecord>, now: Instant) {
        let ticket = record.ticket();
        let (last, best) = self.sources.entry(ticket.from.clone()).or_insert((record.since, 0));
        let took = now - std::mem::replace(last, now).max(record.since);
        let Some((from, to)) = view.hosts.get(&ticket.from).zip(view.hosts.get(&ticket.to)) else {
            return;
        };
        let is_ahead =
            |other: &Stored<AttemptRecord>| other.is_undecided() && other.since < record.since;
        if record.inherited || view.attempts_of(from).any(is_ahead) {
            return;
        }
        let sent = record.progress.as_ref().map_or(0, |progress| progress.sent_bytes);
        let bytes = sent.max(record.attempt.guest.memory_bytes);
        let bytes_s = (bytes as f64 / took.as_secs_f64()) as u64;
        let expected =
            view.path_bytes_s(from, to).unwrap_or(u64::MAX).min(BELIEVED_BYTES_S.max(*best));
        if bytes_s >= expected / SLOW_SHARE {
            self.slow.remove(&to.name);
        } else if took >= SHORTEST {
            let earlier = self.slow.get(&to.name).filter(|slow| now < slow.seen + REMEMBERED);
            let confirmed = earlier.map(|slow| slow.confirmed.unwrap_or(view.revision));
            self.slow.insert(to.name.clone(), Slow { bytes_s, seen: now, confirmed });
        }
        if took >= SHORTEST {
            *best = bytes_s.max(*best);
        }
    }

    fn of(&self, host: &str, now: Instant) -> Option<(u64, Revision)> {
        let slow = self.slow.get(host).filter(|slow| now < slow.seen + REMEMBERED)?;
        Some((slow.bytes_s, slow.confirmed?))
    }

    /// As it was measured, if that is far below what it is said to be.
    pub fn link_bytes_s(&self, host: &HostEntry, now: Instant) -> Option<u64> {
        self.of(&host.name, now).map(|(bytes_s, _)| bytes_s).or(host.link_bytes_s())
    }

    pub fn slow_since(&self, host: &str, now: Instant) -> Option<Revision> {
        self.of(host, now).map(|(_, revision)| revision)
    }

    pub fn forget_the_past(&mut self, now: Instant) {
        self.sources.retain(|_, (last, _)| now < *last + REMEMBERED);
        self.slow.retain(|_, slow| now < slow.seen + REMEMBERED);
    }
}
