//! Begins a move's side stream, which carries all that is neither memory nor a device's state.

use std::io::{self, Error, Read, Write};
use std::sync::Arc;

use rustix::net::sockopt::set_socket_send_buffer_size;
use stillpoint_priority::Role;
use stillpoint_supervisor::server::thread;

use crate::board::Shared;
use crate::stream::departure::{Departure, Stage};
use crate::stream::outgoing::DEEP_BYTES;

const HUNG_UP: &str = "the daemon has given up the move";

pub fn start(shared: &Arc<Shared>, departure: &Arc<Departure>) -> io::Result<()> {
    let files = shared.files.lock().clone();
    for drive in &files.drives {
        if let Err(cause) = drive.check_no_flush_has_failed()
            && drive.needs_sound_flushes()
        {
            departure.fail(cause.to_string());
            return Err(cause);
        }
    }
    // The system's limit only makes it slower.
    let _ = set_socket_send_buffer_size(&departure.daemons, DEEP_BYTES);
    let has_luggage = !files.luggage.is_empty();
    if has_luggage {
        departure.course.lock().disks = Stage::Alone;
        super::disks::sender::start(shared.clone(), departure.clone(), files.clone())?;
    }
    let (shared, own) = (shared.clone(), departure.clone());
    let watch = move || {
        Role::Bulk.assume();
        let put = |piece: &[u8]| (&own.daemons).write_all(piece).or(Err(Error::other(HUNG_UP)));
        let sent = if has_luggage { Ok(None) } else { own.send_preface(&files, put).map(Some) };
        match sent {
            Ok(preface) => {
                own.change(|course| course.preface = course.preface.or(preface));
                // The daemon writes nothing, so this ends only with the stream.
                while (&own.daemons)
                    .read(&mut [0])
                    .is_err_and(|it| it.kind() == io::ErrorKind::Interrupted)
                {}
                own.fail(HUNG_UP);
            }
            Err(cause) => own.fail(cause.to_string()),
        }
        shared.signals.runner_bell.ring();
        shared.control_bell.ring();
    };
    thread("relay").spawn(watch).map(drop).inspect_err(|cause| departure.fail(cause.to_string()))
}
