//! A stream that QEMU writes, and the rules for when it may end.
//!
//! QEMU is never told that its stream has arrived. So it waits at the end with its guest stopped and
//! its disks released, and closing the socket takes it back to where it was, able to send again.

use std::collections::VecDeque;
use std::io::{self, Read, Write};
use std::net::Shutdown;
use std::os::fd::{AsRawFd, OwnedFd};
use std::os::unix::net::UnixStream;
use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;
use std::time::{Duration, Instant};

use parking_lot::{Condvar, Mutex};
use rustix::io::Errno;
use rustix::net::sockopt::set_socket_send_buffer_size;
use rustix::net::{RecvFlags, recv};
use stillpoint_machine::{DiskFlow, Flow, MachineError, Result};
use stillpoint_priority::Role;
use stillpoint_runstate::{Admission, AttemptId, Epoch, HoldKind, State, Tenure};
use stillpoint_supervisor::server::thread;
use twox_hash::XxHash3_64;

use crate::board::Shared;
use crate::comparison::compare;
use crate::disks::Receipt;
use crate::disks::sender::{self, Stage};
use crate::flash::FlashMender;
use crate::kernel_log::{self, KernelLog};
use crate::laps::Doubts;
use crate::mending::Mender;
use crate::naming::Naming;
use crate::preface::{self, OwnFiles};
use crate::qmp::AskedAt;
use crate::saved::Proof;
use crate::tally::Tally;
use crate::terms::Terms;

pub const RELAY_BYTES: usize = 512 << 10;
/// With so little left of a pass QEMU begins the next, or takes a stopped guest for drained.
pub const PASS_ENDS_AT_BYTES: u64 = 256 << 10;

/// What a socket may hold. Every hop waits for a core on a busy host, so far from the end the
/// buffers are deep. Near it they are shallow, since what they hold is stale when the guest stops.
pub const DEEP_BYTES: usize = 1 << 20;
const SHALLOW_BYTES: usize = 96 << 10;
/// On a slow link they are shallower still, so that it empties them so often.
const SHALLOW_A_SECOND: usize = 200;
const LEAST_BYTES: usize = 8 << 10;
const NEAR_THE_END_BYTES: u64 = 8 << 20;

/// After the first pass QEMU reads its dirty log every 5 s, and every vCPU waits for that. It must
/// first finish the write that it is in. So if its monitor has been silent for this long, the relay
/// takes in what the daemon does not, up to a limit.
const RELIEVE_AFTER: Duration = Duration::from_millis(50);
const RELIEVE_EVERY: Duration = Duration::from_millis(10);
const MOST_SPOOLED_BYTES: usize = 32 << 20;

/// The last section of every stream, and the end mark that follows it.
const LAST_SECTION: &[u8] = b"\x0bglobalstate";
const TAIL_BYTES: usize = 135;
/// In that section: the name of QEMU's run state, and whether it has stopped a guest that slept.
const RUN_STATE_AT: usize = 29;
const WAS_ASLEEP_AT: usize = RUN_STATE_AT + 33;

pub const MISSED_SLEEP: &str = "the VM fell asleep just as its stream was drained";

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

pub struct Outgoing {
    pub errand: Errand,
    /// See [`Terms::shares_locks`].
    pub shares_locks: bool,
    pub socket: UnixStream,
    pub qemus: UnixStream,
    daemons: UnixStream,
    /// The way to the daemon for a VM with luggage. `daemons` then leads to the sender of that.
    framed: Option<UnixStream>,
    /// Where the daemon hears of pages, if its lanes carry them.
    names: Option<UnixStream>,
    /// Until the relay ends.
    naming: Mutex<Option<Arc<Naming>>>,
    pub course: Mutex<Course>,
    /// Wakes that sender.
    pub news: Condvar,
    /// When QEMU last wrote, or something that it had written was last seen to wait.
    busy_at: Mutex<Instant>,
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
    relieved_at: Option<Instant>,
    /// QEMU is to give the stream up, for this reason.
    failure: Option<String>,
}

impl Course {
    pub fn is_before_memory(&self) -> bool {
        self.is_in_preface || self.disks == Stage::Alone
    }

    /// Less often as the silence goes on, since a busy host causes it too.
    fn is_relief_due(&self) -> bool {
        let silence = self.asked_at.lock().map(|at| at.elapsed()).unwrap_or_default();
        let rest = (silence / 4).min(2 * RELIEVE_AFTER);
        let has_rested = self.relieved_at.is_none_or(|at| at.elapsed() >= rest);
        silence >= RELIEVE_AFTER && has_rested && self.flow.pass > 1 && !self.is_ending
    }
}

impl Outgoing {
    pub fn start(
        shared: &Arc<Shared>,
        errand: Errand,
        pipe: OwnedFd,
        terms: Terms,
        names: Option<OwnedFd>,
    ) -> io::Result<Arc<Self>> {
        let ((socket, qemus), files) = (UnixStream::pair()?, shared.files.lock().clone());
        // The destination takes pages only after a preface, which may have it start another QEMU.
        // And QEMU waits for a preface, so the kernel's log begins before it reads a page.
        let ram = shared.ram.read().clone();
        let logs = matches!(errand, Errand::Move { .. })
            && !shared.compares_memory
            && ram.faults.is_some();
        let is_in_preface = !files.is_empty() || names.is_some() || logs;
        let mut course = Course { is_in_preface, ..Course::default() };
        let (mut daemons, mut framed, mut line) = (UnixStream::from(pipe), None, None);
        if matches!(errand, Errand::Move { .. }) && !files.luggage.is_empty() {
            let (relays, senders) = UnixStream::pair()?;
            line = Some((daemons.try_clone()?, senders));
            framed = Some(std::mem::replace(&mut daemons, relays));
            (course.disks, course.flow.left_bytes) = (Stage::Alone, shared.ram.read().bytes);
        }
        let (course, (naming, news)) = (course.into(), Default::default());
        let names = names.map(UnixStream::from);
        let outgoing = Arc::new(Self {
            errand,
            shares_locks: terms.shares_locks,
            socket,
            qemus,
            daemons,
            framed,
            names,
            naming,
            course,
            news,
            busy_at: Instant::now().into(),
        });
        outgoing.daemons.set_write_timeout(Some(RELIEVE_EVERY))?;
        if let Some(line) = line {
            outgoing.size_buffers(u64::MAX);
            sender::start(shared.clone(), outgoing.clone(), files.luggage.clone(), line)?;
        }
        if let Some(names) = &outgoing.names {
            let naming = Naming::new(outgoing.clone(), ram.clone(), names.try_clone()?);
            *outgoing.naming.lock() = Some(naming.into());
        }
        let (shared, relayed) = (shared.clone(), outgoing.clone());
        let relay = move || {
            Role::Bulk.assume();
            let pass = || relayed.course.lock().flow.pass;
            kernel_log::during(&ram, logs, pass, |log| {
                relayed.finish(&shared, relayed.relay(&shared, &files, &terms, log));
            });
        };
        thread("relay").spawn(relay).inspect_err(|_| *outgoing.naming.lock() = None)?;
        Ok(outgoing)
    }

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

    /// Gives the daemon the preface in place of QEMU's header. Returns how many bytes that were.
    fn begin(
        &self,
        shared: &Shared,
        files: &OwnFiles,
        terms: &Terms,
        digest: &mut XxHash3_64,
    ) -> io::Result<u64> {
        if !self.course.lock().is_in_preface {
            return Ok(0);
        }
        let (mut count, memory_bytes) = (0, shared.ram.read().bytes);
        self.size_buffers(u64::MAX);
        files.write(terms.boot, |mut piece, left_bytes| {
            self.course.lock().flow.left_bytes = left_bytes + memory_bytes;
            std::hash::Hasher::write(digest, piece);
            count += piece.len() as u64;
            while !piece.is_empty() {
                piece = &piece[self.offer(piece).map_err(io::Error::other)?..];
            }
            Ok(())
        })?;
        self.course.lock().is_in_preface = false;
        shared.signals.runner_bell.ring();
        let expected = preface::header(&files.machine_type);
        let mut found = vec![0; expected.len()];
        match (&self.socket).read_exact(&mut found) {
            Ok(()) if found == expected => Ok(count),
            Ok(()) => Err(io::Error::other("QEMU's stream begins in an unknown way")),
            Err(_) => Err(io::Error::other("QEMU broke off its stream")),
        }
    }

    /// Each pass carries a byte or waits for the daemon. Returns how many bytes there were, and their digest.
    fn relay(
        &self,
        shared: &Shared,
        files: &OwnFiles,
        terms: &Terms,
        log: Option<&Arc<KernelLog>>,
    ) -> Result<(u64, u64), String> {
        let (mut buffer, mut tail) = (vec![0; RELAY_BYTES], Vec::new());
        let mut digest = XxHash3_64::new();
        let mut count =
            self.begin(shared, files, terms, &mut digest).map_err(|cause| cause.to_string())?;
        let (mut spool, mut mended, ram) = (VecDeque::new(), Vec::new(), shared.ram.read());
        let mut naming = self.naming();
        // A guest does not run while it is saved. KVM's log is left to the two hosts' comparison.
        let mends =
            self.is_move() && (ram.is_emulated || ram.is_reported || !shared.compares_memory);
        let mut mender =
            (mends && self.names.is_none()).then(|| Mender::new(ram.bytes, ram.is_emulated));
        let mut flash = ram.flash().filter(|_| self.is_move()).map(FlashMender::new);
        let compare = |sent: &Arc<Tally>| {
            let missed = compare(&ram, log.cloned(), sent.clone(), || self.is_over())?;
            self.course.lock().flow.compared_bytes = Some(ram.bytes);
            Ok(missed)
        };
        loop {
            if !spool.is_empty() {
                spool.drain(..self.offer(spool.as_slices().0)?);
                let mut course = self.course.lock();
                course.spooled_bytes = spool.len();
                if !course.is_relief_due() {
                    continue;
                } else if spool.len() > MOST_SPOOLED_BYTES {
                    return Err(
                        "the VM's stream was held up until the VM would have stalled".into()
                    );
                }
                course.relieved_at = Some(Instant::now());
                let _ = set_socket_send_buffer_size(&self.qemus, SHALLOW_BYTES);
            }
            let flags = if spool.is_empty() { RecvFlags::empty() } else { RecvFlags::DONTWAIT };
            let mut piece = match recv(&self.socket, &mut buffer[..], flags)
                .map(|(length, _)| length)
            {
                Ok(0) if !spool.is_empty() => continue,
                Ok(0) if is_end(&tail) && shared.is_asleep.load(SeqCst) && !says_asleep(&tail) => {
                    return Err(MISSED_SLEEP.into());
                }
                Ok(0) if is_end(&tail) => return Ok((count, std::hash::Hasher::finish(&digest))),
                Ok(length @ 1..) => &buffer[..length],
                Err(Errno::INTR | Errno::AGAIN) => continue,
                _ => return Err("QEMU broke off its stream".into()),
            };
            self.note_write();
            tail.extend_from_slice(&piece[piece.len().saturating_sub(TAIL_BYTES)..]);
            tail.drain(..tail.len().saturating_sub(TAIL_BYTES));
            if is_end(&tail) {
                let mut course = self.course.lock();
                course.seems_whole = course.is_ending;
                shared.signals.runner_bell.ring();
            }
            if let Some(naming) = naming.take_if(|it| it.has_ended()) {
                naming.finish(compare)?;
            }
            if let Some(mender) = &mut mender {
                let doubts = self.course.lock().doubts;
                mender.mend(
                    piece,
                    doubts,
                    |at, page| ram.read_at(at, page),
                    compare,
                    &mut mended,
                )?;
                self.course.lock().doubted_bytes = mender.doubted_bytes();
                piece = &mended;
            }
            if let Some(flash) = &mut flash {
                let has_run = self.course.lock().doubts.has_run;
                piece = flash.mend(piece, has_run)?;
            }
            let taken = if spool.is_empty() { self.offer(piece)? } else { 0 };
            spool.extend(&piece[taken..]);
            std::hash::Hasher::write(&mut digest, piece);
            count += piece.len() as u64;
        }
    }

    /// Returns how many of the bytes the daemon has taken within a moment.
    fn offer(&self, bytes: &[u8]) -> Result<usize, String> {
        use io::ErrorKind::{Interrupted, WouldBlock};
        match (&self.daemons).write(bytes) {
            Err(error) if matches!(error.kind(), Interrupted | WouldBlock) => Ok(0),
            taken => taken.or(Err("the daemon stopped reading the stream".into())),
        }
    }

    fn finish(&self, shared: &Shared, relayed: Result<(u64, u64), String>) {
        let pages = self.naming().map_or(0, |naming| naming.sent.sum());
        let proof = relayed.and_then(|(stream_bytes, stream_digest)| {
            let sum = || shared.ram.read().sum();
            let memory = if self.is_move() { shared.if_compared(sum)? } else { None };
            let disks = match self.course.lock().disks {
                Stage::None => None,
                Stage::Sent(digest) => Some(digest),
                _ => return Err("QEMU ended its stream before the VM's disks were sent".into()),
            };
            Ok(Proof { stream_bytes, stream_digest, memory, disks, pages })
        });
        match proof {
            Ok(proof) => {
                let all = proof.memory.map(|_| shared.ram.read().bytes);
                let mut course = self.course.lock();
                course.flow.compared_bytes = all.or(course.flow.compared_bytes).or(Some(0));
                course.proof = course.failure.is_none().then_some(proof);
                let _ = self.daemons.shutdown(Shutdown::Both);
            }
            Err(cause) => self.fail(cause),
        }
        // Not before a failure has closed the socket, to which QEMU then writes by itself.
        *self.naming.lock() = None;
        shared.signals.runner_bell.ring();
    }
}

/// Whether these are the bytes of the last section, from its header to its footer and the end mark.
fn is_end(tail: &[u8]) -> bool {
    match tail {
        [0x04, a, b, c, d, body @ .., 0x7e, e, f, g, h, 0x00] if tail.len() == TAIL_BYTES => {
            [a, b, c, d] == [e, f, g, h] && body.starts_with(LAST_SECTION)
        }
        _ => false,
    }
}

/// Whether the QEMU that loads this end will know that its guest needs a wake.
fn says_asleep(end: &[u8]) -> bool {
    end[RUN_STATE_AT..].starts_with(b"suspended\0") || end[WAS_ASLEEP_AT] != 0
}
