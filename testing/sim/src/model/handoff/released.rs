//! The states in which an upgrade from the released build can find an attempt.

use stillpoint_handoff::Side;
use stillpoint_runstate::{Answer, Authority, Order};

use super::world::{Process, Seat, World};

const SOURCE: Seat = Seat(0, Side::Source);

/// The steps of that build's handoff, in order. It aborts after any before `Activate`.
#[derive(Clone, Copy, PartialEq, PartialOrd)]
enum Step {
    Begin,
    Seal,
    Arrive,
    Activate,
    Relinquish,
}

impl World {
    pub fn upgrades(&self, has_ledger: bool) -> Vec<Self> {
        use Step::*;
        let mut all = Vec::from([Begin, Seal, Arrive, Activate, Relinquish].map(|it| (it, false)));
        all.extend([(Seal, true), (Arrive, true)]);
        let upgrade = |(step, aborts)| self.clone().upgrade_after(step, aborts, has_ledger);
        all.into_iter().map(|case| upgrade(case).expect("each step is in order")).collect()
    }

    fn upgrade_after(mut self, step: Step, aborts: bool, has_ledger: bool) -> Option<Self> {
        self.record(1, has_ledger)?;
        let (attempt, ticket) = (SOURCE.id(), self.ticket(SOURCE));
        self.processes.push(Process::new(1, Authority::incoming(ticket.clone())));
        self.processes.iter_mut().for_each(|process| process.is_released = true);
        self.obey(0, &Order::Begin(ticket)).ok()?;
        let Answer::Held { epoch: hold, .. } =
            self.obey(0, &Order::HoldForMigration(attempt)).ok()?
        else {
            return None;
        };
        if step >= Step::Seal {
            self.obey(0, &Order::Seal { attempt, hold }).ok()?;
        }
        if step >= Step::Arrive {
            let parcel = self.processes[0].image?.authority.parcel(0).ok()?;
            self.processes[1].image.as_mut()?.authority.change(|it| it.arrive(parcel)).ok()?;
        }
        if step >= Step::Activate {
            self.obey(1, &Order::Activate(attempt)).ok()?;
        }
        if step >= Step::Relinquish {
            self.processes[0].kill();
        }
        if aborts {
            self.obey(0, &Order::Unseal(attempt)).ok()?;
        }
        let record = &mut self.attempts[0];
        (record.facts.is_released, record.facts.was_verified) = (true, step >= Step::Arrive);
        record.facts.was_ready = step >= Step::Arrive;
        record.roles[0].went_on = aborts;
        record.roles[1].went_on = step >= Step::Activate;
        let undecided = r#"{"chooser":null,"verdict":null,"source":null,"destination":null}"#;
        record.decision = serde_json::from_str(undecided).ok().filter(|_| has_ledger);
        for seat in self.seats() {
            self.restart(self.host_of(seat), false);
            self.adopt_unmarked(seat);
        }
        Some(self)
    }
}
