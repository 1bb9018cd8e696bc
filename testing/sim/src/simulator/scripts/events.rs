//! What the event log says of things that hosts did while no controller answered.

use stillpoint_api::{EventQuery, LogEvent};
use stillpoint_protocol::on_behalf_of;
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

#[test]
fn so_is_a_snapshot() {
    play(|scene| async move {
        scene.cut(Some(A), Some(CONTROLLER), ms(3000)).await;
        scene.node(A).disk.lags.lock().1 = ms(200);
        let take =
            GuestCall::Snapshot { request_id: "one".into(), caller: None, max_hold: ms(30_000) };
        scene.call(A, take).await.unwrap();
        scene.fault(Kind::PowerOff, A, ms(3000)).await;
        sleep(ms(20_000)).await;
        let events = scene.events_of_kind("snapshot_taken").await;
        assert!(events.len() == 1 && events[0].kind != "gap", "{events:?}");
    });
}

#[test]
fn a_recovery_names_its_caller_although_an_audit_records_it() {
    play(|scene| async move {
        const C: &str = "h2";
        scene.lose_in_a_move().await;
        scene.record(C, Harm::HostDisturbed, ms(10_000));
        scene.node(C).disk.lags.lock().1 = ms(200);
        let cause = Cause { actor: "alice".into(), request_id: Some("back".into()) };
        let bearer = Bearer { cause: Some(cause.into()), ..Bearer::of("good") };
        let order = Recover { host: Some(C.into()), ..Recover::default() };
        let recover = |api: Arc<dyn FleetService>| {
            on_behalf_of(Some(bearer), async move { api.recover_guest("g", order).await })
        };
        let kill = async {
            scene.until_copy(C, runs).await;
            scene.fault(Kind::KillController, CONTROLLER, ms(100)).await;
        };
        tokio::join!(biased; scene.operator.ask("recover", recover), kill).0.unwrap_err();
        *scene.node(C).disk.lags.lock() = Default::default();
        sleep(ms(15_000)).await;
        let events = scene.events_of_kind("guest_recovered").await;
        let causes = Vec::from_iter(events.iter().map(|it| (&*it.actor, it.request_id.as_deref())));
        assert_eq!(causes, [("alice", Some("back"))]);
    });
}
