//! A domain's network cards. One whose network cannot be kept is refused.

use stillpoint_api::{CardDevice, CardModel, DEFAULT_NETWORK, VmNic, variant};

use crate::devices::virtio_mode;
use crate::xml::Element;
use crate::{LossKind, Reader, Refusal};

impl Reader<'_> {
    pub fn card(&mut self, node: Element) -> Result<(), Refusal> {
        node.child("link").inspect(|link| _ = link.allow("state", &["up"]));
        let mac = node.attribute_of("mac", "address");
        let name = format!("the card {}", mac.unwrap_or("without an address"));
        node.child("mac").inspect(|it| it.ignore_attributes(&["type"]));
        node.ignore_children(&["alias", "target"]);
        // Whether vhost or QEMU carries its frames.
        node.attribute_of("driver", "name");
        let mut card = VmNic {
            mac: mac.map(Into::into),
            mtu: node.number_of("mtu", "size")?,
            vlan: vlan_of(node, &name)?,
            mac_filter: Some(self.mac_filter(node, &name)),
            device: Some(self.card_device(node, &name)?),
            ..self.attachment(node, &name)?
        };
        if card.is_virtio() {
            card.queues = node.number_of("driver", "queues")?.filter(|queues| *queues > 1);
        }
        self.vm.nics.push(card);
        Ok(())
    }

    /// The host's hook takes libvirt's place for a virtual switch, and for a bare tap.
    fn attachment(&self, node: Element, name: &str) -> Result<VmNic, Refusal> {
        let kind = node.attribute("type");
        let source = ["network", "bridge", "dev"].map(|it| node.attribute_of("source", it));
        let ([_, own, _], source) = (source, source.into_iter().flatten().next().or(kind));
        node.attribute_of("source", "portid");
        let chosen = self.choices.bridge.iter().find(|(old, _)| Some(&**old) == source);
        let mut card = match (chosen, own) {
            (Some((_, new)), _) => VmNic::on(new),
            (None, Some(bridge)) => VmNic { bridge: bridge.into(), ..VmNic::default() },
            (None, None) if kind == Some("ethernet") => {
                VmNic { network: Some(DEFAULT_NETWORK.into()), ..VmNic::default() }
            }
            (None, None) => {
                let old = source.unwrap_or_default();
                let cause = format!("{name} is on no bridge; name one with --bridge {old}=BRIDGE");
                return Err(node.refusal(cause));
            }
        };
        let switch = node.child("virtualport").filter(|it| it.allow("type", &["openvswitch"]));
        if switch.is_some() && chosen.is_none() && !card.is_hooks() {
            card.network = Some(std::mem::take(&mut card.bridge));
        }
        if card.is_hooks() {
            let id = node
                .child("virtualport")
                .and_then(|it| it.attribute_of("parameters", "interfaceid"));
            card.port = id.map(Into::into);
            // A cloud's agent may know a bare tap by that name alone.
            let tap = node.attribute_of("target", "dev").filter(|_| kind == Some("ethernet"));
            card.hook_data.extend(tap.map(|tap| format!("dev={tap}")));
        }
        Ok(card)
    }

    /// Under libvirt a card without a filter may send from any address, as a router's does.
    fn mac_filter(&mut self, node: Element, name: &str) -> bool {
        let Some(filter) = node.child("filterref").inspect(|it| it.ignore()) else { return false };
        let filter = filter.attribute("filter").unwrap_or_default();
        let has_it =
            ["clean-traffic", "clean-traffic-gateway", "no-mac-spoofing"].contains(&filter);
        if filter != "no-mac-spoofing" {
            let rest = if has_it { ", but for its check of MAC addresses" } else { "" };
            self.lose(LossKind::Filters, format!("the filter {filter} of {name}{rest}"));
        }
        has_it
    }

    fn card_device(&mut self, node: Element, name: &str) -> Result<CardDevice, Refusal> {
        let (address, boot) = (node.pci_address()?, node.number_of("boot", "order")?);
        let mut card = CardDevice { address, boot, ..CardDevice::default() };
        let model = node.attribute_of("model", "type").unwrap_or("rtl8139");
        match (virtio_mode(Some(model)), variant::<CardModel>(model)) {
            (Some(mode), _) => {
                card.virtio = mode;
                card.rx_queue_size = node.number_of("driver", "rx_queue_size")?;
            }
            (_, Ok(model)) => card.model = model,
            _ => self.replace(
                LossKind::Devices,
                format!("the model {model} of {name}: it becomes virtio"),
            ),
        }
        let is_off = |key| node.child("rom").and_then(|it| it.switch(key)) == Some(false);
        if !(is_off("enabled") | is_off("bar")) {
            let hosts = self.offers.iter().find_map(|it| it.card_roms.get(&card.model)).copied();
            card.rom = hosts.map(|own| address.and_then(|it| self.rom_in_use(it)).unwrap_or(own));
            if card.rom.is_none() {
                let is_needed = boot.is_some() || self.choices.is_live;
                let kind = if is_needed { LossKind::Devices } else { LossKind::Unnoticed };
                self.replace(kind, format!("the boot ROM of {name}, which no host has"));
            }
        }
        Ok(card)
    }
}

fn vlan_of(node: Element, name: &str) -> Result<Option<u16>, Refusal> {
    let Some(vlan) = node.child("vlan") else {
        let Some(group) = node.attribute_of("source", "portgroup") else { return Ok(None) };
        return Err(node.refusal(format!(
            "{name} is in the portgroup {group}, which may have its VLAN; give the card that \
             <vlan>, or remove the portgroup from the XML"
        )));
    };
    match Vec::from_iter(vlan.children("tag"))[..] {
        [only] if vlan.attribute("trunk") != Some("yes") => {
            only.parse(only.attribute("id").unwrap_or_default()).map(Some)
        }
        _ => Err(vlan.refusal(format!("{name} is a trunk, and a card here has one VLAN"))),
    }
}
