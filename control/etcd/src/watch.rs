//! A watch that moves from member to member.
//!
//! It covers the whole store, so every revision arrives, and a gap cannot pass unnoticed.

use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::Ordering;

use futures_util::stream::{self, BoxStream, StreamExt};
use stillpoint_ledger::{Change, LedgerError, Result, Revision, is_intact};
use tokio::time::sleep;

use crate::connection::WatchReplies;
use crate::guard::Guard;
use crate::ledger::RETRY_AFTER;
use crate::proto::{Event, Txn, Watch, WatchFrom, WatchReply};
use crate::session::{Seat, failure, unavailable};

/// The revision of an empty store, which no event has.
pub const FIRST_REVISION: Revision = 1;

struct Watcher {
    guard: Arc<Guard>,
    /// The last revision that was handed on.
    revision: Revision,
    /// Whole transactions: etcd never splits one over two replies unless it is asked to.
    events: VecDeque<Event>,
    source: Option<(Seat, WatchReplies)>,
}

pub(crate) fn changes(guard: Arc<Guard>, after: Revision) -> BoxStream<'static, Result<Change>> {
    let revision = after.max(FIRST_REVISION);
    let watcher = Watcher { guard, revision, events: VecDeque::new(), source: None };
    stream::unfold(Some(Box::new(watcher)), |watcher| async {
        let mut watcher = watcher?;
        let next = watcher.next().await;
        let watcher = next.is_ok().then_some(watcher);
        Some((next, watcher))
    })
    .boxed()
}

impl Watcher {
    async fn next(&mut self) -> Result<Change> {
        while self.events.is_empty() {
            match self.receive().await {
                Ok(()) => {}
                Err(end @ (LedgerError::Compacted | LedgerError::Reincarnated)) => return Err(end),
                Err(error) => {
                    self.guard.session.note_watch(Err(&error));
                    sleep(RETRY_AFTER).await;
                }
            }
        }
        self.revision += 1;
        let (revision, layout) = (self.revision, &self.guard.session.layout);
        if self.events[0].kv.mod_revision != revision {
            return Err(LedgerError::Compacted);
        }
        self.guard.newest.fetch_max(revision, Ordering::AcqRel);
        let mut writes = Vec::new();
        while let Some(event) = self.events.pop_front_if(|event| event.kv.mod_revision == revision)
        {
            if event.kv.key == layout.incarnation {
                // Only a watch from before this incarnation began can meet its own beginning.
                if self.guard.is_named_by(&event.kv.value) {
                    continue;
                }
                return Err(LedgerError::Reincarnated);
            }
            let entry = layout.entry(event.kv);
            // A watch that has fallen behind is served from the member's disk.
            if entry.as_ref().is_some_and(|it| !is_intact(&it.key, &it.value)) {
                return Err(LedgerError::Compacted);
            }
            writes
                .extend(entry.map(|entry| (entry.key, (!event.is_delete).then_some(entry.value))));
        }
        Ok(Change { revision, writes })
    }

    /// Takes one reply. After a failure, the next call subscribes anew.
    async fn receive(&mut self) -> Result<()> {
        let (seat, mut replies) = match self.source.take() {
            Some(source) => source,
            None => self.subscribe().await?,
        };
        let message = async { replies.next().await.transpose().map_err(failure) };
        match self.guard.session.while_seated(&seat, message).await? {
            Some(reply) if reply.compact_revision != 0 => Err(LedgerError::Compacted),
            Some(WatchReply { canceled: false, events, .. }) => {
                let is_new = |event: &Event| event.kv.mod_revision > self.revision;
                self.events.extend(events.into_iter().filter(is_new));
                self.source = Some((seat, replies));
                self.guard.session.note_watch(Ok(()));
                Ok(())
            }
            Some(WatchReply { cancel_reason, .. }) if !cancel_reason.is_empty() => {
                Err(LedgerError::Invalid(format!("etcd refuses: {cancel_reason}")))
            }
            _ => Err(unavailable("etcd ended the watch")),
        }
    }

    async fn subscribe(&mut self) -> Result<(Seat, WatchReplies)> {
        let seat = self.guard.session.choose().await?;
        // A restored store may have begun its incarnation before the revision that is watched from.
        self.guard.send(&seat, Txn::default()).await?;
        // One revision early: compacting at a revision drops its deletions, and etcd 3.4 would
        // still serve a watch that starts there.
        let create = WatchFrom { key: vec![0], range_end: vec![0], start_revision: self.revision };
        let watch = async { seat.connection.watch(Watch { create }).await.map_err(failure) };
        let replies = self.guard.session.while_seated(&seat, watch).await?;
        Ok((seat, replies))
    }
}
