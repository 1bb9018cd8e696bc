//! What a host's bridges can carry.

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use super::{QemuOffer, Vm, VmNic};

/// A bridge as it was when it last passed frames.
#[derive(
    Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize, ToSchema,
)]
#[serde(default)]
pub struct BridgeState {
    /// The lowest of its own and its uplinks'.
    pub mtu: u32,
    pub filters_vlans: bool,
    /// False unless `vm_uplink` names it, or just one port can be it.
    pub knows_uplink: bool,
}

impl Vm {
    /// Why a host cannot take it from the `last`, if it has had one. It reads on from the host's name.
    pub fn obstacle_after(
        &self,
        last: Option<&QemuOffer>,
        offer: Option<&QemuOffer>,
    ) -> Option<String> {
        self.obstacle(offer).or_else(|| self.nics.iter().find_map(|nic| nic.obstacle(last, offer?)))
    }
}

impl VmNic {
    /// The one address from which its guest may send, if it is filtered.
    pub fn only_sender(&self) -> Option<&str> {
        self.mac.as_deref().filter(|_| self.mac_filter == Some(true))
    }

    /// Without an `mtu`, only its guest knows how large its frames are, so they may be as large as
    /// they can be now.
    fn obstacle(&self, last: Option<&QemuOffer>, offer: &QemuOffer) -> Option<String> {
        let Self { bridge, vlan, .. } = self;
        let BridgeState { mtu, filters_vlans, .. } = offer.bridge_states.get(bridge)?;
        if vlan.is_some() && !filters_vlans {
            return Some(format!("does not filter VLANs on {bridge}; set its vlan_filtering to 1"));
        }
        let had = || Some(last?.bridge_states.get(bridge)?.mtu);
        let needed = self.mtu.map(u32::from).or_else(had)?;
        (*mtu < needed).then(|| {
            format!(
                "has an MTU of {mtu} on {bridge} or its uplink, and the VM's network has {needed}"
            )
        })
    }
}
