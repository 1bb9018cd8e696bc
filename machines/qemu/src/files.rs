//! Opens a VM's files within the folders that the host allows.

use std::fs::File;
use std::io::{Error, Read, Result};
use std::os::unix::fs::FileExt;
use std::path::Path;

use rustix::fs::{
    MemfdFlags, Mode, OFlags, ResolveFlags, SealFlags, fcntl_add_seals, memfd_create, openat2,
};
use rustix::io::Errno;

use crate::definition::Policy;

const LARGEST_BOOT_FILE: u64 = 1 << 30;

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
    let (folder, rest) = (policy.folders.iter())
        .find_map(|folder| Some((folder, Path::new(path).strip_prefix(folder).ok()?)))
        .ok_or_else(|| Error::other("the host has no --vm-folder that holds it"))?;
    let folder = folder.canonicalize()?;
    if policy.private.iter().any(|own| own.starts_with(&folder) || folder.starts_with(own)) {
        return Err(Error::other("its --vm-folder overlaps one of the host's own"));
    }
    // Opening a FIFO would otherwise wait.
    let flags = flags | OFlags::CLOEXEC | OFlags::NONBLOCK | OFlags::NOCTTY;
    let resolve = ResolveFlags::BENEATH | ResolveFlags::NO_MAGICLINKS;
    let file = match openat2(File::open(folder)?, rest, flags, mode, resolve) {
        Err(Errno::XDEV) => Err(Error::other("a symbolic link leads out of the folder"))?,
        opened => File::from(opened?),
    };
    if file.metadata()?.is_file() { Ok(file) } else { Err(Error::other("it is not a plain file")) }
}

const QCOW2: &[u8; 4] = b"QFI\xfb";

/// A guest that took a qcow2 image for raw would write over its tables.
pub fn check_is_raw(image: &File) -> Result<()> {
    let mut magic = [0; 4];
    image.read_at(&mut magic, 0)?;
    if magic == *QCOW2 { Err(Error::other("it is a qcow2 image, and not raw")) } else { Ok(()) }
}

/// A qcow2 image can name other files, which may be any of the host's.
pub fn check_stands_alone(image: &File) -> Result<()> {
    const EXTERNAL_DATA: u8 = 1 << 2;
    let mut header = [0; 80];
    let length = image.read_at(&mut header, 0)?;
    let cause = if length < header.len() || !header.starts_with(QCOW2) {
        "it is not a qcow2 image"
    } else if header[8..16] != [0; 8] {
        "it names a backing file; flatten it with `qemu-img convert`"
    } else if header[7] >= 3 && header[79] & EXTERNAL_DATA != 0 {
        "it names an external data file; flatten it with `qemu-img convert`"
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
