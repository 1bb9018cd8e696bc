//! Judges what migrations say of where their guest landed. No fault of the ledger excuses a false one.

use super::moves::migrations;
use super::{NEVER, Record, Verdict, World, require};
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
        let is_disturbed = world.faults_of(from).chain(world.faults_of(to)).next().is_some();
        let (outcome, landed) = (migration.outcome(), migration.landed());
        let is_opposite = matches!(
            (outcome, landed),
            (Some(Outcome::Committed), Some(Landed::Source))
                | (Some(Outcome::Aborted), Some(Landed::Destination))
        );
        let last_look = migration.looks.iter().map(|look| look.during.returned()).max();
        let its_time = migration.not_begun_before(world)..=last_look.unwrap_or(NEVER);
        // Only a ledger that has lost writes unnoticed can give an outcome that no host obeys.
        require!(
            !is_opposite || world.forgot_in(its_time),
            Promise::P2,
            "migration {id:?} has {outcome:?}, and landed on the other side"
        );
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
    for migration in migrations(record) {
        let MigrationLook { id, from, to, .. } = migration.first;
        let Some(landed @ (Landed::Lost | Landed::Saved)) = migration.landed() else { continue };
        let looks = migration.looks.iter().filter(|look| look.landed == Some(landed));
        let said = looks.map(|look| look.during.returned()).min().unwrap_or(NEVER);
        // A death matters only if the guest was not seen alive between it and the move.
        let began = migration.not_begun_before(world);
        let earlier = record.looks.iter().filter(|look| look.during.returned() <= began);
        let alive = earlier.map(|look| look.during.sent()).max().unwrap_or(0);
        let is_death = |fault: &&Fault| fault.harm.ends_copies() && fault.is_felt_in(alive..=said);
        let died = |host| world.faults_of(host).any(is_death);
        let had_to = match landed {
            Landed::Saved => died(from) || died(to),
            // An old ledger may try to move a guest from a host that it had left before it died.
            _ => {
                died(from)
                    || world.forgot_in(0..=said) && world.faults.iter().any(is_death)
                    || record.deletes().any(|it| may_show_as_lost(it, from, said, world))
            }
        };
        require!(
            had_to,
            Promise::P6,
            "migration {id:?} from {from:?} to {to:?} cost its guest, which could have been kept"
        );
    }
    Ok(())
}

/// Whether both records of a deletion may have been gone `by` then: the ledger's, which it never
/// got or has lost, and its host's. That host is the `source`, unless the ledger is an old one.
fn may_show_as_lost(delete: &Call, source: &str, by: Nanos, world: &World) -> bool {
    let During(sent, returned) = delete.during;
    let forgot = world.forgot_in(sent..=by);
    let ledger_lacks_it = forgot
        || delete.reply == Reply::Unknown
        || world.control_faults().any(|fault| fault.is_felt_in(sent..=returned))
        || world.faults_of(source).any(|fault| fault.is_felt_in(sent..=returned));
    let host_lacks_it = world.faults.iter().any(|fault| {
        (fault.harm == Harm::HostDisturbed || fault.harm.ends_machine())
            && (fault.node == source || world.forgot_in(0..=by))
            && fault.is_felt_in(sent..=by)
    });
    sent <= by && ledger_lacks_it && host_lacks_it
}

impl Record<'_> {
    /// Those that may have acted.
    pub fn deletes(&self) -> impl Iterator<Item = &Call> {
        let deletes = self.calls.iter().copied().filter(|call| call.command == Command::Delete);
        deletes.filter(|call| !matches!(call.reply, Reply::Refused(_)))
    }
}
