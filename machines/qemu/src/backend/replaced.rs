//! Keeps a stopped VM's marks on the files that have its disks' names, when an operator replaces one.

use std::collections::BTreeMap;
use std::fs::{self, File, Metadata};
use std::io;
use std::os::unix::fs::MetadataExt;

use crate::files::locks::{self, Use};
pub use crate::files::replaced::LOOK_EVERY;
use crate::files::replaced::is_shared_and_written;
use crate::files::volumes::Volumes;
use crate::files::{self, Access};
use crate::process::launch::Qemu;

/// By their paths.
#[derive(Default)]
pub struct Replacements(BTreeMap<String, File>);

impl Replacements {
    /// One that cannot be marked is left for the next start to refuse.
    pub fn mark(&mut self, last: &Qemu, guest: u128) {
        let identity = |facts: Metadata| (facts.dev(), facts.ino());
        for drive in last.opened.drives.iter().filter(|it| is_shared_and_written(&it.disk)) {
            let path = &drive.disk.path;
            let marked = self.0.get(path).unwrap_or(&drive.file).metadata().map(identity).ok();
            if fs::metadata(path).is_ok_and(|named| Some(identity(named)) != marked)
                && Volumes::of(&last.vm, &last.policy).require_all_of(&last.opened.volumes).is_ok()
                && let Ok(file) = files::open(&last.policy, path, Access::Write)
                && locks::look(&file, guest, Use::Write).is_ok()
                && locks::mark(&file, guest, Use::Write).is_ok()
            {
                self.0.insert(path.clone(), file);
            }
        }
    }

    /// For a change of the definition, after which they are dropped.
    pub fn set_aside(&self, guest: u128) -> io::Result<()> {
        self.0.values().try_for_each(|file| locks::set_aside(file, guest, Use::Write, true))
    }
}
