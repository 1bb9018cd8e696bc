//! What drains and rollouts cost as they grow.

use std::sync::atomic::Ordering::Relaxed;

use super::rig::*;

/// Each lapse of the view ends the worth of every host's word.
#[tokio::test(start_paused = true)]
async fn polling_a_drain_through_a_lagging_view_does_not_flood_its_hosts() {
    let rig = Rig::start(1, Limits::default(), &roomy(200, 1)).await;
    let id = rig.drain(0..200, NewDrain::default()).await;
    assert!(rig.outcome(&id).await.hosts.iter().all(|host| host.safe_to_reboot));
    *rig.lags[0].lock() = SECOND * 2;
    let (start, before) = (Instant::now(), rig.calls.load(Relaxed));
    let goes_on = || start.elapsed() < SECOND * 20;
    let poll = async |number| {
        sleep(SECOND / 20 * number).await;
        while goes_on() {
            let _ = rig.api().drain(&id).await;
            sleep(SECOND / 20).await;
        }
    };
    let write = async {
        let ledger = stillpoint_ledger::LedgerSource::open(&*rig.ledger).await.unwrap();
        while goes_on() {
            let writes = vec![("name-guard/0".to_owned(), Some(Default::default()))];
            ledger
                .commit(stillpoint_ledger::Transaction { conditions: vec![], writes })
                .await
                .unwrap();
            sleep(SECOND / 10).await;
        }
    };
    tokio::join!(futures_util::future::join_all((0..40).map(poll)), write);
    let calls_a_second = (rig.calls.load(Relaxed) - before) as u64 / start.elapsed().as_secs();
    // 400 of them are heartbeats.
    assert!(calls_a_second < 1100, "{calls_a_second} calls a second");

    *rig.lags[0].lock() = std::time::Duration::ZERO;
    sleep(SECOND * 5).await;
    assert!(rig.outcome(&id).await.hosts.iter().all(|host| host.safe_to_reboot));
}
