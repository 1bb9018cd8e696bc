//! Holds QEMU's locks on a VM's shared images in its place, so that they last through a switch-over.
//!
//! QEMU has one byte for writing an image, and one for barring other writers. It drops both for its
//! destination. Here only the first passes from copy to copy, and both copies keep the second
//! until one of them has the guest.
//! See `journal/bugs/images-are-unlocked-in-a-switch-over.md`.

use std::fs::File;
use std::io::{Error, Result};
use std::os::unix::fs::OpenOptionsExt;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::SeqCst;
use std::time::{Duration, Instant};

use parking_lot::Mutex;

use super::drive::Drive;
use super::image::features_of;
use super::locks::{byte_of_owner, is_locked, set_byte};
use super::name_of;

const READS: i64 = 100;
const WRITES: i64 = 101;
const BARS_READERS: i64 = 200;
const BARS_WRITERS: i64 = 201;
/// A reader of a qcow2 image has this too, if it bars writers.
const BARS_RESIZING: i64 = 203;
/// QEMU does not use this one. It says that a bar against writers is a copy's.
const IS_A_COPY: i64 = 199;

/// Most switch-overs are over before the first look.
const LOOK_FOR_OWNER_EVERY: Duration = Duration::from_millis(500);

/// Every method that locks waits for the storage, so only the runner's thread calls them.
#[derive(Debug, Default)]
pub struct ImageLocks {
    /// By their paths.
    written: Vec<(String, File)>,
    /// QEMU locks these as well, since readers do not bar each other.
    read: Vec<Arc<File>>,
    /// QEMU locks some writable image, and would take the other copy's bar for a stranger's.
    pub leaves_some_to_qemu: bool,
    /// One of `written` that has lazy refcounts. Our QEMU ignores that, and one of 0.5.1 does not.
    lazy: Option<String>,
    may_have_lazy_writer: AtomicBool,
    is_taken: AtomicBool,
    /// It outlasts a shutdown, which might otherwise come and go between two looks.
    owners_byte: i64,
    /// While it bars writers for another copy's sake.
    looks_for_owner_at: Mutex<Option<Instant>>,
}

impl ImageLocks {
    pub fn of(guest: u128, drives: &[Drive]) -> Self {
        let mut locks = Self { owners_byte: byte_of_owner(guest), ..Self::default() };
        let features = |drive: &Drive| features_of(&drive.file, drive.disk.format).ok();
        for drive in drives {
            let bases = drive.bases.iter().filter(|base| !base.named.is_local());
            let bases = bases.filter_map(|base| base.file.get()?.try_clone().ok());
            locks.read.extend(bases.map(Arc::new));
            if drive.disk.is_local() {
                continue;
            } else if drive.disk.read_only {
                locks.read.push(drive.file.clone());
            } else if let Some(features) = features(drive)
                && let Some(file) = open_for_qemu(drive)
            {
                if features.has_lazy_refcounts {
                    locks.lazy = Some(drive.disk.path.clone());
                    *locks.may_have_lazy_writer.get_mut() |=
                        !is_locked(&file, IS_A_COPY, 1).unwrap_or(false);
                }
                locks.written.push((drive.disk.path.clone(), file));
            } else {
                locks.leaves_some_to_qemu = true;
            }
        }
        locks
    }

    /// QEMU must write through this very descriptor. NFS fails only the writes of a lost lock's owner.
    pub fn file_of(&self, drive: &Drive) -> Option<&File> {
        self.written.iter().find(|(path, _)| *path == drive.disk.path).map(|(_, file)| file)
    }

    /// For a destination that does not lock in this way.
    pub fn check_can_leave_to_qemu(&self) -> Result<()> {
        self.lazy.as_ref().map_or(Ok(()), |path| {
            Err(Error::other(format!(
                "{path} has lazy refcounts, which a host of 0.5.1 cannot take over safely; upgrade \
                 the destination"
            )))
        })
    }

    /// Until an incoming copy has taken the images: whether its source may use lazy refcounts.
    pub fn may_have_lazy_writer(&self) -> bool {
        self.may_have_lazy_writer.load(SeqCst)
    }

    /// Call it before QEMU may write. It fails while another copy, or another program, has an image.
    pub fn take(&self) -> Result<()> {
        if !self.is_taken.swap(true, SeqCst) {
            let take = |(path, file): &(String, File)| {
                take_image(file)
                    .map_err(|cause| Error::other(format!("cannot lock {path}: {cause}")))
            };
            let taken = self.bar_writers().and_then(|()| self.written.iter().try_for_each(take));
            let own = |file| set_byte(file, self.owners_byte, true);
            taken.and_then(|()| self.all().try_for_each(own)).inspect_err(|_| self.hand_over())?;
            self.may_have_lazy_writer.store(false, SeqCst);
        }
        Ok(())
    }

    pub fn bar_writers(&self) -> Result<()> {
        self.look_for_owner_soon();
        self.all().try_for_each(|file| {
            set_byte(file, IS_A_COPY, true).and_then(|()| set_byte(file, BARS_WRITERS, true))
        })
    }

    /// Lets in a copy that locks in this way, and nobody else. A lock that stays only keeps it out.
    pub fn hand_over(&self) {
        self.all().for_each(|file| _ = set_byte(file, self.owners_byte, false));
        self.stop_writing();
        self.look_for_owner_soon();
    }

    /// Lets in anybody once another copy has taken the images, since this one may outlive its daemon
    /// and its guest. Returns how soon to call it again.
    pub fn yield_to_owner(&self) -> Option<Duration> {
        let due = self.looks_for_owner_at.lock().filter(|_| !self.is_taken.load(SeqCst))?;
        if let Some(left) = due.checked_duration_since(Instant::now()) {
            return Some(left);
        } else if self.all().any(|file| is_locked(file, self.owners_byte, 1).unwrap_or(false)) {
            self.release();
            return None;
        }
        self.look_for_owner_soon();
        Some(LOOK_FOR_OWNER_EVERY)
    }

    fn look_for_owner_soon(&self) {
        *self.looks_for_owner_at.lock() = Some(Instant::now() + LOOK_FOR_OWNER_EVERY);
    }

    fn stop_writing(&self) {
        self.is_taken.store(false, SeqCst);
        for (_, file) in &self.written {
            let _ = (set_byte(file, WRITES, false), set_byte(file, READS, false));
        }
    }

    /// Lets in anybody.
    pub fn release(&self) {
        self.stop_writing();
        *self.looks_for_owner_at.lock() = None;
        for file in self.all() {
            let _ = (set_byte(file, BARS_WRITERS, false), set_byte(file, IS_A_COPY, false));
        }
    }

    /// For a destination whose QEMU does the locking, and could never run beside a third copy's bar.
    pub fn release_to_qemu(&self) -> Result<()> {
        for (path, file) in &self.written {
            if is_locked(file, IS_A_COPY, 1)? {
                return Err(Error::other(format!(
                    "a copy from an earlier move still locks {path}; restart that copy's daemon, \
                     or upgrade the destination"
                )));
            }
        }
        self.hand_over();
        self.release();
        Ok(())
    }

    fn all(&self) -> impl Iterator<Item = &File> {
        self.written.iter().map(|(_, file)| file).chain(self.read.iter().map(Arc::as_ref))
    }
}

/// It locks before it looks, as QEMU does, so that of two who come at once no more than one gets it.
fn take_image(file: &File) -> Result<()> {
    set_byte(file, READS, true)?;
    set_byte(file, WRITES, true)?;
    let another = |byte| is_locked(file, byte, 1);
    let is_barred = another(BARS_RESIZING)? || another(BARS_WRITERS)? && !another(IS_A_COPY)?;
    if another(WRITES)? || another(BARS_READERS)? || is_barred {
        return Err(Error::other("there is another process using the image"));
    }
    Ok(())
}

fn open_for_qemu(drive: &Drive) -> Option<File> {
    let name = name_of(&drive.file);
    File::options().read(true).write(true).custom_flags(libc::O_DIRECT).open(name).ok()
}

#[cfg(test)]
mod tests {
    use std::os::unix::fs::FileExt;
    use std::process::Command;

    use stillpoint_api::{DiskFormat, VmDisk};

    use super::*;

    fn image_with_two_copies() -> (tempfile::NamedTempFile, [ImageLocks; 2]) {
        let image = tempfile::NamedTempFile::new().unwrap();
        image.as_file().set_len(1 << 20).unwrap();
        let copies = [(); 2].map(|()| {
            let (disk, node, device, bases) = Default::default();
            let file = image.reopen().unwrap();
            ImageLocks::of(1, &[Drive::new(disk, file, node, device, bases)])
        });
        (image, copies)
    }

    #[test]
    fn an_image_is_not_left_to_a_qemu_that_a_leftover_copy_would_bar() {
        let (_image, [source, leftover]) = image_with_two_copies();
        leftover.bar_writers().unwrap();
        source.take().unwrap();
        assert!(source.release_to_qemu().unwrap_err().to_string().contains("an earlier move"));
        drop(leftover);
        source.release_to_qemu().unwrap();
    }

    #[test]
    fn a_copy_keeps_its_bar_until_the_other_has_taken_the_image_however_briefly() {
        let (image, [source, destination]) = image_with_two_copies();
        let is_barred_after_a_look = || {
            source.yield_to_owner().into_iter().for_each(std::thread::sleep);
            source.yield_to_owner();
            is_locked(image.as_file(), BARS_WRITERS, 1).unwrap()
        };
        source.take().unwrap();
        source.hand_over();
        destination.bar_writers().unwrap();
        destination.release();
        assert!(is_barred_after_a_look());
        destination.take().unwrap();
        destination.release();
        assert!(!is_barred_after_a_look());
    }

    #[test]
    fn only_a_reader_that_bars_writers_keeps_a_copy_from_its_image() {
        let (image, [source, destination]) = image_with_two_copies();
        let read_with = |bytes: &[i64]| {
            let reader = image.reopen().unwrap();
            bytes.iter().for_each(|byte| set_byte(&reader, *byte, true).unwrap());
            reader
        };
        let strict = read_with(&[100, 201]);
        assert!(source.take().is_err());
        set_byte(&strict, 201, false).unwrap();
        source.take().unwrap();
        source.hand_over();
        destination.take().expect("the source's bar is taken for the reader's");
        destination.hand_over();
        let _of_qcow2 = read_with(&[100, 201, 203]);
        assert!(source.take().is_err());
    }

    #[test]
    fn an_image_passes_to_one_other_copy_and_never_to_qemus_tools() {
        let (image, [source, destination]) = image_with_two_copies();
        let mut tool = Command::new("qemu-io");
        tool.args(["-f", "raw", "-c", "write 0 512"]).arg(image.path());
        if let Err(cause) = tool.output() {
            return crate::needs::leave_out("the locks on an image", &cause);
        }
        let mut tool_writes = || tool.output().unwrap().status.success();
        source.take().unwrap();
        assert!(destination.take().is_err() && !tool_writes());
        destination.release();
        source.hand_over();
        assert!(!tool_writes());
        destination.take().unwrap();
        assert!(source.take().is_err());
        source.release();
        assert!(!tool_writes());
        destination.release();
        assert!(tool_writes());
    }

    #[test]
    fn an_image_with_stored_bitmaps_is_locked_like_any_other() {
        let image = tempfile::tempfile().unwrap();
        image.write_all_at(b"QFI\xfb\0\0\0\x03", 0).unwrap();
        image.write_all_at(&[1], 95).unwrap();
        let disk = VmDisk { path: "/image".into(), format: DiskFormat::Qcow2, ..VmDisk::default() };
        let (node, device, bases) = Default::default();
        let locks = ImageLocks::of(1, &[Drive::new(disk, image, node, device, bases)]);
        assert!(!locks.leaves_some_to_qemu, "it is unlocked in a switch-over");
    }

    #[test]
    fn an_image_is_never_shared_with_a_qemu_that_uses_its_lazy_refcounts() {
        const LAZY: u64 = 87;
        const BITMAPS: u64 = 95;
        let images = [LAZY, BITMAPS].map(|feature| {
            let image = tempfile::NamedTempFile::new().unwrap();
            image.as_file().write_all_at(b"QFI\xfb\0\0\0\x03", 0).unwrap();
            image.as_file().write_all_at(&[1], feature).unwrap();
            image
        });
        let copy = |count| {
            let drives = images[..count].iter().map(|image| {
                let (path, (node, device, bases)) = (image.path().display(), Default::default());
                let disk = VmDisk {
                    path: path.to_string(),
                    format: DiskFormat::Qcow2,
                    ..VmDisk::default()
                };
                Drive::new(disk, image.reopen().unwrap(), node, device, bases)
            });
            ImageLocks::of(1, &Vec::from_iter(drives))
        };
        let source = copy(1);
        assert!(!source.leaves_some_to_qemu && source.check_can_leave_to_qemu().is_err());
        assert!(source.may_have_lazy_writer());
        source.take().unwrap();
        assert!(!source.may_have_lazy_writer() && !copy(1).may_have_lazy_writer());
        let beside_bitmaps = copy(2);
        assert!(beside_bitmaps.written.len() == 2 && !beside_bitmaps.leaves_some_to_qemu);
    }
}
