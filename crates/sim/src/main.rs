//! Runs the checks at larger sizes than the tests do.

use std::process::ExitCode;
use std::thread::available_parallelism;

use clap::{Parser, Subcommand};
use stillpoint_sim::model::{self, Findings};

#[derive(Parser)]
#[command(about)]
struct Arguments {
    /// By default, one for each core.
    #[arg(long, global = true)]
    threads: Option<usize>,
    #[command(subcommand)]
    check: Check,
}

#[derive(Subcommand)]
enum Check {
    /// Every interleaving of a migration with callers and reboots.
    Authority(model::authority::Bounds),
    /// Every interleaving of handoffs with faults.
    Handoff(model::handoff::Bounds),
}

fn main() -> ExitCode {
    let Arguments { threads, check } = Arguments::parse();
    let threads = threads.unwrap_or_else(|| available_parallelism().map_or(1, usize::from));
    let report = |findings: Findings| {
        println!("{findings}");
        findings.failures.is_empty()
    };
    let passed = match check {
        Check::Authority(bounds) => report(model::explore(bounds, threads)),
        Check::Handoff(bounds) => report(model::explore(bounds, threads)),
    };
    if passed { ExitCode::SUCCESS } else { ExitCode::FAILURE }
}
