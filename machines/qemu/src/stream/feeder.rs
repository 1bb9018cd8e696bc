//! Writes a stream to the QEMU that loads it, as far as the end of the RAM, and keeps the devices.
//!
//! Only there is RAM as the stream has it. Loading a device may write to it: KVM stores the time
//! of day for a guest that uses kvmclock.

use std::io::{self, Write};
use std::os::fd::AsRawFd;
use std::os::unix::net::UnixStream;
use std::time::Duration;

use super::records::{Record, Records, Unread};

const LOOK_EVERY: Duration = Duration::from_micros(100);

pub struct Feeder<'a, F> {
    qemu: &'a UnixStream,
    /// It is never called for a stream of an unknown form.
    after_ram: Option<F>,
    records: Records,
    /// The start of a record, or all that has followed the RAM.
    held: Vec<u8>,
    has_ram_ended: bool,
}

impl<'a, F: FnOnce()> Feeder<'a, F> {
    pub fn new(qemu: &'a UnixStream, after_ram: F) -> Self {
        let (records, held, has_ram_ended) = Default::default();
        Self { qemu, after_ram: Some(after_ram), records, held, has_ram_ended }
    }

    pub fn into_devices(self) -> Vec<u8> {
        self.held
    }

    /// Returns once QEMU has read them, or has ended.
    fn deliver(&mut self, bytes: &[u8]) -> io::Result<()> {
        self.qemu.write_all(bytes)?;
        while has_unread_bytes(self.qemu)? {
            std::thread::sleep(LOOK_EVERY);
        }
        Ok(())
    }
}

impl<F: FnOnce()> Write for Feeder<'_, F> {
    fn write(&mut self, piece: &[u8]) -> io::Result<usize> {
        if self.has_ram_ended {
            return self.held.write(piece);
        } else if self.after_ram.is_none() {
            return self.qemu.write(piece);
        }
        let mut held = std::mem::take(&mut self.held);
        held.extend_from_slice(piece);
        let mut rest = &held[..];
        let unsent = loop {
            let start = held.len() - rest.len();
            match self.records.take(&mut rest) {
                Ok(Record::Other) => {}
                Ok(Record::Last) => {
                    let end = held.len() - rest.len();
                    // QEMU reads on only when it has used up what it has, and so stored every page.
                    self.deliver(&held[..start])?;
                    self.deliver(&held[start..end])?;
                    self.after_ram.take().into_iter().for_each(|act| act());
                    self.has_ram_ended = true;
                    break end..end;
                }
                Err(Unread::CutShort) => break 0..start,
                Err(Unread::Unknown) => {
                    self.after_ram = None;
                    break 0..held.len();
                }
            }
        };
        self.qemu.write_all(&held[unsent.clone()])?;
        held.drain(..unsent.end);
        self.held = held;
        Ok(piece.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

#[allow(unsafe_code)]
fn has_unread_bytes(socket: &UnixStream) -> io::Result<bool> {
    let mut bytes: libc::c_int = 0;
    // SAFETY: this request stores one `int`.
    match unsafe { libc::ioctl(socket.as_raw_fd(), libc::TIOCOUTQ, &mut bytes) } {
        -1 => Err(io::Error::last_os_error()),
        _ => Ok(bytes > 0),
    }
}

#[cfg(test)]
mod tests {
    use std::io::{BufReader, Read};
    use std::sync::atomic::AtomicU8;
    use std::sync::atomic::Ordering::SeqCst;

    use stillpoint_machine::PAGE_BYTES;

    use super::*;

    #[test]
    fn ram_is_seen_with_its_last_page_and_without_what_a_device_writes() {
        let pages =
            [&b"\x03\0\0\0\x01"[..], &8u64.to_be_bytes(), b"\x06pc.ram", &[1; PAGE_BYTES]].concat();
        let stream = [&pages[..], &0x10u64.to_be_bytes(), b"\x02"].concat();
        for piece_bytes in [1, 1000, stream.len()] {
            let ((ours, theirs), ram) = (UnixStream::pair().unwrap(), AtomicU8::new(0));
            let mut seen = None;
            std::thread::scope(|scope| {
                // It reads ahead as QEMU does, and is slow to store its page.
                scope.spawn(|| {
                    let mut bytes = BufReader::new(&theirs).bytes().map(Result::unwrap);
                    let page = bytes.nth(pages.len() - 1).unwrap();
                    std::thread::sleep(Duration::from_millis(20));
                    ram.store(page, SeqCst);
                    ram.store(bytes.nth(8).unwrap(), SeqCst);
                });
                let mut feeder = Feeder::new(&ours, || seen = Some(ram.load(SeqCst)));
                stream.chunks(piece_bytes).for_each(|piece| feeder.write_all(piece).unwrap());
                (&ours).write_all(&feeder.into_devices()).unwrap();
            });
            assert_eq!((seen, ram.into_inner()), (Some(1), 2));
        }
    }
}
