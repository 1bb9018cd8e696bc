//! Waits for nodes to answer.

use std::time::Duration;

use anyhow::{Result, anyhow, bail, ensure};
use futures_util::{StreamExt, TryStreamExt, stream};
use stillpoint_api::{Code, Filter, HostState};
use tokio::time::{Instant, sleep};

use crate::daemon::Daemon;
use crate::{Cluster, Role};

const PATIENCE: Duration = Duration::from_secs(60);
const RETRY_AFTER: Duration = Duration::from_millis(20);
const AT_ONCE: usize = 32;

impl Cluster {
    /// Returns once every node that has no fault answers, to clients and to a controller.
    pub async fn ready(&self) -> Result<()> {
        let mut healthy = Vec::new();
        for member in &self.members {
            if member.afflictions.lock().await.is_healthy() {
                healthy.push(&member.daemon);
            }
        }
        self.wait_for(healthy).await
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
                sleep(RETRY_AFTER).await;
            }
        }
        Ok(())
    }

    async fn wait_for_one(&self, daemon: &Daemon, deadline: Instant) -> Result<()> {
        let name = &daemon.node.name;
        loop {
            let Err(cause) = self.ask(daemon).await else { return Ok(()) };
            if daemon.process().is_none() {
                bail!("{name} has exited. Its log ends:\n{}", daemon.end_of_log());
            }
            if Instant::now() > deadline {
                bail!("{name} is not ready after {PATIENCE:?}: {cause}\n{}", daemon.end_of_log());
            }
            sleep(RETRY_AFTER).await;
        }
    }

    async fn ask(&self, daemon: &Daemon) -> Result<()> {
        let name = &daemon.node.name;
        let direct = self.host_client(name)?;
        if daemon.node.role == Role::Controller {
            direct.hosts(Filter { limit: Some(1), ..Filter::default() }).await?;
            return Ok(());
        }
        self.client().host_stats(name).await?;
        match direct.guest(&"0".repeat(32)).await {
            Err(problem) if problem.code != Code::NotHere => Err(anyhow!(problem)),
            _ => Ok(()),
        }
    }
}
