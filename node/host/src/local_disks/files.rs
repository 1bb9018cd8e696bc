//! This host's copy of one VM's disks, and the steps that are taken on it, one at a time.

use std::io;
use std::sync::Arc;
use std::task::Poll;
use std::time::Duration;

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use stillpoint_handoff::disks::{Claim, DiskSet, Folder, Name, Next, Note, Step, Tenants};
use stillpoint_protocol::{DiskReport, FilesAre, Peer, spawn};
use tokio::sync::Notify;
use tokio::time::{Instant, sleep};
use tracing::warn;

use super::identity::Identities;
use super::{Birth, LocalFolder};

pub const NOTES: &str = ".notes";
const NAMES: [Name; 3] = [Name::Plain, Name::Incoming, Name::Leaving];
const TRY_AGAIN_AFTER: Duration = Duration::from_millis(500);

/// What a note's file says besides the rules' [`Note`].
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Label {
    pub guest: String,
    pub paths: Vec<String>,
    /// The other host of the note's attempt.
    pub peer: Option<Peer>,
    #[serde(default)]
    pub tenants: Tenants,
    /// Of the files that were made for the last move to here.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub births: Vec<Option<Birth>>,
    /// The files on which the VM runs, or is about to. Empty once it has stopped.
    #[serde(default, skip_serializing_if = "Identities::is_empty")]
    pub in_use: Identities,
}

#[derive(Serialize, Deserialize)]
pub struct NoteFile {
    pub label: Label,
    note: Note,
}

#[derive(Default)]
pub struct Known {
    pub label: Label,
    /// None until it has been read, and after a step that failed.
    pub folder: Option<Folder>,
    /// A step is under way, so `folder` may be untrue.
    pub is_working: bool,
    failure: Option<String>,
    /// The parts and starts that have the files. While there is one, the host claims nothing.
    pub parts: usize,
    pub processes: usize,
    pub data_bytes: u64,
    /// What a move adds to that, and at which size that was found.
    pub growth: Option<(u64, u64)>,
    pub bases: Vec<String>,
    /// None unless it has all of those, and there are some.
    pub base_bytes: Option<u64>,
    /// What the source has, while that arrives.
    pub expected_bytes: u64,
    /// The source's release of incoming files, and until when they are kept for a retry.
    pub released: Option<(Claim, Instant)>,
    pub pass: Option<u64>,
    /// Its process has started since it was last a source, and so can spare a retry nothing.
    pub has_restarted: bool,
    /// The files are known to be unwanted, so the note may go once they are gone.
    pub is_given_up: bool,
    /// The files that had the disks' names when the folder was last read.
    pub found: Identities,
    pub owes_tick: bool,
}

#[derive(Debug, thiserror::Error)]
pub enum Hindrance {
    #[error("the files are not in a state for that")]
    Refused,
    #[error("{0}")]
    Failed(String),
}

pub struct Files {
    pub set: DiskSet,
    pub known: Mutex<Known>,
    pub changed: Notify,
    /// For whoever looks at the VM, and notes whether it runs.
    pub turn: Arc<tokio::sync::Mutex<()>>,
    pub storage: Arc<dyn LocalFolder>,
}

pub fn file_name(path: &str, name: Name) -> String {
    match name {
        Name::Plain => path.into(),
        Name::Incoming => format!("{path}{}", stillpoint_api::INCOMING_SUFFIX),
        Name::Leaving => format!("{path}{}", stillpoint_api::LEAVING_SUFFIX),
    }
}

impl Known {
    /// The folder, unless a step may be changing it.
    pub fn at_rest(&self) -> Option<&Folder> {
        self.folder.as_ref().filter(|_| !self.is_working)
    }

    /// The rules remove a note that has no files. But those may only have been moved aside, or be on a
    /// volume that is not mounted yet.
    pub fn keeping_note(&mut self, next: Next) -> Next {
        self.is_given_up |= matches!(next, Next::Do(Step::Remove(_)));
        if next == Next::Do(Step::RemoveNote) && !self.is_given_up { Next::Proceed } else { next }
    }

    /// What the files would take on another host.
    pub fn moved_bytes(&self) -> u64 {
        self.data_bytes + self.growth.map_or(0, |(bytes, _)| bytes)
    }

    pub fn has_no_files(&self) -> bool {
        self.folder.as_ref().is_some_and(|it| it.names().iter().all(Option::is_none))
    }

    pub fn is_in_use(&self) -> bool {
        self.parts + self.processes > 0
    }

    /// Whether the host is known to have nothing of this VM's, whatever lies under its paths.
    pub fn is_void(&self) -> bool {
        !self.is_in_use() && self.at_rest().is_some_and(|folder| folder.note().is_none())
    }

    pub fn report(&self, set: DiskSet) -> Option<DiskReport> {
        let note = self.folder.as_ref().map(Folder::note);
        (note != Some(None)).then(|| DiskReport {
            set,
            guest: self.label.guest.clone(),
            paths: self.label.paths.clone(),
            data_bytes: self.moved_bytes().max(self.expected_bytes),
            base_bytes: self.base_bytes,
            generation: note.flatten().unwrap_or_default().generation,
            tenants: self.label.tenants.clone(),
            state: self.state(),
            is_restored: !self.is_in_use() && self.is_restored(),
        })
    }

    pub fn state(&self) -> FilesAre {
        if self.is_in_use() { FilesAre::InUse } else { self.state_of_names() }
    }

    pub fn state_of_names(&self) -> FilesAre {
        let Some(folder) = &self.folder else { return FilesAre::Damaged };
        let has = |name| folder.names().contains(&name);
        let is_sealed = folder.note().is_some_and(|note| note.sealed_by.is_some());
        match () {
            () if has(Some(Name::Incoming)) && is_sealed && !has(None) => FilesAre::Sealed,
            () if has(Some(Name::Incoming)) => FilesAre::Incoming,
            () if has(None) => FilesAre::Damaged,
            () if has(Some(Name::Leaving)) => FilesAre::Leaving,
            () => FilesAre::Whole,
        }
    }
}

impl Files {
    /// Asks the rules, and starts the step that they give. [`changed`](Self::changed) says when to
    /// ask again. A step is never cut short, whatever becomes of the caller.
    pub fn ask(
        self: &Arc<Self>,
        question: impl FnOnce(&Folder, &mut Known) -> Next,
    ) -> Poll<Result<(), Hindrance>> {
        let known = &mut *self.known.lock();
        if known.is_working {
            return known
                .failure
                .clone()
                .map_or(Poll::Pending, |it| Err(Hindrance::Failed(it)).into());
        }
        let step = match known.folder.clone().map(|folder| (question(&folder, known), folder)) {
            Some((Next::Proceed, _)) => return Poll::Ready(Ok(())),
            Some((Next::Refuse, _)) => return Poll::Ready(Err(Hindrance::Refused)),
            Some((Next::Do(step), folder)) => Some((step, folder)),
            None => None,
        };
        self.begin(known, step);
        Poll::Pending
    }

    /// Without a step, it reads the folder.
    fn begin(self: &Arc<Self>, known: &mut Known, step: Option<(Step, Folder)>) {
        known.is_working = true;
        spawn(self.clone().work(known.label.clone(), step));
    }

    /// Takes steps until the rules give no more. The caller sets the deadline.
    pub async fn follow(
        self: &Arc<Self>,
        mut question: impl FnMut(&Folder, &mut Known) -> Next,
    ) -> Result<(), Hindrance> {
        loop {
            let changed = self.changed.notified();
            if let Poll::Ready(outcome) = self.ask(&mut question) {
                return outcome;
            }
            changed.await;
        }
    }

    /// Others make, copy and remove files too.
    pub async fn read_anew(self: &Arc<Self>) -> Result<(), Hindrance> {
        let begin = |known: &mut Known| (!known.is_working).then(|| self.begin(known, None));
        self.until(begin).await;
        self.follow(|_, _| Next::Proceed).await
    }

    pub async fn until<T>(&self, mut check: impl FnMut(&mut Known) -> Option<T>) -> T {
        loop {
            let changed = self.changed.notified();
            if let Some(found) = check(&mut self.known.lock()) {
                return found;
            }
            changed.await;
        }
    }

    /// Gives the names that each disk has.
    pub async fn measure(&self) -> io::Result<Vec<Vec<Name>>> {
        let paths = self.known.lock().label.paths.clone();
        let files = paths.iter().flat_map(|path| NAMES.map(|name| file_name(path, name)));
        let found = self.storage.measure(files.collect()).await?;
        self.known.lock().data_bytes = found.iter().flatten().sum();
        let bases = self.known.lock().bases.clone();
        if !bases.is_empty() {
            let sizes = self.storage.measure(bases).await;
            self.known.lock().base_bytes = sizes.ok().and_then(|it| it.into_iter().sum());
        }
        let names = |sizes: &[Option<u64>]| {
            NAMES.into_iter().zip(sizes).filter_map(|(name, size)| size.and(Some(name))).collect()
        };
        Ok(found.chunks(NAMES.len()).map(names).collect())
    }

    pub fn note_path(&self) -> String {
        format!("{NOTES}/{}.json", self.set)
    }

    async fn work(self: Arc<Self>, label: Label, step: Option<(Step, Folder)>) {
        let done = match step.clone() {
            Some((step, folder)) => self.take(step, folder, label.clone()).await,
            None => self.read().await,
        };
        // A namesake makes the folder unreadable. But it is certain to have stopped the renaming, so
        // the destination can still give its copy up.
        let is_taken = done.as_ref().is_err_and(|it| it.kind() == io::ErrorKind::AlreadyExists);
        let unchanged = step.and_then(|(step, folder)| match step {
            Step::Rename(disk, _) if is_taken && folder.names()[disk] == Some(Name::Incoming) => {
                Some(folder)
            }
            _ => None,
        });
        if let Err(cause) = &done {
            warn!(guest = label.guest, %cause, "the local folder has failed");
            {
                let known = &mut *self.known.lock();
                (known.folder, known.failure) = (None, Some(cause.to_string()));
            }
            self.changed.notify_waiters();
            sleep(TRY_AGAIN_AFTER).await;
        }
        {
            let known = &mut *self.known.lock();
            (known.folder, known.failure, known.is_working) =
                (done.ok().or(unchanged), None, false);
        }
        self.changed.notify_waiters();
    }

    async fn read(&self) -> io::Result<Folder> {
        let path = self.note_path();
        let damaged = |cause| io::Error::other(format!("{path} is damaged: {cause}"));
        let bytes = self.storage.read(&path).await?;
        let file = bytes.map(|it| serde_json::from_slice(&it)).transpose().map_err(damaged)?;
        let note = file.map(|NoteFile { label, note }| {
            self.known.lock().label = label;
            note
        });
        if note.is_none() && !self.known.lock().is_in_use() {
            return Ok(Folder::found(None, vec![None; self.known.lock().label.paths.len()]));
        }
        let names = self.own_names(note).await?;
        if let Some(disk) = names.iter().position(|names| names.len() > 1) {
            let path = self.known.lock().label.paths[disk].clone();
            let [one, other] = [0, 1].map(|at| file_name(&path, names[disk][at]));
            return Err(io::Error::other(format!("both {one} and {other} exist; move one away")));
        }
        let names = Vec::from_iter(names.iter().map(|names| names.first().copied()));
        let found = self.identify(&names).await?;
        self.known.lock().found = found;
        Ok(Folder::found(note, names))
    }

    async fn take(&self, step: Step, mut folder: Folder, label: Label) -> io::Result<Folder> {
        let (storage, paths) = (&self.storage, label.paths.clone());
        let named = |disk: usize, name| file_name(&paths[disk], name);
        let present = |disk: usize| named(disk, folder.names()[disk].expect("the rules saw it"));
        match step {
            Step::Write(note) => {
                storage
                    .write(&self.note_path(), serde_json::to_vec(&NoteFile { label, note })?)
                    .await
            }
            Step::RemoveNote => storage.remove(&self.note_path()).await,
            Step::Create(disk) => storage.create(&named(disk, Name::Incoming)).await,
            Step::Rename(disk, name) => storage.rename(&present(disk), &named(disk, name)).await,
            Step::Remove(disk) => storage.remove(&present(disk)).await,
            Step::Sync => {
                // One of these lies in the blackout.
                let note = folder.line().is_none().then(|| self.note_path());
                storage.sync(paths.iter().cloned().chain(note).collect()).await
            }
        }?;
        folder.did(step);
        Ok(folder)
    }
}
