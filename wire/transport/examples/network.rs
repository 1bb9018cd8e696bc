//! Measures calls, connections and one stream on loopback:
//! `cargo run --release -p stillpoint-transport --example network`.

use std::error::Error;
use std::sync::Arc;
use std::time::{Duration, Instant};

use async_trait::async_trait;
use bytes::Bytes;
use futures_util::future::try_join_all;
use stillpoint_protocol::{Endpoint, Identity, Network, Peer, Stream};
use stillpoint_transport::TlsNetwork;
use stillpoint_transport::pki::Authority;
use tokio::io::{AsyncReadExt, AsyncWriteExt};

type Result<T, E = Box<dyn Error>> = std::result::Result<T, E>;

const REQUEST: Bytes = Bytes::from_static(&[7; 256]);
const BUDGET: Duration = Duration::from_secs(10);
const RUN_FOR: Duration = Duration::from_secs(3);
const CHUNK_BYTES: usize = 256 << 10;
const CONNECTIONS: usize = 5000;

/// Echoes calls, and discards streams.
struct Sink;

#[async_trait]
impl Endpoint for Sink {
    async fn serve_call(&self, _: &Identity, request: Bytes, _: Duration) -> Bytes {
        request
    }

    async fn serve_stream(&self, _: &Identity, mut stream: Box<dyn Stream>) {
        let mut chunk = vec![0; CHUNK_BYTES];
        while stream.read_exact(&mut chunk).await.is_ok() {}
    }
}

#[tokio::main(worker_threads = 4)]
async fn main() -> Result<()> {
    stillpoint_os::allow_all_open_files();
    let credentials = Authority::generate()?.issue(&Identity::Controller, &[])?;
    let bind = async || TlsNetwork::bind(([127, 0, 0, 1], 0).into(), &credentials).await;
    let (server, client) = (bind().await?, bind().await?);
    server.serve(Arc::new(Sink));
    let peer = Peer { identity: Identity::Controller, address: server.local_addr().to_string() };

    let crowd = try_join_all((0..CONNECTIONS).map(|_| bind())).await?;
    let (memory, began) = (resident_kib()?, Instant::now());
    for hundred in crowd.chunks(100) {
        try_join_all(hundred.iter().map(|node| node.call(&peer, REQUEST, BUDGET))).await?;
    }
    println!(
        "{:.0} new connections/s, {} KiB for both ends of an idle one",
        CONNECTIONS as f64 / began.elapsed().as_secs_f64(),
        (resident_kib()? - memory) / CONNECTIONS
    );
    drop(crowd);

    for callers in [1, 256] {
        let tasks = (0..callers).map(|_| tokio::spawn(keep_calling(client.clone(), peer.clone())));
        let mut times = try_join_all(tasks).await?.concat();
        times.sort();
        let [p50, p99] = [50, 99].map(|percent| times[times.len() * percent / 100]);
        let rate = times.len() as f64 / RUN_FOR.as_secs_f64();
        println!("{callers} callers on one connection: {rate:.0}/s, p50 {p50:.0?}, p99 {p99:.0?}");
    }

    let (mut stream, chunk, began) =
        (client.open_stream(&peer).await?, vec![7; CHUNK_BYTES], Instant::now());
    while began.elapsed() < RUN_FOR {
        stream.write_all(&chunk).await?;
        stream.flush().await?;
    }
    let gigabits = client.stream_bytes() as f64 * 8e-9;
    println!("one stream: {:.1} Gb/s", gigabits / began.elapsed().as_secs_f64());
    Ok(())
}

async fn keep_calling(network: Arc<TlsNetwork>, peer: Peer) -> Vec<Duration> {
    let (began, mut times) = (Instant::now(), Vec::new());
    while began.elapsed() < RUN_FOR {
        let sent = Instant::now();
        network.call(&peer, REQUEST, BUDGET).await.expect("the server is up");
        times.push(sent.elapsed());
    }
    times
}

fn resident_kib() -> Result<usize> {
    let status = std::fs::read_to_string("/proc/self/status")?;
    let line = status.lines().find_map(|line| line.strip_prefix("VmRSS:")).ok_or("no VmRSS")?;
    Ok(line.trim_end_matches("kB").trim().parse()?)
}
