//! Opens a VM's files within the folders that the host allows.

use std::fs::File;
use std::io::{Error, Read, Result};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use rustix::fs::{
    MemfdFlags, Mode, OFlags, ResolveFlags, SealFlags, fcntl_add_seals, memfd_create, openat2,
};
use rustix::io::Errno;

use crate::definition::Policy;

const LARGEST_BOOT_FILE: u64 = 1 << 30;
const MOST_LINKS: usize = 40;
const LEADS_OUT: &str = "a symbolic link leads out of every --vm-folder";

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
    open_within(policy, path, flags, Mode::RUSR | Mode::WUSR)
}

fn open_within(policy: &Policy, path: &str, flags: OFlags, mode: Mode) -> Result<File> {
    if !policy.folders.iter().any(|folder| Path::new(path).starts_with(folder)) {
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
    // Opening a FIFO would otherwise wait.
    let flags = flags | OFlags::CLOEXEC | OFlags::NONBLOCK | OFlags::NOCTTY;
    // A link may have been swapped meanwhile.
    let resolve = ResolveFlags::BENEATH | ResolveFlags::NO_MAGICLINKS;
    let file = match openat2(File::open(folder)?, rest, flags, mode, resolve) {
        Err(Errno::XDEV) => Err(Error::other(LEADS_OUT))?,
        opened => File::from(opened?),
    };
    if file.metadata()?.is_file() { Ok(file) } else { Err(Error::other("it is not a plain file")) }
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

const NOT_RAW: &str = "it is a qcow2 image, and not raw";
const NOT_QCOW2: &str = "it is not a qcow2 image";
const HAS_BACKING: &str = "it names a backing file; flatten it with `qemu-img convert`";
const HAS_DATA_FILE: &str = "it names an external data file; flatten it with `qemu-img convert`";

/// Whether a refusal is for what is in an image, so that no other host would do.
pub fn blames_content(refusal: &str) -> bool {
    [NOT_RAW, NOT_QCOW2, HAS_BACKING, HAS_DATA_FILE].iter().any(|flaw| refusal.ends_with(flaw))
}

const QCOW2: &[u8; 4] = b"QFI\xfb";

/// A guest that took a qcow2 image for raw would write over its tables.
pub fn check_is_raw(image: &File) -> Result<()> {
    let mut magic = [0; 4];
    image.read_at(&mut magic, 0)?;
    if magic == *QCOW2 { Err(Error::other(NOT_RAW)) } else { Ok(()) }
}

/// A qcow2 image can name other files, which may be any of the host's.
pub fn check_stands_alone(image: &File) -> Result<()> {
    const EXTERNAL_DATA: u8 = 1 << 2;
    let mut header = [0; 80];
    let length = image.read_at(&mut header, 0)?;
    let cause = if length < header.len() || !header.starts_with(QCOW2) {
        NOT_QCOW2
    } else if header[8..16] != [0; 8] {
        HAS_BACKING
    } else if header[7] >= 3 && header[79] & EXTERNAL_DATA != 0 {
        HAS_DATA_FILE
    } else {
        return Ok(());
    };
    Err(Error::other(cause))
}

/// QEMU maps a kernel or an initrd and reads it at each reset, so it gets a copy that cannot change.
pub fn sealed_copy(content: impl Read) -> Result<File> {
    let flags = MemfdFlags::CLOEXEC | MemfdFlags::ALLOW_SEALING;
    let mut copy = File::from(memfd_create("boot-file", flags)?);
    if std::io::copy(&mut content.take(LARGEST_BOOT_FILE + 1), &mut copy)? > LARGEST_BOOT_FILE {
        return Err(Error::other("a kernel or an initrd may have at most 1 GiB"));
    }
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
}
