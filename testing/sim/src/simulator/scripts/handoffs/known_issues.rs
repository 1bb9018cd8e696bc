//! Where the handoff waits, or saves a guest, although it could do better.

use super::*;
use crate::simulator::operator::OWNER;

fn within(deadline: u64) -> NewMigration {
    NewMigration { deadline: Some(Span(ms(deadline))), ..move_to(B) }
}

// Known issue: dead-source-keeps-the-destination-from-draining.
#[test]
#[should_panic(expected = "the destination of an aborted move is not drained")]
fn the_destination_of_a_source_that_lost_power_before_it_sent_the_state_can_be_drained() {
    play(|scene| async move {
        let (id, _reached) = scene.hold_at(Step::Sealed, within(3000)).await;
        scene.fault(Kind::PowerOff, A, ms(60_000)).await;
        assert_eq!(scene.outcome_of(&id).await, Outcome::Aborted);
        let order = NewDrain { hosts: vec![B.into()], ..NewDrain::default() };
        let start = |api: Arc<dyn FleetService>| async move { api.start_drain(order, OWNER).await };
        let drain = scene.operator.ask("drain", start).await.unwrap().id;
        sleep(ms(30_000)).await;
        let show = |api: Arc<dyn FleetService>| async move { api.drain(&drain).await };
        let drain = scene.operator.ask("show the drain", show).await.unwrap();
        assert!(drain.hosts[0].safe_to_reboot, "the destination of an aborted move is not drained");
    });
}

// Known issue: pledge-loses-a-guest-whose-destination-crashed.
#[test]
#[should_panic(expected = "a whole source does not run the guest")]
fn a_guest_runs_on_if_its_unstarted_copy_dies_with_a_daemon_that_returns_late() {
    play(|scene| async move {
        let (id, reached) = scene.hold_at(Step::Given, within(3000)).await;
        scene.fault(Kind::KillHost, B, ms(8000)).await;
        scene.fault(Kind::KillGuest, B, ms(0)).await;
        drop(reached);
        let (_, landed) = scene.end_of(&id).await;
        assert_eq!(landed, Landed::Source, "a whole source does not run the guest");
    });
}

// Known issue: restart-and-one-crash-leave-no-outcome.
#[test]
#[should_panic(expected = "no outcome long after the deadline")]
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
