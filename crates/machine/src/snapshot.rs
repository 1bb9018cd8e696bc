//! The snapshot file, version 1. Numbers are little-endian.
//!
//! ```text
//! "STLPSNAP"  version: u32  length: u32  the header, in postcard
//! for each page that is not zero, ascending:  number: u32  4,096 bytes
//! 0xffffffff
//! ```

use std::io::{self, Read};

use serde::{Deserialize, Serialize};

use crate::{PAGE_BYTES, PageNumber, Saved, Shape};

const MAGIC: &[u8; 8] = b"STLPSNAP";
const VERSION: u32 = 1;
const MAX_HEADER_BYTES: u32 = 16 << 20;

/// Ends every file, so that a truncated one is never taken for whole.
pub const END: [u8; 4] = PageNumber::MAX.to_le_bytes();

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Header {
    pub shape: Shape,
    /// The hold under which it was captured.
    pub epoch: u64,
    /// The vCPUs, and the running checksum at that hold.
    pub saved: Saved,
}

impl Header {
    pub fn encode(&self) -> Vec<u8> {
        let body = postcard::to_stdvec(self).expect("a header has no unsized parts");
        [&MAGIC[..], &VERSION.to_le_bytes(), &(body.len() as u32).to_le_bytes(), &body].concat()
    }
}

pub fn encode_page(out: &mut Vec<u8>, number: PageNumber, page: &[u8]) {
    out.extend_from_slice(&number.to_le_bytes());
    out.extend_from_slice(page);
}

pub struct Reader<R> {
    input: R,
    header: Header,
    lowest_next: PageNumber,
}

fn malformed(cause: impl std::fmt::Display) -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, cause.to_string())
}

fn read_array<const N: usize>(input: &mut impl Read) -> io::Result<[u8; N]> {
    let mut bytes = [0; N];
    read_exactly(input, &mut bytes)?;
    Ok(bytes)
}

fn read_exactly(input: &mut impl Read, bytes: &mut [u8]) -> io::Result<()> {
    input.read_exact(bytes).map_err(|error| match error.kind() {
        io::ErrorKind::UnexpectedEof => malformed("the snapshot is cut short"),
        _ => error,
    })
}

impl<R: Read> Reader<R> {
    pub fn open(mut input: R) -> io::Result<Self> {
        if read_array(&mut input)? != *MAGIC {
            return Err(malformed("this is not a Stillpoint snapshot"));
        }
        let version = u32::from_le_bytes(read_array(&mut input)?);
        if version != VERSION {
            return Err(malformed(format!(
                "the snapshot has format version {version}, and this build reads {VERSION}"
            )));
        }
        let length = u32::from_le_bytes(read_array(&mut input)?);
        if length > MAX_HEADER_BYTES {
            return Err(malformed("the snapshot's header is too long"));
        }
        let mut body = vec![0; length as usize];
        read_exactly(&mut input, &mut body)?;
        let header = postcard::from_bytes(&body)
            .map_err(|cause| malformed(format!("the snapshot's header is damaged: {cause}")))?;
        Ok(Self { input, header, lowest_next: 0 })
    }

    pub fn header(&self) -> &Header {
        &self.header
    }

    /// Reads the next page into `page` and returns its number, or `None` at the end.
    pub fn next_page(&mut self, page: &mut [u8; PAGE_BYTES]) -> io::Result<Option<PageNumber>> {
        let number = match read_array(&mut self.input)? {
            END => return Ok(None),
            bytes => PageNumber::from_le_bytes(bytes),
        };
        if !(self.lowest_next..self.header.shape.pages()).contains(&number) {
            return Err(malformed(format!("the snapshot has page {number} out of place")));
        }
        self.lowest_next = number + 1;
        read_exactly(&mut self.input, page)?;
        Ok(Some(number))
    }
}
