//! Calls a host safe to reboot, or says why an empty one is not.

use std::time::Duration;

use stillpoint_api::Result;
use stillpoint_ledger::Member;
use stillpoint_protocol::Inventory;
use stillpoint_state::carried::Subject;
use stillpoint_state::guests::life::Evidence;
use stillpoint_state::guests::{disks, rescues};
use stillpoint_state::hosts::intent;
use stillpoint_state::key::Key;
use stillpoint_state::records::{Emptied, Stamp, Status};
use stillpoint_state::store::Edit;
use stillpoint_state::view::{HostEntry, View};

use super::majority;
use crate::Controller;

/// A host that has not taken in its cordon by then blocks its drain.
const TELLING: Duration = Duration::from_secs(6);

/// Whether an inventory may change what is said of the host.
pub fn may_be_safe(host: &HostEntry) -> bool {
    host.is_usable() && host.intent.is_cordoned() && host.is_at_rest()
}

/// Whether it needs audits all the time, to find that out.
pub fn is_in_question(view: &View, host: &HostEntry) -> bool {
    let is_settled = view.may_be_rebooted(host)
        && !has_unmarked_cordon(host)
        && host.intent.ledger_members.is_empty();
    may_be_safe(host) && (!is_settled || has_last_copy(view, host))
}

/// A host whose guests stay is ready for their rollout alone, and safe to reboot for nobody.
fn has_unmarked_cordon(host: &HostEntry) -> bool {
    match host.locked_for() {
        Some(id) => host.intent.cordon_for_turn(id).is_some_and(|cordon| !cordon.found_ready),
        None => host.intent.cordons.iter().any(|cordon| !cordon.found_safe),
    }
}

/// By the ledger alone. A host that gains nothing can still come to have a guest's last copy, when a
/// volume is mounted or another host dies.
pub(super) fn has_last_copy(view: &View, host: &HostEntry) -> bool {
    last_copy(view, host, None).is_some()
}

pub(super) fn has_nothing(view: &View, name: &str, found: &Inventory) -> bool {
    let needs_no_copy = |host: &HostEntry| {
        may_be_safe(host)
            && leftover(host, found).is_none()
            && last_copy(view, host, Some(found)).is_none()
    };
    found.rescues.is_some() && view.host_is(name, needs_no_copy)
}

fn last_copy(view: &View, host: &HostEntry, found: Option<&Inventory>) -> Option<(String, String)> {
    rescues::obstacle(view, host, found.and_then(|it| it.rescues.as_deref()))
        .or_else(|| disks::obstacle(view, host, found.map_or(host.disk_copies(), |it| &it.disks)))
}

impl Controller {
    /// The stamp of the cordon that the host obeys, if that will outlive its reboot: on its own disk,
    /// or else on another host's.
    pub(super) async fn lasting_cordon(&self, name: &str, inventory: &Inventory) -> Option<Stamp> {
        let is_needed = |stamp: &Stamp| {
            self.store.view().host_is(name, |host| host.intent.stamp == *stamp && may_be_safe(host))
        };
        let Some(stamp) = inventory.unstored_cordon.filter(is_needed) else {
            return inventory.stored_cordon;
        };
        let holders = self.spread([Subject::Host(name.into())], true).await;
        (!holders.is_empty()).then_some(stamp)
    }
}

/// `told` is the stamp of the intent by which the host refuses guests. Only the current one will do:
/// after an older cordon, an uncordon and a guest may still be on their way to it.
pub fn judge(
    edit: &mut Edit,
    evidence: &Evidence,
    told: Option<Stamp>,
    members: &Result<Vec<Member>>,
    wall_ms: u64,
) {
    let (view, name) = (edit.view, evidence.host);
    let Some(host) = view.hosts.get(name).filter(|host| may_be_safe(host)) else { return };
    let own = members.as_ref().map(|all| majority::carried(view, host, all)).unwrap_or_default();
    let mut keys =
        vec![Key::Host(name.into()), Key::Intent(name.into()), Key::HostGuard(name.into())];
    keys.extend((!own.is_empty()).then(majority::guard));
    let is_new = |key: &Key| view.revision_of(key) > evidence.revision || edit.has_written(key);
    let is_news = has_unmarked_cordon(host) || host.intent.ledger_members != own;
    // Another host may yet give back a later intent, which a write to this one would outrank.
    let may_outrank = is_news && view.unanswered().len() > 0;
    // A ledger that is still gathering may not know which other members were called safe.
    if keys.iter().any(is_new) || (may_outrank || !own.is_empty()) && view.is_gathering() {
        return;
    }
    // A host that is safe goes on refusing guests, so a later intent changes nothing in that.
    let is_told = told == Some(host.intent.stamp);
    let is_shut = is_told || view.may_be_rebooted(host);
    if !is_shut && host.age_of_intent() < TELLING {
        return;
    }
    let of_host = match members {
        _ if !is_shut => {
            Some(format!("{name} has not stored its cordon, nor has another host for it"))
        }
        Ok(members) => majority::obstacle(view, name, &own, members),
        Err(problem) => Some(format!("the ledger's members cannot be listed: {problem}")),
    };
    let unread = (evidence.inventory.rescues.is_none())
        .then(|| format!("{name} cannot read its data folder, which may have a guest's last copy"));
    let obstacle = leftover(host, evidence.inventory)
        .or_else(|| last_copy(view, host, Some(evidence.inventory)))
        .or_else(|| awaited_vm(view, host))
        .or(unread.or(of_host).map(|reason| (String::new(), reason)));
    if obstacle.is_none() && !is_told {
        return;
    }
    let emptied = host.boot().filter(|_| obstacle.is_none()).map(|boot| Emptied {
        intent: host.intent.stamp,
        boot,
        incarnation: view.incarnation,
    });
    if emptied.is_some() && is_news {
        if host.intent.ledger_members != own {
            edit.touch(majority::guard());
        }
        // The host has not heard of a drain's cordon that this write is the first to add.
        let known = host.intent.cordons.len();
        intent::amend(edit, host, wall_ms, |intent| {
            for cordon in &mut intent.cordons[..known] {
                match host.locked_for() {
                    Some(id) => cordon.found_ready |= cordon.drain == Some(id),
                    None => cordon.found_safe = true,
                }
            }
            intent.ledger_members = own;
        });
    }
    // A plain drain goes on naming the guests that stay.
    let rest = if host.is_vacant() { Status::default() } else { host.status.clone() };
    let status = Status { emptied, obstacle, ..rest };
    if host.status != status {
        edit.put(Key::Status(name.into()), &status);
    }
    keys.into_iter().for_each(|key| edit.require(key));
}

/// A host that is called safe takes no guest, so a pinned VM would stay lost.
fn awaited_vm(view: &View, host: &HostEntry) -> Option<(String, String)> {
    let mut lost = host.lost.iter().map(|id| &view.guests[id].facts);
    let vm = lost.find(|it| {
        it.machine.is_some() && view.rules.of(it.id).pinned || host.intent.is_staying(it.id)
    })?;
    Some((vm.name.clone(), "this lost VM is pinned here; recover, unpin or delete it".into()))
}

/// What the host still has, although the ledger knows of nothing there.
pub(super) fn leftover(host: &HostEntry, inventory: &Inventory) -> Option<(String, String)> {
    let is_locked = |id| host.locked_stay(id).is_some();
    let stays = |id| is_locked(id) && inventory.staying.contains(&id);
    let process = inventory.copies.iter().find(|copy| !stays(copy.guest.id)).map(|copy| {
        let reason = match is_locked(copy.guest.id) {
            true => "its host has not confirmed that it is off, and not held",
            false => "a process of this guest has not answered or ended",
        };
        (copy.guest.name.clone(), reason.to_owned())
    });
    let is_writing = inventory.unfinished_snapshots > 0;
    let snapshot = is_writing.then(|| "a snapshot is being written".to_owned());
    process.or(snapshot.or(inventory.reboot_obstacle.clone()).map(|reason| (String::new(), reason)))
}
