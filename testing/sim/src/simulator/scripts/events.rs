//! What the event log says of things that hosts did while no controller answered.

use stillpoint_api::{EventQuery, LogEvent};
use stillpoint_protocol::{MachineFacts, on_behalf_of};
use stillpoint_runstate::Command;

use super::*;

impl Scene {
    /// With any gaps.
    pub(super) async fn events_of_kind(&self, kind: &str) -> Vec<LogEvent> {
        let query = EventQuery { kind: Some(kind.into()), ..EventQuery::default() };
        let controller = self.node(CONTROLLER).fleet_door().unwrap().service;
        controller.events(query).await.unwrap().events
    }
}

#[test]
fn an_abort_keeps_its_reason_although_both_daemons_restart_in_the_outage() {
    play(|scene| async move {
        // It leaves no time for another final pause.
        let order = NewMigration { deadline: Some(Span(ms(1200))), ..move_to(B) };
        let (_, reached) = scene.hold_at(Step::Verified, order).await;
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
fn a_snapshot_is_logged_although_its_host_loses_power_at_once() {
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

#[test]
fn a_reboot_and_a_daemons_restart_are_each_logged_as_what_they_are() {
    play(|scene| async move {
        // The first gives the machine its marks.
        let (kill, off) = (Kind::KillHost, Kind::PowerOff);
        for (kind, boot, time) in [(kill, 1, 100), (off, 2, 100), (kill, 2, 100), (off, 3, 9000)] {
            *scene.node(B).machine.lock() =
                MachineFacts { boot, system: 1, folder: 1, ..MachineFacts::default() };
            scene.fault(kind, B, ms(time)).await.await.unwrap();
            sleep(ms(5000)).await;
        }
        let events = scene.events_of_kind("host_rebooted,host_daemon_restarted").await;
        let kinds = Vec::from_iter(events.iter().map(|it| &*it.kind));
        assert_eq!(kinds[1..], ["host_rebooted", "host_daemon_restarted", "host_rebooted"]);
    });
}

impl Scene {
    /// The ledger forgets that the guest has moved to B, which then cannot say so.
    async fn forget_a_move_to_silent_b(&self, silence: Duration) {
        sleep(ms(3000)).await;
        let old = self.fleet.store.memory.backup();
        self.end_of(&self.start(move_to(B)).await).await;
        sleep(ms(500)).await;
        self.cut(Some(B), None, silence).await;
        self.cut(None, Some(B), silence).await;
        self.roll_back(old).await;
        sleep(ms(30_000)).await;
    }

    async fn logged_fate(&self) -> Vec<String> {
        let events = self.events_of_kind("guest_lost,guest_found").await;
        events.into_iter().map(|it| it.kind).filter(|kind| kind != "gap").collect()
    }
}

#[test]
fn a_guest_that_lives_on_a_silent_host_is_not_logged_as_lost() {
    play(|scene| async move {
        scene.forget_a_move_to_silent_b(ms(40_000)).await;
        sleep(ms(30_000)).await;
        assert_eq!(scene.client.show().await.unwrap().host, B);
        assert_eq!(scene.logged_fate().await, [""; 0]);
    });
}

#[test]
fn a_guest_on_a_silent_host_is_logged_as_lost_once_that_host_is_given_up() {
    play(|scene| async move {
        scene.forget_a_move_to_silent_b(ms(40_000)).await;
        assert_eq!(scene.logged_fate().await, [""; 0]);
        scene.fleet.lose_for_good(&scene.node(B));
        scene.retire_b().await;
        sleep(ms(5000)).await;
        assert_eq!(scene.logged_fate().await, ["guest_lost"]);
    });
}
