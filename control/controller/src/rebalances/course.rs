//! What a rebalance remembers between its plans. The next controller starts without it.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use stillpoint_handoff::GuestId;
use stillpoint_state::drains::losses::may_come_back;
use stillpoint_state::records::{DrainId, GuestRecord};
use stillpoint_state::view::{HostEntry, Stored, View};
use tokio::time::Instant;

use crate::drains::setbacks::Setbacks;

/// For a guest whose step is never begun, and for one that is tried.
const MOST_IDLE_PLANS: u32 = 3;
const MOST_PLANS: u32 = 20;

/// How long a silent host or a lost guest is waited for, when nothing else is left to do.
const ABSENCE: Duration = Duration::from_secs(30);

#[derive(Default)]
pub struct Course {
    /// Each guest's generation when it was first planned, and the plans that it has been in.
    planned: BTreeMap<GuestId, (u64, u32)>,
    /// What is said of its hosts that do not answer and of their lost guests, and since when.
    absent: BTreeMap<String, Instant>,
}

/// Whether a lost guest will, with nobody's help, take room on a host that is being evened out.
fn will_return(view: &View, guest: &Stored<GuestRecord>) -> bool {
    let is_tied = view.homes.get(&guest.facts.id).is_some_and(|home| home.is_only_place);
    let may_be_deleted = guest.maybe_deleted || guest.is_unreported;
    let restarts = !view.rules.of(guest.facts.id).restart.is_never() && !may_be_deleted;
    (!is_tied || view.host_is(&guest.host, HostEntry::takes_guests))
        && (restarts || !guest.recovering_on.is_empty() || may_come_back(view, guest))
}

impl Course {
    pub fn note_plan(&mut self, view: &View, guests: impl Iterator<Item = GuestId>) {
        for guest in guests.filter_map(|id| view.guests.get(&id)) {
            self.planned.entry(guest.facts.id).or_insert((guest.generation, 0)).1 += 1;
        }
    }

    pub fn note_absent(&mut self, view: &View, id: DrainId) {
        let is_silent =
            |it: &&HostEntry| !it.is_usable() && !it.is_cordoned() && !it.intent.retired;
        let names = view.drains.get(&id).into_iter().flat_map(|order| &order.hosts);
        let hosts = names.filter_map(|name| view.hosts.get(name));
        let lost = hosts.clone().flat_map(|host| &host.lost).map(|id| &view.guests[id]);
        let guests = lost.filter(|guest| will_return(view, guest));
        let absent = (hosts.filter(is_silent).map(|it| format!("{} does not answer", it.name)))
            .chain(guests.map(|it| format!("{} is lost, and has yet to come back", it.facts.name)));
        let since = |words: &String| self.absent.get(words).copied().unwrap_or_else(Instant::now);
        self.absent = absent.map(|words| (words.clone(), since(&words))).collect();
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

    /// What is said of each host or guest that is away, and whether it is still waited for.
    pub fn absent(&self) -> impl Iterator<Item = (&String, bool)> {
        self.absent.iter().map(|(words, since)| (words, since.elapsed() < ABSENCE))
    }
}
