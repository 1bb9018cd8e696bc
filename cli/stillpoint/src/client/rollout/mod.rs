//! `rollout`.

mod describe;
mod night;
mod program;
pub mod relay;
mod run;
mod screen;
pub mod timer;

use std::collections::BTreeMap;
use std::ffi::OsString;
use std::time::{SystemTime, UNIX_EPOCH};

use anyhow::Result;
use clap::{Args, Subcommand};
use jiff::tz::TimeZone;
use stillpoint_api::{
    Finish, NewRollout, Problem, ResumeRollout, Rollout, RolloutState, Span, Until,
};
use stillpoint_http::RolloutList;

use self::describe::{describe, headline, rehearsal};
use self::program::Programs;
use self::run::{Patience, run, run_until_over, runner_command};
use super::drain::Order;
use super::waiting::{ride_out, start};
use super::{Narrowing, Session};
use crate::exit::Unfinished;
use crate::flags;
use crate::terminal::{self, word};

#[derive(Subcommand)]
pub enum Command {
    /// Empty hosts in turn, and run a command for each when it is safe to reboot
    Start(Box<Start>),
    /// Run a command for the hosts of a rollout that has been started, as `start` does
    Run {
        id: String,
        #[command(flatten)]
        patience: Patience,
        /// Wait while it is blocked, paused or halted. Exit with 4 if it has ended badly, or is unknown
        #[arg(long, conflicts_with = "wait_blocked")]
        until_over: bool,
        /// The check of a rollout that was started with one
        #[arg(long, value_name = "PROGRAM", env = "STILLPOINT_BEFORE")]
        before: Option<OsString>,
        #[arg(last = true, required = true, value_name = "COMMAND")]
        command: Vec<OsString>,
    },
    /// List recent rollouts
    List(Narrowing),
    /// Show a rollout's hosts and blockers
    Show { id: String },
    /// Show a rollout's progress until it ends or stops, and patch nothing
    Watch {
        id: String,
        #[command(flatten)]
        patience: Patience,
    },
    /// Hand out no more hosts. Patches that have begun go on
    Pause { id: String },
    /// Go on with a rollout that is paused or halted, or change its limits
    Resume(Box<Resume>),
    /// Give a host that has failed, or was skipped, another turn
    Retry { id: String, host: String },
    /// Go on without a host. One that has failed stays cordoned
    Skip { id: String, host: String },
    /// Show the last 4 KiB that a host's command has written
    Log { id: String, host: String },
    /// End a rollout. Patches that have begun go on, and failed hosts stay cordoned
    Cancel { id: String },
    /// Say what happened, and what is left. Exits with 0 only if all is done
    Report {
        /// Without it, list past rollouts
        id: Option<String>,
    },
    /// Say by hand how a host's patch went, if its runner has died or the host has been repaired
    Finish {
        id: String,
        host: String,
        /// It is patched and healthy
        #[arg(long, required_unless_present = "failed", conflicts_with = "failed")]
        ok: bool,
        /// It is not, for this reason
        #[arg(long, value_name = "REASON")]
        failed: Option<String>,
        /// Also if it has failed before
        #[arg(long, conflicts_with = "failed")]
        force: bool,
        /// Also if it offers VMs less than before its patch, or has a new problem
        #[arg(long, conflicts_with = "failed")]
        accept_changes: bool,
    },
}

#[derive(Args)]
pub struct Start {
    #[command(flatten)]
    budget: Budget,
    /// A host that fails, or is fenced before its patch, stays cordoned but gives up its turn
    #[arg(long)]
    replace_failed: bool,
    /// Begin with N hosts down, and double that as they return healthy. Halt if the first N all fail
    #[arg(long, value_name = "N")]
    canary: Option<u32>,
    /// A host whose patch takes longer has failed [default: 1h]
    #[arg(long, value_name = "DURATION")]
    patch_timeout: Option<Span>,
    #[command(flatten)]
    order: Order,
    /// Give the waves, the time and the blockers, and change nothing
    #[arg(long)]
    dry_run: bool,
    /// What a dry run takes a patch to last [default: 5m]
    #[arg(long, value_name = "DURATION", requires = "dry_run")]
    patch_time: Option<Span>,
    /// Print the rollout's id and return at once. Hosts wait for `rollout run`
    #[arg(long, conflicts_with = "command")]
    detach: bool,
    #[command(flatten)]
    patience: Patience,
    /// Runs once for each host, with STILLPOINT_HOST set. Exit code 0 means patched and healthy
    #[arg(last = true, value_name = "COMMAND", required_unless_present_any = ["dry_run", "detach"])]
    command: Vec<OsString>,
}

#[derive(Args)]
pub struct Resume {
    id: String,
    #[command(flatten)]
    budget: Budget,
    /// The most hosts that are being emptied [default: as before]
    #[arg(long, value_name = "N")]
    max_hosts_at_once: Option<u32>,
    /// Lift all its limits of --max-down-per
    #[arg(long, conflicts_with = "max_down_per")]
    no_max_down_per: bool,
    /// Check no more hosts
    #[arg(long, conflicts_with = "before")]
    no_before: bool,
    #[command(flatten)]
    patience: Patience,
    /// Also run this for each host, as `start` does
    #[arg(last = true, value_name = "COMMAND")]
    command: Vec<OsString>,
}

#[derive(Args)]
struct Budget {
    /// The most hosts that are being emptied or patched, or have failed [default: 1, or as before]
    #[arg(long, value_name = "N")]
    max_hosts_down: Option<u32>,
    /// The most hosts down with one value of this label, such as rack=1. All rollouts keep it
    #[arg(long, value_name = "KEY=N", value_parser = limit_per)]
    max_down_per: Vec<(String, String)>,
    /// Run this before each host is emptied, with STILLPOINT_HOST set. Unless it exits with 0, the
    /// host is put off
    #[arg(long, value_name = "PROGRAM")]
    before: Option<OsString>,
    /// Patch no further host until the canaries have run guests for this long with no new problem
    #[arg(long, value_name = "DURATION")]
    soak: Option<Span>,
    /// Halt when more hosts than this have failed [default: 0, or as before]
    #[arg(long, value_name = "N")]
    max_failures: Option<u32>,
    /// Begin no host that cannot be emptied by then: 06:00 in local time, 6h, or an RFC 3339 time
    #[arg(long, value_name = "TIME", value_parser = until)]
    until: Option<Until>,
}

fn limit_per(text: &str) -> Result<(String, String), &'static str> {
    let is_count = |(_, most): &(String, String)| most.parse::<u32>().is_ok_and(|most| most > 0);
    flags::label(text).ok().filter(is_count).ok_or("write it as KEY=N, such as rack=1")
}

impl Budget {
    fn max_down_per(&self) -> Result<BTreeMap<String, u32>, Problem> {
        let limits = flags::distinct_labels(self.max_down_per.clone())?.into_iter();
        limits.map(|(key, most)| Ok((key, most.parse().map_err(Problem::invalid)?))).collect()
    }
}

/// Only this machine knows its user's time zone. A duration is left to the controller's clock.
fn until(text: &str) -> Result<Until, String> {
    let given = Until::Text(text.into());
    if text.parse::<Span>().is_ok() {
        return Ok(given);
    }
    let now_ms = SystemTime::now().duration_since(UNIX_EPOCH).unwrap_or_default().as_millis();
    Ok(Until::Seconds(given.resolve(now_ms as u64, TimeZone::system())? as f64 / 1e3))
}

impl Command {
    pub async fn run(self, session: &Session) -> Result<()> {
        let client = &session.client;
        match self {
            Self::Start(start) => start.run(session).await?,
            Self::Run { id, until_over: true, command, before, .. } => {
                run_until_over(session, &id, Programs::find(command, before)?).await?
            }
            Self::Run { id, patience, command, before, .. } => {
                run(session, &id, Programs::find(command, before)?, patience).await?
            }
            Self::List(narrowing) => {
                let page = client.rollouts(narrowing.into()).await?;
                session.show_list::<RolloutList, _>(page, "ID STATE PROGRESS", |table, rollout| {
                    table.row(&[&rollout.id, &word(&rollout.state), &headline(rollout)]);
                });
            }
            Self::Show { id } => session.show(&client.rollout(&id).await?, describe),
            Self::Watch { id, patience } => {
                run(session, &id, Programs::default(), patience).await?
            }
            Self::Pause { id } => session.show(&client.pause_rollout(&id).await?, describe),
            Self::Resume(resume) => resume.run(session).await?,
            Self::Retry { id, host } => {
                steered(session, &client.retry_host(&id, &host).await?, &host)
            }
            Self::Skip { id, host } => {
                steered(session, &client.skip_host(&id, &host).await?, &host)
            }
            Self::Log { id, host } => {
                session.show(&client.patch_log(&id, &host).await?, describe::log)
            }
            Self::Cancel { id } => session.show(&client.cancel_rollout(&id).await?, describe),
            Self::Report { id: Some(id) } => night::report(session, &id).await?,
            Self::Report { id: None } => night::list(session).await?,
            Self::Finish { id, host, failed, force, accept_changes, .. } => {
                let said =
                    Finish { force, accept_changes, ..Finish::new(failed.map_or(Ok(()), Err)) };
                session.show(&client.finish_patch(&id, &host, &said).await?, describe::outcome);
            }
        }
        Ok(())
    }
}

fn steered(session: &Session, rollout: &Rollout, name: &str) {
    let host = rollout.hosts.iter().find(|host| host.name == name);
    session.show(rollout, |_| host.map(describe::outcome).unwrap_or_default());
    let state = word(&rollout.state);
    terminal::note(match rollout.state {
        RolloutState::Running | RolloutState::Blocked => format!(
            "The rollout is {state}. If its runner has ended: {}",
            runner_command("run", rollout)
        ),
        _ => format!("The rollout is {state}."),
    });
}

impl Resume {
    async fn run(self, session: &Session) -> Result<()> {
        let (id, limits) = (&self.id, self.budget.max_down_per()?);
        let programs = Programs::find(self.command, self.budget.before)?;
        let checks = (programs.check.is_some() || self.no_before).then_some(!self.no_before);
        // Before anything is changed.
        if checks.is_none() && programs.patch.is_some() {
            programs.suit(&session.client.rollout(id).await?)?;
        }
        let resume = ResumeRollout {
            until: self.budget.until,
            max_failures: self.budget.max_failures,
            max_hosts_down: self.budget.max_hosts_down,
            max_hosts_at_once: self.max_hosts_at_once,
            max_down_per: (!limits.is_empty() || self.no_max_down_per).then_some(limits),
            checks,
            soak: self.budget.soak,
            request_id: None,
        };
        let rollout = session.client.resume_rollout(id, resume).await?;
        if programs.patch.is_some() {
            return run(session, id, programs, self.patience).await;
        }
        session.show(&rollout, describe);
        if rollout.state == RolloutState::Halted {
            run::verdict(&rollout)?;
        }
        Ok(())
    }
}

impl Start {
    async fn run(self, session: &Session) -> Result<()> {
        let max_down_per = self.budget.max_down_per()?;
        let programs = Programs::find(self.command, self.budget.before)?;
        let new = NewRollout {
            max_hosts_down: self.budget.max_hosts_down,
            max_down_per,
            checks: programs.check.is_some(),
            soak: self.budget.soak,
            max_failures: self.budget.max_failures,
            replace_failed: self.replace_failed,
            canary: self.canary,
            patch_timeout: self.patch_timeout,
            until: self.budget.until,
            dry_run: self.dry_run,
            patch_time: self.patch_time,
            ..self.order.into_request()?.into()
        };
        let call = async |request_id| {
            session.client.start_rollout(NewRollout { request_id, ..new.clone() }).await
        };
        let rollout =
            start("rollout", ride_out(&session.client, new.request_id.clone(), call)).await?;
        if self.dry_run {
            session.show(&rollout, rehearsal);
            if rollout.state == RolloutState::Blocked {
                return Err(Unfinished("the rollout would be blocked".into()).into());
            }
        } else if self.detach {
            session.show(&rollout, |rollout| rollout.id.clone());
        } else {
            terminal::note(format!("rollout {}", rollout.id));
            run(session, &rollout.id, programs, self.patience).await?;
        }
        Ok(())
    }
}
