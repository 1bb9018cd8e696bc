//! Moves of a guest with two local disks, with the production folders, debts, lineage and parts.

mod rules;
mod storage;
mod world;

use stateright::{Model, Property};
use stillpoint_handoff::disks::Claim;

use self::world::World;
use super::moves::{Event, Seat};

#[derive(Clone, Debug, Default, clap::Args)]
pub struct Bounds {
    #[arg(long, default_value_t = 2, value_parser = clap::value_parser!(u8).range(2..=3))]
    pub hosts: u8,
    /// A later one tries again, goes back or goes on.
    #[arg(long, default_value_t = 1)]
    pub attempts: usize,
    /// Deaths of processes, daemons and machines, refused orders, pledges and retirements.
    #[arg(long, default_value_t = 1)]
    pub faults: u8,
    /// An operator accepts any copy once the guest has no process, and the other hosts return.
    #[arg(long, default_value_t = 0)]
    pub rollbacks: u8,
    /// The ledger comes back as it was at the start.
    #[arg(long, default_value_t = 0)]
    pub ledger_faults: u8,
    /// It then waits for no host, but gets back the offers that others carry.
    #[arg(long)]
    pub carriers: bool,
    /// Others' files take the place of incoming ones, unseen by the daemon.
    #[arg(long)]
    pub namesakes: bool,
    /// Seals that come too late, and are taken back.
    #[arg(long, default_value_t = 0)]
    pub reopenings: u8,
}

/// A number is a host's, but for `outcome`.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Action {
    Move { to: usize },
    Handoff(Seat, Event),
    Work(Seat),
    Receive(Seat, Option<Claim>),
    Connect(Seat),
    Send(Seat),
    Flush(Seat),
    Leave(Seat),
    Overrun(Seat),
    HearOfReopening(Seat),
    Write { is_flushed: bool },
    Tidy(usize, Option<Claim>),
    Start(usize, Option<Seat>),
    GoOnStarting(usize),
    Offer(usize),
    Accept(usize),
    Discard(usize, Claim),
    Report(usize),
    LoseLedger,
    ReplaceIncoming(usize),
    ProcessDies(usize),
    DaemonDies(usize),
    PowerFails { host: usize, outcome: usize },
}

impl Action {
    fn is_fault(self) -> bool {
        match self {
            Self::Handoff(_, event) => event.is_fault(),
            Self::ProcessDies(_) | Self::DaemonDies(_) | Self::PowerFails { .. } => true,
            _ => false,
        }
    }
}

/// What the daemons do by themselves to end a move, and the operator's removal of what it gave up.
fn chores(world: &World, actions: &mut Vec<Action>) {
    use Action::*;
    for seat in world.moves.seats() {
        actions.extend(world.moves.events(seat).map(|event| Handoff(seat, event)));
        actions.extend(world.moves.is_playing(seat).then_some(Work(seat)));
    }
    for host in 0..world.hosts.len() {
        actions.extend([Report(host), GoOnStarting(host)]);
        if world.is_idle(host) {
            actions.extend(world.hearsay().map(|heard| Tidy(host, heard)));
            actions.extend(world.claims.iter().map(|claim| Discard(host, *claim)));
            actions.push(Start(host, None));
        }
    }
}

impl Model for Bounds {
    type State = World;
    type Action = Action;

    fn init_states(&self) -> Vec<World> {
        vec![World::new(self)]
    }

    fn actions(&self, world: &World, actions: &mut Vec<Action>) {
        use Action::*;
        chores(world, actions);
        actions.extend([Write { is_flushed: false }, Write { is_flushed: true }, LoseLedger]);
        for (host, it) in world.hosts.iter().enumerate() {
            if let Some(seat) = world.moves.part_on(host) {
                actions.extend(world.hearsay().map(|heard| Receive(seat, heard)));
                actions.extend([Connect(seat), Send(seat), Flush(seat), Leave(seat)]);
                actions.extend([Overrun(seat), HearOfReopening(seat)]);
            }
            // The hosts that have had no attempt are alike.
            if (host.saturating_sub(1)..self.attempts).contains(&world.moves.attempts.len()) {
                actions.push(Move { to: host });
            }
            let saved = world.moves.seats().filter(|seat| world.moves.role(*seat).has_file);
            actions.extend(saved.map(|seat| Start(host, Some(seat))));
            actions.extend([Offer(host), Accept(host), ProcessDies(host), DaemonDies(host)]);
            actions.extend(self.namesakes.then_some(ReplaceIncoming(host)));
            let outcomes = 0..it.storage.outcomes.len();
            actions.extend(outcomes.map(|outcome| PowerFails { host, outcome }));
        }
        actions.retain(|action| world.faults_left > 0 || !action.is_fault());
    }

    fn next_state(&self, world: &World, action: Action) -> Option<World> {
        let mut next = world.clone();
        next.apply(action)?;
        next.faults_left -= u8::from(action.is_fault());
        Some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        rules::all(self)
    }
}
