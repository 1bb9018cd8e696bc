//! Judges what migrations say of where their guest landed. No fault of the ledger excuses anything.

use super::moves::migrations;
use super::{Record, Verdict, World, require};
use crate::*;

pub fn are_true(record: &Record, world: &World) -> Verdict {
    for migration in migrations(record) {
        let MigrationLook { id, from, to, .. } = migration.first;
        let said = |place| migration.looks.iter().any(|look| look.landed == Some(place));
        require!(
            !(said(Landed::Source) && said(Landed::Destination)),
            Promise::P2,
            "migration {id:?} landed on both its source and its destination"
        );
        let ran_there = record.executions.iter().any(|run| run.arrived_by.as_ref() == Some(id));
        require!(
            !(said(Landed::Source) && ran_there),
            Promise::P2,
            "migration {id:?} landed on its source, but its copy on {to:?} executed"
        );
        // Only a host that fell silent can make an outcome differ from what happened.
        let is_disturbed = world.faults_of(from).chain(world.faults_of(to)).next().is_some();
        let (outcome, landed) = (migration.outcome(), migration.landed());
        let agree = matches!(
            (outcome, landed),
            (_, None)
                | (Some(Outcome::Committed), Some(Landed::Destination))
                | (Some(Outcome::Aborted), Some(Landed::Source))
        );
        require!(
            agree || is_disturbed,
            Promise::P2,
            "migration {id:?} has {outcome:?} and landed {landed:?}, though neither host had a fault"
        );
    }
    Ok(())
}

/// While the source's copy lives, a move may save its guest, but never lose it.
pub fn cost_no_guest(record: &Record, world: &World) -> Verdict {
    let died = |host| {
        world.faults_of(host).any(|fault| matches!(fault.harm, Harm::HostDied | Harm::ProcessDied))
    };
    for migration in migrations(record) {
        let MigrationLook { id, from, to, .. } = migration.first;
        let had_to = match migration.landed() {
            // A deletion whose records are gone shows as a loss. And an old ledger may try to move
            // a guest from a host that it had left before it died.
            Some(Landed::Lost) => {
                died(from)
                    || record.was_sent_a_delete()
                    || world.ledger_forgot() && world.faults.iter().any(|it| died(&it.node))
            }
            Some(Landed::Saved) => died(from) || died(to),
            _ => continue,
        };
        require!(
            had_to,
            Promise::P6,
            "migration {id:?} from {from:?} to {to:?} cost its guest, which could have been kept"
        );
    }
    Ok(())
}

impl Record<'_> {
    pub fn was_sent_a_delete(&self) -> bool {
        self.calls.iter().any(|call| call.command == Command::Delete)
    }
}
