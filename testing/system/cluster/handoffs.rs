//! What the hosts decide and tell by themselves, and guests whose process hangs.

mod giving_up;
mod local_folders;
mod marks;

use std::time::Duration;

use anyhow::ensure;
use stillpoint_synthetic::Meter;

use crate::harness::*;

#[tokio::test]
async fn each_host_tells_what_it_did_while_no_controller_lives() {
    let lab = Lab::start().await;
    lab.create(small("g")).await;
    let (id, reached) = lab.hold_at(Step::Verified, unhurried("g", B)).await;
    let outage = lab.fault(FaultKind::Kill, CONTROLLER).await;
    drop(reached);
    for (host, mark) in [(A, "left"), (B, "ran")] {
        let client = lab.host_client(host).unwrap();
        eventually("the host has finished", async || {
            let [told] = &client.handoffs().await?.handoffs[..] else { anyhow::bail!("not one") };
            ensure!((&told.migration, told.mark.as_str(), told.finished) == (&id, mark, true));
            Ok(())
        })
        .await;
        let url = lab.node(host).unwrap().api;
        assert!(lab.cli(&format!("migration handoffs {url}")).await.done().contains(mark));
    }
    lab.recover(outage).await;
    assert_eq!(lab.assert_commits(&id).await.landed, Some(Landed::Destination));
}

#[tokio::test]
async fn a_blackout_that_passes_its_limit_is_reported_in_full() {
    let lab = Lab::start().await;
    lab.create(small("g")).await;
    let limit = Duration::from_secs(1);
    let migration = NewMigration { max_blackout: Some(Span(limit)), ..moving("g", B) };
    let (id, reached) = lab.hold_at(Step::Committed, migration).await;
    // The source has said go, so nothing but the destination can end the blackout.
    let frozen = lab.fault(FaultKind::Freeze, B).await;
    drop(reached);
    sleep(limit * 2).await;
    lab.recover(frozen).await;
    let progress = lab.outcome_of(&id).await.progress;
    let own = lab.api.meter::<Meter>("g").await.unwrap().longest_stall_ms;
    assert!(own >= 2000.0 && progress.blackout_ms >= Some(own), "{progress:?}, and it says {own}");
    assert!(progress.overran);
    assert!(!lab.move_to("g", C).await.progress.overran);
}

#[tokio::test]
async fn a_hung_guest_is_deleted_by_name_also_after_its_daemon_has_restarted() {
    let lab = Lab::start().await;
    for restarts in [false, true] {
        lab.create(small("g")).await;
        let process = lab.process_of("g").await;
        // The kernel wakes a stopped process whose parent dies, so this one has none by then.
        lab.bounce(FaultKind::Kill, A).await;
        let aim = Aim { node: A, guest: Some("g"), peer: None, copies: None };
        let _hung = lab.inject_at(FaultKind::FreezeGuest, aim).await.unwrap();
        if restarts {
            lab.bounce(FaultKind::Kill, A).await;
        }
        // A lab does not wait for a host that has a fault, as this one's guest is.
        eventually("its daemon is back", async || Ok(lab.api.host_stats(A).await?)).await;
        lab.cli("guest delete g").await.done();
        assert!(process.is_gone());
        refused(lab.api.guest("g").await, Code::NotFound);
    }
}

#[tokio::test]
async fn a_destination_waits_for_go_for_a_round_trip_longer() {
    let far = Network { rtt: unit("520ms"), ..Network::default() };
    let lab = Lab::with(|config| (config.hosts, config.network) = (2, Some(far))).await;
    let asleep = NewGuest { state: Some(GuestState::Suspended), ..full("g", "1MiB") };
    lab.create(asleep).await;
    lab.assert_commits(&lab.api.migrate(unhurried("g", B)).await.unwrap().id).await;
}
