//! The checksum that memory's writers keep current.
//!
//! A copy that receives pages may not know its guest's formula yet, and summing memory afresh
//! would lengthen the blackout. So it keeps a sum by each formula until it does. A guest with an
//! old formula keeps the later sums too, since its moves are checked by the newest as well.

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

    /// Only the first call counts, since the older sums are no longer kept after it.
    pub fn settle_on(&self, formula: Formula) {
        self.formula.get_or_init(|| formula);
    }

    /// Those whose sums are kept, oldest first.
    #[inline]
    pub fn formulas(&self) -> impl DoubleEndedIterator<Item = Formula> {
        Formula::ALL[self.formula.get().map_or(0, |own| *own as usize)..].iter().copied()
    }

    /// Whether it is the guest's formula, or may turn out to be.
    pub fn may_be_own(&self, formula: Formula) -> bool {
        self.formula.get().is_none_or(|own| *own == formula)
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
