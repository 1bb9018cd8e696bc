//! The stream of a VM that has [`Luggage`](crate::files::drive::Luggage). Numbers are big-endian.
//!
//! ```text
//! a frame:  its kind: u8  length: u32  so many bytes
//! extents:  the disk: u8, and for each:  offset: u64  length: u32  has data: u8  any data
//! ```

use std::io::{self, Error, ErrorKind, Read};
use std::ops::Range;

use serde::{Deserialize, Serialize};

use crate::files::bases::Digest;
use crate::files::drive::damaged;

pub const LONGEST_FRAME: u64 = 4 << 20;
/// Zeros are looked for in pieces of this size, which is that of a qcow2 cluster.
static ZEROS: [u8; 64 << 10] = [0; _];

#[derive(Clone, Copy, PartialEq)]
pub enum Kind {
    /// The next bytes of the stream that a VM without luggage would have.
    Memory = 1,
    Note,
    Extents,
    /// The same, of a base that the destination lacks.
    BaseExtents,
}

#[derive(Serialize, Deserialize)]
pub enum Note {
    /// A receipt comes only in answer to something.
    Idle,
    Manifest(Manifest),
    BasesSent,
    /// All extents so far are to be flushed, and this number put in a receipt.
    Flush(u64),
    /// The disks are whole, and their extents had this digest. Only a source of 0.5.1 says so.
    End(u64),
}

#[derive(Serialize, Deserialize)]
pub struct Manifest {
    /// The size of each disk, as its guest sees it.
    pub disk_bytes: Vec<u64>,
    /// The destination's files count. If not, it empties them.
    pub goes_on: bool,
    /// The length and digest of each base, unless both hosts have one file.
    pub bases: Vec<Option<(u64, Digest)>>,
}

pub fn called_off() -> Error {
    Error::new(ErrorKind::ConnectionAborted, "the VM's stream has ended")
}

pub fn number<const BYTES: usize>(from: &mut impl Read) -> io::Result<u64> {
    let mut bytes = [0; 8];
    from.read_exact(&mut bytes[8 - BYTES..]).map(|()| u64::from_be_bytes(bytes))
}

pub fn head(kind: Kind, length: usize) -> [u8; 5] {
    let [a, b, c, d] = (length as u32).to_be_bytes();
    [kind as u8, a, b, c, d]
}

pub fn read_head(stream: &mut impl Read) -> io::Result<(Kind, usize)> {
    let (kind, length) = (number::<1>(stream)?, number::<4>(stream)?);
    let kinds = [Kind::Memory, Kind::Note, Kind::Extents, Kind::BaseExtents];
    let kind = kinds.into_iter().find(|it| *it as u64 == kind && length <= LONGEST_FRAME);
    Ok((kind.ok_or_else(damaged)?, length as usize))
}

/// Adds what a disk has from `at` on, without its zeros. Returns how many bytes that left.
pub fn put_extents(frame: &mut Vec<u8>, mut at: u64, mut bytes: &[u8]) -> u64 {
    let mut data_bytes = 0;
    while !bytes.is_empty() {
        let is_zero = |piece: &[u8]| ZEROS.starts_with(piece);
        let (first, rest) =
            bytes.split_at(bytes.len().min(ZEROS.len() - at as usize % ZEROS.len()));
        let has_data = !is_zero(first);
        let alike = rest.chunks(ZEROS.len()).take_while(|piece| is_zero(piece) != has_data);
        let length = first.len() + alike.map(<[u8]>::len).sum::<usize>();
        frame.extend(at.to_be_bytes());
        frame.extend((length as u32).to_be_bytes());
        frame.push(has_data.into());
        if has_data {
            frame.extend_from_slice(&bytes[..length]);
            data_bytes += length as u64;
        }
        (at, bytes) = (at + length as u64, &bytes[length..]);
    }
    data_bytes
}

/// The next place in a file of so many `bytes`, and its data, which is empty for zeros.
pub fn take_extent<'a>(frame: &mut &'a [u8], bytes: u64) -> io::Result<(Range<u64>, &'a [u8])> {
    let (at, length, has_data) = (number::<8>(frame)?, number::<4>(frame)?, number::<1>(frame)?);
    let data = frame.split_off(..if has_data == 0 { 0 } else { length as usize });
    let data = data.filter(|_| (1..=bytes.saturating_sub(at)).contains(&length));
    data.map(|data| (at..at + length, data)).ok_or_else(damaged)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn zeros_cross_without_their_bytes_and_nothing_lands_past_the_end() {
        let (mut bytes, mut frame) = (vec![0; 252 << 10], Vec::new());
        bytes[70 << 10] = 1;
        assert_eq!(put_extents(&mut frame, 4 << 10, &bytes), 64 << 10);
        let (mut rest, mut found) = (&frame[..], Vec::new());
        while !rest.is_empty() {
            let (run, data) = take_extent(&mut rest, 256 << 10).unwrap();
            found.push((run.start >> 10, run.end >> 10, data.iter().position(|it| *it == 1)));
        }
        assert_eq!(found, [(4, 64, None), (64, 128, Some(10 << 10)), (128, 256, None)]);
        assert!(take_extent(&mut &frame[..], 63 << 10).is_err());
    }
}
