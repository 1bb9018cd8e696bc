//! Runs the checks at larger sizes than the tests do.

use std::io::{Write, stdout};
use std::process::ExitCode;
use std::thread::available_parallelism;

use clap::{Args, Parser, Subcommand};
use stillpoint_sim::model::{self, Findings};
use stillpoint_sim::simulator::{
    Records, run_cuts, run_devices, run_disks, run_fenced, run_mixed_cuts, run_night,
    run_partial_cuts, run_seed, run_seeds,
};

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
    /// Every interleaving of the handoff with lost words and faults.
    Handoff(model::handoff::Bounds),
    /// Every interleaving of moves of local disks with power cuts and other faults.
    Disks(model::disks::Bounds),
    /// Every interleaving of fences and restarts with a move and faults.
    Fencing(model::fencing::Bounds),
    /// Every interleaving of a takeover from libvirt, and of a return, with its users and faults.
    Takeover(model::takeover::Bounds),
    /// Simulated clusters under faults. Prints how many seeds reached each case, and the failures.
    Seeds {
        count: u64,
        #[arg(long, default_value_t = 0)]
        first: u64,
        /// Stops once this many seeds have failed.
        #[arg(long, default_value_t = 20)]
        most_failures: usize,
        #[command(flatten)]
        kind: Kind,
    },
    /// One seed, with its trace.
    Replay {
        seed: u64,
        #[command(flatten)]
        kind: Kind,
    },
}

#[derive(Args)]
struct Kind {
    /// Each seed plays a rollout.
    #[arg(long)]
    rollout: bool,
    /// Its guests are VMs with local disks.
    #[arg(long, conflicts_with = "rollout")]
    local_disks: bool,
    /// Hosts have power switches, and guests restart.
    #[arg(long, conflicts_with_all = ["rollout", "local_disks"])]
    fenced: bool,
    /// Hosts are cut off for long enough to lose their power.
    #[arg(long, requires = "fenced")]
    cuts: bool,
    /// With one-way and partial partitions too.
    #[arg(long, requires = "cuts")]
    partial: bool,
    /// And with other faults.
    #[arg(long, requires = "partial")]
    mixed: bool,
    /// Its guests have devices that write to their memory, as real VMs do.
    #[arg(long, conflicts_with_all = ["rollout", "local_disks", "fenced"])]
    devices: bool,
}

impl Kind {
    fn player(&self) -> fn(u64, bool) -> Records {
        match self {
            Self { rollout: true, .. } => run_night,
            Self { local_disks: true, .. } => run_disks,
            Self { devices: true, .. } => run_devices,
            Self { mixed: true, .. } => run_mixed_cuts,
            Self { partial: true, .. } => run_partial_cuts,
            Self { cuts: true, .. } => run_cuts,
            Self { fenced: true, .. } => run_fenced,
            _ => run_seed,
        }
    }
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
        Check::Disks(bounds) => report(model::explore(bounds, threads)),
        Check::Takeover(bounds) => report(model::explore(bounds, threads)),
        Check::Fencing(bounds) => report(model::explore(bounds, threads)),
        Check::Seeds { count, first, most_failures, kind } => {
            let campaign = run_seeds(
                kind.player(),
                first..first.saturating_add(count),
                threads,
                most_failures,
            );
            println!("{campaign}");
            campaign.failures.is_empty()
        }
        Check::Replay { seed, kind } => {
            let Records { trace, failures, .. } = kind.player()(seed, true);
            // A reader that has seen enough may close the pipe.
            drop(writeln!(stdout(), "{}\n{}", trace.join("\n"), failures.join("\n")));
            failures.is_empty()
        }
    };
    if passed { ExitCode::SUCCESS } else { ExitCode::FAILURE }
}
