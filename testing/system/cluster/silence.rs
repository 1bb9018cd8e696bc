//! Nodes that fall silent, come back late, or never do.

use crate::harness::*;
use crate::snapshots::assert_whole;

async fn wait_for_state(lab: &Lab, host: &str, state: HostState) {
    eventually("the host has that state", async || {
        let now = lab.host(host).await;
        anyhow::ensure!(now.state == state, "{now:?}");
        Ok(())
    })
    .await;
}

async fn retire(lab: &Lab, host: &str) {
    wait_for_state(lab, host, HostState::Silent).await;
    assert_eq!(lab.api.retire(host).await.unwrap().host.state, HostState::Retired);
}

#[tokio::test]
async fn a_partitioned_hosts_guests_keep_running_and_start_nowhere_else() {
    for kind in [FaultKind::Partition, FaultKind::Mute, FaultKind::Deafen] {
        let lab = Lab::networked().await;
        lab.create(small("g")).await;
        let partition = lab.fault(kind, A).await;
        let (outcome, took) = timed(lab.api.pause("g", forever())).await;
        refused(outcome, Code::Unreachable);
        assert!(took < PAUSE_LIMIT, "{took:?}");
        assert_eq!(
            lab.host_client(A).unwrap().guest("g").await.unwrap().epoch,
            0,
            "it took a hold"
        );
        let drain = lab.drain(&[A]).await;
        assert_ne!(lab.host_client(A).unwrap().guest("g").await.unwrap().state, GuestState::Lost);
        assert!(!lab.api.drain(&drain).await.unwrap().hosts[0].safe_to_reboot);

        lab.recover(partition).await;
        lab.wait_for_drain(&drain, DrainState::Done).await;
        assert_eq!(lab.assert_runs("g").await.moves, 1);
        lab.assert_tidy().await;
    }
}

#[tokio::test]
async fn a_commit_that_arrives_after_the_abort_is_refused() {
    let lab = Lab::networked().await;
    lab.create(small("g")).await;
    let migration = NewMigration { max_blackout: Some(unit("1s")), ..moving("g", B) };
    let (id, reached) = lab.hold_at(Step::Verified, migration).await;
    let mute = lab.fault(FaultKind::Mute, B).await;
    drop(reached);
    lab.assert_aborts(&id).await;
    lab.assert_at("g", A, GuestState::Running).await;
    lab.recover(mute).await;
    lab.assert_tidy().await;
    lab.assert_aborts(&id).await;
    assert_eq!(lab.assert_at("g", A, GuestState::Running).await.moves, 0);
}

#[tokio::test]
async fn a_sealed_source_that_hears_nothing_never_resumes() {
    let lab =
        Lab::with(|config| (config.network, config.witness) = (Some(Network::default()), true))
            .await;
    lab.create(small("g")).await;
    lab.assert_runs("g").await;
    let migration = NewMigration { max_blackout: Some(unit("1s")), ..moving("g", B) };
    let (_, reached) = lab.hold_at(Step::Committed, migration).await;
    let partition = lab.fault(FaultKind::Partition, A).await;
    drop(reached);
    sleep(unit::<Span>("3s").0).await;
    lab.assert_at("g", B, GuestState::Running).await;
    assert_eq!(lab.guest_processes(Some(A)).len(), 1, "the source keeps its stopped copy");
    lab.recover(partition).await;
    lab.assert_tidy().await;
    let copies = stillpoint_synthetic::Witness::read_all(&lab.witness_dir()).unwrap();
    assert!(copies[0].span().unwrap().last_ns < copies[1].span().unwrap().first_ns);
}

/// The ledger forgets the attempt at each step, and with it a commit that is still in transit.
#[tokio::test]
async fn a_ledger_that_forgets_at_any_step_leaves_one_copy() {
    let lab = Lab::with(|config| config.witness = true).await;
    let empty = lab.copy_disk(CONTROLLER).await.unwrap();
    for (number, (step, is_old)) in itertools::iproduct!(STEPS, [true, false]).enumerate() {
        let guest = &lab.create(small(&format!("guest-{number}"))).await.name;
        let (_, reached) = lab.hold_at(step, unhurried(guest, B)).await;
        let outage = match is_old {
            true => lab.roll_back(&empty).await.unwrap(),
            false => lab.fault(FaultKind::Wipe, CONTROLLER).await,
        };
        lab.recover(outage).await;
        drop(reached);
        lab.assert_runs(guest).await;
        lab.assert_tidy().await;
        lab.checksum(guest).await;
    }
    let copies = stillpoint_synthetic::Witness::read_all(&lab.witness_dir()).unwrap();
    for pair in copies.windows(2).filter(|pair| pair[0].guest == pair[1].guest) {
        if let (Some(source), Some(destination)) = (pair[0].span(), pair[1].span()) {
            assert!(source.last_ns < destination.first_ns, "{} ran twice", pair[0].guest);
        }
    }
}

#[tokio::test]
async fn retiring_a_dead_destination_saves_the_sources_copy_and_frees_the_source() {
    let lab = Lab::start().await;
    lab.create_in(GuestState::Paused, "g").await;
    let sum = lab.checksum("g").await;
    let (_, reached) = lab.hold_at(Step::Committed, unhurried("g", B)).await;
    lab.fault(FaultKind::PowerOff, B).await;
    drop(reached);
    let drain = lab.drain(&[A]).await;
    wait_for_state(&lab, B, HostState::Silent).await;
    assert!(!lab.api.drain(&drain).await.unwrap().hosts[0].safe_to_reboot);
    assert_eq!(lab.guest_processes(Some(A)).len(), 1);

    retire(&lab, B).await;
    lab.assert_lost("g").await;
    let on_source = Filter { host: Some(A.into()), ..Filter::default() };
    let saved = lab.api.snapshots(on_source).await.unwrap().items;
    assert_eq!(Vec::from_iter(saved.iter().map(|it| (&*it.guest, &it.checksum))), [("g", &sum)]);
    assert_whole(&saved[0]);
    assert!(!lab.api.drain(&drain).await.unwrap().hosts[0].safe_to_reboot);
    lab.api.delete_guest("g").await.unwrap();
    assert!(lab.wait_for_drain(&drain, DrainState::Done).await.hosts[0].safe_to_reboot);
    lab.assert_tidy().await;
}

#[tokio::test]
async fn retiring_a_destination_that_died_before_commit_frees_its_reservation() {
    let lab = Lab::start().await;
    lab.create(small("g")).await;
    let (id, reached) = lab.hold_at(Step::Copying, moving("g", B)).await;
    lab.fault(FaultKind::PowerOff, B).await;
    drop(reached);
    retire(&lab, B).await;
    lab.assert_aborts(&id).await;
    lab.assert_at("g", A, GuestState::Running).await;
    lab.assert_tidy().await;
}

#[tokio::test]
async fn a_silent_hosts_snapshots_are_unreachable_and_a_retired_ones_are_gone() {
    let lab = Lab::start().await;
    lab.create(small("g")).await;
    let take = || lab.api.take_snapshot("g", Once { request_id: Some("backup".into()) });
    let id = &take().await.unwrap().id;
    lab.move_to("g", B).await;
    let _dead = lab.fault(FaultKind::PowerOff, A).await;
    refused(lab.api.snapshot(id).await, Code::Unreachable);

    retire(&lab, A).await;
    refused(lab.api.snapshot(id).await, Code::NotFound);
    refused(lab.api.delete_snapshot(id).await, Code::NotFound);
    let restore = Restore { name: "twin".into(), ..Restore::default() };
    refused(lab.api.restore(id, restore).await, Code::NotFound);
    refused(take().await, Code::TooLate);
    let filter = Filter { host: Some(A.into()), ..Filter::default() };
    assert_eq!(lab.api.snapshots(filter).await.unwrap().items, []);
}

#[tokio::test]
async fn a_retired_host_stays_shut_out_even_if_the_ledger_forgets() {
    let lab = Lab::start().await;
    lab.create(small("g")).await;
    lab.api.retire(A).await.expect_err("a host whose guests live cannot be declared dead");
    let outage = lab.fault(FaultKind::PowerOff, B).await;
    retire(&lab, B).await;
    lab.bounce(FaultKind::Wipe, CONTROLLER).await;
    lab.undo(outage).await.unwrap();
    let direct = lab.host_client(B).unwrap();
    eventually("the retired daemon is back", async || {
        anyhow::ensure!(direct.guest("g").await.unwrap_err().code == Code::NotHere);
        Ok(())
    })
    .await;
    for _ in 0..20 {
        lab.api.migrate(moving("g", B)).await.unwrap_err();
        sleep(A_WHILE).await;
    }
    wait_for_state(&lab, B, HostState::Retired).await;
    lab.assert_at("g", A, GuestState::Running).await;
}
