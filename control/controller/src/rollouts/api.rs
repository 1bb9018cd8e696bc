//! Rollouts, as clients order, read and steer them.

use std::collections::BTreeSet;
use std::pin::pin;
use std::time::Duration;

use async_trait::async_trait;
use stillpoint_api::*;
use stillpoint_state::carried::Subject;
use stillpoint_state::drains::record::DrainRecord;
use stillpoint_state::key::hash;
use stillpoint_state::records::DrainId;
use stillpoint_state::request::FreshId;
use stillpoint_state::rollouts::record;
use stillpoint_state::rollouts::standing::Standing;
use stillpoint_state::view::View;
use tokio::time::{Instant, sleep, timeout_at};

use super::limits::{self, first_limits, window_end};
use super::report::{check_turns_known, describe_since};
use super::steering::steer;
use super::tend::REST_PER_HOST;
use crate::Controller;
use crate::drains::api::is_repeat;
use crate::drains::slow_hosts;
use crate::hosts::cordons::check_reason;
use crate::paging::{split_cursor, wanted_state};

const PATCH_TIME: Duration = Duration::from_secs(300);

/// How long a read waits for news. A client takes a server that is silent for 2 s for dead.
const WAIT: Duration = Duration::from_secs(1);

const STATES: [&str; 7] =
    ["running", "blocked", "paused", "halted", "done", "cancelled", UNFINISHED];
const UNFINISHED: &str = "unfinished";

/// Two rollouts would each count only their own hosts as down.
fn check_alone(view: &View, order: &DrainRecord) -> Result<()> {
    for host in order.hosts.iter().map(|name| &view.hosts[name]) {
        let mut others = host.drains.keys().filter_map(|id| Standing::of(view, *id));
        if let Some(other) = others.find(|other| other.state_of(host) != TurnState::Done) {
            let (name, id) = (&host.name, other.id);
            let detail = format!("{name} is in the rollout {id}; let that end, or cancel it");
            return Err(Problem::new(Code::AlreadyExists, detail));
        }
    }
    Ok(())
}

impl Controller {
    pub(super) fn rollout_named<'v>(&self, view: &'v View, id: &str) -> Result<Standing<'v>> {
        let found = id.parse().ok().and_then(|id| Standing::of(view, id));
        found.ok_or_else(|| self.absent(view, "rollout", id))
    }

    fn report_rollout(&self, id: &str) -> Result<Rollout> {
        Ok(self.describe_rollout(self.rollout_named(&self.store.view(), id)?, None))
    }

    fn describe_rollout(&self, rollout: Standing, cursor: Option<&str>) -> Rollout {
        let slow_hosts = slow_hosts::of_drain(rollout.view, &self.setbacks.lock().pace, rollout.id);
        Rollout { slow_hosts, ..describe_since(rollout, cursor, self.wall_ms()) }
    }

    async fn order_rollout(&self, new: NewRollout, caller: &str) -> Result<Rollout> {
        let terms = limits::of_start(&new)?;
        self.check_numbers(&new.drain())?;
        check_reason(new.reason.as_deref())?;
        self.caught_up().await?;
        let fresh = FreshId::new(new.request_id.as_deref(), &self.entropy);
        let drain = NewDrain { max_hosts_at_once: None, ..new.drain() };
        let draft = |view: &View| {
            if new.replace_failed || new.canary.is_some() {
                view.check_upgraded("replace_failed and canary")?;
            }
            let until_ms = window_end(new.until.as_ref(), self.wall_ms())?;
            let rollout = Some(record::Rollout { until_ms, ..terms.clone() });
            let order = DrainRecord { rollout, ..self.resolve(view, &drain, caller)? };
            limits::check_labelled(view, &order, &terms.max_down_per)?;
            check_alone(view, &order).map(|()| order)
        };
        if new.dry_run {
            self.await_local_folders().await;
            let order = draft(&self.store.view())?;
            let patch_time = new.patch_time.map_or(PATCH_TIME, |span| span.0);
            let members = self.members_now().await?;
            let id = DrainId(fresh.value);
            return Ok(self.rehearse_rollout(id, &order, patch_time, &members).await);
        }
        let is_same = |view: &View, first: &DrainRecord| {
            let first_budget = first.rollout.as_ref().and_then(|it| it.first_budget);
            first.rollout.as_ref().map(first_limits) == Some(first_limits(&terms))
                && first_budget.is_none_or(|it| Some(it) == terms.first_budget)
                && is_repeat(view, first, &drain)
        };
        let id = self.record_drain(&fresh, draft, is_same).await?;
        self.entrust_order(id).await?;
        self.report_rollout(&id.to_string())
    }

    /// An old disk has turns that have ended since. Hosts that are alive put that right in a moment.
    async fn await_first_answers(&self) {
        let deadline = Instant::now() + WAIT / 2;
        let is_hearing = |view: &View| view.is_gathering() && view.unanswered().len() > 0;
        while is_hearing(&self.store.view()) && Instant::now() < deadline {
            sleep(Duration::from_millis(10)).await;
        }
    }

    /// Only from a current view: `ready` must not outlive a pause or a silence.
    async fn show_rollout(&self, id: &str, Seen { seen, changed_since }: Seen) -> Result<Rollout> {
        let deadline = Instant::now() + WAIT;
        self.store.sync().await?;
        loop {
            let mut news = pin!(self.rollout_news.notified());
            news.as_mut().enable();
            self.await_first_answers().await;
            check_turns_known(self.rollout_named(&self.store.view(), id)?)?;
            self.note_attendance(self.rollout_named(&self.store.view(), id)?);
            let report = async {
                let view = self.store.view();
                Ok(self.describe_rollout(self.rollout_named(&view, id)?, changed_since.as_deref()))
            };
            let rollout = self.confirmed(report).await?;
            if seen.as_ref() != Some(&rollout.version) || Instant::now() >= deadline {
                return Ok(rollout);
            }
            sleep(REST_PER_HOST * rollout.hosts.len() as u32).await;
            let _ = timeout_at(deadline, news).await;
        }
    }

    async fn order_about(&self, id: &str, order: RolloutOrder, request: &str) -> Result<Rollout> {
        self.caught_up().await?;
        let written = self.transact_for_client(|edit| {
            let rollout = self.rollout_named(edit.view, id)?;
            let request = hash(request) ^ u64::from(order == RolloutOrder::Pause);
            steer(edit, rollout, &order, request, self.window()).map(|()| rollout.id)
        });
        let drain = written.await?;
        self.entrust(Subject::Drain(drain)).await?;
        if let RolloutOrder::Retry(host) | RolloutOrder::Skip(host) = &order {
            self.entrust(Subject::Host(host.clone())).await?;
        }
        // The answer is then what the order leaves, unless a move has to end first.
        let is_settled = |view: &View| {
            let rollout = Standing::of(view, drain);
            rollout.is_none_or(|rollout| rollout.is_open() || rollout.count().emptying == 0)
        };
        let deadline = Instant::now() + WAIT;
        while !is_settled(&self.store.view()) && Instant::now() < deadline {
            sleep(Duration::from_millis(10)).await;
        }
        self.report_rollout(id)
    }

    /// Newest first.
    async fn list_rollouts(&self, filter: Filter) -> Result<Page<Rollout>> {
        let state = wanted_state(&filter, &STATES)?;
        let page = self.page(&filter, |view, after, pager| {
            let end: Option<(u64, DrainId)> = after.map(split_cursor).transpose()?;
            let all = view.drains.iter().filter(|(_, order)| order.rollout.is_some());
            let all = all.filter(|(_, order)| state != Some(UNFINISHED) || order.ended.is_none());
            let all: BTreeSet<_> = all.map(|(id, order)| (order.stamp, *id)).collect();
            let rest = all.into_iter().rev().filter(|place| end.is_none_or(|end| *place < end));
            let has_host = |it: &Standing| filter.host.iter().all(|h| it.order.hosts.contains(h));
            pager.fill(
                rest,
                |(stamp, id)| format!("{stamp}.{id}"),
                |(_, id)| {
                    let rollout =
                        self.describe_rollout(Standing::of(view, *id).filter(has_host)?, None);
                    let is_wanted = match state {
                        Some(UNFINISHED) => rollout.state != stillpoint_api::RolloutState::Done,
                        _ => state.is_none_or(|state| word(&rollout.state) == state),
                    };
                    is_wanted.then_some(rollout)
                },
            );
            Ok(())
        });
        page.await
    }
}

#[async_trait]
impl RolloutService for Controller {
    async fn start_rollout(&self, new: NewRollout, caller: &str) -> Result<Rollout> {
        self.admitted(self.confirmed(self.order_rollout(new, caller))).await
    }

    async fn rollout(&self, id: &str, seen: Seen) -> Result<Rollout> {
        self.admitted(self.show_rollout(id, seen)).await
    }

    async fn rollouts(&self, filter: Filter) -> Result<Page<Rollout>> {
        self.admitted(self.confirmed(self.list_rollouts(filter))).await
    }

    async fn steer_rollout(&self, id: &str, order: RolloutOrder, request: &str) -> Result<Rollout> {
        self.admitted(self.confirmed(self.order_about(id, order, request))).await
    }

    async fn begin_patch(&self, id: &str, host: &str, request: &str) -> Result<RolloutHost> {
        self.admitted(self.hand_out(id, host, request)).await
    }

    async fn finish_patch(&self, id: &str, host: &str, word: Finish) -> Result<RolloutHost> {
        self.admitted(self.end_patch(id, host, word)).await
    }

    async fn check_host(&self, id: &str, host: &str, word: Check) -> Result<RolloutHost> {
        self.admitted(self.end_check(id, host, word)).await
    }

    async fn patch_log(&self, id: &str, host: &str) -> Result<PatchLog> {
        self.admitted(self.show_log(id, host)).await
    }
}
