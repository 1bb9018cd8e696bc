//! Notices a write to the flash that has not reached its file, and makes up for it.

use std::cell::Cell;
use std::io;
use std::time::Duration;

use serde_json::json;

use crate::files::drive::Drive;
use crate::files::{name_of, sealed_copy};
use crate::process::launch::Complaints;
use crate::process::memory::Ram;
use crate::process::qmp::Qmp;

/// QEMU's only sign of a write or a sync that has failed.
const COMPLAINT: &str = "Could not update PFLASH";
const REST: Duration = Duration::from_millis(2);
const COPY: &str = "flash-copy";

pub struct Watch {
    flash: Ram,
    nvram: Drive,
    complaints: Complaints,
    /// The flash may have what the file lacks.
    is_behind: Cell<bool>,
}

impl Watch {
    pub fn new(flash: Ram, nvram: Drive, complaints: Complaints) -> Self {
        Self { flash, nvram, complaints, is_behind: false.into() }
    }

    /// Whether a write has failed, and has not been made up for. Call it often while the guest runs.
    pub fn is_behind(&self) -> bool {
        if self.complaints.take().contains(COMPLAINT) {
            self.is_behind.set(true);
        }
        self.is_behind.get()
    }

    /// Writes the whole flash again if need be, for a guest that is stopped. False if that fails.
    pub fn catch_up(&self, qmp: &mut Qmp) -> io::Result<bool> {
        self.is_behind.set(self.is_behind.get() && !self.rewrite(qmp)?);
        Ok(!self.is_behind.get())
    }

    /// Through QEMU, which knows the image's format and keeps its bitmaps.
    fn rewrite(&self, qmp: &mut Qmp) -> io::Result<bool> {
        let copy = self.flash.read_all().and_then(|content| sealed_copy(&content[..]));
        let Ok(copy) = copy.and_then(|copy| std::fs::File::open(name_of(&copy))) else {
            return Ok(false);
        };
        // A stream that was given up may have left the image released.
        let _ = qmp.ask("blockdev-set-active", json!({"active": true}))?;
        let Ok(set) = qmp.lend(&copy)? else { return Ok(false) };
        let filename = format!("/dev/fdset/{set}");
        let node =
            json!({"driver": "file", "node-name": COPY, "filename": filename, "read-only": true});
        let job = json!({
            "job-id": "flash", "device": COPY, "target": self.nvram.node, "sync": "full",
            "auto-dismiss": false,
        });
        let is_written = qmp.ask("blockdev-add", node)?.is_ok()
            && qmp.ask("blockdev-backup", job)?.is_ok()
            && finish_job(qmp)?;
        let _ = qmp.ask("blockdev-del", json!({"node-name": COPY}))?;
        let _ = qmp.ask("remove-fd", json!({"fdset-id": set}))?;
        // It flushes QEMU's caches.
        qmp.call("stop", json!({}))?;
        Ok(is_written && self.nvram.file.sync_data().is_ok())
    }
}

/// It waits for as long as the storage hangs, as the guest's own write would.
fn finish_job(qmp: &mut Qmp) -> io::Result<bool> {
    loop {
        let jobs = qmp.call("query-jobs", json!({}))?;
        match jobs.as_array().into_iter().flatten().find(|job| job["id"] == "flash") {
            Some(job) if job["status"] == "concluded" => {
                qmp.call("job-dismiss", json!({"id": "flash"}))?;
                return Ok(job["error"].is_null());
            }
            Some(_) => std::thread::sleep(REST),
            None => return Ok(false),
        }
    }
}
