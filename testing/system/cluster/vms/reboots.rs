//! A stopped VM is still stopped after its host's reboot, whatever else the night has brought.

use super::claims::boot_afresh;
use super::power::{lab_with_vm, until_off};
use super::*;
use crate::vm_copies::{lab_for, linux};
use crate::vm_files::{idle_image, on_disk, path, vm};

#[tokio::test]
async fn a_stopped_vm_returns_while_an_unrelated_host_is_off() {
    // With fewer hosts, each is needed to vouch for the VM's stops.
    let Some(lab) = lab_for("a VM's return", |config| config.hosts = 5).await else { return };
    lab.create(linux(lab.define_vm("g", "").unwrap())).await;
    status_once(&lab, "g", |status| status.boots == 1).await;
    lab.cli("guest shutdown g").await.done();
    let _outage = lab.fault(FaultKind::PowerOff, C).await;
    lab.bounce(FaultKind::PowerOff, A).await;
    assert_eq!(until_off(&lab).await.host, A);
}

#[tokio::test]
async fn a_pinned_vm_that_is_stopped_returns_to_its_cordoned_host() {
    let Some(lab) = lab_with_vm("").await else { return };
    for line in ["guest set g --pinned", "guest shutdown g", &format!("host cordon {A}")] {
        lab.cli(line).await.done();
    }
    lab.bounce(FaultKind::PowerOff, A).await;
    assert_eq!(until_off(&lab).await.host, A);
}

#[tokio::test]
async fn a_vm_that_returns_stopped_is_no_loss_of_a_drain_but_one_that_ran_is() {
    let Some(lab) = lab_for("a VM's return", |_| {}).await else { return };
    lab.create(on_disk("g", &idle_image(&lab, "disk"), false, None)).await;
    lab.create(NewGuest { host: Some(B.into()), pinned: true, ..small("stays") }).await;
    for line in ["guest set g --pinned", "guest shutdown g --force --timeout 0s"] {
        lab.cli(line).await.done();
    }
    let order = NewDrain { hosts: vec![A.into(), B.into()], ..NewDrain::default() };
    let id = lab.api.start_drain(order).await.unwrap().id;
    lab.bounce(FaultKind::PowerOff, A).await;
    until_off(&lab).await;
    assert_eq!(lab.api.drain(&id).await.unwrap().lost, []);

    lab.cli("guest start g").await.done();
    lab.bounce(FaultKind::PowerOff, A).await;
    eventually("it is named", async || {
        anyhow::ensure!(lab.api.drain(&id).await?.lost.len() == 1);
        Ok(())
    })
    .await;
}

#[tokio::test]
async fn a_drain_waits_for_a_stopped_vm_that_has_no_place_to_return_to() {
    let Some(lab) = lab_for("a VM's return", |config| config.hosts = 2).await else { return };
    lab.create(on_disk("g", &idle_image(&lab, "disk"), false, None)).await;
    for line in ["guest shutdown g --force --timeout 0s", &format!("host cordon {B}")] {
        lab.cli(line).await.done();
    }
    let order = NewDrain { hosts: vec![A.into()], ..NewDrain::default() };
    let id = lab.api.start_drain(order).await.unwrap().id;
    lab.bounce(FaultKind::PowerOff, A).await;
    let until = async |what, test: fn(&Drain) -> bool| {
        eventually(what, async || {
            let drain = lab.api.drain(&id).await?;
            anyhow::ensure!(test(&drain), "{drain:?}");
            Ok(drain)
        })
        .await
    };
    until("its host has lost it", |it| it.hosts[0].guests_left == 0).await;
    sleep(std::time::Duration::from_secs(7)).await;
    assert_eq!(lab.api.drain(&id).await.unwrap().lost, []);
    lab.api.uncordon(B).await.unwrap();
    assert_eq!(until_off(&lab).await.host, B);
    assert_eq!(until("it is done", |it| it.state == DrainState::Done).await.lost, []);
}

#[tokio::test]
async fn a_stopped_vm_returns_under_the_ledgers_old_format() {
    let old =
        |config: &mut LabConfig| config.env.push(("STILLPOINT_UPGRADE_LEDGER", "never".into()));
    let Some(lab) = lab_for("a VM's return", old).await else { return };
    lab.create(on_disk("g", &idle_image(&lab, "disk"), false, None)).await;
    lab.cli("guest shutdown g --force --timeout 0s").await.done();
    lab.bounce(FaultKind::PowerOff, A).await;
    until_off(&lab).await;
}

async fn until_done(lab: &Lab, drain: &str) -> Drain {
    eventually("the drain is done", async || {
        let drain = lab.api.drain(drain).await?;
        anyhow::ensure!(drain.state == DrainState::Done, "{drain:?}");
        Ok(drain)
    })
    .await
}

#[tokio::test]
async fn a_stopped_vm_returns_to_no_host_that_its_drain_avoids() {
    let Some(lab) = lab_for("a VM's return", |_| {}).await else { return };
    let guest = on_disk("g", &idle_image(&lab, "disk"), false, None);
    lab.create(NewGuest { state: Some(GuestState::Stopped), ..guest }).await;
    lab.api.cordon(C).await.unwrap();
    let order = NewDrain { hosts: vec![A.into()], avoid: vec![B.into()], ..NewDrain::default() };
    let id = lab.api.start_drain(order).await.unwrap().id;
    lab.bounce(FaultKind::PowerOff, A).await;
    eventually("its host has lost it", async || {
        anyhow::ensure!(lab.api.drain(&id).await?.hosts[0].guests_left == 0);
        Ok(())
    })
    .await;
    sleep(std::time::Duration::from_secs(2)).await;
    lab.api.uncordon(C).await.unwrap();
    assert_eq!(until_off(&lab).await.host, C);
    assert_eq!(until_done(&lab, &id).await.lost, []);
}

/// A shared clone of a local base is on A, which reboots while a drain waits for room on B.
async fn reboot_under_a_clone(state: GuestState) -> Option<(Lab, String)> {
    let lab = lab_for("a VM's return", |config| config.hosts = 2).await?;
    for host in [A, B] {
        std::fs::write(lab.local_folder(host).join("base"), [1; 4096]).unwrap();
    }
    let disk = serde_json::json!({
        "path": path(&lab, "clone"), "format": "qcow2", "size": "1MiB", "backing": [{"path": "base"}],
    });
    let clone = vm("g", "16MiB", serde_json::json!({"disks": [disk]}));
    lab.create(NewGuest { state: Some(state), ..clone }).await;
    lab.api.cordon(B).await.unwrap();
    let order = NewDrain { hosts: vec![A.into()], ..NewDrain::default() };
    let id = lab.api.start_drain(order).await.unwrap().id;
    lab.bounce(FaultKind::PowerOff, A).await;
    Some((lab, id))
}

#[tokio::test]
async fn a_stopped_clone_returns_to_its_local_base_on_a_host_that_is_being_drained() {
    let Some((lab, id)) = reboot_under_a_clone(GuestState::Stopped).await else { return };
    assert_eq!(until_off(&lab).await.host, A);
    lab.api.uncordon(B).await.unwrap();
    assert_eq!(until_done(&lab, &id).await.lost, []);
}

#[tokio::test]
async fn a_clone_that_ran_can_be_booted_afresh_on_its_local_base_on_a_host_that_is_being_drained() {
    let Some((lab, _)) = reboot_under_a_clone(GuestState::Running).await else { return };
    lab.assert_lost("g").await;
    assert_eq!(boot_afresh(&lab, "g", Recover::default()).await.unwrap().host, A);
}
