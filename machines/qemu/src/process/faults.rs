//! A QEMU's `userfaultfd`, with which the kernel notes writes to its memory.
#![allow(unsafe_code)]

use std::io;
use std::ops::Range;
use std::os::fd::{AsRawFd, OwnedFd};
use std::sync::Arc;
use std::sync::atomic::AtomicU32;
use std::sync::atomic::Ordering::SeqCst;

use parking_lot::{Condvar, Mutex};

use super::huge_pages::HugePages;
use super::injection::userfaultfd_of;
use super::page_map::PageMap;

const UFFDIO_API: libc::Ioctl = 0xc018_aa3f_u32 as _;
const UFFDIO_REGISTER: libc::Ioctl = 0xc020_aa00_u32 as _;
const UFFDIO_UNREGISTER: libc::Ioctl = 0x8010_aa01_u32 as _;
const API_VERSION: u64 = 0xaa;
/// A write goes on at once, and waits for nobody.
const PROTECT_ASYNCHRONOUSLY: u64 = 1 << 15;
const MODE_PROTECT: u64 = 2;

pub struct Faults {
    qemu: u32,
    descriptor: OwnedFd,
    /// A log takes it along, so there is one at a time.
    turn: Mutex<Option<HugePages>>,
    is_free: Condvar,
    waiting: AtomicU32,
}

/// The kernel logs writes until this is dropped. That takes as long as memory is large.
pub struct KernelLog {
    faults: Arc<Faults>,
    blocks: Vec<Range<u64>>,
    map: PageMap,
    huge_pages: HugePages,
}

impl Faults {
    /// For a QEMU that has just been started. None if the kernel does not allow it.
    pub fn of(qemu: u32) -> Option<Arc<Self>> {
        let (descriptor, turn) = (userfaultfd_of(qemu).ok()?, Some(HugePages::default()).into());
        let faults = Self { qemu, descriptor, turn, is_free: Condvar::new(), waiting: 0.into() };
        faults.ask(UFFDIO_API, &mut [API_VERSION, PROTECT_ASYNCHRONOUSLY, 0]).ok()?;
        Some(faults.into())
    }

    /// It waits for the last log to end.
    pub fn log(self: &Arc<Self>, blocks: Vec<Range<u64>>) -> io::Result<KernelLog> {
        let map = PageMap::open(self.qemu)?;
        self.waiting.fetch_add(1, SeqCst);
        let mut turn = self.turn.lock();
        self.is_free.wait_while(&mut turn, |turn| turn.is_none());
        self.waiting.fetch_sub(1, SeqCst);
        let huge_pages = turn.take().unwrap_or_default();
        drop(turn);
        let mut log = KernelLog { faults: self.clone(), blocks, map, huge_pages };
        for block in &log.blocks {
            log.huge_pages.note(&log.map, block.clone());
            self.ask(
                UFFDIO_REGISTER,
                &mut [block.start, block.end - block.start, MODE_PROTECT, 0],
            )?;
        }
        Ok(log)
    }

    fn ask(&self, request: libc::Ioctl, words: &mut [u64]) -> io::Result<()> {
        // SAFETY: each caller gives as many words as its request takes.
        match unsafe { libc::ioctl(self.descriptor.as_raw_fd(), request, words.as_mut_ptr()) } {
            -1 => Err(io::Error::last_os_error()),
            _ => Ok(()),
        }
    }
}

impl Drop for KernelLog {
    fn drop(&mut self) {
        let Self { faults, blocks, map, huge_pages } = self;
        for block in blocks {
            // It fails only if QEMU has ended.
            let _ = faults.ask(UFFDIO_UNREGISTER, &mut [block.start, block.end - block.start]);
        }
        huge_pages.restore(faults.qemu, map, || faults.waiting.load(SeqCst) > 0);
        *faults.turn.lock() = Some(std::mem::take(huge_pages));
        faults.is_free.notify_one();
    }
}
