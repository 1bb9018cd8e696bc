//! The machines that were retired under a host's name. Silence was the only evidence, so they may
//! still run the guests that were given up with them.

use std::cmp::Ordering;
use std::collections::BTreeSet;
use std::mem::take;

use serde::{Deserialize, Serialize};
use stillpoint_handoff::GuestId;

use super::intent::{self, Intent};
use crate::records::{GuestRecord, Stamp};
use crate::request::Served;
use crate::store::Edit;
use crate::view::{HostEntry, View};

const MAX_BOOTS: usize = 16;
/// Keeps the intent small.
const MAX_GUESTS: usize = 512;
const UNKNOWN_BOOT: u64 = 0;

/// It is part of the intent, and so outlives both the ledger and the retirement.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub struct Retirees {
    /// False in an intent that 0.3.0 has written, since that keeps none of this.
    is_noted: bool,
    /// Of those machines, oldest first, until one is seen without guests.
    boots: Vec<u64>,
    /// The boots that are not known to have ended.
    unproven: BTreeSet<u64>,
    /// Halves of the ids of the guests that those may run.
    guests: BTreeSet<u64>,
    /// Some of `guests` may be of a machine that `unproven` does not tell apart, or no longer has.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    is_mixed: bool,
    /// The ledger did not know which they are, so it may be any that was made before this.
    any_before: Stamp,
    /// The last one was retired by a ledger that had lost its record, or guests that it may have had.
    /// This ends once a machine of that name reports a dead guest, since that loss is known.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub had_no_record: bool,
    /// The host was excused by a ledger that had forgotten guests, and has not answered since.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub may_have_had_others: bool,
    /// The last one was fenced when it was retired.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub was_fenced: bool,
    pub retired_by: Served,
    pub excused_by: Served,
}

fn short(guest: GuestId) -> u64 {
    (guest.0 >> 64) as u64 ^ guest.0 as u64
}

/// The hosts on which the ledger had the guest, or in a last move.
pub fn last_hosts<'a>(view: &'a View, guest: &'a GuestRecord) -> impl Iterator<Item = &'a str> {
    let tickets = view.losses.attempts(guest.facts.id).map(|id| view.attempts[&id].ticket());
    let last_moves = tickets.filter(|ticket| ticket.generation + 1 >= guest.generation);
    let ends = last_moves.flat_map(|ticket| [&*ticket.from, &*ticket.to]);
    [&*guest.host].into_iter().chain(guest.lost_with.as_deref()).chain(ends)
}

fn was_lost_with(view: &View, guest: &GuestRecord, host: &str) -> bool {
    last_hosts(view, guest).any(|last| last == host)
}

fn boots_of(host: &HostEntry) -> impl Iterator<Item = u64> {
    let record = host.record.iter();
    let rivals = record.clone().flat_map(|it| &it.rivals).map(|it| &it.facts);
    record.map(|it| &it.facts).chain(rivals).map(|facts| facts.machine.boot)
}

impl HostEntry {
    /// Whether a machine that was retired under its name may still run the lost guest.
    pub fn retiree_may_run(&self, view: &View, guest: &GuestRecord) -> bool {
        let Intent { retired, retirees, .. } = &self.intent;
        retirees.guests.contains(&short(guest.facts.id))
            || guest.made_after < retirees.any_before
            || (*retired && !retirees.was_fenced || self.intent.has_unnoted_retiree())
                && was_lost_with(view, guest, &self.name)
    }

    /// Whether the word that this guest's machine is off can only be about the one retired machine
    /// that is in doubt, and so holds for its other guests too.
    fn is_sole_retiree_meant(&self, view: &View, guest: &GuestRecord) -> bool {
        let Intent { retired, retirees, .. } = &self.intent;
        let may_be_several =
            retirees.unproven.len() > 1 || retirees.is_mixed || self.intent.has_unnoted_retirees();
        // The word may also be about a successor that is silent.
        self.retiree_may_run(view, guest) && !may_be_several && (*retired || self.is_up())
    }

    /// Whether guests that the ledger has forgotten may have died with it, or with its predecessor.
    pub fn has_unknown_guests(&self) -> bool {
        let is_forgotten = (self.record.is_none() || self.intent.retirees.may_have_had_others)
            && !self.is_accounted_for();
        self.intent.retirees.had_no_record || is_forgotten && !self.intent.retired
    }

    /// Whether the ledger knows all that can be on its machine. One that was drained has nothing,
    /// whether or not it has answered this ledger.
    pub fn is_accounted_for(&self) -> bool {
        let is_drained = self.is_vacant() && self.intent.cordons.iter().any(|it| it.found_safe);
        (self.audited || is_drained) && self.is_one_machine()
    }
}

impl Intent {
    pub fn has_unnoted_retiree(&self) -> bool {
        !self.retirees.is_noted && (self.retired || self.lives > 0)
    }

    /// Whether there may be more than one.
    fn has_unnoted_retirees(&self) -> bool {
        self.has_unnoted_retiree() && self.lives + u64::from(self.retired) > 1
    }

    /// Notes the machine that has the name now, and what may be on it. `lacks_guests` says that the
    /// ledger has forgotten some, whose hosts have yet to answer it.
    pub fn retire(&mut self, view: &View, host: &HostEntry, lacks_guests: bool) {
        self.note_earlier_retirees(view, host);
        (self.retired, self.retirees.was_fenced) = (true, false);
        let moving = view.attempts_of(host).map(|record| record.attempt.guest.id);
        let own = host.guests.iter().map(|(_, id)| &view.guests[id]);
        // A boot afresh that is still starting stands for the guest that it replaces.
        let own =
            own.flat_map(|it| it.replaces.as_deref().copied().into_iter().chain([it.facts.id]));
        let guests = own.chain(host.recovering.iter().copied()).chain(moving).collect();
        self.retirees.add_boots(host);
        let lacks_guests = take(&mut self.retirees.may_have_had_others) || lacks_guests;
        self.retirees.had_no_record =
            (host.record.is_none() || lacks_guests) && !host.is_accounted_for();
        self.suspect(boots_of(host).collect(), guests, host.is_accounted_for());
    }

    /// Follows [`retire`](Self::retire). A fence says nothing of the machines retired `before`.
    pub fn note_retiree_is_off(&mut self, before: &Intent) {
        if !before.retirees.may_run_guests() && !before.has_unnoted_retiree() {
            self.retirees.note_powered_off();
            self.retirees.was_fenced = true;
        }
    }

    /// Makes up for 0.3.0, before the name's later losses can be mistaken for that machine's.
    pub fn note_earlier_retirees(&mut self, view: &View, host: &HostEntry) {
        if self.has_unnoted_retiree() {
            let is_its = |id: &GuestId| was_lost_with(view, &view.guests[id], &host.name);
            let boots = boots_of(host).filter(|_| self.lives == 0).collect();
            let is_whole = !self.retired || view.has_all_answers();
            let are_several = self.has_unnoted_retirees();
            self.suspect(boots, view.losses.guests().filter(is_its).collect(), is_whole);
            self.retirees.is_mixed |= are_several && self.retirees.may_run_guests();
        }
    }

    fn suspect(&mut self, mut boots: Vec<u64>, guests: Vec<GuestId>, is_whole: bool) {
        let retirees = &mut self.retirees;
        retirees.is_noted = true;
        // Beside an earlier one even an empty machine counts, or the word on it would clear both.
        if guests.is_empty() && is_whole && !retirees.may_run_guests() {
            return;
        }
        if boots.is_empty() || retirees.unproven.len() >= MAX_BOOTS {
            boots = vec![UNKNOWN_BOOT];
        }
        retirees.is_mixed |=
            boots.contains(&UNKNOWN_BOOT) && retirees.unproven.contains(&UNKNOWN_BOOT);
        retirees.unproven.extend(boots);
        retirees.guests.extend(guests.into_iter().map(short));
        if !is_whole || retirees.guests.len() > MAX_GUESTS {
            (retirees.guests, retirees.any_before) = (BTreeSet::new(), self.stamp);
        }
    }

    /// Comes before the two intents' `lives` are merged.
    pub fn merge_retirees(&mut self, fork: &Intent) {
        let knowledge = |intent: &Intent| (intent.lives, intent.retirees.is_noted);
        let order = knowledge(self).cmp(&knowledge(fork));
        let (own, fork) = (&mut self.retirees, &fork.retirees);
        match order {
            Ordering::Greater => {}
            Ordering::Less => *own = fork.clone(),
            // Both are of one retirement, during and after which boots are only ever cleared.
            Ordering::Equal => {
                own.boots.retain(|boot| fork.boots.contains(boot));
                own.unproven.extend(&fork.unproven);
                own.guests.extend(&fork.guests);
                own.is_mixed |= fork.is_mixed;
                own.was_fenced &= fork.was_fenced;
                own.may_have_had_others |= fork.may_have_had_others;
                own.any_before = own.any_before.max(fork.any_before);
            }
        }
    }
}

/// Takes the operator's word that the machine which may run `guest` is off. True if that is noted.
pub fn take_word(edit: &mut Edit, host: &HostEntry, guest: &GuestRecord, wall_ms: u64) -> bool {
    let is_news = host.intent.retirees.may_run_guests() || host.intent.has_unnoted_retiree();
    let is_news = is_news && host.is_sole_retiree_meant(edit.view, guest);
    if is_news {
        intent::amend(edit, host, wall_ms, |intent| intent.retirees.note_powered_off());
    }
    is_news
}

/// Goes with an audit that has found a dead guest.
pub fn note_known_loss(edit: &mut Edit, name: &str, wall_ms: u64) {
    let is_news = |host: &&HostEntry| host.intent.retirees.had_no_record && !host.intent.retired;
    if let Some(host) = edit.view.hosts.get(name).filter(is_news) {
        intent::amend(edit, host, wall_ms, |intent| intent.retirees.had_no_record = false);
    }
}

/// Follows an audit, by which the ledger has learned of all the host's guests.
pub fn note_answer(edit: &mut Edit, name: &str, wall_ms: u64) {
    let is_news = |host: &&HostEntry| host.intent.retirees.may_have_had_others && host.audited;
    if let Some(host) = edit.view.hosts.get(name).filter(is_news) {
        intent::amend(edit, host, wall_ms, |intent| intent.retirees.may_have_had_others = false);
    }
}

/// For names that 0.3.0 has passed on, or whose intents it has written since.
pub fn note_earlier(edit: &mut Edit, wall_ms: u64) {
    let view = edit.view;
    for host in view.with_unnoted_retirees() {
        if !edit.is_full() {
            intent::amend(edit, host, wall_ms, |intent| intent.note_earlier_retirees(view, host));
            edit.close();
        }
    }
}

impl View {
    /// The hosts in service for which [`note_earlier`] can be done now.
    pub fn with_unnoted_retirees(&self) -> impl Iterator<Item = &HostEntry> {
        let hosts = self.has_all_answers().then(|| self.hosts.values()).into_iter().flatten();
        hosts.filter(|host| host.is_usable() && host.intent.has_unnoted_retiree())
    }
}

impl Retirees {
    pub fn is_empty(&self) -> bool {
        *self == Self::default()
    }

    pub fn add_boots(&mut self, host: &HostEntry) {
        let unknown = (host.record.is_none() && self.boots.is_empty()).then_some(UNKNOWN_BOOT);
        for boot in boots_of(host).chain(unknown) {
            self.boots.retain(|known| *known != boot);
            self.boots.push(boot);
        }
        self.boots.drain(..self.boots.len().saturating_sub(MAX_BOOTS));
    }

    pub fn may_run_guests(&self) -> bool {
        !self.unproven.is_empty()
    }

    /// No guest outlives its machine's power, so an operator need say that only once.
    pub fn note_powered_off(&mut self) {
        self.unproven.clear();
        self.is_mixed = false;
        (self.guests, self.any_before, self.is_noted) = (BTreeSet::new(), 0, true);
    }

    pub fn are_listed(&self) -> bool {
        !self.boots.is_empty()
    }

    pub fn lists_boot(&self, boot: u64) -> bool {
        boot != UNKNOWN_BOOT && self.boots.contains(&boot)
    }

    pub fn has_boot(&self, boot: u64) -> bool {
        self.boots.contains(&boot) || self.boots.contains(&UNKNOWN_BOOT)
    }

    /// The machine has been seen without guests, or has rebooted.
    pub fn forget_boot(&mut self, boot: u64) {
        self.boots.retain(|known| ![boot, UNKNOWN_BOOT].contains(known));
        if boot != UNKNOWN_BOOT && self.unproven.remove(&boot) {
            match self.unproven.is_empty() {
                true => self.note_powered_off(),
                false => self.is_mixed = true,
            }
        }
    }
}
