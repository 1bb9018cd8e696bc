//! Tells the disks that a VM's memory goes with from others that have taken their names, or have
//! been written since.

use std::collections::BTreeMap;
use std::fs::File;
use std::io;
use std::os::unix::fs::{FileExt, FileTypeExt, MetadataExt};
use std::sync::{Arc, mpsc};
use std::time::{Duration, SystemTime};

use rustix::fs::{AtFlags, CWD, Statx, StatxFlags, Timespec, Timestamps, UTIME_NOW, statx};
use serde::{Deserialize, Serialize};
use stillpoint_api::{DiskFormat, is_device};
use stillpoint_supervisor::protocol::DiskFacts;

use super::bases::{Content, Digest, stamp_of};
use super::drive::Drive;
use super::{Policy, devices, locks, name_of};

const LOOK_WITHIN: Duration = Duration::from_millis(250);
/// Another host may have written to the file.
const UNCACHED: AtFlags = AtFlags::STATX_FORCE_SYNC;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Edition {
    path: String,
    /// As the operator is told it.
    traits: String,
    /// Of an image that is only read, since builds can fix its time. Release 0.5.1 gives neither.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    stamp: Option<String>,
    /// None until the image has been read. Of a device, it covers a sample.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    digest: Option<Digest>,
}

impl Edition {
    fn of(path: &str, disk: &File) -> io::Result<Self> {
        let facts = disk.metadata()?;
        if facts.file_type().is_block_device() {
            return Ok(Self::with_traits(path, devices::identity(disk)?));
        }
        let edition = Self::new(path, facts.len(), facts.mtime(), facts.mtime_nsec());
        Ok(Self { stamp: Some(stamp_of(disk)?), ..edition })
    }

    fn with_traits(path: &str, traits: String) -> Self {
        Self { path: path.into(), traits, stamp: None, digest: None }
    }

    fn new(path: &str, bytes: u64, seconds: i64, nanos: i64) -> Self {
        Self::with_traits(path, format!("{bytes} bytes, modified @{seconds}.{nanos:09}"))
    }

    /// Each host has a local disk of its own, so its host says whether memory goes with it.
    fn is_local(path: &str) -> bool {
        !path.starts_with('/')
    }

    pub fn is_of_shared_file(&self) -> bool {
        !Self::is_local(&self.path)
    }

    fn told_by(path: &str, facts: Statx) -> Self {
        if Self::is_local(path) {
            return Self::with_traits(path, "local".into());
        }
        Self::new(path, facts.stx_size, facts.stx_mtime.tv_sec, facts.stx_mtime.tv_nsec.into())
    }

    /// Whether its name still leads to this edition.
    pub fn is_current(&self, fits_local_disks: bool) -> io::Result<bool> {
        if Self::is_local(&self.path) {
            return Ok(fits_local_disks);
        }
        let facts = statx(CWD, &self.path, UNCACHED, StatxFlags::BASIC_STATS)?;
        Ok(Self::told_by(&self.path, facts) == *self)
    }
}

impl From<DiskFacts> for Edition {
    fn from(DiskFacts { path, bytes, modified: (seconds, nanos) }: DiskFacts) -> Self {
        Self::new(&path, bytes, seconds, nanos)
    }
}

/// The writable disks of this copy.
#[derive(Clone, Debug, Default)]
pub struct Writable {
    disks: Vec<(String, Arc<File>)>,
    /// Some disk's time cannot show that it is unwritten. A block device has none, and QEMU writes
    /// to an image with bitmaps whenever it takes or releases it, and so in a save.
    pub is_undated: bool,
}

impl Writable {
    pub fn add(&mut self, path: &str, disk: &File, format: DiskFormat) -> io::Result<()> {
        const BITMAPS: u8 = 1;
        let mut header = [0; 96];
        if format == DiskFormat::Qcow2 && disk.read_at(&mut header, 0)? == header.len() {
            self.is_undated |= header[7] >= 3 && header[95] & BITMAPS != 0;
        }
        self.disks.push((path.into(), disk.try_clone()?.into()));
        Ok(())
    }

    /// It waits for their storage.
    pub fn editions(&self) -> io::Result<Vec<Edition>> {
        let edition = |(path, file): &(String, Arc<File>)| {
            let facts = statx(file, "", UNCACHED | AtFlags::EMPTY_PATH, StatxFlags::BASIC_STATS)?;
            Ok(Edition::told_by(path, facts))
        };
        self.disks.iter().map(edition).collect()
    }

    pub fn require(&self, expected: &[Edition]) -> io::Result<()> {
        if self.editions()? != expected {
            return Err(io::Error::other("a disk has been written while the VM was loaded"));
        }
        Ok(())
    }

    /// Ends their editions before their guest runs. A host that loses power may have written to a
    /// disk and not yet to its time.
    pub fn use_up(&self) -> io::Result<()> {
        let now = Timespec { tv_sec: 0, tv_nsec: UTIME_NOW };
        self.disks.iter().try_for_each(|(_, file)| {
            rustix::fs::futimens(file, &Timestamps { last_access: now, last_modification: now })?;
            file.sync_all()
        })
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

/// A duplicate would keep the VM's locks until it had been read.
fn reopen(file: &File) -> io::Result<File> {
    File::open(name_of(file))
}

impl Editions {
    /// Has the images read whose content a move or a snapshot may have to name.
    pub fn read_ahead(&mut self, policy: &Policy, drives: &[Drive], is_incoming: bool) {
        (self.policy, self.is_incoming) = (policy.clone(), is_incoming);
        for Drive { disk, file, bases, .. } in drives {
            if disk.read_only && is_device(&disk.path) {
                let content = self.contents.entry(disk.path.clone()).or_default();
                if !is_incoming && let Ok(digest) = devices::sample(file) {
                    content.learn(digest);
                }
            } else if disk.read_only && !disk.is_local() {
                let (content, file) =
                    (self.contents.entry(disk.path.clone()).or_default(), file.clone());
                // A move brings the digest along.
                if !is_incoming {
                    content.read_ahead(policy, &disk.path, move || reopen(&file));
                }
            }
            // Only a read-only clone can have a snapshot, and a local base is read anyway.
            for base in bases.iter().filter(|it| disk.read_only || it.named.is_local()).cloned() {
                let path = base.named.path.clone();
                let content = self.contents.entry(path.clone()).or_default();
                content.read_ahead(policy, &path, move || reopen(base.file.wait()));
            }
        }
    }

    fn content_of(&self, path: &str) -> Content {
        self.contents.get(path).cloned().unwrap_or_default()
    }

    /// `now` is the file's own edition. An error reads on from its path.
    fn require_of(&self, file: &Arc<File>, now: &Edition, old: &Edition) -> Result<(), String> {
        const OTHER: &str = "is not the file that the VM started with";
        if now.traits != old.traits {
            return Err(format!("({}) {OTHER} ({})", now.traits, old.traits));
        } else if now.stamp.is_none() {
            return match (old.digest, now.digest) {
                // A move's source still has that very device open.
                (Some(digest), _) if self.is_incoming => {
                    self.content_of(&now.path).learn(digest);
                    Ok(())
                }
                (Some(_), None) => Err("cannot be read".into()),
                (Some(old), Some(own)) if old != own => {
                    Err("has been rewritten since the VM started with it".into())
                }
                _ => Ok(()),
            };
        }
        let is_same_file = old.stamp.is_none() || old.stamp == now.stamp;
        let (content, file) = (self.content_of(&now.path), file.clone());
        match old.digest {
            Some(digest) if is_same_file => _ = content.learn(digest),
            None if is_same_file && self.contents.contains_key(&now.path) => {
                content.read_ahead(&self.policy, &now.path, move || reopen(&file))
            }
            None if is_same_file => {}
            Some(digest) => {
                let own = content.read(&self.policy, &now.path, &file);
                if own.map_err(|cause| format!("cannot be read: {cause}"))? != digest {
                    return Err(format!("{OTHER}, although it has that one's size and time"));
                }
            }
            None => {
                return Err("may not be the file that the VM started with, whose content had not \
                    been read yet"
                    .into());
            }
        }
        Ok(())
    }
}

/// The read-only disks and the block devices of this copy.
#[derive(Clone, Debug, Default)]
pub struct Editions {
    disks: Vec<Disk>,
    /// By path, also of bases.
    contents: BTreeMap<String, Content>,
    policy: Policy,
    is_incoming: bool,
}

impl Editions {
    pub fn add(&mut self, path: &str, disk: &File) -> io::Result<()> {
        self.disks.push(Disk {
            file: disk.try_clone()?.into(),
            as_opened: Edition::of(path, disk)?,
            made_at: disk.metadata()?.created().ok(),
            was_open_in_a_qemu: locks::is_open_in_a_qemu(disk)?,
        });
        Ok(())
    }

    pub fn is_empty(&self) -> bool {
        self.disks.is_empty()
    }

    /// As they are now, or as they were opened if their storage hangs.
    pub fn now(&self) -> Vec<Edition> {
        if self.is_empty() {
            return Vec::new();
        }
        let (disks, (tell, told)) = (self.disks.clone(), mpsc::channel());
        let look = move || {
            let now = disks.iter().map(|it| Edition::of(&it.as_opened.path, &it.file).ok());
            tell.send(now.collect::<Option<Vec<_>>>())
        };
        drop(stillpoint_supervisor::server::thread("helper").spawn(look));
        let found = told.recv_timeout(LOOK_WITHIN).ok().flatten();
        let found =
            found.unwrap_or_else(|| self.disks.iter().map(|it| it.as_opened.clone()).collect());
        let with_digest = |it: Edition| Edition { digest: self.content_of(&it.path).known(), ..it };
        found.into_iter().map(with_digest).collect()
    }

    /// Fails unless these are the disks that the guest's memory goes with. The guest's own mark
    /// would prove nothing, since a copy that was refused may still have it.
    pub fn require(&self, expected: &[Edition]) -> Result<(), String> {
        for (now, disk) in self.now().iter().zip(&self.disks) {
            let Some(old) = expected.iter().find(|it| it.path == now.path) else { continue };
            let refusal =
                |cause| format!("{} {cause}; put that one back, or make the VM anew", now.path);
            self.require_of(&disk.file, now, old).map_err(refusal)?;
        }
        Ok(())
    }

    /// A VM of release 0.3.0 on a host of 0.4.0 names no editions. But it cannot have a file that
    /// was made after it came there. And its QEMU has a lock on each disk, if it has run the guest.
    pub fn require_of_old_source(
        &self,
        came_at: SystemTime,
        was_running: bool,
    ) -> Result<(), String> {
        let is_other =
            |it: &&Disk| it.made_at > Some(came_at) || was_running && !it.was_open_in_a_qemu;
        match self.disks.iter().find(is_other) {
            Some(disk) => Err(format!("cannot use {}: {NOT_THE_SOURCES}", disk.as_opened.path)),
            None => Ok(()),
        }
    }
}

pub const NOT_THE_SOURCES: &str = "the guest's source does not have this file open, so it has been \
    replaced, or the folder or its locks are not shared, or the storage dropped the source's locks \
    in an outage";

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_hosts_own_copy_of_an_image_passes_only_by_its_content() {
        let (policy, mut files) = (Policy::default(), Vec::new());
        let mut host_with = |bytes: &[u8], is_read| {
            let (image, content) = (tempfile::tempfile().unwrap(), Content::default());
            image.write_all_at(bytes, 0).unwrap();
            image.set_modified(std::time::UNIX_EPOCH).unwrap();
            if is_read {
                content.read(&policy, "/image", &image).unwrap();
            }
            let mut editions = Editions::default();
            editions.add("/image", &image).unwrap();
            editions.contents.insert("/image".into(), content);
            files.push(image);
            editions
        };
        let (read, unread) = (host_with(b"one", true), host_with(b"one", false));
        let (early, copy, other) =
            (unread.now(), host_with(b"one", false), host_with(b"two", false));
        assert!(other.require(&read.now()).unwrap_err().contains("size and time"));
        assert!(copy.require(&early).unwrap_err().contains("not been read"));
        copy.require(&read.now()).unwrap();
        unread.require(&early).unwrap();
        // As release 0.5.1 names it.
        copy.require(&[Edition::new("/image", 3, 0, 0)]).unwrap();
    }

    #[test]
    #[should_panic(expected = "had not been read yet")]
    fn memory_that_was_saved_before_its_image_was_read_outlasts_a_chmod() {
        let image = tempfile::tempfile().unwrap();
        let open = || {
            let mut editions = Editions::default();
            editions.add("/image", &image).map(|()| editions).unwrap()
        };
        let saved = open().now();
        // The kernel's clock for files may tick slowly.
        while open().now() == saved {
            image.set_permissions(std::os::unix::fs::PermissionsExt::from_mode(0o444)).unwrap();
        }
        open().require(&saved).unwrap();
    }

    #[test]
    fn only_a_qcow2_image_has_bitmaps() {
        let disk = tempfile::tempfile().unwrap();
        disk.write_all_at(b"QFI\xfb\0\0\0\x03", 0).unwrap();
        for (features, format, has_bitmaps) in [
            (0, DiskFormat::Qcow2, false),
            (1, DiskFormat::Raw, false),
            (1, DiskFormat::Qcow2, true),
        ] {
            disk.write_all_at(&u64::to_be_bytes(features), 88).unwrap();
            let mut writable = Writable::default();
            writable.add("disk", &disk, format).unwrap();
            assert_eq!(writable.is_undated, has_bitmaps);
        }
    }
}
