//! A lost guest whose place another is taking.

use std::fmt::Display;

use stillpoint_api::{GuestCall, Problem, Result};
use stillpoint_handoff::GuestId;

use crate::records::{GuestRecord, Life};
use crate::view::View;

const MAX_HEIRS: usize = 64;

impl View {
    /// The guest that has this one's stops: the last that was booted in its place, or else itself.
    pub fn heir_of_stops(&self, id: GuestId) -> GuestId {
        let next = |id: &GuestId| {
            let successor = self.carried.graves.get(*id)?.successor;
            successor.filter(|it| self.guests.contains_key(it) || self.has_grave(*it))
        };
        std::iter::successors(Some(id), next).take(MAX_HEIRS).last().unwrap_or(id)
    }

    /// The same, for a call that names a replaced guest by its id, and can only end or renew a stop,
    /// or use the console that its token is for.
    pub fn heir_for(&self, guest: &str, call: &GuestCall) -> Option<String> {
        let id = guest.parse().ok()?;
        let follows = match call {
            GuestCall::Command(call) => call.command.names_a_stop(),
            call => matches!(call, GuestCall::Console(_)),
        };
        let heir = self.heir_of_stops(id);
        (heir != id && follows).then(|| heir.to_string())
    }

    /// Refuses to change a lost guest whose successor may run already, and would miss the change.
    pub fn check_not_being_replaced(&self, guest: &GuestRecord) -> Result<()> {
        let successor = guest.successor.as_deref().and_then(|id| self.guests.get(id));
        match successor.filter(|it| guest.life == Life::Lost && it.life == Life::Starting) {
            Some(successor) => Err(being_recovered(&guest.facts.name, &successor.host)),
            None => Ok(()),
        }
    }
}

pub fn being_recovered(guest: &str, host: impl Display) -> Problem {
    Problem::unsent(format!("{guest} is being recovered on {host}, and may already run there"))
}
