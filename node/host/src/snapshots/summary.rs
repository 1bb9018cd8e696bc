//! Tells the controllers which snapshots are here, so that they can name them if the host dies.

use std::mem::replace;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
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
    additions: AtomicU64,
}

impl Summary {
    pub fn outdate(&self) {
        self.is_outdated.notify_one();
    }

    /// Before a new file is acknowledged, so that no later inventory lacks it.
    pub fn add(&self, id: &String) {
        let mut kept = self.kept.lock();
        self.additions.fetch_add(1, Relaxed);
        if let Some(kept) = kept.as_mut().filter(|it| it.snapshot_count < SnapshotsKept::MAX_NAMED)
            && let Err(place) = kept.snapshots.binary_search(id)
        {
            kept.snapshots.insert(place, id.clone());
            kept.snapshot_count += 1;
        }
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
        let mut announced = SnapshotsKept::default();
        loop {
            let additions = summary.additions.load(Relaxed);
            if let Ok(files) = self.snapshots.files().await {
                let named = files.iter().take(SnapshotsKept::MAX_NAMED);
                let snapshots = named.map(|file| file.id.clone()).collect();
                let kept = SnapshotsKept { snapshot_count: files.len(), snapshots };
                {
                    let mut shown = summary.kept.lock();
                    if summary.additions.load(Relaxed) == additions {
                        *shown = Some(kept.clone());
                    }
                }
                if replace(&mut announced, kept.clone()) != kept {
                    self.beat_now.notify_one();
                    sleep(REST).await;
                }
            }
            let _ = timeout(READ_AGAIN, summary.is_outdated.notified()).await;
        }
    }
}
