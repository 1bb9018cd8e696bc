//! Reaches all that a command has started, whatever groups and sessions it has made.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::os::unix::process::CommandExt;
use std::process::Command;

use rustix::process::{Pid, Signal, getpid, kill_process, set_child_subreaper};

/// Has the command adopt its descendants' orphans, so that none leaves its tree while it lives.
#[allow(unsafe_code)]
pub fn keep_descendants(command: &mut Command) {
    // SAFETY: it makes only system calls, and does not allocate.
    unsafe { command.pre_exec(|| Ok(set_child_subreaper(Some(getpid()))?)) };
}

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

/// Kills all below `root`, which must adopt orphans and start nothing meanwhile.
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
