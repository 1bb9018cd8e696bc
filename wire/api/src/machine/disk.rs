//! A VM's disks, and the bases of those that are clones.

use std::path::Path;

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use super::{DiskDevice, MAX_PATH_BYTES, check_path, is_default};
use crate::{Problem, Size};

/// These end the name of a local disk's file during a move.
pub const INCOMING_SUFFIX: &str = ".incoming";
pub const LEAVING_SUFFIX: &str = ".leaving";

/// Of a disk that Stillpoint makes or moves.
pub const MAX_DISK_BYTES: u64 = 64 << 40;
const MAX_BASES: usize = 4;

/// A disk or a CD.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct VmDisk {
    /// A local disk's is relative to its host's `local_folder`. One in `/dev` is a block device.
    pub path: String,
    /// Never guessed from the content, which the guest controls.
    #[serde(default)]
    pub format: DiskFormat,
    #[serde(default)]
    pub read_only: bool,
    #[serde(default, skip_serializing_if = "is_default")]
    pub storage: Storage,
    /// The bases of a qcow2 clone, nearest first, and at most 4. An image's header is never followed.
    #[serde(default, skip_serializing_if = "is_default")]
    pub backing: Vec<VmBase>,
    /// Makes the file at the create: empty, or as a clone of `backing`. It never replaces one.
    #[serde(default, skip_serializing_if = "is_default")]
    pub size: Option<Size>,
    /// By this a guest finds it in `/dev/disk/by-id`. Most buses show only 20 characters.
    #[serde(default, skip_serializing_if = "is_default")]
    pub serial: Option<String>,
    /// By default it is a virtio disk in the first free slot.
    #[serde(default, skip_serializing_if = "is_default")]
    pub device: Option<DiskDevice>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum DiskFormat {
    #[default]
    Raw,
    Qcow2,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum Storage {
    /// Every host has the same file.
    #[default]
    Shared,
    /// It moves with its VM.
    Local,
}

/// An image that clones read, and nobody writes.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct VmBase {
    /// A relative one is in the host's `local_folder`, and is sent to a host that lacks it.
    pub path: String,
    #[serde(default)]
    pub format: DiskFormat,
}

/// Whether a disk of this path is a block device.
pub fn is_device(path: &str) -> bool {
    Path::new(path).starts_with("/dev") && !Path::new(path).starts_with("/dev/shm")
}

/// The nanoseconds in the time of a disk that was made for this guest, until something writes it.
pub fn birthmark(guest: u128) -> u32 {
    (guest % 999_999_937) as u32 + 1
}

impl VmBase {
    pub fn is_local(&self) -> bool {
        !self.path.starts_with('/')
    }
}

impl VmDisk {
    pub fn is_local(&self) -> bool {
        self.storage == Storage::Local
    }

    pub(crate) fn check(&self) -> Result<(), Problem> {
        let check =
            |path, is_local| if is_local { check_local_path(path) } else { check_path(path) };
        check(&self.path, self.is_local())?;
        self.backing.iter().try_for_each(|base| check(&base.path, base.is_local()))?;
        let is_sound = |Size(bytes)| (1..=MAX_DISK_BYTES).contains(&bytes) && bytes % 4096 == 0;
        let broken = if !self.backing.is_empty() && self.format != DiskFormat::Qcow2 {
            "a disk with backing has the format qcow2"
        } else if self.backing.len() > MAX_BASES {
            "a disk has at most 4 bases"
        } else if !self.size.is_none_or(is_sound) {
            "a disk's size is a multiple of 4KiB, from that to 64TiB"
        } else {
            return Ok(());
        };
        Err(Problem::invalid(broken))
    }
}

/// Names with a dot in front, and those of a move, are the host's.
fn check_local_path(path: &str) -> Result<(), Problem> {
    const LONGEST: usize = MAX_PATH_BYTES - INCOMING_SUFFIX.len();
    let is_free = |name: &str| {
        let is_a_moves = name.ends_with(INCOMING_SUFFIX) || name.ends_with(LEAVING_SUFFIX);
        !name.is_empty() && !name.starts_with('.') && !name.contains('\0') && !is_a_moves
    };
    if path.len() <= LONGEST && path.split('/').all(is_free) {
        return Ok(());
    }
    Err(Problem::invalid(format!(
        "a local path is relative to the host's local_folder, has at most {LONGEST} bytes, and no \
         part that begins with a dot or ends in {INCOMING_SUFFIX} or {LEAVING_SUFFIX}, unlike {path:?}"
    )))
}
