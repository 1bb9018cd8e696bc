//! The bases of clones, which hosts match by their content.
//!
//! Each base has a card in the local folder, with the digest of the file as it was last read. Whoever
//! reads or receives the base holds that card's lock, so a host does either once for all its VMs.

use std::fs::File;
use std::io::{self, Error};
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::PathBuf;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::{Arc, OnceLock};

use serde::{Deserialize, Serialize};
use stillpoint_api::{DiskFormat, MAX_DISK_BYTES, VmBase};
use stillpoint_priority::Role;
use stillpoint_supervisor::server::thread;

use super::base_cards::Card;
use super::drive::damaged;
use super::locks::{self, Use};
use super::{Access, Draft, Policy, image};
use crate::files;

pub const PIECE_BYTES: usize = 1 << 20;

/// BLAKE3, since a tenant may have made the file.
pub type Digest = [u8; 32];

#[derive(Debug)]
pub struct Base {
    pub named: VmBase,
    /// The definition gives it a base of its own.
    pub is_clone: bool,
    pub guest: u128,
    pub policy: Policy,
    /// An incoming copy has it only once it is known to be like the source's.
    pub file: OnceLock<File>,
}

/// What an incoming copy has found under a base's name.
pub enum Found {
    TheSourcesFile(File),
    Another(File, Digest),
    Nothing(Draft, Card),
}

/// What a destination has under a base's name.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Holding {
    TheSourcesFile,
    Another,
    Nothing,
}

/// The digest of a file that a VM only reads, once that is known.
#[derive(Clone, Debug, Default)]
pub struct Content(Arc<OnceLock<Digest>>);

/// How many of them this process is reading ahead. It has one VM.
static READERS: AtomicUsize = AtomicUsize::new(0);

pub fn is_reading_ahead() -> bool {
    READERS.load(SeqCst) > 0
}

impl Content {
    pub fn known(&self) -> Option<Digest> {
        self.0.get().copied()
    }

    pub fn learn(&self, digest: Digest) -> Digest {
        *self.0.get_or_init(|| digest)
    }

    /// It may have to read the whole file.
    pub fn read(&self, policy: &Policy, path: &str, file: &File) -> io::Result<Digest> {
        let read = || Card::of(policy, path).digest_of(file).map(|digest| self.learn(digest));
        self.known().map_or_else(read, Ok)
    }

    /// So that no move or snapshot has to wait for that.
    pub fn read_ahead(
        &self,
        policy: &Policy,
        path: &str,
        open: impl FnOnce() -> io::Result<File> + Send + 'static,
    ) {
        let (this, policy, path) = (self.clone(), policy.clone(), path.to_owned());
        let read = move || {
            Role::Bulk.assume();
            let _ = open().map(|file| this.read(&policy, &path, &file));
            READERS.fetch_sub(1, SeqCst);
        };
        READERS.fetch_add(1, SeqCst);
        if thread("helper").spawn(read).is_err() {
            READERS.fetch_sub(1, SeqCst);
        }
    }
}

/// Nobody can change a file and keep this.
pub fn stamp_of(file: &File) -> io::Result<String> {
    let facts = file.metadata()?;
    Ok(format!("{} {} {}.{}\n", facts.ino(), facts.len(), facts.ctime(), facts.ctime_nsec()))
}

pub(crate) fn read_digest(file: &File) -> io::Result<Digest> {
    let (mut hasher, mut piece) = (blake3::Hasher::new(), vec![0; PIECE_BYTES]);
    while let length @ 1.. = file.read_at(&mut piece, hasher.count())? {
        hasher.update(&piece[..length]);
    }
    Ok(hasher.finalize().into())
}

impl Base {
    /// Where this host has the first of a clone's bases, and its format.
    pub fn nearest(bases: &[Arc<Self>]) -> Option<(PathBuf, DiskFormat)> {
        let Self { policy, named, .. } = &**bases.first()?;
        Some((policy.local_folder.clone().unwrap_or_default().join(&named.path), named.format))
    }

    pub fn blame(&self, cause: Error) -> Error {
        Error::other(format!("the base {}: {cause}", self.named.path))
    }

    /// For a copy that comes from no other host.
    pub fn open(&self) -> io::Result<()> {
        self.take(files::open(&self.policy, &self.named.path, Access::Read)?)
    }

    pub fn opened(&self) -> io::Result<&File> {
        self.file.get().ok_or_else(|| Error::other("it has not arrived"))
    }

    /// It may have to read the whole file.
    pub fn digest(&self) -> io::Result<Digest> {
        self.card().digest_of(self.opened()?)
    }

    /// It waits while the base is on its way for another VM.
    pub fn look_for(&self) -> io::Result<Found> {
        let open = || files::open(&self.policy, &self.named.path, Access::Read);
        // No copy marks a base before it knows it for the right one.
        if let Ok(file) = open()
            && locks::look(&file, self.guest, Use::Read)?
        {
            return Ok(Found::TheSourcesFile(file));
        }
        let card = self.card();
        match open() {
            Ok(file) => card.digest_of(&file).map(|digest| Found::Another(file, digest)),
            Err(cause) if cause.kind() == io::ErrorKind::NotFound && self.named.is_local() => {
                Ok(Found::Nothing(Draft::new(&self.policy, &self.named.path)?, card))
            }
            Err(cause) => Err(cause),
        }
    }

    /// Takes what was found or has been sent, if it is what the source has.
    pub fn accept(&self, found: Found, sources: Option<(u64, Digest)>) -> io::Result<()> {
        match (found, sources) {
            (Found::TheSourcesFile(file), _) => self.take(file),
            (Found::Another(file, ours), Some((_, theirs))) if ours == theirs => self.take(file),
            (Found::Another(..), _) => Err(Error::other(
                "the destination's has other content than the source's; give each edition of a base \
                 a name of its own",
            )),
            (Found::Nothing(draft, card), Some((bytes @ ..=MAX_DISK_BYTES, digest))) => {
                draft.file.set_len(bytes)?;
                if read_digest(&draft.file)? != digest {
                    return Err(Error::other("it has changed on its way"));
                }
                card.note_brought(&self.named.path, &draft.publish()?, digest)?;
                self.open()
            }
            (Found::Nothing(..), _) => Err(damaged()),
        }
    }

    fn take(&self, file: File) -> io::Result<()> {
        if self.named.format == DiskFormat::Qcow2 {
            image::check_qcow2(&file, self.is_clone)?;
        }
        locks::mark(&file, self.guest, Use::Read)?;
        if file.metadata()?.nlink() == 0 {
            return Err(Error::other("it has just been removed"));
        }
        self.file.get_or_init(|| file);
        Ok(())
    }

    fn card(&self) -> Card {
        Card::of(&self.policy, &self.named.path)
    }
}

impl Found {
    pub fn holding(&self) -> Holding {
        match self {
            Self::TheSourcesFile(_) => Holding::TheSourcesFile,
            Self::Another(..) => Holding::Another,
            Self::Nothing(..) => Holding::Nothing,
        }
    }
}
