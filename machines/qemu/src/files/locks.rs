//! Marks a VM's files as in use, with a lock on one byte for each guest and use.
//!
//! QEMU's own locks will not do, since they name no guest, and a stopped VM has none.

use std::fs::File;
use std::io::{Error, Result};
use std::os::fd::AsRawFd;

use super::mounts;

/// The bytes of one use.
const SPAN: i64 = 1 << 60;

/// Gives a guest's other byte for each use. See [`set_aside`].
const ASIDE: u128 = 1 << 59;

/// Where QEMU says how it uses a disk.
const QEMUS_BYTES: (i64, i64) = (100, 200);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Use {
    Log,
    Write,
    Read,
}

impl Use {
    /// Far from any data. Release 0.3.0 takes any lock from the writers' bytes on for a disk's.
    fn first_byte(self) -> i64 {
        match self {
            Self::Log => 2 * SPAN,
            Self::Write => 4 * SPAN + 1,
            Self::Read => 6 * SPAN,
        }
    }

    fn conflict(self) -> &'static str {
        match self {
            Self::Log => "it is a VM's serial log",
            Self::Write => "another VM is using it, or this one twice, as a disk to write",
            Self::Read => "another VM is using it, or this one twice, as a file to read",
        }
    }
}

/// Marks `file` until it is closed. Returns whether another copy of the guest has marked it alike.
pub fn mark(file: &File, guest: u128, usage: Use) -> Result<bool> {
    // Locking comes first, so that two who start at once cannot both miss the other.
    lock_call(file, libc::F_OFD_SETLK, libc::F_RDLCK, byte_of(guest, usage), 1)?;
    look(file, guest, usage)
}

/// Swaps a mark for one that only other guests mind, or back. So a changed definition can give the file
/// another use, while the present one keeps it.
pub fn set_aside(file: &File, guest: u128, usage: Use, is_aside: bool) -> Result<()> {
    let (own, aside) = (byte_of(guest, usage), byte_of(guest ^ ASIDE, usage));
    let (next, last) = if is_aside { (aside, own) } else { (own, aside) };
    set_byte(file, next, true).and_then(|()| set_byte(file, last, false))
}

/// Takes or ends a shared lock.
pub fn set_byte(file: &File, byte: i64, is_locked: bool) -> Result<()> {
    let kind = if is_locked { libc::F_RDLCK } else { libc::F_UNLCK };
    lock_call(file, libc::F_OFD_SETLK, kind, byte, 1).map(drop)
}

/// Says that a copy of this guest has taken its images.
pub fn byte_of_owner(guest: u128) -> i64 {
    SPAN + offset_of(guest)
}

fn byte_of(guest: u128, usage: Use) -> i64 {
    usage.first_byte() + offset_of(guest)
}

fn offset_of(guest: u128) -> i64 {
    ((guest as u64 ^ (guest >> 64) as u64) % SPAN as u64) as i64
}

/// Answers as [`mark`] would, and marks nothing.
pub fn look(file: &File, guest: u128, usage: Use) -> Result<bool> {
    if usage == Use::Write
        && let Some(option) = mounts::option_that_hides_locks(file)
    {
        return Err(Error::other(format!(
            "its storage is mounted with {option}, so another host's VM could write it too"
        )));
    }
    for other in [Use::Log, Use::Write, Use::Read] {
        let mut own = vec![byte_of(guest ^ ASIDE, other)];
        own.extend((other == usage).then(|| byte_of(guest, other)));
        if (other != usage || usage == Use::Write) && is_marked_besides(file, other, own)? {
            return Err(Error::other(other.conflict()));
        }
    }
    is_locked(file, byte_of(guest, usage), 1)
}

fn is_marked_besides(file: &File, usage: Use, mut bytes: Vec<i64>) -> Result<bool> {
    bytes.sort();
    let mut from = usage.first_byte() - i64::from(usage == Use::Write);
    for until in bytes.into_iter().chain([usage.first_byte() + SPAN + 1]) {
        if from < until && is_locked(file, from, until - from)? {
            return Ok(true);
        }
        from = until + 1;
    }
    Ok(false)
}

/// All that shows of a reader that release 0.3.0 started.
pub fn is_open_in_a_qemu(disk: &File) -> Result<bool> {
    is_locked(disk, QEMUS_BYTES.0, QEMUS_BYTES.1)
}

/// Whether anybody else has a lock on any byte.
pub fn has_any(file: &File) -> Result<bool> {
    is_locked(file, 0, 0)
}

/// Fails if anybody else has a lock. Nobody can take one until `file` is closed.
pub fn take_all(file: &File) -> Result<()> {
    lock_call(file, libc::F_OFD_SETLK, libc::F_WRLCK, 0, 0).map(drop)
}

/// Whether anybody else has a lock in the range.
pub fn is_locked(file: &File, start: i64, length: i64) -> Result<bool> {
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
