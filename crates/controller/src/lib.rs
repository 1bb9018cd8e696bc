//! The controller.
#![allow(unused_variables)]

mod config;

use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
pub use config::{ControllerConfig, WallClock};
use stillpoint_api::*;
use stillpoint_ledger::LedgerSource;
use stillpoint_wire::{Endpoint, Entropy, Identity, Network, Stream, refusal};

pub struct Controller {}

impl Controller {
    /// Returns at once. Calls are refused as `unreachable` until the ledger has been read.
    pub async fn start(
        config: ControllerConfig,
        network: Arc<dyn Network>,
        ledger: Arc<dyn LedgerSource>,
        entropy: Arc<Entropy>,
    ) -> Arc<Self> {
        Arc::new(Self {})
    }

    /// Whether it has read the ledger and serves calls.
    pub fn is_ready(&self) -> bool {
        false
    }
}

fn starting() -> Problem {
    Problem::unsent("the controller is starting")
}

#[async_trait]
impl Endpoint for Controller {
    async fn serve_call(&self, from: &Identity, request: Bytes, budget: Duration) -> Bytes {
        refusal(starting())
    }
    async fn serve_stream(&self, from: &Identity, stream: Box<dyn Stream>) {}
}

#[async_trait]
impl GuestService for Controller {
    async fn guest_call(&self, guest: &str, call: GuestCall) -> Result<GuestReply> {
        Err(starting())
    }
}

#[async_trait]
impl FleetService for Controller {
    async fn create_guest(&self, guest: NewGuest) -> Result<Guest> {
        Err(starting())
    }
    async fn guests(&self, filter: Filter) -> Result<Page<GuestSummary>> {
        Err(starting())
    }
    async fn migrate(&self, migration: NewMigration) -> Result<Migration> {
        Err(starting())
    }
    async fn migration(&self, id: &str) -> Result<Migration> {
        Err(starting())
    }
    async fn cancel_migration(&self, id: &str) -> Result<Migration> {
        Err(starting())
    }
    async fn migrations(&self, filter: Filter) -> Result<Page<Migration>> {
        Err(starting())
    }
    async fn start_drain(&self, drain: NewDrain) -> Result<Drain> {
        Err(starting())
    }
    async fn drain(&self, id: &str) -> Result<Drain> {
        Err(starting())
    }
    async fn cancel_drain(&self, id: &str) -> Result<Drain> {
        Err(starting())
    }
    async fn drains(&self, filter: Filter) -> Result<Page<Drain>> {
        Err(starting())
    }
    async fn hosts(&self, filter: Filter) -> Result<Page<Host>> {
        Err(starting())
    }
    async fn set_cordon(
        &self,
        host: &str,
        cordoned: bool,
        request_id: Option<String>,
    ) -> Result<Host> {
        Err(starting())
    }
    async fn retire(&self, host: &str) -> Result<Host> {
        Err(starting())
    }
    async fn host_stats(&self, host: &str) -> Result<HostStats> {
        Err(starting())
    }
    async fn snapshots(&self, filter: Filter) -> Result<Page<Snapshot>> {
        Err(starting())
    }
    async fn snapshot(&self, id: &str) -> Result<Snapshot> {
        Err(starting())
    }
    async fn delete_snapshot(&self, id: &str) -> Result<()> {
        Err(starting())
    }
}
