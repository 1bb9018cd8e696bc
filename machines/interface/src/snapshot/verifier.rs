//! Checks a file as it goes by, in pieces of any size.

use std::io;
use std::ops::Range;

use twox_hash::XxHash3_128;

use super::{
    END, Header, PREFIX_BYTES, RECORD_BYTES, cut_short, damaged, decode_page, read_prefix,
};
use crate::PageNumber;
use crate::checksum::Formula;

#[derive(Default)]
pub struct Verifier {
    /// The start of the header, of a record, or of the file's end.
    partial: Vec<u8>,
    /// None until the header is whole.
    pages: Option<Pages>,
}

struct Pages {
    allowed: Range<PageNumber>,
    proof: Proof,
}

enum Proof {
    Digest(Box<XxHash3_128>),
    /// A file of version 1 has only its memory's checksum. This is what the pages still owe to it.
    Checksum(u64),
}

impl Verifier {
    pub fn add(&mut self, mut bytes: &[u8]) -> io::Result<()> {
        // Each turn takes at least one byte.
        while !bytes.is_empty() {
            if let (Some(pages), []) = (&mut self.pages, self.partial.as_slice()) {
                let (records, rest) = bytes.as_chunks();
                self.partial.extend(rest);
                return records.iter().try_for_each(|record| pages.add(record));
            }
            let missing = self.wanted()? - self.partial.len();
            let (taken, rest) = bytes.split_at(missing.min(bytes.len()));
            self.partial.extend(taken);
            bytes = rest;
            if self.partial.len() == self.wanted()? {
                match (&mut self.pages, self.partial.first_chunk()) {
                    (Some(pages), Some(record)) => pages.add(record)?,
                    _ => self.pages = Some(Pages::after(&self.partial)?),
                }
                self.partial.clear();
            }
        }
        Ok(())
    }

    /// Succeeds only if the bytes so far are a whole, sound file.
    pub fn finish(&self) -> io::Result<()> {
        let pages = self.pages.as_ref().ok_or_else(cut_short)?;
        let found = self.partial.strip_prefix(&END).ok_or_else(cut_short)?;
        let is_sound = match &pages.proof {
            Proof::Checksum(owed) => *owed == 0,
            Proof::Digest(digest) => {
                let mut digest = digest.clone();
                digest.write(&END);
                let expected = digest.finish_128().to_le_bytes();
                if found.len() < expected.len() {
                    return Err(cut_short());
                }
                found == expected
            }
        };
        is_sound.then_some(()).ok_or_else(|| damaged("its contents do not match their checksum"))
    }

    /// How long `partial` is when it is complete, as far as that is known.
    fn wanted(&self) -> io::Result<usize> {
        match self.pages {
            Some(_) => Ok(RECORD_BYTES),
            None if self.partial.len() < PREFIX_BYTES => Ok(PREFIX_BYTES),
            None => Header::length(&self.partial),
        }
    }
}

impl Pages {
    fn after(start: &[u8]) -> io::Result<Self> {
        let header = Header::decode(start)?;
        let proof = match read_prefix(start)? {
            (1, _) => Proof::Checksum(header.saved.checksum),
            _ => {
                let mut digest = Box::new(XxHash3_128::new());
                digest.write(start);
                Proof::Digest(digest)
            }
        };
        let end = header.shape.machine.as_ref().map_or(header.shape.pages(), |_| PageNumber::MAX);
        Ok(Self { allowed: 0..end, proof })
    }

    fn add(&mut self, record: &[u8; RECORD_BYTES]) -> io::Result<()> {
        let (number, page) = decode_page(record);
        if !self.allowed.contains(&number) {
            return Err(damaged(format!("page {number} is out of place")));
        }
        self.allowed.start = number + 1;
        match &mut self.proof {
            Proof::Digest(digest) => digest.write(record),
            Proof::Checksum(owed) => {
                *owed = owed.wrapping_sub(Formula::First.of_page(number, page))
            }
        }
        Ok(())
    }
}
