//! Marks as files in shared memory, which a daemon and its guest process both map.
//!
//! ```text
//! mark: u32   finished: u32   the label
//! ```
//!
//! The numbers are in the machine's own order, since the file does not outlive its boot.

use std::fs::{self, File};
use std::io;
use std::path::{Path, PathBuf};
use std::sync::atomic::AtomicU32;
use std::sync::atomic::Ordering::SeqCst;

use memmap2::MmapRaw;
use stillpoint_handoff::{Mark, MarkCell};
use stillpoint_machine::StoredMark;

const EXTENSION: &str = "mark";
const HEAD_BYTES: usize = 8;

pub struct MarkFile {
    path: PathBuf,
    map: MmapRaw,
    label: Vec<u8>,
}

impl MarkFile {
    /// `name` must be new in the folder.
    pub fn create(folder: &Path, name: u64, label: &[u8], mark: Mark) -> io::Result<Self> {
        let draft = folder.join(format!("{name:016x}"));
        let path = draft.with_extension(EXTENSION);
        let made = fs::write(&draft, [&(mark as u32).to_ne_bytes(), &[0; 4], label].concat())
            .and_then(|()| Self::open(draft.clone()))
            .and_then(|file| fs::rename(&draft, &path).map(|()| Self { path, ..file }));
        made.inspect_err(|_| drop(fs::remove_file(&draft)))
    }

    pub fn open(path: PathBuf) -> io::Result<Self> {
        let mut file = File::options().read(true).write(true).open(&path)?;
        let mut bytes = Vec::new();
        io::Read::read_to_end(&mut file, &mut bytes)?;
        let damaged = || io::Error::other(format!("{} is not a mark", path.display()));
        let label = bytes.get(HEAD_BYTES..).ok_or_else(damaged)?.to_vec();
        let number = bytes.first_chunk().map(|bytes| u32::from_ne_bytes(*bytes));
        number.and_then(Mark::from_number).ok_or_else(damaged)?;
        Ok(Self { map: MmapRaw::map_raw(&file)?, path, label })
    }

    pub fn all_in(folder: &Path) -> io::Result<Vec<Self>> {
        let paths = fs::read_dir(folder)?.map(|entry| Ok(entry?.path()));
        let paths: Vec<PathBuf> = paths.collect::<io::Result<_>>()?;
        let is_mark = |path: &PathBuf| path.extension().is_some_and(|it| it == EXTENSION);
        paths.into_iter().filter(is_mark).map(Self::open).collect()
    }

    fn words(&self) -> &[AtomicU32; 2] {
        #[allow(unsafe_code)]
        // SAFETY: the mapping starts at a page, is writable, has at least `HEAD_BYTES` and lives as
        // long as `self`. Every process changes these words only atomically.
        unsafe {
            &*self.map.as_mut_ptr().cast()
        }
    }
}

impl MarkCell for MarkFile {
    fn get(&self) -> Mark {
        Mark::from_number(self.words()[0].load(SeqCst)).unwrap_or(Mark::NoTrace)
    }

    fn replace(&self, old: Mark, new: Mark) -> bool {
        self.words()[0].compare_exchange(old as u32, new as u32, SeqCst, SeqCst).is_ok()
    }
}

impl StoredMark for MarkFile {
    fn label(&self) -> &[u8] {
        &self.label
    }

    fn path(&self) -> &Path {
        &self.path
    }

    fn finish(&self) {
        self.words()[1].store(1, SeqCst);
    }

    fn is_finished(&self) -> bool {
        self.words()[1].load(SeqCst) != 0
    }

    fn remove(&self) {
        // One that stays is found again by the next daemon, which does no harm.
        let _ = fs::remove_file(&self.path);
    }
}
