//! What must hold of the disks in every state, and the cases that a search must reach.

use stateright::Property;
use stillpoint_handoff::disks::{Name, Next};
use stillpoint_handoff::{Mark, Side};

use super::storage::{Entries, Has};
use super::world::{Host, Start, World};
use super::{Bounds, chores};
use crate::model::moves::Seat;

type Check = fn(&Bounds, &World) -> bool;

pub fn all(bounds: &Bounds) -> Vec<Property<Bounds>> {
    let rules: [(_, Check); 8] = [
        ("one copy runs", |_, world| world.moves.owners().count() <= 1),
        ("no flushed write is lost", |_, world| {
            let mut used = world.moves.owners().map(|host| &world.hosts[host].storage);
            used.all(|it| it.cached.has == Has::All && it.is_safe())
        }),
        ("no stale disk boots", no_stale_disk_boots),
        ("the last whole copy stays", |_, world| world.hosts.iter().any(|it| it.storage.is_safe())),
        ("saved memory resumes only over its own disks", |_, world| {
            world.hosts.iter().all(|it| match it.starting {
                Some(Start::From(seat)) => it.storage.cached.as_of >> seat.0 & 1 == 1,
                _ => true,
            })
        }),
        ("no guest runs on an incoming file", |_, world| {
            let mut outcomes =
                world.moves.owners().flat_map(|it| &world.hosts[it].storage.outcomes);
            outcomes.all(|it| !it.names.contains(&Some(Name::Incoming)))
        }),
        ("a source that kept the guest, or one name, needs no word", needs_no_word),
        ("once faults heal, the guest runs and no file is left", heals),
    ];
    let Bounds { attempts, faults, rollbacks, ledger_faults, .. } = *bounds;
    let cases: [(_, _, Check); 13] = [
        (true, "a move ends with the source's files gone", |_, world| {
            world.hosts[0].storage.seen == Entries::default()
        }),
        (true, "a destination has names to give back", |_, world| {
            let mut seats = world.moves.seats();
            seats.any(|it| world.moves.role(it).mark == Some(Mark::Renounced))
                && world.hosts[1].storage.seen.names == [Some(Name::Plain); 2]
        }),
        (faults > 0, "a power cut keeps only the second rename", |_, world| {
            world.hosts[0].storage.seen.names == [Some(Name::Plain), Some(Name::Leaving)]
                && world.hosts[0].storage.outcomes.len() == 1
        }),
        (faults > 0, "a source's saved memory resumes", |_, it| resumes(it, Side::Source)),
        (faults > 1, "a destination's saved memory resumes", |_, it| {
            resumes(it, Side::Destination)
        }),
        (faults > 0, "a guest boots afresh at the destination", |_, world| {
            world.hosts[1].starting == Some(Start::Afresh)
        }),
        (attempts > 1, "a retry has nothing to send", |_, it| {
            it.streams.iter().any(|it| it.was_spared)
        }),
        (attempts > 1, "a guest moves back", |_, world| {
            world.moves.owners().eq([0])
                && world.hosts[0].storage.seen.note.is_some_and(|it| it.generation.moves == 2)
        }),
        (bounds.reopenings > 0, "a destination that forgot a state is sent another", |_, it| {
            it.moves.attempts.iter().any(|it| it.was_state_forgotten && it.is_state_sent)
        }),
        (bounds.namesakes, "a namesake lies beside a destination's note", |_, world| {
            let Entries { note, namesakes, .. } = world.hosts[1].storage.seen;
            note.is_some() && namesakes.contains(&true)
        }),
        (
            faults > 0 && rollbacks > 1 && ledger_faults > 0 && !bounds.carriers,
            "two acceptances are contested",
            |_, it| it.lineage.is_contested(),
        ),
        (faults > 0 && rollbacks > 0, "a stale copy has its names", |_, it| has_stale_names(it)),
        (
            faults > 0 && rollbacks > 0 && ledger_faults > 0,
            "the ledger is lost then",
            |_, world| has_stale_names(world) && world.was_ledger_lost,
        ),
    ];
    let cases = cases.into_iter().filter(|it| it.0).map(|it| Property::sometimes(it.1, it.2));
    rules.into_iter().map(|(name, check)| Property::always(name, check)).chain(cases).collect()
}

fn resumes(world: &World, side: Side) -> bool {
    world.hosts.iter().any(|it| matches!(it.starting, Some(Start::From(Seat(_, it))) if it == side))
}

fn has_stale_names(world: &World) -> bool {
    let mut all = world.hosts.iter().map(|it| &it.storage);
    all.any(|it| it.durable.has == Has::Older && it.folder.start() == Next::Proceed)
}

/// Nor could one after one more power cut.
fn no_stale_disk_boots(_: &Bounds, world: &World) -> bool {
    let could_boot = |it: &Entries| {
        it.note.is_some_and(|note| world.lineage.allows(note.generation))
            && it.folder().start() != Next::Refuse
    };
    let mut stale = world.hosts.iter().filter(|it| it.storage.durable.has < Has::Flushed);
    stale.all(|it| it.starting.is_none() && !it.storage.outcomes.iter().any(could_boot))
}

fn needs_no_word(_: &Bounds, world: &World) -> bool {
    (0..world.hosts.len()).filter(|host| world.is_idle(*host)).all(|host| {
        let storage = &world.hosts[host].storage;
        let has = |name| storage.seen.names.contains(&Some(name));
        let waits = has(Name::Leaving) && storage.folder.tidy(None) == Next::Proceed;
        !waits || !has(Name::Plain) && world.moves.is_vacant(host)
    })
}

fn heals(_: &Bounds, world: &World) -> bool {
    let (mut world, mut actions) = (world.clone(), Vec::new());
    for _ in 0..40 {
        let is_clean = |(at, host): (usize, &Host)| match host.storage.outcomes[..] {
            [it] if world.moves.owners().eq([at]) => it.names == [Some(Name::Plain); 2],
            [it] => it == Entries::default() && world.moves.is_vacant(at),
            _ => false,
        };
        if world.moves.owners().count() == 1 && world.hosts.iter().enumerate().all(is_clean) {
            return true;
        }
        // Only an operator can settle these, by accepting a copy.
        let has_namesakes = world.hosts.iter().any(|it| it.storage.seen.namesakes.contains(&true));
        if has_namesakes || world.was_ledger_lost && world.lineage.is_contested() {
            return true;
        }
        // What no host would say again may have been lost.
        world.claims.clear();
        world.catch_up();
        chores(&world, &mut actions);
        for action in actions.drain(..).filter(|action| !action.is_fault()) {
            world.apply(action);
        }
    }
    false
}
