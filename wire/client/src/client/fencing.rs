//! The calls about hosts' power.

use stillpoint_api::{FenceHost, FenceRack, FencedRack, Host, Result};

use super::server::Pace;
use super::{Client, path, stamp};

impl Client {
    pub async fn fence(&self, host: &str, mut order: FenceHost) -> Result<Host> {
        stamp(&mut order.request_id);
        self.post(Pace::Lengthy, path("hosts", host, "/fence"), &order).await
    }

    pub async fn fence_rack(&self, rack: &str, mut order: FenceRack) -> Result<FencedRack> {
        stamp(&mut order.request_id);
        self.post(Pace::Lengthy, path("racks", rack, "/fence"), &order).await
    }
}
