//! Which entries a host carries: those of its sector, and its own guests' rules.

use std::collections::BTreeSet;
use std::sync::Arc;

use stillpoint_handoff::GuestId;
use stillpoint_protocol::record::Digests;

use super::{Item, Subject};
use crate::records::Life;
use crate::view::View;

impl View {
    /// What the host should carry, besides the revocations.
    pub fn share(&self, host: &str) -> impl Iterator<Item = &Arc<Item>> {
        let mut guests = BTreeSet::new();
        if let Some(host) = self.hosts.get(host) {
            let moving = self.attempts_of(host).map(|record| record.attempt.guest.id);
            let all = host.guests.iter().map(|(_, id)| *id).chain(moving);
            guests.extend(all.filter(|id| self.rules.record(*id).is_some()));
        }
        self.record.share(host, guests.into_iter().map(Subject::Rules))
    }

    /// What the host's heartbeats should say.
    pub fn digests(&self, host: &str) -> Digests {
        self.record.digests(host, self.share(host))
    }

    pub(super) fn carriers_of(&self, subject: &Subject) -> BTreeSet<&str> {
        let home = match subject {
            Subject::Rules(id) => self.guests.get(id).filter(|guest| guest.life != Life::Lost),
            _ => None,
        };
        self.record
            .carriers_of(subject)
            .chain(home.into_iter().flat_map(|it| self.hosts_of(it)))
            .collect()
    }

    /// Whether rules that `host` carries are of a guest that is known to be gone.
    pub(super) fn has_outlived(&self, guest: GuestId, host: &str) -> bool {
        match self.guests.get(&guest) {
            Some(guest) => guest.life == Life::Deleted,
            // A host that was excused gives its record back before its guests are counted.
            None => self.has_all_answers() && self.host_is(host, |host| host.audited),
        }
    }
}
