//! Migrations that commit, and what travels with the guest.

use crate::harness::*;

#[tokio::test]
async fn a_guest_goes_round_three_hosts_in_each_run_state() {
    let lab = Lab::start().await;
    for (number, state) in RUN_STATES.into_iter().enumerate() {
        let mut before = lab.create_in(state, &format!("guest-{number}")).await;
        let guest = &before.name.clone();
        let first_sum = lab.checksum(guest).await;
        for host in [B, C, A] {
            lab.move_to(guest, host).await;
            let after = lab.assert_at(guest, host, state).await;
            assert_eq!((&after.id, after.moves), (&before.id, before.moves + 1));
            assert_eq!(after.suspended_at, before.suspended_at);
            assert!(after.epoch > before.epoch && after.pid != before.pid);
            assert!(after.steps.iter().zip(&before.steps).all(|(after, before)| after >= before));
            before = after;
        }
        assert_eq!(lab.checksum(guest).await == first_sum, state != GuestState::Running);
    }
    lab.assert_tidy().await;
}

#[tokio::test]
async fn a_guest_can_turn_back_the_moment_it_has_arrived() {
    let lab = Lab::start().await;
    lab.create(small("g")).await;
    for host in [B, A].repeat(10) {
        lab.move_to("g", host).await;
    }
    assert_eq!(lab.assert_at("g", A, GuestState::Running).await.moves, 20);
    lab.assert_tidy().await;
}

#[tokio::test]
async fn a_pause_taken_on_the_source_is_released_on_the_destination() {
    let lab = Lab::start().await;
    lab.create(small("g")).await;
    lab.assert_runs("g").await;
    let [source, destination] = [A, B].map(|host| lab.host_client(host).unwrap());
    let backup = Pause { holder: Some("backup".into()), ..forever() };
    let hold = source.pause("g", backup).await.unwrap();
    let (steps, sum) = (lab.show("g").await.steps, lab.checksum("g").await);

    assert_eq!(lab.move_to("g", B).await.progress.source_checksum.as_ref(), Some(&sum));
    let arrived = lab.assert_at("g", B, GuestState::Paused).await;
    assert_eq!((arrived.steps, lab.checksum("g").await), (steps, sum));
    let holds: Vec<_> = arrived.holds.iter().map(|hold| (hold.epoch, &*hold.holder)).collect();
    assert_eq!(holds, [(hold.epoch, "backup")]);

    refused(source.resume("g", Resume::of(&hold)).await, Code::NotHere);
    assert_eq!(destination.resume("g", Resume::of(&hold)).await.unwrap().holds_left, 0);
    lab.assert_runs("g").await;
}

/// Sends a command while a move waits at `step`. From the seal on it has to wait for the move, which
/// is let on a moment later.
async fn during<T>(lab: &Lab, step: Step, guest: &str, command: impl Future<Output = T>) -> T {
    let (id, reached) = lab.hold_at(step, unhurried(guest, B)).await;
    let answer = if matches!(step, Step::Copying | Step::FinalPause) {
        let answer = command.await;
        drop(reached);
        answer
    } else {
        let let_on = async {
            sleep(A_WHILE).await;
            drop(reached);
        };
        tokio::join!(command, let_on).0
    };
    lab.assert_commits(&id).await;
    answer
}

#[tokio::test]
async fn a_reboot_at_any_step_runs_once_and_ends_no_other_stop() {
    let lab = Lab::start().await;
    for (number, (step, state)) in itertools::iproduct!(STEPS, RUN_STATES).enumerate() {
        let created = lab.create_in(state, &format!("guest-{number}")).await;
        let guest = &created.name;
        during(&lab, step, guest, lab.api.reboot(guest, Plain::default())).await.unwrap();
        let arrived = lab.assert_at(guest, B, state).await;
        if state != GuestState::Running {
            assert_eq!((&arrived.steps, arrived.reboots), (&created.steps, 0), "at {step:?}");
            match created.suspended_at {
                Some(epoch) => lab.wake(guest, epoch).await,
                None => lab.resume(guest, created.holds[0].epoch).await,
            };
        }
        assert_eq!(lab.assert_runs(guest).await.reboots, 1, "{state:?} at {step:?}");
        lab.checksum(guest).await;
    }
    lab.assert_tidy().await;
}

#[tokio::test]
async fn a_guest_that_keeps_rebooting_itself_moves_without_losing_a_write() {
    let lab = Lab::start().await;
    let mut guest = small("g");
    guest.workload.reboot_every = unit("2ms");
    lab.create(guest).await;
    for host in [B, C, A].repeat(3) {
        lab.move_to("g", host).await;
        let arrived = lab.show("g").await;
        eventually("it reboots again", async || {
            anyhow::ensure!(lab.show("g").await.reboots > arrived.reboots);
            Ok(())
        })
        .await;
        lab.checksum("g").await;
    }
}

#[tokio::test]
async fn a_command_at_any_step_is_served_and_follows_the_guest() {
    let lab = Lab::start().await;
    for (number, step) in STEPS.into_iter().enumerate() {
        let name = |verb: &str| format!("{verb}-{number}");

        let guest = &lab.create(small(&name("pause"))).await.name;
        let hold = during(&lab, step, guest, lab.pause(guest)).await;
        assert_eq!(lab.assert_at(guest, B, GuestState::Paused).await.holds[0].epoch, hold.epoch);

        let guest = &lab.create(small(&name("suspend"))).await.name;
        let epoch = during(&lab, step, guest, lab.suspend(guest)).await;
        assert_eq!(lab.assert_at(guest, B, GuestState::Suspended).await.suspended_at, Some(epoch));

        let guest = lab.create_in(GuestState::Paused, &name("resume")).await;
        during(&lab, step, &guest.name, lab.resume(&guest.name, guest.holds[0].epoch)).await;
        lab.assert_at(&guest.name, B, GuestState::Running).await;

        let guest = lab.create_in(GuestState::Suspended, &name("wake")).await;
        during(&lab, step, &guest.name, lab.wake(&guest.name, guest.suspended_at.unwrap())).await;
        lab.assert_at(&guest.name, B, GuestState::Running).await;
    }
    lab.assert_tidy().await;
}

#[tokio::test]
async fn a_delete_at_any_step_leaves_no_copy_on_either_host() {
    let lab = Lab::start().await;
    for step in STEPS {
        lab.create(small("g")).await;
        let (id, reached) = lab.hold_at(step, unhurried("g", B)).await;
        let let_on = async {
            sleep(A_WHILE).await;
            drop(reached);
        };
        tokio::join!(lab.api.delete_guest("g"), let_on).0.unwrap();
        refused(lab.api.guest("g").await, Code::NotFound);
        lab.outcome_of(&id).await;
        lab.assert_tidy().await;
        assert_eq!(lab.guest_processes(None), [], "at {step:?}");
    }
}

#[tokio::test]
async fn a_repeat_after_a_move_gets_the_first_answer_and_does_not_act_again() {
    let lab = Lab::start().await;
    let id = |id: &str| Some(id.to_owned());
    let plain = |name| Plain { request_id: id(name), ..Plain::default() };
    let creation = NewGuest { request_id: id("create"), ..small("g") };
    let guest = lab.create(creation.clone()).await;
    let migration = NewMigration { request_id: id("move"), ..moving("g", B) };

    let pause = async || lab.api.pause("g", Pause { request_id: id("pause"), ..forever() }).await;
    let paused = pause().await.unwrap();
    assert_eq!(pause().await.unwrap(), paused);

    let commands = async || {
        let resume = Resume { request_id: id("resume"), ..Resume::of(&paused) };
        let resumed = lab.api.resume("g", resume).await?;
        let suspended = lab.api.suspend("g", plain("suspend")).await?;
        let wake = Wake { request_id: id("wake"), ..Wake::at(suspended.epoch) };
        let woken = lab.api.wake("g", wake).await?;
        let rebooted = lab.api.reboot("g", plain("reboot")).await?;
        let snapshot = lab.api.take_snapshot("g", Once { request_id: id("snapshot") }).await?;
        let moved = lab.api.migrate(migration.clone()).await?.id;
        lab.assert_commits(&moved).await;
        Ok::<_, Problem>((resumed, suspended, woken, rebooted, snapshot, moved))
    };
    let first = commands().await.unwrap();
    assert_eq!(commands().await.unwrap(), first);
    // Its first answer would now be taken for a hold.
    refused(pause().await, Code::TooLate);
    assert_eq!(lab.create(creation).await.id, guest.id);

    let now = lab.assert_at("g", B, GuestState::Running).await;
    assert_eq!((now.reboots, now.moves), (1, 1));
    assert_eq!(lab.api.snapshots(Filter::default()).await.unwrap().items.len(), 1);
    refused(lab.api.suspend("g", plain("reboot")).await, Code::Invalid);
    lab.assert_tidy().await;
}

#[tokio::test]
async fn a_guest_that_out_writes_its_link_is_throttled_and_arrives() {
    let lab = Lab::with(|config| config.link = unit("20MiB/s")).await;
    let mut guest = full("g", "16MiB");
    (guest.workload.working_set, guest.workload.skew) = (1.0, 0.0);
    guest.workload.write_rate = unit("200MiB/s");
    guest.workload.write_bytes = 4096;
    lab.create(guest).await;
    lab.move_to("g", B).await;
    lab.assert_at("g", B, GuestState::Running).await;
}

#[tokio::test]
async fn a_finished_migration_is_not_repeated_after_a_lost_ledger() {
    let lab = Lab::start().await;
    lab.create(small("g")).await;
    let order = NewMigration { request_id: Some("once".into()), to: None, ..moving("g", B) };
    let first = lab.api.migrate(order.clone()).await.unwrap().id;
    lab.assert_commits(&first).await;
    lab.assert_tidy().await;
    lab.bounce(FaultKind::Wipe, CONTROLLER).await;
    let repeat =
        eventually("the repeat is answered", async || match lab.api.migrate(order.clone()).await {
            Err(problem) if problem.retryable => Err(problem.into()),
            outcome => Ok(outcome),
        });
    assert_eq!(repeat.await.unwrap().id, first, "the repeat has begun another move");
}
