//! A cluster of nodes that echo, and a proxy that can go silent.

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use parking_lot::Mutex;
use stillpoint_protocol::{Endpoint, Identity, Network, Peer, Stream};
use stillpoint_transport::TlsNetwork;
use stillpoint_transport::pki::{Authority, Credentials};
use tokio::io::AsyncWriteExt;
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::watch;

pub const LONG: Duration = Duration::from_secs(30);

pub fn host(name: &str) -> Identity {
    Identity::Host(name.to_owned())
}

/// Echoes calls and streams. A request `sleep N` takes N ms, and `grow N` is answered with N bytes.
#[derive(Default)]
pub struct Echo {
    pub served: Mutex<Vec<(Identity, Bytes, Duration)>>,
}

#[async_trait]
impl Endpoint for Echo {
    async fn serve_call(&self, from: &Identity, request: Bytes, budget: Duration) -> Bytes {
        self.served.lock().push((from.clone(), request.clone(), budget));
        let argument =
            |verb: &str| str::from_utf8(request.strip_prefix(verb.as_bytes())?).ok()?.parse().ok();
        if let Some(millis) = argument("sleep ") {
            tokio::time::sleep(Duration::from_millis(millis)).await;
        }
        argument("grow ").map_or(request.clone(), |bytes| vec![0; bytes as usize].into())
    }

    async fn serve_stream(&self, _: &Identity, stream: Box<dyn Stream>) {
        let (mut reader, mut writer) = tokio::io::split(stream);
        let _ = tokio::io::copy(&mut reader, &mut writer).await;
        let _ = writer.shutdown().await;
    }
}

pub struct Node {
    pub network: Arc<TlsNetwork>,
    pub echo: Arc<Echo>,
    pub peer: Peer,
    pub credentials: Credentials,
}

impl Node {
    pub async fn start(authority: &Authority, identity: Identity, listen: &str) -> Self {
        let credentials = authority.issue(&identity, &[]).unwrap();
        let network = TlsNetwork::bind(listen.parse().unwrap(), &credentials).await.unwrap();
        let echo = Arc::new(Echo::default());
        network.serve(echo.clone());
        let peer = Peer { identity, address: network.local_addr().to_string() };
        Self { network, echo, peer, credentials }
    }

    pub async fn call(&self, to: &Peer, request: &str) -> stillpoint_api::Result<Bytes> {
        self.network.call(to, Bytes::from(request.to_owned()), LONG).await
    }

    pub fn requests(&self) -> Vec<Bytes> {
        self.echo.served.lock().iter().map(|(_, request, _)| request.clone()).collect()
    }
}

/// A controller, a host, and their authority.
pub async fn pair() -> (Node, Node, Authority) {
    let authority = Authority::generate().unwrap();
    let controller = Node::start(&authority, Identity::Controller, "127.0.0.2:0").await;
    (controller, Node::start(&authority, host("Rack_1"), "127.0.0.1:0").await, authority)
}

#[derive(Clone, Copy, PartialEq)]
pub enum Link {
    Up,
    /// Bytes wait until it is up again.
    Stalled,
    /// The connections of this moment never carry another byte, and are never closed.
    Cut,
}

pub struct Proxy {
    pub peer: Peer,
    pub link: watch::Sender<Link>,
    pub callers: Arc<Mutex<Vec<SocketAddr>>>,
}

impl Proxy {
    pub async fn to(target: &Peer) -> Self {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let peer = Peer { address: listener.local_addr().unwrap().to_string(), ..target.clone() };
        let proxy = Self { peer, link: watch::Sender::new(Link::Up), callers: Arc::default() };
        let (target, link, callers) =
            (target.address.clone(), proxy.link.clone(), proxy.callers.clone());
        tokio::spawn(async move {
            while let Ok((near, from)) = listener.accept().await {
                callers.lock().push(from);
                let far = TcpStream::connect(&target).await.unwrap();
                tokio::spawn(relay(near, far, link.subscribe()));
            }
        });
        proxy
    }
}

async fn relay(mut near: TcpStream, mut far: TcpStream, mut link: watch::Receiver<Link>) {
    let mut copying = std::pin::pin!(tokio::io::copy_bidirectional(&mut near, &mut far));
    loop {
        let state = *link.borrow_and_update();
        tokio::select! {
            biased;
            Ok(()) = link.changed(), if state != Link::Cut => {}
            _ = &mut copying, if state == Link::Up => return,
            else => std::future::pending().await,
        }
    }
}
