//! The routes of rebalances.

use stillpoint_api::{Filter, NewDrain, Page, Rebalance, Result};

use super::server::Pace;
use super::{Client, path, stamp};
use crate::RebalanceList;

impl Client {
    pub async fn start_rebalance(&self, mut new: NewDrain) -> Result<Rebalance> {
        stamp(&mut new.request_id);
        self.post(Pace::Ordinary, "/v1/rebalances".into(), &new).await
    }

    pub async fn rebalance(&self, id: &str) -> Result<Rebalance> {
        self.get(Pace::Ordinary, path("rebalances", id, "")).await
    }

    pub async fn rebalances(&self, filter: Filter) -> Result<Page<Rebalance>> {
        self.list::<RebalanceList, _>("rebalances", &filter).await
    }

    pub async fn cancel_rebalance(&self, id: &str) -> Result<Rebalance> {
        self.post_once(path("rebalances", id, "/cancel")).await
    }
}
