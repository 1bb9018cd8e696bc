//! Runs an agent or a tool that talks to a switch. What it prints may hold a credential, and so goes
//! nowhere: a failure is told in words of our own.

use std::path::{Path, PathBuf};
use std::process::Stdio;
use std::time::{Duration, Instant};

use rustix::process::{Pid, Signal, kill_process_group};
use stillpoint_api::Span;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWriteExt};
use tokio::process::{Child, Command};

use super::file::find_program;

/// Agents are in `sbin`, which a service's own path may lack.
pub const PATH: &str = "/usr/local/sbin:/usr/local/bin:/usr/sbin:/usr/bin:/sbin:/bin";
const MAX_OUTPUT_BYTES: u64 = 1 << 20;

/// What programs print, in lower case, and what that means.
const CAUSES: [(&str, &str); 14] = [
    ("error: 401", "the user or password is wrong"),
    ("error: 403", "the user may not do that"),
    ("error: 404", "the BMC has no such system"),
    ("rakp", "the user or password is wrong"),
    ("unable to establish", "the BMC does not answer, or the user or password is wrong"),
    ("unable to connect/login", "the switch does not answer, or the user or password is wrong"),
    ("certificate", "the BMC's certificate is not trusted"),
    ("could not resolve", "the switch's name has no address"),
    ("connection refused", "the switch refuses connections"),
    ("failed to connect", "the switch cannot be reached"),
    ("timed out", "the switch did not answer or act in time"),
    ("unable to obtain correct plug status", "the switch gave no status"),
    ("you have to", "an option is missing"),
    ("no such file", "a program is not installed"),
];

pub struct Call {
    program: PathBuf,
    /// Anybody on the machine can read these.
    pub arguments: Vec<String>,
    pub environment: Vec<(&'static str, String)>,
    pub input: String,
}

pub struct Ended {
    name: String,
    pub code: i32,
    pub output: String,
    complaints: String,
}

/// Ends the program and its children, unless it has ended by itself.
struct Group(Child);

impl Drop for Group {
    fn drop(&mut self) {
        if let Some(pid) = self.0.id().and_then(|id| Pid::from_raw(id as i32)) {
            let _ = kill_process_group(pid, Signal::KILL);
        }
    }
}

async fn read(pipe: Option<impl AsyncRead + Unpin>) -> String {
    let mut bytes = Vec::new();
    if let Some(pipe) = pipe {
        let _ = pipe.take(MAX_OUTPUT_BYTES).read_to_end(&mut bytes).await;
    }
    String::from_utf8_lossy(&bytes).into()
}

impl Call {
    pub fn new(program: impl AsRef<Path>) -> Self {
        let (arguments, environment, input) = Default::default();
        Self { program: program.as_ref().into(), arguments, environment, input }
    }

    /// The `limit` is that of the whole piece of work, which `began` earlier.
    pub async fn run_since(self, began: Instant, limit: Duration) -> Result<Ended, String> {
        // `timeout` takes zero for no limit.
        let left = limit.saturating_sub(began.elapsed()).max(Duration::from_millis(1));
        let name = self.program.file_name().unwrap_or_default().to_string_lossy().into_owned();
        // `timeout` ends the whole group even if this controller is dead or frozen by then.
        // Given a bare name, the standard library would fork, which stalls a large controller.
        let mut command = Command::new(find_program("timeout")?);
        command.args(["--signal=KILL", &left.as_secs_f64().to_string()]);
        command.arg(&self.program).args(self.arguments).process_group(0);
        command.env_clear().env("PATH", PATH).envs(self.environment);
        command.stdin(Stdio::piped()).stdout(Stdio::piped()).stderr(Stdio::piped());
        let mut group = Group(command.spawn().map_err(|it| format!("cannot run {name}: {it}"))?);
        let Group(child) = &mut group;
        let (input, output, complaints) =
            (child.stdin.take(), child.stdout.take(), child.stderr.take());
        let write = async {
            if let Some(mut pipe) = input {
                // A program that does not read it says so by its exit code.
                let _ = pipe.write_all(self.input.as_bytes()).await;
            }
        };
        let ended = async {
            let ((), output, complaints) = tokio::join!(write, read(output), read(complaints));
            (child.wait().await.ok().and_then(|status| status.code()), output, complaints)
        };
        match tokio::time::timeout(left, ended).await {
            Ok((Some(code), output, complaints)) => Ok(Ended { name, code, output, complaints }),
            _ => Err(format!("{name} got no answer within {}, or was killed", Span(limit))),
        }
    }
}

impl Ended {
    /// It has said so, or nothing at all.
    pub fn says_off(&self) -> bool {
        self.output.to_lowercase().contains("status: off")
            || self.output.trim().is_empty() && self.complaints.trim().is_empty()
    }

    pub fn failure(&self, action: &str) -> String {
        let said = format!("{}{}", self.complaints, self.output).to_lowercase();
        let cause = CAUSES.iter().find(|(sign, _)| said.contains(sign)).map(|(_, cause)| *cause);
        let cause = cause.unwrap_or("run it by hand to see why");
        format!("{} failed at \"{action}\" with exit code {}: {cause}", self.name, self.code)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn shell(script: &str) -> Call {
        let arguments = vec!["-c".into(), script.into()];
        Call { arguments, input: "password=hunter2\n".into(), ..Call::new("sh") }
    }

    #[tokio::test]
    async fn a_failure_repeats_nothing_that_the_program_printed() {
        let script = "cat >&2; echo Connection refused >&2; exit 2";
        let ended = shell(script).run_since(Instant::now(), Duration::from_secs(60)).await.unwrap();
        assert!(!ended.says_off());
        assert_eq!(
            ended.failure("status"),
            "sh failed at \"status\" with exit code 2: the switch refuses connections"
        );
    }

    #[tokio::test]
    #[allow(unsafe_code)]
    async fn running_a_program_does_not_fork_the_controller() {
        thread_local!(static HAS_FORKED: std::cell::Cell<bool> = false.into());
        extern "C" fn note() {
            HAS_FORKED.set(true);
        }
        // SAFETY: The handler only sets a flag of the forking thread, before the fork.
        assert_eq!(unsafe { libc::pthread_atfork(Some(note), None, None) }, 0);
        shell("true").run_since(Instant::now(), Duration::from_secs(60)).await.unwrap();
        assert!(!HAS_FORKED.get());
    }

    #[tokio::test]
    async fn a_program_that_hangs_is_a_failure() {
        let hung =
            shell("sleep 1000 & wait").run_since(Instant::now(), Duration::from_millis(100)).await;
        assert!(hung.is_err_and(|cause| cause.contains("no answer within")));
    }
}
