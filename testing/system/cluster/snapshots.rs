//! Snapshots are real files that match the checksum at their hold.

use std::fs::File;
use std::io::BufReader;
use std::path::Path;

use stillpoint_machine::checksum::Formula;
use stillpoint_machine::snapshot::Reader;

use crate::harness::*;

/// Sums the file's own pages.
pub fn assert_whole(snapshot: &Snapshot) {
    let mut file = Reader::open(BufReader::new(File::open(&snapshot.path).unwrap())).unwrap();
    let (mut page, mut sum) = ([0; 4096], 0u64);
    while let Some(number) = file.next_page(&mut page).unwrap() {
        sum = sum.wrapping_add(Formula::NEWEST.of_page(number, &page));
    }
    assert_eq!(
        (file.header().epoch, checksum_text(sum)),
        (snapshot.epoch, snapshot.checksum.clone())
    );
}

async fn take(lab: &Lab, guest: &str) -> Snapshot {
    let snapshot = lab.api.take_snapshot(guest, Once::default()).await.unwrap();
    assert_whole(&snapshot);
    snapshot
}

#[tokio::test]
async fn a_snapshot_matches_its_hold_and_leaves_the_run_state_alone() {
    let lab = Lab::start().await;
    for (number, state) in RUN_STATES.into_iter().enumerate() {
        let guest = &lab.create_in(state, &format!("guest-{number}")).await.name;
        let snapshot = take(&lab, guest).await;
        lab.assert_at(guest, A, state).await;
        assert_eq!(lab.checksum(guest).await == snapshot.checksum, state != GuestState::Running);
    }
    lab.assert_tidy().await;
}

#[tokio::test]
async fn a_snapshot_outlives_its_daemon_and_its_guest_until_it_is_deleted() {
    let lab = Lab::start().await;
    lab.create(small("g")).await;
    let snapshot = take(&lab, "g").await;
    lab.api.delete_guest("g").await.unwrap();
    lab.bounce(FaultKind::Kill, A).await;
    assert_eq!(lab.api.snapshot(&snapshot.id).await.unwrap(), snapshot);
    lab.api.delete_snapshot(&snapshot.id).await.unwrap();
    assert!(!Path::new(&snapshot.path).exists());
    refused(lab.api.snapshot(&snapshot.id).await, Code::NotFound);
}

#[tokio::test]
async fn a_restore_that_loses_the_race_with_its_snapshots_deletion_gets_not_found() {
    let lab = Lab::start().await;
    lab.create(small("g")).await;
    for turn in 0..40 {
        let (id, name) = (take(&lab, "g").await.id, format!("twin-{turn}"));
        let restore = lab.api.restore(&id, Restore { name: name.clone(), ..Restore::default() });
        let delete = async {
            sleep(std::time::Duration::from_micros(500) * turn).await;
            lab.api.delete_snapshot(&id).await.unwrap();
        };
        match tokio::join!(restore, delete).0 {
            Ok(_) => lab.api.delete_guest(&name).await.unwrap(),
            lost => _ = refused(lost, Code::NotFound),
        }
    }
}

#[tokio::test]
async fn a_repeat_by_name_does_not_act_on_a_guest_that_is_restored_under_that_name() {
    let lab = Lab::start().await;
    lab.create(small("g")).await;
    let snapshot = take(&lab, "g").await.id;
    let suspend =
        || lab.api.suspend("g", Plain { request_id: Some("stop".into()), ..Plain::default() });
    suspend().await.unwrap();
    lab.api.delete_guest("g").await.unwrap();
    lab.api.restore(&snapshot, Restore { name: "g".into(), ..Restore::default() }).await.unwrap();
    refused(suspend().await, Code::TooOld);
}

#[tokio::test]
async fn snapshots_without_a_break_neither_fail_nor_starve_a_move() {
    let lab = Lab::start().await;
    lab.create(small("g")).await;
    let moving = std::cell::Cell::new(true);
    let moves = async {
        for host in [B, C, A] {
            lab.move_to("g", host).await;
        }
        moving.set(false);
    };
    let snapshots = async || {
        while moving.get() {
            lab.api.delete_snapshot(&take(&lab, "g").await.id).await.unwrap();
        }
    };
    tokio::join!(moves, snapshots(), snapshots());
    lab.assert_at("g", A, GuestState::Running).await;
    lab.assert_tidy().await;
}

#[tokio::test]
async fn a_snapshot_that_is_asked_for_in_the_final_pause_is_taken_on_the_destination() {
    let lab = Lab::start().await;
    lab.create(small("g")).await;
    let (id, reached) = lab.hold_at(Step::FinalPause, unhurried("g", B)).await;
    let let_on = async {
        sleep(A_WHILE).await;
        drop(reached);
    };
    let (snapshot, ()) = tokio::join!(take(&lab, "g"), let_on);
    lab.assert_commits(&id).await;
    assert_eq!(snapshot.host, B);
}

#[tokio::test]
async fn a_host_does_not_call_another_hosts_snapshot_gone() {
    let lab = Lab::start().await;
    lab.create(small("g")).await;
    let snapshot = lab.api.take_snapshot("g", Once::default()).await.unwrap();
    let config = ClientConfig { api: vec![lab.host(B).await.api], ..lab.client_config().clone() };
    let other = Client::new(&config).unwrap();
    refused(other.snapshot(&snapshot.id).await, Code::NotHere);
    refused(other.delete_snapshot(&snapshot.id).await, Code::NotHere);
}
