//! An outcome that is given while one host is silent stays true.

use super::*;
use crate::simulator::ledger::LEDGER;

fn hurried() -> NewMigration {
    NewMigration { deadline: Some(Span(ms(3000))), ..move_to(B) }
}

impl Scene {
    async fn assert_decided_in_time(&self, id: &str, outcome: Outcome) {
        let decided = self.until_migration(id, |it| it.outcome.is_some()).await;
        assert_eq!((decided.outcome, decided.landed), (Some(outcome), None));
        assert!(decided.elapsed_s <= decided.deadline_s, "{decided:?}");
    }
}

#[test]
fn a_destination_that_has_renounced_obeys_a_commit_though_both_daemons_restart() {
    play(|scene| async move {
        let (id, reached) = scene.hold_at(Step::Given, hurried()).await;
        scene.cut_off(B, ms(8000)).await;
        drop(reached);
        scene.assert_decided_in_time(&id, Outcome::Committed).await;
        for host in [A, B] {
            scene.fault(Kind::KillHost, host, ms(100)).await;
        }
        assert_eq!(scene.end_of(&id).await, (Some(Outcome::Committed), Landed::Destination));
    });
}

#[test]
fn a_source_takes_its_guest_back_when_its_go_is_answered_with_a_renunciation() {
    play(|scene| async move {
        let (id, reached) = scene.hold_at(Step::Given, move_to(B)).await;
        // The source can learn it only from the answer to a call of its own.
        for host in [A, B] {
            scene.cut(Some(host), Some(CONTROLLER), ms(6000)).await;
            scene.cut(Some(CONTROLLER), Some(host), ms(6000)).await;
        }
        scene.fleet.wires.lose_all(r#"h0 {"exchange"#, ms(6000));
        for (from, to) in [(A, B), (B, A)] {
            scene.cut(Some(from), Some(to), ms(1500)).await;
        }
        drop(reached);
        sleep(ms(1000)).await;
        // That ends the stream, on which the renunciation waits.
        scene.fault(Kind::KillHost, A, ms(100)).await;
        assert!(scene.until_copy(A, runs).await < ms(5000));
        assert!(scene.fleet.stage.has_reached("handoff: exchange is answered renounced"));
        assert_eq!(scene.end_of(&id).await, (Some(Outcome::Aborted), Landed::Source));
    });
}

#[test]
fn a_source_obeys_a_commit_by_saving_if_the_other_copy_has_died() {
    play(|scene| async move {
        let (id, reached) = scene.hold_at(Step::Given, hurried()).await;
        scene.cut_off(B, ms(8000)).await;
        drop(reached);
        scene.assert_decided_in_time(&id, Outcome::Committed).await;
        scene.fault(Kind::KillGuest, B, ms(0)).await;
        assert_eq!(scene.end_of(&id).await, (Some(Outcome::Committed), Landed::Saved));
    });
}

#[test]
fn a_destination_obeys_an_abort_by_saving_if_the_other_copy_has_died() {
    play(|scene| async move {
        let (id, reached) = scene.hold_at(Step::Given, hurried()).await;
        scene.cut_off(A, ms(8000)).await;
        drop(reached);
        scene.assert_decided_in_time(&id, Outcome::Aborted).await;
        scene.fault(Kind::KillGuest, A, ms(0)).await;
        assert_eq!(scene.end_of(&id).await, (Some(Outcome::Aborted), Landed::Saved));
    });
}

#[test]
fn the_outcome_waits_for_the_destination_of_a_source_that_died_sealed() {
    play(|scene| async move {
        let (id, reached) = scene.hold_at(Step::Verified, hurried()).await;
        scene.cut_off(B, ms(8000)).await;
        scene.fault(Kind::KillGuest, A, ms(0)).await;
        drop(reached);
        assert_eq!(scene.end_of(&id).await, (Some(Outcome::Committed), Landed::Destination));
    });
}

#[test]
fn a_move_that_was_never_cleared_aborts_when_all_three_machines_lose_power() {
    play(|scene| async move {
        let (id, _reached) = scene.hold_at(Step::Copying, move_to(B)).await;
        // Until the source's disk shows the copy, the ledger's may as well be an old one.
        sleep(ms(500)).await;
        scene.fault(Kind::KillController, CONTROLLER, ms(500)).await;
        for host in [A, B] {
            scene.fault(Kind::PowerOff, host, ms(500)).await;
        }
        assert_eq!(scene.end_of(&id).await, (Some(Outcome::Aborted), Landed::Lost));
    });
}

#[test]
fn a_move_that_committed_is_not_called_aborted_by_an_old_disk_after_a_power_cut() {
    play(|scene| async move {
        let (id, reached) = scene.hold_at(Step::Copying, move_to(B)).await;
        sleep(ms(500)).await;
        let old = scene.fleet.store.memory.backup();
        drop(reached);
        scene.until_copy(B, runs).await;
        for host in [A, B] {
            scene.fault(Kind::PowerOff, host, ms(500)).await;
        }
        scene.roll_back(old).await;
        assert_ne!(scene.end_of(&id).await.0, Some(Outcome::Aborted));
    });
}

#[test]
fn an_old_ledger_calls_no_commit_aborted_if_the_sources_disk_has_failed_during_the_copy() {
    play(|scene| async move {
        let (id, reached) = scene.hold_at(Step::Copying, move_to(B)).await;
        sleep(ms(500)).await;
        let (old, disk) = (scene.fleet.store.memory.backup(), scene.node(A).disk.clone());
        disk.troubles.full.fetch_add(1, Relaxed);
        drop(reached);
        scene.until_copy(B, runs).await;
        sleep(ms(500)).await;
        scene.fault(Kind::PowerOff, A, ms(500)).await;
        scene.fault(Kind::PowerOff, B, ms(5000)).await;
        scene.roll_back(old).await;
        disk.troubles.full.fetch_sub(1, Relaxed);
        sleep(ms(15_000)).await;
        let ended = scene.until_migration(&id, |it| it.progress.phase == Phase::Done).await;
        assert_ne!(ended.outcome, Some(Outcome::Aborted));
    });
}

#[test]
fn a_guest_that_was_revived_unheard_has_committed_though_its_host_then_loses_power() {
    play(|scene| async move {
        let (id, reached) = scene.hold_at(Step::Verified, unhurried(B)).await;
        scene.fault(Kind::KillGuest, A, ms(0)).await;
        scene.call_off(&id).await;
        scene.cut(Some(B), None, ms(2000)).await;
        drop(reached);
        scene.until_copy(B, runs).await;
        sleep(ms(500)).await;
        scene.fault(Kind::PowerOff, B, ms(3000)).await;
        assert_eq!(scene.end_of(&id).await, (Some(Outcome::Committed), Landed::Destination));
    });
}

impl Scene {
    /// Retires the destination, and asserts that no abort hides a run there.
    async fn assert_true_without_the_destination(&self, id: &str) {
        let has_run = self.node(B).computer.processes().iter().any(|it| it.inspect(runs));
        self.fleet.lose_for_good(&self.node(B));
        while self.operator.retire_the_dead().await.is_err() {
            sleep(ms(500)).await;
        }
        let outcome = if has_run { Outcome::Committed } else { Outcome::Aborted };
        assert_eq!(self.outcome_of(id).await, outcome, "it has run there: {has_run}");
    }
}

#[test]
fn no_abort_hides_a_run_on_a_destination_that_is_heard_by_nobody_and_then_retired() {
    play(|scene| async move {
        let (id, reached) = scene.hold_at(Step::Verified, unhurried(B)).await;
        scene.cut(Some(B), None, ms(30_000)).await;
        scene.fault(Kind::KillGuest, A, ms(0)).await;
        scene.call_off(&id).await;
        drop(reached);
        sleep(ms(3000)).await;
        scene.assert_true_without_the_destination(&id).await;
    });
}

#[test]
fn a_dead_sources_daemon_bears_witness_to_a_run_while_no_controller_hears_the_destination() {
    play(|scene| async move {
        let (id, reached) = scene.hold_at(Step::Verified, unhurried(B)).await;
        scene.cut(Some(B), Some(CONTROLLER), ms(30_000)).await;
        scene.fault(Kind::KillGuest, A, ms(0)).await;
        scene.fault(Kind::KillHost, A, ms(100)).await;
        scene.call_off(&id).await;
        drop(reached);
        assert!(scene.until_copy(B, runs).await < ms(5000), "it waits for a controller");
        scene.assert_true_without_the_destination(&id).await;
    });
}

#[test]
fn a_controller_without_a_ledger_finds_a_witness_for_hosts_that_are_cut_from_each_other() {
    play_on_etcd(|scene| async move {
        sleep(ms(3000)).await;
        let (id, reached) = scene.hold_at(Step::Verified, unhurried(B)).await;
        for (one, other) in [(A, B), (CONTROLLER, LEDGER)] {
            scene.cut(Some(one), Some(other), ms(30_000)).await;
            scene.cut(Some(other), Some(one), ms(30_000)).await;
        }
        scene.fault(Kind::KillGuest, A, ms(0)).await;
        scene.fault(Kind::KillHost, A, ms(100)).await;
        drop(reached);
        assert!(scene.until_copy(B, runs).await < ms(5000), "it waits for the ledger");
        scene.assert_true_without_the_destination(&id).await;
    });
}

#[test]
fn a_destination_that_was_retired_alive_does_not_run_the_guest_after_an_abort() {
    play(|scene| async move {
        let (id, reached) = scene.hold_at(Step::Verified, unhurried(B)).await;
        let copy = scene.node(B).computer.processes().remove(0);
        scene.cut_off(B, ms(20_000)).await;
        scene.fault(Kind::KillGuest, A, ms(0)).await;
        drop(reached);
        scene.node(B).written_off.store(true, Relaxed);
        scene.fleet.truth.write_off(B);
        while scene.operator.retire_the_dead().await.is_err() {
            sleep(ms(500)).await;
        }
        assert_eq!(scene.outcome_of(&id).await, Outcome::Aborted);
        while !copy.gone.is_cancelled() {
            assert_ne!(scene.node(B).computer.mark_values(), [Mark::Ran], "it ran after an abort");
            sleep(ms(100)).await;
        }
        assert_eq!(scene.node(B).computer.mark_values(), [Mark::Saved]);
        scene.fleet.lose_for_good(&scene.node(B));
    });
}

#[test]
fn no_abort_hides_a_run_whose_witness_has_yet_to_report_it() {
    play(|scene| async move {
        let (id, reached) = scene.hold_at(Step::Verified, unhurried(B)).await;
        scene.cut_off(B, ms(4000)).await;
        scene.cut(Some(B), Some(CONTROLLER), ms(8000)).await;
        scene.fault(Kind::KillGuest, A, ms(0)).await;
        scene.fault(Kind::KillHost, A, ms(100)).await;
        drop(reached);
        sleep(ms(3000)).await;
        scene.fleet.wires.lose_all(r#"{"report":"#, ms(30_000));
        scene.until_copy(B, runs).await;
        scene.assert_true_without_the_destination(&id).await;
    });
}

/// An order to run may have lain unread in the destination's process until it was revived.
#[test]
fn a_source_that_died_taking_back_what_it_had_given_proves_no_abort() {
    play(|scene| async move {
        let (id, reached) = scene.hold_at(Step::Given, unhurried(B)).await;
        for host in [A, B] {
            scene.fault(Kind::FreezeGuest, host, ms(5000)).await;
        }
        drop(reached);
        sleep(ms(900)).await;
        assert_eq!(scene.node(A).computer.mark_values(), [Mark::Recalled]);
        scene.fault(Kind::PowerOff, B, ms(500)).await;
        scene.fault(Kind::KillGuest, A, ms(0)).await;
        assert_eq!(scene.end_of(&id).await, (Some(Outcome::Committed), Landed::Lost));
    });
}

#[test]
fn a_stop_whose_source_lost_power_counts_as_an_overrun() {
    play(|scene| async move {
        let (id, _reached) = scene.hold_at(Step::Given, move_to(B)).await;
        scene.fault(Kind::PowerOff, A, ms(3000)).await;
        assert!(scene.until_migration(&id, |it| it.landed.is_some()).await.progress.overran);
    });
}

#[test]
fn a_move_that_ends_while_its_hosts_cannot_report_has_its_outcome_once_they_can() {
    play(|scene| async move {
        let order = NewMigration { deadline: Some(Span(ms(1_800_000))), ..move_to(B) };
        let (id, reached) = scene.hold_at(Step::Given, order).await;
        scene.fleet.wires.lose_all(r#"{"report":"#, ms(55_000));
        drop(reached);
        sleep(ms(65_000)).await;
        assert_eq!(scene.until_migration(&id, |_| true).await.outcome, Some(Outcome::Committed));
    });
}

#[test]
fn a_pledge_outlasts_its_mark_and_its_daemon() {
    play(|scene| async move {
        let (id, reached) = scene.hold_at(Step::Given, hurried()).await;
        scene.cut_off(B, ms(8000)).await;
        drop(reached);
        scene.assert_decided_in_time(&id, Outcome::Committed).await;
        sleep(ms(500)).await;
        scene.fault(Kind::KillController, CONTROLLER, ms(10_000)).await;
        scene.node(A).computer.remove_marks();
        scene.fault(Kind::KillHost, A, ms(100)).await;
        assert_eq!(scene.end_of(&id).await, (Some(Outcome::Committed), Landed::Destination));
    });
}

#[test]
fn a_report_that_outlasts_the_record_of_its_move_does_not_bring_a_deleted_guest_back() {
    play(|scene| async move {
        let (id, reached) = scene.hold_at(Step::Copying, move_to(B)).await;
        scene.fleet.wires.lose_all(r#"{"report":"#, ms(200_000));
        scene.call_off(&id).await;
        drop(reached);
        scene.end_of(&id).await;
        scene.delete_through(CONTROLLER).await.unwrap();
        sleep(ms(190_000)).await;
        assert_eq!(scene.operator.watch().await.unwrap().0, [], "it has not been trimmed");
        sleep(ms(20_000)).await;
        let list = |api: Arc<dyn FleetService>| async move { api.guests(Filter::default()).await };
        assert_eq!(scene.operator.ask("guests", list).await.unwrap().items, []);
    });
}

#[test]
fn a_ledger_that_goes_back_unnoticed_does_not_abort_a_move_that_has_committed() {
    play_on_etcd(|scene| async move {
        sleep(ms(3000)).await;
        let (id, reached) = scene.hold_at(Step::Copying, move_to(B)).await;
        let old = scene.fleet.store.memory.backup();
        drop(reached);
        scene.end_of(&id).await;
        for host in [A, B] {
            scene.cut_off(host, ms(30_000)).await;
        }
        scene.record(CONTROLLER, Harm::LedgerForgot, ms(100));
        scene.fleet.deceive(old);
        sleep(ms(20_000)).await;
        let outcome = scene.until_migration(&id, |_| true).await.outcome;
        assert_ne!(outcome, Some(Outcome::Aborted), "a move that committed reads `aborted`");
    });
}

#[test]
fn a_controller_that_saw_neither_a_commit_nor_its_loss_does_not_abort_the_move() {
    play_with_three_controllers(|scene| async move {
        sleep(ms(3000)).await;
        let order = NewMigration { deadline: Some(Span(ms(20_000))), ..move_to(B) };
        let (id, reached) = scene.hold_at(Step::Copying, order).await;
        sleep(ms(500)).await;
        let old = scene.fleet.store.memory.backup();
        scene.cut(Some(LEDGER), Some("c2"), ms(15_000)).await;
        scene.cut(Some("c2"), Some(LEDGER), ms(15_000)).await;
        sleep(ms(3000)).await;
        drop(reached);
        assert_eq!(scene.outcome_of(&id).await, Outcome::Committed);
        for host in [A, B] {
            scene.cut_off(host, ms(50_000)).await;
        }
        scene.record(CONTROLLER, Harm::LedgerForgot, ms(100));
        scene.fleet.store.unwitting.lock().insert("c2".into());
        scene.fleet.deceive(old);
        sleep(ms(40_000)).await;
        let outcome = scene.until_migration(&id, |_| true).await.outcome;
        assert_ne!(outcome, Some(Outcome::Aborted), "a move that committed reads `aborted`");
        assert_eq!(scene.end_of(&id).await, (Some(Outcome::Committed), Landed::Destination));
    });
}

#[test]
fn a_controller_that_has_restarted_aborts_an_uncleared_move_though_both_hosts_are_silent() {
    play_on_etcd(|scene| async move {
        sleep(ms(3000)).await;
        let order = NewMigration { deadline: Some(Span(ms(20_000))), ..move_to(B) };
        let (id, _reached) = scene.hold_at(Step::Copying, order).await;
        for host in [A, B] {
            scene.cut_off(host, ms(30_000)).await;
        }
        scene.fault(Kind::KillController, CONTROLLER, ms(100)).await;
        let decided = scene.until_migration(&id, |it| it.outcome.is_some()).await;
        assert!(decided.elapsed_s < 20.0, "its outcome has waited for a host");
        assert_eq!(decided.outcome, Some(Outcome::Aborted));
    });
}

#[test]
fn a_ledger_that_goes_back_unnoticed_clears_no_move_whose_abort_it_has_lost() {
    play_on_etcd(|scene| async move {
        sleep(ms(3000)).await;
        let (id, reached) = scene.hold_at(Step::Copying, move_to(B)).await;
        let old = scene.fleet.store.memory.backup();
        scene.fleet.wires.lose_all("question", ms(20_000));
        scene.call_off(&id).await;
        assert_eq!(scene.outcome_of(&id).await, Outcome::Aborted);
        scene.record(CONTROLLER, Harm::LedgerForgot, ms(100));
        scene.fleet.deceive(old);
        sleep(ms(500)).await;
        drop(reached);
        let outcome = scene.outcome_of(&id).await;
        assert_eq!(outcome, Outcome::Aborted, "a move that aborted has committed");
    });
}

#[test]
fn an_uncleared_move_aborts_in_time_though_both_hosts_fall_silent_after_an_election() {
    play_on_etcd(|scene| async move {
        sleep(ms(3000)).await;
        let order = NewMigration { deadline: Some(Span(ms(20_000))), ..move_to(B) };
        let (id, _reached) = scene.hold_at(Step::Copying, order).await;
        scene.fleet.store.term.fetch_add(1, Relaxed);
        sleep(ms(3000)).await;
        for host in [A, B] {
            scene.cut_off(host, ms(30_000)).await;
        }
        let decided = scene.until_migration(&id, |it| it.outcome.is_some()).await;
        assert!(decided.elapsed_s < 20.0, "its outcome has waited for a host");
    });
}

#[test]
fn an_election_before_the_deadline_does_not_delay_a_pledge() {
    play_on_etcd(|scene| async move {
        sleep(ms(3000)).await;
        let (id, reached) = scene.hold_at(Step::Given, hurried()).await;
        scene.cut_off(B, ms(8000)).await;
        scene.fleet.store.term.fetch_add(1, Relaxed);
        drop(reached);
        scene.assert_decided_in_time(&id, Outcome::Committed).await;
    });
}

#[test]
fn a_ledger_that_goes_back_unnoticed_takes_no_pledge_against_one_that_it_has_lost() {
    play_on_etcd(|scene| async move {
        sleep(ms(3000)).await;
        let (id, reached) = scene.hold_at(Step::Given, hurried()).await;
        let old = scene.fleet.store.memory.backup();
        scene.cut_off(B, ms(4000)).await;
        drop(reached);
        scene.assert_decided_in_time(&id, Outcome::Committed).await;
        scene.cut_off(A, ms(30_000)).await;
        scene.record(CONTROLLER, Harm::LedgerForgot, ms(100));
        scene.fleet.deceive(old);
        sleep(ms(20_000)).await;
        let outcome = scene.until_migration(&id, |_| true).await.outcome;
        assert_ne!(outcome, Some(Outcome::Aborted), "a move that committed reads `aborted`");
    });
}

#[test]
fn a_controller_that_has_restarted_aborts_an_uncleared_move_on_one_hosts_word() {
    async fn without(scene: Scene, silent: &str) {
        sleep(ms(3000)).await;
        let order = NewMigration { deadline: Some(Span(ms(20_000))), ..move_to(B) };
        let (id, _reached) = scene.hold_at(Step::Copying, order).await;
        scene.cut_off(silent, ms(30_000)).await;
        scene.fault(Kind::KillController, CONTROLLER, ms(100)).await;
        let decided = scene.until_migration(&id, |it| it.outcome.is_some()).await;
        assert!(decided.outcome == Some(Outcome::Aborted) && decided.elapsed_s < 20.0);
    }
    play_on_etcd(|scene| without(scene, A));
    play_on_etcd(|scene| without(scene, B));
}

#[test]
fn a_ledger_that_goes_back_unnoticed_calls_no_guest_lost_that_lives_on_a_silent_host() {
    play_on_etcd(|scene| async move {
        sleep(ms(3000)).await;
        let (id, reached) = scene.hold_at(Step::Copying, move_to(B)).await;
        let old = scene.fleet.store.memory.backup();
        drop(reached);
        scene.end_of(&id).await;
        sleep(ms(500)).await;
        scene.end_of(&scene.start(move_to("h2")).await).await;
        sleep(ms(500)).await;
        scene.cut_off("h2", ms(100_000)).await;
        for host in [A, B] {
            scene.fault(Kind::PowerOff, host, ms(500)).await;
        }
        scene.record(CONTROLLER, Harm::LedgerForgot, ms(100));
        scene.fleet.deceive(old);
        for _ in 0..90 {
            sleep(ms(1000)).await;
            let (all, _) = scene.operator.watch().await.unwrap_or_default();
            let is_lost = all.iter().any(|it| it.landed == Some(Landed::Lost));
            assert!(!is_lost, "a guest that lives has landed `lost`");
            let guest = scene.client.show().await;
            assert!(!guest.is_ok_and(|it| it.state == GuestState::Lost), "it is shown as lost");
        }
    });
}

#[test]
fn a_ledger_that_goes_back_unnoticed_calls_no_guest_lost_whose_former_host_was_reinstalled() {
    play_on_etcd(|scene| async move {
        sleep(ms(3000)).await;
        let old = scene.fleet.store.memory.backup();
        scene.end_of(&scene.start(move_to(B)).await).await;
        sleep(ms(500)).await;
        scene.cut_off(B, ms(60_000)).await;
        scene.fault(Kind::PowerOff, A, ms(500)).await;
        scene.swap_disk(A, Files::new()).await;
        scene.record(CONTROLLER, Harm::LedgerForgot, ms(100));
        scene.fleet.deceive(old);
        for _ in 0..50 {
            sleep(ms(1000)).await;
            let guest = scene.client.show().await;
            assert!(!guest.is_ok_and(|it| it.state == GuestState::Lost), "it is shown as lost");
        }
    });
}

#[test]
fn a_guest_is_not_lost_whose_move_neither_etcd_nor_its_sources_disk_has_kept() {
    play_on_etcd(|scene| async move {
        sleep(ms(3000)).await;
        let (old, files) =
            (scene.fleet.store.memory.backup(), scene.node(A).disk.files.lock().clone());
        scene.end_of(&scene.start(move_to(B)).await).await;
        scene.cut_off(B, ms(60_000)).await;
        scene.fault(Kind::PowerOff, A, ms(500)).await;
        scene.swap_disk(A, files).await;
        scene.record(CONTROLLER, Harm::LedgerForgot, ms(100));
        scene.fleet.deceive(old);
        for _ in 0..50 {
            sleep(ms(1000)).await;
            let guest = scene.client.show().await;
            assert!(!guest.is_ok_and(|it| it.state == GuestState::Lost), "it is shown as lost");
        }
    });
}

#[test]
fn after_an_election_a_death_that_its_daemon_has_seen_waits_for_no_other_host() {
    play_on_etcd(|scene| async move {
        sleep(ms(3000)).await;
        scene.cut_off(B, ms(30_000)).await;
        scene.fleet.store.term.fetch_add(1, Relaxed);
        scene.fault(Kind::KillGuest, A, ms(1)).await;
        sleep(ms(15_000)).await;
        assert_eq!(scene.client.show().await.unwrap().state, GuestState::Lost);
    });
}

#[test]
fn after_an_election_a_reinstalled_hosts_guest_is_lost_once_the_others_answer_or_are_excused() {
    async fn script(scene: Scene, is_excused: bool) {
        sleep(ms(3000)).await;
        scene.cut_off(B, ms(30_000)).await;
        scene.fleet.store.term.fetch_add(1, Relaxed);
        scene.fault(Kind::PowerOff, A, ms(500)).await;
        scene.swap_disk(A, Files::new()).await;
        sleep(ms(10_000)).await;
        let is_lost = async || {
            let list =
                |api: Arc<dyn FleetService>| async move { api.guests(Filter::default()).await };
            scene.operator.ask("list", list).await.unwrap().items[0].lost
        };
        assert!(!is_lost().await);
        if is_excused {
            let excuse = |api: Arc<dyn FleetService>| async move { api.excuse(B, "once").await };
            scene.operator.ask("excuse", excuse).await.unwrap();
        } else {
            sleep(ms(20_000)).await;
        }
        sleep(ms(8000)).await;
        assert!(is_lost().await);
    }
    play_on_etcd(|scene| script(scene, false));
    play_on_etcd(|scene| script(scene, true));
}

#[test]
fn a_move_that_never_began_lands_on_its_source_though_its_guest_is_deleted_there() {
    play(|scene| async move {
        scene.fleet.wires.lose_all("question", ms(2000));
        scene.fault(Kind::PowerOff, B, ms(500)).await;
        let id = tokio::join!(biased; scene.start(move_to(B)), async {
            sleep(ms(100)).await;
            scene.fault(Kind::WipeHost, A, ms(600)).await.await.unwrap();
        });
        while scene.delete_through(CONTROLLER).await.is_err() {
            sleep(ms(10)).await;
        }
        let ended = scene.until_migration(&id.0, |it| it.progress.phase == Phase::Done).await;
        assert_eq!(ended.landed, Some(Landed::Source), "it never says where its guest landed");
    });
}

#[test]
fn a_move_that_never_began_lands_on_its_source_although_the_ledger_has_lost_it() {
    play(|scene| async move {
        // Only the destination hears of it.
        scene.fleet.wires.lose_all("send", ms(300));
        let (id, ()) = tokio::join!(biased; scene.start(hurried()), async {
            sleep(ms(200)).await;
            scene.cut_off(B, ms(5000)).await;
            scene.roll_back(Backup::default()).await;
            scene.delete_through(A).await.unwrap();
        });
        let ended = scene.until_migration(&id, |it| it.progress.phase == Phase::Done).await;
        assert_eq!(ended.landed, Some(Landed::Source), "it never says where its guest landed");
    });
}

#[test]
fn an_election_at_the_deadline_does_not_bar_a_pledge() {
    play_on_etcd(|scene| async move {
        sleep(ms(3000)).await;
        let (id, reached) = scene.hold_at(Step::Given, hurried()).await;
        scene.cut_off(B, ms(20_000)).await;
        scene.cut(Some(CONTROLLER), Some(LEDGER), ms(3000)).await;
        scene.record(LEDGER, Harm::ControlDisturbed, ms(3000));
        scene.fleet.store.term.fetch_add(1, Relaxed);
        drop(reached);
        let decided = scene.until_migration(&id, |it| it.outcome.is_some()).await;
        assert!(decided.elapsed_s < 6.0, "its outcome has waited for a host");
    });
}

#[test]
fn the_outcome_waits_for_a_dead_sources_daemon_that_may_have_witnessed_a_run() {
    play(|scene| async move {
        let (id, reached) = scene.hold_at(Step::Verified, unhurried(B)).await;
        scene.cut_off(B, ms(4000)).await;
        scene.cut(Some(B), Some(CONTROLLER), ms(8000)).await;
        scene.fault(Kind::KillGuest, A, ms(0)).await;
        scene.fault(Kind::KillHost, A, ms(100)).await;
        drop(reached);
        sleep(ms(3000)).await;
        scene.cut(Some(A), Some(CONTROLLER), ms(60_000)).await;
        // So that its own note of the run is surely lost.
        scene.node(B).disk.lags.lock().1 = ms(50);
        scene.until_copy(B, runs).await;
        scene.fault(Kind::PowerOff, B, ms(5000)).await;
        sleep(ms(40_000)).await;
        assert_eq!(scene.until_migration(&id, |_| true).await.outcome, None);
        assert_eq!(scene.outcome_of(&id).await, Outcome::Committed);
    });
}
