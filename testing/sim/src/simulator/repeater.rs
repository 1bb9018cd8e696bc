//! Repeats a client's answered commands after each restart of its guest. None may act again.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use stillpoint_api::{CommandCall, GuestCall, GuestReply};
use stillpoint_runstate::{Answer, Command};
use tokio::time::sleep;

use super::clients::Client;

const REPEATS_PER_RESTART: usize = 8;
/// Most restarts come only once the faults are over.
const CALM_ROUNDS: u32 = 20;

/// A command that would act twice if its id were forgotten, and its first answer.
#[derive(Clone)]
pub struct Answered {
    request: String,
    command: Command,
    answer: Answer,
}

impl Client {
    pub async fn follow_restarts(self: Arc<Self>) {
        let (fleet, dice) = (&self.fleet, &self.fleet.stage.dice);
        let (mut restarts, mut calm_rounds) = (0, 0);
        while calm_rounds < CALM_ROUNDS {
            sleep(dice.millis(1000)).await;
            let is_stormy = fleet.stage.is_stormy();
            calm_rounds += u32::from(!is_stormy && fleet.storm.in_force.load(Relaxed) == 0);
            if is_stormy && dice.percent(30) {
                self.shut_down_and_start().await;
            }
            let now = fleet.truth.times_recovered(self.guest);
            if now > restarts && self.show().await.is_ok_and(|it| it.pid.is_some()) {
                restarts = now;
                self.repeat_some().await;
            }
        }
    }

    /// A simulated guest ignores its power button, so the checker need not know of these.
    async fn shut_down_and_start(&self) {
        let shutdown = Command::Shutdown { timeout: Duration::from_secs(5), force: false };
        self.send_unrecorded(&self.request_id(), shutdown).await;
        sleep(self.fleet.stage.dice.millis(1000)).await;
        self.send_unrecorded(&self.request_id(), Command::Start { after: None }).await;
    }

    async fn repeat_some(&self) {
        let mut old = self.answered.lock().clone();
        self.fleet.stage.dice.shuffle(&mut old);
        for Answered { request, command, .. } in old.into_iter().take(REPEATS_PER_RESTART) {
            self.fleet.stage.mark("restart: an old request is repeated");
            self.send_unrecorded(&request, command).await;
        }
    }

    async fn send_unrecorded(&self, request: &str, command: Command) {
        drop(self.knock(GuestCall::Command(CommandCall::new(request, command))).await);
    }

    /// Keeps a first answer, and holds a later one against it.
    pub(super) fn judge_answer(&self, call: &GuestCall, reply: &GuestReply) {
        let (GuestCall::Command(call), GuestReply::Answer { answer, .. }) = (call, reply) else {
            return;
        };
        let (CommandCall { request_id, command, .. }, fleet) = (call, &self.fleet);
        fleet.truth.note_answer(self.guest, command, answer);
        if !command.is_drastic() && !matches!(command, Command::Pause { .. }) {
            return;
        }
        let answered = &mut *self.answered.lock();
        let Some(first) = answered.iter().find(|it| it.request == *request_id) else {
            let (request, command, answer) = (request_id.clone(), command.clone(), answer.clone());
            return answered.push(Answered { request, command, answer });
        };
        let is_same = match (&first.answer, answer) {
            // Only a lasting stop's answer promises that it is durable.
            _ if command.stops_for_good() => first.answer == *answer,
            (Answer::Held { epoch: one, .. }, Answer::Held { epoch: other, .. })
            | (Answer::Accepted { epoch: one, .. }, Answer::Accepted { epoch: other, .. }) => {
                one == other
            }
            _ => false,
        };
        if !is_same && !first.answer.is_uncopied() && !fleet.truth.was_ever_in_doubt(self.guest) {
            let first = &first.answer;
            fleet.stage.fail(format_args!("{request_id} got {first:?}, and its repeat {answer:?}"));
        }
    }
}
