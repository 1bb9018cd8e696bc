//! Knows what a source owes of each disk, and reads it.
//!
//! From the first attempt on, each write of the guest's is in the debt or in the current bitmap. That
//! bitmap is exported while it records, so the final pause needs no command of the monitor's. It cannot
//! be cleared meanwhile, so a harvest begins the next.

use std::fs::File;
use std::io;
use std::ops::Range;
use std::os::unix::fs::MetadataExt;
use std::slice::from_ref;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::SeqCst;
use std::time::{Duration, UNIX_EPOCH};

use rustix::fs::{Advice, fadvise, fstatfs};
use serde_json::{Value, json};
use stillpoint_handoff::disks::Extents;
use stillpoint_runstate::AttemptId;

use super::exports::{Exports, new_name};
use super::nbd::{IsOver, Nbd};
use crate::board::accounts::{Account, Accounts, COARSENESS};
use crate::board::backlog::{Backlog, Survey};
use crate::board::errands::Errands;
use crate::files::bases::stamp_of;
use crate::files::blocks::{BLOCK_BYTES, Blocks};
use crate::files::drive::{Drive, PERIPHERALS};
use crate::files::image;

const BATCH_RUNS: usize = 256;
/// Each run is a request to both QEMUs, which wakes threads there and interrupts the hosts.
const RUN_BYTES: u64 = 1 << 20;
/// Written runs of this length may be discards. They are searched for holes if they add up to that.
const LONG_RUN_BYTES: (u64, u64) = (1 << 20, 256 << 20);

/// None if another write could leave the file's time as it is.
///
/// A write through a mapping changes the time only if it makes a clean page dirty. A sync cleans
/// them all, but not in a file system that has no storage.
fn lasting_stamp(file: &File) -> Option<String> {
    const RAMFS_MAGIC: i64 = 0x8584_58f6;
    let now = UNIX_EPOCH.elapsed().ok()?;
    fstatfs(file).ok().filter(|it| ![libc::TMPFS_MAGIC, RAMFS_MAGIC].contains(&it.f_type))?;
    file.sync_data().ok()?;
    let (stamp, facts) = (stamp_of(file).ok()?, file.metadata().ok()?);
    let changed = Duration::new(facts.ctime().try_into().ok()?, facts.ctime_nsec() as u32);
    let tick = Duration::from_millis(if facts.ctime_nsec() == 0 { 2000 } else { 50 });
    (changed + tick < now).then_some(stamp)
}

/// What a destination has been sent, and what it has been spared, depends on the bases too.
fn stamp_with_bases(drive: &Drive) -> Option<String> {
    let bases = drive.bases.iter().map(|base| lasting_stamp(base.opened().ok()?));
    bases.chain([lasting_stamp(&drive.file)]).collect()
}

/// A connection that shows a disk and its current bitmap.
struct View {
    export: String,
    nbd: Nbd,
}

/// Dropping it leaves QEMU with one bitmap for each account, and nothing else of the move.
pub struct Tracker<'a> {
    qemu: &'a Errands,
    exports: Exports<'a>,
    is_over: IsOver,
    drives: &'a [Drive],
    pub disk_bytes: Vec<u64>,
    accounts: &'a mut Accounts,
    views: Vec<View>,
    /// Bitmaps to remove, with their disks.
    spent: Vec<(usize, String)>,
    throttle: Option<u64>,
    /// For how long the last harvest kept the guest back.
    pub held: Duration,
}

impl<'a> Tracker<'a> {
    pub fn new(
        qemu: &'a Errands,
        drives: &'a [Drive],
        accounts: &'a mut Accounts,
        is_over: IsOver,
    ) -> io::Result<Self> {
        let size =
            |it: &Drive| image::check_can_move(&it.file, it.disk.format).map_err(|e| it.blame(e));
        let disk_bytes = drives.iter().map(size).collect::<io::Result<_>>()?;
        let exports = Exports::start(qemu, is_over.clone())?;
        qemu.brake().is_watched.store(true, SeqCst);
        let (views, spent, throttle, held) = Default::default();
        Ok(Self {
            qemu,
            exports,
            is_over,
            drives,
            disk_bytes,
            accounts,
            views,
            spent,
            throttle,
            held,
        })
    }

    /// Returns whether the files count that the destination has from the attempt `left_by`.
    pub fn begin(
        &mut self,
        attempt: AttemptId,
        left_by: Option<AttemptId>,
        has_run: &AtomicBool,
    ) -> io::Result<bool> {
        let mut data = Vec::new();
        self.accounts.disks.truncate(self.drives.len());
        for (disk, drive) in self.drives.iter().enumerate() {
            data.push(self.open(disk, has_run).map_err(|cause| drive.blame(cause))?);
        }
        let (left_by, mut goes_on) = (left_by.filter(|_| self.accounts.has_receipt), true);
        for (account, (first, backlog)) in self.accounts.disks.iter_mut().zip(data) {
            if !account.debt.begin(attempt, left_by, first) {
                (goes_on, account.backlog) = (false, backlog);
            }
        }
        self.accounts.has_receipt = goes_on;
        Ok(goes_on)
    }

    /// Returns what a destination with an empty image is owed.
    fn open(&mut self, disk: usize, has_run: &AtomicBool) -> io::Result<(Blocks, Backlog)> {
        if disk == self.accounts.disks.len() {
            self.accounts.disks.push(Account::default());
        }
        if self.accounts.disks[disk].bitmap.is_empty() {
            self.accounts.disks[disk].bitmap = self.add_bitmap(disk)?;
            // What a guest does may stay in QEMU's cache, and leave the file as it is.
            let stamp =
                (!has_run.load(SeqCst)).then(|| stamp_with_bases(&self.drives[disk])).flatten();
            let stamp = stamp.filter(|_| !has_run.load(SeqCst));
            self.accounts.has_receipt &=
                stamp.is_some() && stamp == self.accounts.disks[disk].stamp;
            self.accounts.disks[disk].stamp = stamp;
        }
        // QEMU reads past the cache. What a tool has just left there would be written back piece by
        // piece, with a wait for the disk in each of those reads.
        let _ = fadvise(&self.drives[disk].file, 0, None, Advice::DontNeed);
        self.qemu.await_disks(&*self.is_over)?;
        let export = self.exports.add(&self.drives[disk].node, self.options(disk))?;
        let view = self.view(disk, export)?;
        self.views.push(view);
        let mut survey = Survey::default();
        self.list_data(disk, from_ref(&(0..self.disk_bytes[disk])), |run| survey.add(run))?;
        Ok(survey.finish())
    }

    /// Gives the runs in which an empty image would differ from those parts of the disk.
    fn list_data(
        &self,
        disk: usize,
        parts: &[Range<u64>],
        mut take: impl FnMut(Range<u64>),
    ) -> io::Result<()> {
        const READS_AS_ZERO: u64 = 2;
        let (export, bytes) = (&self.views[disk].export, self.disk_bytes[disk]);
        // Beyond its base, an empty clone reads as zeros too.
        let base = self.drives[disk].bases.first();
        let covered = base.map_or(Ok(0), |it| image::size_of(it.opened()?, it.named.format))?;
        let covered = covered.min(bytes).next_multiple_of(BLOCK_BYTES);
        if parts.iter().any(|part| part.start < covered) {
            let mut layers = self.dial(disk, export, "qemu:allocation-depth")?;
            for Range { start, end } in parts {
                layers.list_within(*start..covered.min(*end), |depth| depth == 1, &mut take)?;
            }
        }
        if parts.iter().any(|part| covered < part.end) {
            let mut rest = self.dial(disk, export, "base:allocation")?;
            for Range { start, end } in parts {
                rest.list_within(
                    covered.max(*start)..*end,
                    |it| it & READS_AS_ZERO == 0,
                    &mut take,
                )?;
            }
        }
        Ok(())
    }

    /// Lists parts of the backlog until something before its rest is owed. Returns where that begins.
    fn catch_up(&mut self, disk: usize, from: u64) -> io::Result<u64> {
        while let Some(part) = self.accounts.disks[disk].backlog.next() {
            let next = self.accounts.disks[disk].debt.owed().runs_from(from).next();
            if next.is_some_and(|run| run.start < part.start) {
                return Ok(part.start);
            }
            let mut data = Blocks::default();
            self.list_data(disk, &[part], |run| data.insert(run))?;
            self.accounts.disks[disk].debt.dirty(&data);
            self.accounts.disks[disk].backlog.advance();
        }
        Ok(u64::MAX)
    }

    fn add_bitmap(&self, disk: usize) -> io::Result<String> {
        let (node, name) = (&self.drives[disk].node, new_name());
        let bitmap = json!({"node": node, "name": name, "granularity": BLOCK_BYTES});
        self.qemu.call("block-dirty-bitmap-add", bitmap).map(|_| name)
    }

    /// For an export of the disk with its current bitmap.
    fn options(&self, disk: usize) -> Value {
        let (drive, bitmap) = (&self.drives[disk], &self.accounts.disks[disk].bitmap);
        // QEMU refuses a bitmap that records if it is given by its bare name.
        let bitmaps = [json!({"node": drive.node, "name": bitmap})];
        json!({"bitmaps": bitmaps, "allocation-depth": true, "allow-inactive": true})
    }

    fn view(&self, disk: usize, export: String) -> io::Result<View> {
        let context = format!("qemu:dirty-bitmap:{}", self.accounts.disks[disk].bitmap);
        Ok(View { nbd: self.dial(disk, &export, &context)?, export })
    }

    fn dial(&self, disk: usize, export: &str, context: &str) -> io::Result<Nbd> {
        self.exports.dial((export, self.disk_bytes[disk]), Some(context))
    }

    fn written(&mut self, disk: usize) -> io::Result<Blocks> {
        self.views[disk].nbd.list(|flags| flags & 1 != 0)
    }

    /// Owes what the current export's bitmap has. Returns the bytes in that, and in what is owed for it.
    ///
    /// It leaves out the holes of a discard, where the destination has never been sent anything.
    fn owe_written(&mut self, disk: usize) -> io::Result<(u64, u64)> {
        let (mut owed, mut long, whole) = (Blocks::default(), Vec::new(), 0..self.disk_bytes[disk]);
        let sort = |run: Range<u64>| match run.end - run.start < LONG_RUN_BYTES.0 {
            true => owed.insert(run),
            false => long.push(run),
        };
        self.views[disk].nbd.list_within(whole, |flags| flags & 1 != 0, sort)?;
        let length = |run: &Range<u64>| run.end.next_multiple_of(BLOCK_BYTES) - run.start;
        let long_bytes: u64 = long.iter().map(length).sum();
        let written_bytes = owed.bytes() + long_bytes;
        if long_bytes < LONG_RUN_BYTES.1 {
            long.drain(..).for_each(|run| owed.insert(run));
        }
        self.list_data(disk, &long, |run| owed.insert(run))?;
        let account = &mut self.accounts.disks[disk];
        for Range { start, end } in long {
            let sent = account.ever_sent.runs_from(start / COARSENESS);
            let sent = sent.map(|run| run.start * COARSENESS..run.end * COARSENESS);
            for run in sent.take_while(|run| run.start < end) {
                owed.insert(run.start.max(start)..run.end.min(end));
            }
        }
        account.debt.dirty(&owed);
        Ok((written_bytes, owed.bytes()))
    }

    /// Owes what the guest has written since the last harvest, and returns how much that is.
    pub fn harvest(&mut self) -> io::Result<u64> {
        let (mut bytes, mut changed) = (0, Vec::new());
        for disk in 0..self.drives.len() {
            if self.written(disk)?.is_empty() {
                continue;
            }
            // The next bitmap begins before this one is read, so no write falls between them.
            self.spent.push((disk, self.add_bitmap(disk)?));
            bytes += self.owe_written(disk)?.1;
            let (account, last) = (&mut self.accounts.disks[disk], self.spent.len() - 1);
            std::mem::swap(&mut account.bitmap, &mut self.spent[last].1);
            self.views[disk].nbd.close();
            changed.push(disk);
        }
        self.held = Duration::ZERO;
        if !changed.is_empty() {
            self.qemu.await_disks(&*self.is_over)?;
            let change =
                |&it: &usize| (&*self.views[it].export, &*self.drives[it].node, self.options(it));
            let exports;
            (exports, self.held) = self.exports.replace(changed.iter().map(change).collect())?;
            for (disk, export) in changed.into_iter().zip(exports) {
                self.views[disk] = self.view(disk, export)?;
            }
        }
        self.remove_spent();
        Ok(bytes)
    }

    /// The same, once the guest has stopped for good. Returns how much the bitmaps have.
    pub fn harvest_the_rest(&mut self) -> io::Result<u64> {
        (0..self.drives.len()).map(|disk| Ok(self.owe_written(disk)?.0)).sum()
    }

    /// Whether anything has been written since the bitmaps had so many `bytes`, which only grow.
    pub fn has_changed_since(&mut self, bytes: u64) -> io::Result<bool> {
        let brake = self.qemu.brake();
        let is_still = !brake.has_steps || self.qemu.run(move |qmp| brake.has_stayed_still(qmp))?;
        let now = (0..self.drives.len()).map(|disk| Ok(self.written(disk)?.bytes()));
        Ok(!is_still || now.sum::<io::Result<u64>>()? != bytes)
    }

    /// One that is refused is still exported, and goes the next time.
    fn remove_spent(&mut self) {
        self.spent.retain(|(disk, name)| {
            let bitmap = json!({"node": self.drives[*disk].node, "name": name});
            self.qemu.call("block-dirty-bitmap-remove", bitmap).is_err()
        });
    }

    pub fn owed_bytes(&self) -> u64 {
        self.accounts.disks.iter().map(|it| it.debt.owed().bytes() + it.backlog.bytes()).sum()
    }

    /// Reads the next runs that are owed from a byte on, which then count as sent.
    pub fn read(
        &mut self,
        disk: usize,
        from: u64,
        enough_bytes: u64,
        buffer: &mut Vec<u8>,
    ) -> io::Result<Vec<Range<u64>>> {
        let listed = self.catch_up(disk, from)?;
        let account = &mut self.accounts.disks[disk];
        let (mut runs, mut taken, mut bytes) = (Vec::<Range<u64>>::new(), Blocks::default(), 0);
        let owed = account.debt.owed().runs_from(from).take_while(|run| run.start < listed);
        for run in owed.take(BATCH_RUNS) {
            let run = run.start..run.end.min(self.disk_bytes[disk]);
            bytes += run.end - run.start;
            taken.insert(run.clone());
            account.ever_sent.insert(run.start / COARSENESS..run.end.div_ceil(COARSENESS));
            match runs.last_mut() {
                Some(last) if last.end == run.start && run.end - last.start <= RUN_BYTES => {
                    last.end = run.end;
                }
                _ => runs.push(run),
            }
            if bytes >= enough_bytes {
                break;
            }
        }
        account.debt.send(&taken);
        account.since_flush.add(&taken);
        buffer.resize(buffer.len().max(bytes as usize), 0);
        self.views[disk].nbd.read(&runs, buffer).map_err(|cause| self.drives[disk].blame(cause))?;
        Ok(runs)
    }

    pub fn note_flush_asked(&mut self) {
        self.accounts.disks.iter_mut().for_each(|it| it.since_flush = Blocks::default());
    }

    pub fn note_flush_done(&mut self) {
        self.accounts.has_receipt = true;
        self.accounts.disks.iter_mut().for_each(|it| it.debt.flushed_but(it.since_flush.clone()));
    }

    /// All that the guest has written to these disks, which is what a throttle limits.
    pub fn written_bytes(&self) -> io::Result<u64> {
        let all = self.qemu.call("query-blockstats", json!({}))?;
        let of = |path: String| {
            // QEMU gives a device that has an id by that alone.
            let is_its = |it: &str| it == path || path.strip_prefix(PERIPHERALS) == Some(it);
            let mut all = all.as_array()?.iter();
            all.find(|it| it["qdev"].as_str().is_some_and(is_its))?["stats"]["wr_bytes"].as_u64()
        };
        Ok(self
            .drives
            .iter()
            .flat_map(Drive::requester)
            .filter_map(of)
            .fold(0, u64::saturating_add))
    }

    /// Limits the bytes that the guest writes in a second, to all its local disks together.
    pub fn throttle(&mut self, bytes_s: Option<u64>) -> io::Result<()> {
        if self.throttle == bytes_s {
            return Ok(());
        }
        // So that one which is half set is lifted too.
        self.throttle = bytes_s.or(self.throttle);
        self.qemu.await_disks(&|| false)?;
        let brake = self.qemu.brake();
        brake.has_limit.store(true, SeqCst);
        for path in self.drives.iter().flat_map(Drive::requester) {
            let limits = json!({
                "id": path, "group": "local",
                "bps_wr": bytes_s.unwrap_or(0),
                "bps": 0, "bps_rd": 0, "iops": 0, "iops_rd": 0, "iops_wr": 0,
            });
            // Only a limit's end drains the disk.
            match bytes_s {
                Some(_) => self.qemu.call("block_set_io_throttle", limits)?,
                None => self.qemu.call_draining(&|| false, "block_set_io_throttle", limits)?,
            };
        }
        brake.has_limit.store(bytes_s.is_some(), SeqCst);
        self.throttle = bytes_s;
        Ok(())
    }
}

impl Drop for Tracker<'_> {
    /// Each of these fails only if QEMU is gone.
    fn drop(&mut self) {
        self.views.clear();
        self.qemu.brake().is_watched.store(false, SeqCst);
        _ = self.throttle(None);
        _ = self.qemu.await_disks(&|| false);
        _ = self.exports.stop();
        self.remove_spent();
    }
}

#[cfg(test)]
mod tests {
    use std::os::fd::AsRawFd;

    use super::*;

    #[test]
    #[allow(unsafe_code)]
    fn no_stamp_outlasts_a_write_through_an_older_mapping() {
        let on_disk = std::env::current_exe().unwrap().with_file_name("");
        for folder in [on_disk, "/dev/shm".into()] {
            let file = tempfile::tempfile_in(&folder).unwrap();
            file.set_len(BLOCK_BYTES).unwrap();
            let (rights, fd) = (libc::PROT_READ | libc::PROT_WRITE, file.as_raw_fd());
            // SAFETY: it is a new mapping, which is never removed.
            let page =
                unsafe { libc::mmap(std::ptr::null_mut(), 1, rights, libc::MAP_SHARED, fd, 0) };
            assert_ne!(page, libc::MAP_FAILED);
            let stamp_after = |byte: u8| {
                // SAFETY: nothing else uses the mapping.
                unsafe { page.cast::<u8>().write_volatile(byte) };
                std::thread::sleep(Duration::from_millis(100));
                lasting_stamp(&file)
            };
            let first = stamp_after(1);
            assert!(first.is_none() || stamp_after(2) != first, "in {folder:?}");
        }
    }
}
