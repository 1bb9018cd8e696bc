//! What a runner says of one host: `begin` and `finish`.

use std::time::Duration;

use stillpoint_api::{
    Code, Finish, PatchLog, Problem, Result, RolloutHost, TurnState, end_of_output, word,
};
use stillpoint_protocol::HostFacts;
use stillpoint_protocol::record::Offer;
use stillpoint_state::carried::Subject;
use stillpoint_state::key::{Key, hash};
use stillpoint_state::records::DrainId;
use stillpoint_state::request::bind_terms;
use stillpoint_state::rollouts::domains::{Limits, Outage};
use stillpoint_state::rollouts::logs;
use stillpoint_state::rollouts::record::Stage;
use stillpoint_state::rollouts::standing::Standing;
use stillpoint_state::store::Edit;
use stillpoint_state::view::{HostEntry, View};
use tokio::time::{sleep, timeout};

use super::counter::Request;
use super::report::{describe_host, why_stopped};
use super::turns;
use crate::Controller;
use crate::hosts::cordons::check_reason;
use crate::hosts::machine::is_from_another;

const CALL_BUDGET: Duration = Duration::from_secs(1);
const WELCOME_EVERY: Duration = Duration::from_millis(200);
/// A trial of QEMU, for a runner that waits for its answer, and with nobody waiting.
const QUICK_TRIAL: Duration = Duration::from_secs(4);
const LONGEST_TRIAL: Duration = Duration::from_secs(70);
const TRY_AGAIN_AFTER: Duration = Duration::from_secs(2);

/// Returns whether this request had the host already. The edit has `granted` so many others.
pub fn begin(
    edit: &mut Edit,
    rollout: Standing,
    host: &HostEntry,
    claim: u64,
    granted: u32,
    wall_ms: u64,
) -> Result<bool> {
    let (name, turn) = (&host.name, host.intent.turn(rollout.id));
    let refuse = |code, why: &str| Err(Problem::new(code, format!("{name} {why}")));
    let state = rollout.state_of(host);
    match (state, turn) {
        (_, Some(turn)) if turn.stage == Stage::Patching && turn.claim == Some(claim) => {
            return match (host.intent.cordon_for_turn(rollout.id), &host.status.obstacle) {
                (None, _) => refuse(Code::TooLate, "has been uncordoned since it was handed out"),
                (_, Some((_, why))) if host.is_up() => {
                    // The turn is this request's alone, so its runner must not walk away.
                    refuse(Code::NotReady, &format!("is no longer safe to reboot: {why}"))
                        .map_err(|problem| Problem { retryable: true, ..problem })
                }
                _ => Ok(true),
            };
        }
        (TurnState::Patching, _) => return refuse(Code::AlreadyExists, "has been handed out"),
        (TurnState::Done, _) => return refuse(Code::TooLate, "is done"),
        (_, Some(turn)) if state != TurnState::Failed && turn.requests.contains(&claim) => {
            return refuse(Code::TooLate, "has been told to try again since that request");
        }
        (TurnState::Failed, _) => return refuse(Code::TooLate, "has failed"),
        _ if rollout.order.ended.is_some() => {
            return refuse(Code::TooLate, "has no turn, since the rollout was cancelled");
        }
        _ => {}
    }
    let count = rollout.count();
    if let Some(stop) = rollout.stop(count, wall_ms) {
        return refuse(
            Code::NotReady,
            &format!("must wait: {}", why_stopped(rollout, count, stop)),
        );
    }
    if state != TurnState::Ready {
        return refuse(Code::NotReady, &format!("is {}", word(&state)));
    }
    // A ledger that forgot may have got back more turns than there ever were at once.
    if count.out() + granted >= rollout.limit(count) {
        return refuse(Code::NotReady, "must wait: as many hosts as allowed may be down");
    }
    // Since its turn began, another host may have died, or a limit or a label have changed.
    let limits = Limits::of(rollout);
    let out = limits.domains(|host, outage| {
        outage != Outage::Planned || edit.has_written(&Key::Intent(host.name.clone()))
    });
    if let Some(blocker) = limits.blocker(&out, host) {
        return refuse(Code::NotReady, &format!("must wait: {}", blocker.reason));
    }
    turns::hand_out(edit, rollout.id, host, claim, wall_ms);
    Ok(false)
}

/// The answer to the first try may have been lost long ago, and the turn has run since then. None
/// if only the controller that keeps the turn's time, and is not this one, can tell.
fn time_left(
    rollout: Standing,
    host: &HostEntry,
    is_repeat: bool,
    keeps_time: bool,
    wall_ms: u64,
) -> Option<Duration> {
    let has_ended = is_repeat && rollout.terms.until_ms.is_some_and(|until| wall_ms >= until);
    let Some(handed_out) = host.handed_out.filter(|_| !has_ended) else {
        return Some(Duration::ZERO);
    };
    let left = rollout.terms.patch_timeout.saturating_sub(handed_out.seen.elapsed());
    (keeps_time || !handed_out.is_late).then_some(left)
}

/// What a daemon has said since the runner spoke, with no shutdown due.
pub struct Answer {
    boot: u64,
    /// From a trial of its machine. None from 0.5.1, of which the ledger's must do.
    facts: Option<HostFacts>,
}

/// How a host stands after its patch.
enum Return {
    Away,
    Short(String),
    Back,
}

impl Return {
    /// It is away until the ledger has the daemon that has answered, and no reboot is still to come.
    fn of(host: &HostEntry, id: DrainId, answered: Option<&Answer>) -> Self {
        let is_here = |it: &&Answer| {
            host.is_usable() && host.boot() == Some(it.boot) && !host.is_going_down()
        };
        let Some((answer, record)) = answered.filter(is_here).zip(host.record.as_ref()) else {
            return Self::Away;
        };
        let baseline = host.intent.turn(id).and_then(|turn| turn.baseline.as_ref());
        let facts = answer.facts.as_ref().unwrap_or(&record.facts);
        baseline.and_then(|it| it.shortfall(facts)).map_or(Self::Back, Self::Short)
    }
}

pub fn finish(
    edit: &mut Edit,
    rollout: Standing,
    host: &HostEntry,
    said: &Finish,
    answered: Option<&Answer>,
    wall_ms: u64,
) -> Result<()> {
    let (id, name) = (rollout.id, &host.name);
    let state = rollout.state_of(host);
    let retries = host.intent.turn(id).map_or(0, |turn| turn.retries);
    if said.patch_number.is_some_and(|number| number <= retries) {
        let detail = format!("{name} has been told to try again since that patch");
        return Err(Problem::new(Code::TooLate, detail));
    }
    if let Some(output) = &said.output {
        let (text, patch_number) = (end_of_output(output).into(), retries + 1);
        logs::store(edit, id, name, &PatchLog { text, ok: said.ok, patch_number });
    }
    let turn = host.intent.turn(id).filter(|turn| turn.stage != Stage::Emptying);
    let turn = turn.filter(|turn| !turn.is_set_aside() || turn.is_skipped() && said.force);
    let Some(turn) = turn else {
        let detail = format!("{name} is {}, and has not been handed out", word(&state));
        return Err(Problem::new(Code::NotReady, detail));
    };
    match (turn.stage, said.ok) {
        (Stage::Done, true) | (Stage::Failed, false) => {}
        (Stage::Done, false) => return Err(Problem::new(Code::TooLate, format!("{name} is done"))),
        (Stage::Failed, true) if !said.force => {
            let failure = turn.failure.as_deref().unwrap_or_default();
            let detail = format!("{name} has failed: {failure}. Once it is repaired, use force");
            return Err(Problem::new(Code::TooLate, detail));
        }
        (_, false) => {
            let failure = said.reason.as_deref().unwrap_or("its runner said so");
            turns::fail(edit, id, host, failure, wall_ms);
        }
        (stage, true) => match (stage, Return::of(host, id, answered)) {
            (_, Return::Back) => turns::complete(edit, id, host, wall_ms),
            (_, Return::Short(_)) if said.accept_changes => {
                turns::complete(edit, id, host, wall_ms)
            }
            (Stage::Failed, Return::Short(shortfall)) => {
                let detail = format!(
                    "{name} is not as it was before its patch: {shortfall}. Repair that, or accept the changes"
                );
                return Err(Problem::new(Code::NotReady, detail));
            }
            (Stage::Failed, Return::Away) => {
                let detail = format!(
                    "the daemon of {name} is not up or is still trying its QEMU, or a shutdown is due there"
                );
                return Err(Problem::new(Code::NotReady, detail));
            }
            (Stage::Returning, _) if !said.accept_changes => {}
            (_, Return::Short(it)) => turns::await_return(edit, id, host, Some(it), false, wall_ms),
            (_, Return::Away) => {
                turns::await_return(edit, id, host, None, said.accept_changes, wall_ms)
            }
        },
    }
    Ok(())
}

fn is_returning(host: &HostEntry, id: DrainId) -> bool {
    host.intent.turn(id).is_some_and(|turn| turn.stage == Stage::Returning)
}

pub fn host_named<'v>(rollout: Standing<'v>, name: &str) -> Result<&'v HostEntry> {
    let missing = || Problem::new(Code::NotFound, format!("the rollout has no host {name:?}"));
    rollout.host(name).ok_or_else(missing)
}

impl Controller {
    pub(super) fn turn_named<'v>(
        &self,
        view: &'v View,
        id: &str,
        name: &str,
    ) -> Result<(Standing<'v>, &'v HostEntry)> {
        let rollout = self.rollout_named(view, id)?;
        Ok((rollout, host_named(rollout, name)?))
    }

    /// It may outlast the rollout's record.
    pub(super) async fn show_log(&self, id: &str, name: &str) -> Result<PatchLog> {
        self.store.sync().await?;
        let view = self.store.view();
        if let Some(log) = id.parse().ok().and_then(|id| view.patch_logs.get(id, name)) {
            return Ok(log.clone());
        }
        let (rollout, host) = self.turn_named(&view, id, name)?;
        let detail = format!(
            "{name} is {}, and no output of it is kept; its runner sends that when the patch ends",
            word(&rollout.state_of(host))
        );
        Err(Problem::new(Code::NotFound, detail))
    }

    pub(super) fn show_turn(&self, id: &str, name: &str) -> Result<RolloutHost> {
        let view = self.store.view();
        self.turn_named(&view, id, name)
            .map(|(rollout, host)| describe_host(rollout, rollout.count(), host))
    }

    pub(crate) async fn hand_out(
        &self,
        id: &str,
        name: &str,
        request: &str,
    ) -> Result<RolloutHost> {
        self.caught_up().await?;
        let is_confirmed =
            self.show_turn(id, name)?.state == TurnState::Ready && self.confirms(name).await;
        let cause = stillpoint_state::events::current_cause();
        let request = Request { host: name.into(), claim: hash(request), is_confirmed, cause };
        let is_repeat = self.claim_host(id, request).await?;
        // No ledger calls the host ready before it has answered, so with this on its disk none can
        // hand it out again. By the time of a repeat it may be rebooting.
        let holders = self.spread([Subject::Host(name.into())], true).await;
        if !holders.iter().any(|holder| holder == name || is_repeat) {
            let detail = format!("{name} has not stored that it is handed out; repeat the request");
            return Err(Problem::unreachable(detail));
        }
        let host = {
            let view = self.store.view();
            let (rollout, host) = self.turn_named(&view, id, name)?;
            let keeps_time = self.inherits(&view, &rollout.id.to_string());
            let left = time_left(rollout, host, is_repeat, keeps_time, self.wall_ms());
            let left = left.ok_or_else(|| {
                Problem::unreachable(format!(
                    "this controller did not see {name} handed out; repeat the request at another"
                ))
            })?;
            let host = describe_host(rollout, rollout.count(), host);
            let patch_number = Some(host.retries + 1);
            RolloutHost { patch_left_s: Some(left.as_secs_f64()), patch_number, ..host }
        };
        if host.state != TurnState::Patching {
            return Err(Problem::new(Code::TooLate, format!("{name} is {}", word(&host.state))));
        }
        tracing::info!(rollout = id, host = name, "the host is handed out");
        Ok(host)
    }

    pub(crate) async fn end_patch(
        &self,
        id: &str,
        name: &str,
        said: Finish,
    ) -> Result<RolloutHost> {
        check_reason(said.reason.as_deref())?;
        self.caught_up().await?;
        self.show_turn(id, name)?;
        let answered = if said.ok { self.call_daemon(name, QUICK_TRIAL).await } else { None };
        let written = self.transact_for_client(|edit| {
            let (rollout, host) = self.turn_named(edit.view, id, name)?;
            let Some(request) = &said.request_id else {
                return finish(edit, rollout, host, &said, answered.as_ref(), self.wall_ms());
            };
            let subject = format!("finish/{}/{name}/{request}", rollout.id);
            bind_terms(edit, &subject, &said.ok)?;
            let request = hash(&subject);
            let is_repeat = edit.view.receipts.get(request).is_some()
                || host.intent.turn(rollout.id).is_some_and(|it| it.requests.contains(&request));
            if !is_repeat {
                finish(edit, rollout, host, &said, answered.as_ref(), self.wall_ms())?;
                turns::note_request(edit, rollout.id, host, request, self.wall_ms());
            }
            Ok(())
        });
        written.await?;
        tracing::info!(rollout = id, host = name, ok = said.ok, "the patch has ended");
        self.entrust(Subject::Host(name.into())).await?;
        self.show_turn(id, name)
    }

    /// Ends the turn of a host whose runner has said ok, if its daemon is up.
    pub(crate) async fn welcome(&self, id: DrainId, name: &str) {
        let is_awaited = || {
            let view = self.store.view();
            let is_due = |host: &HostEntry| host.is_up() && is_returning(host, id);
            view.host_is(name, is_due)
                && (self.keeps_host(&view, name) || self.inherits(&view, &id.to_string()))
        };
        while is_awaited()
            && let Some(rest) = self.try_welcome(id, name).await
        {
            sleep(rest).await;
        }
    }

    /// How long to rest, unless the turn has ended.
    async fn try_welcome(&self, id: DrainId, name: &str) -> Option<Duration> {
        let answered = self.call_daemon(name, LONGEST_TRIAL).await;
        let written = self.store.transact(|edit| {
            let host = edit.view.hosts.get(name).filter(|host| is_returning(host, id));
            let Some(host) = host else { return Ok(Return::Away) };
            let (stands, wall_ms) = (Return::of(host, id, answered.as_ref()), self.wall_ms());
            let recorded = host.intent.turn(id).and_then(|turn| turn.failure.as_ref());
            match &stands {
                Return::Back => turns::complete(edit, id, host, wall_ms),
                Return::Short(it) if recorded != Some(it) => {
                    turns::await_return(edit, id, host, Some(it.clone()), false, wall_ms)
                }
                _ => {}
            }
            Ok(stands)
        });
        match written.await {
            Ok(Return::Back) => {
                self.publish([Subject::Host(name.into())]).await;
                None
            }
            Ok(Return::Short(_)) => Some(TRY_AGAIN_AFTER),
            _ => Some(WELCOME_EVERY),
        }
    }

    /// A host refuses guests until it has heard that its cordon has ended.
    pub(super) async fn tell_return(&self, name: &str) {
        let (peer, own) = {
            let view = self.store.view();
            let host = view.hosts.get(name).filter(|host| host.is_usable());
            (host.and_then(HostEntry::peer), view.carried.own(name))
        };
        if let Some(peer) = peer {
            let _ = timeout(CALL_BUDGET, self.offer(&peer, &[own], Offer::default())).await;
        }
    }

    /// The ledger takes seconds to miss a dead daemon, or to hear of a shutdown.
    async fn call_daemon(&self, name: &str, trial: Duration) -> Option<Answer> {
        let peer = self.store.view().hosts.get(name).filter(|host| host.is_usable())?.peer()?;
        let found =
            self.host_client(&peer, CALL_BUDGET).inventory(false, Vec::new(), None).await.ok()?;
        if is_from_another(&self.store.view(), name, &found, None) || found.is_going_down {
            return None;
        }
        let facts = match self.host_client(&peer, trial).examine().await {
            Ok((boot, facts)) if boot == found.boot => Some(facts),
            Err(refusal) if refusal.code == Code::Invalid => None,
            _ => return None,
        };
        Some(Answer { boot: found.boot, facts })
    }
}
