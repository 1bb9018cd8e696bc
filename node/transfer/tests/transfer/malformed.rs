//! Streams that break the protocol, by design and by fuzzing. `PROPTEST_CASES` sets how many.

use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use parking_lot::Mutex;
use proptest::prelude::*;
use proptest::sample::Index;
use serde_json::{Value, json};
use stillpoint_machine::encoding::encode;
use stillpoint_protocol::{Network, Peer, Stream};
use stillpoint_transfer::testing::Fate;
use stillpoint_transfer::{TransferError, read_greeting};
use tokio::io::{AsyncReadExt, AsyncWriteExt, duplex};
use tokio::time::Instant;

use crate::rig::{RATE, Rig, Setup, ms, on_a_simulated_clock};

const PAGES: u32 = 4;
/// Where a greeting has the 32 digits of its attempt.
const ATTEMPT: std::ops::Range<usize> = 19..51;

fn frame(body: &[u8]) -> Vec<u8> {
    [&(body.len() as u16).to_le_bytes(), body].concat()
}

fn cargo(cargo: Value, blocks: &[u16]) -> Vec<u8> {
    frame(&encode(&json!({"Cargo": {"cargo": cargo, "urgency": "Bulk", "blocks": blocks}})))
}

/// So many bytes of state, which are said to come as `packed` with Zstandard.
fn zstd_cargo(bytes: u32, packed: &[u8]) -> Vec<u8> {
    let cargo = json!({"Ahead": {"bytes": bytes}});
    let fields = json!({"cargo": cargo, "urgency": "Bulk", "blocks": [], "zstd": packed.len()});
    [&frame(&encode(&json!({"Cargo": fields}))), packed].concat()
}

/// Announces pages that are not zero, and their bytes.
fn pages(numbers: &[u8]) -> Vec<u8> {
    let cargo = cargo(json!({"Pages": {"filled": numbers, "zeroed": []}}), &[]);
    [cargo, vec![0xab; 4096 * numbers.len()]].concat()
}

/// The source's writes in a whole copy, addressed to `rig`. The first is the greeting.
async fn sound_stream(rig: &Rig) -> Vec<Vec<u8>> {
    let (recorded, writes) =
        (Setup::new(PAGES, Some(RATE)).rig(), Arc::new(Mutex::new(Vec::new())));
    // So that the cargo is packed.
    recorded.source.write(3, |page| page[100..].fill(0));
    let tap = writes.clone();
    recorded.network.decide_fates(move |bytes, _| {
        tap.lock().push(bytes.to_vec());
        Fate::Delivered
    });
    recorded.migrate().await.unwrap();
    let mut writes = writes.lock().clone();
    writes[0][ATTEMPT].copy_from_slice(rig.plan.attempt.ticket.attempt.to_string().as_bytes());
    writes
}

/// What the destination answers to `bytes`.
async fn answer(rig: &Rig, bytes: &[u8]) -> String {
    let (mut ours, mut theirs) = duplex(1 << 20);
    ours.write_all(bytes).await.unwrap();
    match read_greeting(&mut theirs).await {
        Ok(greeting) => rig.inbound.serve(greeting, Box::new(theirs)).await,
        Err(_) => drop(theirs),
    }
    let mut answer = Vec::new();
    ours.read_to_end(&mut answer).await.unwrap();
    String::from_utf8_lossy(&answer).into()
}

#[tokio::test(start_paused = true)]
async fn a_malformed_stream_is_told_why_and_changes_nothing() {
    let rig = Setup::new(PAGES, None).rig();
    let greeting = sound_stream(&rig).await.remove(0);
    let greeting_with = |at: usize, byte: u8| {
        let mut greeting = greeting.clone();
        greeting[at] = byte;
        greeting
    };
    let then = |bytes: &[u8]| [&greeting, bytes].concat();
    let zeros = |bytes| zstd::bulk::compress(&vec![0; bytes], 1).unwrap();
    let cases = [
        (b"GET / HTTP/1.1\r\n".to_vec(), "does not start with a greeting"),
        (greeting_with(4, 99), "speaks version 99"),
        (greeting_with(ATTEMPT.start, b'f'), "in attempt f"),
        (then(&[0xff, 0xff]), "is longer than"),
        (then(&frame(&[77])), "cannot be read"),
        (then(&frame(&[encode(&"Ping"), vec![0]].concat())), "has 1 bytes to spare"),
        (then(&pages(&[0, 4])), "page 4 is outside a guest of 4 pages"),
        (
            then(&cargo(json!({"Pages": {"filled": [], "zeroed": vec![0; 257]}}), &[])),
            "a batch has 257 pages",
        ),
        (
            then(&cargo(json!({"Ahead": {"bytes": 0xfff_ffff}}), &[])),
            "bytes of saved state, and the most is",
        ),
        (then(&cargo(json!({"Ahead": {"bytes": 5}}), &[1, 1])), "more blocks than fit"),
        (
            then(&[cargo(json!({"Ahead": {"bytes": 5}}), &[2]), vec![0x10, 7]].concat()),
            "does not unpack",
        ),
        (then(&zstd_cargo(1 << 16, &zeros(1 << 24))), "does not unpack to 65536"),
        (then(&zstd_cargo(1 << 16, &zeros(1 << 15))), "does not unpack to 65536"),
        (then(&zstd_cargo(1 << 16, &[7; 1 << 16])), "is not packed to 65536"),
        (then(&zstd_cargo(1 << 24, &zeros(1 << 24))), "of 16777216 bytes is not packed"),
        (then(&cargo(json!({"Disk": {"bytes": 5}}), &[])), "`Disk` is unknown"),
    ];
    for (bytes, cause) in cases {
        let answer = answer(&rig, &bytes).await;
        assert!(answer.contains(cause), "{answer:?} does not say {cause:?}");
    }
    answer(&rig, &then(&pages(&[0, 1])[..5000])).await;
    assert_eq!(rig.destination.pages_stored(), 0);
    answer(&rig, &greeting).await;
    rig.migrate().await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn a_frame_of_a_later_release_is_refused_by_name_and_the_stream_goes_on() {
    let rig = Setup::new(PAGES, None).rig();
    let mut stream = sound_stream(&rig).await;
    let ahead = json!({"Ahead": {"digest": [1, 2], "bytes": 0}});
    stream.insert(1, cargo(ahead, &[]));
    stream.insert(1, frame(&encode(&json!({"Padding": {"bytes": 9}}))));
    let answer = answer(&rig, &stream.concat()).await;
    assert!(answer.contains("Unknown") && answer.contains("Padding"), "{answer:?}");
    assert_eq!(rig.inbound.saved().await.unwrap().checksum, rig.destination.checksum());
}

#[tokio::test(start_paused = true)]
async fn a_reply_of_a_later_release_is_skipped() {
    let rig = Setup::new(PAGES, None).rig();
    let replies = [json!({"Window": 7}), json!({"Refused": "the last word"})];
    let parrot = Parrot(replies.iter().flat_map(|reply| frame(&encode(reply))).collect());
    let cause = rig.outbound_over(Arc::new(parrot)).converge(async {}).await.unwrap_err();
    assert!(cause.to_string().contains("the last word"), "{cause}");
}

#[tokio::test(start_paused = true)]
async fn no_page_lands_after_the_saved_state() {
    let rig = Setup::new(PAGES, None).rig();
    let stream = sound_stream(&rig).await;
    let on_the_same_stream = answer(&rig, &[stream.concat(), pages(&[0])].concat()).await;
    let on_a_new_stream = answer(&rig, &[stream[0].clone(), pages(&[0])].concat()).await;
    assert!(on_the_same_stream.contains("after the saved state"), "{on_the_same_stream:?}");
    assert!(on_a_new_stream.contains("after the saved state"), "{on_a_new_stream:?}");
    assert_eq!(rig.inbound.saved().await.unwrap().checksum, rig.destination.checksum());
}

/// A destination that answers every stream with the same bytes.
struct Parrot(Vec<u8>);

#[async_trait]
impl Network for Parrot {
    async fn call(&self, _: &Peer, _: Bytes, _: Duration) -> stillpoint_api::Result<Bytes> {
        unreachable!("a copy makes no calls")
    }

    async fn open_stream(&self, _: &Peer) -> std::io::Result<Box<dyn Stream>> {
        let answer = std::io::Cursor::new(self.0.clone());
        Ok(Box::new(tokio::io::join(answer, tokio::io::sink())))
    }

    fn stream_bytes(&self) -> u64 {
        0
    }
}

const REPLIES: [&str; 6] = ["Refused", "Welcome", "Alive", "Landed", "Runs", "LandedInTurn"];

proptest! {
    /// Edits go near the starts of writes, which is where the frames are.
    #[test]
    fn the_destination_survives_any_edit_of_a_sound_stream(
        edits in prop::collection::vec((any::<Index>(), 0usize..120, 0u8..5, any::<u8>()), 1..5),
    ) {
        on_a_simulated_clock(async {
            let rig = Setup::new(PAGES, None).rig();
            let mut writes = sound_stream(&rig).await;
            for (write, at, edit, byte) in edits {
                let bytes = write.get_mut(&mut writes);
                let at = at % (bytes.len() + 1);
                match edit {
                    0 => bytes.insert(at, byte),
                    1 => bytes.truncate(at),
                    2 => bytes.extend_from_within(..),
                    _ if at == bytes.len() => {}
                    3 => bytes[at] = byte,
                    _ => bytes[at] ^= 1 << (byte % 8),
                }
            }
            let began = Instant::now();
            answer(&rig, &writes.concat()).await;
            assert!(began.elapsed() <= ms(3000));
            if rig.inbound.final_pause().await.is_err() {
                assert!(rig.inbound.saved().await.is_err());
            }
            assert!(began.elapsed() <= ms(10_000));
        });
    }

    #[test]
    fn the_source_survives_any_replies(
        replies in prop::collection::vec(
            prop_oneof![
                4 => prop::sample::select(&REPLIES[..]).prop_map(|kind| frame(&encode(&kind))),
                1 => prop::collection::vec(any::<u8>(), 0..8).prop_map(|body| frame(&body)),
                1 => prop::collection::vec(any::<u8>(), 0..8),
            ],
            0..6,
        ),
    ) {
        on_a_simulated_clock(async {
            let rig = Setup { deadline: ms(5000), ..Setup::new(PAGES, None) }.rig();
            let mut outbound = rig.outbound_over(Arc::new(Parrot(replies.concat())));
            let cause = outbound.converge(async {}).await.unwrap_err();
            assert!(!matches!(cause, TransferError::Machine(_) | TransferError::Stopped), "{cause}");
        });
    }
}
