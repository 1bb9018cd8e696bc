//! Finds the members that have just ceased to hear a peer.
//!
//! etcd takes up to 14 s to give up a connection that has fallen silent. But each connection carries
//! a pulse at a fixed period, and a member counts their bytes, though not by peer. So in one period, a
//! member that misses a peer counts fewer than the leader does, which hears all who serve.

use std::collections::BTreeSet;
use std::time::Duration;

use futures_util::future::join_all;
use tokio::time::{Instant, sleep_until, timeout};

use crate::connection::Route;
use crate::proto::{ListMembers, Status};
use crate::roster::name_of;
use crate::session::Session;

const PERIOD: Duration = Duration::from_micros(5_000_000 / 3);
const PULSE_BYTES: &str = "etcd_network_peer_received_bytes_total{From=\"0\"} ";
/// A pulse at a window's edge may count twice or not at all, so the median of several decides.
const WINDOWS: u32 = 5;
const STAGGER: Duration = Duration::from_millis(100);
const ASK_TIME: Duration = Duration::from_millis(700);

pub(crate) async fn hard_of_hearing(session: &Session) -> BTreeSet<String> {
    let rates = session.voters().into_iter().map(async |(connection, _)| {
        let route = session.route(&connection.url)?;
        let name = async {
            let id = connection.call(Status {}).await.ok()?.header.member_id;
            connection
                .call(ListMembers {})
                .await
                .ok()?
                .members
                .iter()
                .find(|it| it.id == id)
                .map(name_of)
        };
        let (name, rate) = tokio::join!(timeout(PERIOD, name), bytes_in_a_period(&route));
        name.ok()?.zip(rate)
    });
    let rates = Vec::from_iter(join_all(rates).await.into_iter().flatten());
    let full = rates.iter().map(|(_, rate)| *rate).max().unwrap_or(0);
    rates.into_iter().filter(|(_, rate)| *rate < full).map(|(name, _)| name).collect()
}

async fn bytes_in_a_period(route: &Route) -> Option<u64> {
    let read_at = async |time| {
        sleep_until(time).await;
        let metrics = timeout(ASK_TIME, route.metrics()).await.ok()?.ok()?;
        let bytes = metrics.lines().find_map(|line| line.strip_prefix(PULSE_BYTES));
        Some(bytes.unwrap_or("0").parse::<f64>().ok()? as u64)
    };
    let began = Instant::now();
    let windows = (0..WINDOWS).map(async |number| {
        let start = began + STAGGER * number;
        let before = read_at(start).await?;
        read_at(start + PERIOD).await?.checked_sub(before)
    });
    let mut rates = Vec::from_iter(join_all(windows).await.into_iter().flatten());
    rates.sort_unstable();
    rates.get(rates.len() / 2).copied()
}
