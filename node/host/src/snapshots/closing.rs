//! A file shows a repeat that its request was served. So before the file goes, the guest is told.

use std::collections::BTreeSet;
use std::time::Duration;

use stillpoint_api::{Code, LogEvent, Problem, Result};
use stillpoint_handoff::GuestId;
use stillpoint_protocol::{COMMAND_BUDGET, SnapshotTry};
use stillpoint_runstate::Request;
use tokio::time::{Instant, timeout};

use super::SnapshotStore;
use crate::Host;

pub(super) const UNCLOSED: &str = "unclosed-snapshots.json";

/// For a guest that has most likely been told already.
const BRIEFLY: Duration = Duration::from_millis(300);

impl SnapshotStore {
    pub(crate) fn note_unclosed(&self, id: &str, is_unclosed: bool) {
        let all: &mut BTreeSet<String> = &mut self.unclosed.lock();
        if if is_unclosed { all.insert(id.into()) } else { all.remove(id) } {
            let _ = self.runtime_files.write(UNCLOSED, all);
        }
    }
}

impl Host {
    /// A damaged file can be deleted too.
    pub(crate) async fn remove_snapshot(&self, id: &str) -> Result<()> {
        let file = self.snapshots.find(id).await?;
        let header = self.snapshots.open(&file).await.ok().flatten().map(|(_, header)| header);
        let mut event = LogEvent::new("snapshot_deleted").subject(id);
        if let Some(header) = &header {
            event = event.guest(&header.shape.name, header.shape.id);
        }
        if let Some(header) = header
            && let Some(request_id) = header.request_id.filter(|_| file.attempt.is_none())
        {
            let first =
                SnapshotTry { request_id, caller: None, max_hold: Duration::ZERO, after: None };
            let closing = first.closing(header.epoch);
            let closed = self.close_anywhere(header.shape.id, &closing);
            if !self.snapshots.unclosed.lock().contains(id) {
                // The list does not outlive a reboot.
                let _ = timeout(BRIEFLY, closed).await;
            } else if let Some(problem) = closed.await.err().filter(|it| it.retryable) {
                return Err(Problem::unsent(format!(
                    "{id} stays until its guest has heard that it was taken, or a repeat of its \
                     request would take another: {}",
                    problem.detail
                )));
            }
        }
        self.snapshots.remove(&file).await?;
        self.snapshots.note_unclosed(id, false);
        self.note_event(event);
        self.until_events_are_kept(Duration::MAX).await;
        Ok(())
    }

    async fn close_anywhere(&self, guest: GuestId, closing: &Request) -> Result<()> {
        if self.registry.lock().notes.departed.get(&guest) == Some(&None) {
            return Ok(());
        }
        match self.submit(guest, closing, Instant::now() + COMMAND_BUDGET).await {
            Err(left) if left.code == Code::NotHere => {
                self.uplink.call(|to| Box::pin(to.withdraw(guest, closing.clone()))).await.map(drop)
            }
            outcome => outcome.map(drop),
        }
    }
}
