//! Controllers that hear hosts and clients, and not the ledger.

use anyhow::ensure;
use futures_util::future::join_all;
use stillpoint_http::access::Scope;
use stillpoint_lab::{LedgerKind, Role};

use crate::access::assert_comes_to_refuse;
use crate::harness::*;

const MEMBERS: [&str; 3] = ["ledger-0", "ledger-1", "ledger-2"];
const SOUND: &str = "controller-1";

async fn start(hosts: usize) -> Lab {
    Lab::with(|config| {
        (config.ledger, config.controllers, config.hosts) = (LedgerKind::Etcd, 2, hosts as _);
        config.network = Some(Network::default());
    })
    .await
}

async fn wait_until_stale(controller: &Client) {
    eventually("it serves no call on the fleet", async || {
        let outcome = controller.census().await;
        ensure!(outcome.as_ref().is_err_and(|problem| problem.unsent), "{outcome:?}");
        Ok(())
    })
    .await;
}

#[tokio::test]
async fn a_cut_off_controller_hands_on_its_hosts_and_takes_no_revoked_token() {
    // Enough that each controller has some.
    let lab = start(12).await;
    let (alone, sound) = (lab.host_client(CONTROLLER).unwrap(), lab.host_client(SOUND).unwrap());
    lab.create(small("g")).await;
    let snapshot = alone.take_snapshot("g", Once::default()).await.unwrap().id;
    let old = lab.issue("old", Scope::Admin).await;
    let thief = lab.bearing(&old, CONTROLLER);
    thief.guest("g").await.unwrap();

    let cut = lab.cut(&[CONTROLLER], &MEMBERS).await.unwrap();
    sound.revoke_token(&old.record.id).await.unwrap();
    thief.own_token().await.unwrap_err();
    let hosts = lab.nodes().into_iter().filter(|node| node.role == Role::Host);
    join_all(hosts.map(async |host| assert_comes_to_refuse(&lab.bearing(&old, &host.name)).await))
        .await;
    wait_until_stale(&alone).await;
    refused(thief.pause("g", forever()).await, Code::Unauthorized);
    refused(thief.delete_guest(&lab.show("g").await.id).await, Code::Unauthorized);
    refused(thief.delete_snapshot(&snapshot).await, Code::Unauthorized);
    assert!(thief.snapshot_file(&snapshot).await.is_err());

    let hold = alone.pause("g", forever()).await.unwrap();
    assert_eq!(alone.resume("g", Resume::of(&hold)).await.unwrap().holds_left, 0);
    lab.recover(cut).await;
    refused(thief.own_token().await, Code::Unauthorized);
    alone.snapshot(&snapshot).await.unwrap();
}

#[tokio::test]
async fn commands_and_snapshots_go_on_through_any_controller_while_the_ledger_is_down() {
    let lab = start(3).await;
    lab.create(small("g")).await;
    let old = lab.issue("old", Scope::Admin).await;
    lab.api.revoke_token(&old.record.id).await.unwrap();
    for host in [A, B, C] {
        assert_comes_to_refuse(&lab.bearing(&old, host)).await;
    }
    let _cut = lab.cut(&[CONTROLLER, SOUND], &MEMBERS).await.unwrap();
    for controller in [CONTROLLER, SOUND] {
        let client = lab.host_client(controller).unwrap();
        wait_until_stale(&client).await;
        let hold = client.pause("g", forever()).await.unwrap();
        let snapshot = client.take_snapshot("g", Once::default()).await.unwrap();
        client.resume("g", Resume::of(&hold)).await.unwrap();
        client.snapshot(&snapshot.id).await.unwrap();
        client.delete_snapshot(&snapshot.id).await.unwrap();
        refused(lab.bearing(&old, controller).pause("g", forever()).await, Code::Unauthorized);
        assert!(client.metrics().await.is_ok());
        refused(lab.bearing(&old, controller).metrics().await.map(drop), Code::Unauthorized);
    }
    lab.assert_runs("g").await;
}

#[tokio::test]
async fn a_resume_is_judged_by_the_host_of_the_guest_that_it_reaches() {
    let lab = start(2).await;
    lab.create(small("a")).await;
    lab.create(NewGuest { host: Some(B.into()), ..small("b") }).await;
    let (hold, old) = (lab.pause("b").await, lab.issue("old", Scope::Admin).await);
    let thief = lab.bearing(&old, CONTROLLER);
    thief.guest("b").await.unwrap();
    let rest = [&MEMBERS[..], &[SOUND]].concat();
    let _cuts = [
        lab.cut(&[CONTROLLER, A], &rest).await.unwrap(),
        lab.cut(&rest, &[CONTROLLER, A]).await.unwrap(),
    ];
    wait_until_stale(&lab.host_client(CONTROLLER).unwrap()).await;
    // It fails, since one host cannot be told.
    let _ = lab.host_client(SOUND).unwrap().revoke_token(&old.record.id).await;
    assert_comes_to_refuse(&lab.bearing(&old, B)).await;
    thief.resume("a", Resume::of(&hold)).await.unwrap_err();
    assert_eq!(lab.host_client(B).unwrap().guest("b").await.unwrap().holds.len(), 1);
}

#[tokio::test]
async fn a_controller_that_starts_without_the_ledger_has_hosts_judge_a_scrape() {
    let lab = start(3).await;
    let old = lab.issue("old", Scope::Admin).await;
    let down = lab.fault(FaultKind::Kill, CONTROLLER).await;
    let sound = lab.host_client(SOUND).unwrap();
    eventually("it is revoked", async || Ok(sound.revoke_token(&old.record.id).await?)).await;
    lab.fault(FaultKind::Kill, SOUND).await;
    let _cut = lab.cut(&[CONTROLLER], &MEMBERS).await.unwrap();
    // It cannot become ready.
    let restart = async {
        let _ = lab.undo(down).await;
        std::future::pending().await
    };
    let refuses = eventually("it refuses the scrape", async || {
        let scraped = lab.bearing(&old, CONTROLLER).metrics().await.map(drop);
        ensure!(scraped.as_ref().is_err_and(|it| it.code == Code::Unauthorized), "{scraped:?}");
        Ok(())
    });
    tokio::select! {
        () = refuses => {}
        () = restart => {}
    }
}
