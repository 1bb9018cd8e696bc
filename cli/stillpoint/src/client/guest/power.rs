//! `guest shutdown` and `guest start`.

use std::time::Duration;

use anyhow::{Result, ensure};
use clap::Args;
use stillpoint_api::{Guest, GuestState, HoldKind, Problem, Span};
use stillpoint_http::Client;
use tokio::time::{Instant, sleep};

use super::Target;
use super::describe::{warn_unless_durable, why_not_running};
use crate::client::Session;
use crate::client::waiting::unless_interrupted;
use crate::exit::Unfinished;
use crate::terminal::{Tame, word};

const LOOK_EVERY: Duration = Duration::from_millis(100);
/// For QEMU to end or to start.
const SLACK: Duration = Duration::from_secs(30);

#[derive(Args)]
pub struct Shutdown {
    #[command(flatten)]
    target: Target,
    /// How long the guest has to power off [default: 2m]
    #[arg(long, value_name = "DURATION")]
    timeout: Option<Span>,
    /// Cut its power after that, which loses what it has not written
    #[arg(long)]
    force: bool,
    /// Return as soon as the shutdown is accepted
    #[arg(long)]
    no_wait: bool,
}

#[derive(Args)]
pub struct Start {
    #[command(flatten)]
    target: Target,
    /// Only if nothing has followed the shutdown that printed this epoch
    #[arg(long)]
    epoch: Option<u64>,
}

impl Shutdown {
    pub async fn run(self, session: &Session) -> Result<()> {
        let Self { target, timeout, force, no_wait } = self;
        let request_id = target.request_id();
        let order = stillpoint_http::Shutdown { timeout, force, request_id, seen_epoch: None };
        let allowed = order.timeout();
        let accepted = session.client.shut_down(&target.guest, order).await?;
        warn_unless_durable(accepted.durable);
        if no_wait {
            session.show(&accepted, |it| format!("shutdown accepted at epoch {}", it.epoch));
            return Ok(());
        }
        let (client, id) = (&session.client, &accepted.guest_id);
        let patience = allowed.saturating_add(if force { SLACK } else { Duration::ZERO });
        let is_off = |guest: &Guest| matches!(guest.state, GuestState::Stopped | GuestState::Lost);
        let wait = async {
            // A repeat may come long after its shutdown has ended.
            let is_over = has_been_off(client, id, accepted.epoch).await;
            look_until(client, id, if is_over { Duration::ZERO } else { patience }, is_off).await
        };
        let guest = unless_interrupted(wait, "The shutdown goes on.").await?;
        let advice = match guest.state {
            GuestState::Lost => "",
            _ if force => "; a start or a reboot has called that off, or its disk hangs",
            _ => "; give it longer with --timeout, or cut its power with --force",
        };
        let (name, state) = (&guest.name, word(&guest.state));
        if guest.state != GuestState::Stopped {
            let cause = match !is_off(&guest) && has_been_off(client, id, accepted.epoch).await {
                true => format!("{name} was off after this shutdown, but has been started since"),
                false => format!("{name} has not shut down, and is {state}{advice}"),
            };
            return Err(unfinished(session, &accepted, cause).into());
        }
        let panic = guest.holds.iter().find(|hold| hold.kind == HoldKind::Panic);
        ensure!(
            force || panic.is_none_or(|it| it.epoch < accepted.epoch),
            unfinished(session, &accepted, format!("{name} has panicked instead of shutting down"))
        );
        session.show(&accepted, |it| match panic {
            Some(panic) => format!("stopped, by a panic at epoch {}", panic.epoch),
            None => format!("stopped, by the shutdown at epoch {}", it.epoch),
        });
        Ok(())
    }
}

impl Start {
    pub async fn run(self, session: &Session) -> Result<()> {
        let (epoch, request_id) = (self.epoch, self.target.request_id());
        let order = stillpoint_http::Start { epoch, request_id, seen_epoch: None };
        let accepted = session.client.start(&self.target.guest, order).await?;
        warn_unless_durable(accepted.durable);
        let is_settled = |guest: &Guest| guest.executing || guest.state != GuestState::Running;
        let wait = look_until(&session.client, &accepted.guest_id, SLACK, is_settled);
        let guest = unless_interrupted(wait, "The start goes on.").await?;
        let reasons = why_not_running(&guest).join("\n  ");
        let is_held = matches!(guest.state, GuestState::Paused | GuestState::Suspended);
        let is_pending = guest.holds.iter().any(|hold| word(&hold.kind) == "reboot");
        ensure!(
            guest.executing || is_held,
            unfinished(
                session,
                &accepted,
                format!("{} is not running, because:\n  {reasons}", Tame(&guest.name))
            )
        );
        session.show(&accepted, |_| match (is_held, is_pending) {
            (false, _) => "running".into(),
            (true, true) => format!("it boots once nothing else stops it:\n  {reasons}"),
            (true, false) => format!("it is on, and not running, because:\n  {reasons}"),
        });
        Ok(())
    }
}

/// False too if its history cannot be read, or no longer reaches back so far.
async fn has_been_off(client: &Client, guest: &str, since: u64) -> bool {
    let events = client.history(guest).await.unwrap_or_default();
    events.iter().any(|it| it.epoch > since && it.kind == Some(HoldKind::PowerOff))
}

/// A program needs the reply's epoch all the same.
fn unfinished(session: &Session, reply: &impl serde::Serialize, cause: String) -> Unfinished {
    if session.json {
        crate::terminal::print_json(reply);
    }
    Unfinished(cause)
}

/// Returns the guest as it was last seen.
async fn look_until(
    client: &Client,
    guest: &str,
    patience: Duration,
    is_over: impl Fn(&Guest) -> bool,
) -> Result<Guest, Problem> {
    let began = Instant::now();
    loop {
        let is_last = began.elapsed() >= patience;
        match client.guest(guest).await {
            Ok(guest) if is_last || is_over(&guest) => return Ok(guest),
            Err(problem) if is_last || !problem.retryable => return Err(problem),
            _ => sleep(LOOK_EVERY).await,
        }
    }
}
