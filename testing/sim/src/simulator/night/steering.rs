//! The operator retries and skips hosts, changes the limit, and reads what patches have written.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use stillpoint_api::{Code, Finish, ResumeRollout, RolloutHost, RolloutOrder, TurnState};
use stillpoint_checker::Nanos;
use tokio::time::sleep;

use super::Night;
use crate::simulator::costs::Cost;

#[derive(Default)]
pub struct Steering {
    /// How many retries have been sent.
    pub retries: BTreeMap<String, u32>,
    /// When its skip was acknowledged, if no retry has been sent since.
    skipped: BTreeMap<String, Nanos>,
    /// A skip was sent, so it may have given up its turn. With the time of its answer.
    pub aside: BTreeMap<String, Nanos>,
    /// Its cordon may date from before a skip, even if it has had a turn since.
    pub ever_aside: BTreeSet<String>,
    /// When a limit on the hosts that are down was acknowledged, if no other has been sent since.
    pub lowered: Option<(Nanos, usize)>,
}

pub fn output(turn: &RolloutHost) -> String {
    format!("{} at try {}", turn.name, turn.retries + 1)
}

impl Night {
    /// Acts until the storm is over.
    pub(super) async fn meddle(self: Arc<Self>) {
        let (stage, dice) = (self.stage(), &self.stage().dice);
        while stage.is_stormy() {
            sleep(dice.millis(2000)).await;
            let Ok(rollout) = self.read().await else { continue };
            let any = dice.pick(&rollout.hosts);
            let host = rollout.hosts_in(TurnState::Failed).next().unwrap_or(&any);
            match dice.range(0..10) {
                0..5 => self.retry(&host.name).await,
                5..7 => self.skip(&host.name).await,
                7 => self.skip(&any.name).await,
                _ => self.change_limit(dice.range(1..=self.max_down)).await,
            }
        }
    }

    pub(super) async fn retry(&self, host: &str) {
        {
            let seen = &mut *self.seen.lock();
            *seen.steering.retries.entry(host.into()).or_default() += 1;
            seen.steering.skipped.remove(host);
            seen.failed.remove(host);
            seen.openings += 1;
        }
        if self.steer(RolloutOrder::Retry(host.into())).await.is_ok() {
            self.stage().mark("rollout: a host is tried again");
        }
    }

    async fn skip(&self, host: &str) {
        {
            let seen = &mut *self.seen.lock();
            seen.steering.aside.insert(host.into(), Nanos::MAX);
            seen.steering.ever_aside.insert(host.into());
            seen.failed.remove(host);
            seen.openings += 1;
        }
        let answer = self.steer(RolloutOrder::Skip(host.into())).await;
        if !answer.as_ref().is_err_and(|it| it.outcome_unknown()) {
            self.seen.lock().steering.aside.insert(host.into(), self.stage().now());
        }
        if answer.is_ok() {
            self.stage().mark("rollout: a host is skipped");
            self.seen.lock().steering.skipped.insert(host.into(), self.stage().now());
        }
    }

    async fn change_limit(&self, most: usize) {
        {
            let seen = &mut *self.seen.lock();
            (seen.is_paused, seen.openings) = (false, seen.openings + 1);
            (seen.steering.lowered, seen.resuming) = (None, seen.resuming + 1);
        }
        let order = ResumeRollout { max_hosts_down: Some(most as u32), ..ResumeRollout::default() };
        let is_changed = self.steer(RolloutOrder::Resume(order)).await.is_ok();
        let seen = &mut *self.seen.lock();
        seen.steering.lowered = is_changed.then(|| (self.stage().now(), most));
        seen.resuming -= 1;
    }

    /// For a host that was `asked` for then, and has just been handed out beside those `down`.
    pub(super) fn judge_steering(
        &self,
        it: &Steering,
        turn: &RolloutHost,
        asked: Nanos,
        down: usize,
    ) {
        let (stage, host) = (self.stage(), &turn.name);
        if turn.retries > it.retries.get(host).copied().unwrap_or(0) {
            stage.fail(format_args!("{host} is tried again, and nobody has asked for that"));
        }
        if it.skipped.get(host).is_some_and(|at| *at < asked) {
            stage.charge(Cost::Lapse(format!("{host} is handed out, although it was skipped")));
        }
        if let Some((_, most)) = it.lowered.filter(|(at, most)| *at < asked && down > *most) {
            stage.charge(Cost::Lapse(format!("{down} hosts are down under a new limit of {most}")));
        }
    }

    /// The runner of its last patch comes to, and calls it patched.
    pub(super) async fn say_a_late_word(&self, turn: &RolloutHost) {
        let (id, host) = (self.id.clone(), turn.name.clone());
        let said = Finish { patch_number: Some(turn.retries), ..Finish::new(Ok(())) };
        let say = self
            .operator
            .ask("late finish", |api| async move { api.finish_patch(&id, &host, said).await });
        if say.await.is_ok() {
            self.stage()
                .charge(Cost::Lapse(format!("a late word has ended the patch of {}", turn.name)));
        }
    }

    /// After the runner's word on that turn was acknowledged.
    pub(super) async fn judge_log(&self, turn: &RolloutHost) {
        let (id, host) = (self.id.clone(), turn.name.clone());
        let read = self.operator.ask("log", |api| async move { api.patch_log(&id, &host).await });
        let is_right = match read.await {
            Ok(log) => log.text == output(turn) || log.patch_number > turn.retries + 1,
            Err(problem) => problem.code != Code::NotFound,
        };
        // No host carries logs.
        if !is_right && !self.operator.fleet.storm.ledger_forgot() {
            self.stage().fail(format_args!("the log of {} is not that of its patch", turn.name));
        }
    }
}
