//! Adds to a stream that carries its own pages the writes that QEMU's dirty log misses.
//!
//! It notes what was sent of each page, for a [comparison](crate::stream::comparison) at the end. The
//! writes that emulation is [known to miss](crate::stream::laps) are sent sooner, while the guest runs.

use std::io;
use std::sync::Arc;

use stillpoint_machine::PAGE_BYTES;

use super::laps::{Doubts, Laps};
use super::records::{Record, Records, UNKNOWN_FORM, Unread, put_page};
use super::tally::{Tally, hash};

pub struct Mender {
    records: Records,
    /// The start of a record.
    held: Vec<u8>,
    laps: Laps,
    sent: Arc<Tally>,
    has_ended: bool,
}

impl Mender {
    pub fn new(memory_bytes: u64, is_emulated: bool) -> Self {
        let (sent, (records, held, has_ended)) = (Tally::new(memory_bytes), Default::default());
        let laps = Laps::new(sent.pages(), is_emulated);
        Self { records, held, laps, sent: sent.into(), has_ended }
    }

    pub fn doubted_bytes(&self) -> u64 {
        self.laps.doubted_bytes()
    }

    /// Replaces `mended` with what goes on in place of QEMU's next `piece`. `read` fills in a page
    /// of RAM, given its offset. `compare` names the pages that differ from what was sent.
    pub fn mend(
        &mut self,
        piece: &[u8],
        doubts: Doubts,
        read: impl Fn(u64, &mut [u8]) -> io::Result<()>,
        compare: impl Fn(&Arc<Tally>) -> Result<Vec<u64>, String>,
        mended: &mut Vec<u8>,
    ) -> Result<(), String> {
        mended.clear();
        self.laps.learn(doubts);
        let (mut held, mut due) = (std::mem::take(&mut self.held), Vec::new());
        held.extend_from_slice(piece);
        let mut rest = &held[..];
        while !self.has_ended {
            let before = rest;
            let record = match self.records.take(&mut rest) {
                Ok(Record::Page(page, _)) if page >= self.sent.pages() => {
                    return Err(UNKNOWN_FORM.into());
                }
                Ok(record) => record,
                Err(Unread::CutShort) => break,
                Err(Unread::Unknown) => return Err(UNKNOWN_FORM.into()),
            };
            let bytes = &before[..before.len() - rest.len()];
            match record {
                Record::Page(page, content) => {
                    mended.extend_from_slice(bytes);
                    self.sent.note([(page, hash(content))]);
                    self.laps.note(page, &mut due);
                    self.settle(&mut due, &read, mended)?;
                }
                Record::Last => {
                    if doubts.has_run {
                        self.laps.end(&mut due);
                        self.settle(&mut due, &read, mended)?;
                        for page in compare(&self.sent)? {
                            put_page(mended, page, &read_page(page, &read)?);
                        }
                    }
                    mended.extend_from_slice(bytes);
                    self.has_ended = true;
                }
                Record::Flash(..) | Record::Other => mended.extend_from_slice(bytes),
            }
        }
        if self.has_ended {
            mended.extend_from_slice(std::mem::take(&mut rest));
        }
        held.drain(..held.len() - rest.len());
        self.held = held;
        Ok(())
    }

    fn settle(
        &self,
        due: &mut Vec<u64>,
        read: impl Fn(u64, &mut [u8]) -> io::Result<()>,
        mended: &mut Vec<u8>,
    ) -> Result<(), String> {
        for page in due.drain(..) {
            let content = read_page(page, &read)?;
            let hash = hash(&content);
            if hash != self.sent.of(page) {
                self.sent.note([(page, hash)]);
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
        let mut stream = [&crate::stream::preface::header("q35")[..], PART].concat();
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
                Record::Flash(..) | Record::Other => {}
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
        let mended = Mender::new(PAGES << 12, true).mend(
            &packed,
            RAN,
            |_, _| Ok(()),
            |_| Ok(Vec::new()),
            &mut Vec::new(),
        );
        assert!(mended.unwrap_err().contains("unknown"));
    }
}
