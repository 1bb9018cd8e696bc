//! Plays a rollout: each ready host's daemon is killed, and started again after the patch's time.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::ControlFlow;
use std::time::Duration;

use anyhow::{Context, Result};
use parking_lot::Mutex;
use rand::seq::IndexedRandom;
use stillpoint_api::{
    Code, Filter, GuestState, Migration, NewRollout, Problem, RACK, Rollout, RolloutState,
    TurnState,
};
use stillpoint_checker::{Harm, Promise, Violation};
use stillpoint_http::Patcher;
use stillpoint_lab::{Cluster, FaultKind, host_name};
use tokio::time::{Instant, sleep};

use crate::Recorder;
use crate::format::Rolling;
use crate::links::Links;
use crate::operator::{ASK_WITHIN, BLOCKED_FOR, Ending, Operator};
use crate::retry::persist_for;
use crate::seed::{Purpose, stream};
use crate::venue::guests_on;

const COUNT_CORDONS_EVERY: Duration = Duration::from_millis(50);
const RETRY_AFTER: Duration = Duration::from_secs(1);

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
    racks: BTreeMap<String, usize>,
    /// By host.
    pinned: BTreeMap<String, Vec<String>>,
    start: Instant,
    seen: Mutex<Seen>,
}

struct Seen {
    night: Night,
    patched: BTreeSet<String>,
    /// Handed out, and not back in good health.
    out: BTreeSet<String>,
    /// The hosts whose patches were made to fail, and those of them that are yet to be retried.
    failed: BTreeSet<String>,
    to_retry: BTreeSet<String>,
    checked: BTreeSet<String>,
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
            max_down_per: table
                .max_down_per_rack
                .iter()
                .map(|it| (RACK.into(), it.get()))
                .collect(),
            checks: table.veto_for.is_some(),
            patch_timeout: table.patch_timeout,
            ..self.operator.request().into()
        };
        let ask = persist_for(ASK_WITHIN, || client.start_rollout(request.clone()));
        let rollout = ask.await.context("the rollout was refused")?;
        let id = rollout.id.clone();
        let night = Night { rollout, most_hosts_down: 0, broken: Vec::new() };
        let (patched, out, failed, to_retry, checked) = Default::default();
        let seen =
            Seen { night, patched, out, failed, to_retry, checked, stirred: start, done: None };
        let scenario = self.operator.scenario;
        let mut dice = stream(scenario.seed, Purpose::NeverReturn);
        let racks = (0..).map(host_name).zip(scenario.host_racks()).collect();
        let mut pinned = BTreeMap::<_, Vec<_>>::new();
        for member in scenario.population().into_iter().filter(|it| it.spec.pinned) {
            pinned.entry(host_name(member.host)).or_default().push(member.spec.name);
        }
        let mut mortal = scenario.drained_hosts();
        mortal.retain(|host| !pinned.contains_key(host));
        let doomed = mortal.sample(&mut dice, table.never_return).cloned().collect();
        let runner = Runner { roller: self, doomed, racks, pinned, start, seen: seen.into() };
        let patience = runner.roller.operator.patience();
        tokio::select! {
            ran = client.run_rollout(&id, &runner, patience, std::future::pending()) => ran?,
            () = runner.count_cordons(&id) => {}
            retried = runner.retry_failures(&id) => retried?,
        }
        runner.check_end().await?;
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
    fn is_vetoing(&self) -> bool {
        self.roller.table.veto_for.is_some_and(|veto| self.start.elapsed() < veto.0)
    }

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
                self.check_racks("cordoned", page.items.iter().map(|host| &host.name));
                let most = &mut self.seen.lock().night.most_hosts_down;
                *most = down.max(*most);
            }
            sleep(COUNT_CORDONS_EVERY).await;
        }
    }

    fn check_racks<'a>(&self, how: &str, hosts: impl Iterator<Item = &'a String>) {
        let Some(most) = self.roller.table.max_down_per_rack else { return };
        let mut racks = BTreeMap::<_, Vec<_>>::new();
        hosts.for_each(|host| racks.entry(self.racks[host]).or_default().push(host));
        for hosts in racks.into_values().filter(|hosts| hosts.len() > most.get() as usize) {
            let detail = format!("{hosts:?} of one rack were {how} at once");
            let (crowd, broken) =
                (broken_limit("max_down_per", detail), &mut self.seen.lock().night.broken);
            broken.extend((!broken.contains(&crowd)).then_some(crowd));
        }
    }

    /// As an operator would who is awake for that alone.
    async fn retry_failures(&self, id: &str) -> Result<()> {
        let client = self.roller.operator.client;
        loop {
            sleep(RETRY_AFTER).await;
            let Some(host) = self.seen.lock().to_retry.first().cloned() else { continue };
            match client.retry_host(id, &host).await {
                Ok(_) => _ = self.seen.lock().to_retry.remove(&host),
                // Its failure has not been told yet, or its daemon is not up.
                Err(problem) if problem.retryable || problem.code == Code::NotReady => {}
                Err(problem) => return Err(problem).context("a retry was refused"),
            }
        }
    }

    /// Each host that is not done must have a reason, and each that is must run its pinned guests.
    async fn check_end(&self) -> Result<()> {
        let (client, rollout) =
            (self.roller.operator.client, self.seen.lock().night.rollout.clone());
        let mut broken = Vec::new();
        for host in &rollout.hosts {
            let is_blocked = rollout.blockers.iter().any(|it| it.host == host.name);
            let is_explained = host.detail.is_some() || is_blocked || rollout.detail.is_some();
            if host.state != TurnState::Done && !is_explained {
                broken
                    .push(broken_limit(&host.name, "it is not done, and nothing says why".into()));
            }
            let pinned = self.pinned.get(&host.name).filter(|_| host.state == TurnState::Done);
            for name in pinned.into_iter().flatten() {
                let has_started = async || match client.guest(name).await?.state {
                    GuestState::Stopped => Err(Problem::unsent("it was not started again")),
                    _ => Ok(()),
                };
                let refusal = persist_for(ASK_WITHIN, has_started).await.err();
                broken.extend(refusal.map(|problem| broken_limit(name, problem.detail)));
            }
        }
        self.seen.lock().night.broken.extend(broken);
        Ok(())
    }

    /// The host's pinned guests that it says are shut down. Only those may be there in its patch.
    async fn guests_left_off(&self, host: &str) -> Result<Vec<&String>> {
        let (client, mut off) = (self.roller.operator.client, Vec::new());
        for name in self.pinned.get(host).into_iter().flatten() {
            let guest = persist_for(ASK_WITHIN, || client.guest(name)).await?;
            off.extend((guest.state == GuestState::Stopped).then_some(name));
        }
        Ok(off)
    }

    fn note_guests(&self, found: Vec<Violation>, off: &[&String]) {
        let running = found.into_iter().filter(|it| !off.contains(&&it.guest));
        self.seen.lock().night.broken.extend(running);
    }

    /// The runner says ok, as one does that has ordered a reboot. The rollout must find out the rest.
    async fn switch_off(&self, host: &str) -> Result<()> {
        let Roller { operator, cluster, recorder, links, table } = self.roller;
        links.read_before_restart(cluster, host).await;
        let off = self.guests_left_off(host).await?;
        self.note_guests(tokio::task::spawn_blocking(guests_on(cluster, host)).await?, &off);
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
        let off = self.guests_left_off(host).await?;
        let mark = recorder.fault_begins(host, Harm::HostDisturbed);
        let down = cluster.inject(FaultKind::Kill, host).await?;
        // Guests outlive their daemon, so any that was there still is.
        let search = tokio::task::spawn_blocking(guests_on(cluster, host));
        let (found, ()) = tokio::join!(search, sleep(table.patch_time.0));
        self.note_guests(found?, &off);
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
        if self.checks_hosts() && !self.seen.lock().checked.remove(host) {
            let unchecked =
                broken_limit(host, "it was handed out, and no check had passed it".into());
            self.seen.lock().night.broken.push(unchecked);
        }
        self.seen.lock().out.insert(host.into());
        let out = self.seen.lock().out.clone();
        self.check_racks("down", out.iter());
        let is_doomed = self.doomed.iter().any(|it| it == host);
        let outcome = if is_doomed { self.switch_off(host).await } else { self.reboot(host).await };
        outcome.map_err(|cause| format!("{:.200}", cause.to_string()))?;
        let seen = &mut *self.seen.lock();
        if is_doomed {
            return Ok(());
        }
        if seen.failed.len() < self.roller.table.fail_once && seen.failed.insert(host.into()) {
            seen.patched.remove(host);
            seen.to_retry.insert(host.into());
            return Err("its patch fails once".into());
        }
        seen.out.remove(host);
        Ok(())
    }

    fn checks_hosts(&self) -> bool {
        self.roller.table.veto_for.is_some()
    }

    async fn check(&self, host: &str, _: Instant) -> Result<(), String> {
        if self.racks[host] == 0 && self.is_vetoing() {
            return Err("its rack is still healing".into());
        }
        self.seen.lock().checked.insert(host.into());
        Ok(())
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
            || self.is_vetoing()
            || !seen.to_retry.is_empty()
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
            // Of a host that was tried again, only the last turn is known.
            let host = self.rollout.hosts.iter().find(|it| it.name == name && it.retries == 0)?;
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
