//! Snapshots are files on hosts. The ledger knows nothing of them.

use std::time::Duration;

use futures_util::{StreamExt, stream};
use stillpoint_api::{Code, Filter, Page, Problem, Result, Snapshot, snapshot_host};
use tokio::time::Instant;

use crate::Controller;

const LIST_BUDGET: Duration = Duration::from_secs(2);

/// A snapshot that is still being written is waited for.
const FILE_BUDGET: Duration = Duration::from_secs(600);
const ASK_AGAIN_AFTER: Duration = Duration::from_secs(20);

const HOSTS_AT_ONCE: usize = 256;

fn host_of(id: &str) -> Result<&str> {
    snapshot_host(id)
        .ok_or_else(|| Problem::new(Code::NotFound, format!("there is no snapshot {id:?}")))
}

impl Controller {
    pub(crate) async fn show_snapshot(&self, id: &str) -> Result<Snapshot> {
        let host = host_of(id)?;
        // Asks again now and then, so that one lost message does not cost the whole budget.
        let deadline = Instant::now() + FILE_BUDGET;
        let wait = async {
            let peer = self.peer_named(host)?;
            loop {
                let again = Instant::now() + ASK_AGAIN_AFTER;
                let found = self.host_client(&peer, ASK_AGAIN_AFTER).snapshot(id.into()).await;
                if found.is_ok() || !(again..deadline).contains(&Instant::now()) {
                    return found;
                }
            }
        };
        self.ask_keeper(host, wait).await
    }

    pub(crate) async fn remove_snapshot(&self, id: &str) -> Result<()> {
        let host = host_of(id)?;
        let delete = async {
            self.host_client(&self.peer_named(host)?, FILE_BUDGET).delete_snapshot(id.into()).await
        };
        self.ask_keeper(host, delete).await
    }

    /// A silent host may come back, but asking a retired one again would be in vain for ever.
    async fn ask_keeper<T>(&self, host: &str, call: impl Future<Output = Result<T>>) -> Result<T> {
        self.unless_silent(host, FILE_BUDGET, call).await.map_err(|problem| {
            if problem.retryable && self.store.view().host_is(host, |host| host.mark.retired) {
                Problem::new(Code::NotFound, format!("{host} was retired, with its snapshots"))
            } else {
                problem
            }
        })
    }

    /// By host, and then by id. Retired hosts are left out, and silent ones unless the filter names one.
    pub(crate) async fn list_snapshots(&self, filter: Filter) -> Result<Page<Snapshot>> {
        let limit = crate::paging::limit_of(&filter)?;
        self.caught_up().await?;
        let after = filter.after.as_deref().map(|id| (snapshot_host(id).unwrap_or(id), id));
        let peers: Vec<_> = match &filter.host {
            Some(host) if self.store.view().host_is(host, |host| host.mark.retired) => Vec::new(),
            Some(host) => vec![self.peer_named(host)?],
            None => {
                let view = self.store.view();
                let rest = view.hosts.range(after.map_or("", |(host, _)| host).to_owned()..);
                rest.filter(|(_, host)| host.is_up()).filter_map(|(_, host)| host.peer()).collect()
            }
        };
        let ask = |peer| async move { self.host_client(&peer, LIST_BUDGET).snapshots().await };
        let mut answers = stream::iter(peers).map(ask).buffered(HOSTS_AT_ONCE);
        let mut items = Vec::new();
        while items.len() <= limit
            && let Some(answer) = answers.next().await
        {
            let mut found = answer?;
            found.retain(|snapshot| {
                filter
                    .guest
                    .as_ref()
                    .is_none_or(|guest| *guest == snapshot.guest || *guest == snapshot.guest_id)
                    && after
                        .is_none_or(|after| (snapshot.host.as_str(), snapshot.id.as_str()) > after)
            });
            found.sort_by(|a, b| a.id.cmp(&b.id));
            items.extend(found);
        }
        let has_more = items.len() > limit;
        items.truncate(limit);
        Ok(Page { next: items.last().filter(|_| has_more).map(|last| last.id.clone()), items })
    }
}
