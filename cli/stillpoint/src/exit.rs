//! Turns an error into a message and an exit code.

use std::process::ExitCode;

use stillpoint_api::{Code, Problem};

use crate::terminal::{self, Tame, word};

const FAILED: u8 = 1;
const BAD_INPUT: u8 = 2;
const REFUSED: u8 = 3;
const OVER: u8 = 4;

/// A failure whose JSON has been printed already, such as an aborted migration.
#[derive(Debug, thiserror::Error)]
#[error("{0}")]
pub struct Unfinished(pub String);

/// The context of a failure that no repeat can mend, where the caller has asked to be told that.
#[derive(Debug, thiserror::Error)]
#[error("nothing is left to run")]
pub struct Over;

pub fn report(error: &anyhow::Error, json: bool) -> ExitCode {
    let detail = format!("{error:#}");
    let problem = match error.downcast_ref::<Problem>() {
        Some(problem) => Problem { detail, ..problem.clone() },
        None => Problem::new(Code::Failed, detail),
    };
    if json && !error.is::<Unfinished>() {
        terminal::print_json(&problem);
    }
    let (code, heading) = match problem.code {
        Code::Failed => (FAILED, "error".into()),
        Code::Invalid => (BAD_INPUT, "error".into()),
        code => (REFUSED, format!("refused ({})", word(&code))),
    };
    let lines: Vec<_> = problem.detail.lines().map(|line| Tame(line).to_string()).collect();
    terminal::note(format!("{heading}: {}", lines.join("\n  ")));
    if error.is::<Over>() { OVER } else { code }.into()
}
