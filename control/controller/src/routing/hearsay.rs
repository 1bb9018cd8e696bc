//! Where guests are, for a controller that has started and cannot read the ledger.
//!
//! It asks the hosts whose heartbeats it gets. As with a view that has grown old, others must
//! then say that such a host has not been retired.

use std::time::Duration;

use stillpoint_api::{Code, GuestCall, GuestReply, Problem, Result};
use stillpoint_handoff::GuestId;
use stillpoint_protocol::{COMMAND_BUDGET, Heartbeat, Identity, Peer, Role, spawn};
use tokio::time::Instant;

use crate::Controller;

/// A large ledger takes long to read, and its whole fleet must not be asked meanwhile.
const MAX_HOSTS: usize = 1024;

/// By then each host that can has called, so a second claim to a guest shows.
const LISTEN_FOR: Duration = Duration::from_secs(3);

pub struct Heard {
    since: Instant,
    address: String,
    /// Of the heartbeat after which it was last asked, unless that failed.
    asked_at: Option<u64>,
    guests: Vec<Claim>,
}

struct Claim {
    id: GuestId,
    name: String,
    /// None while its process has not answered.
    generation: Option<u64>,
}

impl Controller {
    pub(crate) fn hear_without_ledger(&self, from: &Identity, beat: &Heartbeat) {
        let Identity::Host(name) = from else { return };
        if self.known_hosts.lock().is_retired(name) {
            return;
        }
        let hosts = &mut *self.presence.lock();
        if hosts.len() >= MAX_HOSTS && !hosts.contains_key(name) {
            return;
        }
        let heard = hosts.entry(name.clone()).or_default().hearsay.get_or_insert_with(|| {
            let (address, asked_at, guests) = Default::default();
            Box::new(Heard { since: Instant::now(), address, asked_at, guests })
        });
        heard.address.clone_from(&beat.facts.address);
        if heard.asked_at.replace(beat.digest) == Some(beat.digest) {
            return;
        }
        let peer = Peer { identity: from.clone(), address: heard.address.clone() };
        let (controller, name) = (self.shared(), name.clone());
        spawn(async move {
            let host = controller.host_client(&peer, COMMAND_BUDGET);
            let inventory = host.inventory(false, Vec::new(), None).await;
            let hosts = &mut *controller.presence.lock();
            let Some(heard) = hosts.get_mut(&name).and_then(|it| it.hearsay.as_mut()) else {
                return;
            };
            let Ok(inventory) = inventory else { return heard.asked_at = None };
            let copies = inventory.copies.into_iter();
            let owned = copies.filter(|copy| matches!(copy.role, Role::Owner(_) | Role::Unknown));
            let claims = owned.map(|copy| Claim {
                id: copy.guest.id,
                name: copy.guest.name,
                generation: (copy.role != Role::Unknown).then_some(copy.generation),
            });
            heard.guests = claims.collect();
        });
    }

    pub(crate) fn hosts_by_hearsay(&self, at_most: usize) -> Vec<Peer> {
        let hosts = self.presence.lock();
        let peers = hosts.iter().filter_map(|(host, it)| {
            let address = it.hearsay.as_ref()?.address.clone();
            Some(Peer { identity: Identity::Host(host.clone()), address })
        });
        peers.take(at_most).collect()
    }

    /// By name or id. None if two guests have the name, or it is unclear which claim is the latest.
    pub(crate) fn find_by_hearsay(&self, guest: &str) -> Option<(GuestId, Peer)> {
        let hosts = self.presence.lock();
        let hosts = hosts.iter().filter_map(|(host, it)| Some((host, it.hearsay.as_ref()?)));
        hosts.clone().find(|(_, heard)| heard.since.elapsed() >= LISTEN_FOR)?;
        let wanted = guest.parse::<GuestId>().ok();
        let mut claims: Vec<_> = hosts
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
        let peer = Peer { identity: Identity::Host(host.clone()), address: address.clone() };
        claims.iter().all(|(other, ..)| is_earlier(other)).then_some((latest.id, peer))
    }

    /// Serves commands, and shows guests. All else gets `refusal`.
    pub(crate) async fn call_by_hearsay(
        &self,
        guest: &str,
        call: GuestCall,
        deadline: Instant,
        refusal: Problem,
    ) -> Result<GuestReply> {
        let found = self.find_by_hearsay(guest);
        if let Some((_, Peer { identity: Identity::Host(host), .. })) = &found {
            self.check_not_retired(host).await?;
        }
        match (found, call) {
            (Some((id, _)), GuestCall::Command(call)) => {
                let answer = self.courier.send(&self.shared(), id, call, deadline).await?;
                Ok(GuestReply::Answer { guest_id: id.to_string(), answer })
            }
            (Some((id, peer)), GuestCall::Show) => {
                let shown = self.host_client(&peer, COMMAND_BUDGET).show(id).await;
                Ok(GuestReply::Guest(shown.map_err(in_doubt)?.into()))
            }
            _ => Err(refusal),
        }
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
