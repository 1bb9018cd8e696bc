//! LZ4 for the blocks of a cargo that shrink. Memory that does not costs one block's try in each
//! 512 KiB, about 5 µs.

use lz4::block::{CompressionMode, compress_to_buffer, decompress_to_buffer};
use serde::{Deserialize, Serialize};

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
    check_length(decompress_to_buffer(packed, Some(block.len() as i32), block), block)
}

fn check_length(unpacked: std::io::Result<usize>, block: &[u8]) -> Result<()> {
    match unpacked {
        Ok(length) if length == block.len() => Ok(()),
        _ => Err(TransferError::Malformed(format!(
            "a block does not unpack to {} bytes",
            block.len()
        ))),
    }
}

/// How a piece of a machine's own stream is packed, as a whole.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) enum Codec {
    Lz4,
    /// It saves a fifth of what LZ4 leaves, for 2.5 times the CPU.
    Zstd,
}

/// Keeps Zstandard's tables from one piece to the next.
#[derive(Default)]
pub(crate) struct Codecs {
    packer: Option<zstd::bulk::Compressor<'static>>,
    unpacker: Option<zstd::bulk::Decompressor<'static>>,
}

impl Codecs {
    /// None unless it shrinks.
    pub fn pack(&mut self, codec: Codec, plain: &[u8]) -> Option<Vec<u8>> {
        let packed = match (codec, &mut self.packer) {
            (Codec::Lz4, _) => lz4::block::compress(plain, Some(MODE), false),
            (Codec::Zstd, Some(zstd)) => zstd.compress(plain),
            (Codec::Zstd, none) => {
                none.insert(zstd::bulk::Compressor::new(1).ok()?).compress(plain)
            }
        };
        packed.ok().filter(|packed| packed.len() < plain.len())
    }

    pub fn unpack(&mut self, codec: Codec, packed: &[u8], plain: &mut [u8]) -> Result<()> {
        let Codec::Zstd = codec else { return unpack(packed, plain) };
        let length = self.unpacker.get_or_insert_default().decompress_to_buffer(packed, plain);
        check_length(length, plain)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_piece_unpacks_only_to_its_own_length() {
        let (mut codecs, plain) = (Codecs::default(), b"memory ".repeat(1000));
        for codec in [Codec::Lz4, Codec::Zstd] {
            let packed = codecs.pack(codec, &plain).unwrap();
            for length in [plain.len() - 1, plain.len(), plain.len() + 1] {
                let mut unpacked = vec![0; length];
                let outcome = codecs.unpack(codec, &packed, &mut unpacked);
                assert_eq!(outcome.is_ok() && unpacked == plain, length == plain.len());
                assert_eq!(outcome.is_err(), length != plain.len());
            }
            assert!(codecs.pack(codec, b"short").is_none());
        }
    }
}
