//! The pages that a machine has named, which go in its order.
//!
//! There are no rounds. A page that is named while it is in flight holds up the queue until it has
//! landed, so two versions of it are never in flight together.

use std::collections::VecDeque;

use crate::{Batch, Page, PageSet};

#[derive(Debug)]
pub struct Queue {
    waiting: VecDeque<Page>,
    in_flight: PageSet,
    /// Pages whose bytes may have reached the destination, confirmed or not.
    ever_sent: PageSet,
}

impl Queue {
    pub fn new(pages: u32) -> Self {
        let (in_flight, ever_sent) = (PageSet::empty(pages), PageSet::empty(pages));
        Self { waiting: VecDeque::new(), in_flight, ever_sent }
    }

    pub fn name(&mut self, page: Page) {
        self.waiting.push_back(page);
    }

    pub fn can_take(&self) -> bool {
        self.waiting.front().is_some_and(|page| !self.in_flight.contains(*page))
    }

    /// They are to be read from now on.
    pub fn take(&mut self, most: usize) -> Vec<Page> {
        let next = || self.waiting.pop_front_if(|page| self.in_flight.insert(*page));
        std::iter::from_fn(next).take(most).collect()
    }

    pub fn note_read(&mut self, pages: &[Page], is_zero: &[bool]) -> Batch {
        Batch::of_read(pages, is_zero, &mut self.ever_sent, &mut self.in_flight)
    }

    pub fn confirm(&mut self, batch: &Batch) {
        batch.pages().for_each(|page| _ = self.in_flight.remove(page));
    }

    /// Call it only once no page can be confirmed.
    pub fn link_lost(&mut self) {
        let mut lost = Vec::new();
        self.in_flight.drain_into(&mut lost, usize::MAX);
        lost.into_iter().rev().for_each(|page| self.waiting.push_front(page));
    }

    pub fn waiting(&self) -> usize {
        self.waiting.len()
    }

    pub fn in_flight(&self) -> u32 {
        self.in_flight.len()
    }

    pub fn has_landed(&self) -> bool {
        self.waiting.is_empty() && self.in_flight.is_empty()
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    proptest! {
        /// Batches land in any order, and those of a lost link may have landed or not.
        #[test]
        fn the_destination_ends_with_each_pages_last_version(
            steps in prop::collection::vec((0..5, 0..6u32, 0..3u8), 0..200),
        ) {
            let (mut queue, mut flying) = (Queue::new(6), Vec::<(Batch, [u8; 6])>::new());
            let (mut source, mut destination) = ([0; 6], [0; 6]);
            let rest = [(1, 0, 2), (2, 0, 0)].into_iter().cycle().take(2000);
            for (kind, page, value) in steps.into_iter().chain(rest) {
                match kind {
                    0 => {
                        source[page as usize] = value;
                        queue.name(page);
                    }
                    1 => {
                        let pages = queue.take(usize::from(value) + 1);
                        let is_zero = Vec::from_iter(pages.iter().map(|it| source[*it as usize] == 0));
                        flying.push((queue.note_read(&pages, &is_zero), source));
                    }
                    2 | 3 if !flying.is_empty() => {
                        let (batch, read) = flying.remove(page as usize % flying.len());
                        batch.pages().for_each(|it| destination[it as usize] = read[it as usize]);
                        if kind == 2 {
                            queue.confirm(&batch);
                        } else {
                            flying.clear();
                            queue.link_lost();
                        }
                    }
                    _ => {}
                }
            }
            prop_assert!(queue.has_landed());
            prop_assert_eq!(source, destination);
        }
    }
}
