//! The copies that have lately ended, as far as they explain another copy's rate.

use std::collections::BTreeMap;

use stillpoint_handoff::Side;
use stillpoint_state::records::AttemptRecord;
use stillpoint_state::view::View;
use tokio::time::Instant;

const SOURCES_KEPT: usize = 8;

#[derive(Default)]
pub struct Arrivals {
    /// For each destination, when its latest sources last sent to it, newest first.
    sources: BTreeMap<String, Vec<(String, Instant)>>,
    /// When a copy that went well last reached each destination, and crossed each uplink.
    good: BTreeMap<String, Instant>,
    good_crossings: BTreeMap<(String, Side), Instant>,
}

impl Arrivals {
    pub fn note(&mut self, view: &View, record: &AttemptRecord, went_well: bool, now: Instant) {
        let ticket = record.ticket();
        let sources = self.sources.entry(ticket.to.clone()).or_default();
        sources.retain(|(name, _)| *name != ticket.from);
        sources.insert(0, (ticket.from.clone(), now));
        sources.truncate(SOURCES_KEPT);
        if went_well {
            self.good.insert(ticket.to.clone(), now);
            for (rack, side) in view.racks_between(&ticket.from, &ticket.to) {
                self.good_crossings.insert((rack.to_owned(), side), now);
            }
        }
    }

    pub fn sources_since(&self, to: &str, since: Instant) -> impl Iterator<Item = &String> {
        let sources = self.sources.get(to).into_iter().flatten();
        sources.filter(move |(_, at)| *at > since).map(|(name, _)| name)
    }

    pub fn went_well_since(&self, to: &str, since: Instant) -> bool {
        self.good.get(to).is_some_and(|at| *at > since)
    }

    pub fn crossed_well_since(&self, rack: &str, side: Side, since: Instant) -> bool {
        self.good_crossings.get(&(rack.to_owned(), side)).is_some_and(|at| *at > since)
    }

    pub fn retain(&mut self, is_recent: impl Fn(Instant) -> bool) {
        self.sources.retain(|_, sources| is_recent(sources[0].1));
        self.good.retain(|_, at| is_recent(*at));
        self.good_crossings.retain(|_, at| is_recent(*at));
    }
}
