//! Carries the event log and finished moves along from the embedded ledger to etcd.

use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use stillpoint_controller::{Controller, EarlierLedger};
use stillpoint_ledger::Embedded;

const RETRY_AFTER: Duration = Duration::from_millis(200);

pub struct Conversion {
    earlier: EarlierLedger,
    /// A file that says that it is done. The old ledger stays, as the way back.
    note: PathBuf,
}

fn note_beside(ledger: &Path) -> PathBuf {
    ledger.with_extension("imported")
}

impl Conversion {
    /// The `ledger` is in use again, so a later conversion has more to carry.
    pub fn forget(ledger: &Path) -> io::Result<()> {
        let note = note_beside(ledger);
        if note.exists() { std::fs::remove_file(note) } else { Ok(()) }
    }

    /// None if there is nothing to do. An unreadable `ledger` must not keep the cluster down.
    pub async fn from(ledger: &Path) -> Option<Self> {
        let note = note_beside(ledger);
        if !ledger.exists() || note.exists() {
            return None;
        }
        let read = EarlierLedger::read(&Embedded::at(ledger)).await;
        let warn = |problem: &_| tracing::warn!(%problem, "the old ledger's history stays behind");
        read.inspect_err(warn).ok().map(|earlier| Self { earlier, note })
    }

    pub async fn finish(self, controller: Arc<Controller>) {
        while controller.take_over(&self.earlier).await.is_err() {
            tokio::time::sleep(RETRY_AFTER).await;
        }
        tracing::info!("etcd has the history of the embedded ledger");
        // Without it, the next start only finds that out again.
        _ = stillpoint_os::off_thread(|| std::fs::write(self.note, "")).await;
    }
}
