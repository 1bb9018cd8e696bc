//! The folder in which a host keeps its VMs' local disks.

use std::collections::BTreeSet;
use std::fs::{self, File};
use std::io::{self, ErrorKind, Write};
use std::os::unix::fs::{MetadataExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, UNIX_EPOCH};

use async_trait::async_trait;
use rustix::fs::{CWD, RenameFlags, Timespec, Timestamps, UTIME_NOW, futimens};
use serde::{Deserialize, Serialize};

use super::last_write;
use super::spare::Spare;
use crate::disk::calls::Calls;

/// Tells a file from any other that has or had its name. A renaming keeps it, and a copy does not.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Birth {
    pub inode: u64,
    /// An inode's number is used again at once. Not every file system has this.
    pub since_1970: Option<Duration>,
}

/// Paths are relative to it. No change of a name is durable before a [`sync`](Self::sync).
#[async_trait]
pub trait LocalFolder: Send + Sync {
    /// The names in a subfolder, which need not exist.
    async fn list(&self, folder: &str) -> io::Result<Vec<String>>;

    async fn read(&self, path: &str) -> io::Result<Option<Vec<u8>>>;

    /// The space that each file takes. None for one that is missing.
    async fn measure(&self, paths: Vec<String>) -> io::Result<Vec<Option<u64>>>;

    /// None for a file that is missing.
    async fn births(&self, paths: Vec<String>) -> io::Result<Vec<Option<Birth>>>;

    /// Like its birth, but with the time of its last write, which no copy can bring back.
    async fn last_write(&self, path: &str) -> io::Result<Option<Birth>>;

    async fn has_subfolder(&self, folder: &str) -> io::Result<bool>;

    /// See [`stillpoint_api::birthmark`].
    async fn has_birthmark(&self, path: &str, mark: u32) -> io::Result<bool>;

    async fn free_bytes(&self) -> io::Result<u64>;

    /// Replaces the file, whole or not at all.
    async fn write(&self, path: &str, bytes: Vec<u8>) -> io::Result<()>;

    /// Makes an empty file. This and the next replace nothing.
    async fn create(&self, path: &str) -> io::Result<()>;

    async fn rename(&self, from: &str, to: &str) -> io::Result<()>;

    async fn remove(&self, path: &str) -> io::Result<()>;

    /// Syncs the folders on the way to each.
    async fn sync(&self, paths: Vec<String>) -> io::Result<()>;

    /// Changes and syncs the folder of each, but no name. A sync alone may never reach the disk.
    async fn touch(&self, paths: Vec<String>) -> io::Result<()> {
        self.sync(paths).await
    }
}

/// A disk that hangs holds up only those who need it, as with [`FileDisk`](crate::FileDisk).
pub struct FileFolder {
    root: PathBuf,
    calls: Calls,
    spare: Arc<Spare>,
}

impl FileFolder {
    pub fn new(root: PathBuf) -> Self {
        let calls = Calls::default();
        calls.open();
        Self { spare: Spare::of(&root).into(), root, calls }
    }

    async fn change(
        &self,
        path: &str,
        work: impl FnOnce(&Path) -> io::Result<()> + Send + 'static,
    ) -> io::Result<()> {
        let (root, path) = (self.root.clone(), self.root.join(path));
        let checked =
            move || check_inside(&root, &path).and_then(|()| work(&path)).map_err(at(&path));
        self.calls.change(checked).await
    }
}

fn at(path: &Path) -> impl Fn(io::Error) -> io::Error {
    move |cause| io::Error::new(cause.kind(), format!("{}: {cause}", path.display()))
}

fn if_there<T>(found: io::Result<T>) -> io::Result<Option<T>> {
    match found {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
        found => found.map(Some),
    }
}

/// Through a link, two paths could name one file, or one could name another host's.
fn check_inside(root: &Path, path: &Path) -> io::Result<()> {
    let has_link = path.ancestors().take_while(|it| *it != root).any(Path::is_symlink);
    if has_link { Err(io::Error::other("it is reached by a symbolic link")) } else { Ok(()) }
}

/// It is private, unless its folder's default ACL says otherwise.
fn new_file(path: &Path, may_replace: bool) -> io::Result<File> {
    let folder = path.parent().unwrap_or(path);
    fs::create_dir_all(folder)?;
    let acl = rustix::fs::getxattr(folder, "system.posix_acl_default", &mut [0u8; 0]);
    // With an ACL, the group's bits are the most that any entry gets.
    let mode = if acl.is_ok() { 0o660 } else { 0o600 };
    let mut options = File::options();
    options.write(true).create(true).truncate(true).create_new(!may_replace).mode(mode).open(path)
}

fn replace(path: &Path, bytes: &[u8]) -> io::Result<()> {
    let draft = path.with_extension("partial");
    let mut file = new_file(&draft, true)?;
    let written = file.write_all(bytes).and_then(|()| file.sync_all());
    written.and_then(|()| fs::rename(&draft, path)).inspect_err(|_| drop(fs::remove_file(&draft)))
}

#[async_trait]
impl LocalFolder for FileFolder {
    async fn list(&self, folder: &str) -> io::Result<Vec<String>> {
        let (root, folder) = (self.root.clone(), self.root.join(folder));
        let list = move || {
            root.metadata().map_err(at(&root))?;
            let entries = if_there(folder.read_dir()).map_err(at(&folder))?.into_iter().flatten();
            entries.map(|entry| Ok(entry?.file_name().to_string_lossy().into())).collect()
        };
        self.calls.run(list).await
    }

    async fn read(&self, path: &str) -> io::Result<Option<Vec<u8>>> {
        let path = self.root.join(path);
        self.calls.run(move || if_there(fs::read(&path)).map_err(at(&path))).await
    }

    async fn measure(&self, paths: Vec<String>) -> io::Result<Vec<Option<u64>>> {
        let root = self.root.clone();
        let measure = move |path: String| {
            let path = root.join(path);
            let found =
                check_inside(&root, &path).and_then(|()| match if_there(path.metadata())? {
                    Some(other) if !other.is_file() => {
                        Err(io::Error::other("it is not a plain file"))
                    }
                    file => Ok(file.map(|it| it.blocks() * 512)),
                });
            found.map_err(at(&path))
        };
        self.calls.run(move || paths.into_iter().map(measure).collect()).await
    }

    async fn births(&self, paths: Vec<String>) -> io::Result<Vec<Option<Birth>>> {
        let root = self.root.clone();
        let birth_of = move |path: String| {
            let path = root.join(path);
            Ok(if_there(path.symlink_metadata()).map_err(at(&path))?.map(|file| Birth {
                inode: file.ino(),
                since_1970: file.created().ok().and_then(|it| it.duration_since(UNIX_EPOCH).ok()),
            }))
        };
        self.calls.run(move || paths.into_iter().map(birth_of).collect()).await
    }

    async fn last_write(&self, path: &str) -> io::Result<Option<Birth>> {
        let path = self.root.join(path);
        self.calls.run(move || if_there(last_write::of(&path)).map_err(at(&path))).await
    }

    async fn has_subfolder(&self, folder: &str) -> io::Result<bool> {
        let folder = self.root.join(folder);
        self.calls.run(move || folder.try_exists()).await
    }

    async fn has_birthmark(&self, path: &str, mark: u32) -> io::Result<bool> {
        let path = self.root.join(path);
        self.calls.run(move || Ok(path.symlink_metadata()?.mtime_nsec() == i64::from(mark))).await
    }

    async fn free_bytes(&self) -> io::Result<u64> {
        let root = self.root.clone();
        self.calls
            .run(move || Ok(rustix::fs::statvfs(&root).map(|it| it.f_bavail * it.f_frsize)?))
            .await
    }

    async fn write(&self, path: &str, bytes: Vec<u8>) -> io::Result<()> {
        let spare = self.spare.clone();
        let write = move |path: &Path| match replace(path, &bytes) {
            Err(cause) if Spare::helps_with(&cause) && path.exists() => {
                spare.replace(path, &bytes).or(Err(cause))
            }
            written => written.inspect(|()| spare.keep()),
        };
        self.change(path, write).await
    }

    async fn create(&self, path: &str) -> io::Result<()> {
        self.change(path, |path| new_file(path, false).map(drop)).await
    }

    async fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        let to = self.root.join(to);
        let rename = move |from: &Path| {
            match rustix::fs::renameat_with(CWD, from, CWD, &to, RenameFlags::NOREPLACE) {
                // Not every file system has that flag.
                Err(rustix::io::Errno::INVAL) if !fs::exists(&to)? => fs::rename(from, &to),
                renamed => Ok(renamed?),
            }
        };
        self.change(from, rename).await
    }

    async fn remove(&self, path: &str) -> io::Result<()> {
        self.change(path, |path| fs::remove_file(path)).await
    }

    async fn sync(&self, paths: Vec<String>) -> io::Result<()> {
        let above = paths.iter().flat_map(|path| Path::new(path).ancestors().skip(1));
        let folders: BTreeSet<_> = above.map(|folder| self.root.join(folder)).collect();
        let sync = |folder: &PathBuf| {
            if_there(File::open(folder).and_then(|it| it.sync_all())).map(drop).map_err(at(folder))
        };
        self.calls.run(move || folders.iter().try_for_each(sync)).await
    }

    async fn touch(&self, paths: Vec<String>) -> io::Result<()> {
        let parents = paths.iter().filter_map(|path| Path::new(path).parent());
        let folders: BTreeSet<_> = parents.map(|folder| self.root.join(folder)).collect();
        let touch = |folder: &PathBuf| {
            let (folder, now) = (File::open(folder)?, Timespec { tv_sec: 0, tv_nsec: UTIME_NOW });
            futimens(&folder, &Timestamps { last_access: now, last_modification: now })?;
            folder.sync_all()
        };
        self.calls.run(move || folders.iter().try_for_each(|it| touch(it).map_err(at(it)))).await
    }
}
