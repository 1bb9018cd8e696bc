//! One gRPC connection to one member. It never reconnects, so everything that is heard on it comes
//! from a single life of that member's process.

use std::future::ready;
use std::io;
use std::net::{IpAddr, Ipv4Addr, SocketAddr};
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::time::Duration;

use anyhow::{Context, Result, bail};
use futures_util::stream::{self, BoxStream, StreamExt};
use http::Uri;
use http::uri::PathAndQuery;
use hyper_util::rt::TokioIo;
use rustls::pki_types::ServerName;
use tokio::io::{AsyncBufRead, AsyncBufReadExt, AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::sync::oneshot;
use tokio::time::timeout;
use tokio_rustls::client::TlsStream;
use tonic::Request;
use tonic::client::Grpc;
use tonic::transport::{Channel, Endpoint};
use tonic_prost::ProstCodec;

use crate::identity;
use crate::proto::{self, Call, StatusReply, Watch, WatchReply};

const CONNECT_TIME: Duration = Duration::from_secs(2);

/// etcd knows no deadlines on its own clock. Without this limit, the kernel would deliver a write
/// when a partition heals, even minutes after its connection was closed.
const LATEST_ARRIVAL: Duration = Duration::from_secs(6);

const LONGEST_LINE: u64 = 1 << 20;

const HTTP_1: &[u8] = b"http/1.1";
const HTTP_2: &[u8] = b"h2";

/// A watch that nobody reads fills only its own window, and leaves the connection's to the others.
const STREAM_WINDOW: u32 = 4 << 20;
const CONNECTION_WINDOW: u32 = 1 << 30;

/// Where a member serves clients, and how to reach it.
#[derive(Clone)]
pub struct Route {
    pub url: String,
    address: String,
    name: ServerName<'static>,
    /// Read for each connection, so that a renewed certificate is used.
    identity: PathBuf,
    from: IpAddr,
}

impl Route {
    pub fn new(url: &str, identity: &Path, from: Option<IpAddr>) -> Result<Self> {
        let parse = || {
            let uri: Uri = url.parse().ok()?;
            let (host, port) = (uri.host()?, uri.port_u16()?);
            let name = ServerName::try_from(host.trim_matches(['[', ']']).to_owned()).ok()?;
            let is_plain = uri.scheme_str() == Some("https") && uri.path() == "/";
            is_plain.then(|| (format!("{host}:{port}"), name))
        };
        let Some((address, name)) = parse() else {
            bail!("an etcd member's URL looks like https://HOST:PORT, and {url:?} does not");
        };
        identity::connector(identity, HTTP_2)?;
        let from = from.unwrap_or(Ipv4Addr::UNSPECIFIED.into());
        Ok(Self { url: url.to_owned(), address, name, identity: identity.into(), from })
    }

    /// To another member, with the same identity.
    pub fn to(&self, url: &str) -> Result<Self> {
        Self::new(url, &self.identity, Some(self.from))
    }

    /// To the same member, while it listens somewhere else.
    pub fn at(self, address: SocketAddr) -> Self {
        Self { address: address.to_string(), ..self }
    }

    pub async fn connect(&self) -> Result<Connection> {
        timeout(CONNECT_TIME, self.handshake()).await.context("it does not answer")?
    }

    /// Whether a member serves its peers at this URL, and accepts our certificate and address.
    pub async fn answers_peers(&self) -> bool {
        // That port stays open for seconds after its reply.
        let ask = async {
            anyhow::Ok(self.request("/version").await?.fill_buf().await?.starts_with(b"HTTP/"))
        };
        matches!(timeout(CONNECT_TIME, ask).await, Ok(Ok(true)))
    }

    /// In Prometheus's text format, after the reply's headers.
    pub async fn metrics(&self) -> Result<String> {
        let ask = async {
            let mut reply = String::new();
            self.request("/metrics").await?.read_to_string(&mut reply).await?;
            Ok(reply)
        };
        timeout(CONNECT_TIME, ask).await.context("it does not answer")?
    }

    /// With whatever listens there: see [`answer_line`]. The caller bounds the wait.
    pub async fn swap_lines(&self, line: &str) -> Result<String> {
        let mut tls = self.secure(HTTP_1).await?;
        tls.write_all(line.as_bytes()).await?;
        read_line(&mut tls).await
    }

    async fn request(&self, path: &str) -> Result<TlsStream<TcpStream>> {
        let mut tls = self.secure(HTTP_1).await?;
        tls.write_all(format!("GET {path} HTTP/1.0\r\n\r\n").as_bytes()).await?;
        Ok(tls)
    }

    pub async fn dial(&self) -> io::Result<TcpStream> {
        let turn = rand::random::<u8>().into();
        stillpoint_transport::connect_tcp(self.from, &self.address, turn).await
    }

    async fn secure(&self, protocol: &[u8]) -> Result<TlsStream<TcpStream>> {
        let tcp = self.dial().await?;
        tcp.set_nodelay(true)?;
        rustix::net::sockopt::set_tcp_user_timeout(&tcp, LATEST_ARRIVAL.as_millis() as u32)?;
        Ok(identity::connector(&self.identity, protocol)?.connect(self.name.clone(), tcp).await?)
    }

    async fn handshake(&self) -> Result<Connection> {
        let mut tls = self.secure(HTTP_2).await?;
        // A member judges our certificate only after our side of the handshake has ended. It speaks
        // first either way, and a write before that could hide its refusal behind a broken pipe.
        if let Ok(first_word) = timeout(CONNECT_TIME / 2, tls.fill_buf()).await {
            first_word?;
        }
        let mut only = Some(TokioIo::new(tls));
        let once = tower::service_fn(move |_| {
            ready(only.take().ok_or_else(|| io::Error::other("the connection has ended")))
        });
        let channel = Endpoint::from_shared(self.url.clone())?
            .initial_stream_window_size(STREAM_WINDOW)
            .initial_connection_window_size(CONNECTION_WINDOW)
            .connect_with_connector(once)
            .await?;
        let grpc = Grpc::new(channel).max_decoding_message_size(usize::MAX);
        Ok(Connection {
            url: self.url.clone(),
            grpc,
            replies: AtomicU64::new(0),
            has_rot: false.into(),
        })
    }
}

/// For a caller with a certificate that etcd would take.
pub async fn answer_line(
    identity: &Path,
    caller: TcpStream,
    reply: impl FnOnce(&str) -> Result<String>,
) -> Result<()> {
    caller.set_nodelay(true)?;
    let mut tls = identity::acceptor(identity)?.accept(caller).await?;
    let reply = reply(&read_line(&mut tls).await?)?;
    tls.write_all(reply.as_bytes()).await?;
    Ok(tls.shutdown().await?)
}

async fn read_line(from: impl AsyncBufRead + Unpin) -> Result<String> {
    let mut line = String::new();
    from.take(LONGEST_LINE).read_line(&mut line).await?;
    Ok(line)
}

/// Dropping them ends the watch.
pub type WatchReplies = BoxStream<'static, tonic::Result<WatchReply>>;

/// Callers bound their own waits.
pub struct Connection {
    pub url: String,
    grpc: Grpc<Channel>,
    replies: AtomicU64,
    /// It has served a value that fails its checksum.
    pub has_rot: AtomicBool,
}

impl Connection {
    pub async fn call<C: Call>(&self, request: C) -> tonic::Result<C::Reply> {
        let (request, path) = (Request::new(request), PathAndQuery::from_static(C::PATH));
        let reply = self.ready().await?.unary(request, path, ProstCodec::default()).await?;
        self.replies.fetch_add(1, Ordering::Relaxed);
        Ok(reply.into_inner())
    }

    /// How many calls have succeeded so far.
    pub fn replies(&self) -> u64 {
        self.replies.load(Ordering::Relaxed)
    }

    pub async fn watch(&self, request: Watch) -> tonic::Result<WatchReplies> {
        // The call lasts until both its halves are dropped, and the connection's task has the requests.
        let (keep_open, dropped) = oneshot::channel::<()>();
        let requests = stream::iter([request]).chain(stream::pending()).take_until(dropped);
        let (requests, path) =
            (Request::new(requests), PathAndQuery::from_static(proto::WATCH_PATH));
        let replies = self.ready().await?.streaming(requests, path, ProstCodec::default()).await?;
        Ok(replies.into_inner().inspect(move |_| _ = &keep_open).boxed())
    }

    pub async fn health(&self) -> tonic::Result<Health> {
        let status = self.call(proto::Status {}).await?;
        let has_alarm = status.has_alarm();
        let StatusReply { header, leader, raft_term: term, is_learner, .. } = status;
        Ok(Health {
            is_leader: leader == header.member_id,
            has_leader: leader != 0,
            is_learner,
            has_alarm,
            term,
        })
    }

    async fn ready(&self) -> tonic::Result<Grpc<Channel>> {
        let mut grpc = self.grpc.clone();
        grpc.ready().await.map_err(|error| tonic::Status::from_error(error.into()))?;
        Ok(grpc)
    }
}

/// What a member says of itself.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Health {
    pub is_leader: bool,
    /// A member that is cut off gives its leader up within an election timeout or two.
    pub has_leader: bool,
    pub is_learner: bool,
    /// Some member is out of space or corrupt, and etcd refuses some writes or all.
    pub has_alarm: bool,
    /// Grows with every election.
    pub term: u64,
}

impl Health {
    pub fn can_serve(&self) -> bool {
        self.has_leader && !self.is_learner
    }
}

/// Asks one member, with the identity folder of a controller or a member.
pub async fn probe(url: &str, identity: &Path) -> Result<Health> {
    let connection = Route::new(url, identity, None)?.connect().await?;
    Ok(timeout(CONNECT_TIME, connection.health()).await.context("it does not answer")??)
}
