//! What keeps this host from taking guests: what its machine shows, and what has failed here.

use std::collections::{BTreeMap, BTreeSet};
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use stillpoint_api::{Code, HostProblem, Problem, QemuOffer, Result};
use stillpoint_handoff::AttemptId;
use stillpoint_protocol::{HostFacts, spawn};
use tokio::time::sleep;
use tracing::{info, warn};

use crate::{Host, LocalFolder, VmPlatform};

const TRY_AGAIN_AFTER: Duration = Duration::from_secs(2);
/// A damaged file is replaced at once. Its problem stays for so long, so that the log has it, and a
/// controller can make up for what was lost before the host takes a guest.
const DAMAGE_SHOWS_FOR: Duration = Duration::from_secs(30);

/// The real machine under the daemon.
#[async_trait]
pub trait Platform: Send + Sync {
    /// What keeps the machine from taking guests now. It must not wait for a disk or the network.
    fn problems(&self) -> Vec<HostProblem>;

    /// The one of those that says that it is about to shut down. Every move asks several times.
    fn shutdown_due(&self) -> Option<HostProblem> {
        self.problems().into_iter().find(|problem| problem.code == "shutdown_due")
    }

    /// Those by which a member of the ledger is found to be on this machine now.
    fn addresses(&self) -> BTreeSet<String> {
        BTreeSet::new()
    }

    /// What a reboot would end on this machine, besides guests.
    async fn reboot_obstacle(&self) -> Option<String> {
        None
    }

    /// Whether the daemon and its guests could start so many more.
    fn has_threads(&self, _wanted: u64) -> bool {
        true
    }

    /// Starts a process as for a guest, to tell this machine's fault from a guest's own.
    async fn try_to_start(&self) -> Result<(), String>;

    /// Whether the machine is shutting down, and waits for this host to have itself drained.
    fn wants_drain(&self) -> bool;

    /// A shutdown of the machine need not wait for these guests. It replaces the last such list.
    fn note_staying(&self, _guests: &std::collections::BTreeSet<stillpoint_handoff::GuestId>) {}

    /// The one that new guests get.
    fn build(&self) -> &str;

    /// A private folder in memory, which outlives the daemon.
    fn runtime_folder(&self) -> Option<PathBuf>;

    /// None where only the daemon keeps time.
    fn clocks(&self) -> Option<crate::Clocks> {
        None
    }

    /// As of its last trial. None leaves what the host was started with.
    fn qemu(&self) -> Option<Arc<QemuOffer>> {
        None
    }

    async fn try_qemu(&self) {}

    /// The migration whose missed write the operator has seen to.
    fn trusts_log_after(&self) -> Option<&str> {
        None
    }

    /// See [`HostFacts::vm_mounts`]. It must not wait for the storage.
    fn vm_mounts(&self) -> BTreeSet<String> {
        BTreeSet::new()
    }

    /// None unless the operator lets it take VMs from libvirt.
    fn libvirt_socket(&self) -> Option<&std::path::Path> {
        None
    }

    /// None if it runs no real VMs.
    fn vms(&self) -> Option<&dyn VmPlatform> {
        None
    }
}

/// A problem that shows when something fails, and ends when that works again.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Ailment {
    Disk,
    /// A handoff with it cannot go on.
    Libvirt,
    LocalFolder,
    RuntimeFolder,
    /// This file of records is damaged, or cannot be read.
    Records(&'static str),
    Start,
    /// It keeps a stopped copy that it cannot put in a file.
    Save(AttemptId),
}

impl Ailment {
    fn code(self) -> &'static str {
        match self {
            Self::Disk => "disk_failing",
            Self::Libvirt => "libvirt_stuck",
            Self::LocalFolder => "local_folder_failing",
            Self::RuntimeFolder => "runtime_folder_failing",
            Self::Records(_) => "records_damaged",
            Self::Start => "cannot_start_guests",
            Self::Save(_) => "cannot_save",
        }
    }
}

async fn try_a_write(folder: &dyn LocalFolder) -> std::io::Result<()> {
    const TRIAL: &str = ".stillpoint-trial";
    folder.write(TRIAL, Vec::new()).await?;
    folder.remove(TRIAL).await
}

/// With the first cause of each, since every change is a write to the ledger.
pub type Ailments = BTreeMap<Ailment, String>;

impl Host {
    /// How this host describes itself now.
    pub(crate) fn facts(&self) -> HostFacts {
        let mut facts = HostFacts { qemu: self.qemu(), ..self.config.facts.clone() };
        facts.machine.addresses.extend(self.config.platform.iter().flat_map(|it| it.addresses()));
        let bridges = self.vms().map(|vms| vms.bridges()).filter(|it| !it.is_empty());
        if let Some((offer, bridges)) = facts.qemu.as_mut().zip(bridges) {
            std::sync::Arc::make_mut(offer).bridge_states = bridges;
        }
        let lost_percent = self.registry.lock().lost_percent;
        HostFacts {
            problems: self.problems(),
            lost_percent,
            vm_mounts: self.config.platform.iter().flat_map(|it| it.vm_mounts()).collect(),
            disks: self.disk_facts(),
            stopped: self.stopped_vms(),
            checks_holds: true,
            keeps_stops: true,
            release: Some(stillpoint_protocol::Release::CURRENT),
            expires_revocations: true,
            ..facts
        }
    }

    pub(crate) fn qemu(&self) -> Option<Arc<QemuOffer>> {
        let tried = self.config.platform.as_ref().and_then(|it| it.qemu());
        tried.or_else(|| self.config.facts.qemu.clone()).map(|it| self.with_misses(it))
    }

    /// Looks at what shows only when it is used, since a patch may have broken it under this daemon.
    pub(crate) async fn examine_machine(&self) -> HostFacts {
        if let Some(platform) = &self.config.platform {
            platform.try_qemu().await;
            drop(self.try_a_start(platform).await);
        }
        let unwritable = match &self.config.local_folder {
            Some(folder) => try_a_write(&**folder).await.err(),
            None => None,
        };
        let unheard = self.beat_once().await.err();
        let mut facts = self.facts();
        facts.problems.extend(unwritable.filter(|_| !self.has(Ailment::LocalFolder)).map(
            |cause| {
                let detail = format!("its local folder cannot be written: {cause}");
                HostProblem::new(Ailment::LocalFolder.code(), detail)
            },
        ));
        facts
            .problems
            .extend(unheard.map(|_| HostProblem::new("no_controller", "it reaches no controller")));
        facts
    }

    /// The controllers hear of a problem only with the next heartbeat.
    pub(crate) fn check_fit(&self, shortage: Option<String>) -> Result<()> {
        let problem = self.problems().into_iter().next().map(|problem| problem.detail);
        self.refuse_for(problem.or(shortage))
    }

    /// For a copy that is here already, which no lesser problem is worth giving up.
    pub(crate) fn check_stays_up(&self) -> Result<()> {
        let due = self.config.platform.as_ref().and_then(|it| it.shutdown_due());
        self.refuse_for(due.map(|problem| problem.detail))
    }

    fn refuse_for(&self, cause: Option<String>) -> Result<()> {
        cause.map_or(Ok(()), |cause| {
            let detail = format!("{} takes no guests: {cause}", self.config.name);
            Err(Problem::new(Code::NoCapacity, detail))
        })
    }

    fn problems(&self) -> Vec<HostProblem> {
        let mut problems = self.config.platform.as_ref().map_or_else(Vec::new, |it| it.problems());
        let ailments = self.ailments.lock();
        problems.extend(ailments.iter().map(|(it, cause)| HostProblem::new(it.code(), cause)));
        problems.extend(self.snapshots.problems());
        problems.extend(self.vms().into_iter().flat_map(VmPlatform::problems));
        problems
    }

    pub(crate) fn has(&self, ailment: Ailment) -> bool {
        self.ailments.lock().contains_key(&ailment)
    }

    /// Records how a try went. Returns whether that begins or ends the ailment.
    pub(crate) fn diagnose(&self, ailment: Ailment, outcome: Result<(), String>) -> bool {
        let (mut ailments, problem) = (self.ailments.lock(), ailment.code());
        match outcome {
            Ok(()) if ailments.remove(&ailment).is_some() => info!(problem, "a problem has ended"),
            Err(cause) if !ailments.contains_key(&ailment) => {
                warn!(problem, cause, "this host takes no guests");
                ailments.insert(ailment, cause);
            }
            _ => return false,
        }
        self.beat_now.notify_one();
        true
    }

    pub(crate) fn report_damage(&self, file: &'static str) {
        let (this, ailment) = (self.shared(), Ailment::Records(file));
        self.diagnose(ailment, Err(format!("{} was damaged", self.disk.path(file))));
        spawn(async move {
            sleep(DAMAGE_SHOWS_FOR).await;
            this.diagnose(ailment, Ok(()));
        });
    }

    /// Why a guest's process did not start. If no other would, the caller may go to another host.
    pub(crate) async fn explain_failed_start(&self, error: impl std::fmt::Display) -> Problem {
        let failure =
            Problem::new(Code::Failed, format!("the guest process did not start: {error}"));
        let Some(platform) = &self.config.platform else { return failure };
        self.refuse_for(self.try_a_start(platform).await.err()).err().unwrap_or(failure)
    }

    async fn try_a_start(&self, platform: &Arc<dyn Platform>) -> Result<(), String> {
        platform.try_to_start().await.inspect_err(|cause| {
            if self.diagnose(Ailment::Start, Err(cause.clone())) {
                spawn(self.shared().try_until_it_starts(platform.clone()));
            }
        })
    }

    async fn try_until_it_starts(self: Arc<Self>, platform: Arc<dyn Platform>) {
        loop {
            sleep(TRY_AGAIN_AFTER).await;
            if platform.try_to_start().await.is_ok() {
                self.diagnose(Ailment::Start, Ok(()));
                return;
            }
        }
    }
}
