//! After a power cut, lost guests are booted afresh, and never twice.

use std::time::Duration;

use anyhow::ensure;
use futures_util::future::join_all;

use crate::harness::*;
use crate::recovery::lose_in_a_move;

pub fn afresh(request_id: &str) -> Recover {
    Recover { afresh: true, request_id: Some(request_id.into()), ..Recover::default() }
}

async fn lab_with_a_lost_guest() -> (Lab, Guest) {
    let lab = Lab::start().await;
    let old = lab.create(small("g")).await;
    lab.bounce(FaultKind::PowerOff, A).await;
    lab.assert_lost("g").await;
    (lab, old)
}

#[tokio::test]
async fn one_command_boots_a_hosts_guests_with_their_definitions_and_rules() {
    let lab = Lab::start().await;
    let workload = Workload { seed: Some(7), write_rate: unit("0B/s"), ..Workload::default() };
    let labels = [("app".into(), "db".into())].into();
    lab.create(NewGuest { workload, labels, host: Some(B.into()), ..small("db") }).await;
    lab.move_to("db", A).await;
    lab.create(NewGuest { pinned: true, vcpus: 3, ..small("pinned") }).await;
    let (sum, before) =
        (lab.checksum("db").await, [lab.show("db").await, lab.show("pinned").await]);
    lab.bounce(FaultKind::PowerOff, A).await;
    for guest in &before {
        lab.assert_lost(&guest.name).await;
    }
    assert!(lab.cli("guest show db").await.done().contains("--afresh"));

    assert!(lab.cli(&format!("host recover {A}")).await.done().contains("booted afresh"));
    for old in before {
        let new = lab.show(&old.name).await;
        assert!(new.id != old.id && new.epoch > 1 << 32, "{new:?}");
        assert_eq!((new.state, new.host, new.rules), (GuestState::Running, old.host, old.rules));
        assert_eq!((new.vcpus, new.memory_bytes), (old.vcpus, old.memory_bytes));
    }
    assert_eq!(lab.checksum("db").await, sum);
    assert_eq!(lab.api.guests(Filter::default()).await.unwrap().items.len(), 2);
    assert!(lab.cli(&format!("host recover {A}")).await.done().contains("no lost guest"));
    lab.cli("host recover typo").await.assert_fails(3, "no host");
}

#[tokio::test]
async fn no_resume_succeeds_for_a_hold_that_went_with_the_lost_guest() {
    let lab = Lab::start().await;
    lab.create(small("g")).await;
    lab.cli("guest pause g --ttl 10m --request-id job").await.done();
    lab.bounce(FaultKind::PowerOff, A).await;
    lab.assert_lost("g").await;
    lab.api.recover("g", afresh("first")).await.unwrap();
    lab.cli("guest resume g --pause-request-id job").await.assert_fails(3, "too_old");
    lab.assert_runs("g").await;
}

#[tokio::test]
async fn a_hosts_guests_wait_together_for_its_silent_machine() {
    const GUESTS: u64 = 20;
    let lab = Lab::start().await;
    for number in 0..GUESTS {
        lab.create(small(&format!("g{number}"))).await;
    }
    lab.fault(FaultKind::Freeze, A).await;
    lab.retire_alive(A).await;
    let began = std::time::Instant::now();
    let ran = lab.cli(&format!("host recover {A} --powered-off {A} --excuse {A}")).await;
    assert!(began.elapsed().as_secs() < GUESTS, "each has waited its second in turn");
    assert_eq!(ran.done().matches("booted afresh").count() as u64, GUESTS);
}

#[tokio::test]
async fn of_many_tries_at_once_one_boots_it_and_only_its_repeat_succeeds() {
    let (lab, old) = lab_with_a_lost_guest().await;
    let requests = Vec::from_iter((0..8).map(|number| format!("try-{number}")));
    let answers = join_all(requests.iter().map(|it| lab.api.recover("g", afresh(it)))).await;
    assert_eq!(answers.iter().flatten().count(), 1, "{answers:?}");
    assert_eq!(lab.guest_processes(None).len(), 1);
    let winner = &requests[answers.iter().position(Result::is_ok).unwrap()];
    let new = lab.assert_runs("g").await;
    for guest in ["g", &old.id] {
        assert_eq!(lab.api.recover(guest, afresh(winner)).await.unwrap().guest.id, new.id);
    }
    refused(lab.api.recover("g", afresh("another")).await, Code::TooLate);
}

#[tokio::test]
async fn it_waits_for_every_host_and_a_refusal_keeps_the_definition() {
    let (lab, old) = lab_with_a_lost_guest().await;
    lab.fault(FaultKind::Kill, C).await;
    let waits = refused(lab.api.recover("g", afresh("first")).await, Code::Unreachable);
    assert!(waits.detail.contains(C), "{waits}");

    let excusing =
        |host: &str| Recover { excuse: vec![C.into()], host: Some(host.into()), ..afresh("first") };
    lab.api.cordon(A).await.unwrap();
    refused(lab.api.recover("g", excusing(A)).await, Code::NoCapacity);
    assert_eq!(lab.show("g").await.id, old.id);
    assert_eq!(lab.api.recover("g", excusing(B)).await.unwrap().guest.host, B);
}

#[tokio::test]
async fn a_ledger_that_has_forgotten_the_successor_boots_no_second() {
    let (lab, old) = lab_with_a_lost_guest().await;
    let disk = lab.copy_disk(CONTROLLER).await.unwrap();
    let new = lab.api.recover("g", afresh("first")).await.unwrap().guest;
    lab.undo(lab.roll_back(&disk).await.unwrap()).await.unwrap();
    eventually("the ledger has found the successor", async || {
        lab.api.recover(&old.id, afresh("second")).await.unwrap_err();
        ensure!(lab.api.guest("g").await?.id == new.id);
        Ok(())
    })
    .await;
    lab.api.recover(&old.id, afresh("second")).await.unwrap_err();
    assert_eq!(lab.guest_processes(None).len(), 1);
}

#[tokio::test]
async fn a_saved_copy_is_never_passed_over() {
    let lab = Lab::start().await;
    let old = lab.create(small("g")).await;
    let saved = lose_in_a_move(&lab).await;
    let refusal = refused(lab.api.recover("g", afresh("first")).await, Code::AlreadyExists);
    assert!(refusal.detail.contains(&saved.id), "{refusal}");
    let home = lab.show("g").await.host;
    lab.cli(&format!("host recover {home} --powered-off {B}")).await.done();
    assert_eq!(lab.assert_runs("g").await.id, old.id);
}

/// Waits until just these guests are listed.
async fn assert_listed(lab: &Lab, ids: &[&str]) {
    eventually("no other guest is listed", async || {
        let listed = lab.api.guests(Filter::default()).await?.items;
        ensure!(listed.iter().map(|it| &*it.id).eq(ids.iter().copied()), "{listed:?}");
        Ok(())
    })
    .await;
}

#[tokio::test]
async fn a_controller_that_dies_during_the_boot_leaves_one_guest() {
    let lab = Lab::start().await;
    let old = lab.create(full("g", "128MiB")).await;
    lab.fault(FaultKind::KillGuest, A).await;
    lab.assert_lost("g").await;
    let api = lab.client();
    let boot = tokio::spawn(async move { api.recover("g", afresh("first")).await });
    eventually("it boots", async || {
        ensure!(lab.guest_processes(None).len() == 1);
        Ok(())
    })
    .await;
    let outage = lab.fault(FaultKind::Kill, CONTROLLER).await;
    boot.abort();
    lab.recover(outage).await;
    let new = lab.assert_runs("g").await;
    assert_ne!(new.id, old.id);
    assert_listed(&lab, &[&new.id]).await;
}

/// The site has lost power with `g` on A, and C has not come back.
async fn lab_that_awaits_a_host() -> Lab {
    let lab = Lab::start().await;
    lab.create(small("g")).await;
    let ledger = lab.fault(FaultKind::Kill, CONTROLLER).await;
    lab.fault(FaultKind::PowerOff, C).await;
    lab.undo(lab.fault(FaultKind::PowerOff, A).await).await.unwrap();
    lab.undo(ledger).await.unwrap();
    eventually("the guest is missed", async || {
        let problem = lab.api.guest("g").await.unwrap_err();
        ensure!(problem.detail.contains("may be elsewhere"), "{problem}");
        Ok(())
    })
    .await;
    lab
}

#[tokio::test]
async fn a_boot_that_excuses_an_awaited_host_replaces_the_lost_guest() {
    let lab = lab_that_awaits_a_host().await;
    let order = Recover { excuse: vec![C.into()], ..afresh("first") };
    refused(lab.api.recover("g", order).await, Code::Unreachable);
    let order = Recover { powered_off: vec![C.into()], ..afresh("first") };
    let new = lab.api.recover("g", order).await.unwrap().guest;
    assert_listed(&lab, &[&new.id]).await;
}

#[tokio::test]
async fn recovering_a_host_says_whom_it_waits_for() {
    let lab = lab_that_awaits_a_host().await;
    lab.cli(&format!("host recover {A}")).await.assert_fails(3, C);
    lab.cli(&format!("host recover {A} --powered-off {C}")).await.done();
    // Only C may have had a stop, if A's disk is old.
    lab.resume("g", lab.assert_still("g").await.holds[0].epoch).await;
    lab.assert_runs("g").await;
    lab.fault(FaultKind::PowerOff, A).await;
    lab.cli(&format!("host recover {A} --powered-off {C}")).await.assert_fails(3, A);
}

#[tokio::test]
async fn an_old_ledger_brings_back_no_lost_guest_that_was_deleted_or_replaced() {
    let lab = Lab::start().await;
    for name in ["deleted", "replaced"] {
        lab.create(small(name)).await;
    }
    let disk = lab.copy_disk(CONTROLLER).await.unwrap();
    lab.bounce(FaultKind::PowerOff, A).await;
    for name in ["deleted", "replaced"] {
        lab.assert_lost(name).await;
    }
    lab.api.delete_guest("deleted").await.unwrap();
    let new = lab.api.recover("replaced", afresh("first")).await.unwrap().guest;
    lab.recover(lab.roll_back(&disk).await.unwrap()).await;
    assert_listed(&lab, &[&new.id]).await;
    assert_eq!(lab.api.recover("replaced", afresh("first")).await.unwrap().guest.id, new.id);
}

#[tokio::test]
async fn a_request_id_that_made_another_guest_is_refused() {
    let lab = Lab::start().await;
    let a = lab.create(NewGuest { request_id: Some("made".into()), ..small("a") }).await;
    let b = lab.create(small("b")).await;
    lab.bounce(FaultKind::PowerOff, A).await;
    for name in ["a", "b"] {
        lab.assert_lost(name).await;
    }
    refused(lab.api.recover("a", afresh("made")).await, Code::Invalid);
    lab.api.recover(&a.id, afresh("first")).await.unwrap();
    refused(lab.api.recover(&b.id, afresh("first")).await, Code::Invalid);
}

#[tokio::test]
async fn a_hung_disk_that_never_had_the_guest_does_not_hold_up_its_boot() {
    let lab = Lab::with(crate::disks::with_bad_disks).await;
    lab.api.snapshots(Filter::default()).await.unwrap();
    let _hung = crate::disks::spoil(&lab, C, "hung");
    lab.create(small("g")).await;
    lab.fault(FaultKind::KillGuest, A).await;
    lab.assert_lost("g").await;
    lab.api.recover("g", afresh("first")).await.unwrap();
}

#[tokio::test]
async fn a_deleted_guest_that_a_host_still_runs_is_stopped_and_stays_deleted() {
    let lab = Lab::start().await;
    let old = lab.create(small("g")).await;
    let disk = lab.copy_disk(CONTROLLER).await.unwrap();
    lab.move_to("g", B).await;
    lab.assert_tidy().await;
    let away = lab.fault(FaultKind::Kill, B).await;
    lab.undo(lab.roll_back(&disk).await.unwrap()).await.unwrap();
    eventually("the host is excused", async || Ok(lab.api.excuse(B, None).await?)).await;
    lab.assert_lost("g").await;
    let order = Recover { powered_off: vec![B.into()], excuse: vec![B.into()], ..afresh("first") };
    let new = lab.api.recover("g", order).await.unwrap().guest;

    lab.undo(away).await.unwrap();
    eventually("the old guest is stopped, and its host says so", async || {
        let listed = lab.api.guests(Filter::default()).await?.items;
        assert_eq!(Vec::from_iter(listed.iter().map(|it| &it.id)), [&new.id]);
        ensure!(lab.host_client(B)?.guest(&old.id).await?.state == GuestState::Paused);
        ensure!(lab.host(B).await.problems.iter().any(|it| it.detail.contains(&old.id)));
        Ok(())
    })
    .await;
    lab.api.delete_guest(&old.id).await.unwrap();
    assert_eq!(lab.guest_processes(None).len(), 1);
    lab.assert_runs("g").await;
}

#[tokio::test]
async fn the_repeat_of_a_lost_guests_deletion_waits_for_a_host_to_store_it() {
    let (lab, old) = lab_with_a_lost_guest().await;
    let outages = join_all([A, B, C].map(|host| lab.fault(FaultKind::Kill, host))).await;
    for guest in ["g", &old.id, "g"] {
        refused(lab.api.delete_guest(guest).await, Code::Unreachable);
    }
    for outage in outages {
        lab.recover(outage).await;
    }
    refused(lab.api.delete_guest("g").await, Code::NotFound);
}

#[tokio::test]
async fn a_deletion_outlives_an_old_ledger_and_its_hosts_disk() {
    let lab = Lab::start().await;
    lab.create(small("g")).await;
    let disk = lab.copy_disk(CONTROLLER).await.unwrap();
    lab.api.delete_guest("g").await.unwrap();
    let outage = lab.roll_back(&disk).await.unwrap();
    lab.undo(lab.fault(FaultKind::Wipe, A).await).await.unwrap();
    lab.undo(outage).await.unwrap();
    let list = async || Ok(lab.api.guests(Filter::default()).await?.items);
    assert!(
        eventually("guests are listed", list).await.is_empty(),
        "the deleted guest is listed again"
    );
}

#[tokio::test]
async fn a_lost_guest_outlives_the_ledger() {
    let (lab, old) = lab_with_a_lost_guest().await;
    until_carried(&lab, &old).await;
    lab.undo(lab.fault(FaultKind::Wipe, CONTROLLER).await).await.unwrap();
    let list = async || Ok(lab.api.guests(Filter::default()).await?.items);
    assert!(!eventually("guests are listed", list).await.is_empty(), "the lost guest is forgotten");
}

#[tokio::test]
async fn a_lost_guest_outlives_a_ledger_that_is_lost_at_once() {
    let lab = Lab::start().await;
    let old = lab.create(small("g")).await;
    lab.until_noted(A, &old.id).await;
    lab.bounce(FaultKind::PowerOff, A).await;
    lab.assert_lost("g").await;
    lab.undo(lab.fault(FaultKind::Wipe, CONTROLLER).await).await.unwrap();
    assert_listed(&lab, &[&old.id]).await;
    lab.assert_lost("g").await;
}

async fn until_carried(lab: &Lab, lost: &Guest) {
    lab.until_noted(B, &format!("loss/{}", lost.id)).await;
}

#[tokio::test]
async fn a_retired_hosts_guest_is_booted_as_it_was_after_a_lost_ledger() {
    let lab = Lab::start().await;
    let workload = Workload { seed: Some(7), write_rate: unit("0B/s"), ..Workload::default() };
    let labels = [("app".into(), "db".into())].into();
    let old = lab.create(NewGuest { workload, labels, ..small("g") }).await;
    let sum = lab.checksum("g").await;
    lab.fault(FaultKind::PowerOff, A).await;
    eventually("the host is retired", async || Ok(lab.api.retire(A).await?)).await;
    until_carried(&lab, &old).await;
    lab.undo(lab.fault(FaultKind::Wipe, CONTROLLER).await).await.unwrap();
    assert_listed(&lab, &[&old.id]).await;
    lab.assert_lost("g").await;

    refused(lab.api.recover("g", afresh("first")).await, Code::Unreachable);
    let order = Recover { powered_off: vec![A.into()], ..afresh("first") };
    let new = lab.api.recover("g", order).await.unwrap().guest;
    assert_eq!((&new.rules, lab.checksum("g").await), (&old.rules, sum));
    lab.undo(lab.fault(FaultKind::Wipe, CONTROLLER).await).await.unwrap();
    assert_listed(&lab, &[&new.id]).await;
}

#[tokio::test]
async fn only_the_guests_that_die_together_with_the_ledger_are_lost() {
    let lab = Lab::start().await;
    let mut guests = Vec::new();
    for name in ["dead", "deleted", "moved"] {
        guests.push(lab.create(small(name)).await.id);
    }
    let notes = lab.until_noted(A, &guests[2]).await;
    lab.api.delete_guest("deleted").await.unwrap();
    lab.move_to("moved", B).await;
    lab.assert_tidy().await;
    let ledger = lab.fault(FaultKind::Wipe, CONTROLLER).await;
    let power = lab.fault(FaultKind::PowerOff, A).await;
    std::fs::write(lab.notes_of(A), notes).unwrap();
    lab.undo(power).await.unwrap();
    lab.recover(ledger).await;
    assert_listed(&lab, &[&guests[0], &guests[2]]).await;
    lab.assert_runs("moved").await;
    lab.assert_lost("dead").await;
    lab.cli(&format!("host recover {A}")).await.done();
    lab.assert_runs("dead").await;
}

#[tokio::test]
async fn recovering_a_host_fails_while_the_other_host_of_a_move_saves_its_guest() {
    let lab = Lab::with(crate::disks::with_bad_disks).await;
    let old = lab.create(small("g")).await;
    let (_, reached) = lab.hold_at(Step::Committed, unhurried("g", B)).await;
    let stalled = crate::disks::spoil(&lab, A, "stalled");
    lab.fault(FaultKind::PowerOff, B).await;
    drop(reached);
    eventually("the host is retired", async || Ok(lab.api.retire(B).await?)).await;
    let line = format!("host recover {B} --powered-off {B}");
    lab.cli(&line).await.assert_fails(3, "g may be lost");
    drop(stalled);
    eventually("it is recovered", async || {
        let ran = lab.cli(&line).await;
        ensure!(ran.code == 0, "{ran:?}");
        Ok(())
    })
    .await;
    assert_eq!(lab.assert_runs("g").await.id, old.id);
}

#[tokio::test]
async fn a_guest_is_not_deleted_while_its_recovery_fetches_it() {
    let lab = Lab::with(crate::disks::with_bad_disks).await;
    lab.create(small("g")).await;
    lose_in_a_move(&lab).await;
    let (stalled, api) = (crate::disks::spoil(&lab, C, "stalled"), lab.client());
    let order = Recover { host: Some(C.into()), powered_off: vec![B.into()], ..Recover::default() };
    let recovery = tokio::spawn(async move { api.recover("g", order).await });
    eventually("the recovery has begun", async || {
        ensure!(lab.host(C).await.reserved_bytes > 0);
        Ok(())
    })
    .await;
    refused(lab.api.delete_guest("g").await, Code::Unreachable);
    drop(stalled);
    recovery.await.unwrap().unwrap();
    lab.api.delete_guest("g").await.unwrap();
    assert!(lab.guest_processes(None).is_empty());
}

#[tokio::test]
async fn recovering_a_host_succeeds_while_its_guests_restart_by_themselves() {
    let lab = Lab::start().await;
    let names = Vec::from_iter((0..16).map(|number| format!("g{number}")));
    for name in &names {
        lab.cli(&format!("guest create {name} --host {A} --memory 1MiB --restart on-failure"))
            .await
            .done();
    }
    let cut = lab.fault(FaultKind::PowerOff, A).await;
    // The restarts wait for these keepers of the stops, until the command has listed the guests.
    let keepers = [lab.fault(FaultKind::Freeze, B).await, lab.fault(FaultKind::Freeze, C).await];
    lab.undo(cut).await.unwrap();
    let lost = Filter { state: Some("lost".into()), ..Filter::default() };
    eventually("all are listed as lost", async || {
        ensure!(lab.api.guests(lost.clone()).await?.items.len() == names.len());
        Ok(())
    })
    .await;
    let thaw = async {
        sleep(Duration::from_millis(500)).await;
        for keeper in keepers {
            lab.undo(keeper).await.unwrap();
        }
    };
    let line = format!("host recover {A}");
    tokio::join!(lab.cli(&line), thaw).0.done();
    for name in &names {
        assert_ne!(lab.show(name).await.state, GuestState::Lost);
    }
}

#[tokio::test]
async fn recovering_a_host_takes_a_copy_that_is_saved_after_the_guest_was_listed() {
    let lab = Lab::start().await;
    let old = lab.create(small("g")).await;
    let (_, reached) = lab.hold_at(Step::Given, unhurried("g", B)).await;
    let power = lab.fault(FaultKind::PowerOff, A).await;
    drop(reached);
    lab.undo(lab.fault(FaultKind::Kill, CONTROLLER).await).await.unwrap();
    lab.undo(power).await.unwrap();
    eventually("it runs again", async || {
        let ran = lab.cli(&format!("host recover {A}")).await;
        assert!(!ran.stderr.contains("has a saved copy"), "{ran:?}");
        let now = lab.api.guest("g").await?;
        ensure!(now.state == GuestState::Running, "{ran:?}");
        Ok(())
    })
    .await;
    assert_eq!(lab.assert_runs("g").await.id, old.id);
}

#[tokio::test]
async fn the_repeat_of_a_create_fails_if_its_guest_is_lost() {
    let lab = Lab::start().await;
    let create = "guest create g --host host-0 --memory 4MiB --request-id once";
    lab.cli(create).await.done();
    lab.bounce(FaultKind::PowerOff, A).await;
    lab.assert_lost("g").await;
    lab.cli(create).await.assert_fails(3, "guest recover g");
}

#[tokio::test]
async fn the_repeat_of_a_recovery_fails_if_its_guest_is_lost() {
    let lab = Lab::start().await;
    lab.create(small("g")).await;
    lose_in_a_move(&lab).await;
    let recover = &format!("guest recover g --powered-off {B} --request-id once");
    lab.cli(recover).await.done();
    let host = lab.show("g").await.host;
    lab.bounce(FaultKind::PowerOff, &host).await;
    lab.assert_lost("g").await;
    lab.cli(recover).await.assert_fails(3, "guest recover g");
}
