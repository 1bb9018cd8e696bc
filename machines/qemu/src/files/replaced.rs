//! How the two ends of a move agree on a file that has replaced a stopped VM's disk.

use std::time::{Duration, Instant};

use stillpoint_api::{Vm, VmDisk, is_device};

use super::locks::{self, Use};
use super::{Access, Policy};
use crate::files;

/// How often a stopped VM looks for one.
pub const LOOK_EVERY: Duration = Duration::from_millis(500);

pub fn is_shared_and_written(disk: &VmDisk) -> bool {
    !disk.read_only && !disk.is_local() && !is_device(&disk.path)
}

/// For an incoming copy. Gives its source the time to mark a file that has only just been replaced.
pub fn await_marks(vm: &Vm, guest: u128, policy: &Policy) {
    let began = Instant::now();
    for disk in vm.drives().filter(|disk| is_shared_and_written(disk)) {
        let Ok(file) = files::open(policy, &disk.path, Access::Write) else { return };
        while matches!(locks::look(&file, guest, Use::Write), Ok(false))
            && began.elapsed() < 3 * LOOK_EVERY
        {
            std::thread::sleep(LOOK_EVERY / 10);
        }
    }
}
