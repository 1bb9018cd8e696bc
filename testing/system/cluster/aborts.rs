//! Migrations that end where they began, and leave nothing behind.

use std::time::Duration;

use stillpoint_synthetic::Meter;

use crate::harness::*;

/// Changes whole pages all over its memory, far faster than the link of these tests.
fn hot(memory: &str) -> NewGuest {
    let mut guest = full("g", memory);
    (guest.workload.working_set, guest.workload.skew) = (1.0, 0.0);
    (guest.workload.write_rate, guest.workload.write_bytes) = (unit("40MiB/s"), 4096);
    guest
}

/// By the guest's own meter, the engine keeps no vCPU back and nearly every write is made.
async fn assert_full_speed(lab: &Lab) {
    lab.assert_at("g", A, GuestState::Running).await;
    eventually("the guest is at full speed", async || {
        lab.api.restart_meter::<Meter>("g").await?;
        sleep(Duration::from_millis(300)).await;
        let meter: Meter = lab.api.meter("g").await?;
        assert_eq!(meter.longest_stall_ms, 0.0, "{meter:?}");
        let asked = meter.asked_writes_per_s.unwrap() * meter.meant_to_run_s;
        anyhow::ensure!(meter.writes as f64 >= 0.9 * asked, "{meter:?}");
        Ok(())
    })
    .await;
}

#[tokio::test]
async fn an_impossible_deadline_aborts_in_time_and_says_why() {
    let lab = Lab::with(|config| config.link = unit("8MiB/s")).await;
    lab.create(hot("64MiB")).await;
    let deadline: Span = unit("3s");
    let migration = NewMigration { deadline: Some(deadline), ..moving("g", B) };
    let (aborted, took) =
        timed(async { lab.assert_aborts(&lab.api.migrate(migration).await.unwrap().id).await })
            .await;
    assert!(took <= deadline.0, "{took:?}");
    assert!(aborted.reason.as_ref().unwrap().contains("deadline"), "{aborted:?}");
    lab.assert_tidy().await;
    assert_full_speed(&lab).await;
}

#[tokio::test]
async fn a_cancel_lifts_the_throttle() {
    let lab = Lab::with(|config| config.link = unit("8MiB/s")).await;
    lab.create(hot("16MiB")).await;
    let id = lab.api.migrate(moving("g", B)).await.unwrap().id;
    lab.wait_for_progress(&id, |progress| progress.throttle_bytes_s.is_some()).await;
    lab.api.cancel_migration(&id).await.unwrap();
    lab.assert_aborts(&id).await;
    lab.assert_tidy().await;
    assert_full_speed(&lab).await;
}

#[tokio::test]
async fn a_cancel_at_any_step_before_commit_leaves_the_guest_as_it_was() {
    let lab = Lab::start().await;
    for (number, (&step, state)) in itertools::iproduct!(&STEPS[..4], RUN_STATES).enumerate() {
        let guest = &lab.create_in(state, &format!("guest-{number}")).await.name;
        let (before, sum) = (lab.show(guest).await, lab.checksum(guest).await);
        let (id, reached) = lab.hold_at(step, unhurried(guest, B)).await;
        let cancelled = lab.api.cancel_migration(&id).await.unwrap();
        assert_eq!(cancelled.outcome, Some(Outcome::Aborted), "at {step:?}");
        drop(reached);
        lab.assert_aborts(&id).await;
        lab.assert_tidy().await;
        let after = lab.assert_at(guest, A, state).await;
        assert_eq!((after.pid, after.moves), (before.pid, 0));
        if state != GuestState::Running {
            assert_eq!((after.steps, lab.checksum(guest).await), (before.steps, sum));
        }
        lab.move_to(guest, B).await;
    }
}

#[tokio::test]
async fn a_cancel_after_go_is_answered_as_the_hosts_decide() {
    let lab = Lab::start().await;
    for (number, &step) in STEPS[4..].iter().enumerate() {
        let guest = &lab.create(small(&format!("guest-{number}"))).await.name;
        let (id, reached) = lab.hold_at(step, unhurried(guest, B)).await;
        // The destination is kept from running, so it gives the guest back.
        let cancelled = lab.api.cancel_migration(&id).await.unwrap();
        assert_eq!(cancelled.outcome, Some(Outcome::Aborted), "at {step:?}");
        drop(reached);
        lab.assert_aborts(&id).await;
        lab.assert_tidy().await;
        assert_eq!(lab.assert_at(guest, A, GuestState::Running).await.moves, 0);
    }
}

#[tokio::test]
async fn a_cancel_after_commit_is_too_late() {
    let lab = Lab::start().await;
    lab.create(small("g")).await;
    let (id, reached) = lab.hold_at(Step::Committed, unhurried("g", B)).await;
    // The guest has moved, and no controller has heard of it.
    let frozen = lab.fault(FaultKind::Freeze, CONTROLLER).await;
    drop(reached);
    let there = lab.host_client(B).unwrap();
    eventually("the guest runs there", async || Ok(there.guest("g").await?)).await;
    let (cancelled, ()) = tokio::join!(lab.api.cancel_migration(&id), lab.recover(frozen));
    refused(cancelled, Code::TooLate);
    lab.assert_commits(&id).await;
    refused(lab.api.cancel_migration(&id).await, Code::TooLate);
    lab.assert_at("g", B, GuestState::Running).await;
}

#[tokio::test]
async fn a_cancel_reaches_a_move_that_copies_and_one_that_waits_for_the_link() {
    let lab = Lab::with(|config| config.link = unit("1MiB/s")).await;
    lab.create(full("copying", "48MiB")).await;
    lab.create(full("waiting", "8MiB")).await;
    let copying = lab.start_copying(moving("copying", B)).await;
    let waiting = lab.api.migrate(moving("waiting", B)).await.unwrap().id;
    for id in [waiting, copying] {
        lab.api.cancel_migration(&id).await.unwrap();
        lab.assert_aborts(&id).await;
    }
    lab.assert_tidy().await;
    for guest in ["copying", "waiting"] {
        lab.assert_at(guest, A, GuestState::Running).await;
    }
}

#[tokio::test]
async fn a_destination_that_dies_mid_copy_aborts_the_move() {
    let lab = Lab::with(|config| config.link = unit("16MiB/s")).await;
    lab.create(full("g", "48MiB")).await;
    for kind in [FaultKind::Kill, FaultKind::PowerOff] {
        let id = lab.start_copying(moving("g", B)).await;
        let fault = lab.fault(kind, B).await;
        lab.assert_aborts(&id).await;
        lab.assert_at("g", A, GuestState::Running).await;
        lab.recover(fault).await;
        lab.assert_tidy().await;
    }
    lab.move_to("g", B).await;
    lab.assert_at("g", B, GuestState::Running).await;
}

#[tokio::test]
async fn an_incoming_copy_that_dies_aborts_the_move() {
    let lab = Lab::start().await;
    lab.create(small("g")).await;
    for step in [Step::Copying, Step::FinalPause, Step::Sealed] {
        let (id, reached) = lab.hold_at(step, unhurried("g", B)).await;
        Process::kill_all(&lab.guest_processes(Some(B))).unwrap();
        drop(reached);
        lab.assert_aborts(&id).await;
        lab.assert_at("g", A, GuestState::Running).await;
        lab.assert_tidy().await;
    }
}

#[tokio::test]
async fn a_repeated_restart_of_the_meter_gets_the_first_reading_even_after_a_move() {
    let lab = Lab::start().await;
    lab.create(small("g")).await;
    let first: Meter = lab.api.restart_meter_under("g", "once").await.unwrap();
    lab.move_to("g", B).await;
    assert_eq!(lab.api.restart_meter_under::<Meter>("g", "once").await.unwrap(), first);
    assert_eq!(lab.api.meter::<Meter>("g").await.unwrap().blackouts_ms.len(), 1);
}
