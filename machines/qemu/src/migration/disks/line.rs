//! Writes frames to the daemon.

use std::io::{self, ErrorKind, IoSlice, Write};
use std::os::unix::net::UnixStream;
use std::sync::{Arc, mpsc};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use stillpoint_priority::Role;
use stillpoint_supervisor::server::thread;

use super::frames::{Kind, called_off, head};
use crate::stream::outgoing::RELAY_BYTES;

const LOOK_UP_EVERY: Duration = Duration::from_millis(100);

struct Socket {
    daemons: UnixStream,
    /// When it last took a byte, or was first offered one.
    moved_at: Mutex<Instant>,
}

impl Socket {
    fn write(&self, kind: Kind, bytes: &[u8]) -> io::Result<()> {
        let (mut daemons, head) = (&self.daemons, head(kind, bytes.len()));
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
    frames: mpsc::Sender<(Kind, Vec<u8>)>,
    written: mpsc::Receiver<Vec<u8>>,
    unwritten: usize,
    /// Frames that have been written, for their memory.
    pub spares: Vec<Vec<u8>>,
}

impl Line {
    pub fn new(daemons: UnixStream) -> io::Result<Self> {
        daemons.set_write_timeout(Some(LOOK_UP_EVERY))?;
        let socket = Arc::new(Socket { daemons, moved_at: Instant::now().into() });
        let ((frames, queue), (done, written)) = (mpsc::channel::<(_, Vec<u8>)>(), mpsc::channel());
        let writer = socket.clone();
        thread("relay").spawn(move || {
            Role::Bulk.assume();
            let write = |(kind, bytes): (_, Vec<u8>)| {
                writer.write(kind, &bytes).map(|()| _ = done.send(bytes))
            };
            queue.into_iter().try_for_each(write)
        })?;
        Ok(Self { socket, frames, written, unwritten: 0, spares: Vec::new() })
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
}
