//! The connection on which a destination renounces.
//!
//! One that has gone deaf cannot dial, and TCP sends nothing behind a segment that was never
//! acknowledged. So only an idle connection gets a word out, and any other call would use it up.

use std::future::pending;
use std::time::Duration;

use stillpoint_handoff::Mark;
use stillpoint_protocol::{Network, PeerClient};
use tokio::time::{Instant, sleep};

use super::Part;
use crate::Host;

/// A shorter round trip takes little of the patience for go.
const FAR: Duration = Duration::from_millis(100);
/// A page stream takes a longer one for silence.
const FARTHEST: Duration = Duration::from_secs(1);

/// Sooner than the network closes an idle connection.
const GREET_EVERY: Duration = Duration::from_secs(20);

impl Host {
    pub(super) async fn keep_a_way_open(&self, part: &Part) {
        let own = || self.network.with_own_connections().unwrap_or_else(|| self.network.clone());
        let network = &**part.way_out.get_or_init(own);
        while let Some(peer) = &part.trace.label.peer {
            let time_a_greeting = async || {
                let began = Instant::now();
                let to = PeerClient { network, peer, budget: GREET_EVERY };
                to.greet(None).await.ok().map(|()| began.elapsed())
            };
            // The first may have included a handshake.
            if time_a_greeting().await > Some(FAR)
                && let Some(round_trip) = time_a_greeting().await
            {
                part.allow_for(round_trip.min(FARTHEST));
            }
            sleep(GREET_EVERY).await;
        }
        pending().await
    }

    pub(super) fn network_to_say<'a>(&'a self, part: &'a Part, mark: Mark) -> &'a dyn Network {
        &**part.way_out.get().filter(|_| mark == Mark::Renounced).unwrap_or(&self.network)
    }
}
