//! What a page stream asks of the kernel.

use std::time::{Duration, Instant};

use stillpoint_protocol::Network;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::time::timeout;

use crate::fixture::pair;

#[tokio::test]
async fn a_paced_stream_is_never_further_ahead_of_its_rate_than_two_packets() {
    const BYTES_S: u32 = 1 << 20;
    /// Loopback's largest packet.
    const PACKET_BYTES: f64 = 65_536.0;
    let (controller, host, _) = pair().await;
    let mut stream = controller.network.open_stream(&host.peer).await.unwrap();
    let path = stream.path().unwrap();
    path.pace(Some(BYTES_S.into()), 1 << 20);
    // Linux sends a connection's first ten packets at once.
    for _ in 0..10 {
        stream.write_u8(0).await.unwrap();
        stream.read_u8().await.unwrap();
    }
    let (began, sent) = (Instant::now(), vec![7; 512 << 10]);
    stream.write_all(&sent).await.unwrap();
    stream.flush().await.unwrap();
    let mut echoed = Vec::new();
    while echoed.len() < sent.len() {
        assert!(stream.read_buf(&mut echoed).await.unwrap() > 0);
        let ahead = echoed.len() as f64 - began.elapsed().as_secs_f64() * f64::from(BYTES_S);
        assert!(ahead <= 2.0 * PACKET_BYTES, "{ahead} bytes ahead");
    }
    assert!(echoed == sent && path.state().acknowledged_bytes > sent.len() as u64 / 2);
}

#[tokio::test]
async fn a_reader_sleeps_until_all_that_it_expects_has_come_and_no_longer() {
    let (controller, host, _) = pair().await;
    let mut stream = controller.network.open_stream(&host.peer).await.unwrap();
    stream.move_here().unwrap();
    let (mut bytes, soon) = (vec![0; 50_000], Duration::from_millis(100));
    for gives_up in [false, true] {
        stream.expect(bytes.len());
        assert!(timeout(soon, stream.read_u8()).await.is_err());
        stream.write_all(&bytes[..1000]).await.unwrap();
        assert!(timeout(soon, stream.read_u8()).await.is_err(), "it was woken early");
        let due = if gives_up { 1000 } else { bytes.len() };
        stream.write_all(&bytes[1000..due]).await.unwrap();
        stream.flush().await.unwrap();
        stream.expect(if gives_up { 0 } else { due });
        let first = timeout(Duration::from_secs(10), stream.read_u8()).await;
        first.expect("it was not woken").unwrap();
        stream.expect(0);
        stream.read_exact(&mut bytes[1..due]).await.unwrap();
    }
}
