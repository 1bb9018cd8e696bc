//! The destinations that each source has failed to reach, so that its other guests need not try them.

use std::collections::BTreeMap;

use stillpoint_handoff::Verdict;
use stillpoint_ledger::Revision;
use stillpoint_state::records::{AttemptRecord, DrainId};
use stillpoint_state::view::{HostEntry, Stored, View};
use tokio::time::Instant;

#[derive(Default)]
pub struct CutPaths(BTreeMap<String, Cuts>);

struct Cuts {
    /// A new drain, or a restart of the source, is a fresh start.
    occasion: (DrainId, Option<u64>),
    /// When each was found.
    destinations: BTreeMap<String, (Instant, Revision)>,
}

/// What an aborted try says of its path.
#[derive(PartialEq)]
pub enum Finding {
    New,
    /// It had been recorded before the cut was found.
    Same,
    /// The source had no better place for it.
    Old,
}

impl CutPaths {
    /// An attempt may be noted twice. None if no lost link has ended it.
    pub fn note_end(
        &mut self,
        view: &View,
        record: &Stored<AttemptRecord>,
        now: Instant,
    ) -> Option<Finding> {
        let ticket = record.ticket();
        if record.decision.verdict()? != Verdict::Aborted {
            self.0.get_mut(&ticket.from)?.destinations.remove(&ticket.to);
            return None;
        }
        let has_lost_link = record.progress.as_ref()?.link_retries > 0;
        if !has_lost_link || record.blame.is_some() || record.decision.is_orphan(view.incarnation) {
            return None;
        }
        let occasion = (record.drain()?, view.hosts.get(&ticket.from)?.boot());
        let old = self.0.remove(&ticket.from).filter(|old| old.occasion == occasion);
        let mut destinations = old.map(|old| old.destinations).unwrap_or_default();
        let finding = match destinations.get(&ticket.to) {
            None => Finding::New,
            Some((found, _)) if record.since < *found => Finding::Same,
            Some(_) => Finding::Old,
        };
        if finding == Finding::Old {
            // Each of the others gets another turn.
            destinations.clear();
        }
        destinations.entry(ticket.to.clone()).or_insert((now, view.revision));
        self.0.insert(ticket.from.clone(), Cuts { occasion, destinations });
        Some(finding)
    }

    /// A rollout's host keeps them while it waits for another turn.
    fn of(&self, source: &HostEntry) -> Option<&Cuts> {
        self.0.get(&source.name).filter(|Cuts { occasion: (drain, boot), .. }| {
            source.drain().is_none_or(|it| it == *drain) && source.boot() == *boot
        })
    }

    pub fn from(&self, source: &HostEntry) -> impl Iterator<Item = &String> {
        self.of(source).into_iter().flat_map(|cuts| cuts.destinations.keys())
    }

    pub fn found_at(&self, source: &HostEntry, to: &str) -> Option<Revision> {
        self.of(source)?.destinations.get(to).map(|(_, revision)| *revision)
    }

    pub fn forget_the_past(&mut self, view: &View) {
        self.0.retain(|_, it| view.drains.get(&it.occasion.0).is_some_and(|it| it.ended.is_none()));
    }
}
