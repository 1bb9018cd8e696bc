//! An operator's command, which patches or checks one host.

use std::ffi::OsString;
use std::io::{self, PipeWriter};
use std::path::PathBuf;
use std::process::Stdio;

use rustix::process::Pid;
use stillpoint_api::{Problem, Rollout};
use tokio::process::{Child, Command};
use tokio::time::Instant;

use super::relay::Relay;
use super::timer::{Patch, Timer};
use crate::terminal;

/// As the API has it.
const MAX_REASON_BYTES: usize = 200;

pub struct Program {
    path: PathBuf,
    arguments: Vec<OsString>,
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
        Ok(Some(Self { path, arguments: words }))
    }

    /// Dropping this ends the command. Its relay is given to `keep` first, so that it outlasts that.
    pub async fn run(
        &self,
        patch: Patch<'_>,
        ends: Instant,
        keep: impl FnOnce(Relay),
    ) -> Result<(), String> {
        let unstarted = |cause| format!("its command did not start: {cause}");
        let (relay, output) = Relay::start().map_err(unstarted)?;
        keep(relay);
        let timer = Timer::start(patch, ends).map_err(unstarted)?;
        let mut child = match self.start(patch, output) {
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

    /// A refusal gives the last line that the command has written.
    pub async fn check(&self, rollout: &str, host: &str, ends: Instant) -> Result<(), String> {
        let (check, mut kept) = (Patch { rollout, host, is_check: true }, None);
        let Err(ending) = self.run(check, ends, |relay| kept = Some(relay)).await else {
            return Ok(());
        };
        let output = match kept {
            Some(relay) => relay.finish().await.unwrap_or_default(),
            None => String::new(),
        };
        let why = output.lines().map(str::trim).rfind(|line| !line.is_empty()).unwrap_or(&ending);
        Err(why[..why.floor_char_boundary(MAX_REASON_BYTES)].into())
    }

    fn start(&self, patch: Patch, output: PipeWriter) -> io::Result<Child> {
        let mut command = Command::new(&self.path);
        command.args(&self.arguments).stdin(Stdio::null());
        command.stdout(output.try_clone()?).stderr(output);
        stillpoint_os::mark_with(command.as_std_mut(), &patch.variables());
        // In a group of its own, so that Ctrl-C does not leave a host half patched.
        command.process_group(0).spawn()
    }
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

/// What a runner runs. Without a patch it only watches.
#[derive(Default)]
pub struct Programs {
    pub patch: Option<Program>,
    pub check: Option<Program>,
}

impl Programs {
    pub fn find(command: Vec<OsString>, before: Option<OsString>) -> Result<Self, Problem> {
        Ok(Self { patch: Program::find(command)?, check: Program::find(Vec::from_iter(before))? })
    }

    /// A check that is left out, or that nobody would ask for, must not go unnoticed.
    pub fn suit(&self, rollout: &Rollout) -> Result<(), Problem> {
        let refusal = match (rollout.checks, &self.check) {
            (true, None) if self.patch.is_some() => {
                "this rollout checks each host first, so give --before PROGRAM".into()
            }
            (false, Some(_)) => format!(
                "this rollout checks no host; to change that: stillpoint rollout resume {} --before PROGRAM",
                rollout.id
            ),
            _ => return Ok(()),
        };
        Err(Problem::invalid(refusal))
    }
}
