//! The threads and files that a host keeps back, so that it can always send its guests away.

use std::io;
use std::path::Path;

use stillpoint_api::HostProblem;
use stillpoint_os::{Cgroups, open_files, threads_left};

/// Each stream of a copy takes two threads, and up to eight files.
const THREADS_KEPT: u64 = 32;
const FILES_KEPT: u64 = 256;

/// Besides its vCPUs.
const THREADS_OF_A_GUEST: u64 = 4;

pub fn problems(guest_cgroup: Option<&Path>) -> impl Iterator<Item = HostProblem> {
    let threads = lack_of_threads(guest_cgroup, &[0]).map(|it| HostProblem::new("few_threads", it));
    threads.into_iter().chain(lack_of_files().map(|it| HostProblem::new("few_files", it)))
}

/// A failed look is no reason to turn guests away: whatever caused it shows when one is started.
pub fn lack_of_threads(guest_cgroup: Option<&Path>, vcpus: &[u16]) -> Option<String> {
    let wanted =
        THREADS_KEPT + vcpus.iter().map(|it| THREADS_OF_A_GUEST + u64::from(*it)).sum::<u64>();
    (spare_threads(guest_cgroup, wanted).ok()? < wanted).then(|| {
        format!(
            "a guest would leave it under {THREADS_KEPT} threads to send guests away with; raise \
             its limit on processes or tasks"
        )
    })
}

/// Up to `enough`, for the daemon and its guests alike.
pub fn spare_threads(guest_cgroup: Option<&Path>, enough: u64) -> io::Result<u64> {
    let left = threads_left(&Cgroups::own()?, enough)?;
    guest_cgroup.map_or(Ok(left), |folder| threads_left(&Cgroups::at(folder), left))
}

fn lack_of_files() -> Option<String> {
    let (open, limit) = open_files().ok()?;
    let kept = FILES_KEPT.min(limit / 2);
    (open + kept > limit).then(|| {
        format!("it keeps the last {kept} of its {limit} open files to send guests away with")
    })
}
