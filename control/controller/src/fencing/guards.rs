//! What keeps a silent host's power from being cut unasked.

use std::collections::BTreeSet;
use std::time::Duration;

use futures_util::future::join_all;
use stillpoint_protocol::{ControllerClient, Identity, Peer};
use stillpoint_state::fencing::record::FenceRecord;
use stillpoint_state::hosts::heartbeat_interval;
use stillpoint_state::view::{HostEntry, View};

use crate::Controller;

/// A ledger that has been away for so long has had an outage.
pub(super) const OUTAGE: Duration = Duration::from_secs(3);
/// For so long after one, and for some heartbeats more, hosts may still be finding their way back.
const SETTLING: Duration = Duration::from_secs(20);
const SETTLING_HEARTBEATS: u32 = 10;

/// Half of it is for the knock, in which the kernel repeats a lost packet once.
const KNOCK_BUDGET: Duration = Duration::from_secs(3);
/// Of its rack, and as many of the fleet, besides its neighbours.
const WITNESSES: usize = 3;

/// Hosts that may reach one which no controller does.
fn witnesses(view: &View, host: &HostEntry) -> BTreeSet<Peer> {
    let peer = |name: &str| view.hosts.get(name).filter(|it| it.is_up())?.peer();
    let mates = host.rack().and_then(|rack| view.racks.get(rack)).into_iter().flatten();
    let mates = mates.filter_map(|name| peer(name)).take(WITNESSES);
    let others = view.openings.iter().filter_map(|(.., name)| peer(name)).take(WITNESSES);
    let neighbours = view.neighbours(&host.name).into_iter().filter_map(|it| peer(&it.name));
    let tickets = view.attempts_of(host).map(|record| record.ticket());
    let partners = tickets.flat_map(|it| [&it.from, &it.to]).filter_map(|name| peer(name));
    mates.chain(others).chain(neighbours).chain(partners.take(WITNESSES)).collect()
}

impl Controller {
    /// The guards that take no call.
    pub(super) fn check_may_cut(&self, view: &View, host: &HostEntry) -> Result<(), String> {
        let settling = SETTLING + heartbeat_interval(view) * SETTLING_HEARTBEATS;
        let outage = self.vigil.lock().awake_since().max(*self.fencing.last_outage.lock());
        let reason = if host.is_up() || host.uncalled().is_some() {
            "its heartbeats arrive"
        } else if host.is_expected_down() {
            "it was emptied for a patch or a reboot"
        } else if FenceRecord::of(view, &host.name).is_partitioned || view.looks_partitioned(host) {
            "it fell silent together with others, as in a partition"
        } else if !host.is_one_machine() {
            "a second machine has its name"
        } else if outage.elapsed() < settling {
            "the control plane has only just come back"
        } else {
            return Ok(());
        };
        Err(reason.into())
    }

    /// Refuses if the machine answers anybody, or if that is not known. Returns whether another host
    /// has tried it too.
    pub(super) async fn check_answers_nobody(&self, name: &str) -> Result<bool, String> {
        let (addresses, hosts) = {
            let addresses = self.addresses_of(name);
            let view = self.store.view();
            (addresses, view.hosts.get(name).map(|it| witnesses(&view, it)).unwrap_or_default())
        };
        let controllers = self.other_controllers().into_iter();
        let controllers =
            controllers.map(|address| Peer { identity: Identity::Controller, address });
        let askers = Vec::from_iter(controllers.chain(hosts));
        let mut has_witness = false;
        for address in &addresses {
            let knock = async |peer: &Peer| match peer.identity {
                Identity::Host(_) => {
                    self.host_client(peer, KNOCK_BUDGET).knock(address.clone()).await
                }
                Identity::Controller => {
                    let (network, budget) = (&*self.network, KNOCK_BUDGET);
                    ControllerClient { network, peer, budget }.knock(address.clone()).await
                }
            };
            let own = self.network.knock(address, KNOCK_BUDGET / 2);
            let (own, others) = tokio::join!(biased; own, join_all(askers.iter().map(knock)));
            if others.iter().chain([&own]).any(|answer| matches!(answer, Ok(true))) {
                return Err("its machine answers on the network, so its guests may be alive".into());
            }
            own.map_err(|problem| problem.detail)?;
            for (peer, answer) in askers.iter().zip(others) {
                has_witness |= answer.is_ok() && peer.identity != Identity::Controller;
                if answer.is_err() && self.live_controllers().contains(&peer.address) {
                    return Err(format!("the controller {} may reach it", peer.address));
                }
            }
        }
        self.check_is_unheard(name).await.map(|()| has_witness)
    }

    pub(super) async fn check_is_unheard(&self, name: &str) -> Result<(), String> {
        match self.find_alive(name, |_| true).await {
            Ok(None) => Ok(()),
            Ok(Some(alive)) => Err(alive.to_string()),
            Err(doubt) => Err(doubt.detail),
        }
    }
}
