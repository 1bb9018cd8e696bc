//! Events of what happened without the ledger. A host and a controller may both report one, and
//! again at each repeat of its request.

use std::time::Duration;

use stillpoint_api::{GAP, LogEvent, Problem, Result};
use stillpoint_protocol::{PowerRequest, spawn};
use stillpoint_runstate::Command;
use stillpoint_state::events::{self, Filter};
use stillpoint_state::key::Key;
use tokio::time::sleep;

use crate::Controller;

/// An event that no transaction brought waits for the ledger for an hour.
const RETRY_EVERY: Duration = Duration::from_secs(10);
const RETRIES: usize = 360;

const HOSTS_KINDS: [&str; 7] = [
    "snapshot_taken",
    "snapshot_deleted",
    "backup_started",
    "guest_imported",
    "guest_exported",
    "handoff_failed",
    GAP,
];

/// What all reports of one act have in common. A repeat may bear another token.
fn identity(event: &LogEvent) -> String {
    let LogEvent { kind, subject, guest_id, request_id, host, time, .. } = event;
    match &**kind {
        GAP => format!("{kind} {host:?} {time:.0}"),
        // One that changes nothing is answered with the epoch of another.
        "guest_shutdown_requested" | "guest_start_requested" => {
            format!("{kind} {subject:?} {guest_id:?} {request_id:?}")
        }
        _ => format!("{kind} {subject:?}"),
    }
}

impl Controller {
    fn dated(&self, event: LogEvent, ago: Duration) -> LogEvent {
        events::stamp(event, self.wall_ms().saturating_sub(ago.as_millis() as u64))
    }

    pub(crate) async fn log_power_request(
        &self,
        host: &str,
        request: &PowerRequest,
        ago: Duration,
    ) -> Result<()> {
        let PowerRequest { guest, name, command, epoch, cause } = request;
        let event = match *command {
            Command::Shutdown { force, timeout } => LogEvent::new("guest_shutdown_requested")
                .detail(force.then(|| format!("forced after {timeout:?}")).as_deref()),
            Command::Start { .. } => LogEvent::new("guest_start_requested"),
            _ => return Err(Problem::invalid("that is neither a shutdown nor a start")),
        };
        let event = event.guest(name, guest).host(host).subject(epoch).caused_by(cause);
        self.log_once(&self.dated(event, ago)).await
    }

    pub(crate) async fn log_for_host(
        &self,
        host: &str,
        event: LogEvent,
        ago: Duration,
    ) -> Result<()> {
        let LogEvent { kind, actor, request_id, guest, guest_id, subject, detail, .. } = event;
        if !HOSTS_KINDS.contains(&&*kind) {
            return Err(Problem::invalid("a host reports no event of that kind"));
        }
        let event =
            LogEvent { kind, actor, request_id, guest, guest_id, subject, ..LogEvent::default() };
        self.log_once(&self.dated(event.host(host).detail(detail.as_deref()), ago)).await
    }

    /// For what has happened once to a `subject`. The caller does not wait.
    pub(crate) fn log_in_background(&self, event: LogEvent) {
        let (me, event) = (self.shared(), self.dated(event, Duration::ZERO));
        spawn(async move {
            for _ in 0..RETRIES {
                if me.log_once(&event).await.is_ok() {
                    return;
                }
                sleep(RETRY_EVERY).await;
            }
            tracing::warn!(?event, "the ledger has not taken this event");
        });
    }

    /// An event's key keeps a second out until it is packed. After that its segment does, for as
    /// long as requests are remembered.
    async fn log_once(&self, event: &LogEvent) -> Result<()> {
        let since = Some(event.time - 2.0 * self.config.keep_finished.as_secs_f64());
        let (guest, kinds) = (event.guest_id.as_deref(), vec![&*event.kind]);
        let filter = Filter { since, guest, kinds, ..Filter::default() };
        let (mut walk, own) = (self.walk(0), identity(event));
        loop {
            while walk.has_more_packed()
                && let Some(piece) = walk.piece().await?
            {
                if piece.events(&filter).await?.iter().any(|other| identity(other) == own) {
                    return Ok(());
                }
            }
            let stored = self.store.transact(|edit| {
                let has_read_all = edit.view.log.first_loose() <= walk.next;
                if has_read_all {
                    edit.require(Key::EventSegment(edit.view.log.first_loose()));
                    events::store_once(edit, &own, event);
                }
                Ok(has_read_all)
            });
            if stored.await? {
                return Ok(());
            }
        }
    }
}
