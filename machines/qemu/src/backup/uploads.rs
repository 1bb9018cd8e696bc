//! Takes images into a host's folders, piece by piece. A file has no name until it is whole.

use std::collections::{BTreeMap, HashMap};
use std::fs::File;
use std::io::{self, Error, ErrorKind};
use std::os::unix::fs::FileExt;
use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use stillpoint_api::{Code, ImagePiece, Problem, Uploaded};
use stillpoint_supervisor::server::thread;

use crate::files::{self, Access, Draft, Policy};

const LAPSES_AFTER: Duration = Duration::from_secs(120);
const SWEEP_EVERY: Duration = Duration::from_secs(1);
const MOST_UPLOADS: usize = 256;
/// So that the last piece need not wait long, nor a VM's own flush.
const FLUSH_EVERY_BYTES: usize = 32 << 20;

#[derive(Clone, Default)]
pub struct Uploads(Arc<Mutex<HashMap<String, Arc<Mutex<Upload>>>>>);

struct Upload {
    path: String,
    file_bytes: u64,
    stage: Stage,
    /// All before this has come.
    whole_to: u64,
    /// Where the later pieces end, by where they begin.
    ahead: BTreeMap<u64, u64>,
    unflushed_bytes: usize,
    used_at: Instant,
}

enum Stage {
    New,
    Open(Draft),
    Stored,
    /// For good, since a flush reports a lost write only once.
    Failed(Problem),
}

fn is_taken() -> Error {
    Error::new(ErrorKind::AlreadyExists, "another file has that name, and none is replaced")
}

fn digest_of(file: &File) -> io::Result<blake3::Hash> {
    Ok(blake3::Hasher::new().update_reader(file)?.finalize())
}

fn is_in_its_file(policy: &Policy, piece: &ImagePiece) -> bool {
    let mut stored = vec![0; piece.data.len()];
    let file = files::open(policy, &piece.path, Access::Read);
    file.and_then(|it| it.read_exact_at(&mut stored, piece.offset)).is_ok() && stored == piece.data
}

impl Uploads {
    /// It waits for the storage.
    pub fn take(&self, policy: &Policy, piece: &ImagePiece) -> Result<Uploaded, Problem> {
        piece.check()?;
        let upload = self.find_or_begin(piece)?;
        let upload = &mut *upload.lock();
        if (&upload.path, upload.file_bytes) != (&piece.path, piece.file_bytes) {
            return Err(Problem::invalid("this upload is of another file"));
        }
        if matches!(upload.stage, Stage::Stored) && !is_in_its_file(policy, piece) {
            let detail = format!("this upload has ended, and {} lacks that piece", piece.path);
            return Err(Problem::invalid(detail));
        }
        if let Err(cause) = upload.take(policy, piece) {
            let code = match cause.kind() {
                ErrorKind::AlreadyExists => Code::AlreadyExists,
                _ => Code::NoCapacity,
            };
            let detail = format!("cannot store {}: {cause}", piece.path);
            upload.stage = Stage::Failed(Problem::new(code, detail));
        }
        upload.used_at = Instant::now();
        match &upload.stage {
            Stage::Failed(problem) => Err(problem.clone()),
            stage => Ok(Uploaded { stored: matches!(stage, Stage::Stored) }),
        }
    }

    fn find_or_begin(&self, piece: &ImagePiece) -> Result<Arc<Mutex<Upload>>, Problem> {
        let all = &mut *self.0.lock();
        if let Some(upload) = all.get(&piece.upload) {
            return Ok(upload.clone());
        } else if piece.offset > 0 {
            let detail = "the host has no such upload: it has lapsed, or the daemon has restarted";
            return Err(Problem::new(Code::NotFound, detail));
        } else if all.len() >= MOST_UPLOADS {
            return Err(Problem::new(Code::Overloaded, "the host has had 256 uploads just now"));
        }
        let upload = Arc::new(Mutex::new(Upload {
            path: piece.path.clone(),
            file_bytes: piece.file_bytes,
            stage: Stage::New,
            whole_to: 0,
            ahead: BTreeMap::new(),
            unflushed_bytes: 0,
            used_at: Instant::now(),
        }));
        if all.is_empty() {
            let uploads = self.clone();
            let sweeper = thread("upload").spawn(move || uploads.forget_the_lapsed());
            sweeper.map_err(|cause| Problem::new(Code::Overloaded, cause))?;
        }
        Ok(all.entry(piece.upload.clone()).or_insert(upload).clone())
    }

    /// Returns once none is left. Nothing else removes one, so only one thread is ever here.
    fn forget_the_lapsed(&self) {
        loop {
            std::thread::sleep(SWEEP_EVERY);
            let mut all = self.0.lock();
            let has_lapsed = |_: &String, upload: &mut Arc<Mutex<Upload>>| {
                upload.try_lock().is_some_and(|it| it.used_at.elapsed() >= LAPSES_AFTER)
            };
            let (_lapsed, is_done) = (Vec::from_iter(all.extract_if(has_lapsed)), all.is_empty());
            // Closing their files may hang.
            drop(all);
            if is_done {
                return;
            }
        }
    }
}

impl Upload {
    fn take(&mut self, policy: &Policy, piece: &ImagePiece) -> io::Result<()> {
        let namesake = || files::open(policy, &piece.path, Access::Read);
        if let Stage::New = self.stage {
            if namesake().and_then(|it| it.metadata()).is_ok_and(|it| it.len() != self.file_bytes) {
                return Err(is_taken());
            }
            self.stage = Stage::Open(Draft::new(policy, &self.path)?);
        }
        let Stage::Open(draft) = &self.stage else { return Ok(()) };
        draft.check_room(self.file_bytes - self.whole_to)?;
        draft.file.write_all_at(&piece.data, piece.offset)?;
        self.unflushed_bytes += piece.data.len();
        if self.unflushed_bytes >= FLUSH_EVERY_BYTES {
            draft.file.sync_data()?;
            self.unflushed_bytes = 0;
        }
        let end = self.ahead.entry(piece.offset).or_default();
        *end = (piece.offset + piece.data.len() as u64).max(*end);
        while let Some(next) = self.ahead.first_entry().filter(|it| *it.key() <= self.whole_to) {
            self.whole_to = self.whole_to.max(next.remove());
        }
        if self.whole_to == self.file_bytes
            && let Stage::Open(draft) = std::mem::replace(&mut self.stage, Stage::Stored)
        {
            let ours = draft.file.try_clone()?;
            match draft.publish() {
                // A restore that broke off after this file can be run again.
                Err(cause) if cause.kind() == ErrorKind::AlreadyExists => {
                    if digest_of(&ours)? != digest_of(&namesake()?)? {
                        return Err(is_taken());
                    }
                }
                published => drop(published?),
            }
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_file_gets_its_name_only_when_whole_within_the_folders_and_replaces_none() {
        let folder = tempfile::tempdir().unwrap();
        let policy = Policy { local_folder: Some(folder.path().into()), ..Policy::default() };
        let uploads = Uploads::default();
        let put = |upload: &str, path: &str, offset, data: &str| {
            let (upload, path, data) = (upload.into(), path.into(), data.into());
            let piece = ImagePiece { upload, path, file_bytes: 6, offset, data };
            uploads.take(&policy, &piece).map(|it| it.stored).map_err(|it| it.code)
        };
        assert_eq!(put("a", "disk", 2, "cd"), Err(Code::NotFound));
        for (offset, data) in [(0, "ab"), (4, "ef"), (4, "ef"), (0, "ab")] {
            assert_eq!(put("a", "disk", offset, data), Ok(false));
            assert_eq!(folder.path().read_dir().unwrap().count(), 0);
        }
        assert_eq!(put("a", "other", 2, "cd"), Err(Code::Invalid));
        assert_eq!(put("a", "disk", u64::MAX, "cd"), Err(Code::Invalid));
        assert_eq!([put("a", "disk", 2, "cd"), put("a", "disk", 2, "cd")], [Ok(true); 2]);
        assert_eq!(put("b", "disk", 0, "abcdef"), Ok(true));
        assert_eq!(put("c", "disk", 0, "ABCDEF"), Err(Code::AlreadyExists));
        assert_eq!(std::fs::read(folder.path().join("disk")).unwrap(), b"abcdef");

        let outside = tempfile::tempdir().unwrap();
        let path = outside.path().join("disk").display().to_string();
        assert_eq!(put("d", &path, 0, "abcdef"), Err(Code::NoCapacity));
        for path in ["../disk", ".notes/disk", "disk.incoming"] {
            assert_eq!(put("e", path, 0, "abcdef"), Err(Code::Invalid));
        }
    }

    #[test]
    fn uploads_share_one_thread() {
        let folder = tempfile::tempdir().unwrap();
        let policy = Policy { local_folder: Some(folder.path().into()), ..Policy::default() };
        let uploads = Uploads::default();
        for name in (0..40).map(|it| format!("seed-{it}")) {
            let (upload, data) = (name.clone(), "a".into());
            let piece = ImagePiece { upload, path: name, file_bytes: 1, offset: 0, data };
            assert!(uploads.take(&policy, &piece).unwrap().stored);
        }
        let tasks = std::fs::read_dir("/proc/self/task").unwrap().flatten();
        let names = tasks.flat_map(|task| std::fs::read_to_string(task.path().join("comm")));
        // The test above may have one too.
        assert!(names.filter(|name| name == "upload\n").count() <= 2);
    }
}
