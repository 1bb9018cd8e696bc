//! Carries a stopped VM's stream from QEMU to the daemon, which makes a file of it.

use std::io::{self, Error, Read, Write};
use std::net::Shutdown;
use std::os::fd::OwnedFd;
use std::os::unix::net::UnixStream;
use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;

use rustix::net::sockopt::set_socket_send_buffer_size;
use stillpoint_priority::Role;
use stillpoint_runstate::Epoch;
use stillpoint_supervisor::server::thread;

use crate::board::Shared;
use crate::definition::own_files::OwnFiles;
use crate::stream::device_state::{TAIL_BYTES, says_asleep, tail_of};
use crate::stream::outgoing::{Course, DEEP_BYTES, Outgoing, RELAY_BYTES};
use crate::stream::preface;

fn broken_off<T>(_: T) -> Error {
    Error::other("QEMU broke off its stream")
}

impl Outgoing {
    pub fn start(
        shared: &Arc<Shared>,
        hold: Option<Epoch>,
        pipe: OwnedFd,
    ) -> io::Result<Arc<Self>> {
        let ((socket, qemus), files) = (UnixStream::pair()?, shared.files.lock().clone());
        let course = Course { is_in_preface: !files.is_empty(), ..Course::default() }.into();
        let outgoing = Arc::new(Self { hold, socket, qemus, daemons: pipe.into(), course });
        for socket in [&outgoing.qemus, &outgoing.daemons] {
            // The system's limit only makes it slower.
            let _ = set_socket_send_buffer_size(socket, DEEP_BYTES);
        }
        let (shared, own) = (shared.clone(), outgoing.clone());
        let relay = move || {
            Role::Bulk.assume();
            match own.begin(&shared, &files).and_then(|()| own.relay(&shared)) {
                Ok(()) => {
                    let course = &mut *own.course.lock();
                    course.is_whole = course.failure.is_none();
                    let _ = own.daemons.shutdown(Shutdown::Both);
                }
                Err(cause) => own.fail(cause.to_string()),
            }
            shared.signals.runner_bell.ring();
        };
        thread("relay").spawn(relay).map(|_| outgoing)
    }

    /// Gives the daemon the preface in place of QEMU's header.
    fn begin(&self, shared: &Shared, files: &OwnFiles) -> io::Result<()> {
        if !self.course.lock().is_in_preface {
            return Ok(());
        }
        files.write(None, None, |piece| self.pass_on(piece))?;
        self.course.lock().is_in_preface = false;
        shared.signals.runner_bell.ring();
        let expected = preface::header(&files.machine_type);
        let mut found = vec![0; expected.len()];
        (&self.socket).read_exact(&mut found).map_err(broken_off)?;
        let unknown = || Error::other("QEMU's stream begins in an unknown way");
        (found == expected).then_some(()).ok_or_else(unknown)
    }

    /// Each pass carries a byte.
    fn relay(&self, shared: &Shared) -> io::Result<()> {
        let (mut buffer, mut tail) = (vec![0; RELAY_BYTES], Vec::new());
        loop {
            let piece = match (&self.socket).read(&mut buffer) {
                Ok(0) if tail_of(&tail).is_some() => break,
                Ok(length @ 1..) => &buffer[..length],
                Err(cause) if cause.kind() == io::ErrorKind::Interrupted => continue,
                other => return Err(broken_off(other)),
            };
            tail.extend_from_slice(&piece[piece.len().saturating_sub(TAIL_BYTES)..]);
            tail.drain(..tail.len().saturating_sub(TAIL_BYTES));
            if tail_of(&tail).is_some() {
                let mut course = self.course.lock();
                course.seems_whole = course.is_ending;
                shared.signals.runner_bell.ring();
            }
            self.pass_on(piece)?;
        }
        match shared.is_asleep.load(SeqCst) && !says_asleep(&tail) {
            true => Err(Error::other("QEMU's stream does not say that the VM sleeps")),
            false => Ok(()),
        }
    }

    fn pass_on(&self, bytes: &[u8]) -> io::Result<()> {
        (&self.daemons)
            .write_all(bytes)
            .or(Err(Error::other("the daemon stopped reading the stream")))
    }
}
