//! Which of the pages that QEMU has sent an emulated vCPU may still write unlogged.
//!
//! When an emulating QEMU clears a page's dirty bit, a vCPU may keep its right to write the page. It loses
//! that at the next look at the log which finds any page newly dirty. QEMU sends every page whose bit
//! it has cleared, and goes through RAM in laps. So a page that it has sent is in doubt until it
//! sends one a whole lap further on, or has ended. It is then read, and sent again if it has changed.

use std::collections::VecDeque;

use stillpoint_machine::PAGE_BYTES;

use super::outgoing::PASS_ENDS_AT_BYTES;

/// What the runner knows of a stream.
#[derive(Clone, Copy, Default)]
pub struct Doubts {
    /// The guest has run since it began.
    pub has_run: bool,
    /// QEMU flushes the vCPUs' rights when it starts its log. But the log of an earlier stream stays
    /// on for as long as the guest is stopped. It ends if the runner flushes them before the guest runs.
    pub may_inherit_log: bool,
}

pub struct Laps {
    pages: u64,
    is_emulated: bool,
    doubts: Doubts,
    /// Of the latest page: its number, and `pages` for each lap before.
    latest: Option<(u64, u64)>,
    /// The places of the pages in doubt, each the sum of those two.
    doubted: VecDeque<u64>,
}

impl Laps {
    pub fn new(pages: u64, is_emulated: bool) -> Self {
        let (doubts, latest, doubted) = Default::default();
        Self { pages, is_emulated, doubts, latest, doubted }
    }

    /// How much would have to be read if the stream ended now.
    pub fn doubted_bytes(&self) -> u64 {
        (self.doubted.len() * PAGE_BYTES) as u64
    }

    /// How many pages the first lap has yet to pass.
    pub fn left_of_first(&self) -> u64 {
        self.pages.saturating_sub(self.latest.map_or(0, |(page, laps)| page + laps))
    }

    pub fn learn(&mut self, doubts: Doubts) {
        self.doubts = doubts;
        if !doubts.may_inherit_log {
            let early = self.doubted.partition_point(|place| self.is_early(*place));
            self.doubted.drain(..early);
        }
    }

    /// QEMU has sent `page`. Adds to `due` the pages that are to be read now.
    pub fn note(&mut self, page: u64, due: &mut Vec<u64>) {
        let laps = match self.latest {
            Some((before, laps)) if page <= before => laps + self.pages,
            latest => latest.map_or(0, |(_, laps)| laps),
        };
        self.latest = Some((page, laps));
        let place = laps + page;
        if self.is_emulated && (!self.is_early(place) || self.doubts.may_inherit_log) {
            self.doubted.push_back(place);
        }
        if let Some(lap_ago) = place.checked_sub(self.pages) {
            self.settle_before(lap_ago, due);
            self.doubted.pop_front_if(|replaced| *replaced == lap_ago);
        }
    }

    /// No page follows.
    pub fn end(&mut self, due: &mut Vec<u64>) {
        self.settle_before(u64::MAX, due);
    }

    /// QEMU looks at its log again only near the end of the first lap.
    fn is_early(&self, place: u64) -> bool {
        place + PASS_ENDS_AT_BYTES / (PAGE_BYTES as u64) < self.pages
    }

    fn settle_before(&mut self, end: u64, due: &mut Vec<u64>) {
        while let Some(place) = self.doubted.pop_front_if(|place| *place < end) {
            due.push(place % self.pages);
        }
    }
}
