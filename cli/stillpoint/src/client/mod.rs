//! The commands that call a cluster's API.

pub mod backup;
mod check;
mod disk;
mod drain;
mod events;
mod fence;
mod guest;
pub mod host;
mod keys;
mod migration;
mod placement;
mod rebalance;
pub mod rollout;
mod snapshot;
pub mod token;
mod unclaimed;
pub mod waiting;
pub mod withdrawer;

use std::fmt::Display;
use std::path::PathBuf;

use anyhow::Result;
use clap::{Args, Subcommand};
use serde::Serialize;
use stillpoint_api::{Filter, Page, Problem};
use stillpoint_http::{Client, ClientConfig};

use crate::terminal::{self, Table};

#[derive(Subcommand)]
pub enum Command {
    /// Create, inspect, pause and resume guests
    #[command(subcommand)]
    Guest(guest::Command),
    /// Move a guest to another host
    Migrate(migration::Migrate),
    /// List, watch and cancel migrations
    #[command(subcommand)]
    Migration(migration::Command),
    /// Empty hosts, and say when each is safe to reboot
    Drain(Box<drain::Command>),
    /// Patch hosts in turn: empty each, run your command, and fill it again
    #[command(subcommand)]
    Rollout(rollout::Command),
    /// Even out hosts' use of memory, as after a rollout
    Rebalance(Box<rebalance::Command>),
    /// Manage the snapshots that `guest snapshot` takes
    #[command(subcommand)]
    Snapshot(snapshot::Command),
    /// List VMs' local disks, and remove leftovers
    #[command(subcommand)]
    Disk(disk::Command),
    /// Print what has happened, and who did it
    Events(events::Command),
    /// Rotate the cluster's authority and token key
    #[command(subcommand)]
    Keys(keys::Command),
    /// List racks, and set their uplinks
    #[command(subcommand)]
    Rack(placement::RackCommand),
}

impl Command {
    pub async fn run(self, session: &Session) -> Result<()> {
        match self {
            Self::Guest(command) => command.run(session).await,
            Self::Migrate(command) => command.run(session).await,
            Self::Migration(command) => command.run(session).await,
            Self::Drain(command) => command.run(session).await,
            Self::Rebalance(command) => command.run(session).await,
            Self::Rollout(command) => command.run(session).await,
            Self::Disk(command) => command.run(session).await,
            Self::Events(command) => command.run(session).await,
            Self::Keys(command) => command.run(session).await,
            Self::Rack(command) => command.run(session).await,
            Self::Snapshot(command) => command.run(session).await,
        }
    }
}

/// A cluster to call, and how to print what it answers.
pub struct Session {
    pub client: Client,
    pub config: ClientConfig,
    /// The file that `config` came from.
    path: PathBuf,
    json: bool,
}

impl Session {
    pub fn open(config: Option<PathBuf>, json: bool) -> Result<Self> {
        let path = config.or_else(|| std::env::var_os("STILLPOINT_CONFIG").map(Into::into));
        let path = path.ok_or_else(|| {
            Problem::invalid("name the cluster's config file with --config or STILLPOINT_CONFIG")
        })?;
        let config = ClientConfig::load(&path)?;
        Ok(Self { client: Client::new(&config)?, config, path, json })
    }

    pub fn show<T: Serialize, D: Display>(&self, reply: &T, for_people: impl FnOnce(&T) -> D) {
        terminal::show(self.json, reply, for_people);
    }

    /// `L` is the list's JSON form, and `headings` are separated by spaces.
    fn show_list<L: From<Page<T>> + Serialize, T>(
        &self,
        page: Page<T>,
        headings: &str,
        add_row: impl Fn(&mut Table, &T),
    ) {
        self.show_page(page, L::from, headings, add_row);
    }

    fn show_page<L: Serialize, T>(
        &self,
        page: Page<T>,
        to_json: impl FnOnce(Page<T>) -> L,
        headings: &str,
        add_row: impl Fn(&mut Table, &T),
    ) {
        if self.json {
            return terminal::print_json(&to_json(page));
        }
        note_awaited(&page.awaited);
        let headings: Vec<_> = headings.split(' ').collect();
        let mut table = Table::default();
        table.row(&headings.iter().map(|heading| heading as &dyn Display).collect::<Vec<_>>());
        page.items.iter().for_each(|item| add_row(&mut table, item));
        terminal::print(table);
        if let Some(next) = page.next {
            terminal::note(format!("There are more: add --after {}", terminal::Tame(next)));
        }
    }
}

/// The flags of every `list`.
#[derive(Args)]
pub struct Narrowing {
    /// Only what is on this host, or moves from or to it
    #[arg(long)]
    host: Option<String>,
    /// Only what concerns this guest
    #[arg(long)]
    guest: Option<String>,
    /// Only what has this state, phase or outcome
    #[arg(long)]
    state: Option<String>,
    /// Show at most this many
    #[arg(long, value_name = "N")]
    limit: Option<u32>,
    /// Go on where a list that was cut short by --limit ended
    #[arg(long, value_name = "NEXT")]
    after: Option<String>,
}

impl From<Narrowing> for Filter {
    fn from(Narrowing { host, guest, state, limit, after }: Narrowing) -> Self {
        Self { host, guest, state, limit, after, ..Self::default() }
    }
}

/// The flags of a list whose items have labels.
#[derive(Args)]
pub struct Labelled {
    #[command(flatten)]
    narrowing: Narrowing,
    /// Only what has this label. May be repeated
    #[arg(long, value_name = "KEY=VALUE")]
    label: Vec<String>,
}

impl From<Labelled> for Filter {
    fn from(Labelled { narrowing, label }: Labelled) -> Self {
        Self { label: (!label.is_empty()).then(|| label.join(",")), ..narrowing.into() }
    }
}

#[derive(Args)]
pub struct Repeatable {
    /// Makes the command safe to repeat: a repeat under the same id gets the first answer
    #[arg(long, value_name = "ID")]
    request_id: Option<String>,
}

fn note_awaited(hosts: &[String]) {
    if !hosts.is_empty() {
        let hosts = terminal::Tame(hosts.join(", "));
        terminal::note(format!("The list may be short: the ledger has not heard from {hosts}"));
    }
}

fn or_dash(value: Option<impl Display>) -> String {
    value.map_or_else(|| "-".into(), |value| value.to_string())
}
