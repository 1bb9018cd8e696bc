//! Drains, as clients order, read and cancel them.

use std::collections::BTreeSet;
use std::time::Duration;

use stillpoint_api::{Code, Drain, Filter, NewDrain, Page, Problem, Result, word};
use tokio::time::{Instant, sleep};

use super::forecast::Rehearsal;
use super::report::{describe, ending};
use super::tend::cordon;
use crate::Controller;
use crate::attempts::check_times;
use crate::key::Key;
use crate::paging::{split_cursor, wanted_state};
use crate::placement::Selector;
use crate::records::{DrainId, DrainRecord, Ending};
use crate::request::{FreshId, reused};
use crate::view::View;

/// An order is one value in the ledger, and travels whole to the archivists.
const MAX_ORDER_BYTES: usize = 900 << 10;
const MAX_RUNNING: usize = 4096;

/// How long a cancel waits for the drain's attempts to be aborted.
const CANCELLING: Duration = Duration::from_secs(1);

const STATES: [&str; 4] = ["running", "done", "blocked", "cancelled"];

impl Controller {
    pub(crate) async fn order_drain(&self, new: NewDrain) -> Result<Drain> {
        self.check_numbers(&new)?;
        self.caught_up().await?;
        let fresh = FreshId::new(new.request_id.as_deref(), &self.entropy);
        if new.dry_run {
            let order = self.draft(&self.store.view(), &new)?;
            let rehearsal = Rehearsal::new(&self.store.view(), DrainId(fresh.value), &order);
            let homeless = rehearsal.homeless();
            return Ok(rehearsal.finish(&self.store.view(), &order, &homeless));
        }
        let recorded = self.transact_for_client(|edit| {
            let view = edit.view;
            if let Some((id, first)) = view.drains.range(fresh.siblings(DrainId)).next() {
                let listed: BTreeSet<_> = first.hosts.iter().collect();
                let same = new.hosts.iter().all(|name| listed.contains(name));
                return if same { Ok((*id, first.record.clone())) } else { Err(reused()) };
            }
            if view.running_drains().count() >= MAX_RUNNING {
                let detail =
                    format!("{MAX_RUNNING} drains are running; one drain can take many hosts");
                return Err(Problem::new(Code::Overloaded, detail));
            }
            let (id, order) = (DrainId(fresh.value), self.draft(view, &new)?);
            fresh.guard(edit);
            edit.put(Key::Drain(id), &order);
            cordon(edit, &order);
            Ok((id, order))
        });
        let (id, order) = recorded.await?;
        self.store.transact_in_batches(|edit| cordon(edit, &order)).await?;
        self.publish(&order.hosts, true).await;
        self.report_drain(&id.to_string())
    }

    fn check_numbers(&self, new: &NewDrain) -> Result<()> {
        check_times(new.deadline.map(|span| span.0), new.max_blackout.map(|span| span.0))?;
        let limits = self.config.limits;
        let counts = [
            ("max_in_flight", new.max_in_flight, u32::MAX),
            ("max_hosts_at_once", new.max_hosts_at_once, u32::MAX),
            ("per_host", new.per_host, limits.per_source),
            ("per_destination", new.per_destination, limits.per_destination),
        ];
        for (name, count, most) in counts {
            match count {
                Some(0) => return Err(Problem::invalid(format!("{name} is at least 1"))),
                Some(count) if count > most => {
                    return Err(Problem::invalid(format!("{name} is at most {most}")));
                }
                _ => {}
            }
        }
        if new.hosts.is_empty() && new.labels.is_empty() {
            return Err(Problem::invalid("a drain needs hosts, or labels to find them by"));
        }
        Ok(())
    }

    /// Turns the request into an order, with its labels resolved to hosts.
    fn draft(&self, view: &View, new: &NewDrain) -> Result<DrainRecord> {
        let (prefer, avoid) = (Selector::new(&new.prefer), Selector::new(&new.avoid));
        for name in new.hosts.iter().chain(&prefer.names).chain(&avoid.names) {
            self.host_named(view, name)?;
        }
        let mut hosts = new.hosts.clone();
        if !new.labels.is_empty() {
            let labelled = view.hosts.values().filter(|host| {
                !host.mark.retired
                    && new.labels.iter().all(|(key, value)| host.has_label(key, value))
            });
            hosts.extend(labelled.map(|host| host.name.clone()));
            if hosts.len() == new.hosts.len() {
                return Err(Problem::new(
                    Code::NotFound,
                    format!("no host has the labels {:?}", new.labels),
                ));
            }
        }
        let mut seen = BTreeSet::new();
        hosts.retain(|name| seen.insert(name.clone()));
        let terms = hosts.iter().chain(&new.prefer).chain(&new.avoid);
        if terms.map(|term| term.len() + 8).sum::<usize>() > MAX_ORDER_BYTES {
            return Err(Problem::invalid(
                "the drain's lists are longer than 900 KiB; split it, or use labels",
            ));
        }
        let stamp = view.next_stamp(self.wall_ms());
        Ok(DrainRecord {
            stamp,
            version: stamp,
            ended: None,
            hosts,
            deadline: new.deadline.map(|span| span.0),
            max_blackout: new.max_blackout.map(|span| span.0),
            max_in_flight: new.max_in_flight,
            per_host: new.per_host,
            per_destination: new.per_destination,
            max_hosts_at_once: new.max_hosts_at_once,
            prefer,
            avoid,
        })
    }

    fn drain_named<'a>(&self, view: &'a View, id: &str) -> Result<(DrainId, &'a DrainRecord)> {
        let found = id.parse().ok().and_then(|id| Some((id, &view.drains.get(&id)?.record)));
        found.ok_or_else(|| self.absent(view, "drain", id))
    }

    fn report_drain(&self, id: &str) -> Result<Drain> {
        let view = self.store.view();
        let (id, order) = self.drain_named(&view, id)?;
        Ok(describe(&view, id, order, self.is_behind(&view), self.wall_ms()))
    }

    /// Only from a current view: `safe_to_reboot` must not outlive an uncordon or a silence.
    pub(crate) async fn show_drain(&self, id: &str) -> Result<Drain> {
        self.store.sync().await?;
        self.report_drain(id)
    }

    pub(crate) async fn call_off_drain(&self, id: &str) -> Result<Drain> {
        self.caught_up().await?;
        let (drain, order) =
            self.drain_named(&self.store.view(), id).map(|(id, order)| (id, order.clone()))?;
        self.store.transact_in_batches(|edit| cordon(edit, &order)).await?;
        let ended = self.store.transact(|edit| {
            let (id, order) = self.drain_named(edit.view, id)?;
            if order.ended.is_none() {
                let ended = Some(ending(edit.view, order).unwrap_or(Ending::Cancelled));
                let version = edit.view.next_stamp(self.wall_ms());
                edit.put(Key::Drain(id), &DrainRecord { ended, version, ..order.clone() });
            }
            Ok(())
        });
        ended.await?;
        self.publish(&[], true).await;
        let patience = Instant::now() + CANCELLING;
        while self.store.view().in_flight.contains_key(&drain) && Instant::now() < patience {
            sleep(Duration::from_millis(5)).await;
        }
        self.report_drain(id)
    }

    /// Newest first.
    pub(crate) async fn list_drains(&self, filter: Filter) -> Result<Page<Drain>> {
        let state = wanted_state(&filter, &STATES)?;
        let wants_ended = state.is_none_or(|state| matches!(state, "done" | "cancelled"));
        let page = self.page(&filter, |view, after, pager| {
            let end: Option<(u64, DrainId)> = after.map(split_cursor).transpose()?;
            let all: BTreeSet<_> =
                view.drains.iter().map(|(id, order)| (order.stamp, *id)).collect();
            let rest = all.into_iter().rev().filter(|place| end.is_none_or(|end| *place < end));
            let is_behind = self.is_behind(view);
            pager.fill(
                rest,
                |(stamp, id)| format!("{stamp}.{id}"),
                |(_, id)| {
                    let order = &view.drains[id];
                    let concerns =
                        filter.host.as_ref().is_none_or(|host| order.hosts.contains(host));
                    (concerns && (wants_ended || order.ended.is_none()))
                        .then(|| describe(view, *id, order, is_behind, self.wall_ms()))
                        .filter(|drain| state.is_none_or(|state| word(&drain.state) == state))
                },
            );
            Ok(())
        });
        page.await
    }
}
