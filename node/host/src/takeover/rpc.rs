//! The protocol of libvirt's socket: calls and events in XDR, as its `remote_protocol.x` has them.
//!
//! libvirt's own library cannot be had where libvirt is absent, and its calls cannot be given up.

use std::io::{self, IoSlice};
use std::mem::MaybeUninit;
use std::os::fd::BorrowedFd;
use std::path::Path;
use std::time::Duration;

use bytes::{Buf, BufMut, Bytes, BytesMut};
use rustix::net::{SendAncillaryBuffer, SendAncillaryMessage, SendFlags, sendmsg};
use tokio::io::{AsyncReadExt, AsyncWriteExt, Interest};
use tokio::net::UnixStream;
use tokio::time::timeout;

/// libvirt's own limit.
const MAX_MESSAGE_BYTES: usize = 32 << 20;

const CALL: u32 = 0;
const EVENT: u32 = 2;
const CALL_WITH_FILES: u32 = 4;
const REPLY_WITH_FILES: u32 = 5;

/// A program, and a number in it.
#[derive(Clone, Copy, PartialEq)]
pub struct Procedure(pub u32, pub u32);

#[derive(Debug, thiserror::Error)]
pub enum Error {
    #[error("libvirt says: {message}")]
    Refused { code: u32, message: String },
    /// The connection is of no more use, and events may have been missed.
    #[error("libvirt does not answer: {0}")]
    Broken(#[from] io::Error),
}

pub type Result<T> = std::result::Result<T, Error>;

#[derive(Default)]
pub struct Arguments(Vec<u8>);

impl Arguments {
    pub fn number(mut self, number: u32) -> Self {
        self.0.put_u32(number);
        self
    }

    pub fn bytes(mut self, bytes: &[u8]) -> Self {
        self.0.put_slice(bytes);
        self.0.resize(self.0.len().next_multiple_of(4), 0);
        self
    }

    pub fn text(self, text: &str) -> Self {
        self.number(text.len() as u32).bytes(text.as_bytes())
    }

    pub fn optional_text(self, text: Option<&str>) -> Self {
        text.into_iter().fold(self.number(text.is_some().into()), Self::text)
    }
}

pub struct Values(Bytes);

impl Values {
    pub fn bytes(&mut self, length: usize) -> io::Result<Bytes> {
        let padded = length.next_multiple_of(4);
        if padded > self.0.len() {
            return Err(io::Error::other("a message is cut short"));
        }
        Ok(self.0.split_to(padded).slice(..length))
    }

    pub fn number(&mut self) -> io::Result<u32> {
        Ok(self.bytes(4)?.get_u32())
    }

    pub fn text(&mut self) -> io::Result<String> {
        let length = self.number()? as usize;
        String::from_utf8(self.bytes(length)?.into()).map_err(io::Error::other)
    }

    fn refusal(mut self) -> io::Result<Error> {
        let (code, _origin, has_text) = (self.number()?, self.number()?, self.number()? != 0);
        let message = if has_text { self.text()? } else { format!("error {code}") };
        Ok(Error::Refused { code, message })
    }
}

struct Message {
    procedure: Procedure,
    kind: u32,
    is_refusal: bool,
    values: Values,
}

pub struct Connection {
    /// None once a call has broken off.
    socket: Option<UnixStream>,
    unread: BytesMut,
    serial: u32,
    events: Vec<(Procedure, Values)>,
}

impl Connection {
    pub async fn to(socket: &Path) -> Result<Self> {
        let named = |cause| io::Error::other(format!("{}: {cause}", socket.display()));
        let socket = Some(UnixStream::connect(socket).await.map_err(named)?);
        Ok(Self { socket, unread: BytesMut::new(), serial: 0, events: Vec::new() })
    }

    pub fn is_broken(&self) -> bool {
        self.socket.is_none()
    }

    /// Those that have come with the replies so far, oldest first.
    pub fn take_events(&mut self) -> Vec<(Procedure, Values)> {
        std::mem::take(&mut self.events)
    }

    pub async fn call(
        &mut self,
        Procedure(program, number): Procedure,
        arguments: Arguments,
        file: Option<BorrowedFd<'_>>,
        patience: Duration,
    ) -> Result<Values> {
        let mut socket = self.socket.take().ok_or(io::Error::from(io::ErrorKind::NotConnected))?;
        self.serial += 1;
        let kind = if file.is_some() { CALL_WITH_FILES } else { CALL };
        let head = [program, 1, number, kind, self.serial, 0].into_iter().chain(file.map(|_| 1));
        let body = head.fold(Arguments::default(), Arguments::number).bytes(&arguments.0).0;
        let whole = Arguments::default().number(body.len() as u32 + 4).bytes(&body).0;
        let exchange = async {
            socket.write_all(&whole).await?;
            if let Some(file) = file {
                socket.async_io(Interest::WRITABLE, || send_file(&socket, file)).await?;
            }
            loop {
                match self.receive(&mut socket).await? {
                    event @ Message { kind: EVENT, .. } => {
                        self.events.push((event.procedure, event.values));
                    }
                    reply => return io::Result::Ok(reply),
                }
            }
        };
        let mut reply = timeout(patience, exchange).await.map_err(io::Error::from)??;
        self.socket = Some(socket);
        if reply.is_refusal {
            return Err(reply.values.refusal()?);
        }
        if reply.kind == REPLY_WITH_FILES && reply.values.number()? != 0 {
            self.socket = None;
            return Err(io::Error::other("it has sent files").into());
        }
        Ok(reply.values)
    }

    /// Waits for one more.
    pub async fn await_event(&mut self, patience: Duration) -> Result<()> {
        let mut socket = self.socket.take().ok_or(io::Error::from(io::ErrorKind::NotConnected))?;
        let event =
            timeout(patience, self.receive(&mut socket)).await.map_err(io::Error::from)??;
        self.events.push((event.procedure, event.values));
        self.socket = Some(socket);
        Ok(())
    }

    async fn receive(&mut self, socket: &mut UnixStream) -> io::Result<Message> {
        let mut values = loop {
            match self.unread.first_chunk().map(|length| u32::from_be_bytes(*length) as usize) {
                Some(length) if length > MAX_MESSAGE_BYTES => {
                    return Err(io::Error::other("a message is too long"));
                }
                Some(length) if length <= self.unread.len() => {
                    break Values(self.unread.split_to(length).freeze());
                }
                _ => self.unread.reserve(4096),
            }
            if socket.read_buf(&mut self.unread).await? == 0 {
                return Err(io::Error::other("it has closed the connection"));
            }
        };
        let mut head = [0; 7];
        head.iter_mut().try_for_each(|word| values.number().map(|it| *word = it))?;
        let [_length, program, _version, number, kind, _serial, status] = head;
        Ok(Message { procedure: Procedure(program, number), kind, is_refusal: status != 0, values })
    }
}

/// Each file follows its call, on a byte of its own.
fn send_file(socket: &UnixStream, file: BorrowedFd) -> io::Result<usize> {
    let (files, mut space) = ([file], [MaybeUninit::uninit(); rustix::cmsg_space!(ScmRights(1))]);
    let mut extra = SendAncillaryBuffer::new(&mut space);
    extra.push(SendAncillaryMessage::ScmRights(&files));
    Ok(sendmsg(socket, &[IoSlice::new(&[0])], &mut extra, SendFlags::NOSIGNAL)?)
}
