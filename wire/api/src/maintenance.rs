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
