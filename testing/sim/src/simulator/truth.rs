//! Follows each guest's right to run through every change of every copy, whatever the engine says.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};

use parking_lot::Mutex;
use stillpoint_api::{CommandCall, GuestReply, Landed, Migration, NewGuest, Outcome};
use stillpoint_checker::{Arrival, Event, Nanos};
use stillpoint_handoff::copy::was_deleted;
use stillpoint_handoff::{AttemptId, Decision, GuestId, Side};
use stillpoint_runstate::{
    Admission, Answer, Command, DOUBT_HOLDER, Epoch, HoldKind, Request, Tenure,
};

use super::costs::{Cost, Stretch};
use super::guest::Copy;
use super::moves::{Fate, Move};
use super::placement::Rulebook;
use super::stage::Stage;
use super::stops::DurableStops;

pub struct Truth {
    pub stage: Arc<Stage>,
    pub disks: super::local_disks::Judge,
    pub tenants: super::tenants::Judge,
    pids: AtomicU32,
    facts: Mutex<Facts>,
}

#[derive(Default)]
struct Facts {
    guests: BTreeMap<GuestId, Lineage>,
    moves: BTreeMap<AttemptId, Move>,
    /// When a ledger first had each attempt.
    recorded: BTreeMap<AttemptId, Nanos>,
    written_off: BTreeSet<String>,
    rules: Rulebook,
    stops: DurableStops,
    /// Every guest that was ever given rules.
    ruled: Vec<String>,
    may_restart: BTreeSet<String>,
    /// A restart has held these, in place of stops that it could not find.
    doubted: BTreeSet<GuestId>,
    /// How often its guest had been recovered when each request was first served.
    served: BTreeMap<(GuestId, String), usize>,
    /// Saved copies have brought these back.
    rescued: BTreeSet<GuestId>,
}

#[derive(Default)]
struct Lineage {
    name: String,
    /// The process that has the right to run.
    owner: Option<u32>,
    /// Where that is, or was.
    host: String,
    generation: u64,
    /// What the last owner had when it gave up the right.
    legacy: Option<Legacy>,
    /// A fault ended the process that had the right.
    owner_died: bool,
    /// The attempt for which the last owner was sealed.
    departure: Option<AttemptId>,
    deletion: Option<Deletion>,
    may_be_deleted: bool,
    /// A final answer that holds only if no copy ever goes on by itself.
    called_gone: Option<String>,
    recoveries: Vec<Nanos>,
    /// When the last of them was acknowledged. Until then the guest may be called lost.
    back_since: Option<Nanos>,
}

#[derive(Clone)]
pub struct Deletion {
    pub host: String,
    pub at: Nanos,
    /// Whether the process agreed. One that did not answer was killed.
    pub was_agreed: bool,
    /// A fault ended the process before its daemon did.
    pub witness_died: bool,
}

#[derive(Debug, PartialEq)]
struct Legacy {
    memory: Vec<u64>,
    steps: u64,
    /// The stamps of the suspension, and of every hold that is not the engine's.
    stops: Vec<(Option<HoldKind>, Epoch)>,
    /// If it is off, that is only until its move has ended.
    is_restarting: bool,
}

impl Legacy {
    fn of(copy: &Copy) -> Self {
        let holds = copy.state().holds.iter().filter(|hold| !hold.kind.is_engines());
        let holds = holds.map(|hold| (Some(hold.kind), hold.epoch));
        Self {
            memory: copy.memory.words.clone(),
            steps: copy.vcpus.steps,
            stops: holds.chain(copy.state().suspended_at.map(|epoch| (None, epoch))).collect(),
            is_restarting: copy.state().is_restarting(),
        }
    }
}

impl Facts {
    fn lineage(&mut self, guest: GuestId) -> &mut Lineage {
        self.guests.entry(guest).or_default()
    }

    /// The attempt in which the copy takes part, and its side.
    fn part_of(&mut self, copy: &Copy) -> Option<(&mut Move, Side)> {
        let ticket = copy.state().tenure.ticket()?;
        let new = || {
            let mut new = Move::new(ticket);
            for side in Side::BOTH {
                new.fate(side).has_no_trace = self.written_off.contains(side.host(ticket));
            }
            new
        };
        let found = self.moves.entry(ticket.attempt).or_insert_with(new);
        found.side_of(&copy.host).map(|side| (found, side))
    }

    /// Whether it runs on a host that the operator has not given up.
    fn lives(&self, lineage: &Lineage) -> bool {
        lineage.owner.is_some() && !self.written_off.contains(&lineage.host)
    }
}

impl Truth {
    pub fn new(stage: Arc<Stage>) -> Arc<Self> {
        Arc::new(Self {
            stage,
            disks: Default::default(),
            tenants: Default::default(),
            pids: 1.into(),
            facts: Mutex::default(),
        })
    }

    pub fn next_pid(&self) -> u32 {
        self.pids.fetch_add(1, Relaxed)
    }

    /// Called after every change of `copy`.
    pub fn observe(&self, copy: &Copy) {
        copy.disks.iter().for_each(|disks| disks.observe(copy));
        self.tenants.observe(&self.stage, copy);
        let (state, facts) = (copy.state(), &mut *self.facts.lock());
        if let Some((attempt, side)) = facts.part_of(copy) {
            let has_arrived = matches!(state.tenure, Tenure::Arrived(_));
            attempt.is_verified |= has_arrived;
            attempt.fate(side).has_begun = true;
            attempt.fate(side).is_whole = has_arrived || matches!(state.tenure, Tenure::Sealed(_));
            if matches!(state.tenure, Tenure::Sealed(_)) {
                // The guest may have gone on from an earlier seal.
                attempt
                    .went_on
                    .take_if(|it| *it == Side::Source)
                    .inspect(|_| attempt.sealed = None);
                attempt.sealed.get_or_insert(self.stage.now());
            } else if matches!(state.tenure, Tenure::Incoming(_)) {
                attempt.is_verified = false;
            }
        }
        let may_run = state.tenure.has_right() || state.admission() != Admission::Closed;
        if may_run {
            facts.stops.follow(copy);
        }
        let lineage = facts.lineage(copy.shape.id);
        match (may_run, lineage.owner == Some(copy.pid)) {
            (true, false) => self.take_right(facts, copy),
            (false, true) => {
                (lineage.owner, lineage.legacy) = (None, Some(Legacy::of(copy)));
                lineage.departure = state.tenure.ticket().map(|ticket| ticket.attempt);
                if state.tenure == Tenure::Ended {
                    self.note_deletion(lineage, copy, true);
                }
            }
            _ => {}
        }
    }

    fn note_deletion(&self, lineage: &mut Lineage, copy: &Copy, was_agreed: bool) {
        if !lineage.may_be_deleted {
            self.stage.fail(format_args!("P6: {copy} is ended, though nobody deleted it"));
        }
        let (host, at) = (copy.host.clone(), self.stage.now());
        lineage.deletion = Some(Deletion { host, at, was_agreed, witness_died: false });
    }

    fn take_right(&self, facts: &mut Facts, copy: &Copy) {
        let (stage, generation) = (&self.stage, copy.state().generation);
        let (guest, host) = (copy.shape.id.to_string(), copy.host.clone());
        let (at, epoch) = (stage.now(), copy.state().epoch);
        stage.record(Event::Arrived(Arrival { guest, host, at, epoch }));
        let is_twin = |other: &Lineage| other.name == copy.shape.name && facts.lives(other);
        let has_twin = facts.guests.values().any(is_twin);
        let old = std::mem::take(facts.lineage(copy.shape.id));
        if let Some(other) = old.owner {
            stage.fail(format_args!("P3: {copy} may run while pid {other} may"));
        } else if generation < old.generation {
            stage.fail(format_args!("P5: {copy} may run again after a newer copy"));
        } else if let Some(legacy) = old.legacy {
            self.check_heir(legacy, copy);
        } else if !old.name.is_empty() && old.recoveries.last() != Some(&stage.now()) {
            stage.fail(format_args!("P5: {copy} may run by itself, after the guest has ended"));
        } else if has_twin && old.name.is_empty() {
            stage.charge(Cost::Mistake(format!("a repeated create has started {copy}")));
        }
        self.check_place(facts, copy, &old.host);
        if let Some(attempt) = old.departure.and_then(|id| facts.moves.get_mut(&id)) {
            self.go_on(attempt, copy);
            let is_given_up = |side: &Side| facts.written_off.contains(side.host(&attempt.ticket));
            if let Some(answer) = old.called_gone.filter(|_| !Side::BOTH.iter().any(is_given_up)) {
                stage.charge(Cost::Mistake(format!("{copy} goes on, after the answer: {answer}")));
            }
        }
        *facts.lineage(copy.shape.id) = Lineage {
            name: copy.shape.name.clone(),
            owner: Some(copy.pid),
            host: copy.host.clone(),
            generation,
            may_be_deleted: old.may_be_deleted,
            recoveries: old.recoveries,
            back_since: old.back_since,
            ..Lineage::default()
        };
    }

    fn check_place(&self, facts: &Facts, copy: &Copy, last: &str) {
        let others = facts.guests.values().filter(|other| facts.lives(other));
        let others = others.map(|other| (&*other.name, &*other.host));
        let last = Some(last).filter(|host| !host.is_empty());
        if let Some(rule) = facts.rules.broken(&copy.shape.name, last, &copy.host, others)
            && !facts.written_off.contains(&copy.host)
        {
            self.stage.charge(Cost::Mistake(format!("{copy} may run, and {rule}")));
        }
    }

    pub fn note_rules(&self, guest: &NewGuest) {
        let facts = &mut *self.facts.lock();
        facts.rules.0.insert(guest.name.clone(), guest.clone());
        facts.ruled.push(guest.name.clone());
    }

    /// Returns the guests that had any.
    pub fn lift_rules(&self) -> Vec<String> {
        let facts = &mut *self.facts.lock();
        facts.rules.0.clear();
        facts.ruled.clone()
    }

    /// A deleted guest has left its group, though its last move may still be open.
    pub fn share_a_group(&self, one: &str, other: &str) -> bool {
        let facts = self.facts.lock();
        let mut deleted = facts.guests.values().filter(|guest| guest.deletion.is_some());
        facts.rules.share_a_group(one, other)
            && !deleted.any(|it| [one, other].contains(&&*it.name))
    }

    fn check_heir(&self, mut legacy: Legacy, copy: &Copy) {
        let mut heir = Legacy::of(copy);
        let place = |it: &Legacy, kind| it.stops.iter().position(|stop| stop.0 == Some(kind));
        if legacy.is_restarting
            && let Some(off) = place(&legacy, HoldKind::PowerOff)
            && let Some(start) = place(&heir, HoldKind::Reboot)
        {
            legacy.stops.remove(off);
            heir.stops.remove(start);
        }
        if (&legacy.memory, legacy.steps) != (&heir.memory, heir.steps) {
            self.stage.fail(format_args!("P3: {copy} lacks writes from before the seal"));
        }
        if legacy.stops != heir.stops {
            let (sealed, now) = (legacy.stops, heir.stops);
            self.stage.fail(format_args!("P4: {copy} has the stops {now:?}, not {sealed:?}"));
        }
        if copy.state().holds.iter().any(|hold| hold.kind.is_engines()) {
            self.stage.fail(format_args!("P2: {copy} still has the engine's hold"));
        }
    }

    fn go_on(&self, attempt: &mut Move, copy: &Copy) {
        attempt.went_on = attempt.side_of(&copy.host);
        if attempt.is_called_kept && attempt.went_on != Some(Side::Source) {
            self.stage.fail(format_args!("P2: {copy} runs, though it landed on its source"));
        }
        let (from, until) = (attempt.sealed.unwrap_or_default(), self.stage.now());
        self.stage.charge(Cost::Stall(Stretch { ticket: attempt.ticket.clone(), from, until }));
    }

    pub fn note_reply(&self, reply: &GuestReply) {
        if let GuestReply::Answer { guest_id, answer } = reply
            && let Answer::Held { epoch, durable, .. } | Answer::Accepted { epoch, durable } =
                answer
            && *durable == Some(true)
        {
            self.facts
                .lock()
                .stops
                .promise(guest_id.parse().expect("the engine gives ids"), *epoch);
        }
    }

    /// `copy` is about to start in a lost guest's place.
    pub fn judge_stops(&self, copy: &Copy) {
        match self.facts.lock().stops.judge(copy) {
            Ok(None) => {}
            Ok(Some(how)) => self.stage.mark(format_args!("recovery: {how}")),
            Err(breach) => self.stage.fail(format_args!("P4: {breach}")),
        }
    }

    pub fn note_answer(&self, guest: GuestId, command: &Command, answer: &Answer) {
        self.facts.lock().stops.note_answer(guest, command, answer);
    }

    pub fn note_suspension(&self, guest: GuestId, stamp: Epoch, request: &str) {
        self.facts.lock().stops.suspenders.insert((guest, stamp), request.into());
    }

    pub fn note_lost(&self, guest: GuestId, call: &CommandCall) {
        let stops = &mut self.facts.lock().stops;
        if stops.suspenders.iter().any(|((id, _), by)| (*id, by) == (guest, &call.request_id)) {
            self.stage.mark("restart: a suspend that has acted is told `lost`");
        }
        stops.told_lost.insert((guest, call.request_id.clone()));
    }

    pub fn note_served(&self, guest: GuestId, request: &Request) {
        let recoveries = self.times_recovered(guest);
        let facts = &mut *self.facts.lock();
        let first = *facts.served.entry((guest, request.id.clone())).or_insert(recoveries);
        // Its client judges whether it may be taken again, which the checker does not allow for.
        if first < recoveries && matches!(request.command, Command::Snapshot { .. }) {
            facts.stops.uncopied.insert(guest);
        }
    }

    pub fn has_restarted_since_serving(&self, guest: GuestId, request: &str) -> bool {
        let then = self.facts.lock().served.get(&(guest, request.into())).copied();
        then.is_some_and(|then| then < self.times_recovered(guest))
    }

    /// Whether any recovery has held it, and so has said that it may have lost commands.
    pub fn was_ever_in_doubt(&self, guest: GuestId) -> bool {
        self.facts.lock().stops.doubted.contains(&guest)
    }

    /// Whether a guest with another id has been booted in its place.
    pub fn was_replaced(&self, guest: GuestId) -> bool {
        self.facts.lock().stops.replaced.contains(&guest)
    }

    /// The guests of whose restarts nobody was warned that they might undo a command.
    pub fn restarted_with_all_promises(&self) -> Vec<String> {
        let Facts { guests, stops, rescued, .. } = &*self.facts.lock();
        let warned = [rescued, &stops.doubted, &stops.uncopied];
        let restarted = guests.iter().filter(|(_, it)| !it.recoveries.is_empty());
        let whole = restarted.filter(|(id, _)| !warned.iter().any(|it| it.contains(id)));
        let mark = |_: &_| self.stage.mark("restart: the history is judged across it");
        whole.map(|(id, _)| id.to_string()).inspect(mark).collect()
    }

    pub fn allow_restarts(&self, guest: &str) {
        self.facts.lock().may_restart.insert(guest.into());
    }

    pub fn may_restart(&self, guest: &str) -> bool {
        self.facts.lock().may_restart.contains(guest)
    }

    pub fn was_restarted_in_doubt(&self, guest: GuestId) -> bool {
        self.facts.lock().doubted.contains(&guest)
    }

    /// `copy` is about to boot afresh under its old id.
    pub fn restart(&self, copy: &Copy) {
        if !self.may_restart(&copy.shape.name) {
            self.stage.fail(format_args!("P8: {copy} is started again, which nobody has allowed"));
        }
        let facts = &mut *self.facts.lock();
        let lineage = facts.lineage(copy.shape.id);
        lineage.recoveries.push(self.stage.now());
        (lineage.back_since, lineage.legacy, lineage.departure) = (Some(Nanos::MAX), None, None);
        if copy.state().holds.iter().any(|hold| hold.holder == DOUBT_HOLDER) {
            facts.doubted.insert(copy.shape.id);
            self.stage.mark("restart: it is held in doubt");
        }
        self.stage.mark("restart: it boots afresh");
    }

    /// `copy` is about to start from the file of this attempt, which began at that generation.
    pub fn recover(&self, copy: &Copy, attempt: AttemptId, generation: u64) {
        let facts = &mut *self.facts.lock();
        facts.rescued.insert(copy.shape.id);
        let departure = facts.lineage(copy.shape.id).departure;
        let died_in_place = departure.is_some_and(|id| facts.moves[&id].has_left_no_copy());
        let lineage = facts.lineage(copy.shape.id);
        lineage.recoveries.push(self.stage.now());
        lineage.back_since = Some(Nanos::MAX);
        if lineage.departure.take() == Some(attempt) {
            // It may add a hold of its own, and change nothing else.
            let state = copy.state();
            let doubt = state
                .holds
                .last()
                .filter(|it| it.holder == DOUBT_HOLDER && it.epoch == state.epoch);
            if let Some((legacy, hold)) = lineage.legacy.as_mut().zip(doubt) {
                legacy.stops.insert(state.holds.len() - 1, (Some(hold.kind), hold.epoch));
                self.stage.mark("recovery: it holds a guest that has lost nothing");
            }
            return self.stage.mark("recovery: it loses no write");
        }
        self.stage.mark("recovery: it loses later writes");
        if lineage.legacy.take().is_some() && lineage.deletion.is_none() && !died_in_place
            || lineage.generation > generation + 1
        {
            let what = format!("P5: {copy} is recovered from before a later move or recovery");
            self.stage.charge(Cost::OldState(what));
        }
    }

    /// `has_file` says whether its host's disk has a good rescue of that attempt.
    pub fn ended(&self, copy: &Copy, by_fault: bool, has_file: impl FnOnce(AttemptId) -> bool) {
        let facts = &mut *self.facts.lock();
        if let Some((attempt, side)) = facts.part_of(copy)
            && std::mem::take(&mut attempt.fate(side).is_whole)
            && !by_fault
        {
            if let Err(breach) = attempt.end_copy(side, has_file(attempt.ticket.attempt)) {
                self.stage.fail(format_args!("P6: {copy} {breach}"));
            }
            if let Some((cause, _)) = attempt.saved.as_ref().filter(|it| it.1 == copy.host) {
                self.stage.mark(format_args!("saved: by its {side:?}, since {cause}"));
            }
        }
        let lineage = facts.lineage(copy.shape.id);
        match lineage.owner.take_if(|owner| *owner == copy.pid) {
            Some(_) if by_fault => lineage.owner_died = true,
            Some(_) => self.note_deletion(lineage, copy, false),
            None => {}
        }
        if let Some(deletion) = &mut lineage.deletion {
            deletion.witness_died |= by_fault && was_deleted(copy.state());
        }
    }

    pub fn salvaging(&self, copy: &Copy) {
        if let Some((attempt, side)) = self.facts.lock().part_of(copy) {
            attempt.fate(side).was_salvaged = true;
        }
    }

    pub fn lose_marks(&self, host: &str) {
        for attempt in self.facts.lock().moves.values_mut() {
            if let Some(side) = attempt.side_of(host) {
                attempt.fate(side).has_no_trace = true;
            }
        }
    }

    pub fn write_off(&self, host: &str) {
        self.facts.lock().written_off.insert(host.into());
        self.lose_marks(host);
    }

    pub fn ledger_records(&self, id: AttemptId, decision: &Decision) {
        let (facts, now) = (&mut *self.facts.lock(), self.stage.now());
        facts.recorded.entry(id).or_insert(now);
        let Some(attempt) = facts.moves.get_mut(&id) else { return };
        attempt.note_record(decision);
        if decision.is_cleared() && decision.is_undecided() {
            attempt.open_since.get_or_insert(now);
        } else if let Some(since) = attempt.open_since.take() {
            self.stage.note_open(now - since);
        }
    }

    /// A second record of a move dates from the first.
    pub fn start_of(&self, attempt: &str) -> Option<Nanos> {
        let (id, facts): (AttemptId, _) = (attempt.parse().ok()?, self.facts.lock());
        [id, AttemptId(!id.0)].iter().filter_map(|id| facts.recorded.get(id).copied()).min()
    }

    pub fn ledger_forgets(&self) {
        for attempt in self.facts.lock().moves.values_mut() {
            Side::BOTH.into_iter().for_each(|side| attempt.fate(side).is_ruled_out = false);
        }
    }

    /// Holds what a client was shown of a migration against the facts.
    pub fn judge_migration(&self, shown: &Migration) {
        let facts = &mut *self.facts.lock();
        let id: AttemptId = shown.id.parse().expect("the engine gives ids");
        // A copy that goes on after an abort gets a record of its own.
        let id = if facts.moves.contains_key(&id) { id } else { AttemptId(!id.0) };
        let lineage = shown.guest_id.parse().ok().and_then(|guest| facts.guests.get(&guest));
        let lives = lineage.is_some_and(|it| facts.lives(it) && it.recoveries.is_empty());
        let attempt = facts.moves.get_mut(&id);
        let ran_there = attempt.as_ref().is_some_and(|it| it.went_on == Some(Side::Destination));
        let is_verified = attempt.as_ref().is_some_and(|it| it.is_verified);
        if shown.outcome == Some(Outcome::Committed) && !is_verified {
            self.stage.fail(format_args!("P3: migration {} committed unverified", shown.id));
        }
        let is_disobeyed = attempt.as_deref().is_some_and(|it| match shown.outcome {
            Some(Outcome::Committed) => it.went_on == Some(Side::Source),
            // An abort also closes a move whose destination has lost the guest, and its marks.
            Some(Outcome::Aborted) => ran_there && !it.has_no_trace(Side::Destination),
            Some(Outcome::Unknown) | None => false,
        });
        if is_disobeyed {
            let what =
                format!("migration {} is {:?}, and went the other way", shown.id, shown.outcome);
            self.stage.charge(Cost::Mistake(what));
        }
        let is_true = match shown.landed {
            None => true,
            Some(Landed::Destination) => ran_there,
            Some(Landed::Source) => {
                attempt.into_iter().for_each(|attempt| attempt.is_called_kept = true);
                !ran_there
            }
            Some(Landed::Saved) if !attempt.is_some_and(|it| it.was_salvaged()) => false,
            Some(Landed::Saved | Landed::Lost) => {
                if lives {
                    let what =
                        format!("migration {} landed nowhere, and its guest lives", shown.id);
                    self.stage.charge(Cost::Mistake(what));
                }
                true
            }
        };
        if !is_true {
            self.stage
                .fail(format_args!("P2: migration {} has not landed {:?}", shown.id, shown.landed));
        }
    }

    /// A call that was sent at that time has got the final answer that the guest is gone.
    pub fn judge_absence(&self, guest: GuestId, sent: Nanos, answer: String) {
        let facts = &mut *self.facts.lock();
        let Some(lineage) = facts.guests.get(&guest) else { return };
        if lineage.back_since >= Some(sent) {
            return;
        }
        match facts.lives(lineage) {
            true => self.stage.charge(Cost::Mistake(format!("{} lives: {answer}", lineage.name))),
            false => facts.lineage(guest).called_gone = Some(answer),
        }
    }

    pub fn acknowledge_recovery(&self, guest: GuestId) {
        self.facts.lock().lineage(guest).back_since = Some(self.stage.now());
    }

    /// Whether a process on that host has taken part in the attempt.
    pub fn has_begun(&self, attempt: &str, host: &str) -> bool {
        let moves = &mut self.facts.lock().moves;
        let attempt = attempt.parse().ok().and_then(|id| moves.get_mut(&id));
        attempt.is_some_and(|it| it.side_of(host).is_some_and(|side| it.fate(side).has_begun))
    }

    /// Whether one of the attempt's hosts has lost its marks, and the other has none either.
    pub fn is_traceless(&self, attempt: &str) -> bool {
        let moves = &mut self.facts.lock().moves;
        attempt.parse().ok().and_then(|id| moves.get_mut(&id)).is_some_and(|it| {
            let is_blank = |fate: &Fate| fate.has_no_trace || !fate.has_begun;
            Side::BOTH.into_iter().any(|side| it.has_no_trace(side))
                && Side::BOTH.into_iter().all(|side| is_blank(it.fate(side)))
        })
    }

    pub fn allow_deletion(&self, guest: GuestId) {
        self.facts.lock().lineage(guest).may_be_deleted = true;
    }

    /// Of a guest without a process. Each end of a copy was judged when it came.
    pub fn cause_of_death(&self, guest: GuestId) -> Option<&'static str> {
        let facts = self.facts.lock();
        let lineage = facts.guests.get(&guest)?;
        if lineage.owner_died {
            return Some("it died where it ran");
        }
        Some(match facts.moves.get(&lineage.departure?)?.saved {
            Some(_) => "its last copy was saved",
            None => "its source died sealed, and no other whole copy was left",
        })
    }

    /// The attempt and the host of the file that has all that the guest ever did.
    pub fn last_rescue(&self, guest: GuestId) -> Option<(AttemptId, String)> {
        let facts = self.facts.lock();
        let id = facts.guests.get(&guest)?.departure?;
        facts.moves.get(&id)?.saved.as_ref().map(|(_, host)| (id, host.clone()))
    }

    pub fn times_recovered(&self, guest: GuestId) -> usize {
        self.facts.lock().guests.get(&guest).map_or(0, |it| it.recoveries.len())
    }

    /// When each guest was first recovered.
    pub fn recoveries(&self) -> BTreeMap<String, Nanos> {
        let first =
            |(id, it): (&GuestId, &Lineage)| Some((id.to_string(), *it.recoveries.first()?));
        self.facts.lock().guests.iter().filter_map(first).collect()
    }

    pub fn guests(&self) -> Vec<GuestId> {
        self.facts.lock().guests.keys().copied().collect()
    }

    pub fn deletion(&self, guest: GuestId) -> Option<Deletion> {
        self.facts.lock().guests.get(&guest)?.deletion.clone()
    }
}
