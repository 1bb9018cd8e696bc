//! What the hosts' links carried, over all lives of their daemons.

use std::collections::BTreeMap;
use std::time::Duration;

use parking_lot::Mutex;
use stillpoint_api::HostStats;
use stillpoint_http::Client;
use stillpoint_lab::Cluster;

use crate::retry::Grace;

/// A daemon that is frozen or dead already must not delay its next fault for long.
const LAST_READ_WITHIN: Duration = Duration::from_millis(100);
const READ_WITHIN: Duration = Duration::from_secs(5);

#[derive(Default)]
pub struct Links(Mutex<Vec<(String, HostStats)>>);

impl Links {
    /// A daemon's counts end with it.
    pub async fn read_before_restart(&self, cluster: &Cluster, host: &str) {
        let client = cluster.client();
        if let Ok(Ok(stats)) = tokio::time::timeout(LAST_READ_WITHIN, client.host_stats(host)).await
        {
            self.0.lock().push((host.into(), stats));
        }
    }

    pub async fn read_at_end(&self, client: &Client, hosts: Vec<String>) {
        let all = Grace::lasting(READ_WITHIN).ask_each(&hosts, |it| client.host_stats(it)).await;
        let read = hosts.into_iter().zip(all).filter_map(|(host, stats)| Some((host, stats.ok()?)));
        self.0.lock().extend(read);
    }

    pub fn wire_bytes(&self) -> u64 {
        self.0.lock().iter().map(|(_, stats)| stats.wire_bytes).sum()
    }

    /// The most copies that were sending pages at one instant.
    pub fn peak_in_flight(&self) -> u64 {
        most_at_once(self.copies().into_values().flatten()).unsigned_abs()
    }

    /// For each host, when its copies began and stopped sending pages.
    pub fn copies(&self) -> BTreeMap<String, Vec<(f64, f64)>> {
        let mut copies = BTreeMap::<_, Vec<_>>::new();
        for (host, stats) in self.0.lock().iter() {
            copies.entry(host.clone()).or_default().extend(&stats.copies);
        }
        copies
    }
}

/// The most of these spans, each a start and an end, that overlap at one instant.
pub fn most_at_once(spans: impl Iterator<Item = (f64, f64)>) -> i64 {
    let mut changes: Vec<_> = spans.flat_map(|(start, end)| [(start, 1), (end, -1)]).collect();
    // At equal times an end comes first.
    changes.sort_by(|a, b| a.0.total_cmp(&b.0).then(a.1.cmp(&b.1)));
    let counts = changes.iter().scan(0, |count, (_, change)| {
        *count += change;
        Some(*count)
    });
    counts.max().unwrap_or(0)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn copies_that_only_touch_are_not_in_flight_together() {
        let host = |wire_bytes, copies: &[_]| HostStats { wire_bytes, copies: copies.to_vec() };
        let hosts = vec![host(5, &[(0.0, 1.0), (1.0, 2.0)]), host(7, &[(0.5, 1.5), (2.0, 3.0)])];
        let links = Links(Mutex::new(hosts.into_iter().map(|it| (String::new(), it)).collect()));
        assert_eq!((links.peak_in_flight(), links.wire_bytes()), (2, 12));
    }
}
