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

#[cfg(test)]
mod tests {
    use super::*;

    /// It begins with a page.
    fn memory(bytes: &mut [u8]) -> &mut [u8] {
        let skipped = bytes.as_ptr().align_offset(PAGE_BYTES);
        &mut bytes[skipped..][..PAGES * PAGE_BYTES]
    }

    /// The last is a device's.
    const PAGES: usize = 3 * PART_PAGES as usize + 1;

    fn table(memory: &[u8]) -> String {
        let (ram, device) = memory.split_at(memory.len() - PAGE_BYTES);
        let line = |name, it: &[u8]| {
            format!("{name} 4 KiB 0x0 {0:#x} {0:#x} {1:#x} rw\n", it.len(), it.as_ptr() as usize)
        };
        line("system.flash1", device) + &line("pc.ram", ram)
    }

    #[test]
    fn a_missed_write_a_discard_and_a_devices_page_are_mended() {
        let [mut ours, mut theirs] = [(); 2].map(|()| vec![0u8; (PAGES + 1) * PAGE_BYTES]);
        let (ours, theirs) = (memory(&mut ours), memory(&mut theirs));
        let at = |page: usize| page * PAGE_BYTES + 9;
        (ours[at(1)], theirs[at(1)]) = (1, 1);
        (ours[at(2)], theirs[at(2)]) = (1, 2);
        (ours[at(3000)], theirs[at(5000)], theirs[at(PAGES - 1)]) = (3, 4, 5);
        let (ram, own) = (Ram::of_own(&ours[..at(PAGES - 1) - 9]), blocks::parse_all(&table(ours)));
        let qemu = TheirQemu { pid: std::process::id(), blocks: table(theirs), uncached: None };
        let pair = Pair::new(ram.clone(), &own, &qemu).unwrap();
        assert_eq!((pair.mend().unwrap(), pair.mend().unwrap()), (4, 0));
        assert!(std::hint::black_box(ours) == theirs);
        assert!(Pair::new(ram, &own[1..], &qemu).is_err(), "we lack their flash");
    }
}
