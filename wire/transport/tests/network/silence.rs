//! Partitions and stalls, which close nothing.

use std::time::Duration;

use futures_util::future::join_all;
use stillpoint_protocol::{BEGIN_WITHIN, Network};
use tokio::time::{Instant, sleep, timeout};

use crate::fixture::*;

const BRIEF: Duration = Duration::from_millis(100);

#[tokio::test]
async fn calls_get_through_soon_after_a_partition_heals() {
    // One heals before the old connection is doubted, the other while new ones are being lost.
    join_all([200, 2300].map(async |millis| {
        let (controller, host, _) = pair().await;
        let proxy = Proxy::to(&host.peer).await;
        let call = async || controller.network.call(&proxy.peer, "hello".into(), BRIEF).await;
        controller.call(&proxy.peer, "hello").await.unwrap();
        proxy.link.send_replace(Link::Cut);
        let cut_at = Instant::now();
        assert!(call().await.unwrap_err().outcome_unknown());
        while cut_at.elapsed() < Duration::from_millis(millis) {
            call().await.unwrap_err();
        }
        proxy.link.send_replace(Link::Up);
        let recovery = async { while call().await.is_err() {} };
        timeout(Duration::from_secs(2), recovery).await.unwrap();
    }))
    .await;
}

#[tokio::test]
async fn a_call_outlasts_a_stall() {
    let (controller, host, _) = pair().await;
    let proxy = Proxy::to(&host.peer).await;
    controller.call(&proxy.peer, "first").await.unwrap();
    proxy.link.send_replace(Link::Stalled);
    let thaw = async {
        sleep(Duration::from_secs(2)).await;
        proxy.link.send_replace(Link::Up);
    };
    assert_eq!(tokio::join!(controller.call(&proxy.peer, "second"), thaw).0.unwrap(), "second");
    assert_eq!(host.requests(), ["first", "second"]);
}

#[tokio::test]
async fn a_late_answer_costs_the_next_call_no_handshake() {
    let (controller, host, _) = pair().await;
    let proxy = Proxy::to(&host.peer).await;
    controller.call(&proxy.peer, "first").await.unwrap();
    let dialled = proxy.callers.lock().len();
    proxy.link.send_replace(Link::Stalled);
    let thaw = async {
        sleep(Duration::from_secs(2)).await;
        proxy.link.send_replace(Link::Up);
    };
    tokio::join!(controller.call(&proxy.peer, "second"), thaw).0.unwrap();
    controller.call(&proxy.peer, "third").await.unwrap();
    assert_eq!(proxy.callers.lock().len(), dialled);
}

#[tokio::test]
async fn a_call_that_arrives_after_its_budget_is_not_served() {
    let (controller, host, _) = pair().await;
    let proxy = Proxy::to(&host.peer).await;
    controller.call(&proxy.peer, "first").await.unwrap();
    proxy.link.send_replace(Link::Stalled);
    let expired = controller.network.call(&proxy.peer, "expired".into(), BRIEF).await;
    assert!(expired.unwrap_err().outcome_unknown());
    proxy.link.send_replace(Link::Up);
    controller.call(&proxy.peer, "behind it").await.unwrap();
    assert_eq!(host.requests(), ["first", "behind it"]);
}

#[tokio::test]
async fn a_long_budget_does_not_let_a_call_begin_late() {
    let (controller, host, _) = pair().await;
    let proxy = Proxy::to(&host.peer).await;
    controller.call(&proxy.peer, "first").await.unwrap();
    proxy.link.send_replace(Link::Stalled);
    let wanted = controller.call(&proxy.peer, "wanted");
    let dropped = async {
        timeout(BEGIN_WITHIN + BRIEF, controller.call(&proxy.peer, "dropped")).await.unwrap_err();
        proxy.link.send_replace(Link::Up);
    };
    tokio::join!(biased; dropped, wanted).1.unwrap();
    assert_eq!(host.requests(), ["first", "wanted"]);
}

#[tokio::test]
async fn a_call_on_a_dead_connection_fails_before_a_long_budget() {
    let (controller, host, _) = pair().await;
    let proxy = Proxy::to(&host.peer).await;
    controller.call(&proxy.peer, "first").await.unwrap();
    proxy.link.send_replace(Link::Cut);
    tokio::time::pause();
    let problem = controller.call(&proxy.peer, "second").await.unwrap_err();
    assert!(problem.outcome_unknown() && problem.detail.contains("gone silent"), "{problem}");
}

#[tokio::test]
async fn a_call_that_was_given_up_is_never_sent() {
    let (controller, host, _) = pair().await;
    let proxy = Proxy::to(&host.peer).await;
    proxy.link.send_replace(Link::Stalled);
    let expired = controller.network.call(&proxy.peer, "expired".into(), BRIEF).await;
    assert!(expired.unwrap_err().unsent);
    timeout(BRIEF, controller.call(&proxy.peer, "dropped")).await.unwrap_err();
    proxy.link.send_replace(Link::Up);
    controller.call(&proxy.peer, "wanted").await.unwrap();
    assert_eq!(host.requests(), ["wanted"]);
}

#[tokio::test]
async fn the_queue_for_a_silent_peer_is_bounded() {
    let (controller, host, _) = pair().await;
    let proxy = Proxy::to(&host.peer).await;
    proxy.link.send_replace(Link::Cut);
    let calls = (0..8193).map(|_| Box::pin(controller.call(&proxy.peer, "hello")));
    let problem = futures_util::future::select_all(calls).await.0.unwrap_err();
    assert!(problem.unsent && problem.detail.contains("8192 calls are waiting"), "{problem}");
}
