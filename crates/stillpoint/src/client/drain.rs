//! `drain`.

use std::collections::HashSet;
use std::ops::ControlFlow;
use std::path::{Path, PathBuf};
use std::time::Instant;

use anyhow::Result;
use clap::{Args, Subcommand};
use stillpoint_api::{Drain, DrainState, Limit, NewDrain, Problem, Span};
use stillpoint_http::DrainList;

use super::migration::Limits;
use super::waiting::{follow, how_to_go_on, start};
use super::{Narrowing, Repeatable, Session, or_dash};
use crate::exit::Unfinished;
use crate::flags::label;
use crate::terminal::{self, Progress, Table, Tame, bytes, seconds, word};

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

#[derive(Args)]
struct Start {
    /// The hosts to empty
    #[arg(value_name = "HOST", required_unless_present_any = ["hosts_file", "label"])]
    hosts: Vec<String>,
    /// Also the hosts in this file, one a line, with # for comments; - is stdin
    #[arg(long, value_name = "FILE")]
    hosts_file: Option<PathBuf>,
    /// Also every host that has this label. If repeated, all of them
    #[arg(long, value_name = "KEY=VALUE", value_parser = label)]
    label: Vec<(String, String)>,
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
    /// The most migrations at once
    #[arg(long, value_name = "N")]
    max_in_flight: Option<u32>,
    /// The most migrations at once to any one host
    #[arg(long, value_name = "N")]
    per_destination: Option<u32>,
    /// Force this many copies at once from each host, which then share its link
    #[arg(long, value_name = "N")]
    per_host: Option<u32>,
    /// Say what would block the drain and how long it would take, and change nothing
    #[arg(long)]
    dry_run: bool,
    /// Print the drain's id and return at once
    #[arg(long)]
    detach: bool,
    #[command(flatten)]
    patience: Patience,
    #[command(flatten)]
    repeatable: Repeatable,
}

#[derive(Args)]
struct Patience {
    /// Stop waiting once the drain has been blocked for this long, or `forever`
    #[arg(long, value_name = "DURATION", default_value = "10s")]
    wait_blocked: Limit<Span>,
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
                    table.row(&[&drain.id, &word(&drain.state), &headline(drain)]);
                });
            }
            Some(Verb::Show { id }) => session.show(&client.drain(&id).await?, describe),
            Some(Verb::Watch { id, patience }) => watch(session, &id, patience).await?,
            Some(Verb::Cancel { id }) => session.show(&client.cancel_drain(&id).await?, describe),
        }
        Ok(())
    }
}

impl Start {
    async fn run(self, session: &Session) -> Result<()> {
        let listed = self.hosts_file.as_deref().map(hosts_in).transpose()?;
        let new = NewDrain {
            hosts: [self.hosts, listed.unwrap_or_default()].concat(),
            labels: self.label.into_iter().collect(),
            max_hosts_at_once: self.max_hosts_at_once,
            prefer: self.prefer,
            avoid: self.avoid,
            per_destination: self.per_destination,
            per_host: self.per_host,
            deadline: self.limits.deadline,
            max_blackout: self.limits.max_blackout,
            max_in_flight: self.max_in_flight,
            dry_run: self.dry_run,
            request_id: self.repeatable.request_id,
        };
        let drain = start("drain", session.client.start_drain(new)).await?;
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

/// Without `--json`, stdout gets one line for each host, the moment that it is safe, and no other.
async fn watch(session: &Session, id: &str, Patience { wait_blocked }: Patience) -> Result<()> {
    let mut bar = Progress::new();
    let (mut announced, mut blocked_since) = (HashSet::new(), None);
    let told = &mut announced;
    let look = move |drain: &Drain| {
        for host in drain.hosts.iter().filter(|host| host.safe_to_reboot) {
            if !session.json && told.insert(host.name.clone()) {
                bar.above(|| terminal::print(format!("{} is safe to reboot", Tame(&host.name))));
            }
        }
        match drain.state {
            DrainState::Done | DrainState::Cancelled => return ControlFlow::Break(()),
            DrainState::Running => blocked_since = None,
            DrainState::Blocked => {
                let blocked_for = blocked_since.get_or_insert_with(Instant::now).elapsed();
                if wait_blocked.0.is_some_and(|Span(patience)| blocked_for >= patience) {
                    return ControlFlow::Break(());
                }
            }
        }
        bar.show(drain.moved_bytes, drain.remaining_bytes, &headline(drain));
        ControlFlow::Continue(())
    };
    let drain = follow(("drain", id), async || session.client.drain(id).await, look).await?;
    if session.json {
        terminal::print_json(&drain);
    }
    let failure = match drain.state {
        DrainState::Done => {
            let untold = drain.hosts.iter().filter(|host| !announced.contains(&host.name));
            for host in untold.filter(|host| !host.safe_to_reboot) {
                let name = Tame(&host.name);
                terminal::note(format!(
                    "{name} is done, but not safe to reboot now; see `host list`"
                ));
            }
            let (time, size) = (seconds(drain.elapsed_s), bytes(drain.moved_bytes));
            terminal::note(format!(
                "drained in {time}; guests moved: {} ({size})",
                drain.moved_guests
            ));
            return Ok(());
        }
        DrainState::Cancelled => "the drain was cancelled; its hosts stay cordoned".into(),
        _ => format!("the drain is blocked\n{}\n{}", blockers(&drain), how_to_go_on("drain", id)),
    };
    Err(Unfinished(failure).into())
}

fn headline(drain: &Drain) -> String {
    let safe = drain.hosts.iter().filter(|host| host.safe_to_reboot).count();
    let guests: u32 = drain.hosts.iter().map(|host| host.guests_left).sum();
    let mut parts = vec![
        format!("{safe} of {} hosts safe", drain.hosts.len()),
        format!("{} moved, {guests} to go ({})", drain.moved_guests, bytes(drain.remaining_bytes)),
        format!("{} in flight", drain.in_flight),
    ];
    let time_left_s = drain.time_left_s.filter(|_| drain.state == DrainState::Running);
    parts.extend(time_left_s.map(|left| format!("{} left", seconds(left))));
    parts.extend(drain.blockers.first().map(|first| {
        format!("{} blocked ({}: {})", drain.blockers.len(), first.guest, first.reason)
    }));
    parts.join(", ")
}

fn blockers(drain: &Drain) -> Table {
    let mut table = Table::default();
    table.row(&[&"GUEST", &"HOST", &"BLOCKED BECAUSE"]);
    for blocker in &drain.blockers {
        table.row(&[&blocker.guest, &blocker.host, &blocker.reason]);
    }
    table
}

fn describe(drain: &Drain) -> String {
    let mut facts = Table::default();
    if drain.dry_run {
        facts.row(&[&"dry run", &"nothing was changed"]);
    } else {
        facts.row(&[&"id", &drain.id]).row(&[&"state", &word(&drain.state)]);
        facts.row(&[&"in flight", &drain.in_flight]);
    }
    facts.row(&[&"to move", &bytes(drain.remaining_bytes)]);
    facts.row(&[
        &if drain.dry_run { "expected time" } else { "time left" },
        &or_dash(drain.time_left_s.map(seconds)),
    ]);
    let mut hosts = Table::default();
    hosts.row(&[&"HOST", &"GUESTS LEFT", &"SAFE TO REBOOT"]);
    for host in &drain.hosts {
        hosts.row(&[
            &host.name,
            &host.guests_left,
            &if host.safe_to_reboot { "yes" } else { "no" },
        ]);
    }
    match drain.blockers.len() {
        0 => format!("{facts}\n\n{hosts}"),
        _ => format!("{facts}\n\n{hosts}\n\n{}", blockers(drain)),
    }
}
