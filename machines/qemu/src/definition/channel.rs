//! The way to a guest's agent.

use std::io;
use std::os::fd::{AsRawFd, RawFd};
use std::os::unix::net::UnixStream;
use std::sync::Arc;
use std::time::Duration;

/// A read waits no longer.
pub const LOOK_EVERY: Duration = Duration::from_millis(50);

/// The virtio port on which `qemu-guest-agent` expects its host.
#[derive(Debug)]
pub struct Channel {
    pub ours: UnixStream,
    pub qemus: UnixStream,
}

impl Channel {
    pub fn new() -> io::Result<Arc<Self>> {
        let (ours, qemus) = UnixStream::pair()?;
        ours.set_read_timeout(Some(LOOK_EVERY))?;
        Ok(Arc::new(Self { ours, qemus }))
    }

    /// QEMU inherits it.
    pub fn descriptor(&self) -> RawFd {
        self.qemus.as_raw_fd()
    }

    /// For `-chardev`.
    pub fn option(&self) -> String {
        format!("socket,id=agent,fd={}", self.descriptor())
    }
}
