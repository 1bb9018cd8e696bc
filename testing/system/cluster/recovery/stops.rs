//! No recovery undoes a stop.

use anyhow::ensure;

use super::recover;
use crate::afresh::afresh;
use crate::harness::*;
use crate::vm_copies::lab_for;
use crate::vm_files::{idle_image, on_disk, publish};

/// Powers the machine off through ACPI.
const SWITCH_OFF: &[u8] = b"\xba\x04\x06\xb8\x00\x20\xef\xeb\xfe";

/// Repeats the pause until it is durable.
async fn pause_durably(api: &Client, request_id: &str) -> Paused {
    eventually("the pause is durable", async || {
        let paused = api.pause("g", Pause { request_id: Some(request_id.into()), ..forever() });
        let paused = paused.await?;
        ensure!(paused.durable == Some(true));
        Ok(paused)
    })
    .await
}

async fn boot_after_a_power_cut(lab: &Lab, request_id: &str) -> Guest {
    lab.bounce(FaultKind::PowerOff, &lab.show("g").await.host).await;
    lab.assert_lost("g").await;
    recover(lab, afresh(request_id)).await.unwrap()
}

#[tokio::test]
async fn holds_and_a_suspension_outlive_two_power_cuts_and_end_as_before() {
    let lab = Lab::start().await;
    lab.create(small("g")).await;
    let suspended = lab.suspend("g").await;
    pause_durably(&lab.api, "first").await;
    let second = pause_durably(&lab.api, "second").await;
    let owners = |guest: Guest| Vec::from_iter(guest.holds.into_iter().map(|it| it.owner));
    let before = owners(lab.show("g").await);
    for request_id in ["once", "again"] {
        boot_after_a_power_cut(&lab, request_id).await;
        let back = lab.assert_still("g").await;
        assert!(back.steps.iter().all(|steps| *steps == 0), "{back:?}");
        assert_eq!(owners(back), before);
    }
    lab.cli("guest resume g --pause-request-id first").await.assert_fails(3, "hold_lapsed");
    refused(lab.api.resume("g", Resume::at(second.epoch)).await, Code::HoldLapsed);
    lab.wake("g", suspended).await;
    lab.assert_runs("g").await;
}

#[tokio::test]
async fn a_stop_without_a_copy_says_so_and_its_guest_stays_stopped_until_one_command() {
    let lab = Lab::start().await;
    lab.create(small("other")).await;
    let away = [lab.fault(FaultKind::Kill, B).await, lab.fault(FaultKind::Kill, C).await];
    let new = NewGuest { request_id: Some("new".into()), ..small("g") };
    eventually("it is made", async || Ok(lab.api.create_guest(new.clone()).await?)).await;
    for stop in ["pause", "suspend"] {
        let ran = lab.cli(&format!("guest {stop} g --json")).await;
        assert!(ran.json()["durable"] == false && ran.stderr.contains("may undo it"), "{ran:?}");
    }
    assert!(lab.cli("guest pause g --ttl 1s --json").await.json().get("durable").is_none());
    lab.fault(FaultKind::PowerOff, A).await;
    for fault in away {
        lab.undo(fault).await.unwrap();
    }
    eventually("the host is retired", async || Ok(lab.api.retire(A).await?)).await;
    lab.assert_lost("g").await;
    recover(&lab, afresh("once")).await.unwrap();
    assert!(lab.assert_still("g").await.steps.iter().all(|steps| *steps == 0));
    let told = lab.cli("guest recover g --afresh --request-id once").await;
    assert!(told.done().contains("cannot tell whether the guest was stopped"), "{told:?}");
    lab.cli(told.stdout.split_once("to end that: stillpoint ").unwrap().1.trim()).await.done();
    lab.assert_runs("g").await;
}

#[tokio::test]
async fn a_vm_that_has_powered_itself_off_comes_back_off_and_a_reboot_starts_it() {
    let Some(lab) = lab_for("a stopped VM's recovery", |_| {}).await else { return };
    lab.create(on_disk("g", &publish(&lab, "disk", SWITCH_OFF), false, None)).await;
    eventually("it is off", async || {
        ensure!(lab.show("g").await.state == GuestState::Stopped);
        Ok(())
    })
    .await;
    idle_image(&lab, "disk");
    // If its host returned, it would need no recovery.
    let host = lab.show("g").await.host;
    lab.fault(FaultKind::PowerOff, &host).await;
    eventually("the host is retired", async || Ok(lab.api.retire(&host).await?)).await;
    lab.assert_lost("g").await;
    recover(&lab, stillpoint_api::Recover { powered_off: vec![host], ..afresh("once") })
        .await
        .unwrap();
    let back = lab.assert_still("g").await;
    assert_eq!((back.state, back.holds.len(), back.steps), (GuestState::Stopped, 1, vec![0]));
    lab.cli("guest reboot g").await.done();
    lab.assert_runs("g").await;
}

#[tokio::test]
async fn recovering_a_host_succeeds_while_its_stopped_vms_come_back_by_themselves() {
    let Some(lab) = lab_for("stopped VMs' return", |_| {}).await else { return };
    let names = Vec::from_iter((0..4).map(|number| format!("g{number}")));
    for name in &names {
        lab.create(on_disk(name, &publish(&lab, name, SWITCH_OFF), false, None)).await;
        eventually("it is off", async || {
            ensure!(lab.show(name).await.state == GuestState::Stopped);
            Ok(())
        })
        .await;
    }
    lab.bounce(FaultKind::PowerOff, A).await;
    lab.cli(&format!("host recover {A}")).await.done();
    for name in &names {
        assert_eq!(lab.show(name).await.state, GuestState::Stopped);
    }
}
