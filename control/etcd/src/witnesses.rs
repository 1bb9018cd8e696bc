//! Connects to the members that a controller was not told of, only to compare stores with them
//! and to see that they serve.
//!
//! Without them, one member that the controller knows would pass for a majority.

use std::sync::Arc;
use std::time::Duration;

use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use stillpoint_ledger::Result;
use tokio::sync::watch;
use tokio::time::{sleep, timeout};

use crate::connection::{Connection, Route};
use crate::proto::ListMembers;
use crate::session::{failure, unavailable};
use crate::shunning::{Comparison, Verdict};

const CHECK_EVERY: Duration = Duration::from_millis(200);
const ANSWER_TIME: Duration = Duration::from_secs(5);

pub(crate) struct Witnesses {
    configured: usize,
    /// The configured ones first.
    routes: watch::Sender<Vec<Route>>,
}

impl Witnesses {
    pub fn new(configured: &[Route]) -> Self {
        Self { configured: configured.len(), routes: watch::Sender::new(configured.into()) }
    }

    /// Asks a member who else votes, and returns how many members a majority is counted among.
    pub async fn discover(&self, connection: &Connection) -> Result<usize> {
        let listed = timeout(ANSWER_TIME, connection.call(ListMembers {})).await;
        let listed = listed.map_err(|_| unavailable("it does not list the members"))?;
        let mut voters = listed.map_err(failure)?.members;
        voters.retain(|member| !member.is_learner);
        if voters.len() > self.configured {
            self.routes.send_modify(|routes| {
                for url in voters.iter().flat_map(|voter| &voter.client_urls) {
                    if routes.iter().all(|known| known.url != *url) {
                        routes.extend(routes[0].to(url).ok());
                    }
                }
            });
        }
        Ok(voters.len().max(self.configured))
    }

    /// Of a configured member too.
    pub fn route(&self, url: &str) -> Option<Route> {
        self.routes.borrow().iter().find(|route| route.url == url).cloned()
    }

    /// Keeps each of them connected, for ever.
    pub async fn attend(&self, comparison: &Comparison) {
        let (mut routes, mut attended) = (self.routes.subscribe(), FuturesUnordered::new());
        loop {
            let found = routes.borrow_and_update()[self.configured + attended.len()..].to_vec();
            for route in found {
                attended.push(attend(route, comparison.add_member(), comparison));
            }
            tokio::select! {
                _ = routes.changed() => {}
                Some(()) = attended.next() => {}
            }
        }
    }
}

/// Each new connection has the stores compared, since a restore ends every connection to a member.
async fn attend(route: Route, member: usize, comparison: &Comparison) {
    loop {
        if let Ok(connection) = route.connect().await.map(Arc::new) {
            while let Ok(Ok(health)) = timeout(ANSWER_TIME, connection.health()).await {
                if health.can_serve() && comparison.verdict(member) == Verdict::Unknown {
                    comparison.enter(member, &connection).await;
                }
                sleep(CHECK_EVERY).await;
            }
            comparison.leave(member);
        }
        sleep(CHECK_EVERY).await;
    }
}
