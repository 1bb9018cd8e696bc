//! Finds, signals and waits for processes that need not be this one's children.

use std::ops::Range;
use std::path::Path;
use std::time::{Duration, Instant};

use anyhow::{Result, bail};
use procfs::process::{Stat, Task};
use rustix::process::{Pid, Signal, WaitOptions, getpid, kill_process, set_child_subreaper, wait};
use rustix::thread::{CpuSet, sched_getaffinity, sched_setaffinity};
use tokio::signal::unix::{SignalKind, signal};

/// Ending a process frees its memory, which takes a while for a large guest on a busy machine.
const PATIENCE: Duration = Duration::from_secs(60);

/// One process. Its start time tells it from a later one with the same pid.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Process {
    pid: i32,
    started: u64,
}

impl Process {
    pub fn find(pid: u32) -> Option<Self> {
        let pid = pid.try_into().ok()?;
        Some(Self { pid, started: stat_of(pid)?.starttime })
    }

    pub fn pid(self) -> u32 {
        self.pid as u32
    }

    /// Whether it has let go of everything. Its parent may not have collected it yet.
    pub fn is_gone(self) -> bool {
        self.stat().is_none_or(|stat| matches!(stat.state, 'Z' | 'X') && stat.num_threads <= 1)
    }

    pub fn cpu_time(self) -> Duration {
        let ticks = self.stat().map_or(0, |stat| stat.utime + stat.stime);
        Duration::from_secs(ticks) / procfs::ticks_per_second() as u32
    }

    /// The most that it has had resident. `None` once it is gone.
    pub fn peak_mib(self) -> Option<u64> {
        Some(procfs::process::Process::new(self.pid).ok()?.status().ok()?.vmhwm? >> 10)
    }

    pub fn open_files(self) -> Option<usize> {
        procfs::process::Process::new(self.pid).ok()?.fd_count().ok()
    }

    pub fn children(self) -> Vec<Self> {
        self.threads()
            .flat_map(|it| it.children().unwrap_or_default())
            .filter_map(Self::find)
            .collect()
    }

    /// Blocks until all are gone.
    pub fn kill_all(processes: &[Self]) -> Result<()> {
        processes.iter().for_each(|process| process.signal(Signal::KILL));
        wait_until(processes, Self::is_gone, "end")
    }

    /// Blocks until every thread has stopped.
    pub fn freeze_all(processes: &[Self]) -> Result<()> {
        processes.iter().for_each(|process| process.signal(Signal::STOP));
        wait_until(processes, Self::is_frozen, "stop")
    }

    /// Moves every thread onto the last so many of this thread's cores.
    pub fn confine_all(processes: &[Self], cores: usize) -> Result<()> {
        Self::move_all(processes, &own_cores(0..cores)?);
        Ok(())
    }

    /// Moves every thread onto one of this thread's cores, counted from the last.
    pub fn pin_all(processes: &[Self], core: usize) -> Result<()> {
        Self::move_all(processes, &own_cores(core..core + 1)?);
        Ok(())
    }

    /// Joins those that [`pin_all`](Self::pin_all) has put on that core.
    pub fn pin_this_thread(core: usize) -> Result<()> {
        Ok(sched_setaffinity(None, &own_cores(core..core + 1)?)?)
    }

    fn move_all(processes: &[Self], cores: &CpuSet) {
        for thread in processes.iter().flat_map(|process| process.threads()) {
            // It fails only for a thread that has just ended.
            let _ = sched_setaffinity(Pid::from_raw(thread.tid), cores);
        }
    }

    pub fn thaw(self) {
        self.signal(Signal::CONT);
    }

    pub fn signal(self, signal: Signal) {
        if let (Some(_), Some(pid)) = (self.stat(), Pid::from_raw(self.pid)) {
            // It fails only for a process that has just ended.
            let _ = kill_process(pid, signal);
        }
    }

    fn is_frozen(self) -> bool {
        let mut stats = self.threads().filter_map(|thread| thread.stat().ok());
        stats.all(|stat| matches!(stat.state, 'T' | 't' | 'Z' | 'X')) || self.is_gone()
    }

    fn threads(self) -> impl Iterator<Item = Task> {
        let threads = procfs::process::Process::new(self.pid).and_then(|process| process.tasks());
        threads.into_iter().flatten().flatten()
    }

    fn stat(self) -> Option<Stat> {
        stat_of(self.pid).filter(|stat| stat.starttime == self.started)
    }
}

/// Some of this thread's cores, counted from the last, and round again if it has too few.
fn own_cores(places: Range<usize>) -> Result<CpuSet> {
    let (allowed, mut kept) = (sched_getaffinity(None)?, CpuSet::new());
    let own = (0..CpuSet::MAX_CPU).rev().filter(|core| allowed.is_set(*core));
    own.cycle().take(places.end).skip(places.start).for_each(|core| kept.set(core));
    Ok(kept)
}

fn stat_of(pid: i32) -> Option<Stat> {
    procfs::process::Process::new(pid).and_then(|process| process.stat()).ok()
}

fn wait_until(processes: &[Process], done: fn(Process) -> bool, verb: &str) -> Result<()> {
    let deadline = Instant::now() + PATIENCE;
    for &process in processes {
        while !done(process) {
            if Instant::now() > deadline {
                bail!("process {} did not {verb} within {PATIENCE:?}", process.pid);
            }
            std::thread::sleep(Duration::from_millis(1));
        }
    }
    Ok(())
}

/// Every daemon whose `--data-dir` is in `data`, whoever started it.
pub fn daemons_with_data_in(data: &Path) -> Vec<Process> {
    let is_daemon = |argv: Vec<String>| {
        argv.windows(2).any(|pair| pair[0] == "--data-dir" && Path::new(&pair[1]).starts_with(data))
    };
    procfs::process::all_processes()
        .into_iter()
        .flatten()
        .flatten()
        .filter(|process| process.cmdline().is_ok_and(is_daemon))
        .filter_map(|process| Process::find(process.pid as u32))
        .collect()
}

/// The guest processes of one host, or of the whole cluster.
pub fn guests(cluster_id: &str, host: Option<&str>) -> Vec<Process> {
    let pids = stillpoint_supervisor::find_guests(cluster_id, host);
    pids.into_iter().filter_map(Process::find).collect()
}

/// Guests whose daemon has died. In a container, the first process may never collect them, and
/// their pids would stay.
pub struct Orphans(tokio::signal::unix::Signal);

impl Orphans {
    /// From now on this process cannot learn how its own children ended.
    pub fn adopt() -> Result<Self> {
        set_child_subreaper(Some(getpid()))?;
        Ok(Self(signal(SignalKind::child())?))
    }

    pub async fn keep_collecting(&mut self) {
        while self.0.recv().await.is_some() {
            self.collect();
        }
    }

    pub fn collect(&self) {
        while let Ok(Some(_)) = wait(WaitOptions::NOHANG) {}
    }
}
