//! `guest pause`, which can keep its hold alive around a command.

mod job;

use std::ffi::OsString;
use std::fmt::Display;
use std::pin::pin;
use std::process::ExitStatus;
use std::time::Duration;

use anyhow::{Context, Result, anyhow, ensure};
use clap::Args;
use futures_util::FutureExt;
use stillpoint_api::{Code, Limit, Problem, Span};
use stillpoint_http::{Owed, Pause, Paused, Renew, Resume, new_request_id, proves_no_hold};
use stillpoint_os::interrupted;
use tokio::time::{Instant, sleep};

use self::job::Job;
use super::Target;
use crate::client::{Session, withdrawer};
use crate::terminal::{Tame, check_printed, note};

/// Around a command: if this process dies, the guest runs again within this long.
const DEFAULT_TTL: Span = Span(Duration::from_secs(30));
const RETRY_AFTER: Duration = Duration::from_millis(100);
const RESUME_WITHIN: Duration = Duration::from_secs(30);
/// With the call's own limit, a refused pause still ends the command in 2 s.
const WITHDRAW_WITHIN: Duration = Duration::from_millis(200);

#[derive(Args)]
pub struct Command {
    #[command(flatten)]
    target: Target,
    /// Let the hold lapse after this long [default: forever; around a command 30s, renewed]
    #[arg(long, value_name = "DURATION")]
    ttl: Option<Limit<Span>>,
    /// The name that `guest show` gives for this hold [default: the token's]
    #[arg(long)]
    holder: Option<String>,
    /// Run this under the hold, then resume. Fails if it fails, or if the hold did not last
    #[arg(last = true)]
    command: Vec<OsString>,
}

impl Command {
    pub async fn run(self, session: &Session) -> Result<()> {
        let Self { target: Target { guest, repeatable }, ttl, holder, command } = self;
        // As from `-- $UNSET`. Taken for a plain pause, it would hold the guest for ever.
        if command.is_empty() && std::env::args_os().any(|word| word == "--") {
            return Err(Problem::invalid("there is no command after --").into());
        }
        let ttl = ttl.unwrap_or(Limit((!command.is_empty()).then_some(DEFAULT_TTL)));
        // Caught from here on, so that no signal can leave a hold that nobody was told of.
        let mut interruption = pin!(interrupted());
        let pause = Pause { holder, request_id: repeatable.request_id, ..Pause::lasting(ttl) };
        let (paused, tries) = match session.client.pause_with_tries(&guest, pause.clone()).await {
            Ok(taken) => taken,
            Err(problem) => {
                if let Some(left) = session.client.withdrawn_within(WITHDRAW_WITHIN).await.first() {
                    let even =
                        pause.request_id.as_ref().map_or("", |_| ", not even an earlier run's");
                    let sequel = hand_over(session, ttl);
                    note(Tame(format!(
                        "The withdrawal is not confirmed{sequel}. To make sure that no hold is left{even}: \
                         stillpoint guest resume {guest} --pause-request-id {}",
                        left.request_id
                    )));
                }
                return Err(problem.into());
            }
        };
        super::describe::warn_unless_durable(paused.durable);
        let announcement = format!("paused at epoch {}", paused.epoch);
        let hold = Hold { session, paused, tries, ttl, may_be_old: pause.request_id.is_some() };
        // Under the caller's request id, an earlier run may rely on the hold. A job's is its own.
        let is_own = !hold.may_be_old || !command.is_empty();
        if interruption.as_mut().now_or_never().is_some() {
            return Err(hold.abandon("interrupted", is_own).await);
        }
        if command.is_empty() {
            session.show(&hold.paused, |_| &announcement);
            let Err(unwritten) = check_printed() else { return Ok(()) };
            return Err(hold.abandon(unwritten, is_own).await);
        }
        // Stdout is the command's.
        note(announcement);
        hold.around(&command, interruption).await
    }
}

/// Leaves a process with the withdrawals that are owed, and says so as the end of a sentence.
fn hand_over(session: &Session, ttl: Limit<Span>) -> String {
    match withdrawer::start(session, ttl.0.map(|Span(ttl)| ttl)) {
        Ok(Some(pid)) => format!(", so process {pid} goes on with it"),
        Ok(None) => String::new(),
        Err(cause) => format!(", and no process can go on with it: {cause:#}"),
    }
}

struct Hold<'a> {
    session: &'a Session,
    paused: Paused,
    tries: Owed,
    ttl: Limit<Span>,
    /// An earlier run under its request id may have taken it, so it may lapse at any moment.
    may_be_old: bool,
}

impl Hold<'_> {
    /// For a hold that its caller will not use.
    async fn abandon(&self, cause: impl Display, is_own: bool) -> anyhow::Error {
        let has_ended = is_own && self.resume(Duration::ZERO).await.is_ok();
        let fate = if has_ended { "has ended" } else { "may still be in force" };
        anyhow!("{cause}; the hold at epoch {} {fate}", self.paused.epoch)
    }

    async fn around(&self, command: &[OsString], interruption: impl Future) -> Result<()> {
        let status = tokio::select! {
            status = self.run(command, interruption) => status,
            never = self.keep_alive() => match never {},
            never = self.session.client.keep_connections() => match never {},
        };
        // Only a resume that finds the hold shows that it lasted.
        self.resume(RESUME_WITHIN).await.map_err(|problem| {
            let epoch = self.paused.epoch;
            anyhow!("the hold at epoch {epoch} may not have lasted through the command: {problem}")
        })?;
        let status = status?;
        ensure!(status.success(), "the command failed with {status}; the hold has ended");
        Ok(())
    }

    async fn run(&self, command: &[OsString], interruption: impl Future) -> Result<ExitStatus> {
        let mut process = std::process::Command::new(&command[0]);
        process
            .args(&command[1..])
            .env("STILLPOINT_GUEST_ID", &self.paused.guest_id)
            .env("STILLPOINT_EPOCH", self.paused.epoch.to_string());
        let mut job = Job::start(&mut process)
            .with_context(|| format!("cannot run {}", command[0].display()))?;
        tokio::select! {
            // Ctrl-C reaches the command too, and may end it before what it has started.
            biased;
            _ = interruption => note("interrupted: ending the command, and then the hold"),
            status = job.status() => return Ok(status?),
        }
        let Span(grace) = self.ttl.0.unwrap_or(DEFAULT_TTL);
        job.end(grace)
            .await
            .context("interrupted, and cannot find what the command has started")?;
        Err(anyhow!("interrupted; the hold has ended"))
    }

    async fn keep_alive(&self) -> std::convert::Infallible {
        if let Some(Span(ttl)) = self.ttl.0 {
            let mut wait = if self.may_be_old { Duration::ZERO } else { ttl / 3 };
            let refusal = loop {
                sleep(wait).await;
                let renew = Renew::new(self.paused.epoch, self.ttl);
                wait = match self.session.client.renew(&self.paused.guest_id, renew).await {
                    Ok(_) => ttl / 3,
                    Err(problem) if problem.retryable => RETRY_AFTER.min(ttl / 3),
                    Err(problem) => break problem,
                };
            };
            note(format!("warning: cannot renew the hold: {}", Tame(refusal)));
        }
        std::future::pending().await
    }

    async fn resume(&self, retry_for: Duration) -> Result<(), Problem> {
        let resume = Resume { request_id: Some(new_request_id()), ..Resume::of(&self.paused) };
        let deadline = Instant::now() + retry_for;
        loop {
            match self.session.client.resume(&self.paused.guest_id, resume.clone()).await {
                Err(problem) if problem.retryable && Instant::now() < deadline => {
                    sleep(RETRY_AFTER).await;
                }
                Err(problem) if !proves_no_hold(&problem) => {
                    // Its tries leave a later run's hold, need no token that is still good, and
                    // are passed on by a host that the guest has left.
                    let mut tries = self.tries.clone();
                    if self.may_be_old && problem.code != Code::Unauthorized {
                        tries = tries.with_earlier_tries();
                    }
                    self.session.client.take_over(tries);
                    // After a rotation, only this process may still have a connection.
                    let is_withdrawn = problem.code == Code::Unauthorized
                        && self.session.client.withdrawn_within(retry_for).await.is_empty();
                    let sequel = match is_withdrawn {
                        true => ", but the pause is withdrawn".into(),
                        false => hand_over(self.session, self.ttl),
                    };
                    let Paused { guest_id, epoch, .. } = &self.paused;
                    note(Tame(format!(
                        "The resume is not confirmed{sequel}. To make sure that no hold is left: \
                         stillpoint guest resume {guest_id} --epoch {epoch}"
                    )));
                    return Err(problem);
                }
                outcome => {
                    return outcome.map(|it| super::describe::warn_unless_durable(it.durable));
                }
            }
        }
    }
}
