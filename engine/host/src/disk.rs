//! The host's folder: its snapshots and its notes.

use std::io::{self, Write};
use std::os::unix::fs::{DirBuilderExt, FileExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::{fs, mem};

use async_trait::async_trait;
use tokio::task::{JoinHandle, spawn_blocking};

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

    /// Where an operator finds the file.
    fn path(&self, name: &str) -> String;
}

/// A file that is being written. Dropping it leaves nothing.
#[async_trait]
pub trait NewFile: Send {
    async fn append(&mut self, bytes: Vec<u8>) -> io::Result<()>;

    /// Returns once the file is durable, in place of any other of its name.
    async fn commit(self: Box<Self>) -> io::Result<()>;
}

/// Ends the name of a file that the next daemon clears.
pub(crate) const PARTIAL: &str = ".partial";

/// One long flush would hold up a ledger on the same disk, and with it other guests' blackouts.
const FLUSH_EVERY: usize = 4 << 20;

pub struct FileDisk {
    folder: PathBuf,
}

impl FileDisk {
    /// Makes the folder, and clears the files that an earlier daemon did not finish.
    pub fn open(folder: impl AsRef<Path>) -> io::Result<Self> {
        let folder = std::path::absolute(folder)?;
        make_private(&folder)?;
        for entry in fs::read_dir(&folder)? {
            let entry = entry?;
            if entry.file_name().to_string_lossy().ends_with(PARTIAL) {
                fs::remove_file(entry.path())?;
            }
        }
        Ok(Self { folder })
    }
}

fn make_private(folder: &Path) -> io::Result<()> {
    fs::DirBuilder::new().recursive(true).mode(0o700).create(folder)
}

fn sync_folder(folder: &Path) -> io::Result<()> {
    fs::File::open(folder)?.sync_all()
}

async fn blocking<T: Send + 'static>(
    work: impl FnOnce() -> io::Result<T> + Send + 'static,
) -> io::Result<T> {
    spawn_blocking(work).await?
}

#[async_trait]
impl Disk for FileDisk {
    async fn create(&self, name: &str) -> io::Result<Box<dyn NewFile>> {
        let (folder, name) = (self.folder.clone(), name.to_owned());
        blocking(move || {
            make_private(&folder)?;
            let partial = folder.join(format!("{name}{PARTIAL}"));
            let file = fs::File::options()
                .write(true)
                .create(true)
                .truncate(true)
                .mode(0o600)
                .open(&partial)?;
            let draft = Arc::new(Draft { file, partial, folder, name });
            Ok(Box::new(Writer { draft, unflushed: 0, flush: None }) as Box<dyn NewFile>)
        })
        .await
    }

    async fn read(&self, name: &str, offset: u64, length: usize) -> io::Result<Vec<u8>> {
        let path = self.folder.join(name);
        blocking(move || {
            let file = fs::File::open(path)?;
            let left = file.metadata()?.len().saturating_sub(offset);
            let mut bytes = vec![0; left.min(length as u64) as usize];
            file.read_exact_at(&mut bytes, offset)?;
            Ok(bytes)
        })
        .await
    }

    async fn list(&self) -> io::Result<Vec<(String, u64)>> {
        let folder = self.folder.clone();
        blocking(move || {
            let describe = |entry: io::Result<fs::DirEntry>| {
                let entry = entry?;
                Ok((entry.file_name().to_string_lossy().into_owned(), entry.metadata()?.len()))
            };
            // A file may be renamed or removed meanwhile.
            let stays = |entry: &io::Result<_>| {
                !entry.as_ref().is_err_and(|error| error.kind() == io::ErrorKind::NotFound)
            };
            fs::read_dir(folder)?.map(describe).filter(stays).collect()
        })
        .await
    }

    async fn size(&self, name: &str) -> io::Result<u64> {
        Ok(tokio::fs::metadata(self.folder.join(name)).await?.len())
    }

    async fn write_through(&self, name: &str) -> io::Result<()> {
        let (folder, path) = (self.folder.clone(), self.folder.join(name));
        blocking(move || {
            let file = fs::File::open(path)?;
            file.sync_all()?;
            sync_folder(&folder)?;
            Ok(rustix::fs::fadvise(&file, 0, None, rustix::fs::Advice::DontNeed)?)
        })
        .await
    }

    async fn remove(&self, name: &str) -> io::Result<()> {
        let (folder, path) = (self.folder.clone(), self.folder.join(name));
        blocking(move || fs::remove_file(path).and_then(|()| sync_folder(&folder))).await
    }

    fn path(&self, name: &str) -> String {
        self.folder.join(name).display().to_string()
    }
}

struct Draft {
    file: fs::File,
    partial: PathBuf,
    folder: PathBuf,
    name: String,
}

/// Writes one stretch of a draft while the one before is flushed.
struct Writer {
    draft: Arc<Draft>,
    unflushed: usize,
    flush: Option<JoinHandle<io::Result<()>>>,
}

impl Writer {
    /// Linux reports a lost write to one flush alone, so none may go unheard.
    async fn finish_flush(&mut self) -> io::Result<()> {
        match self.flush.take() {
            Some(flush) => flush.await?,
            None => Ok(()),
        }
    }
}

#[async_trait]
impl NewFile for Writer {
    async fn append(&mut self, bytes: Vec<u8>) -> io::Result<()> {
        let draft = self.draft.clone();
        self.unflushed += bytes.len();
        blocking(move || (&draft.file).write_all(&bytes)).await?;
        if self.unflushed >= FLUSH_EVERY {
            self.finish_flush().await?;
            let draft = self.draft.clone();
            self.flush = Some(spawn_blocking(move || draft.file.sync_data()));
            self.unflushed = 0;
        }
        Ok(())
    }

    async fn commit(mut self: Box<Self>) -> io::Result<()> {
        self.finish_flush().await?;
        let draft = self.draft;
        blocking(move || {
            draft.file.sync_all()?;
            fs::rename(&draft.partial, draft.folder.join(&draft.name))?;
            sync_folder(&draft.folder)
        })
        .await
    }
}

impl Drop for Draft {
    fn drop(&mut self) {
        // After a commit there is nothing under this name.
        let _ = fs::remove_file(mem::take(&mut self.partial));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn a_file_appears_whole_or_not_at_all() {
        let folder = tempfile::tempdir().unwrap();
        let disk = FileDisk::open(folder.path()).unwrap();
        for (text, commit) in [("kept", true), ("dropped", false)] {
            let mut file = disk.create("file").await.unwrap();
            file.append(text.into()).await.unwrap();
            if commit {
                file.commit().await.unwrap();
            }
        }
        assert_eq!(disk.list().await.unwrap(), [("file".to_owned(), 4)]);
        assert_eq!(disk.read("file", 1, 100).await.unwrap(), b"ept");
    }
}
