//! Lists etcd's members, and finds out which of them serve.

use std::collections::{BTreeMap, BTreeSet};
use std::net::IpAddr;
use std::sync::Arc;
use std::time::Duration;

use futures_util::future::join_all;
use http::Uri;
use stillpoint_ledger::{Member, Result};
use tokio::net::lookup_host;
use tokio::time::timeout;

use crate::connection::Connection;
use crate::proto::{self, ListMembers, linearizable_read};
use crate::session::{Session, unavailable};

const ASK_TIME: Duration = Duration::from_secs(1);

const ACTIVE_PEERS: &str = "etcd_network_active_peers{";

pub(crate) async fn members(session: &Session) -> Result<Vec<Member>> {
    session.choose().await?;
    // The read comes first, since etcd 3.4 lists members from whatever it has applied.
    let ask = async |(connection, is_seated): (Arc<Connection>, bool)| {
        let header = connection.call(linearizable_read()).await.ok()?.header;
        let list = connection.call(ListMembers {}).await.ok()?.members;
        Some(((header.member_id, connection.url.clone(), is_seated), is_seated.then_some(list)))
    };
    let asked = session.voters().into_iter().map(|voter| timeout(ASK_TIME, ask(voter)));
    // A read goes through the leader, so it does not show that the others reach each other.
    let peers = session.voters().into_iter().map(async |(connection, _)| {
        let route = session.route(&connection.url)?;
        let metrics = timeout(ASK_TIME, route.metrics()).await.ok()?.ok()?;
        Some((route.url, active_peers(&metrics)?))
    });
    let (answers, peers) = tokio::join!(join_all(asked), join_all(peers));
    let peers = BTreeMap::from_iter(peers.into_iter().flatten());
    let (serving, lists): (Vec<_>, Vec<_>) = answers.into_iter().flatten().flatten().unzip();
    let list = lists
        .into_iter()
        .flatten()
        .next_back()
        .ok_or_else(|| unavailable("no etcd member has served a read"))?;
    let describe = async |member: &proto::Member| {
        let served = serving.iter().find(|(id, ..)| *id == member.id);
        let reached_at = served.map(|(_, url, _)| url);
        let machine = machine_of(member, reached_at).await;
        let active = reached_at.and_then(|url| peers.get(url));
        let is_unreached = |other: &&proto::Member| {
            other.id != member.id && active.is_some_and(|ids| !ids.contains(&other.id))
        };
        Member {
            is_unresolved: machine.is_unresolved(),
            addresses: machine.addresses,
            local_addresses: machine.local_addresses,
            is_voter: !member.is_learner,
            is_serving: !member.is_learner && reached_at.is_some(),
            is_unlisted: served.is_some_and(|(.., is_seated)| !is_seated),
            unreached: list.iter().filter(is_unreached).map(name_of).collect(),
            name: name_of(member),
        }
    };
    let mut members = join_all(list.iter().map(describe)).await;
    members.sort_by(|one, other| one.name.cmp(&other.name));
    Ok(members)
}

/// One that has never run has no name yet.
pub(crate) fn name_of(member: &proto::Member) -> String {
    if member.name.is_empty() { format!("{:x}", member.id) } else { member.name.clone() }
}

/// The ids of the members to which one is connected. None if its metrics name no peer.
pub fn active_peers(metrics: &str) -> Option<BTreeSet<u64>> {
    let parse = |line: &str| {
        let (_, rest) = line.strip_prefix(ACTIVE_PEERS)?.split_once("Remote=\"")?;
        let (id, value) = rest.split_once("\"} ")?;
        Some((u64::from_str_radix(id, 16).ok()?, value.parse::<i64>().ok()? > 0))
    };
    let peers = Vec::from_iter(metrics.lines().filter_map(parse));
    let active = peers.iter().filter(|(_, is_active)| *is_active).map(|(id, _)| *id);
    (!peers.is_empty()).then(|| active.collect())
}

#[derive(Default)]
struct Machine {
    addresses: Vec<String>,
    local_addresses: Vec<String>,
    /// A name has given no address.
    has_gap: bool,
    /// It has an address that means the same on other machines.
    is_located: bool,
}

impl Machine {
    /// Adds the host of a URL, and what a lookup has `found`. `local` gives this machine's addresses.
    fn add(&mut self, host: &str, found: Vec<IpAddr>, local: impl Fn() -> Vec<IpAddr>) {
        self.has_gap |= found.is_empty();
        self.is_located |= found.iter().any(|ip| !ip.is_loopback() && !ip.is_unspecified());
        // Many machines give their own name as a loopback address, by which no other knows them.
        if host.parse::<IpAddr>().is_err() && found.iter().any(IpAddr::is_loopback) {
            self.local_addresses = local().iter().map(IpAddr::to_string).collect();
            self.has_gap |= self.local_addresses.is_empty();
        }
        for address in [host.to_owned()].into_iter().chain(found.iter().map(IpAddr::to_string)) {
            if !self.addresses.contains(&address) {
                self.addresses.push(address);
            }
        }
    }

    fn is_unresolved(&self) -> bool {
        self.has_gap && !self.is_located
    }
}

fn local_addresses() -> Vec<IpAddr> {
    let interfaces = if_addrs::get_if_addrs().into_iter().flatten();
    interfaces.filter(|it| !it.is_loopback() && !it.is_link_local()).map(|it| it.ip()).collect()
}

fn host_of(url: &str) -> Option<String> {
    Some(url.parse::<Uri>().ok()?.host()?.trim_matches(['[', ']']).to_owned())
}

async fn machine_of(member: &proto::Member, reached_at: Option<&String>) -> Machine {
    let look_up = async |host: &str| {
        let found = timeout(ASK_TIME, lookup_host((host, 0))).await;
        found.into_iter().flatten().flatten().map(|found| found.ip()).collect()
    };
    let urls = member.peer_urls.iter().chain(&member.client_urls);
    let hosts: BTreeSet<String> = urls.filter_map(|url| host_of(url)).collect();
    let mut machine = Machine::default();
    for host in &hosts {
        machine.add(host, look_up(host).await, local_addresses);
    }
    // Its own names may be known only to its peers.
    let endpoint = reached_at.and_then(|url| host_of(url)).filter(|host| !hosts.contains(host));
    if let Some(host) = endpoint.filter(|_| machine.has_gap) {
        machine.add(&host, look_up(&host).await, local_addresses);
    }
    machine
}

#[cfg(test)]
mod tests {
    use super::*;

    fn machine(host: &str, found: &[&str], local: &[&str]) -> (String, bool) {
        let parse = |all: &[&str]| all.iter().map(|it| it.parse().unwrap()).collect();
        let mut machine = Machine::default();
        machine.add(host, parse(found), || parse(local));
        let is_unresolved = machine.is_unresolved();
        ([machine.addresses, machine.local_addresses].concat().join(" "), is_unresolved)
    }

    #[test]
    fn a_name_that_gives_no_address_or_only_loopback_is_not_taken_for_another_machine() {
        let local = &["10.0.0.1"];
        assert_eq!(machine("m2", &["10.0.0.2"], local), ("m2 10.0.0.2".into(), false));
        assert_eq!(machine("m2", &[], local), ("m2".into(), true));
        assert_eq!(machine("m1", &["127.0.1.1"], local), ("m1 127.0.1.1 10.0.0.1".into(), false));
        assert_eq!(machine("m1", &["127.0.1.1"], &[]), ("m1 127.0.1.1".into(), true));
        assert_eq!(machine("127.0.0.5", &["127.0.0.5"], local), ("127.0.0.5".into(), false));
    }

    #[tokio::test]
    async fn a_member_whose_name_gives_no_address_is_where_it_was_reached() {
        // No name server is asked for a name with an empty label.
        let member = proto::Member {
            peer_urls: vec!["https://m1..invalid:2380".into()],
            ..Default::default()
        };
        let reached_at = async |url: Option<&str>| {
            let machine = machine_of(&member, url.map(String::from).as_ref()).await;
            (machine.addresses.join(" "), machine.is_unresolved())
        };
        let found = reached_at(Some("https://192.0.2.1:2379")).await;
        assert_eq!(found, ("m1..invalid 192.0.2.1".into(), false));
        assert!(reached_at(None).await.1);
        assert!(reached_at(Some("https://127.0.0.1:2379")).await.1, "that may be a tunnel");
    }
}
