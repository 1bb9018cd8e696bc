//! The daemon's end of a machine's stream.

use std::io;
use std::os::fd::OwnedFd;
use std::os::unix::net::UnixStream;

use async_trait::async_trait;
use stillpoint_machine::{Pipe, Result};

use super::failed;

/// Lets the daemon go on while the guest's process waits for a core.
const BUFFER_BYTES: usize = 1 << 20;

pub struct ProcessPipe(tokio::net::UnixStream);

impl ProcessPipe {
    /// Also returns the guest's end.
    pub fn new() -> io::Result<(Self, OwnedFd)> {
        let (ours, theirs) = UnixStream::pair()?;
        ours.set_nonblocking(true)?;
        rustix::net::sockopt::set_socket_send_buffer_size(&ours, BUFFER_BYTES)?;
        Ok((Self(tokio::net::UnixStream::from_std(ours)?), theirs.into()))
    }
}

#[async_trait]
impl Pipe for ProcessPipe {
    async fn read(&self, buffer: &mut Vec<u8>) -> Result<usize> {
        loop {
            match self.0.readable().await.and_then(|()| self.0.try_read_buf(buffer)) {
                Err(error) if error.kind() == io::ErrorKind::WouldBlock => {}
                read => return read.map_err(|cause| failed("read the guest's stream", cause)),
            }
        }
    }

    async fn write(&self, bytes: &[u8]) -> Result<usize> {
        loop {
            match self.0.writable().await.and_then(|()| self.0.try_write(bytes)) {
                Err(error) if error.kind() == io::ErrorKind::WouldBlock => {}
                taken => return taken.map_err(|cause| failed("load the guest's stream", cause)),
            }
        }
    }
}
