//! Brings a host's part of the record and the ledger into agreement, in both directions.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use futures_util::future::join_all;
use stillpoint_api::{Problem, Result};
use stillpoint_protocol::record::{Digests, Entry, Holdings, Label, Offer, batch};
use stillpoint_protocol::{HostClient, Peer};
use stillpoint_state::carried::Subject;
use stillpoint_state::carried::index::{DOMAIN, Item};
use stillpoint_state::hosts::heartbeat_interval;
use stillpoint_state::hosts::intent::Intent;
use stillpoint_state::key::Key;
use stillpoint_state::records::GuestRecord;
use stillpoint_state::view::View;
use tokio::time::Instant;

use super::frugal::Frugal;
use super::restore::{is_twin, restore};
use crate::Controller;

const CALL_BUDGET: Duration = Duration::from_millis(1500);

/// Enough for 30 MiB. What is left waits for the next heartbeat.
const MAX_ROUNDS: usize = 16;

/// Well within one message.
const REVOCATIONS_AT_ONCE: usize = 2048;

/// Of the hosts that one change concerns. The others are told by their own controllers meanwhile.
pub(super) const MAX_TOLD: usize = 32;

/// What is taken back from a host.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Scope {
    All,
    /// For a first answer. Nearly all of those are about to be reported by their own hosts.
    NoLivingGuests,
}

/// The subjects on which the host claims to know better than the ledger.
fn news(view: &View, host: &str, labels: &BTreeMap<String, Label>, scope: Scope) -> Vec<String> {
    let is_recent = view.is_within_horizon(labels);
    let is_news = |(subject, label): &(&String, &Label)| match Subject::parse(subject) {
        None => false,
        Some(Subject::Rules(guest)) if view.has_outlived(guest, host) => false,
        Some(Subject::Grave(_)) if view.has_trimmed_grave(label.version) => false,
        Some(Subject::Deletion(_)) if view.has_trimmed_deletion(label.version) => false,
        Some(Subject::Order(_)) if view.has_trimmed_order(label.version) => false,
        Some(Subject::Guest(id)) if view.may_lack_edition(id, label.version) => true,
        Some(Subject::Guest(id)) => scope == Scope::All && is_recent && view.may_lack_guest(id),
        // Hosts that can vouch for the guest come first.
        Some(Subject::Loss(_)) if !is_recent && view.is_gathering() => false,
        Some(Subject::Loss(guest)) => {
            view.may_lack_loss(guest, label.version)
                || view.may_lack_saved_copy(guest, label.version)
                || view.may_lack_successor(guest, label.version)
                || view.may_lack_last_edition(guest, label.version)
        }
        Some(it) => view.carried.get(&it).is_none_or(|known| {
            let is_own = matches!(&it, Subject::Host(name) if name == host);
            label.version > known.label.version
                || is_own && known.entry.forks_from(**label)
                || is_twin(&it, known.label, **label)
        }),
    };
    labels.iter().filter(is_news).map(|(subject, _)| subject.clone()).collect()
}

/// For an entry from behind the horizon.
fn doubt_loss(entry: &mut Entry) {
    if let Some(Subject::Loss(_)) = Subject::parse(&entry.subject)
        && let Ok(guest) = serde_json::from_str(&entry.value)
    {
        let doubted = GuestRecord { maybe_deleted: true, ..guest };
        entry.value = serde_json::to_string(&doubted).expect("it has only string keys");
    }
}

/// A revocation is never old, and the ledger may have lost it again since it took it back.
fn may_be_dropped(subject: &str, forged: &BTreeSet<String>) -> bool {
    match Subject::parse(subject) {
        Some(Subject::Revoked(_)) => forged.contains(subject),
        known => known.is_some(),
    }
}

impl Controller {
    pub(crate) async fn offer(
        &self,
        peer: &Peer,
        put: &[Arc<Item>],
        offer: Offer,
    ) -> Result<Holdings> {
        let put = batch(put.iter().map(|item| item.signed(&self.config.key)));
        let revocations = {
            // With the digest, a blank host would take the list for whole.
            let view = self.store.view();
            let is_whole = !self.may_lack_revocations(&view, stillpoint_router::name_of(peer));
            is_whole.then(|| view.carried.revocations_digest())
        };
        let host = HostClient { network: &Frugal(self), peer, budget: CALL_BUDGET };
        host.exchange(Offer { put, revocations, ..offer }).await
    }

    /// Takes back what a host knows better, the first time that it answers this incarnation.
    pub(crate) async fn recall_from(&self, name: &str, peer: &Peer, has: Digests) -> Result<()> {
        let expected = self.store.view().digests(name);
        if has == (Digests { names: has.names, ..expected }) {
            return Ok(());
        }
        let offer = Offer { expected: Some(expected), ..Offer::default() };
        let Holdings { mut labels, unsigned_mark, .. } = self.offer(peer, &[], offer).await?;
        let is_gathering = self.store.view().is_gathering();
        let scope = if is_gathering { Scope::NoLivingGuests } else { Scope::All };
        let own = labels.remove_entry(&Subject::Host(name.into()).to_string());
        self.take_back(name, peer, &labels, scope).await?;

        // A host may not know that it was retired, so the others get a moment to speak for it.
        let deadline = Instant::now() + heartbeat_interval(&self.store.view()).mul_f64(1.5);
        let is_spoken_for = |view: &View| {
            view.carried.has_joined(name) || !view.is_gathering() || view.unanswered().len() == 0
        };
        self.store.wait_for(Key::Intent(name.into()), deadline, is_spoken_for).await;
        self.take_back(name, peer, &own.into_iter().collect(), scope).await?;
        match unsigned_mark {
            Some(intent) => self.take_back_unsigned(name, intent).await,
            None => Ok(()),
        }
    }

    /// Returns the subjects whose entries no controller has signed.
    pub(super) async fn take_back(
        &self,
        name: &str,
        peer: &Peer,
        labels: &BTreeMap<String, Label>,
        scope: Scope,
    ) -> Result<BTreeSet<String>> {
        let (mut want, mut forged) =
            (news(&self.store.view(), name, labels, scope), BTreeSet::new());
        for _ in 0..MAX_ROUNDS {
            if want.is_empty() {
                return Ok(forged);
            }
            let asked = Offer { want: want.clone(), ..Offer::default() };
            let given = self.offer(peer, &[], asked).await?.entries;
            let mut entries = Vec::new();
            for signed in &given {
                match self.config.key.verify(DOMAIN, signed) {
                    Some(entry) => entries.push(entry),
                    None => forged.extend(signed.unverified().map(|entry| entry.subject)),
                }
                tokio::task::consume_budget().await;
            }
            if entries.len() < given.len() {
                tracing::warn!(host = name, "ignoring entries that no controller has signed");
            }
            if !self.store.view().is_within_horizon(labels) {
                entries.iter_mut().for_each(doubt_loss);
            }
            let _permit = self.audits.acquire().await;
            if !entries.is_empty() {
                self.store.transact_in_batches(stillpoint_state::request::note_recall).await?;
            }
            self.store.transact_in_batches(|edit| restore(edit, &entries)).await?;
            want.drain(..if given.is_empty() { want.len() } else { given.len().min(want.len()) });
        }
        Err(Problem::unreachable(format!("{name} has more of the record to give back")))
    }

    /// Nobody signed what 0.2 left on a host, so that counts only as the host's own cordon.
    async fn take_back_unsigned(&self, name: &str, intent: serde_json::Value) -> Result<()> {
        let Some(intent) =
            serde_json::from_value::<Intent>(intent).ok().filter(Intent::is_cordoned)
        else {
            return Ok(());
        };
        let written = self.store.transact(|edit| {
            let known =
                edit.view.hosts.get(name).map(|host| host.intent.clone()).unwrap_or_default();
            if intent.stamp > known.stamp && !known.is_cordoned() && !known.retired {
                let (stamp, lives) = (edit.view.next_stamp(self.wall_ms()), known.lives);
                let intent = Intent { stamp, lives, retired: false, ..intent.clone() };
                edit.put(Key::Intent(name.into()), &intent);
            }
            Ok(())
        });
        written.await
    }

    /// Gives the host its own entry, without which it takes no guest. Returns what it then has.
    pub(crate) async fn tell_own(
        &self,
        name: &str,
        peer: &Peer,
        mut has: Digests,
    ) -> Result<Digests> {
        let (own, revocations) = {
            let record = &self.store.view().carried;
            let mut missing = record.revocations_since(has.revocations);
            if missing.is_empty() && has.revocations != record.revocations_digest() {
                missing.extend(record.revocations().cloned());
            }
            (record.own(name), missing)
        };
        // First, since a host with old notes or none would take guests, and revoked tokens for them.
        for some in revocations.chunks(REVOCATIONS_AT_ONCE) {
            has = self.offer(peer, some, Offer::default()).await?.digests;
        }
        if own.label.digest == has.own {
            return Ok(has);
        }
        Ok(self.offer(peer, &[own], Offer::default()).await?.digests)
    }

    /// Makes a host that `has` this carry what it should. Returns what it then has.
    pub(crate) async fn tell_all(&self, name: &str, peer: &Peer, has: Digests) -> Result<Digests> {
        if self.store.view().is_gathering() {
            return self.tell_own(name, peer, has).await;
        }
        let (mut has, mut drop) = (has, Vec::new());
        let mut put = self.store.view().carried.revocations_since(has.revocations);
        for round in 0..MAX_ROUNDS {
            let (expected, names) = {
                let view = self.store.view();
                let expected = view.digests_for(name, has);
                // A host takes its first names for the sign that it has its guests' rules.
                let is_early = has.names == 0 && round == 0;
                let is_due = expected.names != has.names && !is_early;
                (expected, is_due.then(|| view.carried.names(name)))
            };
            if has == expected {
                break;
            }
            let names_seen = names.is_some().then_some(has.names);
            let offer =
                Offer { drop, names, names_seen, expected: Some(expected), ..Offer::default() };
            let Holdings { digests, mut labels, .. } = self.offer(peer, &put, offer).await?;
            has = digests;
            let forged = self.take_back(name, peer, &labels, Scope::All).await?;
            if self.store.view().is_gathering() {
                break;
            }
            // Without its own entry, the host would take one from a ledger that has just gone back.
            let own = Subject::Host(name.into()).to_string();
            let is_droppable =
                |(subject, _): &(String, Label)| *subject != own || forged.contains(&own);

            let view = self.store.view();
            let share = view.share(name).filter(|_| has.share != expected.share);
            let revocations = (has.revocations != expected.revocations)
                .then(|| view.carried.revocations())
                .into_iter()
                .flatten();
            put = Vec::new();
            for item in share.chain(revocations) {
                match labels.get(&item.entry.subject) {
                    Some(label) if *label == item.label => _ = labels.remove(&item.entry.subject),
                    _ => put.push(item.clone()),
                }
            }
            if has.share != expected.share {
                put.extend(view.guests_for(name, has, &mut labels));
            }
            // The ledger has seen all that is left: it is old, forged or another host's to carry.
            labels.retain(|subject, _| may_be_dropped(subject, &forged));
            drop = labels.into_iter().filter(is_droppable).collect();
            if put.is_empty() && drop.is_empty() && (has.names != 0 || round > 0) {
                break;
            }
        }
        Ok(has)
    }

    /// Tells hosts of each other before a new cluster takes guests, in case its ledger is lost at once.
    pub(crate) async fn introduce_strangers(&self) {
        let hosts: Vec<_> = {
            let view = self.store.view();
            let joined = view.hosts.keys().filter(|name| view.carried.has_joined(name));
            joined.take(MAX_TOLD).map(|name| Subject::Host(name.to_string())).collect()
        };
        self.publish(hosts).await;
    }

    /// Spares a small cluster the wait for its next heartbeats, once the ring is whole.
    pub(crate) async fn deal_first_shares(&self) {
        let hosts: Vec<_> = {
            let view = self.store.view();
            let usable = view.hosts.values().filter(|host| host.is_usable()).take(MAX_TOLD);
            usable.filter_map(|host| Some((host.name.clone(), host.peer()?))).collect()
        };
        let exchanges = hosts.iter().map(|(name, peer)| async {
            let has = self.offer(peer, &[], Offer::default()).await?.digests;
            self.note_digests(name, self.tell_all(name, peer, has).await?);
            Ok::<_, Problem>(())
        });
        join_all(exchanges).await;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_host_is_told_to_drop_no_revocation_but_a_forged_one() {
        let forged = BTreeSet::from(["revoked/forged".to_owned()]);
        let subjects = ["revoked/signed", "revoked/forged", "host/a", "later/a"];
        assert_eq!(subjects.map(|it| may_be_dropped(it, &forged)), [false, true, true, false]);
    }
}
