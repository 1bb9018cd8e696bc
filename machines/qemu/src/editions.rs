//! Tells a disk that a VM reads from another that has taken its name.

use std::fs::File;
use std::io;
use std::os::unix::fs::MetadataExt;
use std::sync::{Arc, mpsc};
use std::time::{Duration, SystemTime};

use serde::{Deserialize, Serialize};

use crate::locks;

const LOOK_WITHIN: Duration = Duration::from_millis(250);

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Edition {
    path: String,
    /// As the operator is told it.
    traits: String,
}

impl Edition {
    /// A disk is too large to read at each move.
    fn of(path: &str, disk: &File) -> io::Result<Self> {
        let facts = disk.metadata()?;
        let (bytes, seconds, nanos) = (facts.len(), facts.mtime(), facts.mtime_nsec());
        let traits = format!("{bytes} bytes, modified @{seconds}.{nanos:09}");
        Ok(Self { path: path.into(), traits })
    }
}

#[derive(Clone, Debug)]
struct Disk {
    file: Arc<File>,
    as_opened: Edition,
    /// If its file system says.
    made_at: Option<SystemTime>,
    was_open_in_a_qemu: bool,
}

/// The read-only disks of this copy.
#[derive(Clone, Debug, Default)]
pub struct Editions(Vec<Disk>);

impl Editions {
    pub fn add(&mut self, path: &str, disk: &File) -> io::Result<()> {
        self.0.push(Disk {
            file: disk.try_clone()?.into(),
            as_opened: Edition::of(path, disk)?,
            made_at: disk.metadata()?.created().ok(),
            was_open_in_a_qemu: locks::is_open_in_a_qemu(disk)?,
        });
        Ok(())
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// As they are now, or as they were opened if their storage hangs.
    pub fn now(&self) -> Vec<Edition> {
        if self.is_empty() {
            return Vec::new();
        }
        let (disks, (tell, told)) = (self.0.clone(), mpsc::channel());
        let look = move || {
            let now = disks.iter().map(|it| Edition::of(&it.as_opened.path, &it.file).ok());
            tell.send(now.collect::<Option<Vec<_>>>())
        };
        drop(stillpoint_supervisor::server::thread("helper").spawn(look));
        let found = told.recv_timeout(LOOK_WITHIN).ok().flatten();
        found.unwrap_or_else(|| self.0.iter().map(|it| it.as_opened.clone()).collect())
    }

    /// Fails unless these are the disks that the guest's memory goes with. The guest's own mark
    /// would prove nothing, since a copy that was refused may still have it.
    pub fn require(&self, expected: &[Edition]) -> Result<(), String> {
        for Edition { path, traits } in &self.now() {
            if let Some(old) = expected.iter().find(|it| it.path == *path && it.traits != *traits) {
                return Err(format!(
                    "{path} ({traits}) is not the file that the VM started with ({}); put that one \
                     back, or make the VM anew",
                    old.traits
                ));
            }
        }
        Ok(())
    }

    /// A source of release 0.3.0 names no editions. But it cannot have a file that was made after
    /// the guest came to it. And its QEMU has a lock on each disk, if it has run the guest.
    pub fn require_of_old_source(
        &self,
        came_at: SystemTime,
        was_running: bool,
    ) -> Result<(), String> {
        let is_other =
            |it: &&Disk| it.made_at > Some(came_at) || was_running && !it.was_open_in_a_qemu;
        match self.0.iter().find(is_other) {
            Some(disk) => Err(format!("cannot use {}: {NOT_THE_SOURCES}", disk.as_opened.path)),
            None => Ok(()),
        }
    }
}

pub const NOT_THE_SOURCES: &str = "the guest's source does not have this file open, so it has been \
    replaced, or the folder or its locks are not shared";
