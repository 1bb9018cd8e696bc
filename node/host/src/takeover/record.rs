//! What a handoff writes down before it acts, so that any later daemon can end it.

use std::io;
use std::path::PathBuf;

use serde::{Deserialize, Serialize};
use serde_json::from_slice;
use stillpoint_api::Cause;
use stillpoint_handoff::takeover::{Direction, Record};
use stillpoint_protocol::{CopyReport, GuestFacts, Role};

use super::libvirt::{Definition, Domain};
use super::process::ProcessId;
use crate::Disk;

/// A host has one handoff at a time, since each needs its VM's memory twice.
const FILE: &str = "takeover.json";

#[derive(Clone, Serialize, Deserialize)]
pub struct Stored {
    pub record: Record,
    pub guest: GuestFacts,
    pub generation: u64,
    pub is_listed: bool,
    pub socket: PathBuf,
    pub domain: Domain,
    /// None for a domain that is to have none.
    pub definition: Option<Definition>,
    /// Those that the running domain had at first.
    pub images: stillpoint_libvirt::drift::Images,
    /// An export notes it only once it has its stream, without which it would never end.
    pub theirs: Option<ProcessId>,
    /// The one in which that process began.
    pub machine_boot: u64,
    /// Who has asked.
    pub cause: Option<Cause>,
}

/// What only the driver knows. It shares the record's file.
#[derive(Clone, Default, Serialize, Deserialize)]
#[serde(default)]
pub struct Course {
    pub setback: Option<Setback>,
    /// The domain was [`Migrated`](super::libvirt::Power::Migrated) before the import began.
    pub was_migrated: bool,
    /// Stillpoint has the guest, and only the barred definition has yet to go.
    pub is_over: bool,
    /// Those of their QEMU's own migrations, which an import's stream replaces.
    pub limits: Option<serde_json::Value>,
}

/// Why Stillpoint has let go of a guest that libvirt does not run as it was.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Setback {
    /// By `virsh managedsave`. It boots in spite of the bar.
    Saved,
    /// Of a snapshot or a copy during the handoff.
    NewImage,
    Ended,
    Refused(String),
    StartedElsewhere,
}

impl std::fmt::Display for Setback {
    /// It reads on from the guest's name.
    fn fmt(&self, out: &mut std::fmt::Formatter) -> std::fmt::Result {
        let cause = match self {
            Self::Saved => "libvirt has saved it meanwhile",
            Self::NewImage => "it got a new image meanwhile, and libvirt's QEMU has ended",
            Self::Ended => "it has run there, and libvirt's QEMU has ended",
            Self::Refused(cause) => return write!(out, "is libvirt's, and is paused: {cause}"),
            Self::StartedElsewhere => {
                return write!(out, "was not exported: it or its disks are in use elsewhere");
            }
        };
        write!(out, "is libvirt's, and is off: {cause}")
    }
}

impl Stored {
    pub async fn read(disk: &dyn Disk) -> io::Result<Option<(Self, Course)>> {
        let named = |cause| io::Error::other(format!("cannot read {}: {cause}", disk.path(FILE)));
        match disk.read(FILE, 0, usize::MAX).await {
            Err(cause) if cause.kind() == io::ErrorKind::NotFound => Ok(None),
            bytes => {
                bytes.and_then(|it| Ok(Some((from_slice(&it)?, from_slice(&it)?)))).map_err(named)
            }
        }
    }

    pub async fn write(&self, disk: &dyn Disk, course: &Course) -> io::Result<()> {
        #[derive(Serialize)]
        struct Both<'a> {
            #[serde(flatten)]
            stored: &'a Stored,
            #[serde(flatten)]
            course: &'a Course,
        }
        disk.write(FILE, serde_json::to_vec(&Both { stored: self, course })?).await
    }

    pub async fn remove(disk: &dyn Disk) -> io::Result<()> {
        match disk.remove(FILE).await {
            Err(cause) if cause.kind() == io::ErrorKind::NotFound => disk.sync().await,
            removed => removed,
        }
    }

    pub fn is_import(&self) -> bool {
        self.record.direction == Direction::Import
    }

    /// It keeps the guest's room, and lets no controller call it lost or its host safe.
    pub fn report(&self) -> CopyReport {
        CopyReport { guest: self.guest.clone(), generation: self.generation, role: Role::Unknown }
    }
}
