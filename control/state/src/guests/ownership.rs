//! What one host's word may change about a guest that the ledger has on another.
//!
//! A host speaks for itself, and for attempts whose signed ticket names it. Anything else that it
//! says of a guest is noted as a dispute, and counts only once the guest's own host has not got it.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use stillpoint_handoff::GuestId;
use stillpoint_ledger::Revision;
use stillpoint_protocol::{CopyReport, GuestFacts, Inventory, Role};
use stillpoint_runstate::{is_recovered_since, moves_of};

use super::life::Evidence;
use super::{deletions, graves};
use crate::attempts::is_in_transit;
use crate::key::Key;
use crate::records::{AttemptRecord, GuestRecord, Life};
use crate::store::Edit;
use crate::view::{Stored, View};

/// Another host says that it runs the guest, or has deleted it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Dispute {
    pub host: String,
    pub generation: u64,
    pub is_deleted: bool,
    /// The recorded host has since said that it runs the guest too.
    pub is_contested: bool,
    /// Of a retired host, whose record a lost ledger never gets back.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub address: Option<String>,
}

impl Dispute {
    fn new(known: &GuestRecord, host: &str, generation: u64, is_deleted: bool) -> Self {
        let is_contested = !is_placed(known);
        Self { host: host.into(), generation, is_deleted, is_contested, address: None }
    }
}

/// Takes in that the audited host has this copy.
pub fn note_copy(edit: &mut Edit, evidence: &Evidence, copy: &CopyReport) {
    let (view, id, host) = (edit.view, copy.guest.id, evidence.host);
    let found = GuestRecord::new(copy.guest.clone(), host.into(), copy.generation, Life::Live);
    let known = match (&copy.role, view.guests.get(&id)) {
        // It was deleted as lost, so no host has ended this process.
        (Role::Owner(_), known) if view.has_grave(id) => {
            let deleted = GuestRecord { life: Life::Deleted, was_lost: true, ..found };
            return match known {
                Some(known) if known.life != Life::Deleted => graves::honour(edit, id),
                _ => dispute(edit, known.map_or(&deleted, |it| it), host, copy.generation, false),
            };
        }
        (_, None) if view.has_grave(id) => return,
        (Role::Owner(_) | Role::Starting, None) => return put(edit, found),
        (_, Some(known)) if known.revision > evidence.revision => return,
        (_, Some(known)) if is_forgotten_recovery(known, host, copy) => {
            let mut record = known.record.clone();
            record.recovering_on.insert(host.into());
            edit.touch(Key::HostGuard(host.into()));
            return edit.put(Key::Guest(id), &record);
        }
        (Role::Owner(_), Some(known)) => known,
        _ => return,
    };
    let is_older = copy.generation < known.generation;
    let is_stray = evidence.inventory.strays.contains(&id);
    // A move that goes well places its guest itself, and a write here would conflict with that.
    let is_arriving = |it: &Stored<AttemptRecord>| {
        (it.ticket().to.as_str(), it.ticket().generation + 1) == (host, copy.generation)
            && !it.decision.is_over()
            && !it.decision.is_orphan(view.incarnation)
    };
    let has_ticket = || {
        copy.generation > known.generation
            && evidence.arrived.contains(&id)
            && !view.open_attempts(id).any(is_arriving)
    };
    if (known.host.as_str(), known.generation, known.life) == (host, copy.generation, Life::Live) {
        // Only the recorded host's own word lets another's unsigned claim win.
        let is_later =
            |it: &Dispute| !it.is_deleted && is_recovered_since(copy.generation, it.generation);
        match is_stray && known.dispute.as_deref().is_some_and(is_later) {
            true => _ = yield_to_dispute(edit, known),
            false => contest(edit, known),
        }
    } else if known.host == host && !(is_stray && is_older)
        || !is_older && !is_placed(known)
        || has_ticket()
    {
        put(edit, found);
    } else if !is_in_transit(view, id) {
        dispute(edit, known, host, copy.generation, false);
    }
}

/// Whether `host` is starting a lost guest, and the ledger does not know that.
pub fn is_forgotten_recovery(known: &GuestRecord, host: &str, copy: &CopyReport) -> bool {
    copy.role == Role::Starting && known.life == Life::Lost && !known.recovering_on.contains(host)
}

/// The host's deletions that ended only a copy from before the guest's recovery.
pub fn superseded(view: &View, host: &str, inventory: &Inventory) -> BTreeSet<GuestId> {
    let generations = BTreeMap::from_iter(inventory.deleted_at.iter().copied());
    let is_superseded = |id: &GuestId| {
        let Some(known) = view.guests.get(id).filter(|it| it.life != Life::Deleted) else {
            return false;
        };
        // 0.3.0 noted no generation, so the guest's own host must have contradicted it.
        let is_denied = |it: &Dispute| it.host == host && it.is_deleted && it.is_contested;
        let deleted = generations
            .get(id)
            .copied()
            .or_else(|| known.dispute.as_deref().is_some_and(is_denied).then_some(0));
        deleted.is_some_and(|deleted| is_recovered_since(deleted, known.generation))
    };
    let graves = inventory.graves.iter().map(|facts| facts.id);
    graves.chain(inventory.deleted.iter().copied()).filter(is_superseded).collect()
}

/// Those of its deletions that cannot turn out to be [`superseded`].
pub fn surely_deleted(view: &View, host: &str, inventory: &Inventory) -> Vec<GuestId> {
    let superseded = superseded(view, host, inventory);
    let is_recovered_elsewhere =
        |it: &Stored<GuestRecord>| it.host != host && it.generation != moves_of(it.generation);
    let is_sure = |id: &GuestId| {
        !superseded.contains(id) && !view.guests.get(id).is_some_and(is_recovered_elsewhere)
    };
    inventory.deleted.iter().copied().filter(is_sure).collect()
}

/// Takes in that the audited host has deleted this guest. `facts` are for a ledger that lacks it.
pub fn note_deletion(edit: &mut Edit, host: &str, id: GuestId, facts: Option<&GuestFacts>) {
    let view = edit.view;
    let is_first_audit = !view.host_is(host, |host| host.audited);
    match (view.guests.get(&id), facts) {
        (Some(known), _) if known.life == Life::Deleted => {}
        (Some(known), _) if known.host == host || is_first_audit && !is_placed(known) => {
            let facts = known.facts.clone();
            // Any other host may have deleted a copy from before a recovery.
            if known.host == host {
                deletions::note(edit, known);
            }
            put(edit, GuestRecord::new(facts, host.into(), known.generation, Life::Deleted));
        }
        (Some(known), _) if is_placed(known) => dispute(edit, known, host, known.generation, true),
        (None, Some(facts)) => {
            put(edit, GuestRecord::new(facts.clone(), host.into(), 0, Life::Deleted));
        }
        _ => {}
    }
}

/// Its host has not got the guest. Returns whether another's word accounts for that.
pub fn yield_to_dispute(edit: &mut Edit, guest: &GuestRecord) -> bool {
    let dispute = guest.dispute.as_ref().filter(|it| it.generation >= guest.generation);
    let Some(dispute) = dispute.filter(|it| !(it.is_deleted && it.is_contested)) else {
        return false;
    };
    let life = if dispute.is_deleted { Life::Deleted } else { Life::Live };
    let found =
        GuestRecord::new(guest.facts.clone(), dispute.host.clone(), dispute.generation, life);
    if dispute.is_deleted {
        deletions::note(edit, &found);
    }
    put(edit, found);
    true
}

/// Ends the disputes over guests that the audited host no longer says that it runs.
pub fn drop_disputes(edit: &mut Edit, evidence: &Evidence) {
    drop_disputes_of(edit, evidence.host, &evidence.inventory.copies, evidence.revision);
}

/// `copies` were asked for at `revision`.
pub fn drop_disputes_of(edit: &mut Edit, host: &str, copies: &[CopyReport], revision: Revision) {
    let view = edit.view;
    let has = |id: &GuestId| copies.iter().any(|copy| copy.guest.id == *id);
    let disputed = view.hosts.get(host).into_iter().flat_map(|host| host.disputed.keys());
    for guest in disputed.filter(|id| !has(id)).map(|id| &view.guests[id]) {
        let key = Key::Guest(guest.facts.id);
        if guest.revision <= revision && !edit.is_full() && !edit.has_written(&key) {
            edit.put(key, &GuestRecord { dispute: None, ..guest.record.clone() });
        }
    }
}

/// Takes in that a retired host runs a guest which has been deleted or recovered since.
pub fn note_stray(edit: &mut Edit, host: &str, address: &str, copy: &CopyReport) {
    let (view, id) = (edit.view, copy.guest.id);
    let deleted = GuestRecord::new(copy.guest.clone(), host.into(), copy.generation, Life::Deleted);
    // A grave outlasts the guest's record.
    let buried = view.has_grave(id).then_some(GuestRecord { was_lost: true, ..deleted });
    let Some(known) = view.guests.get(&id).map(|it| &it.record).or(buried.as_ref()) else { return };
    if known.has_gone_on_from(copy.generation)
        && known.dispute.is_none()
        && !is_in_transit(edit.view, copy.guest.id)
        && !edit.is_full()
    {
        tracing::error!(guest = copy.guest.name, host, "a retired host runs a second copy");
        let stray = Dispute::new(known, host, copy.generation, false);
        let dispute = Some(Dispute { address: Some(address.into()), ..stray }.into());
        edit.put(Key::Guest(id), &GuestRecord { dispute, ..known.clone() });
    }
}

fn is_placed(guest: &GuestRecord) -> bool {
    matches!(guest.life, Life::Starting | Life::Live)
}

fn put(edit: &mut Edit, guest: GuestRecord) {
    if guest.life != Life::Deleted {
        edit.touch(Key::HostGuard(guest.host.clone()));
    }
    graves::delete_predecessor(edit, guest.facts.id);
    edit.put(Key::Guest(guest.facts.id), &guest.with_workload_from(edit.view));
}

/// The first stands, so that two hosts cannot keep the ledger busy.
fn dispute(edit: &mut Edit, known: &GuestRecord, host: &str, generation: u64, is_deleted: bool) {
    if known.dispute.as_ref().is_none_or(|old| old.host == host && is_deleted && !old.is_deleted) {
        let dispute = Some(Dispute::new(known, host, generation, is_deleted).into());
        edit.put(Key::Guest(known.facts.id), &GuestRecord { dispute, ..known.clone() });
    }
}

fn contest(edit: &mut Edit, known: &Stored<GuestRecord>) {
    let Some(old) = known.dispute.clone().filter(|it| !it.is_contested) else { return };
    let (guest, hosts) = (&known.facts.name, [&known.host, &old.host]);
    match old.is_deleted {
        true => tracing::error!(guest, ?hosts, "one host runs a guest that another calls deleted"),
        false => tracing::error!(guest, ?hosts, "two hosts say that they run one guest"),
    }
    let dispute = Some(Dispute { is_contested: true, ..*old }.into());
    edit.put(Key::Guest(known.facts.id), &GuestRecord { dispute, ..known.record.clone() });
}
