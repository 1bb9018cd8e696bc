//! `stillpoint host`.

use std::path::PathBuf;
use std::sync::Arc;

use anyhow::{Context, Result};
use clap::{ArgAction, Args};
use stillpoint_api::{Limit, Problem, Rate, Size};
use stillpoint_host::{FileFolder, Host, HostConfig};
use stillpoint_protocol::{Entropy, HostFacts, Identity, MachineUuid};
use stillpoint_server::Api;
use stillpoint_supervisor::ProcessHypervisor;
use stillpoint_transfer::{Link, Timer};

use super::bridges::Bridges;
use super::local::{Local, survey_holds};
use super::machine::{
    ForeignVms, OnShutdown, RealMachine, Watch, follow_addresses, hold_up_shutdown, member_address,
    most_of_the_memory, open_folder, spare_threads,
};
use super::user::require_own_guests;
use super::vms::VmFlags;
use super::{NodeFlags, log};
use crate::flags::{address, distinct_labels, host_vcpus, label};

/// With the main thread and the log's, an idle daemon stays under 8 threads.
const MAX_WORKERS: u64 = 5;
/// For the log and the disk, which a daemon at its limit of threads needs more than workers.
const OTHER_THREADS: u64 = 2;
/// Idle workers wake each other to look for work, which is most of what a small host would do.
const MEMORY_PER_WORKER: u64 = 2 << 30;

#[derive(Args)]
pub struct Daemon {
    /// This host's name, as its certificate has it
    #[arg(long, env = "STILLPOINT_NAME")]
    name: String,
    #[command(flatten)]
    node: NodeFlags,
    /// A controller to report to, which names the others. Repeat it for several
    #[arg(long, value_name = "HOST:PORT", env = "STILLPOINT_CONTROLLER", required = true)]
    #[arg(value_delimiter = ',', value_parser = address)]
    controller: Vec<String>,
    /// The memory that it offers to guests [default: 90% of the machine's, or of the cgroup's limit]
    #[arg(long, value_name = "SIZE", env = "STILLPOINT_MEMORY")]
    memory: Option<Size>,
    /// The most vCPUs that it offers to guests [default: no limit]
    #[arg(long, value_name = "N", env = "STILLPOINT_VCPUS", value_parser = host_vcpus())]
    vcpus: Option<u32>,
    /// The folder of a cgroup to run guests in, apart from the daemon
    #[arg(long, value_name = "DIR", env = "STILLPOINT_GUEST_CGROUP")]
    guest_cgroup: Option<PathBuf>,
    /// The most that migrations may send, and receive, such as 10Gbit
    #[arg(long, value_name = "RATE", env = "STILLPOINT_LINK", default_value = "unlimited")]
    link: Limit<Rate>,
    /// The DSCP value of the pages that are copied while a guest runs, such as 8 for low priority
    #[arg(long, value_name = "0-63", env = "STILLPOINT_PAGE_DSCP", default_value_t = 0)]
    #[arg(value_parser = super::dscp())]
    page_dscp: u8,
    /// A label by which drains can choose it. Repeat it for several
    #[arg(long, value_name = "KEY=VALUE", env = "STILLPOINT_LABEL")]
    #[arg(value_delimiter = ',', value_parser = label)]
    label: Vec<(String, String)>,
    /// What a host with guests does when systemd shuts its machine down
    #[arg(long, value_name = "ACTION", env = "STILLPOINT_ON_SHUTDOWN", default_value = "drain")]
    on_shutdown: OnShutdown,
    /// What a QEMU that Stillpoint does not run, such as libvirt's, means for a reboot
    #[arg(long, value_name = "ACTION", env = "STILLPOINT_FOREIGN_VMS", default_value = "block")]
    foreign_vms: ForeignVms,
    /// Lets it take VMs over from this machine's libvirt, and give them back: qemu:///system
    // It is off by default, since whoever can use libvirt's socket is as good as root.
    #[arg(long, value_name = "URI", env = "STILLPOINT_LIBVIRT_URI", requires = "folders")]
    #[arg(value_parser = |uri: &str| stillpoint_host::libvirt_socket(uri).map(LibvirtSocket))]
    libvirt_uri: Option<LibvirtSocket>,
    /// The address of a member of etcd on this machine, if a proxy or a container hides it
    #[arg(long, value_name = "HOST", env = "STILLPOINT_ETCD_ADDRESS")]
    #[arg(value_delimiter = ',', value_parser = member_address)]
    etcd_address: Vec<String>,
    /// The UUID that this machine's BMC gives, which fencing needs [default: the firmware's]
    #[arg(long, value_name = "UUID", env = "STILLPOINT_MACHINE_UUID")]
    #[arg(value_parser = |text: &str| MachineUuid::read(text).ok_or("it is no UUID"))]
    machine_uuid: Option<MachineUuid>,
    /// Rely on the kernel's log of VMs' writes again, although it missed one in this migration
    #[arg(long, value_name = "MIGRATION", env = "STILLPOINT_TRUST_LOG_AFTER")]
    #[arg(value_parser = migration_id)]
    trust_log_after: Option<String>,
    /// Where guests record when they executed, for a lab's checker
    #[arg(long, value_name = "DIR")]
    witness_dir: Option<PathBuf>,
    /// Stand for a machine of its own, although etcd's members may have the same address
    #[arg(long, hide = true, value_name = "BOOL", default_value_t = false, action = ArgAction::Set)]
    in_shared_lab: bool,
    #[command(flatten)]
    steps: stillpoint_lab::StepArgs,
    #[command(flatten, next_help_heading = "Real VMs")]
    vms: VmFlags,
}

/// A setting that is a plain path would be taken as relative to its file.
#[derive(Clone)]
struct LibvirtSocket(PathBuf);

fn migration_id(text: &str) -> Result<String, &'static str> {
    let is_id = text.len() == 32 && text.bytes().all(|digit| digit.is_ascii_hexdigit());
    is_id.then(|| text.to_lowercase()).ok_or("a migration's id has 32 hexadecimal digits")
}

/// Does what `stillpoint-shutdown.service` asks with `host --hold-up-shutdown`, and says whether that
/// was asked. It reads no other argument and no setting, since an error would let the shutdown go on.
pub fn wait_for_shutdown_if_asked() -> bool {
    let mut arguments = std::env::args_os().skip(1);
    let is_asked = arguments.next().is_some_and(|verb| verb == "host")
        && arguments.any(|flag| flag == "--hold-up-shutdown");
    if is_asked {
        let _log = log::start(tracing::Level::INFO, log::Format::Text);
        hold_up_shutdown();
    }
    is_asked
}

impl Daemon {
    pub fn run(self) -> Result<()> {
        if self.link.0 == Some(Rate(0)) {
            Err(Problem::invalid("--link must be more than 0, or \"unlimited\""))?;
        }
        let memory = match self.memory {
            Some(memory) => memory,
            None => most_of_the_memory(self.guest_cgroup.as_deref())
                .context("cannot find how much memory there is; give --memory")?,
        };
        if self.node.check {
            self.node.keys(&Identity::Host(self.name.clone()))?;
            crate::flags::check_host_labels(&self.label)?;
            self.vms.offer(&[&self.node.identity, &self.node.data_dir])?;
            return super::report_sound_settings();
        }
        stillpoint_supervisor::capabilities::keep_from_children()?;
        let workers = (memory.0 / MEMORY_PER_WORKER).clamp(1, MAX_WORKERS);
        let spare = spare_threads(None, workers + OTHER_THREADS).unwrap_or(u64::MAX);
        let workers = workers.min(spare.saturating_sub(OTHER_THREADS));
        crate::runtime::on_at_most(
            // A lone worker would only hand work to and from this thread.
            if workers > 1 { workers as usize } else { 0 },
            crate::runtime::exiting_on_panic(self.serve(memory)),
        )
    }

    async fn serve(self, memory: Size) -> Result<()> {
        let link_bytes_s = self.link.0.map(|Rate(rate)| rate);
        let NodeFlags { identity, data_dir, .. } = &self.node;
        let probe = || Ok(self.vms.offer(&[identity, data_dir])?);
        let (node, mut trial) =
            self.node.open_after(&Identity::Host(self.name.clone()), self.page_dscp, probe).await?;
        let (checker, receipts) = (node.keeper.checker(), node.keeper.secret_for_receipts());
        let (cluster, program) = (node.credentials.cluster_id(), std::env::current_exe()?);
        require_own_guests(&cluster, &self.name, identity, data_dir)?;
        let hypervisor = ProcessHypervisor::new(&cluster, &self.name, &program, self.witness_dir)?
            .with_data_folder(data_dir)?
            .with_cgroup(self.guest_cgroup.clone());
        hypervisor
            .check_guests_are_supported()
            .await
            .context("cannot look for guest processes")??;
        if let Some(hook) = trial.as_mut().and_then(|trial| trial.policy.hook.as_mut()) {
            hook.keep_notes_in(hypervisor.runtime_folder())?;
        }
        let policy = trial.as_ref().map(|trial| trial.policy.clone());
        // A path that is no text could not be passed to a supervisor.
        serde_json::to_string(&policy)?;
        let qemu = trial.map(super::qemu::QemuWatch::start);
        let hypervisor = match &qemu {
            Some(qemu) => hypervisor.following_machine_settings(qemu.settings()),
            None => hypervisor,
        };
        let local_folder = policy.as_ref().and_then(|it| it.local_folder.clone());
        let is_restart = hypervisor.runtime_folder().read_dir()?.next().is_some();
        let folder =
            open_folder(data_dir.clone(), cluster.clone(), self.name.clone(), is_restart).await?;
        Watch::leave(&cluster, &self.name, self.on_shutdown);
        let follow = || follow_addresses(&node.address, self.node.listen.ip());
        let addresses = (!self.in_shared_lab).then(follow).transpose();
        let platform = RealMachine {
            program,
            guest_cgroup: self.guest_cgroup,
            runtime_folder: hypervisor.runtime_folder().into(),
            on_shutdown: self.on_shutdown,
            foreign_vms: self.foreign_vms,
            libvirt_socket: self.libvirt_uri.map(|it| it.0),
            etcd_addresses: self.etcd_address,
            addresses: addresses.context("cannot list this machine's addresses")?,
            qemu,
            trust_log_after: self.trust_log_after,
            vms: match policy {
                Some(policy) => Some(Box::new(Bridges::watch(policy, data_dir).await)),
                None => None,
            },
        };
        let mut machine = (platform.facts(&cluster, &self.name, folder.mark))
            .context("cannot tell which machine this is")?;
        machine.uuid = self.machine_uuid.or(machine.uuid);
        let config = HostConfig {
            name: self.name,
            facts: HostFacts {
                address: node.address.clone(),
                api: node.url.clone(),
                memory_bytes: memory.0,
                link_bytes_s,
                vcpus: self.vcpus,
                labels: distinct_labels(self.label)?,
                machine,
                ..HostFacts::default()
            },
            controllers: self.controller,
            keys: Some(node.keeper.clone()),
            link: Link::new(link_bytes_s, Timer::Precise),
            steps: self.steps.hook(),
            platform: Some(Arc::new(platform)),
            local_folder: local_folder.map(|it| Arc::new(FileFolder::new(it)) as _),
        };
        let (network, entropy) = (node.network.clone(), Arc::new(Entropy::from_os()));
        let link = config.link.clone();
        let host = Host::start(config, network, Arc::new(hypervisor), folder.disk, entropy).await?;
        tokio::spawn(survey_holds(host.clone(), link));
        let api = Api::of_host(host.clone(), Arc::new(Local(host.clone())), checker)
            .with_receipts_from(receipts.as_bytes());
        stillpoint_synthetic::drop_startup_pages();
        let runtime = tokio::runtime::Handle::current();
        tokio::select! {
            served = node.serve(host.clone(), None, api, &runtime) => served?,
            Err(refusal) = folder.late_claim => return Err(refusal),
        }
        if super::machine::has_shutdown_begun() {
            host.take_leave().await;
        }
        Ok(())
    }
}
