//! The command that runs under a hold, with all that it starts.

use std::io;
use std::os::unix::process::ExitStatusExt;
use std::process::{Command, ExitStatus};
use std::time::Duration;

use rustix::process::{Pid, Signal, WaitOptions, getpid, kill_process, set_child_subreaper, wait};
use stillpoint_os::{descendants, interrupted_again};
use tokio::signal::unix::{self, SignalKind};
use tokio::time::{Instant, sleep, timeout};

const LOOK_EVERY: Duration = Duration::from_millis(20);
/// Only processes that may not be stopped can go on making new ones.
const MOST_PASSES: usize = 100;
const INNER_JOBS_END_WITHIN: Duration = Duration::from_secs(3);

/// The path that it was started from, whether or not an upgrade has replaced that file since.
fn program_of(pid: Pid) -> Option<String> {
    let link = std::fs::read_link(format!("/proc/{pid}/exe")).ok()?;
    Some(link.to_string_lossy().trim_end_matches(" (deleted)").into())
}

fn has_a_hold(pid: Pid) -> bool {
    let line = std::fs::read(format!("/proc/{pid}/cmdline")).unwrap_or_default();
    program_of(pid) == program_of(getpid())
        && line.split(|byte| *byte == 0).any(|word| word == b"pause" || word == b"withdraw")
}

/// It stays in this process's group, so that it can use the terminal.
pub struct Job {
    command: u32,
    deaths: unix::Signal,
    /// Children of the shell that became this process, such as a reader of its output.
    bystanders: Vec<Pid>,
}

impl Job {
    /// From now on this process adopts orphans, and reaps all its children.
    pub fn start(command: &mut Command) -> io::Result<Self> {
        set_child_subreaper(Some(getpid()))?;
        let (deaths, bystanders) = (unix::signal(SignalKind::child())?, descendants(getpid())?);
        Ok(Self { command: command.spawn()?.id(), deaths, bystanders })
    }

    /// Waits for the command itself.
    pub async fn status(&mut self) -> io::Result<ExitStatus> {
        loop {
            match wait(WaitOptions::NOHANG)? {
                Some((pid, status)) if pid.as_raw_pid() as u32 == self.command => {
                    return Ok(ExitStatus::from_raw(status.as_raw()));
                }
                Some(_orphan) => {}
                None => _ = self.deaths.recv().await,
            }
        }
    }

    /// Asks every process to end, and returns when all have. They are killed after `grace`, or at
    /// another interruption.
    pub async fn end(&self, grace: Duration) -> io::Result<()> {
        let mut impatience = std::pin::pin!(timeout(grace, interrupted_again()));
        self.signal(Signal::TERM)?;
        while !self.processes()?.is_empty() {
            tokio::select! {
                () = sleep(LOOK_EVERY) => {}
                _ = &mut impatience => return self.kill().await,
            }
        }
        Ok(())
    }

    /// A job within this one is spared, since only it can end its hold.
    async fn kill(&self) -> io::Result<()> {
        self.signal(Signal::KILL)?;
        let deadline = Instant::now() + INNER_JOBS_END_WITHIN;
        while self.processes()?.into_iter().any(has_a_hold) && Instant::now() < deadline {
            sleep(LOOK_EVERY).await;
        }
        Ok(())
    }

    /// Stops them first, so that none starts another that is missed.
    fn signal(&self, signal: Signal) -> io::Result<()> {
        let mut stopped = Vec::new();
        for _ in 0..MOST_PASSES {
            let mut found = self.processes()?;
            found.retain(|pid| !stopped.contains(pid));
            if found.is_empty() {
                break;
            }
            found.iter().for_each(|pid| _ = kill_process(*pid, Signal::STOP));
            stopped.extend(found);
        }
        for signal in [signal, Signal::CONT] {
            let due = stopped.iter().filter(|pid| signal != Signal::KILL || !has_a_hold(**pid));
            due.for_each(|pid| _ = kill_process(*pid, signal));
        }
        Ok(())
    }

    fn processes(&self) -> io::Result<Vec<Pid>> {
        let mut all = descendants(getpid())?;
        all.retain(|pid| !self.bystanders.contains(pid));
        Ok(all)
    }
}
