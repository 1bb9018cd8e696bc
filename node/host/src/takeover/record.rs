//! What a handoff writes down before it acts, so that any later daemon can end it.

use std::io;
use std::path::PathBuf;

use serde::{Deserialize, Serialize};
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

impl Stored {
    pub async fn read(disk: &dyn Disk) -> io::Result<Option<Self>> {
        let named = |cause| io::Error::other(format!("cannot read {}: {cause}", disk.path(FILE)));
        match disk.read(FILE, 0, usize::MAX).await {
            Err(cause) if cause.kind() == io::ErrorKind::NotFound => Ok(None),
            bytes => bytes.and_then(|it| Ok(serde_json::from_slice(&it)?)).map_err(named),
        }
    }

    pub async fn write(&self, disk: &dyn Disk) -> io::Result<()> {
        disk.write(FILE, serde_json::to_vec(self)?).await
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
