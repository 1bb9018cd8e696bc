//! Keeps the list of a finely fragmented disk out of memory. It is made anew, part by part, as the copy gets there.

use std::collections::VecDeque;
use std::mem::take;
use std::ops::Range;

use crate::files::blocks::Blocks;

const PART_MEMORY_BYTES: usize = 1 << 20;

/// The parts of a disk that are owed but not listed, ascending, with how much data each had.
#[derive(Default)]
pub struct Backlog(VecDeque<(Range<u64>, u64)>);

impl Backlog {
    pub fn bytes(&self) -> u64 {
        self.0.iter().map(|(_, bytes)| bytes).sum()
    }

    pub fn next(&self) -> Option<Range<u64>> {
        self.0.front().map(|(part, _)| part.clone())
    }

    /// Once the next is in the debt.
    pub fn advance(&mut self) {
        self.0.pop_front();
    }
}

/// Takes a disk's runs of data in ascending order, and keeps only the first part's.
#[derive(Default)]
pub struct Survey {
    first: Option<Blocks>,
    backlog: Backlog,
    part: Blocks,
    span: Option<Range<u64>>,
}

impl Survey {
    pub fn add(&mut self, run: Range<u64>) {
        self.span.get_or_insert(run.clone()).end = run.end;
        self.part.insert(run);
        if self.part.memory_bytes() >= PART_MEMORY_BYTES {
            self.end_part();
        }
    }

    pub fn finish(mut self) -> (Blocks, Backlog) {
        self.end_part();
        (self.first.unwrap_or_default(), self.backlog)
    }

    fn end_part(&mut self) {
        let (Some(span), part) = (self.span.take(), take(&mut self.part)) else { return };
        match self.first {
            None => self.first = Some(part),
            Some(_) => self.backlog.0.push_back((span, part.bytes())),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::files::blocks::BLOCK_BYTES;

    #[test]
    fn a_little_that_is_strewn_over_a_terabyte_takes_little_memory() {
        let (mut survey, places) = (Survey::default(), (0..1 << 40).step_by(8 << 20));
        places.clone().for_each(|at| survey.add(at..at + 1));
        let (first, backlog) = survey.finish();
        assert!(
            first.memory_bytes() < 2 << 20 && backlog.0.len() < 100,
            "no host has set that aside"
        );
        assert_eq!(first.bytes() + backlog.bytes(), places.clone().count() as u64 * BLOCK_BYTES);
        let mut rest = places.skip(first.runs_from(0).count());
        assert!(rest.all(|at| backlog.0.iter().any(|(part, _)| part.contains(&at))));
    }
}
