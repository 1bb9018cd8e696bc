//! `drain`.

pub(super) mod describe;
mod watch;

use std::path::{Path, PathBuf};

use anyhow::Result;
use clap::{Args, Subcommand};
use stillpoint_api::{IfStuck, NewDrain, Problem, Span, variant};
use stillpoint_http::DrainList;

use self::describe::{describe, headline};
use self::watch::{Patience, watch};
use super::migration::Limits;
use super::waiting::{ride_out, start};
use super::{Narrowing, Repeatable, Session};
use crate::exit::Unfinished;
use crate::flags::{distinct_labels, label};
use crate::terminal::word;

#[derive(Args)]
#[command(subcommand_negates_reqs = true)]
pub struct Command {
    #[command(subcommand)]
    verb: Option<Verb>,
    #[command(flatten)]
    start: Start,
}

#[derive(Subcommand)]
enum Verb {
    /// List recent drains
    List(Narrowing),
    /// Show a drain's hosts and blockers
    Show { id: String },
    /// Show a drain's progress until it ends
    Watch {
        id: String,
        #[command(flatten)]
        patience: Patience,
    },
    /// Stop a drain. Its hosts stay cordoned
    Cancel { id: String },
}

/// Which hosts to empty, and how.
#[derive(Args)]
pub struct Order {
    /// The hosts to empty
    #[arg(value_name = "HOST", required_unless_present_any = ["hosts_file", "label"])]
    hosts: Vec<String>,
    /// Also the hosts in this file, one a line, with # for comments; - is stdin
    #[arg(long, value_name = "FILE")]
    hosts_file: Option<PathBuf>,
    /// Also every host that has this label. If repeated, all of them
    #[arg(long, value_name = "KEY=VALUE", value_parser = label)]
    label: Vec<(String, String)>,
    /// Why, for those who see its cordons
    #[arg(long, value_name = "TEXT")]
    reason: Option<String>,
    /// Empty at most this many hosts at a time
    #[arg(long, value_name = "N")]
    max_hosts_at_once: Option<u32>,
    /// Move guests to these hosts first, such as those already patched
    #[arg(long, value_name = "HOST|KEY=VALUE", value_delimiter = ',')]
    prefer: Vec<String>,
    /// Never move guests to these hosts, such as those to be drained next
    #[arg(long, value_name = "HOST|KEY=VALUE", value_delimiter = ',')]
    avoid: Vec<String>,
    #[command(flatten)]
    limits: Limits,
    /// Raise the blackout limit up to this, for a guest that writes too fast for it
    #[arg(long, value_name = "DURATION")]
    blackout_ceiling: Option<Span>,
    /// If that is not enough: wait, or pause the guest for the rest of its move
    #[arg(long, value_name = "wait|pause|restart", default_value = "wait", value_parser = variant::<IfStuck>)]
    if_stuck: IfStuck,
    /// The most migrations at once
    #[arg(long, value_name = "N")]
    max_in_flight: Option<u32>,
    /// The most migrations at once to any one host
    #[arg(long, value_name = "N")]
    per_destination: Option<u32>,
    /// Force this many copies at once from each host, which then share its link
    #[arg(long, value_name = "N")]
    per_host: Option<u32>,
    /// First take over the hosts' running libvirt domains, as `guest import --live` does
    #[arg(long)]
    import: bool,
    #[command(flatten)]
    terms: super::guest::takeover::Terms,
    #[command(flatten)]
    repeatable: Repeatable,
}

#[derive(Args)]
struct Start {
    #[command(flatten)]
    order: Order,
    /// Wait for no guest's notice, as when a host is failing. Off by default, since tenants rely on it
    #[arg(long)]
    urgent: bool,
    /// Say what would block the drain and how long it would take, and change nothing
    #[arg(long)]
    dry_run: bool,
    /// Print the drain's id and return at once
    #[arg(long)]
    detach: bool,
    #[command(flatten)]
    patience: Patience,
}

impl Command {
    pub async fn run(self, session: &Session) -> Result<()> {
        let client = &session.client;
        match self.verb {
            None => self.start.run(session).await?,
            Some(_) if self.start.dry_run => Err(Problem::invalid("--dry-run is for a new drain"))?,
            Some(Verb::List(narrowing)) => {
                let page = client.drains(narrowing.into()).await?;
                session.show_list::<DrainList, _>(page, "ID STATE PROGRESS", |table, drain| {
                    table.row(&[&drain.id, &word(&drain.state), &headline(drain, 0.0)]);
                });
            }
            Some(Verb::Show { id }) => session.show(&client.drain(&id).await?, describe),
            Some(Verb::Watch { id, patience }) => watch(session, &id, patience).await?,
            Some(Verb::Cancel { id }) => session.show(&client.cancel_drain(&id).await?, describe),
        }
        Ok(())
    }
}

impl Order {
    pub fn into_request(self) -> Result<NewDrain, Problem> {
        let listed = self.hosts_file.as_deref().map(hosts_in).transpose()?;
        let terms = stillpoint_api::ImportTerms::from(self.terms);
        if !self.import && terms != Default::default() {
            return Err(Problem::invalid("--bridge and --accept-loss go with --import"));
        }
        Ok(NewDrain {
            import: self.import.then_some(terms),
            hosts: [self.hosts, listed.unwrap_or_default()].concat(),
            labels: distinct_labels(self.label)?,
            reason: self.reason,
            max_hosts_at_once: self.max_hosts_at_once,
            prefer: self.prefer,
            avoid: self.avoid,
            per_destination: self.per_destination,
            per_host: self.per_host,
            deadline: self.limits.deadline,
            max_blackout: self.limits.max_blackout,
            blackout_ceiling: self.blackout_ceiling,
            if_stuck: self.if_stuck,
            max_in_flight: self.max_in_flight,
            dry_run: false,
            urgent: false,
            request_id: self.repeatable.request_id,
        })
    }
}

impl Start {
    async fn run(self, session: &Session) -> Result<()> {
        let new =
            NewDrain { dry_run: self.dry_run, urgent: self.urgent, ..self.order.into_request()? };
        let call = async |request_id| {
            session.client.start_drain(NewDrain { request_id, ..new.clone() }).await
        };
        let drain = start("drain", ride_out(&session.client, new.request_id.clone(), call)).await?;
        if self.dry_run {
            session.show(&drain, describe);
            if !drain.blockers.is_empty() {
                return Err(Unfinished("the drain would be blocked".into()).into());
            }
        } else if self.detach {
            session.show(&drain, |drain| drain.id.clone());
        } else {
            watch(session, &drain.id, self.patience).await?;
        }
        Ok(())
    }
}

fn hosts_in(file: &Path) -> Result<Vec<String>, Problem> {
    let text = match file.to_str() {
        Some("-") => std::io::read_to_string(std::io::stdin()),
        _ => std::fs::read_to_string(file),
    };
    let text =
        text.map_err(|cause| Problem::invalid(format!("cannot read {}: {cause}", file.display())))?;
    let lines = text.trim_start_matches('\u{feff}').split(['\r', '\n']);
    let names = lines.filter_map(|line| line.split('#').next()).map(str::trim);
    Ok(names.filter(|name| !name.is_empty()).map(Into::into).collect())
}
