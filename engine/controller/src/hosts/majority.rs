//! A machine that carries a member of the ledger may go down only if the rest keep a majority.

use std::collections::BTreeSet;
use std::time::Duration;

use stillpoint_api::Result;
use stillpoint_store::{Member, keeps_majority};
use tokio::time::Instant;

use super::safety;
use crate::Controller;
use crate::key::{Key, hash};
use crate::view::{HostEntry, View};

/// How old a list may be that only shows a host to carry no member. Members are seldom added.
const LIST_LIFETIME: Duration = Duration::from_secs(2);

/// Rewritten whenever the set of members that may be rebooted changes.
pub fn guard() -> Key {
    Key::name_guard(hash("the ledger's majority"))
}

/// The names of the members on the host's machine.
pub fn carried(host: &HostEntry, members: &[Member]) -> BTreeSet<String> {
    let Some(record) = &host.record else { return BTreeSet::new() };
    let is_own =
        |address: &String| record.facts.machine.addresses.contains(&address.to_lowercase());
    let own = members.iter().filter(|member| member.addresses.iter().any(is_own));
    own.map(|member| member.name.clone()).collect()
}

/// Why the ledger cannot spare the `own` members of this host now.
pub fn obstacle(
    view: &View,
    name: &str,
    own: &BTreeSet<String>,
    members: &[Member],
) -> Option<String> {
    if own.is_empty() {
        return None;
    }
    let may_be_down = |host: &&HostEntry| {
        !host.mark.ledger_members.is_empty() && host.name != name && !host.mark.retired
    };
    let others: Vec<&HostEntry> = view.hosts.values().filter(may_be_down).collect();
    let host_of =
        |it: &Member| others.iter().find(|host| host.mark.ledger_members.contains(&it.name));
    if keeps_majority(members, |member| own.contains(&member.name) || host_of(member).is_some()) {
        return None;
    }
    let cause = |member: &Member| match host_of(member) {
        Some(host) => Some(format!(
            "; {} is on {}, which was called safe to reboot and is still cordoned",
            member.name, host.name
        )),
        None => (!member.is_serving).then(|| format!("; {} does not serve", member.name)),
    };
    let causes: String =
        members.iter().filter(|it| !own.contains(&it.name)).filter_map(cause).collect();
    let own = Vec::from_iter(own.iter().map(String::as_str)).join(" and ");
    Some(format!("the ledger would have no majority without {own}, on this machine{causes}"))
}

impl Controller {
    /// The ledger's members, if the host may be called safe to reboot. For a host that carries one,
    /// they are as they were after `asked`.
    pub(super) async fn members_for(
        &self,
        name: &str,
        asked: Instant,
    ) -> Option<Result<Vec<Member>>> {
        {
            let view = self.store.view();
            view.hosts.get(name).filter(|host| safety::is_in_question(&view, host))?;
        }
        let listed = self.store.members(|listed| listed + LIST_LIFETIME >= asked).await;
        let carries_none = |members: &Vec<Member>| {
            self.store.view().host_is(name, |host| carried(host, members).is_empty())
        };
        Some(match listed {
            Ok(members) if !carries_none(&members) => {
                self.store.members(|listed| listed >= asked).await
            }
            listed => listed,
        })
    }
}
