//! Freezes one side of the fleet, so that the other redials it all at once.

use std::time::Duration;

use anyhow::{Result, ensure};
use stillpoint_http::Client;
use stillpoint_lab::Process;
use tokio::time::{Instant, sleep};

const PATIENCE: Duration = Duration::from_secs(150);
const LOOK_EVERY: Duration = Duration::from_millis(250);

/// A host is found silent after three heartbeats, which slow down by a second for each 10,000 hosts.
const HEARTBEATS_WATCHED: u32 = 5;

pub struct Outage<'a> {
    pub api: &'a Client,
    pub hosts: u32,
    pub controllers: &'a [Process],
    pub length: Duration,
    pub most_open_files: usize,
}

impl Outage<'_> {
    /// Returns the seconds from the thaw until every host was up to stay.
    pub async fn of(&mut self, victims: &[Process]) -> Result<f64> {
        let frozen = Frozen(victims);
        Process::freeze_all(victims)?;
        sleep(self.length).await;
        drop(frozen);
        let stay = Duration::from_secs(self.hosts.div_ceil(10_000).into()) * HEARTBEATS_WATCHED;
        let thawed = Instant::now();
        let mut last_short = thawed;
        while last_short.elapsed() < stay {
            ensure!(thawed.elapsed() < PATIENCE, "the hosts have not all come back");
            if !self.api.census().await.is_ok_and(|census| census.hosts_up == self.hosts as usize) {
                last_short = Instant::now();
            }
            let open_files = self.controllers.iter().filter_map(|it| it.open_files());
            self.most_open_files = open_files.fold(self.most_open_files, usize::max);
            sleep(LOOK_EVERY).await;
        }
        Ok((last_short - thawed).as_secs_f64())
    }
}

/// Thaws on drop, so that an interrupted run can end its processes.
struct Frozen<'a>(&'a [Process]);

impl Drop for Frozen<'_> {
    fn drop(&mut self) {
        self.0.iter().for_each(|process| process.thaw());
    }
}
