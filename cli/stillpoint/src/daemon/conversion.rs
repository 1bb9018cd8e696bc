//! Carries the event log along when a cluster is converted from the embedded ledger to etcd.

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use stillpoint_controller::{Controller, EarlierEvents};
use stillpoint_ledger::Embedded;

const RETRY_AFTER: Duration = Duration::from_millis(200);

pub struct Conversion {
    events: EarlierEvents,
    /// A file that says that it is done. The old ledger stays, as the way back.
    note: PathBuf,
}

impl Conversion {
    /// None if there is nothing to do. An unreadable `ledger` must not keep the cluster down.
    pub async fn from(ledger: &Path) -> Option<Self> {
        let note = ledger.with_extension("imported");
        if !ledger.exists() || note.exists() {
            return None;
        }
        let read = EarlierEvents::read(&Embedded::at(ledger)).await;
        let warn = |problem: &_| tracing::warn!(%problem, "the old ledger's events stay behind");
        read.inspect_err(warn).ok().map(|events| Self { events, note })
    }

    pub async fn finish(self, controller: Arc<Controller>) {
        while controller.import_events(&self.events).await.is_err() {
            tokio::time::sleep(RETRY_AFTER).await;
        }
        tracing::info!("etcd has the events of the embedded ledger");
        // Without it, the next start only finds that out again.
        _ = stillpoint_os::off_thread(|| std::fs::write(self.note, "")).await;
    }
}
