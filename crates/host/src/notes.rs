//! What a daemon writes down for the next one.
//!
//! Notes only spare waiting and guessing. They are written in the background, and an old or missing
//! file is never unsafe.

use std::collections::BTreeSet;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use stillpoint_api::{Code, Problem, Result};
use stillpoint_handoff::{AttemptId, GuestId};
use stillpoint_wire::Standing;
use tokio::time::{sleep, timeout};
use tracing::warn;

use crate::recent::Recent;
use crate::{Disk, Host};

const FILE: &str = "notes.json";
const VERSION: u32 = 1;
const MAX_BYTES: usize = 64 << 20;
const DISK_PATIENCE: Duration = Duration::from_secs(1);
const REST: Duration = Duration::from_millis(100);
const REST_AFTER_FAILURE: Duration = Duration::from_secs(2);

#[derive(Clone, Default, Serialize, Deserialize)]
#[serde(default)]
pub struct Notes {
    pub standing: Standing,
    /// The ids of revoked tokens.
    pub revoked: BTreeSet<String>,
    /// Deleted here, and not yet noted by the ledger.
    pub deleted: BTreeSet<GuestId>,
    /// Guests that have left, and where to, unless they were deleted.
    pub departed: Recent<GuestId, Option<String>>,
    /// Attempts whose copy here ended without having run.
    pub shut_out: Recent<AttemptId, ()>,
}

#[derive(Serialize, Deserialize)]
struct Stored<T> {
    version: u32,
    notes: T,
}

pub async fn load(disk: &dyn Disk) -> Result<Notes> {
    let read = async {
        let stored: Stored<serde_json::Value> =
            serde_json::from_slice(&disk.read(FILE, 0, MAX_BYTES).await?)?;
        io::Result::Ok(match stored.version {
            VERSION => Ok(serde_json::from_value(stored.notes)?),
            other => Err(other),
        })
    };
    match read.await {
        Ok(Ok(notes)) => Ok(notes),
        Ok(Err(version)) => Err(Problem::new(
            Code::Invalid,
            format!(
                "{} has format version {version}, and this build reads {VERSION}",
                disk.path(FILE)
            ),
        )),
        Err(error) => {
            if error.kind() != io::ErrorKind::NotFound {
                warn!(%error, "starting without the notes of the last daemon");
            }
            Ok(Notes::default())
        }
    }
}

impl Host {
    pub(crate) fn note(&self, change: impl FnOnce(&mut Notes)) {
        self.update(|registry| change(&mut registry.notes));
        self.notes_changed.notify_one();
    }

    /// The ended process is the only witness of a shut-out until the disk is, so it is kept that long,
    /// unless the disk is slow.
    pub(crate) async fn note_shut_out(&self, attempt: AttemptId) {
        self.note(|notes| notes.shut_out.insert(attempt, ()));
        let stored = self.until(|registry| registry.stored_notes.shut_out.get(&attempt).copied());
        let _ = timeout(DISK_PATIENCE, stored).await;
    }

    pub(crate) async fn keep_notes(self: Arc<Self>) {
        loop {
            self.notes_changed.notified().await;
            while let Err(error) = self.store_notes().await {
                warn!(%error, "could not write the notes");
                sleep(REST_AFTER_FAILURE).await;
            }
            sleep(REST).await;
        }
    }

    async fn store_notes(&self) -> io::Result<()> {
        let notes = self.registry.lock().notes.clone();
        let mut file = self.disk.create(FILE).await?;
        file.append(serde_json::to_vec(&Stored { version: VERSION, notes: &notes })?).await?;
        file.commit().await?;
        self.update(|registry| registry.stored_notes = notes);
        Ok(())
    }
}
