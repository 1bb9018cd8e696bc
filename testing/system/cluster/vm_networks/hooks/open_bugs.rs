//! Known issues of cards that a hook plugs in. Each test is expected to fail.

use super::*;
use crate::open_bugs::soon;

const SHUT_DOWN: &str = "guest shutdown g --force --timeout 0s";

#[tokio::test]
#[should_panic(expected = "its card is never activated")]
async fn a_vm_that_is_started_in_its_move_has_its_card_activated() {
    let Some(rig @ Rig { lab, .. }) = &Rig::start().await else { return };
    sh(&format!("head -c 32M /dev/urandom >{}/data", lab.local_folder(A).display()));
    rig.create("h", &format!("--host {A} --nic hook --disk local:data")).await.done();
    rig.calls_are(&["prepare host-0", "activate host-0 0"]).await;
    lab.cli("guest shutdown h --force --timeout 0s").await.done();
    lab.cli(&format!("host set {A} --link 2Mbit")).await.done();
    let order = NewMigration { deadline: Some(unit("10m")), ..unhurried("h", B) };
    lab.start_copying(order).await;
    lab.cli("guest start h").await.done();
    let is_activated = soon(async || rig.read("calls").contains("activate host-0")).await;
    assert!(is_activated, "its card is never activated");
}

#[tokio::test]
#[should_panic(expected = "it no longer starts")]
async fn a_vm_that_has_long_been_on_its_host_starts_after_the_daemons_restart() {
    let Some(Rig { lab, .. }) = &Rig::start().await else { return };
    let files = format!("ls /dev/shm/stillpoint-*/{}.labels 2>&- || true", lab.show("g").await.id);
    sh(&format!("touch -c -d '20 minutes ago' {}", sh(&files)));
    lab.bounce(FaultKind::Kill, A).await;
    soon(async || sh(&files).is_empty()).await;
    lab.cli(SHUT_DOWN).await.done();
    let started = lab.cli("guest start g").await;
    assert!(started.code == 0, "it no longer starts: {started:?}");
}

#[tokio::test]
#[should_panic(expected = "the card has lost its port")]
async fn a_change_of_a_cards_filter_keeps_its_port() {
    let Some(Rig { lab, .. }) = &Rig::start().await else { return };
    lab.cli(SHUT_DOWN).await.done();
    let change =
        json!({"nics": [{"network": "default", "mtu": 1442, "queues": 4, "mac_filter": false}]});
    lab.cli(&format!("guest set g --vm {change}")).await.done();
    let card = json!(lab.show("g").await.vm.unwrap().nics[0]);
    assert!(card["port"] == "p1", "the card has lost its port: {card}");
}

#[tokio::test]
async fn a_backup_is_restored_without_its_hooks_card() {
    let Some(Rig { lab, folder }) = &Rig::start().await else { return };
    let backups = folder.path().join("backups");
    crate::vms::backups::take(lab, &backups).await;
    let flags = format!("--host {B} --name twin --vm {}", json!({"nics": []}));
    lab.cli(&format!("backup restore {} {flags}", backups.display())).await.done();
}
