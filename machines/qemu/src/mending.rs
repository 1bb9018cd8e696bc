//! Adds to a move's stream the writes that QEMU's dirty log misses.
//!
//! It notes what was sent of each page, for a [comparison](crate::comparison) at the end. That may
//! lack the time, so the writes that emulation is known to miss are looked for anyway.
//!
//! When an emulating QEMU clears a page's dirty bit, a vCPU may keep its right to write the page unlogged. It loses
//! that at the next look at the log which finds any page newly dirty. QEMU sends every page whose bit
//! it has cleared, and goes through RAM in laps. So a page that it has sent is in doubt until it
//! sends one a whole lap further on, or has ended. It is then read, and sent again if it has changed.

use std::collections::VecDeque;
use std::io;

use stillpoint_machine::PAGE_BYTES;

use crate::comparison::hash;
use crate::outgoing::PASS_ENDS_AT_BYTES;
use crate::records::{Record, Records, Unread, put_page};

const UNKNOWN_FORM: &str = "QEMU's stream has an unknown form";

/// What the runner knows of a stream.
#[derive(Clone, Copy, Default)]
pub struct Doubts {
    /// The guest has run since it began.
    pub has_run: bool,
    /// QEMU flushes the vCPUs' rights when it starts its log. But the log of an earlier stream stays
    /// on for as long as the guest is stopped. It ends if the runner flushes them before the guest runs.
    pub may_inherit_log: bool,
}

pub struct Mender {
    pages: u64,
    records: Records,
    /// The start of a record.
    held: Vec<u8>,
    /// Of the latest page: its number, plus `pages` for each lap before.
    place: Option<u64>,
    is_emulated: bool,
    /// The places of the pages in doubt.
    doubted: VecDeque<u64>,
    /// The hash of each page, as it was last sent.
    sent: Vec<u64>,
    has_ended: bool,
}

impl Mender {
    pub fn new(memory_bytes: u64, is_emulated: bool) -> Self {
        let (records, held, place, doubted, has_ended) = Default::default();
        let pages = memory_bytes / PAGE_BYTES as u64;
        let sent = vec![0; pages as usize];
        Self { pages, records, held, place, is_emulated, doubted, sent, has_ended }
    }

    /// How much it would have to read if the stream ended now.
    pub fn doubted_bytes(&self) -> u64 {
        (self.doubted.len() * PAGE_BYTES) as u64
    }

    /// Replaces `mended` with what goes on in place of QEMU's next `piece`. `read` fills in a page
    /// of RAM, given its offset. `compare` names the pages that differ from these hashes.
    pub fn mend(
        &mut self,
        piece: &[u8],
        doubts: Doubts,
        read: impl Fn(u64, &mut [u8]) -> io::Result<()>,
        compare: impl Fn(Vec<u64>) -> Result<Vec<u64>, String>,
        mended: &mut Vec<u8>,
    ) -> Result<(), String> {
        mended.clear();
        if !doubts.may_inherit_log {
            let early = self.doubted.partition_point(|place| self.is_early(*place));
            self.doubted.drain(..early);
        }
        let mut held = std::mem::take(&mut self.held);
        held.extend_from_slice(piece);
        let mut rest = &held[..];
        while !self.has_ended {
            let before = rest;
            let record = match self.records.take(&mut rest) {
                Ok(Record::Page(page, _)) if page >= self.pages => return Err(UNKNOWN_FORM.into()),
                Ok(record) => record,
                Err(Unread::CutShort) => break,
                Err(Unread::Unknown) => return Err(UNKNOWN_FORM.into()),
            };
            let bytes = &before[..before.len() - rest.len()];
            match record {
                Record::Page(page, content) => {
                    mended.extend_from_slice(bytes);
                    let place = self.note(page, content, doubts);
                    if let Some(lap_ago) = place.checked_sub(self.pages) {
                        self.settle_before(lap_ago, &read, mended)?;
                        self.doubted.pop_front_if(|replaced| *replaced == lap_ago);
                    }
                }
                Record::Last => {
                    if doubts.has_run {
                        self.settle_before(u64::MAX, &read, mended)?;
                        for page in compare(std::mem::take(&mut self.sent))? {
                            put_page(mended, page, &read_page(page, &read)?);
                        }
                    }
                    mended.extend_from_slice(bytes);
                    self.has_ended = true;
                }
                Record::Other => mended.extend_from_slice(bytes),
            }
        }
        if self.has_ended {
            mended.extend_from_slice(std::mem::take(&mut rest));
        }
        held.drain(..held.len() - rest.len());
        self.held = held;
        Ok(())
    }

    /// Returns the page's place.
    fn note(&mut self, page: u64, content: &[u8], doubts: Doubts) -> u64 {
        let lap = self.place.map_or(0, |at| at / self.pages + u64::from(page <= at % self.pages));
        let place = *self.place.insert(lap * self.pages + page);
        if self.is_emulated && (!self.is_early(place) || doubts.may_inherit_log) {
            self.doubted.push_back(place);
        }
        self.note_content(page, content);
        place
    }

    /// Returns whether it is new.
    fn note_content(&mut self, page: u64, content: &[u8]) -> bool {
        let (sent, hash) = (&mut self.sent[page as usize], hash(content));
        let is_new = *sent != hash;
        if is_new {
            *sent = hash;
        }
        is_new
    }

    /// QEMU looks at its log again only near the end of the first lap.
    fn is_early(&self, place: u64) -> bool {
        place + PASS_ENDS_AT_BYTES / (PAGE_BYTES as u64) < self.pages
    }

    fn settle_before(
        &mut self,
        end: u64,
        read: impl Fn(u64, &mut [u8]) -> io::Result<()>,
        mended: &mut Vec<u8>,
    ) -> Result<(), String> {
        while let Some(place) = self.doubted.pop_front_if(|place| *place < end) {
            let page = place % self.pages;
            let content = read_page(page, &read)?;
            if self.note_content(page, &content) {
                put_page(mended, page, &content);
            }
        }
        Ok(())
    }
}

fn read_page(
    page: u64,
    read: impl Fn(u64, &mut [u8]) -> io::Result<()>,
) -> Result<[u8; PAGE_BYTES], String> {
    let mut content = [0; PAGE_BYTES];
    read(page * PAGE_BYTES as u64, &mut content)
        .map_err(|cause| format!("cannot read the VM's memory: {cause}"))?;
    Ok(content)
}

#[cfg(test)]
mod tests {
    use std::cell::RefCell;

    use super::*;

    const PAGES: u64 = 200;
    const RAN: Doubts = Doubts { has_run: true, may_inherit_log: false };
    const PART: &[u8] = b"\x02\0\0\0\x01";
    const END: &[u8] = b"\0\0\0\0\0\0\0\x10\x7e\0\0\0\x01";

    /// QEMU has sent these pages, as zeros, and all of RAM holds ones. Returns those that are added.
    fn added(later_laps: &[u64], doubts: Doubts, piece_bytes: usize) -> Vec<(usize, u64)> {
        let mut stream = [&crate::preface::header("q35")[..], PART].concat();
        for (index, page) in (0..PAGES).chain(later_laps.iter().copied()).enumerate() {
            let (flags, block) =
                if index == 0 { (0x02, &b"\x06pc.ram"[..]) } else { (0x22, &[][..]) };
            stream.extend([&(page << 12 | flags).to_be_bytes(), block, &[0]].concat());
        }
        stream.extend([END, b"\x03\0\0\0\x01", END, b"\x04 and the devices"].concat());
        let (mut mender, mut whole, mut mended) =
            (Mender::new(PAGES << 12, true), Vec::new(), Vec::new());
        let reads = RefCell::new(0);
        let read = |_, page: &mut [u8]| {
            *reads.borrow_mut() += 1;
            page.fill(1);
            Ok(())
        };
        for piece in stream.chunks(piece_bytes) {
            mender.mend(piece, doubts, read, |_| Ok(Vec::new()), &mut mended).unwrap();
            whole.extend(&mended);
        }
        assert!(whole.ends_with(b"\x04 and the devices"));
        let (mut records, mut rest, mut sent, mut added) =
            (Records::default(), &whole[..], 0, vec![]);
        loop {
            match records.take(&mut rest).unwrap() {
                Record::Page(page, [1, ..]) => added.push((sent - PAGES as usize, page)),
                Record::Page(..) => sent += 1,
                Record::Last => break,
                Record::Other => {}
            }
        }
        assert_eq!(added.len(), reads.into_inner());
        added
    }

    #[test]
    fn a_page_is_read_a_lap_after_it_was_sent_unless_it_has_been_sent_again() {
        for piece_bytes in [1, 7, 1 << 20] {
            let mut added = added(&[5, 9, 20, 9, 30], RAN, piece_bytes);
            added.retain(|(_, page)| *page < 100);
            // Each with how many of QEMU's came before it.
            assert_eq!(added, [(4, 5), (5, 20), (5, 9), (5, 30)]);
        }
    }

    #[test]
    fn the_first_lap_is_read_only_as_far_as_it_is_in_doubt() {
        assert_eq!(added(&[], RAN, 100).len(), 64);
        assert_eq!(added(&[], Doubts { may_inherit_log: true, ..RAN }, 100).len(), 200);
        assert_eq!(added(&[], Doubts { may_inherit_log: true, has_run: false }, 100), []);
    }

    #[test]
    fn a_stream_of_an_unknown_form_is_refused() {
        let packed = [PART, &0x40u64.to_be_bytes()].concat();
        let mended =
            Mender::new(PAGES << 12, true).mend(&packed, RAN, |_, _| Ok(()), Ok, &mut Vec::new());
        assert!(mended.unwrap_err().contains("unknown"));
    }
}
