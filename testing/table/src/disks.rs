//! P3 for a VM's local disk: no flushed write is lost, no stale copy boots, and no file is left.

use anyhow::{Context, Result, ensure};
use stillpoint_api::{Code, Recover, Vm};
use stillpoint_lab::{Cluster, DataDisk, DiskKind, Step};
use stillpoint_scenario::persist_for;

use crate::case::{Case, DESTINATION, Kind, MOVER, RunState, SOURCE, Target};
use crate::trial::{PATIENCE, eventually};

pub fn add(cluster: &Cluster, vm: &mut Vm, kind: DiskKind) -> Result<()> {
    let write_bytes_s = Some(1 << 20);
    let least = DataDisk { kind, bytes: 0, fill: 1.0, write_bytes_s, random_percent: 100 };
    cluster.add_data_disk(
        vm,
        MOVER,
        SOURCE,
        &DataDisk { bytes: least.least_bytes() + (3 << 20), ..least },
    )
}

/// Whether the guest may have written last on a host that is gone for good.
fn has_lost_the_latest(case: Case) -> bool {
    let is_retired = |host| case.row.kinds_on(host).any(|kind| kind == Kind::Retire);
    case.disk.is_some_and(|kind| kind != DiskKind::Shared)
        && (is_retired(Target::Source)
            || is_retired(Target::Destination) && case.step >= Step::Given)
}

/// Whether the guest must stay down, which this then checks. Only an operator may accept an older disk.
pub async fn waits_for_a_dead_host(cluster: &Cluster, case: Case) -> Result<bool> {
    if !has_lost_the_latest(case) {
        return Ok(false);
    }
    for afresh in [false, true] {
        let order = Recover { afresh, ..Recover::default() };
        let answer = persist_for(PATIENCE, || crate::recovery::recover(cluster, &order)).await;
        let refusal = answer.err().context("it was started from a disk that may be stale")?;
        let is_final = matches!(refusal.code, Code::Lost | Code::TooLate);
        ensure!(is_final, "its recovery is refused for another cause: {refusal}");
    }
    Ok(true)
}

/// Its memory is lost, and its disk must not be.
pub async fn boot_afresh(cluster: &Cluster) -> Result<()> {
    let order = Recover { afresh: true, ..Recover::default() };
    let boot = async || Ok(crate::recovery::recover(cluster, &order).await?);
    eventually(boot).await.map(drop).context("it cannot boot from its disk")
}

/// Has the running guest read all of its data. No other host may have a file of it.
pub async fn examine(cluster: &Cluster, case: Case) -> Result<()> {
    // One that reboots all the time checks its latest writes at each boot.
    if case.state != RunState::Stormed {
        let before = cluster.vm_status(MOVER)?.verified;
        cluster.order_vm(MOVER, "verify")?;
        let verified = async || {
            let now = cluster.vm_status(MOVER)?;
            ensure!(now.verified > before, "it does not read its disk: {now:?}");
            Ok(now.errors)
        };
        let errors = eventually(verified).await?;
        ensure!(errors == 0, "the VM has found {errors} wrong blocks");
    }
    let home = cluster.client().guest(MOVER).await?.host;
    let is_retired = |host| case.row.kinds_on(host).any(|kind| kind == Kind::Retire);
    let hosts = [(SOURCE, Target::Source), (DESTINATION, Target::Destination)];
    for (host, _) in hosts.into_iter().filter(|(_, target)| !is_retired(*target)) {
        let has_it = host == home && case.disk != Some(DiskKind::Shared);
        let wanted = Vec::from_iter(has_it.then_some(MOVER));
        eventually(async || cluster.check_local_folder(host, &wanted)).await?;
    }
    Ok(())
}
