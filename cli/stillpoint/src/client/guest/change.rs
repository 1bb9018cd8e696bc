//! The flags of `guest set` that change a stopped VM.

use anyhow::Result;
use clap::Args;
use serde_json::{Map, Value, json};
use stillpoint_api::{DiskEdits, Guest, GuestChange, Size, VmDisk};
use stillpoint_http::Client;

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
        let Self { vcpus, memory, grow_disk, add_disk: add, remove_disk: remove, vm } = self;
        let mut change = GuestChange { vcpus, memory, vm, ..change };
        let edits = DiskEdits { remove, add, grow: grow_disk.into_iter().collect() };
        if edits != DiskEdits::default() {
            change.vm.get_or_insert_default().insert(DiskEdits::KEY.into(), json!(edits));
        }
        Ok(client.change_guest(guest, change).await?)
    }
}
