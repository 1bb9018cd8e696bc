//! Several copies on one link.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use stillpoint_transfer::testing::Fate;
use tokio::time::{Instant, sleep};

use crate::copying::SLOW;
use crate::rig::{Rig, Setup, largest_burst, link, ms, noise};

/// What 512 pages take on the slow link, with headers.
const ALONE: Duration = Duration::from_millis(885);

/// Two copies from one source to two destinations. The first has the earlier deadline.
fn pair(setup: Setup) -> (Rig, Rig) {
    let deadline = setup.deadline + ms(1);
    (setup.clone().rig(), Setup { destination_link: link(Some(SLOW)), deadline, ..setup }.rig())
}

fn is_about(took: Duration, copies: f64) -> bool {
    (ALONE.mul_f64(copies - 0.1)..ALONE.mul_f64(copies + 0.05)).contains(&took)
}

#[tokio::test(start_paused = true)]
async fn one_copies_at_the_full_rate_and_the_next_follows_without_a_gap() {
    let (first, second) = pair(Setup::new(512, Some(SLOW)));
    let (a, b) = tokio::try_join!(first.migrate(), second.migrate()).unwrap();
    assert!(is_about(a.took, 1.0) && is_about(b.took, 2.0), "{a:?} {b:?}");
    let measured = second.progress.lock().path_bytes_s.unwrap();
    assert!(measured.abs_diff(SLOW) < SLOW / 20, "its wait is not the path's: {measured}");
    assert!(largest_burst([first.network.log(), second.network.log()].concat(), SLOW) <= 16 << 10);
}

/// When the first of two paced copies ends, and when the second's pages begin. The first's ledger
/// answers after `wait`.
async fn paced_turns(pages: u32, wait: Duration) -> (Duration, Duration) {
    let (first, second) = pair(Setup::new(pages, Some(SLOW)));
    [&first, &second].iter().for_each(|rig| rig.network.claim_to_pace());
    let (began, ledger) = (Instant::now(), async { sleep(wait).await });
    let behind = async {
        sleep(ms(10)).await;
        second.migrate().await
    };
    let (a, b) = tokio::try_join!(first.migrate_after(ledger), behind).unwrap();
    assert!(b.took < ALONE * 2 + ms(250), "{b:?}");
    let pages = second.network.log().into_iter().find(|(_, bytes)| *bytes > 4096);
    (a.took, pages.unwrap().0 - began)
}

#[tokio::test(start_paused = true)]
async fn a_paced_copy_leaves_the_link_before_its_handoff() {
    for (pages, wait) in [(100, ms(170)), (512, ms(170)), (512, ms(2000))] {
        let (ended, next_began) = paced_turns(pages, wait).await;
        assert!(next_began + ms(50) < ended, "{ended:?} {next_began:?}");
        assert!(next_began < ALONE * pages / 512 + ms(15), "{next_began:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn paced_copies_are_never_further_ahead_of_the_limit_than_two_turns() {
    let (first, second) = pair(Setup::new(512, Some(SLOW)));
    [&first, &second].iter().for_each(|rig| rig.network.claim_to_pace());
    tokio::try_join!(first.migrate(), second.migrate()).unwrap();
    let burst = largest_burst([first.network.log(), second.network.log()].concat(), SLOW);
    // A turn is 32 KiB at this rate, and may have a list of pages before it.
    assert!(burst <= 2 * (33 << 10), "{burst}");
}

#[tokio::test(start_paused = true)]
async fn a_paced_copy_takes_short_turns_beside_a_final_pause() {
    let (first, second) = pair(Setup::new(512, Some(SLOW)));
    first.network.claim_to_pace();
    let mut paused = second.outbound();
    paused.converge(async {}).await.unwrap();
    paused.send_last_pages().await.unwrap();
    tokio::time::timeout(ms(100), first.migrate()).await.unwrap_err();
    let log = first.network.log();
    assert!(log.iter().map(|(_, bytes)| bytes).sum::<u64>() > 64 << 10);
    assert!(largest_burst(log, SLOW) <= 16 << 10);
}

#[tokio::test(start_paused = true)]
async fn a_long_paced_copy_asks_the_ledger_while_its_last_batches_cross() {
    let rig = Setup { writes_s: 20, ..Setup::new(512, Some(SLOW)) }.rig();
    rig.network.claim_to_pace();
    let asked_in = Mutex::new(None);
    let ledger = async { *asked_in.lock() = Some(rig.progress.lock().remaining_bytes) };
    rig.migrate_after(ledger).await.unwrap();
    assert!(asked_in.lock().unwrap() >= 32 * 4096, "{asked_in:?}");
}

#[tokio::test(start_paused = true)]
async fn copies_that_share_the_link_go_at_once() {
    let (first, second) = pair(Setup { shares_link: true, ..Setup::new(512, Some(SLOW)) });
    let (a, b) = tokio::try_join!(first.migrate(), second.migrate()).unwrap();
    assert!(is_about(a.took, 2.0) && is_about(b.took, 2.0), "{a:?} {b:?}");
}

#[tokio::test(start_paused = true)]
async fn a_destination_waits_for_a_source_whose_turn_is_long_in_coming() {
    let (first, second) = pair(Setup::new(8192, Some(SLOW)));
    let (a, _) = tokio::try_join!(first.migrate(), second.migrate()).unwrap();
    assert!(a.took > ms(12_000));
    assert_eq!(second.progress.lock().link_retries, 0);
}

#[tokio::test(start_paused = true)]
async fn a_stalled_copy_leaves_the_link_to_the_next() {
    let (first, second) = pair(Setup::new(512, Some(SLOW)));
    first
        .network
        .decide_fates(|_, before| if before < 1000 { Fate::Delivered } else { Fate::Silenced });
    let (stalled, moved) = tokio::join!(first.migrate(), second.migrate());
    assert!(stalled.is_err());
    assert!(moved.unwrap().took < ALONE.mul_f64(1.2));
}

#[tokio::test(start_paused = true)]
async fn a_hot_guest_that_waits_for_the_ledger_leaves_the_link_to_the_next() {
    let (mut first, second) = pair(Setup::new(512, Some(SLOW)));
    first.setup.writes_s = 2000;
    let ledger = async {
        sleep(ms(1000)).await;
        let moved = second.migrate().await.unwrap();
        assert!(is_about(moved.took, 1.0), "{moved:?}");
    };
    first.migrate_after(ledger).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn a_final_pause_goes_before_a_copy_with_an_earlier_deadline() {
    let (first, second) = pair(Setup::new(512, Some(SLOW)));
    let mut outbound = second.outbound();
    outbound.converge(async {}).await.unwrap();
    let pause = async {
        sleep(ms(100)).await;
        (0..16).for_each(|page| second.source.write(page, noise(1000 + u64::from(page))));
        let paused = Instant::now();
        second.finish(&mut outbound).await.unwrap();
        assert!(paused.elapsed() <= ALONE / 32 + ms(6), "{:?}", paused.elapsed());
    };
    tokio::select! {
        () = pause => {}
        _ = first.migrate() => unreachable!("the pause waited for the whole copy"),
        () = second.receive() => {}
    }
}

#[tokio::test(start_paused = true)]
async fn two_sources_share_one_destinations_link() {
    let setup = Setup::new(512, Some(SLOW));
    let first = setup.clone().rig();
    let second = Setup { source_link: link(Some(SLOW)), source_name: "b", ..setup }.rig();
    let (a, b) = tokio::try_join!(first.migrate(), second.migrate()).unwrap();
    assert!(is_about(a.took.max(b.took), 2.0), "{a:?} {b:?}");
}

#[tokio::test(start_paused = true)]
async fn on_a_path_slower_than_the_limit_the_first_copy_still_meets_its_deadline() {
    // Either needs 5.8 s of the path, which is split evenly while both use it.
    let (first, second) = pair(Setup { deadline: ms(10_000), ..Setup::new(1024, Some(SLOW)) });
    let last_used = Arc::new(Mutex::new([None; 2]));
    for (index, rig) in [&first, &second].into_iter().enumerate() {
        let last_used = last_used.clone();
        rig.network.decide_fates(move |bytes, _| {
            let mut last_used = last_used.lock();
            if bytes.len() > 4096 {
                last_used[index] = Some(Instant::now());
            }
            let is_shared = last_used[1 - index].is_some_and(|at| at.elapsed() < ms(500));
            Fate::Trickled(if is_shared { 362_000 } else { 724_000 })
        });
    }
    let (moved, _) = tokio::join!(first.migrate(), second.migrate());
    moved.unwrap();
}

#[tokio::test(start_paused = true)]
async fn a_parked_copy_finishes_as_soon_as_it_is_cleared_although_the_link_is_busy() {
    let setup = Setup::new(4096, Some(SLOW));
    let parked =
        Setup { pages: 256, filled: 256, working_set: 256, writes_s: 100, ..setup.clone() };
    let (parked, long) =
        (parked.rig(), Setup { destination_link: link(Some(SLOW)), ..setup }.rig());
    let long_copy = async {
        sleep(ms(1000)).await;
        long.migrate().await
    };
    let (moved, _) =
        tokio::try_join!(parked.migrate_after(async { sleep(ms(1500)).await }), long_copy).unwrap();
    assert!(moved.took < ms(2600), "{moved:?}");
}

/// Starts a second copy after a second, when the first has a path that is far under the limit and
/// falls silent at `silent_at`. Returns when the second was through.
async fn second_copy_ends(first_deadline: Duration, silent_at: Duration) -> Duration {
    let (first, _) = pair(Setup { deadline: first_deadline, ..Setup::new(1024, Some(SLOW)) });
    let setup = Setup { pages: 128, filled: 128, working_set: 128, ..first.setup.clone() };
    let second = Setup { destination_link: link(Some(SLOW)), ..setup }.rig();
    let began = Instant::now();
    first.network.decide_fates(move |_, _| match began.elapsed() < silent_at {
        true => Fate::Trickled(724_000),
        false => Fate::Silenced,
    });
    let later = async {
        sleep(ms(1000)).await;
        second.migrate().await.unwrap();
        began.elapsed()
    };
    tokio::join!(first.migrate(), later).1
}

#[tokio::test(start_paused = true)]
async fn a_later_copy_waits_only_while_the_first_is_short_of_time_and_moving() {
    let beside_one_with_time = second_copy_ends(ms(30_000), ms(30_000)).await;
    assert!(beside_one_with_time < ms(1500), "{beside_one_with_time:?}");
    let behind_one_that_stops = second_copy_ends(ms(7000), ms(2000)).await;
    assert!((ms(2500)..ms(3700)).contains(&behind_one_that_stops), "{behind_one_that_stops:?}");
}
