//! Other hosts' notes of a deletion that the ledger has not taken.
//!
//! Without them, the deletion would end with its host's disk, and the guest would pass for lost. A
//! witness vouches for no stops, so as many are needed as make a stop durable.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use serde::{Deserialize, Serialize};
use stillpoint_api::{Cause, Code, Problem, Result};
use stillpoint_handoff::GuestId;
use stillpoint_protocol::{GuestFacts, Inventory, Peer, PeerClient};
use tokio::time::{sleep, timeout};

use crate::Host;

const STORING: Duration = Duration::from_secs(3);
const REST: Duration = Duration::from_millis(100);

/// Each inventory carries them.
const MAX_WITNESSED: usize = 1024;

/// Other hosts' deletions, with the generations of their copies, until the ledger has noted them.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Witnessed(BTreeMap<GuestId, (GuestFacts, Option<u64>)>);

impl Witnessed {
    pub fn guests(&self) -> impl Iterator<Item = GuestId> {
        self.0.keys().copied()
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn has(&self, guest: GuestId) -> bool {
        self.0.contains_key(&guest)
    }

    pub fn generation(&self, guest: GuestId) -> Option<u64> {
        self.0.get(&guest)?.1
    }

    pub fn forget(&mut self, guest: GuestId) {
        self.0.remove(&guest);
    }

    /// A controller takes such a word only once the guest's own host has not got the guest.
    pub fn add_to(&self, mut inventory: Inventory) -> Inventory {
        for (id, (facts, generation)) in &self.0 {
            inventory.deleted.push(*id);
            inventory.graves.push(facts.clone());
            inventory.deleted_at.extend(generation.map(|generation| (*id, generation)));
        }
        inventory
    }
}

impl Host {
    /// Returns once enough other hosts have this one's deletion on disk, or if none is needed.
    pub(crate) async fn until_witnessed(&self, guest: GuestId) {
        let mut witnesses = BTreeSet::new();
        while let Some(peers) = self.vouchers_for(guest, &witnesses).await {
            let (facts, generation, cause) = {
                let (notes, name) = (&self.registry.lock().notes, &self.config.name);
                // Hosts of 0.4.0 are no neighbours.
                let is_alone = peers.is_empty() && !notes.record.has_a_host_besides(name);
                // A retired host ends only stray copies, of guests that were given up.
                if is_alone || notes.record.is_retired(name) {
                    return;
                }
                let Some(facts) = notes.graves(false).find(|it| it.id == guest) else { return };
                (facts.clone(), notes.generation_deleted(guest), notes.deleter(guest))
            };
            let tell = |(host, peer): (String, Peer)| {
                let (facts, cause) = (facts.clone(), cause.clone());
                async move {
                    let to = PeerClient { network: &*self.network, peer: &peer, budget: STORING };
                    to.witness_deletion(facts, generation, cause).await.map(|()| host)
                }
            };
            let mut calls: FuturesUnordered<_> = peers.into_iter().map(tell).collect();
            while let Some(answer) = calls.next().await {
                witnesses.extend(answer);
                if self.vouchers_for(guest, &witnesses).await.is_none() {
                    return;
                }
            }
            sleep(REST).await;
        }
    }

    /// Keeps a recovery from overtaking this host's word to the ledger.
    pub(crate) fn check_not_witnessed(&self, guest: GuestId) -> Result<()> {
        if self.registry.lock().notes.witnessed.0.contains_key(&guest) {
            let name = &self.config.name;
            return Err(Problem::new(
                Code::NotFound,
                format!("{name} was told that the guest has been deleted"),
            ));
        }
        Ok(())
    }

    pub(crate) async fn witness(
        &self,
        guest: GuestFacts,
        generation: Option<u64>,
        cause: Option<Cause>,
    ) -> Result<()> {
        let (name, id) = (&self.config.name, guest.id);
        self.update(|registry| {
            // From the guest's own host, the word would count at once.
            if registry.copies_of(id).iter().any(|copy| copy.has_right()) {
                return Err(Problem::new(Code::AlreadyExists, format!("{name} runs that guest")));
            }
            let all = &mut registry.notes.witnessed.0;
            if all.len() >= MAX_WITNESSED && !all.contains_key(&id) {
                return Err(Problem::new(Code::Overloaded, format!("{name} keeps too many")));
            }
            all.insert(id, (guest, generation));
            registry.notes.note_deleter(id, cause);
            Ok(())
        })?;
        self.notes_changed.notify_one();
        self.beat_now.notify_one();
        let kept = self.until(|it| {
            let in_ledger = !it.notes.witnessed.0.contains_key(&id);
            (in_ledger || it.stored_notes.witnessed.0.contains_key(&id)).then_some(())
        });
        let late = |_| Problem::unreachable(format!("{name} cannot write its notes"));
        timeout(STORING, kept).await.map_err(late)
    }
}
