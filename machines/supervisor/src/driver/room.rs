//! Whether the real machine has memory for one more copy.
//!
//! What a host offers is only what it was told. If the kernel runs short, it kills.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::{fs, io};

use parking_lot::Mutex;
use stillpoint_api::{Device, DiskFormat, Vm};
use stillpoint_machine::{Loan, MachineError, Result, Shape};
use stillpoint_os::{Cgroups, read_if_present};

use super::failed;

const MIB: u64 = 1 << 20;

/// A process's stacks and lanes.
const PER_PROCESS: u64 = 4 * MIB;
/// QEMU itself, its translated code, and a kernel and an initrd of the usual size.
const PER_HYPERVISOR: u64 = 128 * MIB;
const PER_REAL_VCPU: u64 = MIB;
/// QEMU caches up to 32 MiB of each image's tables.
const PER_QCOW2_DISK: u64 = 33 * MIB;
/// Page tables and the dirty log take one byte for this many.
const BYTES_PER_TABLE_BYTE: u64 = 256;
/// For the daemon's buffers and sockets.
const HEADROOM: u64 = 32 * MIB;

#[derive(Default)]
pub struct Room {
    /// Where guests run, if not in the daemon's own cgroup.
    pub cgroup: Option<PathBuf>,
    /// By pid, what each copy that is still filling may take in all.
    reserved: Mutex<BTreeMap<u32, u64>>,
    /// To the daemon's buffers. What they use of it counts twice.
    lent: AtomicU64,
}

/// Counts the memory that a copy has yet to touch, until it is dropped.
pub struct Reservation {
    room: Arc<Room>,
    pid: u32,
}

/// All that a copy may come to take.
pub fn needed_by(shape: &Shape) -> u64 {
    let vm = Vm::shown(&shape.machine).unwrap_or_default();
    let formats = vm.disks.iter().map(|disk| disk.format).chain(vm.bases().map(|base| base.format));
    let images = formats.filter(|format| *format == DiskFormat::Qcow2).count() as u64;
    let hypervisor =
        PER_HYPERVISOR + u64::from(shape.vcpus) * PER_REAL_VCPU + images * PER_QCOW2_DISK;
    let video = vm.hardware.iter().flat_map(|it| &it.devices).map(Device::video_bytes).sum::<u64>();
    let own = PER_PROCESS + video + if shape.machine.is_some() { hypervisor } else { 0 };
    shape.memory_bytes + shape.memory_bytes / BYTES_PER_TABLE_BYTE + own
}

impl Room {
    pub fn in_cgroup(cgroup: Option<PathBuf>) -> Arc<Self> {
        Arc::new(Self { cgroup, ..Self::default() })
    }

    /// For a process that has not yet mapped its guest's memory, since a cgroup is charged only for
    /// what is touched in it. It blocks.
    pub fn admit(self: Arc<Self>, pid: u32, wanted: u64) -> Result<Reservation> {
        if let Some(cgroup) = &self.cgroup {
            fs::write(cgroup.join("cgroup.procs"), pid.to_string())
                .map_err(|cause| failed(&format!("move it to {}", cgroup.display()), cause))?;
        }
        let mut reserved = self.reserved.lock();
        self.check(pid, wanted, &reserved)?;
        reserved.insert(pid, wanted);
        drop(reserved);
        Ok(Reservation { room: self, pid })
    }

    fn check(&self, pid: u32, wanted: u64, reserved: &BTreeMap<u32, u64>) -> Result<()> {
        let (left, limit) = memory_left(pid, reserved)
            .map_err(|cause| failed("find how much memory is left", cause))?;
        let left = left.saturating_sub(self.lent.load(Relaxed));
        if wanted > left {
            return Err(MachineError::NoRoom(format!(
                "{limit} leaves {}MiB of real memory, and the guest needs {}MiB",
                left / MIB,
                wanted.div_ceil(MIB)
            )));
        }
        Ok(())
    }

    /// For a copy that an earlier daemon admitted.
    pub fn keep(self: Arc<Self>, pid: u32, wanted: u64) -> Reservation {
        self.reserved.lock().insert(pid, wanted);
        Reservation { room: self, pid }
    }

    /// Half of what is left at most, so that guests can still arrive and grow. It blocks.
    pub fn lend(self: Arc<Self>, wanted: u64) -> Loan {
        let reserved = self.reserved.lock();
        let left = memory_left(std::process::id(), &reserved).map_or(0, |(left, _)| left);
        let bytes = wanted.min(left.saturating_sub(self.lent.load(Relaxed)) / 2);
        self.lent.fetch_add(bytes, Relaxed);
        drop(reserved);
        Loan { bytes, guard: Some(Box::new(Lent(self, bytes))) }
    }
}

struct Lent(Arc<Room>, u64);

impl Drop for Lent {
    fn drop(&mut self) {
        self.0.lent.fetch_sub(self.1, Relaxed);
    }
}

fn memory_left(pid: u32, reserved: &BTreeMap<u32, u64>) -> io::Result<(u64, &'static str)> {
    // First, so that what is touched meanwhile counts twice rather than not at all.
    let mut untouched = HEADROOM;
    for (pid, bytes) in reserved {
        untouched += touched_bytes(*pid)?.map_or(0, |touched| bytes.saturating_sub(touched));
    }
    let (left, limit) = Cgroups::of(pid)?.memory_left()?;
    Ok((left.saturating_sub(untouched), limit))
}

/// With its hypervisor's. None if the process has ended.
fn touched_bytes(pid: u32) -> io::Result<Option<u64>> {
    let Some(mut bytes) = own_bytes(pid)? else { return Ok(None) };
    // A child that is missed counts as untouched.
    for thread in fs::read_dir(format!("/proc/{pid}/task")).into_iter().flatten().flatten() {
        let children = fs::read_to_string(thread.path().join("children")).unwrap_or_default();
        for child in children.split_whitespace().flat_map(str::parse) {
            bytes += own_bytes(child)?.unwrap_or(0);
        }
    }
    Ok(Some(bytes))
}

fn own_bytes(pid: u32) -> io::Result<Option<u64>> {
    let status = match read_if_present(Path::new(&format!("/proc/{pid}/status"))) {
        Err(_) if !Path::new(&format!("/proc/{pid}")).try_exists()? => None,
        status => status?,
    };
    let kib = status.as_deref().and_then(|status| {
        let line = status.lines().find_map(|line| line.strip_prefix("RssAnon:"))?;
        line.trim_end_matches("kB").trim().parse::<u64>().ok()
    });
    Ok(kib.map(|kib| kib << 10))
}

impl Reservation {
    pub fn set(&self, wanted: u64) {
        self.room.reserved.lock().insert(self.pid, wanted);
    }

    /// Work that blocks, and fails unless the copy could have so much more.
    pub fn check_for(&self, more: u64) -> impl FnOnce() -> Result<()> + use<> {
        let (room, pid) = (self.room.clone(), self.pid);
        move || room.check(pid, more, &room.reserved.lock())
    }
}

impl Drop for Reservation {
    fn drop(&mut self) {
        self.room.reserved.lock().remove(&self.pid);
    }
}

#[cfg(test)]
mod tests {
    use serde_json::json;

    use super::*;

    fn needed_for(vm: serde_json::Value) -> u64 {
        let (id, machine) = ("0".repeat(32).parse().unwrap(), Some(vm.to_string()));
        needed_by(&Shape { id, name: "g".into(), vcpus: 1, memory_bytes: 0, machine })
    }

    #[test]
    fn room_is_kept_for_video_memory() {
        for display in [json!({"model": "vga", "memory": "256MiB"}), json!({"model": "virtio_vga"})]
        {
            let needed = needed_for(json!({"hardware": {"devices": [display]}}));
            assert!(needed >= needed_for(json!({})) + 256 * MIB);
        }
    }

    #[test]
    fn room_is_kept_for_the_tables_of_each_qcow2_disk() {
        let needed = |format| {
            let disks = ["/a", "/b"].map(|path| json!({"path": path, "format": format}));
            needed_for(json!({"disks": disks}))
        };
        assert!(needed("qcow2") >= needed("raw") + 64 * MIB);
    }
}
