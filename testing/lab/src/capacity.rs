//! Says before a lab starts whether this machine is large enough for it.

use std::fs;
use std::ops::{Add, Mul};
use std::path::Path;

use anyhow::{Context, Result, ensure};
use procfs::{Current, LoadAverage};
use rustix::process::{Resource, getrlimit};
use stillpoint_os::Cgroups;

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
        let cgroups = Cgroups::own()?;
        let threads = u64::from(LoadAverage::current()?.max);
        let below = |limit: u64| limit.saturating_sub(threads);
        let mut room = Self {
            memory_bytes: cgroups.memory_left()?,
            threads: (below(procfs::sys::kernel::pid_max()? as u64), "kernel.pid_max"),
            open_files: (stillpoint_os::allow_all_open_files(), "ulimit -n"),
        };
        if let Some(limit) = number(Path::new("/proc/sys/kernel/threads-max")) {
            room.threads = room.threads.min((below(limit), "kernel.threads-max"));
        }
        if let Some(limit) = getrlimit(Resource::Nproc).current {
            room.threads = room.threads.min((limit, "ulimit -u"));
        }
        if let Some(left) = cgroups.threads_left()? {
            room.threads = room.threads.min((left, "the cgroup's pids.max"));
        }
        Ok(room)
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

fn number(file: &Path) -> Option<u64> {
    fs::read_to_string(file).ok()?.trim().parse().ok()
}

#[cfg(test)]
mod tests {
    use super::*;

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
