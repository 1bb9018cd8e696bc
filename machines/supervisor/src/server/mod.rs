//! A guest's own process, whatever its machine: the authority, the seal, the receipts, the marks
//! and the rule on a silent daemon. A [`Backend`] adds the vCPUs and the memory.
//!
//! The control thread waits in one place, for the daemon, the doorbell or the next timer.

mod backend;
mod connection;
mod doorbell;
mod halts;
mod jobs;
mod listener;
mod monitor;
mod oom;
mod startup;
mod sums;

use std::os::unix::net::UnixStream;
use std::time::{Duration, Instant};

use rustix::event::{PollFd, PollFlags, Timespec, poll};
use stillpoint_machine::ENGINE_SILENCE;

pub use self::backend::{Backend, Launch, cannot, first_authority, out_of_place};
use self::connection::Connection;
pub use self::doorbell::Doorbell;
use self::halts::Halts;
pub use self::jobs::Job;
use self::listener::Listener;
pub use self::monitor::Monitor;
pub use self::oom::Expendable;
pub use self::startup::main;
use crate::frame::Inbox;

const STACK_BYTES: usize = 256 << 10;

/// A copy that nobody can need gives up its memory after this long without a daemon.
const ORPHAN_LIFE: Duration = Duration::from_secs(10);
/// What is left waits this long to tell a daemon how it ended.
const WITNESS_LIFE: Duration = Duration::from_secs(24 * 3600);

enum Daemon<B: Backend> {
    Connected(Box<Connection<B>>),
    GoneSince(Instant),
    /// Still gone, and the memory was given up at this time.
    GivenUpAt(Instant),
}

#[derive(Default)]
struct Ready {
    doorbell: bool,
    connection: bool,
    listener: bool,
}

/// A thread with a small stack, since there may be thousands of guests.
pub fn thread(name: &str) -> std::thread::Builder {
    std::thread::Builder::new().name(name.into()).stack_size(STACK_BYTES)
}

/// Returns when the process should end.
fn serve(
    backend: impl Backend,
    mut listener: Listener,
    socket: UnixStream,
    inbox: Inbox,
    mut halts: Option<Halts>,
) {
    let mut monitor = Monitor::new(backend);
    let mut daemon = Daemon::Connected(Connection::new(socket, inbox).into());
    let mut ready = Ready::default();
    loop {
        if ready.doorbell {
            monitor.backend.doorbell().silence();
        }
        // Before the old connection is read: what it has queued must not act after adoption.
        if ready.listener
            && let Some((socket, inbox)) = listener.accept()
        {
            daemon = Daemon::Connected(Connection::new(socket, inbox).into());
            monitor.engine_gone();
        }
        if let Daemon::Connected(connection) = &mut daemon
            && connection.serve(&mut monitor, ready.connection).is_err()
        {
            daemon = Daemon::GoneSince(Instant::now());
            monitor.engine_gone();
        }

        let needs = monitor.upkeep();
        let patience = match &daemon {
            Daemon::Connected(connection) => needs
                .depends_on_engine
                .then(|| ENGINE_SILENCE.saturating_sub(connection.heard_at.elapsed())),
            Daemon::GoneSince(then) => {
                needs.is_expendable.then(|| ORPHAN_LIFE.saturating_sub(then.elapsed()))
            }
            Daemon::GivenUpAt(then) => Some(WITNESS_LIFE.saturating_sub(then.elapsed())),
        };
        let seen = matches!(daemon, Daemon::Connected(_)).then_some(monitor.shown);
        let halts_timer = halts.as_mut().and_then(|halts| {
            monitor.backend.control().with(|authority| halts.follow(authority.state(), seen))
        });
        let timeout = needs.next_timer.into_iter().chain(patience).chain(halts_timer).min();
        ready = wait(monitor.backend.doorbell(), &daemon, &listener, timeout);
        // Only after a last look, in case it was this process that stood still.
        if patience == Some(Duration::ZERO) && !ready.connection {
            match daemon {
                Daemon::Connected(_) => monitor.engine_gone(),
                _ if ready.listener => {}
                Daemon::GoneSince(_) => {
                    monitor.shrink_to_witness();
                    daemon = Daemon::GivenUpAt(Instant::now());
                }
                Daemon::GivenUpAt(_) => return,
            }
        }
    }
}

fn wait(
    doorbell: &Doorbell,
    daemon: &Daemon<impl Backend>,
    listener: &Listener,
    timeout: Option<Duration>,
) -> Ready {
    let mut watched = vec![PollFd::new(doorbell, PollFlags::IN)];
    if let Daemon::Connected(connection) = daemon {
        watched.push(connection.interest());
    }
    let first_listener = watched.len();
    watched.extend(listener.descriptors().map(|fd| PollFd::from_borrowed_fd(fd, PollFlags::IN)));
    // If it is interrupted, nothing is ready and the caller comes round again.
    let _ = poll(&mut watched, timeout.and_then(|time| Timespec::try_from(time).ok()).as_ref());
    let any = |fds: &[PollFd]| fds.iter().any(|fd| !fd.revents().is_empty());
    Ready {
        doorbell: any(&watched[..1]),
        connection: any(&watched[1..first_listener]),
        listener: any(&watched[first_listener..]),
    }
}
