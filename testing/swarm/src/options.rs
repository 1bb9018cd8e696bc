//! What a run is asked to do, and the time that its limits allow for that.

use std::path::PathBuf;

use anyhow::{Result, ensure};
use clap::value_parser;
use stillpoint_api::Span;

use crate::copies::Copies;
use crate::machines::Machines;
use crate::worker::{GUESTS, HOSTS_A_RACK, MAX_HOSTS};

/// A drain's sources send so many at once. A rollout's send one.
pub const PER_HOST: u32 = 2;

/// A patch that lasts so many times its due has failed.
pub const PATCH_SLACK: u32 = 4;

#[derive(clap::Args)]
pub struct SwarmArgs {
    /// Each has 15 guests. One migration may be in flight for every 8 hosts
    #[arg(long, default_value_t = 4000, value_parser = value_parser!(u32).range(40..=i64::from(MAX_HOSTS)))]
    pub(crate) hosts: u32,
    /// The share of each rack's hosts to empty
    #[arg(long, value_name = "SHARE", default_value_t = 0.075)]
    drained: f64,
    /// Each needs about two open files for each host in its share
    #[arg(long, default_value_t = 5)]
    pub(crate) controllers: usize,
    /// From the start of the drain, let all controllers together use only so many cores
    #[arg(long, value_name = "N", conflicts_with = "rollout")]
    pub(crate) controller_cores: Option<std::num::NonZeroUsize>,
    #[command(flatten)]
    pub(crate) copies: Copies,
    /// Pause and resume the drained hosts' guests this many times a second
    #[arg(long, value_name = "N", default_value_t = 200, value_parser = value_parser!(u32).range(..=100_000))]
    pub(crate) pauses: u32,
    /// Pause a few guests far more often than the rest, by Zipf's law
    #[arg(long, value_name = "EXPONENT", default_value_t = 0.0)]
    #[arg(num_args = 0..=1, default_missing_value = "1")]
    pub(crate) skew: f64,
    /// Kill a controller and etcd's leader when a third of the guests have moved
    #[arg(long)]
    pub(crate) faults: bool,
    /// Freeze those two for the rest of the drain instead, so that nothing is refused or closed
    #[arg(long, requires = "faults")]
    pub(crate) freeze: bool,
    /// Roll the drained hosts instead, with patches that last this long. Hosts are then 85% full,
    /// and a third of the guests are in spread groups
    #[arg(long, value_name = "DURATION", conflicts_with = "faults")]
    pub(crate) rollout: Option<Span>,
    /// [default: 1 in 20 of the rolled hosts]
    #[arg(long, value_name = "N", requires = "rollout", value_parser = value_parser!(u32).range(1..))]
    max_hosts_down: Option<u32>,
    /// So many hosts lose power in their patch and stay off. A patch fails after 4 times its length
    #[arg(long, value_name = "N", default_value_t = 0, requires = "rollout")]
    pub(crate) never_return: u32,
    /// So many hosts die during the rollout. Half lose power and half hang, and their guests restart
    #[arg(long, value_name = "N", default_value_t = 0, requires = "rollout")]
    pub(crate) deaths: u32,
    /// Begin with so many hosts down, and double that as they return
    #[arg(long, value_name = "N", requires = "rollout")]
    pub(crate) canary: Option<u32>,
    /// Every patch fails, and the rollout must halt after its canaries
    #[arg(long, requires = "canary", conflicts_with_all = ["never_return", "deaths"])]
    pub(crate) bad_patch: bool,
    /// Before the drain, freeze all hosts for this long, and then all controllers
    #[arg(long, value_name = "DURATION")]
    pub(crate) outage: Option<Span>,
    /// Keep the lab's logs and data here
    #[arg(long)]
    pub(crate) dir: Option<PathBuf>,
    #[command(flatten)]
    pub(crate) machines: Option<Machines>,
}

impl SwarmArgs {
    pub(crate) fn check(&self) -> Result<()> {
        let most = if self.rollout.is_some() { 1.0 } else { 0.5 };
        ensure!(
            self.drained <= most && self.drained_count() > 0,
            "--drained must come to one host or more, and be at most 0.5, or 1 with --rollout"
        );
        ensure!((0.0..=10.0).contains(&self.skew), "--skew is from 0 to 10");
        ensure!(
            self.never_return.saturating_add(self.deaths) <= self.drained_count(),
            "--never-return and --deaths exceed the rolled hosts"
        );
        Ok(())
    }

    fn drained_count(&self) -> u32 {
        (self.drained * f64::from(self.hosts)).round() as u32
    }

    /// Spread over the racks, as a night's hosts are.
    pub(crate) fn drained(&self) -> Vec<u32> {
        let mut hosts = Vec::from_iter(0..self.hosts);
        hosts.sort_by_key(|number| number % HOSTS_A_RACK);
        hosts.truncate(self.drained_count() as usize);
        hosts.sort();
        hosts
    }

    pub(crate) fn max_in_flight(&self) -> u32 {
        self.hosts / 8
    }

    pub(crate) fn max_hosts_down(&self) -> u32 {
        self.max_hosts_down.unwrap_or(self.drained_count().div_ceil(20))
    }

    /// For copies of the mean length, with every seat and turn always in use.
    pub(crate) fn floor_s(&self) -> f64 {
        let hosts = f64::from(self.drained_count());
        let bytes: u64 = GUESTS.iter().map(|(_, gibibytes)| gibibytes << 30).sum();
        let (copies_s, at_once) = match self.copies.link {
            Some(rate) => (bytes as f64 / rate.0 as f64, 1),
            None => (GUESTS.len() as f64 * self.copies.copy_time.0.as_secs_f64(), PER_HOST),
        };
        let by_seats = hosts * copies_s / f64::from(self.max_in_flight());
        let Some(Span(patch)) = self.rollout else {
            return by_seats.max(copies_s / f64::from(at_once));
        };
        let turn_s = copies_s + patch.as_secs_f64();
        let overtime_s = patch.as_secs_f64() * f64::from(self.never_return * (PATCH_SLACK - 1));
        by_seats.max(turn_s).max((hosts * turn_s + overtime_s) / f64::from(self.max_hosts_down()))
    }
}
