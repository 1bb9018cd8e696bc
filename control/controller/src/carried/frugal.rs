//! Spares exchanges their handshakes when very many hosts need one.
//!
//! Each cordon concerns six carriers, so a large drain would have most of the fleet dialled, twice.
//! A few are still dialled, since a call that fails is how a one-way firewall shows.

use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use stillpoint_api::Result;
use stillpoint_protocol::{Network, Peer, Stream};

use crate::Controller;

/// The network, by the connection of the host's heartbeats once the dials are used up.
pub struct Frugal<'a>(pub &'a Controller);

#[async_trait]
impl Network for Frugal<'_> {
    async fn call(&self, to: &Peer, request: Bytes, budget: Duration) -> Result<Bytes> {
        let Controller { network, exchanges, .. } = self.0;
        if !network.is_connected(to) && !exchanges.lock().take_dial() {
            match network.call_back(to, request.clone(), budget).await {
                Err(problem) if problem.unsent => {}
                outcome => return outcome,
            }
        }
        network.call(to, request, budget).await
    }

    async fn open_stream(&self, to: &Peer) -> std::io::Result<Box<dyn Stream>> {
        self.0.network.open_stream(to).await
    }

    fn stream_bytes(&self) -> u64 {
        self.0.network.stream_bytes()
    }
}
