//! The rules that placement keeps for a guest.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::Span;

pub type Labels = BTreeMap<String, String>;

/// The label that names a host's rack.
pub const RACK: &str = "rack";

/// What operators have said of a guest. It stays with the guest wherever that goes.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(default)]
pub struct Rules {
    /// For selecting guests.
    pub labels: BTreeMap<String, String>,
    /// Labels that its host must have.
    pub requires: BTreeMap<String, String>,
    pub spread: Option<Spread>,
    /// It is never moved, and blocks a drain by name.
    pub pinned: bool,
    /// No move of it gets a higher limit on its blackout.
    pub max_blackout: Option<Span>,
    /// The least share of its speed that a throttle leaves it, from 0 to 1.
    pub min_progress: Option<f64>,
}

/// No two guests of a group share a host or a value of `by`, and no two move at once.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Spread {
    pub group: String,
    /// `host` (the default), or a host label such as `rack`.
    #[serde(default = "Spread::by_host")]
    pub by: String,
}

impl Spread {
    fn by_host() -> String {
        "host".to_owned()
    }

    /// None if the group is spread by host.
    pub fn label(&self) -> Option<&str> {
        Some(self.by.as_str()).filter(|by| *by != "host")
    }
}
