//! A lost guest's saved copy is its user's data: it is named, and given up only on purpose.

use std::fs;

use anyhow::ensure;
use stillpoint_http::access::Scope;

use crate::afresh::afresh;
use crate::harness::*;
use crate::recovery::{lab_with_a_lost_guest, lose_in_a_move, recover};
use crate::rollouts::rolling;

#[tokio::test]
async fn a_backup_job_can_tell_a_last_copy_and_cannot_delete_it() {
    let (lab, saved) = lab_with_a_lost_guest().await;
    let new = NewToken::new("backup", Scope::Holds);
    let token = lab.api.create_token(new).await.unwrap().token;
    for api in [lab.client_config().api.clone(), vec![lab.host(A).await.api]] {
        let config = ClientConfig { api, token: token.clone(), ..lab.client_config().clone() };
        refused(Client::new(&config).unwrap().delete_snapshot(&saved.id).await, Code::Forbidden);
    }
    assert_eq!(lab.cli("snapshot list --json").await.json()["snapshots"][0]["last_copy"], true);
    assert!(lab.cli("snapshot list").await.done().contains("last copy"));
    recover(&lab, Recover::default()).await.unwrap();
}

#[tokio::test]
async fn excusing_its_keeper_does_not_give_up_a_saved_copy() {
    let (lab, saved) = lab_with_a_lost_guest().await;
    lab.fault(FaultKind::PowerOff, A).await;
    let order = Recover { excuse: vec![A.into()], host: Some(C.into()), ..afresh("first") };
    let outcome = lab.api.recover("g", order).await;
    assert!(refused(outcome, Code::AlreadyExists).detail.contains(&saved.id));
}

#[tokio::test]
async fn a_host_is_safe_to_reboot_only_once_the_last_copy_on_it_is_recovered_or_given_up() {
    for gives_up in [false, true] {
        let (lab, saved) = lab_with_a_lost_guest().await;
        let listed = lab.cli("host list").await;
        assert!(listed.code == 0 && listed.stderr.contains(&saved.id), "{listed:?}");
        let drain = lab.drain(&[A]).await;
        lab.cli(&format!("drain watch {drain} --wait-blocked 0s")).await.assert_fails(1, &saved.id);
        assert!(!lab.host(A).await.safe_to_reboot);
        match gives_up {
            true => lab.api.delete_guest("g").await.unwrap(),
            false => drop(recover(&lab, Recover::default()).await.unwrap()),
        }
        lab.wait_for_drain(&drain, DrainState::Done).await;
    }
}

#[tokio::test]
async fn a_rollout_passes_over_the_keeper_of_a_last_copy_and_says_why() {
    let (lab, saved) = lab_with_a_lost_guest().await;
    let id = lab.roll(rolling(&[A, C])).await;
    assert_eq!(lab.patch_next(&id).await, C);
    let names_it = |it: &Rollout| it.blockers.iter().any(|it| it.reason.contains(&saved.id));
    lab.until_rollout(&id, names_it).await;
    recover(&lab, Recover::default()).await.unwrap();
    assert_eq!(lab.patch_next(&id).await, A);
}

#[tokio::test]
async fn a_dry_run_names_a_last_copy_that_would_block_the_real_one() {
    let (lab, saved) = lab_with_a_lost_guest().await;
    for verb in ["drain", "rollout start"] {
        let ran = lab.cli(&format!("{verb} {A} --dry-run")).await;
        assert!(ran.code == 1 && ran.stdout.contains(&saved.id), "{ran:?}");
    }
}

#[tokio::test]
async fn retiring_its_keeper_gives_up_a_last_copy_only_on_request() {
    let (lab, saved) = lab_with_a_lost_guest().await;
    lab.fault(FaultKind::PowerOff, A).await;
    lab.cli(&format!("host retire {A}")).await.assert_fails(2, &saved.id);
    let retired = eventually("the host is retired", async || {
        let ran = lab.cli(&format!("host retire {A} --give-up-last-copies")).await;
        ensure!(ran.code == 0, "{ran:?}");
        Ok(ran)
    });
    assert!(retired.await.done().contains(&saved.id));
}

#[tokio::test]
async fn a_keeper_that_returns_brings_back_no_guest_whose_deletion_the_ledger_has_dropped() {
    let (lab, saved) = lab_with_a_lost_guest().await;
    let outage = lab.fault(FaultKind::PowerOff, A).await;
    lab.api.delete_guest("g").await.unwrap();
    lab.undo(lab.fault(FaultKind::Wipe, CONTROLLER).await).await.unwrap();
    lab.undo(outage).await.unwrap();
    refused(recover(&lab, Recover::default()).await, Code::NotFound);
    assert_eq!(lab.api.snapshot(&saved.id).await.unwrap().id, saved.id);
}

#[tokio::test]
async fn one_damaged_record_hides_no_other_guests_copy() {
    let lab = Lab::with(|config| config.hosts = 4).await;
    let other = lab.create(small("other")).await;
    let (_, reached) = lab.hold_at(Step::Committed, unhurried("other", C)).await;
    lab.fault(FaultKind::PowerOff, C).await;
    drop(reached);
    eventually("the host is retired", async || Ok(lab.api.retire(C).await?)).await;
    lab.assert_lost("other").await;
    let record = lab.node(A).unwrap().data_dir.join(format!("{}.recoveries", other.id));
    fs::write(record, "{\"outdated_be").unwrap();

    lab.create(small("g")).await;
    let saved = lose_in_a_move(&lab).await;
    lab.undo(lab.fault(FaultKind::Wipe, CONTROLLER).await).await.unwrap();
    assert_eq!(recover(&lab, Recover::default()).await.unwrap().id, saved.guest_id);
    let refusal = refused(lab.api.recover("other", Recover::default()).await, Code::Invalid);
    assert!(refusal.detail.contains(".recoveries"), "{refusal}");
}

#[tokio::test]
async fn a_damaged_copy_is_called_damaged_and_stays_its_guests() {
    let (lab, saved) = lab_with_a_lost_guest().await;
    let mut bytes = fs::read(&saved.path).unwrap();
    bytes[40] ^= 1;
    fs::write(&saved.path, bytes).unwrap();
    for order in [Recover::default(), afresh("first")] {
        assert!(
            refused(lab.api.recover("g", order).await, Code::Invalid).detail.contains("damaged")
        );
    }
    lab.undo(lab.fault(FaultKind::Kill, A).await).await.unwrap();
    eventually("the host reports the damage", async || {
        let problems = lab.host(A).await.problems;
        ensure!(problems.iter().any(|it| it.detail.contains(&saved.id)), "{problems:?}");
        Ok(())
    })
    .await;
    assert_eq!(lab.show("g").await.rescued, Some(saved.id.clone()));

    lab.api.delete_snapshot(&saved.id).await.unwrap();
    recover(&lab, afresh("second")).await.unwrap();
}

#[tokio::test]
async fn recovering_the_dead_host_starts_the_copy_that_the_other_has_saved() {
    let (lab, saved) = lab_with_a_lost_guest().await;
    let recovered = lab.cli(&format!("host recover {B} --powered-off {B}")).await;
    assert!(recovered.done().contains("saved copy"), "{recovered:?}");
    assert_eq!(lab.assert_runs("g").await.id, saved.guest_id);
}

#[tokio::test]
async fn an_old_ledger_learns_of_a_saved_copy_while_its_keeper_is_off() {
    let lab = Lab::with(|config| config.hosts = 4).await;
    lab.create(small("g")).await;
    let disk = lab.copy_disk(CONTROLLER).await.unwrap();
    let saved = crate::recovery::lose_in_a_move(&lab).await;
    lab.until_noted(C, &saved.id).await;
    lab.fault(FaultKind::PowerOff, A).await;
    lab.undo(lab.roll_back(&disk).await.unwrap()).await.unwrap();
    let retirement = eventually("the retirement is answered", async || {
        let ran = lab.cli(&format!("host retire {A}")).await;
        ensure!(ran.code != 3, "{ran:?}");
        Ok(ran)
    });
    retirement.await.assert_fails(2, &saved.id);
}

#[tokio::test]
async fn an_administrator_who_is_confined_to_labels_deletes_no_last_copy() {
    let lab = Lab::start().await;
    lab.create(small("g")).await;
    lab.cli("guest set g --label team=a").await.done();
    let saved = lose_in_a_move(&lab).await;
    let token = lab.cli("token create tenant --scope admin --label team=a").await.done().into();
    let tenant = Client::new(&ClientConfig { token, ..lab.client_config().clone() }).unwrap();
    refused(tenant.delete_snapshot(&saved.id).await, Code::Forbidden);
}
