//! The lab's own network, and the faults that need it or hit less than a whole node.

use std::num::NonZero;

use anyhow::ensure;

use crate::harness::*;

const D: &str = "host-3";

async fn lab_on(network: Network) -> Lab {
    Lab::with(|config| config.network = Some(network)).await
}

async fn wait_for_silence_of(lab: &Lab, silent: &[&str]) {
    eventually("just those hosts are silent", async || {
        let mut hosts = lab.api.hosts(Filter::default()).await?.items;
        hosts.retain(|host| host.state != HostState::Up);
        ensure!(hosts.iter().map(|host| &host.name).eq(silent), "{hosts:?}");
        Ok(())
    })
    .await;
}

/// Whether the node's kernel is sending something again for want of an acknowledgement.
fn retransmits(lab: &Lab, node: &str) -> bool {
    let pid = lab.node(node).unwrap().pid.unwrap();
    let sockets = std::fs::read_to_string(format!("/proc/{pid}/net/tcp")).unwrap();
    sockets.lines().skip(1).any(|line| line.split_whitespace().nth(6) != Some("00000000"))
}

#[tokio::test]
async fn nobody_acknowledges_what_a_partition_drops() {
    let lab = Lab::networked().await;
    let partition = lab.fault(FaultKind::Partition, A).await;
    eventually("its kernel retransmits", async || {
        ensure!(retransmits(&lab, A));
        Ok(())
    })
    .await;
    wait_for_silence_of(&lab, &[A]).await;
    lab.recover(partition).await;
    wait_for_silence_of(&lab, &[]).await;
}

#[tokio::test]
async fn a_one_way_cut_between_two_hosts_spares_every_other_path() {
    let lab = Lab::networked().await;
    lab.create(small("g")).await;
    let cut = lab.cut(&[B], &[A]).await.unwrap();
    let passed = lab.bytes_passed(B, A).unwrap();
    let hurried = NewMigration { deadline: Some(unit("2s")), ..moving("g", B) };
    lab.assert_aborts(&lab.api.migrate(hurried).await.unwrap().id).await;
    assert_eq!(lab.bytes_passed(B, A).unwrap(), passed);
    lab.assert_tidy().await;
    lab.move_to("g", C).await;
    lab.assert_tidy().await;
    lab.move_to("g", B).await;
    lab.recover(cut).await;
    lab.assert_tidy().await;
    lab.move_to("g", A).await;
}

#[tokio::test]
async fn a_cut_around_a_rack_silences_its_hosts_and_no_others() {
    let lab = Lab::with(|config| {
        (config.hosts, config.racks) = (4, NonZero::new(2));
        config.network = Some(Network::default());
    })
    .await;
    assert_eq!(lab.host(D).await.labels["rack"], "r1");
    let cut = lab.fault(FaultKind::CutRack, B).await;
    wait_for_silence_of(&lab, &[B, D]).await;
    lab.recover(cut).await;
}

#[tokio::test]
async fn guests_are_adopted_in_a_namespace_that_outlives_its_daemon() {
    let lab = Lab::networked().await;
    let pid = lab.create(small("g")).await.pid;
    lab.bounce(FaultKind::Kill, A).await;
    assert_eq!(lab.assert_runs("g").await.pid, pid);
    let namespace = |pid: u32| std::fs::read_link(format!("/proc/{pid}/ns/net")).unwrap();
    let of_node = |node| namespace(lab.node(node).unwrap().pid.unwrap());
    assert_eq!(namespace(pid.unwrap()), of_node(A));
    assert!(of_node(A) != of_node(B) && of_node(A) != namespace(std::process::id()));
}

#[tokio::test]
async fn a_link_and_a_round_trip_bind_hosts_that_were_never_told_of_them() {
    let (rate, rtt): (Rate, Span) = (unit("100Mbit"), unit("20ms"));
    let lab = lab_on(Network { link: Limit(Some(rate)), rtt, ..Network::default() }).await;
    let memory = lab.create(full("g", "16MiB")).await.memory_bytes;
    assert!(timed(lab.show("g")).await.1 >= 2 * rtt.0, "to the controller, and on to the host");
    let took = timed(lab.move_to("g", B)).await.1;
    assert!(took.as_secs_f64() >= 1.045 * memory as f64 / rate.0 as f64, "{took:?}");
}

#[tokio::test]
async fn memory_arrives_whole_over_a_path_that_loses_packets() {
    let lab = lab_on(Network { loss: 0.01, ..Network::default() }).await;
    let paused = NewGuest { state: Some(GuestState::Paused), ..full("g", "16MiB") };
    lab.create(paused).await;
    let sum = lab.checksum("g").await;
    let id = lab.api.migrate(unhurried("g", B)).await.unwrap().id;
    lab.assert_commits(&id).await;
    assert_eq!(lab.checksum("g").await, sum);
    let counters = format!("/proc/{}/net/snmp", lab.node(A).unwrap().pid.unwrap());
    let counters = std::fs::read_to_string(counters).unwrap();
    let tcp: Vec<_> = counters.lines().filter(|line| line.starts_with("Tcp:")).collect();
    let mut tcp = tcp[0].split(' ').zip(tcp[1].split(' '));
    let again: u64 = tcp.find(|(name, _)| *name == "RetransSegs").unwrap().1.parse().unwrap();
    assert!(again >= 60, "{again} of 11,600 packets were sent again");
}

#[tokio::test]
async fn a_fault_of_one_guests_process_spares_its_daemon_and_its_neighbour() {
    let lab = Lab::start().await;
    for name in ["hit", "spared"] {
        lab.create(small(name)).await;
    }
    let aim = Aim { guest: Some("hit"), ..Aim::node(A) };
    let frozen = lab.inject_at(FaultKind::FreezeGuest, aim).await.unwrap();
    lab.bounce(FaultKind::Freeze, A).await;
    lab.assert_runs("spared").await;
    lab.api.checksum("hit").await.expect_err("the host's thaw leaves it frozen");
    lab.recover(frozen).await;
    lab.assert_runs("hit").await;
    lab.inject_at(FaultKind::KillGuest, aim).await.unwrap();
    lab.assert_lost("hit").await;
    lab.assert_runs("spared").await;
}

#[tokio::test]
async fn a_ledger_whose_syncs_fail_acknowledges_nothing() {
    let lab = Lab::with(|config| config.fallible_syncs = true).await;
    lab.create(small("before")).await;
    let failing = lab.fault(FaultKind::FailSyncs, CONTROLLER).await;
    lab.api.create_guest(small("during")).await.unwrap_err();
    lab.recover(failing).await;
    lab.create(small("after")).await;
}

#[tokio::test]
async fn lost_packets_do_not_take_the_rate_from_a_copy_on_a_host_whose_default_is_cubic() {
    let known = std::fs::read_to_string("/proc/sys/net/ipv4/tcp_available_congestion_control");
    if !known.unwrap().contains("bbr") {
        return eprintln!("left out: this kernel has not loaded BBR");
    }
    // CUBIC carries under 1 MB/s here, and would need over a minute.
    let lab = lab_on(Network { loss: 0.01, rtt: unit("30ms"), ..Network::default() }).await;
    lab.create(NewGuest { state: Some(GuestState::Paused), ..full("g", "48MiB") }).await;
    let migration = NewMigration { deadline: Some(unit("30s")), ..unhurried("g", B) };
    lab.assert_commits(&lab.api.migrate(migration).await.unwrap().id).await;
}

#[tokio::test]
async fn a_far_host_takes_a_stopped_guest_and_names_the_limit_that_a_running_one_needs() {
    let lab = lab_on(Network { rtt: unit("110ms"), ..Network::default() }).await;
    lab.create_in(GuestState::Suspended, "asleep").await;
    lab.create(small("running")).await;
    let order = |guest, limit| NewMigration { max_blackout: Some(unit(limit)), ..moving(guest, B) };
    lab.assert_commits(&lab.api.migrate(order("asleep", "100ms")).await.unwrap().id).await;
    lab.assert_at("asleep", B, GuestState::Suspended).await;

    let aborted =
        lab.assert_aborts(&lab.api.migrate(order("running", "300ms")).await.unwrap().id).await;
    let reason = aborted.reason.unwrap();
    assert!(
        reason.contains("round trips of 11") && reason.contains("a max_blackout of 4"),
        "{reason}"
    );
    assert!(aborted.progress.rounds <= 1 && aborted.progress.throttle_bytes_s.is_none());
    lab.assert_at("running", A, GuestState::Running).await;
}
