//! Two controllers and two hosts, whose daemons only echo.

use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicI64, AtomicU64};
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use stillpoint_api::{LogEvent, Problem, Result};
use stillpoint_http::access::{Claims, Scope, Signer};
use stillpoint_keys::{Keeper, Warden, WithKeys};
use stillpoint_protocol::{
    Endpoint, Identity, InvitationUse, Network, Nodes, Peer, Roster, Stream,
};
use stillpoint_transport::TlsNetwork;
use stillpoint_transport::pki::Authority;
use tempfile::TempDir;
use tokio::sync::Notify;

pub const LONG: Duration = Duration::from_secs(60);
pub const NAMES: [&str; 4] = ["first", "second", "a", "b"];
const CONTROLLERS: usize = 2;

pub struct Folders(TempDir);

impl Folders {
    pub fn new() -> Self {
        let folders = Self(tempfile::tempdir().unwrap());
        let (authority, signer) = (Authority::generate().unwrap(), Signer::generate());
        for (number, name) in NAMES.into_iter().enumerate() {
            let (dir, mut identity) = (folders.of(name), Identity::Host(name.into()));
            signer.save_for_host(&dir).unwrap();
            if number < CONTROLLERS {
                authority.save(&dir).unwrap();
                signer.save_for_controller(&dir).unwrap();
                identity = Identity::Controller;
            }
            authority.issue(&identity, &[]).unwrap().save(&dir).unwrap();
        }
        folders
    }

    pub fn of(&self, name: &str) -> PathBuf {
        self.0.path().join(name)
    }

    /// Starts every node from what its disk has.
    pub async fn start(&self) -> Cluster {
        let mut nodes = Vec::new();
        for name in NAMES {
            nodes.push(self.open(name).await);
        }
        let revoked_before = Arc::<AtomicU64>::default();
        let peers = nodes.iter().map(|node| node.peer.clone()).collect();
        let roster = Arc::new(List(peers, revoked_before.clone()));
        let (fuse, mut wardens) = (Arc::new(AtomicI64::new(i64::MAX)), Vec::new());
        for Node { keeper, network, peer, daemon } in &nodes {
            let fused = Arc::new(Fused(network.clone(), fuse.clone()));
            let warden = (peer.identity == Identity::Controller).then(|| {
                Warden::new(keeper.clone(), peer.address.clone(), fused, roster.clone(), None)
            });
            wardens.extend(warden.clone());
            let (daemon, keeper) = (daemon.clone(), keeper.clone());
            network.serve(Arc::new(WithKeys { daemon, keeper, warden }));
        }
        Cluster { nodes, wardens, fuse, revoked_before }
    }

    pub async fn open(&self, name: &str) -> Node {
        let keeper = Keeper::load(&self.of(name), Duration::MAX).unwrap();
        let credentials = keeper.credentials();
        let network = TlsNetwork::bind(([127, 0, 0, 1], 0).into(), &credentials).await.unwrap();
        let (identity, address) =
            (credentials.identity().clone(), network.local_addr().to_string());
        Node { keeper, network, peer: Peer { identity, address }, daemon: Arc::default() }
    }
}

pub struct Node {
    pub keeper: Arc<Keeper>,
    pub network: Arc<TlsNetwork>,
    pub peer: Peer,
    pub daemon: Arc<Echo>,
}

impl Node {
    pub async fn call(&self, to: &Node, request: &'static str) -> Result<Bytes> {
        self.network.call(&to.peer, request.into(), LONG).await
    }

    pub fn token(&self) -> String {
        self.keeper.signer().unwrap().sign(&Claims::new("admin", Scope::Admin, None))
    }

    pub fn takes(&self, token: &str) -> bool {
        self.keeper.checker().check(token).is_ok()
    }
}

pub struct Cluster {
    pub nodes: Vec<Node>,
    pub wardens: Vec<Arc<Warden>>,
    /// So many more of the wardens' requests and replies get through.
    pub fuse: Arc<AtomicI64>,
    /// The tokens of earlier keys have been announced as dropped.
    pub revoked_before: Arc<AtomicU64>,
}

impl Cluster {
    /// Every node reaches every other, and takes the tokens that either controller signs.
    pub async fn assert_whole(&self) {
        for from in &self.nodes {
            for to in &self.nodes {
                assert_eq!(from.call(to, "hello").await.unwrap(), "hello");
                assert!(from.peer.identity != Identity::Controller || to.takes(&from.token()));
            }
        }
    }

    pub fn newest(&self, controller: usize) -> u64 {
        self.nodes[controller].keeper.keyring().newest()
    }

    pub async fn replace_keys(&self, controller: usize) -> Result<()> {
        self.wardens[controller].rotate("id", &[]).await?;
        self.wardens[controller].finish(self.newest(controller), &[], false).await
    }

    pub fn assert_rotated(&self) {
        let id = self.newest(0);
        for has in self.nodes.iter().map(|node| node.keeper.show()) {
            assert!(id > 0 && has.stage.sets == [id].into() && has.certified_by == id, "{has:?}");
        }
    }
}

impl Drop for Cluster {
    fn drop(&mut self) {
        self.nodes.iter().for_each(|node| node.network.close());
    }
}

/// It answers the request `wait` only once it is `released`.
#[derive(Default)]
pub struct Echo {
    pub waiting: Notify,
    pub released: Notify,
}

#[async_trait]
impl Endpoint for Echo {
    async fn serve_call(&self, _: &Identity, request: Bytes, _: Duration) -> Bytes {
        if request == "wait" {
            self.waiting.notify_one();
            self.released.notified().await;
        }
        request
    }

    async fn serve_stream(&self, _: &Identity, _: Box<dyn Stream>) {}
}

struct Fused(Arc<TlsNetwork>, Arc<AtomicI64>);

#[async_trait]
impl Network for Fused {
    async fn call(&self, to: &Peer, request: Bytes, _: Duration) -> Result<Bytes> {
        let pass = || match self.1.fetch_sub(1, SeqCst) {
            1.. => Ok(()),
            _ => Err(Problem::unreachable("the fuse has blown")),
        };
        pass()?;
        let reply = self.0.call(to, request, LONG).await;
        pass().and(reply)
    }

    async fn open_stream(&self, to: &Peer) -> std::io::Result<Box<dyn Stream>> {
        self.0.open_stream(to).await
    }

    fn stream_bytes(&self) -> u64 {
        0
    }
}

struct List(Vec<Peer>, Arc<AtomicU64>);

#[async_trait]
impl Roster for List {
    async fn all_nodes(&self) -> Result<Nodes> {
        let hosts = NAMES.into_iter().zip(self.0.clone()).skip(CONTROLLERS);
        Ok(Nodes {
            controllers: self.live_controllers().into_iter().collect(),
            hosts: hosts.map(|(name, peer)| (name.into(), Some(peer))).collect(),
            outsiders: Default::default(),
        })
    }

    async fn host_in_service(&self, name: &str) -> Result<Peer> {
        Ok(self.all_nodes().await?.hosts[name].clone().unwrap())
    }

    fn live_controllers(&self) -> Vec<String> {
        self.0[..CONTROLLERS].iter().map(|peer| peer.address.clone()).collect()
    }

    async fn member_at_risk(&self) -> Result<Option<String>> {
        unreachable!("there is no etcd here")
    }

    fn log(&self, _: LogEvent) {}

    async fn bind(&self, _: &str, _: &str) -> Result<bool> {
        unreachable!("no host joins here")
    }

    async fn note_use(&self, _: &str, _: &InvitationUse) -> Result<bool> {
        unreachable!("no host joins here")
    }

    fn has_noted_use(&self, _: &str, _: &InvitationUse) -> bool {
        unreachable!("no host joins here")
    }

    async fn revoke_keys_before(&self, key_set: u64) -> Result<()> {
        self.1.store(key_set, SeqCst);
        Ok(())
    }

    async fn first_try(&self, _: &str, _: &[String]) -> Result<Option<u64>> {
        Ok(None)
    }

    async fn note_try(&self, _: &str, _: &[String], _: u64) -> Result<()> {
        Ok(())
    }
}
