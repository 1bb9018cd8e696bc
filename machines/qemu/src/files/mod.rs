//! Opens a VM's files within the folders that the host allows.

pub mod ages;
pub mod base_cards;
pub mod bases;
pub mod blocks;
pub mod compressed;
pub mod devices;
pub mod drive;
pub mod editions;
pub mod identity;
pub mod image;
pub mod image_locks;
pub mod inspection;
pub mod locks;
mod mounts;
mod policy;
pub mod replaced;
pub mod volumes;
pub mod whereabouts;

use std::ffi::OsString;
use std::fs::File;
use std::io::{Error, ErrorKind, Read, Result};
use std::os::fd::AsRawFd;
use std::path::{Path, PathBuf};

use rustix::fs::{
    AtFlags, CWD, MemfdFlags, Mode, OFlags, ResolveFlags, SealFlags, fcntl_add_seals, linkat,
    memfd_create, mkdirat, openat2, statat,
};
use rustix::io::Errno;
use stillpoint_api::{INCOMING_SUFFIX, LEAVING_SUFFIX};
use tempfile::{NamedTempFile, TempPath};

pub use self::policy::{Hook, Policy};

const LARGEST_BOOT_FILE: u64 = 1 << 30;
const SPARE_BYTES: u64 = 1 << 30;
const PRIVATE: Mode = Mode::RUSR.union(Mode::WUSR);
const MOST_LINKS: usize = 40;
const LEADS_OUT: &str = "a symbolic link leads out of every --vm-folder, or of the --local-folder";

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Access {
    Read,
    Write,
}

pub fn open(policy: &Policy, path: &str, access: Access) -> Result<File> {
    let flags = if access == Access::Write { OFlags::RDWR } else { OFlags::RDONLY };
    open_within(policy, path, flags, Mode::empty())
}

pub fn open_log(policy: &Policy, path: &str) -> Result<File> {
    let flags = OFlags::RDWR | OFlags::CREATE | OFlags::APPEND;
    open_within(policy, path, flags, PRIVATE)
}

fn open_within(policy: &Policy, path: &str, flags: OFlags, mode: Mode) -> Result<File> {
    let (folder, rest) = locate(policy, path)?;
    // Opening a FIFO would otherwise wait.
    let flags = flags | OFlags::NONBLOCK | OFlags::NOCTTY;
    let file = open_beneath(&File::open(folder)?, &rest, flags, mode)?;
    if file.metadata()?.is_file() { Ok(file) } else { Err(Error::other("it is not a plain file")) }
}

/// A link may have been swapped since it was followed.
fn open_beneath(folder: &File, path: &Path, flags: OFlags, mode: Mode) -> Result<File> {
    let resolve = ResolveFlags::BENEATH | ResolveFlags::NO_MAGICLINKS;
    match openat2(folder, path, flags | OFlags::CLOEXEC, mode, resolve) {
        Err(Errno::XDEV) => Err(Error::other(LEADS_OUT)),
        opened => Ok(opened?.into()),
    }
}

/// The folder that holds a file, and the way from there. A relative path is in the local folder.
fn locate(policy: &Policy, path: &str) -> Result<(PathBuf, PathBuf)> {
    if Path::new(path).is_relative() {
        let lacks = || Error::other("the host has no --local-folder");
        return Ok((policy.local_folder.clone().ok_or_else(lacks)?, path.into()));
    } else if !policy.folders.iter().any(|folder| Path::new(path).starts_with(folder)) {
        return Err(Error::other("the host has no --vm-folder that holds it"));
    }
    let real = follow_links(Path::new(path))?;
    // Its own come first, since another folder's storage may hang.
    let (own, others): (Vec<_>, Vec<_>) =
        policy.folders.iter().partition(|folder| Path::new(path).starts_with(folder));
    let (folder, rest) = (own.iter().chain(&others))
        .filter_map(|folder| folder.canonicalize().ok())
        .find_map(|folder| Some((folder.clone(), real.strip_prefix(folder).ok()?)))
        .ok_or_else(|| Error::other(LEADS_OUT))?;
    if policy.private.iter().any(|own| own.starts_with(&folder) || folder.starts_with(own)) {
        return Err(Error::other("its --vm-folder overlaps one of the host's own"));
    }
    Ok((folder, rest.into()))
}

/// The file itself need not exist, since a serial log is made.
fn follow_links(path: &Path) -> Result<PathBuf> {
    let mut path = path.to_owned();
    for _ in 0..MOST_LINKS {
        let Some((parent, name)) = path.parent().zip(path.file_name()) else {
            return path.canonicalize();
        };
        let parent = parent.canonicalize()?;
        match parent.join(name).read_link() {
            Ok(target) => path = parent.join(target),
            Err(_) => return Ok(parent.join(name)),
        }
    }
    Err(Errno::LOOP.into())
}

/// How QEMU, which inherits the descriptor, opens the file.
pub fn name_of(file: &File) -> String {
    format!("/proc/self/fd/{}", file.as_raw_fd())
}

/// A new file, which has no name until it is whole. So a crash leaves nothing of it.
pub struct Draft {
    pub file: File,
    /// On NFS a file must have some name.
    _stopgap: Option<TempPath>,
    folder: File,
    name: OsString,
}

/// A new file is private, unless the folder's default ACL says otherwise. The group's bits
/// are then the most that any entry gets.
fn mode_in(folder: &File) -> Mode {
    let has_acl = rustix::fs::fgetxattr(folder, "system.posix_acl_default", &mut [0u8; 0]).is_ok();
    if has_acl { PRIVATE | Mode::RGRP | Mode::WGRP } else { PRIVATE }
}

/// It is locked while its process lives, so the others are left over.
fn stopgap_in(folder: &Path) -> Result<NamedTempFile> {
    const PREFIX: &str = ".stillpoint-draft-";
    for entry in folder.read_dir()?.flatten() {
        if entry.file_name().to_string_lossy().starts_with(PREFIX)
            && entry.file_type().is_ok_and(|it| it.is_file())
            && File::options().write(true).open(entry.path()).is_ok_and(|it| it.try_lock().is_ok())
        {
            _ = std::fs::remove_file(entry.path());
        }
    }
    let stopgap = NamedTempFile::with_prefix_in(PREFIX, folder)?;
    stopgap.as_file().lock().map(|()| stopgap)
}

impl Draft {
    pub fn new(policy: &Policy, path: &str) -> Result<Self> {
        locate(policy, path).and_then(|(root, rest)| Self::within(&root, &rest))
    }

    fn within(root: &Path, rest: &Path) -> Result<Self> {
        let (mut folder, mut parts) = (File::open(root)?, rest.iter());
        let name = parts.next_back().ok_or(Errno::ISDIR)?.into();
        for part in parts {
            // libvirt's QEMU may have to pass through it.
            if mkdirat(&folder, part, Mode::from_bits_truncate(0o777)).is_ok() {
                folder.sync_all()?;
            }
            folder = open_beneath(&folder, part.as_ref(), OFlags::DIRECTORY, Mode::empty())?;
        }
        let (file, _stopgap) = match open_beneath(
            &folder,
            ".".as_ref(),
            OFlags::TMPFILE | OFlags::RDWR,
            mode_in(&folder),
        ) {
            Err(cause) if cause.kind() == ErrorKind::Unsupported => {
                let (file, path) = stopgap_in(name_of(&folder).as_ref())?.into_parts();
                rustix::fs::fchmod(&file, mode_in(&folder))?;
                (file, Some(path))
            }
            file => (file?, None),
        };
        let draft = Self { file, _stopgap, folder, name };
        draft.check_is_unclaimed().map(|()| draft)
    }

    /// A disk that is moving needs its plain name back, on one host or the other.
    fn check_is_unclaimed(&self) -> Result<()> {
        for suffix in [INCOMING_SUFFIX, LEAVING_SUFFIX] {
            let mut claim = self.name.clone();
            claim.push(suffix);
            match statat(&self.folder, &claim, AtFlags::SYMLINK_NOFOLLOW) {
                Err(Errno::NOENT | Errno::NAMETOOLONG) => {}
                Err(cause) => return Err(cause.into()),
                Ok(_) => {
                    let claim = claim.display();
                    return Err(Error::other(format!(
                        "a move has claimed that name, for {claim}; see `disk list`"
                    )));
                }
            }
        }
        Ok(())
    }

    /// Fails unless it can grow by `bytes`, and leave some room for VMs' disks to grow.
    pub fn check_room(&self, bytes: u64) -> Result<()> {
        let found = rustix::fs::fstatvfs(&self.file)?;
        let (free, all) = (found.f_bavail * found.f_frsize, found.f_blocks * found.f_frsize);
        let needed = bytes.saturating_add(SPARE_BYTES.min(all / 20));
        if free >= needed || all == 0 {
            return Ok(());
        }
        Err(Error::other(format!(
            "{} MiB are free, and {} needed",
            free >> 20,
            needed.div_ceil(1 << 20)
        )))
    }

    /// Gives it its name, durably. That replaces nothing.
    pub fn publish(self) -> Result<File> {
        self.file.sync_all()?;
        self.check_is_unclaimed()?;
        linkat(CWD, name_of(&self.file), &self.folder, &self.name, AtFlags::SYMLINK_FOLLOW)?;
        self.file.unlock()?;
        self.folder.sync_all().map(|()| self.file)
    }
}

/// A file in memory.
pub fn copy_of(content: impl Read) -> Result<File> {
    let flags = MemfdFlags::CLOEXEC | MemfdFlags::ALLOW_SEALING;
    let mut copy = File::from(memfd_create("boot-file", flags)?);
    if std::io::copy(&mut content.take(LARGEST_BOOT_FILE + 1), &mut copy)? > LARGEST_BOOT_FILE {
        return Err(Error::other("a kernel or an initrd may have at most 1 GiB"));
    }
    Ok(copy)
}

/// QEMU maps a kernel or an initrd and reads it at each reset, so it gets a copy that cannot change.
pub fn sealed_copy(content: impl Read) -> Result<File> {
    let copy = copy_of(content)?;
    let seals = SealFlags::SHRINK | SealFlags::GROW | SealFlags::WRITE | SealFlags::SEAL;
    fcntl_add_seals(&copy, seals)?;
    Ok(copy)
}

#[cfg(test)]
mod tests {
    use std::fs;
    use std::os::unix::fs::symlink;

    use super::*;

    #[test]
    fn a_link_is_followed_if_it_ends_within_any_of_the_folders() {
        let root = tempfile::tempdir().unwrap();
        let path = |name: &str| root.path().join(name).display().to_string();
        for folder in ["vms", "ssd", "other"] {
            fs::create_dir(path(folder)).unwrap();
            fs::write(path(&format!("{folder}/disk")), folder).unwrap();
        }
        for (link, target) in [
            ("vms/fast", "ssd"),
            ("vms/near", "vms/disk"),
            ("vms/across", "ssd/disk"),
            ("vms/out", "other/disk"),
            ("vms/log", "ssd/new.log"),
            ("vms/stray", "other/new.log"),
            ("vms/loop", "vms/loop"),
        ] {
            symlink(path(target), path(link)).unwrap();
        }
        let folders = vec![path("vms").into(), path("vms/fast").into()];
        let mut policy = Policy { folders, ..Policy::default() };
        let read = |policy: &Policy, name| {
            let file = open(policy, &path(name), Access::Read);
            file.and_then(std::io::read_to_string).unwrap_or_else(|cause| cause.to_string())
        };
        assert_eq!(read(&policy, "vms/near"), "vms");
        assert_eq!(read(&policy, "vms/fast/disk"), "ssd");
        assert_eq!(read(&policy, "vms/across"), "ssd");
        assert!(read(&policy, "vms/out").contains("leads out"));
        assert!(read(&policy, "vms/loop").contains("Too many levels"));
        open_log(&policy, &path("vms/log")).unwrap();
        open_log(&policy, &path("vms/stray")).unwrap_err();
        assert!(fs::exists(path("ssd/new.log")).unwrap());
        assert!(!fs::exists(path("other/new.log")).unwrap());

        policy.private.push(fs::canonicalize(path("ssd")).unwrap());
        assert!(read(&policy, "vms/across").contains("overlaps"));
    }

    #[test]
    fn a_named_draft_clears_those_of_dead_processes() {
        let folder = tempfile::tempdir().unwrap();
        let living = stopgap_in(folder.path()).unwrap();
        let (_, dead) = stopgap_in(folder.path()).unwrap().keep().unwrap();
        stopgap_in(folder.path()).unwrap();
        assert!(living.path().exists() && !dead.exists());
    }
}
