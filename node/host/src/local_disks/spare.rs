//! Room that is kept for a note, since a VM cannot leave a folder without one.

use std::fs::{self, File};
use std::io::{self, ErrorKind};
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::path::{Path, PathBuf};

use parking_lot::Mutex;
use rustix::fs::{CWD, RenameFlags, renameat_with};

const NAME: &str = ".spare";
const BYTES: usize = 16 << 10;

pub struct Spare(Mutex<PathBuf>);

impl Spare {
    pub fn of(root: &Path) -> Self {
        Self(root.join(NAME).into())
    }

    /// Makes or refills it, as far as there is room.
    pub fn keep(&self) {
        let Some(spare) = self.0.try_lock() else { return };
        if !fs::metadata(&*spare).is_ok_and(|it| it.len() >= BYTES as u64) {
            let file =
                File::options().write(true).create(true).truncate(false).mode(0o600).open(&*spare);
            let _ = file.and_then(|it| it.write_all_at(&[b' '; BYTES], 0));
        }
    }

    pub fn helps_with(cause: &io::Error) -> bool {
        matches!(cause.kind(), ErrorKind::StorageFull | ErrorKind::QuotaExceeded)
    }

    /// Replaces a file, whole or not at all. The old one becomes the spare, so no room is ever free for
    /// a guest to take.
    pub fn replace(&self, path: &Path, bytes: &[u8]) -> io::Result<()> {
        let spare = self.0.lock();
        // Until the last exchange is durable, a power cut could make the spare a note again.
        let mut folders = [path, &spare].into_iter().filter_map(Path::parent);
        folders.try_for_each(|folder| File::open(folder)?.sync_all())?;
        let file = File::options().write(true).open(&*spare)?;
        file.write_all_at(bytes, 0)?;
        file.set_len(bytes.len() as u64)?;
        file.sync_all()?;
        Ok(renameat_with(CWD, &*spare, CWD, path, RenameFlags::EXCHANGE)?)
    }
}
