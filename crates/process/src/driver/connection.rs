//! The task that carries one guest's calls and replies.

use std::convert::Infallible;
use std::io;
use std::os::unix::net::UnixStream;
use std::sync::Arc;
use std::time::Duration;

use rustix::net::SocketAddrUnix;
use stillpoint_machine::{ENGINE_SILENCE, MachineError};
use tokio::time::{Instant, sleep, sleep_until, timeout};

use super::calls::Calls;
use super::process::Process;
use super::socket::Socket;
use super::{failed, unix_socket};
use crate::Badge;
use crate::frame::{Frame, Inbox};
use crate::protocol::{Call, Hello, Numbered, Outcome, require_same_user};

const PINGS_PER_SILENCE: u32 = 5;
const DIAL_RETRY: Duration = Duration::from_millis(20);
/// A dying process closes its sockets a moment before it is known to be gone.
const EXIT_WAIT: Duration = Duration::from_secs(1);

/// Why a socket to `process` failed.
pub async fn diagnose(process: &Process, cause: io::Error) -> MachineError {
    match timeout(EXIT_WAIT, process.gone()).await {
        Ok(()) => MachineError::Gone,
        Err(_) => failed("talk to the guest process", cause),
    }
}

/// Runs until the process ends. `socket` is a new process's first connection.
pub async fn serve(
    badge: Badge,
    process: Arc<Process>,
    socket: Option<UnixStream>,
    calls: Arc<Calls>,
) {
    let connect = async {
        match socket {
            Some(socket) => Socket::new(socket),
            None => Ok(dial(&badge, process.pid()).await),
        }
    };
    let socket = tokio::select! {
        biased;
        socket = connect => socket,
        () = process.gone() => Err(io::ErrorKind::ConnectionRefused.into()),
    };
    // The process's end closes the socket, after the last replies, which may say why it ended.
    let Err(cause) = async { talk(&socket?, &calls).await }.await;
    calls.close(diagnose(&process, cause).await);
    process.gone().await;
    calls.close(MachineError::Gone);
}

async fn talk(socket: &Socket, calls: &Calls) -> io::Result<Infallible> {
    socket.send(Frame::new(&Hello::OURS)?).await?;
    tokio::select! {
        biased;
        error = read_replies(socket, calls) => error,
        error = write_calls(socket, calls) => error,
    }
}

/// Tries for as long as the process lives, which may not be listening yet. A frozen one's socket
/// still takes the connection.
async fn dial(badge: &Badge, pid: u32) -> Socket {
    let connect = || {
        let socket = unix_socket()?;
        let address = SocketAddrUnix::new_abstract_name(badge.socket_name().as_bytes())?;
        rustix::net::connect(&socket, &address)?;
        if require_same_user(&socket)? != pid {
            return Err(io::Error::other("another process has the guest's socket"));
        }
        Socket::new(socket)
    };
    loop {
        match connect() {
            Ok(socket) => return socket,
            Err(_) => sleep(DIAL_RETRY).await,
        }
    }
}

async fn write_calls(socket: &Socket, calls: &Calls) -> io::Result<Infallible> {
    loop {
        socket.send(calls.next_to_send().await).await?;
    }
}

async fn read_replies(socket: &Socket, calls: &Calls) -> io::Result<Infallible> {
    let mut inbox = Inbox::default();
    let hello: Hello = socket.receive(&mut inbox).await?;
    if hello != Hello::OURS {
        let (theirs, ours) = (hello.version, Hello::OURS.version);
        return Err(io::Error::other(format!("it speaks version {theirs}, and this build {ours}")));
    }
    // Each reply asks for at most one ping, so they cannot pile up before a frozen guest.
    let mut ping_at: Option<Instant> = None;
    loop {
        let Numbered::<Outcome> { number, body } = tokio::select! {
            biased;
            () = async { sleep_until(ping_at.expect("the guard checks it")).await },
                if ping_at.is_some() =>
            {
                calls.tell(Call::Ping);
                ping_at = None;
                continue;
            }
            reply = socket.receive(&mut inbox) => reply?,
        };
        let next =
            || ping_at.unwrap_or_else(|| Instant::now() + ENGINE_SILENCE / PINGS_PER_SILENCE);
        ping_at = body.wants_pings.then(next);
        calls.answer(number, body.result);
    }
}
