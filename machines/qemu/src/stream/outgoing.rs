//! A stream that QEMU writes, and the rules for when it may end.
//!
//! QEMU is never told that its stream has arrived. So it waits at the end with its guest stopped and
//! its disks released, and closing the socket takes it back to where it was, able to send again.

use std::net::Shutdown;
use std::os::fd::AsRawFd;
use std::os::unix::net::UnixStream;
use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::{Condvar, Mutex};
use rustix::net::sockopt::set_socket_send_buffer_size;
use stillpoint_machine::{DiskFlow, Flow, MachineError, Result};
use stillpoint_runstate::{Admission, AttemptId, Epoch, HoldKind, State, Tenure};

use super::laps::Doubts;
use super::saved::Proof;
use super::terms::Receipt;
use super::trapped::naming::Naming;
use crate::process::qmp::AskedAt;

pub const RELAY_BYTES: usize = 512 << 10;
/// With so little left of a pass QEMU begins the next, or takes a stopped guest for drained.
pub const PASS_ENDS_AT_BYTES: u64 = 256 << 10;

/// What a socket may hold. Every hop waits for a core on a busy host, so far from the end the
/// buffers are deep. Near it they are shallow, since what they hold is stale when the guest stops.
pub const DEEP_BYTES: usize = 1 << 20;
pub const SHALLOW_BYTES: usize = 96 << 10;
/// On a slow link they are shallower still, so that it empties them so often.
const SHALLOW_A_SECOND: usize = 200;
const LEAST_BYTES: usize = 8 << 10;
const NEAR_THE_END_BYTES: u64 = 8 << 20;

/// After the first pass QEMU reads its dirty log every 5 s, and every vCPU waits for that. It must
/// first finish the write that it is in. So if its monitor has been silent for this long, the relay
/// takes in what the daemon does not, up to a limit.
const RELIEVE_AFTER: Duration = Duration::from_millis(50);
pub const RELIEVE_EVERY: Duration = Duration::from_millis(10);

#[derive(Clone, Copy)]
pub enum Errand {
    Move {
        attempt: AttemptId,
        patience: Duration,
        least_percent: u8,
    },
    /// Under this capture's hold, if the copy has the right to run.
    Save(Option<Epoch>),
}

/// How far the disks of an outgoing stream are.
#[derive(Clone, Copy, Default, PartialEq)]
pub enum Stage {
    #[default]
    None,
    /// Memory waits, since it would only be sent again.
    Alone,
    /// The guest may be stopped until then, as far as the disks go.
    Following(Option<Instant>),
    /// The guest has stopped under its final hold, and the stream fails if that ends.
    Finishing,
    /// With this digest. Only now may QEMU release them.
    Sent(u64),
}

pub struct Outgoing {
    pub errand: Errand,
    /// See [`Terms::shares_locks`](crate::stream::terms::Terms::shares_locks).
    pub shares_locks: bool,
    pub socket: UnixStream,
    pub qemus: UnixStream,
    pub daemons: UnixStream,
    /// The way to the daemon for a VM with luggage. `daemons` then leads to the sender of that.
    pub framed: Option<UnixStream>,
    /// Where the daemon hears of pages, if its lanes carry them.
    pub names: Option<UnixStream>,
    /// Until the relay ends.
    pub naming: Mutex<Option<Arc<Naming>>>,
    pub course: Mutex<Course>,
    /// Wakes that sender.
    pub news: Condvar,
    /// When QEMU last wrote, or something that it had written was last seen to wait.
    pub busy_at: Mutex<Instant>,
}

#[derive(Default)]
pub struct Course {
    /// QEMU does not begin before the daemon has it, so that no pass waits behind it.
    pub is_in_preface: bool,
    /// The runner has given QEMU its socket.
    pub has_begun: bool,
    pub flow: Flow,
    pub disks: Stage,
    pub receipt: Receipt,
    /// The guest should have been running since then.
    pub stalled_since: Option<Instant>,
    pub slowdown: u8,
    /// The mean rate at which QEMU has been read, once that is known.
    pub bytes_s: Option<usize>,
    /// The hold under which the stream may end, or has been told to.
    pub final_hold: Option<Epoch>,
    pub is_ending: bool,
    /// The last bytes look like an end, which QEMU has yet to confirm.
    pub seems_whole: bool,
    pub proof: Option<Proof>,
    pub asked_at: AskedAt,
    /// What the relay has read, and the daemon has yet to take.
    pub spooled_bytes: usize,
    pub doubts: Doubts,
    /// What the relay has yet to read again of the pages that QEMU has sent.
    pub doubted_bytes: u64,
    pub relieved_at: Option<Instant>,
    /// QEMU is to give the stream up, for this reason.
    pub failure: Option<String>,
}

impl Course {
    pub fn is_before_memory(&self) -> bool {
        self.is_in_preface || self.disks == Stage::Alone
    }

    /// Less often as the silence goes on, since a busy host causes it too.
    pub fn is_relief_due(&self) -> bool {
        let silence = self.asked_at.lock().map(|at| at.elapsed()).unwrap_or_default();
        let rest = (silence / 4).min(2 * RELIEVE_AFTER);
        let has_rested = self.relieved_at.is_none_or(|at| at.elapsed() >= rest);
        silence >= RELIEVE_AFTER && has_rested && self.flow.pass > 1 && !self.is_ending
    }
}

impl Outgoing {
    pub fn naming(&self) -> Option<Arc<Naming>> {
        self.naming.lock().clone()
    }

    /// Whether a write of QEMU's must return, however many pages wait.
    pub fn must_not_hold_qemu(&self) -> bool {
        let course = self.course.lock();
        course.failure.is_some() || course.is_relief_due()
    }

    pub fn note_write(&self) {
        *self.busy_at.lock() = Instant::now();
    }

    /// Since then, QEMU has written nothing, and nothing has kept it from that.
    pub fn idle_since(&self) -> Instant {
        self.look_for_backlog();
        *self.busy_at.lock()
    }

    /// A stream that has failed blocks no write.
    fn look_for_backlog(&self) {
        let waits = rustix::io::ioctl_fionread(&self.socket) != Ok(0)
            || self.naming().is_some_and(|naming| naming.unread_bytes() > 0);
        if waits && self.course.lock().failure.is_none() {
            self.note_write();
        }
    }

    pub fn size_buffers(&self, left_bytes: u64) {
        // QEMU's write returns only when most of its buffer has been taken in.
        let is_spooling = self.course.lock().spooled_bytes > RELAY_BYTES;
        let is_deep = left_bytes > NEAR_THE_END_BYTES && !is_spooling;
        let carried = self.course.lock().bytes_s.map_or(usize::MAX, |it| it / SHALLOW_A_SECOND);
        let bytes = if is_deep { DEEP_BYTES } else { carried.clamp(LEAST_BYTES, SHALLOW_BYTES) };
        // The system's limit only makes it slower.
        for socket in [&self.qemus, &self.daemons].into_iter().chain(&self.framed) {
            let _ = set_socket_send_buffer_size(socket, bytes);
        }
    }

    pub fn is_move(&self) -> bool {
        matches!(self.errand, Errand::Move { .. })
    }

    /// A save that is whole is over too. A move that is whole waits for its outcome.
    pub fn is_over(&self) -> bool {
        let course = self.course.lock();
        course.failure.is_some() || !self.is_move() && course.proof.is_some()
    }

    pub fn flow(&self) -> Result<Flow> {
        let course = self.course.lock();
        match &course.failure {
            Some(cause) if course.proof.is_none() => Err(MachineError::Failed(cause.clone())),
            _ => {
                let stalled_for = course.stalled_since.map(|since| since.elapsed());
                let lags = match course.disks {
                    Stage::Following(until) => until.is_none_or(|it| it < Instant::now()),
                    stage => stage == Stage::Alone,
                };
                let disks = DiskFlow { lags, ..course.flow.disks };
                let (stalled_for, buffered_bytes) =
                    (stalled_for.unwrap_or_default(), self.buffered());
                Ok(Flow { stalled_for, disks, buffered_bytes, ..course.flow })
            }
        }
    }

    /// What waits in the sockets on either side of the relay.
    #[allow(unsafe_code)]
    fn buffered(&self) -> u64 {
        let unread = |socket: &UnixStream| {
            let mut bytes: libc::c_int = 0;
            // SAFETY: the kernel writes only to `bytes`.
            unsafe { libc::ioctl(socket.as_raw_fd(), libc::TIOCOUTQ, &mut bytes) };
            bytes as u64
        };
        unread(&self.daemons) + rustix::io::ioctl_fionread(&self.socket).unwrap_or_default()
    }

    /// Only for as long as the guest has not run since the stream ended.
    pub fn proof(&self) -> Option<Proof> {
        let course = self.course.lock();
        course.proof.filter(|_| course.failure.is_none())
    }

    /// It needs no monitor, which QEMU does not serve while it is blocked on its last bytes.
    pub fn fail(&self, cause: impl Into<String>) {
        self.look_for_backlog();
        self.course.lock().failure.get_or_insert_with(|| cause.into());
        let _ = (self.socket.shutdown(Shutdown::Both), self.daemons.shutdown(Shutdown::Both));
        self.framed.iter().chain(&self.names).for_each(|it| _ = it.shutdown(Shutdown::Both));
        self.news.notify_all();
    }

    /// QEMU has written its last byte.
    pub fn close(&self) {
        let _ = self.socket.shutdown(Shutdown::Read);
    }

    /// Follows the authority. Returns whether the runner has something new to do.
    pub fn obey(&self, state: &State) -> bool {
        let mut course = self.course.lock();
        let held = |kind| state.hold_of(kind).map(|hold| hold.epoch);
        let (is_wanted, final_hold) = match (self.errand, &state.tenure) {
            (Errand::Move { attempt, .. }, Tenure::Leaving(ticket)) => {
                (ticket.attempt == attempt, held(HoldKind::Migration))
            }
            // Giving up would take the disks back, which the other copy may be using.
            (Errand::Move { .. }, Tenure::Sealed(_) | Tenure::Ended) => (true, course.final_hold),
            (Errand::Move { .. }, _) => (false, None),
            (Errand::Save(hold), _) => {
                let is_held = hold.is_none() || held(HoldKind::Snapshot) == hold;
                (is_held && state.admission() == Admission::Closed, Some(0))
            }
        };
        let is_new = std::mem::replace(&mut course.final_hold, final_hold) != final_hold;
        let is_ending =
            course.is_ending || matches!(course.disks, Stage::Finishing | Stage::Sent(_));
        let fails = course.failure.is_none() && (!is_wanted || is_new && is_ending);
        drop(course);
        if fails {
            self.fail("the hold or the attempt that the VM's stream was for has ended");
        }
        is_new || fails
    }
}
