//! A VM is shut down, stays off, and is started.

use anyhow::{Context, ensure};
use stillpoint_api::{IfStuck, LastResort};
use stillpoint_http::{Shutdown, Start};

use super::*;
use crate::vm_copies::{lab_for, linux};

pub async fn lab_with_vm(settings: &str) -> Option<Lab> {
    let lab = lab_for("a VM's power", |_| {}).await?;
    lab.create(linux(lab.define_vm("g", settings).unwrap())).await;
    status_once(&lab, "g", |status| status.boots == 1).await;
    Some(lab)
}

pub async fn qemus_of(lab: &Lab) -> Vec<u32> {
    let threads = std::fs::read_dir(format!("/proc/{}/task", lab.show("g").await.pid.unwrap()));
    let children = |it: std::fs::DirEntry| std::fs::read_to_string(it.path().join("children"));
    let all: String = threads.unwrap().flatten().flat_map(children).collect();
    all.split_whitespace().map(|pid| pid.parse().unwrap()).collect()
}

pub async fn until_off(lab: &Lab) -> Guest {
    eventually("it is off, and has no QEMU", async || {
        let guest = lab.api.guest("g").await?;
        ensure!(guest.state == GuestState::Stopped && qemus_of(lab).await.is_empty(), "{guest:?}");
        Ok(guest)
    })
    .await
}

#[tokio::test]
async fn a_vm_that_is_shut_down_has_no_qemu_keeps_its_files_and_holds_and_moves_without_memory() {
    let Some(lab) = lab_with_vm("").await else { return };
    let first = lab.cli("guest shutdown g --request-id once --json").await.json();
    assert_eq!(first["durable"], true);
    let off = until_off(&lab).await;
    let twin = NewGuest { name: "twin".into(), ..linux(off.vm.clone().unwrap()) };
    assert!(lab.api.create_guest(twin).await.unwrap_err().detail.contains("another VM"));

    let hold = lab.pause("g").await;
    let moved = lab.assert_commits(&lab.api.migrate(unhurried("g", B)).await.unwrap().id).await;
    assert_eq!(until_off(&lab).await.host, B);
    // Its kernel and initrd have 18 MB.
    assert!(moved.progress.sent_bytes < 22 << 20, "{moved:?}");
    assert!(lab.cli("guest start g").await.done().contains("once nothing else stops it"));
    assert_eq!(lab.assert_still("g").await.steps, off.steps);
    lab.resume("g", hold.epoch).await;
    assert_eq!(status_once(&lab, "g", |status| status.boots == 2).await.errors, 0);

    // Neither a repeat nor a second start touches it.
    assert_eq!(lab.cli("guest shutdown g --request-id once --no-wait --json").await.json(), first);
    lab.cli("guest shutdown g --request-id once").await.assert_fails(1, "has been started since");
    lab.cli("guest start g").await.done();
    let before = status_once(&lab, "g", |_| true).await;
    let after = status_once(&lab, "g", |now| now.writes > before.writes + 512).await;
    assert_eq!((after.boots, lab.show("g").await.id), (2, off.id));
}

#[tokio::test]
async fn power_is_cut_only_by_force_and_then_even_from_a_qemu_that_hangs() {
    let Some(lab) = lab_with_vm("button=ignored").await else { return };
    lab.cli("guest shutdown g --timeout 1s").await.assert_fails(1, "--force");
    lab.assert_runs("g").await;

    // The timer is the guest's own, and goes with it.
    let forced = Shutdown { force: true, timeout: Some(unit("6s")), ..Shutdown::default() };
    lab.api.shut_down("g", forced).await.unwrap();
    lab.outcome_of(&lab.api.migrate(unhurried("g", B)).await.unwrap().id).await;
    until_off(&lab).await;
    lab.cli("guest reboot g").await.done();
    status_once(&lab, "g", |status| status.boots == 2).await;

    let qemu = rustix::process::Pid::from_raw(qemus_of(&lab).await[0] as i32).unwrap();
    rustix::process::kill_process(qemu, rustix::process::Signal::STOP).unwrap();
    lab.cli("guest shutdown g --force --timeout 0s").await.done();
    until_off(&lab).await;
    lab.cli("guest start g").await.done();
    assert_eq!(status_once(&lab, "g", |status| status.boots == 3).await.errors, 0);

    let crash = async {
        eventually("the shutdown is under way", async || {
            lab.api.guest("g").await?.shutdown.filter(|it| !it.starts_again).context("it is not")
        })
        .await;
        lab.order_vm("g", "panic").unwrap();
    };
    tokio::join!(lab.cli("guest shutdown g"), crash).0.assert_fails(1, "has panicked");
}

#[tokio::test]
async fn a_start_uses_the_file_that_now_has_the_name_or_says_why_it_cannot() {
    let Some(lab) = lab_with_vm("").await else { return };
    let epoch = lab.api.shut_down("g", Shutdown::default()).await.unwrap().epoch;
    let disk = until_off(&lab).await.vm.unwrap().disks.remove(0).path;
    let aside = format!("{disk}.aside");
    std::fs::rename(&disk, &aside).unwrap();
    lab.cli("guest start g").await.assert_fails(1, "No such file");
    let aborted = lab.cli("migrate g").await;
    assert!(aborted.stderr.contains("No such file"), "{aborted:?}");
    until_off(&lab).await;

    std::fs::copy(&aside, &disk).unwrap();
    let overtaken = Start { epoch: Some(epoch), ..Start::default() };
    refused(lab.api.start("g", overtaken).await, Code::StaleEpoch);
    lab.cli("guest start g").await.done();
    status_once(&lab, "g", |status| status.boots == 2).await;
}

#[tokio::test]
async fn a_stopped_vm_comes_back_stopped_after_its_host_has_lost_power_and_the_ledger_its_disk() {
    let Some(lab) = lab_with_vm("").await else { return };
    lab.cli("guest shutdown g").await.done();
    let off = until_off(&lab).await;
    lab.bounce(FaultKind::PowerOff, A).await;
    assert_eq!(until_off(&lab).await.id, off.id);

    let outage = lab.fault(FaultKind::PowerOff, A).await;
    let wiped = lab.fault(FaultKind::Wipe, CONTROLLER).await;
    lab.undo(outage).await.unwrap();
    lab.recover(wiped).await;
    let back = until_off(&lab).await;
    assert_eq!((back.id, back.holds.len(), back.steps), (off.id, 1, vec![2 * 10u64.pow(12)]));
    lab.cli("guest start g").await.done();
    status_once(&lab, "g", |status| status.boots == 2).await;

    // One that was running is left to its owner.
    lab.bounce(FaultKind::PowerOff, &back.host).await;
    lab.assert_lost("g").await;
    sleep(Duration::from_secs(2)).await;
    lab.assert_lost("g").await;
}

/// The VM writes faster than the link, and may not be slowed.
async fn lab_with_stuck_vm() -> Option<(Lab, NewDrain)> {
    let lab = lab_for("a stuck VM", |config| config.link = unit("10MB/s")).await?;
    let vm = lab.define_vm("g", "check_mib=16 write_mib_s=-1").unwrap();
    lab.create(NewGuest { min_progress: Some(1.0), ..linux(vm) }).await;
    status_once(&lab, "g", |status| status.boots == 1).await;
    let (max_blackout, deadline) = (Some(unit("1ms")), Some(unit("25s")));
    let (hosts, if_stuck) = (vec![A.into()], IfStuck::Restart);
    Some((lab, NewDrain { hosts, max_blackout, deadline, if_stuck, ..NewDrain::default() }))
}

#[tokio::test]
async fn a_drain_restarts_a_stuck_vm_only_if_its_owner_has_allowed_that() {
    let Some((lab, order)) = lab_with_stuck_vm().await else { return };
    lab.cli("guest set g --if-stuck wait").await.done();
    let drain = lab.api.start_drain(order).await.unwrap().id;
    let moves = async || lab.api.migrations(Default::default()).await.unwrap().items;
    let thrice = async {
        while moves().await.len() < 3 {
            sleep(A_WHILE).await;
        }
    };
    tokio::time::timeout(5 * PATIENCE, thrice).await.unwrap();
    assert!(moves().await.iter().all(|it| it.last_resort.is_none()));

    lab.cli("guest set g --if-stuck restart").await.done();
    assert_eq!(status_once(&lab, "g", |status| status.boots == 2).await.errors, 0);
    lab.wait_for_drain(&drain, DrainState::Done).await;
    let last = moves().await.remove(0);
    assert_eq!(last.last_resort, Some(LastResort::Restart));
    assert!(last.progress.sent_bytes < 22 << 20, "{last:?}");
    assert_eq!(lab.assert_runs("g").await.reboots, 1);
}

#[tokio::test]
async fn a_drain_restarts_a_vm_once_although_that_move_fails() {
    let Some((lab, order)) = lab_with_stuck_vm().await else { return };
    // No live move gets so far.
    let trap = lab.trap(Step::Verified, |_| true).unwrap().sprung();
    lab.api.start_drain(order).await.unwrap();
    let reached = tokio::time::timeout(5 * PATIENCE, trap).await.unwrap();
    let moves = async || lab.api.migrations(Default::default()).await.unwrap().items;
    let before = moves().await;
    assert_eq!(before[0].last_resort, Some(LastResort::Restart));
    _ = lab.api.cancel_migration(&before[0].id).await;
    lab.assert_aborts(&before[0].id).await;
    drop(reached);
    let tries = eventually("it is tried again", async || {
        Some(moves().await).filter(|all| all.len() > before.len()).context("not yet")
    })
    .await;
    assert_eq!(tries.iter().filter(|it| it.last_resort.is_some()).count(), 1, "{tries:?}");
}

#[tokio::test]
async fn a_stand_in_obeys_its_button_at_once() {
    let lab = Lab::start().await;
    lab.create(small("g")).await;
    lab.cli("guest shutdown g").await.done();
    lab.move_to("g", B).await;
    assert_eq!(lab.assert_still("g").await.state, GuestState::Stopped);
    lab.cli("guest start g").await.done();
    lab.assert_runs("g").await;
}

#[tokio::test]
async fn a_stopped_vm_comes_back_stopped_though_its_hosts_own_copy_of_its_stops_lags() {
    let Some(lab) = lab_with_vm("").await else { return };
    // After stops in quick succession, a host leaves the later ones to the keepers.
    for _ in 0..10 {
        lab.resume("g", lab.api.pause("g", forever()).await.unwrap().epoch).await;
    }
    lab.cli("guest shutdown g --force --timeout 0s").await.done();
    let off = until_off(&lab).await;
    lab.bounce(FaultKind::PowerOff, A).await;
    assert_eq!(until_off(&lab).await.id, off.id);
}

#[tokio::test]
async fn a_vm_shows_that_it_would_boot_again_until_its_owner_shuts_it_down() {
    let Some(lab) = lab_with_vm("button=ignored").await else { return };
    let starts_again =
        async || lab.cli("guest show g --json").await.json()["shutdown"]["starts_again"].clone();
    lab.cli("guest shutdown g --timeout 1s").await.assert_fails(1, "--force");
    lab.cli("guest start g").await.done();
    assert_eq!(starts_again().await, true);
    lab.cli("guest shutdown g --no-wait").await.done();
    assert_eq!(starts_again().await, false);
}
