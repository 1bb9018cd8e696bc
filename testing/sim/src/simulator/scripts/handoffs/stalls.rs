//! Final pauses on hosts that stall, and of guests that would not run anyway.

use stillpoint_runstate::{Answer, Change, HoldKind, Tenure};

use super::*;

impl Scene {
    async fn stall_final_pauses(&self, times: u32, order: NewMigration) -> Migration {
        self.stall_at(Step::FinalPause, B, times, order).await
    }

    /// That host's daemon is frozen at this step of each of the first so many final pauses.
    async fn stall_at(&self, step: Step, host: &str, times: u32, order: NewMigration) -> Migration {
        let (id, mut reached) = self.hold_at(step, order).await;
        for _ in 0..times {
            let (sprung, next) = oneshot::channel();
            *self.fleet.storm.trap.lock() = Some((step, sprung));
            self.fault(Kind::FreezeDaemon, host, ms(400)).await;
            drop(reached);
            tokio::select! {
                biased;
                next = next => reached = next.unwrap(),
                ended = self.until_migration(&id, |it| it.landed.is_some()) => return ended,
            }
        }
        drop(reached);
        self.until_migration(&id, |it| it.progress.phase == Phase::Done).await
    }

    async fn suspend(&self) -> u64 {
        let suspend = GuestCall::Command(CommandCall::new("suspend", Command::Suspend));
        match self.call(A, suspend).await.unwrap() {
            GuestReply::Answer {
                answer: Answer::Held { epoch, .. } | Answer::Accepted { epoch, .. },
                ..
            } => epoch,
            other => panic!("{other:?}"),
        }
    }
}

/// When each lifted final pause began and ended, by the guest's own history.
fn lifted_pauses(copy: &Copy) -> Vec<(Duration, Duration)> {
    let (mut lifted, mut began) = (Vec::new(), Duration::ZERO);
    for event in copy.authority.history() {
        match event.change {
            Change::Held(hold) if hold.kind == HoldKind::Migration => began = event.at,
            Change::Released(hold) if hold.kind == HoldKind::Migration => {
                lifted.push((began, event.at));
            }
            _ => {}
        }
    }
    lifted
}

#[test]
fn a_move_outlasts_fourteen_stalls_and_stops_its_guest_for_a_tenth_of_any_ten_seconds() {
    play(|scene| async move {
        let order = NewMigration { deadline: Some(Span(ms(100_000))), ..move_to(B) };
        let ended = scene.stall_final_pauses(14, order).await;
        assert_eq!((ended.outcome, ended.progress.final_pauses), (Some(Outcome::Committed), 15));
        assert!(!ended.progress.overran && ended.progress.destination_lag_ms > 2000, "{ended:?}");
        assert_eq!(ended.progress.source_lag_ms, 0);
        let pauses = scene.node(B).computer.processes()[0].inspect(lifted_pauses);
        assert!(pauses.len() >= 8, "{pauses:?}");
        for (_, end) in &pauses {
            let start = end.saturating_sub(ms(10_000));
            let within =
                pauses.iter().map(|(from, to)| to.min(end).saturating_sub(start.max(*from)));
            assert!(within.sum::<Duration>() <= ms(1000), "{pauses:?}");
        }
    });
}

#[test]
fn stalls_that_last_until_the_deadline_end_in_an_overrun_that_counts_its_tries() {
    play(|scene| async move {
        let order = NewMigration { deadline: Some(Span(ms(16_000))), ..move_to(B) };
        let ended = scene.stall_final_pauses(100, order).await;
        assert_eq!((ended.outcome, ended.landed), (Some(Outcome::Aborted), Some(Landed::Source)));
        let (tries, reason) = (ended.progress.final_pauses, ended.reason.unwrap());
        assert!(tries > 4 && reason.contains(&format!("the last of {tries} tries")), "{reason}");
    });
}

async fn outlasts_two_late_seals(scene: Scene, step: Step, host: &str) {
    let ended = scene.stall_at(step, host, 2, move_to(B)).await;
    let Progress { final_pauses, overran, .. } = ended.progress;
    assert_eq!((ended.outcome, final_pauses), (Some(Outcome::Committed), 3), "{ended:?}");
    assert_eq!(overran, host == A, "{ended:?}");
}

#[test]
fn a_move_outlasts_stalls_of_either_host_after_its_seal() {
    play(|scene| outlasts_two_late_seals(scene, Step::Sealed, B));
    play(|scene| outlasts_two_late_seals(scene, Step::Verified, B));
    play(|scene| outlasts_two_late_seals(scene, Step::Verified, A));
}

#[test]
fn a_handoff_that_never_fits_is_given_up_at_the_fourth_try() {
    play(|scene| async move {
        let ended = scene.stall_at(Step::Sealed, B, 100, move_to(B)).await;
        assert_eq!((ended.outcome, ended.progress.final_pauses), (Some(Outcome::Aborted), 4));
    });
}

#[test]
fn a_state_from_which_the_guest_has_gone_on_is_saved_and_not_revived() {
    play(|scene| async move {
        let (id, reached) = scene.hold_at(Step::Verified, move_to(B)).await;
        scene.until_copy(A, runs).await;
        assert_eq!(scene.node(A).computer.mark_values(), [Mark::Open]);
        scene.fault(Kind::KillGuest, A, ms(0)).await;
        drop(reached);
        assert_eq!(scene.end_of(&id).await, (Some(Outcome::Aborted), Landed::Source));
        sleep(ms(2000)).await;
        assert_eq!(scene.node(B).computer.mark_values(), [Mark::Saved]);
    });
}

#[test]
fn a_move_that_is_called_off_while_its_seal_hangs_ends_when_that_process_dies() {
    play(|scene| async move {
        let (id, reached) = scene.hold_at(Step::FinalPause, move_to(B)).await;
        scene.process().freeze_after(|it| matches!(it.state().tenure, Tenure::Sealed(_)));
        drop(reached);
        sleep(ms(100)).await;
        tokio::join!(biased; scene.call_off(&id), async {
            sleep(ms(500)).await;
            scene.fault(Kind::KillGuest, A, ms(0)).await;
        });
        assert_eq!(scene.end_of(&id).await, (Some(Outcome::Aborted), Landed::Lost));
    });
}

#[test]
fn a_source_that_dies_in_its_second_seal_is_revived_from_that() {
    play(|scene| async move {
        let (id, reached) = scene.hold_at(Step::Verified, move_to(B)).await;
        scene.until_copy(A, runs).await;
        let (sprung, sealed) = oneshot::channel();
        *scene.fleet.storm.trap.lock() = Some((Step::Sealed, sprung));
        drop(reached);
        let reached = sealed.await.unwrap();
        scene.fault(Kind::KillGuest, A, ms(0)).await;
        drop(reached);
        assert_eq!(scene.end_of(&id).await, (Some(Outcome::Committed), Landed::Destination));
    });
}

#[test]
fn a_suspended_guest_moves_although_its_final_pause_is_slow() {
    play(|scene| moves_asleep(scene, Step::FinalPause));
    play(|scene| moves_asleep(scene, Step::Sealed));
}

async fn moves_asleep(scene: Scene, step: Step) {
    let epoch = scene.suspend().await;
    let (id, reached) = scene.hold_at(step, move_to(B)).await;
    sleep(ms(900)).await;
    drop(reached);
    let ended = scene.until_migration(&id, |it| it.progress.phase == Phase::Done).await;
    assert_eq!(ended.outcome, Some(Outcome::Committed), "a guest that does not run has overrun");
    let Progress { final_pauses, blackout_ms, overran, .. } = ended.progress;
    assert_eq!((final_pauses, blackout_ms, overran), (1, Some(0.0), false));
    let wake = CommandCall::new("wake", Command::Wake { epoch });
    scene.call(B, GuestCall::Command(wake)).await.unwrap();
}

/// The destination falls silent at that step, and the guest is woken much later.
async fn wakes_within_the_limit(scene: Scene, step: Step) {
    let epoch = scene.suspend().await;
    let (id, reached) = scene.hold_at(step, move_to(B)).await;
    scene.fault(Kind::FreezeDaemon, B, ms(2000)).await;
    drop(reached);
    sleep(ms(700)).await;
    let (wake, began) = (CommandCall::new("wake", Command::Wake { epoch }), Instant::now());
    scene.call(A, GuestCall::Command(wake)).await.unwrap();
    scene.until_copy(A, runs).await;
    assert!(began.elapsed() <= DEFAULT_MAX_BLACKOUT + ms(50), "{:?}", began.elapsed());
    let ended = scene.until_migration(&id, |it| it.progress.phase == Phase::Done).await;
    assert!(ended.progress.blackout_ms.is_some_and(|it| (200.0..350.0).contains(&it)), "{ended:?}");
}

#[test]
fn the_limit_begins_when_a_guest_is_woken_in_its_final_pause() {
    play(|scene| wakes_within_the_limit(scene, Step::FinalPause));
}

#[test]
fn the_limit_begins_when_a_wake_waits_for_a_sealed_guest() {
    play(|scene| wakes_within_the_limit(scene, Step::Sealed));
}

#[test]
fn a_slow_final_pause_is_lifted_when_the_guests_own_pause_lapses() {
    play(|scene| async move {
        let pause = Command::Pause { ttl: Some(ms(1200)), holder: "job".into() };
        scene.call(A, GuestCall::Command(CommandCall::new("pause", pause))).await.unwrap();
        let paused_at = Instant::now();
        let (id, reached) = scene.hold_at(Step::FinalPause, move_to(B)).await;
        scene.fault(Kind::FreezeDaemon, B, ms(2500)).await;
        drop(reached);
        scene.until_copy(A, runs).await;
        assert!(paused_at.elapsed() <= ms(1250));
        assert_eq!(scene.outcome_of(&id).await, Outcome::Committed);
    });
}
