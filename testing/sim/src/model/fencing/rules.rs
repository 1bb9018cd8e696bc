//! What must hold of fences and restarts in every state, and the cases that a search must reach.

use stateright::Property;
use stillpoint_handoff::Era;
use stillpoint_handoff::Mark;
use stillpoint_handoff::fence::Status;
use stillpoint_handoff::restart::Suspects;

use super::controller::{Call, Cut};
use super::world::{SOURCE, World};
use super::{Action, Bounds, Deed};
use crate::model::moves::{Process, Seat};

type Check = fn(&Bounds, &World) -> bool;

pub fn all(bounds: &Bounds) -> Vec<Property<Bounds>> {
    let rules: [(_, Check); 8] = [
        ("P3: one copy runs", |_, world| world.moves.owners().count() <= 1),
        ("P3: saved memory resumes only if the guest never ran on", |_, world| {
            !world.facts.resumed_old_memory
        }),
        ("P5: a restart happens once", |_, world| !world.facts.obeyed_twice),
        ("P6: no guest is started beside a whole copy", |_, world| {
            let mut due = world.orders.iter().filter(|it| !it.was_obeyed);
            !due.any(|it| world.hosts[it.host].door.clone().admit(it.pass))
                || (0..world.hosts.len())
                    .all(|host| !has_copy(world, host) || is_left_over(world, host))
        }),
        ("P8: a host that counts as off has no guest", |_, world| {
            (0..world.hosts.len()).all(|host| !is_fenced(world, host) || !has_copy(world, host))
        }),
        ("P8: no late cut ends a guest", |_, world| !world.facts.cut_a_later_guest),
        ("P8: nothing is cut or restarted without leave", |bounds, world| {
            !world.facts.cut_a_guarded_host && (world.orders.is_empty() || !bounds.forbidden)
        }),
        ("the guest comes back while dead hosts stay off, and then they return", heals),
    ];
    let Bounds { calls, restarts, moves, faults, ledger_faults, forbidden, .. } = *bounds;
    let fences = calls > 0 && restarts > 0 && !forbidden;
    let cases: [(_, _, Check); 11] = [
        (calls > 0 && faults > 0, "a host is found off", |_, world| is_fenced(world, 0)),
        (fences, "a fenced host's guest runs elsewhere", |_, it| {
            is_fenced(it, 0) && was_restarted(it)
        }),
        (fences && calls > 1, "two controllers cut one host", |_, world| {
            open_calls(world).filter(|it| it.host == 0 && it.cut == Cut::OnItsWay).count() == 2
        }),
        (fences && calls > 1, "a cut is on its way to a later boot", |_, world| {
            open_calls(world)
                .any(|it| it.cut == Cut::OnItsWay && it.boot != world.hosts[it.host].boot)
        }),
        (fences, "an answer is on its way while its host has the guest again", |_, world| {
            open_calls(world).any(|it| it.status.is_some() && has_copy(world, it.host))
        }),
        (fences && ledger_faults > 0, "the ledger forgets a fence and its restart", |_, world| {
            world.era != Era::default()
                && world.moves.owners().any(|it| !world.ledger.guest.hosts.contains(&it))
                && was_restarted(world)
        }),
        (restarts > 1, "two controllers restart at once", |_, world| {
            world.controllers.iter().all(|it| it.survey.is_some())
        }),
        (fences && moves, "a source's fence ends a move", |_, it| {
            is_saved_by_fence(it, SOURCE.other())
        }),
        (fences && moves, "a destination's fence ends a move", |_, it| {
            is_saved_by_fence(it, SOURCE)
        }),
        (
            restarts > 0 && !forbidden && (bounds.saved || moves && faults > 1),
            "saved memory resumes",
            |_, world| world.orders.iter().any(|it| it.was_obeyed && it.resumes),
        ),
        (restarts > 0 && ledger_faults > 0, "a restart asks every host", |_, world| {
            let mut surveys = world.controllers.iter().flat_map(|it| &it.survey);
            surveys.any(|it| it.read.suspects(world.era) == Suspects::All)
        }),
    ];
    let cases = cases.into_iter().filter(|it| it.0).map(|it| Property::sometimes(it.1, it.2));
    rules.into_iter().map(|(name, check)| Property::always(name, check)).chain(cases).collect()
}

fn open_calls(world: &World) -> impl Iterator<Item = Call> {
    world.controllers.iter().filter_map(|it| it.call)
}

fn has_copy(world: &World, host: usize) -> bool {
    world.moves.processes[host].is_some_and(|it| it != Process::Empty)
}

/// A stopped copy from a move, after which the guest has run and been sighted.
fn is_left_over(world: &World, host: usize) -> bool {
    world.ledger.guest.suspects(world.era) == Suspects::Recorded
        && world.moves.processes[host] != Some(Process::Owner)
        && world.facts.has_run_since_seal
}

fn is_fenced(world: &World, host: usize) -> bool {
    world.ledger.fences[host].is_off(world.era)
}

fn was_restarted(world: &World) -> bool {
    world.orders.iter().any(|it| it.was_obeyed)
}

fn is_saved_by_fence(world: &World, seat: Seat) -> bool {
    !world.moves.attempts.is_empty()
        && world.moves.role(seat).mark == Some(Mark::Saved)
        && is_fenced(world, world.moves.host(seat.other()))
}

fn heals(bounds: &Bounds, world: &World) -> bool {
    use Action::*;
    use Deed::*;
    let (mut world, hosts) = (world.clone(), 0..world.hosts.len());
    (world.left.calls, world.left.restarts) = (bounds.hosts, 1);
    let act = |world: &mut World, at, deeds: &[Deed]| {
        for deed in deeds {
            world.apply(Controller(at, *deed));
        }
    };
    (0..2).for_each(|at| act(&mut world, at, &[EndCut, HangUp, GiveUp, RestateCuts]));
    let on = hosts.clone().find(|host| world.hosts[*host].is_on).unwrap_or(0);
    world.apply(PowerOn(on));
    for host in hosts.clone() {
        if world.apply(Report(host)).is_none() {
            act(&mut world, 0, &[Suspect(host), Read(Status::Off), RecordAnswer, HangUp]);
        }
    }
    for _ in 0..10 {
        for seat in world.moves.seats() {
            for event in world.moves.events(seat).filter(|it| !it.is_fault()) {
                world.apply(Handoff(seat, event));
            }
            world.apply(Work(seat));
        }
    }
    act(&mut world, 0, &[ReadRecord]);
    hosts.clone().for_each(|host| act(&mut world, 0, &[Ask(host), LookAtFence(host)]));
    if world.apply(Controller(0, Restart { on, saved: None })).is_some() {
        world.apply(Obey { order: world.orders.len() - 1 });
    }
    let is_back = world.moves.processes.iter().flatten().eq([&Process::Owner]);
    let returns = |host| {
        world.apply(PowerOn(host));
        world.apply(Report(host));
        world.takes_guests(host, world.hosts[host].boot)
    };
    (is_back || bounds.forbidden) && hosts.into_iter().all(returns)
}
