//! Carries a controller's calls on a guest to the guest's host.
//!
//! This crate cannot see the view. It goes by a [`Directory`] of hints, which the controller fills,
//! and the host judges each command and its token. What a hint cannot say, such as that a guest is
//! lost or does not exist, is left to the controller's [`SlowPath`].

mod commands;
mod crowds;
mod directory;
mod follow;
mod hearsay;
#[cfg(test)]
mod tests;
mod ways;

use std::sync::Arc;
use std::time::Duration;

use stillpoint_api::Result;
use stillpoint_handoff::GuestId;
use stillpoint_protocol::{Courier, Entropy, Identity, Network, Peer};
use tokio::time::Instant;

pub use crate::directory::{Directory, GuestHint, HostHint, Outline, Whereabouts};
pub use crate::hearsay::{Hearsay, in_doubt};

pub struct Router {
    /// This controller's own.
    address: String,
    network: Arc<dyn Network>,
    ways: ways::Ways,
    crowds: crowds::Crowds,
    pub directory: Directory,
    pub hearsay: Arc<Hearsay>,
    pub courier: Courier,
}

/// What only the view or the ledger can say.
pub trait SlowPath: Sync {
    /// It must not wait for the view while it succeeds.
    fn check_loaded(&self) -> Result<()>;

    /// Where others say that the guest is, while the ledger has not been read.
    fn hearsay_of(&self, guest: &str) -> impl Future<Output = Option<(GuestId, Peer)>> + Send;

    /// For a guest that the directory lacks. A call for it `has_left` if any host may have served it.
    fn whereabouts(
        &self,
        guest: GuestId,
        has_left: bool,
        by: Instant,
    ) -> impl Future<Output = Result<Whereabouts>> + Send;

    /// For a guest that the directory lacks: the host on which it lives or starts.
    fn home_of(&self, guest: GuestId) -> Option<Arc<str>>;

    /// For a host whose address the directory lacks.
    fn address_of(&self, host: &str) -> Result<Peer>;

    /// It must cost nothing while the directory is current.
    fn check_in_service(&self, host: &str) -> impl Future<Output = Result<()>> + Send;

    /// The host lacks a guest that the ledger gives it.
    fn report_absence(&self, host: &str);
}

impl Router {
    pub fn new(address: String, network: Arc<dyn Network>, entropy: Arc<Entropy>) -> Self {
        Self {
            hearsay: Hearsay::new(network.clone()),
            address,
            network,
            ways: ways::Ways::default(),
            crowds: crowds::Crowds::default(),
            directory: Directory::default(),
            courier: Courier::new(entropy),
        }
    }
}

fn time_until(deadline: Instant) -> Duration {
    deadline.saturating_duration_since(Instant::now())
}

pub fn name_of(peer: &Peer) -> &str {
    match &peer.identity {
        Identity::Host(name) => name,
        Identity::Controller => &peer.address,
    }
}
