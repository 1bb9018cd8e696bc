//! Losses of power that take every unsynced write with them.

use std::cell::RefCell;
use std::path::Path;

use futures_util::future::join_all;

use crate::harness::*;
use crate::snapshots::assert_whole;

async fn lab_that_tracks_syncs() -> Lab {
    Lab::with(|config| config.volatile_writes = true).await
}

async fn cut_power(lab: &Lab, node: &str) -> Fault {
    lab.fault(FaultKind::PowerOff, node).await
}

/// Hosts cannot give a finished migration back, so only the ledger's own disk can have kept it.
#[tokio::test]
async fn every_outcome_that_was_shown_outlives_the_controllers_power() {
    let lab = lab_that_tracks_syncs().await;
    let guests = ["g", "h", "i"];
    join_all(guests.map(|guest| lab.create(small(guest)))).await;
    let shown = RefCell::new(Vec::new());
    let keep_moving = async |guest: &str| loop {
        let order = NewMigration { guest: guest.into(), ..NewMigration::default() };
        let Ok(started) = lab.api.migrate(order).await else {
            sleep(A_WHILE).await;
            continue;
        };
        let ended = lab.outcome_of(&started.id).await;
        shown.borrow_mut().push((ended.id, ended.outcome));
    };
    let keep_failing = async {
        for round in 1..=3 {
            eventually("guests move", async || {
                anyhow::ensure!(shown.borrow().len() >= round * 6);
                Ok(())
            })
            .await;
            lab.recover(cut_power(&lab, CONTROLLER).await).await;
        }
    };
    tokio::select! {
        _ = join_all(guests.map(keep_moving)) => {}
        () = keep_failing => {}
    }
    for (id, outcome) in shown.into_inner() {
        assert_eq!(lab.api.migration(&id).await.unwrap().outcome, outcome);
    }
    lab.assert_tidy().await;
    join_all(guests.map(|guest| lab.assert_runs(guest))).await;
}

#[tokio::test]
async fn a_snapshot_and_a_deletion_that_were_acknowledged_outlive_the_hosts_power() {
    let lab = lab_that_tracks_syncs().await;
    lab.create(small("g")).await;
    let direct = lab.host_client(A).unwrap();
    let away = lab.fault(FaultKind::Kill, CONTROLLER).await;
    let snapshot = direct.take_snapshot("g", Once::default()).await.unwrap();
    lab.undo(cut_power(&lab, A).await).await.unwrap();
    assert_whole(&snapshot);
    lab.recover(away).await;
    lab.assert_lost("g").await;

    lab.create(small("h")).await;
    let away = lab.fault(FaultKind::Kill, CONTROLLER).await;
    direct.delete_guest("h").await.unwrap();
    lab.undo(cut_power(&lab, A).await).await.unwrap();
    lab.recover(away).await;
    eventually("the deletion is known", async || {
        let code = lab.api.guest("h").await.expect_err("it is neither alive nor lost").code;
        anyhow::ensure!(code == Code::NotFound);
        Ok(())
    })
    .await;
}

#[tokio::test]
async fn a_deleted_snapshot_stays_deleted_when_its_host_loses_power() {
    let lab = lab_that_tracks_syncs().await;
    lab.create(small("g")).await;
    // Whatever a controller has the host write would sync the folder too.
    let _away = lab.fault(FaultKind::Kill, CONTROLLER).await;
    let direct = lab.host_client(A).unwrap();
    let take = async || direct.take_snapshot("g", Once::default()).await.unwrap();
    let (deleted, kept) = (take().await, take().await);
    direct.delete_snapshot(&deleted.id).await.unwrap();
    let _outage = cut_power(&lab, A).await;
    assert_whole(&kept);
    assert!(!Path::new(&deleted.path).exists());
}
