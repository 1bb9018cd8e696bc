//! `stillpoint lab up` and `stillpoint lab plan`.

use std::io::Write;
use std::path::PathBuf;

use anyhow::{Result, bail, ensure};
use stillpoint_api::{Limit, Problem, Rate, Size};
use stillpoint_os::interrupted;

use crate::addresses::Address;
use crate::plan::{CLIENT_FILE, Plan};
use crate::processes::Orphans;
use crate::reaper::Marks;
use crate::{Cluster, LabConfig, LedgerKind, Share};

#[derive(Clone, Debug, clap::Subcommand)]
pub enum Command {
    /// Start a whole cluster on this machine, and end it on SIGINT or SIGTERM
    Up(Up),
    /// Make the keys of a lab that spans machines, each of which then runs `lab up --plan`
    Plan(NewPlan),
    /// Switch a host of a lab with --fence off or on
    Power(crate::power::Power),
    #[command(hide = true)]
    Ipmitool(crate::power::Ipmitool),
    #[command(hide = true)]
    Reap(Marks),
    #[command(hide = true)]
    Gateway,
}

#[derive(Clone, Debug, clap::Args)]
pub struct Up {
    /// The folder for certificates, data, logs and lab.json
    #[arg(long)]
    dir: PathBuf,
    /// How many hosts to start
    #[arg(long, value_name = "N")]
    hosts: usize,
    /// Each host's link, each way, such as 10Gbit
    #[arg(long, value_name = "RATE", default_value = "unlimited")]
    link: Limit<Rate>,
    /// The memory that each host offers to guests
    #[arg(long, value_name = "SIZE", default_value_t = LabConfig::DEFAULT_HOST_MEMORY)]
    host_memory: Size,
    /// Where the controllers keep their records
    #[arg(long, value_enum, default_value_t)]
    ledger: LedgerKind,
    /// How many controllers to start; more than one needs etcd
    #[arg(long, value_name = "N", default_value_t = 1)]
    controllers: usize,
    /// Give each host a power switch, and say what the controllers may do with it
    #[arg(long, value_enum, num_args = 0..=1, default_missing_value = "power-off")]
    fence: Option<crate::Fencing>,
    /// Have guests record when they execute, under DIR/witness until the lab ends
    #[arg(long)]
    witness: bool,
    /// Let hosts run real VMs whose files are in this folder. Repeat it for several
    #[arg(long, value_name = "DIR")]
    vm_folder: Vec<PathBuf>,
    /// Let those VMs join this bridge. Repeat it for several
    #[arg(long, value_name = "NAME", requires = "vm_folder")]
    vm_bridge: Vec<String>,
    /// Start this machine's share of the lab that `lab plan` made in this folder
    #[arg(long, value_name = "DIR", requires_all = ["machine", "first_host"])]
    #[arg(conflicts_with_all = ["ledger", "controllers"], help_heading = ACROSS)]
    plan: Option<PathBuf>,
    /// The name or IPv4 address under which the other machines reach this one
    #[arg(long, value_name = "NAME", value_parser = machine, requires = "plan", help_heading = ACROSS)]
    machine: Option<String>,
    /// The number of this machine's first host
    #[arg(long, value_name = "N", requires = "plan", help_heading = ACROSS)]
    first_host: Option<u32>,
}

const ACROSS: &str = "Across machines";

#[derive(Clone, Debug, clap::Args)]
pub struct NewPlan {
    /// A new folder for the plan, to copy to every machine; it holds all of the lab's keys
    #[arg(long)]
    dir: PathBuf,
    /// The machine of each controller
    #[arg(long, value_name = "NAME,..", value_delimiter = ',', value_parser = machine, required = true)]
    controllers: Vec<String>,
    /// The machine of each of three etcd members [default: the embedded ledger]
    #[arg(long, value_name = "NAME,..", value_delimiter = ',', value_parser = machine)]
    etcd: Vec<String>,
}

impl NewPlan {
    fn run(self) -> Result<()> {
        let Self { dir, controllers, etcd } = self;
        let ledger = if etcd.is_empty() { LedgerKind::Embedded } else { LedgerKind::Etcd };
        ledger.check_controllers(controllers.len())?;
        if etcd.len() != ledger.members() {
            bail!(Problem::invalid(format!("--etcd names three machines, not {}", etcd.len())));
        }
        if dir.read_dir().is_ok_and(|mut entries| entries.next().is_some()) {
            bail!(Problem::invalid(format!("{} is not empty", dir.display())));
        }
        let machines = etcd.iter().chain(&controllers).enumerate();
        let mut addresses = machines.map(|(slot, machine)| Address::in_slot(machine, slot));
        let members = addresses.by_ref().take(etcd.len()).collect();
        Plan::create(&dir, addresses.collect(), members)?;
        eprintln!("Clients of this lab use {}", dir.join(CLIENT_FILE).display());
        Ok(())
    }
}

impl Command {
    pub async fn run(self) -> Result<()> {
        match self {
            Self::Up(up) => up.run().await,
            Self::Plan(plan) => plan.run(),
            Self::Power(power) => power.run().await,
            Self::Ipmitool(tool) => tool.run().await,
            Self::Reap(marks) => marks.reap_at_end_of_input().await,
            Self::Gateway => crate::network::serve_gateway().await,
        }
    }
}

impl Up {
    async fn run(self) -> Result<()> {
        let Self { hosts, link, host_memory, ledger, controllers, witness, .. } = self;
        let share = match (self.plan, self.machine, self.first_host) {
            (Some(plan), Some(machine), Some(first_host)) => {
                Some(Share { plan, machine, first_host })
            }
            _ => None,
        };
        let defaults = LabConfig {
            vm_folders: self.vm_folder,
            vm_bridges: self.vm_bridge,
            fence: self.fence,
            ..LabConfig::new(self.dir, std::env::current_exe()?)
        };
        let config =
            LabConfig { hosts, link, host_memory, ledger, controllers, witness, share, ..defaults };
        let mut interruption = std::pin::pin!(interrupted());
        let cluster = tokio::select! {
            cluster = Cluster::start(config) => cluster?,
            () = &mut interruption => return Ok(()),
        };
        let mut orphans = Orphans::adopt()?;
        // A reader that has gone is no reason to end the lab.
        let _ = writeln!(
            std::io::stderr(),
            "The lab is ready, and Ctrl-C ends it. In another shell:\n  export STILLPOINT_CONFIG={}",
            cluster.lab_file().display()
        );
        tokio::select! {
            () = interruption => {}
            () = orphans.keep_collecting() => {}
            never = cluster.serve_switches() => match never {},
        }
        cluster.shutdown().await?;
        orphans.collect();
        Ok(())
    }
}

fn machine(text: &str) -> Result<String> {
    let is_label = |label: &str| {
        !label.is_empty() && label.bytes().all(|it| it.is_ascii_alphanumeric() || it == b'-')
    };
    ensure!(text.split('.').all(is_label), "a machine is a DNS name or an IPv4 address");
    Ok(text.into())
}
