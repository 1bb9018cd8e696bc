//! The checker. Guests are independent, so each is judged alone.
//!
//! Replies carry epochs, which are the engine's claim about the order of a guest's changes. The
//! checker verifies that claim instead of searching for an order: [`order`] holds it against real
//! time, [`model`] works out which stops are in force at each epoch, and [`replies`] and [`looks`]
//! hold everything that clients were told against that. [`copies`], [`moves`] and [`landings`]
//! judge execution and migration. Where an outcome is unknown, a rule fails only if it fails either way.

mod copies;
mod cover;
mod landings;
mod looks;
mod model;
mod moves;
mod order;
mod replies;
mod requests;
mod restarts;

use std::collections::BTreeMap;

pub use self::looks::STUCK_AFTER;
use self::model::Model;
use self::order::Timeline;
use self::requests::Request;
pub use self::restarts::Restart;
use crate::*;

/// A rule's first failure for one guest. Later ones mostly follow from it.
type Verdict = Result<(), (Promise, String)>;

const SECOND: Nanos = 1_000_000_000;

/// As a time or an epoch: later than any.
const NEVER: u64 = u64::MAX;

macro_rules! require {
    ($kept:expr, $promise:expr, $($detail:tt)+) => {
        let kept: bool = $kept;
        if !kept {
            return Err(($promise, format!($($detail)+)));
        }
    };
}
use require;

/// Everything recorded about one guest.
#[derive(Default)]
struct Record<'a> {
    created: Option<&'a Look>,
    calls: Vec<&'a Call>,
    /// In the order of their epochs, `created` included.
    looks: Vec<&'a Look>,
    /// In the order of their epochs.
    sums: Vec<&'a Sum>,
    migrations: Vec<&'a MigrationLook>,
    executions: Vec<&'a Execution>,
    stretches: Vec<&'a Stretches>,
    arrivals: Vec<&'a Arrival>,
    missing: Option<&'a Missing>,
    may_restart: bool,
    was_recovered: bool,
}

/// What concerns all guests.
struct World<'a> {
    clock: &'a str,
    faults: Vec<&'a Fault>,
    settled: Nanos,
}

impl<'a> Record<'a> {
    /// The looks that were asked for after the run had settled, oldest first.
    fn settled_looks(&self, world: &World) -> Vec<&'a Look> {
        self.looks.iter().copied().filter(|look| look.during.sent() >= world.settled).collect()
    }

    fn judge(&self, world: &World) -> Vec<Verdict> {
        let requests = Request::gather(&self.calls);
        let timeline = Timeline::new(self, &requests);
        let model = Model::new(self, &requests, &timeline);
        let lives = self.lives();
        // Nothing excuses lost work in a guest that was not to be started again.
        let judged = if self.may_restart { &lives[..] } else { std::slice::from_ref(self) };
        let in_each_life = |rule: &dyn Fn(&Record) -> Verdict| judged.iter().try_for_each(rule);
        vec![
            restarts::are_allowed_and_follow_a_death(self, &lives, world),
            restarts::never_overlap(&lives),
            replies::pauses_answer_in_time(&self.calls),
            requests::repeats_get_the_first_answer(&requests),
            timeline.follows_real_time(),
            timeline.never_repeats(),
            replies::stops_end_once(&model),
            replies::fit_the_model(&requests, &timeline, &model),
            replies::deletes_last(self, &requests),
            looks::show_the_model(self, &model),
            in_each_life(&|life| looks::stand_still_when_stopped(life, &model)),
            in_each_life(&looks::lose_no_work),
            in_each_life(&|life| looks::lose_no_reboot(life, &requests)),
            looks::end_undisturbed(self, world),
            in_each_life(&copies::take_turns),
            copies::obey_stops(self, &model, world),
            in_each_life(&|life| copies::have_the_right(life, world)),
            moves::end_in_time(self, world),
            moves::keep_their_outcome(self, world),
            landings::are_true(self, world),
            landings::cost_no_guest(self, world),
            moves::abort_for_a_dead_destination(self, world),
            moves::lose_only_with_the_machine(self, world),
        ]
    }
}

impl History {
    fn records(&self) -> (World<'_>, BTreeMap<&str, Record<'_>>) {
        let mut world = World { clock: &self.clock, faults: Vec::new(), settled: NEVER };
        let mut records = BTreeMap::<&str, Record>::new();
        for event in &self.events {
            match event {
                Event::Created(look) => {
                    let record = records.entry(&look.guest).or_default();
                    record.created = Some(look);
                    record.looks.push(look);
                }
                Event::Call(it) => records.entry(&it.guest).or_default().calls.push(it),
                Event::Looked(it) => records.entry(&it.guest).or_default().looks.push(it),
                Event::Summed(it) => records.entry(&it.guest).or_default().sums.push(it),
                Event::Migration(it) => records.entry(&it.guest).or_default().migrations.push(it),
                Event::Ran(it) => records.entry(&it.guest).or_default().executions.push(it),
                Event::RanUnbroken(it) => records.entry(&it.guest).or_default().stretches.push(it),
                Event::Arrived(it) => records.entry(&it.guest).or_default().arrivals.push(it),
                Event::Missing(it) => records.entry(&it.guest).or_default().missing = Some(it),
                Event::MayRestart { guest } => records.entry(guest).or_default().may_restart = true,
                Event::Recovered { guest } => {
                    records.entry(guest).or_default().was_recovered = true
                }
                Event::Fault(fault) => world.faults.push(fault),
                Event::Identified { .. } => {}
                Event::Settled(at) => world.settled = *at,
            }
        }
        for record in records.values_mut() {
            record.looks.sort_by_key(|look| (look.epoch, look.during.sent()));
            record.sums.sort_by_key(|sum| sum.epoch);
            record.migrations.sort_by_key(|look| (&look.id, look.during.sent()));
            record.executions.retain(|run| run.steps_after != run.steps_before);
            record.executions.sort_by_key(|run| (run.generation, run.steps_before));
            record.missing =
                record.missing.filter(|it| !(record.may_restart && record.is_back_after(it.at)));
        }
        (world, records)
    }

    /// Each time that a guest was started again.
    pub fn restarts(&self) -> Vec<Restart> {
        let (world, records) = self.records();
        records.iter().flat_map(|(guest, record)| restarts::of(guest, record, &world)).collect()
    }

    /// Every broken promise: for each guest and rule, the first failure.
    pub fn check(&self) -> Vec<Violation> {
        let ((world, records), mut violations) = (self.records(), Vec::new());
        for (guest, record) in records {
            let failures = record.judge(&world).into_iter().filter_map(Result::err);
            violations.extend(failures.map(|(promise, detail)| Violation {
                promise,
                guest: guest.to_owned(),
                detail,
            }));
        }
        violations
    }
}

fn seconds(nanos: Nanos) -> f64 {
    nanos as f64 / SECOND as f64
}
