//! What the event log says of things that hosts did while no controller answered.

use stillpoint_api::{EventQuery, LogEvent};
use stillpoint_runstate::Command;

use super::*;

impl Scene {
    /// With any gaps.
    async fn events_of_kind(&self, kind: &str) -> Vec<LogEvent> {
        let query = EventQuery { kind: Some(kind.into()), ..EventQuery::default() };
        let controller = self.node(CONTROLLER).fleet_door().unwrap().service;
        controller.events(query).await.unwrap().events
    }
}

#[test]
fn an_abort_keeps_its_reason_although_both_daemons_restart_in_the_outage() {
    play(|scene| async move {
        let (_, reached) = scene.hold_at(Step::Verified, move_to(B)).await;
        let outage = scene.fault(Kind::KillController, CONTROLLER, ms(8000)).await;
        sleep(ms(1000)).await;
        drop(reached);
        sleep(ms(2000)).await;
        for host in [A, B] {
            scene.fault(Kind::KillHost, host, ms(100)).await;
        }
        outage.await.unwrap();
        sleep(ms(15_000)).await;
        let events = scene.events_of_kind("migration_aborted").await;
        let mut reasons = events.iter().flat_map(|it| &it.detail);
        assert!(events.len() == 1 && reasons.any(|it| it.contains("blackout")), "{events:?}");
    });
}

#[test]
#[should_panic(expected = "neither an event nor a gap")]
fn a_start_is_logged_although_its_host_loses_power_at_once() {
    play(|scene| async move {
        scene.cut(Some(A), Some(CONTROLLER), ms(2000)).await;
        for id in ["first", "last"] {
            let start = CommandCall::new(id, Command::Start { after: None });
            scene.call(A, GuestCall::Command(start)).await.unwrap();
        }
        scene.fault(Kind::PowerOff, A, ms(3000)).await;
        sleep(ms(20_000)).await;
        let events = scene.events_of_kind("guest_start_requested").await;
        let tells = |it: &LogEvent| it.kind == "gap" || it.request_id.as_deref() == Some("last");
        assert!(events.iter().any(tells), "neither an event nor a gap: {events:?}");
    });
}
