//! A machine that carries a member of the ledger may go down only if the rest keep a majority.

use std::collections::BTreeSet;
use std::net::{IpAddr, Ipv4Addr};
use std::time::Duration;

use stillpoint_api::{Blocker, Result};
use stillpoint_ledger::{Member, keeps_majority};
use stillpoint_planning::Quorum;
use stillpoint_state::hosts::cordons::check_known;
use stillpoint_state::key::{Key, hash};
use stillpoint_state::records::Status;
use stillpoint_state::store::Edit;
use stillpoint_state::view::{HostEntry, View};
use tokio::time::Instant;

use super::safety;
use crate::Controller;

/// How old a list may be that only shows a host to carry no member. Members are seldom added.
pub const LIST_LIFETIME: Duration = Duration::from_secs(2);

/// Rewritten whenever the set of members that may be rebooted changes.
pub fn guard() -> Key {
    Key::name_guard(hash("the ledger's majority"))
}

fn addresses(host: &HostEntry) -> &BTreeSet<String> {
    static NONE: BTreeSet<String> = BTreeSet::new();
    host.record.as_ref().map_or(&NONE, |record| &record.facts.machine.addresses)
}

/// Daemons on one machine may differ in their names, and in loopback and temporary IPv6 addresses.
/// A later one may also have more.
fn are_apart(one: &HostEntry, other: &HostEntry) -> bool {
    let has_more = |one, other| {
        let mut more = addresses(one).difference(addresses(other));
        more.any(|address| address.parse::<Ipv4Addr>().is_ok_and(|ip| !ip.is_loopback()))
    };
    has_more(one, other) && has_more(other, one)
}

fn is_on(view: &View, member: &Member, host: &HostEntry) -> bool {
    let own = addresses(host);
    // Docker and libvirt give their bridges the same address on every machine.
    let is_elsewhere_too = |address: &String| {
        let mut hosts = view.hosts_at(address).filter(|it| !it.intent.retired);
        hosts.any(|other| addresses(other).contains(address) && are_apart(host, other))
    };
    let local = &member.local_addresses;
    member.addresses.iter().any(|address| own.contains(&address.to_lowercase()))
        || !local.is_empty() && local.iter().all(|address| own.contains(address))
        || local.iter().any(|address| own.contains(address) && !is_elsewhere_too(address))
}

/// Whether the member may be on any machine.
fn is_astray(view: &View, member: &Member) -> bool {
    member.is_unresolved && !is_on_a_host(view, member)
}

fn is_on_a_host(view: &View, member: &Member) -> bool {
    let named = member.addresses.iter().flat_map(|it| view.hosts_at(&it.to_lowercase()));
    let local = member.local_addresses.iter().flat_map(|it| view.hosts_at(it));
    named.chain(local).any(|it| !it.intent.retired && is_on(view, member, it))
}

/// Whether the member is surely on another machine, as a successor under the same name is. That a
/// DNS name leads to no host does not show it, since controllers may resolve it differently.
fn has_left(view: &View, member: &Member, host: &HostEntry) -> bool {
    let has_no_name = member.addresses.iter().all(|it| it.parse::<IpAddr>().is_ok());
    !addresses(host).is_empty()
        && !member.is_unresolved
        && !is_on(view, member, host)
        && (has_no_name || is_on_a_host(view, member))
}

/// The names of the members that are, or may be, on the host's machine.
pub fn carried(view: &View, host: &HostEntry, members: &[Member]) -> BTreeSet<String> {
    let own = members.iter().filter(|member| is_on(view, member, host) || is_astray(view, member));
    own.map(|member| member.name.clone()).collect()
}

/// Why the member may go down at any moment with this host, if it may.
fn threat(view: &View, member: &Member, host: &HostEntry) -> Option<String> {
    let (name, is_here) = (&host.name, is_on(view, member, host));
    let was_safe = host.intent.was_cleared();
    let was_here = host.intent.ledger_members.contains(&member.name);
    if was_here && !has_left(view, member, host) || is_here && was_safe {
        Some(format!("is on {name}, which was called safe to reboot and is still cordoned"))
    } else if is_here && host.is_going_down() {
        Some(format!("is on {name}, where a shutdown is due"))
    } else if (is_here || host.record.is_none())
        && view.awaits(name)
        && check_known(view, host).is_err()
    {
        Some(format!("may be on {name}, whose cordons are not known since the ledger started"))
    } else {
        None
    }
}

/// Names a member that may go down at any moment, and says why.
pub fn member_at_risk(view: &View, members: &[Member]) -> Option<String> {
    members.iter().find_map(|member| {
        let mut hosts = view.hosts.values().filter(|it| !it.intent.retired);
        Some(format!("{} {}", member.name, hosts.find_map(|host| threat(view, member, host))?))
    })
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
    let threat_to = |member: &Member| {
        let mut others = view.hosts.values().filter(|it| it.name != name && !it.intent.retired);
        others.find_map(|host| threat(view, member, host))
    };
    let goes_down = |member: &Member| own.contains(&member.name) || threat_to(member).is_some();
    let own_names = Vec::from_iter(own.iter().map(String::as_str)).join(" and ");
    if keeps_majority(members, goes_down) {
        let left = members.iter().filter(|member| member.is_serving && !goes_down(member));
        let unlisted = left.map(|member| member.is_unlisted.then_some(member.name.as_str()));
        // None if it can use one of them.
        let unlisted = unlisted.collect::<Option<Vec<_>>>()?.join(" and ");
        return Some(format!(
            "a controller would have no ledger without {own_names}, on this machine; \
             its `ledger` leaves out {unlisted}"
        ));
    }
    let cause = |member: &Member| {
        let cause = match own.contains(&member.name) {
            true => is_astray(view, member).then(|| {
                format!("may be on any machine, since {} cannot be looked up", member.addresses[0])
            }),
            false => threat_to(member)
                .or((!member.is_serving).then(|| "does not serve".into()))
                .or_else(|| {
                    let other = members.iter().find(|other| member.is_cut_from(other))?;
                    Some(format!("cannot reach {}", other.name))
                }),
        };
        Some(format!("; {} {}", member.name, cause?))
    };
    let causes: String = members.iter().filter_map(cause).collect();
    Some(format!("the ledger would have no majority without {own_names}, on this machine{causes}"))
}

/// For a dry run: why the host would not be called safe once it is empty.
pub fn blocker(view: &View, host: &HostEntry, members: &[Member]) -> Option<Blocker> {
    let reason = obstacle(view, &host.name, &carried(view, host, members), members)?;
    Some(Blocker { guest: String::new(), host: host.name.clone(), reason })
}

/// For a dry run: a host whose members the ledger needs once others have had their turns.
pub fn needed(host: &str) -> Blocker {
    let reason = "the ledger would have no majority without this machine, since another member's \
        host keeps a cordon after its turn, and so stays safe to reboot";
    Blocker { guest: String::new(), host: host.into(), reason: reason.into() }
}

/// For a dry run of these hosts, each with its number in the planner.
pub fn quorum<'a>(
    view: &View,
    hosts: impl Iterator<Item = (usize, &'a HostEntry)>,
    members: &[Member],
) -> Quorum {
    let is_sure = |member: &&Member| {
        let mut hosts = view.hosts.values().filter(|it| !it.intent.retired);
        member.is_serving && hosts.all(|host| threat(view, member, host).is_none())
    };
    let serving = Vec::from_iter(members.iter().filter(is_sure).cloned());
    Quorum {
        members: hosts.map(|(at, host)| (at, carried(view, host, &serving).len())).collect(),
        spare: serving.len().saturating_sub(members.len() / 2 + 1),
    }
}

impl Controller {
    pub(crate) async fn members_now(&self) -> Result<Vec<Member>> {
        let asked = Instant::now();
        self.store.members(|listed| listed >= asked).await
    }

    /// The ledger's members, if the host may be called safe to reboot. For a host that carries one,
    /// they are as they were after `asked`.
    pub(super) async fn members_for(
        &self,
        name: &str,
        asked: Instant,
    ) -> Option<Result<Vec<Member>>> {
        self.store.view().hosts.get(name).filter(|host| safety::may_be_safe(host))?;
        let listed = self.store.members(|listed| listed + LIST_LIFETIME >= asked).await;
        let carries_none = |members: &Vec<Member>| {
            let view = self.store.view();
            view.host_is(name, |host| carried(&view, host, members).is_empty())
        };
        Some(match listed {
            Ok(members) if !carries_none(&members) => {
                self.store.members(|listed| listed >= asked).await
            }
            listed => listed,
        })
    }

    /// The same, for a verdict. If the host `is_clear` otherwise, the other members must just have
    /// heard each other.
    pub(super) async fn members_for_verdict(
        &self,
        name: &str,
        asked: Instant,
        is_clear: bool,
    ) -> Option<Result<Vec<Member>>> {
        let listed = self.members_for(name, asked).await?;
        let is_decisive = |members: &[Member]| {
            let view = self.store.view();
            view.host_is(name, |host| {
                let own = carried(&view, host, members);
                !own.is_empty()
                    && !view.may_be_rebooted(host)
                    && obstacle(&view, name, &own, members).is_none()
            })
        };
        let listens = is_clear && listed.as_deref().is_ok_and(is_decisive);
        let has_listened =
            self.with_presence(name, |it| std::mem::replace(&mut it.has_listened, listens));
        if !listens {
            return Some(listed);
        }
        let listen = async {
            // Or else its drain would count as blocked meanwhile, by what has just ended.
            let clear = |edit: &mut Edit| {
                if edit.view.host_is(name, |host| host.status.obstacle.is_some()) {
                    edit.put(Key::Status(name.into()), &Status::default());
                }
                Ok(())
            };
            if !has_listened {
                self.store.transact(clear).await?;
            }
            let mut members = listed?;
            self.store.find_new_cuts(&mut members).await.map(|()| members)
        };
        Some(listen.await)
    }

    /// Whether a host that is safe as one without members has got one since.
    pub(super) async fn has_got_a_member(&self, name: &str) -> bool {
        let Some(Ok(members)) = self.members_for(name, Instant::now()).await else { return false };
        let view = self.store.view();
        view.host_is(name, |host| carried(&view, host, &members) != host.intent.ledger_members)
    }
}
