//! Two guests of one name, which an excused host can bring about: no call picks between them.

use anyhow::ensure;

use crate::afresh::afresh;
use crate::harness::*;
use crate::recovery::{D, four_hosts, lose_in_a_move, recover};

/// A lost `g` with a saved copy on A, and a living one on C that the request `made` has created.
async fn namesakes() -> (Lab, Snapshot, Guest) {
    let lab = four_hosts().await;
    lab.until_noted(C, &format!("host/{A}")).await;
    // Any host that hears of the guest would give it back.
    let unaware = [lab.fault(FaultKind::Kill, C).await, lab.fault(FaultKind::Kill, D).await];
    lab.create(small("g")).await;
    let saved = lose_in_a_move(&lab).await;
    let outage = lab.fault(FaultKind::PowerOff, A).await;
    lab.undo(lab.fault(FaultKind::Wipe, CONTROLLER).await).await.unwrap();
    for daemon in unaware {
        lab.undo(daemon).await.unwrap();
    }
    let new = NewGuest { host: Some(C.into()), request_id: Some("made".into()), ..small("g") };
    let living = eventually("the name is taken again", async || {
        lab.api.excuse(A, None).await?;
        Ok(lab.api.create_guest(new.clone()).await?)
    })
    .await;
    lab.undo(outage).await.unwrap();
    lab.assert_lost(&saved.guest_id).await;
    (lab, saved, living)
}

#[tokio::test]
async fn a_name_that_a_lost_guest_shares_deletes_neither() {
    let (lab, saved, living) = namesakes().await;
    let assert_refused = async || {
        let detail = refused(lab.api.delete_guest("g").await, Code::Invalid).detail;
        assert!(detail.contains(&saved.guest_id) && detail.contains(&living.id), "{detail}");
    };
    assert_refused().await;
    lab.assert_runs(&living.id).await;

    lab.fault(FaultKind::KillGuest, C).await;
    lab.assert_lost(&living.id).await;
    assert_refused().await;
    lab.api.delete_guest(&living.id).await.unwrap();
    assert_eq!(recover(&lab, Recover::default()).await.unwrap().id, saved.guest_id);
}

#[tokio::test]
async fn no_recovery_starts_a_guest_beside_its_namesake() {
    let (lab, saved, living) = namesakes().await;
    let outcome = lab.api.recover(&saved.guest_id, Recover::default()).await;
    assert!(refused(outcome, Code::AlreadyExists).detail.contains(&living.id));
    assert_eq!(lab.guest_processes(None).len(), 1);
}

#[tokio::test]
async fn a_namesakes_request_id_gives_up_no_saved_guest() {
    let (lab, saved, _) = namesakes().await;
    refused(lab.api.recover(&saved.guest_id, afresh("made")).await, Code::Invalid);
    eventually("it still has its copy", async || {
        ensure!(lab.api.guest(&saved.guest_id).await?.rescued.as_ref() == Some(&saved.id));
        Ok(())
    })
    .await;
}

#[tokio::test]
async fn a_name_whose_earlier_guest_was_deleted_waits_for_the_host_of_its_next() {
    let lab = Lab::start().await;
    lab.create(small("g")).await;
    let disk = lab.copy_disk(CONTROLLER).await.unwrap();
    lab.api.delete_guest("g").await.unwrap();
    lab.create(NewGuest { host: Some(B.into()), ..small("g") }).await;
    lab.fault(FaultKind::Kill, B).await;
    let frozen = lab.fault(FaultKind::Freeze, A).await;
    lab.undo(lab.roll_back(&disk).await.unwrap()).await.unwrap();
    eventually("the controller serves", async || Ok(lab.api.census().await?)).await;
    let thaw = async {
        sleep(A_WHILE).await;
        lab.undo(frozen).await.unwrap();
    };
    refused(tokio::join!(lab.api.guest("g"), thaw).0, Code::Unreachable);
}

#[tokio::test]
async fn a_name_that_a_lost_guest_shares_deletes_neither_while_the_ledger_gathers() {
    let (lab, _, living) = namesakes().await;
    lab.undo(lab.fault(FaultKind::Kill, CONTROLLER).await).await.unwrap();
    let outcome =
        eventually("the deletion is answered", async || match lab.api.delete_guest("g").await {
            Err(problem) if problem.retryable => Err(problem.into()),
            outcome => Ok(outcome),
        });
    refused(outcome.await, Code::Invalid);
    lab.assert_runs(&living.id).await;
}
