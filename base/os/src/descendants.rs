//! Reaches all that a command has started, whatever groups and sessions it has made.

use std::collections::{BTreeMap, BTreeSet};
use std::ffi::OsStr;
use std::hash::{DefaultHasher, Hash, Hasher};
use std::io;
use std::os::unix::process::CommandExt;
use std::process::Command;
use std::time::Duration;

use procfs::net::{TcpState, UnixState};
use procfs::process::{FDTarget, LimitValue, Process};
use rustix::process::{Pid, Resource, Rlimit, Signal, getrlimit, kill_process, setrlimit};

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

/// Gives the command these variables, and a stamp that outlasts them: a limit on file locks of its
/// own. Linux does not enforce that limit, every child inherits it, and `/proc` shows it.
pub fn mark_with(command: &mut Command, variables: &[(&str, &str)]) {
    let limit = Rlimit { current: Some(stamp_of(variables)), ..getrlimit(Resource::Locks) };
    let stamp = move || {
        // Under a hard limit, only the variables are left.
        _ = setrlimit(Resource::Locks, limit);
        Ok(())
    };
    command.envs(variables.iter().copied());
    #[allow(unsafe_code)]
    // SAFETY: it makes one system call, and allocates nothing.
    unsafe {
        command.pre_exec(stamp)
    };
}

fn stamp_of(variables: &[(&str, &str)]) -> u64 {
    let mut hasher = DefaultHasher::new();
    variables.hash(&mut hasher);
    hasher.finish() >> 2 | 1 << 62
}

/// Whether it listens on a socket to which something is connected, or is connecting.
fn has_clients(process: &Process) -> procfs::ProcResult<bool> {
    let own = BTreeSet::from_iter(process.fd()?.flatten().filter_map(|it| match it.target {
        FDTarget::Socket(inode) => Some(inode),
        _ => None,
    }));
    // A connection has its listener's address, and no inode until it is accepted.
    let is_its = |inode| inode == 0 || own.contains(&inode);
    let unix = process.unix()?;
    let (listeners, others): (Vec<_>, Vec<_>) = unix
        .iter()
        .filter(|it| it.path.is_some())
        .partition(|it| it.state == UnixState::UNCONNECTED);
    let paths = BTreeSet::from_iter(
        listeners.iter().filter(|it| own.contains(&it.inode)).map(|it| &it.path),
    );
    let tcp = Vec::from_iter([process.tcp(), process.tcp6()].into_iter().flatten().flatten());
    let listeners = tcp.iter().filter(|it| it.state == TcpState::Listen && own.contains(&it.inode));
    let ports = BTreeSet::from_iter(listeners.map(|it| it.local_address.port()));
    let mut open = tcp.iter().filter(|it| it.state == TcpState::Established && is_its(it.inode));
    Ok(others.iter().any(|it| is_its(it.inode) && paths.contains(&it.path))
        || open.any(|it| ports.contains(&it.local_address.port())))
}

/// A server that has dropped the variables is left out while it has clients, with all below it.
/// Other commands may be using it, as they use ssh's shared connection. Says if one was left out.
fn marked_with(variables: &[(&str, &str)]) -> io::Result<(Vec<Pid>, bool)> {
    let stamp = stamp_of(variables);
    let (mut marked, mut stamped, mut spared) = (Vec::new(), Vec::new(), Vec::new());
    let mut has_spared = false;
    for process in procfs::process::all_processes().map_err(io::Error::other)?.flatten() {
        let Ok(found) = process.environ() else { continue };
        let pid = Pid::from_raw(process.pid).filter(|_| process.pid as u32 != std::process::id());
        let Some(pid) = pid else { continue };
        let has = |(name, value): &(&str, &str)| {
            found.get(OsStr::new(name)).is_some_and(|it| it == value)
        };
        let locks = || process.limits().map(|it| it.max_file_locks.soft_limit);
        if variables.iter().all(has) {
            marked.push(pid);
        } else if matches!(locks(), Ok(LimitValue::Value(it)) if it == stamp) {
            match has_clients(&process) {
                Ok(false) => stamped.push(pid),
                _ => {
                    has_spared = true;
                    spared.extend(descendants(pid)?);
                }
            }
        }
    }
    marked.extend(stamped.into_iter().filter(|pid| !spared.contains(pid)));
    Ok((marked, has_spared))
}

/// Kills the processes of a command that was [marked](mark_with), and all below each. An orphan has
/// left its command's tree, but still has its marks.
pub fn kill_all_with(variables: &[(&str, &str)]) -> io::Result<()> {
    const MOST_PASSES: usize = 100;
    /// For a server to notice that its clients, which were the command's own, are dead.
    const HANGING_UP: Duration = Duration::from_millis(200);
    let (mut killed, mut has_waited) = (BTreeSet::new(), false);
    for _ in 0..MOST_PASSES {
        let (mut found, has_spared) = marked_with(variables)?;
        found.retain(|pid| killed.insert(pid.as_raw_pid()));
        if found.is_empty() {
            if !has_spared || std::mem::replace(&mut has_waited, true) {
                break;
            }
            std::thread::sleep(HANGING_UP);
        }
        found.iter().for_each(|pid| _ = kill_process(*pid, Signal::STOP));
        let below = found.iter().try_for_each(|pid| kill_descendants(*pid));
        found.iter().for_each(|pid| _ = kill_process(*pid, Signal::KILL));
        below?;
    }
    Ok(())
}
