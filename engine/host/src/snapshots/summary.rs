//! Tells the controllers which snapshots are here, so that they can name them if the host dies.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use stillpoint_api::SnapshotsKept;
use tokio::sync::Notify;
use tokio::time::{sleep, timeout};

use super::SnapshotStore;
use crate::Host;

const REST: Duration = Duration::from_millis(500);

/// For files that someone has copied in or removed, and a folder that could not be read.
const READ_AGAIN: Duration = Duration::from_secs(30);

#[derive(Default)]
pub struct Summary {
    kept: Mutex<Option<SnapshotsKept>>,
    is_outdated: Notify,
}

impl Summary {
    pub fn outdate(&self) {
        self.is_outdated.notify_one();
    }
}

impl SnapshotStore {
    /// None until the folder has been read. It never waits for the disk.
    pub fn summary(&self) -> Option<SnapshotsKept> {
        self.summary.kept.lock().clone()
    }
}

impl Host {
    pub(crate) async fn summarize_snapshots(self: Arc<Self>) {
        let summary = &self.snapshots.summary;
        loop {
            if let Ok(files) = self.snapshots.files().await {
                let named = files.iter().take(SnapshotsKept::MAX_NAMED);
                let snapshots = named.map(|file| file.id.clone()).collect();
                let kept = SnapshotsKept { snapshot_count: files.len(), snapshots };
                if summary.kept.lock().replace(kept.clone()).unwrap_or_default() != kept {
                    self.beat_now.notify_one();
                    sleep(REST).await;
                }
            }
            let _ = timeout(READ_AGAIN, summary.is_outdated.notified()).await;
        }
    }
}
