//! What operators ask about hosts, and say of them.

use std::ops::Bound;
use std::time::Duration;

use stillpoint_api::{Filter, Host, HostStats, Page, Problem, Result, word};

use super::{cordons, mark};
use crate::Controller;
use crate::paging::wanted_state;
use crate::record::Subject;
use crate::view::{HostEntry, View};

const CALL_BUDGET: Duration = Duration::from_millis(1500);

const STATES: [&str; 5] = ["up", "silent", "retired", "cordoned", "safe_to_reboot"];

fn describe(view: &View, host: &HostEntry) -> Host {
    let facts = host.record.as_ref().map(|record| &record.facts);
    Host {
        name: host.name.clone(),
        state: host.state(),
        cordoned: host.is_cordoned(),
        cordons: cordons::describe(view, host),
        safe_to_reboot: host.is_safe_to_reboot(view.incarnation),
        problems: host.problems().collect(),
        memory_bytes: host.memory_bytes(),
        used_bytes: host.used_bytes,
        reserved_bytes: host.reserved_bytes,
        guests: host.guests.len() as u32,
        link_bytes_s: host.link_bytes_s(),
        labels: facts.map(|facts| facts.labels.clone()).unwrap_or_default(),
        api: facts.map(|facts| facts.api.clone()).unwrap_or_default(),
    }
}

impl Controller {
    pub(crate) fn host_named<'a>(&self, view: &'a View, name: &str) -> Result<&'a HostEntry> {
        view.hosts.get(name).ok_or_else(|| self.absent(view, "host", name))
    }

    pub(super) fn show_host(&self, name: &str) -> Result<Host> {
        let view = self.store.view();
        Ok(describe(&view, self.host_named(&view, name)?))
    }

    pub(crate) async fn list_hosts(&self, filter: Filter) -> Result<Page<Host>> {
        let state = wanted_state(&filter, &STATES)?;
        let has_state = |view: &View, host: &HostEntry| match state {
            None => true,
            Some("cordoned") => host.is_cordoned(),
            Some("safe_to_reboot") => host.is_safe_to_reboot(view.incarnation),
            Some(state) => word(&host.state()) == state,
        };
        let page = || {
            self.page(&filter, |view, after, pager| {
                let range = match filter.host.as_deref() {
                    Some(only) => (Bound::Included(only), Bound::Included(only)),
                    None => (after.map_or(Bound::Unbounded, Bound::Excluded), Bound::Unbounded),
                };
                let hosts = view.hosts.range::<str, _>(range).map(|(_, host)| host);
                pager.fill(
                    hosts,
                    |host| host.name.clone(),
                    |host| has_state(view, host).then(|| describe(view, host)),
                );
                Ok(())
            })
        };
        // Asked afterwards, since the first sign of a past can come during the read.
        let first = page().await?;
        if !self.may_lack_cordons() {
            return Ok(first);
        }
        self.caught_up().await?;
        page().await
    }

    pub(crate) async fn retire_host(&self, name: &str) -> Result<Host> {
        self.caught_up().await?;
        let peer = {
            let view = self.store.view();
            let host = self.host_named(&view, name)?;
            host.peer().filter(|_| !host.mark.retired)
        };
        if let Some(peer) = peer
            && self.host_client(&peer, CALL_BUDGET).inventory(false, Vec::new()).await.is_ok()
        {
            return Err(Problem::invalid(format!("{name} is alive; drain it and stop it first")));
        }
        let write = self.store.transact(|edit| {
            let host = self.host_named(edit.view, name)?;
            if !host.mark.retired {
                mark::amend(edit, host, self.wall_ms(), |mark| mark.retired = true);
            }
            Ok(())
        });
        write.await?;
        tracing::warn!(host = name, "the host is retired");
        self.store.transact_in_batches(|edit| super::repair::bury(edit, name)).await?;
        self.publish([Subject::Host(name.into())]).await;
        self.show_host(name)
    }

    pub(crate) async fn stats_of(&self, name: &str) -> Result<HostStats> {
        self.host_client(&self.peer_named(name)?, CALL_BUDGET * 4).stats().await
    }

    /// For a call that needs no ledger.
    pub(crate) fn peer_named(&self, name: &str) -> Result<stillpoint_wire::Peer> {
        self.store.check_loaded()?;
        let view = self.store.view();
        let host = self.host_named(&view, name)?;
        host.peer().ok_or_else(|| {
            Problem::unsent(format!("{name} has not reported since the ledger started"))
        })
    }
}
