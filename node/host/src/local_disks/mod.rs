//! The names of VMs' local disks, which are their durable marks.
//!
//! The rules are `stillpoint_handoff::disks`. `files` takes their steps in the `folder`. A start or a
//! move gets the files by `admit`, and keeps them with a `lease`. Between moves, `settle` asks other
//! hosts what has become of them. `space` tells the controllers what is here. The folder's `mark`
//! shows that it is the right one, each file's `identity` that it is no copy, and its `ticks` that it
//! has not been rolled back.

mod admit;
mod bases;
mod boots;
mod files;
mod folder;
mod identity;
mod last_write;
mod lease;
mod mark;
mod namesakes;
mod paths;
mod reopening;
mod rests;
mod rounds;
mod settle;
mod space;
mod spare;
mod ticks;

use std::collections::BTreeMap;
use std::sync::Arc;

use parking_lot::Mutex;
use stillpoint_api::{Code, Problem, Result};
use stillpoint_handoff::disks::DiskSet;
use stillpoint_machine::Shape;
use stillpoint_protocol::{DiskFacts, LocalDisks, spawn};
use tokio::sync::Notify;

pub use self::boots::BootTick;
pub use self::files::Files;
use self::files::{Known, Label, NOTES};
pub use self::folder::{Birth, FileFolder, LocalFolder};
pub use self::lease::{Lease, User};
pub use self::rests::Rest;
use crate::Host;

#[derive(Default)]
pub struct DiskCopies {
    /// Lock it before any of them.
    all: Mutex<BTreeMap<DiskSet, Arc<Files>>>,
    /// None until the folder has been read.
    facts: Mutex<Option<Arc<DiskFacts>>>,
    measure_now: Notify,
    marking: tokio::sync::Mutex<()>,
}

impl Host {
    /// None for a guest without local disks. It does not wait for the folder.
    pub(crate) fn lease_disks(
        &self,
        guest: &str,
        machine: &Option<String>,
        user: User,
    ) -> Option<Lease> {
        let storage = self.config.local_folder.as_ref()?;
        let LocalDisks { set, paths, bases } = LocalDisks::of(machine)?;
        Some(self.with_files(storage, set, |files| {
            let lease = Lease::new(files, user);
            let known = &mut *files.known.lock();
            known.bases = bases;
            if known.label.paths.is_empty() {
                known.label = Label { guest: guest.into(), paths, ..Label::default() };
            }
            lease
        }))
    }

    fn files_of(&self, vm: &Shape) -> Option<Arc<Files>> {
        self.local_disks.all.lock().get(&LocalDisks::set_of(&vm.machine)?).cloned()
    }

    fn with_files<T>(
        &self,
        storage: &Arc<dyn LocalFolder>,
        set: DiskSet,
        take: impl FnOnce(&Arc<Files>) -> T,
    ) -> T {
        take(self.local_disks.all.lock().entry(set).or_insert_with(|| {
            let (known, changed) = (Mutex::new(Known::default()), Notify::new());
            let files = Arc::new(Files {
                set,
                known,
                changed,
                turn: Arc::default(),
                storage: storage.clone(),
            });
            spawn(self.shared().tend_files(files.clone()));
            files
        }))
    }

    /// Every copy here. It reads the folder each time, since that may have been mounted late.
    async fn all_files(&self) -> Result<Vec<Arc<Files>>> {
        let Some(storage) = &self.config.local_folder else { return Ok(Vec::new()) };
        let notes = storage.list(NOTES).await.map_err(|cause| self.unusable_folder(cause))?;
        self.check_own_folder(!notes.is_empty()).await?;
        for set in notes.iter().filter_map(|name| name.strip_suffix(".json")?.parse().ok()) {
            self.with_files(storage, set, |_| ());
        }
        let all: Vec<_> = self.local_disks.all.lock().values().cloned().collect();
        for unread in all.iter().filter(|files| files.known.lock().folder.is_none()) {
            // One that cannot be read shows as damaged.
            let _ = unread.follow(|_, _| stillpoint_handoff::disks::Next::Proceed).await;
        }
        Ok(all)
    }

    fn unusable_folder(&self, cause: impl std::fmt::Display) -> Problem {
        let detail = format!("{} cannot use its local folder: {cause}", self.config.name);
        Problem::new(Code::NoCapacity, detail)
    }
}
