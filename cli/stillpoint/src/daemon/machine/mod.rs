//! The real machine under a host daemon.

mod addresses;
mod etcd;
mod folder;
mod foreign_vms;
mod identity;
mod processes;
mod reserves;
mod shared;
mod shutdown;

use std::collections::BTreeSet;
use std::fs::File;
use std::path::{Path, PathBuf};
use std::process::Stdio;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use async_trait::async_trait;
use stillpoint_api::{HostProblem, QemuOffer, Size};
use stillpoint_host::{Platform, VmPlatform};
use stillpoint_os::Cgroups;
use tokio::sync::watch;

pub use self::addresses::{follow_addresses, next_change, subscribe};
pub use self::etcd::member_address;
pub use self::folder::open_folder;
pub use self::foreign_vms::ForeignVms;
pub use self::reserves::spare_threads;
pub use self::shared::SharedMachine;
pub use self::shutdown::{OnShutdown, Watch, has_begun as has_shutdown_begun, hold_up_shutdown};
use super::qemu::QemuWatch;

const TRIAL_BUDGET: Duration = Duration::from_secs(5);

pub struct RealMachine {
    /// What guests are started as.
    pub program: PathBuf,
    pub guest_cgroup: Option<PathBuf>,
    pub runtime_folder: PathBuf,
    pub on_shutdown: OnShutdown,
    pub foreign_vms: ForeignVms,
    pub libvirt_socket: Option<PathBuf>,
    /// Where members of etcd on this machine are said to be reached.
    pub etcd_addresses: Vec<String>,
    /// None in a lab whose hosts share a machine with the ledger.
    pub addresses: Option<watch::Receiver<BTreeSet<String>>>,
    pub qemu: Option<Arc<QemuWatch>>,
    pub trust_log_after: Option<String>,
    pub vms: Option<Box<dyn VmPlatform>>,
}

impl RealMachine {
    async fn run_program(&self) -> Result<()> {
        if let Some(members) = self.guest_cgroup.as_ref().map(|it| it.join("cgroup.procs")) {
            File::options().write(true).open(&members).context(members.display().to_string())?;
        }
        let mut trial = tokio::process::Command::new(&self.program);
        trial.arg("--version").env_clear().stdout(Stdio::null()).kill_on_drop(true);
        let name = self.program.display().to_string();
        let ended =
            tokio::time::timeout(TRIAL_BUDGET, trial.status()).await.context(name.clone())?;
        let status = ended.context(name.clone())?;
        ensure!(status.success(), "{name}: {status}");
        Ok(())
    }
}

#[async_trait]
impl Platform for RealMachine {
    fn problems(&self) -> Vec<HostProblem> {
        let lacks = reserves::problems(self.guest_cgroup.as_deref());
        shutdown::problem().into_iter().chain(lacks).collect()
    }

    fn shutdown_due(&self) -> Option<HostProblem> {
        shutdown::problem()
    }

    fn addresses(&self) -> BTreeSet<String> {
        let found = self.addresses.iter().flat_map(|known| known.borrow().clone());
        found.chain(self.etcd_addresses.iter().cloned()).collect()
    }

    async fn reboot_obstacle(&self) -> Option<String> {
        match self.foreign_vms {
            ForeignVms::Block => foreign_vms::obstacle().await,
            ForeignVms::Ignore => None,
        }
    }

    fn has_threads(&self, wanted: u64) -> bool {
        reserves::has_threads(self.guest_cgroup.as_deref(), wanted)
    }

    async fn try_to_start(&self) -> Result<(), String> {
        self.run_program().await.map_err(|cause| format!("it cannot start a process: {cause:#}"))
    }

    fn wants_drain(&self) -> bool {
        self.on_shutdown == OnShutdown::Drain && shutdown::has_begun()
    }

    fn note_staying(&self, guests: &std::collections::BTreeSet<stillpoint_host::GuestId>) {
        shutdown::note_staying(guests);
    }

    fn build(&self) -> &str {
        stillpoint_supervisor::build()
    }

    fn runtime_folder(&self) -> Option<PathBuf> {
        Some(self.runtime_folder.clone())
    }

    fn clocks(&self) -> Option<stillpoint_host::Clocks> {
        let since_boot =
            rustix::time::clock_gettime(rustix::time::ClockId::Boottime).try_into().ok()?;
        Some(stillpoint_host::Clocks {
            since_boot,
            since_1970: std::time::UNIX_EPOCH.elapsed().ok()?,
        })
    }

    fn qemu(&self) -> Option<Arc<QemuOffer>> {
        self.qemu.as_ref().map(|it| it.offer())
    }

    async fn try_qemu(&self) {
        if let Some(qemu) = &self.qemu {
            qemu.try_again().await;
        }
    }

    fn trusts_log_after(&self) -> Option<&str> {
        self.trust_log_after.as_deref()
    }

    fn vm_mounts(&self) -> BTreeSet<String> {
        self.qemu.iter().flat_map(|it| it.mounts()).collect()
    }

    fn libvirt_socket(&self) -> Option<&Path> {
        self.libvirt_socket.as_deref()
    }

    fn vms(&self) -> Option<&dyn VmPlatform> {
        self.vms.as_deref()
    }
}

/// What a host offers unless it is told, in whole MiB. The rest is for the system and the daemon.
pub fn most_of_the_memory(guest_cgroup: Option<&Path>) -> std::io::Result<Size> {
    let cgroups = guest_cgroup.map_or_else(Cgroups::own, |folder| Ok(Cgroups::at(folder)))?;
    Ok(Size((cgroups.memory_limit()? / 10 * 9) & !((1 << 20) - 1)))
}
