//! Waits for nodes to answer.

use std::time::Duration;

use anyhow::{Result, bail, ensure};
use futures_util::{StreamExt, TryStreamExt, stream};
use stillpoint_api::{Code, Filter, HostState};
use stillpoint_etcd::Health;
use tokio::time::{Instant, sleep};

use crate::daemon::Daemon;
use crate::{Cluster, Role};

const PATIENCE: Duration = Duration::from_secs(60);
const FIRST_WAIT: Duration = Duration::from_millis(10);
const LONGEST_WAIT: Duration = Duration::from_millis(250);
const AT_ONCE: usize = 32;

impl Cluster {
    /// Returns once every node that has no fault answers, to clients and to a controller.
    pub async fn ready(&self) -> Result<()> {
        self.wait_for(self.healthy().await).await
    }

    /// etcd's leader, or the controller that embeds the ledger. It waits out an election.
    pub async fn ledger_node(&self) -> Result<String> {
        if self.plan.ledger.is_empty() {
            return Ok(self.plan.controllers[0].name.clone());
        }
        let deadline = Instant::now() + PATIENCE;
        while Instant::now() < deadline {
            // One that is cut off may not know yet that it has been unseated.
            for member in self.healthy().await.into_iter().filter(|it| it.node.role == Role::Ledger)
            {
                if self.probe(member).await.is_ok_and(|health| health.is_leader) {
                    return Ok(member.node.name.clone());
                }
            }
            sleep(FIRST_WAIT).await;
        }
        bail!("etcd has had no leader on this machine for {PATIENCE:?}")
    }

    async fn probe(&self, member: &Daemon) -> Result<Health> {
        stillpoint_etcd::probe(&member.node.api, &self.plan.identity(&member.node.name)).await
    }

    async fn healthy(&self) -> Vec<&Daemon> {
        let mut healthy = Vec::new();
        for member in &self.members {
            if member.afflictions.lock().await.is_healthy() {
                healthy.push(&*member.daemon);
            }
        }
        healthy
    }

    pub(crate) async fn wait_for(&self, daemons: Vec<&Daemon>) -> Result<()> {
        let deadline = Instant::now() + PATIENCE;
        let waits: Vec<_> = daemons.iter().map(|d| self.wait_for_one(d, deadline)).collect();
        stream::iter(waits).buffer_unordered(AT_ONCE).try_collect::<()>().await?;
        let mut hosts: Vec<_> = daemons.iter().filter(|d| d.node.role == Role::Host).collect();
        while let Some(host) = hosts.first() {
            ensure!(Instant::now() < deadline, "{} is not listed as up", host.node.name);
            if let Ok(listed) = self.client().hosts(Filter::default()).await {
                let up: Vec<_> = listed.items.iter().filter(|h| h.state == HostState::Up).collect();
                hosts.retain(|host| !up.iter().any(|up| up.name == host.node.name));
            }
            if !hosts.is_empty() {
                sleep(LONGEST_WAIT).await;
            }
        }
        Ok(())
    }

    async fn wait_for_one(&self, daemon: &Daemon, deadline: Instant) -> Result<()> {
        let name = &daemon.node.name;
        let mut wait = FIRST_WAIT;
        loop {
            let Err(cause) = self.ask(daemon).await else { return Ok(()) };
            if daemon.process().is_none() {
                bail!("{name} has exited. Its log ends:\n{}", daemon.end_of_log());
            }
            if Instant::now() > deadline {
                bail!("{name} is not ready after {PATIENCE:?}: {cause}\n{}", daemon.end_of_log());
            }
            sleep(wait).await;
            wait = LONGEST_WAIT.min(wait.mul_f32(1.25));
        }
    }

    async fn ask(&self, daemon: &Daemon) -> Result<()> {
        let name = &daemon.node.name;
        match daemon.node.role {
            Role::Ledger => ensure!(self.probe(daemon).await?.can_serve(), "it has no leader"),
            Role::Controller => {
                let one = Filter { limit: Some(1), ..Filter::default() };
                self.host_client(name)?.hosts(one).await?;
            }
            Role::Host => {
                self.client().host_stats(name).await?;
                if let Err(problem) = self.host_client(name)?.guest(&"0".repeat(32)).await {
                    ensure!(problem.code == Code::NotHere, problem);
                }
            }
        }
        Ok(())
    }
}
