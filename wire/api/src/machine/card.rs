//! The rules for a network card, and for the hosts that can take it.

use super::{CardModel, QemuOffer, VmNic, is_plain_name};
use crate::Problem;

/// The network of a hook's card that names none.
pub const DEFAULT_NETWORK: &str = "default";
const MAX_QUEUES: u8 = 64;
/// Below that, IPv4 does not work.
const MIN_MTU: u16 = 68;
/// With its header, a frame has at most 65,535 bytes.
const MAX_MTU: u16 = 65_521;
const MAX_HOOK_DATA_BYTES: usize = 1024;

impl VmNic {
    /// As an operator writes it: a bridge's name, `hook`, or `hook:NETWORK`.
    pub fn on(place: &str) -> Self {
        match place.split_once(':').unwrap_or((place, DEFAULT_NETWORK)) {
            ("hook", network) => Self { network: Some(network.into()), ..Self::default() },
            _ => Self { bridge: place.into(), ..Self::default() },
        }
    }

    /// Whether the host's hook plugs it in.
    pub fn is_hooks(&self) -> bool {
        self.network.is_some()
    }

    /// The name of its bridge or its network.
    pub fn attachment(&self) -> &str {
        self.network.as_ref().unwrap_or(&self.bridge)
    }

    pub fn is_virtio(&self) -> bool {
        self.device.as_ref().is_none_or(|device| device.model == CardModel::Virtio)
    }

    pub fn queue_count(&self) -> usize {
        self.queues.map_or(1, usize::from)
    }

    pub(super) fn check(&self) -> Result<(), Problem> {
        let data_bytes: usize = self.hook_data.iter().map(|text| text.len() + 1).sum();
        let rules = [
            (
                !self.is_hooks() || self.bridge.is_empty(),
                "a card has a bridge or a network, not both",
            ),
            (
                self.is_hooks() || is_plain_name(&self.bridge, 15),
                "a card needs a network, or a bridge's name of 1 to 15 letters, digits, '-', '_' or '.'",
            ),
            (
                self.network.iter().chain(&self.port).all(|name| is_plain_name(name, 63)),
                "a card's network and port are 1 to 63 letters, digits, '-', '_' or '.'",
            ),
            (
                self.is_hooks() || self.port.is_none() && self.hook_data.is_empty(),
                "only a card that a hook plugs in has a port or hook_data",
            ),
            (
                data_bytes <= MAX_HOOK_DATA_BYTES
                    && !self.hook_data.iter().any(|text| text.contains(char::is_control)),
                "a card's hook_data has at most 1024 bytes, and no control characters",
            ),
            (
                self.mtu.is_none_or(|mtu| (MIN_MTU..=MAX_MTU).contains(&mtu)),
                "a card's mtu is from 68 to 65521",
            ),
            (
                self.queues.is_none_or(|queues| (1..=MAX_QUEUES).contains(&queues)),
                "a card has 1 to 64 queues",
            ),
            (self.is_virtio() || self.queue_count() == 1, "only a virtio card has several queues"),
        ];
        rules.iter().find(|(kept, _)| !kept).map_or(Ok(()), |(_, rule)| Err(Problem::invalid(rule)))
    }

    /// The setting that a host lacks for it. It reads on from the host's name.
    pub(super) fn lack(&self, offer: &QemuOffer) -> Option<String> {
        let (flag, names) = match self.is_hooks() {
            true => ("--vm-network", &offer.networks),
            false => ("--vm-bridge", &offer.bridges),
        };
        (!names.contains(self.attachment())).then(|| format!("has no {flag} {}", self.attachment()))
    }

    /// A card keeps its tap for as long as its VM stays on a host. None is a card that is removed.
    pub(crate) fn check_may_become(&self, new: Option<&Self>) -> Result<(), Problem> {
        let rule = match new {
            None if self.is_hooks() => "a card that a hook plugs in cannot be removed",
            Some(new) if new.network != self.network => "a card's network cannot be changed",
            Some(new) if new.vlan != self.vlan => "a card's vlan cannot be changed",
            Some(new) if new.mtu != self.mtu => "a card's mtu cannot be changed",
            Some(new) if new.queue_count() != self.queue_count() => {
                "a card's queues cannot be changed"
            }
            _ => return Ok(()),
        };
        Err(Problem::invalid(rule))
    }
}

#[cfg(test)]
mod tests {
    use serde_json::{Value, json};

    use crate::{QemuOffer, Vm};

    fn vm(card: Value) -> Vm {
        serde_json::from_value(json!({"kernel": "/vms/linux", "nics": [card]})).unwrap()
    }

    #[test]
    fn a_card_that_makes_no_sense_is_refused() {
        for (card, words) in [
            (json!({}), "needs a network"),
            (json!({"bridge": "br0", "network": "a"}), "not both"),
            (json!({"bridge": "br0", "port": "p"}), "only a card that a hook"),
            (json!({"network": "--all"}), "1 to 63"),
            (json!({"network": "a", "port": "p q"}), "1 to 63"),
            (json!({"network": "a", "hook_data": ["a\nb"]}), "control"),
            (json!({"network": "a", "hook_data": vec![""; 1025]}), "1024 bytes"),
            (json!({"network": "a", "mtu": 67}), "from 68"),
            (json!({"network": "a", "queues": 0}), "1 to 64"),
            (json!({"network": "a", "queues": 2, "device": {"model": "e1000"}}), "only a virtio"),
        ] {
            let detail = vm(card.clone()).check().unwrap_err().detail;
            assert!(detail.contains(words), "{card}: {detail}");
        }
    }

    #[test]
    fn a_card_goes_only_where_its_network_and_its_mtu_are() {
        let offer = json!({
            "folders": ["/vms"], "cpus": ["qemu64"], "reads_0_6": true, "networks": ["cloud"],
            "makes_disks": true, "bridges": ["br0"], "bridge_states": {"br0": {"mtu": 1500}},
        });
        let offer: QemuOffer = serde_json::from_value(offer).unwrap();
        let obstacle = |card| vm(card).obstacle_after(None, Some(&offer)).unwrap_or_default();
        assert_eq!(obstacle(json!({"network": "cloud", "mtu": 9000, "vlan": 7})), "");
        assert_eq!(obstacle(json!({"bridge": "br0", "mtu": 1500})), "");
        assert!(obstacle(json!({"bridge": "br0", "mtu": 1501})).contains("an MTU of 1500"));
        assert_eq!(obstacle(json!({"network": "br0"})), "has no --vm-network br0");
        assert_eq!(obstacle(json!({"bridge": "cloud"})), "has no --vm-bridge cloud");
    }

    #[test]
    fn a_change_keeps_all_that_a_tap_was_made_for() {
        let old = vm(json!({"network": "a", "port": "p", "queues": 2}));
        let change = |nics: Value| old.changed(json!({"nics": nics}).as_object().unwrap());
        change(json!([{"network": "a", "port": "q", "queues": 2, "hook_data": ["x"]}])).unwrap();
        for (nics, words) in [
            (json!([]), "removed"),
            (json!([{"network": "b", "queues": 2}]), "network"),
            (json!([{"network": "a"}]), "queues"),
            (json!([{"network": "a", "queues": 2, "mtu": 1400}]), "mtu"),
        ] {
            assert!(change(nics).unwrap_err().detail.contains(words), "{words}");
        }
    }
}
