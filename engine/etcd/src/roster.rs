//! Lists etcd's members, and finds out which of them serve.

use std::collections::BTreeSet;
use std::net::IpAddr;
use std::time::Duration;

use futures_util::future::join_all;
use http::Uri;
use stillpoint_store::{Member, Result};
use tokio::net::lookup_host;
use tokio::time::timeout;

use crate::proto::{self, ListMembers, linearizable_read};
use crate::session::{Seat, Session, unavailable};

const ASK_TIME: Duration = Duration::from_secs(1);

pub(crate) async fn members(session: &Session) -> Result<Vec<Member>> {
    session.choose().await?;
    // The read comes first, since etcd 3.4 lists members from whatever it has applied.
    let ask = async |Seat { connection, .. }| {
        let header = connection.call(linearizable_read()).await.ok()?.header;
        Some((header.member_id, connection.call(ListMembers {}).await.ok()?.members))
    };
    let asked = session.seats().into_iter().map(|seat| timeout(ASK_TIME, ask(seat)));
    let (serving, mut lists): (Vec<_>, Vec<_>) =
        join_all(asked).await.into_iter().flatten().flatten().unzip();
    let list = lists.pop().ok_or_else(|| unavailable("no etcd member has served a read"))?;
    let describe = async |member: proto::Member| {
        let Machine { addresses, is_unresolved } = machine_of(&member).await;
        Member {
            addresses,
            is_unresolved,
            is_voter: !member.is_learner,
            is_serving: !member.is_learner && serving.contains(&member.id),
            // One that has never run has no name yet.
            name: if member.name.is_empty() { format!("{:x}", member.id) } else { member.name },
        }
    };
    let mut members = join_all(list.into_iter().map(describe)).await;
    members.sort_by(|one, other| one.name.cmp(&other.name));
    Ok(members)
}

#[derive(Default)]
struct Machine {
    addresses: Vec<String>,
    is_unresolved: bool,
}

impl Machine {
    /// Adds the host of a URL, and what a lookup has `found`. `local` gives this machine's addresses.
    fn add(&mut self, host: &str, mut found: Vec<IpAddr>, local: impl Fn() -> Vec<IpAddr>) {
        self.is_unresolved |= found.is_empty();
        // Many machines give their own name as a loopback address, by which no other knows them.
        if host.parse::<IpAddr>().is_err() && found.iter().any(IpAddr::is_loopback) {
            let local = local();
            self.is_unresolved |= local.is_empty();
            found.extend(local);
        }
        for address in [host.to_owned()].into_iter().chain(found.iter().map(IpAddr::to_string)) {
            if !self.addresses.contains(&address) {
                self.addresses.push(address);
            }
        }
    }
}

fn local_addresses() -> Vec<IpAddr> {
    let interfaces = if_addrs::get_if_addrs().into_iter().flatten();
    interfaces.filter(|it| !it.is_loopback() && !it.is_link_local()).map(|it| it.ip()).collect()
}

async fn machine_of(member: &proto::Member) -> Machine {
    let uris =
        member.peer_urls.iter().chain(&member.client_urls).flat_map(|url| url.parse::<Uri>());
    let hosts: BTreeSet<String> =
        uris.filter_map(|uri| Some(uri.host()?.trim_matches(['[', ']']).to_owned())).collect();
    let mut machine = Machine::default();
    for host in hosts {
        let found = timeout(ASK_TIME, lookup_host((&*host, 0))).await;
        let found = found.into_iter().flatten().flatten().map(|found| found.ip()).collect();
        machine.add(&host, found, local_addresses);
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
        (machine.addresses.join(" "), machine.is_unresolved)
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
}
