//! Gives QEMU a stream to load: a move's, or a file's.

use std::fs::File;
use std::hash::Hasher;
use std::io::{self, BufReader, BufWriter, Read, Write};
use std::net::Shutdown;
use std::os::fd::OwnedFd;
use std::os::unix::net::UnixStream;
use std::sync::Arc;

use parking_lot::Mutex;
use stillpoint_machine::snapshot::Reader;
use stillpoint_machine::{MachineError, PAGE_BYTES, Result};
use stillpoint_priority::Role;
use stillpoint_supervisor::server::{cannot, thread};
use twox_hash::XxHash3_64;

use crate::outgoing::{DEEP_BYTES, RELAY_BYTES};

/// How many bytes QEMU has been offered, and their digest.
pub type Fed = Arc<Mutex<(u64, XxHash3_64)>>;

pub type Snapshot = Reader<BufReader<File>>;

/// Carries the daemon's bytes to QEMU until either hangs up.
pub fn relay(pipe: OwnedFd, mut qemu: UnixStream, fed: Fed) -> io::Result<()> {
    let _ = rustix::net::sockopt::set_socket_send_buffer_size(&qemu, DEEP_BYTES);
    let mut carry = move |mut daemon: UnixStream| -> io::Result<()> {
        Role::Bulk.assume();
        let mut buffer = vec![0; RELAY_BYTES];
        loop {
            let piece = match daemon.read(&mut buffer) {
                Ok(0) => return Ok(()),
                Err(error) if error.kind() == io::ErrorKind::Interrupted => continue,
                length => &buffer[..length?],
            };
            {
                // First, so that whatever QEMU has loaded has been counted.
                let (count, digest) = &mut *fed.lock();
                *count += piece.len() as u64;
                digest.write(piece);
            }
            qemu.write_all(piece)?;
        }
    };
    thread("relay").spawn(move || carry(pipe.into())).map(drop)
}

pub fn open(path: &str) -> Result<Snapshot> {
    File::open(path).map(BufReader::new).and_then(Reader::open).map_err(unreadable)
}

/// Reads the file to its end, which verifies it. If QEMU takes no more, it says why by itself.
pub fn replay(mut snapshot: Snapshot, qemu: Option<&UnixStream>) -> Result<()> {
    let mut writer = qemu.map(|qemu| BufWriter::with_capacity(RELAY_BYTES, qemu));
    let mut page = [0; PAGE_BYTES];
    while snapshot.next_page(&mut page).map_err(unreadable)?.is_some() {
        writer.take_if(|writer| writer.write_all(&page).is_err());
    }
    drop(writer);
    let _ = qemu.map(|qemu| qemu.shutdown(Shutdown::Write));
    Ok(())
}

fn unreadable(cause: io::Error) -> MachineError {
    match cause.kind() {
        io::ErrorKind::InvalidData => MachineError::Invalid(cause.to_string()),
        _ => cannot("read the snapshot")(cause),
    }
}
