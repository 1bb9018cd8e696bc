//! What a drain says, and how its command exits, when it cannot do all that was asked.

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
    let lab = Lab::with(|config| (config.hosts, config.host_memory) = (2, unit("64MiB"))).await;
    for guest in ["earlier", "moved"] {
        lab.create(small(guest)).await;
    }
    lab.create(full("stuck", "40MiB")).await;
    lab.create(NewGuest { host: Some(B.into()), ..full("squatter", "32MiB") }).await;
    let kill = async |guest| {
        Process::kill_all(&[lab.process_of(guest).await]).unwrap();
        lab.assert_lost(guest).await;
    };
    kill("earlier").await;
    let id = lab.drain(&[A]).await;
    assert_eq!(lab.wait_for_drain(&id, DrainState::Blocked).await.moved_guests, 1);
    kill("moved").await;
    kill("stuck").await;

    let ran = lab.cli(&format!("drain watch {id}")).await;
    ran.assert_fails(1, "stuck is lost");
    ran.assert_fails(1, "moved is lost");
    assert_eq!(ran.stdout, "host-0 is safe to reboot\n");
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
        anyhow::ensure!(lab.host(A).await.state == HostState::Silent);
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
