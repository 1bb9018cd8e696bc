//! Threads with small stacks, and work that several share.

use std::io;
use std::ops::Range;
use std::sync::atomic::AtomicU32;
use std::sync::atomic::Ordering::Relaxed;
use std::thread;

use stillpoint_machine::PageNumber;
pub use stillpoint_supervisor::server::thread as builder;

/// One huge page, so that two threads do not fault the same one.
pub const CHUNK_PAGES: PageNumber = 512;
/// Less than this is not worth a thread.
pub const PAGES_PER_THREAD: PageNumber = 8 * CHUNK_PAGES;

pub fn spawn(name: &str, work: impl FnOnce() + Send + 'static) -> io::Result<()> {
    builder(name).spawn(work).map(drop)
}

/// Calls `work` for every chunk of `0..pages`, lowest first, on at most `most_threads` threads.
pub fn for_each_chunk(
    pages: PageNumber,
    most_threads: usize,
    work: impl Fn(Range<PageNumber>) + Sync,
) {
    let next = AtomicU32::new(0);
    share(pages, most_threads, || {
        loop {
            match next.fetch_add(CHUNK_PAGES, Relaxed) {
                first if first < pages => work(first..pages.min(first + CHUNK_PAGES)),
                _ => return,
            }
        }
    });
}

/// Runs `work` on this thread, and on as many more as `pages` are worth.
pub fn share(pages: PageNumber, most_threads: usize, work: impl Fn() + Sync) {
    let threads = match ((pages / PAGES_PER_THREAD) as usize).min(most_threads) {
        // Counting the cores reads several files.
        0 | 1 => return work(),
        wanted => wanted.min(thread::available_parallelism().map_or(1, usize::from)),
    };
    thread::scope(|scope| {
        for _ in 1..threads {
            // If a thread cannot start, the others do its share.
            drop(builder("helper").spawn_scoped(scope, &work));
        }
        work();
    });
}
