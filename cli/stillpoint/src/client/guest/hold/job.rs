//! The command that runs under a hold, with all that it starts.

use std::io;
use std::os::unix::process::ExitStatusExt;
use std::process::{Command, ExitStatus};
use std::time::Duration;

use rustix::process::{Pid, Signal, WaitOptions, getpid, kill_process, set_child_subreaper, wait};
use stillpoint_os::{descendants, interrupted_again};
use tokio::signal::unix::{self, SignalKind};
use tokio::time::{sleep, timeout};

const LOOK_EVERY: Duration = Duration::from_millis(20);
/// Only processes that may not be stopped can go on making new ones.
const MOST_PASSES: usize = 100;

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
                _ = &mut impatience => return self.signal(Signal::KILL),
            }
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
            stopped.iter().for_each(|pid| _ = kill_process(*pid, signal));
        }
        Ok(())
    }

    fn processes(&self) -> io::Result<Vec<Pid>> {
        let mut all = descendants(getpid())?;
        all.retain(|pid| !self.bystanders.contains(pid));
        Ok(all)
    }
}
