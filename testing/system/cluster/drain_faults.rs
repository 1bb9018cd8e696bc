//! What a drain says, and how its command exits, when it cannot do all that was asked.

use anyhow::ensure;
use stillpoint_lab::LedgerKind;
use tokio::process::{Child, Command};

use crate::harness::*;

fn order(hosts: &[&str]) -> NewDrain {
    NewDrain { hosts: hosts.iter().map(|host| host.to_string()).collect(), ..NewDrain::default() }
}

#[tokio::test]
async fn a_hung_guest_is_a_named_blocker() {
    let lab = Lab::start().await;
    lab.create(small("hung")).await;
    lab.create(small("well")).await;
    let aim = Aim { guest: Some("hung"), ..Aim::node(A) };
    let hang = lab.inject_at(FaultKind::FreezeGuest, aim).await.unwrap();
    let blocked = lab.cli("drain host-0 --deadline 2s --wait-blocked 100ms --json").await;
    blocked.assert_fails(1, "the drain is blocked");
    let drain: Drain = serde_json::from_value(blocked.json()).unwrap();
    assert_eq!(Vec::from_iter(drain.blockers.iter().map(|it| &it.guest)), ["hung"], "{drain:?}");
    lab.recover(hang).await;
    assert_eq!(lab.wait_for_drain(&drain.id, DrainState::Done).await.moved_guests, 2);
}

#[tokio::test]
async fn a_drain_names_the_guests_that_it_lost_and_does_not_count_them_as_moved() {
    let lab = Lab::with(|config| (config.hosts, config.host_memory) = (3, unit("64MiB"))).await;
    for guest in ["earlier", "moved"] {
        lab.create(small(guest)).await;
    }
    lab.create(NewGuest { host: Some(C.into()), ..full("stuck", "40MiB") }).await;
    lab.create(NewGuest { host: Some(B.into()), ..full("squatter", "32MiB") }).await;
    let kill = async |guest| {
        Process::kill_all(&[lab.process_of(guest).await]).unwrap();
        lab.assert_lost(guest).await;
    };
    kill("earlier").await;
    let id = lab.drain(&[A, C]).await;
    assert_eq!(lab.wait_for_drain(&id, DrainState::Blocked).await.moved_guests, 1);
    kill("moved").await;
    kill("stuck").await;

    let ran = lab.cli(&format!("drain watch {id}")).await;
    ran.assert_fails(1, "stuck is lost");
    ran.assert_fails(1, "moved is lost");
    assert_eq!(ran.stdout, "host-0 is safe to reboot\nhost-2 is safe to reboot\n");
    let done = lab.wait_for_drain(&id, DrainState::Done).await;
    assert_eq!((done.lost.len(), done.moved_guests, done.moved_bytes), (2, 0, 0), "{done:?}");
}

#[tokio::test]
async fn a_guest_that_is_lost_on_its_way_fails_the_drain() {
    let lab = Lab::with(|config| config.hosts = 2).await;
    lab.create(small("g")).await;
    let trap = lab.trap(Step::Sealed, |_| true).unwrap();
    let drain = lab.command("drain host-0 --max-blackout 20s --json").spawn().unwrap();
    let reached = patiently("the seal", trap.sprung()).await;
    Process::kill_all(&lab.guest_processes(None)).unwrap();
    drop(reached);
    let ran = finish(drain).await;
    ran.assert_fails(1, "g is lost");
    assert!(ran.json()["moved_guests"] == 0 && ran.json()["lost"][0]["guest"] == "g", "{ran:?}");
}

#[tokio::test]
async fn a_retired_host_ends_a_drain_well_unless_it_had_guests() {
    let lab = Lab::start().await;
    lab.create(small("g")).await;
    for (host, code) in [(A, 1), (B, 0)] {
        lab.fault(FaultKind::PowerOff, host).await;
        let id = lab.drain(&[host]).await;
        lab.wait_for_drain(&id, DrainState::Blocked).await;
        eventually("it is retired", async || Ok(lab.api.retire(host).await?)).await;
        let ran = lab.cli(&format!("drain watch {id}")).await;
        assert!(ran.code == code && ran.stdout.is_empty(), "{ran:?}");
        assert_eq!(ran.stderr.contains("g is lost"), code == 1, "{ran:?}");
    }
}

#[tokio::test]
async fn a_drain_that_is_done_fails_for_a_host_that_this_run_never_saw_safe() {
    let lab = Lab::start().await;
    let id = lab.drain(&[A, B]).await;
    lab.wait_for_drain(&id, DrainState::Done).await;
    let outage = lab.fault(FaultKind::Kill, A).await;
    eventually("the host is silent", async || {
        ensure!(lab.host(A).await.state == HostState::Silent);
        Ok(())
    })
    .await;
    let ran = lab.cli(&format!("drain watch {id} --wait-blocked 100ms")).await;
    ran.assert_fails(1, "host-0 was emptied, but is not safe to reboot now");
    assert_eq!(ran.stdout, "host-1 is safe to reboot\n");

    let waiting = lab.command(&format!("drain watch {id} --wait-blocked forever")).spawn().unwrap();
    lab.recover(outage).await;
    assert_eq!(finish(waiting).await.done().lines().count(), 2);
}

#[tokio::test]
async fn a_second_drain_keeps_the_first_ones_limits_or_is_refused() {
    let lab = Lab::with(|config| (config.hosts, config.host_memory) = (3, unit("32MiB"))).await;
    lab.create(full("g", "24MiB")).await;
    lab.create(NewGuest { host: Some(B.into()), ..full("squatter", "16MiB") }).await;
    let careful = NewDrain { avoid: vec![C.into()], ..order(&[A]) };
    let first = lab.api.start_drain(careful).await.unwrap().id;

    let paced = NewDrain { max_hosts_at_once: Some(1), ..order(&[B, A]) };
    let hurried = NewDrain { max_blackout: Some(unit("50ms")), ..order(&[A]) };
    for other in [paced, hurried] {
        assert!(
            refused(lab.api.start_drain(other).await, Code::AlreadyExists).detail.contains(&first)
        );
    }
    assert!(!lab.host(B).await.cordoned);

    let second = lab.drain(&[A]).await;
    let blocked = lab.wait_for_drain(&second, DrainState::Blocked).await;
    assert!(blocked.blockers[0].reason.contains(&first), "{blocked:?}");
    assert_eq!(lab.show("g").await.host, A);
    lab.api.cancel_drain(&first).await.unwrap();
    lab.wait_for_drain(&second, DrainState::Done).await;
    lab.assert_at("g", C, GuestState::Running).await;
    lab.cli(&format!("drain watch {first}")).await.assert_fails(1, "cancelled");
}

#[tokio::test]
async fn a_selector_that_matches_no_host_or_a_label_given_twice_is_an_error() {
    let lab = Lab::with(|config| config.racks = 3.try_into().ok()).await;
    for flag in ["--label", "--avoid", "--prefer"] {
        lab.cli(&format!("drain host-0 {flag} rack=r9")).await.assert_fails(3, "r9");
    }
    lab.cli("drain --label rack=r0 --label rack=r1").await.assert_fails(2, "given twice");
    let twice = serde_json::from_str::<NewDrain>(r#"{"labels": {"rack": "r0", "rack": "r1"}}"#);
    assert!(twice.unwrap_err().to_string().contains("duplicate"));
    assert_eq!(lab.api.drains(Filter::default()).await.unwrap().items, []);
}

/// Starts the host again at the member's address, as on one machine.
async fn move_beside(lab: &Lab, host: &str, member: &str) -> Child {
    let value_of = |argv: &[String], flag| argv.iter().position(|word| word == flag).unwrap() + 1;
    let theirs = lab.node(member).unwrap().argv;
    let mut address: std::net::SocketAddr = theirs[value_of(&theirs, "--listen")].parse().unwrap();
    address.set_port(address.port() + 2);
    let mut argv = lab.node(host).unwrap().argv;
    for flag in ["--listen", "--advertise"] {
        let place = value_of(&argv, flag);
        argv[place] = address.to_string();
    }
    lab.fault(FaultKind::Kill, host).await;
    let log = std::fs::File::options().append(true).open(lab.log_of(host)).unwrap();
    let daemon = Command::new(&argv[0]).args(&argv[1..]).stderr(log).kill_on_drop(true).spawn();
    eventually("it answers there", async || Ok(lab.api.host_stats(host).await?)).await;
    daemon.unwrap()
}

/// Waits until the drain calls only so many hosts safe, and each other one is blocked for `cause`.
async fn wait_for(lab: &Lab, id: &str, safe: usize, cause: &str) -> Vec<String> {
    eventually("the drain stands so", async || {
        let drain = lab.api.drain(id).await?;
        let cordoned = drain.hosts.iter().filter(|host| host.cordoned).count();
        let blocked = drain.blockers.iter().filter(|it| it.reason.contains(cause)).count();
        let hosts = drain.hosts.iter().filter(|host| host.safe_to_reboot);
        let names: Vec<_> = hosts.map(|host| host.name.clone()).collect();
        assert!(names.len() <= 1, "two members of three may go down: {drain:?}");
        ensure!(names.len() == safe && blocked == cordoned - safe, "{drain:?}");
        Ok(names)
    })
    .await
}

#[tokio::test]
async fn only_as_many_members_are_safe_to_reboot_as_the_ledger_can_spare() {
    let lab = Lab::with(|config| {
        (config.ledger, config.controllers, config.hosts) = (LedgerKind::Etcd, 3, 5);
    })
    .await;
    let member_on = |host: &str| host.replace("host", "ledger");
    let mut daemons = Vec::new();
    for host in [A, B, C] {
        daemons.push(move_beside(&lab, host, &member_on(host)).await);
    }
    let id = lab.drain(&[A, B, C]).await;
    let first = wait_for(&lab, &id, 1, "was called safe to reboot").await.remove(0);

    // Its job ends the cordon before its member is back.
    let reboot = lab.fault(FaultKind::Kill, &member_on(&first)).await;
    eventually("the ledger writes", async || Ok(lab.api.uncordon(&first).await?)).await;
    wait_for(&lab, &id, 0, &format!("{} does not serve", member_on(&first))).await;
    let others = lab.cli("drain host-3 host-4").await;
    assert_eq!(others.done().lines().count(), 2, "these carry no member");
    lab.undo(reboot).await.unwrap();
    wait_for(&lab, &id, 1, "was called safe to reboot").await;

    // A host is safe only while the rest hold.
    lab.fault(FaultKind::Kill, &member_on(&first)).await;
    wait_for(&lab, &id, 0, "does not serve").await;
}

async fn with_racks(racks: &[(&str, &str)]) -> Lab {
    let lab = Lab::start().await;
    for (host, rack) in racks {
        lab.cli(&format!("host set {host} --label rack={rack}")).await.done();
    }
    lab
}

#[tokio::test]
async fn a_request_id_that_has_drained_one_rack_is_refused_for_another() {
    let lab = with_racks(&[(A, "r0"), (B, "r1")]).await;
    let of_rack = |rack: &str| NewDrain {
        labels: [("rack".into(), rack.into())].into(),
        request_id: Some("tonight".into()),
        ..NewDrain::default()
    };
    let first = lab.api.start_drain(of_rack("r0")).await.unwrap();
    refused(lab.api.start_drain(of_rack("r1")).await, Code::Invalid);
    lab.cli("host set host-1 --label rack=r0").await.done();
    assert_eq!(lab.api.start_drain(of_rack("r0")).await.unwrap().id, first.id);
}

#[tokio::test]
async fn no_hosts_are_chosen_by_label_while_one_whose_labels_are_unknown_is_awaited() {
    let lab = with_racks(&[(A, "r1")]).await;
    let down = lab.fault(FaultKind::Kill, B).await;
    lab.bounce(FaultKind::Wipe, CONTROLLER).await;
    let by_name = NewDrain { dry_run: true, ..order(&[A]) };
    eventually("it has gathered", async || Ok(lab.api.start_drain(by_name.clone()).await?)).await;
    let by_label =
        NewDrain { labels: [("rack".into(), "r1".into())].into(), ..NewDrain::default() };
    let (drain, rollout) = tokio::join!(
        lab.api.start_drain(by_label.clone()),
        lab.api.start_rollout(by_label.clone().into())
    );
    assert!(refused(drain, Code::Unreachable).detail.contains(B));
    refused(rollout, Code::Unreachable);
    lab.recover(down).await;
    eventually("it has answered", async || Ok(lab.api.start_drain(by_label.clone()).await?)).await;
}

#[tokio::test]
async fn a_dry_run_keeps_the_ledgers_majority() {
    let lab = Lab::with(|config| (config.ledger, config.hosts) = (LedgerKind::Etcd, 4)).await;
    let _daemons = [move_beside(&lab, A, "ledger-0").await, move_beside(&lab, B, "ledger-1").await];
    let hosts = crate::rollouts::rolling(&[A, B, C]);
    let new = NewRollout { dry_run: true, max_hosts_down: Some(3), ..hosts };
    let waves = lab.api.start_rollout(new.clone()).await.unwrap().waves;
    assert_eq!(Vec::from_iter(waves.iter().map(Vec::len)), [2, 1], "{waves:?}");

    let _dead = lab.fault(FaultKind::Kill, "ledger-2").await;
    let roll = async || Ok(lab.api.start_rollout(new.clone()).await?.blockers);
    let drain = async || Ok(lab.api.start_drain(new.drain()).await?.blockers);
    for blockers in [eventually("it answers", roll).await, eventually("it answers", drain).await] {
        let blocked = blockers.iter().filter(|it| it.reason.contains("ledger-2 does not serve"));
        assert_eq!(Vec::from_iter(blocked.map(|it| &it.host)), [A, B], "{blockers:?}");
    }
}

#[tokio::test]
async fn a_dry_run_does_not_count_on_a_member_whose_host_stays_cordoned() {
    let lab = Lab::with(|config| (config.ledger, config.hosts) = (LedgerKind::Etcd, 4)).await;
    let _daemons = [move_beside(&lab, A, "ledger-0").await, move_beside(&lab, B, "ledger-1").await];
    for host in [A, B] {
        lab.create(NewGuest { host: Some(host.into()), ..full(host, "1MiB") }).await;
        lab.cli(&format!("host cordon {host}")).await.done();
    }
    let new = NewRollout { dry_run: true, ..crate::rollouts::rolling(&[A, B]) };
    let night = lab.api.start_rollout(new).await.unwrap();
    assert_eq!(night.waves.concat().len(), 1, "{night:?}");
    let [blocker] = &night.blockers[..] else { panic!("{night:?}") };
    assert!(
        blocker.host != night.waves[0][0] && blocker.reason.contains("no majority"),
        "{night:?}"
    );
}

#[tokio::test]
async fn a_members_host_that_stays_cordoned_does_not_overtake_another_as_the_dry_run_says() {
    let lab = Lab::with(|config| (config.ledger, config.hosts) = (LedgerKind::Etcd, 4)).await;
    let _daemons = [move_beside(&lab, A, "ledger-0").await, move_beside(&lab, B, "ledger-1").await];
    for (host, size) in [(A, "16MiB"), (B, "1MiB")] {
        lab.create(NewGuest { host: Some(host.into()), ..full(host, size) }).await;
    }
    lab.cli(&format!("host cordon {B}")).await.done();
    let new = NewRollout { max_hosts_down: Some(2), ..crate::rollouts::rolling(&[A, B]) };
    let night = lab.api.start_rollout(NewRollout { dry_run: true, ..new.clone() }).await.unwrap();
    assert_eq!(night.waves, [[A], [B]], "{night:?}");

    let id = lab.api.start_rollout(new).await.unwrap().id;
    let rollout = eventually("a host is ready", async || {
        let rollout = lab.api.rollout(&id).await?;
        ensure!(rollout.hosts_in(TurnState::Ready).count() > 0);
        Ok(rollout)
    })
    .await;
    let states = Vec::from_iter(rollout.hosts.iter().map(|host| (&*host.name, host.state)));
    assert_eq!(states, [(A, TurnState::Ready), (B, TurnState::Waiting)]);
    assert_eq!(lab.show(B).await.host, B, "both hosts were emptied, and either could have won");
}
