//! What a copy knows of its disks while libvirt's QEMU may have them.

use std::io;
use std::sync::{Arc, mpsc};
use std::time::Duration;

use parking_lot::Mutex;
use rustix::fs::{AtFlags, FileType, StatxFlags, statx};
use serde_json::json;
use stillpoint_machine::{MachineError, Result};
use stillpoint_supervisor::server::{cannot, thread};

use crate::board::Shared;
use crate::files::drive::Drive;
use crate::files::image::features_of;

const LOOK_WITHIN: Duration = Duration::from_secs(5);

/// A file's size and the time of its last write.
type Date = (u64, i64, u32);

/// Of each disk, when this process's memory went with it.
static DATES: Mutex<Vec<Option<Date>>> = Mutex::new(Vec::new());

/// A block device has none, and QEMU writes to an image with bitmaps whenever it takes it.
fn date_of(Drive { disk, file, .. }: &Drive) -> Option<Date> {
    features_of(file, disk.format).ok().filter(|it| !disk.read_only && !it.has_bitmaps)?;
    let uncached = AtFlags::STATX_FORCE_SYNC | AtFlags::EMPTY_PATH;
    let facts = statx(file, "", uncached, StatxFlags::BASIC_STATS).ok()?;
    let is_file = FileType::from_raw_mode(facts.stx_mode.into()).is_file();
    is_file.then_some((facts.stx_size, facts.stx_mtime.tv_sec, facts.stx_mtime.tv_nsec))
}

/// It waits for their storage.
fn dates(shared: &Shared) -> Vec<Option<Date>> {
    let drives = shared.files.lock().drives.clone();
    drives.iter().map(date_of).collect()
}

/// Once the sender of a stream has flushed them.
pub fn note_dates(shared: &Shared) {
    let dates = dates(shared);
    *DATES.lock() = dates;
}

/// True only if some disk shows it.
pub fn have_been_written(shared: &Arc<Shared>) -> bool {
    let (shared, (tell, told)) = (shared.clone(), mpsc::channel());
    drop(thread("helper").spawn(move || tell.send(dates(&shared))));
    let now = told.recv_timeout(LOOK_WITHIN).unwrap_or_default();
    DATES.lock().iter().zip(now).any(|(then, now)| then.zip(now).is_some_and(|(a, b)| a != b))
}

/// No bitmap of our QEMU's has seen what libvirt's may have written.
pub fn forget_changes(shared: &Shared) {
    let mut accounts = shared.accounts.lock();
    (accounts.has_receipt, accounts.checkpoints) = Default::default();
}

/// A QEMU that has loaded a stream first asks for write access when it is to run.
pub fn prove_access(shared: &Shared) -> Result<()> {
    let tried = shared.errands.run(|qmp| {
        let taken = qmp.ask("blockdev-set-active", json!({"active": true}))?;
        io::Result::Ok(taken.and(qmp.ask("blockdev-set-active", json!({"active": false}))?))
    });
    let refused = |cause| MachineError::Failed(format!("our QEMU cannot take its disks: {cause}"));
    tried.map_err(cannot("ask QEMU"))?.map(drop).map_err(refused)
}
