//! The stream from which a QEMU loads a VM whose memory it has already.
//!
//! ```text
//! at once:         QEMU's header, and a section with the lengths of the blocks of memory
//! after the seal:  those lengths again, and the devices as `xen-save-devices-state` wrote them
//! ```

use super::preface::header;
use super::records::{BLOCKS, END_OF_SECTION, FOOTER, SECTION_END, SECTION_START};
use crate::process::blocks::Block;

const MAGIC: &[u8] = b"QEVM\0\0\0\x03";
/// No device's section has so high a number.
pub const RAM_SECTION: [u8; 4] = 0xffff_u32.to_be_bytes();
/// Its name, instance and version.
const RAM_HANDLER: &[u8] = b"\x03ram\0\0\0\0\0\0\0\x04";

/// The last section of every stream, and the end mark that follows it.
const LAST_SECTION: &[u8] = b"\x0bglobalstate";
pub const TAIL_BYTES: usize = 135;
/// In that section: the name of QEMU's run state, and whether it has stopped a guest that slept.
const RUN_STATE_AT: usize = 29;
const RUN_STATE_BYTES: usize = 32;
const WAS_ASLEEP_AT: usize = RUN_STATE_AT + RUN_STATE_BYTES + 1;

const PIECE_BYTES: usize = 32;

pub fn beginning(machine_type: &str, blocks: &[Block]) -> Vec<u8> {
    [&header(machine_type), &[SECTION_START][..], &RAM_SECTION, RAM_HANDLER, &lengths(blocks)]
        .concat()
}

/// `saved` always says that the guest runs, so the true `run_state` takes the place of that. None if
/// it has an unknown form.
pub fn ending(blocks: &[Block], saved: &[u8], run_state: &str) -> Option<Vec<u8>> {
    let devices = saved.strip_prefix(MAGIC).filter(|it| tail_of(it).is_some())?;
    let mut stream = [&[SECTION_END][..], &RAM_SECTION, &lengths(blocks), devices].concat();
    let at = stream.len() - TAIL_BYTES + RUN_STATE_AT;
    let (length, name) = stream[at - 4..at + RUN_STATE_BYTES].split_at_mut(4);
    name.fill(0);
    name[..RUN_STATE_BYTES - 1].get_mut(..run_state.len())?.copy_from_slice(run_state.as_bytes());
    length.copy_from_slice(&(run_state.len() as u32 + 1).to_be_bytes());
    Some(stream)
}

/// Nine tenths of a state are zeros, which each hop of a blackout would copy. So it is cut into
/// pieces, and each eight get a byte that says which of them follow.
pub fn pack(state: &[u8]) -> Vec<u8> {
    let mut packed = Vec::from((state.len() as u32).to_le_bytes());
    for pieces in state.chunks(8 * PIECE_BYTES) {
        let at = packed.len();
        packed.push(0);
        for (bit, piece) in pieces.chunks(PIECE_BYTES).enumerate() {
            if piece != [0; PIECE_BYTES] {
                packed[at] |= 1 << bit;
                packed.extend(piece);
            }
        }
    }
    packed
}

/// None if it is damaged.
pub fn unpack(packed: &[u8]) -> Option<Vec<u8>> {
    let (length, mut rest) = packed.split_first_chunk()?;
    let length = u32::from_le_bytes(*length) as usize;
    let mut state = (length / (8 * PIECE_BYTES) <= rest.len()).then(|| vec![0; length])?;
    for pieces in state.chunks_mut(8 * PIECE_BYTES) {
        let follow = *rest.split_off_first()?;
        for (bit, piece) in pieces.chunks_mut(PIECE_BYTES).enumerate() {
            if follow >> bit & 1 != 0 {
                piece.copy_from_slice(rest.split_off(..piece.len())?);
            }
        }
    }
    rest.is_empty().then_some(state)
}

/// The body of a section of RAM, with its footer.
fn lengths(blocks: &[Block]) -> Vec<u8> {
    let total = blocks.iter().map(|block| block.used_bytes).fold(0, u64::wrapping_add);
    let mut bytes = Vec::from((total | BLOCKS).to_be_bytes());
    for Block { name, used_bytes, .. } in blocks {
        bytes.push(name.len() as u8);
        bytes.extend(name.bytes().chain(used_bytes.to_be_bytes()));
    }
    bytes.extend(END_OF_SECTION.to_be_bytes().into_iter().chain([FOOTER]).chain(RAM_SECTION));
    bytes
}

/// The last section from its header to its footer, and the end mark, if `stream` ends in them.
pub fn tail_of(stream: &[u8]) -> Option<&[u8; TAIL_BYTES]> {
    stream.last_chunk().filter(|tail| match &tail[..] {
        [0x04, a, b, c, d, body @ .., FOOTER, e, f, g, h, 0x00] => {
            [a, b, c, d] == [e, f, g, h] && body.starts_with(LAST_SECTION)
        }
        _ => false,
    })
}

/// Whether the QEMU that loads this stream will know that its guest needs a wake.
pub fn says_asleep(stream: &[u8]) -> bool {
    tail_of(stream).is_some_and(|tail| {
        tail[RUN_STATE_AT..].starts_with(b"suspended\0") || tail[WAS_ASLEEP_AT] != 0
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_state_is_packed_without_its_zeros_and_a_damaged_one_is_refused() {
        let mut state = vec![0; 100_003];
        (state[5], state[70_000], state[100_001]) = (1, 2, 3);
        let packed = pack(&state);
        assert!(packed.len() < 500 && unpack(&packed) == Some(state));
        assert_eq!(unpack(&pack(&[0; 7])), Some(vec![0; 7]));
        assert_eq!(unpack(&packed[..packed.len() - 1]), None);
        assert_eq!((unpack(&[packed, vec![0]].concat()), unpack(&[0xff; 9])), (None, None));
    }
}
