//! Tells a launch that hangs from one that reads a slow disk, or a large file.

use std::fs::read_to_string;
use std::time::Duration;

use stillpoint_machine::MachineError;
use stillpoint_os::off_thread;
use tokio::time::sleep;

use super::process::members_of;

const LOOK_EVERY: Duration = Duration::from_secs(5);
const IDLE_LOOKS: u32 = 6;

/// The page faults, CPU time and bytes read of each process in the group.
fn work_of(group: u32) -> Vec<String> {
    let work = |pid: u32| {
        let read = |name| read_to_string(format!("/proc/{pid}/{name}")).unwrap_or_default();
        let (stat, io) = (read("stat"), read("io"));
        let fields = stat.rsplit_once(')').map_or("", |(_, fields)| fields).split_whitespace();
        fields.skip(7).take(6).chain(io.lines().take(1)).collect::<Vec<_>>().join(" ")
    };
    members_of(group).into_iter().map(work).collect()
}

/// Returns once the group of this process has long done nothing.
pub async fn until_stalled(leader: u32) -> MachineError {
    let (mut last, mut idle_looks) = (Vec::new(), 0);
    while idle_looks < IDLE_LOOKS {
        sleep(LOOK_EVERY).await;
        let work = off_thread(move || work_of(leader)).await;
        // A process may be hidden while it can make taps.
        idle_looks = if work == last && !work.is_empty() { idle_looks + 1 } else { 0 };
        last = work;
    }
    let time = (LOOK_EVERY * IDLE_LOOKS).as_secs();
    MachineError::Failed(format!("it has made no progress for {time} s; a disk may hang"))
}
