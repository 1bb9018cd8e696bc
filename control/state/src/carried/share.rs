//! Brings a host's part of the record and the ledger into agreement, in both directions.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use stillpoint_handoff::GuestId;
use stillpoint_protocol::record::{Digests, HORIZON, Label};

use super::index::Item;
use super::{Subject, living};
use crate::records::Life;
use crate::view::View;

impl View {
    /// Whether the record still has every deletion that a host with these entries has missed.
    pub fn is_within_horizon(&self, labels: &BTreeMap<String, Label>) -> bool {
        self.carried.horizon().reaches(labels.get(HORIZON).map(|label| label.version))
    }

    /// The living guests and the horizon, as far as the host lacks them. The rest leave `labels`.
    pub fn guests_for(
        &self,
        host: &str,
        has: Digests,
        labels: &mut BTreeMap<String, Label>,
    ) -> Vec<Arc<Item>> {
        let lacks = |id: &GuestId| {
            let (subject, wanted) =
                (Subject::Guest(*id).to_string(), living::version_of(&self.guests[id]));
            let held = labels.get(&subject).map(|label| label.version);
            // A later edition that the ledger has not taken must be dropped before this one can come.
            if held <= Some(wanted) {
                labels.remove(&subject);
            }
            held != Some(wanted)
        };
        let missing = self.carried.living(host).map(|(id, _)| id).filter(lacks);
        let mut put = Vec::from_iter(missing.map(|id| living::item_of(&self.guests[&id])));
        // Another controller may have seen it start, and have answered on the strength of this entry.
        let is_starting = |id| self.guests.get(&id).is_some_and(|it| it.life == Life::Starting);
        labels.retain(
            |it, _| !matches!(Subject::parse(it), Some(Subject::Guest(id)) if is_starting(id)),
        );
        // A name that only the host has may be of a forgotten guest that never got an entry.
        let keeps_names = self.digests_for(host, has).names != self.digests(host).names;
        if keeps_names && has.names != 0 && !labels.contains_key(HORIZON) {
            return put;
        }
        // Last, since it vouches for the others.
        let horizon = self.carried.horizon_item();
        put.extend((labels.remove(HORIZON) != Some(horizon.label)).then(|| horizon.clone()));
        put
    }

    /// What a host that `has` this should have. While the ledger may lack guests, it keeps its names.
    pub fn digests_for(&self, host: &str, has: Digests) -> Digests {
        let all = self.digests(host);
        let is_given = self.has_all_answers() || has.names == 0 && self.remembers_the_unanswered();
        Digests { names: if is_given { all.names } else { has.names }, ..all }
    }

    /// Whether a host that is told has every name of its sector, as far as any ledger can know.
    pub fn vouches_for_names(&self, host: &str, has: Digests) -> bool {
        self.has_all_answers()
            || !self.is_gathering()
                && self.remembers_the_unanswered()
                && self.digests(host).names == has.names
    }

    pub fn is_told(&self, host: &str, has: Digests) -> bool {
        match self.is_gathering() {
            // The ring is still filling, so any share would soon be wrong.
            true => has.own == self.carried.own(host).label.digest,
            false => has == self.digests_for(host, has),
        }
    }
}

impl View {
    /// What the host should carry, besides the revocations.
    pub fn share(&self, host: &str) -> impl Iterator<Item = &Arc<Item>> {
        let mut guests = BTreeSet::new();
        if let Some(host) = self.hosts.get(host) {
            let moving = self.attempts_of(host).map(|record| record.attempt.guest.id);
            let all = host.guests.iter().map(|(_, id)| *id).chain(moving);
            guests.extend(all.filter(|id| self.rules.record(*id).is_some()));
        }
        self.carried.share(host, guests.into_iter().map(Subject::Rules))
    }

    /// What the host's heartbeats should say.
    pub fn digests(&self, host: &str) -> Digests {
        self.carried.digests(host, self.share(host))
    }

    pub fn carriers_of(&self, subject: &Subject) -> BTreeSet<&str> {
        let home = match subject {
            Subject::Rules(id) => self.guests.get(id).filter(|guest| guest.life != Life::Lost),
            _ => None,
        };
        self.carried
            .carriers_of(subject)
            .chain(home.into_iter().flat_map(|it| self.hosts_of(it)))
            .collect()
    }

    /// Whether rules that `host` carries are of a guest that is known to be gone.
    pub fn has_outlived(&self, guest: GuestId, host: &str) -> bool {
        match self.guests.get(&guest) {
            Some(guest) => guest.life == Life::Deleted,
            // A host that was excused gives its record back before its guests are counted.
            None => self.has_all_answers() && self.host_is(host, |host| host.audited),
        }
    }
}

impl View {
    /// The hosts that carry the record, or will when they are up.
    pub fn members_of_the_ring(&self) -> impl Iterator<Item = &str> {
        let kept = self.hosts.values().filter(|host| !host.intent.retired);
        kept.map(|host| host.name.as_str()).filter(|name| self.carried.has_joined(name))
    }

    /// Whether the entry needs no keeper: there is no host, or the floor speaks for it.
    pub fn needs_no_keeper(&self, subject: &Subject, absent: Option<&str>) -> bool {
        match (self.carried.get(subject), subject) {
            (Some(_), _) => self.members_of_the_ring().all(|host| Some(host) == absent),
            (None, Subject::Drain(id)) => self.drains.contains_key(id),
            (None, _) => false,
        }
    }
}

impl View {
    /// Whether the ledger has kept its own records of those hosts, and so was not lost.
    pub fn remembers_the_unanswered(&self) -> bool {
        self.unanswered().all(|name| self.host_is(name, |host| host.record.is_some()))
    }
}
