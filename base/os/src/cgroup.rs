//! What the machine and a process's cgroups leave for it, in both versions of cgroups.

use std::io;
use std::path::{Path, PathBuf};

use procfs::{Current, Meminfo};

use crate::read_if_present;

const ROOT: &str = "/sys/fs/cgroup";

/// The folders of some cgroups and of their ancestors. Each may set a limit.
pub struct Cgroups(Vec<PathBuf>);

impl Cgroups {
    pub fn own() -> io::Result<Self> {
        Self::of(std::process::id())
    }

    pub fn of(pid: u32) -> io::Result<Self> {
        let groups =
            read_if_present(Path::new(&format!("/proc/{pid}/cgroup")))?.unwrap_or_default();
        let folders = groups.lines().filter_map(|line| {
            let (controllers, path) = line.split_once(':')?.1.split_once(':')?;
            // Version 2 names no controller. Version 1 has a tree for each, and most limit neither.
            let matters = controllers.split(',').any(|it| matches!(it, "" | "memory" | "pids"));
            matters.then(|| Path::new(ROOT).join(controllers).join(path.trim_start_matches('/')))
        });
        Ok(Self(folders.flat_map(|folder| Self::at(&folder).0).collect()))
    }

    pub fn at(folder: &Path) -> Self {
        let above = folder.ancestors().skip(1).take_while(|above| above.starts_with(ROOT));
        Self([folder].into_iter().chain(above).map(Path::to_owned).collect())
    }

    /// The machine's memory, or less if a cgroup says so.
    pub fn memory_limit(&self) -> io::Result<u64> {
        let total = Meminfo::current().map_err(io::Error::other)?.mem_total;
        self.0.iter().try_fold(total, |least, group| {
            Ok(memory_limit(group)?.map_or(least, |(limit, _)| limit.min(least)))
        })
    }

    /// How much more memory could be touched without swapping or killing, and what limits that.
    pub fn memory_left(&self) -> io::Result<(u64, &'static str)> {
        let machine = Meminfo::current().map_err(io::Error::other)?;
        let mut least = (machine.mem_available.unwrap_or(machine.mem_free), "the machine");
        for group in &self.0 {
            let limit = memory_limit(group)?.filter(|(limit, _)| *limit < machine.mem_total);
            if let Some((limit, files)) = limit {
                let used = number(&group.join(files.used))?.unwrap_or(0);
                let used = used.saturating_sub(file_cache(group, files.stat_prefix)?);
                least = least.min((limit.saturating_sub(used), "the cgroup's memory limit"));
            }
        }
        Ok(least)
    }

    /// None if no cgroup limits them.
    pub fn threads_left(&self) -> io::Result<Option<u64>> {
        let mut left = Vec::new();
        for group in &self.0 {
            if let Some(limit) = number(&group.join("pids.max"))? {
                left.push(limit.saturating_sub(number(&group.join("pids.current"))?.unwrap_or(0)));
            }
        }
        Ok(left.into_iter().min())
    }
}

struct MemoryFiles {
    limit: &'static str,
    used: &'static str,
    stat_prefix: &'static str,
}

/// Past `memory.high` nothing is killed, but without swap every process there all but stops.
const MEMORY_FILES: [MemoryFiles; 3] = [
    MemoryFiles { limit: "memory.max", used: "memory.current", stat_prefix: "" },
    MemoryFiles { limit: "memory.high", used: "memory.current", stat_prefix: "" },
    MemoryFiles {
        limit: "memory.limit_in_bytes",
        used: "memory.usage_in_bytes",
        stat_prefix: "total_",
    },
];

fn memory_limit(group: &Path) -> io::Result<Option<(u64, &'static MemoryFiles)>> {
    let mut limits = Vec::new();
    for files in &MEMORY_FILES {
        limits.extend(number(&group.join(files.limit))?.map(|limit| (limit, files)));
    }
    Ok(limits.into_iter().min_by_key(|(limit, _)| *limit))
}

/// A cgroup is charged for cached files, but gives them up under pressure.
fn file_cache(group: &Path, prefix: &str) -> io::Result<u64> {
    let counters = read_if_present(&group.join("memory.stat"))?.unwrap_or_default();
    Ok(counters
        .lines()
        .filter_map(|line| line.strip_prefix(prefix)?.split_once(' '))
        .filter(|(name, _)| matches!(*name, "active_file" | "inactive_file"))
        .filter_map(|(_, bytes)| bytes.parse::<u64>().ok())
        .sum())
}

/// None for `max`, and for a file that this cgroup does not have.
fn number(file: &Path) -> io::Result<Option<u64>> {
    Ok(read_if_present(file)?.and_then(|text| text.trim().parse().ok()))
}

#[cfg(test)]
mod tests {
    use std::fs;

    use super::*;

    fn limits_of(files: &[(&str, &str)]) -> (u64, u64, Option<u64>) {
        let folder = tempfile::tempdir().unwrap();
        for (name, text) in files {
            fs::write(folder.path().join(name), text).unwrap();
        }
        let group = Cgroups::at(folder.path());
        (
            group.memory_limit().unwrap(),
            group.memory_left().unwrap().0,
            group.threads_left().unwrap(),
        )
    }

    #[test]
    fn a_cgroup_leaves_its_limit_less_what_cannot_be_reclaimed() {
        let second_version = limits_of(&[
            ("memory.max", "1000\n"),
            ("memory.high", "max\n"),
            ("memory.current", "900\n"),
            ("memory.stat", "anon 400\nactive_file 200\ninactive_file 300\n"),
            ("pids.max", "50\n"),
            ("pids.current", "20\n"),
        ]);
        assert_eq!(second_version, (1000, 600, Some(30)));

        let first_version = limits_of(&[
            ("memory.limit_in_bytes", "1000\n"),
            ("memory.usage_in_bytes", "900\n"),
            ("memory.stat", "active_file 1\ntotal_active_file 200\n"),
            ("pids.max", "max\n"),
            ("pids.current", "20\n"),
        ]);
        assert_eq!(first_version, (1000, 300, None));

        let soft = [("memory.max", "1000"), ("memory.high", "700"), ("memory.current", "200")];
        assert_eq!(limits_of(&soft), (700, 500, None));
    }
}
