//! Proves that this kernel, under this accelerator, logs each way in which a VM's RAM changes.
//!
//! It runs in the rehearsal's QEMU, and boots nothing. The firmware's first instruction becomes a
//! loop that counts in one page, and the devices are [driven from outside](super::virtio).

use std::fs::File;
use std::io::{Error, Result};
use std::ops::Range;
use std::time::{Duration, Instant};

use serde_json::json;
use stillpoint_api::{Vm, VmDisk};
use stillpoint_machine::tracker::{LoggedRam, PageTracker, Reading};
use stillpoint_machine::{PAGE_BYTES, PageNumber};

use super::virtio::{BALLOON, BLOCK, Buffer, Queue};
use crate::definition::Opened;
use crate::files::drive::Drive;
use crate::process::blocks::AllMemory;
use crate::process::logged::{Mover, QemuRam};
use crate::process::memory::{Ram, blocks};
use crate::process::qmp::Qmp;

/// In real mode: `again: inc dword [0x1000]; jmp again`.
const COUNTING: [u8; 7] = [0x66, 0xff, 0x06, 0x00, 0x10, 0xeb, 0xf9];
/// Each of these has a huge page of its own, so that no write is logged for another's sake.
const COUNTER: PageNumber = 1;
const READS: [Range<PageNumber>; 2] = [512..544, 544..576];
const FREED: PageNumber = 1024;
const REQUEST: PageNumber = 1536;
const FILLING: u8 = 0xa5;
const PAGES_AT_ONCE: usize = 16;
const PATIENCE: Duration = Duration::from_secs(30);
const LOOK_EVERY: Duration = Duration::from_micros(200);

/// Its disk is this program, which is at hand even while the VMs' storage hangs.
pub fn open_with_devices(vm: &mut Vm) -> Result<Opened> {
    let disk = VmDisk { path: "/proc/self/exe".into(), read_only: true, ..VmDisk::default() };
    vm.disks.push(disk.clone());
    let mut opened = Opened::without_devices(vm).map_err(Error::other)?;
    let (file, device) = (File::open(&disk.path)?, Some("virtio0".into()));
    opened.drives.push(Drive::new(disk, file, "disk0".into(), device, Vec::new()));
    opened.add("-device", "virtio-balloon-pci");
    Ok(opened)
}

/// The trial saves no devices, and nothing calls it off.
struct NoMove;

impl Mover for NoMove {
    fn save_devices(&self) -> stillpoint_machine::Result<()> {
        Ok(())
    }

    fn goes_on(&self) -> stillpoint_machine::Result<()> {
        Ok(())
    }
}

struct Trial<'a> {
    qmp: &'a mut Qmp,
    memory: AllMemory,
    tracker: PageTracker<QemuRam>,
}

/// For a VM that has not run yet. It is copied as in a move, and must then equal what was read.
/// Only a test does anything `before_the_end`.
pub fn prove(qmp: &mut Qmp, ram: &Ram, before_the_end: fn(&QemuRam)) -> Result<()> {
    let firmware = blocks(qmp)?.remove("pc.bios").ok_or(Error::other("QEMU shows no firmware"))?;
    let start = firmware.end - 16;
    ram.write_runs(std::slice::from_ref(&(start..start + COUNTING.len() as u64)), &COUNTING)?;
    let memory = AllMemory::of_ram(ram);
    let targets = Vec::from_iter(READS.into_iter().flatten().chain([FREED]));
    memory.write(&targets, &vec![FILLING; targets.len() * PAGE_BYTES])?;
    let logged = QemuRam::new(memory.clone(), true, Box::new(NoMove))?;
    if !logged.has_log() {
        return Err(Error::other("it needs Linux 6.7 or later, and the right to use userfaultfd"));
    }
    let mut trial =
        Trial { qmp, memory, tracker: PageTracker::begin(logged).map_err(Error::other)? };
    let owed = trial.tracker.owed_bitmap();
    trial.read(
        (0..8 * owed.len() as u32).filter(|it| owed[*it as usize / 8] >> (it % 8) & 1 != 0),
    )?;
    trial.qmp.call("cont", json!({}))?;
    trial.read_from_disk()?;
    trial.free_a_page()?;
    trial.count_on()?;
    trial.qmp.call("stop", json!({}))?;
    before_the_end(trial.tracker.ram());
    let last = trial.tracker.take_last_dirty(Reading::Logged).map_err(Error::other)?;
    trial.read(last.pages)?;
    match trial.tracker.audit().map_err(Error::other)? {
        0 => Ok(()),
        pages => Err(Error::other(format!("it missed a trial VM's writes to {pages} pages"))),
    }
}

impl Trial<'_> {
    fn read(&self, pages: impl IntoIterator<Item = PageNumber>) -> Result<()> {
        let mut buffer = vec![0; PAGES_AT_ONCE * PAGE_BYTES];
        let pages = Vec::from_iter(pages);
        let read = |pages| self.tracker.read(pages, &mut buffer).map(drop);
        pages.chunks(PAGES_AT_ONCE).try_for_each(read).map_err(Error::other)
    }

    fn round(&self) -> Result<()> {
        self.read(self.tracker.take_dirty().map_err(Error::other)?.pages())
    }

    fn page(&self, page: PageNumber) -> Result<[u8; PAGE_BYTES]> {
        let mut content = [0; PAGE_BYTES];
        self.memory.read(&[page], &mut content).map(|()| content)
    }

    fn until_changed(&self, page: PageNumber, from: [u8; PAGE_BYTES], fault: &str) -> Result<()> {
        until(fault, || Ok(self.page(page)? != from))
    }

    /// Each read races with a round.
    fn read_from_disk(&mut self) -> Result<()> {
        let mut disk = Queue::open(self.qmp, BLOCK, 0xc000, REQUEST + 4)?;
        for pages in READS {
            // A request of zeros asks for the first sector.
            let parts = [(REQUEST, 16), (pages.start, pages.len() * PAGE_BYTES), (REQUEST + 1, 1)];
            let request = parts.map(|(page, bytes)| Buffer {
                page,
                bytes: bytes as u32,
                is_filled_by_device: page != REQUEST,
            });
            disk.submit(self.qmp, &self.memory, &request)?;
            self.round()?;
            until("the disk does not answer", || disk.is_served(&self.memory))?;
            self.until_changed(pages.start, [FILLING; PAGE_BYTES], "the disk reads nothing")?;
        }
        until("the end of the disk's requests does not show", || {
            self.round().map(|()| self.tracker.pending_wait().is_none())
        })
    }

    fn free_a_page(&mut self) -> Result<()> {
        let mut list = [0; PAGE_BYTES];
        list[..4].copy_from_slice(&FREED.to_le_bytes());
        self.memory.write(&[REQUEST + 2], &list)?;
        let request = Buffer { page: REQUEST + 2, bytes: 4, is_filled_by_device: false };
        let mut balloon = Queue::open(self.qmp, BALLOON, 0xd000, REQUEST + 8)?;
        balloon.submit(self.qmp, &self.memory, &[request])?;
        self.until_changed(FREED, [FILLING; PAGE_BYTES], "the balloon frees nothing")
    }

    /// The vCPU has had the right to write, and must lose it while it runs.
    fn count_on(&self) -> Result<()> {
        self.until_changed(COUNTER, [0; PAGE_BYTES], "the vCPU does not run")?;
        self.round()?;
        self.until_changed(COUNTER, self.page(COUNTER)?, "the vCPU does not run on")
    }
}

fn until(complaint: &str, mut has_happened: impl FnMut() -> Result<bool>) -> Result<()> {
    let began = Instant::now();
    while !has_happened()? {
        if began.elapsed() > PATIENCE {
            return Err(Error::other(format!("in a trial VM, {complaint}")));
        }
        std::thread::sleep(LOOK_EVERY);
    }
    Ok(())
}
