//! Which pages the destination is owed, and in which order they go.
//!
//! ```text
//!            begin_round          take              confirm
//! next round ───────────► waiting ─────► in flight ─────────► up to date
//!     ▲                      ▲───────────────┤ link_lost           │
//!     └──────────────────────────────────────┴─────────────────────┘ note_dirty
//! ```
//!
//! A round is its waiting pages and those in flight. Nothing joins it once it has begun, and the
//! next begins only when it is empty. So two versions of a page are never in flight together.

use crate::{Page, PageSet};

/// What the destination must be told about some pages that were just read.
#[derive(Clone, Debug, Default, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
pub struct Batch {
    /// Pages whose bytes follow, in this order.
    pub filled: Vec<Page>,
    /// Pages that are all zero now, and may not be at the destination.
    pub zeroed: Vec<Page>,
}

impl Batch {
    /// Sorts taken pages by what was read. A zero page that was never sent is done with, since the
    /// destination's memory starts as zeros.
    pub(crate) fn of_read(
        pages: &[Page],
        is_zero: &[bool],
        ever_sent: &mut PageSet,
        in_flight: &mut PageSet,
    ) -> Self {
        assert_eq!(pages.len(), is_zero.len());
        let mut batch = Self { filled: Vec::with_capacity(pages.len()), zeroed: Vec::new() };
        for (&page, &is_zero) in pages.iter().zip(is_zero) {
            if !is_zero {
                ever_sent.insert(page);
                batch.filled.push(page);
            } else if ever_sent.contains(page) {
                batch.zeroed.push(page);
            } else {
                in_flight.remove(page);
            }
        }
        batch
    }

    pub fn pages(&self) -> impl Iterator<Item = Page> {
        self.filled.iter().chain(&self.zeroed).copied()
    }

    pub fn len(&self) -> usize {
        self.filled.len() + self.zeroed.len()
    }

    pub fn is_empty(&self) -> bool {
        self.len() == 0
    }
}

/// Pages by the bit length of their heat. Tier 0 has those never seen written.
#[derive(Debug)]
struct Tiers([PageSet; 9]);

impl Tiers {
    fn empty(pages: u32) -> Self {
        Self(std::array::from_fn(|_| PageSet::empty(pages)))
    }

    fn at(&mut self, heat: u8) -> &mut PageSet {
        &mut self.0[(u8::BITS - heat.leading_zeros()) as usize]
    }

    fn len(&self) -> u32 {
        self.0.iter().map(PageSet::len).sum()
    }
}

#[derive(Debug)]
pub struct Backlog {
    waiting: Tiers,
    in_flight: PageSet,
    next_round: Tiers,
    /// In how many readings of the dirty log each page has appeared.
    heat: Vec<u8>,
    /// Pages whose bytes may have reached the destination, confirmed or not.
    ever_sent: PageSet,
    round: u32,
}

impl Backlog {
    /// Begins the first round, with every page. Clear the dirty log before taking any.
    pub fn new(pages: u32) -> Self {
        let mut waiting = Tiers::empty(pages);
        *waiting.at(0) = PageSet::full(pages);
        Self {
            waiting,
            in_flight: PageSet::empty(pages),
            next_round: Tiers::empty(pages),
            heat: vec![0; pages as usize],
            ever_sent: PageSet::empty(pages),
            round: 1,
        }
    }

    /// Leaves out of the first round, before any is taken, the pages whose bit is clear.
    pub fn keep_only(&mut self, bitmap: &[u8]) {
        assert_eq!(self.waiting.at(0).len() as usize, self.heat.len(), "the round has begun");
        *self.waiting.at(0) = PageSet::from_bitmap(self.heat.len() as u32, bitmap);
    }

    /// Takes in a reading of the dirty log. Returns how many pages it spoiled: those that were
    /// read since they were last owed, and now have to cross again.
    pub fn note_dirty(&mut self, pages: &[Page]) -> u32 {
        let mut spoiled = 0;
        for &page in pages {
            let before = self.heat[page as usize];
            let after = before.saturating_add(1);
            self.heat[page as usize] = after;
            // A waiting page will be read after this write, so it only moves back in the queue.
            if self.waiting.at(before).remove(page) {
                self.waiting.at(after).insert(page);
            } else {
                spoiled += u32::from(!self.next_round.at(before).remove(page));
                self.next_round.at(after).insert(page);
            }
        }
        spoiled
    }

    /// The coldest waiting pages, ascending, to be read from now on.
    pub fn take(&mut self, most: usize) -> Vec<Page> {
        let mut taken = Vec::with_capacity(most.min(self.waiting.len() as usize));
        for tier in &mut self.waiting.0 {
            tier.drain_into(&mut taken, most);
        }
        taken.sort_unstable();
        for &page in &taken {
            self.in_flight.insert(page);
        }
        taken
    }

    pub fn note_read(&mut self, pages: &[Page], is_zero: &[bool]) -> Batch {
        Batch::of_read(pages, is_zero, &mut self.ever_sent, &mut self.in_flight)
    }

    /// The batch is in the destination's memory.
    pub fn confirm(&mut self, batch: &Batch) {
        for page in batch.pages() {
            self.in_flight.remove(page);
        }
    }

    /// Nothing in flight will be confirmed, so it waits again, in the same round.
    pub fn link_lost(&mut self) {
        let mut unconfirmed = Vec::new();
        self.in_flight.drain_into(&mut unconfirmed, usize::MAX);
        for page in unconfirmed {
            let heat = self.heat[page as usize];
            self.next_round.at(heat).remove(page);
            self.waiting.at(heat).insert(page);
        }
    }

    /// Freezes the pages spoiled so far as the next round.
    pub fn begin_round(&mut self) {
        assert_eq!(self.left_in_round(), 0, "a round began before the last one ended");
        std::mem::swap(&mut self.waiting, &mut self.next_round);
        self.round += 1;
    }

    /// Counts from 1.
    pub fn round(&self) -> u32 {
        self.round
    }

    /// Never rises within a round.
    pub fn left_in_round(&self) -> u32 {
        self.waiting.len() + self.in_flight.len()
    }

    /// The page copies that are still to be confirmed, as far as the dirty log has been read.
    pub fn owed(&self) -> u32 {
        self.left_in_round() + self.next_round.len()
    }

    pub fn waiting(&self) -> u32 {
        self.waiting.len()
    }

    /// Whether pages are waiting that the guest has not been seen to write.
    pub fn has_cold_pages(&self) -> bool {
        !self.waiting.0[0].is_empty()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn send(backlog: &mut Backlog, most: usize, is_zero: bool) -> Batch {
        let pages = backlog.take(most);
        backlog.note_read(&pages, &vec![is_zero; pages.len()])
    }

    #[test]
    fn cold_pages_go_first_and_the_hottest_last() {
        let mut backlog = Backlog::new(4);
        backlog.note_dirty(&[0, 2]);
        backlog.note_dirty(&[0]);
        let order: Vec<_> = (0..4).flat_map(|_| backlog.take(1)).collect();
        assert_eq!(order, [1, 3, 2, 0]);
    }

    #[test]
    fn a_write_before_the_read_costs_nothing_and_one_after_it_costs_once() {
        let mut backlog = Backlog::new(2);
        assert_eq!(backlog.note_dirty(&[1]), 0);
        let batch = send(&mut backlog, 2, false);
        assert_eq!(backlog.note_dirty(&[0]), 1);
        backlog.confirm(&batch);
        assert_eq!(backlog.note_dirty(&[0]), 0);
        assert_eq!((backlog.left_in_round(), backlog.owed()), (0, 1));
    }

    #[test]
    fn a_zero_page_is_skipped_only_if_it_was_never_sent_even_unconfirmed() {
        let mut backlog = Backlog::new(2);
        send(&mut backlog, 1, false);
        backlog.link_lost();
        assert_eq!(send(&mut backlog, 2, true), Batch { filled: vec![], zeroed: vec![0] });
    }

    #[test]
    fn a_page_that_was_left_out_is_owed_once_it_is_written() {
        let mut backlog = Backlog::new(70_001);
        let mut bitmap = vec![0; 8752];
        (bitmap[0], bitmap[8750]) = (0b100, 0xff);
        backlog.keep_only(&bitmap);
        backlog.note_dirty(&[5000]);
        assert_eq!(send(&mut backlog, 9, true), Batch::default());
        backlog.begin_round();
        assert_eq!(backlog.take(9), [5000]);
        let mut fresh = Backlog::new(70_001);
        fresh.keep_only(&bitmap);
        assert_eq!(fresh.take(9), [2, 70_000]);
    }

    #[test]
    fn a_lost_link_keeps_what_was_confirmed() {
        let mut backlog = Backlog::new(6);
        let (first, _second) = (send(&mut backlog, 2, false), send(&mut backlog, 2, false));
        backlog.confirm(&first);
        backlog.link_lost();
        assert_eq!(backlog.take(6), [2, 3, 4, 5]);
    }
}
