//! The event log, and the reports that are made from it.

mod once;
mod through_hosts;
mod verdicts;

use anyhow::ensure;
use stillpoint_lab::LedgerKind;
use tokio::io::{AsyncBufReadExt, BufReader};

use crate::harness::*;

async fn events(api: &Client, query: EventQuery) -> Vec<LogEvent> {
    eventually("the log answers", async || Ok(api.events(&query).await?.events)).await
}

async fn first_of(lab: &Lab, kind: &str) -> LogEvent {
    let query = EventQuery { kind: Some(kind.into()), ..EventQuery::default() };
    eventually(&format!("the log has {kind}"), async || {
        let found = lab.api.events(&query).await?.events.into_iter().find(|it| it.kind == kind);
        found.ok_or_else(|| anyhow::anyhow!("not yet"))
    })
    .await
}

/// Gaps come too.
async fn all_of(lab: &Lab, kinds: &str) -> Vec<LogEvent> {
    events(&lab.api, EventQuery { kind: Some(kinds.into()), ..EventQuery::default() }).await
}

#[tokio::test]
async fn the_log_says_who_did_what() {
    let lab = Lab::start().await;
    let me = lab.api.own_token().await.unwrap().name.unwrap();
    lab.create(small("g")).await;
    let request_id = Some("ticket\u{1b}[2J".to_owned());
    let migration = NewMigration { request_id: request_id.clone(), ..unhurried("g", B) };
    lab.assert_commits(&lab.api.migrate(migration).await.unwrap().id).await;
    let commit = first_of(&lab, "migration_committed").await;
    assert_eq!((&commit.actor, commit.request_id, commit.to), (&me, request_id, Some(B.into())));
    assert!(commit.blackout_ms > Some(0.0));

    let (id, held) = lab.hold_at(Step::Copying, unhurried("g", C)).await;
    lab.api.cancel_migration(&id).await.unwrap();
    drop(held);
    lab.assert_aborts(&id).await;
    let abort = first_of(&lab, "migration_aborted").await;
    assert_eq!((abort.migration, abort.detail.is_some()), (Some(id), true));

    let lines = [
        "guest snapshot g",
        "token create guard --scope read",
        "host cordon host-2 --reason \u{1b}[2J",
        "host uncordon host-2",
    ];
    for line in lines {
        lab.cli(line).await.done();
    }
    for kind in
        ["guest_created", "snapshot_taken", "token_created", "host_cordoned", "host_uncordoned"]
    {
        assert_eq!(first_of(&lab, kind).await.actor, me, "{kind}");
    }
    lab.fault(FaultKind::KillGuest, B).await;
    assert_eq!(first_of(&lab, "guest_lost").await.actor, BY_ITSELF);
    lab.api.delete_guest("g").await.unwrap();
    assert_eq!(first_of(&lab, "guest_deleted").await.actor, me);
    let printed = lab.cli("events --host host-2 --since 1h").await.stdout;
    assert!(printed.contains(r"\u{1b}[2J") && !printed.contains("guest_lost"), "{printed}");
    lab.cli("events --after 7").await.assert_fails(2, "cursor");
}

#[tokio::test]
async fn a_living_guests_deletion_is_its_callers_whichever_node_was_called() {
    let lab = Lab::start().await;
    let me = lab.api.own_token().await.unwrap().name.unwrap();
    for (guest, api) in [("g", &lab.api), ("h", &lab.host_client(A).unwrap())] {
        lab.create(small(guest)).await;
        api.delete_guest(guest).await.unwrap();
        let (guest, kind) = (Some(guest.into()), Some("guest_deleted".into()));
        let query = EventQuery { guest, kind, wait: Some(unit("30s")), ..EventQuery::default() };
        let actors = Vec::from_iter(events(&lab.api, query).await.into_iter().map(|it| it.actor));
        assert_eq!(actors, [&*me]);
    }
}

#[tokio::test]
async fn what_was_asked_of_a_host_in_an_outage_is_logged_once_although_its_daemon_restarts() {
    let lab = Lab::start().await;
    let me = lab.api.own_token().await.unwrap().name.unwrap();
    lab.create(small("g")).await;
    let (away, host) = (lab.fault(FaultKind::Kill, CONTROLLER).await, lab.host_client(A).unwrap());
    let once = || Shutdown { request_id: Some("once".into()), ..Shutdown::default() };
    host.shut_down("g", once()).await.unwrap();
    host.shut_down("g", once()).await.unwrap();
    host.start("g", Start::default()).await.unwrap();
    eventually("it is deleted", async || Ok(host.delete_guest("g").await?)).await;
    let daemon = lab.fault(FaultKind::Kill, A).await;
    // Its witness tells the ledger first.
    lab.undo(away).await.unwrap();
    lab.undo(daemon).await.unwrap();
    assert_eq!(first_of(&lab, "guest_deleted").await.actor, me);
    assert_eq!(first_of(&lab, "guest_start_requested").await.actor, me);
    let kind = Some("guest_shutdown_requested".into());
    let shutdowns = events(&lab.api, EventQuery { kind, ..EventQuery::default() }).await;
    let shutdowns = Vec::from_iter(shutdowns.into_iter().map(|it| (it.actor, it.request_id)));
    assert_eq!(shutdowns, [(me, Some("once".into()))]);
}

#[tokio::test]
async fn every_controller_has_the_same_log_and_keeps_it_through_a_restart_of_all() {
    let lab = Lab::with(|config| (config.ledger, config.controllers) = (LedgerKind::Etcd, 2)).await;
    let names = [CONTROLLER, "controller-1"];
    lab.create(small("g")).await;
    lab.drain(&[A]).await;
    first_of(&lab, "drain_done").await;
    let before = events(&lab.api, EventQuery::default()).await;
    assert!(before.iter().any(|it| it.kind == "migration_committed" && it.drain.is_some()));
    for fault in
        [lab.fault(FaultKind::Kill, names[0]).await, lab.fault(FaultKind::Kill, names[1]).await]
    {
        lab.undo(fault).await.unwrap();
    }
    for name in names {
        let after = events(&lab.host_client(name).unwrap(), EventQuery::default()).await;
        assert!(after.starts_with(&before) && after.iter().all(|it| it.kind != GAP), "{after:#?}");
    }
}

#[tokio::test]
async fn a_follower_is_told_of_a_lost_ledger_and_goes_on() {
    let lab = Lab::start().await;
    lab.api.cordon(C).await.unwrap();
    let mut follower = lab.command("events --follow --json").spawn().unwrap();
    let mut lines = BufReader::new(follower.stdout.take().unwrap()).lines();
    let mut until = async |kind: &str| loop {
        let line = patiently("the follower", lines.next_line()).await.unwrap().unwrap();
        if serde_json::from_str::<LogEvent>(&line).unwrap().kind == kind {
            return;
        }
    };
    until("host_cordoned").await;
    lab.bounce(FaultKind::Wipe, CONTROLLER).await;
    until(GAP).await;
    lab.create(small("g")).await;
    until("guest_created").await;
    eventually("the cordon is back", async || {
        ensure!(lab.host(C).await.cordoned);
        Ok(())
    })
    .await;
    let kinds =
        Vec::from_iter(events(&lab.api, EventQuery::default()).await.into_iter().map(|it| it.kind));
    assert!(kinds.contains(&GAP.into()) && !kinds.contains(&"host_cordoned".into()), "{kinds:?}");
}

#[tokio::test]
async fn the_report_of_a_night_has_its_turns_failures_and_blackouts() {
    let lab = Lab::start().await;
    lab.create(small("g")).await;
    assert_ne!(lab.cli("rollout start host-0 --reason kernel -- false").await.code, 0);
    let id = first_of(&lab, "rollout_started").await.drain.unwrap();
    let night = lab.api.night(&id).await.unwrap();
    assert!(matches!(&night.turns[..], [turn] if turn.failed && turn.patched_by.is_some()));
    assert_eq!((night.failures.len(), night.worst_blackouts.len()), (1, 1), "{night:#?}");
    let report = lab.cli(&format!("rollout report {id}")).await.stdout;
    assert!(
        ["X|", "FAILED HOSTS", "WORST BLACKOUTS"].iter().all(|it| report.contains(it)),
        "{report}"
    );
    let nights = lab.cli("rollout report").await.stdout;
    assert!(nights.contains(&id) && nights.contains("kernel"), "{nights}");
}
