//! Wrong identities, other clusters, other versions and malformed frames.

use std::sync::Arc;
use std::time::Duration;

use rustls::ClientConfig;
use stillpoint_protocol::{Identity, Network, Peer};
use stillpoint_transport::pki::{Authority, NODE_NAME};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::time::timeout;
use tokio_rustls::{TlsAcceptor, TlsConnector};

use crate::fixture::*;

const HELLO: &[u8] = b"STLP\0\x03\x01";
const REQUEST: &[u8] = b"\x01\0\0\0\0\0\0\0\x07\0\0\x01\0\0\0\0\0\0\0\x01\0\0\0\0\0\0\0\0\x02hi";

/// Sends `bytes` inside TLS, and returns what the node says before it hangs up.
async fn say(config: Arc<ClientConfig>, to: &Peer, bytes: &[u8]) -> Vec<u8> {
    let tcp = TcpStream::connect(&to.address).await.unwrap();
    let connector = TlsConnector::from(config);
    let mut tls = connector.connect(NODE_NAME.try_into().unwrap(), tcp).await.unwrap();
    let _ = tls.write_all(bytes).await;
    let mut answer = Vec::new();
    let _ = timeout(Duration::from_secs(5), tls.read_to_end(&mut answer)).await.expect("it waits");
    answer
}

/// A controller of `cluster` that says `bytes` to whoever connects.
async fn impostor(cluster: &Node, bytes: Vec<u8>) -> Peer {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let peer = Peer { address: listener.local_addr().unwrap().to_string(), ..cluster.peer.clone() };
    let acceptor = TlsAcceptor::from(cluster.credentials.node_server_config());
    tokio::spawn(async move {
        while let Ok((tcp, _)) = listener.accept().await {
            let mut tls = acceptor.accept(tcp).await.unwrap();
            let (hello, rest) = bytes.split_at(HELLO.len());
            tls.read_exact(&mut [0; HELLO.len()]).await.unwrap();
            tls.write_all(hello).await.unwrap();
            if tls.read_u8().await.is_ok() {
                tls.write_all(rest).await.unwrap();
                let _ = tls.read_to_end(&mut Vec::new()).await;
            }
        }
    });
    peer
}

#[tokio::test]
async fn a_caller_that_hung_up_in_the_backlog_gets_no_handshake() {
    let (_, node, _) = pair().await;
    let config = node.credentials.node_client_config();
    let mut hello = Vec::new();
    let mut session = rustls::ClientConnection::new(config, NODE_NAME.try_into().unwrap()).unwrap();
    session.write_tls(&mut hello).unwrap();
    // Without an await, so that the node, on this same thread, is as good as frozen.
    let mut tcp = std::net::TcpStream::connect(&node.peer.address).unwrap();
    std::io::Write::write_all(&mut tcp, &hello).unwrap();
    tcp.shutdown(std::net::Shutdown::Write).unwrap();
    tcp.set_nonblocking(true).unwrap();
    let mut answer = Vec::new();
    let _ = TcpStream::from_std(tcp).unwrap().read_to_end(&mut answer).await;
    assert_eq!(answer, b"");
}

#[tokio::test]
async fn nothing_is_sent_to_the_wrong_node() {
    let (controller, node, _) = pair().await;
    for identity in [Identity::Controller, host("rack_1"), host("Rack_10")] {
        let peer = Peer { identity, ..node.peer.clone() };
        let problem = controller.call(&peer, "secret").await.unwrap_err();
        assert!(problem.unsent && problem.detail.contains("host Rack_1 answers"), "{problem}");
        assert!(controller.network.open_stream(&peer).await.is_err());
    }
    assert!(node.requests().is_empty());
}

#[tokio::test]
async fn another_cluster_is_refused_both_ways() {
    let (controller, node, _) = pair().await;
    let other = Authority::generate().unwrap();
    let stranger = Node::start(&other, Identity::Controller, "127.0.0.1:0").await;
    let problem = node.call(&stranger.peer, "secret").await.unwrap_err();
    assert!(problem.unsent && problem.detail.contains("not from this cluster"), "{problem}");

    // These two trust the node, so that it is the node which must refuse.
    let mut foreign = ClientConfig::clone(&controller.credentials.node_client_config());
    foreign.client_auth_cert_resolver =
        stranger.credentials.node_client_config().client_auth_cert_resolver.clone();
    let mut roots = rustls::RootCertStore::empty();
    let ca =
        rustls::pki_types::pem::PemObject::from_pem_slice(node.credentials.ca_pem().as_bytes());
    roots.add(ca.unwrap()).unwrap();
    let anonymous = ClientConfig::builder_with_provider(foreign.crypto_provider().clone())
        .with_safe_default_protocol_versions()
        .unwrap()
        .with_root_certificates(roots)
        .with_no_client_auth();
    for config in [foreign, anonymous].map(Arc::new) {
        assert_eq!(say(config, &node.peer, &[HELLO, REQUEST].concat()).await, b"");
    }
    assert!(node.requests().is_empty() && stranger.requests().is_empty());
}

#[tokio::test]
async fn another_version_is_named_on_both_sides() {
    let (controller, node, _) = pair().await;
    let newer = impostor(&controller, b"STLP\0\x04\x01".to_vec()).await;
    let problem = node.call(&newer, "hello").await.unwrap_err();
    assert!(problem.unsent && problem.detail.contains("version 4 and this node speaks 3"));

    let bytes = [b"STLP\0\x04\x01", REQUEST].concat();
    assert_eq!(say(controller.credentials.node_client_config(), &node.peer, &bytes).await, HELLO);
    assert!(node.requests().is_empty());
}

#[tokio::test]
async fn a_malformed_frame_ends_only_its_connection() {
    let (controller, node, _) = pair().await;
    let too_long = [&REQUEST[..25], b"\x01\0\0\x01"].concat();
    for bytes in [
        b"GET / HTTP/1.1\r\n\r\n".to_vec(),
        [b"STLP\0\x03\x09", REQUEST].concat(),
        [HELLO, b"\0", REQUEST].concat(),
        [HELLO, b"\x04", REQUEST].concat(),
        [HELLO, &too_long].concat(),
    ] {
        say(controller.credentials.node_client_config(), &node.peer, &bytes).await;
    }
    controller.call(&node.peer, "sound").await.unwrap();
    assert_eq!(node.requests(), ["sound"]);

    for (frame, complaint) in [
        (&b"\x09"[..], "unknown kind 9"),
        (REQUEST, "only a caller may send"),
        (&too_long, "not 16777217"),
    ] {
        let peer = impostor(&controller, [HELLO, frame].concat()).await;
        let problem = node.call(&peer, "hello").await.unwrap_err();
        assert!(problem.outcome_unknown() && problem.detail.contains(complaint), "{problem}");
    }
}

#[tokio::test]
async fn mute_connections_cannot_keep_a_node_out() {
    let (controller, node, _) = pair().await;
    stillpoint_os::allow_all_open_files();
    let mut mute = Vec::new();
    for _ in 0..1100 {
        mute.push(TcpStream::connect(&node.peer.address).await.unwrap());
    }
    // Well short of the 10 s that each of them would get alone.
    timeout(Duration::from_secs(5), controller.call(&node.peer, "hello")).await.unwrap().unwrap();
}
