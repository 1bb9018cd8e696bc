//! After a power cut, lost guests are booted afresh, and never twice.

use anyhow::ensure;
use futures_util::future::join_all;

use crate::harness::*;
use crate::recovery::lose_in_a_move;

fn afresh(request_id: &str) -> Recover {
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
    lab.cli(&format!("host recover {home}")).await.done();
    assert_eq!(lab.assert_runs("g").await.id, old.id);
}
