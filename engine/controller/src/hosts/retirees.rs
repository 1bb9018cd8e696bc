//! The machines that were retired under a host's name. Silence was the only evidence, so they may
//! still run the guests that were given up with them.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use stillpoint_handoff::GuestId;

use crate::request::Served;
use crate::view::{HostEntry, View};

const MAX_BOOTS: usize = 16;
/// Keeps the mark small.
const MAX_GUESTS: usize = 512;
const UNKNOWN_BOOT: u64 = 0;

/// It is part of the mark, and so outlives both the ledger and the retirement.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub struct Retirees {
    /// Of those machines, oldest first, until one is seen without guests.
    boots: Vec<u64>,
    /// Halves of the ids of the guests that they may run.
    guests: BTreeSet<u64>,
    /// The ledger did not know which those are.
    may_run_any: bool,
    pub retired_by: Served,
    pub excused_by: Served,
}

fn short(guest: GuestId) -> u64 {
    (guest.0 >> 64) as u64 ^ guest.0 as u64
}

impl Retirees {
    pub fn is_empty(&self) -> bool {
        *self == Self::default()
    }

    /// Notes the machine that has the name now, and what may be on it.
    pub fn add(&mut self, view: &View, host: &HostEntry) {
        self.add_boots(host);
        let moving = view.attempts_of(host).map(|record| record.attempt.guest.id);
        let own = host.guests.iter().map(|(_, id)| *id).chain(host.recovering.iter().copied());
        self.guests.extend(own.chain(moving).map(short));
        self.may_run_any |=
            !host.audited || !host.is_one_machine() || self.guests.len() > MAX_GUESTS;
        if self.may_run_any {
            self.guests.clear();
        }
    }

    pub fn add_boots(&mut self, host: &HostEntry) {
        let record = host.record.as_ref();
        let rivals = record.iter().flat_map(|it| &it.rivals).map(|it| it.facts.machine.boot);
        let own = record.map(|it| it.facts.machine.boot);
        for boot in own.or(self.boots.is_empty().then_some(UNKNOWN_BOOT)).into_iter().chain(rivals)
        {
            self.boots.retain(|known| *known != boot);
            self.boots.push(boot);
        }
        self.boots.drain(..self.boots.len().saturating_sub(MAX_BOOTS));
    }

    /// Both are of one retirement, during and after which boots are only ever cleared.
    pub fn merge(&mut self, fork: Self) {
        self.boots.retain(|boot| fork.boots.contains(boot));
        self.guests.extend(fork.guests);
        self.may_run_any |= fork.may_run_any;
    }

    pub fn may_run(&self, guest: GuestId) -> bool {
        self.may_run_any || self.guests.contains(&short(guest))
    }

    pub fn may_run_guests(&self) -> bool {
        self.may_run_any || !self.guests.is_empty()
    }

    /// No guest outlives its machine's power, so an operator need say that only once.
    pub fn note_powered_off(&mut self) {
        (self.guests, self.may_run_any) = (BTreeSet::new(), false);
    }

    pub fn has_boot(&self, boot: u64) -> bool {
        self.boots.contains(&boot) || self.boots.contains(&UNKNOWN_BOOT)
    }

    /// The machine has been seen without guests.
    pub fn forget_boot(&mut self, boot: u64) {
        let was_known = self.boots.contains(&boot);
        self.boots.retain(|known| ![boot, UNKNOWN_BOOT].contains(known));
        if was_known && self.boots.is_empty() {
            self.note_powered_off();
        }
    }
}
