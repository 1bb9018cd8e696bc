//! Drains and rollouts that cannot get on say why, and their dry runs say what they will do.

use stillpoint_api::RolloutState::{Blocked, Done, Paused};

use crate::harness::*;
use crate::rollouts::rolling;

const D: &str = "host-3";

fn on(host: &str, guest: NewGuest) -> NewGuest {
    NewGuest { host: Some(host.into()), ..guest }
}

fn names(blockers: &[Blocker], guest: &str, cause: &str) -> bool {
    blockers.iter().any(|it| it.guest == guest && it.reason.contains(cause))
}

impl Lab {
    async fn rehearse(&self, new: NewRollout) -> Rollout {
        self.api.start_rollout(NewRollout { dry_run: true, ..new }).await.unwrap()
    }
}

#[tokio::test]
async fn a_rollout_stays_blocked_by_a_hung_guest_and_goes_on_when_that_does() {
    let lab = Lab::start().await;
    lab.create(small("hung")).await;
    let aim = Aim { guest: Some("hung"), ..Aim::node(A) };
    let hang = lab.inject_at(FaultKind::FreezeGuest, aim).await.unwrap();
    // Its host then gets no turn, as after one that it has given back.
    lab.api
        .migrate(NewMigration { deadline: Some(unit("1s")), ..moving("hung", B) })
        .await
        .unwrap();
    let id = lab.roll(rolling(&[A])).await;
    let blocked = lab.until_rollout(&id, |it| it.state == Blocked).await;
    assert!(names(&blocked.blockers, "hung", "does not answer"), "{blocked:?}");
    lab.api.cancel_rollout(&id).await.unwrap();
    assert_eq!(lab.rehearse(rolling(&[A])).await.blockers, blocked.blockers);
    let id = lab.roll(rolling(&[A])).await;
    lab.recover(hang).await;
    lab.patch_next(&id).await;
}

#[tokio::test]
async fn a_host_that_waits_for_a_stuck_member_of_a_group_says_so_and_gives_its_turn_back() {
    let lab = Lab::with(|config| config.hosts = 5).await;
    let spread = Some(Spread { group: "web".into(), by: "host".into() });
    for (name, host) in [("web-1", A), ("web-2", C)] {
        lab.create(on(host, NewGuest { spread: spread.clone(), ..small(name) })).await;
    }
    let (_, held) = lab.hold_at(Step::Given, unhurried("web-1", B)).await;
    let _dead = lab.fault(FaultKind::PowerOff, B).await;
    drop(held);
    let id = lab.roll(rolling(&[C, D])).await;
    assert_eq!(lab.patch_next(&id).await, D);
    let blocked = lab.until_rollout(&id, |it| it.state == Blocked).await;
    let is_named = |cause| names(&blocked.blockers, "web-2", cause);
    assert!(is_named("web-1") && is_named("host-1 is silent"), "{blocked:?}");
}

#[tokio::test]
async fn a_drain_is_blocked_while_a_move_that_cannot_end_has_its_only_seat() {
    let lab = Lab::start().await;
    lab.create(full("first", "16MiB")).await;
    lab.create(small("second")).await;
    let trap = lab.trap(Step::Given, |_| true).unwrap();
    let line = "drain host-0 --prefer host-1 --max-in-flight 1 --max-blackout 20s --detach";
    let id = lab.cli(line).await.done().trim().to_owned();
    let held = patiently("the switch-over", trap.sprung()).await;
    // The drain may begin with either.
    let moving = held.attempt.guest.name.clone();
    let waiting = if moving == "first" { "second" } else { "first" };
    assert_eq!(held.attempt.ticket.to, B);
    let dead = lab.fault(FaultKind::PowerOff, B).await;
    drop(held);
    let blocked = lab.wait_for_drain(&id, DrainState::Blocked).await;
    assert!(names(&blocked.blockers, waiting, "host-1 is silent"), "{blocked:?}");
    lab.recover(dead).await;
    lab.assert_lost(&moving).await;
    let recover = async || Ok(lab.api.recover(&moving, Recover::default()).await?);
    eventually("it is recovered", recover).await;
    lab.wait_for_drain(&id, DrainState::Done).await;
}

#[tokio::test]
async fn a_dry_run_does_not_count_on_a_host_that_somebody_has_cordoned() {
    let lab = Lab::with(|config| (config.hosts, config.host_memory) = (2, unit("32MiB"))).await;
    lab.create(small("g")).await;
    lab.api.cordon(B).await.unwrap();
    let rehearsed = lab.rehearse(rolling(&[A, B])).await;
    assert!(
        rehearsed.state == Blocked && names(&rehearsed.blockers, "g", "no room"),
        "{rehearsed:?}"
    );
    let id = lab.roll(rolling(&[A, B])).await;
    assert_eq!(lab.patch_next(&id).await, B);
    assert_eq!(lab.until_rollout(&id, |it| it.state == Blocked).await.blockers, rehearsed.blockers);
}

#[tokio::test]
async fn a_dry_run_lets_the_moves_that_are_under_way_land() {
    let lab = Lab::start().await;
    lab.create(small("g")).await;
    let (_, _held) = lab.hold_at(Step::Copying, unhurried("g", B)).await;
    for (hosts, moves) in [(&[A][..], 0), (&[B], 1), (&[A, B], 1)] {
        let rehearsed = lab.rehearse(rolling(hosts)).await;
        let turns = rehearsed.waves.concat().len();
        assert_eq!((rehearsed.state, turns, rehearsed.moved_guests), (Done, hosts.len(), moves));
    }
}

/// Each host needs over 400 s, and they would share a seat or a destination.
#[tokio::test]
async fn no_more_hosts_begin_than_can_be_emptied_together_within_the_window() {
    let lab = Lab::with(|config| (config.hosts, config.link) = (4, unit("20KiB/s"))).await;
    for host in [A, B] {
        lab.create(on(host, full(&format!("on-{host}"), "8MiB"))).await;
    }
    let until = serde_json::from_value(serde_json::json!("10m")).unwrap();
    let both = NewRollout { max_hosts_down: Some(2), until, ..rolling(&[A, B]) };
    assert_eq!(lab.rehearse(both.clone()).await.state, Done);
    for new in [
        NewRollout { max_hosts_at_once: Some(1), ..both.clone() },
        NewRollout { max_in_flight: Some(1), ..both.clone() },
        NewRollout { avoid: vec![B.into(), A.into(), D.into()], ..both },
    ] {
        assert_eq!(lab.rehearse(new.clone()).await.state, Paused, "{new:?}");
        let id = lab.roll(new.clone()).await;
        let is_settled = |it: &Rollout| {
            it.in_flight > 0 && (!it.blockers.is_empty() || new.max_hosts_at_once.is_some())
        };
        let rollout = lab.until_rollout(&id, is_settled).await;
        assert_eq!(rollout.hosts_in(TurnState::Emptying).count(), 1, "{rollout:?}");
        lab.api.cancel_rollout(&id).await.unwrap();
        eventually("its cordon is ended", async || {
            anyhow::ensure!(lab.cordoned().await?.is_empty());
            Ok(())
        })
        .await;
        lab.assert_tidy().await;
    }
}

#[tokio::test]
async fn a_host_that_was_too_slow_gets_its_turn_once_its_uplink_is_raised() {
    let lab = Lab::start().await;
    lab.cli(&format!("host set {A} --label rack=r0")).await.done();
    lab.cli("rack set r0 --uplink 1Mbit").await.done();
    lab.create(full("g", "64MiB")).await;
    let until = serde_json::from_value(serde_json::json!("5m")).unwrap();
    let id = lab.roll(NewRollout { until, ..rolling(&[A]) }).await;
    lab.until_rollout(&id, |it| it.state == Paused).await;
    lab.cli("rack set r0 --uplink 1Gbit").await.done();
    lab.cli(&format!("rollout resume {id}")).await.done();
    lab.patch_next(&id).await;
}

#[tokio::test]
async fn a_controller_that_cannot_ask_an_empty_host_says_so() {
    let lab = Lab::with(|config| {
        (config.ledger, config.controllers) = (stillpoint_lab::LedgerKind::Etcd, 2);
        config.network = Some(Network::default());
    })
    .await;
    let (id, drain) = (lab.roll(rolling(&[A])).await, lab.drain(&[A]).await);
    lab.next_in(&id, TurnState::Ready).await;
    lab.wait_for_drain(&drain, DrainState::Done).await;
    let _cut = [lab.cut(&[CONTROLLER], &[A]).await, lab.cut(&[A], &[CONTROLLER]).await];
    let alone = lab.host_client(CONTROLLER).unwrap();
    eventually("it names the cause", async || {
        let (rollout, drain) = (alone.rollout(&id).await?, alone.drain(&drain).await?);
        let is_named = [&rollout.blockers, &drain.blockers].map(|it| names(it, "", "controller"));
        anyhow::ensure!(rollout.state == Blocked && is_named == [true; 2], "{rollout:?} {drain:?}");
        Ok(())
    })
    .await;
}

#[tokio::test]
async fn a_rollout_that_starts_before_another_move_has_landed_ends_as_its_dry_run_said() {
    let lab = Lab::with(|config| config.hosts = 4).await;
    for (name, host) in [("stays", A), ("leaves", A), ("other", B)] {
        lab.create(on(host, NewGuest { vcpus: 2, ..small(name) })).await;
    }
    for line in [format!("host set {C} --vcpus 2"), format!("host set {D} --vcpus 2")] {
        lab.cli(&line).await.done();
    }
    lab.cli(&format!("host set {A} --vcpus 4")).await.done();
    lab.api.cordon(B).await.unwrap();
    let (_, held) = lab.hold_at(Step::Copying, unhurried("leaves", D)).await;
    assert_eq!(lab.rehearse(rolling(&[A, B])).await.state, Done);
    let id = lab.roll(rolling(&[A, B])).await;
    let _ = tokio::time::timeout(PATIENCE / 2, lab.next_in(&id, TurnState::Ready)).await;
    drop(held);
    lab.patch_next(&id).await;
    let is_ready = |it: &Rollout| it.hosts_in(TurnState::Ready).next().is_some();
    let rollout = lab.until_rollout(&id, |it| it.state == Blocked || is_ready(it)).await;
    assert!(is_ready(&rollout), "its dry run was done: {rollout:?}");
}

#[tokio::test]
async fn a_drains_dry_run_counts_the_link_of_its_destination() {
    let lab = Lab::start().await;
    lab.create(on(A, small("g"))).await;
    for (host, link) in [(A, "10Gbit"), (B, "1Mbit")] {
        lab.cli(&format!("host set {host} --link {link}")).await.done();
    }
    let rehearsed = lab.cli(&format!("drain {A} --avoid {C} --dry-run --json")).await.json();
    let needed = rehearsed["remaining_bytes"].as_f64().unwrap() / 125_000.0;
    assert_eq!(rehearsed["time_left_s"], needed);
}
