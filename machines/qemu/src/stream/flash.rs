//! Adds to a move's stream the pages of the flash that the guest has written since QEMU sent them.

use std::collections::HashMap;

use stillpoint_machine::PAGE_BYTES;

use super::records::{Record, Records, UNKNOWN_FORM, Unread, put_page_of};
use super::tally::hash;
use crate::process::flash::BLOCK;
use crate::process::memory::Ram;

pub struct FlashMender {
    flash: Ram,
    records: Records,
    /// The start of a record.
    held: Vec<u8>,
    sent: HashMap<u64, u64>,
    mended: Vec<u8>,
    has_ended: bool,
}

impl FlashMender {
    pub fn new(flash: Ram) -> Self {
        let (records, held, sent, mended, has_ended) = Default::default();
        Self { flash, records, held, sent, mended, has_ended }
    }

    /// Returns what goes on in place of the next `piece`.
    pub fn mend<'a>(&'a mut self, piece: &'a [u8], has_run: bool) -> Result<&'a [u8], String> {
        if self.has_ended {
            return Ok(piece);
        }
        self.mended.clear();
        self.mended.append(&mut self.held);
        self.mended.extend_from_slice(piece);
        let mut rest = &self.mended[..];
        let end = loop {
            let start = self.mended.len() - rest.len();
            match self.records.take(&mut rest) {
                Ok(Record::Flash(page, content)) if page < self.flash.bytes / PAGE_BYTES as u64 => {
                    self.sent.insert(page, hash(content));
                }
                Ok(Record::Page(..) | Record::Other) => {}
                Ok(Record::Last) => {
                    self.has_ended = true;
                    break start;
                }
                Err(Unread::CutShort) => break start,
                Ok(Record::Flash(..)) | Err(Unread::Unknown) => return Err(UNKNOWN_FORM.into()),
            }
        };
        self.held.extend(self.mended.drain(end..));
        if self.has_ended {
            if has_run {
                self.add_changed_pages()?;
            }
            self.mended.append(&mut self.held);
        }
        Ok(&self.mended)
    }

    fn add_changed_pages(&mut self) -> Result<(), String> {
        let unreadable = |cause| format!("cannot read the VM's UEFI variables: {cause}");
        let content = self.flash.read_all().map_err(unreadable)?;
        for (page, content) in (0..).zip(content.chunks(PAGE_BYTES)) {
            if self.sent.get(&page) != Some(&hash(content)) {
                put_page_of(&mut self.mended, BLOCK.as_bytes(), page, content);
            }
        }
        Ok(())
    }
}
