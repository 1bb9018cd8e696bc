//! Decides whether a host's power is cut. Any doubt spares it.

use std::time::Duration;

use futures_util::future::join_all;
use stillpoint_api::{Code, Problem, Result};
use stillpoint_handoff::fence::Grounds;
use stillpoint_handoff::{Era, Side};
use stillpoint_protocol::Attempt;
use stillpoint_state::carried::Subject;
use stillpoint_state::fencing::record::{self, FenceRecord, Question};
use stillpoint_state::fencing::request::FenceRequest;
use stillpoint_state::key::Key;
use stillpoint_state::store::Edit;
use tokio::time::Instant;

use super::api::has_changed;
use super::ask::LIE;
use super::broken;
use crate::Controller;
use crate::switches::{FencePolicy, Switch, Warrant};

/// A controller that is held up for longer, after it has gathered its grounds, sends no `off`.
pub(super) const SEND_WITHIN: Duration = Duration::from_secs(5);

const CALLING_OFF: Duration = Duration::from_secs(1);

/// Who wants a host's power cut.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Asker {
    Nobody,
    /// No guard or budget overrules an operator.
    Operator(FenceRequest),
}

async fn check_is_current(switch: &dyn Switch) -> Result<(), String> {
    switch.is_current().await.then_some(()).ok_or_else(|| "the fence file has just changed".into())
}

impl Controller {
    /// None if the host needs no cut: it is off, or the request has been served.
    pub(super) async fn decide_cut(&self, name: &str, asker: Asker) -> Result<Option<Warrant>> {
        let switch = self.switch_of(name)?;
        let question = self.question_about(name).await?;
        let is_needed = match asker {
            Asker::Nobody => self.seems_hung(&*switch, name).await.map_err(Problem::unsent)?,
            Asker::Operator(request) => {
                let is_needed = self.check_order_to_cut(&*switch, name).await?;
                self.record_request(name, question, request).await? && is_needed
            }
        };
        if !is_needed {
            return Ok(None);
        }
        let (began, number) = (Instant::now(), self.fencing.cuts.lock().begin(name)?);
        let begin = |edit: &mut Edit| self.begin_cut(edit, name, question, asker, switch.policy());
        let begun = async {
            let era = self.store.transact(begin).await?;
            let carried = self.publish([Subject::Host(name.into())]);
            tokio::join!(biased; self.announce_cut(name, number, era), carried).0?;
            // No move begins once the cut is recorded.
            self.call_off_moves_to(name, asker).await.map_err(Problem::unsent)?;
            check_is_current(&*switch).await.map_err(Problem::unsent)?;
            let late = || Problem::unsent("the controller was held up");
            (began.elapsed() < SEND_WITHIN).then_some(()).ok_or_else(late)
        };
        if let Err(unsent) = begun.await {
            // If it was recorded all the same, it is restated as ended.
            self.fencing.cuts.lock().end_after(name, Duration::ZERO);
            return Err(unsent);
        }
        Ok(Some(Warrant { switch, is_ordered: asker != Asker::Nobody }))
    }

    /// Whether the host is on, and shows no sign of life. Or says why it is spared.
    async fn seems_hung(&self, switch: &dyn Switch, name: &str) -> Result<bool, String> {
        // Only a machine that the cheap check does not find is worth the whole fleet's knocks.
        let search = async {
            self.check_answers_nobody(name).await?;
            self.check_reaches_nobody(name).await
        };
        let (read, search) = tokio::join!(biased; self.read_switch(switch, name), search);
        if read.map_err(|_| "its switch is broken")? {
            return Ok(false);
        }
        search?;
        self.call_off_moves_to(name, Asker::Nobody).await?;
        // Last, since a switch may take half a minute, in which the machine may come back.
        let (near, heard) =
            tokio::join!(biased; self.check_answers_nobody(name), self.check_is_unheard(name));
        near.and(heard)?;
        check_is_current(switch).await.map(|()| true)
    }

    /// Gives every refusal of an operator's order. False if the host is off and silent already.
    async fn check_order_to_cut(&self, switch: &dyn Switch, name: &str) -> Result<bool> {
        let found = self.read_switch(switch, name).await;
        let (has_lied, is_heard) = {
            let view = self.store.view();
            (FenceRecord::of(&view, name).has_lied, view.host_is(name, |host| host.is_heard()))
        };
        let trouble = match (found, self.trouble_of_file()) {
            (Err(trouble), _) => trouble,
            _ if has_lied => LIE.into(),
            (Ok(true), _) if !is_heard => return Ok(false),
            _ if switch.policy().may_cut => return Ok(true),
            (Ok(true), _) => {
                return Err(Problem::unsent(format!("{name} is not listed as silent yet")));
            }
            (Ok(false), Some(trouble)) => trouble,
            (Ok(false), None) => {
                let detail =
                    format!("{name} is on, and the --fence-file lacks `allow = \"power-off\"`");
                return Err(Problem::new(Code::Forbidden, detail));
            }
        };
        self.note_trouble(name, Some(&trouble)).await?;
        Err(broken(name, &trouble))
    }

    fn begin_cut(
        &self,
        edit: &mut Edit,
        name: &str,
        question: Question,
        asker: Asker,
        policy: FencePolicy,
    ) -> Result<Era> {
        let (view, era) = (edit.view, edit.era());
        view.check_upgraded("fencing")?;
        let host = self.host_named(view, name)?;
        if FenceRecord::of(view, name).has_lied {
            return Err(broken(name, LIE));
        }
        let mut guard = Ok(());
        if asker == Asker::Nobody {
            edit.require(Key::Intent(name.into()));
            guard = self.check_may_cut(view, host);
            guard = guard.and_then(|()| policy.budget.spend(edit, host, self.wall_ms()));
        }
        let grounds = Grounds { is_allowed: policy.may_cut, is_guarded: guard.is_err() };
        let has_begun = question.is_current(edit, name)
            && record::amend(edit, name, |record| {
                // This very cut may have been restated already.
                record.fence.restate_cut(self.boot, false);
                (record.spared, record.cuts_begun) = (None, record.cuts_begun + 1);
                record.fence.begin_cut(self.boot, question.fence, grounds, era)
            });
        has_begun
            .then_some(era)
            .ok_or_else(|| guard.map_or_else(Problem::unsent, |()| has_changed(name)))
    }

    /// A move that has been cleared needs no controller to land, so its source must be told.
    async fn call_off_moves_to(&self, name: &str, asker: Asker) -> Result<(), String> {
        let inbound = {
            let view = self.store.view();
            let all = view.hosts.get(name).into_iter().flat_map(|host| view.attempts_of(host));
            let inbound = all.filter(|it| it.ticket().to == name && it.is_undecided());
            Vec::from_iter(inbound.map(|it| it.attempt.clone()))
        };
        let call_off = async |attempt: &Attempt| {
            let from = &attempt.ticket.from;
            let is_told = self.call_off_at_source(attempt).await.is_ok();
            let view = self.store.view();
            let may_be_cleared = view.attempts.get(&attempt.ticket.attempt).is_some_and(|it| {
                !it.decision.is_over()
                    || it.decision.is_cleared()
                    || !it.is_whole_in(self.store.era(&view))
            });
            // A silent source's guest may have landed long ago, like any other that an operator's cut ends.
            let is_overruled =
                !view.host_is(from, |it| it.is_up()) && (asker != Asker::Nobody || !may_be_cleared);
            let doubt = || format!("{from} may be moving a guest to {name}, and does not answer");
            (is_told || is_overruled).then_some(()).ok_or_else(doubt)
        };
        join_all(inbound.iter().map(call_off)).await.into_iter().collect()
    }

    async fn call_off_at_source(&self, attempt: &Attempt) -> Result<()> {
        let (id, from) = (attempt.ticket.attempt, &attempt.ticket.from);
        self.call_off(id, &("its destination is being fenced".into(), None)).await?;
        let may_land = {
            let view = self.store.view();
            view.attempts.get(&id).is_some_and(|it| it.is_undecided())
                && !view.host_is(from, |it| it.intent.retired || it.is_off(self.store.era(&view)))
        };
        if may_land {
            let source = self.peer_named(from)?;
            let source = self.host_client(&source, CALLING_OFF);
            source.question(attempt.clone(), Side::Source, None, true, None).await?;
        }
        Ok(())
    }
}
