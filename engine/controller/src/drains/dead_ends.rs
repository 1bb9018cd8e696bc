//! Finds the sources from which no try gets through, however many guests take turns at failing.

use std::collections::BTreeMap;
use std::time::Duration;

use stillpoint_handoff::{AttemptId, Verdict};
use tokio::time::Instant;

use crate::records::{AttemptRecord, DrainId};
use crate::view::{HostEntry, View};

/// So many tries in a row must fail, for longer than a host takes to restart or to be found silent.
const FAILURES: usize = 10;
const SPAN: Duration = Duration::from_secs(6);

/// Between its tries, since only a host that sends nothing can give its turn back.
const REST: Duration = Duration::from_secs(1);

/// Older failures block nothing until there is a new try.
const FRESH: Duration = Duration::from_secs(10);

#[derive(Default)]
pub struct DeadEnds(BTreeMap<String, Streak>);

/// A source's tries that a host or a link has ended, since the last that got through.
pub struct Streak {
    /// A new drain, or a restart of the source, is a fresh start.
    occasion: (DrainId, Option<u64>),
    /// The latest.
    tries: Vec<AttemptId>,
    began: Instant,
    ended: Instant,
    lasted: Duration,
    reason: String,
}

impl Streak {
    /// From when this try is taken for progress.
    pub fn goes_well_at(&self, since: Instant) -> Instant {
        since + REST.max(self.lasted * 2)
    }

    pub fn rests_until(&self, now: Instant) -> Option<Instant> {
        Some(self.ended + REST).filter(|until| *until > now)
    }

    pub fn blocker(&self, is_trying: bool, now: Instant) -> Option<String> {
        (is_trying || now < self.ended + FRESH).then(|| {
            format!(
                "its host's last {FAILURES} attempts have failed; the last because {}",
                self.reason
            )
        })
    }
}

impl DeadEnds {
    /// An attempt may be noted twice, since its figures may come after its verdict.
    pub fn note_end(&mut self, view: &View, record: &AttemptRecord, now: Instant) -> Option<()> {
        let (ticket, progress) = (record.ticket(), record.progress.as_ref());
        let is_aborted = record.decision.verdict()? == Verdict::Aborted;
        let is_of_path = record.blame.is_some() || progress.is_some_and(|it| it.link_retries > 0);
        if !is_aborted || !is_of_path && progress.is_some_and(|it| it.sent_bytes > 0) {
            self.0.remove(&ticket.from);
        } else if is_of_path && !record.decision.is_orphan(view.incarnation) {
            let occasion = (record.drain()?, view.hosts.get(&ticket.from)?.boot());
            let old = self.0.remove(&ticket.from).filter(|old| old.occasion == occasion);
            let (mut tries, began) = old.map_or((Vec::new(), now), |old| (old.tries, old.began));
            tries.retain(|it| *it != ticket.attempt);
            tries.insert(0, ticket.attempt);
            tries.truncate(FAILURES);
            let streak = Streak {
                occasion,
                tries,
                began,
                ended: now,
                lasted: record.elapsed.unwrap_or_default(),
                reason: record.reason.clone().unwrap_or_else(|| "a host ended it".into()),
            };
            self.0.insert(ticket.from.clone(), streak);
        }
        Some(())
    }

    pub fn of(&self, source: &HostEntry) -> Option<&Streak> {
        self.0.get(&source.name).filter(|it| {
            source.drain().map(|drain| (drain, source.boot())) == Some(it.occasion)
                && it.tries.len() == FAILURES
                && it.ended >= it.began + SPAN
        })
    }

    pub fn forget_the_past(&mut self, view: &View) {
        self.0.retain(|_, it| view.drains.get(&it.occasion.0).is_some_and(|it| it.ended.is_none()));
    }
}
