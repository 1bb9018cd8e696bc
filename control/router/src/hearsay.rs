//! Where guests are, for a controller that has started and cannot read the ledger.
//!
//! It asks the hosts that it last knew, and those whose heartbeats it gets. As with a view that has
//! grown old, others must then say that such a host has not been retired.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use stillpoint_api::{Code, Problem};
use stillpoint_handoff::GuestId;
use stillpoint_protocol::{HostClient, Identity, Network, Peer, Role, digest, spawn};
use tokio::time::Instant;

/// A large ledger takes long to read, and its whole fleet must not be asked meanwhile.
const MAX_HOSTS: usize = 1024;

/// By then each host that can has called, so a second claim to a guest shows.
const LISTEN_FOR: Duration = Duration::from_secs(3);

const ANSWER_WITHIN: Duration = Duration::from_secs(2);

pub struct Hearsay {
    network: Arc<dyn Network>,
    hosts: Mutex<BTreeMap<String, Heard>>,
}

#[derive(Default)]
struct Heard {
    /// None until it has called or answered.
    since: Option<Instant>,
    address: String,
    /// Of the guests that it was last asked for, unless that failed.
    digest: Option<u64>,
    guests: Vec<Claim>,
}

struct Claim {
    id: GuestId,
    name: String,
    /// None while its process has not answered.
    generation: Option<u64>,
}

fn peer(host: &str, address: &str) -> Peer {
    Peer { identity: Identity::Host(host.into()), address: address.into() }
}

impl Hearsay {
    pub(crate) fn new(network: Arc<dyn Network>) -> Arc<Self> {
        Arc::new(Self { network, hosts: Mutex::default() })
    }

    /// Asks the host for its guests, unless the digest in its `heartbeat` says that they are the same.
    pub fn ask(self: &Arc<Self>, host: &str, address: &str, heartbeat: Option<u64>) {
        let hosts = &mut *self.hosts.lock();
        if hosts.len() >= MAX_HOSTS && !hosts.contains_key(host) {
            return;
        }
        let heard = hosts.entry(host.into()).or_default();
        if let Some(digest) = heartbeat {
            heard.since.get_or_insert_with(Instant::now);
            heard.address = address.into();
            if heard.digest.replace(digest) == Some(digest) {
                return;
            }
        }
        spawn(self.clone().take_claims(host.into(), peer(host, address)));
    }

    async fn take_claims(self: Arc<Self>, host: String, peer: Peer) {
        let client = HostClient { network: &*self.network, peer: &peer, budget: ANSWER_WITHIN };
        let inventory = client.inventory(false, Vec::new(), None).await;
        let hosts = &mut *self.hosts.lock();
        let Some(heard) = hosts.get_mut(&host) else { return };
        let Ok(mut inventory) = inventory else { return heard.digest = None };
        inventory.copies.retain(|copy| matches!(copy.role, Role::Owner(_) | Role::Unknown));
        heard.since.get_or_insert_with(Instant::now);
        heard.address = peer.address;
        heard.digest = Some(digest(inventory.copies.iter().map(|it| (it.guest.id, it.generation))));
        let claims = inventory.copies.into_iter().map(|copy| Claim {
            id: copy.guest.id,
            name: copy.guest.name,
            generation: (copy.role != Role::Unknown).then_some(copy.generation),
        });
        heard.guests = claims.collect();
    }

    /// The ledger has been read.
    pub fn forget(&self) {
        self.hosts.lock().clear();
    }

    pub fn hosts(&self, at_most: usize) -> Vec<Peer> {
        let hosts = self.hosts.lock();
        let heard = hosts.iter().filter(|(_, heard)| heard.since.is_some());
        heard.map(|(host, heard)| peer(host, &heard.address)).take(at_most).collect()
    }

    /// By name or id. None if two guests have the name, or it is unclear which claim is the latest.
    pub fn find(&self, guest: &str) -> Option<(GuestId, Peer)> {
        let hosts = self.hosts.lock();
        hosts.values().filter_map(|it| it.since).find(|since| since.elapsed() >= LISTEN_FOR)?;
        let wanted = guest.parse::<GuestId>().ok();
        let mut claims: Vec<_> = hosts
            .iter()
            .flat_map(|(host, heard)| heard.guests.iter().map(move |it| (it, host, &heard.address)))
            .filter(|(it, ..)| wanted.map_or(it.name == guest, |wanted| it.id == wanted))
            .collect();
        // A host that has died since the guest left it never takes its claim back.
        claims.sort_by_key(|(claim, ..)| claim.generation);
        let (latest, host, address) = claims.pop()?;
        let is_earlier = |other: &Claim| {
            other.id == latest.id
                && other.generation.is_some()
                && other.generation < latest.generation
        };
        claims.iter().all(|(other, ..)| is_earlier(other)).then(|| (latest.id, peer(host, address)))
    }
}

/// One host cannot say that a guest does not exist.
pub fn in_doubt(problem: Problem) -> Problem {
    match problem.code {
        Code::NotHere | Code::NotFound => {
            Problem::unreachable(format!("{problem}, and the ledger cannot be read"))
        }
        _ => problem,
    }
}
