//! Reads the guests' own measurements around the drain.

use std::time::Duration;

use anyhow::{Context, Result};
use stillpoint_http::Client;
use stillpoint_synthetic::Meter;
use tokio::time::{Instant, sleep};

use crate::population::Member;
use crate::retry::Grace;

/// How long the guests run undisturbed, to show the write rate that they reach.
const UNDISTURBED_FOR: Duration = Duration::from_secs(1);
const READ_WITHIN: Duration = Duration::from_secs(60);

/// A guest's figures from before the drain, and when its meter was restarted for the drain.
pub struct Calm {
    pub meter: Meter,
    restarted: Instant,
}

/// A guest's figures from a period that includes the drain.
pub struct Metered {
    pub meter: Meter,
    /// No shorter than that period.
    pub period: Duration,
    pub is_vm: bool,
}

pub async fn before_drain(client: &Client, members: &[Member]) -> Result<Vec<Calm>> {
    restart(client, members).await?;
    sleep(UNDISTURBED_FOR).await;
    restart(client, members).await
}

async fn restart(client: &Client, members: &[Member]) -> Result<Vec<Calm>> {
    let restart = async |member: &Member| {
        let restarted = Instant::now();
        Ok(Calm { meter: client.restart_meter(member.name()).await?, restarted })
    };
    let all = members.iter().zip(Grace::lasting(READ_WITHIN).ask_each(members, restart).await);
    all.map(|(it, calm)| calm.with_context(|| format!("cannot read the meter of {}", it.name())))
        .collect()
}

/// `None` for a guest that cannot be reached.
pub async fn after_drain(
    client: &Client,
    members: &[Member],
    calm: &[Calm],
    grace: Grace,
) -> Vec<Option<Metered>> {
    let read = async |(member, calm): &(&Member, &Calm)| {
        let meter = client.meter(member.name()).await?;
        Ok(Metered { meter, period: calm.restarted.elapsed(), is_vm: member.spec.vm.is_some() })
    };
    let all = Vec::from_iter(members.iter().zip(calm));
    grace.ask_each(&all, read).await.into_iter().map(|metered| metered.ok()).collect()
}
