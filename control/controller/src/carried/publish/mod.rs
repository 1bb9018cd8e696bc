//! Hands new entries to their carriers at once, ahead of the heartbeats that would.

mod revocations;

use std::collections::{BTreeMap, BTreeSet};
use std::future::ready;
use std::sync::Arc;
use std::time::Duration;

use futures_util::StreamExt;
use futures_util::future::join_all;
use futures_util::stream::FuturesUnordered;
use stillpoint_api::{Problem, Result};
use stillpoint_handoff::GuestId;
use stillpoint_protocol::record::Offer;
use stillpoint_protocol::{Peer, spawn};
use stillpoint_state::carried::Subject;
use stillpoint_state::carried::index::Item;
use stillpoint_state::view::View;
use tokio::time::{Instant, sleep, timeout, timeout_at};

use super::exchange::MAX_TOLD;
use crate::Controller;

/// How long an acknowledgement waits for hosts to learn of a change.
const TELLING: Duration = Duration::from_secs(1);

/// How long it tries for a disk, since a busy one can take seconds over a flush.
const STORING: Duration = Duration::from_secs(3);
const REST: Duration = Duration::from_millis(200);

/// The hosts that have an entry on disk.
#[must_use = "a lost ledger undoes what no host has stored"]
pub struct Keepers(BTreeSet<String>);

impl Keepers {
    pub fn has(&self, host: &str) -> bool {
        self.0.contains(host)
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn iter(&self) -> impl Iterator<Item = &str> {
        self.0.iter().map(String::as_str)
    }
}

fn unstored() -> Problem {
    Problem::unreachable(
        "the ledger has recorded this, but no host has stored it, so a lost ledger would undo it; \
         repeat the call when a host is up",
    )
}

impl Controller {
    /// What a change must pass before its caller is told of it: a host has it on disk.
    pub(crate) async fn entrust(&self, subject: Subject) -> Result<()> {
        self.entrust_besides(subject, None).await
    }

    /// The same, while one host is `absent` until the call has succeeded.
    pub(crate) async fn entrust_besides(
        &self,
        subject: Subject,
        absent: Option<&str>,
    ) -> Result<()> {
        let is_kept = |view: &View, keepers: &Keepers| {
            !keepers.is_empty() || view.needs_no_keeper(&subject, absent)
        };
        // A ledger that has restarted since the change may have handed out an older entry.
        let is_over =
            |view: &View, keepers: &Keepers| view.is_gathering() || is_kept(view, keepers);
        let keepers = self.spread_until(&subject, is_over).await;
        let view = self.store.view();
        if !view.is_gathering() && is_kept(&view, &keepers) { Ok(()) } else { Err(unstored()) }
    }

    /// For an answer that must wait for no disk: a host has the entry, and is about to store it.
    pub(crate) async fn hand_to_a_carrier(&self, subject: Subject) -> Result<()> {
        self.hand_to_any(|| self.entries([subject.clone()])).await
    }

    /// The same, for entries that the view need not have.
    pub(crate) async fn hand_to_any(
        &self,
        entries: impl Fn() -> Vec<(Subject, Arc<Item>)>,
    ) -> Result<()> {
        let deadline = Instant::now() + STORING;
        loop {
            let entries = entries();
            if entries.is_empty() {
                return Ok(());
            }
            let calls = FuturesUnordered::from_iter(self.start_deliveries(entries, false));
            if calls.any(|taker| ready(taker.is_some())).await {
                return Ok(());
            }
            if Instant::now() >= deadline {
                return Err(unstored());
            }
            sleep(REST).await;
        }
    }

    /// Offers the entry until its keepers are `enough`, or its time is up.
    pub(crate) async fn spread_until(
        &self,
        subject: &Subject,
        enough: impl Fn(&View, &Keepers) -> bool,
    ) -> Keepers {
        let (deadline, mut first) = (Instant::now() + STORING, Vec::new());
        loop {
            // The same version each time, since a slow disk may never have the newest.
            if first.is_empty() {
                first = self.entries([subject.clone()]);
            }
            let keepers = Keepers(self.deliver_entries(first.clone(), true).await);
            if enough(&self.store.view(), &keepers) || Instant::now() >= deadline {
                return keepers;
            }
            sleep(REST).await;
        }
    }

    /// For a change that needs a certain host to have it.
    pub(crate) async fn spread(&self, subjects: [Subject; 1], durably: bool) -> Keepers {
        Keepers(self.deliver_entries(self.entries(subjects), durably).await)
    }

    /// Gives these entries' carriers a moment to learn of them. No answer may rest on it.
    pub(crate) async fn publish(&self, subjects: impl IntoIterator<Item = Subject>) {
        self.deliver_entries(self.entries(subjects), false).await;
    }

    /// The same for these guests' deletions or losses, for which a hung carrier must cost little.
    pub(crate) async fn publish_ends(&self, guests: &[GuestId]) {
        let subjects: Vec<_> = {
            let view = self.store.view();
            let all = guests.iter().flat_map(|id| [Subject::Deletion(*id), Subject::Loss(*id)]);
            all.filter(|subject| view.carried.get(subject).is_some()).collect()
        };
        let _ = timeout(REST, self.publish(subjects)).await;
    }

    fn entries(&self, subjects: impl IntoIterator<Item = Subject>) -> Vec<(Subject, Arc<Item>)> {
        let view = self.store.view();
        let subjects: BTreeSet<_> = subjects.into_iter().take(MAX_TOLD).collect();
        let entry = |subject| view.carried.get(&subject).cloned().map(|item| (subject, item));
        subjects.into_iter().filter_map(entry).collect()
    }

    /// Returns the hosts that took theirs: to disk, if `durably`.
    async fn deliver_entries(
        &self,
        entries: Vec<(Subject, Arc<Item>)>,
        durably: bool,
    ) -> BTreeSet<String> {
        join_all(self.start_deliveries(entries, durably)).await.into_iter().flatten().collect()
    }

    /// Each ends with its host's name, if that has taken its entries in time.
    fn start_deliveries(
        &self,
        entries: Vec<(Subject, Arc<Item>)>,
        durably: bool,
    ) -> Vec<impl Future<Output = Option<String>> + use<>> {
        let mut parcels: BTreeMap<String, (Peer, Vec<Arc<Item>>)> = BTreeMap::new();
        {
            let view = self.store.view();
            for (subject, item) in &entries {
                // One that has not answered may hold a cordon that its first entry would end.
                let carriers = view.carriers_of(subject).into_iter().map(|name| &view.hosts[name]);
                for host in carriers.filter(|host| host.audited) {
                    let Some(peer) = host.peer() else { continue };
                    let parcel = parcels.entry(host.name.clone()).or_insert((peer, Vec::new()));
                    parcel.1.push(item.clone());
                }
            }
        }
        let deadline = Instant::now() + TELLING;
        let calls = parcels.into_iter().map(|(name, (peer, put))| {
            let this = self.shared();
            let call = spawn(async move {
                let held = this.offer(&peer, &put, Offer { durably, ..Offer::default() }).await?;
                this.note_digests(&name, held.digests);
                Ok::<_, Problem>(name)
            });
            async move { timeout_at(deadline, call).await.ok()?.ok()?.ok() }
        });
        calls.collect()
    }
}
