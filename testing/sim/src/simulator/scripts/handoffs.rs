//! Faults in the switch-over.

mod adoptions;
mod budget;
mod clocks;
mod counts;
mod dead_daemons;
mod elections;
mod forgotten;
mod last_copies;
mod limits;
mod marks;
mod obstacles;
mod outcomes;
mod stalls;

use stillpoint_handoff::Mark;
use stillpoint_runstate::Command;

use super::*;
use crate::simulator::faults::count_during;

impl Scene {
    async fn cut_off(&self, host: &str, time: Duration) {
        self.cut(Some(host), None, time).await;
        self.cut(None, Some(host), time).await;
    }

    async fn call_off(&self, id: &str) {
        let id = id.to_owned();
        let cancel = |api: Arc<dyn FleetService>| async move { api.cancel_migration(&id).await };
        let _may_be_undecided = self.operator.ask("cancel", cancel).await;
    }
}

#[test]
fn a_destination_that_goes_deaf_when_verified_gives_the_guest_back() {
    play(|scene| async move {
        let (id, reached) = scene.hold_at(Step::Verified, move_to(B)).await;
        scene.cut(None, Some(B), ms(8000)).await;
        drop(reached);
        assert!(scene.until_copy(A, runs).await < ms(1000));
        assert_eq!(scene.outcome_of(&id).await, Outcome::Aborted);
    });
}

#[test]
fn a_destination_that_falls_silent_after_go_keeps_the_guest() {
    play(|scene| async move {
        let (order, began) =
            (NewMigration { deadline: Some(Span(ms(2000))), ..move_to(B) }, Instant::now());
        let (id, reached) = scene.hold_at(Step::Committed, order).await;
        scene.cut(Some(B), None, ms(8000)).await;
        drop(reached);
        assert!(scene.until_copy(B, runs).await < ms(10));
        let decided = scene.until_migration(&id, |it| it.outcome.is_some()).await;
        assert!(began.elapsed() < ms(2000));
        assert_eq!((decided.outcome, decided.landed), (Some(Outcome::Committed), None));
        assert!(!scene.process().inspect(runs));
        assert_eq!(scene.end_of(&id).await.1, Landed::Destination);
    });
}

#[test]
fn a_copy_that_is_slow_to_start_runs_if_the_sources_daemon_is_down() {
    play(|scene| async move {
        let (id, reached) = scene.hold_at(Step::Committed, move_to(B)).await;
        scene.fault(Kind::KillHost, A, ms(5000)).await;
        sleep(ms(800)).await;
        drop(reached);
        assert!(scene.until_copy(B, runs).await < ms(10));
        assert_eq!(scene.end_of(&id).await, (Some(Outcome::Committed), Landed::Destination));
    });
}

#[test]
fn a_final_pause_that_overruns_is_lifted_and_tried_again() {
    play(|scene| async move {
        let (id, reached) = scene.hold_at(Step::FinalPause, move_to(B)).await;
        scene.fault(Kind::FreezeDaemon, B, ms(600)).await;
        drop(reached);
        assert!(scene.until_copy(A, runs).await <= DEFAULT_MAX_BLACKOUT);
        assert_eq!(scene.outcome_of(&id).await, Outcome::Committed);
    });
}

#[test]
fn a_guest_is_not_sealed_if_a_second_round_trip_like_the_last_would_overrun() {
    play(|scene| async move {
        let (id, reached) = scene.hold_at(Step::FinalPause, move_to(B)).await;
        let (sprung, sealed) = oneshot::channel();
        *scene.fleet.storm.trap.lock() = Some((Step::Sealed, sprung));
        scene.fault(Kind::FreezeDaemon, B, ms(190)).await;
        drop(reached);
        let reached = sealed.await.unwrap();
        scene.fault(Kind::FreezeDaemon, B, ms(190)).await;
        drop(reached);
        assert_eq!(scene.outcome_of(&id).await, Outcome::Committed);
    });
}

#[test]
fn a_move_that_ran_is_not_called_aborted_when_all_three_machines_lose_power() {
    play(|scene| async move {
        let (id, reached) = scene.hold_at(Step::Committed, move_to(B)).await;
        scene.fault(Kind::KillController, CONTROLLER, ms(500)).await;
        drop(reached);
        scene.until_copy(B, |copy| runs(copy) && copy.state().generation == 1).await;
        sleep(ms(50)).await;
        for host in [A, B] {
            scene.fault(Kind::PowerOff, host, ms(500)).await;
        }
        // The source's disk may have noted that the guest left.
        let truths = [
            (Some(Outcome::Unknown), Landed::Lost),
            (Some(Outcome::Committed), Landed::Destination),
        ];
        let end = scene.end_of(&id).await;
        assert!(truths.contains(&end), "{end:?}");
    });
}

#[test]
fn a_renunciation_outlives_a_daemon_whose_disk_is_full_and_a_ledger_that_restarts() {
    play(|scene| async move {
        let (id, reached) = scene.hold_at(Step::Given, move_to(B)).await;
        let copy = scene.node(B).computer.processes().remove(0);
        scene.node(B).disk.troubles.full.fetch_add(1, Relaxed);
        // The destination renounces, and nobody hears that before its daemon dies.
        scene.cut(Some(A), None, ms(3000)).await;
        scene.cut(Some(B), None, ms(3000)).await;
        drop(reached);
        sleep(ms(1000)).await;
        assert_eq!(scene.node(B).computer.mark_values(), [Mark::Renounced]);
        scene.fault(Kind::KillController, CONTROLLER, ms(4000)).await;
        scene.fault(Kind::KillHost, B, ms(100)).await;
        sleep(ms(101)).await;
        assert_eq!(scene.node(B).computer.mark_values(), [Mark::Renounced]);
        sleep(ms(1799)).await;
        assert!(!copy.gone.is_cancelled());
        assert!(scene.until_copy(A, runs).await < ms(1000));
        assert_eq!(scene.end_of(&id).await, (Some(Outcome::Aborted), Landed::Source));
        scene.node(B).disk.troubles.full.fetch_sub(1, Relaxed);
    });
}

#[test]
fn a_destination_that_loses_power_before_it_is_ready_costs_no_guest_even_without_a_ledger() {
    play(|scene| async move {
        let (id, reached) = scene.hold_at(Step::Sealed, move_to(B)).await;
        scene.fault(Kind::PowerOff, B, ms(1000)).await;
        scene.fault(Kind::KillController, CONTROLLER, ms(1000)).await;
        drop(reached);
        assert!(scene.until_copy(A, runs).await <= DEFAULT_MAX_BLACKOUT);
        assert_eq!(scene.end_of(&id).await, (Some(Outcome::Aborted), Landed::Source));
    });
}

/// The source sees exactly the same whether the guest ran or not.
#[test]
fn a_source_that_cannot_know_whether_the_guest_ran_saves_it_and_says_where() {
    play(|scene| async move {
        let (id, reached) = scene.hold_at(Step::Given, move_to(B)).await;
        scene.fault(Kind::PowerOff, B, ms(1000)).await;
        scene.fault(Kind::KillController, CONTROLLER, ms(1000)).await;
        drop(reached);
        assert_eq!(scene.end_of(&id).await, (Some(Outcome::Committed), Landed::Saved));
        assert_eq!(scene.client.show().await.unwrap().state, GuestState::Lost);
        let list =
            |api: Arc<dyn FleetService>| async move { api.snapshots(Filter::default()).await };
        let saved = scene.operator.ask("snapshots", list).await.unwrap().items.remove(0);
        let (migrations, _) = scene.operator.watch().await.unwrap();
        assert!(migrations[0].reason.as_ref().unwrap().contains(&saved.id), "{migrations:?}");
    });
}

#[test]
fn a_source_that_is_cut_off_under_its_hold_does_not_seal_even_with_no_page_to_send() {
    play(|scene| async move {
        let pause = Command::Pause { ttl: Some(ms(2000)), holder: "client".into() };
        scene.client.command("pause", pause).await.unwrap();
        let (id, reached) = scene.hold_at(Step::FinalPause, move_to(B)).await;
        scene.cut(Some(A), None, ms(10_000)).await;
        drop(reached);
        assert!(scene.until_copy(A, runs).await < ms(2000));
        assert_eq!(scene.outcome_of(&id).await, Outcome::Aborted);
    });
}

#[test]
fn a_destination_that_reboots_before_it_has_heard_of_the_move_aborts_it() {
    play(|scene| async move {
        scene.fleet.wires.lose_next("prepare");
        let (id, began) = (scene.start(move_to(B)).await, Instant::now());
        scene.fault(Kind::PowerOff, B, ms(10)).await;
        assert_eq!(scene.outcome_of(&id).await, Outcome::Aborted);
        assert!(began.elapsed() < ms(2000));
    });
}

#[test]
fn a_move_that_is_not_cleared_takes_no_final_pause_without_its_only_controller() {
    play(|scene| async move {
        let (id, reached) = scene.hold_at(Step::Copying, move_to(B)).await;
        scene.fault(Kind::KillController, CONTROLLER, ms(2000)).await;
        drop(reached);
        for _ in 0..1900 {
            assert!(scene.until_copy(A, runs).await.is_zero());
            pass(ms(1)).await;
        }
        scene.fault(Kind::PowerOff, B, ms(1000)).await;
        assert_eq!(scene.end_of(&id).await, (Some(Outcome::Aborted), Landed::Source));
    });
}

#[test]
fn a_cleared_move_does_not_wait_for_its_only_controller() {
    play(|scene| async move {
        let (id, reached) = scene.hold_at(Step::FinalPause, move_to(B)).await;
        scene.fault(Kind::KillController, CONTROLLER, ms(2000)).await;
        drop(reached);
        assert!(scene.until_copy(B, runs).await < ms(100));
        assert_eq!(scene.end_of(&id).await, (Some(Outcome::Committed), Landed::Destination));
    });
}

#[test]
fn a_move_that_never_began_aborts_though_its_guest_is_deleted_and_the_ledger_restarts() {
    play(|scene| async move {
        scene.fleet.wires.lose_next("prepare");
        let id = scene.start(move_to(B)).await;
        scene.fault(Kind::KillController, CONTROLLER, ms(1500)).await;
        scene.delete_through(A).await.unwrap();
        assert_eq!(scene.outcome_of(&id).await, Outcome::Aborted);
    });
}

#[test]
fn a_move_that_never_began_aborts_though_the_ledger_and_both_daemons_restart() {
    play(|scene| async move {
        scene.fleet.wires.lose_next("prepare");
        let id = scene.start(move_to(B)).await;
        scene.fault(Kind::KillController, CONTROLLER, ms(1500)).await;
        for host in [A, B] {
            scene.fault(Kind::KillHost, host, ms(100)).await;
        }
        assert_eq!(scene.end_of(&id).await, (Some(Outcome::Aborted), Landed::Source));
    });
}

#[test]
fn a_move_from_a_host_that_has_yet_to_see_its_guest_run_leaves_it_movable() {
    play(|scene| async move {
        let (id, reached) = scene.hold_at(Step::Committed, move_to(B)).await;
        let copy = scene.node(B).computer.processes().remove(0);
        scene.record(B, Harm::HostDisturbed, ms(2000));
        copy.freeze_after(runs);
        drop(reached);
        assert_eq!(scene.end_of(&id).await.1, Landed::Destination);
        let id = scene.start(move_to(A)).await;
        let end = scene.end_of(&id).await;
        copy.thaw();
        assert_eq!(end, (Some(Outcome::Aborted), Landed::Source));
        sleep(ms(100)).await;
        let id = scene.start(move_to(A)).await;
        assert_eq!(scene.outcome_of(&id).await, Outcome::Committed);
    });
}

#[test]
fn a_source_goes_on_if_the_ledger_knows_what_its_rebooted_destination_has_lost() {
    play(|scene| async move {
        let (id, reached) = scene.hold_at(Step::Given, move_to(B)).await;
        scene.cut(Some(A), Some(B), ms(1500)).await;
        for (from, to) in [(B, A), (CONTROLLER, A), (A, CONTROLLER)] {
            let time = if from == B { 1500 } else { 4000 };
            scene.cut(Some(from), Some(to), ms(time)).await;
        }
        // The destination renounces, and only the ledger hears that.
        sleep(ms(1000)).await;
        scene.fault(Kind::ResetLinks, B, ms(0)).await;
        scene.fault(Kind::PowerOff, B, ms(100)).await;
        drop(reached);
        assert_eq!(scene.end_of(&id).await, (Some(Outcome::Aborted), Landed::Source));
    });
}

#[test]
fn a_question_that_outlives_the_ledger_does_not_bring_back_a_move_that_no_host_knows() {
    play_on_etcd(|scene| async move {
        scene.fleet.wires.lose_next("prepare");
        let id = scene.start(move_to(B)).await;
        scene.fault(Kind::FreezeDaemon, B, ms(1500)).await;
        let cancelled = id.clone();
        let cancel =
            |api: Arc<dyn FleetService>| async move { api.cancel_migration(&cancelled).await };
        scene.operator.ask("cancel", cancel).await.unwrap();
        scene.roll_back(Backup::default()).await;
        sleep(ms(5000)).await;
        assert_eq!(scene.operator.watch().await.unwrap().0, []);
    });
}

#[test]
fn a_move_lands_as_saved_though_its_guest_is_recovered_before_the_ledger_has_closed_it() {
    play(|scene| async move {
        let (id, reached) = scene.hold_at(Step::Verified, move_to(B)).await;
        // The hosts can ask each other, and the ledger cannot get the source's word.
        scene.fleet.wires.lose_all(r#""call_off":true"#, ms(5000));
        scene.fault(Kind::PowerOff, A, ms(10)).await;
        drop(reached);
        while scene.operator.recover(&scene.client).await.is_err() {
            sleep(ms(1)).await;
        }
        assert_eq!(scene.end_of(&id).await.1, Landed::Saved);
    });
}

#[test]
fn a_last_copy_is_kept_until_its_disk_takes_it_undamaged() {
    play(|scene| async move {
        let (id, reached) = scene.hold_at(Step::Given, move_to(B)).await;
        let (copy, troubles) = (scene.process(), scene.node(A).disk.troubles.clone());
        scene.fault(Kind::PowerOff, B, ms(100)).await;
        drop(reached);
        for trouble in [&troubles.full, &troubles.damaging] {
            count_during(trouble, ms(5000)).await;
            assert!(!copy.gone.is_cancelled());
        }
        assert_eq!(scene.end_of(&id).await.1, Landed::Saved);
    });
}

#[test]
fn a_move_that_lost_its_guest_is_closed_though_its_source_changes_controllers() {
    play_with_three_controllers(|scene| async move {
        let (id, _reached) = scene.hold_at(Step::Copying, move_to(B)).await;
        // The guest is not called lost before this host is back.
        scene.fault(Kind::KillHost, "h2", ms(45_000)).await;
        scene.fault(Kind::PowerOff, A, ms(1000)).await;
        scene.fault(Kind::LedgerRestarts, CONTROLLER, ms(0)).await;
        for controller in ["c0", "c1", "c2"] {
            scene.fault(Kind::KillController, controller, ms(100)).await;
        }
        sleep(ms(8000)).await;
        for controller in ["c0", "c1", "c2"] {
            scene.cut(Some(A), Some(controller), ms(8000)).await;
            scene.cut(Some(controller), Some(A), ms(8000)).await.await.unwrap();
        }
        assert_eq!(scene.end_of(&id).await.1, Landed::Lost);
    });
}

async fn lose_both_copies_at_the_seal(scene: Scene, outcome: Option<Outcome>) {
    let (id, reached) = scene.hold_at(Step::Sealed, unhurried(B)).await;
    scene.fault(Kind::KillController, CONTROLLER, ms(1000)).await;
    scene.fault(Kind::KillGuest, A, ms(0)).await;
    scene.fault(Kind::PowerOff, B, ms(10)).await;
    drop(reached);
    assert_eq!(scene.end_of(&id).await, (outcome, Landed::Lost));
}

#[test]
fn a_move_whose_source_died_sealed_aborts_though_its_destination_has_no_trace() {
    play_on_etcd(|scene| lose_both_copies_at_the_seal(scene, Some(Outcome::Aborted)));
}

#[test]
fn a_move_that_lost_both_copies_ends_unknown_if_the_ledger_may_have_witnessed_a_run() {
    play(|scene| lose_both_copies_at_the_seal(scene, Some(Outcome::Unknown)));
}

#[test]
fn a_restarted_destination_keeps_a_frozen_copy_whose_source_has_died() {
    play(|scene| async move {
        let (id, reached) = scene.hold_at(Step::Verified, unhurried(B)).await;
        scene.fault(Kind::FreezeGuest, B, ms(8000)).await;
        scene.fault(Kind::KillHost, B, ms(10)).await;
        scene.fault(Kind::KillGuest, A, ms(0)).await;
        drop(reached);
        scene.until_copy(B, runs).await;
        assert_eq!(scene.end_of(&id).await.1, Landed::Destination);
    });
}

#[test]
fn a_copy_that_freezes_in_its_check_is_saved_if_its_source_has_lost_power() {
    play(|scene| async move {
        let (id, reached) = scene.hold_at(Step::Sealed, unhurried(B)).await;
        scene.fault(Kind::FreezeGuest, B, ms(8000)).await;
        drop(reached);
        sleep(ms(500)).await;
        scene.fault(Kind::PowerOff, A, ms(100)).await;
        assert_eq!(scene.end_of(&id).await.1, Landed::Saved);
    });
}

#[test]
fn a_copy_that_freezes_in_its_check_is_ended_once_its_source_has_gone_on() {
    play(|scene| async move {
        let (id, reached) = scene.hold_at(Step::Sealed, unhurried(B)).await;
        let copy = scene.node(B).computer.processes().remove(0);
        scene.fault(Kind::FreezeGuest, B, ms(8000)).await;
        drop(reached);
        assert!(scene.until_copy(A, runs).await < ms(2200));
        sleep(ms(500)).await;
        assert!(copy.gone.is_cancelled());
        assert_eq!(scene.end_of(&id).await, (Some(Outcome::Aborted), Landed::Source));
    });
}

#[test]
fn a_move_that_cost_its_guest_lands_lost_though_an_old_disk_lacks_the_moves_before_it() {
    play(|scene| async move {
        sleep(ms(3000)).await;
        let old = scene.fleet.store.memory.backup();
        for host in [B, A] {
            scene.end_of(&scene.start(move_to(host)).await).await;
            sleep(ms(1000)).await;
        }
        let order = NewMigration { deadline: Some(Span(ms(20_000))), ..move_to("h2") };
        let (id, reached) = scene.hold_at(Step::Copying, order).await;
        scene.fault(Kind::PowerOff, A, ms(7000)).await;
        scene.roll_back(old).await;
        drop(reached);
        assert_eq!(scene.end_of(&id).await, (Some(Outcome::Aborted), Landed::Lost));
    });
}

#[test]
fn a_stop_whose_end_no_daemon_saw_counts_as_an_overrun() {
    play(|scene| async move {
        let (id, _reached) = scene.hold_at(Step::FinalPause, move_to(B)).await;
        scene.fault(Kind::FreezeDaemon, A, ms(1500)).await;
        sleep(ms(1400)).await;
        scene.fault(Kind::KillHost, A, ms(200)).await;
        let ended = scene.until_migration(&id, |it| it.progress.phase == Phase::Done).await;
        assert_eq!((ended.progress.blackout_ms, ended.progress.overran), (None, true));

        let (id, _reached) = scene.hold_at(Step::Copying, move_to(B)).await;
        scene.fault(Kind::KillHost, A, ms(200)).await;
        let ended = scene.until_migration(&id, |it| it.progress.phase == Phase::Done).await;
        assert!(!ended.progress.overran);
    });
}

#[test]
fn a_source_daemons_sleep_is_no_part_of_the_blackout() {
    async fn script(scene: Scene, step: Step) {
        let order = NewMigration { max_blackout: Some(Span(ms(2000))), ..move_to(B) };
        let (id, reached) = scene.hold_at(step, order).await;
        let frozen = scene.fault(Kind::FreezeDaemon, A, ms(6000)).await;
        drop(reached);
        let stood = scene.until_copy(if step == Step::Committed { B } else { A }, runs).await;
        frozen.await.unwrap();
        let ended = scene.until_migration(&id, |it| it.progress.blackout_ms.is_some()).await;
        let excess = ended.progress.blackout_ms.unwrap() - stood.as_secs_f64() * 1e3;
        assert!((-2.0..100.0).contains(&excess) && !ended.progress.overran, "{stood:?}: {ended:?}");
    }
    play(|scene| script(scene, Step::Committed));
    play(|scene| script(scene, Step::Sealed));
    play(|scene| script(scene, Step::FinalPause));
}

#[test]
fn the_time_for_which_the_destinations_answer_lay_unread_is_no_part_of_the_blackout() {
    play(|scene| async move {
        let (id, reached) = scene.hold_at(Step::Committed, move_to(B)).await;
        scene.cut(None, Some(A), ms(500)).await;
        drop(reached);
        let ended = scene.until_migration(&id, |it| it.progress.blackout_ms.is_some()).await;
        assert!(ended.progress.blackout_ms < Some(100.0) && !ended.progress.overran, "{ended:?}");
    });
}

#[test]
fn a_cleared_copy_that_is_far_from_its_end_again_keeps_no_checksum_waiting() {
    play(|scene| async move {
        let (id, reached) = scene.hold_at(Step::Copying, move_to(B)).await;
        scene.cut(Some(A), Some(CONTROLLER), ms(500)).await;
        drop(reached);
        sleep(ms(400)).await;
        scene.cut(Some(A), Some(B), ms(3200)).await;
        sleep(ms(500)).await;
        let began = Instant::now();
        scene.call(A, GuestCall::Checksum).await.unwrap();
        assert!(began.elapsed() < ms(1200), "it waited for {:?}", began.elapsed());
        assert_eq!(scene.outcome_of(&id).await, Outcome::Committed);
    });
}
