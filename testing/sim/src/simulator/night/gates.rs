//! What holds a host back before its patch: a runner's veto, and the canaries' soak.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use stillpoint_api::{Check, Rollout, RolloutHost, TurnState};
use tokio::time::Instant;

use super::{Night, insist};
use crate::simulator::costs::Cost;

/// A node's clock may run fast.
const CLOCK_ERROR: f64 = 0.1;

#[derive(Default)]
pub struct Gates {
    /// The runners refuse each host until then. None if the rollout has no checks.
    pub vetoes: Option<BTreeMap<String, Instant>>,
    /// The hosts for which a runner has tried to say yes.
    passed: BTreeSet<String>,
    /// None once the operator has tried to end it.
    pub soak: Option<Duration>,
    /// When a runner first tried to call a host patched.
    pub first_return: Option<Instant>,
    /// The hosts that were seen waiting after that host was back.
    no_canaries: BTreeSet<String>,
    pub halts: u32,
}

impl Night {
    pub(super) async fn check(&self, host: &RolloutHost) {
        let (stage, name) = (self.stage(), &host.name);
        let Some(mut ticket) = host.ticket.clone() else { return };
        tokio::time::sleep(stage.dice.millis(500)).await;
        let ok = {
            let gates = &mut self.seen.lock().gates;
            let ok = gates.vetoes.as_ref().is_some_and(|it| it[name] <= Instant::now());
            gates.passed.extend(ok.then(|| name.clone()));
            // The late word of a check from long ago.
            let is_stale = !ok && stage.dice.percent(20);
            ticket = if is_stale { "1".into() } else { ticket };
            ok || is_stale
        };
        stage.mark(format_args!("rollout: a check says {ok}"));
        let said = Check { ticket, ok, reason: Some("it heals".into()), request_id: None };
        let what = format!("check {name} {said:?}");
        let send = || {
            let (id, host, said) = (self.id.clone(), name.clone(), said.clone());
            self.operator.ask(&what, |api| async move { api.check_host(&id, &host, said).await })
        };
        drop(insist(send).await);
    }

    /// After each look.
    pub(super) fn judge_gates(&self, rollout: &Rollout) {
        let gates = &mut self.seen.lock().gates;
        for host in rollout.hosts.iter().filter(|_| gates.vetoes.is_some()) {
            let has_begun =
                matches!(host.state, TurnState::Emptying | TurnState::Ready | TurnState::Patching);
            if has_begun && !gates.passed.contains(&host.name) {
                self.stage()
                    .fail(format_args!("{} is emptied, and no check has passed it", host.name));
            }
        }
        if rollout.hosts_in(TurnState::Done).any(|host| host.patching_at.is_some()) {
            gates
                .no_canaries
                .extend(rollout.hosts_in(TurnState::Waiting).map(|it| it.name.clone()));
        }
        if rollout.soak.as_ref().is_some_and(|soak| soak.until.is_some()) {
            self.stage().mark("rollout: its canaries soak");
        }
    }

    /// For a host that has just been handed out.
    pub(super) fn judge_soak(&self, gates: &Gates, host: &str) {
        let Some((soak, since)) = gates.soak.zip(gates.first_return) else { return };
        if gates.no_canaries.contains(host) && since.elapsed() < soak.mul_f64(1.0 - CLOCK_ERROR) {
            let what =
                format!("{host} is handed out {:?} into a soak of {soak:?}", since.elapsed());
            self.stage().charge(Cost::Lapse(what));
        }
    }
}
