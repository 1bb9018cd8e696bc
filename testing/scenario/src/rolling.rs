//! Plays a rollout: each ready host's daemon is killed, and started again after the patch's time.

use std::collections::BTreeSet;
use std::ops::ControlFlow;
use std::time::Duration;

use anyhow::{Context, Result};
use parking_lot::Mutex;
use rand::seq::IndexedRandom;
use stillpoint_api::{Filter, Migration, NewRollout, Rollout, RolloutState, TurnState};
use stillpoint_checker::{Harm, Promise, Violation};
use stillpoint_http::Patcher;
use stillpoint_lab::{Cluster, FaultKind};
use tokio::time::{Instant, sleep};

use crate::Recorder;
use crate::format::Rolling;
use crate::links::Links;
use crate::operator::{ASK_WITHIN, BLOCKED_FOR, Ending, Operator};
use crate::retry::persist_for;
use crate::seed::{Purpose, stream};
use crate::venue::guests_on;

const COUNT_CORDONS_EVERY: Duration = Duration::from_millis(50);

/// What was seen of a rollout.
pub struct Night {
    /// As it last stood.
    pub rollout: Rollout,
    pub most_hosts_down: usize,
    pub broken: Vec<Violation>,
}

pub struct Roller<'a> {
    pub operator: &'a Operator<'a>,
    pub cluster: &'a Cluster,
    pub recorder: &'a Recorder,
    pub links: &'a Links,
    pub table: &'a Rolling,
}

struct Runner<'a> {
    roller: Roller<'a>,
    /// The hosts that never return.
    doomed: Vec<String>,
    seen: Mutex<Seen>,
}

struct Seen {
    night: Night,
    patched: BTreeSet<String>,
    /// When a host last changed its state, a guest moved, or a fault was still to heal.
    stirred: Instant,
    done: Option<Instant>,
}

fn broken_limit(host: &str, detail: String) -> Violation {
    Violation { promise: Promise::Limit, guest: host.into(), detail }
}

impl Roller<'_> {
    pub async fn roll(self, start: Instant) -> Result<Ending> {
        let (client, table) = (self.operator.client, self.table);
        let request = NewRollout {
            max_hosts_down: Some(table.max_hosts_down.get()),
            max_failures: table.max_failures,
            replace_failed: table.replace_failed,
            canary: table.canary.map(|hosts| hosts.get()),
            patch_timeout: table.patch_timeout,
            ..self.operator.request().into()
        };
        let ask = persist_for(ASK_WITHIN, || client.start_rollout(request.clone()));
        let rollout = ask.await.context("the rollout was refused")?;
        let id = rollout.id.clone();
        let night = Night { rollout, most_hosts_down: 0, broken: Vec::new() };
        let seen = Seen { night, patched: BTreeSet::new(), stirred: start, done: None };
        let scenario = self.operator.scenario;
        let mut dice = stream(scenario.seed, Purpose::NeverReturn);
        let doomed =
            scenario.drained_hosts().sample(&mut dice, table.never_return).cloned().collect();
        let runner = Runner { roller: self, doomed, seen: seen.into() };
        let patience = runner.roller.operator.patience();
        tokio::select! {
            ran = client.run_rollout(&id, &runner, patience, std::future::pending()) => ran?,
            () = runner.count_cordons(&id) => {}
        }
        let Seen { mut night, done, .. } = runner.seen.into_inner();
        if night.most_hosts_down > table.max_hosts_down.get() as usize {
            let detail = format!("{} hosts were cordoned at once", night.most_hosts_down);
            night.broken.push(broken_limit("max_hosts_down", detail));
        }
        let (took, blockers) = (done.map(|done| done - start), night.rollout.blockers.clone());
        Ok(Ending { took, blockers, emptied: Vec::new(), id, night: Some(night) })
    }
}

impl Runner<'_> {
    /// From the list of hosts, so that the figure does not rest on the rollout's own word.
    async fn count_cordons(&self, id: &str) {
        let client = self.roller.operator.client;
        let replaced = async || {
            if !self.roller.table.replace_failed {
                return Ok(Vec::new());
            }
            client
                .rollout(id)
                .await
                .map(|it| it.hosts.into_iter().filter(|it| it.replaced).collect())
        };
        loop {
            let filter = Filter { state: Some("cordoned".into()), ..Filter::default() };
            if let (Ok(before), Ok(page), Ok(after)) =
                (replaced().await, client.hosts(filter).await, replaced().await)
            {
                let counts = |name| before.iter().chain(&after).all(|it| it.name != name);
                let down = page.items.iter().filter(|host| counts(host.name.as_str())).count();
                let most = &mut self.seen.lock().night.most_hosts_down;
                *most = down.max(*most);
            }
            sleep(COUNT_CORDONS_EVERY).await;
        }
    }

    /// The runner says ok, as one does that has ordered a reboot. The rollout must find out the rest.
    async fn switch_off(&self, host: &str) -> Result<()> {
        let Roller { operator, cluster, recorder, links, table } = self.roller;
        links.read_before_restart(cluster, host).await;
        let found = tokio::task::spawn_blocking(guests_on(cluster, host)).await?;
        self.seen.lock().night.broken.extend(found);
        recorder.fault_begins(host, Harm::HostDied);
        cluster.inject(FaultKind::PowerOff, host).await?;
        operator.damage.lock().gone.insert(host.into());
        operator.damage.lock().dead.insert(host.into());
        sleep(table.patch_time.0).await;
        Ok(())
    }

    async fn reboot(&self, host: &str) -> Result<()> {
        let Roller { cluster, recorder, links, table, .. } = self.roller;
        links.read_before_restart(cluster, host).await;
        let mark = recorder.fault_begins(host, Harm::HostDisturbed);
        let down = cluster.inject(FaultKind::Kill, host).await?;
        // Guests outlive their daemon, so any that was there still is.
        let search = tokio::task::spawn_blocking(guests_on(cluster, host));
        let (found, ()) = tokio::join!(search, sleep(table.patch_time.0));
        self.seen.lock().night.broken.extend(found?);
        cluster.undo(down).await?;
        recorder.fault_ended(mark);
        Ok(())
    }
}

impl Patcher for Runner<'_> {
    async fn patch(&self, host: &str, _: Instant) -> Result<(), String> {
        if !self.seen.lock().patched.insert(host.into()) {
            let twice = broken_limit(host, "it was handed out twice".into());
            self.seen.lock().night.broken.push(twice);
        }
        let is_doomed = self.doomed.iter().any(|it| it == host);
        let outcome = if is_doomed { self.switch_off(host).await } else { self.reboot(host).await };
        outcome.map_err(|cause| format!("{:.200}", cause.to_string()))
    }

    fn look(&self, rollout: &Rollout) -> ControlFlow<()> {
        let (seen, now, operator) = (&mut *self.seen.lock(), Instant::now(), self.roller.operator);
        let old = std::mem::replace(&mut seen.night.rollout, rollout.clone());
        let down = rollout.hosts.iter().filter(|host| host.cordoned && !host.replaced).count();
        seen.night.most_hosts_down = seen.night.most_hosts_down.max(down);
        let progress = |it: &Rollout| (it.hosts_in(TurnState::Done).count(), it.moved_guests);
        if progress(&old) != progress(rollout)
            || rollout.hosts_in(TurnState::Patching).next().is_some()
            || operator.damage.lock().healing > 0
        {
            seen.stirred = now;
        }
        let patience = match rollout.state {
            RolloutState::Running => operator.patience(),
            RolloutState::Blocked => BLOCKED_FOR,
            state => {
                seen.done = (state == RolloutState::Done).then_some(now);
                return ControlFlow::Break(());
            }
        };
        if now - seen.stirred > patience {
            ControlFlow::Break(())
        } else {
            ControlFlow::Continue(())
        }
    }
}

impl Night {
    /// The moves that took a guest off a waiting host, and made room for nobody. Emptying hosts
    /// before their turns would beat the floor. After an abort, a plan may rightly have changed.
    pub fn moves_out_of_turn(&self, migrations: &[Migration]) -> Vec<Violation> {
        if migrations.iter().any(|it| it.landed != Some(stillpoint_api::Landed::Destination)) {
            return Vec::new();
        }
        let turn_of = |name: &str| {
            let host = self.rollout.hosts.iter().find(|host| host.name == name)?;
            Some(host.emptying_at.unwrap_or(f64::INFINITY))
        };
        let is_out_of_turn = |early: &&Migration| {
            let Some(turn) = turn_of(&early.from).filter(|turn| early.since < *turn) else {
                return false;
            };
            let takes_its_room =
                |it: &Migration| it.to == early.from && (early.since..=turn).contains(&it.since);
            !migrations.iter().any(takes_its_room)
        };
        let violation = |it: &Migration| {
            broken_limit(&it.guest, format!("it left {} early, and made room for nobody", it.from))
        };
        migrations.iter().filter(is_out_of_turn).map(violation).collect()
    }
}
