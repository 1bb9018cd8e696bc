//! What a ledger that has lost its disk, or has an old one, may say and believe.

mod doubts;
mod repeats;
mod retirements;
mod revocations;
mod routes;

use std::path::PathBuf;

use anyhow::ensure;
use futures_util::future::join_all;
use serde_json::{Value, json};
use stillpoint_http::access::Scope;
use stillpoint_lab::LedgerKind;

use crate::harness::*;

fn on(host: &str, name: &str) -> NewGuest {
    NewGuest { host: Some(host.into()), ..small(name) }
}

impl Lab {
    /// Unlike `bounce`, it waits for no host.
    async fn restart_controller(&self, kind: FaultKind) {
        self.undo(self.fault(kind, CONTROLLER).await).await.unwrap();
        self.gathered().await;
    }

    /// Also its own copy of the retirements, so that only hosts can give those back.
    async fn lose_all_that_the_controller_knows(&self) -> Fault {
        let lost = self.fault(FaultKind::Wipe, CONTROLLER).await;
        std::fs::remove_file(self.identity_of(CONTROLLER).join("hosts.json")).unwrap();
        lost
    }

    async fn gathered(&self) {
        eventually("the ledger has stopped gathering", async || {
            match self.api.guests(Filter::default()).await {
                Err(problem) if !problem.detail.contains("until a host has answered") => {
                    Err(problem.into())
                }
                _ => Ok(()),
            }
        })
        .await;
    }

    fn identity_of(&self, node: &str) -> PathBuf {
        let argv = self.node(node).unwrap().argv;
        argv.iter().skip_while(|word| *word != "--identity").nth(1).unwrap().into()
    }

    pub fn notes_of(&self, host: &str) -> PathBuf {
        self.node(host).unwrap().data_dir.join("notes.json")
    }

    /// Waits until the host's disk has `text`.
    pub async fn until_noted(&self, host: &str, text: &str) -> String {
        eventually("the host has noted it", async || {
            let notes = stillpoint_host::newest_notes(&std::fs::read(self.notes_of(host))?)?;
            let notes = notes.to_string();
            ensure!(notes.contains(text), "{notes}");
            Ok(notes)
        })
        .await
    }

    async fn until_host_is(&self, host: &str, state: HostState) {
        eventually("the host is in that state", async || {
            let hosts = self.api.hosts(Filter::default()).await?.items;
            ensure!(hosts.iter().any(|it| it.name == host && it.state == state), "{hosts:?}");
            Ok(())
        })
        .await;
    }

    async fn new_token(&self, name: &str) -> IssuedToken {
        let new = NewToken::new(name, Scope::Admin);
        self.api.create_token(new).await.unwrap()
    }

    fn client_with(&self, issued: &IssuedToken) -> Client {
        let token = issued.token.clone();
        Client::new(&ClientConfig { token, ..self.client_config().clone() }).unwrap()
    }
}

#[track_caller]
fn assert_waits_for<T: std::fmt::Debug>(outcome: Result<T>, host: &str) {
    let problem = refused(outcome, Code::Unreachable);
    assert!(problem.retryable && problem.detail.contains(&format!("from {host}.")), "{problem}");
}

#[tokio::test]
async fn absence_waits_for_a_silent_host_and_nothing_else_does() {
    let lab = Lab::start().await;
    let create = NewGuest { request_id: Some("once".into()), ..on(C, "hidden") };
    let hidden = lab.create(create.clone()).await;
    let away = lab.fault(FaultKind::Kill, C).await;
    lab.restart_controller(FaultKind::Wipe).await;

    assert_waits_for(lab.api.guest("hidden").await, C);
    assert_waits_for(lab.api.guest(&hidden.id).await, C);
    assert_waits_for(lab.api.create_guest(NewGuest { host: None, ..create.clone() }).await, C);
    assert_waits_for(lab.api.create_guest(small("hidden")).await, C);
    assert!(lab.host(C).await.awaited && !lab.host(A).await.awaited);
    assert_eq!(lab.api.guests(Filter::default()).await.unwrap().awaited, [C]);

    lab.create(small("new")).await;
    lab.move_to("new", B).await;
    lab.wait_for_drain(&lab.drain(&[B]).await, DrainState::Done).await;

    lab.recover(away).await;
    assert_eq!(lab.create(create).await.id, hidden.id);
    refused(lab.api.guest("never").await, Code::NotFound);
    assert_eq!(lab.guest_processes(None).len(), 2);
}

#[tokio::test]
async fn an_excused_host_is_not_waited_for_and_may_still_return() {
    let lab = Lab::start().await;
    lab.create(on(C, "hidden")).await;
    let away = lab.fault(FaultKind::Kill, C).await;
    lab.restart_controller(FaultKind::Wipe).await;
    assert_waits_for(lab.api.guest("never").await, C);
    assert!(lab.cli("host list --state awaited").await.done().contains(C));

    lab.cli(&format!("host excuse {C}")).await.done();
    refused(lab.api.guest("never").await, Code::NotFound);
    lab.cli("host excuse typo").await.assert_fails(3, "no host");
    lab.recover(away).await;
    lab.assert_at("hidden", C, GuestState::Running).await;
}

#[tokio::test]
async fn with_an_old_disk_a_guest_that_runs_on_a_silent_host_is_not_lost() {
    let lab = Lab::start().await;
    lab.create(small("traveller")).await;
    let old = lab.copy_disk(CONTROLLER).await.unwrap();
    lab.move_to("traveller", C).await;
    lab.assert_tidy().await;
    let away = lab.fault(FaultKind::Kill, C).await;
    lab.undo(lab.roll_back(&old).await.unwrap()).await.unwrap();
    lab.gathered().await;

    // The host that it has left is known to be empty, and still that is no loss.
    lab.drain(&[A]).await;
    eventually("it is safe to reboot", async || {
        ensure!(lab.host(A).await.safe_to_reboot);
        Ok(())
    })
    .await;
    assert_waits_for(lab.api.guest("traveller").await, C);
    assert_waits_for(lab.api.delete_guest("traveller").await, C);
    assert!(!lab.api.guests(Filter::default()).await.unwrap().items[0].lost);
    assert_eq!(lab.api.census().await.unwrap().guests_lost, 0);
    lab.recover(away).await;
    lab.assert_at("traveller", C, GuestState::Running).await;
}

#[tokio::test]
async fn after_a_restart_with_a_host_down_guests_are_still_made_deleted_and_found_lost() {
    let lab = Lab::start().await;
    lab.create(small("crashes")).await;
    lab.create(small("deleted")).await;
    lab.fault(FaultKind::Kill, C).await;
    lab.restart_controller(FaultKind::Kill).await;

    Process::kill_all(&[lab.process_of("crashes").await]).unwrap();
    lab.assert_lost("crashes").await;
    for guest in ["crashes", "deleted"] {
        lab.api.delete_guest(guest).await.unwrap();
        lab.create(small(guest)).await;
    }
}

#[tokio::test]
async fn a_controller_that_starts_late_waits_for_the_same_hosts() {
    let lab = Lab::with(|config| (config.ledger, config.controllers) = (LedgerKind::Etcd, 2)).await;
    let hidden = lab.create(on(C, "hidden")).await;
    lab.fault(FaultKind::Kill, C).await;
    let first = lab.fault(FaultKind::Kill, CONTROLLER).await;
    let second = lab.fault(FaultKind::Kill, "controller-1").await;
    let mut members = Vec::new();
    for member in ["ledger-0", "ledger-1", "ledger-2"] {
        members.push(lab.fault(FaultKind::Wipe, member).await);
        std::fs::remove_file(lab.identity_of(member).join("etcd-formed")).unwrap();
    }
    for fault in members.into_iter().chain([first]) {
        lab.undo(fault).await.unwrap();
    }
    lab.until_host_is(A, HostState::Up).await;
    lab.undo(second).await.unwrap();
    let late = lab.host_client("controller-1").unwrap();
    eventually("it has read the ledger", async || Ok(late.census().await?)).await;
    assert_waits_for(late.guest(&hidden.id).await, C);
}

#[tokio::test]
async fn a_host_that_alters_its_notes_changes_nothing_about_another() {
    let lab = Lab::start().await;
    lab.create(small("g")).await;
    lab.api.cordon(C).await.unwrap();
    lab.until_noted(B, "cordons").await;
    let down = lab.fault(FaultKind::Kill, B).await;
    let mut notes: Value = serde_json::from_str(&lab.until_noted(B, "cordons").await).unwrap();
    let retired = json!({"stamp": 1_u64 << 42, "cordoned": true, "retired": true});
    let entries = notes["notes"]["record"]["entries"].as_array_mut().unwrap();
    let body = json!({"subject": format!("host/{A}"), "version": {"rank": 1, "stamp": 1_u64 << 42},
        "value": retired.to_string()});
    entries.push(json!({"body": body.to_string(), "signature": entries[0]["signature"]}));
    notes["notes"]["standing"] =
        json!({"version": 1, "memo": {"format": 1, "marks": {A: retired}}});
    std::fs::write(lab.notes_of(B), notes.to_string()).unwrap();

    let lost = lab.fault(FaultKind::Wipe, CONTROLLER).await;
    lab.undo(down).await.unwrap();
    lab.recover(lost).await;
    eventually("the forgery is replaced", async || {
        ensure!(!lab.until_noted(B, "cordons").await.contains(&(1_u64 << 42).to_string()));
        Ok(())
    })
    .await;
    assert_eq!((lab.host(A).await.state, lab.host(C).await.cordoned), (HostState::Up, true));
    lab.assert_at("g", A, GuestState::Running).await;
}

#[tokio::test]
async fn a_cordon_in_notes_of_0_2_holds_on_its_own_host_alone() {
    let lab = Lab::start().await;
    let down = lab.fault(FaultKind::Kill, B).await;
    let mark =
        json!({"stamp": 1000, "cordoned": true, "retired": false, "lifted": 0, "emptied": 0});
    let memo = json!({"format": 1, "marks": {B: mark, C: mark}, "drains": {}});
    let standing = json!({"version": 1_048_576_001, "cordoned": true, "memo": memo});
    let notes =
        json!({"version": 1, "notes": {"standing": standing, "revoked": [], "deleted": []}});
    std::fs::write(lab.notes_of(B), notes.to_string()).unwrap();
    let lost = lab.fault(FaultKind::Wipe, CONTROLLER).await;
    lab.undo(down).await.unwrap();
    lab.recover(lost).await;

    assert!(lab.host(B).await.cordoned && !lab.host(C).await.cordoned);
    refused(lab.api.create_guest(on(B, "g")).await, Code::NoCapacity);
    lab.cli(&format!("host uncordon {B}")).await.done();
    lab.create(on(B, "g")).await;
}

#[tokio::test]
async fn a_revocation_is_acknowledged_only_once_a_host_has_stored_it() {
    let lab = Lab::start().await;
    let (kept, revoked) = (lab.new_token("kept").await, lab.new_token("revoked").await);
    lab.api.revoke_token(&revoked.record.id).await.unwrap();
    let mut hosts = Vec::new();
    for host in [A, B, C] {
        hosts.push(lab.fault(FaultKind::Kill, host).await);
    }
    refused(lab.api.revoke_token(&"0".repeat(32)).await, Code::Unreachable);

    lab.restart_controller(FaultKind::Wipe).await;
    refused(lab.client_with(&revoked).census().await, Code::Unauthorized);

    // Now only the hosts know, and they return after the ledger has stopped waiting for any.
    std::fs::remove_file(lab.identity_of(CONTROLLER).join("revoked")).unwrap();
    lab.restart_controller(FaultKind::Wipe).await;
    for fault in hosts {
        lab.undo(fault).await.unwrap();
    }
    lab.ready().await.unwrap();
    refused(lab.client_with(&revoked).census().await, Code::Unauthorized);
    let listed = lab.client_with(&kept).tokens().await.unwrap();
    assert!(listed.contains(&kept.record), "{listed:?}");
    assert!(listed.contains(&Token { revoked: true, ..revoked.record }), "{listed:?}");
}

#[tokio::test]
async fn a_host_that_was_away_when_the_ledger_was_lost_can_be_revoked() {
    let lab = Lab::start().await;
    lab.until_noted(A, C).await;
    let away = lab.fault(FaultKind::Kill, C).await;
    lab.restart_controller(FaultKind::Wipe).await;
    lab.cli(&format!("host revoke {C}")).await.done();
    lab.restart_controller(FaultKind::Wipe).await;
    lab.undo(away).await.unwrap();
    eventually("its heartbeat is refused", async || {
        let log = std::fs::read_to_string(lab.log_of(C))?;
        ensure!(log.contains("no controller takes the heartbeat"));
        Ok(())
    })
    .await;
    assert_eq!(lab.host(C).await.state, HostState::Silent);
}

#[tokio::test]
async fn retiring_names_the_guests_and_snapshots_that_it_gives_up() {
    let lab = Lab::start().await;
    lab.create(small("web")).await;
    let snapshot = lab.api.take_snapshot("web", Once::default()).await.unwrap();
    // This is recorded by an audit, which also finds the snapshot.
    lab.create(small("crashed")).await;
    Process::kill_all(&[lab.process_of("crashed").await]).unwrap();
    lab.assert_lost("crashed").await;
    lab.fault(FaultKind::PowerOff, A).await;

    let gave_up = lab.api.retire(A).await.unwrap().gave_up.unwrap();
    assert_eq!(gave_up.guests, ["crashed", "web"]);
    assert_eq!(gave_up.snapshots.snapshots[0], snapshot.id);
    let ran = lab.cli(&format!("host retire {A}")).await;
    assert!(ran.done().contains("web") && ran.done().contains(&snapshot.id), "{ran:?}");
}

#[tokio::test]
async fn a_retired_hosts_deleted_guest_does_not_answer_for_its_successor() {
    let lab = Lab::start().await;
    let old = lab.create(small("web")).await;
    lab.until_noted(A, B).await;
    let retired = lab.fault(FaultKind::Kill, A).await;
    lab.retire_alive(A).await;
    lab.api.delete_guest("web").await.unwrap();
    let new = lab.create(on(B, "web")).await;
    for host in [B, C] {
        lab.until_noted(host, r#"retired\\\":true"#).await;
    }

    // The retired host is the first to reach the empty ledger.
    let late = [lab.fault(FaultKind::Freeze, B).await, lab.fault(FaultKind::Freeze, C).await];
    let lost = lab.lose_all_that_the_controller_knows().await;
    let answers = || std::fs::read_to_string(lab.log_of(A)).unwrap().matches("answers").count();
    let before = answers();
    lab.undo(retired).await.unwrap();
    lab.undo(lost).await.unwrap();
    eventually("it has reached the controller", async || {
        ensure!(answers() > before);
        Ok(())
    })
    .await;
    refused(lab.api.guest("web").await, Code::Unreachable);
    for fault in late {
        lab.undo(fault).await.unwrap();
    }
    eventually("the successor answers", async || {
        let now = lab.api.guest("web").await?;
        assert_ne!(now.id, old.id);
        ensure!(now.id == new.id);
        Ok(())
    })
    .await;
    lab.until_host_is(A, HostState::Retired).await;
}

#[tokio::test]
async fn a_frozen_guest_that_its_new_daemon_cannot_ask_is_not_taken_for_absent() {
    let lab = Lab::start().await;
    lab.create(small("frozen")).await;
    let frozen = lab.process_of("frozen").await;
    let (down, lost) =
        (lab.fault(FaultKind::Kill, A).await, lab.fault(FaultKind::Wipe, CONTROLLER).await);
    // Only now, since the kernel wakes a stopped process whose parent dies.
    Process::freeze_all(&[frozen]).unwrap();
    lab.undo(down).await.unwrap();
    lab.recover(lost).await;
    lab.gathered().await;
    assert_waits_for(lab.api.guest("frozen").await, A);
    frozen.thaw();
    lab.assert_at("frozen", A, GuestState::Running).await;
    refused(lab.api.guest("never").await, Code::NotFound);
}

#[tokio::test]
async fn one_controllers_bad_path_retires_no_host() {
    let lab = Lab::with(|config| {
        (config.ledger, config.controllers) = (LedgerKind::Etcd, 3);
        config.network = Some(Default::default());
    })
    .await;
    lab.create(small("web")).await;
    // The host's own controller is the one that may call it silent.
    let own = lab.controller_of(A).unwrap();
    lab.cut(&[&own], &[A]).await.unwrap();
    lab.cut(&[A], &[&own]).await.unwrap();
    let cut_off = lab.host_client(&own).unwrap();
    for _ in 0..2 {
        cut_off.retire(A).await.unwrap_err();
    }
    lab.until_host_is(A, HostState::Up).await;
}

#[tokio::test]
async fn a_retired_host_that_has_heard_so_tells_an_empty_ledger_by_itself() {
    let lab = Lab::start().await;
    lab.create(small("web")).await;
    let retired = lab.fault(FaultKind::Kill, A).await;
    lab.retire_alive(A).await;
    lab.undo(retired).await.unwrap();
    lab.until_noted(A, r#"retired\\\":true"#).await;
    for host in [B, C] {
        lab.fault(FaultKind::Kill, host).await;
    }
    lab.undo(lab.lose_all_that_the_controller_knows().await).await.unwrap();
    lab.until_host_is(A, HostState::Retired).await;
    refused(lab.api.guest("web").await, Code::Unreachable);
}

#[tokio::test]
async fn no_order_is_acknowledged_until_a_host_has_stored_it() {
    let lab = Lab::start().await;
    let mut hosts = Vec::new();
    for host in [A, B, C] {
        hosts.push(lab.fault(FaultKind::Kill, host).await);
    }
    let orders = [
        format!("host cordon {A} --request-id cordon"),
        format!("drain {B} --detach --request-id drain"),
        format!("host set {C} --label zone=us --request-id label"),
        "rack set r1 --uplink 1Gbit --request-id uplink".to_owned(),
        "token create job --scope read --request-id token".to_owned(),
    ];
    for ran in join_all(orders.iter().map(|order| lab.cli(order))).await {
        assert!(ran.code != 0 && ran.stderr.contains("no host has stored"), "{ran:?}");
    }

    for fault in hosts {
        lab.undo(fault).await.unwrap();
    }
    lab.ready().await.unwrap();
    for order in &orders {
        lab.cli(order).await.done();
    }
    lab.bounce(FaultKind::Wipe, CONTROLLER).await;
    assert!(lab.host(A).await.cordoned && lab.host(B).await.cordoned);
    assert_eq!(lab.host(C).await.labels["zone"], "us");
}
