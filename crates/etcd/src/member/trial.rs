//! Tries a disk out where no controller can reach it, and compares its store with the others'.
//!
//! If the others were restored from older copies, this disk has writes that they never had. Raft
//! cannot take back what was applied, so the member would serve another store under the same leader.

use std::net::{Ipv4Addr, TcpListener};
use std::time::Duration;

use anyhow::{Result, bail};
use futures_util::future::select_ok;
use tokio::time::{sleep, timeout};

use super::Plan;
use crate::connection::Route;
use crate::proto::{HashStore, linearizable_read};

/// A member that is ahead of its leader does not begin to serve.
const TRIAL_TIME: Duration = Duration::from_secs(8);
const ASK_AGAIN_AFTER: Duration = Duration::from_millis(25);

/// False also if that could not be told in time.
pub(super) async fn agrees(plan: &Plan<'_>, others: &[Route]) -> Result<bool> {
    let private = TcpListener::bind((Ipv4Addr::LOCALHOST, 0))?.local_addr()?;
    let me = &Route::new(&plan.me.client_url, &plan.args.identity, None)?.at(private);
    let mut etcd = plan.spawn(private)?;
    let compare_with = async |other| loop {
        match compare(me, other).await {
            Ok(is_same) => return anyhow::Ok(is_same),
            Err(_) => sleep(ASK_AGAIN_AFTER).await,
        }
    };
    let first = select_ok(others.iter().map(|other| Box::pin(compare_with(other))));
    let is_same = tokio::select! {
        _ = etcd.wait() => return Ok(false),
        verdict = timeout(TRIAL_TIME, first) => matches!(verdict, Ok(Ok((true, _)))),
    };
    etcd.kill().await?;
    Ok(is_same)
}

async fn compare(me: &Route, other: &Route) -> Result<bool> {
    let me = me.connect().await?;
    me.call(linearizable_read()).await?;
    let mine = me.call(HashStore { revision: 0 }).await?;
    let other = other.connect().await?;
    let (revision, newest) =
        (mine.header.revision, other.call(linearizable_read()).await?.header.revision);
    if newest < revision {
        return Ok(false);
    }
    // An idle store may be compacted up to its newest revision, which only 0 can then name.
    let is_idle = newest == revision;
    let theirs = other.call(HashStore { revision: if is_idle { 0 } else { revision } }).await?;
    if theirs.compact_revision != mine.compact_revision
        || is_idle && theirs.header.revision != revision
    {
        bail!("the hashes cover different revisions");
    }
    Ok(theirs.hash == mine.hash)
}
