//! Asks for the copies of a guest's stops outside a recovery, whose survey asks more hosts.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use futures_util::future::join_all;
use stillpoint_handoff::GuestId;
use stillpoint_protocol::{Traces, most_of};
use stillpoint_state::view::View;

use super::stops::Copies;
use crate::Controller;

/// A host and its neighbours.
const MOST_KEEPERS: usize = 5;

/// What each host that has answered keeps.
pub(super) struct Answers(BTreeMap<String, Traces>);

impl Answers {
    pub fn copies(&self) -> Copies<'_> {
        Copies(self.0.iter().filter_map(|(host, it)| Some((&**host, it.stops.as_ref()?))).collect())
    }

    /// Whether none of these hosts has a copy, nor could have one from so long ago.
    pub fn reach_back_less_than(&self, time: Duration) -> bool {
        self.0.values().all(|it| it.stops_kept_for.is_some_and(|kept_for| kept_for < time))
    }

    /// The hosts that may yet answer, if they are so many that they alone may know of something durable.
    pub fn awaited(&self, view: &View, host: &str) -> Option<BTreeSet<String>> {
        let copies = self.copies();
        if copies.0.contains_key(host) {
            return None;
        }
        let mut keepers = copies.keepers();
        if keepers.is_empty() {
            keepers
                .extend(view.neighbours(host).into_iter().map(|it| it.name).chain([host.into()]));
            keepers.extend(view.silent_neighbours(host).into_iter().map(|it| it.name.clone()));
        }
        let enough = most_of(keepers.len().min(MOST_KEEPERS));
        keepers.retain(|name| {
            !self.0.contains_key(name)
                && !view.ignores_stops(name)
                && view.host_is(name, |it| !it.intent.retired && !it.is_fenced())
        });
        (keepers.len() >= enough).then_some(keepers)
    }
}

impl Controller {
    /// Asks the guest's last `host`, its neighbours, and whoever else their copies name.
    pub(super) async fn ask_keepers(&self, id: GuestId, host: &str, budget: Duration) -> Answers {
        let ask = |name: String| async move {
            let peer = self.store.view().hosts.get(&name).filter(|it| it.is_up())?.peer()?;
            let traces = self.host_client(&peer, budget).traces(id, None, None).await.ok()?;
            (!traces.are_stops_unread).then_some((name, traces))
        };
        let neighbours = self.store.view().neighbours(host).into_iter().map(|it| it.name);
        let first = BTreeSet::from_iter(neighbours.chain([host.into()]));
        let answers = join_all(first.clone().into_iter().map(ask)).await;
        let mut answers = Answers(answers.into_iter().flatten().collect());
        let further = &answers.copies().keepers() - &first;
        answers.0.extend(join_all(further.into_iter().map(ask)).await.into_iter().flatten());
        answers
    }
}
