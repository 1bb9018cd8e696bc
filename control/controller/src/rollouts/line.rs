//! Keeps the hosts that carry the ledger's members in line, if one of them has another cordon.
//!
//! That one stays safe to reboot after its turn, so the ledger may then be unable to spare the rest.
//! If they were emptied together, a race would decide which are patched, and no dry run could tell.

use std::collections::BTreeMap;
use std::time::Duration;

use stillpoint_api::{Blocker, TurnState};
use stillpoint_ledger::Member;
use stillpoint_state::records::DrainId;
use stillpoint_state::rollouts::standing::Standing;
use stillpoint_state::view::HostEntry;

use crate::Controller;
use crate::hosts::majority::{self, LIST_LIFETIME};

/// A list of this age tells which hosts carry members. Few do, and a new list can take seconds.
const STALE_LIST: Duration = Duration::from_secs(60);

/// The default lets every host go.
#[derive(Default)]
pub struct Line {
    /// Each host that carries members, with how many of them the ledger still counts on.
    members: BTreeMap<String, usize>,
    spare: usize,
    /// Those of them whose turns go on.
    ahead: Vec<String>,
}

impl Line {
    pub fn of(rollout: Standing, members: &[Member]) -> Self {
        let carries =
            |host: &&HostEntry| !majority::carried(rollout.view, host, members).is_empty();
        if !rollout.staying().any(|host| carries(&host)) {
            return Self::default();
        }
        let hosts = Vec::from_iter(rollout.hosts().filter(carries));
        let quorum = majority::quorum(rollout.view, hosts.iter().copied().enumerate(), members);
        let has_turn = |host: &&&HostEntry| {
            let state = rollout.state_of(host);
            !matches!(state, TurnState::Waiting | TurnState::Done | TurnState::Failed)
        };
        Self {
            members: quorum
                .members
                .iter()
                .map(|(at, own)| (hosts[*at].name.clone(), *own))
                .collect(),
            spare: quorum.spare,
            ahead: hosts.iter().filter(has_turn).map(|host| host.name.clone()).collect(),
        }
    }

    /// Why the host must wait for a turn that goes on.
    pub fn blocker(&self, name: &str) -> Option<Blocker> {
        let (own, first) = (self.members.get(name)?, self.ahead.first()?);
        let down: usize = self.ahead.iter().map(|host| self.members[host]).sum();
        (*own > 0 && down + own > self.spare).then(|| {
            let reason = format!("the ledger would have no majority without this machine and {first}, whose turn goes on");
            Blocker { guest: String::new(), host: name.into(), reason }
        })
    }

    /// Whether the host may have a turn, with which later ones then reckon.
    pub fn admit(&mut self, name: &str) -> bool {
        let may_go = self.blocker(name).is_none();
        if may_go && self.members.contains_key(name) {
            self.ahead.push(name.into());
        }
        may_go
    }
}

impl Controller {
    /// Those of the `chosen` that the ledger cannot spare, although no turn has a member down. A host
    /// that only has to wait for such a turn is emptied meanwhile.
    pub(super) async fn needed_by_the_ledger(
        &self,
        id: DrainId,
        chosen: &[String],
    ) -> Vec<Blocker> {
        let carries = |view: &_, host: &_, members: &[Member]| {
            !majority::carried(view, host, members).is_empty()
        };
        if chosen.is_empty() {
            return Vec::new();
        }
        let known =
            self.store.members(|listed| listed.elapsed() < STALE_LIST).await.unwrap_or_default();
        let is_in_question = Standing::of(&self.store.view(), id).is_some_and(|rollout| {
            let goes_on = |host: &&HostEntry| rollout.state_of(host) != TurnState::Failed;
            chosen.iter().any(|name| carries(rollout.view, &rollout.view.hosts[name], &known))
                && !rollout.active().filter(goes_on).any(|it| carries(rollout.view, it, &known))
        });
        if !is_in_question {
            return Vec::new();
        }
        let members = self.store.members(|listed| listed.elapsed() < LIST_LIFETIME).await;
        let (view, members) = (self.store.view(), members.unwrap_or_default());
        chosen
            .iter()
            .filter_map(|name| majority::blocker(&view, &view.hosts[name], &members))
            .collect()
    }
}
