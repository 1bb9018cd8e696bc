//! The rotation of a cluster's authority and token key.

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum KeysState {
    /// One set of keys is trusted.
    Settled,
    /// There are new keys, which some nodes may lack.
    Spreading,
    /// Old and new keys both work, so that clients can change over.
    Overlapping,
    /// Nodes, or etcd's members, are getting certificates from a new authority.
    Finishing,
}

/// The keys, as the controller that answers has them.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Keys {
    pub state: KeysState,
    /// The id of the newest keys. Ids rise, from 0.
    pub key_set: u64,
    /// The authorities that a client should trust, oldest first.
    pub ca_pem: String,
    /// For administrators: the names of the good tokens on record that only old keys have signed.
    pub old_tokens: Vec<String>,
    /// etcd still admits a controller's folder from before the newest keys.
    #[serde(default)]
    pub has_old_etcd_authority: bool,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(default, deny_unknown_fields)]
pub struct RotateKeys {
    /// Hosts by name, and controllers by address, to leave out.
    pub without: Vec<String>,
    /// Accepted as everywhere. A repeat goes on with the rotation that is open.
    pub request_id: Option<String>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct FinishRotation {
    /// The keys that stay. The caller must trust their authority, and bear a token of theirs.
    pub key_set: u64,
    /// Hosts by name, and controllers by address, that may be shut out.
    #[serde(default)]
    pub without: Vec<String>,
    /// Lets the `old_tokens` stop working.
    #[serde(default)]
    pub drop_tokens: bool,
    /// Leaves etcd's authority as it is, so that no member restarts.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub keep_etcd_authority: bool,
    pub request_id: Option<String>,
}
