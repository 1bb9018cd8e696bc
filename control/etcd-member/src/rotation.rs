//! Follows a rotation of etcd's authority: see [`stillpoint_etcd::rotation`].
//!
//! etcd reads whom it trusts only at its start, so each step costs a restart. A member takes a
//! lock in etcd for that, and then goes only if all others serve.

use std::time::Duration;

use anyhow::Result;
use stillpoint_etcd::connection::Connection;
use stillpoint_etcd::layout::{ROTATION_ORDER, ROTATION_TURN, rotation_report};
use stillpoint_etcd::proto::*;
use stillpoint_etcd::rotation::{Order, Report};
use stillpoint_protocol::{CertificateRequest, EtcdStage};
use stillpoint_transport::pki::EtcdFolder;
use tokio::time::{Instant, sleep, timeout};

use crate::Plan;
use crate::others::{Majority, Others};

const LOOK_EVERY: Duration = Duration::from_secs(1);
/// While there is an order.
const HURRY: Duration = Duration::from_millis(250);
const LOOK_TIME: Duration = Duration::from_secs(8);
/// For the controllers to come back to a member, before the next one goes.
const SETTLING_TIME: Duration = Duration::from_millis(1500);

/// For one run of etcd.
pub(crate) struct Follower<'a> {
    plan: &'a Plan<'a>,
    folder: EtcdFolder,
    /// None if the files are the operator's own, and of another kind than ours.
    started_with: Option<EtcdStage>,
    serves_since: Option<Instant>,
    /// Kept, since each signature differs.
    request: Option<CertificateRequest>,
}

enum Next {
    Rest(Duration),
    Restart,
}

impl<'a> Follower<'a> {
    /// For an etcd that has just been started.
    pub fn new(plan: &'a Plan<'a>) -> Self {
        let folder = EtcdFolder::of(&plan.args.identity);
        let started_with = folder.keys().ok().map(|keys| keys.stage());
        Self { plan, folder, started_with, serves_since: None, request: None }
    }

    /// Returns when etcd must restart, and can be spared.
    pub async fn until_restart(mut self) {
        let mut kept = None;
        loop {
            let look = async {
                let own = match kept.take() {
                    Some(own) => own,
                    None => {
                        // etcd reads its key and certificate for each handshake.
                        _ = self.folder.repair();
                        self.plan.own_route()?.connect().await?
                    }
                };
                let next = self.look(&own).await?;
                kept = Some(own);
                anyhow::Ok(next)
            };
            match timeout(LOOK_TIME, look).await {
                Ok(Ok(Next::Restart)) => return,
                Ok(Ok(Next::Rest(time))) => sleep(time).await,
                _ => sleep(LOOK_EVERY).await,
            }
        }
    }

    async fn look(&mut self, own: &Connection) -> Result<Next> {
        let (me, report_key) = (&self.plan.me.peer_url, rotation_report(&self.plan.me.peer_url));
        let keys = [ROTATION_ORDER.into(), ROTATION_TURN.into(), report_key.clone()];
        let mut found = own.call(Txn::of(keys.map(Operation::get).into())).await?.found();
        let [order, turn, reported] = [(); 3].map(|()| found.next().flatten());
        let has_settled =
            self.serves_since.get_or_insert_with(Instant::now).elapsed() >= SETTLING_TIME;
        if let Some(turn) = turn.as_ref().filter(|it| it.value == me.as_bytes()) {
            if has_settled {
                own.call(if_unchanged(Some(turn), Operation::delete(ROTATION_TURN.into()))).await?;
            }
            return Ok(Next::Rest(HURRY));
        }
        let Some(order) = order else { return Ok(Next::Rest(LOOK_EVERY)) };

        let stored = self.obey(&order.value);
        let trouble = stored.as_ref().err().map(|error| format!("{error:#}"));
        let report =
            Report { stage: self.started_with.clone(), request: self.request.clone(), trouble };
        let report = serde_json::to_vec(&report)?;
        if reported.is_none_or(|it| it.value != report || it.mod_revision < order.mod_revision) {
            own.call(Txn::of(vec![Operation::put(report_key, report)])).await?;
        }
        let is_outdated = stored.is_ok_and(|stored| Some(stored) != self.started_with);
        if is_outdated && self.take_turn(own, turn).await? {
            return Ok(Next::Restart);
        }
        Ok(Next::Rest(HURRY))
    }

    /// Returns what the files then have. Every order is safe to store at once.
    fn obey(&mut self, order: &[u8]) -> Result<EtcdStage> {
        let Order { keys, certificates } = serde_json::from_slice(order)?;
        self.folder.check_writable()?;
        self.folder.repair()?;
        self.folder.trust(&keys)?;
        if self.folder.keys()?.signs >= keys.signs {
            self.request = None;
        } else if let Some(request) = &self.request {
            if let Some(certificate) = certificates.get(&request.public_key_pem) {
                self.folder.install(certificate)?;
                self.request = None;
            }
        } else {
            self.request = Some(self.folder.request()?);
        }
        Ok(self.folder.keys()?.stage())
    }

    async fn take_turn(&self, own: &Connection, turn: Option<KeyValue>) -> Result<bool> {
        if let Some(turn) = &turn {
            // One that has been replaced never gives it back.
            let Members { members } = own.call(ListMembers {}).await?;
            if members.iter().flat_map(|it| &it.peer_urls).any(|url| url.as_bytes() == turn.value) {
                return Ok(false);
            }
        }
        let take = Operation::put(ROTATION_TURN.into(), self.plan.me.peer_url.clone().into());
        // The first look only saves writes. Another member may have had its turn since.
        Ok(self.can_be_spared().await
            && own.call(if_unchanged(turn.as_ref(), take)).await?.succeeded
            && self.can_be_spared().await)
    }

    async fn can_be_spared(&self) -> bool {
        let Others::Serving(others) = Others::ask(self.plan).await else { return false };
        let Majority { voters, members } = &others;
        let is_whole = voters.len() + 1 >= members.len().max(self.plan.args.members.len());
        if !is_whole {
            return false;
        }
        for voter in voters {
            // A read goes through the leader, so it does not show that they reach each other.
            let mut peers = voters.iter().filter(|other| other.id() != voter.id());
            let Ok(route) = self.plan.route(&voter.connection.url) else { return false };
            let Ok(metrics) = route.metrics().await else { return false };
            let reached = stillpoint_etcd::active_peers(&metrics);
            if reached.is_some_and(|reached| peers.any(|it| !reached.contains(&it.id()))) {
                return false;
            }
        }
        true
    }
}

fn if_unchanged(turn: Option<&KeyValue>, change: Operation) -> Txn {
    let unchanged = Compare::written_at(ROTATION_TURN.into(), turn.map_or(0, |it| it.mod_revision));
    Txn { compare: vec![unchanged], ..Txn::of(vec![change]) }
}
