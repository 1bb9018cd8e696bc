//! Takes the pages of RAM out of QEMU's writes to a move's stream, and names them in their place.
//!
//! QEMU writes a page straight from RAM, so the address of each part of a write tells whether it is
//! one. What is left is a sound stream for a QEMU that has its RAM already.

use std::io;
use std::ops::Range;

use stillpoint_machine::PAGE_BYTES;
use stillpoint_machine::checksum::mix;

use crate::process::memory::Ram;
use crate::stream::records::{Record, Records, UNKNOWN_FORM, Unread};

/// QEMU writes at most 64 parts at once, none much longer than a page.
const MOST_PARTS: u64 = 1024;
const MOST_BYTES: u64 = 4 << 20;

pub struct Sieve {
    records: Records,
    /// The start of a record.
    held: Vec<u8>,
    /// A page may be written after its record's head. This is 0 when each has met its own.
    unmatched: u64,
    pub has_ended: bool,
}

/// What is left of one write.
#[derive(Default)]
pub struct Sifted {
    /// How many bytes QEMU has written.
    pub length: usize,
    pub bytes: Vec<u8>,
    /// In QEMU's order, with whether it has found them zero.
    pub pages: Vec<(u64, bool)>,
    /// QEMU may look at its dirty log next.
    pub ends_section: bool,
}

impl Default for Sieve {
    fn default() -> Self {
        Self { records: Records::without_ram(), held: Vec::new(), unmatched: 0, has_ended: false }
    }
}

impl Sieve {
    /// `message` is the address of a `msghdr` in QEMU, whose thread waits.
    pub fn sift(&mut self, ram: &Ram, message: u64, sifted: &mut Sifted) -> io::Result<()> {
        let unknown = || io::Error::other(UNKNOWN_FORM);
        let mut head = [0; 16];
        let at = message.wrapping_add(std::mem::offset_of!(libc::msghdr, msg_iov) as u64);
        ram.read_process(&[span(at, 16)], &mut head)?;
        let (list, count) = pair(&head);
        if count > MOST_PARTS {
            return Err(unknown());
        }
        let mut parts = vec![0; 16 * count as usize];
        ram.read_process(&[span(list, 16 * count)], &mut parts)?;

        let (mut others, mut length) = (Vec::<Range<u64>>::new(), 0u64);
        for (start, bytes) in parts.as_chunks().0.iter().map(pair) {
            length = length.saturating_add(bytes);
            match (ram.offset_of(start), others.last_mut()) {
                (Some(offset), _) if bytes == PAGE_BYTES as u64 => {
                    self.unmatched = self.unmatched.wrapping_add(mix(offset));
                }
                (Some(_), _) => return Err(unknown()),
                (None, Some(last)) if last.end == start => last.end = start.saturating_add(bytes),
                (None, _) => others.push(span(start, bytes)),
            }
        }
        if length > MOST_BYTES {
            return Err(unknown());
        }
        let held = self.held.len();
        self.held.resize(held + others.iter().map(|it| it.end - it.start).sum::<u64>() as usize, 0);
        ram.read_process(&others, &mut self.held[held..])?;
        sifted.length = length as usize;
        self.take_records(ram.bytes / PAGE_BYTES as u64, sifted).ok_or_else(unknown)
    }

    fn take_records(&mut self, pages: u64, sifted: &mut Sifted) -> Option<()> {
        sifted.bytes.clear();
        sifted.pages.clear();
        sifted.ends_section = false;
        let mut rest = &self.held[..];
        while !self.has_ended {
            let before = rest;
            match self.records.take(&mut rest) {
                Ok(Record::Page(page, _)) if page >= pages => return None,
                Ok(Record::Page(page, content)) => {
                    if content.is_empty() {
                        self.unmatched = self.unmatched.wrapping_sub(mix(page * PAGE_BYTES as u64));
                    }
                    sifted.pages.push((page, !content.is_empty()));
                }
                Ok(record) => {
                    sifted.bytes.extend(&before[..before.len() - rest.len()]);
                    sifted.ends_section |= self.records.is_between_sections();
                    self.has_ended = matches!(record, Record::Last);
                }
                Err(Unread::CutShort) => break,
                Err(Unread::Unknown) => return None,
            }
        }
        if self.has_ended {
            sifted.bytes.extend(std::mem::take(&mut rest));
        }
        self.held.drain(..self.held.len() - rest.len());
        (!self.has_ended || self.unmatched == 0).then_some(())
    }
}

fn span(start: u64, bytes: u64) -> Range<u64> {
    start..start.saturating_add(bytes)
}

/// An address and a length.
fn pair(bytes: &[u8; 16]) -> (u64, u64) {
    let words = bytes.as_chunks().0;
    (u64::from_ne_bytes(words[0]), u64::from_ne_bytes(words[1]))
}

#[cfg(test)]
mod tests {
    use super::*;

    const RAM_BYTES: usize = 4 * PAGE_BYTES;
    const END: &[u8] = b"\0\0\0\0\0\0\0\x10";

    fn head(page: u64, flags: u64, block: &[u8]) -> Vec<u8> {
        [&(page << 12 | flags).to_be_bytes(), block].concat()
    }

    /// Writes so many of the parts at once.
    fn sift(ram: &[u8], parts: &[&[u8]], at_once: usize) -> io::Result<Sifted> {
        let (ram, mut sieve, mut all) = (Ram::of_own(ram), Sieve::default(), Sifted::default());
        for write in parts.chunks(at_once) {
            let list = Vec::from_iter(write.iter().map(|it| [it.as_ptr() as usize, it.len()]));
            let (message, mut sifted) =
                ([0, 0, list.as_ptr() as usize, list.len()], Sifted::default());
            sieve.sift(&ram, std::hint::black_box(&message).as_ptr() as u64, &mut sifted)?;
            all.length += sifted.length;
            all.bytes.extend(sifted.bytes);
            all.pages.extend(sifted.pages);
        }
        assert!(sieve.has_ended);
        Ok(all)
    }

    #[test]
    fn pages_of_ram_are_named_and_all_else_passes_however_the_writes_are_cut() {
        let (ram, rom) = (vec![1; RAM_BYTES], [2; PAGE_BYTES]);
        let (start, rom_head) = (b"\x03\0\0\0\x01", head(0, 0x08, b"\x03rom"));
        let (first, zero) = (head(1, 0x08, b"\x06pc.ram"), head(2, 0x22, &[0]));
        let (last, page) = (head(3, 0x28, &[]), |at| &ram[at * PAGE_BYTES..][..PAGE_BYTES]);
        let parts = [start, &first[..], page(1), &zero, &last, page(3), &rom_head, &rom, END];
        for at_once in 1..=parts.len() {
            let sifted = sift(&ram, &parts, at_once).unwrap();
            assert_eq!(sifted.pages, [(1, false), (2, true), (3, false)]);
            assert_eq!(sifted.bytes, [start, &rom_head[..], &rom, END].concat());
            assert_eq!(sifted.length, parts.concat().len());
        }
        for content in [page(2), &rom] {
            assert!(sift(&ram, &[start, &first, content, END], 4).is_err());
        }
    }
}
