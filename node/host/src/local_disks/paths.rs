//! No two notes name one path. A deleted VM's note gives up those that another VM or an upload takes.

use std::io;
use std::path::Path;

use stillpoint_api::{Code, Problem, Result};
use stillpoint_handoff::disks::{DiskSet, Name};

use super::files::{Known, Label, NoteFile};
use super::{Lease, User};
use crate::Host;

const UPLOAD: &str = stillpoint_protocol::DiskReport::UPLOAD;

/// Paths that a deleted VM's note has given up.
pub struct Bequest {
    lease: Lease,
    old_note: Vec<u8>,
}

impl Bequest {
    /// None if the note has gone meanwhile.
    async fn of(lease: Lease, paths: &[String]) -> io::Result<Option<Self>> {
        let files = &lease.files;
        // Its own write of the note may be under way.
        files.until(|known| (!known.is_working).then_some(())).await;
        let Some(old_note) = files.storage.read(&files.note_path()).await? else { return Ok(None) };
        let mut note: NoteFile = serde_json::from_slice(&old_note)?;
        note.label.paths.retain(|path| !paths.contains(path));
        let rest = (!note.label.paths.is_empty()).then(|| serde_json::to_vec(&note)).transpose()?;
        let bequest = Self { lease, old_note };
        bequest.put(rest).await.map(|()| Some(bequest))
    }

    pub async fn undo(self) -> io::Result<()> {
        self.put(Some(self.old_note.clone())).await
    }

    async fn put(&self, note: Option<Vec<u8>>) -> io::Result<()> {
        let files = &self.lease.files;
        let (storage, path) = (&files.storage, files.note_path());
        let put = async {
            match note {
                Some(bytes) => storage.write(&path, bytes).await,
                None => storage.remove(&path).await,
            }?;
            storage.sync(vec![path.clone()]).await
        };
        put.await.and(files.read_anew().await.map_err(io::Error::other))
    }
}

/// Whether no process and no move has any of its files.
fn is_idle(known: &Known) -> bool {
    let names = known.folder.as_ref().map(|folder| folder.names());
    !known.is_in_use() && names.is_some_and(|all| all.iter().flatten().all(|it| *it == Name::Plain))
}

impl Host {
    /// For the disks of `set`, if any. A new VM `may_inherit` the files of one that has been deleted.
    pub(super) async fn free_paths(
        &self,
        paths: &[String],
        set: Option<DiskSet>,
        may_inherit: bool,
    ) -> Result<Vec<Bequest>> {
        let mut orphans = Vec::new();
        for other in self.all_files().await?.into_iter().filter(|other| Some(other.set) != set) {
            let (label, is_void) = {
                let known = other.known.lock();
                (known.label.clone(), known.is_void())
            };
            let is_wanted =
                |path: &&String| paths.iter().any(|it| Path::new(it) == Path::new(path));
            let Some(path) = label.paths.iter().find(is_wanted).filter(|_| !is_void) else {
                continue;
            };
            let is_idle = || is_idle(&other.known.lock());
            if !may_inherit
                || !is_idle()
                || label.guest != UPLOAD && self.hosts_that_know_of(&other).await?.is_some()
            {
                return Err(self.taken(path, &label.guest));
            }
            let lease = Lease::new(&other, User::Part);
            if other.known.lock().parts > 1 {
                return Err(self.taken(path, &label.guest));
            }
            orphans.push(lease);
        }
        let mut bequests = Vec::new();
        for lease in orphans {
            bequests
                .extend(Bequest::of(lease, paths).await.map_err(|it| self.unusable_folder(it))?);
        }
        Ok(bequests)
    }

    /// A note would take the image for its VM's disk, and boot or remove it.
    pub(crate) async fn free_path_for_upload(&self, path: &str) -> Result<()> {
        let storage = self.config.local_folder.as_ref().filter(|_| !path.starts_with('/'));
        let Some(storage) = storage else { return Ok(()) };
        // The upload itself refuses a path that is unfit, or has a file.
        if storage.measure(vec![path.into()]).await.is_ok_and(|found| found == [None]) {
            self.free_paths(&[path.into()], None, true).await?;
        }
        Ok(())
    }

    /// Gives an uploaded file a note, so that it is listed until a VM takes it.
    pub(crate) async fn note_upload(&self, path: &str) -> Result<()> {
        let storage = self.config.local_folder.as_ref().filter(|_| !path.starts_with('/'));
        let Some(storage) = storage else { return Ok(()) };
        let paths = vec![path.to_owned()];
        // After a repeat it has one.
        self.free_paths(&paths, None, false).await?;
        self.check_room_in_list()?;
        self.check_own_folder(true).await?;
        let set = DiskSet(self.entropy.draw());
        let lease = self.with_files(storage, set, |files| {
            let label = Label { guest: UPLOAD.into(), paths: paths.clone(), ..Label::default() };
            files.known.lock().label = label;
            Lease::new(files, User::Part)
        });
        lease.files.read_anew().await.map_err(|cause| self.unusable_folder(cause))?;
        // From the lease on a create is refused, but one may have come before.
        self.free_paths(&paths, Some(set), false).await?;
        lease.files.follow(|folder, _| folder.adopt()).await.map_err(|it| self.unusable_folder(it))
    }

    fn taken(&self, path: &str, guest: &str) -> Problem {
        let detail =
            format!("{} has {path} as a disk of {guest}; see `disk list`", self.config.name);
        Problem::new(Code::NoCapacity, detail)
    }
}
