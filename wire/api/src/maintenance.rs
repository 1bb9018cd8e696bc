//! What a guest's owner allows, and is told, when its host is emptied.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

/// A drain may wait this long for one guest.
pub const MAX_NOTICE: Duration = Duration::from_secs(3600);

/// What a rollout does with a pinned guest.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum IfPinned {
    /// It blocks its host.
    #[default]
    Wait,
    /// It is shut down by its power button, stays through the patch, and is started again.
    Shutdown,
}

impl IfPinned {
    pub fn is_wait(&self) -> bool {
        *self == Self::Wait
    }
}

impl std::str::FromStr for IfPinned {
    type Err = serde::de::value::Error;

    fn from_str(word: &str) -> Result<Self, Self::Err> {
        crate::variant(word)
    }
}

/// What drains and rollouts have in store for one guest.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Maintenance {
    pub guest: String,
    pub guest_id: String,
    pub host: String,
    pub notice: Option<Notice>,
    /// The rollout that has shut it down, and is to start it again. A shutdown cancels that.
    pub shut_down_by: Option<String>,
    /// Its host is being patched, and refuses to start it.
    pub locked: bool,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Notice {
    /// The `subject` of its events.
    pub id: String,
    /// A drain's, a rollout's or a rebalance's id.
    pub drain: String,
    /// Otherwise it is to be moved.
    pub shuts_down: bool,
    /// The drain waits for this long yet. It may act at any time after that.
    pub left_s: f64,
    pub acknowledged: bool,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Acknowledgement {
    /// The notice's `id`, so that a late repeat ends no later wait.
    pub notice: String,
}

#[async_trait::async_trait]
pub trait MaintenanceService: Send + Sync {
    /// `guest` is a name or an id.
    async fn maintenance(&self, guest: &str) -> crate::Result<Maintenance>;
    async fn acknowledge(&self, guest: &str, notice: &str) -> crate::Result<Maintenance>;
}
