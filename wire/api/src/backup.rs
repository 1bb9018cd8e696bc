//! Backups of a VM's disks, and the images that a restore puts on a host.

use serde::{Deserialize, Serialize};
use serde_with::As;
use serde_with::base64::Base64;
use utoipa::ToSchema;

use crate::{Problem, Result, Storage, Vm, VmDisk, is_plain_name};

pub const MAX_PIECE_BYTES: usize = 1 << 20;
const MAX_ID_BYTES: usize = 64;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(default, deny_unknown_fields)]
pub struct NewBackup {
    /// An earlier backup whose files the caller has. The new one is incremental, if the VM still
    /// knows what it has written since.
    pub parent: Option<String>,
    /// A repeat gets the same backup, for as long as that is the VM's latest on its host.
    pub request_id: Option<String>,
}

/// A VM's disks as they were at one instant. Its host offers them until the backup is deleted, the
/// VM moves or stops, or nobody has read for a minute.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Backup {
    pub id: String,
    pub guest: String,
    pub guest_id: String,
    pub host: String,
    pub state: BackupState,
    /// Why it has ended.
    pub reason: Option<String>,
    /// The backup on which its files rest. A full one has none.
    pub parent: Option<String>,
    /// In seconds since 1970, by its host's clock.
    pub taken_at: f64,
    /// For how long QEMU was kept stopped.
    pub hold_ms: f64,
    /// The guest's agent had its file systems frozen at that instant. Otherwise the disks are as
    /// after a power cut.
    pub frozen: bool,
    /// Why a VM with `guest_agent` was not frozen.
    pub freeze_failure: Option<String>,
    pub vcpus: u16,
    pub memory_bytes: u64,
    pub vm: Vm,
    /// How far ahead of UTC the guest kept its battery clock, unless that was in UTC.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub clock_offset_s: Option<i32>,
    /// Those of `vm`, and then its `nvram`.
    pub disks: Vec<BackupDisk>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum BackupState {
    #[default]
    Starting,
    Ready,
    Ended,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct BackupDisk {
    /// Such as `disk0` or `nvram`. Store it as `ID.NAME.qcow2`, by which name a later one refers to it.
    pub name: String,
    /// As the guest sees it.
    pub size_bytes: u64,
    pub file_bytes: u64,
    /// The file's BLAKE3 digest, once the host has read all of it.
    pub blake3: Option<String>,
}

/// What the process of a VM is asked about its backups.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum BackupCall {
    Begin(NewBackup),
    Show(String),
    End(String),
}

/// Part of a file for a host's folders. The file gets its name once it is whole and on disk.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct ImagePiece {
    /// The caller's name for this upload: up to 64 letters, digits, `-`, `_` or `.`.
    pub upload: String,
    /// As a disk's: a relative one is in the host's `local_folder`.
    pub path: String,
    pub file_bytes: u64,
    /// The piece at 0 comes first. The others may come in any order, and again.
    pub offset: u64,
    /// At most 1 MiB, in Base64.
    #[serde(with = "As::<Base64>")]
    #[schema(value_type = String, format = Byte)]
    pub data: Vec<u8>,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Uploaded {
    /// The file is on disk, under its name.
    pub stored: bool,
}

fn check_id(key: &str, id: &str) -> Result<()> {
    let rule = || Problem::invalid(format!("{key} is 1 to 64 letters, digits, '-', '_' or '.'"));
    is_plain_name(id, MAX_ID_BYTES).then_some(()).ok_or_else(rule)
}

pub fn backup_file(id: &str, disk: &str) -> String {
    format!("{id}.{disk}.qcow2")
}

impl NewBackup {
    pub fn check(&self) -> Result<()> {
        self.parent.iter().try_for_each(|id| check_id("parent", id))
    }
}

impl Backup {
    /// Its names become those of files.
    pub fn check_names(&self) -> Result<()> {
        let disks = self.disks.iter().map(|disk| &disk.name);
        disks.chain([&self.id]).chain(&self.parent).try_for_each(|it| check_id("a name", it))
    }

    pub fn unless_ended(self) -> Result<Self> {
        let Some(reason) = self.reason else { return Ok(self) };
        Err(Problem::new(crate::Code::TooLate, format!("the backup has ended: {reason}")))
    }
}

impl ImagePiece {
    pub fn check(&self) -> Result<()> {
        check_id("upload", &self.upload)?;
        let storage = if self.path.starts_with('/') { Storage::Shared } else { Storage::Local };
        VmDisk { path: self.path.clone(), storage, ..VmDisk::default() }.check()?;
        let end = self.offset.checked_add(self.data.len() as u64);
        if !(1..=MAX_PIECE_BYTES).contains(&self.data.len()) {
            Err(Problem::invalid("data has from 1 byte to 1 MiB"))
        } else if end.is_none_or(|end| end > self.file_bytes) {
            Err(Problem::invalid("the piece reaches past file_bytes"))
        } else {
            Ok(())
        }
    }
}
