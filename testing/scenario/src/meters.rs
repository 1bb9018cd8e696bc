//! Reads the guests' own measurements around the drain.

use std::time::Duration;

use anyhow::{Context, Result};
use futures_util::{StreamExt, TryStreamExt, stream};
use stillpoint_http::Client;
use stillpoint_synthetic::Meter;
use tokio::time::{Instant, sleep};

use crate::inspection::CALLS_AT_ONCE;
use crate::population::Member;
use crate::retry::{Grace, persist, persist_for};

/// How long the guests run undisturbed, to show the write rate that they reach.
const UNDISTURBED_FOR: Duration = Duration::from_secs(1);
const READ_WITHIN: Duration = Duration::from_secs(30);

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
        let meter = persist_for(READ_WITHIN, || client.restart_meter(member.name())).await;
        let meter = meter.with_context(|| format!("cannot read the meter of {}", member.name()))?;
        Ok(Calm { meter, restarted })
    };
    stream::iter(members).map(restart).buffered(CALLS_AT_ONCE).try_collect().await
}

/// `None` for a guest that cannot be reached.
pub async fn after_drain(
    client: &Client,
    members: &[Member],
    calm: &[Calm],
    grace: Grace,
) -> Vec<Option<Metered>> {
    let read = async |member: &Member, calm: &Calm| {
        let meter = persist(grace.ends(), || client.meter(member.name())).await.ok()?;
        Some(Metered { meter, period: calm.restarted.elapsed(), is_vm: member.spec.vm.is_some() })
    };
    let reads = stream::iter(members.iter().zip(calm)).map(|(member, calm)| read(member, calm));
    reads.buffered(CALLS_AT_ONCE).collect().await
}
