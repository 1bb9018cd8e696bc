//! Carries a stream from QEMU to the daemon, mends it and digests it.

use std::collections::VecDeque;
use std::io::{self, Read, Write};
use std::net::Shutdown;
use std::os::fd::OwnedFd;
use std::os::unix::net::UnixStream;
use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;
use std::time::{Duration, Instant};

use rustix::io::Errno;
use rustix::net::sockopt::set_socket_send_buffer_size;
use rustix::net::{RecvFlags, recv};
use stillpoint_machine::{RanOn, Result};
use stillpoint_priority::Role;
use stillpoint_supervisor::server::thread;
use twox_hash::XxHash3_64;

use super::disks::sender;
use crate::board::Shared;
use crate::definition::own_files::OwnFiles;
use crate::stream::comparison::compare;
use crate::stream::flash::FlashMender;
use crate::stream::kernel_log::{self, KernelLog};
use crate::stream::mending::Mender;
use crate::stream::outgoing::{
    Course, Errand, Outgoing, RELAY_BYTES, RELIEVE_EVERY, SHALLOW_BYTES, Stage,
};
use crate::stream::preface;
use crate::stream::saved::Proof;
use crate::stream::tally::Tally;
use crate::stream::terms::Terms;
use crate::stream::trapped::naming::Naming;

const MOST_SPOOLED_BYTES: usize = 32 << 20;

/// The last section of every stream, and the end mark that follows it.
const LAST_SECTION: &[u8] = b"\x0bglobalstate";
const TAIL_BYTES: usize = 135;
/// In that section: the name of QEMU's run state, and whether it has stopped a guest that slept.
const RUN_STATE_AT: usize = 29;
const WAS_ASLEEP_AT: usize = RUN_STATE_AT + 33;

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
        // A quarter of the blackout limit, since the last pages are meant to take half.
        let time = match self.errand {
            Errand::Move { patience, .. } => patience / 4,
            Errand::Save(_) => Duration::ZERO,
        };
        let compare = |sent: &Arc<Tally>| {
            let missed = compare(&ram, log.cloned(), sent.clone(), time, || self.is_over())?;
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
                    return Err(RanOn::FellAsleep.to_string());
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
