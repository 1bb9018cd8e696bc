//! A guest's last copy is saved, and `guest recover` starts it once.

mod last_copies;
mod namesakes;
mod stops;
mod strays;

use std::fs;

use futures_util::future::join_all;

use crate::harness::*;

const D: &str = "host-3";

async fn four_hosts() -> Lab {
    Lab::with(|config| config.hosts = 4).await
}

/// Moves `g` from A to B, whose machine dies when it may run the guest, and is retired.
pub async fn lose_in_a_move(lab: &Lab) -> Snapshot {
    lose_in_a_move_after(lab, || ()).await
}

pub async fn lose_in_a_move_after(lab: &Lab, once_sealed: impl FnOnce()) -> Snapshot {
    let (_, reached) = lab.hold_at(Step::Committed, unhurried("g", B)).await;
    once_sealed();
    lab.fault(FaultKind::PowerOff, B).await;
    drop(reached);
    eventually("the host is retired", async || Ok(lab.api.retire(B).await?)).await;
    lab.assert_lost("g").await;
    let rescued = lab.show("g").await.rescued.expect("a loss and its saved copy show together");
    eventually("the last copy has ended", async || {
        anyhow::ensure!(lab.guest_processes(Some(A)).is_empty());
        Ok(())
    })
    .await;
    lab.api.snapshot(&rescued).await.unwrap()
}

async fn rescued(lab: &Lab) -> String {
    eventually("the guest is lost, and has a saved copy", async || {
        let now = lab.api.guest("g").await?;
        anyhow::ensure!(now.state == GuestState::Lost, "{now:?}");
        now.rescued.ok_or_else(|| anyhow::anyhow!("it has none"))
    })
    .await
}

pub async fn lab_with_a_lost_guest() -> (Lab, Snapshot) {
    let lab = four_hosts().await;
    lab.create(small("g")).await;
    let saved = lose_in_a_move(&lab).await;
    (lab, saved)
}

/// For a guest that was lost with B.
fn on(host: &str) -> Recover {
    Recover { host: Some(host.into()), powered_off: vec![B.into()], ..Recover::default() }
}

/// Waits out refusals that may pass, and says of each retired host that its machine is off.
pub async fn recover(lab: &Lab, order: Recover) -> Result<Guest> {
    eventually("the recovery is answered", async || {
        let retired = Filter { state: Some("retired".into()), ..Filter::default() };
        let powered_off =
            lab.api.hosts(retired).await?.items.into_iter().map(|it| it.name).collect();
        match lab.api.recover("g", Recover { powered_off, ..order.clone() }).await {
            Err(problem) if problem.retryable => Err(problem.into()),
            outcome => Ok(outcome.map(|recovered| recovered.guest)),
        }
    })
    .await
}

#[tokio::test]
async fn a_lost_guest_comes_back_on_another_host_with_its_id_holds_receipts_and_run_state() {
    let lab = four_hosts().await;
    lab.create(small("g")).await;
    let pause = || Pause { request_id: Some("job".into()), ..forever() };
    let (hold, asleep) = (lab.api.pause("g", pause()).await.unwrap(), lab.suspend("g").await);
    let (sum, before) = (lab.checksum("g").await, lab.show("g").await);
    let saved = lose_in_a_move(&lab).await;
    assert!(lab.cli("snapshot list").await.done().contains(&saved.id));
    assert!(lab.cli("guest show g").await.done().contains("guest recover g"));
    let listed = lab.api.guests(Filter::default()).await.unwrap().items;
    assert_eq!(listed[0].rescued.as_ref(), Some(&saved.id));
    lab.api.cordon(A).await.unwrap();

    let recovered = lab.cli(&format!("guest recover g --powered-off {B}")).await;
    assert!(recovered.done().contains("later writes"), "{recovered:?}");
    let after = lab.assert_still("g").await;
    assert!([C, D].contains(&&*after.host) && after.epoch > before.epoch + (1 << 30), "{after:?}");
    let raised = Vec::from_iter(before.steps.iter().map(|it| it + 10u64.pow(12)));
    assert_eq!((&after.id, &after.steps, after.moves), (&before.id, &raised, 0));
    assert_eq!((after.state, after.rescued), (GuestState::Suspended, None));
    assert_eq!(Vec::from_iter(after.holds.iter().map(|it| it.epoch)), [hold.epoch]);
    assert_eq!(lab.checksum("g").await, sum);
    assert_eq!(lab.api.pause("g", pause()).await.unwrap(), hold);
    assert_eq!(lab.api.snapshots(Filter::default()).await.unwrap().items, []);

    lab.wake("g", asleep).await;
    lab.resume("g", hold.epoch).await;
    lab.api.uncordon(A).await.unwrap();
    lab.move_to("g", A).await;
    assert_eq!(lab.assert_at("g", A, GuestState::Running).await.moves, 1);
    lab.assert_tidy().await;
}

#[tokio::test]
async fn a_recovered_guests_new_host_has_its_rules_by_the_answer() {
    let lab = four_hosts().await;
    let labels = [("app".into(), "db".into())].into();
    let rules = lab.create(NewGuest { labels, ..small("g") }).await.rules;
    lose_in_a_move(&lab).await;
    recover(&lab, on(C)).await.unwrap();
    assert_eq!(lab.host_client(C).unwrap().guest("g").await.unwrap().rules, rules);
}

#[tokio::test]
async fn of_many_recoveries_at_once_one_starts_the_guest_and_its_repeat_finds_it() {
    let (lab, _) = lab_with_a_lost_guest().await;
    let orders: Vec<_> = (0..9)
        .map(|n| Recover { request_id: Some(format!("try-{n}")), ..on([A, C, D][n % 3]) })
        .collect();
    let outcomes = join_all(orders.iter().map(|order| recover(&lab, order.clone()))).await;
    let won: Vec<_> =
        orders.iter().zip(outcomes).filter_map(|(it, guest)| Some((it, guest.ok()?))).collect();
    let [(order, guest)] = &*won else { panic!("{won:?}") };
    assert_eq!(lab.guest_processes(None).len(), 1);
    assert_eq!(recover(&lab, (*order).clone()).await.unwrap().pid, guest.pid);
    lab.assert_at("g", &guest.host, GuestState::Running).await;
}

#[tokio::test]
async fn no_old_disk_of_the_ledger_or_of_the_keeper_starts_a_guest_again() {
    let (lab, saved) = lab_with_a_lost_guest().await;
    let (ledger, keeper) =
        (lab.copy_disk(CONTROLLER).await.unwrap(), lab.copy_disk(A).await.unwrap());
    recover(&lab, on(C)).await.unwrap();
    let roll_back = async || {
        let outage = lab.roll_back(&ledger).await.unwrap();
        lab.undo(lab.roll_back(&keeper).await.unwrap()).await.unwrap();
        lab.undo(outage).await.unwrap();
    };
    roll_back().await;
    refused(recover(&lab, on(D)).await, Code::TooLate);
    lab.assert_at("g", C, GuestState::Running).await;

    lab.fault(FaultKind::KillGuest, C).await;
    lab.assert_lost("g").await;
    roll_back().await;
    assert!(refused(recover(&lab, on(D)).await, Code::TooLate).detail.contains(&saved.id));
    assert_eq!(lab.guest_processes(None).len(), 0);
    lab.wait_for_drain(&lab.drain(&[A]).await, DrainState::Done).await;
}

#[tokio::test]
async fn a_saved_copy_outlives_the_ledger_and_a_host_that_does_not_answer_is_named() {
    let (lab, saved) = lab_with_a_lost_guest().await;
    lab.undo(lab.fault(FaultKind::Wipe, CONTROLLER).await).await.unwrap();
    assert_eq!(rescued(&lab).await, saved.id);

    let _down = lab.fault(FaultKind::Kill, D).await;
    let problem = refused(lab.api.recover("g", on(C)).await, Code::Unreachable);
    assert!(problem.detail.contains(D), "{problem}");
    assert_ne!(lab.cli(&format!("guest recover g --powered-off {B} --excuse {C}")).await.code, 0);
    assert_eq!(lab.guest_processes(None).len(), 0);
    lab.cli(&format!("guest recover g --powered-off {B} --excuse {D}")).await.done();
    assert_eq!(lab.assert_at("g", A, GuestState::Running).await.id, saved.guest_id);
}

#[tokio::test]
async fn a_recovery_that_fails_half_way_leaves_the_saved_copy_for_the_next() {
    let lab = Lab::with(|config| {
        config.hosts = 4;
        crate::disks::with_bad_disks(config);
    })
    .await;
    lab.create(small("g")).await;
    let saved = lose_in_a_move(&lab).await;

    let whole = fs::read(&saved.path).unwrap();
    fs::write(&saved.path, &whole[..whole.len() - 1]).unwrap();
    for host in [A, C] {
        assert!(refused(recover(&lab, on(host)).await, Code::Invalid).detail.contains("cut short"));
    }
    fs::write(&saved.path, whole).unwrap();

    // The host dies with the claim made and the file half copied.
    let stalled = crate::disks::spoil(&lab, C, "stalled");
    let api = lab.client();
    let first = tokio::spawn(async move { api.recover("g", on(C)).await });
    eventually("the copying has begun", async || {
        let mut names = fs::read_dir(lab.node(C)?.data_dir)?.flatten().map(|it| it.file_name());
        anyhow::ensure!(names.any(|name| name.to_string_lossy().starts_with(&saved.guest_id)));
        Ok(())
    })
    .await;
    assert!(refused(lab.api.recover("g", on(D)).await, Code::Unreachable).detail.contains(C));
    first.abort();
    let outage = lab.fault(FaultKind::PowerOff, C).await;
    drop(stalled);
    lab.undo(outage).await.unwrap();

    assert_eq!(rescued(&lab).await, saved.id);
    recover(&lab, on(D)).await.unwrap();
    lab.assert_at("g", D, GuestState::Running).await;
    assert_eq!(lab.guest_processes(None).len(), 1);
}

#[tokio::test]
async fn only_a_lost_guest_with_a_saved_copy_is_recovered() {
    let (lab, saved) = lab_with_a_lost_guest().await;
    lab.create(NewGuest { host: Some(C.into()), ..small("h") }).await;
    assert!(refused(lab.api.recover("h", on(D)).await, Code::TooLate).detail.contains("not lost"));
    refused(lab.api.recover("nobody", on(D)).await, Code::NotFound);

    lab.api.delete_snapshot(&saved.id).await.unwrap();
    refused(recover(&lab, on(D)).await, Code::Lost);
    eventually("the guest has no saved copy", async || {
        anyhow::ensure!(lab.show("g").await.rescued.is_none());
        Ok(())
    })
    .await;
}

#[tokio::test]
async fn a_guest_whose_host_cannot_be_asked_is_not_called_alive() {
    let lab = four_hosts().await;
    lab.create(small("g")).await;
    let outage = lab.fault(FaultKind::PowerOff, A).await;
    let problem = refused(lab.api.recover("g", on(C)).await, Code::Unreachable);
    assert!(problem.retryable, "{problem}");
    lab.undo(outage).await.unwrap();
    refused(recover(&lab, on(C)).await, Code::Lost);
}

#[tokio::test]
async fn a_move_says_lost_though_its_guest_was_deleted_before_its_destination_answered() {
    let lab = four_hosts().await;
    lab.create(small("g")).await;
    let (id, reached) = lab.hold_at(Step::Copying, unhurried("g", B)).await;
    let outage = lab.fault(FaultKind::Kill, B).await;
    lab.fault(FaultKind::PowerOff, A).await;
    drop(reached);
    eventually("the host is retired", async || Ok(lab.api.retire(A).await?)).await;
    lab.assert_lost("g").await;
    lab.api.delete_guest("g").await.unwrap();
    assert_eq!(lab.api.migration(&id).await.unwrap().landed, None);

    lab.undo(outage).await.unwrap();
    eventually("the move says where it landed", async || {
        let now = lab.api.migration(&id).await?;
        anyhow::ensure!(now.landed == Some(Landed::Lost), "{now:?}");
        Ok(())
    })
    .await;
}

#[tokio::test]
async fn deleting_a_lost_guest_leaves_an_ordinary_snapshot_that_no_new_ledger_brings_back() {
    let (lab, saved) = lab_with_a_lost_guest().await;
    lab.api.delete_guest("g").await.unwrap();
    lab.undo(lab.fault(FaultKind::Wipe, CONTROLLER).await).await.unwrap();
    refused(recover(&lab, on(C)).await, Code::NotFound);
    lab.cli(&format!("snapshot restore {} --name twin", saved.id)).await.done();
}

#[tokio::test]
async fn a_destinations_copy_is_recovered_too_and_so_is_a_guest_that_is_lost_twice() {
    let lab = four_hosts().await;
    lab.create_in(GuestState::Paused, "g").await;
    let (sum, hold) = (lab.checksum("g").await, lab.show("g").await.holds[0].epoch);
    let (_, reached) = lab.hold_at(Step::Verified, unhurried("g", C)).await;
    let outage = lab.fault(FaultKind::Reimage, A).await;
    drop(reached);
    lab.undo(outage).await.unwrap();
    assert_eq!(snapshot_host(&rescued(&lab).await), Some(C));
    let first = Recover { request_id: Some("first".into()), ..on(A) };
    let epoch = recover(&lab, first.clone()).await.unwrap().epoch;

    lose_in_a_move(&lab).await;
    assert_eq!(recover(&lab, first).await.unwrap().state, GuestState::Lost, "a repeat acted");
    assert!(recover(&lab, on(D)).await.unwrap().epoch > epoch + (1 << 30));
    assert_eq!(lab.checksum("g").await, sum);
    lab.resume("g", hold).await;
    lab.assert_at("g", D, GuestState::Running).await;
}

#[tokio::test]
async fn a_drain_names_the_saved_copy_and_the_guest_is_recovered_off_its_cordoned_host() {
    let lab = Lab::start().await;
    lab.create_in(GuestState::Suspended, "g").await;
    lab.api.cordon(C).await.unwrap();
    let trap = lab.trap(Step::Committed, |_| true).unwrap();
    let drain = lab.command(&format!("drain {A} --max-blackout 20s")).spawn().unwrap();
    let reached = patiently("the move", trap.sprung()).await;
    let outage = lab.fault(FaultKind::Reimage, B).await;
    drop(reached);
    lab.undo(outage).await.unwrap();
    let (drained, saved) = (finish(drain).await, rescued(&lab).await);
    assert!(drained.code != 0 && drained.stderr.contains(&saved), "{drained:?}");

    // The emptied host may be patched first.
    lab.bounce(FaultKind::PowerOff, A).await;
    recover(&lab, Recover::default()).await.unwrap();
    lab.assert_at("g", B, GuestState::Suspended).await;
}

#[tokio::test]
async fn recoveries_under_load_and_dying_daemons_start_the_guest_once() {
    let (lab, saved) = lab_with_a_lost_guest().await;
    lab.create(NewGuest { host: Some(C.into()), ..small("busy") }).await;
    let is_over = std::cell::Cell::new(false);
    let load = async {
        while !is_over.get() {
            let _ = lab.api.take_snapshot("busy", Once::default()).await;
            let _ = lab.api.migrate(NewMigration { to: None, ..moving("busy", A) }).await;
            sleep(A_WHILE).await;
        }
    };
    let faults = async {
        for node in [D, A, C, CONTROLLER, D, A] {
            let tries = join_all([A, C, D].map(|host| lab.api.recover("g", on(host))));
            let (_, outage) = tokio::join!(tries, async {
                sleep(std::time::Duration::from_millis(15)).await;
                let outage = lab.fault(FaultKind::Kill, node).await;
                lab.undo(outage).await
            });
            outage.unwrap();
            lab.ready().await.unwrap();
        }
        is_over.set(true);
    };
    tokio::join!(load, faults);
    if let Err(problem) = recover(&lab, Recover::default()).await {
        assert!(problem.detail.contains("not lost"), "{problem}");
    }
    assert_eq!(lab.assert_runs("g").await.id, saved.guest_id);
    lab.assert_tidy().await;
    assert_eq!(lab.guest_processes(None).len(), 2);
}

#[tokio::test]
async fn the_stuck_hold_of_a_guest_that_does_not_answer_goes_on_ageing() {
    let lab = Lab::start().await;
    lab.create(small("g")).await;
    lab.pause("g").await;
    let older_than = async |age_s: f64| {
        let oldest = lab.api.census().await?.oldest_hold.filter(|it| it.age_s > age_s);
        oldest.map(|it| it.age_s).ok_or_else(|| anyhow::anyhow!("no hold is so old"))
    };
    let age_s = eventually("the hold is reported", async || older_than(0.0).await).await;
    let _frozen = lab.fault(FaultKind::FreezeGuest, A).await;
    eventually("the hold still is", async || older_than(age_s + 8.0).await).await;
}
