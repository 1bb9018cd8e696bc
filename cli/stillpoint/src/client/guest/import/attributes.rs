//! Names the attributes that the import does not read, in the elements that it does.

use roxmltree::Node;

use super::xml::{attribute, name_of};

/// By parent and element: those that are read or mean nothing to the guest, and `NAME=VALUE` where
/// only that value describes a VM here.
const KNOWN: &[(&str, &str, &str)] = &[
    ("domain", "memory", "unit"),
    ("domain", "currentMemory", "unit"),
    ("domain", "vcpu", "current cpuset placement=static"),
    ("domain", "os", "firmware"),
    ("domain", "cpu", "mode match check migratable"),
    ("domain", "clock", "offset"),
    ("os", "type", "arch machine"),
    ("os", "boot", "dev"),
    ("os", "loader", "type secure readonly=yes format"),
    ("os", "nvram", "template templateFormat format type=file"),
    ("cpu", "model", "fallback"),
    ("cpu", "feature", "name policy"),
    ("features", "apic", ""),
    ("devices", "disk", "type device=disk device=cdrom device=floppy snapshot"),
    ("disk", "driver", "name=qemu type cache=none io discard=unmap"),
    ("disk", "source", "file dev index startupPolicy"),
    ("disk", "target", "dev bus tray=closed"),
    ("disk", "boot", "order"),
    ("backingStore", "source", "file dev index"),
    ("devices", "interface", "type"),
    ("interface", "mac", "address type"),
    ("interface", "source", "network bridge dev portid"),
    ("interface", "model", "type"),
    ("interface", "target", ""),
    ("interface", "boot", "order"),
    ("interface", "vlan", "trunk"),
    ("vlan", "tag", "id"),
    ("devices", "serial", "type"),
    ("serial", "target", "type=isa-serial port=0"),
    ("devices", "panic", "model=isa"),
];

pub fn unread(domain: Node) -> Vec<String> {
    domain.descendants().flat_map(unread_in).flatten().collect()
}

fn unread_in(node: Node) -> Option<Vec<String>> {
    let (parent, name) = (name_of(node.parent_element()?), name_of(node));
    let (.., known) = KNOWN.iter().find(|it| (it.0, it.1) == (parent, name))?;
    let device = node.ancestors().find_map(|it| match name_of(it) {
        "disk" => attribute(it, "target", "dev"),
        "interface" => attribute(it, "mac", "address"),
        "serial" => Some("a serial port"),
        _ => None,
    });
    let of = device.map(|it| format!(" of {it}")).unwrap_or_default();
    let is_unread = |(key, value): &(&str, &str)| {
        !known.split(' ').any(|it| it == *key || it.split_once('=') == Some((key, value)))
    };
    let unread = node.attributes().map(|it| (it.name(), it.value())).filter(is_unread);
    Some(unread.map(|(key, value)| format!("<{name} {key}='{value}'>{of}")).collect())
}
