//! Chooses a host for one guest, as a function of the view. A [`Wish`] finds one with an idle link
//! and room to spare, without looking at the others. Drains plan whole hosts instead.

mod cards;
mod machines;
mod rules;
mod selector;

use stillpoint_api::{Code, HostState, Problem, Result};

pub use self::cards::{claim_addresses, claim_disks, claim_ports};
pub use self::machines::{Machine, complete};
pub use self::rules::{Demand, pinned};
pub use self::selector::Selector;
use crate::view::{HostEntry, Shelf, View};

/// Of this many hosts that would do, the one with the most room is taken.
const SAMPLES: usize = 4;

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
    demand: Option<&'a Demand<'a>>,
    dice: u64,
    source: Option<&'a HostEntry>,
    max_inbound: u32,
    /// Hosts to take only if no other has room.
    is_shunned: Test<'a>,
}

impl<'a> Wish<'a> {
    pub fn new(bytes: u64, dice: u64) -> Self {
        Self {
            bytes,
            demand: None,
            dice,
            source: None,
            max_inbound: u32::MAX,
            is_shunned: &|_| false,
        }
    }

    pub fn of(demand: &'a Demand<'a>, dice: u64) -> Self {
        Self { demand: Some(demand), ..Self::new(demand.bytes(), dice) }
    }

    pub fn leaving(self, source: &'a HostEntry, max_inbound: u32) -> Self {
        Self { source: Some(source), max_inbound, ..self }
    }

    pub fn shunning(self, is_shunned: Test<'a>) -> Self {
        Self { is_shunned, ..self }
    }

    pub fn place<'v>(&self, view: &'v View) -> Place<'v> {
        match self.place_unshunned(view) {
            Place::NoRoom => self.shunning(&|_| false).place_unshunned(view),
            place => place,
        }
    }

    pub fn place_among<'v>(&self, view: &'v View, names: &[String]) -> Place<'v> {
        self.best_of(names.iter().filter_map(|name| view.hosts.get(name)), SAMPLES)
    }

    fn place_unshunned<'v>(&self, view: &'v View) -> Place<'v> {
        // The index of openings counts the room that a lost guest keeps as taken.
        let home = self.demand.and_then(|it| view.hosts.get(&it.home?.host));
        let home = home.filter(|host| host.free_bytes() < self.bytes);
        match self.best_of(self.fed_alone(view).chain(home), 1) {
            Place::At(host) => Place::At(host),
            _ => self.best_of(self.openings(view), SAMPLES),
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
        let sampled = with_room.take(samples);
        let best = sampled.min_by_key(|host| (host.inbound, std::cmp::Reverse(host.free_bytes())));
        best.filter(|host| host.inbound < self.max_inbound).map_or(Place::Busy, Place::At)
    }

    fn suits(&self, host: &HostEntry) -> bool {
        host.takes_guests()
            && host.free_bytes() + self.demand.map_or(0, |_| host.kept_bytes) >= self.bytes
            && self.source.is_none_or(|source| source.name != host.name)
            && self.demand.is_none_or(|demand| demand.check(host).is_ok())
            && !(self.is_shunned)(&host.name)
    }
}

/// Whether no other source is sending to `host`.
fn has_to_itself(view: &View, source: &HostEntry, host: &HostEntry) -> bool {
    let own = view.attempts_of(source).filter(|r| r.is_undecided() && r.ticket().to == host.name);
    own.count() == host.inbound as usize
}

/// Says why a host that the caller named cannot take the guest.
pub fn check_takes<'h>(host: &'h HostEntry, demand: &Demand) -> Result<&'h HostEntry> {
    check_host(host, demand, demand.is_tied_to(host))
}

/// The same for a VM that libvirt runs there. Only a cordon that may have led to a reboot bars it.
pub fn check_takes_over<'h>(host: &'h HostEntry, demand: &Demand) -> Result<&'h HostEntry> {
    check_host(host, demand, !host.intent.was_cleared())
}

fn check_host<'h>(host: &'h HostEntry, demand: &Demand, is_tied: bool) -> Result<&'h HostEntry> {
    let name = &host.name;
    let problems: Vec<_> = host.problems().map(|problem| problem.detail).collect();
    let detail = match host.state() {
        HostState::Retired => format!("{name} has been retired"),
        HostState::Fenced => format!("{name} is fenced"),
        _ if host.is_cordoned() && !is_tied => format!("{name} is cordoned"),
        _ if !host.is_usable() => return Err(Problem::unsent(format!("{name} is silent"))),
        _ if !problems.is_empty() => format!("{name} takes no guests: {}", problems.join("; ")),
        _ => match demand.check(host) {
            Ok(()) => return Ok(host),
            Err(breach) => demand.describe(host, &breach),
        },
    };
    Err(Problem::new(Code::NoCapacity, detail))
}
