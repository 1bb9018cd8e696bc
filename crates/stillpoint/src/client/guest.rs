//! `guest`.

use anyhow::{Result, ensure};
use clap::{Args, Subcommand};
use stillpoint_api::{
    Content, Guest, GuestState, GuestSummary, Limit, NewGuest, Rate, Size, Span, Workload,
};
use stillpoint_http::{Deleted, GuestList, Once, Plain, Released, Renew, Resume, Wake};

use super::{Narrowing, Repeatable, Session, hold, or_dash, snapshot};
use crate::exit::Unfinished;
use crate::flags::variant;
use crate::terminal::{Table, Tame, bytes, seconds, word};

#[derive(Subcommand)]
pub enum Command {
    /// Start a guest, and wait until its memory is filled
    Create(Box<Create>),
    /// List guests
    List(Narrowing),
    /// Show a guest, and why it is not running
    Show { guest: String },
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
    /// Save a guest's memory to a file on its host
    Snapshot(Target),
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
                session.show(&client.create_guest(create.into_request()).await?, created);
            }
            Self::List(narrowing) => {
                let page = client.guests(narrowing.into()).await?;
                session.show_list::<GuestList, _>(page, "NAME HOST VCPUS MEMORY ID NOTE", add_row);
            }
            Self::Show { guest } => session.show(&client.guest(&guest).await?, describe),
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
            }
            Self::Resume { target, epoch, pause_request_id } => {
                let request_id = target.request_id();
                let resume = Resume { epoch, pause_request_id, request_id, ..Resume::default() };
                session.show(&client.resume(&target.guest, resume).await?, released);
            }
            Self::Suspend(target) => {
                let suspended = client.suspend(&target.guest, target.plain()).await?;
                session.show(&suspended, |it| format!("suspended at epoch {}", it.epoch));
            }
            Self::Wake { target, epoch } => {
                let wake = Wake { request_id: target.request_id(), ..Wake::at(epoch) };
                session.show(&client.wake(&target.guest, wake).await?, released);
            }
            Self::Reboot(target) => {
                let accepted = client.reboot(&target.guest, target.plain()).await?;
                session.show(&accepted, |it| format!("reboot accepted at epoch {}", it.epoch));
            }
            Self::Snapshot(target) => {
                let once = Once { request_id: target.request_id() };
                session.show(&client.take_snapshot(&target.guest, once).await?, snapshot::describe);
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

#[derive(Args)]
pub struct Create {
    name: String,
    /// From 2 to 64
    #[arg(long, value_name = "N", default_value_t = 2)]
    vcpus: u16,
    #[arg(long, value_name = "SIZE", default_value = "64MiB")]
    memory: Size,
    /// Where to start it [default: a host with room]
    #[arg(long)]
    host: Option<String>,
    /// running, paused or suspended [default: running]
    #[arg(long, value_parser = variant::<GuestState>)]
    state: Option<GuestState>,
    #[command(flatten)]
    repeatable: Repeatable,
    #[command(flatten, next_help_heading = "Workload")]
    workload: WorkloadFlags,
}

#[derive(Args)]
struct WorkloadFlags {
    /// The share of pages that are not zero
    #[arg(long, value_name = "SHARE", default_value_t = Workload::default().fill)]
    fill: f64,
    /// random, or mixed, which compresses about 2:1
    #[arg(long, value_parser = variant::<Content>, default_value = "random")]
    content: Content,
    /// The share of pages that get written
    #[arg(long, value_name = "SHARE", default_value_t = Workload::default().working_set)]
    working_set: f64,
    /// The Zipf exponent over the working set
    #[arg(long, default_value_t = Workload::default().skew)]
    skew: f64,
    /// How often other pages become the hot ones
    #[arg(long, value_name = "DURATION")]
    drift: Option<Span>,
    /// Page writes a second times 4 KiB, or `max`
    #[arg(long, value_name = "RATE", default_value_t = Workload::default().write_rate)]
    write_rate: Limit<Rate>,
    /// The bytes that one write changes, 8 to 4096
    #[arg(long, value_name = "N", default_value_t = Workload::default().write_bytes)]
    write_bytes: u16,
    /// The mean running time between the guest's own reboots
    #[arg(long, value_name = "DURATION", default_value = "never")]
    reboot_every: Limit<Span>,
    /// Seeds the content [default: the guest's id]
    #[arg(long, value_name = "N")]
    seed: Option<u64>,
}

impl Create {
    fn into_request(self) -> NewGuest {
        let Self { name, vcpus, memory, host, state, repeatable, workload: flags } = self;
        let workload = Workload {
            seed: flags.seed,
            fill: flags.fill,
            content: flags.content,
            working_set: flags.working_set,
            skew: flags.skew,
            drift: flags.drift,
            write_rate: flags.write_rate,
            write_bytes: flags.write_bytes,
            reboot_every: flags.reboot_every,
        };
        let request_id = repeatable.request_id;
        NewGuest { host, state, request_id, workload, ..NewGuest::new(name, vcpus, memory) }
    }
}

pub fn created(guest: &Guest) -> Tame<String> {
    Tame(format!("created {} on {}, with id {}", guest.name, guest.host, guest.id))
}

fn released(released: &Released) -> String {
    match released.holds_left {
        0 => word(&released.state),
        1 => format!("{}; 1 hold is left", word(&released.state)),
        left => format!("{}; {left} holds are left", word(&released.state)),
    }
}

fn add_row(table: &mut Table, guest: &GuestSummary) {
    let note = guest.lost.then_some("lost").or(guest.migration.as_ref().map(|_| "moving"));
    let memory = bytes(guest.memory_bytes);
    table.row(&[&guest.name, &guest.host, &guest.vcpus, &memory, &guest.id, &or_dash(note)]);
}

fn describe(guest: &Guest) -> String {
    let mut facts = Table::default();
    facts
        .row(&[&"name", &guest.name])
        .row(&[&"id", &guest.id])
        .row(&[&"host", &guest.host])
        .row(&[&"pid", &or_dash(guest.pid)])
        .row(&[&"size", &format!("{} vCPUs, {}", guest.vcpus, bytes(guest.memory_bytes))])
        .row(&[&"state", &word(&guest.state)])
        .row(&[&"epoch", &guest.epoch])
        .row(&[&"steps", &guest.steps.iter().sum::<u64>()])
        .row(&[&"reboots", &guest.reboots])
        .row(&[&"moves", &guest.moves]);
    match why_not_running(guest).as_slice() {
        [] => facts.to_string(),
        reasons => format!("{facts}\n\nIt is not running, because:\n  {}", reasons.join("\n  ")),
    }
}

fn why_not_running(guest: &Guest) -> Vec<String> {
    let name = Tame(&guest.name);
    let mut reasons = Vec::new();
    if guest.state == GuestState::Lost {
        reasons.push("its process is gone".into());
    }
    if let Some(epoch) = guest.suspended_at {
        reasons.push(format!("it was suspended at epoch {epoch}"));
        reasons.push(format!("  to end that: stillpoint guest wake {name} --epoch {epoch}"));
    }
    for hold in &guest.holds {
        let (epoch, kind, holder) = (hold.epoch, word(&hold.kind), Tame(&hold.holder));
        let until = match (hold.ttl_left_s, kind.as_str()) {
            (Some(left), _) => format!("it lapses in {} unless it is renewed", seconds(left)),
            (None, "pause") => "it lasts until it is resumed".into(),
            (None, "reboot") => "the reset runs when nothing else stops the guest".into(),
            (None, _) => "it ends by itself".into(),
        };
        let age = seconds(hold.age_s);
        reasons.push(format!("{holder} took a {kind} hold at epoch {epoch}, {age} ago; {until}"));
        if kind == "pause" {
            reasons.push(format!("  to end that: stillpoint guest resume {name} --epoch {epoch}"));
        }
    }
    reasons
}
