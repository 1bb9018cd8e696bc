//! An audit: fetches a host's inventory, puts the ledger right, and tells the host its standing.

use std::time::Duration;

use futures_util::future::join_all;
use stillpoint_api::{Problem, Result};
use stillpoint_wire::{HostFacts, Identity, Inventory, Peer, spawn};
use tokio::time::{Instant, timeout};

use super::machine;
use super::repair::{self, Evidence};
use super::safety;
use super::standing::{self, Memo};
use crate::Controller;
use crate::key::Key;
use crate::records::HostRecord;
use crate::store::Edit;

const CALL_BUDGET: Duration = Duration::from_millis(1500);

/// An older inventory is not acted on. Deleted guests are remembered for longer than this.
const SHELF_LIFE: Duration = Duration::from_secs(30);

/// How long an acknowledgement waits for hosts to learn of an operator's wish, and for how many.
/// The others are told by their own controllers at the same time.
const TELLING: Duration = Duration::from_secs(1);
const MAX_TOLD: usize = 32;

pub enum AuditError {
    Unanswered,
    Unfinished(Problem),
}

impl Controller {
    pub(super) async fn audit(&self, name: &str) -> Result<(), AuditError> {
        let unfiled = self.with_presence(name, |presence| presence.unfiled.take());
        let announced = unfiled.as_ref().map(|(facts, _)| Peer {
            identity: Identity::Host(name.to_owned()),
            address: facts.address.clone(),
        });
        let (peer, incarnation, revision, may_have_forgotten, barred) = {
            let view = self.store.view();
            let peer = announced.or_else(|| view.hosts.get(name)?.peer());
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
        let inventory = self
            .host_client(&peer, CALL_BUDGET)
            .inventory(may_have_forgotten, barred.clone())
            .await;
        let inventory = inventory.map_err(|_| AuditError::Unanswered)?;
        if machine::is_from_another(&self.store.view(), name, &inventory, unfiled.as_ref()) {
            return Err(AuditError::Unanswered);
        }
        self.with_presence(name, |presence| presence.heard = Some(Instant::now()));

        let evidence = Evidence {
            host: name,
            inventory: &inventory,
            incarnation,
            revision,
            asked,
            barred: &barred,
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
        let permit = self.audits.acquire().await;
        // A stale view must not be told to the host as its standing.
        self.store.sync().await?;

        let memo = Memo::of(&inventory.standing);
        let was_up = self.store.view().host_is(name, |host| host.is_up());
        let mut is_stale = false;
        let repairs = self.store.transact_in_batches(|edit| {
            let view = edit.view;
            is_stale = view.incarnation != evidence.incarnation
                || evidence.asked.elapsed() > SHELF_LIFE
                || machine::is_from_another(view, name, inventory, unfiled.as_ref());
            if is_stale || view.host_is(name, |host| host.mark.retired) {
                return;
            }
            let agreed =
                self.with_presence(name, |presence| presence.agreed == Some(view.incarnation));
            let (is_young, trusts_absence) = {
                let catch_up = self.catch_up.lock();
                (catch_up.is_young(), catch_up.trusts_absence(view, agreed))
            };
            // A host speaks for others only to a ledger that may have just forgotten.
            memo.restore(edit, name, is_young && !view.host_is(name, |host| host.audited));
            repair::repair(edit, evidence, trusts_absence, self.wall_ms());
            if edit.is_full() {
                return;
            }
            match &unfiled {
                Some((facts, boot)) => self.file(edit, evidence, facts, *boot),
                None if !view.host_is(name, |host| host.is_one_machine()) => {}
                None => safety::judge(edit, evidence, memo.stamp_of(name), self.wall_ms()),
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
        self.tell(name, peer, inventory).await
    }

    /// Records the host as up. Last, so that nothing is placed on it before its guests are known.
    fn file(&self, edit: &mut Edit, evidence: &Evidence, facts: &HostFacts, boot: u64) {
        let (view, name, inventory) = (edit.view, evidence.host, evidence.inventory);
        let old = view.hosts.get(name).and_then(|host| host.record.as_ref());
        let keeper = match old {
            _ if self.inherits(view, name) => None,
            Some(old) if old.silent => Some(self.config.address.clone()),
            _ => old.and_then(|old| old.keeper.clone()),
        };
        let had_past = inventory.standing.version != 0 || !inventory.copies.is_empty();
        let record = HostRecord {
            had_past,
            facts: facts.clone(),
            boot,
            silent: false,
            audited: view.incarnation,
            keeper,
            rivals: old.map(|old| old.rivals.clone()).unwrap_or_default(),
            was_retired: false,
        };
        if old.is_none_or(|old| old.record != record) {
            edit.put(Key::Host(name.to_owned()), &record);
        }
    }

    async fn tell(&self, name: &str, peer: &Peer, inventory: &Inventory) -> Result<()> {
        let client = self.host_client(peer, CALL_BUDGET);
        let news = standing::successor(&self.store.view(), name, &inventory.standing);
        let version = news.as_ref().unwrap_or(&inventory.standing).version;
        if let Some(news) = news {
            client.keep(news).await?;
        }
        self.with_presence(name, |presence| presence.standing_version = Some(version));
        let noted = repair::noted_deletions(&self.store.view(), &inventory.deleted);
        if !noted.is_empty() {
            client.forget_deleted(noted).await?;
        }
        Ok(())
    }

    /// Gives the hosts concerned, and the archivists if `archive`, a moment to learn of a change.
    pub(crate) async fn publish(&self, concerned: &[String], archive: bool) {
        let names: std::collections::BTreeSet<String> = {
            let view = self.store.view();
            let archivists = standing::archivists(&view).filter(|_| archive);
            let names = concerned.iter().take(MAX_TOLD).map(String::as_str).chain(archivists);
            names
                .filter(|name| view.host_is(name, |host| host.is_usable()))
                .map(str::to_owned)
                .collect()
        };
        let audits = names.into_iter().map(|name| {
            let controller = self.shared();
            spawn(async move { drop(controller.audit(&name).await) })
        });
        let _ = timeout(TELLING, join_all(audits)).await;
    }
}
