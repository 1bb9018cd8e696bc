//! What a VM will not have that its domain had.

use serde::{Deserialize, Serialize};

use crate::xml::{Element, Unread};

#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct Loss {
    pub kind: LossKind,
    /// In words for the operator. They quote the XML, so they may hold any character.
    pub what: String,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum LossKind {
    /// VNC, SPICE, or the model of its display.
    Display,
    Tpm,
    /// Limits, pinning and huge pages.
    Limits,
    /// What confines a card's frames.
    Filters,
    /// Its model, flags, accelerator or NUMA nodes.
    Processor,
    /// The machine type, the firmware or a part of the board.
    Board,
    Clock,
    /// A device, or one of its settings.
    Devices,
    /// Anything that this release does not know.
    Other,
    /// The only kind that the tenant would not notice.
    Unnoticed,
}

impl LossKind {
    fn of(element: &str) -> Option<Self> {
        Some(match element {
            "graphics" | "video" => Self::Display,
            "tpm" => Self::Tpm,
            "iotune" | "bandwidth" | "cputune" | "memtune" | "blkiotune" | "numatune" | "vcpu"
            | "memoryBacking" | "throttlegroups" | "throttlefilters" => Self::Limits,
            "filterref" | "port" | "virtualport" => Self::Filters,
            "cpu" | "vcpus" | "hyperv" | "kvm" => Self::Processor,
            "os" | "features" | "sysinfo" | "pm" | "maxMemory" => Self::Board,
            "clock" => Self::Clock,
            "devices" => Self::Devices,
            "title" | "description" | "metadata" | "bootmenu" => Self::Unnoticed,
            _ => return None,
        })
    }
}

impl From<Unread<'_>> for Loss {
    fn from(Unread(node, attribute): Unread) -> Self {
        let kind = node.ancestors().find_map(|it| LossKind::of(it.name()));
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
