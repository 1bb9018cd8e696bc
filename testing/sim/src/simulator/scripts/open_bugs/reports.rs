//! Events that are missing, and figures that mislead.

use super::*;

const START: Command = Command::Start { after: None };

#[test]
#[should_panic(expected = "the log has neither the event nor a gap")]
fn the_log_shows_a_gap_if_the_ledger_and_a_hosts_disk_and_power_fail_together() {
    play(|scene| async move {
        scene.cut(Some(A), Some(CONTROLLER), ms(3000)).await;
        scene.node(A).disk.troubles.full.fetch_add(1, Relaxed);
        scene.give(A, "g", "last", START).await.unwrap();
        scene.fault(Kind::PowerOff, A, ms(3000)).await;
        scene.node(A).disk.troubles.full.fetch_sub(1, Relaxed);
        sleep(ms(20_000)).await;
        let events = scene.events_of_kind("guest_start_requested").await;
        assert!(!events.is_empty(), "the log has neither the event nor a gap");
    });
}

#[test]
fn one_guests_starts_do_not_crowd_a_neighbours_event_out_of_the_log() {
    play(|scene| async move {
        scene.create_idle("h", A).await;
        let cut = scene.cut(Some(A), Some(CONTROLLER), ms(60_000)).await;
        for burst in 0..22 {
            let ids = Vec::from_iter((0..50).map(|number| format!("{burst}-{number}")));
            futures_util::future::join_all(ids.iter().map(|id| scene.give(A, "h", id, START)))
                .await;
        }
        scene.give(A, "g", "neighbour", START).await.unwrap();
        cut.await.unwrap();
        sleep(ms(60_000)).await;
        let query = EventQuery { guest: Some("g".into()), ..EventQuery::default() };
        let events = scene.api().events(query).await.unwrap().events;
        let is_logged = events.iter().any(|it| it.request_id.as_deref() == Some("neighbour"));
        assert!(is_logged, "the neighbour's event is dropped");
    });
}

#[test]
#[should_panic(expected = "a host that is frozen for half of its time is not called slow")]
fn a_host_that_freezes_for_a_second_at_a_time_is_called_slow() {
    play(|scene| async move {
        let order = NewMigration { deadline: Some(Span(ms(100_000))), ..unhurried(B) };
        let (_, _reached) = scene.hold_at(Step::Copying, order).await;
        sleep(ms(10_000)).await;
        let mut is_named = false;
        for _ in 0..15 {
            scene.fault(Kind::FreezeDaemon, A, ms(1000)).await.await.unwrap();
            sleep(ms(1000)).await;
            is_named |= scene.api().census().await.unwrap().hosts_slow > 0;
        }
        assert!(is_named, "a host that is frozen for half of its time is not called slow");
    });
}
