//! Snapshots are files on hosts. The ledger knows only their ids, to name them at a retirement.

use std::time::Duration;

use futures_util::{StreamExt, stream};
use stillpoint_api::{
    Code, Filter, LogEvent, Problem, Result, Snapshot, SnapshotList, Unlisted, snapshot_guest,
    snapshot_host,
};
use stillpoint_handoff::GuestId;
use stillpoint_protocol::{
    COMMAND_BUDGET, Deliver, GuestFacts, Peer, SnapshotBatch, SnapshotTaken, SnapshotTry,
};
use stillpoint_state::events::cause_to_relay;
use stillpoint_state::guests::time_to_fill;
use stillpoint_state::hosts::Snapshots;
use tokio::time::{Instant, timeout};

use super::DOUBLE_CHECK;
use super::slow_disks::{LONGEST_WORK, Work};
use crate::{Controller, paging};

const LIST_BUDGET: Duration = Duration::from_secs(4);

/// A snapshot that is still being written is waited for.
const FILE_BUDGET: Duration = Duration::from_secs(600);
const ASK_AGAIN_AFTER: Duration = Duration::from_secs(20);

pub(super) const HOSTS_AT_ONCE: usize = 256;

fn host_of(id: &str) -> Result<&str> {
    snapshot_host(id)
        .ok_or_else(|| Problem::new(Code::NotFound, format!("there is no snapshot {id:?}")))
}

impl Controller {
    pub(crate) async fn show_snapshot(&self, id: &str) -> Result<Snapshot> {
        let host = host_of(id)?;
        // Asks again now and then, so that one lost message does not cost the whole budget.
        let deadline = Instant::now() + FILE_BUDGET;
        let wait = async {
            let peer = self.peer_named(host)?;
            loop {
                let again = Instant::now() + ASK_AGAIN_AFTER;
                let found = self.host_client(&peer, ASK_AGAIN_AFTER).snapshot(id.into()).await;
                if found.is_ok() || !(again..deadline).contains(&Instant::now()) {
                    return found;
                }
            }
        };
        self.ask_keeper(host, wait).await
    }

    pub(crate) async fn remove_snapshot(&self, id: &str) -> Result<()> {
        let host = host_of(id)?;
        let delete = async {
            self.host_client(&self.peer_named(host)?, FILE_BUDGET)
                .delete_snapshot(id.into(), cause_to_relay())
                .await
        };
        if let Err(problem) = self.ask_keeper(host, delete).await {
            let is_missing = super::rescues::awaiting(&self.store.view(), id).is_some();
            if problem.code != Code::NotFound || !is_missing {
                return Err(problem);
            }
            self.transact_for_client(|edit| super::rescues::give_up(edit, id)).await?;
        }
        let guest_id = snapshot_guest(id).map(str::to_owned);
        let name =
            |id: &String| Some(self.store.view().guests.get(&id.parse().ok()?)?.facts.name.clone());
        let event = LogEvent::new("snapshot_deleted").host(host).subject(id);
        self.log_in_background(LogEvent {
            guest: guest_id.as_ref().and_then(name),
            guest_id,
            ..event
        });
        Ok(())
    }

    /// A silent host may come back, but asking a retired one again would be in vain for ever.
    async fn ask_keeper<T>(&self, host: &str, call: impl Future<Output = Result<T>>) -> Result<T> {
        self.unless_silent(host, FILE_BUDGET, call).await.map_err(|problem| {
            if problem.retryable && self.store.view().host_is(host, |host| host.intent.retired) {
                Problem::new(Code::NotFound, format!("{host} was retired, with its snapshots"))
            } else {
                problem
            }
        })
    }

    /// The hosts from `first` on that are not retired, and whether each is up. A ledger that lost its
    /// disk may know one only from a move or a drain.
    pub(super) fn named_hosts(
        &self,
        first: &str,
        is_wanted: impl Fn(&str) -> bool,
    ) -> Vec<(String, Option<Peer>, bool)> {
        let view = self.store.view();
        let hosts = view.hosts.range(first.to_owned()..);
        let hosts = hosts.filter(|(name, host)| !host.intent.retired && is_wanted(name));
        hosts.map(|(name, host)| (name.clone(), host.peer(), host.is_up())).collect()
    }

    /// By host, and then by id. A host that is silent is asked only if the filter names it.
    pub(crate) async fn list_snapshots(&self, filter: Filter) -> Result<SnapshotList> {
        let limit = paging::limit_of(&filter)?;
        self.caught_up().await?;
        let (after, only) = (filter.after.as_deref(), filter.host.as_deref());
        let first = after.map_or("", |id| snapshot_host(id).unwrap_or(id));
        if let Some(host) = only {
            self.host_named(&self.store.view(), host)?;
        }
        let hosts = self.named_hosts(first, |name| only.is_none_or(|only| only == name));
        let guest = &filter.guest;
        let ask = |(host, peer, is_up): (String, Option<Peer>, bool)| async move {
            let after = after.filter(|_| host == first).map(str::to_owned);
            let found = match peer.filter(|_| is_up || only.is_some()) {
                Some(peer) => self.snapshots_on(&peer, after, limit, guest).await,
                None => Err(Problem::unsent(format!("{host} is silent"))),
            };
            (host, found)
        };
        let mut answers = stream::iter(hosts).map(ask).buffered(HOSTS_AT_ONCE);
        let mut list = SnapshotList::default();
        while list.items.len() <= limit
            && let Some((host, found)) = answers.next().await
        {
            let details = match found {
                Ok(found) => {
                    list.items.extend(found.snapshots);
                    found.unreadable
                }
                Err(problem) if only.is_some() => return Err(problem),
                Err(problem) => vec![problem.detail],
            };
            let unlisted =
                details.into_iter().map(|detail| Unlisted { host: host.clone(), detail });
            list.unlisted.extend(unlisted);
        }
        if list.items.len() > limit {
            list.items.truncate(limit);
            list.next = list.items.last().map(|last| last.id.clone());
        }
        Ok(list)
    }

    /// More than `limit`, if the host has so many. Ends because each batch has later ids.
    async fn snapshots_on(
        &self,
        peer: &Peer,
        after: Option<String>,
        limit: usize,
        guest: &Option<String>,
    ) -> Result<SnapshotBatch> {
        let mut all = SnapshotBatch { next: after, ..SnapshotBatch::default() };
        loop {
            let wanted = (limit - all.snapshots.len()).saturating_add(1) as u64;
            let client = self.host_client(peer, LIST_BUDGET);
            let batch = client.snapshots(all.next.clone(), wanted, guest.clone()).await?;
            all.snapshots.extend(batch.snapshots);
            all.unreadable.extend(batch.unreadable);
            if batch.next <= all.next || all.snapshots.len() > limit {
                return Ok(all);
            }
            all.next = batch.next;
        }
    }

    /// Takes a snapshot, or finds the one that an earlier delivery of the request took.
    pub(super) async fn snapshot_guest(
        &self,
        guest: &GuestFacts,
        first: SnapshotTry,
    ) -> Result<Snapshot> {
        let snapshot = self.take_or_find(guest.id, guest.memory_bytes, first).await?;
        let event = LogEvent::new("snapshot_taken").guest(&guest.name, guest.id);
        self.log_in_background(event.host(&snapshot.host).subject(&snapshot.id));
        // Its host may die before it reports the file. But a backup does not need the ledger.
        let _ = timeout(DOUBLE_CHECK, self.note_snapshots_of(&snapshot.host)).await;
        Ok(snapshot)
    }

    pub(crate) async fn note_snapshots_of(&self, host: &str) -> Result<()> {
        let peer = self.peer_named(host)?;
        let inventory = self.host_client(&peer, DOUBLE_CHECK).inventory(false, Vec::new(), None);
        let Some(kept) = inventory.await?.snapshots else { return Ok(()) };
        let noted = self.store.transact(|edit| {
            Snapshots::note(edit, host, &kept);
            Ok(())
        });
        noted.await
    }

    pub(crate) async fn take_or_find(
        &self,
        id: GuestId,
        memory_bytes: u64,
        mut current: SnapshotTry,
    ) -> Result<Snapshot> {
        let due = Instant::now() + time_to_fill(memory_bytes) + current.max_hold;
        let deadline = due.max(Instant::now() + LONGEST_WORK);
        // Ends because each turn goes on to a later try, and the guest remembers only so many.
        loop {
            let this = &current;
            let call = |peer, budget| async move {
                let take = self.host_client(&peer, budget).take_snapshot(
                    id,
                    this.clone(),
                    cause_to_relay(),
                );
                self.while_at_work(&peer, Work::Snapshot, due, take).await
            };
            let snapshot = match self.follow(id, deadline, call).await? {
                SnapshotTaken::Here(snapshot) => return Ok(snapshot),
                SnapshotTaken::Unclosed(snapshot) => snapshot,
                SnapshotTaken::Elsewhere { id, hold } => match self.show_snapshot(&id).await {
                    Err(gone) if gone.code == Code::NotFound => {
                        current = current.following(hold);
                        continue;
                    }
                    found => found?,
                },
            };
            let closing = current.closing(snapshot.epoch);
            let closed = self.deliver(id, &closing, Instant::now() + COMMAND_BUDGET).await;
            SnapshotTry::check_closed(&snapshot.id, closed)?;
            // A keeper that misses this only has to reach the guest before it deletes the file.
            if let Ok(keeper) = self.peer_named(&snapshot.host) {
                _ = self
                    .host_client(&keeper, COMMAND_BUDGET)
                    .note_closed(snapshot.id.clone())
                    .await;
            }
            return Ok(snapshot);
        }
    }
}
