//! A view of a VM's disks that stays as it was at one instant: QEMU's `copy-before-write` filters.

use std::fs::File;
use std::io::{self, Error};
use std::sync::Arc;
use std::time::{Duration, Instant};

use serde_json::{Value, json};
use stillpoint_api::{DiskFormat, MAX_DISK_BYTES};
use stillpoint_handoff::disks::Extents;

use super::job::Job;
use super::qcow2::{Holds, Plan};
use super::scratch::Scratch;
use crate::board::brake::Stop;
use crate::board::errands::Errands;
use crate::files::Policy;
use crate::files::blocks::Blocks;
use crate::files::drive::Drive;
use crate::migration::disks::exports::{Exports, new_name};
use crate::migration::disks::nbd::{Command, IsOver, Nbd};
use crate::process::qmp::refused;

/// How long a write waits for a scratch file that hangs, before the backup is given up.
const COPIES_WITHIN_S: u32 = 20;
/// Sparing a shorter stretch is not worth a request.
const LEAST_GAP_BYTES: u64 = 1 << 20;
/// QEMU would take up to 32 MiB for a scratch file's tables, which no host has set aside.
const TABLE_CACHE_BYTES: u64 = 1 << 20;
/// From this size on, a filter's bitmaps take hundreds of pages.
const HUGE_BYTES: u64 = 1 << 40;

/// A command of QEMU's, with its arguments.
type Order = (&'static str, Value);

/// Dropping it leaves QEMU as it was. Close every connection first.
pub struct Still<'a> {
    qemu: &'a Errands,
    exports: Exports<'a>,
    job: Arc<Job>,
    is_over: IsOver,
    scratch: Arc<Scratch>,
    disks: Vec<Disk<'a>>,
    /// Commands that take back what has been done, in the order in which that was.
    undo: Vec<Order>,
    /// For how long the VM has been stopped before the instant.
    held: Duration,
}

struct Disk<'a> {
    drive: &'a Drive,
    bytes: u64,
    /// The export of the disk as the guest has it, with its bitmaps.
    live: String,
    /// That of the disk as it was.
    past: String,
    /// Where it had data, at some time after the backup's own bitmap began.
    data: Blocks,
    /// The filter's node. A disk that the guest cannot write needs none.
    filter: Option<String>,
}

/// As the guest has it. The file or volume may have grown since.
fn size_of(qemu: &Errands, drive: &Drive) -> io::Result<u64> {
    let nodes = qemu.call("query-named-block-nodes", json!({"flat": true}))?;
    let node = nodes.as_array().into_iter().flatten().find(|it| it["node-name"] == drive.node);
    let bytes = node.and_then(|it| it["image"]["virtual-size"].as_u64());
    let bytes = bytes.filter(|it| (1..=MAX_DISK_BYTES).contains(it));
    bytes.ok_or_else(|| Error::other("it is empty, or larger than 64TiB"))
}

/// A guest can eject a disk, or its controller.
fn is_plugged_in(qemu: &Errands, drive: &Drive) -> io::Result<bool> {
    let asked = json!({"path": attachment(drive, "")["path"], "property": "drive"});
    qemu.run(move |qmp| Ok(qmp.ask("qom-get", asked)?.is_ok()))
}

/// Gives the guest's device another node.
fn attachment(drive: &Drive, node: &str) -> Value {
    let path = drive.device.as_deref().unwrap_or("/machine/system.flash1");
    json!({"path": path, "property": "drive", "value": node})
}

impl<'a> Still<'a> {
    /// Does all that can be done before the instant. Every disk must have the `bitmaps`.
    pub fn prepare(
        (qemu, drives): (&'a Errands, &'a [Drive]),
        bitmaps: &[&String],
        policy: &Policy,
        job: Arc<Job>,
    ) -> io::Result<Self> {
        let (scratch, watched) = (Scratch::watched_for(job.clone())?, job.clone());
        let is_over: IsOver = Arc::new(move || watched.is_over());
        let (exports, disks, undo) =
            (Exports::start(qemu, is_over.clone())?, Vec::new(), Vec::new());
        let mut still =
            Self { qemu, exports, job, is_over, scratch, disks, undo, held: Duration::ZERO };
        for drive in drives {
            still.add(drive, bitmaps, policy).map_err(|cause| drive.blame(cause))?;
        }
        Ok(still)
    }

    fn add(&mut self, drive: &'a Drive, bitmaps: &[&String], policy: &Policy) -> io::Result<()> {
        const READS_AS_ZERO: u64 = 2;
        let bitmaps = bitmaps.iter().map(|name| json!({"node": drive.node, "name": name}));
        self.qemu.await_disks(&*self.is_over)?;
        let bytes = size_of(self.qemu, drive)?;
        let live = self.exports.add(&drive.node, json!({"bitmaps": Vec::from_iter(bitmaps)}))?;
        let listing = self.exports.dial((&live, bytes), Some("base:allocation"));
        let data = listing?.list(|flags| flags & READS_AS_ZERO == 0)?;
        let mut filter = None;
        if !drive.disk.read_only && is_plugged_in(self.qemu, drive)? {
            filter =
                Some(self.add_filter(drive, self.scratch.add(drive, bytes, policy)?, bytes)?);
        }
        self.disks.push(Disk { drive, bytes, past: live.clone(), live, data, filter });
        Ok(())
    }

    fn add_filter(
        &mut self,
        drive: &Drive,
        (file, format): (File, DiskFormat),
        bytes: u64,
    ) -> io::Result<String> {
        let set = self.qemu.run(move |qmp| qmp.lend(file))?.map_err(|it| refused("add-fd", &it))?;
        self.undo.push(("remove-fd", json!({"fdset-id": set})));
        // Never flushed, since the guest's own flushes reach it and would share its errors.
        let mut file = json!({
            "driver": "file", "filename": format!("/dev/fdset/{set}"), "locking": "off",
            "cache": {"direct": true, "no-flush": true},
        });
        if format == DiskFormat::Qcow2 {
            file = json!({"driver": "qcow2", "cache-size": TABLE_CACHE_BYTES, "file": file});
        }
        let target = self.add_node(json!({"driver": "raw", "size": bytes, "file": file}))?;
        let filter = json!({
            "driver": "copy-before-write", "file": drive.node, "target": target, "discard": "unmap",
            "on-cbw-error": "break-snapshot", "cbw-timeout": COPIES_WITHIN_S,
        });
        if bytes < HUGE_BYTES { self.add_node(filter) } else { self.add_in_a_stop(drive, filter) }
    }

    /// QEMU reads each new page of a filter's bitmaps before it writes it, and so interrupts every
    /// running vCPU once a page. That can take far longer than this stop, which the runner ends.
    fn add_in_a_stop(&mut self, drive: &Drive, mut node: Value) -> io::Result<String> {
        let name = new_name();
        node["node-name"] = json!(name);
        drop(drive.flush());
        let undo = ("blockdev-del", json!({"node-name": name}));
        let held = self.in_a_stop(vec![(("blockdev-add", node), undo)])?;
        self.held += held;
        Ok(name)
    }

    /// Gives the first order of each pair to a VM that is still, and keeps the second to undo it if it
    /// has succeeded: QEMU dies if a device is given the node that it has. Returns how long that took.
    ///
    /// The runner finds that QEMU has stopped, and starts it again if the authority allows. So this
    /// hold needs nobody to end it, and undoes no pause.
    fn in_a_stop(&mut self, all: Vec<(Order, Order)>) -> io::Result<Duration> {
        self.qemu.await_disks(&*self.is_over)?;
        let (brake, is_over) = (self.qemu.brake(), self.is_over.clone());
        let ((undo, done), held) = self.qemu.run_draining(&*self.is_over, move |qmp| {
            let (began, mut undo) = (Instant::now(), Vec::new());
            if brake.stop(qmp, &*is_over)? != Stop::Still {
                return Ok((undo, Err(Error::other("a disk does not come to rest"))));
            }
            for ((command, arguments), opposite) in all {
                if let Err(cause) = qmp.ask(command, arguments)? {
                    return Ok((undo, Err(refused(command, &cause))));
                }
                undo.push(opposite);
            }
            Ok((undo, Ok(began.elapsed())))
        })?;
        self.undo.extend(undo);
        done.map(|stopped| stopped.max(held))
    }

    fn add_node(&mut self, mut node: Value) -> io::Result<String> {
        let name = new_name();
        node["node-name"] = json!(name);
        self.qemu.await_disks(&*self.is_over)?;
        self.qemu.call_draining(&*self.is_over, "blockdev-add", node)?;
        self.undo.push(("blockdev-del", json!({"node-name": name})));
        Ok(name)
    }

    /// Returns once the disks have answered, so that the stop need not wait for them.
    pub fn flush(&self) -> io::Result<()> {
        let written = self.disks.iter().filter(|disk| disk.filter.is_some());
        // An error is an answer too, and QEMU's own descriptor will get it.
        written.for_each(|disk| drop(disk.drive.flush()));
        self.qemu.await_disks(&*self.is_over)
    }

    /// The instant: puts every filter in place within one stop. Returns how long all stops took.
    pub fn fix(&mut self) -> io::Result<Duration> {
        let mut changes = Vec::new();
        for Disk { drive, filter, .. } in &self.disks {
            if let Some(node) = filter {
                let attach = |node| ("qom-set", attachment(drive, node));
                changes.push((attach(node), attach(&drive.node)));
            }
        }
        self.in_a_stop(changes).map(|held| held + self.held)
    }

    /// After the instant: what each disk's file holds. The bitmaps have gone on recording, so it may
    /// be more than it must.
    pub fn plans(&mut self, id: &str, parent: Option<&str>) -> io::Result<Vec<Plan>> {
        let mut plans = Vec::new();
        for disk in 0..self.disks.len() {
            let plan = self.plan(&self.disks[disk], id, parent);
            let plan = plan.and_then(|plan| self.export_past(disk, &plan).map(|()| plan));
            plans.push(plan.map_err(|cause| self.disks[disk].drive.blame(cause))?);
        }
        Ok(plans)
    }

    fn plan(&self, disk: &Disk, id: &str, parent: Option<&str>) -> io::Result<Plan> {
        let written_since = |id: &str| {
            let context = format!("qemu:dirty-bitmap:{id}");
            let nbd = self.exports.dial((&disk.live, disk.bytes), Some(&context));
            nbd?.list(|flags| flags & 1 != 0)
        };
        let backing = parent.map(|id| stillpoint_api::backup_file(id, &disk.drive.node));
        let (mut plan, mut without_data) = (Plan::new(disk.bytes, backing), Holds::Nothing);
        if let Some(parent) = parent {
            without_data = Holds::Zeros;
            let changed = written_since(parent)?;
            changed.runs_from(0).for_each(|run| plan.change(run, Holds::Nothing, Holds::Zeros));
        }
        let mut data = written_since(id)?;
        data.add(&disk.data);
        data.runs_from(0).for_each(|run| plan.change(run, without_data, Holds::Data));
        Ok(plan)
    }

    /// Also tells the filter what nobody will read, so that it copies none of that.
    fn export_past(&mut self, disk: usize, plan: &Plan) -> io::Result<()> {
        let Some(filter) = &self.disks[disk].filter else { return Ok(()) };
        let access = json!({"driver": "snapshot-access", "file": filter, "discard": "unmap"});
        let access = self.add_node(access)?;
        // It takes discards, and no writes.
        self.disks[disk].past = self.exports.add(&access, json!({"writable": true}))?;
        let (mut nbd, mut gap_from) = (self.read(disk)?, 0);
        for run in plan.data().chain(std::iter::once(plan.bytes..plan.bytes)) {
            if run.start - gap_from >= LEAST_GAP_BYTES && !(self.is_over)() {
                nbd.ask(Command::Trim, 0, gap_from..run.start, &[])?;
                nbd.answer()?;
            }
            gap_from = run.end;
        }
        Ok(())
    }

    pub fn read(&self, disk: usize) -> io::Result<Nbd> {
        let Disk { past, bytes, .. } = &self.disks[disk];
        self.exports.dial((past, *bytes), None)
    }
}

impl Drop for Still<'_> {
    /// Each of these fails only if QEMU is gone.
    fn drop(&mut self) {
        self.scratch.give_up();
        _ = self.qemu.await_disks(&|| false);
        self.job.clear_with(|| _ = self.exports.stop());
        while let Some((command, arguments)) = self.undo.pop() {
            _ = self.qemu.await_disks(&|| false);
            self.job.clear_with(|| _ = self.qemu.call_draining(&|| false, command, arguments));
        }
    }
}
