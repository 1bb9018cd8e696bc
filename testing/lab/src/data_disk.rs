//! The test guest's second disk, filled as the guest expects to find it.

use std::collections::BTreeSet;
use std::fs::{self, File};
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::process::Command;

use anyhow::{Context, Result, ensure};
use serde::{Deserialize, Serialize};
use stillpoint_api::{DiskFormat, Storage, Vm, VmBase, VmDisk};

use crate::durable::Durable;
use crate::{Cluster, Role};

const MIB: u64 = 1 << 20;
const BLOCK_WORDS: usize = 512;
/// A clone has its base's data at the start, and its own after that.
const BASE_MIB: u64 = 64;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, clap::ValueEnum)]
#[serde(rename_all = "snake_case")]
pub enum DiskKind {
    Shared,
    Local,
    /// A local one, of a base that every host has.
    Clone,
}

#[derive(Clone, Copy, Debug)]
pub struct DataDisk {
    pub kind: DiskKind,
    pub bytes: u64,
    /// The share that has data of its own, which the guest rewrites.
    pub fill: f64,
    /// None is flat out.
    pub write_bytes_s: Option<u64>,
    pub random_percent: usize,
}

impl DataDisk {
    pub fn least_bytes(&self) -> u64 {
        (self.base_mib() + 1) * MIB
    }

    pub fn data_bytes(&self) -> u64 {
        let room = (self.bytes / MIB).saturating_sub(self.base_mib());
        ((self.bytes as f64 * self.fill) as u64 / MIB).min(room).max(1) * MIB
    }

    fn base_mib(&self) -> u64 {
        if self.kind == DiskKind::Clone { BASE_MIB } else { 0 }
    }

    fn base_name(&self) -> String {
        format!("base-{}", self.random_percent)
    }

    fn format(&self) -> DiskFormat {
        if self.kind == DiskKind::Clone { DiskFormat::Qcow2 } else { DiskFormat::Raw }
    }

    /// A clone's base must be beside it.
    fn make(&self, path: &Path) -> Result<()> {
        let data = self.base_mib()..self.base_mib() + self.data_bytes() / MIB;
        if self.kind != DiskKind::Clone {
            return self.make_raw(path, self.bytes, data);
        }
        let raw = path.with_added_extension("raw");
        self.make_raw(&raw, self.bytes, data)?;
        qemu_img(&["convert", "-f", "raw", "-O", "qcow2"], &[&raw, path])?;
        qemu_img(&["rebase", "-u", "-F", "raw", "-b", &self.base_name()], &[path])?;
        Ok(fs::remove_file(raw).and_then(|()| File::open(path)?.sync_all())?)
    }

    fn make_raw(&self, path: &Path, bytes: u64, data_mib: std::ops::Range<u64>) -> Result<()> {
        let (file, mut piece) = (File::create_new(path)?, vec![0; MIB as usize]);
        file.set_len(bytes)?;
        for mib in data_mib {
            let blocks = piece.as_chunks_mut().0.chunks_mut(BLOCK_WORDS);
            (mib * 256..).zip(blocks).for_each(|(number, block)| self.pattern(number, block));
            file.write_all_at(&piece, mib * MIB)?;
        }
        file.sync_all()?;
        // QEMU goes past the cache, and would have to drop each page that it writes.
        Ok(rustix::fs::fadvise(&file, 0, None, rustix::fs::Advice::DontNeed)?)
    }

    /// Version 0 of `pattern` in `testing/guest/checker.c`.
    fn pattern(&self, number: u64, words: &mut [[u8; 8]]) {
        let mut x = number << 32;
        words[0] = x.to_le_bytes();
        x = (x ^ x >> 30).wrapping_mul(0xbf58_476d_1ce4_e5b9);
        x = (x ^ x >> 27).wrapping_mul(0x94d0_49bb_1331_11eb);
        x = (x ^ x >> 31) | 1;
        let (random, rest) = words[1..].split_at_mut((BLOCK_WORDS - 1) * self.random_percent / 100);
        for word in random {
            x ^= x << 13;
            x ^= x >> 7;
            x ^= x << 17;
            *word = x.to_le_bytes();
        }
        rest.fill(x.to_le_bytes());
    }
}

fn qemu_img(words: &[&str], files: &[&Path]) -> Result<()> {
    let said = Command::new("qemu-img").args(words).args(files).output();
    let said = said.context("cannot run qemu-img, of the package qemu-utils")?;
    let text = String::from_utf8_lossy(&[said.stdout, said.stderr].concat()).into_owned();
    ensure!(said.status.success(), "qemu-img says: {}", text.trim());
    Ok(())
}

impl Cluster {
    /// Makes the disk on the VM's first host, and has the guest write and check it.
    pub fn add_data_disk(
        &self,
        vm: &mut Vm,
        name: &str,
        host: &str,
        disk: &DataDisk,
    ) -> Result<()> {
        let mut backing = Vec::new();
        if disk.kind == DiskKind::Clone {
            let folders = (0..self.config.hosts).map(|it| self.local_folder(&crate::host_name(it)));
            for base in folders.map(|it| it.join(disk.base_name())).filter(|it| !it.exists()) {
                disk.make_raw(&base, BASE_MIB * MIB, 0..BASE_MIB)?;
            }
            backing.push(VmBase { path: disk.base_name(), format: DiskFormat::Raw });
        }
        let named = self.name_disk(&format!("{name}.data"), disk.kind);
        disk.make(&self.local_folder(host).join(&named.path))?;
        vm.disks.push(VmDisk { format: disk.format(), backing, ..named });
        *vm.cmdline.get_or_insert_default() += &format!(
            " data_is_filled=1 data_base_mib={} data_mib={} data_kib_s={}",
            disk.base_mib(),
            disk.data_bytes() / MIB,
            disk.write_bytes_s.map_or(-1, |rate| rate.div_ceil(1 << 10) as i64),
        );
        self.daemons(Role::Host).try_for_each(|host| host.with_durable(Durable::sync_all))
    }

    /// Fails unless the host has just the data disks of these VMs, with their notes, and bases with
    /// their digests.
    pub fn check_local_folder(&self, host: &str, vms: &[&str]) -> Result<()> {
        let folder = self.local_folder(host);
        let names_in = |folder: &Path| {
            let entries = folder.read_dir().into_iter().flatten().flatten();
            BTreeSet::from_iter(entries.map(|it| it.file_name().display().to_string()))
        };
        let (mut files, notes) = (names_in(&folder), names_in(&folder.join(".notes")));
        let own = [".notes", ".digests", ".mark", ".spare"];
        files.retain(|name| !own.contains(&name.as_str()) && !name.starts_with("base-"));
        let wanted = BTreeSet::from_iter(vms.iter().map(|name| format!("{name}.data")));
        ensure!(files == wanted && notes.len() == vms.len(), "{host} has {files:?} and {notes:?}");
        Ok(())
    }

    /// A raw file, in the folder that the lab's hosts share or in their own.
    pub fn name_disk(&self, file: &str, kind: DiskKind) -> VmDisk {
        let (path, storage) = match kind {
            DiskKind::Shared => {
                (self.folder.vms().join(file).display().to_string(), Storage::Shared)
            }
            DiskKind::Local | DiskKind::Clone => (file.into(), Storage::Local),
        };
        VmDisk { path, storage, ..VmDisk::default() }
    }

    /// For a guest that has never run, and so cannot check it.
    pub fn check_unwritten_data_disk(&self, name: &str, host: &str, disk: &DataDisk) -> Result<()> {
        let named = self.name_disk(&format!("{name}.data"), disk.kind);
        let found = self.local_folder(host).join(named.path);
        let expected = found.with_added_extension("expected");
        disk.make(&expected)?;
        let compared = qemu_img(&["compare", "-U"], &[&found, &expected]);
        compared.and(fs::remove_file(expected).map_err(Into::into))
    }
}
