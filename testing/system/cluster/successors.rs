//! Calls and tokens reach the guest that they are meant for, and not its old copy or its namesake.

use std::process::Stdio;

use anyhow::ensure;
use stillpoint_api::{ConsoleCall, Labels, Restart};
use stillpoint_http::access::Scope;
use stillpoint_http::{IssuedToken, NewToken};
use tokio::io::AsyncReadExt;

use crate::harness::*;
use crate::vm_copies::lab_for;
use crate::vm_files::{idle_image, on_disk, path, publish};

/// Prints `P` on the serial port.
const PRINT: &[u8] = b"\xb0P\xba\xf8\x03\xee";
const POWER_OFF: &[u8] = b"\xba\x04\x06\xb8\x01\x20\xef";
const HALT: &[u8] = b"\xf4\xeb\xfd";

fn tenant(name: &str) -> Labels {
    Labels::from([("tenant".into(), name.into())])
}

async fn token_for(lab: &Lab, name: &str) -> IssuedToken {
    let new = NewToken { labels: tenant(name), ..NewToken::new("job", Scope::Holds) };
    lab.api.create_token(new).await.unwrap()
}

async fn until_restarted(lab: &Lab, old: &Guest) -> Guest {
    eventually("it is back", async || {
        let guest = lab.api.guest(&old.id).await?;
        ensure!(guest.pid.is_some() && guest.pid != old.pid, "{guest:?}");
        Ok(guest)
    })
    .await
}

#[tokio::test]
async fn an_old_copy_on_a_retired_host_takes_no_callers_pause() {
    let lab = Lab::start().await;
    let old = lab.create(small("g")).await;
    let outage = lab.fault(FaultKind::Kill, A).await;
    lab.retire_alive(A).await;
    lab.assert_lost("g").await;
    lab.api.delete_guest("g").await.unwrap();
    let token = lab.api.create_token(NewToken::new("job", Scope::Holds)).await.unwrap();
    lab.undo(outage).await.unwrap();
    let job = lab.bearing(&token, A);
    eventually("the old copy is paused", async || {
        ensure!(job.guest(&old.id).await?.state == GuestState::Paused);
        Ok(())
    })
    .await;
    refused(job.pause("g", forever()).await, Code::NotHere);
}

#[tokio::test]
async fn a_vm_that_powers_off_while_its_daemon_is_down_stays_off_after_a_power_cut() {
    let Some(lab) = lab_for("a VM's own power-off", |_| {}).await else { return };
    let back = restart_after_an_unseen_power_off(lab, FaultKind::PowerOff, false).await;
    assert!(back.holds.iter().any(is_the_old_halt), "it has booted again, or will: {back:?}");
}

#[tokio::test]
async fn such_a_vm_is_held_if_the_note_of_its_power_off_is_damaged() {
    let Some(lab) = lab_for("a VM's own power-off", |_| {}).await else { return };
    let back = restart_after_an_unseen_power_off(lab, FaultKind::PowerOff, true).await;
    assert!(back.holds.iter().any(|it| it.holder.starts_with("a recovery")), "{back:?}");
}

#[tokio::test]
#[should_panic(expected = "it has booted again")]
async fn a_vm_that_powers_off_while_its_daemon_is_down_does_not_boot_after_its_hosts_disk_is_lost()
{
    let lab = lab_for("a VM's own power-off", |_| {}).await.expect("this test needs QEMU");
    let back = restart_after_an_unseen_power_off(lab, FaultKind::Reimage, false).await;
    // It may power off again, but only after it has run.
    let is_held =
        |it: &stillpoint_api::Hold| is_the_old_halt(it) || it.holder.starts_with("a recovery");
    assert!(back.holds.iter().any(is_held), "it has booted again: {back:?}");
}

fn is_the_old_halt(hold: &stillpoint_api::Hold) -> bool {
    hold.kind.is_halt() && hold.epoch < 1 << 32
}

async fn restart_after_an_unseen_power_off(lab: Lab, fault: FaultKind, damages: bool) -> Guest {
    let (disk, log) =
        (publish(&lab, "disk", &[PRINT, POWER_OFF, HALT].concat()), path(&lab, "log"));
    let (restart, state) = (Restart::OnFailure, Some(GuestState::Paused));
    let vm = lab.create(NewGuest { restart, state, ..on_disk("g", &disk, true, Some(&log)) }).await;
    lab.api.renew("g", stillpoint_http::Renew::new(vm.holds[0].epoch, unit("2s"))).await.unwrap();
    let outage = lab.fault(FaultKind::Kill, A).await;
    let folder = lab.node(A).unwrap().data_dir.clone();
    let supervisor = format!("/proc/{}/task", vm.pid.unwrap());
    let is_syncing = |thread: std::fs::DirEntry| {
        std::fs::read_to_string(thread.path().join("comm")).is_ok_and(|it| it == "halt\n")
    };
    eventually("the host's disk has the power-off", async || {
        let mut files =
            std::fs::read_dir(&folder)?.flatten().flat_map(|it| std::fs::read_to_string(it.path()));
        ensure!(files.any(|it| it.contains("power_off")), "{:?}", std::fs::read_to_string(&log));
        ensure!(!std::fs::read_dir(&supervisor)?.flatten().any(is_syncing));
        Ok(())
    })
    .await;
    if damages {
        let note = folder.join(format!("{}.halt", vm.id));
        let text = std::fs::read_to_string(&note).unwrap();
        std::fs::write(note, text.replace("\"holds\"", "\"hnlds\"")).unwrap();
    }
    let cut = lab.fault(fault, A).await;
    lab.undo(outage).await.unwrap();
    lab.recover(cut).await;
    until_restarted(&lab, &vm).await
}

#[tokio::test]
async fn the_repeat_of_a_change_by_name_leaves_a_later_guest_alone() {
    let lab = Lab::start().await;
    let change = |id: &str| GuestChange {
        pinned: Some(Some(true)),
        request_id: Some(id.into()),
        ..GuestChange::default()
    };
    lab.create(small("g")).await;
    lab.api.change_guest("g", change("once")).await.unwrap();
    lab.api.delete_guest("g").await.unwrap();
    lab.create(small("g")).await;
    refused(lab.api.change_guest("g", change("once")).await, Code::TooOld);
    lab.api.change_guest("g", change("another")).await.unwrap();
}

#[tokio::test]
async fn a_console_token_does_not_open_a_later_vm_of_the_same_name() {
    let Some(lab) = lab_for("a console's token", |_| {}).await else { return };
    let vm = on_disk("g", &idle_image(&lab, "disk"), true, None);
    lab.create(vm.clone()).await;
    let new = NewToken { guest: Some("g".into()), ..NewToken::new("tenant", Scope::Console) };
    let token = lab.api.create_token(new).await.unwrap();
    lab.bearing(&token, CONTROLLER).console("g", ConsoleCall::default()).await.unwrap();
    lab.api.delete_guest("g").await.unwrap();
    lab.create(vm).await;
    for (node, code) in [(CONTROLLER, Code::NotFound), (A, Code::NotHere)] {
        refused(lab.bearing(&token, node).console("g", ConsoleCall::default()).await, code);
    }
}

#[tokio::test]
async fn a_console_that_sleeps_through_a_deletion_does_not_pass_to_a_namesake() {
    use rustix::process::{Pid, Signal, kill_process};
    let Some(lab) = lab_for("a console", |_| {}).await else { return };
    let vm = on_disk("g", &publish(&lab, "disk", &[PRINT, HALT].concat()), true, None);
    lab.create(vm.clone()).await;
    let mut console = lab.command("guest console g");
    let mut console = console.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn().unwrap();
    let (_keys, pid) = (console.stdin.take(), Pid::from_raw(console.id().unwrap() as i32).unwrap());
    patiently("its output", console.stdout.as_mut().unwrap().read_u8()).await.unwrap();
    kill_process(pid, Signal::STOP).unwrap();
    lab.api.delete_guest("g").await.unwrap();
    lab.create(vm).await;
    kill_process(pid, Signal::CONT).unwrap();
    assert!(!patiently("its end", console.wait()).await.unwrap().success());
}

#[tokio::test]
async fn a_labelled_job_ends_its_hold_on_the_guest_that_was_booted_in_its_guests_place() {
    let lab = Lab::start().await;
    lab.create(NewGuest { labels: tenant("a"), ..small("g") }).await;
    let job = lab.bearing(&token_for(&lab, "a").await, CONTROLLER);
    let paused = job.pause("g", forever()).await.unwrap();
    lab.bounce(FaultKind::PowerOff, A).await;
    lab.assert_lost("g").await;
    lab.cli("guest recover g --afresh").await.done();
    let stranger = lab.bearing(&token_for(&lab, "b").await, CONTROLLER);
    refused(stranger.resume("g", Resume::of(&paused)).await, Code::Forbidden);
    refused(job.resume("g", Resume::of(&paused)).await, Code::HoldLapsed);
    assert!(lab.show("g").await.holds.iter().all(|it| it.epoch != paused.epoch));
}

#[tokio::test]
async fn a_withdrawal_outside_a_tokens_labels_ends_no_hold() {
    let lab = Lab::start().await;
    lab.create(NewGuest { labels: tenant("a"), ..small("g") }).await;
    let job = lab.bearing(&token_for(&lab, "a").await, CONTROLLER);
    let paused = job.pause("g", forever()).await.unwrap();
    let stranger = token_for(&lab, "b").await;
    for node in [CONTROLLER, A, B] {
        let client = lab.bearing(&stranger, node);
        client.withdraw(&paused);
        client.withdrawn_within(std::time::Duration::from_secs(1)).await;
        assert_eq!(lab.show("g").await.state, GuestState::Paused, "{node}");
    }
}

#[tokio::test]
async fn a_labelled_job_fetches_its_snapshot_from_a_host_that_the_guest_has_left() {
    let lab = Lab::start().await;
    lab.create(NewGuest { labels: tenant("a"), ..small("g") }).await;
    let id = lab.api.take_snapshot("g", Once::default()).await.unwrap().id;
    lab.move_to("g", B).await;
    drop(lab.bearing(&token_for(&lab, "a").await, A).snapshot_file(&id).await.unwrap());
    let refusal = lab.bearing(&token_for(&lab, "b").await, A).snapshot_file(&id).await.err();
    assert_eq!(refusal.map(|it| it.code), Some(Code::Forbidden));
}

#[tokio::test]
async fn a_stopped_vm_returns_although_its_host_is_back_before_the_keepers_of_its_stops() {
    return_before_the_keepers(false).await;
}

#[tokio::test]
async fn a_stopped_vm_returns_although_the_hosts_with_its_stops_have_been_called_silent() {
    return_before_the_keepers(true).await;
}

async fn return_before_the_keepers(are_called_silent: bool) {
    let Some(lab) = lab_for("a stopped VM's return", |_| {}).await else { return };
    let state = Some(GuestState::Stopped);
    let vm =
        lab.create(NewGuest { state, ..on_disk("g", &idle_image(&lab, "disk"), true, None) }).await;
    eventually("its stops are copied", async || {
        ensure!(lab.pause("g").await.durable == Some(true));
        Ok(())
    })
    .await;
    let away = [lab.fault(FaultKind::Kill, B).await, lab.fault(FaultKind::Kill, C).await];
    if are_called_silent {
        eventually("both are silent", async || {
            for host in [B, C] {
                ensure!(lab.host(host).await.state == stillpoint_api::HostState::Silent);
            }
            Ok(())
        })
        .await;
    }
    lab.undo(lab.fault(FaultKind::Reimage, A).await).await.unwrap();
    lab.assert_lost("g").await;
    sleep(A_WHILE).await;
    for fault in away {
        lab.undo(fault).await.unwrap();
    }
    assert_eq!(until_restarted(&lab, &vm).await.state, GuestState::Stopped);
}

#[tokio::test]
async fn a_job_that_knows_only_one_host_follows_its_hold_through_a_move() {
    let lab = Lab::start().await;
    lab.create(small("g")).await;
    let token = lab.api.create_token(NewToken::new("job", Scope::Holds)).await.unwrap();
    let job = lab.bearing(&token, A);
    let paused = job.pause("g", forever()).await.unwrap();
    lab.move_to("g", B).await;
    let renew = stillpoint_http::Renew::new(paused.epoch, unit("1h"));
    eventually("it is renewed", async || Ok(job.renew(&paused.guest_id, renew.clone()).await?))
        .await;
    eventually("it ends", async || Ok(job.resume(&paused.guest_id, Resume::of(&paused)).await?))
        .await;
}

#[tokio::test]
async fn a_tenant_of_any_scope_cannot_end_an_operators_hold() {
    let lab = Lab::start().await;
    lab.create(NewGuest { labels: tenant("a"), ..small("g") }).await;
    let new = NewToken { labels: tenant("a"), ..NewToken::new("tenant", Scope::Admin) };
    let tenant = lab.bearing(&lab.api.create_token(new).await.unwrap(), CONTROLLER);
    refused(tenant.resume("g", Resume::at(lab.pause("g").await.epoch)).await, Code::Forbidden);
}

#[tokio::test]
async fn a_refusal_does_not_lead_a_tenant_to_the_host_of_anothers_guest() {
    let lab = Lab::start().await;
    lab.create(small("g")).await;
    let stranger = lab.bearing(&token_for(&lab, "b").await, CONTROLLER);
    refused(stranger.guest("g").await, Code::Forbidden);
    // A client that had learnt of the host would now ask that.
    let _outage = lab.fault(FaultKind::Kill, CONTROLLER).await;
    refused(stranger.resume("g", Resume::at(1)).await, Code::Unreachable);
}
