//! Marks as files in shared memory, which a daemon and its guest process both map.
//!
//! ```text
//! mark: u32   finished: u32   the label
//! ```
//!
//! The numbers are in the machine's own order, since the file does not outlive its boot.

use std::fs::{self, File};
use std::io::{self, ErrorKind, Read};
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::sync::atomic::AtomicU32;
use std::sync::atomic::Ordering::SeqCst;

use memmap2::MmapRaw;
use parking_lot::Mutex;
use stillpoint_handoff::{Mark, MarkCell};
use stillpoint_machine::StoredMark;

const EXTENSION: &str = "mark";
const HEAD_BYTES: usize = 8;

/// A damaged one reads as [`Mark::NoTrace`].
pub struct MarkFile {
    path: PathBuf,
    content: Mutex<Content>,
}

struct Content {
    head: Head,
    label: Vec<u8>,
}

enum Head {
    Shared(File, MmapRaw),
    /// It cannot change any more, and there may be too many to map.
    Finished(Mark),
}

impl Head {
    /// None if the file has been cut short, since touching its mapping would then end this process.
    fn words(&self) -> Option<&[AtomicU32; 2]> {
        let Self::Shared(file, map) = self else { return None };
        file.metadata().ok().filter(|found| found.len() >= HEAD_BYTES as u64)?;
        #[allow(unsafe_code)]
        // SAFETY: the mapping starts at a page, is writable, has at least `HEAD_BYTES` and lives as
        // long as `self`. Every process changes these words only atomically.
        Some(unsafe { &*map.as_mut_ptr().cast() })
    }

    fn mark(&self) -> Mark {
        match self {
            Self::Finished(mark) => *mark,
            Self::Shared(..) => {
                self.words().map_or(Mark::NoTrace, |it| mark_of(it[0].load(SeqCst)))
            }
        }
    }
}

fn mark_of(number: u32) -> Mark {
    Mark::from_number(number).unwrap_or(Mark::NoTrace)
}

/// Puts a whole new file at `path`, once `check` has accepted it.
fn write<T>(
    path: &Path,
    head: [u32; 2],
    label: &[u8],
    check: impl FnOnce(PathBuf) -> io::Result<T>,
) -> io::Result<T> {
    let draft = path.with_extension("");
    let bytes = [head.map(u32::to_ne_bytes).as_flattened(), label].concat();
    let made = fs::write(&draft, bytes)
        .and_then(|()| check(draft.clone()))
        .and_then(|checked| fs::rename(&draft, path).map(|()| checked));
    made.inspect_err(|_| drop(fs::remove_file(&draft)))
}

impl MarkFile {
    /// `name` must be new in the folder.
    pub fn create(folder: &Path, name: u64, label: &[u8], mark: Mark) -> io::Result<Self> {
        let path = folder.join(format!("{name:016x}.{EXTENSION}"));
        let Self { content, .. } = write(&path, [mark as u32, 0], label, Self::open)?;
        Ok(Self { path, content })
    }

    pub fn open(path: PathBuf) -> io::Result<Self> {
        let mut file = File::options().read(true).write(true).open(&path)?;
        let mut bytes = Vec::new();
        file.read_to_end(&mut bytes)?;
        let damaged =
            || io::Error::new(ErrorKind::InvalidData, format!("{} is not a mark", path.display()));
        let (&[a, b, c, d, finished @ ..], label) =
            bytes.split_first_chunk::<HEAD_BYTES>().ok_or_else(damaged)?;
        let mark = Mark::from_number(u32::from_ne_bytes([a, b, c, d])).ok_or_else(damaged)?;
        let head = match finished {
            [0, 0, 0, 0] => {
                let map = memmap2::MmapOptions::new().len(HEAD_BYTES).map_raw(&file)?;
                Head::Shared(file, map)
            }
            _ => Head::Finished(mark),
        };
        Ok(Self { path, content: Mutex::new(Content { head, label: label.to_vec() }) })
    }

    /// Oldest first, as far as the files' times tell. Damaged ones are removed.
    pub fn all_in(folder: &Path) -> io::Result<Vec<Self>> {
        let paths = fs::read_dir(folder)?.map(|entry| Ok(entry?.path()));
        let mut paths: Vec<PathBuf> = paths.collect::<io::Result<_>>()?;
        paths.retain(|path| path.extension().is_some_and(|it| it == EXTENSION));
        paths.sort_by_cached_key(|path| {
            fs::metadata(path).and_then(|it| it.created().or_else(|_| it.modified())).ok()
        });
        let open = |path: PathBuf| {
            use ErrorKind::{InvalidData, IsADirectory, NotFound, PermissionDenied};
            match Self::open(path.clone()) {
                Err(error)
                    if [InvalidData, IsADirectory, NotFound, PermissionDenied]
                        .contains(&error.kind()) =>
                {
                    let _ = fs::remove_file(path);
                    None
                }
                opened => Some(opened),
            }
        };
        paths.into_iter().filter_map(open).collect()
    }

    /// A process keeps its last mark mapped. Nobody can cut that short once a new file has its name.
    fn write_finished(&self, mark: Mark, label: &[u8]) -> io::Result<()> {
        write(&self.path, [mark as u32, 1], label, |_| Ok(()))
    }
}

impl MarkCell for MarkFile {
    fn get(&self) -> Mark {
        self.content.lock().head.mark()
    }

    fn replace(&self, old: Mark, new: Mark) -> bool {
        let swap = |number| (mark_of(number) == old).then_some(new as u32);
        let head = &self.content.lock().head;
        head.words().is_some_and(|words| words[0].fetch_update(SeqCst, SeqCst, swap).is_ok())
    }
}

impl StoredMark for MarkFile {
    fn label(&self) -> Vec<u8> {
        self.content.lock().label.clone()
    }

    fn relabel(&self, label: &[u8]) -> io::Result<()> {
        let content = &mut *self.content.lock();
        match &content.head {
            Head::Finished(mark) => self.write_finished(*mark, label)?,
            Head::Shared(file, _) => {
                // Spaces cover the rest of a longer one, so that a single write changes it.
                let mut padded = label.to_vec();
                padded.resize(label.len().max(content.label.len()), b' ');
                file.write_all_at(&padded, HEAD_BYTES as u64)?;
                content.label = padded;
                return (file.metadata()?.nlink() > 0)
                    .then_some(())
                    .ok_or(ErrorKind::NotFound.into());
            }
        }
        content.label = label.to_vec();
        Ok(())
    }

    fn path(&self) -> &Path {
        &self.path
    }

    fn finish(&self) {
        let content = &mut *self.content.lock();
        // This much takes no room, in case there is none for a new file.
        content.head.words().inspect(|words| words[1].store(1, SeqCst));
        let mark = content.head.mark();
        content.head = Head::Finished(mark);
        let _ = self.write_finished(mark, &content.label);
    }

    fn is_finished(&self) -> bool {
        matches!(self.content.lock().head, Head::Finished(_))
    }

    fn remove(&self) {
        // One that stays is found again by the next daemon, which does no harm.
        let _ = fs::remove_file(&self.path);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    struct Folder(PathBuf);

    impl Folder {
        fn new(test: &str) -> Self {
            let path = std::env::temp_dir().join(format!("marks-{test}-{}", std::process::id()));
            fs::create_dir(&path).unwrap();
            Self(path)
        }
    }

    impl Drop for Folder {
        fn drop(&mut self) {
            fs::remove_dir_all(&self.0).unwrap();
        }
    }

    #[test]
    fn finished_marks_are_not_mapped() {
        let folder = Folder::new("finished");
        let made = MarkFile::create(&folder.0, 1, b"label", Mark::Kept).unwrap();
        made.finish();
        let [found] = &MarkFile::all_in(&folder.0).unwrap()[..] else { panic!("not one") };
        assert_eq!((found.get(), found.is_finished()), (Mark::Kept, true));
        assert_eq!(found.label(), b"label");
        let maps = fs::read_to_string("/proc/self/maps").unwrap();
        assert!(!maps.contains(folder.0.to_str().unwrap()), "{maps}");
    }

    #[test]
    fn a_mark_that_is_cut_short_permits_nothing_until_it_is_restored() {
        let folder = Folder::new("cut");
        let daemons = MarkFile::create(&folder.0, 1, b"label", Mark::Ready).unwrap();
        let guests = MarkFile::open(daemons.path().into()).unwrap();
        fs::write(daemons.path(), "").unwrap();
        assert_eq!((daemons.get(), guests.replace(Mark::Ready, Mark::Ran)), (Mark::NoTrace, false));
        daemons.relabel(b"label").unwrap();
        assert!(daemons.replace(Mark::NoTrace, Mark::Renounced));
        assert_eq!(guests.get(), Mark::Renounced);
    }
}
