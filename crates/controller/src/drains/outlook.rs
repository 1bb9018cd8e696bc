//! What planning needs to know of the fleet as a whole. It takes a walk over the hosts, so it is
//! made once for many moves.

use std::collections::BTreeMap;
use std::time::Duration;

use stillpoint_handoff::GuestId;
use stillpoint_ledger::Revision;
use tokio::time::Instant;

use super::choice::DEPTH;
use super::setbacks::Setbacks;
use crate::placement::packing::{is_scarce, pack};
use crate::records::{DrainId, DrainRecord};
use crate::view::{HostEntry, View};

const LIFETIME: Duration = Duration::from_secs(1);

/// It serves one move for this many entries that it had to look at.
const ENTRIES_A_MOVE: usize = 100;

#[derive(Default)]
pub struct Prospects {
    /// The hosts that could be sending.
    pub sources: u32,
    /// Sorted.
    pub preferred: Vec<String>,
    /// The attempts that all the sources could use, and those that this controller's could.
    wanted: u64,
    wanted_here: u64,
    /// The attempts that each of this controller's sources has, and their sum.
    held: BTreeMap<String, u32>,
    held_here: u64,
}

impl Prospects {
    /// Whether this controller's sources have their part of too few `seats`. A controller keeps the
    /// seats that it frees, so the last to ask would otherwise have few until the others are done.
    /// `unwritten` attempts are on their way to the ledger.
    pub fn has_its_share(&self, seats: u32, unwritten: u64) -> bool {
        let seats = u64::from(seats);
        self.wanted > seats
            && self.held_here + unwritten >= (seats * self.wanted_here).div_ceil(self.wanted).max(1)
    }

    fn note_source(&mut self, source: &HostEntry) {
        let before = self.held.insert(source.name.clone(), source.outbound).unwrap_or(0);
        self.held_here = self.held_here + u64::from(source.outbound) - u64::from(before);
    }
}

pub struct Outlook {
    made: Instant,
    revision: Revision,
    moves_left: usize,
    pub drains: BTreeMap<DrainId, Prospects>,
    pub plan: Plan,
}

/// Where this controller's guests must go. It is empty while room is plentiful.
#[derive(Default)]
pub struct Plan {
    /// Whether each guest has been given a place.
    pub fits: BTreeMap<GuestId, bool>,
    /// The places, by drain and size, sorted. Guests that are alike can take each other's.
    pub places: BTreeMap<(DrainId, u64), Vec<String>>,
}

struct Leaver<'a> {
    id: GuestId,
    bytes: u64,
    drain: DrainId,
    order: &'a DrainRecord,
    is_ours: bool,
}

impl Outlook {
    /// `is_kept` tells the hosts that this controller drains.
    pub fn new(
        view: &View,
        setbacks: &Setbacks,
        is_kept: impl Fn(&str) -> bool,
        now: Instant,
    ) -> Self {
        let open: Vec<&HostEntry> =
            view.hosts.values().filter(|host| host.takes_guests()).collect();
        let largest_room = open.iter().map(|host| host.free_bytes()).max().unwrap_or(0);
        let (mut drains, mut leavers) = (BTreeMap::new(), Vec::new());
        for (id, order) in view.running_drains() {
            let preferred = open.iter().filter(|host| order.prefer.matches(host));
            let mut prospects = Prospects {
                preferred: preferred.map(|host| host.name.clone()).collect(),
                ..Prospects::default()
            };
            let hosts = order.hosts.iter().map(|name| &view.hosts[name]);
            for host in hosts.filter(|host| host.drain() == Some(id) && host.is_usable()) {
                prospects.sources += u32::from(!host.guests.is_empty() && !host.status.stalled);
                let undecided = view.attempts_of(host).filter(|record| record.is_undecided());
                let moving: Vec<GuestId> =
                    undecided.map(|record| record.attempt.guest.id).collect();
                // Room is not kept for a guest that has its own reserved, or that will not come.
                let needs_room = |(bytes, guest): &&(u64, GuestId)| {
                    *bytes <= largest_room
                        && !moving.contains(guest)
                        && setbacks
                            .of(view, *guest)
                            .is_none_or(|setback| setback.blocker(now).is_none())
                };
                let (drain, is_ours) = (id, is_kept(&host.name));
                let is_sending = !host.status.stalled && view.has_turn(id, &host.name);
                let depth = if is_sending { order.per_host.unwrap_or(DEPTH) } else { 0 };
                let wanted = u64::from(depth).min(host.guests.len() as u64);
                prospects.wanted += wanted;
                if is_ours {
                    prospects.wanted_here += wanted;
                    prospects.note_source(host);
                }
                let leaver = |&(bytes, id): &_| Leaver { id, bytes, drain, order, is_ours };
                leavers.extend(host.guests.iter().filter(needs_room).map(leaver));
            }
            drains.insert(id, prospects);
        }
        Self {
            made: now,
            revision: view.revision,
            moves_left: leavers.len().max(view.hosts.len()) / ENTRIES_A_MOVE,
            plan: plan(view, &leavers, &open),
            drains,
        }
    }

    /// It ages even while the ledger stands still, since a move that it counted may have failed.
    pub fn is_stale(&self, view: &View, now: Instant) -> bool {
        now >= self.made + LIFETIME || view.revision != self.revision && self.moves_left == 0
    }

    pub fn note_move(&mut self, drain: DrainId, bytes: u64, to: &String) {
        if let Some(places) = self.plan.places.get_mut(&(drain, bytes))
            && let Ok(index) = places.binary_search(to)
        {
            places.remove(index);
        }
        self.moves_left = self.moves_left.saturating_sub(1);
    }

    /// Follows the attempts of a source that this controller drains.
    pub fn note_source(&mut self, source: &HostEntry) {
        if let Some(prospects) = source.drain().and_then(|drain| self.drains.get_mut(&drain)) {
            prospects.note_source(source);
        }
    }
}

fn plan(view: &View, leavers: &[Leaver], open: &[&HostEntry]) -> Plan {
    let mut plan = Plan::default();
    let avoided: Vec<_> = view.running_drains().map(|(_, order)| &order.avoid).collect();
    let open_to_all = open.iter().filter(|host| !avoided.iter().any(|avoid| avoid.matches(host)));
    let sure_rooms: Vec<u64> = open_to_all.map(|host| host.free_bytes()).collect();
    if !is_scarce(leavers.iter().map(|leaver| leaver.bytes), &sure_rooms) {
        return plan;
    }
    let open: Vec<_> =
        open.iter().filter(|host| !avoided.iter().all(|avoid| avoid.matches(host))).collect();
    let sizes: Vec<u64> = leavers.iter().map(|leaver| leaver.bytes).collect();
    let rooms: Vec<u64> = open.iter().map(|host| host.free_bytes()).collect();
    let places =
        pack(&sizes, &rooms, |guest, room| !leavers[guest].order.avoid.matches(open[room]));
    for (leaver, room) in leavers.iter().zip(places).filter(|(leaver, _)| leaver.is_ours) {
        plan.fits.insert(leaver.id, room.is_some());
        let alike = plan.places.entry((leaver.drain, leaver.bytes)).or_default();
        alike.extend(room.map(|room| open[room].name.clone()));
    }
    plan.places.values_mut().for_each(|places| places.sort_unstable());
    plan
}
