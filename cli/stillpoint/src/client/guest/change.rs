//! The flags of `guest set` that change a stopped VM.

use anyhow::{Result, bail};
use clap::Args;
use serde_json::{Map, Value, json};
use stillpoint_api::{Device, DeviceEdits, DiskEdits, Guest, GuestChange, Problem, Size, VmDisk};
use stillpoint_http::Client;

use super::hardware::{self, BoardFlags};

#[derive(Args)]
pub struct ChangeFlags {
    /// From 1 to 64
    #[arg(long, value_name = "N")]
    vcpus: Option<u16>,
    /// In whole MiB
    #[arg(long, value_name = "SIZE")]
    memory: Option<Size>,
    /// Make one of its disks larger. May be repeated
    #[arg(long, value_name = "PATH=SIZE", value_parser = growth)]
    grow_disk: Vec<(String, Size)>,
    /// Another shared disk, as `guest create --disk` takes it. May be repeated
    #[arg(long, value_name = "DISK", value_parser = super::vm::disk)]
    add_disk: Vec<VmDisk>,
    /// Take a shared disk away. Its file stays. May be repeated
    #[arg(long, value_name = "PATH")]
    remove_disk: Vec<String>,
    /// Another device, as `guest create --device` takes it. May be repeated
    #[arg(long, value_name = "DEVICE", value_parser = hardware::device)]
    add_device: Vec<Device>,
    /// Take a device away, by its model or its PCI address. May be repeated
    #[arg(long, value_name = "DEVICE")]
    remove_device: Vec<String>,
    #[command(flatten)]
    board: BoardFlags,
    /// Any keys of its definition, such as '{"cpu": "EPYC", "serial_log": null}'
    #[arg(long, value_name = "JSON", value_parser = keys)]
    vm: Option<Map<String, Value>>,
}

fn growth(text: &str) -> Result<(String, Size), String> {
    let (path, size) = text.rsplit_once('=').ok_or("write it as PATH=SIZE")?;
    Ok((path.into(), size.parse()?))
}

pub fn keys(text: &str) -> serde_json::Result<Map<String, Value>> {
    serde_json::from_str(text)
}

impl ChangeFlags {
    /// Makes them together with `change`.
    pub async fn send(self, change: GuestChange, client: &Client, guest: &str) -> Result<Guest> {
        let Self { vcpus, memory, grow_disk, add_disk: add, remove_disk: remove, vm, .. } = self;
        let mut change = GuestChange { vcpus, memory, vm, ..change };
        let edits = DiskEdits { remove, add, grow: grow_disk.into_iter().collect() };
        if edits != DiskEdits::default() {
            change.vm.get_or_insert_default().insert(DiskEdits::KEY.into(), json!(edits));
        }
        let edits = DeviceEdits { remove: self.remove_device, add: self.add_device };
        if edits != DeviceEdits::default() {
            change.vm.get_or_insert_default().insert(DeviceEdits::KEY.into(), json!(edits));
        }
        if let Some(patch) = self.board.into_patch()
            && change.vm.get_or_insert_default().insert("hardware".into(), patch).is_some()
        {
            let cause = "give hardware either in --vm, or by --topology, --smbios and --feature";
            bail!(Problem::invalid(cause));
        }
        Ok(client.change_guest(guest, change).await?)
    }
}
