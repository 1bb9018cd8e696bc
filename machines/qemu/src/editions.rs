//! Tells a disk that a VM reads from another that has taken its name.

use std::fs::File;
use std::io;
use std::os::unix::fs::MetadataExt;
use std::sync::{Arc, mpsc};
use std::time::Duration;

use serde::{Deserialize, Serialize};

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

/// Who else had a disk open when this copy opened it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Company {
    Source,
    SomeQemu,
    Nobody,
}

/// The read-only disks of this copy.
#[derive(Clone, Debug, Default)]
pub struct Editions(Vec<(Edition, Arc<File>, Company)>);

impl Editions {
    pub fn add(&mut self, path: &str, disk: &File, company: Company) -> io::Result<()> {
        self.0.push((Edition::of(path, disk)?, disk.try_clone()?.into(), company));
        Ok(())
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// As they are now, or as they were opened if their storage hangs.
    pub fn now(&self) -> Vec<Edition> {
        let (disks, (tell, told)) = (self.0.clone(), mpsc::channel());
        let look = move || {
            let now = disks.iter().map(|(then, disk, _)| Edition::of(&then.path, disk).ok());
            tell.send(now.collect::<Option<Vec<_>>>())
        };
        drop(stillpoint_supervisor::server::thread("helper").spawn(look));
        let found = told.recv_timeout(LOOK_WITHIN).ok().flatten();
        found.unwrap_or_else(|| self.0.iter().map(|(then, ..)| then.clone()).collect())
    }

    /// Fails unless these are the disks that the guest's memory goes with.
    pub fn require(&self, expected: &[Edition]) -> Result<(), String> {
        for (Edition { path, traits }, ..) in self.0.iter().filter(|it| it.2 != Company::Source) {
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

    /// A source of release 0.3.0 names no editions. All that shows of it is its QEMU's lock, which
    /// that takes only when it first runs the guest.
    pub fn require_of_old_source(&self, was_running: bool) -> Result<(), String> {
        match self.0.iter().find(|it| was_running && it.2 == Company::Nobody) {
            Some((Edition { path, .. }, ..)) => {
                Err(format!("cannot use {path}: {NOT_THE_SOURCES}"))
            }
            None => Ok(()),
        }
    }
}

pub const NOT_THE_SOURCES: &str = "the guest's source does not have this file open, so it has been \
    replaced, or the folder or its locks are not shared";
