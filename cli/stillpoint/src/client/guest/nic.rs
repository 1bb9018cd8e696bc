//! A network card, as `--nic` gives it and as `guest show` prints it.

use std::str::FromStr;

use stillpoint_api::VmNic;

use super::hardware::{options_of, with_option};
use crate::client::or_dash;

pub fn parse(text: &str) -> Result<VmNic, String> {
    let mut parts = text.split(',').map(str::trim);
    let text = parts.next().unwrap_or_default();
    let (place, mac) = text.split_once('=').map_or((text, None), |(it, mac)| (it, Some(mac)));
    let mut nic = VmNic { mac: mac.map(Into::into), ..VmNic::on(place) };
    for option in parts {
        match option.split_once('=').unwrap_or_default() {
            ("vlan", id) => nic.vlan = number(id, "a vlan is from 1 to 4094")?,
            ("mtu", bytes) => nic.mtu = number(bytes, "a card's mtu is from 68 to 65521")?,
            ("queues", count) => nic.queues = number(count, "a card has 1 to 64 queues")?,
            ("port", id) => nic.port = Some(id.into()),
            ("data", text) => nic.hook_data.push(text.into()),
            ("mac_filter", "on" | "true") => nic.mac_filter = Some(true),
            ("mac_filter", "off" | "false") => nic.mac_filter = Some(false),
            ("model" | "address" | "rom" | "boot" | "virtio" | "rx_queue_size", _) => {
                nic.device = Some(with_option(&nic.device.unwrap_or_default(), option)?);
            }
            ("vhost", "off" | "false") => {}
            ("vhost", _) => return Err("vhost is always off: a move could miss its writes".into()),
            _ => {
                let known = "vlan=N, mtu=N, queues=N, mac_filter=on|off, port=ID, data=TEXT";
                return Err(format!("{option:?} is not {known}, or a key of its device"));
            }
        }
    }
    Ok(nic)
}

fn number<T: FromStr>(text: &str, rule: &'static str) -> Result<Option<T>, &'static str> {
    text.parse().map(Some).or(Err(rule))
}

pub fn describe(nic: &VmNic) -> String {
    let kind = if nic.is_hooks() { "the hook's network " } else { "" };
    let mut words = vec![format!("{} on {kind}{}", or_dash(nic.mac.as_ref()), nic.attachment())];
    words.extend(nic.port.iter().map(|port| format!("port {port}")));
    words.extend(nic.vlan.map(|vlan| format!("vlan {vlan}")));
    words.extend(nic.mtu.map(|mtu| format!("mtu {mtu}")));
    words.extend(nic.queues.map(|queues| format!("{queues} queues")));
    words.extend(nic.hook_data.iter().map(|text| format!("data {text}")));
    words.extend(nic.only_sender().is_none().then(|| "no MAC filter".into()));
    words.extend(options_of(&nic.device));
    words.join(", ")
}
