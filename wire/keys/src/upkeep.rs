//! Each node asks by itself whether it needs newer keys or a new certificate.

use std::sync::Arc;
use std::time::Duration;

use rand::seq::IndexedRandom;
use stillpoint_api::{Code, Problem, Result};
use stillpoint_protocol::KeyClient;
use stillpoint_transport::TlsNetwork;
use tokio::time::sleep;

use crate::warden::CHECK_BUDGET;
use crate::{Keeper, Warden};

const FIRST_AFTER: Duration = Duration::from_secs(1);
const CHECK_EVERY: Duration = Duration::from_secs(60);

pub async fn keep_host_current(keeper: Arc<Keeper>, network: Arc<TlsNetwork>) {
    let check = || async {
        // So that this costs no handshake.
        let peers = network.connected_controllers();
        let peer = peers.choose(&mut rand::rng());
        let peer = peer.ok_or_else(|| Problem::unsent("no controller is connected"))?;
        let controller = KeyClient { network: &*network, peer, budget: CHECK_BUDGET };
        controller.keys_check(keeper.credentials.identity().clone(), None, keeper.show()).await
    };
    tokio::join!(repeat(&keeper, check), keeper.clone().keep_standing());
}

pub async fn keep_controller_current(warden: Arc<Warden>) {
    let check = || async {
        if warden.roster.live_controllers().is_empty() {
            return Err(Problem::unsent("the ledger has not been read"));
        }
        let renewed = warden.renew_own().await;
        // Release 0.5.0 recorded no drop, and a ledger may have lost one.
        let revoked = warden.roster.revoke_keys_before(warden.keeper.keyring().oldest()).await;
        renewed.and(revoked).and(warden.catch_up(&warden.other_controllers()).await)
    };
    repeat(&warden.keeper, check).await;
}

async fn repeat<F: Future<Output = Result<()>>>(keeper: &Keeper, check: impl Fn() -> F) {
    let usual = keeper.renew_after.clamp(FIRST_AFTER, CHECK_EVERY);
    let mut wait = FIRST_AFTER;
    loop {
        sleep(wait.mul_f64(rand::random_range(0.5..1.0))).await;
        wait = match check().await {
            Ok(()) => usual,
            // Release 0.4.0 refuses the call as invalid.
            Err(problem) if problem.retryable || problem.code == Code::Invalid => {
                usual.min(wait * 2)
            }
            Err(problem) => {
                tracing::warn!(%problem, "this node's keys were not renewed, and stay as they are");
                CHECK_EVERY
            }
        };
    }
}
