//! A daemon that dies in the switch-over, and returns after the deadline.

use super::*;
use crate::simulator::operator::OWNER;

fn within(deadline: u64) -> NewMigration {
    NewMigration { deadline: Some(Span(ms(deadline))), ..move_to(B) }
}

impl Scene {
    /// How a drain of the destination stands after 30 s.
    async fn drain_destination(&self) -> Drain {
        let order = NewDrain { hosts: vec![B.into()], ..NewDrain::default() };
        let start = |api: Arc<dyn FleetService>| async move { api.start_drain(order, OWNER).await };
        let drain = self.operator.ask("drain", start).await.unwrap().id;
        sleep(ms(30_000)).await;
        let show = |api: Arc<dyn FleetService>| async move { api.drain(&drain).await };
        self.operator.ask("show the drain", show).await.unwrap()
    }

    /// The copy on `victim` dies with its daemon, and nobody asks for a recovery.
    async fn assert_goes_on_without(&self, victim: &str, outcome: Outcome) {
        let (id, reached) = self.hold_at(Step::Given, within(3000)).await;
        self.fault(Kind::KillHost, victim, ms(8000)).await;
        self.fault(Kind::KillGuest, victim, ms(0)).await;
        drop(reached);
        assert_eq!(self.end_of(&id).await, (Some(outcome), Landed::Saved));
        self.until_copy(if victim == A { B } else { A }, runs).await;
    }
}

#[test]
fn the_destination_of_a_source_whose_daemon_died_before_it_sent_the_state_can_be_drained() {
    play(|scene| async move {
        let (id, _reached) = scene.hold_at(Step::Sealed, within(3000)).await;
        scene.fault(Kind::KillHost, A, ms(60_000)).await;
        assert_eq!(scene.outcome_of(&id).await, Outcome::Aborted);
        let drain = scene.drain_destination().await;
        assert!(drain.hosts[0].safe_to_reboot, "the destination of an aborted move is not drained");
    });
}

/// It may as well be cut off, with the state of a process that has died.
#[test]
fn a_drain_names_a_source_that_lost_power_before_it_sent_the_state() {
    play(|scene| async move {
        let (id, _reached) = scene.hold_at(Step::Sealed, within(3000)).await;
        scene.fault(Kind::PowerOff, A, ms(60_000)).await;
        assert_eq!(scene.outcome_of(&id).await, Outcome::Aborted);
        let blockers = scene.drain_destination().await.blockers;
        assert!(
            blockers[0].reason.contains("h0 is silent; if it is dead for good, retire it"),
            "{blockers:?}"
        );
    });
}

#[test]
fn a_guest_runs_on_if_its_unstarted_copy_dies_with_a_daemon_that_returns_late() {
    play(|scene| async move { scene.assert_goes_on_without(B, Outcome::Committed).await });
}

#[test]
fn a_guest_runs_on_if_its_sealed_copy_dies_with_a_daemon_that_returns_late() {
    play(|scene| async move { scene.assert_goes_on_without(A, Outcome::Aborted).await });
}

#[test]
fn a_silent_bystander_does_not_keep_a_saved_guest_lost() {
    play(|scene| async move {
        scene.cut_off("h2", ms(100_000)).await;
        scene.assert_goes_on_without(B, Outcome::Committed).await;
    });
}

#[test]
fn a_move_has_an_outcome_though_the_sources_daemon_is_down_and_the_controller_restarts() {
    play(|scene| async move {
        let (id, _reached) = scene.hold_at(Step::Sealed, within(5000)).await;
        scene.fault(Kind::KillHost, A, ms(60_000)).await;
        sleep(ms(1000)).await;
        scene.fault(Kind::KillController, CONTROLLER, ms(100)).await;
        sleep(ms(30_000)).await;
        let migration = scene.until_migration(&id, |_| true).await;
        assert!(migration.outcome.is_some(), "no outcome long after the deadline");
    });
}

#[test]
fn a_move_has_an_outcome_though_its_source_is_cut_off_and_the_controller_restarts() {
    play(|scene| async move {
        let (id, _reached) = scene.hold_at(Step::Sealed, within(5000)).await;
        scene.cut_off(A, ms(60_000)).await;
        sleep(ms(1000)).await;
        scene.fault(Kind::KillController, CONTROLLER, ms(100)).await;
        sleep(ms(5000)).await;
        assert_eq!(scene.until_migration(&id, |_| true).await.outcome, Some(Outcome::Aborted));
    });
}

#[test]
fn a_bystander_that_the_ledger_has_not_heard_since_it_started_keeps_no_saved_guest_lost() {
    play(|scene| async move {
        scene.cut_off("h2", ms(100_000)).await;
        scene.fault(Kind::KillController, CONTROLLER, ms(100)).await;
        sleep(ms(10_000)).await;
        scene.assert_goes_on_without(B, Outcome::Committed).await;
    });
}

#[test]
fn callers_are_not_told_that_a_returning_guest_is_lost() {
    play(|scene| async move {
        scene.fleet.wires.lose_all(r#"{"traces":"#, ms(14_000));
        let watch = async {
            for _ in 0..300 {
                let answer = scene.call(CONTROLLER, GuestCall::Checksum).await;
                assert!(!answer.is_err_and(|it| it.code == Code::Lost), "it is called lost");
                sleep(ms(50)).await;
            }
        };
        tokio::join!(biased; scene.assert_goes_on_without(B, Outcome::Committed), watch);
    });
}

impl Scene {
    /// The destination's copy dies with its daemon as this drain begins.
    async fn drain_through_a_pledge(&self, hosts: &[&str], avoid: &[&str]) -> Drain {
        let (id, reached) = self.hold_at(Step::Given, within(3000)).await;
        let [hosts, avoid] = [hosts, avoid].map(|it| it.iter().map(|it| it.to_string()).collect());
        let order = NewDrain { hosts, avoid, ..NewDrain::default() };
        let start = |api: Arc<dyn FleetService>| async move { api.start_drain(order, OWNER).await };
        let drain = self.operator.ask("drain", start).await.unwrap().id;
        self.fault(Kind::KillHost, B, ms(8000)).await;
        self.fault(Kind::KillGuest, B, ms(0)).await;
        drop(reached);
        self.end_of(&id).await;
        sleep(ms(10_000)).await;
        let show = |api: Arc<dyn FleetService>| async move { api.drain(&drain).await };
        self.operator.ask("show the drain", show).await.unwrap()
    }
}

#[test]
fn a_drain_does_not_list_a_returning_guest_as_lost() {
    play(|scene| async move {
        let lost = scene.drain_through_a_pledge(&[A], &[]).await.lost;
        assert!(lost.is_empty(), "the drain lists a guest that lacks nothing");
    });
}

#[test]
fn a_returning_guest_keeps_off_the_hosts_that_its_drain_avoids() {
    play(|scene| async move {
        scene.drain_through_a_pledge(&[A, B], &["h2"]).await;
        let is_empty = scene.node("h2").computer.processes().is_empty();
        assert!(is_empty, "it is on the host that the drain avoids");
    });
}

#[test]
fn a_saved_guest_comes_back_though_every_host_is_cordoned() {
    play(|scene| async move {
        scene.drain_through_a_pledge(&[A, B, "h2"], &[]).await;
        assert!(!scene.node(A).computer.processes().is_empty(), "it has not come back");
    });
}

#[test]
fn a_returning_guest_is_drained_from_the_host_that_it_comes_back_on() {
    play(|scene| async move {
        let drain = scene.drain_through_a_pledge(&[A], &["h2"]).await;
        assert_eq!(drain.state, DrainState::Done, "{drain:?}");
        scene.until_copy(B, runs).await;
    });
}

#[test]
fn a_saved_guest_comes_back_though_a_bystander_was_retired_unheard() {
    play(|scene| async move {
        scene.fleet.lose_for_good(&scene.node("h2"));
        scene.fault(Kind::KillController, CONTROLLER, ms(100)).await;
        sleep(ms(10_000)).await;
        scene.operator.retire_the_dead().await.unwrap();
        scene.assert_goes_on_without(B, Outcome::Committed).await;
    });
}

#[test]
fn a_saved_guest_comes_back_though_the_ledger_restarts_beside_a_silent_bystander() {
    play(|scene| async move {
        scene.cut_off("h2", ms(100_000)).await;
        let (id, reached) = scene.hold_at(Step::Given, within(3000)).await;
        scene.fault(Kind::KillHost, B, ms(12_000)).await;
        scene.fault(Kind::KillGuest, B, ms(0)).await;
        drop(reached);
        assert_eq!(scene.outcome_of(&id).await, Outcome::Committed);
        scene.fault(Kind::KillController, CONTROLLER, ms(100)).await;
        assert!(scene.until_copy(A, runs).await < ms(20_000));
        assert_eq!(scene.end_of(&id).await, (Some(Outcome::Committed), Landed::Saved));
    });
}

#[test]
fn a_saved_guest_is_lost_once_the_host_that_saved_it_is_retired() {
    play(|scene| async move {
        scene.fleet.wires.lose_all(r#"{"traces":"#, ms(30_000));
        let (id, reached) = scene.hold_at(Step::Given, within(3000)).await;
        scene.fault(Kind::KillHost, B, ms(8000)).await;
        scene.fault(Kind::KillGuest, B, ms(0)).await;
        drop(reached);
        assert_eq!(scene.end_of(&id).await.1, Landed::Saved);
        scene.fleet.lose_for_good(&scene.node(A));
        while scene.operator.retire_the_dead().await.is_err() {
            sleep(ms(500)).await;
        }
        let refusal = scene.call(CONTROLLER, GuestCall::Checksum).await.unwrap_err();
        assert_eq!(refusal.code, Code::Lost, "{refusal}");
    });
}

#[test]
fn a_blackout_can_include_the_source_daemons_sleep_if_the_destination_then_does_not_answer() {
    static IS_TOO_HIGH: std::sync::atomic::AtomicBool = std::sync::atomic::AtomicBool::new(false);

    async fn script(scene: Scene, asleep: Duration) {
        let order = NewMigration { max_blackout: Some(Span(ms(2000))), ..move_to(B) };
        let (id, reached) = scene.hold_at(Step::Committed, order).await;
        scene.cut(None, Some(A), ms(200)).await;
        drop(reached);
        sleep(ms(100)).await;
        scene.until_copy(B, runs).await;
        scene.fault(Kind::FreezeDaemon, A, asleep).await;
        scene.fault(Kind::FreezeDaemon, B, ms(10_000)).await;
        sleep(ms(12_000)).await;
        let ended = scene.until_migration(&id, |it| it.progress.blackout_ms.is_some()).await;
        // The judges check that it is never too low. The true one is under 200 ms.
        let blackout = ms(ended.progress.blackout_ms.unwrap() as u64);
        assert!(blackout < ms(200) + asleep, "more than its sleep is counted: {ended:?}");
        IS_TOO_HIGH.fetch_or(blackout > asleep, Relaxed);
    }
    // It shows in a third of the runs, by the order in which the thawed daemon's tasks go on.
    play(|scene| script(scene, ms(400)));
    play(|scene| script(scene, ms(250)));
    play(|scene| script(scene, ms(800)));
    assert!(IS_TOO_HIGH.load(Relaxed), "the limit is gone, so take it from the table of faults");
}
