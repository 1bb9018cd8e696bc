//! The disks of a scenario's VMs.

use std::time::Duration;

use anyhow::{Result, ensure};
use futures_util::future::join_all;
use stillpoint_api::{GuestState, Problem, Size};
use stillpoint_checker::{Promise, Violation};
use stillpoint_http::Client;
use stillpoint_lab::{Cluster, DataDisk};
use tokio::time::{Instant, sleep};

use super::{Venue, vms};
use crate::format::Group;
use crate::population::Member;

/// For an emulated guest to read its data, beside all the others.
const READS_WITHIN: Duration = Duration::from_secs(120);
const SLOWEST_BYTES_S: u64 = 4 << 20;

impl Group {
    pub(crate) fn data_disk(&self) -> Option<DataDisk> {
        Some(DataDisk {
            kind: self.disk?,
            bytes: self.disk_size.map_or(1 << 30, |size| size.0),
            fill: self.disk_fill.unwrap_or(0.1),
            write_bytes_s: self.disk_write_rate.map_or(Some(1 << 20), |it| it.0.map(|rate| rate.0)),
            random_percent: vms::random_percent(&self.workload()),
        })
    }

    pub(crate) fn check_disk(&self) -> Result<(), Problem> {
        let shapes_one =
            self.disk_size.is_some() || self.disk_fill.is_some() || self.disk_write_rate.is_some();
        let cause = match self.data_disk() {
            disk if !self.is_vm() && (disk.is_some() || self.firmware.is_some()) => {
                "disk and firmware are for VMs".into()
            }
            None if shapes_one => "disk_size, disk_fill and disk_write_rate need a disk".into(),
            Some(disk) if !(0.0..=1.0).contains(&disk.fill) => "disk_fill is 0 to 1".into(),
            Some(disk) if disk.bytes < disk.least_bytes() || disk.bytes % 4096 != 0 => {
                format!(
                    "disk_size is a multiple of 4KiB, and at least {}",
                    Size(disk.least_bytes())
                )
            }
            _ => return Ok(()),
        };
        Err(Problem::invalid(cause))
    }
}

impl Venue<'_> {
    /// Has each VM read all its data, and reads that of one which has never run. What a VM finds is
    /// among its [corruptions](Self::corruptions).
    pub async fn check_disks(self, client: &Client, members: &[Member]) -> Vec<Violation> {
        let check = async |member: &Member| {
            let (lab, disk, name) = (self.own()?, member.disk?, member.name());
            // The history answers for a guest that is lost.
            let guest = client.guest(name).await.ok()?;
            let checked = match (member.spec.state.unwrap_or(GuestState::Running), guest.state) {
                (GuestState::Running, GuestState::Running) => have_read(lab, name, &disk).await,
                (first, last) if first == last => {
                    lab.check_unwritten_data_disk(name, &guest.host, &disk)
                }
                _ => Ok(()),
            };
            let detail = format!("its disk does not pass its check: {:#}", checked.err()?);
            Some(Violation { promise: Promise::P3, guest: name.into(), detail })
        };
        join_all(members.iter().map(check)).await.into_iter().flatten().collect()
    }
}

/// A guest that boots meanwhile checks its latest writes instead.
async fn have_read(lab: &Cluster, name: &str, disk: &DataDisk) -> Result<()> {
    let before = lab.vm_status(name)?;
    let give_up =
        Instant::now() + READS_WITHIN + Duration::from_secs(disk.data_bytes() / SLOWEST_BYTES_S);
    lab.order_vm(name, "verify")?;
    while lab.vm_status(name).map(|it| (it.boots, it.verified))? == (before.boots, before.verified)
    {
        ensure!(Instant::now() < give_up, "the guest has not read it in time");
        sleep(Duration::from_millis(100)).await;
    }
    Ok(())
}
