use tokio::time::timeout;

use super::*;
use crate::addresses::{Block, Port};

const QUIET: Duration = Duration::from_millis(100);
const PATIENCE: Duration = Duration::from_secs(20);
const ISOLATED: Condition = Condition { mute: true, deaf: true, resetting: false };

/// Node `a` dials node `b` through the proxy.
struct Pair {
    proxy: Proxy,
    listener: TcpListener,
    a: IpAddr,
    b: IpAddr,
    front: SocketAddr,
    _block: Block,
}

impl Pair {
    async fn new() -> Self {
        let block = Block::claim().unwrap();
        let mut addresses = block.addresses();
        let [a, b] = [(); 2].map(|()| addresses.next().unwrap());
        let (front, back) = (b.socket(Port::PeerProxy), b.socket(Port::Peer));
        let proxy = Proxy::new().unwrap();
        proxy.forward(front, back, None).unwrap();
        let listener = TcpListener::bind(back).await.unwrap();
        Self { proxy, listener, a: a.ip(), b: b.ip(), front, _block: block }
    }

    async fn dial(&self) -> io::Result<TcpStream> {
        let socket = tokio::net::TcpSocket::new_v4()?;
        socket.bind((self.a, 0).into())?;
        socket.connect(self.front).await
    }

    async fn connect(&self) -> (TcpStream, TcpStream) {
        let at_a = self.dial().await.unwrap();
        (at_a, timeout(PATIENCE, self.listener.accept()).await.unwrap().unwrap().0)
    }
}

async fn rest_of(stream: &mut TcpStream) -> io::Result<Vec<u8>> {
    let mut bytes = Vec::new();
    timeout(PATIENCE, stream.read_to_end(&mut bytes)).await.unwrap().map(|_| bytes)
}

#[tokio::test]
async fn a_partition_holds_data_and_the_close_until_it_heals() {
    let pair = Pair::new().await;
    let (mut at_a, mut at_b) = pair.connect().await;
    pair.proxy.set(pair.a, ISOLATED);
    at_a.write_all(b"late").await.unwrap();
    drop(at_a);
    assert!(timeout(QUIET, at_b.read_u8()).await.is_err());
    pair.proxy.set(pair.a, Condition::default());
    assert_eq!(rest_of(&mut at_b).await.unwrap(), b"late");
}

#[tokio::test]
async fn a_partition_holds_new_connections() {
    let pair = Pair::new().await;
    pair.proxy.set(pair.b, ISOLATED);
    let _at_a = pair.dial().await.unwrap();
    assert!(timeout(QUIET, pair.listener.accept()).await.is_err());
    pair.proxy.set(pair.b, Condition::default());
    timeout(PATIENCE, pair.listener.accept()).await.unwrap().unwrap();
}

#[tokio::test]
async fn a_mute_node_still_hears() {
    let pair = Pair::new().await;
    let (mut at_a, mut at_b) = pair.connect().await;
    pair.proxy.set(pair.a, Condition { mute: true, ..Condition::default() });
    at_a.write_u8(1).await.unwrap();
    at_b.write_u8(2).await.unwrap();
    assert_eq!(timeout(PATIENCE, at_a.read_u8()).await.unwrap().unwrap(), 2);
    assert!(timeout(QUIET, at_b.read_u8()).await.is_err());
}

#[tokio::test]
async fn a_reset_reaches_both_ends_and_lasts_until_lifted() {
    let pair = Pair::new().await;
    let (mut at_a, mut at_b) = pair.connect().await;
    at_a.write_u8(1).await.unwrap();
    at_b.read_u8().await.unwrap();
    pair.proxy.set(pair.a, Condition { resetting: true, ..Condition::default() });
    let again = async { rest_of(&mut pair.dial().await?).await };
    for end in [rest_of(&mut at_a).await, rest_of(&mut at_b).await, again.await] {
        assert_eq!(end.unwrap_err().kind(), io::ErrorKind::ConnectionReset);
    }
    pair.proxy.set(pair.a, Condition::default());
    pair.connect().await;
}

#[tokio::test]
async fn a_cut_passes_exactly_so_many_bytes() {
    let pair = Pair::new().await;
    for bytes in [0, 1, 300_000] {
        let (mut at_a, mut at_b) = pair.connect().await;
        let mut cut = pair.proxy.cut_after((pair.a, pair.b), bytes);
        let (_, received) = tokio::join!(at_a.write_all(&[7; 500_000]), rest_of(&mut at_b));
        assert_eq!(received.unwrap().len() as u64, bytes);
        assert!(cut.has_fired());
    }
    assert_eq!(pair.proxy.bytes_passed((pair.a, pair.b)), 300_001);
}

#[tokio::test]
async fn nothing_passes_that_is_sent_just_after_a_reset() {
    let pair = Pair::new().await;
    for _ in 0..200 {
        let (mut at_a, mut at_b) = pair.connect().await;
        at_a.write_u8(1).await.unwrap();
        at_b.read_u8().await.unwrap();
        pair.proxy.set(pair.a, Condition { resetting: true, ..Condition::default() });
        let _ = at_a.write_u8(2).await;
        timeout(PATIENCE, at_b.read_u8()).await.unwrap().unwrap_err();
        pair.proxy.set(pair.a, Condition::default());
    }
}
