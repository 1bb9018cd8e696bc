//! The operator's command, which patches one host.

use std::cell::OnceCell;
use std::ffi::OsString;
use std::fs::File;
use std::io;
use std::os::fd::{AsFd, OwnedFd};
use std::os::unix::fs::FileTypeExt;
use std::path::PathBuf;
use std::process::Stdio;

use rustix::process::{Pid, Signal, kill_process, kill_process_group};
use stillpoint_api::Problem;
use stillpoint_os::{kill_all_with, kill_descendants};
use tokio::process::{Child, Command};

use crate::terminal;

type Variables<'a> = [(&'a str, &'a str); 2];

pub struct Program {
    path: PathBuf,
    arguments: Vec<OsString>,
    output: OnceCell<OwnedFd>,
}

impl Program {
    /// Before any host is emptied for it, so that a misspelt command fails none.
    pub fn find(mut words: Vec<OsString>) -> Result<Option<Self>, Problem> {
        if words.is_empty() {
            return Ok(None);
        }
        let name = words.remove(0);
        let path = which::which(&name).map_err(|_| {
            Problem::invalid(format!("{} is not a program that can be run", name.display()))
        })?;
        Ok(Some(Self { path, arguments: words, output: OnceCell::new() }))
    }

    /// Dropping this ends the command.
    pub async fn run(&self, rollout: &str, host: &str) -> Result<(), String> {
        let variables = [("STILLPOINT_HOST", host), ("STILLPOINT_ROLLOUT", rollout)];
        let child = self.start(variables);
        let mut child = Overrun(
            child.map_err(|cause| format!("its command did not start: {cause}"))?,
            variables,
        );
        let status =
            child.0.wait().await.map_err(|cause| format!("its command was lost: {cause}"))?;
        status.success().then_some(()).ok_or_else(|| format!("its command ended with {status}"))
    }

    fn start(&self, variables: Variables) -> io::Result<Child> {
        let output = match self.output.get() {
            Some(output) => output,
            None => lasting_stderr().map(|output| self.output.get_or_init(|| output))?,
        };
        let mut command = Command::new(&self.path);
        command.args(&self.arguments).stdin(Stdio::null());
        command.stdout(output.try_clone()?).stderr(output.try_clone()?);
        command.envs(variables);
        // In a group of its own, so that Ctrl-C does not leave a host half patched.
        command.process_group(0).spawn()
    }
}

/// Ctrl-C also ends the reader of a pipe, such as `tee`, and a command's next write would end it.
/// The relay then discards what it gets. It is a process, since commands outlive their runner.
fn lasting_stderr() -> io::Result<OwnedFd> {
    let stderr = File::from(io::stderr().as_fd().try_clone_to_owned()?);
    if !stderr.metadata()?.file_type().is_fifo() {
        return Ok(stderr.into());
    }
    let (reader, writer) = io::pipe()?;
    let mut relay = Command::new("/bin/sh");
    relay.args(["-c", "cat; exec cat >/dev/null"]).stdin(reader).stdout(stderr);
    relay.stderr(Stdio::null()).process_group(0).spawn()?;
    Ok(writer.into())
}

/// Ends a command that has overrun, with all that it started: it must not reboot the host later.
struct Overrun<'a>(Child, Variables<'a>);

impl Drop for Overrun<'_> {
    fn drop(&mut self) {
        let Some(command) = self.0.id().and_then(|id| Pid::from_raw(id as i32)) else { return };
        // It goes last, or its children would leave its tree.
        _ = kill_process_group(command, Signal::STOP);
        let found = kill_descendants(command).and(kill_all_with(&self.1));
        _ = (kill_process_group(command, Signal::KILL), kill_process(command, Signal::KILL));
        if let Err(cause) = found {
            terminal::note(format!("cannot find what the command has started: {cause}"));
        }
    }
}
