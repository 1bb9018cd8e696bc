//! The host's folder: its snapshots and its notes.

pub(crate) mod calls;

use std::io::{self, Write};
use std::os::unix::fs::{DirBuilderExt, FileExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::{fs, mem};

use async_trait::async_trait;
use stillpoint_machine::snapshot::Verifier;

use self::calls::{Calls, Running};

/// A flat set of files, each of which appears whole or not at all.
#[async_trait]
pub trait Disk: Send + Sync {
    async fn create(&self, name: &str) -> io::Result<Box<dyn NewFile>>;

    /// At most `length` bytes from `offset` on; fewer only at the end of the file.
    async fn read(&self, name: &str, offset: u64, length: usize) -> io::Result<Vec<u8>>;

    /// Names and sizes.
    async fn list(&self) -> io::Result<Vec<(String, u64)>>;

    async fn size(&self, name: &str) -> io::Result<u64> {
        let found = self.list().await?.into_iter().find(|(other, _)| other == name);
        found.map(|(_, bytes)| bytes).ok_or(io::ErrorKind::NotFound.into())
    }

    /// Makes a file durable and forgets its cached pages, so that the next read asks the device.
    async fn write_through(&self, _name: &str) -> io::Result<()> {
        Ok(())
    }

    /// Returns once the removal is durable.
    async fn remove(&self, name: &str) -> io::Result<()>;

    /// Makes every removal durable that a reading has shown.
    async fn sync(&self) -> io::Result<()> {
        Ok(())
    }

    async fn write(&self, name: &str, bytes: Vec<u8>) -> io::Result<()> {
        let mut file = self.create(name).await?;
        file.append(bytes).await?;
        file.commit().await
    }

    /// Adds to a file that exists, durably. A failure or a power cut may leave some of the bytes.
    async fn append(&self, name: &str, bytes: Vec<u8>) -> io::Result<()> {
        self.write(name, [self.read(name, 0, usize::MAX).await?, bytes].concat()).await
    }

    /// Where an operator finds the file.
    fn path(&self, name: &str) -> String;
}

/// A file that is being written. Dropping it leaves nothing.
#[async_trait]
pub trait NewFile: Send {
    async fn append(&mut self, bytes: Vec<u8>) -> io::Result<()>;

    /// Checks what was appended, as the device has it. A disk in memory has nothing to check.
    async fn read_back(&mut self, _check: Verifier) -> io::Result<()> {
        Ok(())
    }

    /// Returns once the file is durable, in place of any other of its name.
    async fn commit(self: Box<Self>) -> io::Result<()>;
}

/// Ends the name of a file that the next daemon clears.
pub(crate) const PARTIAL: &str = ".partial";

/// One long flush would hold up a ledger on the same disk, and with it other guests' blackouts.
const FLUSH_EVERY: usize = 4 << 20;
const READ_BYTES: usize = 1 << 20;

/// Each call runs on a thread of its own, so a disk that hangs holds up only those who need it,
/// and those for a limited time.
pub struct FileDisk {
    folder: PathBuf,
    calls: Calls,
    drafts: AtomicU64,
}

impl FileDisk {
    /// Touches nothing, and every call waits until [`open`](Self::open).
    pub fn new(folder: impl AsRef<Path>) -> io::Result<Self> {
        let calls = Calls::default();
        Ok(Self { folder: std::path::absolute(folder)?, calls, drafts: AtomicU64::new(0) })
    }

    /// Clears the files that an earlier daemon did not finish, as far as it can. It blocks.
    pub fn open(&self) {
        for entry in fs::read_dir(&self.folder).into_iter().flatten().flatten() {
            if entry.file_name().to_string_lossy().ends_with(PARTIAL) {
                let _ = fs::remove_file(entry.path());
            }
        }
        self.calls.open();
    }

    fn new_draft(&self, name: &str) -> impl FnOnce() -> io::Result<Draft> + use<> {
        let (folder, name, calls) = (self.folder.clone(), name.to_owned(), self.calls.clone());
        // An earlier draft of this name may still be on its way out.
        let partial = folder.join(format!("{name}.{}{PARTIAL}", self.drafts.fetch_add(1, Relaxed)));
        move || {
            fs::DirBuilder::new().recursive(true).mode(0o700).create(&folder)?;
            let file = fs::File::options()
                .read(true)
                .write(true)
                .create(true)
                .truncate(true)
                .mode(0o600)
                .open(&partial)?;
            Ok(Draft { file: Some(file), partial, folder, name, calls, is_kept: false.into() })
        }
    }
}

fn sync_folder(folder: &Path) -> io::Result<()> {
    fs::File::open(folder)?.sync_all()
}

#[async_trait]
impl Disk for FileDisk {
    async fn create(&self, name: &str) -> io::Result<Box<dyn NewFile>> {
        let draft = self.calls.run(self.new_draft(name)).await?;
        Ok(Box::new(Writer { draft: draft.into(), unflushed: 0, flush: None }))
    }

    /// Takes two threads, where the steps one by one take four.
    async fn write(&self, name: &str, bytes: Vec<u8>) -> io::Result<()> {
        let create = self.new_draft(name);
        let write = move || {
            let draft = create()?;
            draft.file().write_all(&bytes)?;
            draft.file().sync_all().map(|()| Arc::new(draft))
        };
        self.calls.run(write).await?.put_in_place().await
    }

    async fn append(&self, name: &str, bytes: Vec<u8>) -> io::Result<()> {
        let path = self.folder.join(name);
        let append = move || {
            let mut file = fs::File::options().append(true).open(path)?;
            file.write_all(&bytes)?;
            file.sync_data()
        };
        self.calls.change(append).await
    }

    async fn read(&self, name: &str, offset: u64, length: usize) -> io::Result<Vec<u8>> {
        let path = self.folder.join(name);
        let read = move || {
            let file = fs::File::open(path)?;
            let left = file.metadata()?.len().saturating_sub(offset);
            let mut bytes = vec![0; left.min(length as u64) as usize];
            file.read_exact_at(&mut bytes, offset)?;
            Ok(bytes)
        };
        self.calls.run(read).await
    }

    async fn list(&self) -> io::Result<Vec<(String, u64)>> {
        let folder = self.folder.clone();
        let list = move || {
            let describe = |entry: io::Result<fs::DirEntry>| {
                let entry = entry?;
                Ok((entry.file_name().to_string_lossy().into_owned(), entry.metadata()?.len()))
            };
            // A file may be renamed or removed meanwhile.
            let stays = |entry: &io::Result<_>| {
                !entry.as_ref().is_err_and(|error| error.kind() == io::ErrorKind::NotFound)
            };
            fs::read_dir(folder)?.map(describe).filter(stays).collect()
        };
        self.calls.run(list).await
    }

    async fn size(&self, name: &str) -> io::Result<u64> {
        let path = self.folder.join(name);
        self.calls.run(move || Ok(path.metadata()?.len())).await
    }

    async fn write_through(&self, name: &str) -> io::Result<()> {
        let (folder, path) = (self.folder.clone(), self.folder.join(name));
        let write = move || {
            let file = fs::File::open(path)?;
            file.sync_all()?;
            sync_folder(&folder)?;
            Ok(rustix::fs::fadvise(&file, 0, None, rustix::fs::Advice::DontNeed)?)
        };
        self.calls.run(write).await
    }

    async fn remove(&self, name: &str) -> io::Result<()> {
        let (folder, path) = (self.folder.clone(), self.folder.join(name));
        self.calls.change(move || fs::remove_file(path).and_then(|()| sync_folder(&folder))).await
    }

    async fn sync(&self) -> io::Result<()> {
        let folder = self.folder.clone();
        self.calls.run(move || sync_folder(&folder)).await
    }

    fn path(&self, name: &str) -> String {
        self.folder.join(name).display().to_string()
    }
}

struct Draft {
    /// Only dropping takes it.
    file: Option<fs::File>,
    partial: PathBuf,
    folder: PathBuf,
    name: String,
    calls: Calls,
    is_kept: AtomicBool,
}

impl Draft {
    fn file(&self) -> &fs::File {
        self.file.as_ref().expect("it has not been dropped")
    }

    async fn put_in_place(self: Arc<Self>) -> io::Result<()> {
        let calls = self.calls.clone();
        let commit = move || {
            fs::rename(&self.partial, self.folder.join(&self.name))?;
            self.is_kept.store(true, Relaxed);
            sync_folder(&self.folder)
        };
        calls.change(commit).await
    }
}

/// Writes one stretch of a draft while the one before is flushed.
struct Writer {
    draft: Arc<Draft>,
    unflushed: usize,
    flush: Option<Running<()>>,
}

impl Writer {
    /// Linux reports a lost write to one flush alone, so none may go unheard.
    async fn finish_flush(&mut self) -> io::Result<()> {
        match self.flush.take() {
            Some(flush) => flush.await,
            None => Ok(()),
        }
    }
}

#[async_trait]
impl NewFile for Writer {
    async fn append(&mut self, bytes: Vec<u8>) -> io::Result<()> {
        let draft = self.draft.clone();
        self.unflushed += bytes.len();
        self.draft.calls.run(move || draft.file().write_all(&bytes)).await?;
        if self.unflushed >= FLUSH_EVERY {
            self.finish_flush().await?;
            let draft = self.draft.clone();
            self.flush = Some(self.draft.calls.start(move || draft.file().sync_data()).await?);
            self.unflushed = 0;
        }
        Ok(())
    }

    async fn read_back(&mut self, mut verifier: Verifier) -> io::Result<()> {
        self.finish_flush().await?;
        let draft = self.draft.clone();
        let forget = move || {
            draft.file().sync_all()?;
            rustix::fs::fadvise(draft.file(), 0, None, rustix::fs::Advice::DontNeed)?;
            Ok(draft.file().metadata()?.len())
        };
        let length = self.draft.calls.run(forget).await?;
        for offset in (0..length).step_by(READ_BYTES) {
            let draft = self.draft.clone();
            let read = move || {
                let mut bytes = vec![0; (length - offset).min(READ_BYTES as u64) as usize];
                draft.file().read_exact_at(&mut bytes, offset)?;
                verifier.add(&bytes).map(|()| verifier)
            };
            verifier = self.draft.calls.run(read).await?;
        }
        verifier.finish()
    }

    async fn commit(mut self: Box<Self>) -> io::Result<()> {
        self.finish_flush().await?;
        let (calls, draft) = (self.draft.calls.clone(), self.draft);
        // By itself, so that a file whose flush was given up never appears.
        let draft = calls.run(move || draft.file().sync_all().map(|()| draft)).await?;
        draft.put_in_place().await
    }
}

impl Drop for Draft {
    /// Closing and removing may both hang. With no thread for that, the next daemon clears the file.
    fn drop(&mut self) {
        if !*self.is_kept.get_mut() {
            let (file, partial) = (self.file.take(), mem::take(&mut self.partial));
            self.calls.try_in_background(move || drop((fs::remove_file(partial), file)));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn a_file_appears_whole_or_not_at_all() {
        let folder = tempfile::tempdir().unwrap();
        let disk = FileDisk::new(folder.path()).unwrap();
        disk.open();
        for (text, commit) in [("kept", true), ("dropped", false)] {
            let mut file = disk.create("file").await.unwrap();
            file.append(text.into()).await.unwrap();
            if commit {
                file.commit().await.unwrap();
            }
        }
        // The dropped one is removed in the background, under one of these.
        disk.calls.until_idle().await;
        assert_eq!(disk.list().await.unwrap(), [("file".to_owned(), 4)]);
        assert_eq!(disk.read("file", 1, 100).await.unwrap(), b"ept");
    }
}
