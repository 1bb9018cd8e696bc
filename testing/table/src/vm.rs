//! A real VM as the guest that moves. It checks its own memory and disk.

use anyhow::{Context, Result, ensure};
use stillpoint_api::{Guest, MachineKind, NewGuest, Size};
use stillpoint_http::{Resume, new_request_id};
use stillpoint_lab::Cluster;
use stillpoint_runstate::HoldKind;
use stillpoint_scenario::{Recorder, persist_for};

use crate::case::{Case, MOVER, RunState, SOURCE};
use crate::disks;
use crate::expectation::Cost;
use crate::trial::{PATIENCE, eventually};

pub const MEMORY: Size = Size(128 << 20);

/// Returns once it has booted, and been brought to the case's state.
pub async fn boot(cluster: &Cluster, recorder: &Recorder, case: Case) -> Result<Guest> {
    let state = case.state;
    let settings = if state == RunState::Stormed { "reboot_after_ms=100" } else { "" };
    let mut vm = cluster.define_vm(MOVER, settings)?;
    case.disk.map_or(Ok(()), |kind| disks::add(cluster, &mut vm, kind))?;
    let guest = NewGuest {
        machine: MachineKind::Qemu,
        vm: Some(vm),
        host: Some(SOURCE.into()),
        ..NewGuest::new(MOVER, 1, MEMORY)
    };
    let guest = recorder.create(guest).await?;
    let has_booted = async || {
        let has_written = cluster.vm_status(MOVER)?.flushed > 0;
        ensure!(has_written || case.disk.is_none(), "it writes nothing to its disk");
        Ok(())
    };
    eventually(has_booted).await?;
    match state {
        RunState::Paused => drop(recorder.pause(MOVER, &new_request_id(), None).await?),
        RunState::Suspended => drop(recorder.suspend(MOVER, &new_request_id()).await?),
        RunState::Running | RunState::Stormed => {}
    }
    recorder.sum(MOVER).await?;
    Ok(guest)
}

/// Lets it run, whatever its state, and asks Linux whether all is well.
pub async fn examine(cluster: &Cluster, state: RunState, cost: Cost) -> Result<()> {
    let (client, before) = (cluster.client(), cluster.vm_status(MOVER)?);
    let guest = persist_for(PATIENCE, || client.guest(MOVER)).await?;
    for hold in guest.holds.iter().filter(|hold| hold.kind == HoldKind::Pause) {
        client.resume(MOVER, Resume::at(hold.epoch)).await?;
    }
    if let Some(epoch) = guest.suspended_at {
        Recorder::new(client.clone()).wake(MOVER, &new_request_id(), epoch).await?;
    }
    // Only a running one is spared the callers' reboots.
    let boots_again = state != RunState::Running || cost > Cost::Kept;
    let goes_on = async || {
        let now = cluster.vm_status(MOVER)?;
        ensure!(now != before && (now.boots > 1) == boots_again, "it says {now:?}");
        Ok(now)
    };
    let now = eventually(goes_on).await.context("the VM does not go on")?;
    ensure!(now.errors == 0, "the VM has found {} wrong pages or blocks", now.errors);
    Ok(())
}
