//! The controller's own machine, which hosts may share, as in a lab.

use async_trait::async_trait;

#[async_trait]
pub trait OwnMachine: Send + Sync {
    /// What a host's daemon would give as its machine's [`boot`](stillpoint_protocol::MachineFacts::boot) here.
    fn boot(&self) -> u64;

    /// The name of a guest of that host which has a process here. Fails if one could be hidden.
    async fn find_guest_of(&self, host: &str) -> std::io::Result<Option<String>>;
}
