//! Which hosts have shown, since the ledger last may have lost a write, that it has their guests right.
//!
//! A forgotten move or restart may have put a guest on any host. After a roll call, only those that
//! have missed it can have a guest of which the ledger knows nothing.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use stillpoint_handoff::{Era, GuestId, Ticket};
use stillpoint_ledger::Revision;
use stillpoint_protocol::{CopyReport, Role};

use super::trail::Trail;
use crate::key::Key;
use crate::records::{AttemptRecord, GuestRecord, Life};
use crate::store::Edit;
use crate::view::{HostEntry, Stored, View};

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct RollCall {
    pub era: Era,
    pub absent: BTreeSet<String>,
    #[serde(default)]
    pub sightings: Sightings,
}

/// Which guests have been seen with the right to run in this era, where the ledger has them. No
/// absent host can have those. They are only looked for while some host is absent.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Sightings {
    /// Each living guest whose record is no newer has been seen.
    pub up_to: Revision,
    /// The same, for the hosts that have not got so far.
    pub behind: BTreeMap<String, Revision>,
}

impl Sightings {
    pub fn on(&self, host: &str) -> Revision {
        self.behind.get(host).copied().unwrap_or(self.up_to)
    }
}

/// For a guest that this edit calls lost although no host saw it die. None if the ledger cannot have
/// forgotten a move of it.
pub fn doubt_of_loss(edit: &Edit, trail: Option<&Trail>) -> Option<Box<Era>> {
    let (view, era) = (edit.view, edit.era());
    let is_complete = view.absent_in(era).is_some_and(BTreeSet::is_empty);
    (era.term != view.gathering.term && trail.is_none() && !is_complete && view.is_upgraded())
        .then(|| era.into())
}

/// Ends each such doubt that this era's roll call has answered, until the edit is full.
pub fn confirm_losses(edit: &mut Edit) {
    let view = edit.view;
    let Some(absent) = view.absent_in(edit.era()) else { return };
    for guest in view.doubted_losses().filter(|it| view.may_hide(it, absent).next().is_none()) {
        if !edit.is_full() {
            let lost = GuestRecord { doubted_in: None, ..guest.record.clone() };
            edit.put(Key::Guest(guest.facts.id), &lost);
        }
    }
}

impl AttemptRecord {
    /// Whether the ledger has lost no write of it.
    pub fn is_whole_in(&self, era: Era) -> bool {
        self.terms.as_ref().is_some_and(|it| it.ledger_term == era.term)
            && !self.decision.is_orphan(era.incarnation)
    }
}

impl View {
    /// A later incarnation waits for every host in any case.
    pub fn awaits_roll_call(&self, guest: &GuestRecord) -> bool {
        guest.rescued.is_none()
            && guest.doubted_in.as_ref().is_some_and(|era| era.incarnation == self.incarnation)
    }

    pub fn doubted_losses(&self) -> impl Iterator<Item = &Stored<GuestRecord>> {
        self.losses.guests().map(|id| &self.guests[&id]).filter(|it| self.awaits_roll_call(it))
    }

    /// Those of the `absent` hosts that may run the guest.
    pub fn may_hide<'a>(
        &self,
        guest: &Stored<GuestRecord>,
        absent: &'a BTreeSet<String>,
    ) -> impl Iterator<Item = &'a str> {
        let is_given_up = |host: &HostEntry| {
            let is_since = self.revision_of(&Key::Account(host.name.clone())) > guest.revision;
            host.intent.retired || host.is_fenced() || host.account.excused && is_since
        };
        let others = absent.iter().map(String::as_str).filter(|name| *name != guest.host);
        others.filter(move |name| !self.host_is(name, is_given_up))
    }

    /// None if this era has had no roll call.
    pub fn absent_in(&self, era: Era) -> Option<&BTreeSet<String>> {
        self.power.roll_call.as_ref().filter(|it| it.era == era).map(|it| &it.absent)
    }

    pub fn sightings_in(&self, era: Era) -> Option<&Sightings> {
        self.power.roll_call.as_ref().filter(|it| it.era == era).map(|it| &it.sightings)
    }

    /// The host's living guests whose records were written after `from`, and by `to`.
    pub fn placed_between(&self, host: &str, from: Revision, to: Revision) -> Vec<GuestId> {
        let placed = self.hosts.get(host).into_iter().flat_map(|host| host.guests.iter());
        let placed = placed.map(|(_, id)| &self.guests[id]).filter(|it| it.life == Life::Live);
        placed.filter(|it| from < it.revision && it.revision <= to).map(|it| it.facts.id).collect()
    }

    /// Whether this copy is the recorded guest, and can leave only by a move that the ledger has whole.
    pub fn is_sighting(&self, copy: &CopyReport, era: Era) -> bool {
        let is_of_this_era = |ticket: &Ticket| {
            self.attempts.get(&ticket.attempt).is_some_and(|it| it.is_whole_in(era))
        };
        let stays_known = match &copy.role {
            Role::Owner(ticket) => ticket.iter().all(is_of_this_era),
            Role::Sealed(ticket) => is_of_this_era(ticket),
            _ => false,
        };
        stays_known
            && self.guests.get(&copy.guest.id).is_some_and(|it| it.generation == copy.generation)
    }

    pub fn is_known_in(&self, host: &str, era: Era) -> bool {
        self.absent_in(era).is_some_and(|absent| !absent.contains(host))
            && self.host_is(host, |host| host.audited)
    }

    /// Whether these `copies`, which were asked for at `revision`, are what the ledger has on the host.
    pub fn accounts_for(&self, host: &str, copies: &[CopyReport], revision: Revision) -> bool {
        let is_recorded = |copy: &CopyReport| {
            let Some(guest) = self.guests.get(&copy.guest.id) else { return false };
            let mut moves = self.open_attempts(copy.guest.id).map(|it| it.ticket());
            let is_home = guest.host == host && guest.generation == copy.generation;
            guest.life == Life::Deleted
                || is_home && guest.life != Life::Lost && copy.role != Role::Unknown
                || guest.recovering_on.contains(host)
                || moves.any(|ticket| ticket.from == host || ticket.to == host)
        };
        let present = BTreeSet::from_iter(copies.iter().map(|copy| copy.guest.id));
        let mut placed = self.hosts.get(host).into_iter().flat_map(|host| host.guests.iter());
        copies.iter().all(is_recorded)
            && placed.all(|(_, id)| {
                let guest = &self.guests[id];
                present.contains(id) || guest.revision > revision || guest.life == Life::Starting
            })
    }
}
