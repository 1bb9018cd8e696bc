//! Finds the requests that a disk has failed, and which QEMU keeps in order to try them again.

use std::ops::Range;

use super::sections;

const UNMOVABLE: &str = "a SCSI disk has failed a command that QEMU cannot move, such as a \
    discard; repair the disk and resume the VM, or reboot it";

/// Whether an IDE or SATA disk has one that a reset would not end.
pub fn on_ata(devices: &[u8]) -> bool {
    let has_one = |piece| sections::places(piece, 0, b"\x05\x0dide_bus/error").next().is_some();
    sections::of_ata(devices).into_iter().any(|piece| has_one(&devices[piece]))
}

/// QEMU saves too little of any SCSI command but a read, a write and a flush. Its copy would write
/// other data, or crash.
pub fn check_can_move(devices: &[u8]) -> Result<(), String> {
    /// A disk's sense data.
    const BEFORE_REQUESTS: usize = 104;
    let disks = sections::bodies(devices, &["scsi-disk"]);
    let can_move = |body: Range<usize>| devices[body].get(BEFORE_REQUESTS..).is_some_and(are_whole);
    if disks.into_iter().all(can_move) { Ok(()) } else { Err(UNMOVABLE.into()) }
}

/// The command, its tag and unit, and the queue and its element.
const REQUEST_BYTES: usize = 1 + 16 + 8 + 4 + 49_168;
/// A sector, a count, and the length of a buffer.
const PROGRESS_BYTES: usize = 16;
/// The end of the list, and the disk's flags.
const END_BYTES: usize = 6;

fn are_whole(mut requests: &[u8]) -> bool {
    const TO_RETRY: u8 = 1;
    const READS: [u8; 4] = [0x08, 0x28, 0xa8, 0x88];
    const WRITES: [u8; 4] = [0x0a, 0x2a, 0xaa, 0x8a];
    const FLUSHES: [u8; 2] = [0x35, 0x91];
    loop {
        let command = match requests {
            [0, ..] => return true,
            [TO_RETRY, command, ..] => command,
            _ => return false,
        };
        let Some(rest) = requests.get(REQUEST_BYTES..) else { return false };
        let is_transfer = READS.contains(command) || WRITES.contains(command);
        // Machine types before 9.1 save no progress of a flush.
        let omits_progress = rest.len() == END_BYTES || rest.starts_with(&[TO_RETRY]);
        requests = match rest.split_at_checked(PROGRESS_BYTES) {
            _ if FLUSHES.contains(command) && omits_progress => rest,
            Some((_, rest)) if FLUSHES.contains(command) => rest,
            // Its data is in the guest's memory.
            Some(([.., 0, 0, 0, 0], rest)) if is_transfer => rest,
            _ => return false,
        };
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_scsi_disk_moves_only_with_reads_writes_and_flushes() {
        let moves = |commands: &[(u8, usize)]| {
            let request =
                |(code, more): &(u8, usize)| [vec![1, *code], vec![0; REQUEST_BYTES - 2 + more]];
            let requests = Vec::from_iter(commands.iter().flat_map(request).flatten());
            let body = [&[0; 104][..], &requests, &[0; END_BYTES]].concat();
            check_can_move(&sections::join(&[("0000:00:04.0/0:0:0/scsi-disk", &body)])).is_ok()
        };
        assert!(moves(&[]) && moves(&[(0x2a, 16), (0x35, 16), (0x88, 16)]));
        assert!(moves(&[(0x35, 0), (0x2a, 16), (0x35, 0)]));
        assert!(!moves(&[(0x2a, 16), (0x42, 40)]) && !moves(&[(0x35, 0), (0x93, 0)]));
    }
}
