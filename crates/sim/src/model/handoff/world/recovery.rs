//! What hosts and controller do by themselves, once no more goes wrong.

use stillpoint_handoff::host::Step;
use stillpoint_handoff::ledger::Decision;
use stillpoint_handoff::{Ruling, Side, Testimony, Verdict};
use stillpoint_runstate::{Admission, Tenure};

use super::{Bounds, SIDES, World};

/// More rounds of retries than any recovery needs.
const ROUNDS: usize = 8;

impl World {
    /// Whether retries alone, with every message so far lost, bring all attempts to a good end.
    pub fn ends_well(bounds: &Bounds, world: &Self) -> bool {
        let mut world = world.clone();
        let mut rounds = 0;
        while !world.is_at_rest() && rounds < ROUNDS {
            world.retry();
            rounds += 1;
        }
        // A ledger that may have forgotten a commit cannot tell a destination that never ran from
        // one that did, once that host has forgotten too.
        let both_forgot =
            world.left.restarts < bounds.restarts && world.left.host_faults < bounds.host_faults;
        world.is_at_rest() && (world.owners().count() == 1 || world.owner_died || both_forgot)
    }

    fn is_at_rest(&self) -> bool {
        let mut living =
            self.copies.iter().filter(|((on, _), _)| !self.ledger.retired.contains(on));
        self.ledger.records.values().all(Decision::is_settled)
            && living.all(|(_, copy)| {
                copy.state().tenure == Tenure::Owner && copy.state().admission() == Admission::Open
            })
    }

    /// Each host and the controller try once more, and nothing is lost.
    fn retry(&mut self) {
        for attempt in 0..self.attempts.len() as u8 {
            for side in SIDES {
                if self.is_retired(attempt, side) {
                    continue;
                }
                let mut ruling = Ruling::Undecided;
                if let Step::Propose(verdict) = self.next_step(attempt, side, ruling) {
                    self.propose(attempt, verdict);
                    ruling = self.ledger.records[&attempt].ruling();
                }
                self.act(attempt, side, ruling);
            }
            if let Some(record) = self.ledger.records.get(&attempt).filter(|it| !it.is_settled()) {
                let verdict =
                    if record.is_granted() { Verdict::Committed } else { Verdict::Aborted };
                self.propose(attempt, verdict);
                SIDES.into_iter().for_each(|side| self.question(attempt, side));
            }
        }
    }

    pub(super) fn question(&mut self, attempt: u8, side: Side) {
        let record = &self.ledger.records[&attempt];
        if !record.may_question(side, self.incarnation()) {
            return;
        }
        let testimony = match self.is_retired(attempt, side) {
            true => Some(Testimony::Nothing),
            false => self.answer(attempt, side, record.ruling()),
        };
        if let Some(testimony) = testimony {
            self.write(attempt, |record, _| record.hear(side, testimony));
        }
    }
}
