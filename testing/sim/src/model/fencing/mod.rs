//! Fences and restarts by two controllers, with the production fences, suspects, doors and parts.

mod controller;
mod record;
mod rules;
mod world;

use stateright::{Model, Property};
use stillpoint_handoff::Side;
use stillpoint_handoff::fence::Status;

use self::world::World;
use super::moves::{Event, Seat};

#[derive(Clone, Debug, Default, PartialEq, Hash, clap::Args)]
pub struct Bounds {
    #[arg(long, default_value_t = 2, value_parser = clap::value_parser!(u8).range(2..=3))]
    pub hosts: u8,
    /// Calls to a switch, which ask or cut. Both controllers may have one at once.
    #[arg(long, default_value_t = 1)]
    pub calls: u8,
    /// Tries at a restart, likewise.
    #[arg(long, default_value_t = 1)]
    pub restarts: u8,
    /// The guest may move, once.
    #[arg(long)]
    pub moves: bool,
    /// It has moved already, and only the memory that its source saved is left.
    #[arg(long, conflicts_with = "moves")]
    pub saved: bool,
    /// Deaths of processes, daemons and machines, late heartbeats, refused orders and pledges.
    #[arg(long, default_value_t = 1)]
    pub faults: u8,
    /// The ledger goes back to any earlier state.
    #[arg(long, default_value_t = 0)]
    pub ledger_faults: u8,
    /// The owners allow neither cuts nor restarts.
    #[arg(long)]
    pub forbidden: bool,
}

/// A number is a host's, but for the first of `Controller` and that of `Copy`.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Action {
    Controller(usize, Deed),
    Report(usize),
    /// While some host has not reported, a controller looks for the guest on this one.
    Sight(usize),
    PowerOn(usize),
    /// An order to start arrives, for the first time or again.
    Obey {
        order: usize,
    },
    Move {
        to: usize,
    },
    Seal,
    Handoff(Seat, Event),
    Work(Seat),
    Settle,
    BackUpLedger,
    LoseWrites,
    ProcessDies(usize),
    DaemonDies(usize),
    PowerFails(usize),
    LateHeartbeat(usize),
}

/// A controller that dies or hangs is one that does no more of these, or gives up.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Deed {
    Suspect(usize),
    Cut { is_guarded: bool },
    OffArrives,
    AgentFails,
    EndCut,
    Read(Status),
    RecordAnswer,
    HangUp,
    RestateCuts,
    ReadRecord,
    Ask(usize),
    LookAtFence(usize),
    Restart { on: usize, saved: Option<Side> },
    GiveUp,
}

impl Action {
    fn is_fault(self) -> bool {
        use Action::*;
        matches!(self, ProcessDies(_) | DaemonDies(_) | PowerFails(_) | LateHeartbeat(_))
            || matches!(self, Handoff(_, event) if event.is_fault())
    }
}

impl Model for Bounds {
    type State = World;
    type Action = Action;

    fn init_states(&self) -> Vec<World> {
        let mut world = World::new(self);
        if self.saved {
            world.strand();
        }
        vec![world]
    }

    fn actions(&self, world: &World, actions: &mut Vec<Action>) {
        use Action::*;
        let hosts = 0..world.hosts.len();
        for (at, controller) in world.controllers.iter().enumerate() {
            use Deed::*;
            let mut deeds = vec![RestateCuts];
            // The first to be free begins, since the two are alike.
            let earlier = &world.controllers[..at];
            if controller.call.is_some() {
                deeds.extend([true, false].map(|is_guarded| Cut { is_guarded }));
                deeds.extend([Status::On, Status::Off, Status::Unknown].map(Read));
                deeds.extend([OffArrives, AgentFails, EndCut, RecordAnswer, HangUp]);
            } else if earlier.iter().all(|it| it.call.is_some()) {
                deeds.extend(hosts.clone().map(Suspect));
            }
            if controller.survey.is_some() {
                deeds.push(GiveUp);
                for on in hosts.clone() {
                    deeds.extend([Ask(on), LookAtFence(on), Restart { on, saved: None }]);
                    deeds.extend(Side::BOTH.map(|side| Restart { on, saved: Some(side) }));
                }
            } else if earlier.iter().all(|it| it.survey.is_some()) {
                deeds.push(ReadRecord);
            }
            actions.extend(deeds.into_iter().map(|deed| Controller(at, deed)));
        }
        for host in hosts {
            actions.extend([Report(host), PowerOn(host), Move { to: host }, ProcessDies(host)]);
            actions.extend([DaemonDies(host), PowerFails(host), LateHeartbeat(host), Sight(host)]);
        }
        for seat in world.moves.seats() {
            actions.extend(world.moves.events(seat).map(|event| Handoff(seat, event)));
            actions.push(Work(seat));
        }
        actions.extend((0..world.orders.len()).map(|order| Obey { order }));
        actions.extend([Seal, Settle, BackUpLedger, LoseWrites]);
        actions.retain(|action| world.left.faults > 0 || !action.is_fault());
    }

    fn next_state(&self, world: &World, action: Action) -> Option<World> {
        let mut next = world.clone();
        next.apply(action)?;
        next.left.faults -= u8::from(action.is_fault());
        Some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        rules::all(self)
    }
}
