//! What a rebalance remembers between its plans. The next controller starts without it.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use stillpoint_handoff::GuestId;
use stillpoint_state::records::DrainId;
use stillpoint_state::view::{HostEntry, View};
use tokio::time::Instant;

use crate::drains::setbacks::Setbacks;

/// For a guest whose step is never begun, and for one that is tried.
const MOST_IDLE_PLANS: u32 = 3;
const MOST_PLANS: u32 = 20;

/// How long a host that has stopped answering is waited for, when nothing else is left to do.
const ABSENCE: Duration = Duration::from_secs(30);

#[derive(Default)]
pub struct Course {
    /// Each guest's generation when it was first planned, and the plans that it has been in.
    planned: BTreeMap<GuestId, (u64, u32)>,
    /// Its hosts that do not answer, and since when.
    absent: BTreeMap<String, Instant>,
}

impl Course {
    pub fn note_plan(&mut self, view: &View, guests: impl Iterator<Item = GuestId>) {
        for guest in guests.filter_map(|id| view.guests.get(&id)) {
            self.planned.entry(guest.facts.id).or_insert((guest.generation, 0)).1 += 1;
        }
    }

    pub fn note_hosts(&mut self, view: &View, id: DrainId) {
        let is_absent = |it: &HostEntry| !it.is_usable() && !it.is_cordoned() && !it.intent.retired;
        let hosts = view.drains.get(&id).into_iter().flat_map(|order| &order.hosts);
        let since = |name| self.absent.get(name).copied().unwrap_or_else(Instant::now);
        let absent = hosts.filter(|name| view.host_is(name, is_absent));
        self.absent = absent.map(|name| (name.clone(), since(name))).collect();
    }

    /// No guest is moved twice.
    pub fn moved(&self, view: &View) -> BTreeSet<GuestId> {
        let has_moved = |id, then| view.guests.get(id).is_none_or(|it| it.generation != then);
        self.planned.iter().filter(|(id, it)| has_moved(id, it.0)).map(|(id, _)| *id).collect()
    }

    /// The guests that are tried no more, and why.
    pub fn spent(&self, view: &View, setbacks: &Setbacks) -> BTreeMap<GuestId, String> {
        let reason = |id, plans| match setbacks.of(view, id) {
            Some(it) if plans >= MOST_PLANS || setbacks.is_hopeless(view, id) => {
                Some(it.reason.clone())
            }
            Some(setback) => setback.blocker(Instant::now()),
            None => (plans >= MOST_IDLE_PLANS).then(|| "its move could not be started".into()),
        };
        self.planned.iter().filter_map(|(id, it)| Some((*id, reason(*id, it.1)?))).collect()
    }

    /// The hosts that have stopped answering, and whether each is still waited for.
    pub fn absent(&self) -> impl Iterator<Item = (&String, bool)> {
        self.absent.iter().map(|(name, since)| (name, since.elapsed() < ABSENCE))
    }
}
