//! The operator's command, which patches one host.

use std::cell::OnceCell;
use std::ffi::OsString;
use std::fs::File;
use std::io;
use std::os::fd::{AsFd, OwnedFd};
use std::os::unix::fs::FileTypeExt;
use std::path::PathBuf;
use std::process::Stdio;

use rustix::process::Pid;
use stillpoint_api::Problem;
use tokio::process::{Child, Command};
use tokio::time::Instant;

use super::timer::{Patch, Timer};
use crate::terminal;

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
    pub async fn run(&self, rollout: &str, host: &str, ends: Instant) -> Result<(), String> {
        let patch = Patch { rollout, host };
        let unstarted = |cause| format!("its command did not start: {cause}");
        let timer = Timer::start(patch, ends).map_err(unstarted)?;
        let mut child = match self.start(patch) {
            Ok(child) => Overrun(child, patch),
            Err(cause) => {
                timer.cancel();
                return Err(unstarted(cause));
            }
        };
        timer.watch(child.pid());
        let status =
            child.0.wait().await.map_err(|cause| format!("its command was lost: {cause}"))?;
        status.success().then_some(()).ok_or_else(|| format!("its command ended with {status}"))
    }

    fn start(&self, patch: Patch) -> io::Result<Child> {
        let output = match self.output.get() {
            Some(output) => output,
            None => lasting_stderr().map(|output| self.output.get_or_init(|| output))?,
        };
        let mut command = Command::new(&self.path);
        command.args(&self.arguments).stdin(Stdio::null());
        command.stdout(output.try_clone()?).stderr(output.try_clone()?);
        stillpoint_os::mark_with(command.as_std_mut(), &patch.variables());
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

/// Ends the command when it is dropped, unless that has ended.
struct Overrun<'a>(Child, Patch<'a>);

impl Overrun<'_> {
    fn pid(&self) -> Option<Pid> {
        Pid::from_raw(self.0.id()? as i32)
    }
}

impl Drop for Overrun<'_> {
    fn drop(&mut self) {
        if let Some(Err(cause)) = self.pid().map(|command| self.1.end(Some(command))) {
            terminal::note(format!("cannot find what the command has started: {cause}"));
        }
    }
}
