//! A rollout in a storm of the usual faults, among guests with placement rules.
//!
//! Three runners race for its hosts. A runner may die or report a failure, and a host may never
//! return from its patch. The operator pauses and resumes it, and in half the seeds also moves guests
//! and drains hosts. Some seeds have checks, a soak, a limit on racks, or two rollouts.

mod gates;
mod racks;
mod steering;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use futures_util::future::join_all;
use parking_lot::Mutex;
use stillpoint_api::*;
use stillpoint_checker::Nanos;
use tokio::task::JoinHandle;
use tokio::time::{Instant, sleep};

use self::gates::Gates;
use self::racks::Racks;
use self::steering::{Steering, output};
use super::clients::RETRY_AFTER;
use super::costs::Cost;
use super::dice::Dice;
use super::faults::Kind;
use super::fleet::{Fleet, Node};
use super::operator::Operator;
use super::profile::Profile;
use super::stage::{Records, Stage, note};
use super::tenants::{Tenant, may_stay};
use super::{populate, run};

pub const OWNER: &str = "runner";
const PATCH_TIMEOUT: Duration = Duration::from_secs(30);
const LONGEST_NIGHT: Duration = Duration::from_secs(600);

/// How long a rollout is blocked, after the last fault, before the operator lifts the rules.
const BLOCKED_FOR: Duration = Duration::from_secs(20);

/// With no fault in force, a rollout that does nothing for this long must say why.
const STILL_FOR: Duration = Duration::from_secs(30);

/// How long a rollout waits for a guest to obey its power button.
const TIME_TO_OBEY: Duration = Duration::from_secs(300);

/// Twice the longest pause between the tries to bring a guest back.
const TIME_TO_RETURN: Duration = Duration::from_secs(8);

/// Plays one seed's rollout.
pub fn run_night(seed: u64, is_traced: bool) -> Records {
    let profile = |dice: &Dice| {
        let mut usual = Profile::draw(dice);
        // Only the guests' safety is promised then.
        usual.faults.retain(|kind| *kind != Kind::LedgerDeceives);
        let (hosts, guests) = (dice.range(4..=6), dice.range(2..=5));
        let storm = Duration::from_millis(dice.range(3000..12_000));
        Profile { hosts, guests, storm, has_rules: true, ..usual }
    };
    run(seed, is_traced, profile, play)
}

struct Night {
    operator: Arc<Operator>,
    id: String,
    max_down: usize,
    racks: Arc<Racks>,
    seen: Mutex<Knowledge>,
    tenants: Vec<Arc<Tenant>>,
}

/// What the runners and the operator know between them.
#[derive(Default)]
struct Knowledge {
    /// By host and retries.
    handed_out: BTreeMap<(String, u32), HandOut>,
    /// Handed out, and nobody has tried to call it patched.
    down: BTreeSet<String>,
    /// Acknowledged as failed, and nobody has tried to repair it.
    failed: BTreeSet<String>,
    /// The operator has tried to call these patched by hand.
    repaired: BTreeSet<String>,
    /// The highest that was ever sent.
    max_failures: usize,
    /// A pause was acknowledged, and no resume has been sent since.
    is_paused: bool,
    /// How many resumes and repairs have been sent.
    openings: u32,
    /// The changes of its limit that are under way, each of which resumes it.
    resuming: u32,
    gates: Gates,
    steering: Steering,
}

struct HandOut {
    asked: Nanos,
    /// Its time, as a host's notes have it.
    stamp: String,
    /// Hosts that a fault kept from getting or storing it, and whose disks have never had it since.
    unaware: Vec<String>,
}

impl Knowledge {
    /// Why no host may be handed out.
    fn stop(&self) -> Option<&'static str> {
        let is_halted = self.failed.len() > self.max_failures;
        self.is_paused.then_some("paused").or(is_halted.then_some("over its budget of failures"))
    }
}

/// Whether a blocker asks the operator to get the guest running.
fn is_named(rollout: &Rollout, tenant: &Tenant) -> bool {
    rollout.blockers.iter().any(|it| it.guest == tenant.name && it.reason.contains("to be started"))
}

fn is_starting(host: &RolloutHost) -> bool {
    !host.cordoned && !host.shut_down.is_empty()
}

async fn insist<T, F: Future<Output = Result<T>>>(call: impl Fn() -> F) -> Result<T> {
    loop {
        match call().await {
            Err(problem) if problem.retryable => sleep(RETRY_AFTER).await,
            outcome => return outcome,
        }
    }
}

impl Night {
    fn stage(&self) -> &Stage {
        &self.operator.fleet.stage
    }

    async fn read(&self) -> Result<Rollout> {
        let (id, seen) = (self.id.clone(), Default::default());
        let rollout =
            self.operator.ask("rollout", |api| async move { api.rollout(&id, seen).await }).await?;
        let down = rollout.hosts.iter().filter(|host| host.cordoned);
        self.judge_racks(
            "cordoned",
            down.clone()
                .filter(|it| it.state != TurnState::Failed || it.patching_at.is_some())
                .map(|it| &it.name),
        );
        self.judge_gates(&rollout);
        if rollout.time_left_s.is_some()
            && !matches!(rollout.state, RolloutState::Running | RolloutState::Done)
        {
            self.stage().fail(format_args!("it is {:?}, and has a time left", rollout.state));
        }
        // One that was skipped has given up its turn, and waits for another if it is retried.
        let aside = self.seen.lock().steering.ever_aside.clone();
        let down = down.filter(|it| !it.skipped && !self.operator.has_tried_to_retire(&it.name));
        // It may get that before another failed host, which then waits in its stead.
        let waiting = down.clone().filter(|it| it.state == TurnState::Waiting).count();
        let were_skipped = down.clone().filter(|it| aside.contains(&it.name)).count();
        let down = down.count() - waiting.min(were_skipped);
        if down > self.max_down {
            let what = format!("the rollout has cordoned {down} hosts at once");
            self.stage().charge(Cost::Lapse(what));
        }
        Ok(rollout)
    }

    async fn finish(&self, host: &str, said: Finish) -> Result<RolloutHost> {
        let (id, host) = (self.id.clone(), host.to_owned());
        if said.ok {
            let seen = &mut *self.seen.lock();
            seen.down.remove(&host);
            self.racks.down.lock().remove(&host);
            seen.gates.first_return.get_or_insert_with(Instant::now);
            self.operator.returned.lock().insert(host.clone());
            seen.repaired.extend(said.force.then(|| host.clone()));
            seen.openings += u32::from(seen.failed.remove(&host));
        }
        let what = format!("finish {host} {said:?}");
        self.operator
            .ask(&what, |api| async move { api.finish_patch(&id, &host, said).await })
            .await
    }

    async fn steer(&self, order: RolloutOrder) -> Result<Rollout> {
        let (what, request) = (format!("{order:?}"), self.operator.name("steer"));
        let send = || {
            let (id, order, request) = (self.id.clone(), order.clone(), request.clone());
            self.operator
                .ask(&what, |api| async move { api.steer_rollout(&id, order, &request).await })
        };
        insist(send).await
    }

    async fn resume(&self, max_failures: Option<usize>) {
        // Its canaries may be gone for good.
        let ends_soak = self.seen.lock().gates.halts > 3;
        {
            let seen = &mut *self.seen.lock();
            seen.max_failures = seen.max_failures.max(max_failures.unwrap_or(0));
            (seen.is_paused, seen.openings) = (false, seen.openings + 1);
            seen.gates.soak.take_if(|_| ends_soak);
        }
        let max_failures = max_failures.map(|count| count as u32);
        let soak = ends_soak.then_some(Span(Duration::ZERO));
        let order = ResumeRollout { max_failures, soak, ..ResumeRollout::default() };
        drop(self.steer(RolloutOrder::Resume(order)).await);
    }

    /// Acts until the storm is over.
    async fn interrupt(self: Arc<Self>) {
        let (stage, is_restless) = (self.stage(), self.stage().dice.percent(40));
        while is_restless && stage.is_stormy() {
            sleep(stage.dice.millis(2000)).await;
            let mark = |seen: &Knowledge| (seen.resuming == 0).then_some(seen.openings);
            let before = mark(&self.seen.lock());
            let is_paused = self.steer(RolloutOrder::Pause).await.is_ok();
            let is_last_word = before.is_some() && before == mark(&self.seen.lock());
            self.seen.lock().is_paused = is_paused && is_last_word;
            sleep(stage.dice.millis(3000)).await;
            self.resume(None).await;
        }
    }

    /// Acts until the storm is over.
    async fn watch(self: Arc<Self>) {
        while self.stage().is_stormy() {
            drop(self.operator.watch().await);
            sleep(self.stage().dice.millis(300)).await;
        }
    }

    /// Looks first or, as a runner with old news does, just asks for a host.
    async fn run(self: Arc<Self>) {
        let dice = &self.stage().dice;
        loop {
            sleep(dice.millis(200)).await;
            if self.stage().strikes(20) {
                self.take_turn(&self.operator.mortal_host()).await;
            } else if let Ok(rollout) = self.read().await {
                if let Some(host) = rollout.hosts_in(TurnState::Ready).next() {
                    self.take_turn(&host.name).await;
                } else if let Some(host) = rollout.hosts.iter().find(|it| it.ticket.is_some()) {
                    self.check(host).await;
                }
            }
        }
    }

    async fn take_turn(&self, host: &str) {
        let (stage, request) = (self.stage(), self.operator.name("begin"));
        let (stop, openings) = {
            let seen = self.seen.lock();
            (seen.stop(), seen.openings)
        };
        let (what, asked) = (format!("begin {host}"), stage.now());
        let begun = insist(|| {
            let (id, host, request) = (self.id.clone(), host.to_owned(), request.clone());
            self.operator
                .ask(&what, |api| async move { api.begin_patch(&id, &host, &request).await })
        });
        let begun = begun.await;
        let is_begun = begun.is_ok();
        if let Some(stop) = stop.filter(|_| self.seen.lock().openings == openings) {
            stage.mark(format_args!("rollout: a host is asked for while it is {stop}"));
            if is_begun {
                let what = format!("{host} is handed out while the rollout is {stop}");
                stage.charge(Cost::Mistake(what));
            }
        }
        if let Ok(turn) = begun {
            self.note_hand_out(&turn, asked);
            self.patch(&turn).await;
        }
    }

    fn note_hand_out(&self, turn: &RolloutHost, asked: Nanos) {
        let (fleet, stage, seen) = (&self.operator.fleet, self.stage(), &mut *self.seen.lock());
        let stamp = format!("{:.0}", turn.patching_at.unwrap_or_default() * 1e3);
        let (host, unaware) = (&*turn.name, fleet.unaware_of(&stamp, asked..=stage.now()));
        let earlier =
            seen.handed_out.insert((host.into(), turn.retries), HandOut { asked, stamp, unaware });
        if earlier.is_some_and(|it| !fleet.lost_all_records_since(it.asked, &it.unaware)) {
            stage.fail(format_args!("{host} was handed out twice"));
        }
        // Its skip is over.
        seen.steering.aside.retain(|it, answered| it != host || *answered >= asked);
        seen.down.insert(host.into());
        let down = seen.down.iter().filter(|host| !self.operator.has_tried_to_retire(host));
        let down = down.filter(|it| !seen.steering.aside.contains_key(*it));
        // One that was skipped may get its turn before another failed host, which then waits in its stead.
        let waits = |it: &&String| {
            let tried = seen.handed_out.keys().filter(|key| key.0 == **it).map(|key| key.1).max();
            *it != host && seen.steering.retries.get(*it).copied() > tried
        };
        let were_skipped = down.clone().filter(|it| seen.steering.ever_aside.contains(*it)).count();
        let excused = down.clone().filter(waits).count().min(were_skipped);
        if down.clone().count() - excused > self.max_down {
            stage.fail(format_args!("the hosts {:?} are all down at once", seen.down));
        }
        // A lower limit cannot bring back the hosts that wait for their retries.
        let untried = down.filter(|it| *it == host || !seen.steering.retries.contains_key(*it));
        self.judge_steering(&seen.steering, turn, asked, untried.count());
        self.judge_soak(&seen.gates, host);
        let in_racks = &mut *self.racks.down.lock();
        if in_racks.insert(host.into()) {
            self.judge_racks("patched", in_racks.iter());
        }
        self.judge_emptiness(&seen.down);
    }

    async fn patch(&self, turn: &RolloutHost) {
        let (fleet, stage, host) = (&self.operator.fleet, self.stage(), &*turn.name);
        let word = |outcome| Finish {
            patch_number: turn.patch_number,
            output: Some(output(turn)),
            ..Finish::new(outcome)
        };
        if turn.retries > 0 {
            self.say_a_late_word(turn).await;
        }
        sleep(stage.dice.millis(1000)).await;
        if stage.strikes(8) {
            stage.mark("rollout: a host never returns");
            fleet.lose_for_good(fleet.host(host));
        } else {
            self.operator.reboot(host).await;
        }
        let said = match stage.dice.range(0..100) {
            0..10 => return stage.mark("rollout: a runner dies"),
            10..25 => word(Err("the patch failed".into())),
            _ => word(Ok(())),
        };
        if insist(|| self.finish(host, said.clone())).await.is_err() {
            return;
        }
        {
            let seen = &mut *self.seen.lock();
            let is_steered = seen.steering.aside.contains_key(host)
                || seen.steering.retries.get(host).is_some_and(|sent| *sent > turn.retries);
            let has_failed = !said.ok && seen.down.contains(host) && !is_steered;
            seen.failed.extend(has_failed.then(|| host.to_owned()));
        }
        self.judge_log(turn).await;
    }

    /// P7, from a host's hand-out until somebody calls it patched.
    async fn guard(self: Arc<Self>) {
        loop {
            self.judge_emptiness(&self.seen.lock().down);
            for HandOut { stamp, unaware, .. } in self.seen.lock().handed_out.values_mut() {
                unaware.retain(|host| !self.operator.fleet.host(host).notes_contain(stamp));
            }
            sleep(Duration::from_millis(10)).await;
        }
    }

    fn judge_emptiness(&self, down: &BTreeSet<String>) {
        let fleet = &self.operator.fleet;
        let has_a_guest = |host: &&String| {
            fleet.host(host).computer.processes().iter().any(|it| !may_stay(fleet, it))
        };
        if let Some(host) = down.iter().find(has_a_guest) {
            self.stage().fail(format_args!("P7: {host} has a guest while it is patched"));
        }
    }

    /// As an operator would: retires the dead, repairs the hosts that have failed, and gives up the
    /// rules if they block the rollout.
    async fn see_it_through(&self) {
        let (fleet, stage) = (&self.operator.fleet, self.stage());
        let (began, mut progress) = (Instant::now(), Instant::now());
        let mut still = None;
        while began.elapsed() < LONGEST_NIGHT {
            sleep(Duration::from_secs(1)).await;
            drop(self.operator.retire_the_dead().await);
            drop(self.operator.watch().await);
            let rollout = match self.read().await {
                Ok(rollout) => rollout,
                Err(problem)
                    if problem.code == Code::NotFound && fleet.lost_all_records_since(0, &[]) =>
                {
                    return;
                }
                Err(_) => continue,
            };
            stage.mark(format_args!("rollout: it is {:?}", rollout.state));
            self.judge_standstill(&rollout, &mut still);
            let mut has_a_host_down = false;
            for host in rollout.hosts_in(TurnState::Failed).filter(|it| it.cordoned || !it.skipped)
            {
                has_a_host_down |= host.cordoned && !self.operator.has_tried_to_retire(&host.name);
                let is_untried = !self.seen.lock().steering.retries.contains_key(&host.name);
                if is_untried && stage.dice.percent(50) {
                    self.retry(&host.name).await;
                    continue;
                }
                drop(self.finish(&host.name, Finish { force: true, ..Finish::new(Ok(())) }).await);
            }
            match rollout.state {
                // It holds up its rack in other rollouts, and keeps its pinned guests off.
                RolloutState::Done if has_a_host_down => {}
                // A repair has started its guests only after the end.
                RolloutState::Done if !rollout.blockers.is_empty() => {
                    self.start_those_named(&rollout).await
                }
                RolloutState::Done if rollout.hosts.iter().any(is_starting) => {}
                RolloutState::Done => return self.judge_end(&rollout),
                RolloutState::Paused | RolloutState::Halted => {
                    self.seen.lock().gates.halts += 1;
                    self.resume(Some(fleet.hosts.len())).await;
                }
                RolloutState::Blocked if fleet.storm.in_force.load(Relaxed) == 0 => {
                    if progress.elapsed() > BLOCKED_FOR {
                        stage.mark("rollout: the operator lifts the rules");
                        drop(self.lift_rules().await);
                        self.operator.free_the_keepers().await;
                        for tenant in &self.tenants {
                            tenant.recover_if_it_awaits_a_word().await;
                            tenant.as_it_is_now().end_doubt().await;
                        }
                        self.start_those_named(&rollout).await;
                        self.resume(None).await;
                        progress = Instant::now();
                    }
                }
                _ => progress = Instant::now(),
            }
        }
        stage.fail(format_args!("the rollout never ended: {:?}", self.read().await));
    }

    async fn start_those_named(&self, rollout: &Rollout) {
        for tenant in self.tenants.iter().filter(|it| is_named(rollout, it)) {
            tenant.as_it_is_now().end_doubt().await;
            tenant.as_it_is_now().start_by_hand().await;
        }
    }

    /// `running` means that something can get on. `still` is how it has stood, and since when.
    fn judge_standstill(&self, rollout: &Rollout, still: &mut Option<((String, u32), Instant)>) {
        let has_runner = |state| rollout.hosts_in(state).next().is_some();
        let is_explained = match rollout.state {
            RolloutState::Running => {
                rollout.in_flight > 0
                    || rollout.soak.as_ref().is_some_and(|soak| soak.until.is_some())
                    || self.racks.most.is_some() && !rollout.blockers.is_empty()
                    || has_runner(TurnState::Ready)
                    || has_runner(TurnState::Patching)
            }
            RolloutState::Blocked => !rollout.blockers.is_empty(),
            _ => true,
        };
        if is_explained || self.operator.fleet.storm.in_force.load(Relaxed) > 0 {
            *still = None;
            return;
        }
        let hosts = rollout.hosts.iter().filter(|host| host.state != TurnState::Failed);
        let shut_down = Vec::from_iter(hosts.flat_map(|host| &host.shut_down));
        let longest = if shut_down.is_empty() { STILL_FOR } else { STILL_FOR + TIME_TO_OBEY };
        let stands = (format!("{} {shut_down:?}", rollout.version), rollout.moved_guests);
        still.take_if(|(old, _)| *old != stands);
        if still.get_or_insert((stands, Instant::now())).1.elapsed() > longest {
            self.stage().fail(format_args!("the rollout stands still in silence: {rollout:?}"));
        }
    }

    /// A host is `done` only if a runner has had it, or it is gone.
    fn judge_end(&self, rollout: &Rollout) {
        let seen = self.seen.lock();
        for host in rollout.hosts_in(TurnState::Done) {
            let name = &host.name;
            if !seen.handed_out.keys().any(|(host, _)| host == name)
                && !seen.repaired.contains(name)
                && !self.operator.has_tried_to_retire(name)
            {
                self.stage().fail(format_args!("{name} is done, and was never patched"));
            }
        }
    }

    async fn lift_rules(&self) -> Result<()> {
        note!(self.stage(), "the rules are lifted");
        let names = self.operator.fleet.truth.lift_rules();
        let (requires, spread, pinned) = (Some(None), Some(None), Some(None));
        let change = GuestChange { requires, spread, pinned, ..GuestChange::default() };
        let mut outcome = Ok(());
        for tenant in &self.tenants {
            outcome = tenant.as_it_is_now().unpin().await.and(outcome);
        }
        for name in names {
            let (what, change) = (format!("lift the rules of {name}"), change.clone());
            let lift =
                |api: Arc<dyn FleetService>| async move { api.change_guest(&name, change).await };
            match self.operator.ask(&what, lift).await {
                Err(problem) if problem.retryable || problem.code == Code::AlreadyMigrating => {
                    outcome = Err(problem);
                }
                _ => {}
            }
        }
        outcome
    }
}

impl Night {
    async fn start(
        operator: &Arc<Operator>,
        hosts: &[Arc<Node>],
        racks: &Arc<Racks>,
        tenants: &[Arc<Tenant>],
    ) -> Arc<Self> {
        let dice = &operator.fleet.stage.dice;
        let names = || hosts.iter().map(|host| host.name.clone());
        let (max_down, max_failures) = (dice.range(1..=3), dice.pick(&[0, 1, hosts.len()]));
        let mut gates = Gates::default();
        let vetoes = || names().map(|host| (host, Instant::now() + dice.millis(20_000))).collect();
        gates.vetoes = dice.percent(30).then(vetoes);
        gates.soak = dice.percent(25).then(|| Duration::from_millis(dice.range(1000..15_000)));
        let order = NewRollout {
            hosts: names().collect(),
            max_hosts_down: Some(max_down as u32),
            max_down_per: racks.most.map(|most| (RACK.into(), most)).into_iter().collect(),
            checks: gates.vetoes.is_some(),
            soak: gates.soak.map(Span),
            canary: gates.soak.map(|_| dice.range(1..=max_down as u32)),
            max_failures: Some(max_failures as u32),
            max_in_flight: dice.pick(&[None, Some(1)]),
            patch_timeout: Some(Span(PATCH_TIMEOUT)),
            request_id: Some(operator.name("night")),
            ..NewRollout::default()
        };
        let start = insist(|| {
            let order = order.clone();
            operator.ask("roll", |api| async move { api.start_rollout(order, OWNER).await })
        });
        let id = start.await.expect("nothing has failed yet").id;
        operator.most_in_flight.lock().extend(order.max_in_flight.map(|limit| (id.clone(), limit)));
        let seen = Mutex::new(Knowledge { max_failures, gates, ..Knowledge::default() });
        Arc::new(Self {
            operator: operator.clone(),
            id,
            max_down,
            racks: racks.clone(),
            seen,
            tenants: tenants.to_vec(),
        })
    }
}

async fn play(fleet: Arc<Fleet>) {
    let (stage, dice, operator) = (&fleet.stage, &fleet.stage.dice, Operator::new(fleet.clone()));
    if !populate(&operator).await {
        return stage.fail("no guest could be created");
    }
    let tenants = Tenant::draw_all(&operator).await;
    let (_haven, hosts) = fleet.hosts.split_last().expect("a fleet has hosts");
    let racks = Arc::new(Racks { most: dice.percent(40).then_some(1), ..Racks::default() });
    // The second then has the rack mates of the first one's hosts.
    let in_two = racks.most.is_some() && dice.percent(50);
    let mut nights = Vec::new();
    for hosts in hosts.chunks(if in_two { 3 } else { hosts.len() }) {
        nights.push(Night::start(&operator, hosts, &racks, &tenants).await);
    }
    stage.mark(format_args!("rollout: there are {} at once", nights.len()));

    stage.set_stormy(true);
    operator.clients.lock().iter().for_each(|client| operator.set_going(client));
    stage.outside.spawn(fleet.clone().rage());
    let (mut tasks, mut jobs) = (Vec::new(), vec![stage.outside.spawn(nights[0].clone().watch())]);
    for night in &nights {
        tasks.extend([(); 3].map(|()| stage.outside.spawn(night.clone().run())));
        tasks.push(stage.outside.spawn(night.clone().guard()));
        jobs.push(stage.outside.spawn(night.clone().interrupt()));
        jobs.extend(dice.percent(40).then(|| stage.outside.spawn(night.clone().meddle())));
    }
    jobs.extend(dice.percent(50).then(|| stage.outside.spawn(operator.clone().work())));
    jobs.extend(tenants.iter().map(|it| stage.outside.spawn(it.clone().race())));
    sleep(fleet.profile.storm).await;
    stage.set_stormy(false);
    while !jobs.iter().all(JoinHandle::is_finished) {
        drop(operator.retire_the_dead().await);
        sleep(RETRY_AFTER).await;
    }
    join_all(nights.iter().map(|night| night.see_it_through())).await;
    tasks.iter().for_each(JoinHandle::abort);
    // The operator's own drains must end too, and saved guests find a place.
    while fleet.storm.in_force.load(Relaxed) > 0 {
        sleep(RETRY_AFTER).await;
    }
    let mut absent = Vec::new();
    for tenant in &tenants {
        tenant.see_it_start().await;
        absent.extend(fleet.copies_of(tenant.as_it_is_now().id).next().is_none().then_some(tenant));
        tenant.as_it_is_now().leave().await;
    }
    for _ in 0..100 {
        drop(operator.retire_the_dead().await);
        if nights[0].lift_rules().await.is_ok() {
            break;
        }
        sleep(Duration::from_secs(1)).await;
    }
    // One that was off and had no place comes back only now that it is unpinned.
    for tenant in &absent {
        sleep(TIME_TO_RETURN).await;
        tenant.as_it_is_now().leave().await;
    }
    operator.see_it_end().await;
}
