//! One copy on a sound link.

use std::time::Duration;

use stillpoint_api::Phase;
use stillpoint_transfer::testing::Fate;
use stillpoint_transfer::{Link, Timer, TransferError};
use tokio::time::{Instant, sleep, timeout};

use crate::rig::{RATE, Setup, largest_burst, ms, noise};

/// 20 Mb/s, at which the runtime's timer is fine enough to fill the link.
pub const SLOW: u64 = 2_500_000;

#[tokio::test(start_paused = true)]
async fn an_idle_guest_crosses_once_without_its_zero_pages() {
    let rig = Setup { filled: 900, ..Setup::new(1024, Some(SLOW)) }.rig();
    let moved = rig.migrate().await.unwrap();
    assert_eq!(rig.destination.pages_stored(), 900);
    // Headers add 4.9% at an MTU of 1500.
    let floor = Duration::from_secs_f64(900.0 * 4096.0 / SLOW as f64);
    assert!((floor.mul_f64(1.04)..floor.mul_f64(1.07)).contains(&moved.took), "{moved:?}");
    let progress = rig.progress.lock().clone();
    assert_eq!((progress.phase, progress.remaining_bytes), (Phase::Copying, 0));
    assert!(progress.sent_bytes > 900 * 4096);
    assert_eq!(rig.setup.source_link.copies().len(), 1);
}

#[tokio::test(start_paused = true)]
async fn a_guest_of_zeros_moves_too() {
    let rig = Setup { filled: 0, ..Setup::new(256, None) }.rig();
    rig.migrate().await.unwrap();
    assert_eq!(rig.destination.pages_stored(), 0);
}

#[tokio::test(start_paused = true)]
async fn the_link_limit_binds_in_the_final_pause_too() {
    let rig = Setup::new(256, Some(SLOW)).rig();
    let mut outbound = rig.outbound();
    outbound.converge(async {}).await.unwrap();
    (0..256).for_each(|page| rig.source.write(page, noise(1000 + u64::from(page))));
    rig.source.append_to_log(&vec![7; 100_000]);
    tokio::select! {
        finished = rig.finish(&mut outbound) => finished.unwrap(),
        () = rig.receive() => {}
    }
    assert!(largest_burst(rig.network.log(), SLOW) <= 16 << 10);
}

#[tokio::test(start_paused = true)]
async fn a_busy_guest_is_not_slowed_and_its_blackout_is_short() {
    let rig = Setup { writes_s: 600, working_set: 300, ..Setup::new(2048, Some(RATE)) }.rig();
    let moved = rig.migrate().await.unwrap();
    assert!(moved.blackout <= ms(3), "{moved:?}");
    assert_eq!(rig.source.dirty_limit(), None);
}

#[tokio::test(start_paused = true)]
async fn a_guest_that_out_writes_the_link_is_slowed_for_the_last_stretch() {
    let rig = Setup { writes_s: 9000, working_set: 1500, ..Setup::new(4000, Some(RATE)) }.rig();
    let limited_with_bytes_sent = async {
        while rig.source.dirty_limit().is_none() {
            sleep(ms(1)).await;
        }
        rig.progress.lock().sent_bytes
    };
    let (moved, sent) = tokio::join!(rig.migrate(), limited_with_bytes_sent);
    assert!(moved.unwrap().blackout <= ms(5));
    assert!(sent > 2500 * 4096, "limited after {sent} bytes, with cold pages still to go");
    assert!(rig.progress.lock().throttle_bytes_s.is_some());
}

#[tokio::test(start_paused = true)]
async fn a_guest_that_cannot_be_slowed_aborts_with_the_reason() {
    let rig = Setup { writes_s: 20_000, obeys_limit: false, ..Setup::new(1000, Some(RATE)) }.rig();
    let cause = rig.migrate().await.unwrap_err();
    assert!(matches!(cause, TransferError::Blackout { .. }), "{cause}");
    let progress = rig.progress.lock();
    assert!(progress.slowed_ms >= Some(1000.0) && progress.stall_ms > Some(0.0), "{progress:?}");
}

#[tokio::test(start_paused = true)]
async fn an_impossible_deadline_aborts_in_time_with_the_figures() {
    let (rig, began) =
        (Setup { deadline: ms(400), ..Setup::new(2048, Some(SLOW)) }.rig(), Instant::now());
    let cause = rig.migrate().await.unwrap_err();
    assert!(began.elapsed() < ms(400));
    assert!(matches!(cause, TransferError::Deadline { left_bytes: 7_000_000.., .. }), "{cause}");
}

#[tokio::test(start_paused = true)]
async fn a_link_too_slow_for_the_deadline_is_named_at_once_with_one_that_does() {
    let setup = Setup { records_writes: true, writes_s: 100, ..Setup::new(8192, Some(SLOW)) };
    let (rig, began) = (Setup { deadline: ms(6000), ..setup.clone() }.rig(), Instant::now());
    let cause = rig.migrate().await.unwrap_err();
    assert!(began.elapsed() < ms(400) && rig.source.dirty_limit().is_none());
    let TransferError::TooSlow { needed, .. } = cause else { panic!("{cause}") };
    assert!(Setup { deadline: needed, ..setup }.rig().migrate().await.unwrap().took > needed / 2);
}

#[tokio::test(start_paused = true)]
async fn yielding_to_a_queue_costs_time_but_not_the_move() {
    let took = async |deadline| {
        let rig = Setup { deadline, ..Setup::new(4096, Some(RATE)) }.rig();
        rig.network.show_false_queues();
        rig.migrate().await.unwrap().took
    };
    let unhurried = took(ms(600_000)).await;
    assert!(unhurried > ms(2500), "{unhurried:?}");
    took(ms(2500)).await;
}

#[tokio::test(start_paused = true)]
async fn a_sparse_guest_owes_only_the_pages_that_it_has_written() {
    let setup = Setup { filled: 100, records_writes: true, ..Setup::new(16_384, Some(SLOW)) };
    let rig = Setup { writes_s: 100, ..setup }.rig();
    let owed = async {
        sleep(ms(110)).await;
        rig.progress.lock().remaining_bytes
    };
    let (moved, owed) = tokio::join!(rig.migrate(), owed);
    moved.unwrap();
    assert!(owed <= 120 * 4096, "{owed}");
}

#[tokio::test(start_paused = true)]
async fn the_paths_rate_is_reported_and_not_the_limit() {
    let rig = Setup::new(1024, Some(SLOW)).rig();
    rig.network.decide_fates(|_, _| Fate::Trickled(724_000));
    rig.migrate().await.unwrap();
    let measured = rig.progress.lock().path_bytes_s.unwrap();
    assert!((650_000..850_000).contains(&measured), "{measured}");
}

#[tokio::test(start_paused = true)]
async fn pings_follow_a_final_pauses_pages_until_they_are_confirmed() {
    let rig = Setup::new(16, None).rig();
    let mut outbound = rig.outbound();
    outbound.converge(async {}).await.unwrap();
    rig.source.write(0, noise(99));
    rig.destination.delay_stores(ms(40));
    let paused = Instant::now();
    outbound.send_last_pages().await.unwrap();
    sleep(ms(200)).await;
    let log = rig.network.log().into_iter().filter(|(at, _)| *at >= paused);
    let times: Vec<_> = log.map(|(at, _)| at - paused).collect();
    assert!(times.windows(2).all(|pair| pair[1] - pair[0] <= ms(6)), "{times:?}");
    assert!((ms(34)..=ms(40)).contains(times.last().unwrap()), "{times:?}");
}

#[tokio::test(start_paused = true)]
async fn a_long_wait_for_the_ledger_lifts_the_limit_and_still_ends_well() {
    let rig = Setup { writes_s: 9000, ..Setup::new(1000, Some(RATE)) }.rig();
    let ledger = async {
        sleep(ms(200)).await;
        assert!(rig.source.dirty_limit().is_some());
        sleep(ms(20_000)).await;
        assert_eq!(rig.source.dirty_limit(), None);
    };
    assert!(rig.migrate_after(ledger).await.unwrap().blackout <= ms(5));
}

#[tokio::test(start_paused = true)]
async fn a_ledger_that_never_answers_is_named() {
    let rig = Setup::new(256, None).rig();
    let cause = rig.migrate_after(std::future::pending::<()>()).await.unwrap_err();
    assert!(cause.to_string().contains("ledger"), "{cause}");
}

#[tokio::test(start_paused = true)]
async fn it_converges_again_after_a_final_pause_that_was_not_taken() {
    let rig = Setup::new(256, Some(RATE)).rig();
    let mut outbound = rig.outbound();
    let send = async {
        for turn in 0..3 {
            assert_eq!(outbound.converge(async { turn }).await.unwrap(), turn);
            rig.source.write(turn, |page| page.fill(0));
            sleep(ms(8000)).await;
        }
        rig.finish(&mut outbound).await.unwrap();
    };
    tokio::select! { () = send => {}, () = rig.receive() => {} }
    assert_eq!(rig.progress.lock().link_retries, 0);
}

#[tokio::test(start_paused = true)]
async fn a_dropped_call_stops_the_streams() {
    let rig = Setup::new(1024, Some(SLOW)).rig();
    let mut outbound = rig.outbound();
    timeout(ms(100), outbound.converge(async {})).await.unwrap_err();
    let stopped = Instant::now();
    sleep(ms(1000)).await;
    assert!(rig.network.log().iter().all(|(at, _)| *at <= stopped));
    assert!(matches!(outbound.send_last_pages().await, Err(TransferError::Stopped)));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn several_streams_on_real_threads_keep_to_the_precise_timer() {
    const FAST: u64 = 1_250_000_000;
    let source_link = Link::new(Some(FAST), Timer::Precise);
    let destination_link = Link::new(Some(FAST / 4), Timer::Precise);
    let setup = Setup { writes_s: 10_000, working_set: 500, ..Setup::new(16_384, None) };
    let rig = Setup { source_link, destination_link, ..setup }.rig();
    let mut writes = 0..;
    let reset =
        move |_: &[u8], _| if writes.next() == Some(50) { Fate::Reset } else { Fate::Delivered };
    rig.network.decide_fates(reset);
    let moved = rig.migrate().await.unwrap();
    assert!(rig.progress.lock().link_retries >= 1);
    assert!(moved.took.as_secs_f64() >= 16_000.0 * 4096.0 / (FAST / 4) as f64, "{moved:?}");
}

#[tokio::test(start_paused = true)]
async fn pages_that_shrink_are_packed() {
    for bytes_s in [Some(SLOW), None] {
        let rig = Setup::new(512, bytes_s).rig();
        (0..512).for_each(|page| rig.source.write(page, |page| page.copy_within(..2048, 2048)));
        rig.migrate().await.unwrap();
        let sent = rig.progress.lock().sent_bytes as f64 / (512.0 * 4096.0);
        assert!((0.5..0.6).contains(&sent), "{sent} of the memory was sent at {bytes_s:?} B/s");
    }
}

#[tokio::test(start_paused = true)]
async fn slices_that_shrink_only_in_part_arrive_whole() {
    let rig = Setup::new(4096, Some(250_000_000)).rig();
    for page in (0..4096).filter(|page| page % 37 < 19) {
        rig.source.write(page, |page| page[8..].fill(1));
    }
    rig.migrate().await.unwrap();
    assert!(rig.progress.lock().sent_bytes < 4096 * 4096 * 9 / 10);
}

#[tokio::test(start_paused = true)]
async fn a_quiet_guest_costs_few_readings_and_rounds_although_its_clearance_is_late() {
    let rig = Setup { writes_s: 16, working_set: 50, ..Setup::new(920, Some(RATE)) }.rig();
    rig.network.show_a_clear_path();
    let moved = rig.migrate_after(async { sleep(ms(200)).await }).await.unwrap();
    let (readings, rounds) = (rig.source.readings(), rig.progress.lock().rounds);
    println!("{readings} readings in {rounds} rounds");
    assert!(readings <= 12 && rounds <= 5, "{readings} readings in {rounds} rounds");
    assert!(moved.blackout < ms(5), "{moved:?}");
}
