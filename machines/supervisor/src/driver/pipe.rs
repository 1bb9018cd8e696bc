//! The daemon's end of a machine's stream.

use std::io;
use std::os::fd::OwnedFd;
use std::os::unix::net::UnixStream;

use async_trait::async_trait;
use parking_lot::Mutex;
use rustix::buffer::spare_capacity;
use rustix::io::Errno;
use rustix::net::SendFlags;
use stillpoint_machine::{Pipe, Result};
use tokio::io::Interest;

use super::failed;
use super::socket::watch;

/// Lets the daemon go on while the guest's process waits for a core.
const BUFFER_BYTES: usize = 1 << 20;

/// It belongs to no runtime, since it outlives those of the connections that use it.
pub struct ProcessPipe {
    socket: UnixStream,
    read_bytes: Mutex<u64>,
}

impl ProcessPipe {
    /// Also returns the guest's end.
    pub fn new() -> io::Result<(Self, OwnedFd)> {
        let (ours, theirs) = UnixStream::pair()?;
        ours.set_nonblocking(true)?;
        rustix::net::sockopt::set_socket_send_buffer_size(&ours, BUFFER_BYTES)?;
        Ok((Self { socket: ours, read_bytes: 0.into() }, theirs.into()))
    }

    async fn once_ready(
        &self,
        interest: Interest,
        mut call: impl FnMut(&UnixStream) -> rustix::io::Result<usize>,
    ) -> io::Result<usize> {
        loop {
            match call(&self.socket) {
                Err(Errno::AGAIN | Errno::INTR) => {}
                outcome => return Ok(outcome?),
            }
            drop(watch(self.socket.try_clone()?.into(), interest)?.ready(interest).await?);
        }
    }
}

#[async_trait]
impl Pipe for ProcessPipe {
    async fn read(&self, buffer: &mut Vec<u8>) -> Result<usize> {
        let read = |socket: &UnixStream| {
            let mut read_bytes = self.read_bytes.lock();
            rustix::io::read(socket, spare_capacity(buffer)).inspect(|it| *read_bytes += *it as u64)
        };
        let read = self.once_ready(Interest::READABLE, read).await;
        read.map_err(|cause| failed("read the guest's stream", cause))
    }

    fn written_bytes(&self) -> Result<u64> {
        let read_bytes = self.read_bytes.lock();
        let unread = rustix::io::ioctl_fionread(&self.socket);
        Ok(*read_bytes + unread.map_err(|cause| failed("read the guest's stream", cause))?)
    }

    async fn write(&self, bytes: &[u8]) -> Result<usize> {
        let write = |socket: &UnixStream| rustix::net::send(socket, bytes, SendFlags::NOSIGNAL);
        let taken = self.once_ready(Interest::WRITABLE, write).await;
        taken.map_err(|cause| failed("load the guest's stream", cause))
    }
}
