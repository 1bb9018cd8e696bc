//! The routes of rebalances.

use stillpoint_api::{NewDrain, Rebalance, Result};

use super::server::Pace;
use super::{Client, path, stamp};

impl Client {
    pub async fn start_rebalance(&self, mut new: NewDrain) -> Result<Rebalance> {
        stamp(&mut new.request_id);
        self.post(Pace::Ordinary, "/v1/rebalances".into(), &new).await
    }

    pub async fn rebalance(&self, id: &str) -> Result<Rebalance> {
        self.get(Pace::Ordinary, path("rebalances", id, "")).await
    }

    pub async fn cancel_rebalance(&self, id: &str) -> Result<Rebalance> {
        self.post_once(path("rebalances", id, "/cancel")).await
    }
}
