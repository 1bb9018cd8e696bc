//! The chore that looks after a rollout: it gives turns, takes them back, and keeps their time.

use std::cell::OnceCell;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use futures_util::future::{join, join_all};
use futures_util::{StreamExt, stream};
use stillpoint_api::{Blocker, Result, Span, TurnState};
use stillpoint_handoff::GuestId;
use stillpoint_ledger::Member;
use stillpoint_planning::restore_order;
use stillpoint_protocol::spawn;
use stillpoint_state::alarm::Alarm;
use stillpoint_state::carried::Subject;
use stillpoint_state::key::Key;
use stillpoint_state::records::{DrainId, Stamp};
use stillpoint_state::rollouts::domains::Limits;
use stillpoint_state::rollouts::gate::Gate;
use stillpoint_state::rollouts::record::{Check, Obstacles, Rollout, Stage, Stop, Turn};
use stillpoint_state::rollouts::standing::{Count, Standing};
use stillpoint_state::store::Edit;
use stillpoint_state::view::{HostEntry, View};
use tokio::time::{Instant, sleep};

use super::checks::{self, Vetoes};
use super::choice::{Choice, Memo, Question};
use super::line::Line;
use super::notices;
use super::report::{CORDON_ENDED, ending};
use super::soak::Soaking;
use super::{stays, turns};
use crate::Controller;
use crate::chores::Chore;
use crate::drains::report::add_blockers;
use crate::drains::stuck;
use crate::hosts::majority::{self, LIST_LIFETIME};

/// Each look walks the hosts that have turns, and the racks, so there are fewer looks if those are many.
pub const REST_PER_HOST: Duration = Duration::from_micros(20);

/// Room, rules and the clock change without any news of the rollout's hosts.
const LOOK_EVERY: Duration = Duration::from_millis(200);

/// The waiting hosts that a look takes in, beyond one for each vacant turn.
const LOOKED_AT: usize = 256;

/// A choice that found nothing is repeated less often if it was among many.
const CHOICE_REST: Duration = Duration::from_millis(10);
const CHOICE_REST_PER_HOST: Duration = Duration::from_micros(100);

/// A host that cannot go on for this long gives its turn back. It then waits for twice as long each
/// time, so that a guest which keeps failing is not throttled all night.
const PATIENCE: Duration = Duration::from_secs(3);
const FIRST_WAIT: Duration = Duration::from_secs(5);
const LONGEST_WAIT: Duration = Duration::from_secs(1800);

/// For an obstacle that costs no guest anything to ask about. A runner gives up after a minute.
const LONGEST_WAIT_TO_ASK: Duration = Duration::from_secs(15);

/// A runner reads its rollout every second, and takes a host as soon as that is ready.
const TIME_TO_ATTEND: Duration = Duration::from_secs(10);
const TIME_TO_TAKE: Duration = Duration::from_secs(60);

/// After an outage of the ledger, a runner that has been trying to report gets through within this.
const TIME_TO_REPORT: Duration = Duration::from_secs(10);

const CALL_BUDGET: Duration = Duration::from_secs(1);
const CALLS_AT_ONCE: usize = 256;

/// Keeps the record of blockers small, however many hosts wait.
const MAX_BLOCKERS: usize = 256;

struct Setback {
    until: Instant,
    wait: Duration,
    blockers: Vec<Blocker>,
    /// The hosts that were down with a member of the ledger, for which it may have waited.
    members_down: Vec<String>,
}

impl Setback {
    /// Whether what it was blocked by may still be so.
    fn stands(&self, view: &View) -> bool {
        self.blockers.iter().any(|blocker| !blocker.guest.is_empty())
            || self.members_down.iter().all(|name| view.host_is(name, has_a_member_down))
    }
}

fn has_a_member_down(host: &HostEntry) -> bool {
    !host.intent.ledger_members.is_empty()
}

/// Keeps since when each host that has a turn has passed the `test`.
fn follow(
    since: &mut BTreeMap<String, Instant>,
    rollout: Standing,
    test: impl Fn(&HostEntry) -> bool,
) {
    let date = |host: &HostEntry| {
        since.remove_entry(&host.name).unwrap_or_else(|| (host.name.clone(), Instant::now()))
    };
    *since = rollout.active().filter(|host| test(host)).map(date).collect();
}

/// What the chore remembers between looks. Losing it costs only time.
#[derive(Default)]
pub struct Tender {
    /// Of the order. A resume gives every host a new try.
    version: Stamp,
    stuck_since: BTreeMap<String, Instant>,
    /// Since when each host has needed a runner, to shut its guests down or to take it.
    unattended_since: BTreeMap<String, Instant>,
    untaken_since: BTreeMap<String, Instant>,
    setbacks: BTreeMap<String, Setback>,
    /// Why the hosts that were last looked at got no turn, or gave theirs back.
    refused: BTreeMap<String, Vec<Blocker>>,
    /// Those of them that could not be emptied within the window.
    too_slow: BTreeSet<String>,
    /// Where among them the last look began, if they are too many for one.
    retried: usize,
    /// How the rollout stood at the last choice that filled no turn, and when to choose again.
    fruitless: Option<(Count, Instant)>,
    memo: Memo,
    imports: super::imports::Imports,
    vetoes: Vetoes,
    soaking: Soaking,
    /// The hosts whose intents this look has changed.
    changed: BTreeSet<String>,
    /// The hosts that were handed out at the last look.
    out: BTreeSet<String>,
    /// The ledger was away lately, so that no runner could be heard.
    awaits_runners: bool,
    told_at: Option<Instant>,
}

impl Tender {
    /// Ends the turns that must end, and records what follows for the rollout as a whole.
    pub fn review(&mut self, edit: &mut Edit, rollout: Standing, wall_ms: u64) {
        let Standing { id, order, terms, .. } = rollout;
        if self.version == Stamp::default() && !rollout.is_open() {
            self.recall_refusals(rollout);
        }
        if std::mem::replace(&mut self.version, order.version) != order.version {
            (self.setbacks, self.fruitless, self.too_slow) = Default::default();
        }
        let count = rollout.count();
        let in_turns = count.down() - count.unheard - count.retrying - count.starting;
        let mut surplus = in_turns.saturating_sub(rollout.limit(count));
        let gate = Gate::of(rollout);
        follow(&mut self.unattended_since, rollout, |host| {
            stays::lack_of_a_runner(rollout.view, host).is_some()
        });
        follow(&mut self.untaken_since, rollout, |host| {
            host.locked_for() == Some(id) && rollout.state_of(host) == TurnState::Ready
        });
        for name in self.vetoes.follow(rollout) {
            self.refused.remove(&name);
            let turn = rollout.view.hosts[&name].intent.turn(id);
            self.imports.note_check(&name, turn.is_some_and(|turn| turn.is_unchecked));
        }
        for host in rollout.fenced().filter(|_| terms.replace_failed && order.ended.is_none()) {
            if !edit.is_full() {
                turns::pass_over(edit, rollout, host, wall_ms);
                self.changed.insert(host.name.clone());
            }
        }
        for host in rollout.active() {
            let Some(turn) = host.intent.turn(id).filter(|_| !edit.is_full()) else { continue };
            // A host that has not answered may know that it was handed out.
            let is_known = host.audited || host.intent.retired;
            if edit.has_written(&Key::Intent(host.name.clone())) {
                continue;
            } else if turn.was_fenced && host.is_usable() && order.ended.is_none() {
                turns::take_back(edit, id, host, wall_ms);
            } else if turn.stage == Stage::Emptying && is_known {
                let is_idle = host.outbound == 0 || !host.is_up();
                if rollout.state_of(host) == TurnState::Failed {
                    turns::fail(edit, id, host, CORDON_ENDED, wall_ms);
                } else if let Some(Check::Refused(why)) = &turn.check {
                    self.note_refusal(rollout.view, &host.name, why);
                    turns::take_back(edit, id, host, wall_ms);
                } else if host.intent.retired && host.guests.is_empty()
                    || is_idle && (!rollout.is_open() || surplus > 0)
                    || is_idle && Soaking::is_done_with(rollout, host)
                    || turn.check.is_some() && !terms.checks
                    || is_idle && turn.is_unchecked && turn.check.is_none() && terms.checks
                    || self.is_untaken(host)
                    || self.is_stuck(rollout, host, gate.before_patch(host))
                {
                    surplus = surplus.saturating_sub(1);
                    if turn.check.is_none() {
                        self.note_blockers(rollout.view, host);
                    }
                    turns::take_back(edit, id, host, wall_ms);
                }
            } else if turn.is_handed_out() && host.intent.retired {
                turns::fail(edit, id, host, "it was retired", wall_ms);
            } else if turn.is_handed_out()
                && !self.awaits_runners
                && host.handed_out.is_some_and(|it| it.seen.elapsed() > terms.patch_timeout)
            {
                let timeout = Span(terms.patch_timeout);
                let failure = match (turn.stage, &turn.failure) {
                    (Stage::Returning, Some(shortfall)) if host.is_up() => {
                        format!("it was not as before within {timeout}: {shortfall}")
                    }
                    (Stage::Returning, _) => {
                        format!("its daemon did not come back within {timeout}")
                    }
                    _ => format!("its runner did not finish within {timeout}"),
                };
                turns::fail(edit, id, host, &failure, wall_ms);
            }
            if edit.has_written(&Key::Intent(host.name.clone())) {
                self.changed.insert(host.name.clone());
            }
        }
        if order.ended.is_none() && !edit.is_full() {
            let mut terms = Rollout { stop: rollout.stop(count, wall_ms), ..terms.clone() };
            self.soaking.review(rollout, count, &mut terms, wall_ms);
            turns::update(edit, rollout, terms, ending(rollout, count), wall_ms);
        }
    }

    /// Whether its guests are kept off for a patch that nobody begins.
    fn is_untaken(&self, host: &HostEntry) -> bool {
        let since = self.untaken_since.get(&host.name).filter(|_| !self.awaits_runners);
        since.is_some_and(|since| since.elapsed() > TIME_TO_TAKE)
    }

    /// A rollout that has stopped tries no host, so only its record has why they got no turn.
    fn recall_refusals(&mut self, rollout: Standing) {
        let recorded = rollout.view.obstacles.get(&rollout.id).into_iter();
        for blocker in recorded.flat_map(|it| &it.blockers) {
            if rollout.view.host_is(&blocker.host, |host| rollout.may_start(host)) {
                self.refused.entry(blocker.host.clone()).or_default().push(blocker.clone());
            }
        }
    }

    /// For a host that gives its turn back. They are shown until it is looked at again.
    fn note_blockers(&mut self, view: &View, host: &HostEntry) {
        let mut blockers = Vec::new();
        add_blockers(view, host, &mut blockers);
        // A wait for the ledger's members ends with their return, which only its setback follows.
        let awaits_members = blockers.iter().all(|it| it.guest.is_empty())
            && self.setbacks.get(&host.name).is_some_and(|it| !it.members_down.is_empty());
        if host.is_up() && !blockers.is_empty() && !awaits_members {
            self.refused.insert(host.name.clone(), blockers);
        }
    }

    fn note_refusal(&mut self, view: &View, name: &str, why: &str) {
        let reason = format!("its check refused it: {why}");
        let blockers = vec![Blocker { guest: String::new(), host: name.into(), reason }];
        self.set_back(view, name, blockers.clone(), checks::LONGEST_WAIT, Vec::new);
        self.refused.insert(name.into(), blockers);
        self.vetoes.note_refusal();
        self.imports.note_check(name, false);
    }

    /// A silent host keeps its turn, since it really is down. It is `crowded` if hosts that will not
    /// return by themselves fill one of its domains.
    fn is_stuck(&mut self, rollout: Standing, host: &HostEntry, crowded: Option<Blocker>) -> bool {
        let (now, mut blockers, name) = (Instant::now(), Vec::new(), &host.name);
        let is_blocked = host.intent.is_emptying_for(rollout.id)
            && add_blockers(rollout.view, host, &mut blockers);
        if !((is_blocked || crowded.is_some()) && host.is_up()) {
            self.stuck_since.remove(name);
            return false;
        }
        let since = *self.stuck_since.entry(name.clone()).or_insert(now);
        if now < since + PATIENCE || host.outbound > 0 {
            return false;
        }
        if !is_blocked {
            return true;
        }
        self.set_back(rollout.view, name, blockers, LONGEST_WAIT, || {
            let down = rollout.view.hosts.values().filter(|it| it.name != *name);
            down.filter(|it| has_a_member_down(it)).map(|it| it.name.clone()).collect()
        });
        true
    }

    fn set_back(
        &mut self,
        view: &View,
        name: &str,
        blockers: Vec<Blocker>,
        longest: Duration,
        members_down: impl FnOnce() -> Vec<String>,
    ) {
        let (now, old) = (Instant::now(), self.setbacks.get(name).filter(|old| old.stands(view)));
        if old.is_none_or(|old| old.until <= now) {
            let wait = old.map_or(FIRST_WAIT, |old| (old.wait * 2).min(longest));
            let setback =
                Setback { until: now + wait, wait, blockers, members_down: members_down() };
            self.setbacks.insert(name.into(), setback);
        }
    }

    /// The hosts that have come back since it was last asked.
    fn returned(&mut self, rollout: Standing) -> Vec<String> {
        let is_out = |it: &&HostEntry| it.intent.turn(rollout.id).is_some_and(Turn::is_handed_out);
        let out = rollout.active().filter(is_out).map(|host| host.name.clone()).collect();
        let before = std::mem::replace(&mut self.out, out);
        before.difference(&self.out).cloned().collect()
    }

    fn setback(&self, view: &View, host: &HostEntry) -> Option<&Setback> {
        let setback = self.setbacks.get(&host.name);
        setback.filter(|setback| Instant::now() < setback.until && setback.stands(view))
    }

    fn retries_due<'v>(&self, rollout: Standing<'v>) -> Vec<&'v HostEntry> {
        let rests = |host: &HostEntry| {
            self.vetoes.is_resting() || self.setback(rollout.view, host).is_some()
        };
        rollout.retries(rollout.count(), rests).collect()
    }

    /// For a host that is about to get a turn.
    fn note_turn(&mut self, name: &str, checks: bool) {
        // What its check said last is still the reason, until it has passed.
        if !(checks && self.setbacks.contains_key(name)) {
            self.refused.remove(name);
        }
        self.stuck_since.remove(name);
    }

    /// The guests of the hosts that may be next, now and then.
    fn guests_to_tell(&mut self, rollout: Standing) -> Vec<GuestId> {
        if self.told_at.is_some_and(|at| at.elapsed() < LOOK_EVERY) {
            return Vec::new();
        }
        self.told_at = Some(Instant::now());
        // The hosts that can give the canaries guests are next, wherever they are in the queue.
        let wants_donors =
            rollout.is_soaking(rollout.count()) && self.soaking.wants_donors(rollout);
        notices::due(rollout, |host| {
            !self.refused.contains_key(&host.name)
                && self.setback(rollout.view, host).is_none()
                && (!wants_donors || self.soaking.wants(rollout, host))
        })
    }

    /// Whom to choose among, if it is time to. Of many hosts, those refused before come last.
    fn question(&mut self, rollout: Standing, wall_ms: u64) -> Option<Question> {
        let count = rollout.count();
        let is_repeat = self.fruitless.is_some_and(|(it, due)| it == count && Instant::now() < due);
        let vacancies = rollout.vacancies(count) as usize;
        let is_soaking = rollout.is_soaking(count);
        let rests = self.vetoes.is_resting() || is_soaking && !self.soaking.wants_donors(rollout);
        if !rollout.is_open() || vacancies == 0 || is_repeat || rests {
            return None;
        }
        let gate = Gate::of(rollout);
        let may_go = |host: &&HostEntry| {
            gate.before_turn(host).is_none()
                && self.setback(rollout.view, host).is_none()
                && (!is_soaking || self.soaking.wants(rollout, host))
        };
        let domains = rollout.domains();
        let (mut queue, mut refused, most) = (Vec::new(), Vec::new(), vacancies + LOOKED_AT);
        for (place, host) in rollout.next_in(&domains).filter(may_go).enumerate() {
            if self.refused.contains_key(&host.name) { &mut refused } else { &mut queue }
                .push((place, host));
            if queue.len() == most {
                break;
            }
        }
        let room = most - queue.len();
        if refused.len() > room {
            self.retried = (self.retried + room) % refused.len();
            refused.rotate_left(self.retried);
        }
        queue.extend(refused.into_iter().take(room));
        restore_order(&mut queue, |(place, _)| *place);
        let waiting = queue.iter().map(|(_, host)| host.name.clone()).collect();
        let left = |until: u64| Duration::from_millis(until.saturating_sub(wall_ms));
        let within = rollout.terms.until_ms.map_or(Duration::MAX, left);
        Some(Question { count, waiting, vacancies, within })
    }

    /// A host that has given its turn back is not emptied again while the ledger cannot spare it.
    fn hold_back(&mut self, view: &View, question: &mut Question, members: &[Member]) {
        question.waiting.retain(|name| {
            let host = view.hosts.get(name).filter(|_| self.setbacks.contains_key(name));
            let blocker = host.and_then(|host| majority::blocker(view, host, members));
            blocker.map(|it| self.refused.insert(name.clone(), vec![it])).is_none()
        });
    }

    pub fn obstacles(&self, rollout: Standing) -> Obstacles {
        let (view, now, stalled) = (rollout.view, Instant::now(), OnceCell::new());
        let limits = Limits::of(rollout);
        let (gate, down) = (Gate::of(rollout), limits.domains(|_, _| true));
        let blockers_of = |host: &HostEntry| {
            if let Some(blocker) = gate.before_turn(host) {
                return vec![blocker];
            }
            let setback = self.setback(view, host).map(|setback| &setback.blockers);
            match setback.or(self.refused.get(&host.name)) {
                Some(blockers) if !blockers.is_empty() => blockers.clone(),
                // It was passed over for moves that are under way or planned.
                Some(_) => {
                    let planned = stalled.get_or_init(|| stalled_steps(view)).get(&*host.name);
                    stuck::of_host(view, host, now).into_iter().chain(planned.cloned()).collect()
                }
                None => Vec::new(),
            }
        };
        let (mut blockers, mut may_go_soon, count) = (Vec::new(), false, rollout.count());
        // A retry keeps its turn while it rests, so it is named first.
        let rests = |it: &&HostEntry| rollout.awaits_retry(it) && self.setback(view, it).is_some();
        let resting = || rollout.active().filter(rests);
        // A soak that has yet to begin waits only for the hosts that can give its canaries guests.
        let wants_donors = rollout.is_soaking(count) && self.soaking.wants_donors(rollout);
        let is_wanted = |host: &HostEntry| !wants_donors || self.soaking.wants(rollout, host);
        let others = rollout.waiting().filter(|host| !rests(host));
        for (seen, host) in resting().chain(others).enumerate() {
            let own = blockers_of(host);
            may_go_soon |= own.is_empty() && is_wanted(host);
            // A wait for the turns of other rollouts is worth saying, once.
            let says_why =
                own.is_empty() && blockers.is_empty() && count.emptying + count.patching == 0;
            blockers.extend(limits.blocker(&down, host).filter(|_| says_why));
            blockers.extend(own.into_iter().take(MAX_BLOCKERS - blockers.len()));
            if may_go_soon && (blockers.len() == MAX_BLOCKERS || seen >= LOOKED_AT) {
                break;
            }
        }
        let is_stuck = !blockers.is_empty()
            && !may_go_soon
            && self.fruitless.is_some_and(|(count, _)| count == rollout.count());
        let resting = resting().map(|host| host.name.clone()).collect();
        let unattended =
            self.unattended_since.iter().filter(|(_, at)| at.elapsed() > TIME_TO_ATTEND);
        Obstacles {
            blockers,
            resting,
            unattended: unattended.map(|(name, _)| name.clone()).collect(),
            is_stuck,
            stuck_with_down: is_stuck.then(|| rollout.count().down()),
        }
    }
}

/// A blocker for each host at either end of a step whose plan does not get on.
fn stalled_steps(view: &View) -> BTreeMap<&str, Blocker> {
    let mut blockers = BTreeMap::new();
    for (name, plan) in &view.evacuations.plans {
        let is_stalled = view.host_is(name, |host| host.status.stalled);
        for step in plan.steps.iter().filter(|step| is_stalled && step.is_pending(view)) {
            for host in [&step.from, &step.to] {
                blockers.entry(host.as_str()).or_insert_with(|| Blocker {
                    guest: view.guests[&step.guest].facts.name.clone(),
                    host: host.clone(),
                    reason: format!("it is to move when {name} is emptied, which is blocked"),
                });
            }
        }
    }
    blockers
}

/// Gives turns to the first of the `chosen`, as far as the limits still allow.
fn give_turns(
    edit: &mut Edit,
    rollout: Standing,
    tender: &Tender,
    chosen: &[String],
    wall_ms: u64,
) {
    let count = rollout.count();
    if !rollout.is_open() || rollout.stop(count, wall_ms).is_some() {
        return;
    }
    let hosts = chosen.iter().filter_map(|name| rollout.view.hosts.get(name));
    let is_new = |host: &&HostEntry| Count::of(host, rollout.id, rollout.order).retrying == 0;
    let hosts = hosts.filter(is_new).filter(|host| rollout.may_start(host));
    let hosts = tender
        .retries_due(rollout)
        .into_iter()
        .chain(hosts.take(rollout.vacancies(count) as usize));
    let mut domains = Limits::of(rollout).domains(|_, _| true);
    for host in hosts {
        if !edit.is_full() && domains.full_for(&host.name, host.labels()).is_none() {
            domains.note_down(&host.name, host.labels());
            turns::start(edit, rollout, host, tender.imports.is_unvetted(&host.name), wall_ms);
        }
    }
}

impl Controller {
    /// Runs until the rollout has ended and none of its turns goes on.
    pub(crate) async fn tend_rollout(&self, id: DrainId, alarm: &Alarm) {
        let mut tender = Tender::default();
        loop {
            let hosts = {
                let view = self.store.view();
                let rollout = Standing::of(&view, id);
                let Some(rollout) = rollout.filter(|_| self.inherits(&view, &id.to_string()))
                else {
                    return;
                };
                let stages =
                    || rollout.active().filter_map(|it| Some((it, it.intent.turn(id)?.stage)));
                let goes_on = stages().any(|(_, it)| !matches!(it, Stage::Done | Stage::Failed));
                if rollout.order.ended.is_some() && !goes_on && !view.obstacles.contains_key(&id) {
                    return;
                }
                let returning =
                    stages().filter(|(it, stage)| *stage == Stage::Returning && it.is_up());
                returning.for_each(|(host, _)| self.wake(Chore::Welcome(id, host.name.clone())));
                view.progress
                    .of(id)
                    .map_or(rollout.order.hosts.len(), |it| it.active.len() + it.groups.count())
                    as u32
            };
            if let Err(problem) = self.look(id, &mut tender).await {
                tracing::debug!(%id, %problem, "cannot tend the rollout");
            }
            sleep(REST_PER_HOST * hosts).await;
            alarm.sleep(LOOK_EVERY).await;
        }
    }

    /// Nothing is decided while the ledger may still get turns back from the hosts.
    async fn amend_rollout(
        &self,
        id: DrainId,
        mut build: impl FnMut(&mut Edit, Standing),
    ) -> Result<()> {
        let amend = |edit: &mut Edit| {
            let rollout = Standing::of(edit.view, id).filter(|it| !it.view.is_gathering());
            rollout.into_iter().for_each(|rollout| build(edit, rollout));
        };
        self.store.transact_in_batches(amend).await
    }

    async fn look(&self, id: DrainId, tender: &mut Tender) -> Result<()> {
        tender.awaits_runners = self.store.was_away_within(TIME_TO_REPORT);
        self.amend_rollout(id, |edit, rollout| tender.review(edit, rollout, self.wall_ms()))
            .await?;
        // Before any new turn, so that a host knows that it may take guests again.
        self.publish(std::mem::take(&mut tender.changed).into_iter().map(Subject::Host)).await;
        let returned = Standing::of(&self.store.view(), id).map(|it| tender.returned(it));
        join_all(returned.iter().flatten().map(|name| self.tell_return(name))).await;
        self.begin_retries(id, tender).await?;
        let due = Standing::of(&self.store.view(), id).map(|it| tender.guests_to_tell(it));
        self.give_notice(id, due.unwrap_or_default()).await;
        self.fill_turns(id, tender).await?;
        let noted = self.amend_rollout(id, |edit, rollout| {
            let obstacles = match rollout.order.ended {
                None => tender.obstacles(rollout),
                Some(_) => Obstacles::default(),
            };
            let new = (obstacles != Obstacles::default()).then_some(&obstacles);
            match new {
                _ if new == edit.view.obstacles.get(&id) => {}
                Some(obstacles) => edit.put(Key::Obstacles(id), obstacles),
                None => edit.delete(Key::Obstacles(id)),
            }
        });
        noted.await
    }

    /// What would keep these hosts from being safe however empty they were, such as another
    /// manager's VM. One that does not answer is asked again once it is empty.
    pub(super) async fn reboot_obstacles(&self, hosts: &[String]) -> Vec<Blocker> {
        let ask = |host: String| async move {
            let peer = self.store.view().hosts.get(&host)?.peer()?;
            let reason = self.host_client(&peer, CALL_BUDGET).reboot_obstacle().await.ok()??;
            Some(Blocker { guest: String::new(), host, reason })
        };
        let answers = stream::iter(hosts.to_vec()).map(ask).buffered(CALLS_AT_ONCE);
        answers.filter_map(std::future::ready).collect().await
    }

    /// They are empty and have their turns, so there is nothing to choose.
    async fn begin_retries(&self, id: DrainId, tender: &mut Tender) -> Result<()> {
        let due = Standing::of(&self.store.view(), id).filter(|it| it.is_open()).map(|it| {
            let due = tender.retries_due(it);
            due.iter().for_each(|host| tender.note_turn(&host.name, it.terms.checks));
            Vec::from_iter(due.iter().map(|host| Subject::Host(host.name.clone())))
        });
        let Some(due) = due.filter(|due| !due.is_empty()) else { return Ok(()) };
        self.amend_rollout(id, |edit, it| give_turns(edit, it, tender, &[], self.wall_ms()))
            .await?;
        self.publish(due).await;
        Ok(())
    }

    async fn fill_turns(&self, id: DrainId, tender: &mut Tender) -> Result<()> {
        let question = {
            let view = self.store.view();
            let rollout = Standing::of(&view, id).filter(|_| !view.is_gathering());
            rollout.and_then(|it| tender.question(it, self.wall_ms()))
        };
        let Some(mut question) = question else { return Ok(()) };
        let has_cordons =
            Standing::of(&self.store.view(), id).is_some_and(|it| it.staying().next().is_some());
        let mut line = Line::default();
        if has_cordons || question.waiting.iter().any(|name| tender.setbacks.contains_key(name)) {
            let members = self.store.members(|listed| listed.elapsed() < LIST_LIFETIME).await;
            let (view, members) = (self.store.view(), members.unwrap_or_default());
            tender.hold_back(&view, &mut question, &members);
            line = Standing::of(&view, id).map(|it| Line::of(it, &members)).unwrap_or_default();
        }
        question.waiting.retain(|name| {
            line.blocker(name).map(|it| tender.refused.insert(name.clone(), vec![it])).is_none()
        });
        let must_wait = |name: &mut String| {
            let view = self.store.view();
            view.host_is(name, |host| notices::must_wait(&view, host))
        };
        let told = Vec::from_iter(question.waiting.extract_if(.., must_wait));
        told.iter().for_each(|name| _ = tender.refused.remove(name));
        tender.imports.narrow(&mut question);
        let Choice { mut chosen, mut refused, too_slow } =
            self.choose(id, &question, &mut tender.memo).await;
        for (host, blockers) in tender.imports.sift(self, id, &mut chosen, question.vacancies) {
            tender.set_back(&self.store.view(), &host, blockers.clone(), LONGEST_WAIT, Vec::new);
            refused.insert(host, blockers);
        }
        tender.refused.retain(|host, _| !tender.imports.are_under_way_on(host));
        let (checks, is_soaking) = Standing::of(&self.store.view(), id)
            .map_or((false, false), |it| (it.terms.checks, it.is_soaking(question.count)));
        // A host that only gives the canaries guests shuts none down.
        let to_patch = if is_soaking { &[] } else { &chosen[..] };
        let needed = self.needed_by_the_ledger(id, &chosen).await;
        let to_reboot =
            Vec::from_iter(chosen.iter().filter(|it| !tender.imports.is_unvetted(it)).cloned());
        let obstacles =
            join(self.reboot_obstacles(&to_reboot), self.stay_blockers(id, to_patch)).await;
        for blocker in obstacles.0.into_iter().chain(obstacles.1).chain(needed) {
            chosen.retain(|name| *name != blocker.host);
            let (view, blockers) = (self.store.view(), vec![blocker.clone()]);
            tender.set_back(&view, &blocker.host, blockers, LONGEST_WAIT_TO_ASK, Vec::new);
            refused.insert(blocker.host.clone(), vec![blocker]);
        }
        chosen.retain(|name| line.admit(name));
        let rest = CHOICE_REST + CHOICE_REST_PER_HOST * question.waiting.len() as u32;
        tender.fruitless = chosen.is_empty().then(|| (question.count, Instant::now() + rest));
        tender.refused.extend(refused);
        question.waiting.iter().for_each(|name| _ = tender.too_slow.remove(name));
        tender.too_slow.extend(too_slow);
        if is_soaking {
            let may_pass = checks && tender.setbacks.values().any(|it| Instant::now() < it.until);
            tender.soaking.note_donors(&chosen, question.count, may_pass || !told.is_empty());
        }
        chosen.iter().for_each(|name| tender.note_turn(name, checks));
        let Count { waiting, emptying, patching, .. } = question.count;
        // A host that returns may yet make a turn shorter.
        let is_out_of_time = tender.too_slow.len() >= waiting as usize && emptying + patching == 0;
        let given = self.amend_rollout(id, |edit, rollout| {
            give_turns(edit, rollout, tender, &chosen, self.wall_ms());
            let is_current = rollout.order.version == tender.version && rollout.is_open();
            let is_too_slow = |host: &HostEntry| tender.too_slow.contains(&host.name);
            if is_out_of_time && is_current && rollout.waiting().all(is_too_slow) {
                let terms = Rollout { stop: Some(Stop::WindowEnded), ..rollout.terms.clone() };
                turns::update(edit, rollout, terms, None, self.wall_ms());
            }
        });
        given.await?;
        let this = self.shared();
        spawn(async move { this.publish(chosen.into_iter().map(Subject::Host)).await });
        Ok(())
    }
}
