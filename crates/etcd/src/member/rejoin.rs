//! Asks the other members to take this one back: under a new term, or as a learner.

use std::fs;
use std::io::ErrorKind;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use futures_util::future::join_all;
use stillpoint_net::pki::write_private;
use tokio::time::{Instant, sleep, timeout};

use super::trial::Disk;
use super::{FORMED_FILE, LEARNER_FILE, Plan, SEAT_FILE, cold_start, spawn};
use crate::connection::{Connection, Route};
use crate::proto::*;

const RETRY_AFTER: Duration = Duration::from_millis(200);
/// Short, since the cluster has only two voters meanwhile.
const PROMOTE_AFTER: Duration = Duration::from_millis(25);
const READ_TIME: Duration = Duration::from_secs(1);
const CHANGE_TIME: Duration = Duration::from_secs(5);
/// How long members that are up get to elect a leader, before they count as needing this one.
const ELECTION_TIME: Duration = Duration::from_secs(4);
/// The same for members of which none serves yet, and which may have large stores to load.
const LOADING_TIME: Duration = Duration::from_secs(20);
const REPORT_EVERY: Duration = Duration::from_secs(10);

pub(super) struct Others<'a> {
    plan: &'a Plan<'a>,
    routes: Vec<Route>,
}

enum Found {
    /// A connection that has just served a linearizable read, and the members as of that.
    Quorum(Connection, Vec<Member>),
    /// Enough members are up for a majority, and they have no leader yet.
    Electing,
    TooFew,
    /// A member that has started without a majority serves nobody until it has had one.
    Nobody,
}

impl<'a> Others<'a> {
    pub fn new(plan: &'a Plan<'a>) -> Result<Self> {
        let route = |member: &super::Member| {
            Route::new(&member.client_url, &plan.args.identity, Some(plan.args.listen.ip()))
        };
        let mut routes = plan.args.members.iter().map(route).collect::<Result<Vec<_>>>()?;
        routes.retain(|route| route.url != plan.me.client_url);
        Ok(Self { plan, routes })
    }

    async fn ask(&self) -> Found {
        let ask = async |route: &Route| {
            let connection = route.connect().await.ok()?;
            let members = timeout(READ_TIME, async {
                connection.call(linearizable_read()).await?;
                connection.call(ListMembers {}).await
            });
            Some(match members.await {
                Ok(Ok(Members { members })) => Found::Quorum(connection, members),
                _ => Found::Electing,
            })
        };
        let up: Vec<_> =
            join_all(self.routes.iter().map(ask)).await.into_iter().flatten().collect();
        let otherwise = match up.len() {
            0 => Found::Nobody,
            count if 2 * count > self.plan.args.members.len() => Found::Electing,
            _ => Found::TooFew,
        };
        up.into_iter().find(|found| matches!(found, Found::Quorum(..))).unwrap_or(otherwise)
    }

    fn myself<'m>(&self, members: &'m [Member]) -> Option<&'m Member> {
        members.iter().find(|member| member.peer_urls.contains(&self.plan.me.peer_url))
    }

    /// Returns when the member is a founder, a new learner, or can start from the disk that it has.
    pub async fn make_safe(&self) -> Result<()> {
        let formed_file = self.plan.args.identity.join(FORMED_FILE);
        let has_run = formed_file.exists() || self.plan.has_log();
        let (mut quorum_at, mut reporter) = (Instant::now(), Reporter::default());
        let mut disk = None;
        loop {
            match self.ask().await {
                Found::Quorum(connection, members) => {
                    // A member gets its client URLs by running.
                    let is_unborn = |me: &Member| me.client_urls.is_empty() && !me.is_learner;
                    if !has_run && self.myself(&members).is_some_and(is_unborn) {
                        return Ok(());
                    }
                    // Leaving the voters is the last resort: until it is promoted again, the loss
                    // of one more disk would end the cluster.
                    let voter = self.myself(&members).filter(|me| !me.is_learner);
                    let made_safe = match (voter.filter(|_| self.plan.has_voters_disk()), &disk) {
                        (Some(_), None) => {
                            disk = Some(Disk::examine(self.plan).await);
                            quorum_at = Instant::now();
                            continue;
                        }
                        (Some(me), Some(Ok(disk))) => {
                            self.resume(disk, me, &connection, &members).await
                        }
                        (Some(_), Some(Err(error))) => {
                            tracing::warn!("replacing this member's disk: {error:#}");
                            self.become_learner(&connection, &members).await
                        }
                        (None, _) => self.become_learner(&connection, &members).await,
                    };
                    match made_safe {
                        Ok(()) => return Ok(()),
                        Err(error) => reporter.waiting(format_args!("to rejoin: {error:#}")),
                    }
                    quorum_at = Instant::now();
                }
                Found::Electing if quorum_at.elapsed() < ELECTION_TIME => {}
                _ if !has_run => return Ok(()),
                found if self.plan.has_log() => {
                    let patience =
                        if matches!(found, Found::Nobody) { LOADING_TIME } else { ELECTION_TIME };
                    if quorum_at.elapsed() >= patience || cold_start::has_room(self.plan).await {
                        return Ok(());
                    }
                }
                _ => reporter.waiting(format_args!(
                    "for a majority of the others, since this member has lost its disk; to begin \
                     an empty ledger instead, delete {} and the data folder on every member",
                    formed_file.display()
                )),
            }
            sleep(RETRY_AFTER).await;
        }
    }

    async fn resume(
        &self,
        disk: &Disk,
        me: &Member,
        connection: &Connection,
        members: &[Member],
    ) -> Result<()> {
        let is_behind = timeout(CHANGE_TIME, disk.is_behind(connection, me, members.len()));
        if is_behind.await.context("no answer")?? {
            return self.begin_new_term().await;
        }
        tracing::warn!("replacing this member's disk, which may have writes that the others lack");
        self.become_learner(connection, members).await
    }

    /// Has the others elect a leader, and commit in its term, while this member is down. Every entry
    /// that it may have forgotten is then on a majority without it, and its old votes and
    /// acknowledgements are void, so an old disk is no worse than one that has missed messages.
    async fn begin_new_term(&self) -> Result<()> {
        let ask = async |route: &Route| {
            let connection = route.connect().await.ok()?;
            let status = timeout(READ_TIME, connection.call(Status {})).await.ok()?.ok()?;
            (!status.is_learner).then_some((connection, status))
        };
        let voters = join_all(self.routes.iter().map(ask)).await.into_iter().flatten();
        let (leaders, followers): (Vec<_>, Vec<_>) =
            voters.partition(|(_, status)| status.leader == status.header.member_id);
        let (leader, before) = leaders.first().context("the others have no leader")?;
        let (heir, status) = followers.first().context("no other voter answers")?;
        change(leader, MoveLeader { target_id: status.header.member_id }).await?;
        let after = timeout(READ_TIME, heir.health()).await.context("no answer")??;
        ensure!(after.is_leader && after.term > before.raft_term, "the leader has not changed");
        // A leader serves a linearizable read only once it has committed in its own term.
        change(heir, linearizable_read()).await
    }

    async fn become_learner(&self, connection: &Connection, members: &[Member]) -> Result<()> {
        let seat = format!("{:x}", rand::random::<u128>());
        write_private(&self.plan.args.identity, SEAT_FILE, &seat)?;
        if let Some(me) = self.myself(members) {
            change(connection, RemoveMember { id: me.id }).await?;
        }
        // Only now: until its removal, the others may still have needed this disk.
        match fs::remove_dir_all(self.plan.disk()) {
            Err(error) if error.kind() != ErrorKind::NotFound => {
                bail!("cannot empty its disk: {error}")
            }
            _ => {}
        }
        let me = self.plan.me;
        change(connection, AddMember { peer_urls: vec![me.peer_url.clone()], is_learner: true })
            .await?;
        let others = members
            .iter()
            .flat_map(|member| member.peer_urls.iter().map(|url| (&member.name, url)));
        let everybody =
            others.filter(|(_, url)| **url != me.peer_url).chain([(&me.name, &me.peer_url)]);
        let everybody: Vec<_> = everybody.map(|(name, url)| format!("{name}={url}")).collect();
        write_private(&self.plan.args.data_dir, LEARNER_FILE, everybody.join(","))?;
        Ok(write_private(&self.plan.args.data_dir, SEAT_FILE, seat)?)
    }

    /// Runs etcd as a child until it has been promoted, which the leader allows only once it has
    /// caught up.
    pub async fn catch_up(&self) -> Result<()> {
        let mut learner = spawn(self.plan.command(&self.plan.disk(), self.plan.args.listen)?)?;
        tokio::select! {
            status = learner.wait() => bail!("etcd ended while it was catching up: {}", status?),
            () = self.promote() => Ok(learner.kill().await?),
        }
    }

    async fn promote(&self) {
        let mut reporter = Reporter::default();
        loop {
            sleep(PROMOTE_AFTER).await;
            if let Found::Quorum(connection, members) = self.ask().await
                && let Some(me) = self.myself(&members)
                // It publishes these once it has applied the log, so its disk is fit to restart from.
                && !me.client_urls.is_empty()
            {
                if !me.is_learner {
                    return;
                }
                match change(&connection, PromoteMember { id: me.id }).await {
                    Ok(()) => return,
                    Err(error) => reporter.waiting(format_args!("to be promoted: {error:#}")),
                }
            }
        }
    }
}

async fn change(connection: &Connection, request: impl Call) -> Result<()> {
    let outcome = timeout(CHANGE_TIME, connection.call(request)).await.context("no answer")?;
    Ok(outcome.map(drop).map_err(crate::session::failure)?)
}

/// Says now and then what a member that cannot start yet is waiting for.
#[derive(Default)]
struct Reporter(Option<Instant>);

impl Reporter {
    fn waiting(&mut self, what: std::fmt::Arguments<'_>) {
        if self.0.is_none_or(|then| then.elapsed() >= REPORT_EVERY) {
            self.0 = Some(Instant::now());
            tracing::warn!("waiting {what}");
        }
    }
}
