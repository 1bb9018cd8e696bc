//! Requests that are held up on their way.

use std::net::SocketAddr;
use std::time::{Duration, Instant};

use futures_util::poll;
use stillpoint_http::{Plain, Resume};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::sync::watch;

use crate::rig::{Reply, Rig, listener};

/// Passes on what clients send a few bytes at a time, while it is open. So a server has served a
/// request before it reads that the client has given up.
async fn valve(server: SocketAddr) -> (SocketAddr, watch::Sender<bool>) {
    let ((listener, address), (valve, is_open)) = (listener().await, watch::channel(true));
    tokio::spawn(async move {
        while let Ok((near, _)) = listener.accept().await {
            let far = TcpStream::connect(server).await.unwrap();
            far.set_nodelay(true).unwrap();
            let ((mut asked, mut answers), (mut answered, mut asks)) =
                (near.into_split(), far.into_split());
            tokio::spawn(async move { tokio::io::copy(&mut answered, &mut answers).await });
            let mut is_open = is_open.clone();
            tokio::spawn(async move {
                let mut piece = [0; 32];
                while let Ok(length @ 1..) = asked.read(&mut piece).await {
                    is_open.wait_for(|open| *open).await.unwrap();
                    asks.write_all(&piece[..length]).await.unwrap();
                    tokio::time::sleep(Duration::from_millis(2)).await;
                }
            });
        }
    });
    (address, valve)
}

#[tokio::test]
async fn a_command_that_arrives_after_its_client_gave_up_does_not_act() {
    let rig = Rig::start().await;
    let (address, valve) = valve(rig.address).await;
    let client = rig.client_of(&[address]);
    let use_all_connections = async || {
        for _ in 0..4 {
            let stale = client.resume("vm", Resume::at(9)).await.unwrap_err();
            assert!(!stale.retryable, "{stale}");
        }
    };
    use_all_connections().await;
    valve.send_replace(false);
    assert!(client.suspend("vm", Plain::default()).await.unwrap_err().outcome_unknown());
    valve.send_replace(true);
    use_all_connections().await;
    assert_eq!(rig.guest.epoch(), 0);
}

#[tokio::test]
async fn any_client_can_give_a_deadline() {
    let rig = Rig::start().await;
    let reboot_by = async |deadline: &str| -> Reply {
        let head = rig.head("POST /v1/guests/vm/reboot", 0);
        rig.send(&head.replace("host:", &format!("stillpoint-deadline: {deadline}\r\nhost:"))).await
    };
    let late = reboot_by("+0").await;
    late.assert_problem(408, "unreachable", "after its deadline");
    assert_eq!(late.json["unsent"], true);
    let now = late.head.lines().find_map(|line| line.strip_prefix("stillpoint-clock: ")).unwrap();
    reboot_by(now).await.assert_problem(408, "unreachable", "after its deadline");
    for malformed in ["soon", "5", "+-1", "x:1", "+99999999999999999999"] {
        reboot_by(malformed).await.assert_problem(400, "invalid", "ID:MILLISECONDS");
    }
    assert_eq!(rig.guest.epoch(), 0);

    let clock = now.split_once(':').unwrap().0;
    for in_time in ["+60000".into(), format!("{clock}:{}", u64::MAX), "1:0".into()] {
        assert_eq!(reboot_by(&in_time).await.status, 200);
    }
}

#[tokio::test]
async fn the_time_spent_connecting_is_not_added_to_a_deadline() {
    let rig = Rig::start().await;
    // A busy machine may make a try too late to arrive at all.
    while rig.guest.deadline.lock().is_none() {
        let (stalled, address) = listener().await;
        let client = rig.client_of(&[address]);
        let mut reboot = Box::pin(client.reboot("vm", Plain::default()));
        assert!(poll!(&mut reboot).is_pending());
        let gives_up_by = Instant::now() + Duration::from_millis(1450);
        let thaw = async {
            tokio::time::sleep(Duration::from_millis(500)).await;
            rig.serve_on(stalled);
        };
        drop(tokio::join!(reboot, thaw));
        let deadline = *rig.guest.deadline.lock();
        assert!(deadline <= Some(gives_up_by), "it may act after its client has given up");
    }
}

/// The server reads the request only after it has lain in its socket for that long.
async fn call_that_waits(rig: &Rig, request: &str, wait: Duration, others: usize) -> Reply {
    let (address, freezer) = rig.serve_freezably();
    let mut crowd = Vec::new();
    for _ in 0..others {
        crowd.push(TcpStream::connect(address).await.unwrap());
    }
    let socket = TcpStream::connect(address).await.unwrap();
    socket.set_nodelay(true).unwrap();
    let mut stream = rig.secure(socket).await;
    let frozen = freezer.freeze().await;
    stream.write_all(request.as_bytes()).await.unwrap();
    stream.flush().await.unwrap();
    tokio::time::sleep(wait).await;
    drop(frozen);
    Reply::read(stream).await
}

fn command(rig: &Rig, name: &str, body: &str) -> String {
    rig.head(&format!("POST /v1/guests/vm/{name}"), body.len()) + body
}

#[tokio::test]
async fn a_pauses_time_counts_from_its_arrival_and_a_resumes_does_not() {
    let (rig, wait) = (Rig::start().await, Duration::from_millis(1300));
    let pause = command(&rig, "pause", r#"{"ttl": "1m"}"#);
    let late = call_that_waits(&rig, &pause, wait, 0).await;
    assert_eq!(late.json["code"], "overloaded", "it was given time beyond its 2 s");
    assert_eq!(rig.guest.epoch(), 0);

    let epoch = rig.call("POST /v1/guests/vm/pause", r#"{"ttl": "1m"}"#).await.json["epoch"].take();
    let resume = command(&rig, "resume", &format!(r#"{{"epoch": {epoch}}}"#));
    assert_eq!(call_that_waits(&rig, &resume, wait, 0).await.status, 200);
}

#[tokio::test]
async fn a_server_that_is_behind_with_many_connections_refuses_a_pause_at_once() {
    let rig = Rig::start().await;
    let pause = command(&rig, "pause", r#"{"ttl": "1m"}"#);
    let late = call_that_waits(&rig, &pause, Duration::from_millis(400), 600).await;
    assert_eq!(late.json["code"], "overloaded", "each of its steps would wait as long");
    assert_eq!(rig.guest.epoch(), 0);
}

#[tokio::test]
#[should_panic(expected = "it has waited behind the caller's other work")]
async fn a_pause_returns_in_time_although_its_callers_other_tasks_keep_the_threads() {
    let rig = Rig::start().await;
    let (address, _server) = rig.serve_freezably();
    let (client, began) = (rig.client_of(&[address]), Instant::now());
    tokio::spawn(async { std::thread::sleep(Duration::from_secs(2)) });
    drop(client.pause("vm", stillpoint_http::Pause::lasting(stillpoint_api::Limit(None))).await);
    assert!(began.elapsed().as_secs() < 2, "it has waited behind the caller's other work");
}

#[tokio::test]
async fn a_body_that_comes_late_is_no_sign_of_overload() {
    let (rig, body) = (Rig::start().await, r#"{"ttl": "1m"}"#);
    let head = rig.head("POST /v1/guests/vm/pause", body.len());
    let mut stream = rig.begin(&head.replace("host:", "expect: 100-continue\r\nhost:")).await;
    let mut go_on = *b"HTTP/1.1 100 Continue\r\n\r\n";
    stream.read_exact(&mut go_on).await.unwrap();
    tokio::time::sleep(Duration::from_millis(1300)).await;
    stream.write_all(body.as_bytes()).await.unwrap();
    stream.flush().await.unwrap();
    assert_eq!(Reply::read(stream).await.status, 200);
}
