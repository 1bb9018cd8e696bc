//! Where the next daemon finds this guest.

use std::io::{self, ErrorKind};
use std::os::fd::{AsFd, BorrowedFd};
use std::os::linux::net::SocketAddrExt;
use std::os::unix::net::{SocketAddr, UnixListener, UnixStream};

use crate::Badge;
use crate::frame::Inbox;
use crate::protocol::{Hello, require_same_user};

pub struct Listener {
    listener: UnixListener,
    /// Connected, and has not said hello yet. It cuts off nobody until it has.
    caller: Option<(UnixStream, Inbox)>,
}

impl Listener {
    pub fn bind(badge: &Badge) -> io::Result<Self> {
        let address = SocketAddr::from_abstract_name(badge.socket_name())?;
        let listener = UnixListener::bind_addr(&address)?;
        listener.set_nonblocking(true)?;
        Ok(Self { listener, caller: None })
    }

    /// When one of these is readable, call [`accept`](Self::accept).
    pub fn descriptors(&self) -> impl Iterator<Item = BorrowedFd<'_>> {
        let caller = self.caller.iter().map(|(socket, _)| socket.as_fd());
        caller.chain([self.listener.as_fd()])
    }

    /// A daemon of this user and version, if one has said hello.
    pub fn accept(&mut self) -> Option<(UnixStream, Inbox)> {
        if let Ok((socket, _)) = self.listener.accept()
            && require_same_user(&socket).is_ok()
            && socket.set_nonblocking(true).is_ok()
        {
            self.caller = Some((socket, Inbox::default()));
        }
        let (socket, mut inbox) = self.caller.take()?;
        match inbox.next(&socket).and_then(Hello::parse) {
            Ok(hello) => {
                // Another version is answered too, so that it can say why it is refused.
                Hello::OURS.frame().send(&socket).ok()?;
                (hello == Hello::OURS).then_some((socket, inbox))
            }
            Err(error) => {
                self.caller = (error.kind() == ErrorKind::WouldBlock).then_some((socket, inbox));
                None
            }
        }
    }
}
