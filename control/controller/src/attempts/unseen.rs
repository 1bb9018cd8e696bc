//! Attempts that this controller has recorded, and that its view does not show yet. They begin and
//! are cleared all the same, so a view that lags delays no guest that has been chosen.

use std::collections::BTreeMap;

use parking_lot::Mutex;
use stillpoint_api::Result;
use stillpoint_handoff::AttemptId;
use stillpoint_ledger::Revision;
use stillpoint_protocol::Attempt;
use stillpoint_state::key::Key;
use stillpoint_state::records::AttemptRecord;
use stillpoint_state::view::{Stored, View};
use tokio::time::Instant;

use crate::Controller;

#[derive(Default)]
pub struct Unseen(Mutex<BTreeMap<AttemptId, (AttemptRecord, Revision)>>);

impl Unseen {
    pub(super) fn has(&self, id: AttemptId) -> bool {
        self.0.lock().contains_key(&id)
    }

    /// The view now shows its recording. True if it has been launched already.
    pub fn take(&self, id: AttemptId) -> bool {
        self.0.lock().remove(&id).is_some()
    }

    /// A view that was read afresh never shows the recordings that came before it.
    pub fn forget_the_missed(&self, view: &View) {
        self.0.lock().retain(|id, (record, revision)| {
            let is_due =
                view.attempts.get(id).map_or(*revision > view.revision, |it| !it.inherited);
            is_due && !record.decision.is_orphan(view.incarnation)
        });
    }
}

impl Controller {
    /// The ledger has acknowledged the recording at `revision`.
    pub(crate) fn launch_unless_seen(&self, record: AttemptRecord, revision: Revision) {
        let (view, now) = (self.store.view(), Instant::now());
        if view.revision < revision && !record.decision.is_orphan(view.incarnation) {
            self.unseen.0.lock().insert(record.ticket().attempt, (record.clone(), revision));
            let stored = Stored { record, revision, since: now, written: now, inherited: false };
            self.launch(&view, &stored);
        }
    }

    /// False if it must be judged on the view after all.
    pub(super) async fn clear_unseen(&self, attempt: &Attempt) -> Result<bool> {
        let id = attempt.ticket.attempt;
        let unseen = self.unseen.0.lock().get(&id).cloned();
        let Some((mut record, revision)) = unseen.filter(|(it, _)| it.attempt == *attempt) else {
            return Ok(false);
        };
        let incarnation = self.store.view().incarnation;
        Ok(record.decision.clear(incarnation)
            && self.store.rewrite(Key::Attempt(id), (incarnation, revision), &record).await?)
    }
}
