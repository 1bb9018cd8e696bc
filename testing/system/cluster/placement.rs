//! Guests' rules, hosts' settings and racks' uplinks.

use std::collections::BTreeSet;

use anyhow::ensure;
use futures_util::future::join_all;
use serde_json::json;
use stillpoint_lab::LedgerKind;

use crate::harness::*;

const D: &str = "host-3";

/// A and C are in the rack r0, B and D in r1.
async fn two_racks(adjust: impl FnOnce(&mut LabConfig)) -> Lab {
    Lab::with(|config| {
        (config.hosts, config.racks) = (4, 2.try_into().ok());
        adjust(config);
    })
    .await
}

fn replica(name: &str, by: &str, host: Option<&str>) -> NewGuest {
    let spread = Some(Spread { group: "db".into(), by: by.into() });
    NewGuest { spread, host: host.map(Into::into), ..small(name) }
}

fn anywhere(guest: &str) -> NewMigration {
    NewMigration { to: None, ..moving(guest, A) }
}

#[track_caller]
fn assert_names<T: std::fmt::Debug>(outcome: Result<T>, code: Code, rule: &str) {
    let problem = refused(outcome, code);
    assert!(problem.detail.contains(rule), "{problem}");
}

impl Lab {
    async fn until_blocked_by(&self, drain: &str, guest: &str, rule: &str) {
        eventually("the drain names the rule", async || {
            let blockers = self.api.drain(drain).await?.blockers;
            let is_named = |it: &Blocker| it.guest == guest && it.reason.contains(rule);
            ensure!(blockers.iter().any(is_named), "{blockers:?}");
            Ok(())
        })
        .await;
    }

    async fn lose_the_ledger(&self) {
        self.undo(self.fault(FaultKind::Wipe, CONTROLLER).await).await.unwrap();
        eventually("changes work", async || Ok(self.api.guests(Filter::default()).await?)).await;
    }
}

#[tokio::test]
async fn rules_are_set_shown_selected_and_cleared() {
    let lab = Lab::start().await;
    lab.create(small("plain")).await;
    let flags = "--label app=db --label tier=gold --spread db --pinned --min-progress 0.5";
    lab.cli(&format!("guest create g --memory 8MiB --host {A} {flags}")).await.done();
    let set = lab.cli("guest set g --json --remove-label tier --max-blackout 50ms").await.json();
    let expected = json!({"labels": {"app": "db"}, "spread": {"group": "db", "by": "host"},
        "pinned": true, "max_blackout": "50ms", "min_progress": 0.5, "requires": {}});
    for (key, value) in expected.as_object().unwrap() {
        assert_eq!(&set[key], value, "{key}");
    }
    let listed = lab.cli("guest list --label app=db --json").await.json();
    assert_eq!(listed["guests"].as_array().unwrap().len(), 1);
    assert_eq!(listed["guests"][0]["pinned"], true);

    let config = ClientConfig { api: vec![lab.host(A).await.api], ..lab.client_config().clone() };
    assert!(Client::new(&config).unwrap().guest("g").await.unwrap().rules.pinned);

    // It stays where it is, and says what is wrong.
    assert!(lab.cli("guest set plain --spread db").await.done().contains("shares a host"));
    assert!(lab.cli("guest list").await.done().contains("misplaced"));

    let clear = "guest set g --pinned=false --spread none --max-blackout none --min-progress none";
    lab.cli(&format!("{clear} --remove-label app --request-id old")).await.done();
    assert_eq!(lab.show("g").await.rules, Rules::default());
    lab.cli("guest set g --pinned").await.done();
    lab.cli(&format!("{clear} --remove-label app --request-id old")).await.done();
    assert!(lab.show("g").await.rules.pinned, "a late repeat undid a later change");
}

#[tokio::test]
async fn bad_rules_and_settings_are_refused_and_change_nothing() {
    let lab = Lab::start().await;
    lab.create(replica("g", "host", Some(A))).await;
    let before = (lab.show("g").await.rules, lab.host(A).await);
    let many: String = (0..33).map(|n| format!(" --label k{n}=v")).collect();
    for (line, cause) in [
        ("guest set g --min-progress 1.5".to_owned(), "from 0 to 1"),
        ("guest set g --min-progress NaN".into(), "from 0 to 1"),
        ("guest set g --max-blackout 0s".into(), "more than zero"),
        ("guest set g --pinned --label a=b,c".into(), "without ','"),
        ("guest set g --spread a/b".into(), "spread group's name"),
        ("guest create h --spread db --spread-by rack".into(), "is spread by host"),
        ("guest list --label app".into(), "KEY=VALUE"),
        (format!("guest set g{many}"), "limit is 32"),
        (format!("host set {A} --vcpus 8{many}"), "limit is 32"),
        (format!("host set {A} --link 0B/s"), "at least 64KiB/s"),
        (format!("host set {A} --vcpus 1000001"), "at most 1000000"),
        ("rack set r0 --uplink 1B/s".into(), "at least 64KiB/s"),
    ] {
        let ran = lab.cli(&line).await;
        assert!(ran.code != 0 && ran.stderr.contains(cause), "{line}: {ran:?}");
    }
    refused(lab.api.change_host("typo", HostChange::default()).await, Code::NotFound);
    refused(lab.api.change_guest("typo", GuestChange::default()).await, Code::NotFound);
    assert_eq!((lab.show("g").await.rules, lab.host(A).await), before);
    assert!(lab.api.racks().await.unwrap().racks.is_empty());
}

#[tokio::test]
async fn creates_restores_and_moves_keep_the_rules_and_name_the_one_that_stops_them() {
    let lab = two_racks(|_| {}).await;
    lab.create(replica("one", "rack", Some(A))).await;
    let create = |guest| lab.api.create_guest(guest);
    assert_names(
        create(replica("two", "rack", Some(C))).await,
        Code::NoCapacity,
        "spread group db",
    );
    let two = lab.create(replica("two", "rack", None)).await;
    assert!([B, D].contains(&&*two.host));
    assert_names(create(replica("three", "rack", None)).await, Code::NoCapacity, "spread group db");
    assert_names(lab.api.migrate(moving("two", C)).await, Code::NoCapacity, "spread group db");

    let (id, held) = lab.hold_at(Step::Copying, anywhere("one")).await;
    assert_names(lab.api.migrate(anywhere("two")).await, Code::AlreadyMigrating, "spread group db");
    let pin = GuestChange { pinned: Some(Some(true)), ..GuestChange::default() };
    refused(lab.api.change_guest("one", pin.clone()).await, Code::AlreadyMigrating);
    drop(held);
    assert_eq!(lab.assert_commits(&id).await.to, C);
    lab.api.change_guest("one", pin).await.unwrap();
    assert_names(lab.api.migrate(moving("one", A)).await, Code::Pinned, "one is pinned");

    let requires = Labels::from([("disk".into(), "ssd".into())]);
    let picky = NewGuest { requires, host: None, ..small("picky") };
    assert_names(create(picky.clone()).await, Code::NoCapacity, "disk=ssd");
    lab.cli(&format!("host set {A} --label disk=ssd --vcpus 3")).await.done();
    assert_eq!(lab.host(A).await.labels["rack"], "r0");
    assert_eq!(lab.create(picky).await.host, A);
    assert_names(lab.api.migrate(anywhere("picky")).await, Code::NoCapacity, "disk=ssd");

    assert_names(create(small("extra")).await, Code::NoCapacity, "vcpus");
    let snapshot = lab.api.take_snapshot("picky", NewSnapshot::default()).await.unwrap();
    let twin = Restore { name: "twin".into(), ..Restore::default() };
    assert_names(lab.api.restore(&snapshot.id, twin.clone()).await, Code::NoCapacity, "vcpus");
    lab.cli(&format!("host set {A} --vcpus none")).await.done();
    lab.api.restore(&snapshot.id, twin).await.unwrap();
}

#[tokio::test]
async fn racing_controllers_keep_the_rules_exactly() {
    let lab = two_racks(|config| (config.ledger, config.controllers) = (LedgerKind::Etcd, 3)).await;
    let access = lab.client_config();
    let client =
        |url: &String| Client::new(&ClientConfig { api: vec![url.clone()], ..access.clone() });
    let clients: Vec<_> = access.api.iter().map(|url| client(url).unwrap()).collect();
    let race = async |guest: &dyn Fn(usize) -> NewGuest| {
        let tries = join_all((0..12).map(|n| clients[n % 3].create_guest(guest(n)))).await;
        let (made, refusals): (Vec<_>, Vec<_>) = tries.into_iter().partition(Result::is_ok);
        refusals.into_iter().for_each(|outcome| drop(refused(outcome, Code::NoCapacity)));
        made.into_iter().flatten().collect::<Vec<_>>()
    };
    let pair = race(&|n| replica(&format!("db-{n}"), "rack", Some([A, B, C, D][n % 4]))).await;
    let hosts = join_all(pair.iter().map(|guest| lab.host(&guest.host))).await;
    let racks: BTreeSet<_> = hosts.iter().map(|host| &host.labels["rack"]).collect();
    assert_eq!((pair.len(), racks.len()), (2, 2));

    let trap = lab.trap(Step::Copying, |_| true).unwrap();
    let moves = join_all((0..2).map(|n| clients[n].migrate(anywhere(&pair[n].name)))).await;
    assert_eq!(moves.iter().flatten().count(), 1, "{moves:?}");
    drop(trap.sprung().await);
    lab.assert_commits(&moves.into_iter().flatten().next().unwrap().id).await;
    lab.assert_tidy().await;

    let offered = lab.host(A).await.used_vcpus + 7;
    lab.cli(&format!("host set {A} --vcpus {offered}")).await.done();
    assert_eq!(race(&|n| small(&format!("app-{n}"))).await.len(), 3);
}

#[tokio::test]
async fn a_drain_keeps_the_rules_or_names_them_and_goes_on_when_they_allow() {
    let lab = two_racks(|_| {}).await;
    lab.create(replica("one", "rack", Some(A))).await;
    lab.create(replica("two", "rack", Some(B))).await;
    lab.create(NewGuest { pinned: true, ..small("fixture") }).await;
    lab.api.cordon(C).await.unwrap();
    let drain = lab.drain(&[A]).await;
    lab.until_blocked_by(&drain, "fixture", "pinned").await;
    lab.cli("guest set fixture --pinned=false").await.done();
    lab.until_blocked_by(&drain, "one", "spread group db").await;
    lab.cli(&format!("host set {D} --label rack=r2")).await.done();
    lab.wait_for_drain(&drain, DrainState::Done).await;
    assert_eq!(lab.show("one").await.host, D);
}

#[tokio::test]
async fn a_recovery_keeps_the_rules() {
    let lab = two_racks(|_| {}).await;
    lab.create(replica("g", "host", Some(A))).await;
    lab.create(replica("peer", "host", Some(C))).await;
    crate::recovery::lose_in_a_move(&lab).await;
    lab.create(replica("successor", "host", Some(A))).await;
    let on = |host: &str| Recover { host: Some(host.into()), ..Recover::default() };
    let recover = |order| crate::recovery::recover(&lab, order);
    assert_names(recover(on(C)).await, Code::NoCapacity, "spread group db");
    lab.cli(&format!("host set {D} --vcpus 1")).await.done();
    assert_names(recover(Recover::default()).await, Code::NoCapacity, "vcpus");
    lab.cli(&format!("host set {D} --vcpus 2")).await.done();
    lab.cli("guest set g --pinned").await.done();
    refused(recover(on(D)).await, Code::Pinned);
    lab.cli("guest set g --pinned=false").await.done();
    let recovered = recover(Recover::default()).await.unwrap();
    assert_eq!((&*recovered.host, recovered.rules.spread.is_some()), (D, true));
    let host = lab.host(D).await;
    assert_eq!((host.used_vcpus, host.reserved_bytes), (2, 0));
}

#[tokio::test]
async fn a_move_to_any_host_tries_another_when_the_first_refuses() {
    let lab = Lab::start().await;
    lab.create(small("g")).await;
    // The emptiest host is chosen first, and is not yet known to be gone.
    lab.create(NewGuest { host: Some(C.into()), ..small("ballast") }).await;
    lab.fault(FaultKind::Kill, B).await;
    let order = NewMigration { request_id: Some("once".into()), ..anywhere("g") };
    let id = lab.api.migrate(order.clone()).await.unwrap().id;
    assert_eq!(lab.assert_commits(&id).await.to, C);
    assert_eq!(lab.api.migrate(order).await.unwrap().id, id);
}

#[tokio::test]
async fn a_guests_own_blackout_limit_binds_a_move_that_asks_for_more() {
    let lab = Lab::start().await;
    lab.create(NewGuest { max_blackout: Some(unit("1us")), ..small("g") }).await;
    let id = lab.api.migrate(unhurried("g", B)).await.unwrap().id;
    let reason = lab.assert_aborts(&id).await.reason.unwrap();
    assert!(reason.contains("blackout limit of 1µs"), "{reason}");
}

#[tokio::test]
async fn a_guest_that_may_not_be_slowed_enough_is_left_where_it_is() {
    let lab = Lab::with(|config| config.link = unit("16MiB/s")).await;
    let mut guest = NewGuest { min_progress: Some(0.8), ..full("g", "16MiB") };
    guest.workload =
        Workload { working_set: 1.0, skew: 0.0, write_rate: unit("96MiB/s"), ..guest.workload };
    lab.create(guest).await;
    let order = || NewMigration { deadline: Some(unit("10m")), ..moving("g", B) };
    let reason =
        lab.assert_aborts(&lab.api.migrate(order()).await.unwrap().id).await.reason.unwrap();
    assert!(reason.contains("min_progress of 0.8"), "{reason}");
    lab.cli("guest set g --min-progress 0.001").await.done();
    lab.assert_commits(&lab.api.migrate(order()).await.unwrap().id).await;
}

#[tokio::test]
async fn a_hosts_link_changes_without_a_restart_and_outlasts_one() {
    let lab = Lab::with(|config| config.link = unit("256KiB/s")).await;
    let guest = |name| NewGuest { state: Some(GuestState::Paused), ..full(name, "32MiB") };
    for name in ["g", "h"] {
        lab.create(guest(name)).await;
    }
    for host in [A, B] {
        lab.cli(&format!("host set {host} --link unlimited")).await.done();
    }
    lab.bounce(FaultKind::Kill, A).await;
    assert_eq!(lab.host(A).await.link_bytes_s, None);
    // At the daemons' own rate this takes two minutes.
    let order = |guest| NewMigration { deadline: Some(unit("30s")), ..moving(guest, B) };
    lab.assert_commits(&lab.api.migrate(order("g")).await.unwrap().id).await;

    let (id, held) = lab.hold_at(Step::Copying, order("h")).await;
    lab.cli(&format!("host set {A} --link 8MiB/s")).await.done();
    drop(held);
    let (_, took) = timed(lab.assert_commits(&id)).await;
    assert!(took > std::time::Duration::from_secs(2), "32 MiB crossed in {took:?}");
    lab.cli(&format!("host set {A} --link none")).await.done();
    assert_eq!(lab.host(A).await.link_bytes_s, Some(256 << 10));
}

#[tokio::test]
async fn rules_settings_and_uplinks_outlive_a_lost_ledger() {
    let lab = two_racks(|_| {}).await;
    lab.create(NewGuest { pinned: true, ..small("fixture") }).await;
    lab.create(replica("hidden", "rack", Some(D))).await;
    lab.cli(&format!("host set {A} --link 1Gbit --label disk=ssd --vcpus 8")).await.done();
    for line in ["r0 --uplink 2Gbit", "r1 --uplink 3Gbit", "r1 --uplink unlimited"] {
        lab.cli(&format!("rack set {line}")).await.done();
    }
    let (drain, racks) = (lab.drain(&[A]).await, lab.api.racks().await.unwrap());
    let uplinks: Vec<_> = racks.racks.iter().map(|it| (it.hosts, it.uplink_bytes_s)).collect();
    assert_eq!(uplinks, [(2, Some(250_000_000)), (2, None)]);
    let away = lab.fault(FaultKind::Kill, D).await;
    lab.lose_the_ledger().await;

    lab.until_blocked_by(&drain, "fixture", "pinned").await;
    let host = lab.host(A).await;
    assert_eq!((host.link_bytes_s, host.vcpus), (Some(125_000_000), Some(8)));
    assert_eq!(host.labels["disk"], "ssd");
    // Nobody knows the rack of the replica on D.
    assert_names(lab.api.create_guest(replica("two", "rack", Some(B))).await, Code::Unreachable, D);
    lab.recover(away).await;
    lab.assert_at("hidden", D, GuestState::Running).await;
    assert_names(
        lab.api.create_guest(replica("two", "rack", Some(B))).await,
        Code::NoCapacity,
        "db",
    );
    assert_eq!(lab.api.racks().await.unwrap(), racks);
    assert_eq!(lab.show("fixture").await.moves, 0);
}

/// Six of the twelve hosts carry each entry, so for some of these guests A is not one of them.
#[tokio::test]
async fn a_guests_own_host_is_enough_to_bring_its_pin_back() {
    let lab = Lab::with(|config| config.hosts = 12).await;
    let names: Vec<_> = (0..12).map(|n| format!("g{n}")).collect();
    join_all(names.iter().map(|name| lab.create(NewGuest { pinned: true, ..small(name) }))).await;
    for host in 1..12 {
        lab.fault(FaultKind::Kill, &format!("host-{host}")).await;
    }
    lab.lose_the_ledger().await;
    for name in &names {
        lab.assert_runs(name).await;
        refused(lab.api.migrate(anywhere(name)).await, Code::Pinned);
    }
}
