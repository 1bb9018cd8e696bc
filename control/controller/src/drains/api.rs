//! Drains, as clients order, read and cancel them.

use std::collections::BTreeSet;
use std::time::Duration;

use futures_util::future::try_join_all;
use stillpoint_api::{
    Code, DEFAULT_MAX_BLACKOUT, Drain, Filter, NewDrain, Page, Problem, Result, Span, word,
};
use stillpoint_state::attempts::check_times;
use stillpoint_state::carried::Subject;
use stillpoint_state::drains::parts;
use stillpoint_state::drains::record::{DrainRecord, Ending};
use stillpoint_state::hosts::cordons::check_room;
use stillpoint_state::key::hash_with;
use stillpoint_state::placement::Selector;
use stillpoint_state::records::DrainId;
use stillpoint_state::request::{FreshId, reused};
use stillpoint_state::view::{HostEntry, View};
use tokio::time::{Instant, sleep};

use super::forecast::Rehearsal;
use super::report::{describe, ending};
use super::tend::{cordon, update};
use super::{losses, overlap};
use crate::Controller;
use crate::hosts::cordons::check_reason;
use crate::hosts::shutdown;
use crate::paging::{split_cursor, wanted_state};

/// But for its parts, an order is one value in the ledger.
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
        blackout_ceiling: new.blackout_ceiling.map(|span| span.0),
        if_stuck: new.if_stuck,
        is_urgent: new.urgent,
        max_in_flight: new.max_in_flight,
        per_host: new.per_host,
        per_destination: new.per_destination,
        max_hosts_at_once: new.max_hosts_at_once,
        import: new.import.clone(),
        selection: Some(selection(new)),
        prefer: Selector::new(&new.prefer),
        avoid: Selector::new(&new.avoid),
        ..DrainRecord::default()
    }
}

fn selection(new: &NewDrain) -> u64 {
    let labels = new.labels.iter().map(|(key, value)| format!("{key}={value}"));
    let words = BTreeSet::from_iter(new.hosts.iter().cloned().chain(labels));
    words.iter().fold(0, |so_far, word| hash_with(so_far, word))
}

fn labelled<'v>(view: &'v View, new: &NewDrain) -> impl Iterator<Item = &'v String> {
    let has_all = |host: &&HostEntry| {
        !host.intent.retired && new.labels.iter().all(|(key, value)| host.has_label(key, value))
    };
    let hosts = view.hosts.values().take_while(|_| !new.labels.is_empty());
    hosts.filter(has_all).map(|host| &host.name)
}

/// The labels are compared, and not the hosts that have them, which change.
pub fn is_repeat(view: &View, first: &DrainRecord, new: &NewDrain) -> bool {
    let has_same_hosts = match first.selection {
        Some(first) => first == selection(new),
        None => {
            let listed: BTreeSet<_> = first.hosts.iter().collect();
            new.hosts.iter().chain(labelled(view, new)).all(|name| listed.contains(name))
        }
    };
    let limits = |it: &DrainRecord| {
        let counts = [it.max_in_flight, it.per_host, it.per_destination, it.max_hosts_at_once];
        (
            counts,
            [it.deadline, it.max_blackout, it.blackout_ceiling],
            it.if_stuck,
            it.is_urgent,
            it.prefer.clone(),
            it.avoid.clone(),
        )
    };
    has_same_hosts && first.import == new.import && limits(first) == limits(&terms(new))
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
            self.await_local_folders().await;
            let order = self.draft(&self.store.view(), &new, caller)?;
            let members = self.members_now().await?;
            let mut rehearsal = {
                let view = self.store.view();
                let model = self.model_at_rest(&view, &order.hosts, false);
                Rehearsal::new(&view, model, DrainId(fresh.value), &order, &members)
            };
            let plan = move || (rehearsal.plan(), rehearsal);
            let (refusals, rehearsal) = self.planner.dry_runs.compute(plan).await;
            let findings = self.inspect_moves(&order, rehearsal.moves(&order)).await;
            return Ok(rehearsal.finish(&self.store.view(), &order, &refusals, findings));
        }
        let is_new = self.store.view().drains.range(fresh.siblings(DrainId)).next().is_none();
        if let Some(terms) = new.import.as_ref().filter(|_| is_new) {
            let hosts = self.draft(&self.store.view(), &new, caller)?.hosts;
            Box::pin(self.import_for_drain(&hosts, terms)).await?;
        }
        let is_same =
            |view: &View, first: &DrainRecord| first.is_drain() && is_repeat(view, first, &new);
        let id = self.record_drain(&fresh, |view| self.draft(view, &new, caller), is_same).await?;
        let hosts = self.store.view().drains.get(&id).map_or(Vec::new(), |it| it.hosts.clone());
        self.store.transact_in_batches(|edit| cordon(edit, id, self.wall_ms())).await?;
        // The drain's own entry brings back its cordons.
        let cordons = self.publish(hosts.into_iter().map(Subject::Host));
        tokio::join!(biased; cordons, self.entrust_order(id)).1?;
        self.report_drain(&id.to_string())
    }

    /// Records the order that `draft` gives, unless the request has one already, which must be the
    /// same. A long list takes a write for each part.
    pub(crate) async fn record_drain(
        &self,
        fresh: &FreshId,
        draft: impl Fn(&View) -> Result<DrainRecord>,
        is_same: impl Fn(&View, &DrainRecord) -> bool,
    ) -> Result<DrainId> {
        // A part is written again only if labels have changed meanwhile.
        for _ in 0..3 * parts::MAX_PARTS {
            let recorded = self.transact_for_client(|edit| {
                let view = edit.view;
                if let Some((id, first)) = view.drains.range(fresh.siblings(DrainId)).next() {
                    return if is_same(view, first) { Ok(Some(*id)) } else { Err(reused()) };
                }
                if view.parts.incomplete.range(fresh.siblings(DrainId)).next().is_some() {
                    view.all_answered("this request's list of hosts has not come back")?;
                }
                let (id, order) = (DrainId(fresh.value), draft(view)?);
                check_count(view, &order)?;
                if !parts::write_next(edit, id, &order) {
                    return Ok(None);
                }
                fresh.guard(edit);
                overlap::guard(edit, &order);
                stillpoint_state::rollouts::domains::announce_limits(edit, order.rollout.as_ref());
                Ok(Some(id))
            });
            if let Some(id) = recorded.await? {
                return Ok(id);
            }
        }
        Err(Problem::new(Code::Overloaded, "the hosts that have these labels keep changing"))
    }

    pub(crate) async fn entrust_order(&self, id: DrainId) -> Result<()> {
        self.entrust(Subject::Drain(id)).await?;
        let parts = self.store.view().any_order(id).map_or(0, |order| order.parts);
        let stored = (0..parts).map(|number| self.entrust(Subject::DrainPart(id, number)));
        try_join_all(stored).await.map(drop)
    }

    pub(crate) fn check_numbers(&self, new: &NewDrain) -> Result<()> {
        check_times(new.deadline.map(|span| span.0), new.max_blackout.map(|span| span.0))?;
        let limit = new.max_blackout.unwrap_or(Span(DEFAULT_MAX_BLACKOUT));
        if new.blackout_ceiling.is_some_and(|ceiling| ceiling.0 < limit.0) {
            return Err(Problem::invalid(format!(
                "blackout_ceiling is at least max_blackout, {limit}"
            )));
        }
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
        if let Some(own) = shutdown::take_over(view, &order) {
            return Ok(own);
        }
        Ok(DrainRecord { follows: overlap::must_follow(view, &order)?, ..order })
    }

    /// Turns the request into an order, with its labels resolved to hosts.
    pub(crate) fn resolve(&self, view: &View, new: &NewDrain, caller: &str) -> Result<DrainRecord> {
        let terms = terms(new);
        if new.blackout_ceiling.is_some() || !new.if_stuck.is_wait() {
            view.check_upgraded("blackout_ceiling and if_stuck")?;
        }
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
            // A host's own labels come only from its daemon.
            if let Some(name) = view.unanswered().find(|it| view.hosts[*it].record.is_none()) {
                view.all_answered(format_args!("{name} may have the labels {:?}", new.labels))?;
            }
            hosts.extend(labelled(view, new).cloned());
            if hosts.len() == new.hosts.len() {
                let detail = format!("no host has the labels {:?}", new.labels);
                return Err(view.all_answered(&detail)?.not_found(detail));
            }
        }
        let mut seen = BTreeSet::new();
        hosts.retain(|name| seen.insert(name.clone()));
        hosts.iter().try_for_each(|name| check_room(view, &view.hosts[name]))?;
        let (owner, wall_ms) = (Some(caller.to_owned()), self.wall_ms());
        let (stamp, ordered_ms) = (view.next_stamp(wall_ms), Some(wall_ms));
        let mut order = DrainRecord { stamp, version: stamp, ordered_ms, owner, hosts, ..terms };
        losses::note_earlier(view, &mut order);
        let parts = if view.is_upgraded() { parts::split(&order.hosts).len() } else { 0 };
        if parts > parts::MAX_PARTS {
            return Err(Problem::invalid(
                "the hosts' names are longer than 10 MiB; split the drain",
            ));
        }
        order.parts = parts as u32;
        let words = order.hosts.iter().filter(|_| parts == 0).chain(&new.prefer).chain(&new.avoid);
        if words.map(|word| word.len() + 8).sum::<usize>() + order.lost_generations.len() * 56
            > MAX_ORDER_BYTES
        {
            return Err(Problem::invalid("the drain's lists are longer than 900 KiB; split it"));
        }
        Ok(order)
    }

    fn drain_named<'a>(&self, view: &'a View, id: &str) -> Result<(DrainId, &'a DrainRecord)> {
        let found = id.parse().ok().and_then(|id| Some((id, &view.drains.get(&id)?.record)));
        let found = found.filter(|(_, order)| order.is_drain());
        found.ok_or_else(|| self.absent(view, "drain", id))
    }

    fn report_drain(&self, id: &str) -> Result<Drain> {
        let view = self.store.view();
        let (id, order) = self.drain_named(&view, id)?;
        Ok(self.describe_drain(&view, id, order))
    }

    fn describe_drain(&self, view: &View, id: DrainId, order: &DrainRecord) -> Drain {
        let drain = describe(view, id, order, self.is_behind(view), self.wall_ms());
        super::slow_hosts::add_to(drain, view, &self.setbacks.lock().pace, id)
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
        self.call_off_order(drain).await?;
        self.report_drain(id)
    }

    pub(crate) async fn call_off_order(&self, drain: DrainId) -> Result<()> {
        let ended = self.store.transact(|edit| {
            if let Some(order) = edit.view.drains.get(&drain).filter(|it| it.ended.is_none()) {
                let ended = ending(edit.view, drain, order).unwrap_or(Ending::Cancelled);
                update(edit, drain, order, Some(ended), self.wall_ms());
            }
            Ok(())
        });
        ended.await?;
        self.entrust(Subject::Drain(drain)).await?;
        let patience = Instant::now() + CANCELLING;
        while self.store.view().in_flight.contains_key(&drain) && Instant::now() < patience {
            sleep(Duration::from_millis(5)).await;
        }
        Ok(())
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
            pager.fill(
                rest,
                |(stamp, id)| format!("{stamp}.{id}"),
                |(_, id)| {
                    let order = &view.drains[id];
                    let concerns =
                        filter.host.as_ref().is_none_or(|host| order.hosts.contains(host));
                    (concerns && order.is_drain() && (wants_ended || order.ended.is_none()))
                        .then(|| self.describe_drain(view, *id, order))
                        .filter(|drain| state.is_none_or(|state| word(&drain.state) == state))
                },
            );
            Ok(())
        });
        page.await
    }
}
