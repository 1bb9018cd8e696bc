//! Says before a lab starts whether this machine is large enough for it.

use std::fs;
use std::ops::{Add, Mul};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use procfs::{Current, LoadAverage, Meminfo};
use rustix::process::{Resource, getrlimit};

/// What some processes take from a machine.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Needs {
    pub memory_bytes: u64,
    /// Each takes a pid.
    pub threads: u64,
    /// The most that any one process has open, or a bound on that.
    pub open_files: u64,
}

impl Add for Needs {
    type Output = Self;

    fn add(self, other: Self) -> Self {
        Self {
            memory_bytes: self.memory_bytes.saturating_add(other.memory_bytes),
            threads: self.threads.saturating_add(other.threads),
            open_files: self.open_files.saturating_add(other.open_files),
        }
    }
}

impl Mul<u64> for Needs {
    type Output = Self;

    fn mul(self, count: u64) -> Self {
        Self {
            memory_bytes: self.memory_bytes.saturating_mul(count),
            threads: self.threads.saturating_mul(count),
            open_files: self.open_files.saturating_mul(count),
        }
    }
}

impl Needs {
    /// One copy of a guest that has touched `resident_bytes` of its memory.
    pub fn guest(vcpus: u16, resident_bytes: u64) -> Self {
        Self {
            memory_bytes: resident_bytes.saturating_add(2 << 20),
            threads: u64::from(vcpus) + 2,
            open_files: 0,
        }
    }

    /// Fails with everything that this machine lacks. Lifts the soft limit on open files first.
    pub fn check(self) -> Result<()> {
        let room = Room::measure().context("cannot read this machine's limits from /proc")?;
        let shortfalls = room.shortfalls(self);
        ensure!(shortfalls.is_empty(), "this machine is too small: {}", shortfalls.join("; "));
        Ok(())
    }
}

/// How much of something is left, and the limit that says so.
type Left = (u64, &'static str);

struct Room {
    memory_bytes: Left,
    threads: Left,
    open_files: Left,
}

impl Room {
    fn measure() -> Result<Self> {
        let memory = Meminfo::current()?;
        let threads = u64::from(LoadAverage::current()?.max);
        let below = |limit: u64| limit.saturating_sub(threads);
        let mut room = Self {
            memory_bytes: (memory.mem_available.unwrap_or(memory.mem_free), "free memory"),
            threads: (below(procfs::sys::kernel::pid_max()? as u64), "kernel.pid_max"),
            open_files: (stillpoint_os::allow_all_open_files(), "ulimit -n"),
        };
        if let Some(limit) = number(Path::new("/proc/sys/kernel/threads-max")) {
            room.threads = room.threads.min((below(limit), "kernel.threads-max"));
        }
        if let Some(limit) = getrlimit(Resource::Nproc).current {
            room.threads = room.threads.min((limit, "ulimit -u"));
        }
        for group in own_cgroups() {
            room.narrow_to_cgroup(&group);
        }
        Ok(room)
    }

    fn narrow_to_cgroup(&mut self, group: &Path) {
        let left = |limit: &str, used: &str, reclaimable: u64| {
            let used = number(&group.join(used))?.saturating_sub(reclaimable);
            Some(number(&group.join(limit))?.saturating_sub(used))
        };
        let memory = left("memory.max", "memory.current", file_cache(group, "")).or_else(|| {
            left("memory.limit_in_bytes", "memory.usage_in_bytes", file_cache(group, "total_"))
        });
        if let Some(left) = memory {
            self.memory_bytes = self.memory_bytes.min((left, "the cgroup's memory limit"));
        }
        if let Some(left) = left("pids.max", "pids.current", 0) {
            self.threads = self.threads.min((left, "the cgroup's pids.max"));
        }
    }

    fn shortfalls(&self, needs: Needs) -> Vec<String> {
        let mib = |bytes: u64| bytes.div_ceil(1 << 20);
        [
            ("MiB", mib(needs.memory_bytes), (mib(self.memory_bytes.0), self.memory_bytes.1)),
            ("threads", needs.threads, self.threads),
            ("open files", needs.open_files, self.open_files),
        ]
        .into_iter()
        .filter(|(_, needed, (left, _))| needed > left)
        .map(|(unit, needed, (left, limit))| {
            format!("the lab needs {needed} {unit}, and {limit} leaves {left}")
        })
        .collect()
    }
}

/// The folders of this process's cgroups and of their ancestors, in both versions of cgroups.
fn own_cgroups() -> Vec<PathBuf> {
    let groups = procfs::process::Process::myself().and_then(|me| me.cgroups());
    let mut folders = Vec::new();
    for group in groups.into_iter().flatten() {
        let root = Path::new("/sys/fs/cgroup").join(group.controllers.join(","));
        let own = Path::new(group.pathname.trim_start_matches('/'));
        folders.extend(own.ancestors().map(|ancestor| root.join(ancestor)));
    }
    folders
}

/// A cgroup is charged for cached files, but gives them up under pressure.
fn file_cache(group: &Path, prefix: &str) -> u64 {
    let counters = fs::read_to_string(group.join("memory.stat")).unwrap_or_default();
    counters
        .lines()
        .filter_map(|line| line.strip_prefix(prefix)?.split_once(' '))
        .filter(|(name, _)| matches!(*name, "active_file" | "inactive_file"))
        .filter_map(|(_, bytes)| bytes.parse::<u64>().ok())
        .sum()
}

fn number(file: &Path) -> Option<u64> {
    fs::read_to_string(file).ok()?.trim().parse().ok()
}

#[cfg(test)]
mod tests {
    use super::*;

    fn room_in_cgroup(files: &[(&str, &str)]) -> Room {
        let group = tempfile::tempdir().unwrap();
        for (name, text) in files {
            fs::write(group.path().join(name), text).unwrap();
        }
        let plenty = (1 << 40, "plenty");
        let mut room = Room { memory_bytes: plenty, threads: plenty, open_files: plenty };
        room.narrow_to_cgroup(group.path());
        room
    }

    #[test]
    fn a_cgroup_leaves_its_limit_less_what_cannot_be_reclaimed() {
        let second_version = room_in_cgroup(&[
            ("memory.max", "1000\n"),
            ("memory.current", "900\n"),
            ("memory.stat", "anon 400\nactive_file 200\ninactive_file 300\n"),
            ("pids.max", "50\n"),
            ("pids.current", "20\n"),
        ]);
        assert_eq!((second_version.memory_bytes.0, second_version.threads.0), (600, 30));

        let first_version = room_in_cgroup(&[
            ("memory.limit_in_bytes", "1000\n"),
            ("memory.usage_in_bytes", "900\n"),
            ("memory.stat", "active_file 1\ntotal_active_file 200\n"),
            ("pids.max", "max\n"),
            ("pids.current", "20\n"),
        ]);
        assert_eq!((first_version.memory_bytes.0, first_version.threads.1), (300, "plenty"));
    }

    #[test]
    fn every_shortfall_is_named() {
        let huge = Needs { memory_bytes: 1 << 60, threads: 1 << 40, open_files: 1 << 40 };
        let error = huge.check().unwrap_err().to_string();
        for word in ["too small", "MiB", "threads", "open files"] {
            assert!(error.contains(word), "{error}");
        }
        Needs::guest(2, 1 << 20).check().unwrap();
    }
}
