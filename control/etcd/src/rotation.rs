//! How a controller and etcd's members rotate etcd's authority, through keys in etcd itself.
//!
//! The controller writes an [`Order`], and each member answers with a [`Report`]. Neither has a
//! secret. A member's keys only advance, so an order that an old disk brings back changes nothing.

use std::collections::BTreeMap;
use std::time::Duration;

use anyhow::Context;
use async_trait::async_trait;
use futures_util::future::select_ok;
use serde::{Deserialize, Serialize};
use stillpoint_api::{Code, Problem, Result};
use stillpoint_protocol::{CertificateRequest, EtcdKeys, EtcdMembers, EtcdStage};
use stillpoint_transport::pki::certify_etcd_member;
use tokio::time::{Instant, sleep, timeout};

use crate::EtcdConfig;
use crate::connection::{Connection, Route};
use crate::layout::{ROTATION_ORDER, rotation_report};
use crate::proto::{ListMembers, Member, Operation, Txn, linearizable_read};
use crate::roster::name_of;
use crate::session::failure;

const LOOK_EVERY: Duration = Duration::from_millis(250);
const ANSWER_TIME: Duration = Duration::from_secs(3);
/// Enough for a member that an earlier try has just restarted.
const ROLL_CALL_TIME: Duration = Duration::from_secs(15);
/// For the next member to restart.
const RESTART_TIME: Duration = Duration::from_secs(60);

#[derive(Serialize, Deserialize)]
pub struct Order {
    pub keys: EtcdKeys,
    /// By the public key for which a member has asked.
    pub certificates: BTreeMap<String, String>,
}

/// It counts only if it was written after the order.
#[derive(Serialize, Deserialize)]
pub struct Report {
    /// What its running etcd was started with.
    pub stage: Option<EtcdStage>,
    pub request: Option<CertificateRequest>,
    /// Why it cannot follow.
    pub trouble: Option<String>,
}

/// The controller's side. Its connections are its own, and last for one look.
pub struct Rotator(Vec<Route>);

/// One order, until the members have answered it.
struct Errand<'a> {
    keys: &'a EtcdKeys,
    order: Order,
    count: usize,
    /// None for a roll call.
    goal: Option<EtcdStage>,
    /// The revision at which this errand first wrote its order.
    ordered_at: Option<u64>,
}

impl Rotator {
    pub fn new(config: &EtcdConfig) -> anyhow::Result<Self> {
        let route = |url: &String| Route::new(url, &config.identity, config.from);
        Ok(Self(config.urls.iter().map(route).collect::<anyhow::Result<_>>()?))
    }

    /// On any member that serves.
    async fn with_member<T, F: Future<Output = anyhow::Result<T>>>(
        &self,
        work: impl FnOnce(Connection) -> F,
    ) -> anyhow::Result<T> {
        let serving = self.0.iter().map(|route| Box::pin(serving(route)));
        let ask = async { work(select_ok(serving).await?.0).await };
        timeout(ANSWER_TIME, ask).await.context("it does not answer")?
    }

    /// Fails once `patience` has passed without one more member being done.
    async fn run(&self, mut errand: Errand<'_>, patience: Duration) -> Result<()> {
        let (mut fewest, mut deadline) = (usize::MAX, Instant::now() + patience);
        let mut awaited = None;
        loop {
            let failure = match self.with_member(|member| errand.look(member)).await {
                Ok(left) if left.is_empty() => return Ok(()),
                Ok(left) => {
                    if left.len() < fewest {
                        (fewest, deadline) = (left.len(), Instant::now() + patience);
                    }
                    awaited = Some(left);
                    None
                }
                Err(error) => Some(format!("etcd: {error:#}")),
            };
            if Instant::now() >= deadline {
                return Err(refusal(awaited.into_iter().flatten().chain(failure)));
            }
            sleep(LOOK_EVERY).await;
        }
    }
}

async fn serving(route: &Route) -> anyhow::Result<Connection> {
    let connection = route.connect().await?;
    connection.call(linearizable_read()).await.map_err(failure)?;
    Ok(connection)
}

fn refusal(causes: impl Iterator<Item = String>) -> Problem {
    let detail = format!(
        "the rotation of etcd's authority waits for its members:\n{}\nMend or replace them and run \
         this again, or leave etcd out with --keep-etcd-authority.",
        Vec::from_iter(causes).join("\n")
    );
    Problem::new(Code::NotReady, detail)
}

impl<'a> Errand<'a> {
    fn new(keys: &'a EtcdKeys, count: usize, goal: Option<EtcdStage>) -> Self {
        let order = Order { keys: keys.clone().without_secrets(), certificates: BTreeMap::new() };
        Self { keys, order, count, goal, ordered_at: None }
    }

    /// Returns what it still waits for.
    async fn look(&mut self, etcd: Connection) -> anyhow::Result<Vec<String>> {
        let members = etcd.call(ListMembers {}).await.map_err(failure)?.members;
        let keys = members.iter().map(report_key).chain([ROTATION_ORDER.into()]);
        let read = etcd.call(Txn::of(keys.map(Operation::get).collect()));
        let mut found = Vec::from_iter(read.await.map_err(failure)?.found());
        let stored_order = found.pop().flatten().map(|it| it.value);

        let mut left = Vec::new();
        for (member, stored) in members.iter().zip(found) {
            let fresh = stored.filter(|it| self.ordered_at.is_some_and(|at| it.mod_revision > at));
            let report = fresh.and_then(|it| serde_json::from_slice(&it.value).ok());
            left.extend(
                self.judge(member, report).err().map(|it| format!("{}: {it}", name_of(member))),
            );
        }
        // One that rejoins is missing for a moment.
        if members.len() < self.count {
            left.push(format!("etcd lists only {} of {} members", members.len(), self.count));
        }
        let order = serde_json::to_vec(&self.order)?;
        if self.ordered_at.is_none() || stored_order.as_ref() != Some(&order) && !left.is_empty() {
            let write = etcd.call(Txn::of(vec![Operation::put(ROTATION_ORDER.into(), order)]));
            let revision = write.await.map_err(failure)?.header.revision;
            // A store that has gone back has lost the earlier one.
            self.ordered_at = Some(self.ordered_at.map_or(revision, |at| at.min(revision)));
        }
        Ok(left)
    }

    /// Also signs what the member asks for.
    fn judge(&mut self, member: &Member, report: Option<Report>) -> Result<(), String> {
        let silent = "it is down, or runs release 0.5.1 and must be upgraded first";
        let Report { stage, request, trouble } = report.ok_or(silent)?;
        if let Some(trouble) = trouble.or(member.is_learner.then(|| "it is catching up".into())) {
            return Err(trouble);
        }
        let Some(goal) = &self.goal else { return Ok(()) };
        let stage = stage.ok_or("its files could not be read when it started")?;
        if let Some(request) = request.filter(|_| stage.signs < goal.signs)
            && !self.order.certificates.contains_key(&request.public_key_pem)
        {
            let signed = certify_etcd_member(self.keys, &request).map_err(|it| it.to_string())?;
            self.order.certificates.insert(request.public_key_pem, signed);
        }
        let waits = "it has yet to restart, which it does only while all others serve";
        stage.has_reached(goal).then_some(()).ok_or(waits.into())
    }
}

/// By its address, since a member that rejoins gets a new id.
fn report_key(member: &Member) -> Vec<u8> {
    rotation_report(member.peer_urls.first().map_or("", String::as_str))
}

#[async_trait]
impl EtcdMembers for Rotator {
    async fn count(&self) -> Result<usize> {
        let list = |etcd: Connection| async move {
            Ok(etcd.call(ListMembers {}).await.map_err(failure)?.members.len())
        };
        let deadline = Instant::now() + ROLL_CALL_TIME;
        loop {
            match self.with_member(list).await {
                Ok(listed) => return Ok(listed.max(self.0.len())),
                // An election fails the reads that are under way.
                Err(_) if Instant::now() < deadline => sleep(LOOK_EVERY).await,
                Err(cause) => return Err(Problem::unsent(format!("etcd: {cause:#}"))),
            }
        }
    }

    async fn call_the_roll(&self, keys: &EtcdKeys, count: usize) -> Result<()> {
        self.run(Errand::new(keys, count, None), ROLL_CALL_TIME).await
    }

    async fn bring_to(&self, keys: &EtcdKeys, count: usize) -> Result<()> {
        // An authority whose key is lost signs nothing more, and a later one will.
        let can_sign = keys.authorities.get(&keys.signs).is_some_and(|it| it.ca_key_pem.is_some());
        let goal =
            EtcdStage { signs: if can_sign { keys.signs } else { 0 }, enforced: 0, ..keys.stage() };
        self.run(Errand::new(keys, count, Some(goal)), RESTART_TIME).await
    }

    async fn stand_down(&self) {
        let delete = |etcd: Connection| async move {
            Ok(etcd.call(Txn::of(vec![Operation::delete(ROTATION_ORDER.into())])).await?)
        };
        if let Err(error) = self.with_member(delete).await {
            tracing::warn!("etcd's members may still take one step of the rotation: {error:#}");
        }
    }
}
