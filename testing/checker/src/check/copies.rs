//! Judges the vCPUs' own record of when each copy of a guest executed.
//!
//! Step counts order the copies without any clock: each must begin where the one before ended.

use std::collections::HashMap;

use super::model::Model;
use super::{Record, Verdict, World, moves, require};
use crate::*;

/// One copy executes at a time, and the next one loses none of its steps.
pub fn take_turns(record: &Record) -> Verdict {
    for [earlier, later] in record.executions.array_windows() {
        let (old, new) = (&earlier.host, &later.host);
        require!(
            earlier.generation < later.generation
                || (old, &earlier.arrived_by) == (new, &later.arrived_by),
            Promise::P5,
            "it was started on both {old:?} and {new:?} for move {}",
            later.generation
        );
        require!(
            earlier.steps_after <= later.steps_before,
            Promise::P3,
            "it reached step {} on {old:?}, but went on from step {} on {new:?}",
            earlier.steps_after,
            later.steps_before
        );
    }
    let mut last_on_clock = HashMap::new();
    for later in &record.executions {
        let Some(earlier) = last_on_clock.insert(&later.clock, later) else { continue };
        require!(
            earlier.generation == later.generation || earlier.last_step <= later.first_step,
            Promise::P3,
            "it still stepped on {:?} {} ns after it had begun on {:?}",
            earlier.host,
            earlier.last_step - later.first_step,
            later.host
        );
    }
    Ok(())
}

pub fn obey_stops(record: &Record, model: &Model, world: &World) -> Verdict {
    let ends = record.executions.iter().flat_map(|run| {
        [run.first_step, run.last_step].map(|step| (&run.clock, &run.host, step..=step))
    });
    let stretches = record.stretches.iter().flat_map(|run| {
        run.stretches.iter().map(|(first, last)| (&run.clock, &run.host, *first..=*last))
    });
    for (_, host, times) in ends.chain(stretches).filter(|(clock, ..)| *clock == world.clock) {
        require!(
            !model.surely_stopped_times.touches(&times),
            Promise::P1,
            "it executed on {host:?} at {times:?} ns, while it was stopped"
        );
    }
    Ok(())
}

/// No copy of an aborted migration executes, and the copy that clients see is the one that does.
pub fn have_the_right(record: &Record, world: &World) -> Verdict {
    let outcomes: HashMap<&str, _> =
        moves::migrations(record).map(|it| (&*it.first.id, it.ended_at())).collect();
    let last_look = record.settled_looks(world).pop();
    for run in &record.executions {
        let outcome = run.arrived_by.as_deref().and_then(|id| *outcomes.get(id)?);
        require!(
            outcome != Some(Landed::Source) || world.ledger_forgot(),
            Promise::P5,
            "it executed on {:?}, though migration {:?} aborted",
            run.host,
            run.arrived_by
        );
        let Some(look) = last_look else { continue };
        let steps = look.steps.iter().fold(0u64, |sum, steps| sum.saturating_add(*steps));
        let agrees = match run.moves().cmp(&look.moves) {
            std::cmp::Ordering::Less => run.steps_after <= steps,
            std::cmp::Ordering::Equal => run.host == look.host,
            std::cmp::Ordering::Greater => false,
        };
        require!(
            agrees,
            Promise::P3,
            "it ended on {:?} at step {steps} after {} moves, but reached step {} on {:?} after {}",
            look.host,
            look.moves,
            run.steps_after,
            run.host,
            run.generation
        );
    }
    Ok(())
}
