//! A process beside each command that passes its output on, and keeps the end of it.
//!
//! Commands outlive their runner. And Ctrl-C also ends the reader of a pipe, such as `tee`, after
//! which a command's next write would end it. The relay then discards what it gets.

use std::fs::File;
use std::io::{self, PipeWriter, Read, Write};
use std::net::Shutdown;
use std::os::fd::{AsFd, OwnedFd};
use std::os::unix::net::UnixStream;
use std::time::Duration;

use rustix::event::{PollFd, PollFlags, poll};
use rustix::io::{ioctl_fionread, retry_on_intr};
use stillpoint_api::{MAX_PATCH_OUTPUT_BYTES, end_of_output};
use tokio::io::{AsyncReadExt, AsyncWriteExt};

use super::timer::helper;

/// The relay waits for whoever reads the runner's stderr. The word on a patch must not.
const ANSWER_WITHIN: Duration = Duration::from_secs(2);

pub struct Relay(tokio::net::UnixStream);

impl Relay {
    /// Also returns what the command writes to.
    pub fn start() -> io::Result<(Self, PipeWriter)> {
        let ((reader, writer), (ours, theirs)) = (io::pipe()?, UnixStream::pair()?);
        helper("patch-output", "relay-output")
            .stdin(reader)
            .stdout(OwnedFd::from(theirs))
            .spawn()?;
        ours.set_nonblocking(true)?;
        Ok((Self(ours.try_into()?), writer))
    }

    /// The end of what has been written. A daemon that the command has left may write on.
    pub async fn finish(mut self) -> Option<String> {
        let mut tail = Vec::new();
        _ = self.0.shutdown().await;
        tokio::time::timeout(ANSWER_WITHIN, self.0.read_to_end(&mut tail)).await.ok()?.ok()?;
        Some(end_of_output(&String::from_utf8_lossy(&tail)).into())
    }
}

/// The relay's own side. Its stdout is a socket, which the runner shuts to ask for the end.
pub fn run() -> io::Result<()> {
    let mut input = File::from(io::stdin().as_fd().try_clone_to_owned()?);
    let mut runner = UnixStream::from(io::stdout().as_fd().try_clone_to_owned()?);
    let mut tail = Vec::new();
    loop {
        let mut ready =
            [input.as_fd(), runner.as_fd()].map(|it| PollFd::from_borrowed_fd(it, PollFlags::IN));
        retry_on_intr(|| poll(&mut ready, None))?;
        let is_asked = !ready[1].revents().is_empty();
        let mut piece = vec![0; ioctl_fionread(&input)? as usize];
        input.read_exact(&mut piece)?;
        _ = io::stderr().write_all(&piece);
        tail.extend(&piece);
        tail.drain(..tail.len().saturating_sub(MAX_PATCH_OUTPUT_BYTES));
        if is_asked || piece.is_empty() {
            break;
        }
    }
    _ = (runner.write_all(&tail), runner.shutdown(Shutdown::Both));
    _ = io::copy(&mut input, &mut io::stderr());
    io::copy(&mut input, &mut io::sink()).map(drop)
}
