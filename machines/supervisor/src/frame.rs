//! Messages on a unix stream socket: a little-endian `u32` length, then that many bytes.
//!
//! Both ends use these buffers. They wait only if the socket does.

use std::collections::VecDeque;
use std::io::{self, IoSlice, IoSliceMut};
use std::mem::MaybeUninit;
use std::os::fd::{AsFd, BorrowedFd, OwnedFd};

use rustix::io::retry_on_intr;
use rustix::net::{
    RecvAncillaryBuffer, RecvAncillaryMessage, RecvFlags, SendAncillaryBuffer,
    SendAncillaryMessage, SendFlags, recvmsg, sendmsg,
};
use serde::Serialize;
use stillpoint_machine::encoding;

/// Enough for the dirty log of the largest guest, with every page dirty.
pub const MAX_FRAME_BYTES: usize = 128 << 20;
/// The most descriptors that come with one frame.
const MAX_DESCRIPTORS: usize = 2;
const LENGTH_BYTES: usize = 4;
/// A buffer has this size at rest, and grows only as bytes really arrive.
const RESTING_BYTES: usize = 4096;

pub(crate) fn malformed(cause: impl std::fmt::Display) -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, format!("malformed frame: {cause}"))
}

/// One message on its way out.
pub struct Frame {
    bytes: Vec<u8>,
    sent: usize,
    descriptors: Vec<OwnedFd>,
}

impl Frame {
    pub fn new(message: &impl Serialize) -> io::Result<Self> {
        Self::written_by(|bytes| encoding::append(bytes, message))
    }

    /// A message that is encoded already.
    pub fn raw(body: &[u8]) -> io::Result<Self> {
        Self::written_by(|bytes| bytes.extend_from_slice(body))
    }

    fn written_by(write: impl FnOnce(&mut Vec<u8>)) -> io::Result<Self> {
        let mut bytes = Vec::with_capacity(256);
        bytes.resize(LENGTH_BYTES, 0);
        write(&mut bytes);
        let length = bytes.len() - LENGTH_BYTES;
        if length > MAX_FRAME_BYTES {
            return Err(malformed(format_args!("{length} bytes is too long")));
        }
        bytes[..LENGTH_BYTES].copy_from_slice(&(length as u32).to_le_bytes());
        Ok(Self { bytes, sent: 0, descriptors: Vec::new() })
    }

    pub fn with_descriptors(self, descriptors: Vec<OwnedFd>) -> Self {
        Self { descriptors, ..self }
    }

    /// Sends the rest. After `WouldBlock`, call it again.
    pub fn send(&mut self, socket: impl AsFd) -> io::Result<()> {
        // The unsent bytes fall.
        while self.sent < self.bytes.len() {
            let descriptors: Vec<BorrowedFd> = self.descriptors.iter().map(AsFd::as_fd).collect();
            let mut space =
                [MaybeUninit::uninit(); rustix::cmsg_space!(ScmRights(MAX_DESCRIPTORS))];
            let mut extra = SendAncillaryBuffer::new(&mut space);
            if !descriptors.is_empty() {
                extra.push(SendAncillaryMessage::ScmRights(&descriptors));
            }
            let rest = [IoSlice::new(&self.bytes[self.sent..])];
            self.sent +=
                retry_on_intr(|| sendmsg(&socket, &rest, &mut extra, SendFlags::NOSIGNAL))?;
            self.descriptors.clear();
        }
        Ok(())
    }
}

/// What has arrived and is not yet taken.
#[derive(Default)]
pub struct Inbox {
    buffer: Vec<u8>,
    start: usize,
    end: usize,
    descriptors: VecDeque<OwnedFd>,
}

impl Inbox {
    /// Reads once. The end of the stream is an error.
    pub fn receive(&mut self, socket: impl AsFd) -> io::Result<()> {
        self.make_room();
        let mut space = [MaybeUninit::uninit(); rustix::cmsg_space!(ScmRights(MAX_DESCRIPTORS))];
        let mut extra = RecvAncillaryBuffer::new(&mut space);
        let mut room = [IoSliceMut::new(&mut self.buffer[self.end..])];
        let received =
            retry_on_intr(|| recvmsg(&socket, &mut room, &mut extra, RecvFlags::CMSG_CLOEXEC))?;
        for message in extra.drain() {
            if let RecvAncillaryMessage::ScmRights(descriptors) = message {
                // Frames are taken before the next read, so older descriptors had no use.
                self.descriptors = descriptors.collect();
            }
        }
        self.end += received.bytes;
        if received.bytes == 0 { Err(io::ErrorKind::UnexpectedEof.into()) } else { Ok(()) }
    }

    /// Whether the last read stopped for want of room.
    pub fn is_full(&self) -> bool {
        self.end == self.buffer.len()
    }

    fn make_room(&mut self) {
        if self.start > 0 {
            self.buffer.copy_within(self.start..self.end, 0);
            (self.start, self.end) = (0, self.end - self.start);
        }
        if self.end == 0 && self.buffer.len() != RESTING_BYTES {
            self.buffer = vec![0; RESTING_BYTES];
        } else if self.end == self.buffer.len() {
            self.buffer.resize(self.end * 4, 0);
        }
    }

    /// The length of the next message, if all of it has arrived.
    fn whole(&self) -> io::Result<Option<usize>> {
        let waiting = &self.buffer[self.start..self.end];
        let Some((length, rest)) = waiting.split_first_chunk::<LENGTH_BYTES>() else {
            return Ok(None);
        };
        let length = u32::from_le_bytes(*length) as usize;
        if length > MAX_FRAME_BYTES {
            return Err(malformed(format_args!("{length} bytes is too long")));
        }
        Ok((length <= rest.len()).then_some(length))
    }

    pub fn has_message(&self) -> io::Result<bool> {
        Ok(self.whole()?.is_some())
    }

    /// Reads until a message is whole. After `WouldBlock`, call it again.
    pub fn next(&mut self, socket: impl AsFd) -> io::Result<&[u8]> {
        loop {
            if let Some(length) = self.whole()? {
                self.start += LENGTH_BYTES + length;
                return Ok(&self.buffer[self.start - length..self.start]);
            }
            self.receive(&socket)?;
        }
    }

    pub fn take_descriptor(&mut self) -> Option<OwnedFd> {
        self.descriptors.pop_front()
    }
}
