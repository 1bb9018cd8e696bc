//! Which codec a copy uses, as its bytes and its time show.

use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use stillpoint_machine::checksum::mix;
use stillpoint_protocol::{Network, Peer, Stream, spawn};
use stillpoint_transfer::testing::Fate;
use tokio::io::{AsyncReadExt, AsyncWriteExt, copy_bidirectional, duplex};

use crate::rig::{Rig, Setup};

const PAGES: u32 = 8192;
const GBIT: u64 = 125_000_000;

/// LZ4 leaves three quarters of it, and Zstandard three eighths.
fn rig_with_digits(bytes_s: u64) -> Rig {
    let rig = Setup::new(PAGES, Some(bytes_s)).rig();
    for number in 0..PAGES {
        rig.source.write(number, |page| {
            for (index, word) in page[..3072].chunks_mut(8).enumerate() {
                let draw = mix(u64::from(number) << 32 | index as u64);
                word.copy_from_slice(&(draw & 0x0f0f_0f0f_0f0f_0f0f).to_le_bytes());
            }
            page[3072..].fill(0);
        });
    }
    rig
}

fn share_sent(rig: &Rig) -> f64 {
    rig.progress.lock().sent_bytes as f64 / f64::from(PAGES * 4096)
}

fn has(bytes: &[u8], word: &[u8]) -> bool {
    bytes.windows(word.len()).any(|it| it == word)
}

#[tokio::test(start_paused = true)]
async fn a_slow_link_gets_zstd_a_fast_one_lz4_and_one_beyond_the_cores_nothing() {
    for (gbit, expected) in [(1, 0.37..0.5), (10, 0.7..0.85), (100, 1.0..1.1)] {
        let rig = rig_with_digits(gbit * GBIT);
        rig.migrate().await.unwrap();
        assert!(expected.contains(&share_sent(&rig)), "{} at {gbit} Gb/s", share_sent(&rig));
    }
}

#[tokio::test(start_paused = true)]
async fn zstd_gets_more_streams_and_memory_that_does_not_shrink_does_not() {
    for (rig, expected) in [(rig_with_digits(GBIT), 2), (Setup::new(PAGES, Some(GBIT)).rig(), 1)] {
        let greetings = Arc::new(parking_lot::Mutex::new(0));
        let count = greetings.clone();
        rig.network.decide_fates(move |bytes, _| {
            *count.lock() += usize::from(bytes.starts_with(b"SPPG"));
            Fate::Delivered
        });
        rig.migrate().await.unwrap();
        assert_eq!(*greetings.lock(), expected);
    }
}

#[tokio::test(start_paused = true)]
async fn a_copy_goes_on_with_zstd_after_a_reset_within_a_frame() {
    let (rig, mut resets_at) = (rig_with_digits(GBIT), Some(3 << 20));
    rig.network.decide_fates(move |_, before| match resets_at.take_if(|at| before > *at) {
        Some(_) => Fate::Reset,
        None => Fate::Delivered,
    });
    rig.migrate().await.unwrap();
    assert!(rig.progress.lock().link_retries == 1 && share_sent(&rig) < 0.6);
}

/// Its destination does not know the question about codecs, as one of 0.5.1 does not.
struct Earlier(Arc<dyn Network>);

#[async_trait]
impl Network for Earlier {
    async fn call(&self, to: &Peer, call: Bytes, limit: Duration) -> stillpoint_api::Result<Bytes> {
        self.0.call(to, call, limit).await
    }

    async fn open_stream(&self, to: &Peer) -> std::io::Result<Box<dyn Stream>> {
        let (mut far, (ours, mut near)) = (self.0.open_stream(to).await?, duplex(1 << 20));
        spawn(async move {
            let mut greeting = Vec::with_capacity(1024);
            near.read_buf(&mut greeting).await.unwrap();
            let at = greeting.windows(11).position(|it| it == b"asks_codecs").unwrap();
            greeting[at] = b'_';
            far.write_all(&greeting).await.unwrap();
            drop(copy_bidirectional(&mut near, &mut far).await);
        });
        Ok(Box::new(ours))
    }

    fn stream_bytes(&self) -> u64 {
        self.0.stream_bytes()
    }
}

#[tokio::test(start_paused = true)]
async fn a_destination_that_does_not_offer_zstd_gets_lz4() {
    let rig = rig_with_digits(GBIT);
    rig.network.decide_fates(|bytes, _| {
        assert!(!has(bytes, b"\xa4zstd"));
        Fate::Delivered
    });
    let mut outbound = rig.outbound_over(Arc::new(Earlier(rig.network.clone())));
    outbound.converge(async {}).await.unwrap();
    assert_eq!(rig.destination.checksum(), rig.source.checksum());
    assert!((0.7..0.85).contains(&share_sent(&rig)), "{}", share_sent(&rig));
}
