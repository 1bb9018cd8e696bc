//! What operators ask about hosts, and say of them.

use std::ops::Bound;
use std::time::Duration;

use stillpoint_api::{Filter, Host, HostStats, Page, Problem, Result, word};
use stillpoint_state::guests::rescues;
use stillpoint_state::view::{HostEntry, View};

use super::cordons;
use crate::Controller;
use crate::paging::wanted_state;

const CALL_BUDGET: Duration = Duration::from_millis(1500);

const STATES: [&str; 7] =
    ["up", "silent", "fenced", "retired", "awaited", "cordoned", "safe_to_reboot"];

fn describe(view: &View, host: &HostEntry) -> Host {
    let facts = host.record.as_ref().map(|record| &record.facts);
    Host {
        name: host.name.clone(),
        state: host.state(),
        awaited: view.awaits(&host.name),
        cordoned: host.is_cordoned(),
        cordons: cordons::describe(view, host),
        safe_to_reboot: host.is_safe_to_reboot(view.incarnation),
        problems: host
            .problems()
            .chain(host.switch_problems())
            .chain(host.qemu().into_iter().flat_map(|offer| offer.problems()))
            .collect(),
        guests_unknown: host.has_unknown_guests(),
        last_copies: rescues::kept_by(view, host).collect(),
        memory_bytes: host.memory_bytes(),
        used_bytes: host.used_bytes,
        reserved_bytes: host.reserved_bytes - host.kept_bytes + host.planned_bytes,
        kept_bytes: host.kept_bytes,
        vcpus: host.vcpus(),
        used_vcpus: host.used_vcpus,
        guests: host.guests.len() as u32,
        link_bytes_s: host.link_bytes_s(),
        labels: host.labels().clone(),
        qemu: host.qemu().cloned(),
        api: facts.map(|facts| facts.api.clone()).unwrap_or_default(),
    }
}

impl Controller {
    pub(crate) fn host_named<'a>(&self, view: &'a View, name: &str) -> Result<&'a HostEntry> {
        view.hosts.get(name).ok_or_else(|| self.absent(view, "host", name))
    }

    pub(crate) fn show_host(&self, name: &str) -> Result<Host> {
        let view = self.store.view();
        Ok(describe(&view, self.host_named(&view, name)?))
    }

    pub(crate) async fn list_hosts(&self, filter: Filter) -> Result<Page<Host>> {
        let state = wanted_state(&filter, &STATES)?;
        let has_labels = filter.label_test()?;
        let has_state = |view: &View, host: &HostEntry| match state {
            None => true,
            Some("awaited") => view.awaits(&host.name),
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
                    |host| {
                        (has_state(view, host) && has_labels(host.labels()))
                            .then(|| describe(view, host))
                    },
                );
                Ok(())
            })
        };
        let current = async {
            // Asked afterwards, since the first host can come during the read.
            let first = page().await?;
            if !self.may_lack_cordons() {
                return Ok(first);
            }
            self.caught_up().await?;
            page().await
        };
        let mut page = self.confirmed(current).await?;
        page.items.retain(|host| host.safe_to_reboot || state != Some("safe_to_reboot"));
        Ok(page)
    }

    pub(crate) async fn stats_of(&self, name: &str) -> Result<HostStats> {
        self.host_client(&self.peer_named(name)?, CALL_BUDGET * 4).stats().await
    }

    /// For a call that needs no ledger.
    pub(crate) fn peer_named(&self, name: &str) -> Result<stillpoint_protocol::Peer> {
        self.store.check_loaded()?;
        let view = self.store.view();
        let host = self.host_named(&view, name)?;
        host.peer().ok_or_else(|| {
            Problem::unsent(format!("{name} has not reported since the ledger started"))
        })
    }
}
