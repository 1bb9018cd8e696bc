//! `backup restore`.

use std::io::{self, Write};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail, ensure};
use clap::Args;
use futures_util::{StreamExt, stream};
use stillpoint_api::{
    Backup, Code, DiskFormat, Filter, GuestState, ImagePiece, MachineKind, NewGuest, Problem, Size,
    Storage, Vm, VmDisk, backup_file, is_device, variant,
};
use stillpoint_http::{Client, new_request_id};
use stillpoint_qemu::backup::qcow2::Chain;
use tokio::sync::mpsc;

use super::folder::Folder;
use super::patiently;
use crate::client::Session;
use crate::client::guest::describe::show_created;
use crate::client::placement::RuleFlags;
use crate::client::waiting::{start, unless_interrupted};
use crate::terminal::{Progress, bytes};

/// Together they bound what a pause can wait behind, on a controller's link.
const PIECE_BYTES: usize = 512 << 10;
const PIECES_AT_ONCE: usize = 4;

#[derive(Args)]
pub struct Restore {
    folder: PathBuf,
    /// Where to create the VM
    #[arg(long)]
    host: String,
    /// Which one [default: the latest]
    #[arg(long, value_name = "ID")]
    backup: Option<String>,
    /// Makes a second VM, without the first's MAC addresses, ports, hook data, UUID and serial log
    /// [default: its own]
    #[arg(long)]
    name: Option<String>,
    /// A folder on the host for all its disks, which are local if it is relative [default: where
    /// each was, and the local folder for a block device]
    #[arg(long, value_name = "DIR")]
    disks_in: Option<PathBuf>,
    /// running, paused or stopped [default: running]
    #[arg(long, value_parser = variant::<GuestState>)]
    state: Option<GuestState>,
    /// Keys of its definition to change, such as '{"cpu": "EPYC", "nics": []}'
    #[arg(long, value_name = "JSON", value_parser = crate::client::guest::change::keys)]
    vm: Option<serde_json::Map<String, serde_json::Value>>,
    #[command(flatten, next_help_heading = "Rules")]
    rules: RuleFlags,
}

impl Restore {
    pub async fn run(self, session: &Session) -> Result<()> {
        let (client, host, folder) = (&session.client, &self.host, Folder::read(&self.folder)?);
        let backup = folder.choose(self.backup.as_deref())?;
        let name = self.name.as_ref().unwrap_or(&backup.guest);
        let vm = self.definition(backup, name)?;
        let new = self.rules.add_to(NewGuest {
            host: Some(host.clone()),
            state: self.state,
            clock_offset_s: backup.clock_offset_s,
            machine: MachineKind::Qemu,
            // A VM without a balloon is stored without that key, which a create would fill in.
            vm: Some(Vm {
                free_page_reporting: vm.free_page_reporting.or(Some(false)),
                ..vm.clone()
            }),
            ..NewGuest::new(name, backup.vcpus, Size(backup.memory_bytes))
        })?;
        new.check().and(vm.check_size())?;
        check_can_create(client, name, host, &vm, backup.memory_bytes).await?;
        let images = folder.chain(backup).and_then(|chain| folder.open_verified(&chain));
        let images = images.with_context(|| format!("{} cannot be restored", backup.id))?;
        for (image, VmDisk { path, .. }) in images.into_iter().zip(vm.drives()) {
            let sent = unless_interrupted(upload(client, host, path, image), "No VM was created.");
            sent.await.with_context(|| format!("cannot put {path} on {host}"))?;
        }
        let paths = Vec::from_iter(vm.drives().map(|disk| disk.path.as_str())).join(", ");
        let created = start("guest", client.create_guest(new)).await;
        let left = || format!("the disks are on {host}, as {paths}, but the create has failed");
        Ok(show_created(session, &created.with_context(left)?)?)
    }

    /// Each disk becomes one qcow2 file, under a name that no copy of the old VM's has.
    fn definition(&self, backup: &Backup, name: &str) -> Result<Vm> {
        let mut vm = Vm { disk_set: None, device_ids: None, edition: 0, ..backup.vm.clone() };
        if name != backup.guest {
            (vm.uuid, vm.serial_log) = (None, None);
            for nic in &mut vm.nics {
                (nic.mac, nic.port, nic.hook_data) = Default::default();
            }
        }
        for (disk, saved) in vm.disks.iter_mut().chain(&mut vm.nvram).zip(&backup.disks) {
            let own = Path::new(&disk.path).parent().filter(|_| !is_device(&disk.path));
            let folder = self.disks_in.as_deref().or(own).unwrap_or(Path::new(""));
            let folder = folder.strip_prefix(".").unwrap_or(folder);
            let path = folder.join(format!("{name}.{}", backup_file(&backup.id, &saved.name)));
            *disk = VmDisk {
                storage: if path.is_absolute() { Storage::Shared } else { Storage::Local },
                path: path.display().to_string(),
                format: DiskFormat::Qcow2,
                read_only: disk.read_only,
                serial: disk.serial.take(),
                device: disk.device.take(),
                ..VmDisk::default()
            };
        }
        // By this a guest learns that its disks have gone back in time.
        for uuid in
            vm.hardware.iter_mut().flat_map(|it| &mut it.devices).flat_map(|it| &mut it.uuid)
        {
            *uuid = new_uuid();
        }
        // A card that had no filter would get a new card's.
        vm.nics.iter_mut().for_each(|nic| _ = nic.mac_filter.get_or_insert(false));
        let Some(keys) = &self.vm else { return Ok(vm) };
        let new = vm.with_keys(keys)?;
        // Each gets the image at its place in the backup.
        let file = |disk: &VmDisk| VmDisk { serial: None, device: None, ..disk.clone() };
        if !new.drives().map(file).eq(vm.drives().map(file)) {
            bail!(Problem::invalid("the disks are the backup's; place them with --disks-in"));
        }
        Ok(new)
    }
}

fn new_uuid() -> String {
    let mut digits = format!("{:032x}", rand::random::<u128>());
    [20, 16, 12, 8].into_iter().for_each(|at| digits.insert(at, '-'));
    digits
}

/// Refuses before the long part what the create would refuse after it.
async fn check_can_create(
    client: &Client,
    name: &str,
    host: &str,
    vm: &Vm,
    memory_bytes: u64,
) -> Result<()> {
    match client.guest(name).await {
        Err(problem) if problem.code == Code::NotFound => {}
        Err(problem) => return Err(problem).context(format!("cannot tell whether {name} exists")),
        Ok(_) => {
            let detail = format!("there is a guest {name}; delete it, or give another --name");
            bail!(Problem::new(Code::AlreadyExists, detail));
        }
    }
    let hosts = client.hosts(Filter { host: Some(host.into()), ..Filter::default() }).await?;
    let unknown = || Problem::new(Code::NotFound, format!("there is no host {host}"));
    let found = hosts.items.first().ok_or_else(unknown)?;
    let is_full = found.used_bytes + found.reserved_bytes + memory_bytes > found.memory_bytes;
    let closed = found.cordoned.then_some("is cordoned").or(is_full.then_some("lacks the memory"));
    let problem = found.problems.iter().find(|it| it.keeps_guests_away());
    let problem = problem.map(|it| format!("takes no guests: {}", it.detail));
    match vm.obstacle(found.qemu.as_ref()).or(closed.map(Into::into)).or(problem) {
        Some(lack) => bail!(Problem::new(Code::NoCapacity, format!("{host} {lack}"))),
        None => Ok(()),
    }
}

/// Cuts what is written into pieces, each with its offset.
struct Pieces(mpsc::Sender<(u64, Vec<u8>)>, u64);

impl Write for Pieces {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        let piece = &bytes[..bytes.len().min(PIECE_BYTES)];
        self.0.blocking_send((self.1, piece.into())).or(Err(io::ErrorKind::BrokenPipe))?;
        self.1 += piece.len() as u64;
        Ok(piece.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

async fn upload(client: &Client, host: &str, path: &str, image: Chain) -> Result<()> {
    let (plan, (sender, mut pieces)) = (image.plan()?, mpsc::channel(PIECES_AT_ONCE));
    let (file_bytes, id) = (plan.file_bytes(), &new_request_id());
    let flatten = move || plan.write(&mut Pieces(sender, 0), image.reader());
    let flattening = tokio::task::spawn_blocking(flatten);
    let send = |(offset, data)| async move {
        let piece = ImagePiece { upload: id.clone(), path: path.into(), file_bytes, offset, data };
        patiently(async || client.store_image(host, &piece).await).await.map(|it| (offset, it))
    };
    let mut sending = stream::poll_fn(|context| pieces.poll_recv(context)).map(send);
    // It begins the upload, and is never all of an image.
    if let Some(first) = sending.next().await {
        first.await?;
    }
    let (mut answers, mut bar) = (sending.buffered(PIECES_AT_ONCE), Progress::new());
    let mut is_stored = false;
    while let Some((done, answer)) = answers.next().await.transpose()? {
        bar.show(done, file_bytes - done, &format!("{} to send", bytes(file_bytes - done)));
        is_stored |= answer.stored;
    }
    flattening.await??;
    ensure!(is_stored, "the host lacks a part of it");
    Ok(())
}

#[cfg(test)]
mod tests {
    use clap::Parser;
    use serde_json::json;

    use super::*;

    #[derive(Parser)]
    struct Line {
        #[command(flatten)]
        restore: Restore,
    }

    fn restored(name: &str, keys: serde_json::Value) -> Result<Vm> {
        let disk = |name| json!({"name": name, "size_bytes": 0, "file_bytes": 0});
        let card = json!({"network": "cloud", "port": "p", "hook_data": ["ip=10.0.0.5"]});
        let backup = json!({
            "id": "b", "guest": "g", "guest_id": "1", "host": "a", "state": "ended", "taken_at": 0,
            "hold_ms": 0, "frozen": false, "vcpus": 1, "memory_bytes": 0,
            "vm": {"disks": [{"path": "/logs"}, {"path": "/db"}], "nics": [card]},
            "disks": [disk("disk0"), disk("disk1")],
        });
        let line = Line::parse_from(["restore", "folder", "--host=a", &format!("--vm={keys}")]);
        line.restore.definition(&serde_json::from_value(backup).unwrap(), name)
    }

    #[test]
    fn no_disk_gets_the_image_of_another() {
        let first = restored("g", json!({})).unwrap().disks.remove(0).path;
        for edits in [json!({"remove": [first]}), json!({"add": [{"path": "/more"}]})] {
            let refusal = restored("g", json!({"disk_edits": edits})).unwrap_err();
            assert!(refusal.to_string().contains("the disks are the backup's"), "{refusal}");
        }
    }

    #[test]
    fn a_hooks_card_can_be_left_out() {
        assert!(restored("g", json!({"nics": []})).unwrap().nics.is_empty());
    }

    #[test]
    fn a_second_vm_does_not_claim_the_firsts_address() {
        let data = |name| restored(name, json!({})).unwrap().nics.remove(0).hook_data;
        assert_eq!((data("g").len(), data("copy").len()), (1, 0));
    }
}
