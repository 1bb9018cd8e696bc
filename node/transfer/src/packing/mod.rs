//! Packs cargoes: with LZ4 block by block, or with Zstandard as a whole. Memory that does not
//! shrink costs one block's try with LZ4 in each 512 KiB, about 5 µs.

mod choice;
mod spare;

use std::ops::RangeInclusive;

use lz4::block::{CompressionMode, compress_to_buffer, decompress_to_buffer};
use serde::{Deserialize, Serialize};

pub(crate) use self::choice::{Conditions, Method, Round};
pub(crate) use self::spare::SpareCores;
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
/// The cargoes that may be one frame of Zstandard. A shorter one has too little to learn from.
const ZSTD_BYTES: RangeInclusive<usize> = 2 * BLOCK_BYTES..=MOST_BLOCKS * BLOCK_BYTES;

/// How a cargo's bytes come.
#[derive(Debug, PartialEq)]
pub(crate) enum Packing {
    /// Its first blocks are packed with LZ4 to these lengths, unless 0. The rest is plain.
    Blocks(Vec<u16>),
    /// One frame of this length.
    Zstd(u32),
}

#[derive(Default)]
pub(crate) struct Packer {
    /// The blocks since one shrank.
    misses: u32,
    has_shrunk: bool,
    codecs: Codecs,
}

impl Packer {
    /// Whether the latest memory shrank. Until it does, only LZ4 is worth a try.
    pub fn is_shrinking(&self) -> bool {
        self.has_shrunk && self.misses <= MISSES
    }

    /// Fills `out`, and returns the bytes of `cargo` that follow it as they are.
    pub fn pack<'a>(
        &mut self,
        method: Method,
        cargo: &'a [u8],
        out: &mut Vec<u8>,
    ) -> (Packing, &'a [u8]) {
        out.clear();
        match method {
            Method::Plain => {}
            Method::Zstd { level, .. } if ZSTD_BYTES.contains(&cargo.len()) => {
                self.misses = 0;
                if self.codecs.pack_frame(level, cargo, out) {
                    return (Packing::Zstd(out.len() as u32), &[]);
                }
                self.misses = MISSES + 1;
            }
            Method::Zstd { .. } | Method::Lz4 => {
                let (lengths, rest) = self.pack_blocks(cargo, out);
                self.has_shrunk |= !lengths.is_empty();
                return (Packing::Blocks(lengths), rest);
            }
        }
        (Packing::Blocks(Vec::new()), cargo)
    }

    /// Fills `out` with the leading blocks of `cargo`, up to the last that shrinks by an eighth.
    /// Returns their packed lengths, with 0 for one that is plain, and the bytes that follow them.
    fn pack_blocks<'a>(&mut self, cargo: &'a [u8], out: &mut Vec<u8>) -> (Vec<u16>, &'a [u8]) {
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

impl Packing {
    /// How many bytes come for a cargo of `bytes`. It refuses what no source sends.
    pub fn measure(&self, bytes: usize) -> Result<usize> {
        let problem = match *self {
            Self::Zstd(length) if ZSTD_BYTES.contains(&bytes) && (length as usize) < bytes => {
                return Ok(length as usize);
            }
            Self::Zstd(length) => format!("a cargo of {bytes} bytes is not packed to {length}"),
            Self::Blocks(ref lengths) if lengths.len() <= bytes.div_ceil(BLOCK_BYTES) => {
                let blocks = lengths.iter().zip((0..bytes).step_by(BLOCK_BYTES));
                return Ok(blocks.fold(bytes, |due, (&length, start)| match length {
                    0 => due,
                    _ => due + usize::from(length) - BLOCK_BYTES.min(bytes - start),
                }));
            }
            Self::Blocks(_) => "a cargo has more blocks than fit it".into(),
        };
        Err(TransferError::Malformed(problem))
    }
}

fn unpack(packed: &[u8], block: &mut [u8]) -> Result<()> {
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

/// What a block, a frame or a piece of a machine's own stream is packed with.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) enum Codec {
    Lz4,
    Zstd,
}

/// Keeps Zstandard's tables from one piece to the next.
#[derive(Default)]
pub(crate) struct Codecs {
    packer: Option<zstd::bulk::Compressor<'static>>,
    unpacker: Option<zstd::bulk::Decompressor<'static>>,
}

impl Codecs {
    /// For a piece of a machine's own stream. None unless it shrinks.
    pub fn pack(&mut self, method: Method, plain: &[u8]) -> Option<(Codec, Vec<u8>)> {
        let mut out = Vec::new();
        match method {
            Method::Plain => None,
            Method::Lz4 => {
                let packed = lz4::block::compress(plain, Some(MODE), false).ok()?;
                (packed.len() < plain.len()).then_some((Codec::Lz4, packed))
            }
            Method::Zstd { level, .. } => {
                self.pack_frame(level, plain, &mut out).then_some((Codec::Zstd, out))
            }
        }
    }

    /// Leaves `out` empty unless `plain` shrinks by a thirty-second.
    fn pack_frame(&mut self, level: i32, plain: &[u8], out: &mut Vec<u8>) -> bool {
        let zstd = self.packer.get_or_insert_default();
        out.reserve(zstd::zstd_safe::compress_bound(plain.len()));
        let length =
            zstd.set_compression_level(level).and_then(|()| zstd.compress_to_buffer(plain, out));
        let has_shrunk = length.is_ok_and(|length| length < plain.len() - plain.len() / 32);
        if !has_shrunk {
            out.clear();
        }
        has_shrunk
    }

    /// It writes `plain` alone, and allocates nothing for the window that a frame asks for.
    pub fn unpack(&mut self, codec: Codec, packed: &[u8], plain: &mut [u8]) -> Result<()> {
        let Codec::Zstd = codec else { return unpack(packed, plain) };
        let length = self.unpacker.get_or_insert_default().decompress_to_buffer(packed, plain);
        check_length(length, plain)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn noise(bytes: usize) -> Vec<u8> {
        let words = (0..bytes as u64 / 8).map(stillpoint_machine::checksum::mix);
        words.flat_map(u64::to_le_bytes).collect()
    }

    #[test]
    fn memory_that_does_not_shrink_goes_as_it_is_and_gets_no_second_try_with_zstd() {
        let (mut packer, mut out) = (Packer::default(), Vec::new());
        let (text, noise) = (b"memory ".repeat(1 << 15), noise(1 << 20));
        let zstd = Method::Zstd { level: 1, streams: 1 };
        assert!(!packer.is_shrinking());
        packer.pack(Method::Lz4, &text, &mut out);
        assert!(packer.is_shrinking());
        let (packing, rest) = packer.pack(zstd, &text, &mut out);
        assert_eq!((packing, rest.len()), (Packing::Zstd(out.len() as u32), 0));
        for method in [zstd, Method::Lz4] {
            let (packing, rest) = packer.pack(method, &noise, &mut out);
            assert_eq!((packing, rest.len(), out.len()), (Packing::Blocks(vec![]), 1 << 20, 0));
            assert!(!packer.is_shrinking());
        }
        packer.pack(Method::Lz4, &text.repeat(3), &mut out);
        assert!(packer.is_shrinking());
    }

    #[test]
    fn a_piece_unpacks_only_to_its_own_length() {
        let (mut codecs, plain) = (Codecs::default(), b"memory ".repeat(1000));
        for method in [Method::Lz4, Method::Zstd { level: 1, streams: 1 }] {
            let (codec, packed) = codecs.pack(method, &plain).unwrap();
            for length in [plain.len() - 1, plain.len(), plain.len() + 1] {
                let mut unpacked = vec![0; length];
                let outcome = codecs.unpack(codec, &packed, &mut unpacked);
                assert_eq!(outcome.is_ok() && unpacked == plain, length == plain.len());
                assert_eq!(outcome.is_err(), length != plain.len());
            }
            assert!(codecs.pack(method, b"short").is_none());
        }
    }
}
