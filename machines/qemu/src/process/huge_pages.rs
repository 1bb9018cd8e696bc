//! Gives a VM its huge pages back after a move that was given up.
//!
//! The first logged write to a huge page splits its mapping, and the kernel by itself mends only a
//! few megabytes a second.

use std::collections::BTreeSet;
use std::fs;
use std::ops::Range;

use super::injection;
use super::page_map::PageMap;

const HUGE_BYTES: u64 = 2 << 20;
/// Each is copied, and the guest's faults wait meanwhile.
const AT_ONCE: usize = 4;
/// A page that a disk has pinned is refused.
const PASSES: u32 = 3;

/// The addresses of those that the VM had before its log began.
#[derive(Default)]
pub struct HugePages(BTreeSet<u64>);

fn whole_ones(runs: Vec<Range<u64>>) -> impl Iterator<Item = u64> {
    runs.into_iter().flat_map(|run| {
        let (start, end) = (run.start.div_ceil(HUGE_BYTES), run.end / HUGE_BYTES);
        (start..end).map(|number| number * HUGE_BYTES)
    })
}

impl HugePages {
    pub fn note(&mut self, map: &PageMap, ram: Range<u64>) {
        self.0.extend(whole_ones(map.of_size(ram, true).unwrap_or_default()));
    }

    /// Leaves out any of which a part is not in memory, so it takes none. If it `must_yield`, the
    /// rest is done after the next log.
    pub fn restore(&mut self, qemu: u32, map: &PageMap, must_yield: impl Fn() -> bool) {
        let Some((first, last)) = self.0.first().copied().zip(self.0.last().copied()) else {
            return;
        };
        for _ in 0..PASSES {
            let small = map.of_size(first..last + HUGE_BYTES, false).unwrap_or_default();
            let split = Vec::from_iter(whole_ones(small).filter(|it| self.0.contains(it)));
            let runs = split.chunk_by(|page, next| page + HUGE_BYTES == *next);
            for run in runs.flat_map(|run| run.chunks(AT_ONCE)) {
                if must_yield() {
                    return;
                }
                let bytes = run.len() as u64 * HUGE_BYTES;
                // The guest may have freed a part since, or QEMU may have ended and left its id free.
                let still = map.of_size(run[0]..run[0] + bytes, false).unwrap_or_default();
                if whole_ones(still).count() < run.len() {
                    continue;
                }
                // Without them the guest is only slower.
                let _ = idle_thread_of(qemu).map(|it| injection::collapse(it, run[0], bytes));
            }
        }
        self.0.clear();
    }
}

/// QEMU's second thread frees memory that nobody waits for.
fn idle_thread_of(qemu: u32) -> Option<u32> {
    let second = fs::read_dir(format!("/proc/{qemu}/task")).ok()?.nth(1)?.ok()?;
    second.file_name().to_str()?.parse().ok()
}
