//! What each release can do. A node or a guest's process that is too old for something is not asked
//! to do it.

use std::fmt;

use serde::{Deserialize, Serialize};

use crate::HostFacts;

/// The three numbers of a version.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Release(pub u16, pub u16, pub u16);

/// Something that [`Release::OLDEST`] would skip, and perhaps still acknowledge. An entry goes once
/// the oldest release can do it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Ability {
    /// Says which identities shared images have.
    IdentifyImages,
    /// Takes copies of guests' stops as patches of earlier ones.
    PatchStops,
    /// Shuts a pinned guest down for a rollout, and keeps it off through the patch.
    StayThroughPatch,
    /// Tells of its bases, and removes one that a move has brought.
    RemoveBases,
}

impl Ability {
    pub fn since(self) -> Release {
        match self {
            Self::IdentifyImages
            | Self::PatchStops
            | Self::StayThroughPatch
            | Self::RemoveBases => Release(0, 6, 0),
        }
    }
}

impl Release {
    /// The earliest whose nodes and guests work beside this one.
    pub const OLDEST: Self = Self(0, 5, 1);
    /// What this node tells others. No [`Ability`] is newer.
    pub const CURRENT: Self = Self(0, 6, 0);

    pub fn can(self, ability: Ability) -> bool {
        self >= ability.since()
    }

    /// Of a guest's process, by the build in its status, such as `0.5.1+1f2e3d4c`. What cannot be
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
    /// Those before 0.5.1 name none.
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
        assert_eq!(Release::of_build(Some("0.5.1+1f2e3d4c")), Release::OLDEST);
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
