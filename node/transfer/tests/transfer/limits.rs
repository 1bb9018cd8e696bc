//! A limit that a copy names or obeys is true.

use stillpoint_transfer::TransferError;
use stillpoint_transfer::testing::Fate;
use tokio::task::JoinSet;

use crate::copying::SLOW;
use crate::rig::{Setup, largest_burst, link, ms};

#[tokio::test(start_paused = true)]
async fn the_advised_deadline_does_for_a_guest_that_writes() {
    for writes_s in [0, 150, 300, 450, 1000] {
        let setup = Setup { records_writes: true, writes_s, ..Setup::new(8192, Some(SLOW)) };
        let cause =
            Setup { deadline: ms(3000), ..setup.clone() }.rig().migrate().await.unwrap_err();
        let TransferError::TooSlow { needed, .. } = cause else { panic!("{cause}") };
        // A controller keeps a tenth for itself.
        let moved = Setup { deadline: needed.mul_f64(0.9), ..setup }.rig().migrate().await;
        assert!(moved.is_ok(), "{needed:?} does not do for {writes_s} writes a second: {moved:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn the_advised_deadline_does_for_a_rate_that_was_lowered_meanwhile() {
    let setup = |bytes_s, deadline| Setup {
        records_writes: true,
        deadline,
        ..Setup::new(16384, Some(bytes_s))
    };
    let rig = setup(10 * SLOW, ms(6000)).rig();
    let lower = async {
        tokio::time::sleep(ms(500)).await;
        assert!(rig.setup.source_link.slow_down(rig.plan.attempt.ticket.attempt.0, SLOW));
    };
    let cause = tokio::join!(rig.migrate(), lower).0.unwrap_err();
    let TransferError::TooSlow { path_bytes_s, needed, .. } = cause else { panic!("{cause}") };
    assert!(path_bytes_s <= SLOW, "{cause}");
    setup(SLOW, needed).rig().migrate().await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn copies_to_one_host_keep_to_its_link_together() {
    let setup = Setup { destination_link: link(Some(SLOW)), ..Setup::new(128, None) };
    let mut copies = JoinSet::new();
    for _ in 0..15 {
        let mut rig = setup.clone().rig();
        rig.plan.link_bytes_s = Some(SLOW);
        copies.spawn(async move { rig.migrate().await.map(|_| rig.network.log()).unwrap() });
    }
    let burst = largest_burst(copies.join_all().await.concat(), SLOW);
    assert!(burst <= 2 * (33 << 10), "they were {burst} bytes ahead of the destination's link");
}

#[tokio::test(start_paused = true)]
async fn a_guest_that_has_a_thread_for_one_lane_alone_moves() {
    for is_source in [true, false] {
        let rig = Setup { filled: 2048, ..Setup::new(1 << 16, None) }.rig();
        if is_source { &rig.source } else { &rig.destination }.limit_lanes(1);
        rig.destination.delay_stores(ms(20));
        rig.migrate().await.unwrap();
    }
}

/// Its memory is too little to measure the path by, and later rounds carry only its receipts.
#[tokio::test(start_paused = true)]
async fn a_nearly_empty_guest_whose_state_keeps_growing_moves() {
    let setup = Setup { filled: 8, records_writes: true, ..Setup::new(4096, None) };
    let rig = setup.rig();
    let source = rig.source.clone();
    rig.network.decide_fates(move |bytes, _| {
        source.append_to_log(&vec![0; (16usize << 10).saturating_sub(bytes.len() / 2)]);
        Fate::Delivered
    });
    rig.outbound().converge(async {}).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn a_rest_that_fits_the_limit_is_not_lost_to_a_round_that_outlasts_the_deadline() {
    // Each round takes 3.5 s, and leaves as much as it sent.
    for deadline in (8..30).map(|seconds| ms(1000 * seconds)) {
        let busy =
            Setup { writes_s: 10_000, obeys_limit: false, ..Setup::new(1024, Some(1_200_000)) };
        let rig = Setup { deadline, max_blackout: deadline, ..busy }.rig();
        let moved = rig.migrate_after(tokio::time::sleep(ms(200))).await;
        assert!(moved.is_ok(), "{deadline:?}: {moved:?}");
    }
}
