//! The operator, who creates guests, moves them, drains hosts and retires dead ones.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt::Debug;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU32, Ordering::Relaxed};
use std::time::Duration;

use parking_lot::Mutex;
use stillpoint_api::*;
use stillpoint_checker::{Event, MigrationLook};
use tokio::task::JoinHandle;
use tokio::time::{Instant, sleep, timeout};

use super::clients::{Client, Habit, PATIENCE, RETRY_AFTER};
use super::costs::Cost;
use super::fleet::{Fleet, GUEST_BYTES};
use super::guest::Process;
use super::night::OWNER as RUNNER;
use super::placement::draw_rules;
use super::profile::KEEP_FINISHED;
use super::stage::note;

/// The name of its token.
pub const OWNER: &str = "operator";

pub struct Operator {
    pub fleet: Arc<Fleet>,
    pub clients: Mutex<Vec<Arc<Client>>>,
    pub habits: Mutex<Vec<JoinHandle<()>>>,
    /// The drains that it has not tried to cancel.
    pub drains: Mutex<Vec<String>>,
    pub cordoned: Mutex<BTreeSet<String>>,
    /// Hosts whose cordon it has tried to lift.
    pub uncordoned: Mutex<BTreeSet<String>>,
    /// Hosts that a patch job has tried to give back.
    pub returned: Mutex<BTreeSet<String>>,
    /// Migrations with the default limits, which it has not tried to cancel.
    should_commit: Mutex<BTreeSet<String>>,
    /// By drain.
    pub most_in_flight: Mutex<BTreeMap<String, u32>>,
    /// Hosts that it has tried to retire.
    given_up: Mutex<BTreeSet<String>>,
    /// Hosts whose retirement was acknowledged.
    retired: Mutex<BTreeSet<String>>,
    pub has_revoked: AtomicBool,
    names: AtomicU32,
}

impl Operator {
    pub fn new(fleet: Arc<Fleet>) -> Arc<Self> {
        let (clients, habits, drains, returned, retired, has_revoked, names) = Default::default();
        let (cordoned, uncordoned, should_commit, most_in_flight, given_up) = Default::default();
        Arc::new(Self {
            fleet,
            clients,
            habits,
            drains,
            cordoned,
            uncordoned,
            returned,
            should_commit,
            most_in_flight,
            given_up,
            retired,
            has_revoked,
            names,
        })
    }

    /// Makes one call to any controller.
    pub async fn ask<T: Debug + Send + 'static, F: Future<Output = Result<T>> + Send + 'static>(
        &self,
        what: &str,
        call: impl FnOnce(Arc<dyn FleetService>) -> F,
    ) -> Result<T> {
        let stage = &self.fleet.stage;
        let node = stage.dice.pick(&self.fleet.controllers);
        let (door, started) = (node.fleet_door()?, Instant::now());
        note!(stage, "operator -> {} {what}", node.name);
        let Ok(Ok(outcome)) = timeout(PATIENCE, door.life.spawn(call(door.service))).await else {
            if door.life.has_run_since(started) {
                stage.fail(format_args!("{} did not answer {what}", node.name));
            }
            return Err(Problem::unreachable("no answer"));
        };
        note!(stage, "operator <- {} {what}: {outcome:?}", node.name);
        outcome
    }

    /// Sometimes sends a request twice at once. Both must then lead to the same thing.
    async fn repeat<T, F: Future<Output = Result<T>>>(
        &self,
        send: impl Fn() -> F,
        id: fn(&T) -> &String,
    ) -> Result<T> {
        let stage = &self.fleet.stage;
        if stage.dice.percent(75) {
            return send().await;
        }
        let again = async {
            sleep(stage.dice.millis(300)).await;
            send().await
        };
        let (first, second) = tokio::join!(biased; send(), again);
        if let (Ok(first), Ok(second)) = (&first, &second)
            && id(first) != id(second)
            && !(self.fleet.may_lack_records() || self.fleet.storm.is_deceived())
        {
            stage.fail(format_args!("one request made both {} and {}", id(first), id(second)));
        }
        first.or(second)
    }

    pub fn name(&self, prefix: &str) -> String {
        format!("{prefix}{}", self.names.fetch_add(1, Relaxed))
    }

    pub async fn create(&self) -> Result<Arc<Client>> {
        let (dice, name) = (&self.fleet.stage.dice, self.name("g"));
        let state = [GuestState::Running, GuestState::Paused, GuestState::Suspended];
        let mut guest = NewGuest {
            request_id: Some(format!("create-{name}")),
            host: dice.percent(70).then(|| self.mortal_host()),
            state: Some(dice.pick(&[state[0], state[0], dice.pick(&state)])),
            workload: Workload {
                fill: dice.pick(&[0.0, 0.02, 0.08]),
                working_set: dice.pick(&[0.01, 0.04]),
                write_rate: Limit(dice.pick(&[Some(Rate(40 << 10)), Some(Rate(400 << 10)), None])),
                reboot_every: Limit(dice.pick(&[None, Some(20), Some(500)]).map(millis)),
                ..Workload::default()
            },
            ..NewGuest::new(name, 2, Size(GUEST_BYTES))
        };
        if self.fleet.profile.has_rules {
            draw_rules(dice, &mut guest);
            self.fleet.truth.note_rules(&guest);
        }
        if self.fleet.profile.fencing.is_some() && dice.percent(80) {
            guest.restart = stillpoint_api::Restart::OnFailure;
        }
        self.create_as(guest).await
    }

    pub async fn create_as(&self, guest: NewGuest) -> Result<Arc<Client>> {
        let (stage, dice) = (&self.fleet.stage, &self.fleet.stage.dice);
        if !guest.restart.is_never() {
            self.fleet.truth.allow_restarts(&guest.name);
        }
        let sent = stage.now();
        let created = loop {
            let guest = guest.clone();
            match self.ask("create", |api| async move { api.create_guest(guest).await }).await {
                Err(problem) if problem.retryable && dice.percent(80) => sleep(RETRY_AFTER).await,
                outcome => break outcome?,
            }
        };
        let client = Client::new(self.fleet.clone(), created, stage.since(sent));
        client.note_unseen_stop(&guest, sent);
        self.clients.lock().push(client.clone());
        Ok(client)
    }

    pub fn set_going(&self, client: &Arc<Client>) {
        let start = |habit: &Habit| self.fleet.stage.outside.spawn(client.clone().practise(*habit));
        self.habits.lock().extend(self.fleet.profile.habits.iter().map(start));
        if self.fleet.truth.may_restart(&client.created.name) {
            self.habits
                .lock()
                .push(self.fleet.stage.outside.spawn(client.clone().follow_restarts()));
        }
    }

    /// Acts until the storm is over.
    pub async fn work(self: Arc<Self>) {
        let (stage, dice) = (&self.fleet.stage, &self.fleet.stage.dice);
        let drains = dice.pick(&[0, 10, 30]);
        while stage.is_stormy() {
            let _ = match dice.range(0..100) {
                roll if roll < drains => self.drain().await,
                0..70 => self.migrate().await,
                70..73 => self.create().await.map(|client| self.set_going(&client)),
                73..78 => self.uncordon().await,
                78..88 => self.retire_the_dead().await,
                _ => self.watch().await.map(drop),
            };
            sleep(dice.millis(self.fleet.profile.operator_rest)).await;
        }
    }

    /// Sees each migration of a long storm before its record is trimmed.
    pub async fn keep_watch(self: Arc<Self>) {
        while self.fleet.stage.is_stormy() && self.fleet.profile.storm > KEEP_FINISHED {
            sleep(KEEP_FINISHED / 6).await;
            drop(self.watch().await);
        }
    }

    /// The same, however long the clients' last calls take.
    pub async fn watch_to_the_end(self: Arc<Self>) {
        loop {
            sleep(KEEP_FINISHED / 6).await;
            drop(self.watch().await);
        }
    }

    fn limits(&self) -> (Option<Span>, Option<Span>) {
        let dice = &self.fleet.stage.dice;
        (
            dice.pick(&[None, Some(10_000), Some(3000)]).map(millis),
            dice.pick(&[None, None, Some(100)]).map(millis),
        )
    }

    pub fn mortal_host(&self) -> String {
        let (_haven, others) = self.fleet.hosts.split_last().expect("a fleet has hosts");
        self.fleet.stage.dice.pick(others).name.clone()
    }

    async fn migrate(&self) -> Result<()> {
        let (stage, dice) = (&self.fleet.stage, &self.fleet.stage.dice);
        let (deadline, max_blackout) = self.limits();
        let migration = NewMigration {
            guest: dice.pick(&self.clients.lock()).created.id.clone(),
            to: dice.percent(50).then(|| dice.pick(&self.fleet.hosts).name.clone()),
            deadline: if dice.percent(10) { Some(millis(dice.range(50..1500))) } else { deadline },
            max_blackout: if dice.percent(10) {
                Some(millis(dice.range(5..50)))
            } else {
                max_blackout
            },
            request_id: Some(self.name("move")),
        };
        let has_time = migration.deadline.is_none() && migration.max_blackout.is_none();
        let sent = stage.now();
        let what = format!("{migration:?}");
        let send = || {
            let migration = migration.clone();
            self.ask(&what, |api| async move { api.migrate(migration).await })
        };
        let started = self.repeat(send, |it| &it.id).await?;
        self.record(&started, sent);
        if dice.percent(15) {
            sleep(dice.millis(300)).await;
            let sent = stage.now();
            let cancel =
                |api: Arc<dyn FleetService>| async move { api.cancel_migration(&started.id).await };
            self.record(&self.ask("cancel", cancel).await?, sent);
        } else if has_time {
            self.should_commit.lock().insert(started.id);
        }
        Ok(())
    }

    fn record(&self, migration: &Migration, sent: u64) {
        self.fleet.truth.judge_migration(migration);
        let look = MigrationLook::of(migration, self.fleet.stage.since(sent));
        let guest = migration.guest_id.clone();
        let not_before = self.fleet.truth.start_of(&migration.id);
        let is_kept =
            |it: &Arc<Client>| it.created.id == guest && !it.tried_to_delete.load(Relaxed);
        if migration.outcome == Some(Outcome::Aborted)
            && self.should_commit.lock().contains(&migration.id)
            && self.clients.lock().iter().any(is_kept)
            && !migration.reason.as_ref().is_some_and(|reason| reason.contains("cordoned"))
        {
            let what = format!("a move aborted: {:?}", migration.reason);
            self.fleet.stage.charge(Cost::Setback(what, not_before.unwrap_or(sent)));
        }
        self.fleet.stage.record(Event::Migration(MigrationLook { guest, not_before, ..look }));
    }

    async fn drain(&self) -> Result<()> {
        let dice = &self.fleet.stage.dice;
        let (deadline, max_blackout) = self.limits();
        let drain = NewDrain {
            hosts: BTreeSet::from([self.mortal_host(), self.mortal_host()]).into_iter().collect(),
            deadline,
            max_blackout,
            max_in_flight: dice.pick(&[None, Some(1)]),
            max_hosts_at_once: dice.pick(&[None, None, Some(1)]),
            per_destination: dice.pick(&[None, None, Some(1)]),
            per_host: dice.pick(&[None, None, Some(2)]),
            request_id: Some(self.name("drain")),
            ..NewDrain::default()
        };
        let (hosts, limit) = (drain.hosts.clone(), drain.max_in_flight);
        let what = format!("drain {hosts:?}");
        let send = || {
            let drain = drain.clone();
            self.ask(&what, |api| async move { api.start_drain(drain, OWNER).await })
        };
        let id = self.repeat(send, |drain| &drain.id).await?.id;
        self.cordoned.lock().extend(hosts);
        self.most_in_flight.lock().extend(limit.map(|limit| (id.clone(), limit)));
        if dice.percent(20) {
            sleep(dice.millis(500)).await;
            self.ask("cancel drain", |api| async move { api.cancel_drain(&id).await }).await?;
        } else {
            self.drains.lock().push(id);
        }
        Ok(())
    }

    async fn uncordon(&self) -> Result<()> {
        let (host, request_id) = (self.mortal_host(), Some(self.name("uncordon")));
        let which = Uncordon { request_id, ..Uncordon::default() };
        self.uncordoned.lock().insert(host.clone());
        let what = format!("uncordon {host}");
        self.ask(&what, |api| async move { api.uncordon(&host, which, OWNER).await }).await?;
        Ok(())
    }

    pub async fn retire_the_dead(&self) -> Result<()> {
        // One host's refusal may wait for another's retirement.
        let mut outcome = Ok(());
        for host in self.fleet.hosts.iter().filter(|host| host.is_written_off()) {
            let name = host.name.clone();
            let (what, request) = (format!("retire {name}"), format!("retire {name}"));
            self.given_up.lock().insert(name.clone());
            match self.ask(&what, |api| async move { api.retire(&name, &request).await }).await {
                Err(problem) if problem.code != Code::NotFound => outcome = Err(problem),
                Err(_) => {}
                Ok(_) => drop(self.retired.lock().insert(host.name.clone())),
            }
        }
        outcome
    }

    pub fn has_tried_to_retire(&self, host: &str) -> bool {
        self.given_up.lock().contains(host)
    }

    pub async fn sees_all_hosts(&self) -> bool {
        self.watch().await.is_ok_and(|(_, hosts)| hosts.len() == self.fleet.hosts.len())
    }

    /// Looks at every migration and host, and holds "safe to reboot" against the truth.
    pub async fn watch(&self) -> Result<(Vec<Migration>, Vec<Host>)> {
        let sent = self.fleet.stage.now();
        let all = Filter::default;
        let migrations =
            self.ask("migrations", |api| async move { api.migrations(all()).await }).await?;
        migrations.items.iter().for_each(|migration| self.record(migration, sent));
        self.check_limits(&migrations.items);
        self.check_groups(&migrations.items);
        let retired = self.retired.lock().clone();
        let before: Vec<_> =
            self.fleet.hosts.iter().flat_map(|it| it.computer.processes()).collect();
        let hosts = self.ask("hosts", |api| async move { api.hosts(all()).await }).await?;
        for host in hosts.items.iter().filter(|host| retired.contains(&host.name)) {
            if host.state != HostState::Retired {
                self.fleet
                    .stage
                    .charge(Cost::Mistake(format!("{} is no longer retired", host.name)));
            }
        }
        for host in hosts.items.iter().filter(|host| host.safe_to_reboot) {
            self.check_empty(host, &before);
        }
        Ok((migrations.items, hosts.items))
    }

    /// An attempt counts until it has an outcome, or neither host has one to give.
    fn is_in_flight(&self, migration: &Migration) -> bool {
        migration.outcome.is_none()
            && migration.progress.phase != Phase::Done
            && !self.fleet.truth.is_traceless(&migration.id)
    }

    fn check_groups(&self, migrations: &[Migration]) {
        // One that a new ledger has rebuilt has no deadline, and may be long over.
        let moving = || migrations.iter().filter(|it| self.is_in_flight(it) && it.deadline_s > 0.0);
        for (one, other) in moving().flat_map(|one| moving().map(move |other| (one, other))) {
            if self.fleet.truth.share_a_group(&one.guest, &other.guest) {
                let what = format!("{} and {} of one group move at once", one.guest, other.guest);
                self.fleet.stage.charge(Cost::Mistake(what));
            }
        }
    }

    fn check_limits(&self, migrations: &[Migration]) {
        for (drain, limit) in self.most_in_flight.lock().iter() {
            let its = migrations.iter().filter(|it| it.drain.as_ref() == Some(drain));
            let in_flight = its.filter(|it| self.is_in_flight(it)).count();
            if in_flight > *limit as usize {
                let what = format!("a drain has {in_flight} in flight, not {limit}");
                self.fleet.stage.charge(Cost::Mistake(what));
            }
        }
    }

    /// An answer holds for an instant of its call. A host that has been given back may since have
    /// got a guest, but none of those that ran `before` the call.
    fn check_empty(&self, listed: &Host, before: &[Arc<Process>]) {
        let host = self.fleet.host(&listed.name);
        self.fleet.stage.mark("drain: a host is safe to reboot");
        let is_returned = self.returned.lock().contains(&host.name)
            || self.uncordoned.lock().contains(&host.name)
            // A rollout may take back a turn that no runner has begun.
            || !listed.cordons.is_empty() && listed.cordons.iter().all(|it| it.owner.as_deref() == Some(RUNNER));
        let counts =
            |it: &Arc<Process>| !is_returned || before.iter().any(|old| Arc::ptr_eq(old, it));
        if host.computer.processes().iter().any(counts) {
            self.fleet
                .stage
                .fail(format_args!("{} is called safe to reboot, and has a guest", host.name));
        }
    }
}

fn millis(time: u64) -> Span {
    Span(Duration::from_millis(time))
}
