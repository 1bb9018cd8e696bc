//! Finds out whether a disk lies in the past of the other members' store.
//!
//! If they were restored from older copies, it has writes that they never had. Raft cannot take back
//! what was applied: the member would serve another store, or win an election and overwrite theirs.
//! So etcd first runs on a copy of the disk, alone, where neither members nor controllers reach it.

use std::fs;
use std::net::{Ipv4Addr, TcpListener};
use std::path::Path;
use std::time::Duration;

use anyhow::{Context, Result, bail};
use stillpoint_handoff::Incarnation;
use stillpoint_os::copy_folder;
use tokio::time::{Instant, sleep, timeout};

use super::Plan;
use crate::connection::{Connection, Route};
use crate::layout::Layout;
use crate::proto::*;
use crate::trust::Door;

const LOADING_TIME: Duration = Duration::from_secs(60);
const ANSWER_TIME: Duration = Duration::from_secs(4);
const ASK_AGAIN_AFTER: Duration = Duration::from_millis(25);

/// What a member's disk held, but for the term and the entries that reading it has added.
pub(super) struct Disk {
    status: StatusReply,
    store: StoreHash,
    incarnation: Option<Incarnation>,
}

impl Disk {
    pub async fn examine(plan: &Plan<'_>) -> Result<Self> {
        let folder = plan.args.data_dir.join("trial");
        _ = fs::remove_dir_all(&folder);
        let disk = timeout(LOADING_TIME, Self::run_alone(plan, &folder)).await;
        fs::remove_dir_all(&folder)?;
        disk.context("etcd did not load it in time")?
    }

    async fn run_alone(plan: &Plan<'_>, folder: &Path) -> Result<Self> {
        copy_folder(&plan.disk(), folder)?;
        let private = TcpListener::bind((Ipv4Addr::LOCALHOST, 0))?.local_addr()?;
        let mut command = plan.command(folder, private)?;
        // Without these files it cannot call the others, and they cannot find a socket in its folder.
        command.args(["trusted-ca", "cert", "key"].map(|flag| format!("--peer-{flag}-file=")));
        command.args(["--listen-peer-urls=unix://peers:0", "--force-new-cluster"]);
        command.args(["--heartbeat-interval=10", "--election-timeout=100"]).current_dir(folder);
        let mut etcd = super::spawn(command)?;
        let route = Route::new(&plan.me.client_url, &plan.args.identity, None)?.at(private);
        let read = async {
            loop {
                match Self::read(&route).await {
                    Ok(disk) => return disk,
                    Err(_) => sleep(ASK_AGAIN_AFTER).await,
                }
            }
        };
        let disk = tokio::select! {
            status = etcd.wait() => bail!("etcd cannot load it: {}", status?),
            disk = read => disk,
        };
        etcd.kill().await?;
        Ok(disk)
    }

    async fn read(route: &Route) -> Result<Self> {
        let connection = route.connect().await?;
        let incarnation = door(&connection).await?.and_then(|door| door.incarnation);
        let store = connection.call(HashStore { revision: 0 }).await?;
        Ok(Self { status: connection.call(Status {}).await?, store, incarnation })
    }

    /// Whether it is the disk of `me`, and has nothing that the others lack. Fails if they do not answer.
    pub async fn is_behind(&self, them: &Connection, me: &Member, members: usize) -> Result<bool> {
        let newest = them.call(linearizable_read()).await?.header.revision;
        let (mine, theirs) = (&self.status, them.call(Status {}).await?);
        let revision = self.store.header.revision;
        // To run alone, etcd removed each of the others, began a term and published itself.
        let own_entries = (members as u64 - 1) + 2;
        if mine.header.member_id != me.id
            || mine.raft_term > theirs.raft_term + 1
            || mine.raft_index > theirs.raft_index + own_entries
            || revision > newest
        {
            return Ok(false);
        }
        // Hashes can be compared only until they compact.
        if let Ok(store) = them.call(HashStore { revision }).await
            && store.compact_revision == self.store.compact_revision
            && store.hash != self.store.hash
        {
            return Ok(false);
        }
        // Nor do they show entries that wrote nothing. But after a restore, a controller's first
        // write is a knock, which only a new incarnation answers.
        let patience = Instant::now() + ANSWER_TIME;
        loop {
            match door(them).await? {
                Some(door) if door.is_knocked_on() && Instant::now() > patience => {
                    return Ok(false);
                }
                Some(door) if door.is_knocked_on() => sleep(ASK_AGAIN_AFTER).await,
                door => return Ok(door.and_then(|door| door.incarnation) == self.incarnation),
            }
        }
    }
}

/// None if no controller has used the store.
async fn door(connection: &Connection) -> Result<Option<Door>> {
    let first = connection.call(Txn::of(vec![Operation::range(Layout::first_key())])).await?;
    let Some(layout) = first.found().next().flatten().and_then(|it| Layout::of_key(&it.key)) else {
        return Ok(None);
    };
    Ok(Some(Door::read(connection, &layout).await?))
}
