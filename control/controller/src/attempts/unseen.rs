//! What this controller has written of attempts, and its view does not show yet. They begin, are
//! cleared and end all the same, so a view that lags delays no guest and causes no refused write.

use std::collections::BTreeMap;
use std::sync::Arc;

use parking_lot::Mutex;
use stillpoint_api::Result;
use stillpoint_handoff::{AttemptId, Incarnation};
use stillpoint_ledger::Revision;
use stillpoint_protocol::Attempt;
use stillpoint_state::attempts::rules::amend_from;
use stillpoint_state::carried::index::Item;
use stillpoint_state::records::AttemptRecord;
use stillpoint_state::store::Edit;
use stillpoint_state::view::{Stored, View};
use tokio::time::Instant;

use crate::Controller;

#[derive(Default)]
pub struct Unseen(Mutex<BTreeMap<AttemptId, Box<Stored<AttemptRecord>>>>);

/// The write on which an edit rests, and how often the edit had been refused before it did so.
#[derive(Clone, Copy, PartialEq)]
pub(super) struct Tried {
    revision: Revision,
    refusals: u64,
}

impl Unseen {
    pub(super) fn has(&self, id: AttemptId) -> bool {
        self.0.lock().contains_key(&id)
    }

    /// The view shows a write of the attempt. True if this controller knew of one before.
    pub fn see(&self, record: &Stored<AttemptRecord>) -> bool {
        let (all, id) = (&mut *self.0.lock(), record.ticket().attempt);
        let known = all.get(&id).map(|it| it.revision);
        if known.is_some_and(|revision| revision <= record.revision) {
            all.remove(&id);
        }
        known.is_some()
    }

    /// A view that was read afresh never shows the writes that came before it.
    pub fn forget_the_missed(&self, view: &View) {
        self.0.lock().retain(|id, record| {
            let is_due =
                view.attempts.get(id).map_or(record.revision > view.revision, |it| !it.inherited);
            is_due && !record.decision.is_orphan(view.incarnation)
        });
    }

    /// Reads the latest record that this controller knows.
    pub(super) fn with_latest<T>(
        &self,
        view: &View,
        id: AttemptId,
        read: impl FnOnce(Option<&Stored<AttemptRecord>>) -> T,
    ) -> T {
        let all = self.0.lock();
        let own = all.get(&id).filter(|it| it.revision > view.revision);
        read(own.map(|it| &**it).or_else(|| view.attempts.get(&id)))
    }

    /// The ledger has acknowledged the record at that revision.
    fn note(
        &self,
        view: &View,
        record: AttemptRecord,
        (incarnation, revision): (Incarnation, Revision),
    ) {
        if view.incarnation == incarnation && view.revision < revision {
            let (id, written) = (record.ticket().attempt, Instant::now());
            let (since, inherited) = self.with_latest(view, id, |old| {
                old.map_or((written, false), |old| (old.since, old.inherited))
            });
            let stored = Stored { record, revision, since, written, inherited };
            self.0.lock().insert(id, stored.into());
        }
    }
}

impl Controller {
    /// The ledger has acknowledged the recording at `revision`.
    pub(crate) fn launch_unless_seen(
        &self,
        record: AttemptRecord,
        request: Option<Arc<Item>>,
        revision: Revision,
    ) {
        let (view, id) = (self.store.view(), record.ticket().attempt);
        if view.revision < revision && !record.decision.is_orphan(view.incarnation) {
            self.unseen.note(&view, record, (view.incarnation, revision));
            self.unseen
                .with_latest(&view, id, |record| record.map(|it| self.launch(&view, it, request)));
        }
    }

    /// Clears an attempt that the view lacks. False if it must be judged on the view after all.
    pub(super) async fn clear_unseen(&self, attempt: &Attempt) -> Result<bool> {
        let id = attempt.ticket.attempt;
        if !self.unseen.has(id) {
            return Ok(false);
        }
        // Its recording keeps its claims until the view shows it.
        let clear = self.store.transact_unclaimed(|edit| {
            let incarnation = edit.view.incarnation;
            let is_unseen = !edit.view.attempts.contains_key(&id) && self.unseen.has(id);
            let clear = |record: &mut AttemptRecord| _ = record.decision.clear(incarnation);
            if is_unseen { self.amend_latest(edit, attempt, &mut None, clear) } else { Ok(()) }
        });
        clear.await
    }

    /// Amends the latest record. An edit that is built again keeps `tried`. Once refused, it does not
    /// rest on the same unseen write again, which a ledger that went back may have lost.
    pub(super) fn amend_latest(
        &self,
        edit: &mut Edit,
        attempt: &Attempt,
        tried: &mut Option<Tried>,
        change: impl FnOnce(&mut AttemptRecord),
    ) -> Result<()> {
        let (view, id) = (edit.view, attempt.ticket.attempt);
        let written = self.unseen.with_latest(view, id, |latest| {
            let untried = latest.filter(|it| {
                let now = Tried { revision: it.revision, refusals: edit.refusals };
                tried.take_if(|first| first.revision != now.revision);
                *tried.get_or_insert(now) == now
            });
            let old = untried.or_else(|| view.attempts.get(&id));
            amend_from(edit, old, attempt, self.wall_ms(), change)
        })?;
        if let Some(record) = written {
            let (this, incarnation) = (self.shared(), view.incarnation);
            edit.once_durable(move |revision| {
                this.unseen.note(&this.store.view(), record, (incarnation, revision))
            });
        }
        Ok(())
    }
}
