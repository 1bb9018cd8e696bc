//! What each release can do. A node or a guest's process that is too old for something is not asked
//! to do it.

use std::fmt;

use serde::{Deserialize, Serialize};

use crate::HostFacts;

/// The three numbers of a version.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Release(pub u16, pub u16, pub u16);

/// Something that an earlier release would skip, and perhaps still acknowledge.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Ability {
    /// Says which paths lead to one file.
    CompareFiles,
    /// Copies its guests' stops, keeps others', and starts a guest with them.
    KeepStops,
    /// Judges the token that comes with a call.
    JudgeTokens,
    /// Shuts a guest down and starts it, and keeps a shutdown that arrives with a guest.
    ShutDownAndStart,
    /// As the source of a move that restarts its guest, lifts the blackout limit once that is off.
    LiftLimitOnceOff,
    /// Reports a [`Shortfall`](crate::Shortfall) beside its words.
    NameShortfall,
    /// Boots a guest that obeys its power button after a start has called the shutdown off.
    StartOnceOff,
    /// Tells a dry run the editions of its VMs' local bases.
    InspectBases,
    /// Reads the keys of a VM that are [beyond 0.5.0](stillpoint_api::Vm::beyond_0_5).
    ReadSlotsAndDevices,
    /// As a VM's supervisor, sends the writes that QEMU's log has missed, and names its read-only disks.
    CheckOwnStream,
    /// As a destination, does those checks for a supervisor that cannot.
    CheckOldStream,
    /// Keeps a QEMU of any machine type from ending its stream unasked.
    HoldStreams,
    /// Says which controllers it has known.
    NameControllers,
}

impl Ability {
    pub fn since(self) -> Release {
        match self {
            Self::CheckOwnStream => Release(0, 4, 0),
            Self::CheckOldStream | Self::HoldStreams => Release(0, 5, 0),
            Self::CompareFiles | Self::ReadSlotsAndDevices | Self::NameControllers => {
                Release(0, 5, 1)
            }
            Self::KeepStops | Self::JudgeTokens | Self::ShutDownAndStart => Release(0, 5, 0),
            Self::LiftLimitOnceOff
            | Self::NameShortfall
            | Self::StartOnceOff
            | Self::InspectBases => Release(0, 5, 1),
        }
    }
}

impl Release {
    /// The latest that has added an [`Ability`].
    pub const CURRENT: Self = Self(0, 5, 1);

    pub fn can(self, ability: Ability) -> bool {
        self >= ability.since()
    }

    /// Of a guest's process, by the build in its status, such as `0.3.0+1f2e3d4c`. What cannot be
    /// read counts as zero.
    pub fn of_build(build: Option<&str>) -> Self {
        let mut numbers = build.unwrap_or_default().split(['.', '+', '-']);
        let mut next = || numbers.next().and_then(|it| it.parse().ok()).unwrap_or(0);
        Self(next(), next(), next())
    }
}

impl fmt::Display for Release {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        write!(out, "{}.{}.{}", self.0, self.1, self.2)
    }
}

impl HostFacts {
    /// The daemon is at least so new. An old controller records only the fields that it knows.
    pub fn release(&self) -> Release {
        self.release.unwrap_or(Release(0, if self.keeps_stops { 5 } else { 4 }, 0))
    }

    pub fn can(&self, ability: Ability) -> bool {
        self.release().can(ability)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_process_is_judged_by_its_build() {
        let can = |build| Release::of_build(build).can(Ability::ShutDownAndStart);
        assert!(can(Some("0.5.0+1f2e3d4c")) && can(Some("0.10.0")));
        assert!(!can(Some("0.4.0+12345678")) && !can(Some("0.2")) && !can(None));
    }

    #[test]
    fn a_daemon_that_names_no_release_is_known_by_its_other_facts() {
        let facts = |keeps_stops| HostFacts { keeps_stops, ..HostFacts::default() };
        assert_eq!(facts(false).release(), Release(0, 4, 0));
        assert_eq!(facts(true).release(), Release(0, 5, 0));
    }
}
