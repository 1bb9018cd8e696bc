//! Large, slow and many: each is refused clearly, and pauses go on.

use std::sync::Arc;
use std::time::{Duration, Instant};

use futures_util::future::join_all;
use stillpoint_api::{Code, Problem};
use stillpoint_http::access::{Claims, Scope};
use stillpoint_http::{Client, Plain, Resume};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::task::JoinSet;

use crate::rig::{Reply, Rig, forever, until};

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
async fn an_oversized_head_is_told_the_limit() {
    let rig = Rig::start().await;
    let padded = |bytes| {
        let padding = format!("cookie: {}\r\nhost:", "x".repeat(bytes));
        rig.head("POST /v1/guests/vm/suspend", 0).replace("host:", &padding)
    };
    for bytes in [16 << 10, 60 << 10] {
        rig.send(&padded(bytes)).await.assert_problem(431, "invalid", "16KiB");
    }
    let long_path = format!("GET /v1/guests?after={}", "x".repeat(16 << 10));
    rig.call(&long_path, "").await.assert_problem(431, "invalid", "16KiB");
    let over_http_2 = rig.client_with("x".repeat(20 << 10), &[rig.address]).own_token().await;
    assert!(over_http_2.unwrap_err().detail.contains("16KiB"));
    assert_eq!(rig.guest.epoch(), 0);
    assert_eq!(rig.send(&padded(15 << 10)).await.status, 200);
}

#[tokio::test]
async fn a_client_that_sends_all_of_a_refused_body_first_still_reads_why() {
    let rig = Rig::start().await;
    let head = rig.head("POST /v1/guests", 16 << 20).replace("close", "keep-alive");
    let reply = rig.send(&(head + &" ".repeat(16 << 20))).await;
    reply.assert_problem(413, "invalid", "192KiB");
    assert!(reply.head.contains("connection: close"), "{}", reply.head);
}

#[tokio::test]
async fn a_connection_gets_only_so_many_wrong_tokens() {
    let rig = Rig::start().await;
    let tries = "GET /v1/hosts HTTP/1.1\r\nauthorization: Bearer guess\r\n\r\n".repeat(256);
    let mut stream = rig.connect().await;
    stream
        .write_all((tries + &rig.head("POST /v1/guests/vm/suspend", 0)).as_bytes())
        .await
        .unwrap();
    stream.flush().await.unwrap();
    _ = stream.read_to_end(&mut Vec::new()).await;
    assert_eq!(rig.guest.epoch(), 0);
}

/// There are more of them than one guest has room for commands, so they must be taking none.
#[tokio::test(flavor = "multi_thread")]
async fn slow_bodies_are_refused_in_time_and_hold_up_nobody() {
    let rig = Rig::start().await;
    let unfinished = rig.head("POST /v1/guests/vm/pause", 100) + "{";
    let mut replies = JoinSet::new();
    for _ in 0..1100 {
        let (stream, sent) = (rig.begin(&unfinished).await, Instant::now());
        replies.spawn(async move { (Reply::read(stream).await, sent) });
    }
    pause_and_resume(&rig).await;
    let answered = std::iter::from_fn(|| replies.try_join_next()).collect::<Vec<_>>();
    assert!(replies.len() > 1024, "{} were refused before the pause", answered.len());
    for (reply, sent) in answered.into_iter().map(Result::unwrap).chain(replies.join_all().await) {
        reply.assert_problem(408, "unreachable", "5s");
        assert!(reply.came - sent < Duration::from_secs(7), "{:?}", reply.came - sent);
    }
}

#[tokio::test]
async fn only_a_few_large_bodies_arrive_at_once() {
    let rig = Rig::start().await;
    let unfinished = rig.head("POST /v1/drains", 4 << 20) + "{";
    let replies = join_all((0..20).map(|_| rig.send(&unfinished))).await;
    assert_eq!(replies.iter().filter(|reply| reply.json["code"] == "overloaded").count(), 4);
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

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_crowd_that_connects_at_once_is_all_served() {
    let rig = Rig::start().await;
    let listener = stillpoint_transport::listen(([127, 0, 0, 1], 0).into()).unwrap();
    let address = listener.local_addr().unwrap();
    let (rig, mut calls) = (Arc::new(rig), JoinSet::new());
    for _ in 0..3000 {
        let rig = rig.clone();
        calls.spawn(async move {
            let mut stream = rig.secure(TcpStream::connect(address).await.unwrap()).await;
            stream.write_all(rig.head("GET /v1/tokens/self", 0).as_bytes()).await.unwrap();
            assert_eq!(Reply::read(stream).await.status, 200);
        });
    }
    tokio::time::sleep(Duration::from_secs(1)).await;
    rig.serve_on(listener);
    calls.join_all().await;
}

/// Makes one call more than `room`, all of which get stuck but the one that is refused.
async fn overfill<F>(rig: &Rig, room: usize, call: impl Fn(Client) -> F)
where
    F: Future<Output = Option<Problem>> + Send + 'static,
{
    let client = rig.client();
    let mut calls: JoinSet<_> = (0..=room).map(|_| call(client.clone())).collect();
    let problem = calls.join_next().await.unwrap().unwrap().expect("the first answer refuses");
    assert!(problem.code == Code::Overloaded && problem.retryable, "{problem}");
    pause_and_resume(rig).await;
    rig.client().meter::<()>("vm").await.expect("one token's calls shut out another's");
    rig.guest.gate.send_replace(true);
    let refusals = calls.join_all().await.into_iter().flatten();
    assert_eq!(refusals.filter(|problem| problem.code == Code::Overloaded).count(), 0);
    until(|| rig.guest.gate.receiver_count() == 0).await;
    assert_eq!(call(client).await, None);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_full_lane_refuses_at_once_and_leaves_room_for_pauses() {
    let read = async |client: Client| client.meter::<()>("slow").await.err();
    overfill(&Rig::start().await, 8192, read).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn commands_that_pile_up_on_one_guest_leave_room_for_the_others() {
    let reboot = async |client: Client| client.reboot("slow", Plain::default()).await.err();
    overfill(&Rig::start().await, 1024, reboot).await;
}

/// On one thread, which the retries must share with the commands that they wait for.
#[tokio::test]
async fn a_client_sends_no_pause_to_a_guest_that_is_backed_up() {
    let rig = Rig::start().await;
    let client = rig.client();
    let stale = || Resume { epoch: Some(1), ..Resume::default() };
    let resume = move |client: Client| async move { client.resume("slow", stale()).await };
    let waiting: JoinSet<_> = (0..16).map(|_| resume(client.clone())).collect();
    until(|| rig.guest.gate.receiver_count() >= 16).await;
    tokio::time::sleep(Duration::from_millis(500)).await;
    let problem = client.pause("slow", forever()).await.unwrap_err();
    assert!(problem.code == Code::Overloaded && !problem.outcome_unknown(), "{problem}");
    rig.guest.gate.send_replace(true);
    let give_up = Instant::now() + Duration::from_secs(10);
    while client.pause("slow", forever()).await.is_err() {
        assert!(Instant::now() < give_up, "the backlog never clears");
    }
    waiting.join_all().await;
    assert_eq!(rig.guest.holds(), 1);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_console_token_gets_no_more_room_by_spelling_its_path_in_other_ways() {
    let rig = Rig::start().await;
    let only = Some("/v1/guests/slow/console".into());
    let token = rig.signer.sign(&Claims { only, ..Claims::new("alice", Scope::Console, None) });
    let read = |token: &str, guest: &str| {
        format!(
            "POST /v1/guests/{guest}/console HTTP/1.1\r\nhost: test\r\nconnection: close\r\n\
             authorization: Bearer {token}\r\ncontent-length: 2\r\n\r\n{{}}"
        )
    };
    let mut waiting = Vec::new();
    for _ in 0..32 {
        waiting.push(rig.begin(&read(&token, "slow")).await);
    }
    until(|| rig.guest.gate.receiver_count() == 32).await;
    let has_got_in = || until(|| rig.guest.gate.receiver_count() > 32);
    let respelt = read(&token, "%73low");
    tokio::select! {
        reply = rig.send(&respelt) => reply.assert_problem(429, "overloaded", "32"),
        () = has_got_in() => panic!("each spelling has room of its own"),
    }
    let anothers = read(&rig.token("admin", Scope::Admin), "slow");
    tokio::select! {
        reply = rig.send(&anothers) => panic!("it shuts out another token: {}", reply.json),
        () = has_got_in() => {}
    }
}

#[tokio::test]
async fn the_connections_of_one_token_leave_room_for_those_of_others() {
    const ROOM: usize = 100;
    let rig = Rig::start().await;
    let address = rig.serve_with_room_for(ROOM).await;
    let request = rig.head("GET /v1/tokens/self", 0).replace("close", "keep-alive");
    let connect = async |request: &str| {
        let mut stream = rig.secure(TcpStream::connect(address).await.unwrap()).await;
        stream.write_all(request.as_bytes()).await.unwrap();
        stream.flush().await.unwrap();
        let mut status = *b"HTTP/1.1 200";
        stream.read_exact(&mut status).await.unwrap();
        (status.ends_with(b"200"), stream)
    };
    let mut served = Vec::new();
    for _ in 0..2 * ROOM {
        served.push(connect(&request).await);
    }
    let kept = served.iter().filter(|(is_served, _)| *is_served).count();
    assert!((ROOM / 2..ROOM).contains(&kept), "one token has {kept} connections");
    rig.client_of(&[address]).meter::<()>("vm").await.expect("another token is served");

    drop(served);
    while !connect(&request).await.0 {
        tokio::time::sleep(Duration::from_millis(5)).await;
    }
}
