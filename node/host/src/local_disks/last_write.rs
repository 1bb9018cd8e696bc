//! Dates the last write of a small file, in a way that `cp -a` cannot undo and `chown` does not change.
//!
//! Its time of change moves with both. So that time is saved as its time of modification, and the file
//! gets blocks beyond its end. Whoever writes it anew truncates it, and so frees them.

use std::fs::{File, Metadata};
use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::time::{Duration, UNIX_EPOCH};

use parking_lot::Mutex;
use rustix::fs::{FallocateFlags, Mode, OFlags, fallocate};

use super::Birth;

/// No file system rounds a small file up to this, since it is no power of two.
const RESERVE: u64 = 96 << 10;

/// Half-made reserves must not be seen.
static DATING: Mutex<()> = Mutex::new(());

fn has_reserve(file: &Metadata) -> bool {
    (RESERVE..RESERVE.next_power_of_two()).contains(&(file.blocks() * 512))
}

/// Where no reserve can be made, any change counts as a write.
pub fn of(path: &Path) -> io::Result<Birth> {
    let _alone = DATING.lock();
    let mut file = path.metadata()?;
    if !has_reserve(&file) {
        let _ = reserve(path, Duration::new(file.ctime() as u64, file.ctime_nsec() as u32));
        file = path.metadata()?;
    }
    let (seconds, nanos) = match has_reserve(&file) {
        true => (file.mtime(), file.mtime_nsec()),
        false => (file.ctime(), file.ctime_nsec()),
    };
    Ok(Birth { inode: file.ino(), since_1970: Some(Duration::new(seconds as u64, nanos as u32)) })
}

fn reserve(path: &Path, changed_at: Duration) -> io::Result<()> {
    let open =
        |path, flags| rustix::fs::open(path, OFlags::WRONLY | OFlags::CLOEXEC | flags, Mode::RUSR);
    let allocate = |file: &File| fallocate(file, FallocateFlags::KEEP_SIZE, 0, RESERVE);
    // A try that fails would move the file's time of change.
    let trial = File::from(open(path.parent().unwrap_or(path), OFlags::TMPFILE)?);
    allocate(&trial)?;
    if !has_reserve(&trial.metadata()?) {
        return Ok(());
    }
    drop(trial);
    let file = File::from(open(path, OFlags::NOFOLLOW | OFlags::NONBLOCK)?);
    // First too, or a crash could leave the reserve with the time that a copy has brought along.
    file.set_modified(UNIX_EPOCH + changed_at)?;
    allocate(&file)?;
    file.set_modified(UNIX_EPOCH + changed_at)?;
    file.sync_all()
}
