//! What a daemon writes down for the next one.
//!
//! Notes only spare waiting and guessing. They are written in the background, and an old or missing
//! file is never unsafe.

use std::collections::{BTreeSet, VecDeque};
use std::io;
use std::sync::Arc;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use stillpoint_api::{Code, Problem, Result};
use stillpoint_handoff::{AttemptId, GuestId};
use stillpoint_protocol::GuestFacts;
use stillpoint_protocol::record::Carried;
use tokio::time::{Instant, sleep};
use tracing::warn;

use crate::recent::Recent;
use crate::record::Standing;
use crate::{Disk, Host};

const FILE: &str = "notes.json";
const VERSION: u32 = 1;
const MAX_BYTES: usize = 64 << 20;
const REST: Duration = Duration::from_millis(100);
const REST_AFTER_FAILURE: Duration = Duration::from_secs(2);

/// As long as the ledger remembers a deletion.
const KEEP_GRAVES: Duration = Duration::from_secs(12 * 3600);
const MAX_GRAVES: usize = 1024;

#[derive(Clone, Default, Serialize, Deserialize)]
#[serde(default)]
pub struct Notes {
    pub record: Carried,
    /// Counts this daemon's changes to `record`.
    #[serde(skip)]
    pub edition: u64,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub standing: Option<Standing>,
    /// The ids of tokens that were revoked under 0.2.
    pub revoked: BTreeSet<String>,
    /// The notes were lost while guests ran. A ledger that is itself gathering cannot make up for that.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub lacks_revocations: bool,
    /// Deleted here, and not yet noted by the ledger.
    pub deleted: BTreeSet<GuestId>,
    /// Deleted here lately, oldest first.
    graves: VecDeque<Grave>,
    /// Guests that have left, and where to, unless they were deleted.
    pub departed: Recent<GuestId, Option<String>>,
    /// Attempts whose copy here ended without having run, which may have no mark.
    pub shut_out: Recent<AttemptId, ()>,
}

#[derive(Clone, Serialize, Deserialize)]
struct Grave {
    guest: GuestFacts,
    /// A new daemon counts from its own start, so no clock can make it forget early.
    #[serde(skip, default = "Instant::now")]
    dug: Instant,
}

impl Notes {
    pub fn add_deletion(&mut self, guest: GuestFacts) {
        self.deleted.insert(guest.id);
        self.departed.insert(guest.id, None);
        self.graves.retain(|grave| grave.guest.id != guest.id && grave.dug.elapsed() < KEEP_GRAVES);
        if self.graves.len() >= MAX_GRAVES {
            self.graves.pop_front();
        }
        self.graves.push_back(Grave { guest, dug: Instant::now() });
    }

    /// Those that the ledger has not noted, or `all`.
    pub fn graves(&self, all: bool) -> impl Iterator<Item = &GuestFacts> {
        let fresh = self.graves.iter().filter(|grave| grave.dug.elapsed() < KEEP_GRAVES);
        fresh.map(|grave| &grave.guest).filter(move |guest| all || self.deleted.contains(&guest.id))
    }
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
        Err(error) => match error.kind() {
            io::ErrorKind::NotFound => Ok(Notes::default()),
            io::ErrorKind::InvalidData | io::ErrorKind::UnexpectedEof => {
                warn!(%error, "starting without the notes of the last daemon");
                Ok(Notes::default())
            }
            // They may be whole, and have revocations that no other disk has.
            _ => {
                Err(Problem::new(Code::Failed, format!("cannot read {}: {error}", disk.path(FILE))))
            }
        },
    }
}

impl Host {
    pub(crate) fn note(&self, change: impl FnOnce(&mut Notes)) {
        self.update(|registry| change(&mut registry.notes));
        self.notes_changed.notify_one();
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
