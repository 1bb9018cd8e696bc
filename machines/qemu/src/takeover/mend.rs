//! Makes our memory equal to that of libvirt's frozen QEMU, whose own log can miss a write.

use std::io::{self, Error};
use std::ops::Range;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use stillpoint_machine::takeover::TheirQemu;
use stillpoint_machine::tracker::LoggedRam;
use stillpoint_machine::{PAGE_BYTES, PageNumber, Result};
use stillpoint_priority::Role;
use stillpoint_supervisor::server::{cannot, out_of_place};

use crate::process::blocks::{self, AllMemory, Block};
use crate::process::logged::{Mover, QemuRam};
use crate::process::memory::Ram;

const PART_PAGES: PageNumber = 1 << 11;
/// Both copies of so many stay in a core's own cache.
const READ_PAGES: usize = 32;

/// The memory of both QEMUs, with the same number for each page.
pub struct Pair {
    ours: AllMemory,
    our_pages: QemuRam,
    their_pages: QemuRam,
    theirs: Ram,
}

/// The guest waits for this work.
struct Urgent;

impl Mover for Urgent {
    fn save_devices(&self) -> Result<()> {
        Err(out_of_place())
    }

    fn goes_on(&self) -> Result<()> {
        Ok(())
    }

    fn role(&self) -> Role {
        Role::Control
    }
}

impl Pair {
    pub fn new(mut ram: Ram, own: &[Block], qemu: &TheirQemu) -> io::Result<Self> {
        let listed = blocks::parse_all(&qemu.blocks);
        let is_main = |it: &&Block| it.address == ram.start();
        let name = own.iter().find(is_main).map(|it| &it.name);
        let main = listed.iter().find(|it| Some(&it.name) == name && it.used_bytes == ram.bytes);
        let main = main.ok_or_else(|| Error::other("it is not one block of the VM's size"))?;
        let theirs = ram.in_process(qemu.pid, main.address);
        theirs.check_lives().map_err(|cause| match cause.kind() {
            io::ErrorKind::PermissionDenied => Error::other("that needs CAP_SYS_PTRACE"),
            _ => cause,
        })?;
        // Neither is logged.
        ram.faults = None;
        let ours = AllMemory::new(&ram, own, &listed)?;
        let room = |block: &Block| {
            let most = own.iter().filter(|it| it.name == block.name).map(|it| it.most_bytes);
            Block { most_bytes: most.fold(block.most_bytes, u64::min), ..block.clone() }
        };
        let within_ours = Vec::from_iter(listed.iter().map(room));
        let pages = |memory| QemuRam::new(memory, false, Box::new(Urgent));
        let their_pages = pages(AllMemory::new(&theirs, &within_ours, &listed)?)?;
        Ok(Self { our_pages: pages(ours.clone())?, ours, their_pages, theirs })
    }

    /// Returns how many pages differed.
    pub fn mend(&self) -> Result<u64> {
        let (pages, mended) = (self.ours.pages(), AtomicU64::new(0));
        self.our_pages.spread(pages.div_ceil(PART_PAGES) as usize, &|part| {
            let start = part as PageNumber * PART_PAGES;
            let count = self.mend_part(start..pages.min(start + PART_PAGES))?;
            mended.fetch_add(count, Relaxed);
            Ok(())
        })?;
        self.check_theirs_lives().map(|()| mended.into_inner())
    }

    fn mend_part(&self, part: Range<PageNumber>) -> Result<u64> {
        let pages = self.not_empty_in_both(part)?;
        let bytes = pages.len().min(READ_PAGES) * PAGE_BYTES;
        let (mut ours, mut theirs, mut mended) = (vec![0; bytes], vec![0; bytes], 0);
        for pages in pages.chunks(READ_PAGES) {
            let bytes = pages.len() * PAGE_BYTES;
            self.our_pages.read(pages, &mut ours[..bytes])?;
            self.their_pages.read(pages, &mut theirs[..bytes])?;
            let both = ours.chunks(PAGE_BYTES).zip(theirs.chunks(PAGE_BYTES));
            for (page, (_, right)) in pages.iter().zip(both).filter(|(_, it)| it.0 != it.1) {
                // Or these bytes could be of another process that has taken its id.
                self.check_theirs_lives()?;
                self.ours.write(&[*page], right).map_err(cannot("write the VM's memory"))?;
                mended += 1;
            }
        }
        Ok(mended)
    }

    fn not_empty_in_both(&self, part: Range<PageNumber>) -> Result<Vec<PageNumber>> {
        let mut empty_in = vec![0u8; part.len()];
        for memory in [&self.our_pages, &self.their_pages] {
            let empty = memory.scan(part.clone(), false)?.empty.into_iter().flatten();
            empty.for_each(|page| empty_in[(page - part.start) as usize] += 1);
        }
        Ok(part.zip(empty_in).filter(|(_, count)| *count < 2).map(|(page, _)| page).collect())
    }

    fn check_theirs_lives(&self) -> Result<()> {
        self.theirs.check_lives().map_err(cannot("read the memory of libvirt's QEMU"))
    }
}
