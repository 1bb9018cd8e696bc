//! What a rebalance remembers between its plans. The next controller starts without it.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use stillpoint_handoff::GuestId;
use stillpoint_state::drains::record::DrainRecord;
use stillpoint_state::view::View;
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
    /// The hosts that a plan has counted on, and when last.
    hosts: BTreeMap<String, Instant>,
}

impl Course {
    pub fn note_plan(
        &mut self,
        view: &View,
        order: &DrainRecord,
        guests: impl Iterator<Item = GuestId>,
    ) {
        for guest in guests.filter_map(|id| view.guests.get(&id)) {
            self.planned.entry(guest.facts.id).or_insert((guest.generation, 0)).1 += 1;
        }
        let open = order.hosts.iter().filter(|name| view.host_is(name, |it| it.takes_guests()));
        self.hosts.extend(open.map(|name| (name.clone(), Instant::now())));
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
    pub fn absent<'a>(&'a self, view: &'a View) -> impl Iterator<Item = (&'a String, bool)> {
        let is_absent = |name| {
            view.host_is(name, |it| !it.is_usable() && !it.is_cordoned() && !it.intent.retired)
        };
        let absent = self.hosts.iter().filter(move |(name, _)| is_absent(name));
        absent.map(|(name, seen)| (name, seen.elapsed() < ABSENCE))
    }
}
