//! Keeps the hosts that carry the ledger's members in line, if one of them has another cordon.
//!
//! That one stays safe to reboot after its turn, so the ledger may then be unable to spare the rest.
//! If they were emptied together, a race would decide which are patched, and no dry run could tell.

use std::collections::BTreeMap;

use stillpoint_api::{Blocker, TurnState};
use stillpoint_ledger::Member;
use stillpoint_state::rollouts::standing::Standing;
use stillpoint_state::view::HostEntry;

use crate::hosts::majority;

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
