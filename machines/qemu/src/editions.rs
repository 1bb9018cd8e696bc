//! Tells a file that a VM reads from another that has taken its name.

use std::fs::File;
use std::hash::Hasher;
use std::io;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::sync::{Arc, mpsc};
use std::time::Duration;

use serde::{Deserialize, Serialize};
use stillpoint_machine::{MachineError, Result};
use twox_hash::XxHash3_64;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Edition {
    path: String,
    /// As the operator is told it.
    traits: String,
    /// The open file, if it is a disk of this copy.
    #[serde(skip)]
    disk: Option<Arc<File>>,
}

impl Edition {
    /// A disk is too large to read at each move.
    pub fn of_disk(path: &str, disk: &File) -> io::Result<Self> {
        let facts = disk.metadata()?;
        let (bytes, seconds, nanos) = (facts.len(), facts.mtime(), facts.mtime_nsec());
        let traits = format!("{bytes} bytes, modified @{seconds}.{nanos:09}");
        Ok(Self { path: path.into(), traits, disk: Some(disk.try_clone()?.into()) })
    }

    pub fn of_content(path: &str, file: &File) -> io::Result<Self> {
        let (mut digest, mut buffer, mut bytes) = (XxHash3_64::new(), vec![0; 1 << 16], 0);
        while let length @ 1.. = file.read_at(&mut buffer, bytes)? {
            digest.write(&buffer[..length]);
            bytes += length as u64;
        }
        let traits = format!("{bytes} bytes, XXH3 {:016x}", digest.finish());
        Ok(Self { path: path.into(), traits, disk: None })
    }
}

/// The files that this copy reads.
#[derive(Clone, Debug, Default)]
pub struct Editions {
    all: Vec<Edition>,
    /// Those that its source does not provably have open.
    in_doubt: Vec<Edition>,
}

impl Editions {
    pub fn add(&mut self, edition: Edition, is_sources: bool) {
        self.in_doubt.extend((!is_sources).then(|| edition.clone()));
        self.all.push(edition);
    }

    /// Only the firmware reads the kernel and the initrd, so they matter only while the guest boots.
    pub fn for_move(&self, is_booting: bool) -> Vec<Edition> {
        self.all.iter().filter(|it| is_booting || it.disk.is_some()).cloned().collect()
    }

    /// The disks as they are now, or as they were opened if their storage hangs.
    pub fn for_snapshot(&self) -> Vec<Edition> {
        let (disks, (tell, told)) = (self.for_move(false), mpsc::channel());
        let look = move || {
            let now = |it: &Edition| Edition::of_disk(&it.path, it.disk.as_ref()?).ok();
            tell.send(disks.iter().map(now).collect::<Option<Vec<_>>>())
        };
        drop(stillpoint_supervisor::server::thread("helper").spawn(look));
        let found = told.recv_timeout(Duration::from_millis(250)).ok().flatten();
        found.unwrap_or_else(|| self.for_move(false))
    }

    /// Fails unless these are the files that the guest's memory goes with. Release 0.3.0 names none.
    pub fn require(&self, expected: &[Edition]) -> Result<()> {
        for Edition { path, traits, .. } in &self.in_doubt {
            if let Some(old) = expected.iter().find(|it| it.path == *path && it.traits != *traits) {
                return Err(MachineError::Invalid(format!(
                    "{path} ({traits}) is not the file that the VM started with ({}); put that one \
                     back, or make the VM anew",
                    old.traits
                )));
            }
        }
        Ok(())
    }
}
