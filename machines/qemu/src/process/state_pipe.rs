//! Has a stopped QEMU save its devices, and no memory. The command needs no Xen, despite its name.
//!
//! It writes to a pipe, so that no limit on files stands in its way, and we bound what it takes.

use std::io::{self, ErrorKind, PipeReader, Read};

use rustix::event::{PollFd, PollFlags, poll};
use serde_json::json;
use stillpoint_priority::Role;
use stillpoint_supervisor::server::{Doorbell, thread};

use super::qmp::Qmp;

/// Most states fit, so QEMU need not wait for the reader.
const PIPE_BYTES: libc::c_int = 256 << 10;

pub struct StatePipe {
    reader: PipeReader,
    /// By which QEMU opens the other end.
    name: String,
    is_done: Doorbell,
    /// A guest that has taken over its QEMU must not exhaust the supervisor.
    longest: u64,
}

impl StatePipe {
    /// The inner error leaves QEMU as it was, here and below.
    #[allow(unsafe_code)]
    pub fn lend(qmp: &mut Qmp, longest: u64) -> io::Result<Result<Self, String>> {
        let open = || {
            let (reader, writer) = io::pipe()?;
            rustix::io::ioctl_fionbio(&reader, true)?;
            // SAFETY: it takes no pointer. If it fails, a save is only slower.
            unsafe {
                libc::fcntl(
                    std::os::fd::AsRawFd::as_raw_fd(&reader),
                    libc::F_SETPIPE_SZ,
                    PIPE_BYTES,
                )
            };
            io::Result::Ok((reader, writer, Doorbell::new()?))
        };
        let (reader, writer, is_done) = match open() {
            Ok(opened) => opened,
            Err(cause) => return Ok(Err(cause.to_string())),
        };
        let number = qmp.give(&writer)?;
        Ok(number.map(|number| Self {
            reader,
            name: format!("/proc/self/fd/{number}"),
            is_done,
            longest,
        }))
    }

    pub fn save(&self, qmp: &mut Qmp) -> io::Result<Result<Vec<u8>, String>> {
        self.is_done.silence();
        std::thread::scope(|scope| {
            let reader = match thread("helper")
                .spawn_scoped(scope, || (Role::Control.assume(), self.read()).1)
            {
                Ok(reader) => reader,
                Err(cause) => return Ok(Err(cause.to_string())),
            };
            // It would otherwise release the images, local ones too, and hide a failure of that.
            let answer =
                qmp.ask("xen-save-devices-state", json!({"filename": self.name, "live": false}));
            self.is_done.ring();
            let state = reader.join().expect("a helper does not panic");
            Ok(answer?.and_then(|_| state.map_err(|cause| cause.to_string())))
        })
    }

    /// Each pass empties the pipe, the last after QEMU has answered.
    fn read(&self) -> io::Result<Vec<u8>> {
        let (mut state, mut is_too_long) = (Vec::with_capacity(PIPE_BYTES as usize), false);
        loop {
            let mut watched = [
                PollFd::new(&self.reader, PollFlags::IN),
                PollFd::new(&self.is_done, PollFlags::IN),
            ];
            // If it is interrupted, this only reads early.
            let _ = poll(&mut watched, None);
            let room = self.longest - state.len() as u64;
            match (&self.reader).take(room).read_to_end(&mut state) {
                Err(cause) if cause.kind() == ErrorKind::WouldBlock => {}
                // QEMU must not block, so the rest is read too.
                _ if state.len() as u64 == self.longest => {
                    is_too_long = true;
                    state.clear();
                    continue;
                }
                ended => return ended.and(Err(ErrorKind::UnexpectedEof.into())),
            }
            if !watched[1].revents().is_empty() {
                return if is_too_long { Err(ErrorKind::FileTooLarge.into()) } else { Ok(state) };
            }
        }
    }
}
