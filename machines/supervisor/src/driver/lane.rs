//! The daemon's end of a lane: a socket for page numbers, and shared memory for the pages.

use std::io;
use std::os::fd::OwnedFd;
use std::sync::Arc;

use async_trait::async_trait;
use memmap2::MmapMut;
use rustix::fs::{MemfdFlags, SealFlags, fcntl_add_seals, ftruncate, memfd_create};
use stillpoint_machine::{Lane, MachineError, PageNumber, Result, encoding};

use super::connection::diagnose;
use super::failed;
use super::process::Process;
use super::socket::Socket;
use crate::frame::{Frame, Inbox};
use crate::protocol::{LANE_BYTES, LaneCall, LaneReply};

pub struct ProcessLane {
    process: Arc<Process>,
    socket: Socket,
    inbox: Inbox,
    buffer: MmapMut,
    /// Set from a call until its reply, and so for good if the call fails or is dropped.
    lent: bool,
    /// Stands in for a buffer that the guest may still be using.
    decoy: Vec<u8>,
}

impl ProcessLane {
    /// Also returns the descriptors that the guest needs.
    pub fn new(process: Arc<Process>) -> io::Result<(Self, Vec<OwnedFd>)> {
        let (ours, theirs) = std::os::unix::net::UnixStream::pair()?;
        let file =
            memfd_create("stillpoint-lane", MemfdFlags::CLOEXEC | MemfdFlags::ALLOW_SEALING)?;
        ftruncate(&file, LANE_BYTES as u64)?;
        fcntl_add_seals(&file, SealFlags::SHRINK | SealFlags::SEAL)?;
        #[allow(unsafe_code)]
        // SAFETY: the file cannot shrink, and the guest touches it only while `lent` is set, when
        // no reference to it is handed out.
        let buffer = unsafe { MmapMut::map_mut(&file)? };
        let (socket, inbox) = (Socket::new(ours)?, Inbox::default());
        let lane = Self { process, socket, inbox, buffer, lent: false, decoy: Vec::new() };
        Ok((lane, vec![theirs.into(), file]))
    }

    async fn call(&mut self, call: LaneCall) -> LaneReply {
        let frame = Frame::new(&call).map_err(|cause| MachineError::Invalid(cause.to_string()))?;
        if std::mem::replace(&mut self.lent, true) {
            return Err(failed("use this lane", "an earlier call on it did not finish"));
        }
        let exchange = async {
            self.socket.send(frame).await?;
            let reply = self.socket.receive(&mut self.inbox).await?;
            encoding::decode(reply).map_err(io::Error::other)
        };
        match exchange.await {
            Ok(reply) => {
                self.lent = false;
                reply
            }
            Err(cause) => Err(diagnose(&self.process, cause).await),
        }
    }
}

#[async_trait]
impl Lane for ProcessLane {
    async fn read(&mut self, pages: &[PageNumber]) -> Result<Vec<bool>> {
        self.call(LaneCall::Read(pages.into())).await
    }

    async fn write(&mut self, pages: &[PageNumber], zeroed: &[PageNumber]) -> Result<()> {
        self.call(LaneCall::Write { pages: pages.into(), zeroed: zeroed.into() }).await.map(drop)
    }

    fn buffer(&mut self) -> &mut [u8] {
        if self.lent {
            self.decoy.resize(LANE_BYTES, 0);
            return &mut self.decoy;
        }
        &mut self.buffer
    }
}
