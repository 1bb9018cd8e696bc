//! Reads the copies of a guest's stops for its recovery.

use std::collections::{BTreeMap, BTreeSet};

use stillpoint_protocol::{KeptStops, RescueReport, StopsCopy, most_of};
use stillpoint_runstate::Stops;
use stillpoint_state::view::View;

/// What the hosts that have answered keep of one guest's stops.
pub(super) struct Copies<'a>(pub BTreeMap<&'a str, &'a KeptStops>);

impl Copies<'_> {
    pub fn newest(&self) -> Option<&StopsCopy> {
        self.0.values().map(|kept| &kept.copy).max_by_key(|copy| copy.version())
    }

    /// The hosts that can vouch for the newest copy.
    pub fn keepers(&self) -> BTreeSet<String> {
        self.newest().map(|copy| copy.kept_by.iter().cloned().collect()).unwrap_or_default()
    }

    /// Whether a later durable stop would have reached one of these hosts. One disk may be old.
    fn vouch_for(&self, newest: &StopsCopy) -> bool {
        // A host that doubts its copy has lost the later ones, which might have belied an old disk.
        let doubts = |it: &StopsCopy| it.stops.is_in_doubt && it.generation == newest.generation;
        let is_doubted = self.0.values().any(|it| doubts(&it.copy));
        // Another host's copy of an earlier generation may have been sent after a later one was lost.
        let vote = |host: &String| {
            let kept = self.0.get(host.as_str()).filter(|it| it.is_fresh || !is_doubted)?;
            (kept.copy.generation == newest.generation || kept.copy.host == *host).then_some(kept)
        };
        let votes = Vec::from_iter(newest.kept_by.iter().filter_map(vote));
        let hosts = newest.kept_by.len();
        let needed = hosts + 1 - most_of(hosts) + usize::from(votes.iter().any(|it| !it.is_fresh));
        votes.len() >= needed.min(hosts)
    }

    /// Of a guest that is known to have reached this generation.
    pub fn last_stops(&self, view: &View, generation: u64) -> Stops {
        let Some(newest) = self.newest() else {
            return Stops { is_in_doubt: true, ..Stops::default() };
        };
        let is_last = newest.generation >= generation
            && self.vouch_for(newest)
            && !view.ignores_stops(&newest.host);
        Stops { is_in_doubt: !is_last, ..newest.stops.clone() }
    }

    /// None if the copy that `keeper` has saved has them all. `other` is the other host of its move.
    pub fn stops_since(
        &self,
        view: &View,
        saved: &RescueReport,
        keeper: &str,
        other: &str,
    ) -> Option<Stops> {
        let mut stops = self.last_stops_beside(view, saved, keeper, other);
        if stops.epoch <= saved.epoch {
            stops = Stops { is_in_doubt: stops.is_in_doubt, ..Stops::default() };
        }
        (stops != Stops::default()).then_some(stops)
    }

    /// All those of a guest of which `keeper` has saved a copy.
    pub fn last_stops_beside(
        &self,
        view: &View,
        saved: &RescueReport,
        keeper: &str,
        other: &str,
    ) -> Stops {
        let mut stops = self.last_stops(view, saved.generation);
        // A destination calls no stop durable before its source has a copy.
        let is_the_sources =
            |it: &StopsCopy| it.host == keeper && it.generation == saved.generation;
        if self.newest().is_some_and(is_the_sources)
            && self.0.get(keeper).is_some_and(|it| !it.copy.stops.is_in_doubt)
        {
            stops.is_in_doubt = false;
        }
        stops.is_in_doubt |= view.ignores_stops(other);
        stops
    }
}
