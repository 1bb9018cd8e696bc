//! `rebalance`.

use std::ops::ControlFlow;

use anyhow::Result;
use clap::{Args, Subcommand};
use stillpoint_api::{BalancedHost, DrainState, NewDrain, Problem, Rebalance};
use stillpoint_http::RebalanceList;

use super::drain::Order;
use super::waiting::{follow, ride_out, start};
use super::{Narrowing, Session};
use crate::exit::Unfinished;
use crate::terminal::{Table, bytes, word};

#[derive(Args)]
#[command(subcommand_negates_reqs = true)]
#[command(mut_arg("hosts", |it| it.help("The hosts to even out")))]
#[command(mut_arg("reason", |it| it.help("Why, for the log of events")))]
#[command(mut_arg("max_hosts_at_once", |it| it.help("Move guests off at most this many hosts at a time")))]
pub struct Command {
    #[command(subcommand)]
    verb: Option<Verb>,
    #[command(flatten)]
    order: Order,
    /// List the moves that it would make, and change nothing
    #[arg(long)]
    dry_run: bool,
    /// Print its id and return at once
    #[arg(long)]
    detach: bool,
}

#[derive(Subcommand)]
enum Verb {
    /// List recent rebalances
    List(Narrowing),
    /// Show how far a rebalance has got
    Show { id: String },
    /// Wait until a rebalance ends
    Watch { id: String },
    /// Stop a rebalance
    Cancel { id: String },
}

impl Command {
    pub async fn run(self, session: &Session) -> Result<()> {
        let client = &session.client;
        match self.verb {
            Some(_) if self.dry_run => Err(Problem::invalid("--dry-run is for a new rebalance"))?,
            Some(Verb::List(narrowing)) => {
                let page = client.rebalances(narrowing.into()).await?;
                session.show_list::<RebalanceList, _>(page, "ID STATE HOSTS MOVED", |table, it| {
                    table.row(&[&it.id, &word(&it.state), &it.hosts.len(), &it.moved_guests]);
                });
            }
            Some(Verb::Show { id }) => session.show(&client.rebalance(&id).await?, describe),
            Some(Verb::Watch { id }) => watch(session, &id).await?,
            Some(Verb::Cancel { id }) => {
                session.show(&client.cancel_rebalance(&id).await?, describe)
            }
            None => {
                let new = NewDrain { dry_run: self.dry_run, ..self.order.into_request()? };
                let call = async |request_id| {
                    client.start_rebalance(NewDrain { request_id, ..new.clone() }).await
                };
                let started =
                    start("rebalance", ride_out(client, new.request_id.clone(), call)).await?;
                match (self.dry_run, self.detach) {
                    (true, _) => report(session, &started)?,
                    (false, true) => session.show(&started, |it| it.id.clone()),
                    (false, false) => watch(session, &started.id).await?,
                }
            }
        }
        Ok(())
    }
}

async fn watch(session: &Session, id: &str) -> Result<()> {
    let look = |it: &Rebalance| match it.state {
        DrainState::Running => ControlFlow::Continue(()),
        _ => ControlFlow::Break(()),
    };
    let ended =
        follow(("rebalance", id), async || session.client.rebalance(id).await, look).await?;
    report(session, &ended)
}

fn report(session: &Session, ended: &Rebalance) -> Result<()> {
    session.show(ended, describe);
    match ended.state {
        DrainState::Cancelled => Err(Unfinished("the rebalance was cancelled".into()).into()),
        _ if ended.dry_run && !ended.given_up.is_empty() => {
            Err(Unfinished("the rebalance would give up moves that might help".into()).into())
        }
        _ if !ended.given_up.is_empty() => {
            Err(Unfinished("the rebalance gave up moves that might help".into()).into())
        }
        _ => Ok(()),
    }
}

fn describe(rebalance: &Rebalance) -> String {
    let mut facts = Table::default();
    if rebalance.dry_run {
        facts.row(&[&"dry run", &"nothing was changed"]);
    } else {
        facts.row(&[&"id", &rebalance.id]).row(&[&"state", &word(&rebalance.state)]);
    }
    let moved = format!("{} ({})", rebalance.moved_guests, bytes(rebalance.moved_bytes));
    facts.row(&[&if rebalance.dry_run { "guests to move" } else { "guests moved" }, &moved]);
    let percent =
        |it: &&BalancedHost| u128::from(it.used_bytes) * 100 / u128::from(it.memory_bytes.max(1));
    let open = || rebalance.hosts.iter().filter(|host| host.takes_guests);
    for (word, host) in
        [("fullest", open().max_by_key(percent)), ("emptiest", open().min_by_key(percent))]
    {
        host.inspect(|it| _ = facts.row(&[&word, &format!("{}, at {}%", it.name, percent(it))]));
    }
    rebalance.given_up.iter().for_each(|reason| _ = facts.row(&[&"given up", reason]));
    if rebalance.moves.is_empty() {
        return facts.to_string();
    }
    let mut moves = Table::default();
    moves.row(&[&"GUEST", &"FROM", &"TO"]);
    rebalance.moves.iter().for_each(|it| _ = moves.row(&[&it.guest, &it.from, &it.to]));
    format!("{facts}\n\n{moves}")
}
