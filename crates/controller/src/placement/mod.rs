//! Chooses destinations. Everything here is a function of the view.
//!
//! While there is plenty of room, what matters is that no two sources share an inbound link, and a
//! [`Wish`] finds such a host without looking at the others. When room is scarce, small guests must
//! not take the last holes that large ones fit, and [`packing`] plans them all together.

pub mod packing;
mod selector;

pub use selector::Selector;
use stillpoint_api::{Code, HostState, Problem, Result, Size};

use crate::view::{HostEntry, Shelf, View};

/// Of this many hosts that would do, the one with the most room is taken.
const SAMPLES: usize = 4;

/// The same, in a list of hosts, which is not ordered by how busy they are.
const LIST_SAMPLES: usize = 32;

/// How many idle hosts a controller looks through for its own.
const HOME_SEARCH: usize = 64;

pub enum Place<'v> {
    At(&'v HostEntry),
    /// A host has room, and will be able to take the guest shortly.
    Busy,
    NoRoom,
}

type Test<'a> = &'a dyn Fn(&str) -> bool;

/// What a guest's next host must be like.
#[derive(Clone, Copy)]
pub struct Wish<'a> {
    bytes: u64,
    dice: u64,
    source: Option<&'a HostEntry>,
    max_inbound: u32,
    preferred: &'a [String],
    avoid: Option<&'a Selector>,
    /// Hosts to take only if no other has room.
    is_shunned: Test<'a>,
    /// Hosts whose load is being changed now.
    is_claimed: Test<'a>,
    /// Hosts that other controllers take only when they have no idle one of their own.
    is_ours: Test<'a>,
}

impl<'a> Wish<'a> {
    pub fn new(bytes: u64, dice: u64) -> Self {
        let none = &|_: &str| false;
        Self {
            bytes,
            dice,
            source: None,
            max_inbound: u32::MAX,
            preferred: &[],
            avoid: None,
            is_shunned: none,
            is_claimed: none,
            is_ours: none,
        }
    }

    pub fn leaving(self, source: &'a HostEntry, max_inbound: u32) -> Self {
        Self { source: Some(source), max_inbound, ..self }
    }

    pub fn choosing(self, preferred: &'a [String], avoid: &'a Selector) -> Self {
        Self { preferred, avoid: Some(avoid), ..self }
    }

    pub fn shunning(self, is_shunned: Test<'a>) -> Self {
        Self { is_shunned, ..self }
    }

    pub fn beside(self, is_claimed: Test<'a>) -> Self {
        Self { is_claimed, ..self }
    }

    pub fn at_home(self, is_ours: Test<'a>) -> Self {
        Self { is_ours, ..self }
    }

    pub fn place<'v>(&self, view: &'v View) -> Place<'v> {
        match self.place_unshunned(view) {
            Place::NoRoom => self.shunning(&|_| false).place_unshunned(view),
            place => place,
        }
    }

    /// Among `names` alone, which are sorted.
    pub fn place_among<'v>(&self, view: &'v View, names: &[String]) -> Place<'v> {
        let fed = self.fed_alone(view).filter(|host| names.binary_search(&host.name).is_ok());
        if let Place::At(host) = self.best_of(fed, 1) {
            return Place::At(host);
        }
        let (before, after) = names.split_at(self.dice as usize % names.len().max(1));
        self.best_of(
            after.iter().chain(before).filter_map(|name| view.hosts.get(name)),
            LIST_SAMPLES,
        )
    }

    fn place_unshunned<'v>(&self, view: &'v View) -> Place<'v> {
        match (self.place_among(view, self.preferred), self.best_of(self.fed_alone(view), 1)) {
            (Place::NoRoom, Place::At(host)) => Place::At(host),
            (Place::NoRoom, _) => match self.best_of(self.idle_at_home(view), SAMPLES) {
                Place::At(host) => Place::At(host),
                _ => self.best_of(self.openings(view), SAMPLES),
            },
            (first_choice, _) => first_choice,
        }
    }

    /// The hosts that only this source is sending to. Its attempts take turns at its own link, so
    /// they can share one destination, which leaves the other links to the other sources.
    fn fed_alone<'v>(&self, view: &'v View) -> impl Iterator<Item = &'v HostEntry> {
        self.source.into_iter().flat_map(move |source| {
            let attempts = source.attempts.iter().map(|id| &view.attempts[id]);
            let fed = attempts.filter(|record| record.is_undecided());
            fed.map(|record| &view.hosts[&record.ticket().to])
                .filter(move |host| has_to_itself(view, source, host))
        })
    }

    /// Idle links are few in a busy drain, and a controller whose view lags would lose every race
    /// for one. So each begins with its own.
    fn idle_at_home<'v>(&self, view: &'v View) -> impl Iterator<Item = &'v HostEntry> {
        let mut idle =
            self.openings(view).take(HOME_SEARCH).take_while(|host| host.inbound == 0).peekable();
        let ample = idle.peek().map_or(0, |emptiest| emptiest.free_bytes() / 2);
        idle.filter(move |host| host.free_bytes() >= ample && (self.is_ours)(&host.name))
    }

    /// The hosts that may have room, idlest and emptiest first. Each shelf is entered at a random
    /// place, so that controllers which choose at the same moment do not choose the same host.
    fn openings<'v>(&self, view: &'v View) -> impl Iterator<Item = &'v HostEntry> {
        let (fullest, dice) = (self.bytes.leading_zeros(), self.dice);
        let at = |shelf, place| (shelf, place, String::new());
        let above = |shelf: Shelf| Shelf { fullness: shelf.fullness + 1, ..shelf };
        let first = view.openings.first().map(|(shelf, ..)| *shelf);
        std::iter::successors(first, move |shelf| {
            Some(view.openings.range(at(above(*shelf), 0)..).next()?.0)
        })
        .filter(move |shelf| shelf.fullness <= fullest)
        .flat_map(move |shelf| {
            let later = view.openings.range(at(shelf, dice)..at(above(shelf), 0));
            later.chain(view.openings.range(at(shelf, 0)..at(shelf, dice)))
        })
        .map(|(.., name)| &view.hosts[name])
    }

    fn best_of<'v>(&self, hosts: impl Iterator<Item = &'v HostEntry>, samples: usize) -> Place<'v> {
        let mut with_room = hosts.filter(|host| self.suits(host)).peekable();
        if with_room.peek().is_none() {
            return Place::NoRoom;
        }
        let sampled = with_room.filter(|host| !(self.is_claimed)(&host.name)).take(samples);
        let best = sampled.min_by_key(|host| (host.inbound, std::cmp::Reverse(host.free_bytes())));
        best.filter(|host| host.inbound < self.max_inbound).map_or(Place::Busy, Place::At)
    }

    fn suits(&self, host: &HostEntry) -> bool {
        host.takes_guests()
            && host.free_bytes() >= self.bytes
            && self.source.is_none_or(|source| source.name != host.name)
            && self.avoid.is_none_or(|avoid| !avoid.matches(host))
            && !(self.is_shunned)(&host.name)
    }
}

/// Whether no other source is sending to `host`.
pub fn has_to_itself(view: &View, source: &HostEntry, host: &HostEntry) -> bool {
    let own = view.attempts_of(source).filter(|r| r.is_undecided() && r.ticket().to == host.name);
    own.count() == host.inbound as usize
}

/// Says why a host that the caller named cannot take `bytes`.
pub fn check_takes(host: &HostEntry, bytes: u64) -> Result<&HostEntry> {
    let name = &host.name;
    let problems: Vec<_> = host.problems().map(|problem| problem.detail).collect();
    let detail = match host.state() {
        HostState::Retired => format!("{name} has been retired"),
        _ if host.is_cordoned() => format!("{name} is cordoned"),
        _ if !host.is_usable() => return Err(Problem::unsent(format!("{name} is silent"))),
        _ if !problems.is_empty() => format!("{name} takes no guests: {}", problems.join("; ")),
        _ if host.free_bytes() < bytes => {
            format!(
                "{name} has {} free, and the guest needs {}",
                Size(host.free_bytes()),
                Size(bytes)
            )
        }
        _ => return Ok(host),
    };
    Err(Problem::new(Code::NoCapacity, detail))
}
