//! Contended pauses and resumes on real vCPU threads, through the production `RunControl`.
//!
//! Several actors fight over each guest in rounds. The checks rest on what the actors were told and
//! on what the vCPUs saw, never on the authority's own state:
//!
//! - No vCPU is in guest code between a stop's answer and the call that ends it.
//! - A used epoch ends nothing, and a resume wakes no sleeper.
//! - After each round, with no further call, every vCPU steps and every reboot has run once.
//! - Every round ends. A watchdog says so if one does not.

mod actor;
mod guest;
mod report;
mod rounds;
mod vcpu;

use std::io::IsTerminal;
use std::process::ExitCode;
use std::sync::Arc;
use std::sync::mpsc::{self, RecvTimeoutError};
use std::time::{Duration, Instant};

pub use report::{Report, Tally};

use crate::rounds::Table;

/// A round takes milliseconds.
const HANG: Duration = Duration::from_secs(30);
const WATCHDOG_PERIOD: Duration = Duration::from_secs(1);

#[derive(Clone, Debug, clap::Args)]
pub struct Args {
    /// Stop after this many accepted pauses and resumes
    #[arg(long, default_value_t = 10_000_000, value_name = "N")]
    pub operations: u64,
    /// How many guests to work on at once [default: one for every 2 cores]
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u16).range(1..=128))]
    pub guests: Option<u16>,
    /// Seeds the actors' choices. The threads' timing cannot be replayed
    #[arg(long, default_value_t = 1, value_name = "N")]
    pub seed: u64,
}

/// The `soak` command.
pub fn run(args: &Args, json: bool) -> ExitCode {
    let show_progress = std::io::stderr().is_terminal();
    let report = soak(args, |tally| {
        if show_progress {
            eprint!("{} of {} operations\r", tally.operations(), args.operations);
        }
    });
    match json {
        true => println!("{}", serde_json::to_string(&report).expect("a report is plain data")),
        false => print!("{report}"),
    }
    if report.failure.is_none() { ExitCode::SUCCESS } else { ExitCode::FAILURE }
}

/// Runs the soak, with this thread as its watchdog. It returns at the first failure, and leaves
/// behind whatever threads are stuck.
pub fn soak(args: &Args, mut progress: impl FnMut(&Tally)) -> Report {
    let cores = std::thread::available_parallelism().map_or(1, usize::from);
    let seats = args.guests.map_or(cores.div_ceil(2).min(128), usize::from);
    let (failures, first_failure) = mpsc::channel();
    let table = Arc::new(Table::new(args, seats));
    let began = Instant::now();
    for seat in 0..seats {
        let (table, failures) = (table.clone(), failures.clone());
        std::thread::spawn(move || table.play(seat, &failures));
    }
    drop(failures);
    let failure = loop {
        match first_failure.recv_timeout(WATCHDOG_PERIOD) {
            Ok(failure) => break Some(failure),
            Err(RecvTimeoutError::Disconnected) => break table.find_hang(Duration::ZERO),
            Err(RecvTimeoutError::Timeout) => progress(&table.tally()),
        }
        if let Some(hang) = table.find_hang(HANG) {
            break Some(hang);
        }
    };
    let tally = table.tally();
    Report {
        failure,
        operations: tally.operations(),
        seconds: began.elapsed().as_secs_f64(),
        tally,
    }
}
