//! QEMU's monitor: one command at a time, with the events that came meanwhile kept in order.

use std::collections::VecDeque;
use std::io::{self, BufRead, BufReader, IoSlice, Read};
use std::mem::MaybeUninit;
use std::os::fd::{AsFd, BorrowedFd};
use std::os::unix::net::UnixStream;
use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::net::{SendAncillaryBuffer, SendAncillaryMessage, SendFlags, sendmsg};
use serde_json::{Value, json};
use stillpoint_supervisor::server::thread;

use super::long_lines;

/// A guest that has taken over its QEMU must not exhaust the supervisor.
const LONGEST_LINE: u64 = 1 << 20;
const MOST_EVENTS: usize = 1 << 16;
const ASK_HOLDER_EVERY: Timespec = Timespec { tv_sec: 0, tv_nsec: 50_000 };

/// When the command was sent that QEMU has yet to answer.
pub type AskedAt = Arc<Mutex<Option<Instant>>>;

/// An `io::Error` from any method means that QEMU is gone, or of no further use.
pub struct Qmp {
    socket: BufReader<UnixStream>,
    events: VecDeque<Value>,
    pub asked_at: AskedAt,
    holder: Option<Box<dyn FnMut(Duration) -> bool + Send>>,
}

impl Qmp {
    pub fn greet(socket: UnixStream) -> io::Result<Self> {
        let (events, asked_at, holder) = Default::default();
        let mut qmp = Self { socket: BufReader::new(socket), events, asked_at, holder };
        qmp.read()?;
        qmp.call("qmp_capabilities", json!({}))?;
        Ok(qmp)
    }

    /// The inner error is QEMU's refusal.
    pub fn ask(&mut self, command: &str, arguments: Value) -> io::Result<Result<Value, String>> {
        self.exchange(command, arguments, &[])
    }

    /// For a command that QEMU never refuses.
    pub fn call(&mut self, command: &str, arguments: Value) -> io::Result<Value> {
        self.ask(command, arguments)?.map_err(|cause| refused(command, &cause))
    }

    /// Returns the address by which a migration names the socket.
    pub fn hand(&mut self, socket: impl AsFd) -> io::Result<&'static str> {
        self.store("stream", socket).map(|()| "fd:stream")
    }

    /// The same, for a stream that is thrown away.
    pub fn hand_sink(&mut self) -> io::Result<&'static str> {
        let (mut ours, theirs) = UnixStream::pair()?;
        thread("helper").spawn(move || io::copy(&mut ours, &mut io::sink()))?;
        self.hand(theirs)
    }

    /// QEMU keeps the socket open until it ends, or is given another of this name.
    pub fn store(&mut self, name: &str, socket: impl AsFd) -> io::Result<()> {
        let stored = self.exchange("getfd", json!({"fdname": name}), &[socket.as_fd()])?;
        stored.map(drop).map_err(|cause| refused("getfd", &cause))
    }

    /// Returns the number under which QEMU can open the file in `/dev/fdset`, or its refusal.
    pub fn lend(&mut self, file: impl AsFd) -> io::Result<Result<Value, String>> {
        Ok(self.exchange("add-fd", json!({}), &[file.as_fd()])?.map(|it| it["fdset-id"].clone()))
    }

    /// The same, but returns QEMU's own number for the descriptor.
    pub fn give(&mut self, file: impl AsFd) -> io::Result<Result<Value, String>> {
        Ok(self.exchange("add-fd", json!({}), &[file.as_fd()])?.map(|it| it["fd"].clone()))
    }

    /// Keeps `holder`, which owns something that a command may have to wait for. While an answer is
    /// awaited it is told again and again for how long, and is dropped when it returns false.
    pub fn hold(&mut self, holder: impl FnMut(Duration) -> bool + Send + 'static) {
        self.holder = Some(Box::new(holder));
    }

    pub fn holds(&self) -> bool {
        self.holder.is_some()
    }

    pub fn release(&mut self) {
        self.holder = None;
    }

    pub fn next_event(&mut self) -> Option<Value> {
        self.events.pop_front()
    }

    /// Returns once there is an event, `bell` is readable, or `timeout` has passed.
    pub fn wait(&mut self, bell: impl AsFd, timeout: Option<Duration>) -> io::Result<()> {
        if !self.events.is_empty() {
            return Ok(());
        }
        if self.socket.buffer().is_empty() {
            let mut watched = [
                PollFd::new(self.socket.get_ref(), PollFlags::IN),
                PollFd::new(&bell, PollFlags::IN),
            ];
            let timeout = timeout.and_then(|time| Timespec::try_from(time).ok());
            // If it is interrupted, the caller comes round again.
            let _ = poll(&mut watched, timeout.as_ref());
            if watched[0].revents().is_empty() {
                return Ok(());
            }
        }
        let event = self.read()?;
        self.events.push_back(event);
        Ok(())
    }

    fn exchange(
        &mut self,
        command: &str,
        arguments: Value,
        descriptors: &[BorrowedFd],
    ) -> io::Result<Result<Value, String>> {
        // QEMU makes five system calls for each byte.
        let line = match arguments == json!({}) {
            true => json!({"execute": command}).to_string(),
            false => json!({"execute": command, "arguments": arguments}).to_string(),
        };
        let mut space = [MaybeUninit::uninit(); rustix::cmsg_space!(ScmRights(1))];
        let mut extra = SendAncillaryBuffer::new(&mut space);
        if !descriptors.is_empty() {
            extra.push(SendAncillaryMessage::ScmRights(descriptors));
        }
        // The socket is empty between commands, so it takes all of one.
        let bytes = [IoSlice::new(line.as_bytes())];
        let socket = self.socket.get_ref();
        rustix::io::retry_on_intr(|| sendmsg(socket, &bytes, &mut extra, SendFlags::NOSIGNAL))
            .inspect_err(|_| self.release())?;
        *self.asked_at.lock() = Some(Instant::now());
        let answer = self.answer_to(command).inspect_err(|_| self.release());
        *self.asked_at.lock() = None;
        answer
    }

    fn answer_to(&mut self, command: &str) -> io::Result<Result<Value, String>> {
        let began = Instant::now();
        while self.events.len() < MOST_EVENTS {
            while let Some(holder) = &mut self.holder
                && self.socket.buffer().is_empty()
                && let mut watched = [PollFd::new(self.socket.get_ref(), PollFlags::IN)]
                && poll(&mut watched, Some(&ASK_HOLDER_EVERY)) != Ok(1)
            {
                if !holder(began.elapsed()) {
                    self.holder = None;
                }
            }
            let mut message = self.read()?;
            if let Some(answer) = message.get_mut("return") {
                return Ok(Ok(answer.take()));
            } else if let Some(error) = message.get("error") {
                return Ok(Err(error["desc"].as_str().unwrap_or_default().into()));
            }
            // The latest pass says all that the earlier ones did.
            self.events.pop_back_if(|last| last["event"] == "MIGRATION_PASS");
            self.events.push_back(message);
        }
        Err(io::Error::other(format!("QEMU sends events in place of an answer to `{command}`")))
    }

    fn read(&mut self) -> io::Result<Value> {
        let mut line = Vec::new();
        match self.socket.by_ref().take(LONGEST_LINE).read_until(b'\n', &mut line)? {
            0 => Err(io::Error::other("QEMU has ended")),
            _ if line.last() != Some(&b'\n') => {
                long_lines::read(line.chain(&mut self.socket), LONGEST_LINE as usize)
            }
            _ => Ok(serde_json::from_slice(&line)?),
        }
    }
}

pub fn refused(command: &str, cause: &str) -> io::Error {
    io::Error::other(format!("QEMU refused `{command}`: {cause}"))
}
