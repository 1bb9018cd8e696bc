//! Which hosts have shown, since the ledger last may have lost a write, that it has their guests right.
//!
//! A forgotten move or restart may have put a guest on any host. After a roll call, only those that
//! have missed it can have a guest of which the ledger knows nothing.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use stillpoint_handoff::Era;
use stillpoint_ledger::Revision;
use stillpoint_protocol::{CopyReport, Role};

use crate::records::Life;
use crate::view::View;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct RollCall {
    pub era: Era,
    pub absent: BTreeSet<String>,
}

impl View {
    /// None if this era has had no roll call.
    pub fn absent_in(&self, era: Era) -> Option<&BTreeSet<String>> {
        self.power.roll_call.as_ref().filter(|it| it.era == era).map(|it| &it.absent)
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
