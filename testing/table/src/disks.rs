//! P3 for a VM's local disk: no flushed write is lost, no stale copy boots, and no file is left.

use anyhow::{Context, Result, ensure};
use stillpoint_api::{Code, HoldKind, Recover, Vm};
use stillpoint_http::Resume;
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

fn is_retired(case: Case, host: Target) -> bool {
    case.row.kinds_on(host).any(|kind| kind == Kind::Retire)
}

/// The other host, if a guest that is down may have written last on one that is gone for good.
pub fn survivor_in_doubt(case: Case) -> Option<&'static str> {
    case.has_local_disk().then_some(())?;
    match is_retired(case, Target::Source) {
        true => Some(DESTINATION),
        false => {
            (is_retired(case, Target::Destination) && case.step >= Step::Given).then_some(SOURCE)
        }
    }
}

/// A VM whose flush has failed waits for its operator, who has mended the folder.
pub async fn retry_failed_flush(cluster: &Cluster) -> Result<()> {
    let guest = cluster.client().guest(MOVER).await?;
    for hold in guest.holds.iter().filter(|hold| hold.kind == HoldKind::DiskError) {
        cluster.client().resume(MOVER, Resume::at(hold.epoch)).await?;
    }
    Ok(())
}

/// Only an operator may accept an older disk.
pub async fn check_stays_down(cluster: &Cluster) -> Result<()> {
    for afresh in [false, true] {
        let order = Recover { afresh, ..Recover::default() };
        let answer = persist_for(PATIENCE, || crate::recovery::recover(cluster, &order)).await;
        let refusal = answer.err().context("it was started from a disk that may be stale")?;
        let has_saved_copy = afresh && refusal.code == Code::AlreadyExists;
        let is_expected = refusal.code == Code::Lost || has_saved_copy;
        ensure!(is_expected, "its recovery is refused for another cause: {refusal}");
    }
    Ok(())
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
    let hosts = [(SOURCE, Target::Source), (DESTINATION, Target::Destination)];
    for (host, _) in hosts.into_iter().filter(|(_, target)| !is_retired(case, *target)) {
        let has_it = host == home && case.disk != Some(DiskKind::Shared);
        let wanted = Vec::from_iter(has_it.then_some(MOVER));
        eventually(async || cluster.check_local_folder(host, &wanted)).await?;
    }
    Ok(())
}
