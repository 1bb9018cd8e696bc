//! A scenario's real VMs, which run the test guest.

use std::time::Duration;

use anyhow::{Context, Result};
use stillpoint_api::{Content, Firmware, GuestState, NewGuest, Size, Vm, Workload};
use stillpoint_checker::{Promise, Violation};
use stillpoint_lab::{DiskKind, VM_KERNEL_BYTES, host_name};
use tokio::time::{Instant, sleep};

use super::Venue;
use crate::population::Member;

/// Emulated, beside all the others.
const BOOT_WITHIN: Duration = Duration::from_secs(180);

/// The memory that the guest fills and checks.
pub fn checked_mib(memory: Size, workload: &Workload) -> u64 {
    (memory.0.saturating_sub(VM_KERNEL_BYTES) as f64 * workload.fill) as u64 >> 20
}

pub fn random_percent(workload: &Workload) -> usize {
    if workload.content == Content::Mixed { 50 } else { 100 }
}

/// A VM that has only the guest's settings, since its files come with the lab.
pub fn sketch(
    memory: Size,
    workload: &Workload,
    compare_memory: bool,
    firmware: Option<Firmware>,
) -> Vm {
    let settings = format!(
        "check_mib={} write_mib_s={} random_percent={} reboot_after_ms={}",
        checked_mib(memory, workload),
        workload.write_rate.0.map_or(-1, |rate| rate.0.div_ceil(1 << 20) as i64),
        random_percent(workload),
        workload.reboot_every.0.map_or(0, |span| span.0.as_millis()),
    );
    let (kernel, cmdline) = (Some("/vmlinuz".into()), Some(settings));
    Vm { kernel, cmdline, compare_memory, firmware: firmware.unwrap_or_default(), ..Vm::default() }
}

impl Venue<'_> {
    /// Gives a VM its files.
    pub fn furnish(self, member: &Member) -> Result<NewGuest> {
        let mut spec = member.spec.clone();
        if let Some(Vm { cmdline, compare_memory, firmware, .. }) = spec.vm {
            let lab = self.own().context("a scenario with VMs needs a lab of its own")?;
            let mut vm = lab.define_vm(&spec.name, &cmdline.unwrap_or_default())?;
            if let Some(disk) = &member.disk {
                lab.add_data_disk(&mut vm, &spec.name, &host_name(member.host), disk)?;
            }
            let kind = member.disk.map_or(DiskKind::Shared, |disk| disk.kind);
            let nvram = (firmware == Firmware::Uefi)
                .then(|| lab.name_disk(&format!("{}.nvram", spec.name), kind));
            spec.vm = Some(Vm { compare_memory, firmware, nvram, ..vm });
        }
        Ok(spec)
    }

    pub async fn await_boot(self, spec: &NewGuest) -> Result<()> {
        let runs = spec.vm.is_some() && spec.state.is_none_or(|it| it == GuestState::Running);
        let Some(lab) = self.own().filter(|_| runs) else { return Ok(()) };
        let give_up = Instant::now() + BOOT_WITHIN;
        loop {
            match lab.vm_status(&spec.name) {
                Err(_) if Instant::now() < give_up => sleep(Duration::from_millis(100)).await,
                outcome => return outcome.map(drop),
            }
        }
    }

    /// What VMs have themselves found wrong with their memory or disks.
    pub fn corruptions(self, members: &[Member]) -> Vec<Violation> {
        let complaint = |member: &Member| {
            let log = std::fs::read(self.own()?.log_of_vm(member.name())).ok()?;
            let log = String::from_utf8_lossy(&log);
            let is_bad = |line: &&str| line.contains("CORRUPT") || line.contains("Kernel panic");
            let detail = format!("its console says: {}", log.lines().find(is_bad)?.trim());
            Some(Violation { promise: Promise::P3, guest: member.name().into(), detail })
        };
        members.iter().filter(|member| member.spec.vm.is_some()).filter_map(complaint).collect()
    }
}
