//! Where guests are, for a controller that has started and cannot read the ledger.
//!
//! It asks the hosts that it last knew, and those whose heartbeats it gets. As with a view that has
//! grown old, others must then say that such a host has not been retired.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use parking_lot::Mutex;
use stillpoint_api::{Code, Problem};
use stillpoint_handoff::GuestId;
use stillpoint_protocol::{HostClient, Identity, Network, Peer, Role, digest, spawn};
use tokio::sync::Semaphore;
use tokio::time::Instant;

/// A large ledger takes long to read, and its whole fleet must not be asked meanwhile. Nor are more
/// ever asked at once.
const MAX_HOSTS: usize = 1024;

/// By then each host that can has called, so a second claim to a guest shows.
const LISTEN_FOR: Duration = Duration::from_secs(3);

const ANSWER_WITHIN: Duration = Duration::from_secs(2);

pub struct Hearsay {
    network: Arc<dyn Network>,
    turns: Semaphore,
    /// The ledger is not just slow to read, so any number of hosts is heard.
    has_ledger_failed: AtomicBool,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    hosts: BTreeMap<String, Heard>,
    /// When the first host called or answered.
    since: Option<Instant>,
    /// Those that have, by their spots on the record's ring.
    ring: BTreeSet<(u64, String)>,
    /// By each claim's name and by its id, with its host and its place among that host's.
    claims: BTreeSet<(String, String, usize)>,
}

#[derive(Default)]
struct Heard {
    spot: u64,
    address: String,
    is_being_asked: bool,
    /// Of the guests that it last gave, unless a later question failed.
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

fn index_entries<'a>(
    host: &'a str,
    claims: &'a [Claim],
) -> impl Iterator<Item = (String, String, usize)> + 'a {
    claims.iter().enumerate().flat_map(move |(place, claim)| {
        [claim.name.clone(), claim.id.to_string()].map(|key| (key, host.into(), place))
    })
}

impl State {
    fn note_heard(&mut self, host: &str, address: &str) {
        let Some(heard) = self.hosts.get_mut(host) else { return };
        heard.address = address.into();
        self.since.get_or_insert_with(Instant::now);
        self.ring.insert((heard.spot, host.into()));
    }

    fn peer_of(&self, host: &str) -> Peer {
        peer(host, &self.hosts[host].address)
    }
}

impl Hearsay {
    pub(crate) fn new(network: Arc<dyn Network>) -> Arc<Self> {
        Arc::new(Self {
            network,
            turns: Semaphore::new(MAX_HOSTS),
            has_ledger_failed: false.into(),
            state: Mutex::default(),
        })
    }

    pub fn note_ledger(&self, has_failed: bool) {
        self.has_ledger_failed.store(has_failed, Ordering::Relaxed);
    }

    /// Asks the host for its guests, unless the digest in its `heartbeat` says that they are the same.
    pub fn ask(self: &Arc<Self>, host: &str, spot: u64, address: &str, heartbeat: Option<u64>) {
        let has_failed = self.has_ledger_failed.load(Ordering::Relaxed);
        let state = &mut *self.state.lock();
        if !has_failed && state.hosts.len() >= MAX_HOSTS && !state.hosts.contains_key(host) {
            return;
        }
        let heard = state.hosts.entry(host.into()).or_insert(Heard { spot, ..Heard::default() });
        let is_known = heartbeat.is_some() && heartbeat == heard.digest;
        if !is_known && !std::mem::replace(&mut heard.is_being_asked, true) {
            spawn(self.clone().take_claims(host.into(), peer(host, address)));
        }
        if heartbeat.is_some() {
            state.note_heard(host, address);
        }
    }

    async fn take_claims(self: Arc<Self>, host: String, peer: Peer) {
        let _turn = self.turns.acquire().await;
        // The ledger may have been read meanwhile.
        if !self.state.lock().hosts.contains_key(&host) {
            return;
        }
        let client = HostClient { network: &*self.network, peer: &peer, budget: ANSWER_WITHIN };
        let inventory = client.inventory(false, Vec::new(), None).await;
        let state = &mut *self.state.lock();
        let Some(heard) = state.hosts.get_mut(&host) else { return };
        heard.is_being_asked = false;
        let Ok(mut inventory) = inventory else { return heard.digest = None };
        inventory.copies.retain(|copy| matches!(copy.role, Role::Owner(_) | Role::Unknown));
        heard.digest = Some(digest(inventory.copies.iter().map(|it| (it.guest.id, it.generation))));
        let claims = inventory.copies.into_iter().map(|copy| Claim {
            id: copy.guest.id,
            name: copy.guest.name,
            generation: (copy.role != Role::Unknown).then_some(copy.generation),
        });
        let earlier = std::mem::replace(&mut heard.guests, claims.collect());
        index_entries(&host, &earlier).for_each(|entry| _ = state.claims.remove(&entry));
        state.claims.extend(index_entries(&host, &heard.guests));
        state.note_heard(&host, &peer.address);
    }

    /// The ledger has been read.
    pub fn forget(&self) {
        *self.state.lock() = State::default();
    }

    /// Of those that have called or answered: the one at that spot of the ring, and those before it.
    pub fn hosts_up_to(&self, spot: u64, at_most: usize) -> Vec<Peer> {
        let state = self.state.lock();
        let after = (spot.wrapping_add(1), String::new());
        let ring = state.ring.range(..&after).rev().chain(state.ring.range(&after..).rev());
        ring.map(|(_, host)| state.peer_of(host)).take(at_most).collect()
    }

    /// By name or id. None if two guests have the name, or it is unclear which claim is the latest.
    pub fn find(&self, guest: &str) -> Option<(GuestId, Peer)> {
        let state = self.state.lock();
        state.since.filter(|since| since.elapsed() >= LISTEN_FOR)?;
        let key = guest.parse::<GuestId>().map_or(guest.into(), |id| id.to_string());
        let from_there = state.claims.range((key.clone(), String::new(), 0)..);
        let mut claims: Vec<_> = from_there
            .take_while(|(other, ..)| *other == key)
            .map(|(_, host, place)| (&state.hosts[host].guests[*place], host))
            .collect();
        // A host that has died since the guest left it never takes its claim back.
        claims.sort_by_key(|(claim, _)| claim.generation);
        let (latest, host) = claims.pop()?;
        let is_earlier = |other: &Claim| {
            other.id == latest.id
                && other.generation.is_some()
                && other.generation < latest.generation
        };
        claims.iter().all(|(other, _)| is_earlier(other)).then(|| (latest.id, state.peer_of(host)))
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
