//! Notices members that all run, and cannot serve together.
//!
//! A member that the others were restored behind can win an election, and then nothing commits.
//! So the leader stands aside. The rest elect another without it, and it can never win again.
//! A member that has not served since its start cannot be asked whether it leads, so the others
//! follow in turn.
//!
//! Members that were restored from an earlier membership cannot even run beside one that knows them
//! as removed. If they are a majority, that one stands aside until they serve.

use std::collections::BTreeMap;
use std::slice::from_ref;
use std::time::Duration;

use futures_util::future::join_all;
use stillpoint_etcd::proto::Status;
use tokio::time::{Instant, sleep, timeout};

use crate::others::Others;
use crate::{Member, Plan, porch};

const ANSWER_TIME: Duration = Duration::from_secs(1);
const TURN: Duration = Duration::from_secs(8);
pub(crate) const ASIDE_TIME: Duration = Duration::from_secs(3);
/// For members that were turned away to start again and elect a leader.
const MAKING_WAY_TIME: Duration = Duration::from_secs(30);
/// They say so only between two starts.
const REMEMBERED_FOR: Duration = Duration::from_secs(10);

pub(crate) struct Jam {
    /// After how many turns this member stands aside if it does not lead.
    turns: u32,
    /// While a majority ran beside it. Another member's turn does not count.
    lasted: Duration,
    looked_at: Option<Instant>,
    revision: Option<u64>,
    /// When each member last said that it had been turned away.
    turned_away: BTreeMap<String, Instant>,
}

impl Jam {
    pub fn new(plan: &Plan<'_>, has_stood_aside: bool) -> Self {
        let members = &plan.args.members;
        let rank = members.iter().take_while(|member| member.name != plan.me.name).count();
        let turns = 2 + if has_stood_aside { members.len() } else { rank } as u32;
        let turned_away = BTreeMap::new();
        Self { turns, lasted: Duration::ZERO, looked_at: None, revision: None, turned_away }
    }

    /// For each check at which no majority serves.
    pub async fn is_outnumbered(&mut self, plan: &Plan<'_>) -> bool {
        let ask =
            async |it: &Member| porch::was_turned_away(plan, it).await.then(|| it.name.clone());
        let names = join_all(plan.others().map(ask)).await.into_iter().flatten();
        self.turned_away.extend(names.map(|name| (name, Instant::now())));
        self.turned_away.retain(|_, when| when.elapsed() < REMEMBERED_FOR);
        plan.is_majority(self.turned_away.len())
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

pub(crate) async fn until_others_serve(plan: &Plan<'_>) {
    let served = async {
        while !matches!(Others::ask(plan).await, Others::Serving(_)) {
            sleep(ANSWER_TIME).await;
        }
    };
    _ = timeout(MAKING_WAY_TIME, served).await;
}

/// Whether a majority runs beside this member, and it has loaded its own store.
async fn can_be_spared(plan: &Plan<'_>) -> bool {
    let runs = async |member: &Member| plan.reaches(from_ref(&member.peer_url)).await;
    let running = join_all(plan.args.members.iter().map(runs)).await;
    let running = running.into_iter().filter(|runs| *runs).count();
    plan.is_majority(running.saturating_sub(1)) && runs(plan.me).await
}
