//! Rebalances: evening out hosts' use of memory.

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::{DrainState, Filter, NewDrain, Page};

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Rebalance {
    /// Its migrations have this as their `drain`.
    pub id: String,
    /// It is `done` once no further move helps, and is never `blocked`.
    pub state: DrainState,
    /// Why it is `done` although more moves might help. At most 20 reasons are given.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub given_up: Vec<String>,
    pub dry_run: bool,
    /// As they are now, or as a dry run would leave them.
    pub hosts: Vec<BalancedHost>,
    /// Of a dry run.
    pub moves: Vec<PlannedMove>,
    pub in_flight: u32,
    /// So far, or in the whole of a dry run.
    pub moved_guests: u32,
    pub moved_bytes: u64,
    pub elapsed_s: f64,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct BalancedHost {
    pub name: String,
    pub memory_bytes: u64,
    pub used_bytes: u64,
    /// One that takes no guests is left as it is.
    pub takes_guests: bool,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct PlannedMove {
    pub guest: String,
    pub from: String,
    pub to: String,
}

#[async_trait::async_trait]
pub trait RebalanceService: Send + Sync {
    async fn start_rebalance(&self, new: NewDrain, caller: &str) -> crate::Result<Rebalance>;
    async fn rebalance(&self, id: &str) -> crate::Result<Rebalance>;
    async fn rebalances(&self, filter: Filter) -> crate::Result<Page<Rebalance>>;
    async fn cancel_rebalance(&self, id: &str) -> crate::Result<Rebalance>;
}
