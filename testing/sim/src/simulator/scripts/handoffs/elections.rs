//! An election in etcd that loses nothing delays no outcome, and one that loses writes makes none false.

use super::*;
use crate::simulator::ledger::LEDGER;
use crate::simulator::night::OWNER;

fn within(deadline: u64) -> NewMigration {
    NewMigration { deadline: Some(Span(ms(deadline))), ..move_to(B) }
}

impl Scene {
    fn elect(&self) {
        self.fleet.store.term.fetch_add(1, Relaxed);
    }

    async fn cut_from_ledger(&self, controller: &str, time: Duration) {
        self.record(controller, Harm::ControllerDisturbed, time);
        self.cut(Some(LEDGER), Some(controller), time).await;
        self.cut(Some(controller), Some(LEDGER), time).await;
    }

    async fn cut_off_both(&self, time: Duration) {
        for host in [A, B] {
            self.cut_off(host, time).await;
        }
    }

    fn go_back_unseen_by(&self, unwitting: [&str; 2], old: Backup) {
        self.record(CONTROLLER, Harm::LedgerForgot, ms(100));
        self.fleet.store.unwitting.lock().extend(unwitting.map(Into::into));
        self.fleet.deceive(old);
    }

    /// As the ledger has it, whichever controllers can read that.
    async fn stored_outcome(&self, id: &str) -> serde_json::Value {
        let ledger = stillpoint_ledger::LedgerSource::open(&self.fleet.store.memory).await.unwrap();
        let (found, _) = ledger.range(&format!("attempt/{id}")).await.unwrap();
        let record: serde_json::Value = serde_json::from_slice(&found[0].value).unwrap();
        record["decision"]["verdict"].clone()
    }

    async fn assert_aborted_in_time(&self, id: &str) {
        let decided = self.until_migration(id, |it| it.outcome.is_some()).await;
        assert!(decided.elapsed_s < decided.deadline_s, "its outcome has waited for a host");
        assert_eq!(decided.outcome, Some(Outcome::Aborted));
    }
}

#[test]
fn a_move_that_was_called_off_uncleared_aborts_in_time_after_an_election() {
    play_on_etcd(|scene| async move {
        sleep(ms(3000)).await;
        let (id, _reached) = scene.hold_at(Step::Copying, within(20_000)).await;
        scene.cut_off_both(ms(30_000)).await;
        sleep(ms(15_000)).await;
        scene.elect();
        scene.assert_aborted_in_time(&id).await;
    });
}

// Known issue: election-leaves-an-uncleared-move-without-outcome.
#[test]
#[should_panic(expected = "its outcome has waited for a host")]
fn an_uncleared_move_whose_hosts_fall_silent_in_an_election_aborts_in_time() {
    play_on_etcd(|scene| async move {
        sleep(ms(3000)).await;
        let (id, _reached) = scene.hold_at(Step::Copying, within(20_000)).await;
        scene.cut_off_both(ms(30_000)).await;
        scene.elect();
        scene.assert_aborted_in_time(&id).await;
    });
}

#[test]
fn a_record_that_has_lost_its_clearance_is_not_carried_into_the_new_term() {
    play_on_etcd(|scene| async move {
        sleep(ms(3000)).await;
        let (id, copying) = scene
            .hold_at(
                Step::Copying,
                NewMigration { deadline: Some(Span(ms(20_000))), ..unhurried(B) },
            )
            .await;
        let old = scene.fleet.store.memory.backup();
        let (sprung, token) = oneshot::channel();
        *scene.fleet.storm.trap.lock() = Some((Step::Sealed, sprung));
        drop(copying);
        let sealed = token.await.unwrap();
        scene.record(CONTROLLER, Harm::LedgerForgot, ms(100));
        scene.fleet.deceive(old);
        sleep(ms(500)).await;
        for host in [A, B] {
            scene.cut(Some(host), Some(CONTROLLER), ms(30_000)).await;
            scene.cut(Some(CONTROLLER), Some(host), ms(30_000)).await;
        }
        drop(sealed);
        scene.until_copy(B, runs).await;
        assert_eq!(scene.outcome_of(&id).await, Outcome::Committed);
    });
}

#[test]
fn an_abort_that_no_host_has_heard_of_is_not_shown_before_the_deadline() {
    play_on_etcd(|scene| async move {
        sleep(ms(3000)).await;
        let (id, reached) = scene.hold_at(Step::Copying, within(20_000)).await;
        let old = scene.fleet.store.memory.backup();
        scene.fleet.wires.lose_all("question", ms(15_000));
        for host in [A, B] {
            scene.record(host, Harm::HostDisturbed, ms(15_000));
        }
        scene.call_off(&id).await;
        sleep(ms(2000)).await;
        let shown = scene.until_migration(&id, |_| true).await.outcome;
        scene.record(CONTROLLER, Harm::LedgerForgot, ms(100));
        scene.fleet.deceive(old);
        sleep(ms(500)).await;
        drop(reached);
        let outcome = scene.outcome_of(&id).await;
        assert!(shown.is_none_or(|it| it == outcome), "a move that aborted has committed");
    });
}

#[test]
fn the_guest_of_an_uncleared_move_is_lost_with_its_source_while_the_destination_is_silent() {
    play_on_etcd(|scene| async move {
        sleep(ms(3000)).await;
        let (id, _reached) = scene.hold_at(Step::Copying, within(50_000)).await;
        scene.cut_off(B, ms(60_000)).await;
        scene.fleet.lose_for_good(&scene.node(A));
        sleep(ms(15_000)).await;
        scene.operator.retire_the_dead().await.unwrap();
        let list =
            scene.operator.ask("list", |api| async move { api.guests(Filter::default()).await });
        assert!(list.await.unwrap().items[0].lost, "the move keeps its guest");
        let phase = scene.until_migration(&id, |_| true).await.progress.phase;
        assert_ne!(phase, Phase::SwitchingOver, "a recovery would wait for the move");
        scene.assert_aborted_in_time(&id).await;
    });
}

/// They may go on copying, and a second move would then break the drain's limit.
#[test]
fn a_move_whose_hosts_are_only_silent_keeps_its_seat_until_its_deadline() {
    play_with_hosts(5, false, 1, |scene| async move {
        sleep(ms(3000)).await;
        let other =
            NewGuest { name: "h".into(), host: Some("h2".into()), request_id: None, ..the_guest() };
        scene.operator.create_as(other).await.unwrap();
        let (sprung, token) = oneshot::channel();
        *scene.fleet.storm.trap.lock() = Some((Step::Copying, sprung));
        let drain = NewDrain {
            hosts: vec![A.into(), "h2".into()],
            max_in_flight: Some(1),
            deadline: Some(Span(ms(50_000))),
            ..NewDrain::default()
        };
        let begin =
            scene.operator.ask("drain", |api| async move { api.start_drain(drain, OWNER).await });
        let (drain, _reached) = (begin.await.unwrap().id, token.await.unwrap());
        scene.operator.most_in_flight.lock().insert(drain, 1);
        let first = scene.operator.watch().await.unwrap().0.remove(0);
        for host in [&first.from, &first.to] {
            scene.cut_off(host, ms(60_000)).await;
        }
        sleep(ms(20_000)).await;
        let moves = scene.operator.watch().await.unwrap().0;
        assert_eq!(moves.len(), 1, "it has left its seat");
        scene.assert_aborted_in_time(&first.id).await;
        sleep(ms(5000)).await;
        let moves = scene.operator.watch().await.unwrap().0;
        assert!(moves.iter().any(|it| it.activated), "it keeps its seat after its deadline");
    });
}

#[test]
fn three_controllers_vouch_that_an_election_at_the_deadline_has_lost_no_pledge() {
    async fn without(scene: Scene, silent: &str, outcome: Outcome) {
        sleep(ms(3000)).await;
        let (id, reached) = scene.hold_at(Step::Given, within(3000)).await;
        scene.cut_off(silent, ms(20_000)).await;
        drop(reached);
        sleep(ms(2000)).await;
        for controller in ["c0", "c1", "c2"] {
            scene.cut_from_ledger(controller, ms(1500)).await;
        }
        scene.elect();
        let decided = scene.until_migration(&id, |it| it.outcome.is_some()).await;
        assert!(decided.elapsed_s < 7.0, "its outcome has waited for a host");
        assert_eq!(decided.outcome, Some(outcome));
    }
    play_with_three_controllers(|scene| without(scene, A, Outcome::Aborted));
    play_with_three_controllers(|scene| without(scene, B, Outcome::Committed));
}

impl Scene {
    /// It returns just afterwards, so that it too would step in at the deadline.
    async fn begin_without_c2(&self) -> (String, oneshot::Sender<()>) {
        self.fault(Kind::KillController, "c2", ms(5100)).await;
        sleep(ms(5000)).await;
        let (sprung, token) = oneshot::channel();
        *self.fleet.storm.trap.lock() = Some((Step::Given, sprung));
        let door = self.node(CONTROLLER).fleet_door().unwrap();
        let begun = door.life.spawn(async move { door.service.migrate(within(6000)).await });
        (begun.await.unwrap().unwrap().id, token.await.unwrap())
    }

    /// Only `c2` can act at the deadline. The ledger then loses what it did, and the other controllers
    /// reach only the other host.
    async fn assert_no_opposite_pledge(&self, id: &str, given: oneshot::Sender<()>) -> bool {
        self.cut_off(B, ms(6500)).await;
        drop(given);
        sleep(ms(4500)).await;
        let old = self.fleet.store.memory.backup();
        for controller in ["c0", "c1"] {
            self.cut_from_ledger(controller, ms(2000)).await;
            self.cut(Some(A), Some(controller), ms(2000)).await;
        }
        sleep(ms(1900)).await;
        let was_committed = self.stored_outcome(id).await == "committed";
        self.cut_off(A, ms(30_000)).await;
        self.cut_from_ledger("c2", ms(30_000)).await;
        self.cut(Some("c2"), Some(B), ms(30_000)).await;
        self.go_back_unseen_by(["c0", "c1"], old);
        sleep(ms(20_000)).await;
        let is_aborted = self.stored_outcome(id).await == "aborted";
        assert!(!(was_committed && is_aborted), "a move that committed reads `aborted`");
        was_committed
    }
}

#[test]
fn no_pledge_is_taken_after_an_election_while_a_controller_that_may_have_taken_one_is_silent() {
    play_with_three_controllers(|scene| async move {
        sleep(ms(3000)).await;
        let (id, given) = scene.hold_at(Step::Given, within(6000)).await;
        assert!(scene.assert_no_opposite_pledge(&id, given).await, "no pledge was lost");
    });
}

#[test]
fn no_pledge_is_taken_against_that_of_a_controller_which_joined_after_the_move_began() {
    play_with_three_controllers(|scene| async move {
        sleep(ms(3000)).await;
        let (id, given) = scene.begin_without_c2().await;
        scene.assert_no_opposite_pledge(&id, given).await;
    });
}

#[test]
fn a_controller_that_joined_late_takes_a_pledge_once_the_others_can_no_longer_vouch() {
    play_with_three_controllers(|scene| async move {
        sleep(ms(3000)).await;
        let (id, given) = scene.begin_without_c2().await;
        scene.cut_off(B, ms(30_000)).await;
        drop(given);
        for controller in ["c0", "c1"] {
            scene.cut_from_ledger(controller, ms(30_000)).await;
        }
        sleep(ms(17_000)).await;
        assert_eq!(scene.stored_outcome(&id).await, "committed");
    });
}

#[test]
fn a_rolling_restart_of_the_controllers_delays_no_pledge() {
    /// Whichever of them returns first may inherit the move, and is not of its panel.
    async fn in_turn(scene: Scene, [first, starter, last]: [&str; 3]) {
        sleep(ms(3000)).await;
        scene.fault(Kind::KillController, first, ms(5100)).await;
        sleep(ms(5000)).await;
        let (sprung, token) = oneshot::channel();
        *scene.fleet.storm.trap.lock() = Some((Step::Given, sprung));
        let (door, began) = (scene.node(starter).fleet_door().unwrap(), Instant::now());
        let begun = door.life.spawn(async move { door.service.migrate(within(25_000)).await });
        let (id, given) = (begun.await.unwrap().unwrap().id, token.await.unwrap());
        scene.cut_off(B, ms(40_000)).await;
        drop(given);
        sleep(ms(10_000)).await;
        for controller in [starter, last] {
            scene.fault(Kind::KillController, controller, ms(100)).await;
            sleep(ms(2000)).await;
        }
        tokio::time::sleep_until(began + ms(25_000)).await;
        assert_eq!(scene.stored_outcome(&id).await, "committed", "its outcome is late");
    }
    play_with_three_controllers(|scene| in_turn(scene, ["c0", "c1", "c2"]));
    play_with_three_controllers(|scene| in_turn(scene, ["c1", "c2", "c0"]));
    play_with_three_controllers(|scene| in_turn(scene, ["c2", "c0", "c1"]));
}

impl Scene {
    /// Early in a copy, the controller restarts with its wall clock so far ahead, between elections.
    async fn move_across_a_restart(&self, ahead_s: u64, [before, after]: [usize; 2]) -> Migration {
        sleep(ms(3000)).await;
        let (id, reached) = self.hold_at(Step::Copying, within(60_000)).await;
        (0..before).for_each(|_| self.elect());
        let outage = self.fault(Kind::KillController, CONTROLLER, ms(100)).await;
        self.node(CONTROLLER).clock_origin.fetch_add(ahead_s, Relaxed);
        outage.await.unwrap();
        sleep(ms(3000)).await;
        (0..after).for_each(|_| self.elect());
        sleep(ms(3000)).await;
        drop(reached);
        self.until_migration(&id, |it| it.outcome.is_some()).await
    }

    async fn assert_commits_across_a_restart(self, ahead_s: u64, elections: [usize; 2]) {
        let outcome = self.move_across_a_restart(ahead_s, elections).await.outcome;
        assert_eq!(outcome, Some(Outcome::Committed), "a healthy move has aborted");
    }
}

#[test]
fn neither_a_fast_wall_clock_nor_an_election_aborts_an_inherited_move() {
    play_on_etcd(|scene| scene.assert_commits_across_a_restart(120, [0, 0]));
    play_on_etcd(|scene| scene.assert_commits_across_a_restart(0, [1, 1]));
}

#[test]
fn an_election_after_a_restart_with_a_fast_clock_aborts_no_inherited_move() {
    play_on_etcd(|scene| scene.assert_commits_across_a_restart(120, [0, 1]));
}

// Known issue: fast-clock-and-election-abort-a-healthy-move.
#[test]
#[should_panic(expected = "a healthy move has aborted")]
fn an_election_before_a_restart_with_a_fast_clock_aborts_no_inherited_move() {
    play_on_etcd(|scene| scene.assert_commits_across_a_restart(120, [1, 0]));
}

#[test]
fn an_abort_that_a_fast_wall_clock_has_caused_names_that_clock() {
    play_on_etcd(|scene| async move {
        let reason = scene.move_across_a_restart(120, [1, 0]).await.reason;
        assert!(reason.as_ref().is_none_or(|it| it.contains("wall clock")), "{reason:?}");
    });
}
