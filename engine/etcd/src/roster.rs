//! Lists etcd's members, and finds out which of them serve.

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
    let describe = async |member: proto::Member| Member {
        addresses: addresses(&member).await,
        is_voter: !member.is_learner,
        is_serving: !member.is_learner && serving.contains(&member.id),
        // One that has never run has no name yet.
        name: if member.name.is_empty() { format!("{:x}", member.id) } else { member.name },
    };
    let mut members = join_all(list.into_iter().map(describe)).await;
    members.sort_by(|one, other| one.name.cmp(&other.name));
    Ok(members)
}

async fn addresses(member: &proto::Member) -> Vec<String> {
    let mut addresses = Vec::new();
    for url in member.peer_urls.iter().chain(&member.client_urls) {
        let Ok(uri) = url.parse::<Uri>() else { continue };
        let Some(host) = uri.host().map(|host| host.trim_matches(['[', ']'])) else { continue };
        let resolved = timeout(ASK_TIME, lookup_host((host, 0))).await;
        let resolved = resolved.into_iter().flatten().flatten().map(|found| found.ip().to_string());
        for address in [host.to_owned()].into_iter().chain(resolved) {
            if !addresses.contains(&address) {
                addresses.push(address);
            }
        }
    }
    addresses
}
