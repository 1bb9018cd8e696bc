//! The checksum that memory's writers keep current.
//!
//! A copy that receives pages may not know its guest's formula yet, and summing memory afresh
//! would lengthen the blackout. So it keeps a sum by each formula until it does.

use std::sync::OnceLock;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use stillpoint_machine::PageNumber;
use stillpoint_machine::checksum::Formula;

#[derive(Default)]
pub struct RunningChecksum {
    formula: OnceLock<Formula>,
    sums: [AtomicU64; Formula::ALL.len()],
}

/// What one writer has still to add.
#[derive(Default)]
pub struct Change([u64; Formula::ALL.len()]);

impl RunningChecksum {
    pub fn formula(&self) -> Formula {
        self.formula.get().copied().unwrap_or(Formula::NEWEST)
    }

    /// Only the first call counts, since the other sums are no longer kept after it.
    pub fn settle_on(&self, formula: Formula) {
        self.formula.get_or_init(|| formula);
    }

    /// Those whose sums are kept, oldest first.
    #[inline]
    pub fn formulas(&self) -> impl DoubleEndedIterator<Item = Formula> {
        self.formula.get().map_or(&Formula::ALL[..], std::slice::from_ref).iter().copied()
    }

    pub fn by(&self, formula: Formula) -> u64 {
        self.sums[formula as usize].load(Relaxed)
    }

    pub fn apply(&self, change: &Change) {
        for index in self.formulas().map(|formula| formula as usize) {
            self.sums[index].fetch_add(change.0[index], Relaxed);
        }
    }
}

impl Change {
    /// Adds or subtracts, as `how` does, the `words` that lie in `page` from `offset` on.
    #[inline]
    pub fn count(
        &mut self,
        checksum: &RunningChecksum,
        how: impl Fn(u64, u64) -> u64,
        page: PageNumber,
        offset: usize,
        words: &[u64],
    ) {
        for formula in checksum.formulas() {
            let sum = &mut self.0[formula as usize];
            *sum = how(*sum, formula.of_words(page, offset, words));
        }
    }
}
