//! The flags of `guest set` that change a stopped VM.

use anyhow::Result;
use clap::Args;
use serde_json::{Map, Value, json};
use stillpoint_api::{GuestChange, Problem, Size, VmDisk};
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
    pub async fn add_to(
        self,
        change: GuestChange,
        client: &Client,
        guest: &str,
    ) -> Result<GuestChange> {
        let Self { vcpus, memory, grow_disk, add_disk, remove_disk, mut vm } = self;
        if grow_disk.len() + add_disk.len() + remove_disk.len() > 0 {
            let mut disks = client.guest(guest).await?.vm.unwrap_or_default().disks;
            // A repeat must ask for the same.
            let is_repeatable = change.request_id.is_some();
            let lacks = |path: &str| Problem::invalid(format!("{guest} has no disk {path}"));
            for path in remove_disk {
                if disks.extract_if(.., |it| it.path == path).count() == 0 && !is_repeatable {
                    return Err(lacks(&path).into());
                }
            }
            for disk in add_disk {
                disks.extend((!disks.contains(&disk)).then_some(disk));
            }
            for (path, size) in grow_disk {
                let disk = disks.iter_mut().find(|it| it.path == path);
                disk.ok_or_else(|| lacks(&path))?.size = Some(size);
            }
            if vm.get_or_insert_default().insert("disks".into(), json!(disks)).is_some() {
                return Err(Problem::invalid("give the disks either in --vm or by flags").into());
            }
        }
        Ok(GuestChange { vcpus, memory, vm, ..change })
    }
}
