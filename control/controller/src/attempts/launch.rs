//! Tells an attempt's two hosts to begin.

use std::sync::Arc;
use std::time::Duration;

use stillpoint_api::{Code, Result};
use stillpoint_handoff::{AttemptId, Side};
use stillpoint_protocol::{Mandate, Peer, Plan, spawn};
use stillpoint_runstate::Ticket;
use stillpoint_state::carried::Subject;
use stillpoint_state::carried::index::Item;
use stillpoint_state::guests;
use stillpoint_state::key::Key;
use stillpoint_state::records::AttemptRecord;
use stillpoint_state::request::request_of;
use stillpoint_state::view::{HostEntry, Stored, View};
use tokio::time::Instant;

use super::oversee::{Grounds, RETRY_AFTER};
use super::{TICKETS, UNPREPARED};
use crate::Controller;

/// A call that fails sooner met a dead connection or a closed port, not a silent host.
const AT_ONCE: Duration = Duration::from_millis(500);

const SEND_BUDGET: Duration = Duration::from_secs(10);

/// A destination waits for spanning tree to open a VM's ports.
const PORTS_BUDGET: Duration = Duration::from_secs(30);

const BOOT_BUDGET: Duration = Duration::from_millis(500);

/// A connection from before a host's reboot is found dead only by using it.
async fn on_a_live_connection<T, F>(call: impl Fn() -> F) -> Result<T>
where
    F: Future<Output = Result<T>>,
{
    let began = Instant::now();
    match call().await {
        Err(problem) if problem.code == Code::Unreachable && began.elapsed() < AT_ONCE => {
            call().await
        }
        answer => answer,
    }
}

/// The ledger may have been replaced since it acknowledged the attempt.
pub fn hosts_of<'v>(view: &'v View, ticket: &Ticket) -> Option<[&'v HostEntry; 2]> {
    Some([view.hosts.get(&ticket.from)?, view.hosts.get(&ticket.to)?])
}

impl Controller {
    /// The run of a host's daemon, which the ledger hears of only some time after it serves.
    pub(super) async fn ask_boot(&self, host: &str) -> Option<u64> {
        let peer = self.store.view().hosts.get(host)?.peer()?;
        on_a_live_connection(|| async { self.host_client(&peer, BOOT_BUDGET).boot().await })
            .await
            .ok()
    }

    /// Tells both hosts, once: at the ledger's reply or when the watch shows the recording, whichever
    /// is first. The reply may be lost. The view may lack the entry of a client's `request`.
    pub(crate) fn launch(
        &self,
        view: &View,
        record: &Stored<AttemptRecord>,
        request: Option<Arc<Item>>,
    ) {
        let Some([source, destination]) = hosts_of(view, record.ticket()) else { return };
        let (Some(terms), Some(from), Some(to)) =
            (&record.terms, source.peer(), destination.peer())
        else {
            return;
        };
        // Another controller may have seen the record long before this one, and aborts by its own clock.
        let drafted = terms.drafted_ms.map(|ms| self.born + Duration::from_millis(ms));
        let deadline =
            terms.give_up_at(record.since).min(terms.abort_at(drafted.unwrap_or(record.since)));
        let plan = Plan {
            attempt: record.attempt.clone(),
            time_left: Duration::ZERO,
            max_blackout: terms.max_blackout,
            min_progress: view.rules.of(record.attempt.guest.id).min_progress,
            restarts: terms.last_resort == Some(stillpoint_api::LastResort::Restart),
            destination: destination.record.as_ref().map(|it| it.facts.release()),
            link_bytes_s: view.path_bytes_s(source, destination),
            shares_link: terms.shares_link,
        };
        let (controller, id) = (self.shared(), record.ticket().attempt);
        let boot = terms.destination_boot;
        let request =
            request.or_else(|| view.carried.get(&Subject::Order(request_of(id.0))).cloned());
        self.launching.lock().insert(id);
        spawn(async move {
            let start = controller.start_copy(plan, [from, to], boot, request, deadline);
            if let Err(grounds) = start.await {
                let is_seen =
                    |view: &View| view.attempts.contains_key(&id) || !controller.unseen.has(id);
                controller.store.wait_for(Key::Attempt(id), deadline, is_seen).await;
                // Ends with the attempt, which its deadline decides at the latest.
                while controller.call_off(id, &grounds).await.is_err() {
                    tokio::time::sleep(RETRY_AFTER).await;
                }
            }
            controller.launching.lock().remove(&id);
            controller.attend_attempt(&controller.store.view(), id);
        });
    }

    /// A lost ledger would take the repeat of a request that no host has heard of for a new one.
    async fn hand_over(&self, request: &Arc<Item>, id: AttemptId, deadline: Instant) -> bool {
        let entries = || vec![(Subject::Order(request_of(id.0)), request.clone())];
        let is_over = |view: &View| {
            view.attempts.get(&id).map_or(!self.unseen.has(id), |it| it.decision.is_over())
        };
        tokio::select! {
            biased;
            _ = self.store.wait_for(Key::Attempt(id), deadline, is_over) => false,
            () = async { while self.hand_to_any(entries).await.is_err() {} } => true,
        }
    }

    async fn start_copy(
        &self,
        plan: Plan,
        [from, to]: [Peer; 2],
        boot: u64,
        request: Option<Arc<Item>>,
        deadline: Instant,
    ) -> std::result::Result<(), Grounds> {
        let ticket = &plan.attempt.ticket;
        let plan_now = || {
            let view = self.store.view();
            let record = view.attempts.get(&ticket.attempt);
            let wanted = record.map_or_else(
                || self.unseen.has(ticket.attempt),
                |it| !it.decision.is_over() && !it.decision.is_orphan(view.incarnation),
            );
            let time_left = deadline.saturating_duration_since(Instant::now());
            (wanted && !time_left.is_zero()).then(|| Plan { time_left, ..plan.clone() })
        };
        let signed = self.config.key.sign(TICKETS, &plan.attempt);
        let mandate = |peer: &Peer| Mandate {
            signed: signed.clone(),
            peer: peer.clone(),
            resolved: self.network.resolved(&peer.address),
        };
        let ports = plan.attempt.guest.machine.as_ref().map_or(Duration::ZERO, |_| PORTS_BUDGET);
        let budget = guests::time_to_fill(plan.attempt.guest.memory_bytes) + ports;
        let prepare = || async {
            let Some(now) = plan_now() else { return Ok(()) };
            self.host_client(&to, budget).prepare(now, mandate(&from), boot).await
        };
        let rules =
            self.send_rules_ahead(&plan.attempt, &to, deadline.min(Instant::now() + budget));
        let request = async {
            let Some(request) = &request else { return Ok(true) };
            Ok(self.hand_over(request, ticket.attempt, deadline).await)
        };
        let ready = tokio::try_join!(biased; on_a_live_connection(prepare), rules, request);
        let (.., is_known) = ready.map_err(|problem| {
            (format!("{} {UNPREPARED}: {problem}", ticket.to), Some(Side::Destination))
        })?;
        let Some(now) = plan_now().filter(|_| is_known) else { return Ok(()) };
        self.host_client(&from, SEND_BUDGET).send(now, mandate(&to)).await.map_err(|problem| {
            self.suspect(&ticket.from);
            (format!("{} could not send the guest: {problem}", ticket.from), Some(Side::Source))
        })
    }
}
