//! Known issues of an import that something interrupts. Each test is expected to fail.

use super::*;
use crate::open_bugs::soon;

#[tokio::test]
#[should_panic(expected = "the suspension is undone")]
async fn a_suspend_at_the_end_of_an_import_holds() {
    let Some(mut trial) = Trial::start().await else { return };
    trial.prepare(true).await;
    let is_paused = match trial.import_with("Freeze", Virsh("suspend g")).await.code {
        0 => trial.rig.lab.show("g").await.state == GuestState::Paused,
        _ => state_of_domain() == "paused",
    };
    assert!(is_paused, "the suspension is undone");
}

#[tokio::test]
#[should_panic(expected = "the guest stays stopped")]
async fn a_guest_runs_on_if_the_daemon_dies_while_it_is_stopped_for_an_import() {
    let Some(mut trial) = Trial::start().await else { return };
    trial.prepare(true).await;
    let (_command, _held) = trial.import_until("Confirm").await;
    let _down = trial.rig.lab.fault(FaultKind::Kill, A).await;
    let writes = || trial.rig.lab.vm_status("g").unwrap().writes;
    let before = writes();
    assert!(soon(async || writes() > before).await, "the guest stays stopped");
}

#[tokio::test]
#[should_panic(expected = "the import cannot be repeated")]
async fn a_failed_import_of_a_paused_domain_can_be_repeated() {
    let Some(trial) = Trial::start().await else { return };
    trial.rig.run_domain(&idle_domain(""));
    sh("virsh suspend g");
    trial.import_with("Freeze", Daemon).await;
    trial.await_the_end().await;
    assert_eq!(state_of_domain(), "paused");
    let again = trial.unhindered(trial.rig.lab.cli(&Trial::command(true))).await;
    assert!(again.code == 0, "the import cannot be repeated: {again:?}");
}

#[tokio::test]
#[should_panic(expected = "the domain stays shut off")]
async fn a_domain_with_autostart_boots_after_a_power_cut_in_its_import() {
    let Some(mut trial) = Trial::start().await else { return };
    trial.prepare(true).await;
    let (_command, held) = trial.import_until("StartStream").await;
    let cut = trial.rig.lab.fault(FaultKind::PowerOff, A).await;
    trial.strike(TheirQemu).await;
    drop(held);
    restart_libvirtd().await;
    assert_eq!(state_of_domain(), "shut off");
    trial.unhindered(trial.rig.lab.recover(cut)).await;
    trial.await_the_end().await;
    let runs = trial.unhindered(soon(async || state_of_domain() == "running")).await;
    assert!(runs, "the domain stays shut off");
}
