//! An audit: fetches a host's inventory, puts the ledger right, and tells the host its own entry.

use std::collections::BTreeSet;
use std::time::Duration;

use stillpoint_api::{Problem, Result};
use stillpoint_protocol::{HostClient, HostFacts, Identity, Inventory, Network, Peer, spawn};
use stillpoint_state::carried::Subject;
use stillpoint_state::guests::life::Evidence;
use stillpoint_state::guests::{forgotten, ownership};
use stillpoint_state::hosts::problems::unreported_facts;
use stillpoint_state::hosts::{Snapshots, holder, retirees};
use stillpoint_state::key::Key;
use stillpoint_state::records::HostRecord;
use stillpoint_state::store::Edit;
use stillpoint_state::view::View;
use tokio::time::Instant;

use super::{machine, repair, safety};
use crate::Controller;
use crate::carried::Frugal;
use crate::gathering::{note_agreement, note_first_answer, note_unknown_copies};
use crate::guests::rescues;

pub(super) const CALL_BUDGET: Duration = Duration::from_millis(1500);

/// An older inventory is not acted on. Deleted guests are remembered for longer than this.
const SHELF_LIFE: Duration = Duration::from_secs(30);

pub enum AuditError {
    Unanswered,
    Unfinished(Problem),
}

impl Controller {
    /// The host has `patience` to answer.
    pub(super) async fn audit(&self, name: &str, patience: Duration) -> Result<(), AuditError> {
        let unfiled = self.with_presence(name, |presence| presence.unfiled.take());
        let announced = unfiled.as_ref().map(|(facts, _)| Peer {
            identity: Identity::Host(name.to_owned()),
            address: facts.address.clone(),
        });
        let (peer, incarnation, revision, may_have_forgotten, barred) = {
            let view = self.store.view();
            // A daemon that is too old counts as silent, so nothing is concluded from its answers.
            let peer =
                announced.or_else(|| view.hosts.get(name).filter(|it| !it.is_too_old())?.peer());
            let barred = repair::overdue_creations(&view, name);
            let is_audited = view.host_is(name, |host| host.audited);
            (
                peer.ok_or(AuditError::Unanswered)?,
                view.incarnation,
                view.revision,
                !is_audited || unfiled.is_some(),
                barred,
            )
        };
        let asked = Instant::now();
        // Late heartbeats bring on audits, whose handshakes would make the next ones later still.
        let network: &dyn Network = if self.is_hampered() { &Frugal(self) } else { &*self.network };
        let host = HostClient { network, peer: &peer, budget: patience };
        let auditor = may_have_forgotten.then_some(incarnation);
        let inventory = host.inventory(may_have_forgotten, barred.clone(), auditor).await;
        self.with_presence(name, |presence| presence.is_unanswered = inventory.is_err());
        let mut inventory = inventory.map_err(|_| AuditError::Unanswered)?;
        if machine::is_from_another(&self.store.view(), name, &inventory, unfiled.as_ref()) {
            return Err(AuditError::Unanswered);
        }
        let heard = self.with_presence(name, |presence| presence.heard.replace(Instant::now()));
        // The host may not have the answer to the very heartbeat that brought this audit on.
        inventory.is_unheard &= heard.is_none_or(|heard| heard + CALL_BUDGET < asked);
        if let Some(beat) = &inventory.lost_heartbeat {
            self.with_presence(name, |presence| presence.oldest_hold.clone_from(&beat.oldest_hold));
        }

        let ended = ownership::surely_deleted(&self.store.view(), name, &inventory);
        self.note_deleted(name, &ended);
        let evidence = Evidence {
            host: name,
            inventory: &inventory,
            incarnation,
            revision,
            asked,
            barred: &barred,
            attempts: &self.forgotten_attempts(name, &inventory.attempts),
            arrived: &self.proven_arrivals(name, &inventory),
        };
        self.act_on(&evidence, &peer, unfiled).await.map_err(AuditError::Unfinished)
    }

    async fn act_on(
        &self,
        evidence: &Evidence<'_>,
        peer: &Peer,
        unfiled: Option<(HostFacts, u64)>,
    ) -> Result<()> {
        let Evidence { host: name, inventory, .. } = *evidence;
        let incarnation = evidence.incarnation;
        // A stale view must not be told to the host.
        self.store.sync().await?;
        if self.store.view().incarnation != incarnation {
            return Err(Problem::unreachable("the inventory is out of date"));
        }
        let has_joined = self.store.view().carried.has_joined(name);
        if !self.store.view().host_is(name, |host| host.audited) {
            self.hear_first(name, peer, inventory).await?;
        }
        let mut has = inventory.record;
        if unfiled.is_some() {
            has = self.tell_own(name, peer, has).await?;
        }

        if !evidence.barred.is_empty() {
            Box::pin(self.note_unrecorded_starts(evidence)).await?;
        }
        let told = self.lasting_cordon(name, inventory).await;
        let is_clear = told.is_some() && safety::has_nothing(&self.store.view(), name, inventory);
        let members = self.members_for_verdict(name, evidence.asked, is_clear).await;
        let permit = self.audits.acquire().await;
        let was_up = self.store.view().host_is(name, |host| host.is_up());
        let holder = || Some(self.store.view().carried.get(&Subject::Holder(name.into()))?.label);
        let (mut is_stale, held_by) = (false, holder());
        let repairs = self.store.transact_in_batches(|edit| {
            let view = edit.view;
            is_stale = view.incarnation != evidence.incarnation
                || evidence.asked.elapsed() > SHELF_LIFE
                || view.host_is(name, |host| host.is_fenced())
                    && view.revision_of(&Key::Fence(name.into())) > evidence.revision
                || machine::is_from_another(view, name, inventory, unfiled.as_ref());
            if is_stale || view.host_is(name, |host| host.intent.retired) {
                return;
            }
            if self.with_presence(name, |presence| presence.agreed == Some(view.incarnation)) {
                note_agreement(edit, name);
            }
            if let Some(kept) = &inventory.snapshots
                && view.revision_of(&Key::Snapshots(name.into())) <= evidence.revision
            {
                Snapshots::note(edit, name, kept);
            }
            crate::guests::redefine::note_editions(edit, name, inventory);
            if edit.is_full() {
                return;
            }
            repair::repair(edit, evidence, !view.is_gathering(), self.wall_ms());
            rescues::repair(edit, evidence);
            if edit.is_full() {
                return;
            }
            note_unknown_copies(edit, name, inventory);
            match &unfiled {
                Some((facts, boot)) => self.file(edit, evidence, facts, *boot),
                None if self.wants_filing(view, evidence) => {}
                None if !view.host_is(name, |host| host.is_one_machine()) => {}
                None => {
                    let Some(members) = &members else { return };
                    safety::judge(edit, evidence, told, members, self.wall_ms());
                }
            }
        });
        repairs.await?;
        drop(permit);
        if is_stale {
            return Err(Problem::unreachable("the inventory is out of date"));
        }
        if !was_up && unfiled.is_some() {
            tracing::info!(host = name, guests = inventory.copies.len(), "the host is up");
        }
        if has_joined && holder() != held_by {
            // If the ledger were lost now, it would keep the name for the machine before this one.
            let (this, holder) = (self.shared(), Subject::Holder(name.into()));
            spawn(async move { this.publish([holder]).await });
        }
        let had_no_record = self.store.view().host_is(name, |it| it.intent.retirees.had_no_record);
        if had_no_record && !inventory.dead.is_empty() {
            let note = |edit: &mut Edit| {
                retirees::note_known_loss(edit, name, self.wall_ms());
                Ok(())
            };
            self.store.transact(note).await?;
        }
        if self.store.view().host_is(name, |it| it.intent.retirees.may_have_had_others) {
            let note = |edit: &mut Edit| {
                retirees::note_answer(edit, name, self.wall_ms());
                Ok(())
            };
            self.store.transact(note).await?;
        }
        self.stop_strays(name, peer, &inventory.copies).await;
        let outdated = rescues::outdated(&self.store.view(), inventory.rescues.as_deref());
        for (guest, below) in outdated {
            // The next heartbeat asks for this again, so a full disk need not fail the audit.
            let _ = self.host_client(peer, CALL_BUDGET).outdate_rescues(guest, below).await;
        }
        self.tell_noted_ends(name, peer, inventory).await?;
        if !has_joined && !self.store.view().is_gathering() {
            // If the ledger were lost now, nothing would say that the host must be waited for.
            let others = self.publish([Subject::Host(name.into()), Subject::Holder(name.into())]);
            has = tokio::join!(biased; self.tell_all(name, peer, has), others).0?;
        }
        self.note_digests(name, self.tell_own(name, peer, has).await?);
        Ok(())
    }

    async fn tell_noted_ends(&self, name: &str, peer: &Peer, inventory: &Inventory) -> Result<()> {
        let noted_dead = || forgotten::noted_dead(&self.store.view(), name, inventory);
        let (deleted, dead) =
            (repair::noted_deletions(&self.store.view(), &inventory.deleted), noted_dead());
        let superseded = Vec::from_iter(ownership::superseded(&self.store.view(), name, inventory));
        if deleted.is_empty() && dead.is_empty() && superseded.is_empty() {
            return Ok(());
        }
        self.publish_ends(&[&deleted[..], &dead].concat()).await;
        // A host of 0.6.0 takes a death for a deletion, so it is told of none that has restarted there.
        let dead = &BTreeSet::from_iter(dead) & &BTreeSet::from_iter(noted_dead());
        let deaths = inventory.dead.iter().map(|(facts, generation)| (facts.id, *generation));
        let deaths =
            Vec::from_iter(deaths.filter(|(id, _)| dead.contains(id) && !deleted.contains(id)));
        let guests = deleted.into_iter().chain(deaths.iter().map(|(id, _)| *id)).collect();
        let deleted_at = inventory.deleted_at.iter().filter(|(id, _)| superseded.contains(id));
        let deleted_at = deleted_at.copied().collect();
        let host = self.host_client(peer, CALL_BUDGET);
        host.forget_deleted(guests, Some(superseded), Some(deaths), Some(deleted_at)).await
    }

    /// Has the next audit file facts that only this answer has brought, as it would a heartbeat's.
    fn wants_filing(&self, view: &View, evidence: &Evidence) -> bool {
        let Evidence { host: name, inventory, revision, .. } = *evidence;
        let host =
            view.hosts.get(name).filter(|_| view.revision_of(&Key::Host(name.into())) <= revision);
        let news = host.and_then(|host| unreported_facts(host, inventory));
        let Some(news) = news else { return false };
        self.with_presence(name, |presence| _ = presence.unfiled.get_or_insert(news));
        self.suspect(name);
        true
    }

    /// Before the host counts as having answered, the ledger has all of the record that it carries.
    async fn hear_first(&self, name: &str, peer: &Peer, inventory: &Inventory) -> Result<()> {
        let noted = self.store.transact_in_batches(|edit| {
            if !edit.view.host_is(name, |host| host.audited) {
                note_first_answer(edit);
            }
        });
        noted.await?;
        self.recall_from(name, peer, inventory.record).await?;
        self.recall_holder(name).await
    }

    /// Records the host as up. Last, so that nothing is placed on it before its guests are known.
    fn file(&self, edit: &mut Edit, evidence: &Evidence, facts: &HostFacts, boot: u64) {
        let (view, name) = (edit.view, evidence.host);
        let old = view.hosts.get(name).and_then(|host| host.record.as_ref());
        let keeper = match old {
            _ if self.inherits(view, name) => None,
            Some(old) if old.silent => Some(self.config.address.clone()),
            _ => old.and_then(|old| old.keeper.clone()),
        };
        let is_blank = evidence.inventory.record.own == 0
            || evidence.inventory.lacks_revocations
            || old.is_some_and(|old| old.may_lack_revocations);
        let record = HostRecord {
            facts: facts.clone(),
            boot,
            silent: false,
            audited: view.incarnation,
            keeper,
            rivals: old
                .map_or_else(|| holder::first_rivals(view, name, facts), |old| old.rivals.clone()),
            was_retired: false,
            may_lack_revocations: is_blank && self.may_lack_revocations(view, name),
            earlier_ticks: view.ticks_missing_from(name, facts),
        };
        if old.is_none_or(|old| old.record != record) {
            edit.put(Key::Host(name.to_owned()), &record);
        }
        stillpoint_state::fencing::record::note_return(edit, name, boot);
        holder::note(edit, name, &record);
    }
}
