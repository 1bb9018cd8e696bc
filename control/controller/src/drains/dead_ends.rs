//! Finds the sources from which no try gets through, however many guests take turns at failing.

use std::collections::BTreeMap;
use std::time::Duration;

use stillpoint_handoff::{AttemptId, Verdict};
use stillpoint_state::records::{AttemptRecord, DrainId};
use stillpoint_state::view::{HostEntry, Stored, View};
use tokio::time::Instant;

use super::cut_paths::{CutPaths, Finding};

/// So many tries in a row must fail, for longer than a host takes to restart or to be found silent.
const FAILURES: usize = 10;
const SPAN: Duration = Duration::from_secs(6);

/// Between its tries, since only a host that sends nothing can give its turn back.
const REST: Duration = Duration::from_secs(1);

/// Older failures block nothing until there is a new try.
const FRESH: Duration = Duration::from_secs(10);

#[derive(Default)]
pub struct DeadEnds {
    streaks: BTreeMap<String, Streak>,
    pub cuts: CutPaths,
}

/// A source's tries that a host or a link has ended, since the last that got through.
pub struct Streak {
    /// A new drain, or a restart of the source, is a fresh start.
    occasion: (DrainId, Option<u64>),
    /// The latest.
    tries: Vec<AttemptId>,
    /// How many cut paths they have found, unless one has failed otherwise or on a known one.
    searched: Option<usize>,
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
    pub fn note_end(
        &mut self,
        view: &View,
        record: &Stored<AttemptRecord>,
        now: Instant,
    ) -> Option<()> {
        let finding = self.cuts.note_end(view, record, now);
        let (ticket, progress) = (record.ticket(), record.progress.as_ref());
        let is_aborted = record.decision.verdict()? == Verdict::Aborted;
        let is_of_path = record.blame.is_some() || progress.is_some_and(|it| it.link_retries > 0);
        if !is_aborted || !is_of_path && progress.is_some_and(|it| it.sent_bytes > 0) {
            self.streaks.remove(&ticket.from);
        } else if is_of_path && !record.decision.is_orphan(view.incarnation) {
            let occasion = (record.drain()?, view.hosts.get(&ticket.from)?.boot());
            let old = self.streaks.remove(&ticket.from).filter(|old| old.occasion == occasion);
            let (mut tries, searched, began) =
                old.map_or((Vec::new(), Some(0), now), |old| (old.tries, old.searched, old.began));
            let searched = searched.and_then(|count| match finding? {
                Finding::New => Some(count + 1),
                Finding::Same => Some(count),
                Finding::Old => None,
            });
            tries.retain(|it| *it != ticket.attempt);
            tries.insert(0, ticket.attempt);
            tries.truncate(FAILURES);
            let streak = Streak {
                occasion,
                tries,
                searched,
                began,
                ended: now,
                lasted: record.elapsed.unwrap_or_default(),
                reason: record.reason.clone().unwrap_or_else(|| "a host ended it".into()),
            };
            self.streaks.insert(ticket.from.clone(), streak);
        }
        Some(())
    }

    fn streak(&self, source: &HostEntry) -> Option<&Streak> {
        let occasion = source.drain().map(|drain| (drain, source.boot()));
        self.streaks.get(&source.name).filter(|it| Some(it.occasion) == occasion)
    }

    pub fn of(&self, source: &HostEntry) -> Option<&Streak> {
        self.streak(source).filter(|it| {
            it.tries.len() == FAILURES
                && it.searched.is_none_or(|paths| paths >= FAILURES)
                && it.ended >= it.began + SPAN
        })
    }

    /// Whether it is looking for a path that is not cut. A queue would only fail on the same one.
    pub fn is_searching(&self, source: &HostEntry) -> bool {
        self.streak(source).is_some_and(|it| it.searched.is_some())
    }

    pub fn forget_the_past(&mut self, view: &View) {
        self.cuts.forget_the_past(view);
        self.streaks
            .retain(|_, it| view.drains.get(&it.occasion.0).is_some_and(|it| it.ended.is_none()));
    }
}
