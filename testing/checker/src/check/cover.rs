//! A union of ranges, of epochs or of times.

use std::ops::{Range, RangeInclusive};

/// Ascending, with a gap between any two.
pub struct Cover(Vec<Range<u64>>);

impl FromIterator<Range<u64>> for Cover {
    fn from_iter<I: IntoIterator<Item = Range<u64>>>(ranges: I) -> Self {
        let mut ranges: Vec<_> = ranges.into_iter().filter(|range| !range.is_empty()).collect();
        ranges.sort_unstable_by_key(|range| range.start);
        ranges.dedup_by(|next, kept| {
            let joins = next.start <= kept.end;
            if joins {
                kept.end = kept.end.max(next.end);
            }
            joins
        });
        Self(ranges)
    }
}

impl Cover {
    fn first_ending_after(&self, point: u64) -> Option<&Range<u64>> {
        self.0.get(self.0.partition_point(|range| range.end <= point))
    }

    /// Whether it includes all of `span`.
    pub fn covers(&self, span: &RangeInclusive<u64>) -> bool {
        self.first_ending_after(*span.end()).is_some_and(|range| range.start <= *span.start())
    }

    /// Whether it includes any of `span`.
    pub fn touches(&self, span: &RangeInclusive<u64>) -> bool {
        self.first_ending_after(*span.start()).is_some_and(|range| range.start <= *span.end())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn ranges_that_meet_are_one_and_a_gap_is_not_covered() {
        let cover: Cover = [5..7, 3..5, 4..5, 9..10, 8..8].into_iter().collect();
        assert!(cover.covers(&(3..=6)));
        assert!(!cover.covers(&(3..=7)) && !cover.covers(&(6..=9)) && !cover.covers(&(2..=3)));
        assert!(cover.touches(&(0..=3)) && cover.touches(&(7..=9)));
        assert!(!cover.touches(&(7..=8)) && !cover.touches(&(10..=20)));
    }
}
