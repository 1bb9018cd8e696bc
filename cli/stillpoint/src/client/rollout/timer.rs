//! A process beside each patch that keeps its timeout, since the runner may be killed or frozen.

use std::io::{self, PipeWriter, Write};
use std::process::Stdio;
use std::time::Duration;

use clap::Args;
use rustix::event::{PollFd, PollFlags, poll};
use rustix::io::retry_on_intr;
use rustix::process::{Pid, PidfdFlags, Signal, kill_process, kill_process_group, pidfd_open};
use stillpoint_os::{kill_all_with, kill_descendants};
use tokio::process::{Child, Command};
use tokio::time::Instant;

#[derive(Clone, Copy)]
pub struct Patch<'a> {
    pub rollout: &'a str,
    pub host: &'a str,
    /// The end of a check must not take the patch along that another runner has begun.
    pub is_check: bool,
}

impl<'a> Patch<'a> {
    pub fn variables(self) -> Vec<(&'a str, &'a str)> {
        let both = [("STILLPOINT_HOST", self.host), ("STILLPOINT_ROLLOUT", self.rollout)];
        both.into_iter().chain(self.is_check.then_some(("STILLPOINT_CHECK", "1"))).collect()
    }

    /// Kills its command, with all that this has started: it must not reboot the host later.
    pub fn end(self, command: Option<Pid>) -> io::Result<()> {
        let Some(command) = command else { return kill_all_with(&self.variables()) };
        // It goes last, or its children would leave its tree.
        _ = kill_process_group(command, Signal::STOP);
        let found = kill_descendants(command).and(kill_all_with(&self.variables()));
        _ = (kill_process_group(command, Signal::KILL), kill_process(command, Signal::KILL));
        found
    }
}

/// This program again. An upgrade may have replaced its file. The `name` keeps it from being killed
/// together with its runner, by a pattern.
pub fn helper(name: &str, verb: &str) -> Command {
    let mut command = Command::new("/proc/self/exe");
    command.arg0(name).process_group(0).arg(verb);
    command
}

/// It starts before the command, so that no command is ever without one.
pub struct Timer(Child, PipeWriter);

impl Timer {
    pub fn start(patch: Patch, ends: Instant) -> io::Result<Self> {
        let (reader, writer) = io::pipe()?;
        let left_ms = ends.saturating_duration_since(Instant::now()).as_millis() + 1;
        let mut command = helper("patch-timer", "time-patch");
        command.args(patch.is_check.then_some("--check"));
        command.args(["--", patch.rollout, patch.host, &left_ms.to_string()]);
        Ok(Self(command.stdin(reader).stdout(Stdio::null()).stderr(Stdio::null()).spawn()?, writer))
    }

    /// It then ends when that process does.
    pub fn watch(mut self, command: Option<Pid>) {
        // If it has died, the runner still keeps the timeout.
        _ = self.1.write_all(Pid::as_raw(command).to_string().as_bytes());
    }

    pub fn cancel(mut self) {
        _ = self.0.start_kill();
    }
}

/// The timer's own side. Its stdin names the command's process, unless the runner died first.
#[derive(Args)]
pub struct TimePatch {
    rollout: String,
    host: String,
    left_ms: u64,
    #[arg(long)]
    check: bool,
}

impl TimePatch {
    pub fn run(self) -> io::Result<()> {
        let ends = Instant::now() + Duration::from_millis(self.left_ms);
        let command = io::read_to_string(io::stdin())?.parse().ok().and_then(Pid::from_raw);
        let process = command.map(|pid| pidfd_open(pid, PidfdFlags::empty())).transpose()?;
        let mut exits = Vec::from_iter(process.iter().map(|it| PollFd::new(it, PollFlags::IN)));
        let has_ended = retry_on_intr(|| {
            let left = ends.saturating_duration_since(Instant::now());
            poll(&mut exits, left.try_into().ok().as_ref())
        })? > 0;
        if has_ended {
            Ok(())
        } else {
            Patch { rollout: &self.rollout, host: &self.host, is_check: self.check }.end(command)
        }
    }
}
