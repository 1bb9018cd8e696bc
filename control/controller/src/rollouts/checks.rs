//! What a runner says of a host before it is emptied, and how soon a refused one is asked about again.

use std::collections::BTreeSet;
use std::time::Duration;

use stillpoint_api::{Check as Word, Result, RolloutHost};
use stillpoint_state::carried::Subject;
use stillpoint_state::request::bind_terms;
use stillpoint_state::rollouts::record::Check;
use stillpoint_state::rollouts::standing::Standing;
use tokio::time::Instant;

use super::turns;
use crate::Controller;
use crate::hosts::cordons::check_reason;

/// For one host. Asking costs no guest anything, and a runner gives up on a rollout that has been
/// blocked for a minute.
pub const LONGEST_WAIT: Duration = Duration::from_secs(30);

const REST_PER_REFUSAL: Duration = Duration::from_millis(50);
const LONGEST_REST: Duration = Duration::from_secs(5);

/// Slows a rollout down while every host is refused, or it would ask about them all in a row.
#[derive(Default)]
pub struct Vetoes {
    asked: BTreeSet<String>,
    in_a_row: u32,
    rests_until: Option<Instant>,
}

impl Vetoes {
    /// Returns the hosts that have passed since it last looked.
    pub fn follow(&mut self, rollout: Standing) -> Vec<String> {
        let checking = rollout.active().filter(|host| host.intent.is_checking_for(rollout.id));
        let asked = checking.map(|host| host.name.clone()).collect();
        let has_passed = |name: &String| {
            let turn = rollout.view.hosts[name].intent.turn(rollout.id);
            turn.is_some_and(|turn| turn.check.is_none() && turn.steered.is_none())
        };
        let before = std::mem::replace(&mut self.asked, asked);
        let passed = Vec::from_iter(before.into_iter().filter(has_passed));
        if !passed.is_empty() {
            (self.in_a_row, self.rests_until) = (0, None);
        }
        passed
    }

    pub fn note_refusal(&mut self) {
        self.in_a_row = self.in_a_row.saturating_add(1);
        let rest = (REST_PER_REFUSAL * self.in_a_row).min(LONGEST_REST);
        self.rests_until = Some(Instant::now() + rest);
    }

    pub fn is_resting(&self) -> bool {
        self.rests_until.is_some_and(|until| Instant::now() < until)
    }
}

impl Controller {
    pub(super) async fn end_check(&self, id: &str, name: &str, said: Word) -> Result<RolloutHost> {
        check_reason(said.reason.as_deref())?;
        self.caught_up().await?;
        let written = self.transact_for_client(|edit| {
            let (rollout, host) = self.turn_named(edit.view, id, name)?;
            if let Some(request) = &said.request_id {
                let subject = format!("check/{}/{name}/{request}", rollout.id);
                bind_terms(edit, &subject, &(said.ok, &said.ticket))?;
            }
            let check = host.intent.turn(rollout.id).and_then(|turn| turn.check.as_ref());
            if matches!(check, Some(Check::Awaited(it)) if it.to_string() == said.ticket) {
                let why = said.reason.as_deref().unwrap_or("its runner said so");
                let refusal = (!said.ok).then(|| why.to_owned());
                turns::answer_check(edit, rollout.id, host, refusal, self.wall_ms());
            }
            Ok(())
        });
        written.await?;
        self.publish([Subject::Host(name.into())]).await;
        self.show_turn(id, name)
    }
}
