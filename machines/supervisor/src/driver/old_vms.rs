//! Does for a VM that release 0.3.0 started what its supervisor leaves undone in a move.
//!
//! That supervisor trusts QEMU's dirty log, which misses writes under emulation. It does not say
//! which read-only disks it has. And it takes its guest back without a word from QEMU.

use std::fs::{self, Metadata};
use std::os::unix::fs::MetadataExt;
use std::time::Duration;

use stillpoint_api::{Accelerator, Vm};
use stillpoint_machine::{MachineError, Result, Shape, Status};

use super::failed;
use super::process::{Standing, members_of};
use crate::protocol::DiskFacts;

/// Its supervisor and the destination sum memory in turn, and no faster than this together.
const FASTEST_BYTES_S: f64 = 8e9;
const USUAL_BYTES_S: f64 = 1e9;

pub struct OldVm {
    memory_bytes: u64,
    pub needs_comparison: bool,
    pub read_only_disks: Vec<String>,
}

impl OldVm {
    pub fn of(shape: &Shape, status: &Status) -> Option<Self> {
        status.build.as_ref().filter(|build| build.starts_with("0.3."))?;
        let vm = Vm::shown(&shape.machine)?;
        let disks = vm.disks.into_iter().filter(|disk| disk.read_only);
        Some(Self {
            memory_bytes: shape.memory_bytes,
            needs_comparison: vm.accelerator == Some(Accelerator::Tcg) && !vm.compare_memory,
            read_only_disks: disks.map(|disk| disk.path).collect(),
        })
    }

    /// Spares the guest a copy and a final pause that would be in vain.
    pub fn check_limit(&self, max_blackout: Duration) -> Result<()> {
        let bytes = self.memory_bytes as f64;
        if self.needs_comparison && bytes / FASTEST_BYTES_S > max_blackout.as_secs_f64() {
            return Err(MachineError::Invalid(format!(
                "release 0.3.0 started this VM, so its move must compare all of its memory; give it \
                 a max_blackout of {}s",
                (bytes / USUAL_BYTES_S).ceil()
            )));
        }
        Ok(())
    }
}

/// Fails if a path no longer leads to the file that the supervisor has. It waits for the storage.
pub fn look_at_disks(supervisor: u32, paths: Vec<String>) -> Result<Vec<DiskFacts>> {
    if paths.is_empty() {
        return Ok(Vec::new());
    }
    let descriptors = fs::read_dir(format!("/proc/{supervisor}/fd"));
    let descriptors = descriptors.map_err(|cause| failed("list the VM's open files", cause))?;
    let identity = |file: &Metadata| (file.dev(), file.ino());
    let files = descriptors.flatten().flat_map(|it| fs::metadata(it.path()));
    let open: Vec<_> = files.map(|file| identity(&file)).collect();
    let look = |path: String| {
        let file =
            fs::metadata(&path).map_err(|cause| failed(&format!("look at {path}"), cause))?;
        if !open.contains(&identity(&file)) {
            return Err(MachineError::Invalid(format!(
                "{path} has been replaced, and is not the file that the VM started with; put that \
                 one back, or make the VM anew"
            )));
        }
        Ok(DiskFacts { path, bytes: file.len(), modified: (file.mtime(), file.mtime_nsec()) })
    };
    paths.into_iter().map(look).collect()
}

/// Only the supervisor can ask its QEMU. But the kernel shows one that is frozen, waits for a disk
/// or is dying. It blocks.
pub fn has_sound_qemu(supervisor: u32) -> bool {
    let mut members = members_of(supervisor).into_iter().filter_map(Standing::of);
    members.any(|it| it.parent == u64::from(supervisor) && it.is_lively)
}

#[cfg(test)]
mod tests {
    use std::os::unix::process::CommandExt;
    use std::process::Command;
    use std::time::Instant;

    use rustix::process::{Pid, Signal, kill_process, kill_process_group};

    use super::*;

    #[test]
    fn a_read_only_disk_that_an_older_image_has_replaced_is_refused() {
        let folder = tempfile::tempdir().unwrap();
        let [older, base] =
            ["older", "base"].map(|it| folder.path().join(it).display().to_string());
        fs::write(&older, "one").and_then(|()| fs::write(&base, "two")).unwrap();
        let _open = fs::File::open(&base).unwrap();
        let look = || look_at_disks(std::process::id(), vec![base.clone()]);
        assert_eq!(look().unwrap()[0].bytes, 3);
        fs::rename(older, &base).unwrap();
        assert!(look().unwrap_err().to_string().contains("has been replaced"));
    }

    #[test]
    fn a_qemu_that_is_frozen_is_not_sound() {
        let mut shell = Command::new("sh");
        let mut supervisor = shell.args(["-c", "sleep 120; :"]).process_group(0).spawn().unwrap();
        let (pid, began) = (supervisor.id(), Instant::now());
        let until_sound = |wanted| {
            while has_sound_qemu(pid) != wanted {
                assert!(began.elapsed() < Duration::from_secs(60));
            }
        };
        until_sound(true);
        let qemu = members_of(pid).into_iter().find(|member| *member != pid).unwrap();
        kill_process(Pid::from_raw(qemu as i32).unwrap(), Signal::STOP).unwrap();
        until_sound(false);
        kill_process_group(Pid::from_child(&supervisor), Signal::KILL).unwrap();
        supervisor.wait().unwrap();
    }
}
