//! The task that carries one guest's calls and replies.

use std::convert::Infallible;
use std::io;
use std::os::unix::net::UnixStream;
use std::sync::{Arc, Weak};
use std::time::Duration;

use serde::Deserialize;
use stillpoint_machine::{ENGINE_SILENCE, MachineError, encoding};
use stillpoint_runstate::Baseline;
use tokio::time::{Instant, sleep, sleep_until, timeout};

use super::calls::Calls;
use super::failed;
use super::process::Process;
use super::socket::Socket;
use crate::Badge;
use crate::frame::{Frame, Inbox, malformed};
use crate::protocol::{Call, Hello, Numbered, Outcome, require_same_user};
use crate::runtime_folder::RuntimeFolder;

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

/// Runs until the process ends, and dials it again whenever the connection breaks. `first` is a new
/// process's first connection.
pub async fn serve(
    badge: Badge,
    process: Arc<Process>,
    mut first: Option<UnixStream>,
    calls: Arc<Calls>,
    lock: Weak<RuntimeFolder>,
) {
    let mut broken_by = None;
    loop {
        let connect = async {
            match first.take() {
                Some(socket) => greet_new(socket, &process).await,
                None => dial(&badge, process.pid(), &calls).await,
            }
        };
        let connected = tokio::select! {
            biased;
            connected = connect => connected,
            () = process.gone() => Err(MachineError::Gone),
        };
        let mut connection = match connected {
            Ok(connection) => connection,
            Err(error) => break calls.close(error),
        };
        if let Some(cause) = broken_by {
            let guest = &badge.shape.name;
            tracing::warn!(guest, %cause, "the connection to a guest broke, and is made again");
        }
        calls.connected();
        // The process's end closes the socket, after the last replies, which may say why it ended.
        let Err(cause) = connection.talk(&calls).await;
        if lock.strong_count() == 0 {
            // The guest is the next daemon's.
            break calls.close(diagnose(&process, cause).await);
        }
        broken_by = Some(cause);
        drop(connection);
        drop(timeout(DIAL_RETRY, process.gone()).await);
    }
    process.gone().await;
    calls.close(MachineError::Gone);
}

fn incompatible(theirs: Hello) -> MachineError {
    let (theirs, ours) = (theirs.version, Hello::OURS.version);
    let cause = format!("it speaks version {theirs}, and this build {ours}");
    failed("talk to the guest process", cause)
}

async fn greet_new(socket: UnixStream, process: &Process) -> Result<Connection, MachineError> {
    match async { Connection::greet(Socket::new(socket)?).await }.await {
        Ok(greeted) => greeted.map_err(incompatible),
        Err(cause) => Err(diagnose(process, cause).await),
    }
}

/// Tries for as long as the process lives, which may not be listening yet. A frozen one's socket
/// still takes the connection.
async fn dial(badge: &Badge, pid: u32, calls: &Calls) -> Result<Connection, MachineError> {
    let connect = || {
        let socket = badge.connect()?;
        if require_same_user(&socket)? != pid {
            return Err(io::Error::other("another process has the guest's socket"));
        }
        Socket::new(socket)
    };
    loop {
        match async { Connection::greet(connect()?).await }.await {
            Ok(Ok(connection)) => return Ok(connection),
            Ok(Err(Hello { version: 1 })) => return Err(calls.close_as_outdated("0.2")),
            Ok(Err(theirs)) => return Err(incompatible(theirs)),
            Err(_) => sleep(DIAL_RETRY).await,
        }
    }
}

struct Connection {
    socket: Socket,
    inbox: Inbox,
}

/// What can be read of any release's [`Outcome`].
#[derive(Deserialize)]
struct Pings {
    wants_pings: bool,
}

impl Connection {
    /// A process that speaks another version says which, and hangs up.
    async fn greet(socket: Socket) -> io::Result<Result<Self, Hello>> {
        let mut inbox = Inbox::default();
        socket.send(Hello::OURS.frame()).await?;
        let theirs = Hello::parse(socket.receive(&mut inbox).await?)?;
        Ok((theirs == Hello::OURS).then_some(Self { socket, inbox }).ok_or(theirs))
    }

    async fn talk(&mut self, calls: &Calls) -> io::Result<Infallible> {
        let Self { socket, inbox } = self;
        tokio::select! {
            biased;
            error = read_replies(socket, inbox, calls) => error,
            error = write_calls(socket, calls) => error,
        }
    }
}

async fn write_calls(socket: &Socket, calls: &Calls) -> io::Result<Infallible> {
    loop {
        let (call, descriptors) = calls.next_to_send().await;
        match Frame::new(&call) {
            Ok(frame) => socket.send(frame.with_descriptors(descriptors)).await?,
            Err(cause) => calls.answer(call.number, Err(MachineError::Invalid(cause.to_string()))),
        }
    }
}

/// A reply that this build cannot read fails its own call, and no other.
fn decode_reply(body: &[u8], baseline: &mut Option<Baseline>) -> io::Result<Numbered<Outcome>> {
    let mut reply = encoding::decode(body).or_else(|cause| {
        // It may have had a state.
        *baseline = None;
        let Numbered { number, body: Pings { wants_pings } } =
            encoding::decode(body).map_err(io::Error::other)?;
        let result = Err(failed("understand the guest process", cause));
        io::Result::Ok(Numbered { number, body: Outcome::new(result, wants_pings) })
    })?;
    let patch = reply.body.patch.take();
    if let Some(state) = reply.body.state_mut() {
        let base = if patch.is_some() {
            baseline.as_mut()
        } else {
            Some(baseline.get_or_insert_default())
        };
        let restored = base.and_then(|base| base.restore(state, patch));
        restored.ok_or_else(|| malformed("a patch has no base"))?;
    }
    Ok(reply)
}

async fn read_replies(socket: &Socket, inbox: &mut Inbox, calls: &Calls) -> io::Result<Infallible> {
    // Each reply asks for at most one ping, so they cannot pile up before a frozen guest.
    let mut ping_at: Option<Instant> = None;
    let mut baseline = None;
    loop {
        let Numbered { number, body } = tokio::select! {
            biased;
            () = async { sleep_until(ping_at.expect("the guard checks it")).await },
                if ping_at.is_some() =>
            {
                calls.tell(Call::Ping);
                ping_at = None;
                continue;
            }
            reply = socket.receive(inbox) => decode_reply(reply?, &mut baseline)?,
        };
        let next =
            || ping_at.unwrap_or_else(|| Instant::now() + ENGINE_SILENCE / PINGS_PER_SILENCE);
        ping_at = body.wants_pings.then(next);
        calls.answer(number, body.result);
    }
}
