//! Tells the files on which a VM has run from a copy of them that was put back.
//!
//! While a VM may run, its note lists the identities of its files. A copy of the folder has that list,
//! and other files. It may lack later writes, however young it is, so only an operator can accept it.

use std::collections::BTreeMap;
use std::io;

use stillpoint_handoff::disks::Name;

use super::Birth;
use super::files::{Files, Known, file_name};
use super::mark::MARK;

/// By path, of a VM's disks and of the folder's mark.
pub type Identities = BTreeMap<String, Birth>;

impl Birth {
    /// Some file systems number their inodes anew at each mount, so the time decides if there is one.
    fn is(self, other: Self) -> bool {
        let times = self.since_1970.zip(other.since_1970);
        times.map_or(self.inode == other.inode, |(one, other)| one == other)
    }
}

impl Known {
    /// Whether the note says that the VM runs, on other files than these.
    pub fn is_restored(&self) -> bool {
        let differs =
            |(path, noted): (_, &Birth)| self.found.get(path).is_some_and(|it| !it.is(*noted));
        self.label.in_use.iter().any(differs)
    }

    /// Whether the note says that the VM runs, on just these files.
    pub fn is_noted_in_use(&self) -> bool {
        self.label.in_use.keys().eq(self.found.keys()) && !self.is_restored()
    }

    /// For the next write of the note. Returns whether that is a change.
    pub fn set_in_use(&mut self, is_in_use: bool) -> bool {
        let now = if is_in_use { self.found.clone() } else { Identities::new() };
        std::mem::replace(&mut self.label.in_use, now) != self.label.in_use
    }
}

impl Files {
    /// Of the disks that have these `names`.
    pub(super) async fn identify(&self, names: &[Option<Name>]) -> io::Result<Identities> {
        let paths = self.known.lock().label.paths.clone();
        let named = paths.into_iter().zip(names).filter_map(|(path, name)| {
            let file = file_name(&path, (*name)?);
            Some((path, file))
        });
        let (paths, files): (Vec<_>, Vec<_>) = named.unzip();
        let disks = paths.into_iter().zip(self.storage.births(files).await?);
        // `cp` writes over the files that are there, so they keep their births. Nothing else writes the mark.
        let mark = (MARK.into(), self.storage.last_write(MARK).await?);
        Ok(disks.chain([mark]).filter_map(|(path, birth)| Some((path, birth?))).collect())
    }
}
