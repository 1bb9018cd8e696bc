//! `lab campaign`: scenarios with random faults, one after another, until enough guests have moved.

use std::fmt::{self, Display, Formatter, Write};
use std::process::ExitCode;
use std::time::Instant;

use anyhow::Result;
use rand::RngExt;
use rand::seq::IndexedRandom;
use serde::Serialize;
use stillpoint_checker::Violation;

use crate::commands::{StageArgs, exit_code, print};
use crate::report::Verdict;
use crate::seed::{Dice, Purpose, stream};
use crate::{Narrator, Report};

const DRAINED_HOSTS: u32 = 4;
/// With the link below, a host takes about 6 s to move this many.
const MOST_GUESTS_PER_HOST: u32 = 100;
const MS_PER_GUEST: u32 = 60;
const MEAN_MS_BETWEEN_FAULTS: u32 = 400;

/// Faults that kill guests come less often, since they leave less to move.
const KINDS: [(&str, u32); 13] = [
    ("kill", 6),
    ("wipe", 3),
    ("freeze", 5),
    ("partition", 4),
    ("mute", 2),
    ("deafen", 2),
    ("link_reset", 5),
    ("freeze_guest", 2),
    ("cut_path", 3),
    ("fail_syncs", 2),
    ("kill_guest", 2),
    ("power_off", 1),
    ("reimage", 1),
];
const TARGETS: [(&str, u32); 4] =
    [("source", 4), ("destination", 4), ("controller", 1), ("ledger", 1)];
const STEPS: [&str; 6] = ["copying", "final_pause", "sealed", "verified", "given", "committed"];

#[derive(Clone, Debug, clap::Args)]
pub struct CampaignArgs {
    /// Stop once this many migrations have committed
    #[arg(long, value_name = "N", default_value_t = 10_000, value_parser = clap::value_parser!(u32).range(1..))]
    migrations: u32,
    /// The first round's seed; each round takes the next
    #[arg(long, value_name = "N", default_value_t = 1)]
    seed: u32,
    /// Aim half of the faults at a step of the handoff, which needs a build with failpoints
    #[arg(long)]
    steps: bool,
    /// Print the first round's scenario, and play nothing
    #[arg(long)]
    print_scenario: bool,
    #[command(flatten)]
    stage: StageArgs,
}

#[derive(Default, Serialize)]
struct Totals {
    promises_broken: Vec<Violation>,
    /// The round that broke a promise or did not end, which ends the campaign.
    failed_seed: Option<u64>,
    rounds: u32,
    committed: usize,
    aborted: usize,
    lost: usize,
    faults_fired: usize,
    pause_calls: usize,
    pause_refused: u64,
    slowest_pause_ms: f64,
    longest_stall_ms: f64,
    seconds: f64,
}

impl CampaignArgs {
    pub async fn run(self, json: bool) -> Result<ExitCode> {
        if self.print_scenario {
            print!("{}", self.round(self.seed.into()));
            return Ok(ExitCode::SUCCESS);
        }
        let (start, mut totals) = (Instant::now(), Totals::default());
        for seed in u64::from(self.seed).. {
            let report =
                self.stage.play(&self.round(seed).parse()?, &Narrator::silent()).await?.report;
            let Report { committed, aborted, faults_fired, .. } = report;
            eprintln!(
                "Seed {seed}: {committed} committed, {aborted} aborted, {faults_fired} faults"
            );
            if !report.is_good() {
                eprintln!("{report}");
                totals.failed_seed = Some(seed);
            }
            totals.add(report);
            if totals.failed_seed.is_some() || totals.committed >= self.migrations as usize {
                break;
            }
        }
        totals.seconds = start.elapsed().as_secs_f64();
        print(json, &totals, &totals)?;
        Ok(exit_code(totals.failed_seed.is_none()))
    }

    /// A scenario file, so that `lab run` can play a round that failed.
    fn round(&self, seed: u64) -> String {
        let guests = self.migrations.div_ceil(DRAINED_HOSTS).clamp(10, MOST_GUESTS_PER_HOST);
        let few = guests / 10;
        let mut text = format!(
            "seed = {seed}\n\n\
             [fleet]\nhosts = {}\nlink = \"500Mbit\"\nhost_memory = \"4GiB\"\n\n\
             [drain]\nhosts = {DRAINED_HOSTS}\ndeadline = \"8s\"\n\n\
             [storm]\npause = {}\nhold_for = \"10ms\"\nsuspend = {guests}\nlate_resume = {guests}\n\
             snapshot = 5\nskew = 0.7\n",
            2 * DRAINED_HOSTS,
            10 * guests,
        );
        for (name, count, vcpus, state) in [
            ("small", guests - 3 * few, 2, "running"),
            ("wide", few, 8, "running"),
            ("held", few, 2, "paused"),
            ("asleep", few, 2, "suspended"),
        ] {
            _ = write!(
                text,
                "\n[[guests]]\nname = \"{name}\"\nper_host = {count}\nvcpus = {vcpus}\n\
                 memory = \"4MiB\"\nfill = 0.8\nwrite_rate = \"512KiB/s\"\nreboot_every = \"1s\"\n\
                 state = \"{state}\"\n"
            );
        }
        let mut dice = stream(seed, Purpose::Campaign);
        let span_ms = guests * MS_PER_GUEST;
        for _ in 0..(span_ms / MEAN_MS_BETWEEN_FAULTS).max(4) {
            text += &self.fault(&mut dice, span_ms);
        }
        text
    }

    fn fault(&self, dice: &mut Dice, span_ms: u32) -> String {
        let mut weighted = |choices: &[(&'static str, u32)]| {
            choices.choose_weighted(dice, |it| it.1).expect("the weights are positive").0
        };
        let kind = weighted(&KINDS);
        let needs_a_move = matches!(kind, "freeze_guest" | "kill_guest" | "cut_path");
        let target = weighted(if needs_a_move { &TARGETS[..2] } else { &TARGETS });
        let at = dice.random_range(0..span_ms);
        // From 10 ms to 5 s, evenly over the orders of magnitude, to straddle every timeout.
        let duration = (10.0 * 500f64.powf(dice.random())) as u32;
        let step = STEPS.choose(dice).filter(|_| dice.random_bool(0.5) && self.steps);
        let when = step.map(|step| format!("when = \"{step}\"\n")).unwrap_or_default();
        format!(
            "\n[[faults]]\nat = \"{at}ms\"\n{when}kind = \"{kind}\"\ntarget = \"{target}\"\n\
             duration = \"{duration}ms\"\n"
        )
    }
}

impl Totals {
    fn add(&mut self, report: Report) {
        self.rounds += 1;
        self.committed += report.committed;
        self.aborted += report.aborted;
        self.lost += report.lost;
        self.faults_fired += report.faults_fired;
        self.pause_calls += report.pause_calls;
        self.pause_refused += report.pause_refused;
        self.slowest_pause_ms = self.slowest_pause_ms.max(report.pause_ms.max.unwrap_or(0.0));
        self.longest_stall_ms =
            self.longest_stall_ms.max(report.impact.stall_ms.max.unwrap_or(0.0));
        self.promises_broken.extend(report.promises_broken);
    }
}

impl Display for Totals {
    fn fmt(&self, f: &mut Formatter<'_>) -> fmt::Result {
        let Self { rounds, seconds, committed, aborted, lost, faults_fired, .. } = self;
        let Self { pause_calls, pause_refused, slowest_pause_ms, longest_stall_ms, .. } = self;
        Verdict(&self.promises_broken).fmt(f)?;
        writeln!(f, "Rounds      {rounds} in {seconds:.0} s, with {faults_fired} faults")?;
        writeln!(f, "Migrations  {committed} committed, {aborted} aborted")?;
        writeln!(f, "Guests      {lost} lost; the longest stall was {longest_stall_ms:.0} ms")?;
        writeln!(
            f,
            "Pauses      {pause_calls}, {pause_refused} refused, {slowest_pause_ms:.0} ms at most"
        )?;
        match self.failed_seed {
            Some(seed) => {
                writeln!(f, "Seed {seed} FAILED; --seed {seed} --print-scenario shows it")
            }
            None => Ok(()),
        }
    }
}
