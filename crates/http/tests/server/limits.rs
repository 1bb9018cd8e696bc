//! Large, slow and many: each is refused clearly, and pauses go on.

use std::sync::atomic::Ordering;
use std::time::{Duration, Instant};

use futures_util::future::join_all;
use stillpoint_api::Code;
use stillpoint_http::Resume;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;

use crate::rig::{Rig, forever, until};

async fn pause_and_resume(rig: &Rig) {
    let client = rig.client();
    let paused = client.pause("vm", forever()).await.unwrap();
    client.resume("vm", Resume::of(&paused)).await.unwrap();
}

#[tokio::test]
async fn an_oversized_body_is_refused_before_it_is_sent() {
    let rig = Rig::start().await;
    let declared = rig.send(&rig.head("POST /v1/guests/vm/pause", 1 << 40)).await;
    declared.assert_problem(413, "invalid", "16KiB");
    let head = rig.head("POST /v1/guests/vm/pause", 0);
    let head = head.replace("content-length: 0", "transfer-encoding: chunked");
    let endless = rig.send(&format!("{head}4001\r\n{}", " ".repeat(0x4001))).await;
    endless.assert_problem(413, "invalid", "16KiB");
    rig.send(&rig.head("POST /v1/drains", 5 << 20)).await.assert_problem(413, "invalid", "4MiB");
}

#[tokio::test]
async fn slow_bodies_are_refused_and_hold_up_nobody() {
    let rig = Rig::start().await;
    let unfinished = rig.head("POST /v1/guests/vm/pause", 100) + "{";
    let meanwhile = async {
        tokio::time::sleep(Duration::from_secs(2)).await;
        pause_and_resume(&rig).await;
    };
    let (replies, ()) = tokio::join!(join_all((0..100).map(|_| rig.send(&unfinished))), meanwhile);
    replies.iter().for_each(|reply| reply.assert_problem(408, "invalid", "5s"));
}

#[tokio::test]
async fn connections_without_a_token_make_way_and_then_are_closed() {
    let rig = Rig::start().await;
    let regular = rig.client();
    regular.meter::<()>("vm").await.unwrap();
    let began = Instant::now();
    let mut trickler = rig.connect().await;
    trickler.write_all(b"GET /v1/hosts HTTP/1.1\r\nhost").await.unwrap();
    let mut silent = Vec::new();
    for _ in 0..1100 {
        silent.push(TcpStream::connect(rig.address).await.unwrap());
    }
    _ = trickler.read_to_end(&mut Vec::new()).await;
    assert!(began.elapsed() < Duration::from_secs(9), "the oldest is closed early");
    pause_and_resume(&rig).await;
    regular.meter::<()>("vm").await.unwrap();
    assert_eq!(silent.last_mut().unwrap().read(&mut [0]).await.unwrap(), 0);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_full_lane_refuses_at_once_and_leaves_room_for_pauses() {
    let rig = Rig::start().await;
    let client = rig.client();
    let read = |guest| {
        let client = client.clone();
        tokio::spawn(async move { client.meter::<()>(guest).await })
    };
    let stuck: Vec<_> = (0..8192).map(|_| read("slow")).collect();
    until(|| rig.guest.arrived.load(Ordering::SeqCst) == stuck.len()).await;
    let problem = read("vm").await.unwrap().unwrap_err();
    assert!(problem.code == Code::Overloaded && problem.retryable, "{problem}");
    pause_and_resume(&rig).await;
    rig.guest.gate.send_replace(true);
    assert!(join_all(stuck).await.into_iter().all(|read| read.unwrap().is_ok()));
    read("vm").await.unwrap().unwrap();
}
