//! What a host does without a controller is logged all the same.

use std::time::{Duration, UNIX_EPOCH};

use super::*;

#[tokio::test]
async fn a_snapshot_and_its_deletion_are_logged_for_its_guest_whichever_node_was_called() {
    let lab = Lab::start().await;
    let me = lab.api.own_token().await.unwrap().name.unwrap();
    lab.create(small("g")).await;
    let mut expected = Vec::new();
    let mut take_and_delete = async |api: &Client| {
        let id = api.take_snapshot("g", NewSnapshot::default()).await.unwrap().id;
        api.delete_snapshot(&id).await.unwrap();
        let event = |kind: &str| (Some(id.clone()), kind.to_owned(), me.clone());
        expected.extend(["snapshot_taken", "snapshot_deleted"].map(event));
    };
    take_and_delete(&lab.api).await;
    let away = lab.fault(FaultKind::Kill, CONTROLLER).await;
    take_and_delete(&lab.host_client(A).unwrap()).await;
    sleep(Duration::from_secs(3)).await;
    let back = UNIX_EPOCH.elapsed().unwrap().as_secs_f64();
    lab.undo(away).await.unwrap();
    expected.sort();
    let (guest, kind) = (Some("g".into()), Some("snapshot_taken,snapshot_deleted".into()));
    let query = EventQuery { guest, kind, ..EventQuery::default() };
    eventually("each is logged once", async || {
        let events = lab.api.events(&query).await?.events;
        assert!(events.iter().all(|it| it.time < back), "dated after the outage: {events:?}");
        let mut found =
            Vec::from_iter(events.into_iter().map(|it| (it.subject, it.kind, it.actor)));
        found.sort();
        ensure!(found == expected, "{found:?}");
        Ok(())
    })
    .await;
}

#[tokio::test]
async fn an_event_keeps_its_time_although_its_hosts_daemon_restarts_in_the_outage() {
    let lab = Lab::start().await;
    lab.create(small("g")).await;
    let away = lab.fault(FaultKind::Kill, CONTROLLER).await;
    let host = lab.host_client(A).unwrap();
    host.shut_down("g", Shutdown::default()).await.unwrap();
    // A deletion is answered only once the host's notes are on disk.
    eventually("it is deleted", async || Ok(host.delete_guest("g").await?)).await;
    let acted_by = UNIX_EPOCH.elapsed().unwrap().as_secs_f64();
    sleep(Duration::from_secs(2)).await;
    lab.undo(lab.fault(FaultKind::Kill, A).await).await.unwrap();
    lab.undo(away).await.unwrap();
    let event = first_of(&lab, "guest_shutdown_requested").await;
    assert!(event.time < acted_by + 2.0, "dated by the restart: {event:?}");
}

#[tokio::test]
async fn a_start_is_logged_although_its_hosts_daemon_dies_at_once() {
    let lab = Lab::start().await;
    lab.create(small("g")).await;
    let away = lab.fault(FaultKind::Kill, CONTROLLER).await;
    let host = lab.host_client(A).unwrap();
    // The later ones come while the writer of the host's notes rests.
    for _ in 0..3 {
        host.start("g", Default::default()).await.unwrap();
    }
    lab.undo(lab.fault(FaultKind::Kill, A).await).await.unwrap();
    lab.undo(away).await.unwrap();
    eventually("each is logged", async || {
        let events = all_of(&lab, "guest_start_requested").await;
        ensure!(events.len() == 3, "{events:?}");
        Ok(())
    })
    .await;
}
