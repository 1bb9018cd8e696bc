//! Has another host carry a new guest before its create is acknowledged.

use std::time::Duration;

use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use stillpoint_api::{Problem, Result};
use stillpoint_handoff::GuestId;
use stillpoint_protocol::record::Offer;
use stillpoint_protocol::{FilesAre, LocalDisks, Peer, spawn};
use stillpoint_runstate::is_same_recovery;
use stillpoint_state::carried::guest_name;
use stillpoint_state::carried::living::item_of;
use stillpoint_state::key::Key;
use stillpoint_state::records::{GuestRecord, Life};
use stillpoint_state::store::Edit;
use stillpoint_state::view::View;
use tokio::time::{Instant, sleep};

use crate::Controller;
use crate::guests::redefine::note_edition;

/// A busy disk can take seconds over a flush.
const STORING: Duration = Duration::from_secs(8);
/// Carriers that answer no call for this long count as down, whatever their heartbeats say.
const CALLING: Duration = Duration::from_secs(3);
const REST: Duration = Duration::from_millis(100);

/// Takes in a guest that no host has reported. It is called lost only once every host has answered
/// or is retired.
pub(super) fn restore(edit: &mut Edit, guest: GuestRecord) {
    let (view, id) = (edit.view, guest.facts.id);
    let keys = [Key::Guest(id), Key::Grave(id), Key::Deletion(id)];
    if let Some(known) = view.guests.get(&id).filter(|_| !edit.has_written(&keys[0])) {
        // A recovery that came after the change has used the definition that the ledger has.
        let is_same_life = known.generation <= guest.generation
            || is_same_recovery(known.generation, guest.generation);
        if is_same_life && known.recovering_on.is_empty() {
            note_edition(edit, None, &guest.facts);
        }
        return;
    }
    let used = &view.used_names;
    let is_deleted = view.was_deleted(id, guest.generation)
        || has_lost_its_disks(view, &guest)
        || used.contains_carried(guest_name(&guest.facts)) && used.may_contain_id(id);
    if is_deleted || !view.may_lack_guest(id) || keys.iter().any(|key| edit.has_written(key)) {
        return;
    }
    keys.into_iter().for_each(|key| edit.require(key));
    let host_unknown = view.host_is(&guest.host, |it| it.audited) || view.may_have_moved(&guest);
    let (life, inferred_in) = (Life::Lost, Some(view.incarnation));
    let missing = GuestRecord { life, inferred_in, host_unknown, is_unreported: true, ..guest };
    edit.put(Key::Guest(id), &missing);
    if view.revision_of(&Key::NamesLost) == 0 {
        edit.touch(Key::NamesLost);
    }
}

/// Whether a namesake runs on its local disks, which only one that was booted in its place can.
fn has_lost_its_disks(view: &View, guest: &GuestRecord) -> bool {
    let Some(set) = LocalDisks::set_of(&guest.facts.machine) else { return false };
    view.guests_named(&guest.facts.name).any(|other| {
        other.life == Life::Live
            && LocalDisks::set_of(&other.facts.machine) == Some(set)
            && view.host_is(&other.host, |host| {
                host.audited && host.disk_copy(set).is_some_and(|it| it.state == FilesAre::InUse)
            })
    })
}

impl Controller {
    /// Returns once a host other than the guest's own has its entry on disk, if a sound one is up.
    pub(crate) async fn entrust_guest(&self, id: GuestId) -> Result<()> {
        let (began, mut has_answer) = (Instant::now(), false);
        while began.elapsed() < STORING {
            let (item, carriers, is_gathering) = {
                let view = self.store.view();
                let Some(guest) = view.guests.get(&id) else { break };
                if guest.life != Life::Live {
                    return Ok(());
                }
                (item_of(guest), view.other_carriers(guest), view.is_gathering())
            };
            let is_needed = is_gathering || carriers.iter().any(|(_, is_fit)| *is_fit);
            let offer = |durably| {
                let call = |(peer, _): &(Peer, bool)| {
                    let (this, peer, put) = (self.shared(), peer.clone(), [item.clone()]);
                    let offer = Offer { durably, ..Offer::default() };
                    spawn(async move { this.offer(&peer, &put, offer).await.is_ok() })
                };
                let calls: FuturesUnordered<_> = carriers.iter().map(call).collect();
                calls.any(|is_taken| async { is_taken.unwrap_or(false) })
            };
            if offer(true).await || !is_needed {
                return Ok(());
            }
            has_answer = has_answer || offer(false).await;
            if !has_answer && !is_gathering && began.elapsed() >= CALLING {
                tracing::warn!(guest = %id, "no other host can be called to carry a new guest");
                return Ok(());
            }
            sleep(REST).await;
        }
        Err(Problem::unreachable(
            "the guest has started, but no other host has stored its definition; repeat the call",
        ))
    }
}
