//! The threads and files that a host keeps back, so that it can always send its guests away.

use std::io;
use std::path::Path;

use stillpoint_api::HostProblem;
use stillpoint_host::threads::{THREADS_KEPT, THREADS_OF_A_GUEST, too_few_threads};
use stillpoint_os::{Cgroups, open_files, threads_left};

/// Each stream of a copy takes up to eight.
const FILES_KEPT: u64 = 256;

pub fn problems(guest_cgroup: Option<&Path>) -> impl Iterator<Item = HostProblem> {
    let threads = (!has_threads(guest_cgroup, THREADS_KEPT + THREADS_OF_A_GUEST))
        .then(|| HostProblem::new("few_threads", too_few_threads(THREADS_KEPT)));
    threads.into_iter().chain(lack_of_files().map(|it| HostProblem::new("few_files", it)))
}

/// A failed look is no reason to turn guests away: whatever caused it shows when one is started.
pub fn has_threads(guest_cgroup: Option<&Path>, wanted: u64) -> bool {
    !spare_threads(guest_cgroup, wanted).is_ok_and(|spare| spare < wanted)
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
