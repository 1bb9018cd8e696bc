//! Which machine holds a host's name, as an entry of the signed record.
//!
//! The entry follows the host's own record, and stands in for it in a ledger that has lost that. It
//! may come back after another machine has been believed, which is then judged again.

use serde::{Deserialize, Serialize};
use stillpoint_api::{Code, Problem, Result};
use stillpoint_protocol::record::Version;
use stillpoint_protocol::{HostFacts, MachineFacts, SignOfLife};

use super::intent::Intent;
use crate::guests::rescues::{self, kept_by};
use crate::key::Key;
use crate::records::{HostRecord, Rival};
use crate::store::Edit;
use crate::view::{HostEntry, View};

/// One is enough to flag the host, and the others are noted as it goes.
pub const MAX_RIVALS: usize = 8;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Holder {
    /// The intent's. A retirement that has ended since makes the entry void.
    lives: u64,
    /// Counts the changes. By the clock, a ledger that has forgotten would outrank the truth.
    number: u64,
    machine: Signs,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    rivals: Vec<Signs>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
struct Signs {
    address: String,
    boot: u64,
    system: u64,
    folder: u64,
    cards: u64,
}

impl Signs {
    fn of(facts: &HostFacts) -> Self {
        let MachineFacts { boot, system, folder, cards, .. } = facts.machine;
        Self { address: facts.address.clone(), boot, system, folder, cards }
    }

    fn facts(&self) -> HostFacts {
        let Self { boot, system, folder, cards, .. } = *self;
        let machine = MachineFacts { boot, system, folder, cards, ..MachineFacts::default() };
        HostFacts { address: self.address.clone(), machine, ..HostFacts::default() }
    }

    fn are_of(&self, new: &HostFacts) -> bool {
        let old = self.facts();
        match new.machine.is_unknown() {
            true => self.address == new.address,
            false if self.boot == new.machine.boot => true,
            false => look_alike(&old, new) && !may_be_a_clone(&old, new),
        }
    }
}

impl Holder {
    pub fn version(&self) -> Version {
        Version { rank: self.lives, stamp: self.number }
    }

    /// What must replace `known` for it to say what `record` does.
    fn following(known: Option<&Self>, lives: u64, record: &HostRecord) -> Option<Self> {
        if record.was_retired || record.facts.machine.is_unknown() {
            return None;
        }
        let new = Self {
            lives: known.map_or(lives, |known| known.lives.max(lives)),
            number: known.map_or(0, |known| known.number),
            machine: Signs::of(&record.facts),
            rivals: record.rivals.iter().map(|rival| Signs::of(&rival.facts)).collect(),
        };
        (known != Some(&new)).then(|| Self { number: new.number + 1, ..new })
    }

    /// Adds its machines that may have guests, besides the one that has the name `now`.
    fn add_rivals(&self, view: &View, name: &str, now: &HostFacts, rivals: &mut Vec<Rival>) {
        let was_emptied = view.host_is(name, |it| it.intent.cordons.iter().any(|it| it.found_safe));
        for signs in (!was_emptied).then_some(&self.machine).into_iter().chain(&self.rivals) {
            let is_known = signs.are_of(now) || rivals.iter().any(|it| signs.are_of(&it.facts));
            if !is_known && rivals.len() < MAX_RIVALS {
                rivals.push(Rival { facts: signs.facts() });
            }
        }
    }
}

fn lives_of(view: &View, name: &str) -> u64 {
    view.hosts.get(name).map_or(0, |host| host.intent.lives)
}

fn holder_of<'a>(view: &'a View, name: &str) -> Option<&'a Holder> {
    view.hosts.get(name)?.holder.as_deref()
}

/// The entry, while it is all that the ledger knows of the host's machine.
fn stand_in<'a>(view: &'a View, name: &str) -> Option<&'a Holder> {
    let holder = holder_of(view, name).filter(|_| record_of(view, name).is_none());
    holder.filter(|holder| holder.lives >= lives_of(view, name))
}

pub fn last_address(view: &View, name: &str) -> Option<String> {
    Some(holder_of(view, name)?.machine.address.clone())
}

/// That of the machine which the entry names.
pub fn noted_boot(view: &View, name: &str) -> Option<u64> {
    Some(holder_of(view, name)?.machine.boot)
}

/// That of the machine which last had the name, if it is known.
pub fn last_boot(view: &View, name: &str) -> Option<u64> {
    let recorded = record_of(view, name).map(|record| record.facts.machine.boot);
    recorded.or_else(|| Some(holder_of(view, name)?.machine.boot)).filter(|boot| *boot != 0)
}

/// False only if the name is known to be another machine's.
pub fn may_be_own(view: &View, name: &str, sign: &SignOfLife) -> bool {
    let (address, machine) = (sign.address.clone(), sign.machine.clone());
    let recorded = record_of(view, name).map(|record| Signs::of(&record.facts));
    let own = recorded.or_else(|| Some(stand_in(view, name)?.machine.clone()));
    own.is_none_or(|own| own.are_of(&HostFacts { address, machine, ..HostFacts::default() }))
}

fn change(view: &View, name: &str, record: &HostRecord) -> Option<Holder> {
    Holder::following(holder_of(view, name), lives_of(view, name), record)
}

pub fn is_noted(view: &View, name: &str, record: &HostRecord) -> bool {
    change(view, name, record).is_none()
}

/// Goes with each write that may change which machines `record` names.
pub fn note(edit: &mut Edit, name: &str, record: &HostRecord) {
    match change(edit.view, name, record) {
        Some(holder) => edit.put(Key::Holder(name.into()), &holder),
        None => edit.require(Key::Holder(name.into())),
    }
}

/// Judges a machine for a name that has no record. Only one that has had the name can have guests.
pub fn check(view: &View, name: &str, new: &HostFacts, has_guests: bool) -> Result<()> {
    let Some(Holder { machine, .. }) = stand_in(view, name) else { return Ok(()) };
    if has_guests || machine.are_of(new) || is_drained(view, &view.hosts[name]) {
        return Ok(());
    }
    let detail = format!(
        "{name} is another machine, at {}, which has not answered since the ledger started and may \
         still run guests; start it, or if it is dead for good, retire {name} and join this machine anew",
        machine.address
    );
    Err(Problem::new(Code::Forbidden, detail))
}

/// For the first record of a machine that [`check`] has let in.
pub fn first_rivals(view: &View, name: &str, new: &HostFacts) -> Vec<Rival> {
    let mut rivals = Vec::new();
    stand_in(view, name).into_iter().for_each(|it| it.add_rivals(view, name, new, &mut rivals));
    rivals
}

/// Leaves the name as a lost ledger has it: awaited, and with no machine on record.
fn unseat(edit: &mut Edit, name: &str) {
    edit.touch(Key::HostGuard(name.into()));
    edit.delete(Key::Account(name.into()));
    edit.delete(Key::Host(name.into()));
}

/// Goes with an `intent` that the ledger has missed. If that ends a retirement, a record from an old
/// disk is of the retired machine, and would keep its successor out.
pub fn follow_intent(edit: &mut Edit, name: &str, intent: &Intent) {
    let Some(record) = record_of(edit.view, name) else { return };
    let host = &edit.view.hosts[name];
    let is_retirees = !host.audited || intent.retirees.lists_boot(record.facts.machine.boot);
    if intent.lives > host.intent.lives && !intent.retired && is_retirees {
        unseat(edit, name);
    }
}

/// Takes in an entry that the ledger has missed, of a version no lower than its own.
pub fn restore(edit: &mut Edit, name: &str, mut given: Holder) {
    let (view, key) = (edit.view, Key::Host(name.into()));
    let twin = holder_of(view, name).filter(|known| known.version() == given.version());
    // Carriers of the other twin must see that this one is later.
    given.number += u64::from(twin.is_some());
    edit.require(key.clone());
    edit.require(Key::Intent(name.into()));
    match record_of(view, name) {
        _ if given.lives < lives_of(view, name) => {}
        None => {
            let mut rivals = given.rivals.iter().map(|it| Rival { facts: it.facts() }).collect();
            let now = given.machine.facts();
            twin.into_iter().for_each(|twin| twin.add_rivals(view, name, &now, &mut rivals));
            given.rivals = rivals.iter().map(|rival| Signs::of(&rival.facts)).collect();
        }
        Some(record) => {
            let host = &view.hosts[name];
            let is_in_use =
                host.audited && (!host.is_vacant() || kept_by(view, host).next().is_some());
            if !record.was_retired && (is_in_use || given.machine.are_of(&record.facts)) {
                let mut new = record.clone();
                given.add_rivals(view, name, &record.facts, &mut new.rivals);
                given = Holder::following(Some(&given), host.intent.lives, &new).unwrap_or(given);
                if new != *record {
                    edit.put(key, &new);
                }
            } else {
                tracing::warn!(host = name, "the ledger had forgotten which machine has this name");
                unseat(edit, name);
            }
        }
    }
    edit.put(Key::Holder(name.into()), &given);
}

pub fn record_of<'a>(view: &'a View, name: &str) -> Option<&'a HostRecord> {
    Some(&view.hosts.get(name)?.record.as_ref()?.record)
}

/// Any one sign can change across a reboot. A clone has at least its own address and cards, and a
/// reinstalled machine its own system and folder.
pub fn look_alike(old: &HostFacts, new: &HostFacts) -> bool {
    let (then, now) = (&old.machine, &new.machine);
    let changes = [
        old.address != new.address,
        then.system != now.system,
        then.folder != now.folder,
        then.cards != now.cards,
    ];
    changes.into_iter().filter(|changed| *changed).count() <= 1
}

/// With no cards, an address is all in which a clone differs.
pub fn may_be_a_clone(old: &HostFacts, new: &HostFacts) -> bool {
    !old.machine.is_unknown() && old.machine.cards == 0 && old.address != new.address
}

/// Such a host has no guests, whether or not it has answered this ledger.
pub fn is_drained(view: &View, host: &HostEntry) -> bool {
    !view.is_gathering()
        && host.is_vacant()
        && rescues::kept_by(view, host).next().is_none()
        && host.intent.cordons.iter().any(|cordon| cordon.found_safe)
}
