//! Which releases work beside this one.

use std::fmt;

use serde::{Deserialize, Serialize};
use stillpoint_api::{DiskBus, Vm};

use crate::HostFacts;

/// The three numbers of a version.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Release(pub u16, pub u16, pub u16);

impl Release {
    /// The earliest whose nodes and guests work beside this one.
    pub const OLDEST: Self = Self(0, 6, 0);
    /// What this node tells others.
    pub const CURRENT: Self = Self(0, 7, 0);
    /// What to tell of a VM for which [`Self::lacks_guards_for`] holds.
    pub const WITHOUT_GUARDS: &str = "a pause, backup or move can hang it or lose writes while it \
        trims a disk, reads a CD or uses an io_thread. Move it while its disks are idle, or shut it \
        down and move it then. It is safe once it has moved";

    /// Of a guest's process, by the build in its status, such as `0.6.0+1f2e3d4c`. What cannot be
    /// read counts as zero.
    pub fn of_build(build: Option<&str>) -> Self {
        let mut numbers = build.unwrap_or_default().split(['.', '+', '-']);
        let mut next = || numbers.next().and_then(|it| it.parse().ok()).unwrap_or(0);
        Self(next(), next(), next())
    }

    /// Whether this release's supervisor can harm that VM by stopping it.
    pub fn lacks_guards_for(self, vm: &Vm) -> bool {
        let mut devices = vm.disks.iter().flat_map(|disk| &disk.device);
        matches!(self, Self(0, 6, _))
            && devices.any(|it| it.bus != DiskBus::Virtio || it.io_thread.is_some())
    }
}

impl fmt::Display for Release {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        write!(out, "{}.{}.{}", self.0, self.1, self.2)
    }
}

impl HostFacts {
    /// Those before 0.5.1 name none.
    pub fn release(&self) -> Release {
        self.release.unwrap_or(Release(0, if self.keeps_stops { 5 } else { 4 }, 0))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_process_is_judged_by_its_build() {
        assert_eq!(Release::of_build(Some("0.6.0+1f2e3d4c")), Release::OLDEST);
        assert!(Release::of_build(Some("0.10.0")) > Release::CURRENT);
        assert_eq!(Release::of_build(None), Release(0, 0, 0));
    }

    #[test]
    fn a_daemon_that_names_no_release_is_known_by_its_other_facts() {
        let facts = |keeps_stops| HostFacts { keeps_stops, ..HostFacts::default() };
        assert_eq!(facts(false).release(), Release(0, 4, 0));
        assert_eq!(facts(true).release(), Release(0, 5, 0));
    }
}
