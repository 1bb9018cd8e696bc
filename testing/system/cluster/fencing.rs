//! Hosts behind power switches, and guests that come back by themselves.

mod bmcs;
mod file;
mod knocks;
mod senders;

use std::time::{Duration, Instant};

use anyhow::ensure;
use stillpoint_lab::Fencing;

use crate::harness::*;

fn restarting(guest: NewGuest) -> NewGuest {
    NewGuest { restart: Restart::OnFailure, ..guest }
}

/// Runs the test while the lab's switches answer.
async fn with_switches(lab: &Lab, test: impl Future<Output = ()>) {
    tokio::select! {
        never = lab.serve_switches() => match never {},
        () = test => {}
    }
}

async fn press(lab: &Lab, host: &str, button: &str) -> String {
    let mut command = stillpoint(&format!("lab power {host} {button} --dir"));
    run(command.arg(lab.lab_file().parent().unwrap())).await.done().into()
}

async fn until_host(lab: &Lab, name: &str, test: impl Fn(&Host) -> bool) -> Host {
    eventually("the host gets there", async || {
        let host = lab.host(name).await;
        ensure!(test(&host), "{host:?}");
        Ok(host)
    })
    .await
}

/// Waits until the guest has been started again since it was `before`.
async fn until_restarted(lab: &Lab, before: &Guest) -> Guest {
    eventually("the guest is back", async || {
        let now = lab.api.guest(&before.id).await?;
        ensure!(now.state != GuestState::Lost && now.epoch >= before.epoch + (1 << 31), "{now:?}");
        Ok(now)
    })
    .await
}

#[tokio::test]
async fn the_guests_of_a_host_that_is_found_off_come_back_as_they_were() {
    let lab = Lab::with(|config| config.fence = Some(Fencing::Check)).await;
    with_switches(&lab, async {
        lab.cli("guest create runs --host host-0 --memory 8MiB --restart on-failure").await.done();
        let held = lab.create(restarting(small("held"))).await;
        let asleep = lab.create(small("asleep")).await;
        lab.cli("guest set asleep --restart on-failure").await.done();
        lab.create(small("mortal")).await;
        let runs = lab.show("runs").await;
        let (hold, sleep_stamp) = (lab.pause("held").await.epoch, lab.suspend("asleep").await);

        lab.cli("host fence host-0 --check").await.done();
        refused(lab.api.fence(A, FenceHost::default()).await, Code::Forbidden);
        assert_eq!(press(&lab, A, "status").await, "on");

        press(&lab, A, "off").await;
        for (before, state) in [&runs, &held, &asleep].into_iter().zip(RUN_STATES) {
            let now = until_restarted(&lab, before).await;
            assert!(now.host != A && now.state == state, "{now:?}");
            assert!(
                state == GuestState::Running || now.steps.iter().all(|it| *it == 10u64.pow(12)),
                "{now:?}"
            );
        }
        assert_eq!(lab.host(A).await.state, HostState::Fenced);
        refused(lab.api.resume("held", Resume::at(hold)).await, Code::HoldLapsed);
        lab.wake("asleep", sleep_stamp).await;
        for guest in ["runs", "held", "asleep"] {
            lab.assert_runs(guest).await;
        }

        // It waits for an operator, who need not say that the host is off.
        lab.assert_lost("mortal").await;
        lab.cli("host recover host-0").await.done();

        press(&lab, A, "on").await;
        let back = until_host(&lab, A, |host| host.state == HostState::Up).await;
        assert_eq!((back.guests, back.problems), (0, vec![]));
        lab.create(small("new")).await;
    })
    .await
}

#[tokio::test]
async fn an_operators_fence_ends_a_living_host_and_its_repeat_spares_the_next_boot() {
    let lab = Lab::with(|config| config.fence = Some(Fencing::PowerOff)).await;
    with_switches(&lab, async {
        let before = lab.create(restarting(small("g"))).await;
        let process = lab.process_of("g").await;
        let fence = "host fence host-0 --request-id once";
        assert_eq!(lab.cli(fence).await.done(), "host-0 is fenced");
        assert!(process.is_gone());
        let me = lab.api.own_token().await.unwrap().name.unwrap();
        let query = EventQuery { kind: Some("power_cut_began".into()), ..EventQuery::default() };
        let cut = lab.api.events(&query).await.unwrap().events.remove(0);
        assert_eq!((cut.actor, cut.request_id.as_deref()), (me, Some("once")));
        until_restarted(&lab, &before).await;

        press(&lab, A, "on").await;
        until_host(&lab, A, |host| host.state == HostState::Up).await;
        assert!(lab.cli(fence).await.done().contains("no longer known to be off"));
        assert_eq!(lab.cuts_by_agents().len(), 1);
    })
    .await
}

#[tokio::test]
async fn a_guest_whose_process_dies_or_whose_host_reboots_needs_no_switch() {
    let lab = Lab::start().await;
    let first = lab.create(restarting(small("g"))).await;
    lab.fault(FaultKind::KillGuest, A).await;
    let second = until_restarted(&lab, &first).await;
    assert_eq!(lab.assert_runs("g").await.host, A);
    lab.undo(lab.fault(FaultKind::PowerOff, A).await).await.unwrap();
    until_restarted(&lab, &second).await;
    lab.assert_runs("g").await;
    assert_eq!(lab.guest_processes(None).len(), 1);
}

#[tokio::test]
async fn a_resume_of_a_guest_that_is_yet_to_restart_is_told_to_try_again() {
    let lab = Lab::with(|config| config.fence = Some(Fencing::PowerOff)).await;
    with_switches(&lab, async {
        let before = lab.create(NewGuest { pinned: true, ..restarting(small("g")) }).await;
        let hold = lab.pause("g").await.epoch;
        lab.api.fence(A, FenceHost::default()).await.unwrap();
        lab.assert_lost("g").await;
        assert!(refused(lab.api.resume("g", Resume::at(hold)).await, Code::Unreachable).retryable);

        press(&lab, A, "on").await;
        assert_eq!(until_restarted(&lab, &before).await.host, A);
        refused(lab.api.resume("g", Resume::at(hold)).await, Code::HoldLapsed);
        lab.assert_runs("g").await;
    })
    .await
}

#[tokio::test]
async fn one_command_confirms_a_rack_that_has_no_switch_left() {
    let lab = Lab::with(|config| (config.hosts, config.racks) = (5, 3.try_into().ok())).await;
    let before = lab.create(restarting(small("g"))).await;
    lab.cli("rack fence r0 --powered-off").await.assert_fails(2, "no host of rack r0");
    lab.cli("host fence host-0 --powered-off").await.assert_fails(2, "host-0 is not off");
    for host in [A, "host-3"] {
        lab.fault(FaultKind::PowerOff, host).await;
    }
    for host in [A, "host-3"] {
        until_host(&lab, host, |it| it.state == HostState::Silent).await;
    }
    assert_eq!(lab.cli("rack fence r0 --powered-off").await.done(), "fenced: host-0, host-3");
    until_restarted(&lab, &before).await;
    lab.assert_runs("g").await;
}

/// Waits until host A is spared for that reason, and not merely because the control plane is new.
async fn assert_spared(lab: &Lab, reason: &str) {
    let began = Instant::now();
    let is_spared = |host: Host| host.problems.iter().any(|it| it.detail.contains(reason));
    while !is_spared(lab.host(A).await) {
        assert_eq!(lab.cuts_by_agents().len(), 0);
        assert!(began.elapsed() < Duration::from_secs(120), "{:?}", lab.host(A).await);
        sleep(Duration::from_millis(200)).await;
    }
}

#[tokio::test]
async fn a_host_that_gets_no_packet_and_still_sends_keeps_its_power() {
    let fenced = |config: &mut LabConfig| {
        (config.fence, config.network) = (Some(Fencing::PowerOff), Some(Network::default()))
    };
    let lab = Lab::with(fenced).await;
    with_switches(&lab, async {
        let before = lab.create(restarting(small("g"))).await;
        let deafness = lab.fault(FaultKind::Deafen, A).await;
        assert_spared(&lab, "tries to connect").await;
        lab.undo(deafness).await.unwrap();
        until_host(&lab, A, |host| host.state == HostState::Up).await;
        assert_eq!(lab.assert_runs("g").await.pid, before.pid);
    })
    .await
}

/// Keeps the faults in force for so long, and then finds every guest in its first process.
async fn assert_no_cut(hosts: usize, faults: &[(FaultKind, &str)], time: Duration) {
    let lab = Lab::with(|config| {
        (config.fence, config.network) = (Some(Fencing::PowerOff), Some(Network::default()));
        (config.hosts, config.racks) = (hosts, 2.try_into().ok());
    })
    .await;
    with_switches(&lab, async {
        let before = lab.create(restarting(small("g"))).await;
        // Or it would be spared because the control plane is new.
        sleep(Duration::from_secs(32)).await;
        let mut in_force = Vec::new();
        for (kind, node) in faults {
            in_force.push(lab.fault(*kind, node).await);
        }
        sleep(time).await;
        for fault in in_force {
            lab.undo(fault).await.unwrap();
        }
        eventually("all are up", async || {
            ensure!(lab.api.census().await?.hosts_up == hosts);
            Ok(())
        })
        .await;
        sleep(Duration::from_secs(35)).await;
        assert_eq!(lab.cuts_by_agents().len(), 0);
        assert_eq!(lab.assert_runs("g").await.pid, before.pid);
    })
    .await
}

#[tokio::test]
async fn no_host_loses_power_when_half_the_fleet_is_cut_off_as_a_rack() {
    assert_no_cut(6, &[(FaultKind::CutRack, A)], Duration::from_secs(90)).await;
}

#[tokio::test]
async fn no_host_loses_power_when_half_the_fleet_is_cut_off_across_racks() {
    let faults = [A, B, C].map(|host| (FaultKind::Partition, host));
    assert_no_cut(6, &faults, Duration::from_secs(90)).await;
}

#[tokio::test]
async fn no_host_loses_power_when_the_control_plane_has_been_down() {
    assert_no_cut(3, &[(FaultKind::Kill, CONTROLLER)], Duration::from_secs(300)).await;
}

#[tokio::test]
async fn no_host_loses_power_when_its_daemon_dies() {
    assert_no_cut(3, &[(FaultKind::Kill, A)], Duration::from_secs(90)).await;
}

#[tokio::test]
async fn no_host_loses_power_behind_a_firewall_that_lets_nothing_in() {
    assert_no_cut(3, &[(FaultKind::Deafen, A)], Duration::from_secs(90)).await;
}

async fn assert_switch_over_ends_without(victim: &str) {
    let lab = Lab::with(|config| config.fence = Some(Fencing::Check)).await;
    with_switches(&lab, async {
        let before = lab.create(restarting(small("g"))).await;
        let (id, reached) = lab.hold_at(Step::Given, unhurried("g", B)).await;
        press(&lab, victim, "off").await;
        drop(reached);
        eventually("the guest runs", async || {
            ensure!(lab.api.migration(&id).await?.landed.is_some());
            ensure!(lab.api.guest("g").await?.executing);
            Ok(())
        })
        .await;
        assert_eq!(lab.assert_runs("g").await.id, before.id);
        assert_eq!(lab.guest_processes(None).len(), 1);
    })
    .await
}

#[tokio::test]
async fn a_switch_over_ends_once_its_destination_is_found_off() {
    assert_switch_over_ends_without(B).await;
}

#[tokio::test]
async fn a_switch_over_ends_once_its_source_is_found_off() {
    assert_switch_over_ends_without(A).await;
}
