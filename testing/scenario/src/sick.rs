//! Hosts that limp through a whole drain: they stall again and again, or their core is full.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use anyhow::Result;
use futures_util::future::try_join_all;
use parking_lot::Mutex;
use rand::seq::SliceRandom;
use rand::{RngExt, SeedableRng};
use rand_distr::{Exp1, StandardNormal};
use serde::Deserialize;
use stillpoint_api::Span;
use stillpoint_checker::Harm;
use stillpoint_lab::{Aim, Cluster, FaultKind, Process, host_name};
use tokio::time::sleep;
use tokio_util::sync::CancellationToken;

use crate::seed::{Dice, Purpose, stream};
use crate::timeline::now_s;
use crate::{Recorder, Scenario};

/// Stalls are log-normal, as the waits of a thread on a full machine are.
const STALL_SIGMA: f64 = 0.8;
const STALL_OVER_MEDIAN: (f64, f64) = (0.2, 4.0);
const MAX_SPINNERS: usize = 256;

#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Sick {
    #[serde(default)]
    pub sources: usize,
    #[serde(default)]
    pub destinations: usize,
    /// The median.
    stall: Option<Span>,
    /// The mean.
    awake: Option<Span>,
    /// Threads that share one core with all these hosts and their guests.
    #[serde(default)]
    spinners: usize,
}

impl Sick {
    pub fn flaw(&self) -> Option<String> {
        let is_zero = |span| span == Some(Span(Duration::ZERO));
        let cause = if self.sources == 0 && self.destinations == 0 {
            "give sick.sources or sick.destinations"
        } else if self.stall.is_some() != self.awake.is_some() {
            "sick.stall and sick.awake go together"
        } else if is_zero(self.stall) || is_zero(self.awake) {
            "sick.stall and sick.awake must be above zero"
        } else if self.stall.is_none() && self.spinners == 0 {
            "give sick.stall and sick.awake, or sick.spinners"
        } else {
            let cause = format!("sick.spinners is at most {MAX_SPINNERS}");
            return (self.spinners > MAX_SPINNERS).then_some(cause);
        };
        Some(cause.into())
    }
}

impl Scenario {
    /// Each table with its hosts. No host is in two.
    fn sick_hosts(&self, dice: &mut Dice) -> Vec<(&Sick, Vec<String>)> {
        let (mut sources, mut others): (Vec<_>, Vec<_>) =
            (0..self.fleet().hosts).partition(|host| self.is_drained(*host));
        sources.shuffle(dice);
        others.shuffle(dice);
        let deal = |table: &Sick| {
            let hosts = sources.drain(..table.sources).chain(others.drain(..table.destinations));
            hosts.map(host_name).collect()
        };
        self.sick().zip(self.sick().map(deal)).collect()
    }
}

/// For each host, when its stalls began and ended, in seconds since 1970.
pub type Stalls = BTreeMap<String, Vec<(f64, f64)>>;

pub struct Sickness<'a> {
    pub cluster: &'a Cluster,
    pub recorder: &'a Recorder,
    pub stalls: &'a Mutex<Stalls>,
    pub over: &'a CancellationToken,
}

impl Sickness<'_> {
    /// Returns once the drain is over, and no host stalls or competes for its core any more.
    pub async fn play(&self, scenario: &Scenario) -> Result<()> {
        let mut dice = stream(scenario.seed, Purpose::Sickness);
        let (mut spinners, mut stalling) = (Vec::new(), Vec::new());
        for (index, (table, hosts)) in scenario.sick_hosts(&mut dice).into_iter().enumerate() {
            if table.spinners > 0 {
                spinners.push(self.fill_a_core(index, &hosts, table.spinners).await?);
            }
            if let Some((stall, awake)) = table.stall.zip(table.awake) {
                let stall = |host| self.stall(host, stall.0, awake.0, Dice::from_rng(&mut dice));
                stalling.extend(hosts.into_iter().map(stall));
            }
        }
        try_join_all(stalling).await?;
        self.over.cancelled().await;
        Ok(())
    }

    async fn fill_a_core(&self, core: usize, hosts: &[String], threads: usize) -> Result<Spinners> {
        for host in hosts {
            // The daemon first, so that a guest which it starts meanwhile inherits the core.
            let daemon = self.cluster.node(host)?.pid.and_then(Process::find);
            Process::pin_all(daemon.as_slice(), core)?;
            Process::pin_all(&self.cluster.copies(Aim::node(host)).await?, core)?;
        }
        Spinners::start(core, threads)
    }

    async fn stall(
        &self,
        host: String,
        median: Duration,
        awake: Duration,
        mut dice: Dice,
    ) -> Result<()> {
        let (least, most) = STALL_OVER_MEDIAN;
        while self.wait(awake.mul_f64(dice.sample(Exp1))).await {
            let factor = (STALL_SIGMA * dice.sample::<f64, _>(StandardNormal)).exp();
            let thaw = sleep(median.mul_f64(factor.clamp(least, most)));
            let (mark, began) = (self.recorder.fault_begins(&host, Harm::HostDisturbed), now_s());
            let frozen = self.cluster.inject(FaultKind::Freeze, &host).await?;
            self.over.run_until_cancelled(thaw).await;
            self.cluster.undo(frozen).await?;
            self.recorder.fault_ended(mark);
            self.stalls.lock().entry(host.clone()).or_default().push((began, now_s()));
        }
        Ok(())
    }

    /// Whether the drain outlasted the wait.
    async fn wait(&self, time: Duration) -> bool {
        self.over.run_until_cancelled(sleep(time)).await.is_some()
    }
}

/// Threads that keep one core busy until this is dropped.
struct Spinners(Arc<AtomicBool>);

impl Spinners {
    fn start(core: usize, threads: usize) -> Result<Self> {
        let spinners = Self(Arc::default());
        for _ in 0..threads {
            let stopped = spinners.0.clone();
            std::thread::Builder::new().name("spinner".into()).spawn(move || {
                Process::pin_this_thread(core).expect("a thread may narrow its own cores");
                while !stopped.load(Relaxed) {
                    std::hint::spin_loop();
                }
            })?;
        }
        Ok(spinners)
    }
}

impl Drop for Spinners {
    fn drop(&mut self) {
        self.0.store(true, Relaxed);
    }
}
