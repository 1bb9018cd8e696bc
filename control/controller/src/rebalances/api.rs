//! Rebalances, as clients order, read and cancel them.

use std::collections::BTreeSet;

use async_trait::async_trait;
use stillpoint_api::{
    BalancedHost, DrainState, Filter, NewDrain, Page, PlannedMove, Rebalance, RebalanceService,
    Result, word,
};
use stillpoint_state::drains::record::{DrainRecord, Ending};
use stillpoint_state::records::DrainId;
use stillpoint_state::request::FreshId;
use stillpoint_state::view::View;

use crate::Controller;
use crate::drains::api::is_repeat;
use crate::hosts::cordons::check_reason;
use crate::paging::{split_cursor, wanted_state};

fn describe(view: &View, id: DrainId, order: &DrainRecord, wall_ms: u64) -> Rebalance {
    let (moved_guests, moved_bytes) = view.moved.get(&id).copied().unwrap_or_default();
    let hosts =
        order.hosts.iter().filter_map(|name| view.hosts.get(name)).map(|host| BalancedHost {
            name: host.name.clone(),
            memory_bytes: host.memory_bytes(),
            used_bytes: host.used_bytes,
            takes_guests: host.takes_guests(),
        });
    Rebalance {
        id: id.to_string(),
        state: match order.ended {
            None => DrainState::Running,
            Some(Ending::Done) => DrainState::Done,
            Some(Ending::Cancelled) => DrainState::Cancelled,
        },
        dry_run: false,
        hosts: hosts.collect(),
        moves: Vec::new(),
        given_up: order.given_up.clone(),
        in_flight: view.in_flight.get(&id).map_or(0, |attempts| attempts.len() as u32),
        moved_guests,
        moved_bytes,
        elapsed_s: order.elapsed(wall_ms).as_secs_f64(),
    }
}

impl Controller {
    async fn order_rebalance(&self, new: NewDrain, caller: &str) -> Result<Rebalance> {
        self.check_numbers(&new)?;
        check_reason(new.reason.as_deref())?;
        self.caught_up().await?;
        let fresh = FreshId::new(new.request_id.as_deref(), &self.entropy);
        let draft = |view: &View| {
            view.check_upgraded("rebalances")?;
            if new.import.is_some() {
                return Err(stillpoint_api::Problem::invalid("import is for a drain or a rollout"));
            }
            Ok(DrainRecord { is_rebalance: true, ..self.resolve(view, &new, caller)? })
        };
        if new.dry_run {
            let order = draft(&self.store.view())?;
            return Ok(self.rehearse_rebalance(DrainId(fresh.value), order).await);
        }
        let is_same =
            |view: &View, first: &DrainRecord| first.is_rebalance && is_repeat(view, first, &new);
        let id = self.record_drain(&fresh, draft, is_same).await?;
        self.entrust_order(id).await?;
        self.report_rebalance(&id.to_string())
    }

    async fn rehearse_rebalance(&self, id: DrainId, order: DrainRecord) -> Rebalance {
        self.await_local_folders().await;
        let (model, steps) = self.plan_rebalance(order.clone(), |_| true).await;
        let moves = steps.iter().map(|step| (model.id(step.guest), model.name(step.to)));
        let mut given_up = self.refusals_of(moves.collect()).await;
        given_up.truncate(super::MOST_REASONS);
        let view = self.store.view();
        let mut reply = describe(&view, id, &order, order.began_ms());
        for host in &mut reply.hosts {
            host.used_bytes = model.index(&host.name).map_or(0, |it| model.fleet.used_bytes(it));
        }
        for step in steps {
            let Some(guest) = view.guests.get(&model.id(step.guest)) else { continue };
            let [from, to] = [step.from, step.to].map(|host| model.name(host).clone());
            reply.moves.push(PlannedMove { guest: guest.facts.name.clone(), from, to });
            reply.moved_guests += 1;
            reply.moved_bytes += guest.facts.memory_bytes;
        }
        Rebalance { state: DrainState::Done, dry_run: true, given_up, ..reply }
    }

    async fn list_rebalances(&self, filter: Filter) -> Result<Page<Rebalance>> {
        let state = wanted_state(&filter, &["running", "done", "cancelled"])?;
        let page = self.page(&filter, |view, after, pager| {
            let end: Option<(u64, DrainId)> = after.map(split_cursor).transpose()?;
            let all = view.drains.iter().filter(|(_, order)| {
                order.is_rebalance && filter.host.iter().all(|host| order.hosts.contains(host))
            });
            let all: BTreeSet<_> = all.map(|(id, order)| (order.stamp, *id)).collect();
            pager.fill(
                all.into_iter().rev().filter(|place| end.is_none_or(|end| *place < end)),
                |(stamp, id)| format!("{stamp}.{id}"),
                |(_, id)| {
                    let shown = describe(view, *id, &view.drains[id], self.wall_ms());
                    state.is_none_or(|state| word(&shown.state) == state).then_some(shown)
                },
            );
            Ok(())
        });
        page.await
    }

    fn rebalance_named<'v>(&self, view: &'v View, id: &str) -> Result<(DrainId, &'v DrainRecord)> {
        let found = id.parse().ok().and_then(|id| Some((id, &view.drains.get(&id)?.record)));
        found.filter(|(_, it)| it.is_rebalance).ok_or_else(|| self.absent(view, "rebalance", id))
    }

    fn report_rebalance(&self, id: &str) -> Result<Rebalance> {
        let view = self.store.view();
        self.rebalance_named(&view, id)
            .map(|(id, order)| describe(&view, id, order, self.wall_ms()))
    }
}

#[async_trait]
impl RebalanceService for Controller {
    async fn start_rebalance(&self, new: NewDrain, caller: &str) -> Result<Rebalance> {
        self.admitted(self.order_rebalance(new, caller)).await
    }

    async fn rebalance(&self, id: &str) -> Result<Rebalance> {
        self.admitted(async { self.store.sync().await.and_then(|()| self.report_rebalance(id)) })
            .await
    }

    async fn rebalances(&self, filter: Filter) -> Result<Page<Rebalance>> {
        self.admitted(self.list_rebalances(filter)).await
    }

    async fn cancel_rebalance(&self, id: &str) -> Result<Rebalance> {
        let cancel = async {
            self.caught_up().await?;
            let (order, _) = self.rebalance_named(&self.store.view(), id)?;
            self.call_off_order(order).await?;
            self.report_rebalance(id)
        };
        self.admitted(cancel).await
    }
}
