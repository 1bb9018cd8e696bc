//! Calls a host safe to reboot, or says why an empty one is not.

use stillpoint_wire::Inventory;

use super::mark;
use super::repair::Evidence;
use crate::key::{Key, hash};
use crate::records::{Emptied, Stamp, Status};
use crate::store::Edit;
use crate::view::{HostEntry, View};

/// A host that has not taken in its cordon by then blocks its drain.
const TELLING_MS: u64 = 6000;

/// Rewritten whenever the set of the ledger's members that may be rebooted changes.
pub fn majority_guard() -> Key {
    Key::name_guard(hash("the ledger's majority"))
}

/// Whether an inventory may change what is said of the host.
pub fn is_in_question(view: &View, host: &HostEntry) -> bool {
    let is_settled = host.is_safe_to_reboot(view.incarnation)
        && host.mark.cordons.iter().all(|cordon| cordon.found_safe)
        && host.mark.ledger_members.is_empty();
    host.is_usable() && host.mark.is_cordoned() && host.is_vacant() && !is_settled
}

/// `told` is the stamp of the mark by which the host refuses guests. Only the current one will do:
/// after an older cordon, an uncordon and a guest may still be on their way to it.
pub fn judge(edit: &mut Edit, evidence: &Evidence, told: Option<Stamp>, wall_ms: u64) {
    let (view, name) = (edit.view, evidence.host);
    let Some(host) = view.hosts.get(name).filter(|host| is_in_question(view, host)) else { return };
    let keys = [Key::Host(name.into()), Key::Mark(name.into()), Key::HostGuard(name.into())];
    let is_new = |key: &Key| view.revision_of(key) > evidence.revision || edit.has_written(key);
    if keys.iter().any(is_new) {
        return;
    }
    let mut obstacle = leftover(evidence.inventory);
    if told != Some(host.mark.stamp) {
        if host.is_safe_to_reboot(view.incarnation) || wall_ms < host.mark.stamp + TELLING_MS {
            return;
        }
        obstacle = Some((String::new(), format!("{name} has not stored its cordon; see its log")));
    }
    let emptied = host.boot().filter(|_| obstacle.is_none()).map(|boot| Emptied {
        mark: host.mark.stamp,
        boot,
        incarnation: view.incarnation,
    });
    if emptied.is_some() && host.mark.cordons.iter().any(|cordon| !cordon.found_safe) {
        // The host has not heard of a drain's cordon that this write is the first to add.
        let known = host.mark.cordons.len();
        mark::amend(edit, host, wall_ms, |mark| {
            mark.cordons[..known].iter_mut().for_each(|cordon| cordon.found_safe = true);
        });
    }
    let status = Status { emptied, obstacle, ..Status::default() };
    if host.status != status {
        edit.put(Key::Status(name.into()), &status);
    }
    keys.into_iter().for_each(|key| edit.require(key));
}

/// What the host still has, although the ledger knows of nothing there.
fn leftover(inventory: &Inventory) -> Option<(String, String)> {
    let process = inventory.copies.first().map(|copy| {
        (copy.guest.name.clone(), "a process of this guest has not answered or ended".to_owned())
    });
    let is_writing = inventory.unfinished_snapshots > 0;
    process.or(is_writing.then(|| (String::new(), "a snapshot is being written".to_owned())))
}
