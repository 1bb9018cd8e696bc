//! Links that break, and destinations that fail.

use stillpoint_machine::PAGE_BYTES;
use stillpoint_transfer::TransferError;
use stillpoint_transfer::testing::Fate;
use tokio::time::{Instant, sleep};

use crate::rig::{RATE, Rig, Setup, ms, noise};

/// Gives `fate` to the first bytes that carry the start of the page filled from `seed`.
fn strike_at(rig: &Rig, seed: u64, fate: Fate) {
    let (mut page, mut fate) = ([0; PAGE_BYTES], Some(fate));
    noise(seed)(&mut page);
    rig.network.decide_fates(move |bytes, _| {
        let is_there = bytes.windows(16).any(|bytes| *bytes == page[..16]);
        fate.take_if(|_| is_there).unwrap_or(Fate::Delivered)
    });
}

#[tokio::test(start_paused = true)]
async fn a_cut_at_the_first_a_middle_or_the_last_page_keeps_what_was_confirmed() {
    for fate in [Fate::Reset, Fate::Silenced, Fate::Late(ms(50))] {
        for page in [0, 500, 1023] {
            let rig = Setup::new(1024, Some(RATE)).rig();
            strike_at(&rig, page, fate);
            let moved = rig.migrate().await.unwrap();
            let progress = rig.progress.lock().clone();
            assert_eq!(progress.link_retries, 1, "{fate:?} at {page}");
            assert!(progress.sent_bytes < (1024 + 96) * 4096 * 106 / 100, "{progress:?}");
            assert!(moved.took < ms(1700), "{fate:?} at {page}: {moved:?}");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_clear_path_takes_few_turns_and_a_cut_there_wastes_two_batches() {
    let rig = Setup::new(4096, Some(RATE)).rig();
    rig.network.show_a_clear_path();
    strike_at(&rig, 2000, Fate::Silenced);
    rig.migrate().await.unwrap();
    let mut times = Vec::from_iter(rig.network.log().into_iter().map(|(time, _)| time));
    times.dedup();
    assert!(times.len() < 140, "it wrote at {} moments", times.len());
    let progress = rig.progress.lock().clone();
    assert_eq!(progress.link_retries, 1);
    assert!(progress.sent_bytes < (4096 + 2 * 96) * 4096 * 106 / 100, "{progress:?}");
}

#[tokio::test(start_paused = true)]
async fn a_late_frame_of_an_old_stream_does_not_overwrite_a_newer_page() {
    let rig = Setup::new(16, None).rig();
    strike_at(&rig, 3, Fate::Late(ms(100)));
    let rewrite = async {
        rig.source.write(3, noise(99));
        sleep(ms(500)).await;
    };
    rig.migrate_after(rewrite).await.unwrap();
    assert_eq!(rig.destination.pages_stored(), 17);
}

#[tokio::test(start_paused = true)]
async fn a_slow_write_of_an_old_stream_ends_before_a_new_stream_begins() {
    let rig = Setup::new(16, None).rig();
    rig.destination.delay_stores(ms(1500));
    let rewrite = async {
        sleep(ms(10)).await;
        rig.destination.delay_stores(ms(0));
        rig.source.write(3, noise(99));
    };
    let (moved, ()) = tokio::join!(rig.migrate_after(async { sleep(ms(2000)).await }), rewrite);
    moved.unwrap();
    assert_eq!(rig.progress.lock().link_retries, 1);
}

#[tokio::test(start_paused = true)]
async fn a_reset_at_each_step_of_the_final_pause_is_retried() {
    // Returns how many writes the source made in the pause, and how many retries.
    let pause_with_reset_at = async |step: Option<usize>| {
        let rig = Setup::new(64, Some(RATE)).rig();
        let mut outbound = rig.outbound();
        outbound.converge(async {}).await.unwrap();
        (0..12).for_each(|page| rig.source.write(page, noise(100 + u64::from(page))));
        let (writes_before, mut writes) = (rig.network.log().len(), 0..);
        rig.network.decide_fates(move |_, _| match writes.next() == step {
            true => Fate::Late(ms(0)),
            false => Fate::Delivered,
        });
        tokio::select! {
            finished = rig.finish(&mut outbound) => finished.unwrap(),
            () = rig.receive() => {}
        }
        (rig.network.log().len() - writes_before, rig.progress.lock().link_retries)
    };
    let (steps, _) = pause_with_reset_at(None).await;
    assert!(steps >= 4);
    for step in 0..steps {
        assert_eq!(pause_with_reset_at(Some(step)).await.1, 1, "step {step}");
    }
}

#[tokio::test(start_paused = true)]
async fn both_sides_give_up_a_dead_link_within_seconds() {
    for fate in [Fate::Reset, Fate::Silenced] {
        let (rig, began) = (Setup::new(1024, Some(RATE)).rig(), Instant::now());
        rig.network
            .decide_fates(move |_, before| if before < 100_000 { Fate::Delivered } else { fate });
        let source =
            async { (rig.outbound().converge(async {}).await.unwrap_err(), began.elapsed()) };
        let ((cause, took), destination) = tokio::join!(source, rig.inbound.saved());
        assert!(matches!(cause, TransferError::LinkLost(_)), "{cause}");
        assert!((ms(3000)..ms(5000)).contains(&took), "{fate:?}: {took:?}");
        assert!(matches!(destination, Err(TransferError::LinkLost(_))));
        assert!(began.elapsed() < ms(5500));
    }
}

#[tokio::test(start_paused = true)]
async fn an_outage_of_two_seconds_only_costs_time() {
    let (rig, began) =
        (Setup { writes_s: 500, ..Setup::new(1024, Some(RATE)) }.rig(), Instant::now());
    rig.network.decide_fates(move |_, _| match (ms(100)..ms(2100)).contains(&began.elapsed()) {
        true => Fate::Silenced,
        false => Fate::Delivered,
    });
    rig.migrate().await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn a_destination_whose_source_never_comes_gives_up() {
    let (rig, began) = (Setup::new(16, None).rig(), Instant::now());
    assert!(matches!(rig.inbound.saved().await, Err(TransferError::LinkLost(_))));
    assert_eq!(began.elapsed().as_secs(), 10);
}

#[tokio::test(start_paused = true)]
async fn a_frozen_destination_guest_ends_the_copy() {
    let (rig, began) = (Setup::new(256, Some(RATE)).rig(), Instant::now());
    rig.destination.delay_stores(ms(1_000_000));
    rig.migrate().await.unwrap_err();
    assert!(began.elapsed() < ms(6000));
}

#[tokio::test(start_paused = true)]
async fn the_destinations_reason_reaches_the_source_at_once() {
    let rig = Setup::new(1024, Some(RATE)).rig();
    let refuse = async {
        sleep(ms(50)).await;
        rig.inbound.announce(Err("é".repeat(5000)));
        Instant::now()
    };
    let (moved, refused_at) = tokio::join!(rig.migrate(), refuse);
    assert!(matches!(moved, Err(TransferError::Refused(reason)) if reason == "é".repeat(512)));
    assert!(refused_at.elapsed() <= ms(1));
}

#[tokio::test(start_paused = true)]
async fn a_network_far_slower_than_the_limit_is_not_taken_for_dead() {
    let rig = Setup { writes_s: 5, ..Setup::new(512, None) }.rig();
    rig.network.decide_fates(|_, _| Fate::Trickled(100_000));
    assert!(rig.migrate().await.unwrap().blackout <= ms(300));
    assert_eq!(rig.progress.lock().link_retries, 0);
}
