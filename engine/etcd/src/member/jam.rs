//! Notices members that all run, and cannot serve together.
//!
//! A member that the others were restored behind can win an election, and then nothing commits.
//! So the leader stands aside. The rest elect another without it, and it can never win again.
//! A member that has not served since its start cannot be asked whether it leads, so the others
//! follow in turn.

use std::slice::from_ref;
use std::time::Duration;

use futures_util::future::join_all;
use tokio::time::{Instant, timeout};

use super::{Member, Plan};
use crate::proto::Status;

const ANSWER_TIME: Duration = Duration::from_secs(1);
const TURN: Duration = Duration::from_secs(8);
pub(super) const ASIDE_TIME: Duration = Duration::from_secs(3);

pub(super) struct Jam {
    /// After how many turns this member stands aside if it does not lead.
    turns: u32,
    /// While a majority ran beside it. Another member's turn does not count.
    lasted: Duration,
    looked_at: Option<Instant>,
    revision: Option<u64>,
}

impl Jam {
    pub fn new(plan: &Plan<'_>, has_stood_aside: bool) -> Self {
        let members = &plan.args.members;
        let rank = members.iter().take_while(|member| member.name != plan.me.name).count();
        let turns = 2 + if has_stood_aside { members.len() } else { rank } as u32;
        Self { turns, lasted: Duration::ZERO, looked_at: None, revision: None }
    }

    pub fn end(&mut self) {
        (self.lasted, self.looked_at) = (Duration::ZERO, None);
    }

    /// For each check at which no majority serves.
    pub async fn is_own_turn(&mut self, plan: &Plan<'_>) -> bool {
        let ask = async { anyhow::Ok(plan.own_route()?.connect().await?.call(Status {}).await?) };
        let (status, can_be_spared) = tokio::join!(timeout(ANSWER_TIME, ask), can_be_spared(plan));
        let status = status.ok().and_then(Result::ok);
        // A store that takes writes is only slow.
        let revision = status.as_ref().map(|status| status.header.revision);
        if revision > self.revision {
            self.revision = revision;
            self.end();
        }
        let before = std::mem::replace(&mut self.looked_at, can_be_spared.then(Instant::now));
        let Some((before, now)) = before.zip(self.looked_at) else { return false };
        self.lasted += now - before;
        let leads = status.is_some_and(|status| status.leader == status.header.member_id);
        self.lasted > TURN * if leads { 1 } else { self.turns }
    }
}

/// Whether a majority runs beside this member, and it has loaded its own store.
async fn can_be_spared(plan: &Plan<'_>) -> bool {
    let runs = async |member: &Member| plan.reaches(from_ref(&member.peer_url)).await;
    let running = join_all(plan.args.members.iter().map(runs)).await;
    let running = running.into_iter().filter(|runs| *runs).count();
    plan.is_majority(running.saturating_sub(1)) && runs(plan.me).await
}
