//! The contract of `Network`, between healthy nodes and stopped ones.

use std::time::Duration;

use bytes::Bytes;
use futures_util::future::join_all;
use stillpoint_api::{Code, Problem};
use stillpoint_protocol::{Identity, Network};
use stillpoint_transport::MAX_MESSAGE_BYTES;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::time::{sleep, timeout};

use crate::fixture::*;

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn calls_share_one_connection_and_overtake_each_other() {
    let (controller, host, _) = pair().await;
    let proxy = Proxy::to(&host.peer).await;
    let quick = join_all((0..5000).map(async |number| {
        let request = format!("call {number}");
        assert_eq!(controller.call(&proxy.peer, &request).await.unwrap(), request);
    }));
    tokio::select! {
        biased;
        _ = controller.call(&proxy.peer, "sleep 60000") => panic!("the slow call ended first"),
        _ = quick => {}
    }
    let callers = proxy.callers.lock();
    assert_eq!(callers.len(), 1);
    assert_eq!(callers[0].ip(), controller.network.local_addr().ip());
    let served = host.echo.served.lock();
    assert_eq!(served.len(), 5001);
    let is_right = |budget| budget > LONG / 2 && budget <= LONG;
    assert!(served.iter().all(|call| call.0 == Identity::Controller && is_right(call.2)));
}

#[tokio::test]
async fn a_slow_call_is_not_mistaken_for_silence() {
    let (controller, host, _) = pair().await;
    let proxy = Proxy::to(&host.peer).await;
    controller.call(&proxy.peer, "sleep 2500").await.unwrap();
    controller.call(&proxy.peer, "again").await.unwrap();
    assert_eq!(proxy.callers.lock().len(), 1);
}

#[tokio::test]
async fn only_a_call_that_never_left_is_unsent() {
    let (controller, host, authority) = pair().await;
    let stop_in_service = async {
        while host.requests().is_empty() {
            sleep(Duration::from_millis(1)).await;
        }
        host.network.close();
    };
    let (cut_off, ()) = tokio::join!(controller.call(&host.peer, "sleep 60000"), stop_in_service);
    let cut_off = cut_off.unwrap_err();
    assert!(cut_off.outcome_unknown() && cut_off.detail.contains("closed"), "{cut_off}");

    let refused = controller.call(&host.peer, "nobody home").await.unwrap_err();
    assert!(refused.unsent && refused.detail.contains("refused"), "{refused}");
    assert!(refused.detail.contains("host Rack_1 at 127.0.0.1"), "{refused}");

    let back = Node::start(&authority, host.peer.identity.clone(), &host.peer.address).await;
    controller.call(&back.peer, "hello").await.unwrap();
    let late =
        controller.network.call(&back.peer, "sleep 60000".into(), Duration::from_millis(200));
    assert!(late.await.unwrap_err().outcome_unknown());
    assert_eq!(back.requests(), ["hello", "sleep 60000"]);
}

#[tokio::test]
async fn the_limit_on_a_message_is_exact() {
    let (controller, host, _) = pair().await;
    let call = |length| controller.network.call(&host.peer, Bytes::from(vec![7; length]), LONG);
    assert!(call(MAX_MESSAGE_BYTES).await.unwrap() == vec![7; MAX_MESSAGE_BYTES]);
    assert_eq!(call(MAX_MESSAGE_BYTES + 1).await.unwrap_err().code, Code::Invalid);
    assert_eq!(call(0).await.unwrap(), "");
    let reply = controller.call(&host.peer, &format!("grow {}", MAX_MESSAGE_BYTES + 1)).await;
    assert!(problem_in(&reply.unwrap()).outcome_unknown());
}

fn problem_in(reply: &[u8]) -> Problem {
    serde_json::from_slice::<Result<(), Problem>>(reply).unwrap().unwrap_err()
}

#[tokio::test]
async fn a_flood_of_calls_is_refused_by_the_server() {
    let (controller, host, _) = pair().await;
    let mut flood = futures_util::stream::FuturesUnordered::new();
    let refusal = loop {
        assert!(flood.len() < 20_000, "nothing was refused");
        flood.extend((0..1000).map(|_| controller.call(&host.peer, "sleep 60000")));
        let sent = flood.len();
        let all_are_served = async {
            while host.echo.served.lock().len() < sent {
                sleep(Duration::from_millis(1)).await;
            }
        };
        tokio::select! {
                    biased;
                    Some(reply) = futures_util::StreamExt::next(&mut flood) => break reply.unwrap(),
                    () = all_are_served => {}
        }
    };
    assert_eq!(problem_in(&refusal).code, Code::Overloaded);
    assert!(host.requests().len() <= 16_384);
}

#[tokio::test]
async fn an_idle_connection_is_closed() {
    let (controller, host, _) = pair().await;
    let proxy = Proxy::to(&host.peer).await;
    controller.call(&proxy.peer, "first").await.unwrap();
    tokio::time::pause();
    sleep(Duration::from_secs(31)).await;
    tokio::time::resume();
    timeout(LONG, proxy.link.closed()).await.unwrap();
    controller.call(&proxy.peer, "second").await.unwrap();
    assert_eq!(proxy.callers.lock().len(), 2);
}

#[tokio::test]
async fn a_stream_carries_bytes_both_ways_and_is_counted() {
    const BYTES: usize = 20 << 20;
    let (controller, host, _) = pair().await;
    controller.call(&host.peer, "calls are not counted").await.unwrap();
    assert_eq!(controller.network.stream_bytes(), 0);

    let stream = controller.network.open_stream(&host.peer).await.unwrap();
    assert!(controller.network.packet_bytes(&host.peer) > 1500, "loopback has large packets");
    let (mut reader, mut writer) = tokio::io::split(stream);
    let sent: Vec<u8> = (0..BYTES).map(|index| (index % 251) as u8).collect();
    let mut echoed = Vec::new();
    let send = async {
        writer.write_all(&sent).await?;
        writer.shutdown().await
    };
    tokio::try_join!(send, reader.read_to_end(&mut echoed)).unwrap();
    assert!(echoed == sent);

    let while_open = controller.network.stream_bytes();
    drop((reader, writer));
    for count in [while_open, controller.network.stream_bytes(), host.network.stream_bytes()] {
        assert!((BYTES..BYTES * 11 / 10).contains(&(count as usize)), "{count}");
    }
}

#[tokio::test]
async fn hanging_up_closes_a_connection_only_while_it_is_idle() {
    let (controller, host, _) = pair().await;
    let proxy = Proxy::to(&controller.peer).await;
    let hang_up = async {
        while controller.requests().is_empty() {
            tokio::task::yield_now().await;
        }
        host.network.hang_up(&proxy.peer);
    };
    tokio::join!(host.call(&proxy.peer, "sleep 200"), hang_up).0.unwrap();

    let began = std::time::Instant::now();
    while proxy.callers.lock().len() == 1 {
        assert!(began.elapsed() < LONG / 2, "the connection was kept");
        tokio::time::sleep(Duration::from_millis(20)).await;
        host.network.hang_up(&proxy.peer);
        tokio::task::yield_now().await;
        host.call(&proxy.peer, "again").await.unwrap();
    }
}

#[tokio::test]
async fn a_controller_calls_back_only_the_machine_at_that_address_while_it_is_connected() {
    let (controller, host, _) = pair().await;
    let call_back = async |to| controller.network.call_back(to, "back".into(), LONG).await;
    assert!(call_back(&host.peer).await.unwrap_err().unsent);
    // The invitation follows the first call.
    for _ in 0..2 {
        host.call(&controller.peer, "beat").await.unwrap();
    }
    assert_eq!(call_back(&host.peer).await.unwrap(), "back");
    assert_eq!(host.echo.served.lock()[0].0, controller.peer.identity);
    assert!(!controller.network.is_connected(&host.peer));
    let namesake =
        stillpoint_protocol::Peer { address: controller.peer.address.clone(), ..host.peer.clone() };
    assert!(call_back(&namesake).await.unwrap_err().unsent);

    host.network.close();
    while !call_back(&host.peer).await.is_err_and(|problem| problem.unsent) {}
}
