//! The snapshot file, version 2. Numbers are little-endian.
//!
//! ```text
//! "STLPSNAP"  version: u32  length: u32  the header, with named fields  a digest
//! for each page that is not zero, ascending:  number: u32  4,096 bytes
//! 0xffffffff  a digest
//! ```
//!
//! Each digest is the 128-bit XXH3 of every byte before it. The first lets a list trust a header
//! without reading the pages. A machine that moves as a stream has that in place of its pages, cut
//! to their size and filled up with zeros.

mod verifier;
mod version_1;

use std::io::{self, Read};

use serde::{Deserialize, Serialize};
use stillpoint_runstate::{Authority, Event, ReceiptBatch, State, Ticket};
use twox_hash::XxHash3_128;

pub use self::verifier::Verifier;
use crate::{MachineError, PAGE_BYTES, PageNumber, Saved, SavedAhead, Shape, encoding};

const MAGIC: &[u8; 8] = b"STLPSNAP";
const VERSION: u32 = 2;
const MAX_HEADER_BYTES: u32 = 64 << 20;
const DIGEST_BYTES: usize = 16;

/// Follows the last page.
const END: [u8; 4] = PageNumber::MAX.to_le_bytes();

/// So much of a file says how long its header is.
pub const PREFIX_BYTES: usize = 16;

/// A page and its number.
pub const RECORD_BYTES: usize = size_of::<PageNumber>() + PAGE_BYTES;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Header {
    pub shape: Shape,
    /// The hold under which it was captured.
    pub epoch: u64,
    /// The vCPUs, and the running checksum at that hold.
    pub saved: Saved,
    /// The request that it answers.
    #[serde(default)]
    pub request_id: Option<String>,
    #[serde(default)]
    pub rescue: Option<Rescue>,
}

/// What a guest's last copy keeps besides, so that it can come back as the same guest.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Rescue {
    /// The attempt that stopped it.
    pub ticket: Ticket,
    pub state: State,
    pub history: Vec<Event>,
    /// All that a move would have sent ahead.
    pub ahead: SavedAhead,
}

fn malformed(cause: impl std::fmt::Display) -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, cause.to_string())
}

fn damaged(cause: impl std::fmt::Display) -> io::Error {
    malformed(format!("the snapshot is damaged: {cause}"))
}

fn cut_short() -> io::Error {
    malformed("the snapshot is cut short")
}

/// A file's version, and where its pages start.
fn read_prefix(start: &[u8]) -> io::Result<(u32, usize)> {
    let prefix: &[u8; PREFIX_BYTES] = start.first_chunk().ok_or_else(cut_short)?;
    if !prefix.starts_with(MAGIC) {
        return Err(malformed("this is not a Stillpoint snapshot"));
    }
    let [version, length] = [2, 3].map(|word| u32::from_le_bytes(prefix.as_chunks().0[word]));
    let digest_bytes = match version {
        1 => 0,
        VERSION => DIGEST_BYTES,
        _ => {
            return Err(malformed(format!(
                "the snapshot has format version {version}, and this build reads 1 to {VERSION}"
            )));
        }
    };
    if length > MAX_HEADER_BYTES {
        return Err(damaged("its header is too long"));
    }
    Ok((version, PREFIX_BYTES + length as usize + digest_bytes))
}

impl Header {
    /// The authority with which the guest in a rescue's file goes on. `receipts` reads what its
    /// machine saved ahead.
    pub fn recover(
        &self,
        shape: &Shape,
        generation: u64,
        receipts: impl FnOnce(&[u8]) -> crate::Result<ReceiptBatch>,
    ) -> crate::Result<Authority> {
        let Some(rescue) = self.rescue.clone().filter(|_| self.shape == *shape) else {
            return Err(MachineError::Invalid("the snapshot is not this guest's last copy".into()));
        };
        let receipts = receipts(&rescue.ahead.bytes)?;
        Ok(Authority::recovered(rescue.state, receipts, rescue.history, generation)?)
    }

    /// How much of a file [`decode`](Self::decode) needs, given its first [`PREFIX_BYTES`].
    pub fn length(start: &[u8]) -> io::Result<usize> {
        read_prefix(start).map(|(_, length)| length)
    }

    pub fn decode(start: &[u8]) -> io::Result<Self> {
        let (version, length) = read_prefix(start)?;
        let start = start.get(..length).ok_or_else(cut_short)?;
        if version == 1 {
            return version_1::decode(&start[PREFIX_BYTES..]);
        }
        let (covered, digest) = start.split_at(length - DIGEST_BYTES);
        if digest != XxHash3_128::oneshot(covered).to_le_bytes() {
            return Err(damaged("its header does not match its digest"));
        }
        encoding::decode(&covered[PREFIX_BYTES..]).map_err(damaged)
    }
}

pub fn encode_page(out: &mut Vec<u8>, number: PageNumber, page: &[u8]) {
    out.extend_from_slice(&number.to_le_bytes());
    out.extend_from_slice(page);
}

pub fn decode_page(record: &[u8; RECORD_BYTES]) -> (PageNumber, &[u8; PAGE_BYTES]) {
    let number = record.first_chunk().expect("a record starts with its number");
    (PageNumber::from_le_bytes(*number), record.last_chunk().expect("a record ends in its page"))
}

/// Makes the bytes that go before and after a file's pages.
pub struct Encoder(XxHash3_128);

impl Encoder {
    /// Also returns the start of the file.
    pub fn new(header: &Header) -> (Self, Vec<u8>) {
        let body = encoding::encode(header);
        let mut start =
            [&MAGIC[..], &VERSION.to_le_bytes(), &(body.len() as u32).to_le_bytes(), &body]
                .concat();
        start.extend(XxHash3_128::oneshot(&start).to_le_bytes());
        let mut digest = XxHash3_128::new();
        digest.write(&start);
        (Self(digest), start)
    }

    /// Takes note of the next pages, as [`encode_page`] made them.
    pub fn add(&mut self, records: &[u8]) {
        self.0.write(records);
    }

    /// The end of the file.
    pub fn finish(mut self) -> Vec<u8> {
        self.0.write(&END);
        [&END[..], &self.0.finish_128().to_le_bytes()].concat()
    }
}

/// Reads a file's pages. They are known to be right only once it has reached the end.
pub struct Reader<R> {
    input: R,
    header: Header,
    verifier: Verifier,
}

impl<R: Read> Reader<R> {
    pub fn open(mut input: R) -> io::Result<Self> {
        let mut start = Vec::new();
        input.by_ref().take(PREFIX_BYTES as u64).read_to_end(&mut start)?;
        let rest = Header::length(&start)? - PREFIX_BYTES;
        input.by_ref().take(rest as u64).read_to_end(&mut start)?;
        let mut verifier = Verifier::default();
        verifier.add(&start)?;
        Ok(Self { input, header: Header::decode(&start)?, verifier })
    }

    pub fn header(&self) -> &Header {
        &self.header
    }

    /// Reads the next page into `page` and returns its number, or `None` at the end.
    pub fn next_page(&mut self, page: &mut [u8; PAGE_BYTES]) -> io::Result<Option<PageNumber>> {
        let mut record = Vec::with_capacity(RECORD_BYTES);
        self.input.by_ref().take(RECORD_BYTES as u64).read_to_end(&mut record)?;
        self.verifier.add(&record)?;
        let Some(record) = record.first_chunk() else {
            return self.verifier.finish().map(|()| None);
        };
        let (number, bytes) = decode_page(record);
        *page = *bytes;
        Ok(Some(number))
    }
}
