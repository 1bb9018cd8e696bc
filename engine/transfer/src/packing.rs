//! LZ4 for the blocks of a cargo that shrink. Memory that does not costs one block's try in each
//! 512 KiB, about 5 µs.

use lz4::block::{CompressionMode, compress_to_buffer, decompress_to_buffer};

use crate::error::{Result, TransferError};

/// Small enough for LZ4's faster table, and for a first-level cache.
pub(crate) const BLOCK_BYTES: usize = 32 << 10;
/// Looks for matches at every fourth byte, which suits memory: most of it is aligned words.
const MODE: CompressionMode = CompressionMode::FAST(4);
/// As many as a batch has. Their lengths must fit in a frame.
const MOST_BLOCKS: usize = 32;
/// After so many blocks in a row that did not shrink, one in `PROBE_EVERY` is tried.
const MISSES: u32 = 8;
const PROBE_EVERY: u32 = 16;

#[derive(Default)]
pub(crate) struct Packer {
    /// The blocks since one shrank.
    misses: u32,
}

impl Packer {
    /// Fills `out` with the leading blocks of `cargo`, up to the last that shrinks by an eighth.
    /// Returns their packed lengths, with 0 for one that is plain, and the bytes that follow them.
    pub fn pack<'a>(&mut self, cargo: &'a [u8], out: &mut Vec<u8>) -> (Vec<u16>, &'a [u8]) {
        let (mut lengths, mut added) = (Vec::new(), 0);
        let mut packed = [0; BLOCK_BYTES * 7 / 8];
        for (index, block) in cargo.chunks(BLOCK_BYTES).enumerate().take(MOST_BLOCKS) {
            self.misses = self.misses.wrapping_add(1);
            if self.misses > MISSES && !self.misses.is_multiple_of(PROBE_EVERY) {
                continue;
            }
            let room = &mut packed[..block.len() * 7 / 8];
            if let Ok(length) = compress_to_buffer(block, Some(MODE), false, room) {
                out.extend_from_slice(&cargo[added..index * BLOCK_BYTES]);
                out.extend_from_slice(&packed[..length]);
                lengths.resize(index, 0);
                lengths.push(length as u16);
                (added, self.misses) = (index * BLOCK_BYTES + block.len(), 0);
            }
        }
        (lengths, &cargo[added..])
    }
}

pub(crate) fn unpack(packed: &[u8], block: &mut [u8]) -> Result<()> {
    match decompress_to_buffer(packed, Some(block.len() as i32), block) {
        Ok(length) if length == block.len() => Ok(()),
        _ => Err(TransferError::Malformed(format!(
            "a block does not unpack to {} bytes",
            block.len()
        ))),
    }
}
