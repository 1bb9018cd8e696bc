//! Paths and hosts that are slow for a while, and those that are so for good.

use std::time::Duration;

use stillpoint_transfer::testing::Fate;
use stillpoint_transfer::{Loss, TransferError};
use tokio::time::{Instant, sleep};

use crate::rig::{RATE, Setup, ms};

#[tokio::test(start_paused = true)]
async fn a_path_that_greets_and_carries_no_page_is_given_up_in_seconds() {
    let (rig, began) = (Setup::new(1024, Some(RATE)).rig(), Instant::now());
    rig.network.decide_fates(|bytes, _| match bytes.len() {
        ..=1400 => Fate::Delivered,
        _ => Fate::Silenced,
    });
    let cause = rig.outbound().converge(async {}).await.unwrap_err();
    assert!(matches!(&cause, TransferError::LinkLost(Loss::Other(it)) if it.contains("MTU")));
    assert!(began.elapsed() < ms(6000), "{cause} after {:?}", began.elapsed());
}

#[tokio::test(start_paused = true)]
async fn a_path_that_keeps_breaking_is_used_for_as_long_as_pages_land() {
    let (rig, mut reset_at) = (Setup::new(4096, Some(RATE / 10)).rig(), Instant::now());
    rig.network.decide_fates(move |_, _| match reset_at.elapsed() > ms(500) {
        true => (reset_at = Instant::now(), Fate::Reset).1,
        false => Fate::Delivered,
    });
    assert!(rig.migrate().await.unwrap().took > ms(10_000));
}

#[tokio::test(start_paused = true)]
async fn round_trips_that_are_slow_at_first_rule_nothing_out() {
    for pages in [16, 2048] {
        let rig = Setup { writes_s: 100, ..Setup::new(pages, Some(RATE)) }.rig();
        let (began, mut turn) = (Instant::now(), 0);
        rig.network.delay_replies(move || {
            turn += 1;
            if began.elapsed() < ms(4000) { ms(120 + turn % 5 * 50) } else { Duration::ZERO }
        });
        rig.migrate().await.unwrap();
    }
}

#[tokio::test(start_paused = true)]
async fn a_path_that_stays_too_long_is_refused_soon_and_its_guest_is_not_slowed() {
    for (pages, swing, within) in [(16, 0, 2500), (8192, 0, 3000), (8192, 50, 13_000)] {
        let rig = Setup { writes_s: 5000, ..Setup::new(pages, Some(RATE)) }.rig();
        let (began, mut turn) = (Instant::now(), 0);
        rig.network.delay_replies(move || {
            turn += 1;
            ms(120 + turn % 5 * swing)
        });
        let cause = rig.migrate().await.unwrap_err();
        assert!(matches!(cause, TransferError::TooFar { .. }), "{cause}");
        assert!(began.elapsed() < ms(within), "{pages} pages: {:?}", began.elapsed());
        assert_eq!(rig.source.dirty_limit(), None);
    }
}

#[tokio::test(start_paused = true)]
async fn a_copy_sends_on_through_its_destinations_stalls_and_names_that_end() {
    let rig = Setup::new(4096, Some(RATE / 5)).rig();
    let stall_now_and_then = async {
        loop {
            sleep(ms(400)).await;
            rig.destination.delay_stores(ms(300));
            sleep(ms(60)).await;
            rig.destination.delay_stores(ms(0));
        }
    };
    let moved =
        tokio::select! { it = rig.migrate() => it.unwrap(), never = stall_now_and_then => never };
    let progress = rig.progress.lock().clone();
    assert!(progress.destination_lag_ms > 1000 && progress.source_lag_ms == 0, "{progress:?}");
    // The link needs 7.1 s.
    assert!(moved.took < ms(7800), "{moved:?}");
}

#[tokio::test(start_paused = true)]
async fn healthy_hosts_show_no_lag() {
    for rate in [Some(RATE / 50), Some(RATE), None] {
        let rig = Setup { writes_s: 10, ..Setup::new(1024, rate) }.rig();
        rig.migrate().await.unwrap();
        let progress = rig.progress.lock().clone();
        assert_eq!((progress.source_lag_ms, progress.destination_lag_ms), (0, 0), "{rate:?}");
    }
}
