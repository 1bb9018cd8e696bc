//! Writes frames to the daemon, for memory and disks in turn.

use std::io::{self, ErrorKind, IoSlice, Read, Write};
use std::net::Shutdown;
use std::os::unix::net::UnixStream;
use std::sync::{Arc, mpsc};
use std::time::{Duration, Instant};

use parking_lot::{FairMutex, Mutex};
use rustix::io::Errno;
use rustix::net::{RecvFlags, recv};
use stillpoint_priority::Role;
use stillpoint_supervisor::server::thread;

use super::frames::{Kind, called_off, head};
use crate::stream::outgoing::{Outgoing, RELAY_BYTES};

const LOOK_UP_EVERY: Duration = Duration::from_millis(100);

struct Socket {
    daemons: FairMutex<UnixStream>,
    /// When it last took a byte, or was first offered one.
    moved_at: Mutex<Instant>,
}

impl Socket {
    fn write(&self, kind: Kind, bytes: &[u8]) -> io::Result<()> {
        let (mut daemons, head) = (self.daemons.lock(), head(kind, bytes.len()));
        let mut rest = &mut [IoSlice::new(&head), IoSlice::new(bytes)][..];
        while !rest.is_empty() {
            *self.moved_at.lock() = Instant::now();
            let taken = loop {
                match daemons.write_vectored(rest).map_err(|cause| cause.kind()) {
                    Err(ErrorKind::WouldBlock | ErrorKind::Interrupted) => {}
                    taken => break taken.map_err(|_| called_off())?,
                }
            };
            IoSlice::advance_slices(&mut rest, taken);
        }
        Ok(())
    }
}

/// Frames are written on a thread of their own, so that the next can be read meanwhile.
pub struct Line {
    socket: Arc<Socket>,
    /// What the relay writes.
    memory: UnixStream,
    frames: mpsc::Sender<(Kind, Vec<u8>)>,
    written: mpsc::Receiver<Vec<u8>>,
    unwritten: usize,
    /// Frames that have been written, for their memory.
    pub spares: Vec<Vec<u8>>,
}

impl Line {
    pub fn new(daemons: UnixStream, memory: UnixStream) -> io::Result<Self> {
        daemons.set_write_timeout(Some(LOOK_UP_EVERY))?;
        let socket = Arc::new(Socket { daemons: daemons.into(), moved_at: Instant::now().into() });
        let ((frames, queue), (done, written)) = (mpsc::channel::<(_, Vec<u8>)>(), mpsc::channel());
        let writer = socket.clone();
        thread("relay").spawn(move || {
            Role::Bulk.assume();
            let write = |(kind, bytes): (_, Vec<u8>)| {
                writer.write(kind, &bytes).map(|()| _ = done.send(bytes))
            };
            queue.into_iter().try_for_each(write)
        })?;
        Ok(Self { socket, memory, frames, written, unwritten: 0, spares: Vec::new() })
    }

    pub fn post(&mut self, kind: Kind, bytes: Vec<u8>) -> io::Result<()> {
        self.unwritten += 1;
        self.frames.send((kind, bytes)).map_err(|_| called_off())
    }

    /// Returns None once at `most` so many frames are unwritten, or after a moment, for how long the
    /// daemon has taken nothing.
    pub fn wait(&mut self, most: usize) -> io::Result<Option<Duration>> {
        while self.unwritten > most {
            match self.written.recv_timeout(LOOK_UP_EVERY) {
                Ok(frame) => {
                    self.unwritten -= 1;
                    // Notes take no spare, and so must leave none.
                    self.spares.extend((frame.capacity() >= RELAY_BYTES).then_some(frame));
                }
                Err(mpsc::RecvTimeoutError::Disconnected) => return Err(called_off()),
                Err(_) => return Ok(Some(self.socket.moved_at.lock().elapsed())),
            }
        }
        Ok(None)
    }

    /// Returns when the preface has gone, which must precede any extent. The rest of memory follows
    /// in the background, and its end is the stream's.
    pub fn carry_memory(&mut self, outgoing: &Outgoing) -> io::Result<()> {
        let mut buffer = vec![0; RELAY_BYTES];
        loop {
            let is_in_preface = outgoing.course.lock().is_in_preface;
            match recv(&self.memory, &mut buffer[..], RecvFlags::DONTWAIT) {
                Ok((length @ 1.., _)) => self.socket.write(Kind::Memory, &buffer[..length])?,
                Err(Errno::AGAIN) if is_in_preface => {
                    std::thread::sleep(Duration::from_micros(200))
                }
                Err(Errno::AGAIN) => break,
                _ => return Err(called_off()),
            }
        }
        let (socket, mut memory) = (self.socket.clone(), self.memory.try_clone()?);
        let carry = move || {
            Role::Bulk.assume();
            loop {
                match memory.read(&mut buffer) {
                    Ok(length @ 1..) if socket.write(Kind::Memory, &buffer[..length]).is_ok() => {}
                    Err(cause) if cause.kind() == ErrorKind::Interrupted => {}
                    _ => break,
                }
            }
            _ = (memory.shutdown(Shutdown::Both), socket.daemons.lock().shutdown(Shutdown::Both));
        };
        thread("relay").spawn(carry).map(drop)
    }
}
