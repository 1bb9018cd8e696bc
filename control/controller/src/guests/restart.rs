//! Starts a guest with `restart: on-failure` again, once its process is known to be gone.
//!
//! It is a recovery that nobody has asked for: the same survey allows it, and the same reservation
//! keeps its room. It excuses no host, and takes no saved copy that may be out of date.

use std::collections::BTreeMap;
use std::time::Duration;

use stillpoint_api::{Code, LogEvent, Problem, Recover, Result};
use stillpoint_handoff::restart::SavedCopy;
use stillpoint_handoff::{Era, GuestId, Mark, Side};
use stillpoint_protocol::{RestartOrder, StopsCopy, most_of};
use stillpoint_runstate::{Epoch, Stops, is_same_recovery, moves_of, recovered_generation};
use stillpoint_state::alarm::Alarm;
use stillpoint_state::guests::time_to_fill;
use stillpoint_state::key::Key;
use stillpoint_state::records::{GuestRecord, Life};
use stillpoint_state::view::View;
use tokio::time::{Instant, sleep};
use tracing::warn;

use super::left_off::may_have_been_off;
use super::recover::{Berth, Siting};
use super::slow_disks::{LONGEST_WORK, Work};
use super::survey::{Blanks, Choice, Survey};
use crate::Controller;

/// Between two tries to start it.
const FIRST_PAUSE: Duration = Duration::from_millis(100);
const LONGEST_PAUSE: Duration = Duration::from_secs(4);
/// A try waits this much longer for each host that it has asked.
const PAUSE_PER_HOST: Duration = Duration::from_millis(2);
/// A restart that has waited so long is an event, with its reason. So is one with no place, at once.
const TELL_AFTER: Duration = Duration::from_secs(30);

/// Before the second start of a guest that keeps dying. It doubles.
const FIRST_BACK_OFF: Duration = Duration::from_secs(2);
const LONGEST_BACK_OFF: Duration = Duration::from_secs(600);
/// A guest that has lived so long starts at once.
const HEALTHY_AFTER: Duration = Duration::from_secs(600);

/// How long a restart waits for hosts that could vouch for the guest's stops. It then holds the guest.
const PATIENCE_WITH_KEEPERS: Duration = Duration::from_secs(120);
/// The same if they have all lost power too. A site takes a while to boot.
const PATIENCE_AFTER_BLACKOUT: Duration = Duration::from_secs(1800);

/// No guest that was never recovered has reached this epoch.
const BEYOND_FIRST_EPOCHS: Epoch = (1 << 43) + (1 << 32);
/// Well within what each recovery skips.
const MOST_SKIPPED_BY_TIME: Epoch = 1 << 30;
/// The gate counts to 2^44.
const LAST_FIRST_EPOCH: Epoch = (1 << 44) - (1 << 36);

/// For the guests that this controller has lately started: how often in a row, and when last. Then
/// when the old ones were last removed.
#[derive(Default)]
pub struct Restarts(BTreeMap<GuestId, (u32, Instant)>, Option<Instant>);

impl Restarts {
    /// For a guest that has just died.
    fn back_off(&mut self, guest: GuestId) -> Duration {
        if self.0.get(&guest).is_some_and(|(_, started)| started.elapsed() >= HEALTHY_AFTER) {
            self.0.remove(&guest);
        }
        if self.1.is_none_or(|swept| swept.elapsed() >= HEALTHY_AFTER) {
            self.0.retain(|_, (_, started)| started.elapsed() < HEALTHY_AFTER + LONGEST_BACK_OFF);
            self.1 = Some(Instant::now());
        }
        let doubled = |(starts, _): &(u32, _)| FIRST_BACK_OFF * (1 << (starts - 1).min(16));
        self.0.get(&guest).map_or(Duration::ZERO, doubled).min(LONGEST_BACK_OFF)
    }

    fn note_start(&mut self, guest: GuestId) {
        let starts = self.0.get(&guest).map_or(0, |(starts, _)| *starts);
        self.0.insert(guest, (starts + 1, Instant::now()));
    }
}

/// The part of a generation that counts recoveries. Each of them skips as many epochs.
fn skipped_by(generation: u64) -> u64 {
    generation - moves_of(generation)
}

/// What the ledger has against a start.
fn check_is_due(view: &View, guest: &GuestRecord) -> Result<()> {
    // A controller of 0.4.0 would drop the rule. It does respect the room kept for a stopped VM.
    if !view.rules.of(guest.facts.id).restart.is_never() {
        view.check_upgraded("restarts")?;
    }
    let has_a_pass = |host| guest.trail.as_ref().is_some_and(|trail| trail.tried.contains(host));
    let mut moves = view.open_attempts(guest.facts.id);
    let obstacle = if guest.life != Life::Lost {
        "it is no longer lost"
    } else if guest.maybe_deleted || guest.is_unreported {
        "it may have been deleted"
    } else if moves.any(|it| !Side::BOTH.into_iter().all(|side| it.decision.has_finished(side))) {
        "its last move has not ended"
    } else if !guest.recovering_on.iter().all(has_a_pass) {
        "a recovery of it is under way"
    } else {
        return view.check_not_being_replaced(guest);
    };
    Err(Problem::unsent(obstacle))
}

/// Whether the guest has provably never run since that copy was saved.
pub(super) fn is_latest(view: &View, guest: &GuestRecord, saved: &Choice, era: Era) -> bool {
    let Some(attempt) = view.losses.attempts(guest.facts.id).next_back() else { return false };
    let record = &view.attempts[&attempt];
    let is_of_this_era = record.terms.as_ref().is_some_and(|it| it.ledger_term == era.term)
        && !record.decision.is_orphan(era.incarnation);
    let is_unused = saved.claimed <= saved.rescue.generation
        && guest.trail.as_ref().is_none_or(|trail| trail.tried.is_empty());
    let is_latest = |side: Side| {
        let is_marked = record.decision.mark(side) == Some(Mark::Saved);
        let peer = record.decision.word(side.other());
        record.host(side) == saved.keeper
            && SavedCopy { side, is_of_this_era, is_unused, is_marked, peer }.is_latest()
    };
    record.ticket().generation == saved.rescue.generation && Side::BOTH.into_iter().any(is_latest)
}

/// A host whose return may end the doubt about the guest's stops, and how long that is worth waiting.
fn awaited_keeper(view: &View, guest: &GuestRecord, survey: &Survey) -> Option<(String, Duration)> {
    let copies = survey.copies_of_stops();
    if copies.0.values().any(|kept| kept.is_fresh) {
        return survey.silent_keepers.first().map(|it| (it.clone(), PATIENCE_WITH_KEEPERS));
    }
    let is_away = |it: &String| survey.off.contains(it) || survey.silent_keepers.contains(it);
    let keeper = match copies.newest() {
        Some(_) => copies.keepers().into_iter().find(is_away),
        // Nothing names its keepers then. While few hosts are away, they would not all be.
        None => {
            let all = view.power.fenced.iter().chain(&view.power.unexplained);
            all.filter(|it| **it != guest.host).nth(view.tally.hosts / 10).cloned()
        }
    };
    let silent = || survey.silent_keepers.first().map(|it| (it.clone(), PATIENCE_WITH_KEEPERS));
    keeper.map(|it| (it, PATIENCE_AFTER_BLACKOUT)).or_else(silent)
}

/// Whether the hosts that knew how far the guest had counted have lost that. The ledger alone
/// cannot tell, since it may have gone back.
fn is_forgotten(view: &View, guest: &GuestRecord, survey: &Survey) -> bool {
    let had_copies = guest.creation.is_none() && !view.ignores_stops(&guest.host);
    let copies = survey.copies_of_stops();
    // What a few have read from their disks may be old.
    let is_gone = copies.newest().is_none_or(|newest| {
        let lacks_it = |host: &&String| {
            !survey.lacks_word_of(view, host) && !copies.0.contains_key(host.as_str())
        };
        let is_lost = |copy: &StopsCopy| {
            copy.kept_by.iter().filter(lacks_it).count() >= most_of(copy.kept_by.len())
        };
        // After a move, or a change of neighbours, the new keepers may not have written one yet.
        let has_lasted =
            |it: &StopsCopy| is_same_recovery(it.generation, newest.generation) && !is_lost(it);
        copies.0.values().all(|it| !it.is_fresh && !has_lasted(&it.copy))
    });
    let all_answer = survey.off.is_empty() && survey.silent_keepers.is_empty();
    had_copies && all_answer && guest.rescued.is_none() && is_gone
}

/// How a guest that boots afresh goes on from its earlier life.
struct Sequel {
    generation: u64,
    first_epoch: Epoch,
    stops: Stops,
    state: Option<stillpoint_api::GuestState>,
}

impl Sequel {
    fn of(
        view: &View,
        guest: &GuestRecord,
        survey: &Survey,
        saved: Option<&Choice>,
        (random, wall_ms): (u32, u64),
    ) -> Result<Self> {
        let copies = survey.copies_of_stops();
        let stops = match saved {
            Some(saved) => survey.last_stops_beside(view, guest, saved),
            None => survey.last_stops(view, guest),
        };
        let highest = survey.generations(view, guest).named;
        if highest == u64::MAX {
            return Err(Problem::unsent("a host says that it was deleted"));
        }
        let generation = recovered_generation(guest.generation, highest);
        let first_epoch = match copies.newest() {
            Some(copy) => {
                // Old disks and an old ledger would give the epochs of an earlier restart again.
                let may_be_old = copies.0.values().all(|it| !it.is_fresh);
                let by_time = if may_be_old { wall_ms % MOST_SKIPPED_BY_TIME } else { 0 };
                copy.stops.epoch + skipped_by(generation) - skipped_by(copy.generation) + by_time
            }
            // If every record is lost, an earlier restart may have had this very generation.
            None => BEYOND_FIRST_EPOCHS + 2 * skipped_by(generation) + u64::from(random),
        };
        Ok(Self { generation, first_epoch, stops, state: survey.first_state(guest) })
    }
}

impl Controller {
    /// A caller who took `lost` for final would leave a hold on the guest that comes back.
    pub(crate) fn unless_restarting(&self, id: GuestId, refusal: Problem) -> Problem {
        match refusal.code == Code::Lost && !self.store.view().rules.of(id).restart.is_never() {
            true => Problem::unreachable(refusal.detail + ", and it is to be started again"),
            false => refusal,
        }
    }

    /// Tries until the guest is back, or is no longer this controller's to start.
    pub(crate) async fn tend_restart(&self, id: GuestId, alarm: &Alarm) {
        let due = || {
            let view = self.store.view();
            let guest = view.guests.get(&id).filter(|guest| guest.life == Life::Lost)?;
            let is_wanted =
                !view.rules.of(id).restart.is_never() || may_have_been_off(&view, guest);
            (is_wanted && self.keeps_host(&view, &guest.host))
                .then(|| (guest.facts.name.clone(), guest.generation))
        };
        let mut not_before = Instant::now() + self.restarts.lock().back_off(id);
        let (mut pause, mut tries, mut said) = (FIRST_PAUSE, Tries::default(), None);
        let (tell_at, mut told) = (Instant::now() + TELL_AFTER, Vec::new());
        while let Some((guest, generation)) = due() {
            if Instant::now() < not_before {
                self.note_prospect(id, generation, false).await;
                alarm.sleep_until(not_before).await;
                continue;
            }
            let outcome = self.restart(id, &mut tries).await;
            self.note_prospect(id, generation, outcome.is_ok()).await;
            let Err(problem) = outcome else { return };
            if matches!(problem.code, Code::Failed | Code::Invalid) {
                not_before = Instant::now() + self.restarts.lock().back_off(id);
            }
            if said.replace(problem.detail.clone()).as_ref() != Some(&problem.detail) {
                warn!(guest, %problem, "the guest is not started again yet");
            }
            let has_no_place = matches!(problem.code, Code::Pinned | Code::NoCapacity);
            if (has_no_place || Instant::now() >= tell_at) && !told.contains(&has_no_place) {
                told.push(has_no_place);
                let kind = if has_no_place { "/no-place" } else { "" };
                let event =
                    LogEvent::new("restart_waits").guest(&guest, id).detail(&*problem.detail);
                self.log_in_background(event.subject(format!("{id}/{generation}{kind}")));
            }
            sleep(pause + PAUSE_PER_HOST * tries.asked as u32).await;
            pause = LONGEST_PAUSE.min(pause * 2);
        }
    }

    async fn restart(&self, id: GuestId, tries: &mut Tries) -> Result<()> {
        self.caught_up().await?;
        let only_if_off = self.store.view().rules.of(id).restart.is_never();
        if only_if_off && !self.was_left_off(id).await? {
            return Ok(());
        }
        let (guest, era, revision) = {
            let view = self.store.view();
            let guest = self.guest_named(&view, &id.to_string())?;
            check_is_due(&view, guest)?;
            (guest.record.clone(), self.store.era(&view), guest.revision)
        };
        let since = tries.blanks.review(&guest, (era, revision));
        let mut survey = self.survey_for_restart(&guest, (era, since)).await?;
        tries.asked = survey.asked;
        tries.blanks.complete(&mut survey, &guest, (era, revision));
        survey.check_runs_nowhere(&guest, &[])?;
        self.check_silences(&guest, &Recover::default(), Default::default()).await?;
        let saved = survey.choose(&guest, &[]).ok();
        if only_if_off
            && (saved.is_some() || !survey.last_stops(&self.store.view(), &guest).is_off())
        {
            return Ok(());
        }
        if saved.as_ref().is_some_and(|it| {
            let view = self.store.view();
            let is_unclaimed = it.claimed <= it.rescue.generation;
            is_unclaimed && view.runs_nowhere(&guest, &it.keeper, it.rescue.generation)
                || is_latest(&view, &guest, it, era)
        }) {
            return self.recover(&id.to_string(), Recover::default()).await.map(drop);
        }
        let chance = (self.entropy.draw(), self.wall_ms());
        let mut sequel = Sequel::of(&self.store.view(), &guest, &survey, saved.as_ref(), chance)?;
        if sequel.stops.is_in_doubt
            && let Some((keeper, patience)) = awaited_keeper(&self.store.view(), &guest, &survey)
            && tries.in_doubt_since.get_or_insert_with(Instant::now).elapsed() < patience
        {
            return Err(Problem::unsent(format!("{keeper} may know whether it was stopped")));
        }

        let is_forgotten = saved.is_none() && is_forgotten(&self.store.view(), &guest, &survey);
        if sequel.first_epoch > LAST_FIRST_EPOCH || is_forgotten {
            // Only a new id lets its epochs begin again.
            if sequel.stops.is_in_doubt
                && !survey.last_stops(&self.store.view(), &guest).is_in_doubt
            {
                return Err(Problem::unsent(
                    "its epochs are used up, and it may have been stopped",
                ));
            }
            let request_id = Some(format!("restart-{id}-{}", sequel.generation));
            let order = Recover { afresh: true, request_id, ..Recover::default() };
            return self.boot_afresh(&id.to_string(), order).await.map(drop);
        }

        // The rule has come too late for its host, and no other can know more. One that was off has waited.
        let may_lack_leases =
            survey.copies_of_stops().newest().is_some_and(|it| it.may_lack_leases);
        sequel.stops.is_in_doubt |= may_lack_leases && !sequel.stops.is_off();
        if guest.creation.is_some() {
            let stops = self.or_requests_of_namesake(&guest, Some(sequel.stops));
            sequel.stops = Box::pin(stops).await?.unwrap_or_default();
        }

        let only = self.host_with_disks(&guest, survey.reached(&guest), &[]).await?;
        let (refusers, began) = (&tries.refusers, Instant::now());
        let siting = Siting {
            near: &guest.host,
            named: only.as_deref(),
            refusers,
            has_stops: true,
            is_restart: true,
            can_wait: sequel.stops.is_powered_off(),
        };
        let berth = self.reserve_host(&guest, siting, sequel.generation).await;
        let berth =
            berth.inspect_err(|it| tries.refusers.retain(|_| it.code != Code::NoCapacity))?;
        self.note_if_left_off(id, &sequel.stops).await?;
        let (generation, is_held) = (sequel.generation, sequel.stops.is_in_doubt);
        if let Err(problem) = self.order_restart(&guest, &berth, sequel, era).await {
            if !problem.outcome_unknown() {
                self.take_order_back(&guest, &berth.host).await;
                tries.refusers.extend((!problem.unsent).then_some(berth.host));
            }
            if matches!(problem.code, Code::Failed | Code::Invalid) {
                self.restarts.lock().note_start(id);
            }
            return Err(problem);
        }
        self.restarts.lock().note_start(id);
        warn!(guest = guest.facts.name, host = berth.host, is_held, "the guest is started again");
        self.note_recovery(&guest.facts, &berth.host, generation, began).await?;
        self.entrust_recovered_rules(id).await
    }

    async fn order_restart(
        &self,
        guest: &GuestRecord,
        berth: &Berth,
        Sequel { generation, first_epoch, stops, state }: Sequel,
        era: Era,
    ) -> Result<()> {
        let facts = guest.facts.clone();
        // The survey says nothing of another era, in which the reservation may have been written.
        self.store.sync().await?;
        {
            let view = self.store.view();
            if self.store.era(&view) != era
                || view.rules.of(facts.id).restart.is_never() && !stops.is_off()
            {
                return Err(Problem::unsent("the ledger or the guest's rules have just changed"));
            }
        }
        let too_old =
            || Problem::new(Code::NoCapacity, format!("{} restarts no guest", berth.host));
        let (peer, pass) = (self.peer_named(&berth.host)?, berth.pass.ok_or_else(too_old)?);
        let workload = guest.workload.as_deref().cloned().unwrap_or_default();
        let workload = serde_json::to_string(&workload).map_err(Problem::invalid)?;
        let (work, usual) = (Work::Start(facts.id), time_to_fill(facts.memory_bytes));
        let order =
            RestartOrder { guest: facts, workload, generation, first_epoch, stops, state, pass };
        let budget = usual.max(LONGEST_WORK);
        let call = self.host_client(&peer, budget).restart(order);
        let call = self.while_at_work(&peer, work, Instant::now() + usual, call);
        self.unless_silent(&berth.host, budget, call).await
    }

    /// The order has started nothing, so the next may name its generation again. `lost` is the record
    /// from before it.
    async fn take_order_back(&self, lost: &GuestRecord, host: &str) {
        let before = lost.trail.clone().unwrap_or_default();
        let taken_back = self.store.transact(|edit| {
            let Some(guest) = edit.view.guests.get(&lost.facts.id) else { return Ok(()) };
            let mut record = guest.record.clone();
            if let Some(trail) = record.trail.as_mut().filter(|it| it.orders == before.orders + 1) {
                (trail.generation, trail.tried) = (before.generation, before.tried.clone());
                record.recovering_on.remove(host);
                edit.put(Key::Guest(lost.facts.id), &record);
            }
            Ok(())
        });
        // If this fails, an audit frees the room.
        let _ = taken_back.await;
    }
}

/// What one try leaves for the next.
#[derive(Default)]
struct Tries {
    refusers: Vec<String>,
    blanks: Blanks,
    asked: usize,
    in_doubt_since: Option<Instant>,
}
