//! The entries of living guests, by which a ledger that is lost with a host knows what ran there.
//!
//! An entry's label depends on the guest's id alone. So a move changes nothing that hosts carry, a
//! ledger that was rebuilt from inventories agrees with them, and the view keeps no second copy of
//! each definition.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use stillpoint_api::{Problem, Result};
use stillpoint_handoff::GuestId;
use stillpoint_protocol::record::{Entry, Offer, Sector, Version};
use stillpoint_protocol::{Peer, spawn};
use tokio::time::{Instant, sleep};

use super::index::{MAX_NAMES, guest_name, spot};
use super::{Item, Subject};
use crate::Controller;
use crate::key::Key;
use crate::records::{GuestRecord, Life};
use crate::store::Edit;
use crate::view::View;

/// A busy disk can take seconds over a flush.
const STORING: Duration = Duration::from_secs(8);
/// Carriers that answer no call for this long count as down, whatever their heartbeats say.
const CALLING: Duration = Duration::from_secs(3);
const REST: Duration = Duration::from_millis(100);

/// The digests of their labels, by place on the ring.
#[derive(Default)]
pub struct Living(BTreeMap<(u64, GuestId), u64>);

fn bare(id: GuestId) -> Arc<Item> {
    Item::new(&Subject::Guest(id), Version::default(), b"", false)
}

fn is_carried(guest: &&GuestRecord) -> bool {
    guest.life == Life::Live && !guest.maybe_deleted
}

impl Living {
    /// Follows a write of a guest's record.
    pub(super) fn note(&mut self, old: Option<&GuestRecord>, new: Option<&GuestRecord>) {
        let place = |id| (spot(&Subject::Guest(id)), id);
        match [old, new].map(|it| it.filter(is_carried).map(|guest| guest.facts.id)) {
            [None, Some(id)] => _ = self.0.insert(place(id), bare(id).label.digest),
            [Some(id), None] => _ = self.0.remove(&place(id)),
            _ => {}
        }
    }

    pub(super) fn within(&self, sector: Sector) -> impl Iterator<Item = (GuestId, u64)> {
        let start = (sector.first, GuestId(0));
        let all = self.0.range(start..).chain(self.0.range(..start));
        let inside = all.take_while(move |((at, _), _)| sector.contains(*at));
        inside.take(MAX_NAMES).map(|((_, id), digest)| (*id, *digest))
    }
}

pub(super) fn item_of(guest: &GuestRecord) -> Arc<Item> {
    let lasting = GuestRecord { dispute: None, inferred_in: None, ..guest.clone() };
    let record = serde_json::to_string(&lasting).expect("it has only string keys");
    Item::of(Entry { guest: Some(record), ..bare(guest.facts.id).entry.clone() })
}

impl View {
    pub(super) fn may_lack_guest(&self, id: GuestId) -> bool {
        !self.guests.contains_key(&id) && !self.has_grave(id)
    }

    /// The guest's carriers but for its own host, each with whether it is fit to store an entry.
    fn other_carriers(&self, guest: &GuestRecord) -> Vec<(Peer, bool)> {
        let subject = Subject::Guest(guest.facts.id);
        let others = self.record.carriers_of(&subject).filter(|name| *name != guest.host);
        let hosts = others.map(|name| &self.hosts[name]).filter(|host| host.audited);
        hosts.filter_map(|host| Some((host.peer()?, host.problems().next().is_none()))).collect()
    }
}

/// Takes in a guest that no host has reported. It is called lost only once every host has answered
/// or is retired.
pub(super) fn restore(edit: &mut Edit, guest: GuestRecord) {
    let (view, id) = (edit.view, guest.facts.id);
    let keys = [Key::Guest(id), Key::Grave(id), Key::Deletion(id)];
    let used = &view.used_names;
    let is_deleted = view.was_deleted(id, guest.generation)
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
