//! The daemon's end of a socket to a guest.
//!
//! A unix socket reports room to write each time that its peer reads. A runtime that watched for
//! that would be woken twice for each call, so this watches for it only while the socket is full.

use std::io::{self, ErrorKind};
use std::os::fd::OwnedFd;

use tokio::io::Interest;
use tokio::io::unix::AsyncFd;

use crate::frame::{Frame, Inbox};

pub struct Socket(AsyncFd<OwnedFd>);

/// Needs a runtime.
pub fn watch(descriptor: OwnedFd, interest: Interest) -> io::Result<AsyncFd<OwnedFd>> {
    #[allow(unsafe_code)]
    // SAFETY: an `OwnedFd` keeps its one descriptor open, and nothing here replaces it.
    Ok(unsafe { AsyncFd::register_with_interest(descriptor, interest) }?)
}

impl Socket {
    pub fn new(socket: impl Into<OwnedFd>) -> io::Result<Self> {
        let socket = socket.into();
        rustix::io::ioctl_fionbio(&socket, true)?;
        watch(socket, Interest::READABLE).map(Self)
    }

    pub async fn send(&self, mut frame: Frame) -> io::Result<()> {
        match frame.send(&self.0) {
            Err(error) if error.kind() == ErrorKind::WouldBlock => {
                let twin = watch(self.0.get_ref().try_clone()?, Interest::WRITABLE)?;
                twin.async_io(Interest::WRITABLE, |twin| frame.send(twin)).await
            }
            sent => sent,
        }
    }

    /// Loses nothing if it is dropped.
    pub async fn receive<'a>(&self, inbox: &'a mut Inbox) -> io::Result<&'a [u8]> {
        while !inbox.has_message()? {
            let mut ready = self.0.readable().await?;
            match inbox.receive(&self.0) {
                Ok(()) if inbox.is_full() => {}
                Err(error) if error.kind() != ErrorKind::WouldBlock => return Err(error),
                // A read that left room took all there was, and no second one need find that out.
                _ => ready.clear_ready(),
            }
        }
        inbox.next(&self.0)
    }
}

#[cfg(test)]
mod tests {
    use std::os::unix::net::UnixStream;

    use super::*;

    #[tokio::test]
    async fn messages_around_every_buffers_size_arrive_and_then_the_end() {
        let (near, far) = UnixStream::pair().unwrap();
        let (near, far) = (Socket::new(near).unwrap(), Socket::new(far).unwrap());
        let messages = || (4080..4100).chain([0, 4 << 20, 1]).map(|size| vec![size as u8; size]);
        let send = async move {
            for message in messages() {
                near.send(Frame::raw(&message).unwrap()).await.unwrap();
            }
        };
        let receive = async {
            let mut inbox = Inbox::default();
            for message in messages() {
                assert!(far.receive(&mut inbox).await.unwrap() == message);
            }
            far.receive(&mut inbox).await.unwrap_err().kind()
        };
        assert_eq!(tokio::join!(send, receive).1, ErrorKind::UnexpectedEof);
    }
}
