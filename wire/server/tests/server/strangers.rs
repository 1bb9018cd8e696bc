//! What a connection may cost before it has shown a token.

use std::time::{Duration, Instant};

use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio_rustls::client::TlsStream;

use crate::rig::Rig;

const HEADERS: u8 = 1;
const SETTINGS: u8 = 4;
/// Less than any connection without a token is given.
const EARLY: Duration = Duration::from_secs(9);

fn frame(kind: u8, flags: u8, stream: u32, payload: &[u8]) -> Vec<u8> {
    let length = (payload.len() as u32).to_be_bytes();
    [&length[1..], &[kind, flags], &stream.to_be_bytes(), payload].concat()
}

/// Opens this many HTTP/2 streams, and takes no reply's body, so that they all stay open.
async fn ask(rig: &Rig, path: &str, times: u32, more_headers: usize) -> TlsStream<TcpStream> {
    // GET, https, the path and an authority; and then `accept-encoding` again and again.
    let (start, more) = ([0x82, 0x87, 4, path.len() as u8], vec![0x90; more_headers]);
    let head = [&start, path.as_bytes(), b"\x01\x01x", &more].concat();
    let mut bytes = b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n".to_vec();
    bytes.extend(frame(SETTINGS, 0, 0, &[0, 4, 0, 0, 0, 0]));
    bytes.extend((0..times).flat_map(|number| frame(HEADERS, 5, 2 * number + 1, &head)));
    let mut stream = rig.connect().await;
    _ = stream.write_all(&bytes).await;
    _ = stream.flush().await;
    stream
}

async fn replies_until_closed(mut stream: TlsStream<TcpStream>) -> usize {
    let (mut bytes, mut replies) = (Vec::new(), 0);
    _ = stream.read_to_end(&mut bytes).await;
    let mut rest = &bytes[..];
    while let [a, b, c, kind, ..] = *rest {
        replies += usize::from(kind == HEADERS);
        rest = rest.get(9 + u32::from_be_bytes([0, a, b, c]) as usize..).unwrap_or_default();
    }
    replies
}

#[tokio::test]
async fn a_stranger_gets_only_so_many_requests_on_any_route() {
    let rig = Rig::start().await;
    for path in ["/healthz", "/v1/hosts"] {
        let replies = replies_until_closed(ask(&rig, path, 2000, 0).await).await;
        assert!(replies <= 256, "{replies} requests for {path} were served");
    }
    assert_eq!(replies_until_closed(ask(&rig, "/healthz", 10, 1000).await).await, 0);
}

#[tokio::test]
async fn only_a_few_strangers_keep_many_streams_open() {
    let rig = Rig::start().await;
    let began = Instant::now();
    let mut oldest = ask(&rig, "/healthz", 100, 0).await;
    oldest.read_u8().await.unwrap();
    let mut others = Vec::new();
    for _ in 0..80 {
        others.push(ask(&rig, "/healthz", 100, 0).await);
    }
    _ = oldest.read_to_end(&mut Vec::new()).await;
    assert!(began.elapsed() < EARLY, "the oldest is closed early");
}
