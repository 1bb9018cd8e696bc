//! What hosts ask of a controller.

use std::time::Duration;

use async_trait::async_trait;
use stillpoint_api::{Code, Problem, Progress, Result};
use stillpoint_handoff::{AttemptId, GuestId, Ruling, Side, Testimony, Verdict};
use stillpoint_runstate::{Answer, Command, Request};
use stillpoint_wire::{
    Attempt, COMMAND_BUDGET, Context, ControllerService, Deliver, Heartbeat, Identity, Pulse,
    Report,
};
use tokio::time::Instant;

use super::rules::amend;
use crate::Controller;
use crate::key::Key;
use crate::view::View;

/// After a commit both hosts testify at the same moment, often to different controllers. The
/// source's word waits this long for the destination's, rather than conflict with it.
const DESTINATION_FIRST: Duration = Duration::from_millis(50);

fn forbidden(detail: impl std::fmt::Display) -> Problem {
    Problem::new(Code::Forbidden, detail)
}

impl Controller {
    /// The calling host, unless it has been retired.
    fn caller<'a>(&self, context: &'a Context) -> Result<&'a str> {
        let Identity::Host(name) = &context.from else {
            return Err(forbidden("only hosts make this call"));
        };
        if self.store.view().host_is(name, |host| host.mark.retired) {
            return Err(forbidden(format!("{name} has been retired")));
        }
        Ok(name)
    }

    fn side_of_caller(&self, context: &Context, attempt: &Attempt) -> Result<Side> {
        match self.caller(context)? {
            name if name == attempt.ticket.from => Ok(Side::Source),
            name if name == attempt.ticket.to => Ok(Side::Destination),
            name => Err(forbidden(format!("{name} has no part in this attempt"))),
        }
    }

    fn require_destination(&self, context: &Context, attempt: &Attempt) -> Result<()> {
        match self.side_of_caller(context, attempt)? {
            Side::Destination => Ok(()),
            Side::Source => Err(forbidden("only the destination speaks for the commit")),
        }
    }

    /// A grant soon turns into a commit, or is given back.
    pub(super) async fn outwait_grant(&self, id: AttemptId, until: Instant) {
        let is_over =
            |view: &View| view.attempts.get(&id).is_none_or(|it| !it.decision.is_granted());
        self.store.wait_for(Key::Attempt(id), until, is_over).await;
    }

    /// The first ruling that `suffices`, or else `known`.
    async fn await_ruling(
        &self,
        attempt: &Attempt,
        known: Ruling,
        until: Instant,
        suffices: fn(Ruling) -> bool,
    ) -> Ruling {
        let id = attempt.ticket.attempt;
        let ruling = |view: &View| {
            view.attempts.get(&id).map(|record| record.decision.ruling()).filter(|r| suffices(*r))
        };
        if suffices(known) {
            return known;
        }
        self.store.wait_for(Key::Attempt(id), until, |view| ruling(view).is_some()).await;
        ruling(&self.store.view()).unwrap_or(known)
    }
}

fn is_decided(ruling: Ruling) -> bool {
    ruling != Ruling::Undecided
}

fn is_final(ruling: Ruling) -> bool {
    is_decided(ruling) && ruling != Ruling::Committed
}

#[async_trait]
impl ControllerService for Controller {
    async fn heartbeat(&self, context: Context, beat: Heartbeat) -> Result<Pulse> {
        if self.store.check_loaded().is_err() {
            self.store.wait_for(Key::Format, Instant::now() + context.budget / 2, |_| true).await;
            self.store.check_loaded()?;
        }
        self.take_heartbeat(self.caller(&context)?, beat, context.budget).await
    }

    async fn probe(&self, context: Context, attempt: Attempt) -> Result<Ruling> {
        let until = Instant::now() + context.budget / 2;
        self.side_of_caller(&context, &attempt)?;
        self.store.sync().await?;
        // This write, while the guest runs, spares the grant its wait for the disk.
        let foresees = self.store.has_fleeting_writes();
        let known = self.store.transact(|edit| {
            let incarnation = edit.view.incarnation;
            let decision = amend(edit, &attempt, self.wall_ms(), |record| {
                if foresees {
                    record.decision.foresee_grant(incarnation);
                }
            })?;
            Ok((!decision.is_orphan(incarnation)).then(|| decision.ruling()))
        });
        if let Some(ruling) = known.await? {
            return Ok(ruling);
        }
        let ruling = self.await_ruling(&attempt, Ruling::Undecided, until, is_decided).await;
        let forgotten =
            || Problem::unreachable("the ledger restarted, and must question the hosts");
        is_decided(ruling).then_some(ruling).ok_or_else(forgotten)
    }

    async fn claim(
        &self,
        context: Context,
        attempt: Attempt,
        progress: Progress,
    ) -> Result<Ruling> {
        self.require_destination(&context, &attempt)?;
        let ruling = self.store.transact_urgently(|edit| {
            let (incarnation, mut is_granted) = (edit.view.incarnation, false);
            let known = edit.view.attempts.get(&attempt.ticket.attempt);
            if known.is_some_and(|record| record.decision.foresees_grant()) {
                edit.make_fleeting();
            }
            let decision = amend(edit, &attempt, self.wall_ms(), |record| {
                is_granted = record.decision.claim(incarnation);
                if is_granted {
                    record.absorb(Side::Destination, &progress);
                }
            })?;
            Ok(if is_granted { Ruling::Committed } else { decision.ruling() })
        });
        ruling.await
    }

    async fn disclaim(&self, context: Context, attempt: Attempt) -> Result<Ruling> {
        self.require_destination(&context, &attempt)?;
        let decision = self.store.transact_urgently(|edit| {
            amend(edit, &attempt, self.wall_ms(), |record| record.decision.disclaim())
        });
        Ok(decision.await?.ruling())
    }

    async fn propose(
        &self,
        context: Context,
        attempt: Attempt,
        verdict: Verdict,
        reason: Option<String>,
        progress: Progress,
    ) -> Result<Ruling> {
        let until = Instant::now() + context.budget / 2;
        let side = self.side_of_caller(&context, &attempt)?;
        match verdict {
            Verdict::Committed => self.require_destination(&context, &attempt)?,
            Verdict::Aborted => self.outwait_grant(attempt.ticket.attempt, until).await,
        }
        let decision = self.store.transact_urgently(|edit| {
            let incarnation = edit.view.incarnation;
            amend(edit, &attempt, self.wall_ms(), |record| {
                let was_undecided = record.is_undecided();
                record.decision.propose(verdict, incarnation);
                if was_undecided && !record.is_undecided() {
                    record.explain(reason.as_deref());
                    record.absorb(side, &progress);
                }
            })
        });
        let known = decision.await?.ruling();
        let suffices = match side {
            Side::Source => is_final,
            Side::Destination => is_decided,
        };
        Ok(self.await_ruling(&attempt, known, until, suffices).await)
    }

    async fn testify(
        &self,
        context: Context,
        attempt: Attempt,
        side: Side,
        report: Report,
    ) -> Result<()> {
        if self.side_of_caller(&context, &attempt)? != side {
            return Err(forbidden("a host testifies for its own side only"));
        }
        let possible = match report.testimony {
            Testimony::Kept | Testimony::Nothing => side == Side::Source,
            Testimony::TookOver | Testimony::ShutOut => side == Side::Destination,
            Testimony::Sealed => false,
        };
        if !possible {
            return Err(Problem::invalid("that testimony cannot be volunteered by this side"));
        }
        if side == Side::Source && report.testimony == Testimony::Nothing {
            let until = Instant::now() + DESTINATION_FIRST;
            self.await_ruling(&attempt, Ruling::Undecided, until, is_final).await;
        }
        self.hear(&attempt, side, &report, None).await
    }

    async fn withdraw(&self, context: Context, guest: GuestId, request: Request) -> Result<Answer> {
        self.caller(&context)?;
        if request.command != Command::Withdraw {
            return Err(forbidden("a host may pass on only withdrawals"));
        }
        self.deliver(guest, &request, Instant::now() + context.budget.min(COMMAND_BUDGET)).await
    }
}
