//! What a node's folders would keep through a loss of power: the names and bytes that were synced.

use std::collections::{BTreeMap, BTreeSet};
use std::ffi::OsString;
use std::fs::{self, File};
use std::io;
use std::os::unix::fs::{DirEntryExt, FileExt, MetadataExt};
use std::path::{Path, PathBuf};

const BLOCK_BYTES: usize = 4096;

pub struct Durable {
    /// These themselves are never lost.
    roots: Vec<PathBuf>,
    inodes: BTreeMap<u64, Inode>,
}

struct Inode {
    /// Keeps its number from being used again.
    file: File,
    content: Content,
}

enum Content {
    Bytes(Vec<u8>),
    Names(BTreeMap<OsString, u64>),
}

/// Its files and folders. Sockets and links are left alone.
fn entries_of(folder: &Path) -> io::Result<Vec<fs::DirEntry>> {
    let is_plain = |it: &fs::DirEntry| it.file_type().is_ok_and(|it| it.is_file() || it.is_dir());
    Ok(folder.read_dir()?.flatten().filter(is_plain).collect())
}

fn write_sparsely(path: &Path, bytes: &[u8]) -> io::Result<()> {
    let file = File::create(path)?;
    file.set_len(bytes.len() as u64)?;
    let blocks = (0..).step_by(BLOCK_BYTES).zip(bytes.chunks(BLOCK_BYTES));
    let mut data = blocks.filter(|(_, block)| block.iter().any(|byte| *byte != 0));
    data.try_for_each(|(offset, block)| file.write_all_at(block, offset))
}

impl Durable {
    pub fn new(roots: Vec<PathBuf>) -> Self {
        Self { roots, inodes: BTreeMap::new() }
    }

    /// Takes in a thread's sync. False if that is of a file elsewhere, or the thread has died.
    pub fn sync(&mut self, thread: u32, descriptor: u64) -> bool {
        let link = PathBuf::from(format!("/proc/{thread}/fd/{descriptor}"));
        let is_inside = |path: PathBuf| self.roots.iter().any(|root| path.starts_with(root));
        link.read_link().is_ok_and(is_inside) && self.keep(&link).is_ok()
    }

    /// As if all that is there had been synced.
    pub fn sync_all(&mut self) -> io::Result<()> {
        self.inodes.clear();
        let mut paths = Vec::from_iter(self.roots.iter().filter(|it| it.exists()).cloned());
        while let Some(path) = paths.pop() {
            // A running daemon may have removed it just now.
            if self.keep(&path).is_ok() && path.is_dir() {
                paths.extend(entries_of(&path)?.iter().map(fs::DirEntry::path));
            }
        }
        Ok(())
    }

    /// Nothing may be writing to the folders.
    pub fn drop_unsynced(&mut self) -> io::Result<()> {
        for root in self.roots.iter().filter(|it| it.exists()) {
            self.restore_folder(root, root.metadata()?.ino())?;
        }
        self.sync_all()
    }

    fn keep(&mut self, path: &Path) -> io::Result<()> {
        let file = File::open(path)?;
        let status = file.metadata()?;
        let content = match status.is_dir() {
            true => Content::Names(self.list(path)?),
            false => Content::Bytes(fs::read(path)?),
        };
        self.inodes.insert(status.ino(), Inode { file, content });
        if status.is_dir() {
            self.forget_the_nameless();
        }
        Ok(())
    }

    /// A name that is synced before its content gives an empty file or folder.
    fn list(&mut self, folder: &Path) -> io::Result<BTreeMap<OsString, u64>> {
        let mut names = BTreeMap::new();
        for entry in entries_of(folder)? {
            let Ok(file) = File::open(entry.path()) else { continue };
            let status = file.metadata()?;
            let content = match status.is_dir() {
                true => Content::Names(BTreeMap::new()),
                false => Content::Bytes(Vec::new()),
            };
            self.inodes.entry(status.ino()).or_insert(Inode { file, content });
            names.insert(entry.file_name(), status.ino());
        }
        Ok(names)
    }

    fn forget_the_nameless(&mut self) {
        let mut named = BTreeSet::<u64>::new();
        for inode in self.inodes.values() {
            if let Content::Names(names) = &inode.content {
                named.extend(names.values());
            }
        }
        let is_linked = |inode: &Inode| inode.file.metadata().is_ok_and(|it| it.nlink() > 0);
        self.inodes.retain(|number, inode| named.contains(number) || is_linked(inode));
    }

    fn restore_folder(&self, folder: &Path, number: u64) -> io::Result<()> {
        let names = match self.inodes.get(&number).map(|inode| &inode.content) {
            Some(Content::Names(names)) => names,
            _ => &BTreeMap::new(),
        };
        // A file whose renaming is undone stays the same file, with its time of birth.
        let mut renamed = Vec::new();
        for entry in entries_of(folder)? {
            let former = names.iter().find(|(_, number)| **number == entry.ino());
            match entry.path() {
                _ if names.get(&entry.file_name()) == Some(&entry.ino()) => {}
                path if let Some((name, number)) = former => {
                    let aside = folder.join(format!(".renamed-{number}"));
                    fs::rename(path, &aside)?;
                    renamed.push((aside, folder.join(name)));
                }
                path if path.is_dir() => fs::remove_dir_all(path)?,
                path => fs::remove_file(path)?,
            }
        }
        renamed.into_iter().try_for_each(|(aside, path)| fs::rename(aside, path))?;
        for (name, number) in names {
            let (path, inode) = (folder.join(name), &self.inodes[number]);
            match &inode.content {
                Content::Names(_) => {
                    fs::create_dir_all(&path)?;
                    self.restore_folder(&path, *number)?;
                }
                Content::Bytes(bytes) if fs::read(&path).is_ok_and(|now| now == *bytes) => {}
                Content::Bytes(bytes) => write_sparsely(&path, bytes)?,
            }
            // A power cut does not touch the time of a file's last change.
            let permissions = inode.file.metadata()?.permissions();
            if path.metadata()?.permissions() != permissions {
                fs::set_permissions(&path, permissions)?;
            }
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use std::os::fd::AsRawFd;

    use super::*;

    #[test]
    fn only_synced_names_and_bytes_are_left() {
        let folder = tempfile::tempdir().unwrap();
        let root = folder.path().canonicalize().unwrap();
        let write = |name: &str, text: &str| fs::write(root.join(name), text).unwrap();
        let mut durable = Durable::new(vec![root.clone()]);
        let mut sync = |name: &str| {
            let file = File::open(root.join(name)).unwrap();
            assert!(durable.sync(std::process::id(), file.as_raw_fd() as u64));
        };
        for name in ["changed", "kept", "removed", "renamed"] {
            write(name, "old");
            sync(name);
        }
        write("empty", "unsynced");
        sync(".");
        write("changed", "new");
        write("nameless", "synced");
        sync("nameless");
        fs::remove_file(root.join("removed")).unwrap();
        fs::rename(root.join("renamed"), root.join("other")).unwrap();
        let status = |name: &str| root.join(name).metadata().unwrap();
        let (number, untouched) = (status("other").ino(), status("kept"));

        durable.drop_unsynced().unwrap();
        assert_eq!(status("renamed").ino(), number);
        let changed_at = |it: fs::Metadata| (it.ctime(), it.ctime_nsec());
        assert_eq!(changed_at(status("kept")), changed_at(untouched));
        let describe = |it: &fs::DirEntry| {
            format!("{}={}", it.file_name().display(), fs::read_to_string(it.path()).unwrap())
        };
        let left = BTreeSet::from_iter(entries_of(&root).unwrap().iter().map(describe));
        assert!(
            left.iter().eq(["changed=old", "empty=", "kept=old", "removed=old", "renamed=old"]),
            "{left:?}"
        );
    }
}
