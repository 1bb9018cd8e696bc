//! The chore that takes a host's pinned guests through its patch.
//!
//! ```text
//! Stopping ─► Locked ─► Ending ─► Over
//!     └──────────────────┘ the turn was given back
//! ```
//!
//! Each stage is in the host's intent before the host is asked to act on it. Guests are shut down
//! last, when nothing else is known to keep the host from its patch.

use std::collections::BTreeMap;
use std::time::Duration;

use futures_util::future::join_all;
use futures_util::{StreamExt, stream};
use stillpoint_api::{BY_ITSELF, Blocker, Code, LogEvent, Result};
use stillpoint_handoff::GuestId;
use stillpoint_protocol::{COMMAND_BUDGET, StayOrder, StayReport, StayStage, spawn};
use stillpoint_state::alarm::Alarm;
use stillpoint_state::carried::Subject;
use stillpoint_state::guests::graves::started_successor;
use stillpoint_state::hosts::intent;
use stillpoint_state::key::{Key, hash};
use stillpoint_state::records::{DrainId, Life, Stamp};
use stillpoint_state::rollouts::gate::Gate;
use stillpoint_state::rollouts::standing::Standing;
use stillpoint_state::rollouts::stays::{MAX_STAYS, Stay, merge};
use stillpoint_state::store::Edit;
use stillpoint_state::view::{HostEntry, View};
use tokio::time::Instant;

use super::turns;
use crate::Controller;
use crate::hosts::majority;

const FIRST_REST: Duration = Duration::from_millis(20);
const LONGEST_REST: Duration = Duration::from_secs(1);
const HOSTS_AT_ONCE: usize = 64;

/// A turn that is given back for another's sake starts the guest again. That must not go on all night.
const MAX_TRIES: u8 = 3;

/// How long each trouble must last to be an obstacle. The last is longer than the host's patience
/// with the power button.
const BRIEF_HOLD: Duration = Duration::from_millis(500);
const BRIEF_FAILURE: Duration = Duration::from_secs(10);
const LONGEST_BOOT: Duration = Duration::from_secs(90);
const LONGEST_STOP: Duration = Duration::from_secs(360);

const IGNORED: &str = "it has not obeyed its power button";
const UNFINISHED: &str = "its owner's shutdown is not over, or too few hosts have stored that";
const ROUSED: &str = "a caller has started it since it was told to shut down";
const WORN_OUT: &str = "it has been shut down three times for turns that were given back";

/// What the hosts have said, while the intent had this stamp.
struct Round {
    intent: Stamp,
    /// The rollout that waits only for these guests.
    waiting: Option<DrainId>,
    reports: BTreeMap<GuestId, Result<StayReport>>,
    /// What would keep the host from its patch even if they were off.
    obstacle: Option<String>,
}

/// Since when each guest has had a trouble, by the patience that it gets.
#[derive(Default)]
struct Troubles(BTreeMap<GuestId, (Duration, Instant)>);

impl Troubles {
    /// Returns the trouble once it has lasted.
    fn note(&mut self, guest: GuestId, trouble: Option<(Duration, String)>) -> Option<String> {
        let old = self.0.remove(&guest);
        let (patience, reason) = trouble?;
        let since = old.filter(|it| it.0 == patience).map_or_else(Instant::now, |it| it.1);
        self.0.insert(guest, (patience, since));
        (since.elapsed() >= patience).then_some(reason)
    }
}

fn last_steering(view: &View, rollout: DrainId) -> Option<u64> {
    Standing::of(view, rollout)?.terms.requests.last().copied()
}

/// The guest's last stay, if its tries count against this rollout's next.
fn earlier<'v>(view: &View, host: &'v HostEntry, id: DrainId, guest: GuestId) -> Option<&'v Stay> {
    host.intent.stay(guest).filter(|it| it.rollout == id && it.steered == last_steering(view, id))
}

/// Why no new stay of a guest that stands so can begin.
fn bar(earlier: Option<&Stay>, report: &StayReport) -> Option<String> {
    let refusal = earlier
        .and_then(|stay| stay.refusal.as_deref().or((stay.tries >= MAX_TRIES).then_some(WORN_OUT)));
    match report {
        StayReport::Blocked(reason) => Some(reason.clone()),
        StayReport::Stopping(None) => Some(UNFINISHED.into()),
        StayReport::Off(_) | StayReport::Stopping(_) => None,
        _ => refusal.map(|it| format!("{it}; shut it down, or pause and resume the rollout")),
    }
}

/// The rollout that has nothing left to do on the host but to shut its guests down.
fn due_rollout<'v>(view: &'v View, host: &HostEntry) -> Option<Standing<'v>> {
    let rollout =
        Standing::of(view, host.drain()?).filter(|it| it.is_open() && it.may_patch(host))?;
    let is_due = host.is_usable()
        && host.attempts.is_empty()
        && !host.guests.is_empty()
        && view.has_only_staying_guests(host)
        && host.guests.iter().all(|(_, id)| !view.awaits_notice(host, *id));
    is_due.then_some(rollout)
}

/// The same, if the host could then be handed out.
fn clear_rollout(view: &View, host: &HostEntry) -> Option<DrainId> {
    let rollout = due_rollout(view, host)?;
    Gate::of(rollout).before_patch(host).is_none().then_some(rollout.id)
}

fn is_attended(view: &View, host: &HostEntry, id: DrainId) -> bool {
    // A controller of 0.6.0 notes no reader.
    !view.has_newest_format()
        || host.intent.turn(id).is_some_and(|turn| turn.is_attended)
        || host.intent.stays.iter().any(|it| it.rollout == id && it.stage <= StayStage::Locked)
}

fn waiting_rollout(view: &View, host: &HostEntry) -> Option<DrainId> {
    clear_rollout(view, host).filter(|id| is_attended(view, host, *id))
}

/// No guest is shut down for a patch that nobody is there to run.
pub(super) fn lack_of_a_runner(view: &View, host: &HostEntry) -> Option<Blocker> {
    let id = clear_rollout(view, host).filter(|id| !is_attended(view, host, *id))?;
    let reason = format!(
        "its pinned guests are shut down only for a runner; see `stillpoint rollout run {id}`"
    );
    Some(Blocker { guest: String::new(), host: host.name.clone(), reason })
}

/// Why a guest that runs must go on doing so.
fn need_to_run(
    view: &View,
    host: &HostEntry,
    guest: GuestId,
    report: &StayReport,
) -> Option<String> {
    if *report != StayReport::Running {
        return None;
    }
    let neighbours = view.neighbours(&host.name);
    let is_alone = view.tally.silent > 0
        && neighbours.iter().all(|it| !view.host_is(&it.name, HostEntry::is_up));
    let alone = is_alone.then(|| "no other host is up that could store that it is off".into());
    alone.or_else(|| view.rival_of_stay(host, guest))
}

fn must_end(view: &View, host: &HostEntry, stay: &Stay) -> bool {
    let is_here =
        |id| view.guests.get(id).is_some_and(|it| it.life != Life::Deleted && it.host == host.name);
    let is_unwanted =
        host.intent.is_emptying_for(stay.rollout) && !view.rules.of(stay.guest).may_stay();
    let is_held = host.intent.is_under_patch_of(stay.rollout)
        || host.intent.cordon_for_turn(stay.rollout).is_some() && !is_unwanted;
    !is_held || host.intent.retired || !is_here(&stay.guest)
}

/// Why the guest will never be there to be started.
fn why_gone(view: &View, stay: &Stay) -> Option<&'static str> {
    let Some(guest) = view.guests.get(&stay.guest) else { return Some("it is gone") };
    let never_returns =
        guest.may_return_off == Some(false) && view.rules.of(stay.guest).restart.is_never();
    match guest.life {
        Life::Deleted if guest.successor.is_some() => Some("it has come back under another id"),
        Life::Deleted => Some("it was deleted"),
        Life::Lost if view.host_is(&guest.host, |it| it.intent.retired) => {
            Some("its host was retired")
        }
        Life::Lost if never_returns && !stay.may_be_owed() => Some("it is lost"),
        _ => None,
    }
}

/// Of the rollout's shutdown that the guest is under.
fn stamp_in(report: &StayReport) -> Option<u64> {
    match report {
        StayReport::Off(stamp) | StayReport::Stopping(stamp) => *stamp,
        StayReport::Ignoring(stamp) => Some(*stamp),
        _ => None,
    }
}

fn own(stay: &Stay, stamp: Option<u64>) -> Option<u64> {
    stamp.filter(|_| stamp != stay.found_off)
}

fn is_worth_keeping(view: &View, host: &HostEntry, stay: &Stay) -> bool {
    let may_matter = host.drains.contains_key(&stay.rollout)
        && !host.intent.is_done_in(stay.rollout)
        && why_gone(view, stay).is_none();
    stay.stage != StayStage::Over || may_matter && (stay.tries > 0 || stay.obstacle.is_some())
}

/// Works out a host's next stays from one round.
struct Step<'a, 'v> {
    edit: &'a mut Edit<'v>,
    host: &'v HostEntry,
    round: &'a Round,
    troubles: &'a mut Troubles,
    /// Of the intent that it may write.
    stamp: Stamp,
}

impl Step<'_, '_> {
    fn next_stays(&mut self) -> Vec<Stay> {
        let (view, host) = (self.edit.view, self.host);
        if let Some(stays) = self.passed_to_successors() {
            return stays;
        }
        let mut stays = host.intent.stays.clone();
        for stay in &mut stays {
            match stay.stage {
                StayStage::Stopping | StayStage::Locked if must_end(view, host, stay) => {
                    (stay.stage, stay.obstacle) = (StayStage::Ending, None);
                }
                StayStage::Stopping | StayStage::Locked => self.follow(stay),
                StayStage::Ending => self.end(stay),
                StayStage::Over if self.round.waiting == Some(stay.rollout) => {}
                StayStage::Over => stay.obstacle = None,
            }
        }
        if let Some(rollout) =
            self.round.waiting.filter(|it| waiting_rollout(view, host) == Some(*it))
        {
            self.lock(&mut stays, rollout);
            self.begin(&mut stays, rollout);
        }
        stays.retain(|stay| is_worth_keeping(view, host, stay));
        stays
    }

    /// A guest that is booted afresh inherits the rollout's shutdown, so it is owed the start too.
    fn passed_to_successors(&self) -> Option<Vec<Stay>> {
        let (view, mut old) = (self.edit.view, self.host.intent.stays.clone());
        let mut passed = Vec::new();
        old.retain(|stay| {
            let lost = view.guests.get(&stay.guest).filter(|it| it.life == Life::Deleted);
            let heir = lost.filter(|_| stay.stage != StayStage::Over);
            let Some(heir) = heir.and_then(|it| started_successor(view, it)) else { return true };
            let locked_at = stay.locked_at.and(Some(self.stamp));
            passed.push(Stay { guest: heir.facts.id, locked_at, obstacle: None, ..stay.clone() });
            false
        });
        (!passed.is_empty()).then(|| {
            merge(&mut old, passed);
            old
        })
    }

    fn follow(&mut self, stay: &mut Stay) {
        let Some(report) = self.round.reports.get(&stay.guest) else { return };
        let is_locked = stay.stage == StayStage::Locked;
        let trouble = match report {
            Ok(StayReport::Off(stamp)) => {
                stay.shutdown = own(stay, *stamp);
                None
            }
            Ok(StayReport::Stopping(None)) => {
                stay.shutdown = None;
                Some((BRIEF_FAILURE, UNFINISHED.into()))
            }
            Ok(StayReport::Stopping(stamp)) => {
                stay.shutdown = own(stay, *stamp);
                Some((LONGEST_STOP, "too few hosts have stored that it is off".into()))
            }
            Ok(StayReport::Ignoring(stamp)) => {
                (stay.shutdown, stay.refusal) = (Some(*stamp), Some(IGNORED.into()));
                Some((Duration::ZERO, IGNORED.into()))
            }
            Ok(StayReport::Running) if !is_locked => None,
            Ok(StayReport::Running | StayReport::Roused) => {
                (stay.stage, stay.refusal) = (StayStage::Over, Some(ROUSED.into()));
                None
            }
            Ok(StayReport::Blocked(reason)) => Some((BRIEF_HOLD, reason.clone())),
            Err(problem) => Some((BRIEF_FAILURE, problem.detail.clone())),
        };
        let is_emptying = self.host.intent.is_emptying_for(stay.rollout);
        stay.obstacle = self.troubles.note(stay.guest, trouble.filter(|_| is_emptying));
    }

    fn end(&mut self, stay: &mut Stay) {
        let (view, report) = (self.edit.view, self.round.reports.get(&stay.guest));
        let stamp = own(stay, report.and_then(|it| stamp_in(it.as_ref().ok()?)));
        if stay.shutdown.is_none() && stamp.is_some() {
            stay.shutdown = stamp;
            return;
        }
        let failure = match (why_gone(view, stay), report) {
            (Some(why), _) => Some(why.to_owned()),
            (None, Some(Ok(StayReport::Blocked(why)))) => {
                Some(format!("{why}, and runs once that ends"))
            }
            (None, Some(Ok(_))) => None,
            (None, report) => {
                let why = match report {
                    Some(Err(problem)) => problem.detail.as_str(),
                    _ if view.guests.get(&stay.guest).is_some_and(|it| it.life == Life::Lost) => {
                        "it has not come back; recover it, or delete it"
                    }
                    _ => "its host does not answer",
                };
                let patience = match report {
                    Some(Err(problem)) if problem.code == Code::Failed => Duration::ZERO,
                    Some(Err(problem)) if problem.code == Code::NotReady => LONGEST_BOOT,
                    _ => BRIEF_FAILURE,
                };
                let trouble = (patience, format!("it is to be started, but {why}"));
                stay.obstacle = self.troubles.note(stay.guest, Some(trouble));
                return;
            }
        };
        if let Some((why, guest)) =
            failure.zip(view.guests.get(&stay.guest)).filter(|_| stay.is_owed())
        {
            let event = LogEvent::new("guest_not_started").by(BY_ITSELF).detail(&*why);
            let event = event.guest(&guest.facts.name, stay.guest).host(&self.host.name);
            self.edit.log(event.drain(Some(stay.rollout)));
        }
        self.troubles.note(stay.guest, None);
        (stay.stage, stay.obstacle) = (StayStage::Over, None);
    }

    /// All at once, so that an owner can start its guest for as long as the host cannot be ready.
    fn lock(&self, stays: &mut [Stay], rollout: DrainId) {
        let is_due = |stay: &Stay| stay.rollout == rollout && stay.stage <= StayStage::Locked;
        let is_off = |id: &GuestId| {
            matches!(self.round.reports.get(id), Some(Ok(StayReport::Off(_))))
                && stays.iter().any(|stay| stay.guest == *id && is_due(stay))
        };
        if self.host.guests.iter().all(|(_, id)| is_off(id)) {
            let stopping = stays.iter_mut().filter(|it| it.stage == StayStage::Stopping);
            for stay in stopping.filter(|it| self.round.reports.contains_key(&it.guest)) {
                (stay.stage, stay.locked_at) = (StayStage::Locked, Some(self.stamp));
            }
        }
    }

    /// For all guests or none, so that none goes down for a host that another blocks.
    fn begin(&mut self, stays: &mut Vec<Stay>, rollout: DrainId) {
        let (view, host) = (self.edit.view, self.host);
        let (mut new, mut is_clear) = (Vec::new(), true);
        for guest in host.guests.iter().map(|(_, id)| *id).filter(|id| !host.intent.is_staying(*id))
        {
            let (old, report) =
                (earlier(view, host, rollout, guest), self.round.reports.get(&guest));
            let trouble = match report {
                Some(Ok(report)) => {
                    let reason =
                        bar(old, report).or_else(|| need_to_run(view, host, guest, report));
                    reason.or(self.round.obstacle.clone()).map(|it| (BRIEF_HOLD, it))
                }
                Some(Err(problem)) => Some((BRIEF_FAILURE, problem.detail.clone())),
                None => return,
            };
            is_clear &= trouble.is_none();
            let is_off = matches!(report, Some(Ok(StayReport::Off(_))));
            let stay = Stay {
                guest,
                rollout,
                id: host.intent.stay(guest).map_or(0, |it| it.id),
                stage: StayStage::Over,
                shutdown: None,
                found_off: report.and_then(|it| stamp_in(it.as_ref().ok()?)).filter(|_| is_off),
                locked_at: None,
                obstacle: self.troubles.note(guest, trouble),
                tries: old.map_or(0, |it| it.tries),
                refusal: old.and_then(|it| it.refusal.clone()),
                steered: last_steering(view, rollout),
            };
            new.push((stay, matches!(report, Some(Ok(StayReport::Running)))));
        }
        for (mut stay, is_running) in new.into_iter().take(MAX_STAYS) {
            if is_clear {
                self.edit.require(Key::HostGuard(host.name.clone()));
                if let Some(spread) = &view.rules.of(stay.guest).spread {
                    self.edit.touch(Key::name_guard(hash(&format!("stays/{}", spread.group))));
                }
                (stay.id, stay.stage) = (self.stamp, StayStage::Stopping);
                stay.tries += u8::from(is_running);
            }
            match stays.iter_mut().find(|it| it.guest == stay.guest) {
                Some(old) => *old = stay,
                None => stays.push(stay),
            }
        }
    }
}

/// Whether the chore has anything to do for the host.
pub fn has_work(view: &View, host: &HostEntry) -> bool {
    // The gate opens without any news of this host, so the chore waits for that.
    !host.intent.stays.is_empty()
        || due_rollout(view, host).is_some_and(|it| is_attended(view, host, it.id))
}

impl Controller {
    pub(crate) async fn tend_stays(&self, name: &str, alarm: &Alarm) {
        let (mut troubles, mut rest) = (Troubles::default(), FIRST_REST);
        let goes_on = || {
            let view = self.store.view();
            self.keeps_host(&view, name) && view.host_is(name, |host| has_work(&view, host))
        };
        while goes_on() {
            let round = self.ask_about_stays(name).await;
            let written = self.store.transact(|edit| {
                let view = edit.view;
                let is_current = |host: &&HostEntry| {
                    host.intent.stamp == round.intent && (host.audited || host.intent.retired)
                };
                let host = view.hosts.get(name).filter(is_current).filter(|_| !view.is_gathering());
                let Some(host) = host else { return Ok(false) };
                let (wall_ms, troubles) = (self.wall_ms(), &mut troubles);
                let stamp = view.next_stamp(wall_ms);
                let stays = Step { edit, host, round: &round, troubles, stamp }.next_stays();
                let is_news = stays != host.intent.stays;
                if is_news {
                    intent::amend(edit, host, wall_ms, |intent| intent.stays = stays);
                }
                Ok(is_news)
            });
            if written.await.unwrap_or(false) {
                // The host acts only once its own disk has it.
                drop(self.spread([Subject::Host(name.into())], true).await);
                rest = FIRST_REST;
            } else {
                alarm.sleep(rest).await;
                rest = LONGEST_REST.min(rest * 2);
            }
        }
    }

    /// For a client that reads the rollout, as each runner does every second.
    pub(super) fn note_attendance(&self, rollout: Standing) {
        fn unattended(rollout: Standing<'_>) -> impl Iterator<Item = &HostEntry> {
            let hosts = rollout.active().take_while(move |_| !rollout.view.is_gathering());
            hosts.filter(move |host| lack_of_a_runner(rollout.view, host).is_some())
        }
        if unattended(rollout).next().is_none() {
            return;
        }
        let (this, id) = (self.shared(), rollout.id);
        spawn(async move {
            let noted = this.store.transact_in_batches(|edit| {
                for host in Standing::of(edit.view, id).into_iter().flat_map(unattended) {
                    if !edit.is_full() {
                        turns::attend(edit, id, host, this.wall_ms());
                    }
                }
            });
            // The next read tries again.
            drop(noted.await);
        });
    }

    async fn ask_about_stays(&self, name: &str) -> Round {
        let (intent, waiting, orders, may_begin) = {
            let view = self.store.view();
            let host = view.hosts.get(name).filter(|host| host.audited && !view.is_gathering());
            let waiting = host.and_then(|host| waiting_rollout(&view, host));
            let mut orders = BTreeMap::new();
            for stay in host.iter().flat_map(|host| &host.intent.stays) {
                let order = match stay.stage {
                    StayStage::Stopping if waiting == Some(stay.rollout) => {
                        StayOrder::ShutDown(stay.id)
                    }
                    StayStage::Stopping | StayStage::Locked => StayOrder::Look,
                    StayStage::Ending => StayOrder::Start,
                    StayStage::Over => continue,
                };
                orders.insert(stay.guest, (stay.shutdown, stay.found_off, order));
            }
            let known = orders.len();
            for (_, id) in host.filter(|_| waiting.is_some()).iter().flat_map(|it| it.guests.iter())
            {
                orders.entry(*id).or_insert((None, None, StayOrder::Look));
            }
            let may_begin = orders.len() > known;
            (view.hosts.get(name).map_or(0, |it| it.intent.stamp), waiting, orders, may_begin)
        };
        let ask = async |(guest, (known, found_off, order)): (_, (Option<u64>, Option<u64>, _))| {
            // The ledger must have the stamp first. Else nobody could tell that the start has failed.
            if matches!(order, StayOrder::Start) && known.is_none() {
                let seen = self.order_stay(guest, None, StayOrder::Look).await?;
                let is_kept =
                    |it: &StayReport| matches!(it, StayReport::Blocked(_)) && found_off.is_some();
                if seen.as_ref().map_or(true, |it| stamp_in(it).is_some() || is_kept(it)) {
                    return Some((guest, seen));
                }
            }
            Some((guest, self.order_stay(guest, known, order).await?))
        };
        let reports = join_all(orders.into_iter().map(ask)).await.into_iter().flatten().collect();
        let obstacle = if may_begin { self.obstacle_to_stays(name).await } else { None };
        Round { intent, waiting, reports, obstacle }
    }

    /// None if the guest is on no host that is up.
    async fn order_stay(
        &self,
        guest: GuestId,
        known: Option<u64>,
        order: StayOrder,
    ) -> Option<Result<StayReport>> {
        let peer = {
            let view = self.store.view();
            let guest = view.guests.get(&guest).filter(|guest| guest.life == Life::Live)?;
            let host = view.hosts.get(&guest.host).filter(|host| host.is_usable())?;
            host.peer()?
        };
        Some(self.host_client(&peer, COMMAND_BUDGET).stay(guest, known, order).await)
    }

    async fn obstacle_to_stays(&self, name: &str) -> Option<String> {
        let members = self.members_now().await;
        let of_ledger = {
            let view = self.store.view();
            let host = view.hosts.get(name)?;
            let of_members = match &members {
                Ok(members) => majority::blocker(&view, host, members).map(|it| it.reason),
                Err(problem) => Some(problem.detail.clone()),
            };
            of_members
                .or_else(|| {
                    Some(stillpoint_state::drains::blockers::last_copy(&view, host)?.reason)
                })
                .or((host.guests.len() > MAX_STAYS)
                    .then(|| format!("at most {MAX_STAYS} guests can stay")))
        };
        match of_ledger {
            None => self.reboot_obstacles(&[name.to_owned()]).await.pop().map(|it| it.reason),
            reason => reason,
        }
    }

    /// The pinned guests of these hosts that the rollout could not shut down now. One that does not
    /// answer is asked again once it is alone.
    pub(super) async fn stay_blockers(&self, id: DrainId, hosts: &[String]) -> Vec<Blocker> {
        let ask = |name: String| async move {
            let guests = {
                let view = self.store.view();
                let all = view.hosts.get(&name).into_iter().flat_map(|host| host.guests.iter());
                Vec::from_iter(all.map(|(_, id)| *id).filter(|id| view.rules.of(*id).may_stay()))
            };
            let looks = guests.iter().map(|guest| self.order_stay(*guest, None, StayOrder::Look));
            let (reports, view) = (join_all(looks).await, self.store.view());
            let blocker = |(guest, report): (&GuestId, Option<Result<StayReport>>)| {
                let reason = match report? {
                    Ok(report) => {
                        let host = view.hosts.get(&name)?;
                        let reason = bar(earlier(&view, host, id, *guest), &report);
                        reason.or_else(|| need_to_run(&view, host, *guest, &report))?
                    }
                    Err(problem) => (problem.code == Code::Invalid).then_some(problem.detail)?,
                };
                let guest = view.guests.get(guest)?.facts.name.clone();
                Some(Blocker { guest, host: name.clone(), reason })
            };
            let old = view.hosts.get(&name).and_then(|host| view.blocker_of_failed_stay(host, id));
            Vec::from_iter(guests.iter().zip(reports).filter_map(blocker).chain(old))
        };
        stream::iter(hosts.to_vec()).map(ask).buffered(HOSTS_AT_ONCE).concat().await
    }
}
