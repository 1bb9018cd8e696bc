//! Drains, as clients order, read and cancel them.

use std::collections::BTreeSet;
use std::time::Duration;

use stillpoint_api::{Code, Drain, Filter, NewDrain, Page, Problem, Result, word};
use tokio::time::{Instant, sleep};

use super::forecast::Rehearsal;
use super::report::{describe, ending};
use super::tend::{cordon, update};
use super::{losses, overlap};
use crate::Controller;
use crate::attempts::check_times;
use crate::hosts::cordons::{check_reason, check_room};
use crate::key::Key;
use crate::paging::{split_cursor, wanted_state};
use crate::placement::Selector;
use crate::record::Subject;
use crate::records::{DrainId, DrainRecord, Ending};
use crate::request::{FreshId, reused};
use crate::view::View;

/// An order is one value in the ledger, and travels whole to the hosts that carry it.
const MAX_ORDER_BYTES: usize = 900 << 10;
const MAX_RUNNING: usize = 4096;

/// Drains that run or are remembered, and the hosts that they list. None is forgotten early, since
/// its repeat would then act again.
const MAX_REMEMBERED: usize = 65_536;
const MAX_REMEMBERED_HOSTS: usize = 2_000_000;

/// How long a cancel waits for the drain's attempts to be aborted.
const CANCELLING: Duration = Duration::from_secs(1);

const STATES: [&str; 4] = ["running", "done", "blocked", "cancelled"];

/// What the request says of how guests are moved.
fn terms(new: &NewDrain) -> DrainRecord {
    DrainRecord {
        reason: new.reason.clone(),
        deadline: new.deadline.map(|span| span.0),
        max_blackout: new.max_blackout.map(|span| span.0),
        max_in_flight: new.max_in_flight,
        per_host: new.per_host,
        per_destination: new.per_destination,
        max_hosts_at_once: new.max_hosts_at_once,
        prefer: Selector::new(&new.prefer),
        avoid: Selector::new(&new.avoid),
        ..DrainRecord::default()
    }
}

/// Labels are not compared, since the hosts that have them change.
pub fn is_repeat(first: &DrainRecord, new: &NewDrain) -> bool {
    let listed: BTreeSet<_> = first.hosts.iter().collect();
    let limits = |it: &DrainRecord| {
        let counts = [it.max_in_flight, it.per_host, it.per_destination, it.max_hosts_at_once];
        (counts, it.deadline, it.max_blackout, it.prefer.clone(), it.avoid.clone())
    };
    new.hosts.iter().all(|name| listed.contains(name)) && limits(first) == limits(&terms(new))
}

pub fn check_count(view: &View, order: &DrainRecord) -> Result<()> {
    let excess = if view.running_drains().count() >= MAX_RUNNING {
        format!("{MAX_RUNNING} drains are running; one drain can take many hosts")
    } else if view.drains.len() >= MAX_REMEMBERED {
        format!("{MAX_REMEMBERED} drains are remembered; one drain can take many hosts")
    } else if view.drained_hosts + order.hosts.len() > MAX_REMEMBERED_HOSTS {
        format!("the drains that are remembered may list {MAX_REMEMBERED_HOSTS} hosts in all")
    } else {
        return Ok(());
    };
    Err(Problem::new(Code::Overloaded, excess))
}

impl Controller {
    pub(crate) async fn order_drain(&self, new: NewDrain, caller: &str) -> Result<Drain> {
        self.check_numbers(&new)?;
        check_reason(new.reason.as_deref())?;
        self.caught_up().await?;
        let fresh = FreshId::new(new.request_id.as_deref(), &self.entropy);
        if new.dry_run {
            let order = self.draft(&self.store.view(), &new, caller)?;
            let mut rehearsal = {
                let view = self.store.view();
                Rehearsal::new(&view, self.model(&view, &order.hosts), DrainId(fresh.value), &order)
            };
            let refusals = rehearsal.plan();
            return Ok(rehearsal.finish(&self.store.view(), &order, &refusals));
        }
        let recorded = self.transact_for_client(|edit| {
            let view = edit.view;
            if let Some((id, first)) = view.drains.range(fresh.siblings(DrainId)).next() {
                let is_repeat = first.rollout.is_none() && is_repeat(first, &new);
                return if is_repeat { Ok((*id, first.hosts.clone())) } else { Err(reused()) };
            }
            let (id, order) = (DrainId(fresh.value), self.draft(view, &new, caller)?);
            check_count(view, &order)?;
            fresh.guard(edit);
            overlap::guard(edit, &order);
            edit.put(Key::Drain(id), &order);
            Ok((id, order.hosts))
        });
        let (id, hosts) = recorded.await?;
        self.store.transact_in_batches(|edit| cordon(edit, id, self.wall_ms())).await?;
        self.publish([Subject::Drain(id)].into_iter().chain(hosts.into_iter().map(Subject::Host)))
            .await;
        self.report_drain(&id.to_string())
    }

    pub(crate) fn check_numbers(&self, new: &NewDrain) -> Result<()> {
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

    fn draft(&self, view: &View, new: &NewDrain, caller: &str) -> Result<DrainRecord> {
        let order = self.resolve(view, new, caller)?;
        Ok(DrainRecord { follows: overlap::must_follow(view, &order)?, ..order })
    }

    /// Turns the request into an order, with its labels resolved to hosts.
    pub(crate) fn resolve(&self, view: &View, new: &NewDrain, caller: &str) -> Result<DrainRecord> {
        let terms = terms(new);
        for name in new.hosts.iter().chain(&terms.prefer.names).chain(&terms.avoid.names) {
            self.host_named(view, name)?;
        }
        for selector in [&terms.prefer, &terms.avoid] {
            if let Some(label) = selector.unused_label(view.hosts.values()) {
                return Err(self.absent(view, "host with the label", &label));
            }
        }
        let mut hosts = new.hosts.clone();
        if !new.labels.is_empty() {
            let labelled = view.hosts.values().filter(|host| {
                !host.mark.retired
                    && new.labels.iter().all(|(key, value)| host.has_label(key, value))
            });
            hosts.extend(labelled.map(|host| host.name.clone()));
            if hosts.len() == new.hosts.len() {
                let detail = format!("no host has the labels {:?}", new.labels);
                return Err(view.all_answered(&detail)?.not_found(detail));
            }
        }
        let mut seen = BTreeSet::new();
        hosts.retain(|name| seen.insert(name.clone()));
        hosts.iter().try_for_each(|name| check_room(view, &view.hosts[name]))?;
        let lost_before = losses::lost_before(view, &hosts);
        let words = hosts.iter().chain(&new.prefer).chain(&new.avoid);
        if words.map(|word| word.len() + 8).sum::<usize>() + lost_before.len() * 40
            > MAX_ORDER_BYTES
        {
            return Err(Problem::invalid(
                "the drain's lists are longer than 900 KiB; split it, or use labels",
            ));
        }
        let stamp = view.next_stamp(self.wall_ms());
        let (owner, lost_before) = (Some(caller.to_owned()), Some(lost_before));
        Ok(DrainRecord { stamp, version: stamp, owner, hosts, lost_before, ..terms })
    }

    fn drain_named<'a>(&self, view: &'a View, id: &str) -> Result<(DrainId, &'a DrainRecord)> {
        let found = id.parse().ok().and_then(|id| Some((id, &view.drains.get(&id)?.record)));
        let found = found.filter(|(_, order)| order.rollout.is_none());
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
        let (drain, _) = self.drain_named(&self.store.view(), id)?;
        self.store.transact_in_batches(|edit| cordon(edit, drain, self.wall_ms())).await?;
        let ended = self.store.transact(|edit| {
            let (id, order) = self.drain_named(edit.view, id)?;
            if order.ended.is_none() {
                let ended = ending(edit.view, id, order).unwrap_or(Ending::Cancelled);
                update(edit, id, order, Some(ended), self.wall_ms());
            }
            Ok(())
        });
        ended.await?;
        self.publish([Subject::Drain(drain)]).await;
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
                    (concerns && order.rollout.is_none() && (wants_ended || order.ended.is_none()))
                        .then(|| describe(view, *id, order, is_behind, self.wall_ms()))
                        .filter(|drain| state.is_none_or(|state| word(&drain.state) == state))
                },
            );
            Ok(())
        });
        page.await
    }
}
