//! Reaches all that a command has started, whatever groups and sessions it has made.

use std::collections::{BTreeMap, BTreeSet};
use std::ffi::OsStr;
use std::io;

use rustix::process::{Pid, Signal, kill_process};

/// The living processes below `root`, parents first.
pub fn descendants(root: Pid) -> io::Result<Vec<Pid>> {
    let mut children = BTreeMap::<i32, Vec<_>>::new();
    // One that cannot be read has ended, or is another user's.
    let processes = procfs::process::all_processes().map_err(io::Error::other)?.flatten();
    for stat in processes.flat_map(|process| process.stat()) {
        // The first thread may end before the others.
        let is_alive = stat.state != 'Z' || stat.num_threads > 1;
        children.entry(stat.ppid).or_default().push((stat.pid, is_alive));
    }
    let (mut tree, mut next) = (vec![(root.as_raw_pid(), false)], 0);
    while let Some((pid, _)) = tree.get(next) {
        tree.extend(children.remove(pid).unwrap_or_default());
        next += 1;
    }
    Ok(tree
        .into_iter()
        .filter(|(_, is_alive)| *is_alive)
        .filter_map(|it| Pid::from_raw(it.0))
        .collect())
}

/// Kills all below `root`, which must start nothing meanwhile.
pub fn kill_descendants(root: Pid) -> io::Result<()> {
    /// Only processes that may not be killed can go on making new ones.
    const MOST_PASSES: usize = 100;
    let mut killed = BTreeSet::new();
    for _ in 0..MOST_PASSES {
        let mut found = descendants(root)?;
        found.retain(|pid| killed.insert(pid.as_raw_pid()));
        if found.is_empty() {
            break;
        }
        found.into_iter().for_each(|pid| _ = kill_process(pid, Signal::KILL));
    }
    Ok(())
}

/// Kills every process that has all of these variables, and all below each. An orphan has left its
/// command's tree, but still has its environment.
pub fn kill_all_with(variables: &[(&str, &str)]) -> io::Result<()> {
    const MOST_PASSES: usize = 100;
    let mut killed = BTreeSet::new();
    for _ in 0..MOST_PASSES {
        let processes = procfs::process::all_processes().map_err(io::Error::other)?.flatten();
        let marked = processes.filter(|process| {
            let Ok(found) = process.environ() else { return false };
            let has = |(name, value): &(&str, &str)| {
                found.get(OsStr::new(name)).is_some_and(|it| it == value)
            };
            variables.iter().all(has) && process.pid as u32 != std::process::id()
        });
        let found = Vec::from_iter(
            marked.filter(|it| killed.insert(it.pid)).filter_map(|it| Pid::from_raw(it.pid)),
        );
        if found.is_empty() {
            break;
        }
        found.iter().for_each(|pid| _ = kill_process(*pid, Signal::STOP));
        let below = found.iter().try_for_each(|pid| kill_descendants(*pid));
        found.iter().for_each(|pid| _ = kill_process(*pid, Signal::KILL));
        below?;
    }
    Ok(())
}
