//! Notices the errors of disks that QEMU does not stop for, or forgets.

use std::io;
use std::sync::mpsc;
use std::time::{Duration, Instant};

use serde_json::{Value, json};
use stillpoint_api::DiskBus;
use stillpoint_runstate::{Admission, HoldKind};
use stillpoint_supervisor::server::thread;

use super::{ASK_EVERY, Runner};
use crate::board::Deed;
use crate::files::drive::Drive;

const FLUSHES_WITHIN: Duration = Duration::from_millis(250);

/// QEMU gives the guest a failed read of a CD on SATA, and one without DMA on IDE. It counts them.
#[derive(Default)]
pub struct CdErrors {
    counted: u64,
    /// None if a look is due.
    looked_at: Option<Instant>,
    /// The guest has been held for them, so those until its next start are no news.
    are_known: bool,
}

fn is_ata_cd(drive: &Drive) -> bool {
    let device = drive.disk.device.as_ref();
    device.is_some_and(|it| it.cdrom && matches!(it.bus, DiskBus::Ide | DiskBus::Sata))
}

impl Runner<'_> {
    pub(super) fn note_disk_error(&mut self, error: &Value) {
        self.cd_errors.looked_at = None;
        if error["operation"] != "write" || error["nospace"] == true {
            return;
        }
        // It may have been a flush, of which the kernel tells only QEMU. Ours would fail too.
        let drives = self.shared.files.lock().drives.clone();
        let is_named = |it: &&Drive| error["qom-path"].as_str() == it.requester().as_deref();
        let is_meant = |it: &&Drive| is_named(it) || error["node-name"] == it.node;
        if let Some(drive) = drives.iter().find(is_meant).cloned() {
            let (tell, told) = mpsc::channel();
            drop(thread("helper").spawn(move || tell.send(drive.flush())));
            // Before anybody sees the hold, and repairs the storage.
            let _ = told.recv_timeout(FLUSHES_WITHIN);
        }
    }

    pub(super) fn look_at_cds(&mut self) -> io::Result<()> {
        let is_at_rest = self.sending.is_none() && self.shared.admission() == Admission::Open;
        let is_due = self.cd_errors.looked_at.is_none_or(|at| at.elapsed() >= ASK_EVERY);
        if self.pass.is_some() && is_at_rest && is_due && self.count_cd_errors()? {
            self.cd_errors.are_known = true;
            self.stray(Some(Deed::Halt(HoldKind::DiskError)));
        }
        Ok(())
    }

    /// Before the guest runs again.
    pub(super) fn forgive_cd_errors(&mut self) -> io::Result<()> {
        if std::mem::take(&mut self.cd_errors.are_known) {
            self.count_cd_errors()?;
        }
        Ok(())
    }

    /// Returns whether there are new ones.
    fn count_cd_errors(&mut self) -> io::Result<bool> {
        self.cd_errors.looked_at = Some(Instant::now());
        let files = self.shared.files.lock();
        let cds = Vec::from_iter(files.drives.iter().filter(|it| is_ata_cd(it)).cloned());
        drop(files);
        if cds.is_empty() {
            return Ok(false);
        }
        let all = self.watching_for_hang(|it| it.qmp.call("query-blockstats", json!({})))?;
        let is_cd = |it: &&Value| cds.iter().any(|cd| it["qdev"].as_str() == cd.device.as_deref());
        let stats = all.as_array().into_iter().flatten().filter(is_cd);
        let count = stats.filter_map(|it| it["stats"]["failed_rd_operations"].as_u64()).sum();
        Ok(std::mem::replace(&mut self.cd_errors.counted, count) < count)
    }
}
