//! The census and the metrics tell the truth, above all in an outage.

use anyhow::ensure;
use futures_util::TryStreamExt;
use stillpoint_http::access::Scope;
use stillpoint_lab::LedgerKind;

use crate::access::assert_comes_to_refuse;
use crate::harness::*;

const MEMBERS: [&str; 3] = ["ledger-0", "ledger-1", "ledger-2"];
const CONTROLLERS: [&str; 3] = [CONTROLLER, "controller-1", "controller-2"];

async fn on_etcd(controllers: usize) -> Lab {
    Lab::with(|config| (config.ledger, config.controllers) = (LedgerKind::Etcd, controllers as _))
        .await
}

/// Of all series whose names begin so.
async fn sum(client: &Client, series: &str) -> anyhow::Result<f64> {
    let pieces: Vec<_> = client.metrics().await?.try_collect().await?;
    let (text, name) = (String::from_utf8(pieces.concat())?, format!("stillpoint_{series}"));
    let lines = text.lines().filter(|line| line.starts_with(&name));
    Ok(lines.filter_map(|line| line.rsplit(' ').next()?.parse::<f64>().ok()).sum())
}

async fn wait_for_sum(lab: &Lab, nodes: &[&str], series: &str, wanted: impl Fn(f64) -> bool) {
    eventually(series, async || {
        let mut total = 0.0;
        for node in nodes {
            total += sum(&lab.host_client(node)?, series).await?;
        }
        ensure!(wanted(total), "it is {total}");
        Ok(())
    })
    .await;
}

async fn kill(lab: &Lab, nodes: &[&str]) {
    for node in nodes {
        drop(lab.fault(FaultKind::Kill, node).await);
    }
}

/// In a ledger's outage, during which it cannot become ready.
async fn restart_controller(lab: &Lab) -> Client {
    lab.undo(lab.fault(FaultKind::Kill, CONTROLLER).await).await.unwrap();
    lab.host_client(CONTROLLER).unwrap()
}

#[tokio::test]
async fn metrics_are_served_whatever_else_is_down() {
    let lab = on_etcd(1).await;
    let old = lab.issue("old", Scope::Read).await;
    lab.api.revoke_token(&old.record.id).await.unwrap();
    assert_comes_to_refuse(&lab.bearing(&old, C)).await;
    kill(&lab, &MEMBERS).await;
    wait_for_sum(&lab, &[CONTROLLER], "ledger_last_answer_age_seconds", |age| age > 1.0).await;
    let (client, thief) = (lab.host_client(CONTROLLER).unwrap(), lab.bearing(&old, CONTROLLER));
    for host in [A, B, C] {
        kill(&lab, &[host]).await;
        for _ in 0..3 {
            assert_eq!(sum(&client, "ledger_members ").await.unwrap(), 3.0);
        }
        refused(thief.metrics().await.map(drop), Code::Unauthorized);
    }
    wait_for_sum(&lab, &[CONTROLLER], "build_info", |_| true).await;
    restart_controller(&lab).await;
    wait_for_sum(&lab, &[CONTROLLER], "build_info", |builds| builds == 1.0).await;
    assert_comes_to_refuse_metrics(&thief).await;
}

async fn assert_comes_to_refuse_metrics(client: &Client) {
    eventually("the token is refused", async || {
        let outcome = client.metrics().await.map(drop);
        assert!(outcome.is_err(), "a revoked token was taken");
        ensure!(outcome.is_err_and(|problem| problem.code == Code::Unauthorized));
        Ok(())
    })
    .await;
}

#[tokio::test]
async fn a_controller_that_restarts_while_the_ledger_is_down_serves_pauses() {
    let lab = on_etcd(1).await;
    lab.create(small("g")).await;
    let thief = lab.issue("thief", Scope::Admin).await;
    lab.api.revoke_token(&thief.record.id).await.unwrap();
    kill(&lab, &MEMBERS).await;
    let client = restart_controller(&lab).await;
    wait_for_sum(&lab, &[CONTROLLER], "build_info", |builds| builds == 1.0).await;
    let mut tries = 1..20;
    let hold = loop {
        match client.pause("g", forever()).await {
            Ok(hold) => break hold,
            Err(refusal) => assert!(tries.next().is_some(), "it serves no pause: {refusal}"),
        }
        sleep(std::time::Duration::from_millis(250)).await;
    };
    assert_eq!(lab.host_client(A).unwrap().guest("g").await.unwrap().state, GuestState::Paused);
    refused(
        lab.bearing(&thief, CONTROLLER).resume("g", Resume::of(&hold)).await,
        Code::Unauthorized,
    );
    refused(client.pause("unknown", forever()).await, Code::Unreachable);
    refused(client.delete_guest("g").await, Code::Unreachable);
    client.resume("g", Resume::of(&hold)).await.unwrap();

    let (pause_request_id, try_id) = (Some("job".into()), Some("run".into()));
    let withdrawal = Resume { pause_request_id, try_id, ..Resume::default() };
    client.resume("g", withdrawal).await.unwrap();

    let direct = lab.host_client(A).unwrap();
    let routed = client.take_snapshot("g", Once::default()).await.unwrap();
    let taken = direct.take_snapshot("g", Once::default()).await.unwrap();
    assert!(routed.guest_id == taken.guest_id && routed.epoch < taken.epoch, "{routed:?}");
    assert_eq!(std::fs::metadata(&routed.path).unwrap().len(), routed.file_bytes);
    refused(client.snapshot(&taken.id).await, Code::Unreachable);
    assert_eq!(direct.guest("g").await.unwrap().state, GuestState::Running);
}

#[tokio::test]
async fn a_gauge_shows_for_how_long_the_ledger_has_refused_writes() {
    const GAUGE: &str = "ledger_refusing_writes_seconds";
    let lab = Lab::with(|config| config.fallible_syncs = true).await;
    let fault = lab.fault(FaultKind::FailSyncs, CONTROLLER).await;
    lab.api.create_guest(small("g")).await.unwrap_err();
    wait_for_sum(&lab, &[CONTROLLER], GAUGE, |seconds| seconds > 2.0).await;
    lab.recover(fault).await;
    wait_for_sum(&lab, &[CONTROLLER], GAUGE, |seconds| seconds == 0.0).await;
}

#[tokio::test]
async fn every_controller_names_the_oldest_hold() {
    let lab = on_etcd(3).await;
    for host in [A, B, C] {
        lab.create(NewGuest { host: Some(host.into()), ..small(host) }).await;
    }
    lab.pause(A).await;
    wait_for_sum(&lab, &[A], "oldest_hold_age_seconds", |age| age > 1.0).await;
    lab.pause(B).await;
    lab.pause(C).await;
    eventually("all name it", async || {
        for controller in CONTROLLERS {
            let oldest = lab.host_client(controller)?.census().await?.oldest_hold;
            ensure!(oldest.as_ref().is_some_and(|it| it.guest == A), "{controller}: {oldest:?}");
        }
        Ok(())
    })
    .await;
}

#[tokio::test]
async fn the_census_names_a_silent_hosts_hold_until_the_host_says_that_it_has_ended() {
    let lab = Lab::start().await;
    lab.create(small("g")).await;
    let paused = lab.pause("g").await;
    let census_has = async |silent, holds| {
        eventually("the census shows it", async || {
            let census = lab.api.census().await?;
            ensure!(census.hosts_silent == silent && census.oldest_hold.iter().count() == holds);
            Ok(())
        })
        .await;
    };
    census_has(0, 1).await;
    let fault = lab.fault(FaultKind::Freeze, A).await;
    census_has(1, 1).await;
    lab.recover(fault).await;
    census_has(0, 1).await;
    lab.resume("g", paused.epoch).await;
    census_has(0, 0).await;
}

#[tokio::test]
async fn a_migration_is_counted_although_its_destination_is_dead() {
    let lab = Lab::start().await;
    lab.create(small("g")).await;
    let order = NewMigration { deadline: Some(unit("5s")), ..moving("g", B) };
    let (id, reached) = lab.hold_at(Step::Copying, order).await;
    let _dead = lab.fault(FaultKind::PowerOff, B).await;
    drop(reached);
    wait_for_sum(&lab, &[CONTROLLER], "migrations_total", |count| count == 1.0).await;
    assert_eq!(lab.api.migration(&id).await.unwrap().outcome, Some(Outcome::Aborted));
}

#[tokio::test]
async fn a_migration_is_counted_once_although_its_controller_was_frozen() {
    let lab = on_etcd(3).await;
    lab.create(small("g")).await;
    let trap = lab.trap(Step::Copying, |_| true).unwrap();
    let (starter, other) = (lab.host_client(CONTROLLER), lab.host_client(CONTROLLERS[1]).unwrap());
    let id = starter.unwrap().migrate(unhurried("g", B)).await.unwrap().id;
    let reached = patiently("the copy", trap.sprung()).await;
    let frozen = lab.fault(FaultKind::Freeze, CONTROLLER).await;
    wait_for_sum(&lab, &CONTROLLERS[1..2], "controllers ", |alive| alive == 2.0).await;
    drop(reached);
    wait_for_sum(&lab, &CONTROLLERS[1..], "migrations_total", |count| count == 1.0).await;
    wait_for_sum(&lab, &CONTROLLERS[1..], "blackout_seconds_count", |count| count == 1.0).await;
    lab.recover(frozen).await;
    assert!(other.migration(&id).await.unwrap().activated);
    // Its view then has the whole migration.
    eventually("it is back", async || Ok(lab.host_client(CONTROLLER)?.migration(&id).await?)).await;
    for series in ["migrations_total", "blackout_seconds_count"] {
        assert_eq!(sum(&lab.host_client(CONTROLLER).unwrap(), series).await.unwrap(), 0.0);
    }
}

#[tokio::test]
async fn a_migration_is_counted_although_the_ledgers_answers_were_lost() {
    let lab = Lab::with(|config| {
        (config.ledger, config.network) = (LedgerKind::Etcd, Some(Network::default()))
    })
    .await;
    lab.create(small("g")).await;
    let (id, reached) = lab.hold_at(Step::Committed, unhurried("g", B)).await;
    let cut = lab.cut(&MEMBERS, &[CONTROLLER]).await.unwrap();
    drop(reached);
    wait_for_sum(&lab, &[CONTROLLER], "ledger_last_answer_age_seconds", |age| age > 12.0).await;
    lab.undo(cut).await.unwrap();
    lab.assert_commits(&id).await;
    let counted = sum(&lab.host_client(CONTROLLER).unwrap(), "migrations_total").await.unwrap();
    assert_eq!(counted, 1.0, "the move is not counted once");
}

#[tokio::test]
async fn the_room_for_the_fullest_hosts_guests_is_on_other_hosts() {
    let lab = Lab::start().await;
    lab.create(NewGuest { host: Some(A.into()), ..small("g") }).await;
    let elsewhere = lab.host(B).await.memory_bytes + lab.host(C).await.memory_bytes;
    assert_eq!(lab.api.census().await.unwrap().free_bytes, elsewhere);
}
