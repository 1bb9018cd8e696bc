//! A controller brings one node's keys up to date.
//!
//! It always dials the address that the ledger lists. So holding an old key is not enough to be
//! given a new one.

use std::sync::Arc;
use std::time::Duration;

use futures_util::future::join_all;
use stillpoint_api::{Code, Problem, Result};
use stillpoint_protocol::{
    CertificateRequest, EtcdMembers, Identity, KeyClient, Network, NodeKeys, Peer, Roster,
};
use tokio::sync::{Mutex, Semaphore};

use crate::{Keeper, failed};

pub const CALL_BUDGET: Duration = Duration::from_secs(10);
/// It covers the calls that a check brings on.
pub const CHECK_BUDGET: Duration = Duration::from_secs(30);

/// A whole fleet's certificates may fall due together.
const MAX_CHECKS: usize = 16;

pub(crate) const UPGRADE: &str =
    "it runs release 0.5.1, which cannot take a new authority for etcd; upgrade it first";

pub struct Warden {
    pub keeper: Arc<Keeper>,
    pub(crate) address: String,
    pub(crate) network: Arc<dyn Network>,
    pub roster: Arc<dyn Roster>,
    /// None under an embedded ledger.
    pub(crate) etcd: Option<Arc<dyn EtcdMembers>>,
    pub(crate) rotating: Mutex<()>,
    checks: Semaphore,
}

pub fn controller(address: String) -> Peer {
    Peer { identity: Identity::Controller, address }
}

impl Warden {
    /// `address` is where other nodes reach this controller.
    pub fn new(
        keeper: Arc<Keeper>,
        address: String,
        network: Arc<dyn Network>,
        roster: Arc<dyn Roster>,
        etcd: Option<Arc<dyn EtcdMembers>>,
    ) -> Arc<Self> {
        let (rotating, checks) = (Mutex::default(), Semaphore::new(MAX_CHECKS));
        Arc::new(Self { keeper, address, network, roster, etcd, rotating, checks })
    }

    /// Where hosts reach the controllers that are up, this one first.
    pub fn controllers(&self) -> Vec<String> {
        // Until it has read the ledger, it does not even know of itself.
        let others = self.other_controllers().into_iter().map(|peer| peer.address);
        [self.address.clone()].into_iter().chain(others).collect()
    }

    pub(crate) fn other_controllers(&self) -> Vec<Peer> {
        let all = self.roster.live_controllers().into_iter();
        all.filter(|other| *other != self.address).map(controller).collect()
    }

    pub(crate) fn client<'a>(&'a self, peer: &'a Peer, budget: Duration) -> KeyClient<'a> {
        KeyClient { network: &*self.network, peer, budget }
    }

    /// Has these controllers give this one what it lacks.
    pub(crate) async fn catch_up(&self, others: &[Peer]) -> Result<()> {
        let ask = |peer| {
            let (own, has) = (Some(self.address.clone()), self.keeper.show());
            self.client(peer, CHECK_BUDGET).keys_check(Identity::Controller, own, has)
        };
        join_all(others.iter().map(ask)).await.into_iter().collect()
    }

    pub(crate) async fn check(
        &self,
        from: &Identity,
        node: Identity,
        address: Option<String>,
        has: NodeKeys,
    ) -> Result<()> {
        let mut own = self.keeper.show();
        own.stage.etcd.take_if(|_| node != Identity::Controller);
        if has.stage.has_reached(&own.stage) && !has.needs_certificate() {
            return Ok(());
        }
        if !own.has_ca_key {
            return if *from == Identity::Controller {
                Ok(())
            } else {
                self.pass_on(node, has).await
            };
        }
        let busy = |_| Problem::new(Code::Overloaded, "too many nodes are being given keys");
        let _room = self.checks.try_acquire().map_err(busy)?;
        let peer = match node {
            Identity::Host(name) => self.roster.host_in_service(&name).await?,
            Identity::Controller => (self.other_controllers().into_iter())
                .find(|peer| Some(&peer.address) == address.as_ref())
                .ok_or_else(|| Problem::unsent("the ledger does not list that controller"))?,
        };
        self.update(&peer).await
    }

    async fn pass_on(&self, host: Identity, has: NodeKeys) -> Result<()> {
        let others = self.other_controllers();
        let ask =
            |peer| self.client(peer, CHECK_BUDGET).keys_check(host.clone(), None, has.clone());
        join_all(others.iter().map(ask)).await.into_iter().collect()
    }

    /// Succeeds once the node's disk has this controller's keyring, and a certificate that fits it.
    pub(crate) async fn update(&self, peer: &Peer) -> Result<()> {
        let (keyring, node) = (self.keeper.keyring(), self.client(peer, CALL_BUDGET));
        let mut has = node.keys_show().await?;
        let share = match peer.identity {
            Identity::Controller if has.has_ca_key => keyring,
            Identity::Controller => keyring.without_ca_keys(),
            Identity::Host(_) => keyring.for_hosts(),
        };
        let stage = share.stage();
        if !has.stage.has_reached(&stage) {
            has = node.keys_merge(share).await?;
        }
        if has.needs_certificate() && has.stage.signs_certificates == stage.signs_certificates {
            let certificate = self.renew(&peer.identity, &node.keys_request().await?)?;
            has = node.keys_install(certificate).await?;
        }
        if !has.stage.has_reached(&stage) || has.certified_by < stage.signs_certificates {
            let is_old = stage.etcd.is_some() && !has.keeps_etcd_keys;
            return Err(Problem::unsent(if is_old {
                UPGRADE
            } else {
                "it has not taken the change"
            }));
        }
        Ok(())
    }

    pub(crate) async fn renew_own(&self) -> Result<()> {
        let own = self.keeper.show();
        if own.has_ca_key && own.needs_certificate() {
            let certificate = self.renew(&Identity::Controller, &self.keeper.request().await?)?;
            self.keeper.install(certificate).await?;
        }
        Ok(())
    }

    fn renew(&self, node: &Identity, request: &CertificateRequest) -> Result<String> {
        self.keeper.authority()?.renew(node, request, &self.keeper.credentials).map_err(failed)
    }
}
