//! Daemons that die and come back, with their disk, an old one or none.

use crate::harness::*;

/// A guest in each run state, as they stand after a pause and a move.
async fn populate(lab: &Lab) -> Vec<Guest> {
    let mut guests = Vec::new();
    for (number, state) in RUN_STATES.into_iter().enumerate() {
        let guest = &lab.create_in(state, &format!("guest-{number}")).await.name;
        lab.move_to(guest, B).await;
        guests.push(lab.show(guest).await);
    }
    guests
}

/// The same processes, with the same holds, and they can still move.
async fn assert_adopted(lab: &Lab, guests: &[Guest]) {
    let stops =
        |guest: &Guest| (guest.suspended_at, Vec::from_iter(guest.holds.iter().map(|h| h.epoch)));
    for before in guests {
        let after = lab.assert_at(&before.name, B, before.state).await;
        assert_eq!((&after.id, after.pid, stops(&after)), (&before.id, before.pid, stops(before)));
    }
    lab.assert_tidy().await;
    for guest in guests {
        lab.move_to(&guest.name, C).await;
        lab.assert_at(&guest.name, C, guest.state).await;
    }
    lab.assert_tidy().await;
}

async fn guests_outlive(kind: FaultKind, nodes: &[&str]) {
    let lab = Lab::start().await;
    let guests = populate(&lab).await;
    let mut faults = Vec::new();
    for node in nodes {
        faults.push(lab.fault(kind, node).await);
    }
    for fault in faults {
        lab.undo(fault).await.unwrap();
    }
    lab.ready().await.unwrap();
    assert_adopted(&lab, &guests).await;
}

#[tokio::test]
async fn a_restarted_host_adopts_its_guests() {
    guests_outlive(FaultKind::Kill, &[B]).await;
}

#[tokio::test]
async fn a_host_with_an_empty_disk_adopts_its_guests() {
    guests_outlive(FaultKind::Wipe, &[B]).await;
}

#[tokio::test]
async fn a_restarted_controller_knows_its_guests() {
    guests_outlive(FaultKind::Kill, &[CONTROLLER]).await;
}

#[tokio::test]
async fn a_ledger_with_an_empty_disk_learns_the_guests_from_the_hosts() {
    guests_outlive(FaultKind::Wipe, &[CONTROLLER]).await;
}

#[tokio::test]
async fn a_wiped_host_that_reports_first_does_not_speak_for_the_others() {
    let lab = Lab::start().await;
    let guest = lab.create(small("vm")).await;
    let frozen = [lab.fault(FaultKind::Freeze, A).await, lab.fault(FaultKind::Freeze, C).await];
    for fault in [lab.fault(FaultKind::Wipe, B).await, lab.fault(FaultKind::Wipe, CONTROLLER).await]
    {
        lab.undo(fault).await.unwrap();
    }
    let is_up =
        || std::fs::read_to_string(lab.log_of(CONTROLLER)).unwrap().matches("is up").count();
    eventually("B has reported", async || {
        anyhow::Context::context((is_up() > 3).then_some(()), "no")
    })
    .await;

    let thaw = async {
        tokio::time::sleep(std::time::Duration::from_millis(200)).await;
        for fault in frozen {
            lab.undo(fault).await.unwrap();
        }
    };
    match tokio::join!(lab.api.guest("vm"), thaw).0 {
        Ok(found) => assert_eq!(found.id, guest.id),
        Err(problem) => assert_eq!(problem.code, Code::Unreachable, "{problem}"),
    }
}

#[tokio::test]
async fn guests_outlive_every_daemon_and_every_disk_at_once() {
    guests_outlive(FaultKind::Wipe, &[A, B, C, CONTROLLER]).await;
}

#[tokio::test]
async fn an_old_disk_brings_back_no_deleted_guest_and_undoes_no_move() {
    for node in [CONTROLLER, A, B] {
        let lab = Lab::start().await;
        lab.create(small("deleted")).await;
        let traveller = lab.create(small("traveller")).await;
        let old = lab.copy_disk(node).await.unwrap();
        lab.api.delete_guest("deleted").await.unwrap();
        lab.move_to(&traveller.name, B).await;
        let mut guests = populate(&lab).await;
        guests.push(lab.show(&traveller.name).await);

        lab.recover(lab.roll_back(&old).await.unwrap()).await;
        assert_adopted(&lab, &guests).await;
        // A ledger that has forgotten the deletion cannot tell it from a crash.
        match lab.api.guest("deleted").await {
            Ok(guest) => assert_eq!((guest.state, node), (GuestState::Lost, CONTROLLER)),
            missing => drop(refused(missing, Code::NotFound)),
        }
    }
}

#[tokio::test]
async fn a_guest_steps_on_while_its_daemon_is_dead() {
    let lab = Lab::with(|config| config.witness = true).await;
    lab.create(small("g")).await;
    lab.fault(FaultKind::Kill, A).await;
    let died = stillpoint_synthetic::monotonic_ns();
    eventually("it steps long after", async || {
        let copies = stillpoint_synthetic::Witness::read_all(&lab.witness_dir())?;
        anyhow::ensure!(copies[0].span().is_some_and(|span| span.last_ns > died + 1_500_000_000));
        Ok(())
    })
    .await;
}

#[tokio::test]
async fn a_restarted_host_serves_at_once_beside_a_frozen_guest() {
    let lab = Lab::start().await;
    lab.create(small("frozen")).await;
    lab.create(small("g")).await;
    let frozen = lab.process_of("frozen").await;
    Process::freeze_all(&[frozen]).unwrap();
    lab.bounce(FaultKind::Kill, A).await;
    lab.move_to("g", B).await;
    frozen.thaw();
    lab.assert_at("frozen", A, GuestState::Running).await;
    lab.assert_tidy().await;
}

#[tokio::test]
async fn a_cordon_and_a_drain_outlive_a_ledger_that_forgets() {
    let lab = Lab::with(|config| config.link = unit("16MiB/s")).await;
    lab.api.cordon(C).await.unwrap();
    for guest in ["one", "two"] {
        lab.create(full(guest, "16MiB")).await;
    }
    let trap = lab.trap(Step::Copying, |_| true).unwrap();
    let id = lab.drain(&[A]).await;
    drop(patiently("the first attempt", trap.sprung()).await);
    lab.bounce(FaultKind::Wipe, CONTROLLER).await;
    lab.wait_for_drain(&id, DrainState::Done).await;
    assert!(lab.host(A).await.cordoned && lab.host(C).await.cordoned);
    for guest in ["one", "two"] {
        lab.assert_at(guest, B, GuestState::Running).await;
    }
}

#[tokio::test]
async fn a_guest_is_lost_only_once_its_host_says_so() {
    let lab = Lab::start().await;
    lab.create(small("crashed")).await;
    lab.create(small("unplugged")).await;
    Process::kill_all(&[lab.process_of("crashed").await]).unwrap();
    lab.assert_lost("crashed").await;
    refused(lab.api.pause("crashed", forever()).await, Code::Lost);

    let outage = lab.fault(FaultKind::PowerOff, A).await;
    refused(lab.api.guest("unplugged").await, Code::Unreachable);
    lab.recover(outage).await;
    lab.assert_lost("unplugged").await;
    assert_eq!(lab.guest_processes(None), []);

    for guest in ["crashed", "unplugged"] {
        lab.api.delete_guest(guest).await.unwrap();
        lab.create(small(guest)).await;
    }
    lab.assert_tidy().await;
}

#[tokio::test]
async fn a_second_daemon_of_a_host_is_refused_and_disturbs_nothing() {
    let lab = Lab::start().await;
    lab.create(small("g")).await;
    let argv = lab.node(A).unwrap().argv;
    let second = tokio::process::Command::new(&argv[0]).args(&argv[1..]).output();
    assert!(!patiently("the second daemon", second).await.unwrap().status.success());
    lab.move_to("g", B).await;
}
