//! The one binary: the daemons, the command-line client, the lab, and each guest's process.

mod allocator;
mod client;
mod daemon;
mod exit;
mod flags;
mod host_command;
mod reference;
mod runtime;
mod setup;
mod terminal;

use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::Result;
use clap::{CommandFactory, Parser, Subcommand};
use stillpoint_api::{MachineKind, variant};

use crate::client::{Session, token};
use crate::host_command::HostCommand;
use crate::runtime::{on_all_cores, on_one_thread};

const AFTER_HELP: &str = "\
Exit codes: 0 done, 1 failed or a promise broke, 2 bad usage or input, 3 refused.";

#[derive(Parser)]
#[command(name = "stillpoint", version, about, after_help = AFTER_HELP)]
struct Cli {
    /// A client's JSON file, such as a lab's lab.json [env: STILLPOINT_CONFIG]; or a daemon's TOML
    #[arg(long, global = true, value_name = "FILE", help_heading = "Global options")]
    config: Option<PathBuf>,
    /// Print the result as JSON
    #[arg(long, global = true, help_heading = "Global options")]
    json: bool,
    #[command(subcommand)]
    command: Command,
}

#[derive(Subcommand)]
enum Command {
    /// Watch a small drain under a storm of pauses, on this machine
    Demo {
        /// synthetic, the stand-in; or qemu, for small Linux VMs
        #[arg(long, value_parser = variant::<MachineKind>, default_value = "synthetic")]
        machine: MachineKind,
    },
    #[command(flatten)]
    Client(client::Command),
    /// Back up a running VM's disks, and restore them on any host
    #[command(subcommand)]
    Backup(client::backup::Command),
    #[command(flatten)]
    Setup(setup::Command),
    /// Make and revoke tokens
    #[command(subcommand)]
    Token(token::Command),
    /// Run a host's daemon; or list, cordon and retire hosts
    Host(HostCommand),
    /// Run a controller
    Controller(daemon::controller::Daemon),
    /// Run one member of the etcd cluster that holds a fleet's ledger
    EtcdMember(stillpoint_etcd_member::Args),
    /// Start clusters on this machine, and play scenarios on them
    #[command(subcommand)]
    Lab(Lab),
    /// Pause and resume contended guests on real threads, and watch for hangs and stray steps
    Soak(stillpoint_soak::Args),
    /// Print the API's OpenAPI document
    Openapi,
    /// Print completions for a shell
    Completions { shell: clap_complete::Shell },
    /// Write the lists in cli.md and settings.md of this folder
    #[command(hide = true)]
    Reference { docs: PathBuf },
    #[command(hide = true)]
    Withdraw,
    #[command(hide = true)]
    TimePatch(client::rollout::timer::TimePatch),
    #[command(hide = true)]
    RelayOutput,
}

#[derive(Subcommand)]
enum Lab {
    #[command(flatten)]
    Cluster(stillpoint_lab::Command),
    /// Play each fault on each node at each step of a handoff (needs the failpoints feature)
    Table(stillpoint_table::TableArgs),
    /// Play a scenario on a new cluster, check the promises and report
    Run(stillpoint_scenario::RunArgs),
    /// Check a recorded history against the promises
    Check(stillpoint_scenario::CheckArgs),
    /// Play scenarios with random faults until enough guests have moved
    Campaign(stillpoint_scenario::CampaignArgs),
    /// Print when this machine's guests executed, for `lab check --witness`
    Witness(stillpoint_scenario::WitnessArgs),
    /// Drain a fleet of lightweight hosts through real controllers and etcd, and report as JSON
    Swarm(stillpoint_swarm::SwarmArgs),
    #[command(hide = true)]
    SwarmWorker(stillpoint_swarm::WorkerArgs),
}

fn main() -> ExitCode {
    // Before anything else is touched: there may be thousands of guests, and each must stay small.
    if std::env::args_os().nth(1).is_some_and(|verb| verb == stillpoint_supervisor::SUBCOMMAND) {
        let args = || std::env::args_os().skip(2);
        return match stillpoint_supervisor::Badge::names_machine(args().len()) {
            true => stillpoint_qemu::main(args()),
            false => stillpoint_synthetic::main(args()),
        };
    }
    if let Some(failure) = daemon::switches::become_tool_if_asked() {
        return failure;
    }
    stillpoint_os::receive_signals();
    stillpoint_os::allow_all_open_files();
    if daemon::host::wait_for_shutdown_if_asked() {
        return ExitCode::SUCCESS;
    }
    let cli = match daemon::settings::complete(Cli::command(), std::env::args_os().collect()) {
        Ok(arguments) => Cli::parse_from(arguments),
        Err(problem) => return exit::report(&problem.into(), false),
    };
    let json = cli.json;
    let outcome = cli.run().and_then(|code| terminal::check_printed().map(|()| code));
    outcome.unwrap_or_else(|error| exit::report(&error, json))
}

impl Cli {
    fn run(self) -> Result<ExitCode> {
        let session = || Session::open(self.config.clone(), self.json);
        match self.command {
            Command::Client(command) => on_one_thread(command.run(&session()?))?,
            Command::Backup(command) => on_one_thread(command.run(self.json, session))?,
            Command::Setup(command) => command.run(self.json, session)?,
            Command::Token(token::Command::Verb(verb)) => on_one_thread(verb.run(&session()?))?,
            Command::Token(token::Command::Sign(sign)) => sign.run(self.json)?,
            Command::Host(HostCommand::Verb(verb)) => on_one_thread(verb.run(&session()?))?,
            Command::Host(HostCommand::Daemon(host)) => host.run()?,
            Command::Controller(controller) => controller.run()?,
            Command::EtcdMember(member) => daemon::etcd_member::run(member)?,
            Command::Lab(Lab::Cluster(command)) => on_all_cores(command.run())?,
            Command::Lab(Lab::Table(table)) => return on_all_cores(table.run(self.json)),
            Command::Lab(Lab::Run(run)) => {
                allocator::prefer_speed();
                return on_all_cores(run.run(self.json));
            }
            Command::Lab(Lab::Check(check)) => return check.run(self.json),
            Command::Lab(Lab::Campaign(campaign)) => return on_all_cores(campaign.run(self.json)),
            Command::Lab(Lab::Witness(witness)) => witness.run()?,
            Command::Lab(Lab::Swarm(swarm)) => {
                allocator::prefer_speed();
                return on_all_cores(swarm.run());
            }
            Command::Lab(Lab::SwarmWorker(worker)) => {
                allocator::prefer_speed();
                on_one_thread(worker.run())?
            }
            Command::Demo { machine } => {
                return on_all_cores(stillpoint_scenario::demo(machine, self.json));
            }
            Command::Soak(args) => return Ok(stillpoint_soak::run(&args, self.json)),
            Command::Withdraw => on_one_thread(client::withdrawer::run())?,
            Command::TimePatch(timer) => timer.run()?,
            Command::RelayOutput => client::rollout::relay::run()?,
            Command::Openapi => terminal::print(format!("{:#}", stillpoint_server::openapi())),
            Command::Reference { docs } => reference::write(&Self::command(), &docs)?,
            Command::Completions { shell } => {
                let mut script = Vec::new();
                clap_complete::generate(shell, &mut Self::command(), "stillpoint", &mut script);
                terminal::print(String::from_utf8(script)?);
            }
        }
        Ok(ExitCode::SUCCESS)
    }
}
