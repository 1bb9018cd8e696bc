//! A VM's move over a link that breaks, or is long.

use stillpoint_lab::{Network, Process};

use crate::harness::*;
use crate::vm_copies::lab_for;
use crate::vm_files::{idle_image, on_disk, vm};
use crate::vms::status_once;

async fn lab_with_a_vm(network: Network, state: GuestState) -> Option<Lab> {
    let lab = lab_for("a VM's link", |config| config.network = Some(network)).await?;
    let mut guest = on_disk("g", &idle_image(&lab, "disk"), false, None);
    guest.vm.as_mut().unwrap().compare_memory = true;
    lab.create(NewGuest { state: Some(state), ..guest }).await;
    Some(lab)
}

#[tokio::test]
async fn a_vms_stream_goes_on_after_a_cut_at_any_stage() {
    let Some(lab) = lab_with_a_vm(Network::default(), GuestState::Running).await else { return };
    let mut ways = [[A, B], [B, A]].into_iter().cycle();
    for (bytes, [from, to]) in [100, 20_000, 60_000].into_iter().zip(&mut ways) {
        let mut cut = lab.cut_link_after(from, to, bytes).unwrap();
        lab.assert_commits(&lab.api.migrate(unhurried("g", to)).await.unwrap().id).await;
        assert!(cut.has_fired(), "no cut after {bytes} bytes");
    }
    let steps = [Step::FinalPause, Step::Sealed, Step::Verified, Step::Given, Step::Committed];
    for (step, [from, to]) in steps.into_iter().zip(ways) {
        let (id, reached) = lab.hold_at(step, unhurried("g", to)).await;
        let is_destinations = matches!(step, Step::Verified | Step::Committed);
        let [speaker, hearer] = if is_destinations { [to, from] } else { [from, to] };
        let _cut = lab.cut_link_after(speaker, hearer, 10).unwrap();
        drop(reached);
        lab.assert_commits(&id).await;
        lab.assert_at("g", to, GuestState::Running).await;
    }
    lab.assert_tidy().await;
}

/// Its stream is long, and begins with its kernel. Memory is not compared, as by default.
#[tokio::test]
async fn a_linux_vms_stream_goes_on_after_a_cut_in_its_files_or_a_reset_at_any_step() {
    let networked = |config: &mut LabConfig| config.network = Some(Network::default());
    let Some(lab) = lab_for("a VM's link", networked).await else { return };
    let linux = Vm { compare_memory: false, ..lab.define_vm("g", "").unwrap() };
    lab.create(vm("g", "128MiB", serde_json::json!(linux))).await;
    status_once(&lab, "g", |_| true).await;
    let mut ways = [[A, B], [B, A]].into_iter().cycle();
    for (bytes, [from, to]) in [2 << 20, 30 << 20].into_iter().zip(&mut ways) {
        let mut cut = lab.cut_link_after(from, to, bytes).unwrap();
        lab.assert_commits(&lab.api.migrate(unhurried("g", to)).await.unwrap().id).await;
        assert!(cut.has_fired(), "no cut after {bytes} bytes");
    }
    let steps = [Step::FinalPause, Step::Sealed, Step::Verified, Step::Given, Step::Committed];
    for (step, [from, to]) in steps.into_iter().zip(&mut ways) {
        let (id, reached) = lab.hold_at(step, unhurried("g", to)).await;
        lab.bounce(FaultKind::LinkReset, from).await;
        drop(reached);
        lab.assert_commits(&id).await;
    }
    // Within the devices' state, which only the final pause sends.
    let [from, to] = ways.next().unwrap();
    let (id, reached) = lab.hold_at(Step::FinalPause, unhurried("g", to)).await;
    let mut cut = lab.cut_link_after(from, to, 1000).unwrap();
    drop(reached);
    lab.assert_commits(&id).await;
    assert!(cut.has_fired(), "no cut in the final pause");
    let before = status_once(&lab, "g", |_| true).await;
    let after = status_once(&lab, "g", |now| now.writes > before.writes + 256).await;
    assert_eq!((after.boots, after.errors), (1, 0));
}

#[tokio::test]
async fn a_vms_stream_goes_on_after_a_reset_while_its_destination_opens_the_inlet() {
    let Some(lab) = lab_with_a_vm(Network::default(), GuestState::Running).await else { return };
    let (id, reached) = lab.hold_at(Step::Copying, unhurried("g", B)).await;
    let supervisor = lab.guest_processes(Some(B))[0];
    Process::freeze_all(&[supervisor]).unwrap();
    drop(reached);
    // The first piece has left, and cannot land until the supervisor answers.
    lab.wait_for_progress(&id, |progress| progress.sent_bytes > 0).await;
    lab.bounce(FaultKind::LinkReset, A).await;
    supervisor.thaw();
    lab.assert_commits(&id).await;
}

#[tokio::test]
async fn a_paused_vm_moves_at_a_distance_that_rules_out_a_running_one() {
    let far = Network { rtt: unit("200ms"), ..Network::default() };
    let Some(lab) = lab_with_a_vm(far, GuestState::Paused).await else { return };
    let brief = |guest| NewMigration { max_blackout: Some(unit("300ms")), ..moving(guest, B) };
    lab.assert_commits(&lab.api.migrate(brief("g")).await.unwrap().id).await;
    lab.create(on_disk("running", &idle_image(&lab, "other"), false, None)).await;
    let ended = lab.assert_aborts(&lab.api.migrate(brief("running")).await.unwrap().id).await;
    assert_eq!(ended.progress.blackout_ms, None, "it was stopped in vain: {ended:?}");
}
