//! Notes each real machine's process group in the runtime folder, for as long as it has a member.
//!
//! A hypervisor that its disk keeps from ending outlives its supervisor, and shows no command line.
//! So only this tells the next daemon whose it is.

use std::fs;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use super::process::{Process, Standing, members_of};
use crate::Badge;

const EXTENSION: &str = "group";

/// If the note cannot be written, the machine runs without.
pub fn note(folder: &Path, badge: &Badge, leader: &Arc<Process>) {
    if badge.shape.machine.is_none() {
        return;
    }
    let (path, pid) = (folder.join(format!("{:x}.{EXTENSION}", badge.socket)), leader.pid());
    if let Some(Standing { session, started, .. }) = Standing::of(pid).filter(|_| !path.exists()) {
        let _ =
            fs::write(&path, format!("{pid} {session} {started}\0{}", badge.to_args().join("\0")));
    }
    let leader = leader.clone();
    tokio::spawn(async move {
        leader.gone().await;
        leader.group_gone().await;
        fs::remove_file(path)
    });
}

/// The noted groups that have members, but not one of these leaders. It removes the notes of the rest.
pub fn leaderless(folder: &Path, leaders: &[Badge]) -> Vec<(Badge, Arc<Process>)> {
    let paths = fs::read_dir(folder).into_iter().flatten().flatten().map(|entry| entry.path());
    let find = |path: PathBuf| match read(&path) {
        Some((badge, _)) if leaders.contains(&badge) => None,
        Some((badge, [pid, session, started])) if lingers(pid as u32, session, started) => {
            Some((badge, Process::ended(pid as u32)))
        }
        _ => fs::remove_file(path).ok().and(None),
    };
    paths
        .filter(|path| path.extension().is_some_and(|it| it == EXTENSION))
        .filter_map(find)
        .collect()
}

fn read(path: &Path) -> Option<(Badge, [u64; 3])> {
    let text = fs::read_to_string(path).ok()?;
    let (numbers, args) = text.split_once('\0')?;
    let numbers = Vec::from_iter(numbers.split(' ').flat_map(str::parse::<u64>));
    Some((Badge::from_args(&Vec::from_iter(args.split('\0')))?, numbers.try_into().ok()?))
}

/// The group's number may have become another's since it ended.
fn lingers(pid: u32, session: u64, started: u64) -> bool {
    let is_member = |member| Standing::of(member).is_some_and(|it| it.session == session);
    Standing::of(pid).is_none_or(|it| it.started == started)
        && members_of(pid).into_iter().any(is_member)
}
