//! Counts the times that a sound host is called silent.

use std::collections::HashSet;
use std::time::Duration;

use stillpoint_api::Filter;
use stillpoint_checker::{Fault, Nanos};
use stillpoint_http::Client;
use stillpoint_synthetic::monotonic_ns;
use tokio::time::sleep;

const LOOK_EVERY: Duration = Duration::from_millis(100);

/// After a fault, TCP may wait about as long again before it resends.
const AFTERMATH: Nanos = 5_000_000_000;

/// Each host that was found silent after it had not been, and when.
#[derive(Default)]
pub struct Silences(parking_lot::Mutex<Vec<(String, Nanos)>>);

impl Silences {
    /// Never returns.
    pub async fn watch(&self, client: &Client) {
        let mut silent = HashSet::new();
        loop {
            let filter = Filter { state: Some("silent".into()), ..Filter::default() };
            if let Ok(page) = client.hosts(filter).await {
                let now: HashSet<_> = page.items.into_iter().map(|host| host.name).collect();
                let new = now.difference(&silent).map(|host| (host.clone(), monotonic_ns()));
                self.0.lock().extend(new);
                silent = now;
            }
            sleep(LOOK_EVERY).await;
        }
    }

    pub fn unexplained_by<'a>(&self, faults: impl Iterator<Item = &'a Fault> + Clone) -> usize {
        let is_explained = |(host, at): &&(String, Nanos)| {
            let mut own = faults.clone().filter(|fault| fault.node == *host && fault.from <= *at);
            own.any(|fault| fault.until.is_none_or(|until| *at <= until + AFTERMATH))
        };
        self.0.lock().iter().filter(|silence| !is_explained(silence)).count()
    }
}
