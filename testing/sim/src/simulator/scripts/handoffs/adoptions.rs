//! Copies go on after a restart of the whole control plane, unless an abort may have been shown.

use super::*;

fn on_both_ledgers<F: Future<Output = ()> + Send + 'static>(script: fn(Scene) -> F) {
    play(script);
    play_with_three_controllers(script);
}

impl Scene {
    async fn restart_control_plane(&self, time: Duration) {
        for node in &self.fleet.controllers {
            self.fault(Kind::KillController, &node.name, time).await;
        }
        self.record(CONTROLLER, Harm::ControlDisturbed, time);
        self.fault(Kind::LedgerRestarts, CONTROLLER, ms(0)).await;
    }

    /// The hosts hear of no call-off meanwhile.
    fn lose_questions(&self, time: Duration) {
        self.fleet.wires.lose_all("question", time);
        [A, B].into_iter().for_each(|host| self.record(host, Harm::HostDisturbed, time));
    }
}

#[test]
fn a_copy_that_asks_for_clearance_throughout_an_outage_commits() {
    on_both_ledgers(|scene| async move {
        let (id, reached) = scene.hold_at(Step::Copying, move_to(B)).await;
        scene.restart_control_plane(ms(5000)).await;
        drop(reached);
        assert!(scene.until_copy(B, runs).await < ms(5000 + 3000));
        assert_eq!(scene.end_of(&id).await, (Some(Outcome::Committed), Landed::Destination));
    });
}

#[test]
fn a_copy_outlives_two_restarts() {
    on_both_ledgers(|scene| async move {
        let (id, reached) = scene.hold_at(Step::Copying, move_to(B)).await;
        // A source that is held sends nothing, which its destination bears for 5 s.
        for _ in 0..2 {
            scene.restart_control_plane(ms(300)).await;
            sleep(ms(2000)).await;
        }
        drop(reached);
        assert_eq!(scene.end_of(&id).await, (Some(Outcome::Committed), Landed::Destination));
    });
}

#[test]
fn an_empty_ledger_adopts_no_copy() {
    on_both_ledgers(|scene| async move {
        let (id, reached) = scene.hold_at(Step::Copying, move_to(B)).await;
        scene.roll_back(Backup::default()).await;
        sleep(ms(5000)).await;
        drop(reached);
        assert_eq!(scene.end_of(&id).await, (Some(Outcome::Aborted), Landed::Source));
    });
}

#[test]
fn a_cancel_that_no_host_has_heard_of_is_not_shown_as_an_abort() {
    on_both_ledgers(|scene| async move {
        let (id, reached) = scene.hold_at(Step::Copying, move_to(B)).await;
        let old = scene.fleet.store.memory.backup();
        scene.lose_questions(ms(3000));
        scene.call_off(&id).await;
        assert_eq!(scene.until_migration(&id, |_| true).await.outcome, None);
        scene.roll_back(old).await;
        sleep(ms(5000)).await;
        drop(reached);
        assert_eq!(scene.outcome_of(&id).await, Outcome::Committed);
    });
}
