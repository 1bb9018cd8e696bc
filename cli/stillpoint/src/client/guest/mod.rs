//! `guest`.

pub mod change;
mod console;
mod create;
pub mod describe;
mod hardware;
mod hold;
mod import;
mod maintenance;
mod nic;
mod outdated;
mod power;
mod show;
pub mod takeover;
mod vm;

use std::collections::HashMap;

use anyhow::{Result, ensure};
use clap::{Args, Subcommand};
use futures_util::future::join_all;
use stillpoint_api::{Filter, Limit, Recover, Span};
use stillpoint_http::{Deleted, GuestList, History, Plain, Renew, Resume, Wake};

use self::create::Create;
use self::describe::{
    add_row, chronicle, recovered, refuse_if_lost, released, show_created, warn_unless_durable,
};
use super::placement::SetGuest;
use super::waiting::start;
use super::{Labelled, Repeatable, Session, snapshot};
use crate::exit::Unfinished;
use crate::terminal::{Tame, word};

/// The longest list whose run states are shown.
const MAX_ASKED: usize = 200;

#[derive(Subcommand)]
pub enum Command {
    /// Start a guest, and wait until its memory is filled
    Create(Box<Create>),
    /// Make a VM of a libvirt domain, running or from its XML, and name all that is not carried over
    Import(Box<import::Import>),
    /// Give a running VM to its host's libvirt
    Export(takeover::Export),
    /// List guests
    List {
        #[command(flatten)]
        narrowing: Labelled,
        /// Only those that a move would renew: of another build, or on a QEMU that has been replaced
        #[arg(long)]
        outdated: bool,
    },
    /// Change a guest's labels and rules, or a stopped VM's size and disks
    Set(Box<SetGuest>),
    /// Show a guest, and why it is not running
    Show { guest: String },
    /// Show a guest's latest changes of run state
    History { guest: String },
    /// End a guest for good
    Delete { guest: String },
    /// Hold a guest still, until it is resumed or while a command runs
    Pause(hold::Command),
    /// Give a hold a new time to live
    Renew {
        #[command(flatten)]
        target: Target,
        /// The epoch that `pause` printed
        #[arg(long)]
        epoch: u64,
        /// How long the hold lasts from now, or `forever`
        #[arg(long, value_name = "DURATION")]
        ttl: Limit<Span>,
    },
    /// End one hold
    Resume {
        #[command(flatten)]
        target: Target,
        /// The epoch that `pause` printed
        #[arg(long, required_unless_present = "pause_request_id")]
        epoch: Option<u64>,
        /// The pause's request id instead, which also cancels a pause that is still in transit
        #[arg(long, value_name = "ID", conflicts_with = "epoch")]
        pause_request_id: Option<String>,
    },
    /// Put a guest to sleep
    Suspend(Target),
    /// End a suspension
    Wake {
        #[command(flatten)]
        target: Target,
        /// The epoch that `suspend` printed
        #[arg(long)]
        epoch: u64,
    },
    /// Reset a guest, as soon as it could otherwise run
    Reboot(Target),
    /// Press a guest's power button, and wait until it is off
    Shutdown(power::Shutdown),
    /// Boot a stopped guest
    Start(power::Start),
    /// Show a guest's notice of a drain, or acknowledge it
    Maintenance(maintenance::Command),
    /// Join this terminal to a VM's serial port, until Ctrl-]
    Console { guest: String },
    /// Save a guest's memory to a file on its host
    Snapshot {
        #[command(flatten)]
        target: Target,
        /// Give up rather than hold the guest for longer [default: 30s]
        #[arg(long, value_name = "DURATION")]
        max_hold: Option<Span>,
    },
    /// Bring a lost guest back from its saved copy, with its id, holds and run state
    Recover {
        #[command(flatten)]
        target: Target,
        /// Where to start it [default: any host that can take it]
        #[arg(long)]
        host: Option<String>,
        /// Go on if this host does not answer. If it has the guest, the guest will run twice
        #[arg(long, value_name = "HOST", value_delimiter = ',')]
        excuse: Vec<String>,
        /// State that this host's machine is off, or has been since it fell silent
        #[arg(long, value_name = "HOST", value_delimiter = ',')]
        powered_off: Vec<String>,
        /// It has no saved copy: boot a new guest from its definition, under its name
        #[arg(long)]
        afresh: bool,
        /// If its current local disks are gone, start from the copy on --host, and lose later writes
        #[arg(long, requires = "host")]
        accept_older_disks: bool,
    },
    /// Check a guest's running checksum against all of its memory
    Checksum { guest: String },
}

#[derive(Args)]
pub struct Target {
    /// The guest's name or id
    pub guest: String,
    #[command(flatten)]
    pub repeatable: Repeatable,
}

impl Target {
    fn request_id(&self) -> Option<String> {
        self.repeatable.request_id.clone()
    }

    fn plain(&self) -> Plain {
        Plain { request_id: self.request_id(), ..Plain::default() }
    }
}

impl Command {
    pub async fn run(self, session: &Session) -> Result<()> {
        let client = &session.client;
        match self {
            Self::Create(create) => {
                let guest = start("guest", client.create_guest(create.into_request()?)).await?;
                show_created(session, &guest)?;
            }
            Self::Import(import) => import.run(session).await?,
            Self::Export(export) => export.run(session).await?,
            Self::List { narrowing, outdated } => list(session, narrowing.into(), outdated).await?,
            Self::Set(set) => set.run(session).await?,
            Self::Show { guest } => show::show(session, guest).await?,
            Self::History { guest } => {
                session.show(&History { events: client.history(&guest).await? }, chronicle);
            }
            Self::Delete { guest } => {
                client.delete_guest(&guest).await?;
                let deleted = Deleted { deleted: guest };
                session.show(&deleted, |it| format!("deleted {}", Tame(&it.deleted)));
            }
            Self::Pause(pause) => pause.run(session).await?,
            Self::Renew { target, epoch, ttl } => {
                let renew = Renew { request_id: target.request_id(), ..Renew::new(epoch, ttl) };
                let renewed = client.renew(&target.guest, renew).await?;
                session.show(&renewed, |_| format!("renewed the hold at epoch {epoch}: {ttl}"));
                warn_unless_durable(renewed.durable);
            }
            Self::Resume { target, epoch, pause_request_id } => {
                let request_id = target.request_id();
                let resume = Resume { epoch, pause_request_id, request_id, ..Resume::default() };
                let ended = client.resume(&target.guest, resume).await?;
                session.show(&ended, released);
                warn_unless_durable(ended.durable);
            }
            Self::Suspend(target) => {
                let suspended = client.suspend(&target.guest, target.plain()).await?;
                session.show(&suspended, |it| format!("suspended at epoch {}", it.epoch));
                warn_unless_durable(suspended.durable);
            }
            Self::Wake { target, epoch } => {
                let wake = Wake { request_id: target.request_id(), ..Wake::at(epoch) };
                let ended = client.wake(&target.guest, wake).await?;
                session.show(&ended, released);
                warn_unless_durable(ended.durable);
            }
            Self::Reboot(target) => {
                let accepted = client.reboot(&target.guest, target.plain()).await?;
                session.show(&accepted, |it| format!("reboot accepted at epoch {}", it.epoch));
                warn_unless_durable(accepted.durable);
            }
            Self::Shutdown(shutdown) => shutdown.run(session).await?,
            Self::Start(start) => start.run(session).await?,
            Self::Maintenance(command) => command.run(session).await?,
            Self::Console { guest } => console::attach(client, &guest).await?,
            Self::Snapshot { target, max_hold } => {
                let taken = snapshot::take(client, &target.guest, target.request_id(), max_hold);
                session.show(&taken.await?, snapshot::describe);
            }
            Self::Recover { target, host, excuse, powered_off, afresh, accept_older_disks } => {
                let order = Recover {
                    host,
                    excuse,
                    powered_off,
                    afresh,
                    accept_older_disks,
                    request_id: target.request_id(),
                };
                let answer = start("guest", client.recover(&target.guest, order)).await?;
                refuse_if_lost(&answer.guest)?;
                session.show(&answer, recovered);
            }
            Self::Checksum { guest } => {
                let sums = client.checksum(&guest).await?;
                session
                    .show(&sums, |it| format!("running  {}\nmemory   {}", it.running, it.memory));
                ensure!(sums.running == sums.memory, Unfinished("the checksums differ".into()));
            }
        }
        Ok(())
    }
}

/// The ledger does not know run states, so for a short list each guest's host is asked.
async fn list(session: &Session, filter: Filter, only_outdated: bool) -> Result<()> {
    let mut page = session.client.guests(filter).await?;
    if only_outdated {
        page.items = outdated::among(&session.client, page.items).await;
    }
    let asked = if session.json || page.items.len() > MAX_ASKED { &[][..] } else { &page.items };
    let guests = join_all(asked.iter().map(|guest| session.client.guest(&guest.id))).await;
    let states: HashMap<_, _> = (asked.iter().zip(guests))
        .map(|(asked, guest)| {
            (asked.id.clone(), guest.map_or_else(|no| word(&no.code), |guest| word(&guest.state)))
        })
        .collect();
    session.show_list::<GuestList, _>(page, "NAME HOST STATE VCPUS MEMORY ID", |table, guest| {
        add_row(table, guest, states.get(&guest.id).map(String::as_str));
    });
    Ok(())
}
