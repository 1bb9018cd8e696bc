//! Finds out where a VM's paths lead. It takes no lock.

use std::fs;
use std::io::{ErrorKind, Result};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use rustix::fs::{AtFlags, CWD, StatxAttributes, StatxFlags, statx};
use stillpoint_api::{FileUse, INCOMING_SUFFIX, LEAVING_SUFFIX, Vm, is_device};

use super::bases::read_digest;
use super::locks::{self, Use};
use super::{Access, Policy};
use crate::files;

/// Where one of a VM's images lies.
pub struct Place {
    pub folder: PathBuf,
    pub mount_point: PathBuf,
    pub is_local: bool,
    pub is_written: bool,
    pub has_lock: bool,
}

fn identity(path: impl AsRef<Path>) -> Option<(u64, u64)> {
    fs::metadata(path).ok().map(|file| (file.dev(), file.ino()))
}

/// That of the volume which has the file, or would get it.
pub(crate) fn mount_point_of(path: &Path) -> Option<PathBuf> {
    let is_mount = |folder: &&Path| {
        statx(CWD, *folder, AtFlags::empty(), StatxFlags::empty())
            .is_ok_and(|it| it.stx_attributes.contains(StatxAttributes::MOUNT_ROOT))
    };
    let real = path.ancestors().find_map(|it| it.canonicalize().ok())?;
    real.ancestors().skip(usize::from(real.is_file())).find(is_mount).map(Into::into)
}

/// It leaves out the top of the local folder, which has a mark.
pub fn places(vm: &Vm, id: u128, policy: &Policy) -> Vec<Place> {
    let images = vm.files().filter(|it| matches!(it.used_as, FileUse::Disk { .. } | FileUse::Base));
    let images = images.filter(|it| it.path.contains('/') && !is_device(it.path));
    let places = images.filter_map(|image| {
        let (is_local, file) = (image.is_local(), files::open(policy, image.path, Access::Read));
        // A hook may mount it only when the VM comes.
        (is_local || file.is_ok() || policy.hook.is_none()).then_some(())?;
        let incoming =
            || files::open(policy, &format!("{}{INCOMING_SUFFIX}", image.path), Access::Read);
        let file = if is_local { file.or_else(|_| incoming()) } else { file };
        let usage = if image.is_written() { Use::Write } else { Use::Read };
        let has_lock = file.and_then(|file| locks::look(&file, id, usage)).unwrap_or(false);
        let top =
            if is_local { policy.local_folder.as_ref()?.canonicalize().ok()? } else { "/".into() };
        let path = top.join(image.path);
        // Links in one folder may lead to several volumes.
        let path = if path.is_symlink() { path.canonicalize().ok()? } else { path };
        let mount_point =
            Some(mount_point_of(&path)?).filter(|it| it.starts_with(&top)).unwrap_or(top);
        let (folder, is_written) = (path.parent()?.into(), image.is_written());
        Some(Place { folder, mount_point, is_local, is_written, has_lock })
    });
    places.collect()
}

/// A local disk whose file, under its plain name or as it leaves, lacks the VM's lock.
pub fn replaced_local_disk(vm: &Vm, id: u128, policy: &Policy) -> Result<Option<String>> {
    for path in vm.local_disks().map(|disk| &disk.path) {
        let open = |suffix| files::open(policy, &format!("{path}{suffix}"), Access::Read);
        let file = match open(LEAVING_SUFFIX) {
            Err(cause) if cause.kind() == ErrorKind::NotFound => open(""),
            file => file,
        };
        if !locks::look(&file?, id, Use::Write)? {
            return Ok(Some(path.clone()));
        }
    }
    Ok(None)
}

/// A read-only disk whose path leads to another file than the VM's, of the same size and time.
/// A destination finds that by itself, unless it or the VM's supervisor is of release 0.5.1.
pub struct Lookalike {
    pub path: String,
    /// The supervisor's descriptors that may be of the VM's.
    originals: Vec<PathBuf>,
}

impl Lookalike {
    /// It reads the whole files.
    pub fn is_true_copy(&self) -> Result<bool> {
        let digest = |path: &Path| read_digest(&fs::File::open(path)?);
        let originals: Result<Vec<_>> = self.originals.iter().map(|it| digest(it)).collect();
        Ok(originals?.contains(&digest(self.path.as_ref())?))
    }
}

/// A lock would prove nothing, since the destination's copy takes one on whatever has the name.
pub fn lookalikes(vm: &Vm, supervisor: u32) -> Vec<Lookalike> {
    let traits = |path: &Path| fs::metadata(path).ok().map(|it| (it.len(), it.modified().ok()));
    let disks = vm.drives().filter(|it| it.read_only && !it.is_local() && !is_device(&it.path));
    let lookalike = |path: &String| {
        let (named, own) = (identity(path)?, traits(path.as_ref())?);
        let open =
            fs::read_dir(format!("/proc/{supervisor}/fd")).ok()?.flatten().map(|it| it.path());
        let originals = Vec::from_iter(open.filter(|it| traits(it) == Some(own)));
        let is_other =
            !originals.is_empty() && originals.iter().all(|it| identity(it) != Some(named));
        is_other.then(|| Lookalike { path: path.clone(), originals })
    };
    disks.filter_map(|disk| lookalike(&disk.path)).collect()
}

/// The places of each of `paths` and each of `others` that lead to one file.
pub fn same_files(paths: &[String], others: &[String]) -> Vec<(usize, usize)> {
    let found = |paths: &[String]| {
        Vec::from_iter(paths.iter().enumerate().filter_map(|(at, it)| Some((at, identity(it)?))))
    };
    let (ours, theirs) = (found(paths), found(others));
    let pairs = ours.iter().flat_map(|one| theirs.iter().map(move |other| (one, other)));
    pairs.filter(|(one, other)| one.1 == other.1).map(|(one, other)| (one.0, other.0)).collect()
}
