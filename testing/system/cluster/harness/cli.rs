//! Runs the binary as a user would.

use std::process::Stdio;

use serde_json::Value;
use tokio::process::{Child, Command};

use super::{Lab, PROGRAM, patiently};

#[derive(Debug)]
pub struct Ran {
    pub code: i32,
    pub stdout: String,
    pub stderr: String,
}

/// `line` is split at spaces.
pub fn stillpoint(line: &str) -> Command {
    let mut command = Command::new(PROGRAM);
    command.args(line.split(' ')).env_remove("STILLPOINT_CONFIG").kill_on_drop(true);
    command.stdin(Stdio::null()).stdout(Stdio::piped()).stderr(Stdio::piped());
    command
}

pub async fn finish(child: Child) -> Ran {
    let output = patiently("the command", child.wait_with_output()).await.unwrap();
    let text = |bytes| String::from_utf8(bytes).unwrap();
    let code = output.status.code().expect("it was not killed");
    Ran { code, stdout: text(output.stdout), stderr: text(output.stderr) }
}

pub async fn run(command: &mut Command) -> Ran {
    finish(command.spawn().unwrap()).await
}

impl Lab {
    pub fn command(&self, line: &str) -> Command {
        let mut command = stillpoint(line);
        command.env("STILLPOINT_CONFIG", self.lab_file());
        command
    }

    pub async fn cli(&self, line: &str) -> Ran {
        run(&mut self.command(line)).await
    }
}

impl Ran {
    /// Its stdout, if it succeeded.
    #[track_caller]
    pub fn done(&self) -> &str {
        assert_eq!(self.code, 0, "{self:?}");
        self.stdout.trim_end()
    }

    #[track_caller]
    pub fn json(&self) -> Value {
        serde_json::from_str(&self.stdout).unwrap_or_else(|_| panic!("{self:?}"))
    }

    #[track_caller]
    pub fn assert_fails(&self, code: i32, cause: &str) {
        assert!(self.code == code && self.stderr.contains(cause), "{self:?}");
    }
}
