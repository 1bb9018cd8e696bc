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
