//! The listening side: admits the cluster's nodes, and hands their calls and streams to an endpoint.

use std::convert::Infallible;
use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures_util::FutureExt;
use parking_lot::Mutex;
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustls::pki_types::CertificateDer;
use stillpoint_api::{Code, Problem};
use stillpoint_protocol::{Endpoint, Identity, refusal};
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::{Notify, OwnedSemaphorePermit, Semaphore, mpsc};
use tokio::time::{Instant, sleep, timeout};
use tokio_rustls::TlsAcceptor;
use tokio_util::sync::CancellationToken;

use crate::call_back::{Invitation, Inviters};
use crate::dial::{explain, pass_of};
use crate::frame::{Frame, check_length, write_frames};
use crate::hello::{self, Purpose, malformed};
use crate::path::Marks;
use crate::pki::{Credentials, Outdated, Pass};
use crate::reserve::is_kept_back;
use crate::socket::Socket;
use crate::tally::Tally;

const MAX_HANDSHAKES: usize = 1024;
const HANDSHAKE_TIME: Duration = Duration::from_secs(10);
/// What a handshake gets while others are waiting for its place.
const CROWDED_HANDSHAKE_TIME: Duration = Duration::from_secs(1);
const ACCEPT_RETRY: Duration = Duration::from_millis(50);

/// The requests that one connection may have in service. Further ones are refused.
const SERVED_BYTES: usize = 64 << 20;
/// What even the smallest request counts for, which allows 16,384 of them.
const LEAST_REQUEST_BYTES: usize = 4096;

/// A living caller closes an idle connection well before this, and pings on a busy one.
const CALLER_GONE_AFTER: Duration = Duration::from_secs(90);

const COMPLAIN_EVERY: Duration = Duration::from_secs(1);

type Connection = tokio_rustls::server::TlsStream<Socket>;

/// A caller's certificate, which is verified again when the authorities change.
struct Trust {
    certificate: Option<CertificateDer<'static>>,
    outdated: Outdated,
}

impl Trust {
    fn lasts(&mut self, own: &Credentials) -> bool {
        if self.outdated.is_so() {
            self.outdated = own.outdated();
            self.certificate.take_if(|certificate| !own.trusts(certificate));
        }
        self.certificate.is_some()
    }
}

pub(crate) struct Server {
    credentials: Credentials,
    endpoint: Arc<dyn Endpoint>,
    tally: Arc<Tally>,
    inviters: Arc<Inviters>,
    marks: Marks,
    is_controller: bool,
    crowded: Notify,
    complained_at: Mutex<Option<Instant>>,
}

impl Server {
    pub fn new(
        credentials: &Credentials,
        endpoint: Arc<dyn Endpoint>,
        tally: Arc<Tally>,
        inviters: Arc<Inviters>,
        marks: Marks,
    ) -> Arc<Self> {
        let (crowded, complained_at) = Default::default();
        let is_controller = *credentials.identity() == Identity::Controller;
        Arc::new(Self {
            credentials: credentials.clone(),
            endpoint,
            tally,
            inviters,
            marks,
            is_controller,
            crowded,
            complained_at,
        })
    }

    pub async fn accept(self: Arc<Self>, listener: TcpListener, closed: CancellationToken) {
        let places = Arc::new(Semaphore::new(MAX_HANDSHAKES));
        loop {
            let Ok(Ok(place)) = timeout(ACCEPT_RETRY, places.clone().acquire_owned()).await else {
                self.crowded.notify_waiters();
                continue;
            };
            match listener.accept().await {
                Ok((tcp, _)) if self.is_controller && is_kept_back(&tcp) => {
                    self.complain(format_args!("turning nodes away: few open files are left"));
                }
                Ok((tcp, from)) => {
                    // Boxed, or its task would have room for it twice.
                    let task = Box::pin(self.clone().attend(tcp, from, place));
                    tokio::spawn(closed.clone().run_until_cancelled_owned(task));
                }
                // Out of files or memory, most likely, and that can pass.
                Err(error) => {
                    self.complain(format_args!("cannot accept a connection: {error}"));
                    sleep(ACCEPT_RETRY).await;
                }
            }
        }
    }

    async fn attend(
        self: Arc<Self>,
        tcp: TcpStream,
        from: SocketAddr,
        place: OwnedSemaphorePermit,
    ) {
        let outdated = self.credentials.outdated();
        // Boxed, because a handshake is large and brief, and this task is neither.
        let Err(error) = match Box::pin(self.admit(tcp, place)).await {
            Ok((pass, Purpose::Stream, _, connection)) => {
                let (identity, (mut socket, session)) =
                    (pass.identity.clone(), connection.into_inner());
                socket.pass = Some(pass);
                match crate::stream::boxed(socket, session) {
                    Ok(stream) => return self.endpoint.serve_stream(&identity, stream).await,
                    Err(error) => Err(error),
                }
            }
            Ok((pass, Purpose::Calls, greeted, connection)) => {
                let shown = connection.get_ref().1.peer_certificates().and_then(<[_]>::first);
                let trust = Trust { certificate: shown.cloned(), outdated };
                let (reader, writer) = tokio::io::split(connection);
                // A channel keeps room for 32 even while it is idle.
                let (replies, outbox) = mpsc::channel(32);
                tokio::select! {
                    ended = self.read_calls(pass, trust, from, greeted, reader, replies) => ended,
                    ended = write_replies(writer, outbox) => ended,
                }
            }
            Err(error) => Err(error),
        };
        if error.kind() == io::ErrorKind::InvalidData {
            self.complain(format_args!("refused the node at {from}: {error}"));
        }
    }

    async fn admit(
        &self,
        tcp: TcpStream,
        _place: OwnedSemaphorePermit,
    ) -> io::Result<(Pass, Purpose, Instant, Box<Connection>)> {
        let handshake = async {
            // After a freeze the backlog is full of callers who have given up, and each would cost
            // a signature.
            if has_hung_up(&tcp) {
                return Err(io::ErrorKind::UnexpectedEof.into());
            }
            let acceptor = TlsAcceptor::from(self.credentials.node_server_config());
            let mut connection =
                acceptor.accept(Socket::new(tcp, self.marks)?).await.map_err(explain)?;
            let pass = pass_of(connection.get_ref().1, self.credentials.revoked())?;
            let greeted = Instant::now();
            let purpose = hello::answer(&mut connection, self.is_controller).await?;
            if purpose == Purpose::Stream {
                connection.get_mut().0.carry_pages(self.tally.clone())?;
            }
            Ok((pass, purpose, greeted, Box::new(connection)))
        };
        let crowded_out = sleep(CROWDED_HANDSHAKE_TIME).then(|()| self.crowded.notified());
        tokio::select! {
            biased;
            admitted = handshake => admitted,
            _ = timeout(HANDSHAKE_TIME, crowded_out) => Err(io::ErrorKind::TimedOut.into()),
        }
    }

    async fn read_calls(
        &self,
        mut pass: Pass,
        mut trust: Trust,
        address: SocketAddr,
        greeted: Instant,
        mut reader: impl AsyncRead + Unpin,
        replies: mpsc::Sender<Box<Frame>>,
    ) -> io::Result<Infallible> {
        let from = Arc::new(pass.identity.clone());
        let room = Arc::new(Semaphore::new(SERVED_BYTES));
        let reply = move |id, body| Frame::Reply { id, now: greeted.elapsed(), body };
        let mut invitation: Option<Invitation> = None;
        loop {
            let answer = match timeout(CALLER_GONE_AFTER, Frame::read(&mut reader)).await?? {
                Frame::Ping => Frame::Pong,
                // Calls that began earlier run to their end.
                Frame::Request { .. } | Frame::Invite { .. } if !trust.lasts(&self.credentials) => {
                    return Err(malformed("its certificate's authority has been dropped"));
                }
                // Answered, so that the host's own log says why.
                Frame::Request { id, .. } if let Err(problem) = pass.check() => {
                    reply(id, refusal(problem))
                }
                Frame::Request { id, begin_by, deadline, body } => {
                    let weight = body.len().max(LEAST_REQUEST_BYTES) as u32;
                    if let Ok(room) = room.clone().try_acquire_many_owned(weight) {
                        let (endpoint, from) = (self.endpoint.clone(), from.clone());
                        let replies = replies.clone();
                        tokio::spawn(async move {
                            let times = [begin_by, deadline];
                            let answer =
                                serve_in_time(&*endpoint, &from, greeted, id, times, body).await;
                            let _ = replies.send(answer.into()).await;
                            drop(room);
                        });
                        continue;
                    }
                    let detail = "the node is serving too many calls from this one";
                    reply(id, refusal(Problem::new(Code::Overloaded, detail)))
                }
                Frame::Invite { port, now } if self.is_controller => {
                    let (host, at) = (pass.identity.clone(), (address.ip(), port));
                    let add = || self.inviters.add(host, at, now, replies.clone());
                    invitation.get_or_insert_with(add).renew(now);
                    continue;
                }
                Frame::Reply { id, now, body } if let Some(invitation) = &invitation => {
                    pass.check().map_err(io::Error::other)?;
                    invitation.take_reply(id, now, Some(body));
                    continue;
                }
                Frame::Late { id, now } if let Some(invitation) = &invitation => {
                    invitation.take_reply(id, now, None);
                    continue;
                }
                _ => return Err(malformed("it sent a frame that only a server may send")),
            };
            // A caller that does not read is not read from either.
            let _ = timeout(CALLER_GONE_AFTER, replies.send(answer.into())).await?;
        }
    }

    /// Strangers can cause these, so they must not fill the log.
    fn complain(&self, complaint: std::fmt::Arguments<'_>) {
        let mut complained_at = self.complained_at.lock();
        if complained_at.is_none_or(|then| then.elapsed() >= COMPLAIN_EVERY) {
            *complained_at = Some(Instant::now());
            tracing::warn!("{complaint}");
        }
    }
}

/// The times count from `began`.
pub(crate) async fn serve_in_time(
    endpoint: &dyn Endpoint,
    from: &Identity,
    began: Instant,
    id: u64,
    [begin_by, deadline]: [Duration; 2],
    body: Bytes,
) -> Frame {
    let now = began.elapsed();
    if now >= begin_by {
        return Frame::Late { id, now };
    }
    let body = sendable(endpoint.serve_call(from, body, deadline.saturating_sub(now)).await);
    Frame::Reply { id, now: began.elapsed(), body }
}

fn has_hung_up(tcp: &TcpStream) -> bool {
    let mut watched = [PollFd::new(tcp, PollFlags::RDHUP)];
    poll(&mut watched, Some(&Timespec::default())).is_ok_and(|ready| ready > 0)
}

/// The call has been served, so a reply that is too long leaves its outcome unknown.
fn sendable(reply: Bytes) -> Bytes {
    check_length(reply.len()).map_or_else(|error| refusal(Problem::unreachable(error)), |()| reply)
}

async fn write_replies(
    mut writer: impl AsyncWrite + Unpin,
    mut outbox: mpsc::Receiver<Box<Frame>>,
) -> io::Result<Infallible> {
    while let Some(first) = outbox.recv().await {
        write_frames(&mut writer, *first, || outbox.try_recv().ok().map(|next| *next)).await?;
    }
    Err(io::ErrorKind::BrokenPipe.into())
}
