//! What a VM will not have that its domain had.

pub use stillpoint_api::{Loss, LossKind};

use crate::xml::{Element, Unread};

fn kind_of(element: &str) -> Option<LossKind> {
    Some(match element {
        "graphics" | "video" => LossKind::Display,
        "tpm" => LossKind::Tpm,
        "iotune" | "bandwidth" | "cputune" | "memtune" | "blkiotune" | "numatune" | "vcpu"
        | "memoryBacking" | "throttlegroups" | "throttlefilters" => LossKind::Limits,
        "filterref" | "port" | "virtualport" => LossKind::Filters,
        "cpu" | "vcpus" | "hyperv" | "kvm" => LossKind::Processor,
        "os" | "features" | "sysinfo" | "pm" | "maxMemory" => LossKind::Board,
        "clock" => LossKind::Clock,
        "devices" => LossKind::Devices,
        "title" | "description" | "metadata" | "bootmenu" => LossKind::Unnoticed,
        _ => return None,
    })
}

impl From<Unread<'_>> for Loss {
    fn from(Unread(node, attribute): Unread) -> Self {
        let kind = node.ancestors().find_map(|it| kind_of(it.name()));
        let part = attribute.map(|(key, value)| format!("<{} {key}='{value}'>", node.name()));
        let advice =
            if node.name() == "tpm" { ": what it has sealed cannot be opened" } else { "" };
        let what = format!("{}{}{advice}", part.unwrap_or_else(|| node.tag()), place_of(node));
        Self { kind: kind.unwrap_or(LossKind::Other), what }
    }
}

/// Like ` of vda`.
fn place_of(node: Element) -> String {
    let device = node.ancestors().find_map(|it| match it.name() {
        "disk" => it.attribute_of("target", "dev").map(String::from),
        "interface" => it.attribute_of("mac", "address").map(|mac| format!("the card {mac}")),
        _ => None,
    });
    let parent = node.ancestors().nth(1).filter(|it| !["domain", "devices"].contains(&it.name()));
    let within = || parent.map(|it| format!(" in <{}>", it.name()));
    device.map(|name| format!(" of {name}")).or_else(within).unwrap_or_default()
}
