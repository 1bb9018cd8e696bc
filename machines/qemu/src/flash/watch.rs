//! Makes what the guest writes to the flash durable, or tells the runner that it is not.
//!
//! QEMU could sync each write itself, but the firmware writes byte by byte. See
//! `journal/uefi-variables.md`.

use std::io;
use std::os::fd::OwnedFd;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::{Arc, Weak};
use std::time::Duration;

use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::fs::inotify;
use serde_json::{Value, json};
use stillpoint_api::DiskFormat;
use stillpoint_supervisor::server::thread;

use crate::board::Signals;
use crate::disks::Drive;
use crate::files::{name_of, sealed_copy};
use crate::launch::Complaints;
use crate::memory::Ram;
use crate::qmp::Qmp;

/// QEMU's only sign of a write that has failed.
const COMPLAINT: &str = "Could not update PFLASH";
const LOOK_EVERY: Duration = Duration::from_millis(250);
const REST: Duration = Duration::from_millis(2);
const COPY: &str = "flash-copy";

pub struct Watch {
    flash: Ram,
    complaints: Complaints,
    file: Arc<Watched>,
}

struct Watched {
    nvram: Drive,
    /// The flash may have what the file lacks.
    is_behind: AtomicBool,
    /// A write may have changed tables that only QEMU's cache has.
    needs_flush: AtomicBool,
}

impl Watch {
    pub fn start(
        flash: Ram,
        nvram: Drive,
        complaints: Complaints,
        signals: Arc<Signals>,
    ) -> io::Result<Self> {
        // A user has only so many of these. Without one, the file is synced at each look.
        let flags = inotify::CreateFlags::CLOEXEC | inotify::CreateFlags::NONBLOCK;
        let writes = inotify::init(flags).ok().filter(|writes| {
            inotify::add_watch(writes, name_of(&nvram.file), inotify::WatchFlags::MODIFY).is_ok()
        });
        let (is_behind, needs_flush) = Default::default();
        let file = Arc::new(Watched { nvram, is_behind, needs_flush });
        let watched = Arc::downgrade(&file);
        thread("flash").spawn(move || sync_writes(&watched, writes, &signals))?;
        Ok(Self { flash, complaints, file })
    }

    /// Whether a write has failed, and has not been made up for. Call it often while the guest runs.
    pub fn is_behind(&self) -> bool {
        let has_failed = self.complaints.take().contains(COMPLAINT);
        self.file.is_behind.fetch_or(has_failed, SeqCst) || has_failed
    }

    /// The command that has QEMU write out the image's tables, if they may have changed.
    pub fn due_flush(&self) -> Option<Value> {
        let flush = || json!({"command-line": format!("qemu-io {} flush", self.file.nvram.node)});
        self.file.needs_flush.swap(false, SeqCst).then(flush)
    }

    /// Writes the whole flash again if need be, for a guest that is stopped. False if that fails.
    pub fn catch_up(&self, qmp: &mut Qmp) -> io::Result<bool> {
        if self.file.is_behind.swap(false, SeqCst) && !self.rewrite(qmp)? {
            self.file.is_behind.store(true, SeqCst);
        }
        Ok(!self.file.is_behind.load(SeqCst))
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
            "job-id": "flash", "device": COPY, "target": self.file.nvram.node, "sync": "full",
            "auto-dismiss": false,
        });
        let is_written = qmp.ask("blockdev-add", node)?.is_ok()
            && qmp.ask("blockdev-backup", job)?.is_ok()
            && finish_job(qmp)?;
        let _ = qmp.ask("blockdev-del", json!({"node-name": COPY}))?;
        let _ = qmp.ask("remove-fd", json!({"fdset-id": set}))?;
        // It flushes QEMU's caches.
        qmp.call("stop", json!({}))?;
        Ok(is_written && self.file.nvram.file.sync_data().is_ok())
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

/// On a thread of its own, since the storage may hang.
fn sync_writes(watched: &Weak<Watched>, writes: Option<OwnedFd>, signals: &Signals) {
    loop {
        let is_written = await_write(writes.as_ref());
        let Some(file) = watched.upgrade() else { return };
        if !is_written {
            continue;
        }
        let has_failed = file.nvram.file.sync_data().is_err();
        let has_tables = file.nvram.disk.format == DiskFormat::Qcow2;
        file.is_behind.fetch_or(has_failed, SeqCst);
        file.needs_flush.fetch_or(has_tables, SeqCst);
        if has_failed || has_tables {
            signals.runner_bell.ring();
        }
        drop(file);
        std::thread::sleep(REST);
    }
}

fn await_write(writes: Option<&OwnedFd>) -> bool {
    let Some(writes) = writes else {
        std::thread::sleep(LOOK_EVERY);
        return true;
    };
    let timeout = Timespec::try_from(LOOK_EVERY).ok();
    let _ = poll(&mut [PollFd::new(writes, PollFlags::IN)], timeout.as_ref());
    rustix::io::read(writes, &mut [0u8; 1024]).is_ok()
}

#[cfg(test)]
mod tests {
    use std::fs::File;
    use std::io::Write;
    use std::os::unix::net::UnixStream;
    use std::time::Instant;

    use stillpoint_runstate::Authority;

    use super::*;
    use crate::board::Shared;

    /// A FIFO takes writes, and fails every sync.
    #[test]
    fn a_write_is_followed_by_a_sync_whose_failure_shows() {
        let folder = tempfile::tempdir().unwrap();
        let path = folder.path().join("vars");
        rustix::fs::mkfifoat(rustix::fs::CWD, &path, rustix::fs::Mode::RWXU).unwrap();
        let open = || File::options().read(true).write(true).open(&path).unwrap();
        let (ram, (disk, node, device, bases)) = (Ram::of_own(&[]), Default::default());
        let shared =
            Shared::new(Authority::owner(), ram.clone(), false, Default::default()).unwrap();
        let nvram = Drive { disk, file: open().into(), node, device, bases };
        let complaints = Complaints(UnixStream::pair().unwrap().0.into());
        let watch = Watch::start(ram, nvram, complaints, shared.signals).unwrap();
        open().write_all(b"a").unwrap();
        let began = Instant::now();
        while !watch.is_behind() {
            assert!(began.elapsed() < Duration::from_secs(30), "it is not synced");
            std::thread::sleep(REST);
        }
    }
}
