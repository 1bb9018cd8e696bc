//! Foresees whether a move would be refused for a VM's files.
//!
//! It makes no file, and takes no lock: a real move would take that for its source's.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::{self, File, Metadata};
use std::io::{Error, ErrorKind, Read, Result};
use std::os::unix::fs::{FileTypeExt, MetadataExt, OpenOptionsExt};
use std::path::{Path, PathBuf};

use rustix::thread::{CapabilitySet, CapabilitySets, set_capabilities};
use stillpoint_api::{DiskFormat, Size, Vm, VmDisk, is_device};
use stillpoint_machine::PAGE_BYTES;

use super::editions::NOT_THE_SOURCES;
use super::locks::{self, Use};
use super::{Access, Policy, devices, image};
use crate::files;

/// Returns the edition of each read-only disk that may be a copy of the VM's, or another image.
pub fn files_of(vm: &Vm, id: u128, policy: &Policy) -> Result<BTreeMap<String, String>> {
    for path in vm.kernel.iter().chain(&vm.initrd) {
        match look(policy, path, id, Use::Read) {
            // The VM brings its own.
            Err(cause) if cause.kind() != ErrorKind::NotFound => return Err(naming(path, cause)),
            _ => {}
        }
    }
    let mut copies = BTreeMap::new();
    for base in vm.bases().filter(|base| !base.is_local()) {
        look(policy, &base.path, id, Use::Read).map_err(|cause| naming(&base.path, cause))?;
    }
    for disk in vm.local_disks() {
        if files::open(policy, &disk.path, Access::Read).is_ok() {
            return Err(Error::other(format!("it already has a file {}", disk.path)));
        }
    }
    copies.extend(local_bases(vm, policy)?);
    // A hook may map them only when the VM comes.
    for path in vm.devices().filter(|_| policy.hook.is_none()) {
        let identity =
            devices::open(policy, path, Access::Read).and_then(|it| devices::identity(&it));
        copies.insert(path.clone(), identity.map_err(|cause| naming(path, cause))?);
    }
    for disk in vm.drives().filter(|disk| !disk.is_local() && !is_device(&disk.path)) {
        let edition = look_at_disk(policy, disk, id).map_err(|cause| naming(&disk.path, cause))?;
        copies.extend(edition.map(|edition| (disk.path.clone(), edition)));
    }
    if let Some(path) = &vm.serial_log {
        look_at_log(policy, path, id).map_err(|cause| naming(path, cause))?;
    }
    Ok(copies)
}

/// The edition of each that this host has. Copies differ in their times, and reading one whole takes
/// too long, so it is known by its size and its first piece.
pub fn local_bases(vm: &Vm, policy: &Policy) -> Result<BTreeMap<String, String>> {
    let mut editions = BTreeMap::new();
    for base in vm.bases().filter(|base| base.is_local()) {
        let Ok(file) = files::open(policy, &base.path, Access::Read) else { continue };
        let bytes = file.metadata()?.len();
        let digest = blake3::Hasher::new().update_reader(file.take(1 << 20))?.finalize();
        editions.insert(base.path.clone(), format!("{bytes} bytes, beginning {digest}"));
    }
    Ok(editions)
}

/// On the VM's own host.
pub fn check_can_leave(vm: &Vm, policy: &Policy) -> Result<()> {
    vm.local_disks().try_for_each(|disk| {
        // In a move it has another name.
        let Ok(file) = files::open(policy, &disk.path, Access::Read) else { return Ok(()) };
        image::check_can_move(&file, disk.format).map(drop).map_err(|it| naming(&disk.path, it))
    })
}

/// Of what is in it, for a VM that opens it. It `is_new` if an operator has just defined that.
pub(crate) fn check_image(disk: &VmDisk, file: &File, is_new: bool) -> Result<()> {
    if disk.format == DiskFormat::Qcow2 {
        image::check_qcow2(file, !disk.backing.is_empty())?;
    }
    // What a guest writes must not keep it from moving, or from being recovered.
    if !is_new {
        return Ok(());
    } else if disk.format == DiskFormat::Raw {
        image::check_is_raw(file)?;
    }
    if disk.is_local() {
        image::check_can_move(file, disk.format)?;
    } else if !disk.read_only {
        image::check_can_be_guarded(file, disk.format)?;
    }
    match disk.size {
        Some(Size(bytes)) if bytes != image::size_of(file, disk.format)? => {
            Err(Error::other(image::OTHER_SIZE))
        }
        _ => Ok(()),
    }
}

/// Opens the image that has this path, if it is one that the process has open.
fn opener(policy: &Policy, process: u32) -> Result<impl Fn(&str, Access) -> Result<File>> {
    let place = |file: Metadata| match file.file_type().is_block_device() {
        true => (file.rdev(), None),
        false => (file.dev(), Some(file.ino())),
    };
    let entries = fs::read_dir(format!("/proc/{process}/fd"))?;
    let open =
        BTreeSet::from_iter(entries.flatten().flat_map(|it| fs::metadata(it.path())).map(place));
    Ok(move |path: &str, access| {
        let file = match is_device(path) {
            true => devices::open(policy, path, access)?,
            false => files::open(policy, path, access)?,
        };
        match open.contains(&place(file.metadata()?)) {
            true => Ok(file),
            false => Err(Error::other("the VM has another file open under that name")),
        }
    })
}

fn check_boot_files(vm: &Vm, policy: &Policy) -> Result<()> {
    let boot =
        |path: &String| files::open(policy, path, Access::Read).map_err(|it| naming(path, it));
    vm.kernel.iter().chain(&vm.initrd).try_for_each(|path| boot(path).map(drop))
}

/// Fails unless libvirt would find the very files that this supervisor has open. Returns the size
/// of each disk, by its path.
pub fn check_files_for_domain(
    vm: &Vm,
    policy: &Policy,
    supervisor: u32,
) -> Result<BTreeMap<String, u64>> {
    let (open, mut sizes) = (opener(policy, supervisor)?, BTreeMap::new());
    let bases = vm.bases().map(|it| (&it.path, it.format));
    for (path, format) in vm.drives().map(|it| (&it.path, it.format)).chain(bases) {
        let bytes = open(path, Access::Read).and_then(|file| image::size_of(&file, format));
        sizes.insert(path.clone(), bytes.map_err(|cause| naming(path, cause))?);
    }
    check_boot_files(vm, policy).map(|()| sizes)
}

/// Foresees whether a VM could take these files over from the process of a running domain.
pub fn check_files_of_domain(vm: &Vm, policy: &Policy, their_qemu: u32) -> Result<()> {
    let open = opener(policy, their_qemu)?;
    let check = |disk: &VmDisk| {
        let access = if disk.read_only && !disk.is_local() { Access::Read } else { Access::Write };
        let file = open(&disk.path, access)?;
        check_image(disk, &file, true)?;
        match access {
            Access::Read => check_qemu_can_read(&file),
            Access::Write if disk.is_local() => image::check_can_be_guarded(&file, disk.format),
            Access::Write => check_bears_direct_writes(&file, disk.format),
        }
    };
    vm.drives().try_for_each(|disk| check(disk).map_err(|cause| naming(&disk.path, cause)))?;
    for base in vm.bases() {
        let checked = open(&base.path, Access::Read).and_then(|it| check_qemu_can_read(&it));
        checked.map_err(|cause| naming(&base.path, cause))?;
    }
    if let Some(path) = &vm.serial_log {
        look_at_log(policy, path, 0).map_err(|cause| naming(path, cause))?;
    }
    check_boot_files(vm, policy)
}

/// QEMU finds the alignment for direct I/O by reading one byte of the first block. If that works, as
/// it does in a hole, it assumes a page. It needs no such trial on XFS or NFS.
fn check_bears_direct_writes(file: &File, format: DiskFormat) -> Result<()> {
    let kind = rustix::fs::fstatfs(file)?.f_type;
    let is_even =
        format != DiskFormat::Raw || image::size_of(file, format)? % PAGE_BYTES as u64 == 0;
    if is_even || [libc::XFS_SUPER_MAGIC, libc::NFS_SUPER_MAGIC].contains(&kind) {
        return Ok(());
    }
    let direct = File::options().read(true).custom_flags(libc::O_DIRECT).open(files::name_of(file));
    match direct?.read_exact(&mut [0]) {
        Ok(()) => Err(Error::other(
            "QEMU cannot write it directly, since its size is no multiple of 4096; enlarge it \
             with `virsh blockresize`",
        )),
        Err(_) => Ok(()),
    }
}

/// It opens such a file itself, with no capability, and libvirt may have given that to its own user.
fn check_qemu_can_read(file: &File) -> Result<()> {
    let as_qemu = || {
        let none = CapabilitySet::empty();
        set_capabilities(
            None,
            CapabilitySets { effective: none, permitted: none, inheritable: none },
        )?;
        File::open(files::name_of(file)).map(drop)
    };
    // Capabilities are a thread's own.
    let opened = std::thread::scope(|scope| {
        let thread = std::thread::Builder::new().spawn_scoped(scope, as_qemu)?;
        thread.join().expect("it does not panic")
    });
    opened.map_err(|cause| match cause.kind() {
        ErrorKind::PermissionDenied => Error::other("its mode must let the daemon's user read it"),
        _ => cause,
    })
}

fn naming(path: &str, cause: Error) -> Error {
    Error::new(cause.kind(), format!("cannot use {path}: {cause}"))
}

/// Of every file that a supervisor has open, even one whose name is gone.
pub fn open_editions(supervisor: u32) -> Result<BTreeSet<String>> {
    let entries = fs::read_dir(format!("/proc/{supervisor}/fd"))?;
    let edition_at = |path: PathBuf| match fs::metadata(&path).ok()? {
        file if file.is_file() => Some(edition(file)),
        file if file.file_type().is_block_device() => {
            devices::identity(&File::open(path).ok()?).ok()
        }
        _ => None,
    };
    Ok(entries.filter_map(|entry| edition_at(entry.ok()?.path())).collect())
}

fn edition(file: Metadata) -> String {
    format!("{} bytes, modified @{}.{:09}", file.len(), file.mtime(), file.mtime_nsec())
}

/// Also says whether the VM's lock is on it.
fn look(policy: &Policy, path: &str, id: u128, usage: Use) -> Result<(File, bool)> {
    let access = if usage == Use::Read { Access::Read } else { Access::Write };
    let file = files::open(policy, path, access)?;
    locks::look(&file, id, usage).map(|is_own| (file, is_own))
}

fn look_at_disk(policy: &Policy, disk: &VmDisk, id: u128) -> Result<Option<String>> {
    let usage = if disk.read_only { Use::Read } else { Use::Write };
    let (file, is_own) = look(policy, &disk.path, id, usage)?;
    if disk.format == DiskFormat::Qcow2 {
        image::check_qcow2(&file, !disk.backing.is_empty())?;
    }
    match (is_own, disk.read_only) {
        (true, _) => Ok(None),
        (false, true) => Ok(Some(edition(file.metadata()?))),
        (false, false) => Err(Error::other(NOT_THE_SOURCES)),
    }
}

fn look_at_log(policy: &Policy, path: &str, id: u128) -> Result<()> {
    match (look(policy, path, id, Use::Log), Path::new(path).parent()) {
        (Err(cause), Some(folder)) if cause.kind() == ErrorKind::NotFound => {
            Ok(rustix::fs::access(folder, rustix::fs::Access::WRITE_OK)?)
        }
        (found, _) => found.map(drop),
    }
}
