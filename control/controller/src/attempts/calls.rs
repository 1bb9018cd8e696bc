//! What hosts ask of a controller.

use std::collections::BTreeSet;

use async_trait::async_trait;
use stillpoint_api::{Code, CommandCall, Problem, Result};
use stillpoint_handoff::{AttemptId, Era, GuestId};
use stillpoint_protocol::{
    Attempt, COMMAND_BUDGET, Context, ControllerService, CopyReport, Deliver, Heartbeat, HostFacts,
    Identity, Peer, Pulse, Report, Signed, SignsOfLife, Statement, StopsReview, Stray, Wanted,
    spawn,
};
use stillpoint_runstate::{Answer, Command, DeliveryId, Request};
use stillpoint_state::key::Key;
use tokio::time::{Instant, timeout};

use crate::Controller;

fn forbidden(detail: impl std::fmt::Display) -> Problem {
    Problem::new(Code::Forbidden, detail)
}

fn check_is_controller(context: &Context) -> Result<()> {
    let refusal = || forbidden("only controllers make this call");
    (context.from == Identity::Controller).then_some(()).ok_or_else(refusal)
}

impl Controller {
    /// The calling host, unless it has been retired.
    fn caller<'a>(&self, context: &'a Context) -> Result<&'a str> {
        let Identity::Host(name) = &context.from else {
            return Err(forbidden("only hosts make this call"));
        };
        if self.store.view().host_is(name, |host| host.intent.retired) {
            return Err(forbidden(format!("{name} has been retired")));
        }
        Ok(name)
    }
}

#[async_trait]
impl ControllerService for Controller {
    async fn heartbeat(&self, context: Context, beat: Heartbeat) -> Result<Pulse> {
        if let Identity::Host(name) = &context.from {
            self.callers.lock().note(name, &beat.facts, beat.digest != 0);
        }
        if self.store.check_loaded().is_err() {
            self.store.wait_for(Key::Format, Instant::now() + context.budget / 2, |_| true).await;
            self.store
                .check_loaded()
                .inspect_err(|_| self.hear_without_ledger(&context.from, &beat))?;
        }
        let name =
            self.caller(&context).inspect_err(|_| self.tell_retired(&context.from, &beat))?;
        self.take_heartbeat(name, beat, context.budget).await
    }

    async fn strays(
        &self,
        context: Context,
        host: String,
        facts: HostFacts,
        copies: Vec<CopyReport>,
    ) -> Result<Vec<Stray>> {
        self.name_strays(context, host, facts, copies).await
    }

    async fn signs_of_life(
        &self,
        context: Context,
        host: String,
        addresses: Vec<String>,
        ask_others: bool,
    ) -> Result<SignsOfLife> {
        if ask_others || !addresses.is_empty() {
            check_is_controller(&context)?;
        }
        Ok(self.gather_signs(&host, &addresses, ask_others.then_some(false)).await)
    }

    async fn knock(&self, context: Context, address: String) -> Result<bool> {
        check_is_controller(&context)?;
        self.network.knock(&address, context.budget / 2).await
    }

    async fn search(&self, context: Context, wanted: Wanted) -> Result<Option<String>> {
        check_is_controller(&context)?;
        Controller::search(self, &wanted).await
    }

    async fn reached(&self, context: Context, address: String) -> Result<()> {
        self.caller(&context).map(|host| self.note_reached(&address, host))
    }

    async fn witness_cut(
        &self,
        context: Context,
        host: String,
        by: u64,
        era: Era,
        number: Option<u64>,
    ) -> Result<bool> {
        check_is_controller(&context).map(|()| self.remember_cut(host, by, era, number))
    }

    async fn cut_has_ended(
        &self,
        context: Context,
        host: String,
        by: u64,
        up_to: u64,
    ) -> Result<()> {
        check_is_controller(&context).map(|()| self.forget_cut(host, by, up_to))
    }

    async fn with_revocations(
        &self,
        context: Context,
        digest: u64,
        hosts: Vec<String>,
    ) -> Result<Vec<String>> {
        check_is_controller(&context).map(|()| self.heard_with_revocations(digest, hosts))
    }

    async fn rank(&self, context: Context, host: String) -> Result<(u64, bool)> {
        check_is_controller(&context).map(|()| self.rank_of(&host))
    }

    async fn locate(&self, context: Context, guest: String) -> Result<(GuestId, Peer)> {
        check_is_controller(&context).and_then(|()| self.locate_for_another(&guest))
    }

    async fn clear(&self, context: Context, attempt: Attempt) -> Result<()> {
        let (controller, host) = (self.shared(), self.caller(&context)?.to_owned());
        // The write goes on, but the host is told in time what it waits for.
        let clear = spawn(async move { controller.clear_attempt(&host, &attempt).await });
        match timeout(context.budget.mul_f64(0.9), clear).await {
            Ok(Ok(outcome)) => outcome,
            _ => Err(self.store.lateness()),
        }
    }

    async fn report(
        &self,
        context: Context,
        attempt: Attempt,
        signed: Option<Signed<Attempt>>,
        report: Report,
    ) -> Result<()> {
        match context.from {
            Identity::Controller => self.note_ending(&attempt, &report).await,
            _ => self.note_report(self.caller(&context)?, &attempt, signed, &report).await,
        }
    }

    async fn relay(&self, context: Context, attempt: Attempt, word: Statement) -> Result<Report> {
        self.relay_word(self.caller(&context)?, attempt, word, context.budget).await
    }

    async fn settled(&self, context: Context, attempts: Vec<AttemptId>) -> Result<Vec<AttemptId>> {
        self.caller(&context)?;
        self.settled_among(attempts).await
    }

    async fn hold_for_lost_writes(
        &self,
        context: Context,
        attempt: Attempt,
        signed: Option<Signed<Attempt>>,
    ) -> Result<()> {
        let is_real = match signed {
            Some(it) => self.config.key.verify(super::TICKETS, &it).as_ref() == Some(&attempt),
            None => {
                let view = self.store.view();
                view.attempts.get(&attempt.ticket.attempt).is_some_and(|it| it.attempt == attempt)
            }
        };
        if self.caller(&context)? != attempt.ticket.from || !is_real {
            return Err(forbidden("only the source of a move can say that it has lost writes"));
        }
        let deadline = Instant::now() + context.budget.min(COMMAND_BUDGET);
        // `deliver` would have the source wait for a restart, which itself waits for the source.
        let hold = attempt.hold_for_lost_writes();
        match self.router.deliver(self, attempt.guest.id, &hold, deadline).await {
            Err(lost) if lost.code == Code::Lost => self.hold_at_recovery(attempt.guest.id).await,
            answer => answer.map(drop),
        }
    }

    async fn withdraw(&self, context: Context, guest: GuestId, request: Request) -> Result<Answer> {
        self.caller(&context)?;
        if request.command != Command::Withdraw && !request.closes_snapshot() {
            return Err(forbidden(
                "a host may pass on only withdrawals, and the ends of snapshots",
            ));
        }
        self.deliver(guest, &request, Instant::now() + context.budget.min(COMMAND_BUDGET)).await
    }

    async fn withdraw_for_client(
        &self,
        context: Context,
        guest: String,
        call: CommandCall,
        delivery: Option<DeliveryId>,
    ) -> Result<(String, Answer)> {
        self.caller(&context)?;
        self.pass_on_withdrawal(&guest, CommandCall { delivery, ..call }, context.budget).await
    }

    async fn revocations(
        &self,
        _: Context,
        has: Vec<u64>,
        after: Option<String>,
    ) -> Result<stillpoint_protocol::RevocationPage> {
        self.revocations_beyond(&has, after).await
    }

    async fn review_stops(
        &self,
        context: Context,
        guests: Vec<(GuestId, u64)>,
        hosts: BTreeSet<String>,
    ) -> Result<StopsReview> {
        self.caller(&context)?;
        // Else a guest that has only just been made would pass for one that is long gone.
        self.store.sync().await?;
        Ok(self.store.view().review_stops(guests, hosts))
    }

    async fn labels_of(
        &self,
        _: Context,
        guest: String,
    ) -> Result<Option<stillpoint_api::Labelled>> {
        Ok(stillpoint_api::GuestService::recorded_labels(self, &guest).await)
    }

    async fn log_power(
        &self,
        context: Context,
        request: stillpoint_protocol::PowerRequest,
        ago: Option<std::time::Duration>,
    ) -> Result<()> {
        self.log_power_request(self.caller(&context)?, &request, ago.unwrap_or_default()).await
    }

    async fn log_event(
        &self,
        context: Context,
        event: Box<stillpoint_api::LogEvent>,
        ago: std::time::Duration,
    ) -> Result<()> {
        self.log_for_host(self.caller(&context)?, *event, ago).await
    }

    async fn let_go(
        &self,
        context: Context,
        guest: stillpoint_protocol::GuestFacts,
        generation: u64,
        cause: Option<stillpoint_api::Cause>,
    ) -> Result<bool> {
        self.let_guest_go(self.caller(&context)?, (&guest, generation), cause).await
    }

    async fn find_disks(
        &self,
        context: Context,
        set: stillpoint_protocol::DiskSet,
        guest: String,
        other: Option<String>,
    ) -> Result<Option<Vec<stillpoint_protocol::Peer>>> {
        self.peers_for_disks(self.caller(&context)?, set, &guest, other).await
    }

    async fn note_disk_ids(
        &self,
        context: Context,
        guest: stillpoint_handoff::GuestId,
        edition: u32,
        ids: std::collections::BTreeMap<String, String>,
    ) -> Result<()> {
        let host = self.caller(&context)?;
        self.store
            .transact(|edit| crate::guests::disk_ids::note_ids(edit, host, (guest, edition), &ids))
            .await
    }

    async fn note_snapshots(&self, context: Context) -> Result<()> {
        self.note_snapshots_of(self.caller(&context)?).await
    }

    async fn drain_for_shutdown(&self, context: Context) -> Result<()> {
        self.begin_own_drain(self.caller(&context)?).await
    }

    async fn end_shutdown(&self, context: Context) -> Result<()> {
        self.end_own_drain(self.caller(&context)?).await
    }
}
