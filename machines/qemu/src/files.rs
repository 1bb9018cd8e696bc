//! Opens a VM's files within the folders that the host allows, and marks its disks as in use.

use std::fs::File;
use std::io::{Error, Result};
use std::os::fd::AsRawFd;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use rustix::fs::{Mode, OFlags, ResolveFlags, openat2};
use rustix::io::Errno;

use crate::definition::Arrival;

/// Marks are locks on single bytes from here on, far from any data and from QEMU's own locks.
const FIRST_MARK: i64 = 1 << 62;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Access {
    Read,
    Write,
}

pub fn open(folders: &[PathBuf], path: &str, access: Access) -> Result<File> {
    let flags = if access == Access::Write { OFlags::RDWR } else { OFlags::RDONLY };
    open_within(folders, path, flags, Mode::empty())
}

pub fn open_log(folders: &[PathBuf], path: &str) -> Result<File> {
    let file = open_within(folders, path, OFlags::RDWR | OFlags::CREATE, Mode::RUSR | Mode::WUSR)?;
    if is_locked(&file, FIRST_MARK, 0)? { Err(Error::other("it is a VM's disk")) } else { Ok(file) }
}

fn open_within(folders: &[PathBuf], path: &str, flags: OFlags, mode: Mode) -> Result<File> {
    let (folder, rest) = (folders.iter())
        .find_map(|folder| Some((folder, Path::new(path).strip_prefix(folder).ok()?)))
        .ok_or_else(|| Error::other("the host has no --vm-folder that holds it"))?;
    // Opening a FIFO would otherwise wait.
    let flags = flags | OFlags::CLOEXEC | OFlags::NONBLOCK | OFlags::NOCTTY;
    let resolve = ResolveFlags::BENEATH | ResolveFlags::NO_MAGICLINKS;
    let file = match openat2(File::open(folder)?, rest, flags, mode, resolve) {
        Err(Errno::XDEV) => Err(Error::other("a symbolic link leads out of the folder"))?,
        opened => File::from(opened?),
    };
    if file.metadata()?.is_file() { Ok(file) } else { Err(Error::other("it is not a plain file")) }
}

const QCOW2: &[u8; 4] = b"QFI\xfb";

/// A guest that took a qcow2 image for raw would write over its tables.
pub fn check_is_raw(image: &File) -> Result<()> {
    let mut magic = [0; 4];
    image.read_at(&mut magic, 0)?;
    if magic == *QCOW2 { Err(Error::other("it is a qcow2 image, and not raw")) } else { Ok(()) }
}

/// A qcow2 image can name other files, which may be any of the host's.
pub fn check_stands_alone(image: &File) -> Result<()> {
    const EXTERNAL_DATA: u8 = 1 << 2;
    let mut header = [0; 80];
    let length = image.read_at(&mut header, 0)?;
    let cause = if length < header.len() || !header.starts_with(QCOW2) {
        "it is not a qcow2 image"
    } else if header[8..16] != [0; 8] {
        "it names a backing file; flatten it with `qemu-img convert`"
    } else if header[7] >= 3 && header[79] & EXTERNAL_DATA != 0 {
        "it names an external data file; flatten it with `qemu-img convert`"
    } else {
        return Ok(());
    };
    Err(Error::other(cause))
}

/// Each copy of a guest locks one byte of its disks, until `disk` is closed. QEMU's own locks will
/// not do, since it drops them while a guest that has moved stays paused.
pub fn mark(disk: &File, guest: u128, arrival: Arrival) -> Result<()> {
    let own = FIRST_MARK + 1 + ((guest as u64 ^ (guest >> 64) as u64) % (1 << 60)) as i64;
    // Locking comes first, so that two who start at once cannot both miss the other.
    lock_call(disk, libc::F_OFD_SETLK, libc::F_RDLCK, own, 1)?;
    if is_locked(disk, FIRST_MARK, own - FIRST_MARK)? || is_locked(disk, own + 1, 0)? {
        return Err(Error::other("another VM is using it"));
    }
    if arrival == Arrival::Incoming && !is_locked(disk, own, 1)? {
        return Err(Error::other(
            "the guest's source does not have this file open, so the folder or its locks are not shared",
        ));
    }
    Ok(())
}

/// Whether anybody else has a lock in the range. A `length` of 0 means no end.
fn is_locked(file: &File, start: i64, length: i64) -> Result<bool> {
    Ok(lock_call(file, libc::F_OFD_GETLK, libc::F_WRLCK, start, length)? != libc::F_UNLCK)
}

#[allow(unsafe_code)]
fn lock_call(file: &File, command: i32, kind: i32, l_start: i64, l_len: i64) -> Result<i32> {
    let (l_type, l_whence) = (kind as i16, libc::SEEK_SET as i16);
    let mut lock = libc::flock { l_type, l_whence, l_start, l_len, l_pid: 0 };
    // SAFETY: both commands take a `flock`, which outlives the call.
    match unsafe { libc::fcntl(file.as_raw_fd(), command, &mut lock) } {
        -1 => Err(Error::last_os_error()),
        _ => Ok(lock.l_type.into()),
    }
}
