//! Gets an incoming copy's memory from the kernel, once for each huge page.
//!
//! When several threads first touch one huge page together, the kernel clears a page for each and
//! throws all but one away. Clearing is the dearest part of receiving, so threads take turns.

use std::io;
use std::ops::Range;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU32};

use parking_lot::Mutex;
use stillpoint_machine::PageNumber;

use super::bitmap::Bitmap;
use super::{Memory, PAGE_WORDS, SWEEP_THREADS};
use crate::threads::{CHUNK_PAGES, for_each_chunk};

const TURNS: usize = 64;
const PAGES_PER_THREAD: PageNumber = 1 << 18;
/// How far the threads that run ahead jump when the lanes have caught up with them.
const HEAD_START: PageNumber = 32 * CHUNK_PAGES;
/// With less than one page in so many filled, small pages cost less to get than huge ones to clear.
const SPARSE: PageNumber = 16;

pub struct Backing {
    /// A bit for each huge page.
    touched: Bitmap,
    turns: [Mutex<()>; TURNS],
    is_sparse: AtomicBool,
}

impl Backing {
    pub fn new(pages: PageNumber) -> io::Result<Self> {
        let touched = Bitmap::new(pages.div_ceil(CHUNK_PAGES))?;
        Ok(Self {
            touched,
            is_sparse: false.into(),
            turns: std::array::from_fn(|_| Mutex::new(())),
        })
    }

    fn turn(&self, chunk: u32) -> &Mutex<()> {
        &self.turns[chunk as usize % TURNS]
    }
}

impl Memory {
    /// About so many pages will be placed.
    pub fn expect(&self, pages: PageNumber) {
        if pages < self.pages / SPARSE {
            self.backing.is_sparse.store(true, Relaxed);
            self.words.avoid_huge_pages();
        }
    }

    pub fn expect_no_more(&self) {
        if self.backing.is_sparse.load(Relaxed) {
            self.words.prefer_huge_pages();
        }
    }

    /// For a lane that is about to write `page`.
    pub fn fault_in(&self, page: PageNumber) {
        let (backing, chunk) = (&self.backing, page / CHUNK_PAGES);
        if !backing.touched.get(chunk) {
            let _turn = backing.turn(chunk).lock();
            self.touch(page..page + 1);
            backing.touched.set(chunk);
        }
    }

    /// Runs ahead of the lanes for as long as it is `wanted`. It takes no turns, so no lane ever
    /// waits for its threads, whose priority may be low.
    pub fn fault_in_ahead(&self, wanted: impl Fn() -> bool + Sync) {
        let (backing, resume_at) = (&self.backing, AtomicU32::new(0));
        let threads = SWEEP_THREADS.min(2 + (self.pages / PAGES_PER_THREAD) as usize);
        for_each_chunk(self.pages, threads, |pages| {
            let chunk = pages.start / CHUNK_PAGES;
            if pages.start < resume_at.load(Relaxed) || backing.is_sparse.load(Relaxed) || !wanted()
            {
                return;
            }
            if backing.touched.get(chunk) || backing.turn(chunk).is_locked() {
                resume_at.fetch_max(pages.start + HEAD_START, Relaxed);
                return;
            }
            self.touch(pages);
            backing.touched.set(chunk);
        });
    }

    /// Counts as a write to the kernel, but changes nothing and cannot disturb a writer.
    fn touch(&self, pages: Range<PageNumber>) {
        if cfg!(target_arch = "x86_64") {
            for page in pages {
                let _ = self.page(page)[0].compare_exchange(0, 0, Relaxed, Relaxed);
            }
        } else {
            // On arm64 an atomic faults as a read first, and older kernels then split the huge page.
            // If this fails, the write that follows faults the page in.
            let words = pages.start as usize * PAGE_WORDS..pages.end as usize * PAGE_WORDS;
            let _ = self.words.populate(words);
        }
    }
}
