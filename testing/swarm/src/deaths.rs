//! Hosts that die during a rollout, and how soon their guests run again.

use std::collections::BTreeSet;
use std::time::Duration;

use anyhow::{Result, ensure};
use futures_util::future::try_join_all;
use parking_lot::Mutex;
use serde::Serialize;
use stillpoint_api::{Filter, GuestChange, Restart};
use stillpoint_http::Client;
use stillpoint_lab::host_name;
use stillpoint_scenario::{Spread, persist_for};
use tokio::time::{Instant, sleep};

use crate::storm::Storm;
use crate::switches::Switches;
use crate::workers::Workers;

const PATIENCE: Duration = Duration::from_secs(300);
const LOOK_EVERY: Duration = Duration::from_millis(500);

/// From a host's death until each of its guests answered on another.
#[derive(Default, Serialize)]
pub struct Restarts {
    pub found_off_s: Spread,
    pub switched_off_s: Spread,
}

pub struct Reaper<'a> {
    pub api: &'a Client,
    pub workers: &'a tokio::sync::Mutex<Workers>,
    pub switches: Option<&'a Switches>,
    pub storm: &'a Storm,
    pub dead: Mutex<BTreeSet<String>>,
}

impl Reaper<'_> {
    /// One that `hangs` keeps its power, until a controller cuts that.
    pub async fn kill(&self, number: u32, hangs: bool) -> Result<()> {
        self.dead.lock().insert(host_name(number));
        self.workers.lock().await.power_off(number).await?;
        self.switches.filter(|_| !hangs).map_or(Ok(()), |it| it.note_off(&host_name(number)))
    }

    /// Kills them one by one, evenly over this time. Every second one hangs.
    pub async fn reap(&self, victims: &[u32], over: Duration) -> Result<Restarts> {
        let hangs = |index: usize| index % 2 == 1;
        let deaths = victims.iter().enumerate().map(async |(index, number)| {
            sleep(over.mul_f64((index as f64 + 0.5) / victims.len() as f64)).await;
            self.follow_death(*number, hangs(index)).await
        });
        let times = try_join_all(deaths).await?;
        let of = |kind| {
            let own = times.iter().enumerate().filter(|(index, _)| hangs(*index) == kind);
            own.flat_map(|(_, times)| times).copied().collect()
        };
        Ok(Restarts { found_off_s: of(false), switched_off_s: of(true) })
    }

    async fn follow_death(&self, number: u32, hangs: bool) -> Result<Vec<f64>> {
        let host = host_name(number);
        let list = async || {
            let filter = Filter { host: Some(host.clone()), ..Filter::default() };
            let page = persist_for(PATIENCE, || self.api.guests(filter.clone())).await?;
            // One that has made room for another may come from a host that is not rolled.
            for guest in page.items.iter().filter(|guest| guest.rules.restart.is_never()) {
                let restart = Some(Some(Restart::OnFailure));
                let change = GuestChange { restart, ..GuestChange::default() };
                // A dead host cannot store the rule, but the ledger has it then.
                _ = self.api.change_guest(&guest.name, change).await;
            }
            anyhow::Ok(page.items.into_iter().map(|guest| guest.name))
        };
        let mut guests = BTreeSet::from_iter(list().await?);
        let died = Instant::now();
        self.kill(number, hangs).await?;
        // Some may have arrived at the last moment.
        guests.extend(list().await?);
        let follow = async |guest: &String| {
            while !self.api.guest(guest).await.is_ok_and(|it| it.host != host) {
                ensure!(died.elapsed() < PATIENCE, "{guest} has not come back from {host}");
                sleep(LOOK_EVERY).await;
            }
            self.storm.excuse(guest, died..Instant::now());
            Ok(died.elapsed().as_secs_f64())
        };
        try_join_all(guests.iter().map(follow)).await
    }

    pub fn check_only_the_dead_are_off(&self) -> Result<()> {
        for host in self.switches.map(Switches::hosts_off).transpose()?.unwrap_or_default() {
            ensure!(self.dead.lock().contains(&host), "the power of the living {host} was cut");
        }
        Ok(())
    }
}
