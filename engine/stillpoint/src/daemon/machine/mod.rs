//! The real machine under a host daemon.

mod addresses;
mod folder;
mod identity;
mod shutdown;

use std::path::Path;

use stillpoint_api::{HostProblem, Size};
use stillpoint_host::Platform;
use stillpoint_os::Cgroups;

pub use self::addresses::own_addresses;
pub use self::folder::claim_folder;

pub struct RealMachine;

impl Platform for RealMachine {
    fn problems(&self) -> Vec<HostProblem> {
        [shutdown::problem()].into_iter().flatten().collect()
    }
}

/// What a host offers unless it is told, in whole MiB. The rest is for the system and the daemon.
pub fn most_of_the_memory(guest_cgroup: Option<&Path>) -> std::io::Result<Size> {
    let cgroups = guest_cgroup.map_or_else(Cgroups::own, |folder| Ok(Cgroups::at(folder)))?;
    Ok(Size((cgroups.memory_limit()? / 10 * 9) & !((1 << 20) - 1)))
}
