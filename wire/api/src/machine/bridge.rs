//! What a host's bridges can carry.

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

/// A bridge as it was when it last passed frames.
#[derive(
    Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, ToSchema,
)]
#[serde(default)]
pub struct BridgeState {
    /// The lowest of its own and its uplinks'.
    pub mtu: u32,
    pub filters_vlans: bool,
    /// False unless `vm_uplink` names it, or just one port can be it.
    pub knows_uplink: bool,
}
