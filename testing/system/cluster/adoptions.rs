//! Copies go on through a restart of the whole control plane.

use std::time::Duration;

use futures_util::future::join_all;
use stillpoint_lab::{LedgerKind, Role};

use crate::harness::*;

/// A copy takes some seconds.
async fn lab_on(ledger: LedgerKind) -> Lab {
    let controllers = if ledger == LedgerKind::Etcd { 3 } else { 1 };
    Lab::with(|config| {
        (config.ledger, config.controllers, config.link) = (ledger, controllers, unit("8MiB/s"));
    })
    .await
}

async fn strike(lab: &Lab, kind: FaultKind, roles: &[Role]) -> Vec<Fault> {
    let nodes = Vec::from_iter(lab.nodes().into_iter().filter(|node| roles.contains(&node.role)));
    join_all(nodes.iter().map(|node| lab.fault(kind, &node.name))).await
}

async fn end(lab: &Lab, faults: Vec<Fault>) {
    for fault in faults {
        lab.undo(fault).await.unwrap();
    }
    lab.ready().await.unwrap();
}

async fn start_copy(lab: &Lab, guest: &str, deadline: &str) -> String {
    let workload = Workload { write_rate: unit("64KiB/s"), ..full(guest, "32MiB").workload };
    lab.create(NewGuest { workload, ..full(guest, "32MiB") }).await;
    lab.start_copying(NewMigration { deadline: Some(unit(deadline)), ..unhurried(guest, B) }).await
}

async fn assert_copy_outlives(
    ledger: LedgerKind,
    kind: FaultKind,
    roles: &[Role],
    outage: Duration,
) {
    let lab = lab_on(ledger).await;
    let id = start_copy(&lab, "g", "120s").await;
    let faults = strike(&lab, kind, roles).await;
    sleep(outage).await;
    assert_eq!(lab.host_client(A).unwrap().guest("g").await.unwrap().host, A, "it has not waited");
    end(&lab, faults).await;
    lab.assert_commits(&id).await;
    lab.assert_at("g", B, GuestState::Running).await;
    lab.assert_tidy().await;
}

#[tokio::test]
async fn a_copy_outlives_a_restart_of_the_embedded_ledger() {
    let (kind, roles) = (FaultKind::Kill, [Role::Controller]);
    assert_copy_outlives(LedgerKind::Embedded, kind, &roles, Duration::ZERO).await;
}

#[tokio::test]
async fn a_copy_outlives_a_restart_of_all_controllers() {
    let (kind, roles) = (FaultKind::Kill, [Role::Controller]);
    assert_copy_outlives(LedgerKind::Etcd, kind, &roles, Duration::ZERO).await;
}

/// Its source has been asking for clearance for seconds by then.
#[tokio::test]
async fn a_copy_outlives_a_long_power_cut_of_the_controllers_and_etcd() {
    let (kind, roles) = (FaultKind::PowerOff, [Role::Controller, Role::Ledger]);
    assert_copy_outlives(LedgerKind::Etcd, kind, &roles, Duration::from_secs(12)).await;
}

#[tokio::test]
async fn no_copy_outlives_an_empty_ledger() {
    let lab = lab_on(LedgerKind::Embedded).await;
    let id = start_copy(&lab, "g", "120s").await;
    lab.bounce(FaultKind::Wipe, CONTROLLER).await;
    lab.assert_aborts(&id).await;
    lab.assert_at("g", A, GuestState::Running).await;
}

#[tokio::test]
async fn an_abort_that_was_shown_stays_true_when_the_ledger_goes_back_to_before_it() {
    let lab = lab_on(LedgerKind::Embedded).await;
    let id = start_copy(&lab, "g", "120s").await;
    let old = lab.copy_disk(CONTROLLER).await.unwrap();
    // The source does not hear of the cancel.
    let frozen = lab.fault(FaultKind::Freeze, A).await;
    let cancel = async || Ok(lab.api.cancel_migration(&id).await?.outcome);
    assert_eq!(eventually("it is cancelled", cancel).await, Some(Outcome::Aborted));
    end(&lab, vec![lab.roll_back(&old).await.unwrap(), frozen]).await;
    lab.assert_aborts(&id).await;
    lab.assert_at("g", A, GuestState::Running).await;
}
