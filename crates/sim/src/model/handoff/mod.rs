//! The handoff, on the real `Authority`, `handoff::host` and `Decision`.
//!
//! Whatever has once been said stays in the air, and may arrive at any later time, any number of
//! times, or never. Any copy may take its recovery step at any time, which covers a timeout or a
//! daemon's crash at every step.

mod world;

use stateright::{Model, Property};
use stillpoint_handoff::{Ruling, Side, Testimony, Verdict};

use world::{Message, World};

/// How much may happen in one run.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, clap::Args)]
pub struct Bounds {
    #[arg(long, default_value_t = 3)]
    pub hosts: u8,
    /// Attempts to move the one guest: on, back, or again after an abort.
    #[arg(long, default_value_t = 2)]
    pub attempts: u8,
    /// How many of them, from the first on, go through the ledger and the air. The others are
    /// orderly: they only move the guest on beneath these.
    #[arg(long, default_value_t = 1)]
    pub unruly: u8,
    /// Restarts of the ledger, each on its own disk, the spare one or an empty one.
    #[arg(long, default_value_t = 1)]
    pub restarts: u8,
    /// Times that the ledger's disk is copied to the spare one.
    #[arg(long, default_value_t = 1)]
    pub backups: u8,
    /// Times that a settled record is deleted.
    #[arg(long, default_value_t = 1)]
    pub trims: u8,
    /// Times that a host loses power, loses its memory and disk, or is retired while alive.
    #[arg(long, default_value_t = 1)]
    pub host_faults: u8,
    /// A replaced ledger was only frozen, and goes on serving beside the new one.
    #[arg(long)]
    pub rivals: bool,
}

#[derive(Clone, Debug, PartialEq)]
pub enum Action {
    /// A controller records the next attempt.
    Start {
        to: u8,
    },
    Prepare {
        attempt: u8,
    },
    Begin {
        attempt: u8,
    },
    Seal {
        attempt: u8,
    },
    Arrive {
        attempt: u8,
    },
    /// A proposal reaches the ledger, which rebuilds the record if it has none.
    Propose {
        attempt: u8,
        verdict: Verdict,
    },
    /// The destination's claim reaches the ledger.
    Claim {
        attempt: u8,
    },
    /// The destination runs on a grant that reaches it.
    UseGrant {
        attempt: u8,
    },
    /// The destination stops waiting for a grant.
    GiveUpClaim {
        attempt: u8,
    },
    /// That reaches the ledger.
    Disclaim {
        attempt: u8,
    },
    /// An orderly attempt ends.
    Decide {
        attempt: u8,
        verdict: Verdict,
    },
    /// A settled record is deleted.
    Trim {
        attempt: u8,
    },
    /// A host acts on a ruling that reaches it, or gives up waiting if that is `Undecided`.
    Act {
        attempt: u8,
        side: Side,
        ruling: Ruling,
    },
    Answer {
        attempt: u8,
        side: Side,
        ruling: Ruling,
    },
    Hear {
        attempt: u8,
        side: Side,
        testimony: Testimony,
    },
    Backup,
    Restart(Disk),
    /// The other live ledger serves the next calls.
    SwitchToRival,
    PowerOff {
        host: u8,
    },
    Wipe {
        host: u8,
    },
    Retire {
        host: u8,
    },
}

/// The disk on which a ledger comes back. The one that it leaves becomes the spare.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Disk {
    Same,
    Spare,
    Empty,
}

const SIDES: [Side; 2] = [Side::Source, Side::Destination];

impl Model for Bounds {
    type State = World;
    type Action = Action;

    fn init_states(&self) -> Vec<World> {
        vec![World::new(*self)]
    }

    fn actions(&self, world: &World, actions: &mut Vec<Action>) {
        if world.left.attempts > 0 {
            actions.extend((0..self.hosts).map(|to| Action::Start { to }));
        }
        for attempt in world.open_attempts() {
            if attempt >= self.unruly {
                actions.push(Action::Seal { attempt });
                actions.extend(
                    [Verdict::Committed, Verdict::Aborted]
                        .map(|verdict| Action::Decide { attempt, verdict }),
                );
                if world.in_the_air(attempt).any(|said| said == Message::Ruling(Ruling::Activated))
                {
                    actions.push(Action::Act {
                        attempt,
                        side: Side::Source,
                        ruling: Ruling::Activated,
                    });
                }
                continue;
            }
            actions.extend([
                Action::Prepare { attempt },
                Action::Begin { attempt },
                Action::Seal { attempt },
                Action::Arrive { attempt },
                Action::Propose { attempt, verdict: Verdict::Aborted },
                Action::Trim { attempt },
                Action::Answer { attempt, side: Side::Source, ruling: Ruling::Undecided },
            ]);
            actions.extend(SIDES.map(|side| Action::Act {
                attempt,
                side,
                ruling: Ruling::Undecided,
            }));
            for message in world.in_the_air(attempt) {
                match message {
                    Message::Commit => actions.extend([
                        Action::Claim { attempt },
                        Action::GiveUpClaim { attempt },
                        Action::Propose { attempt, verdict: Verdict::Committed },
                    ]),
                    Message::Grant => actions.push(Action::UseGrant { attempt }),
                    Message::Disclaimer => actions.push(Action::Disclaim { attempt }),
                    Message::Ruling(ruling) => {
                        actions.extend(SIDES.map(|side| Action::Act { attempt, side, ruling }));
                        actions.extend(SIDES.map(|side| Action::Answer { attempt, side, ruling }));
                    }
                    Message::Question => {
                        let (side, ruling) = (Side::Destination, Ruling::Undecided);
                        actions.push(Action::Answer { attempt, side, ruling });
                    }
                    Message::Testimony(side, testimony) => {
                        actions.push(Action::Hear { attempt, side, testimony });
                    }
                }
            }
        }
        if world.left.restarts > 0 {
            actions.extend([Disk::Same, Disk::Spare, Disk::Empty].map(Action::Restart));
            actions.extend((world.left.backups > 0).then_some(Action::Backup));
        }
        actions.extend(self.rivals.then_some(Action::SwitchToRival));
        for host in (0..self.hosts).filter(|_| world.left.host_faults > 0) {
            actions.extend([
                Action::PowerOff { host },
                Action::Wipe { host },
                Action::Retire { host },
            ]);
        }
    }

    fn next_state(&self, world: &World, action: Action) -> Option<World> {
        let mut next = world.clone();
        next.apply(action)?;
        (next != *world).then_some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        let mut properties = vec![
            Property::always("at most one copy may run", |_, world: &World| {
                world.owners().count() <= 1
            }),
            Property::always("no copy runs after a newer one has", |_, world: &World| {
                world.owners().all(|(_, copy)| copy.state().generation == world.newest)
            }),
            Property::always(
                "everything ends, and a guest is lost only for cause",
                World::ends_well,
            ),
            Property::sometimes("every attempt commits", |bounds: &Self, world: &World| {
                world.newest == u64::from(bounds.attempts)
            }),
        ];
        properties.push(Property::sometimes("a grant is given back", |_, world: &World| {
            world.has_said(Message::Grant) && world.has_ruled(Ruling::Aborted)
        }));
        if self.restarts > 0 {
            properties.push(Property::sometimes("a commit is overturned", |_, world: &World| {
                world.has_ruled(Ruling::Committed) && world.has_ruled(Ruling::Aborted)
            }));
        }
        if self.host_faults > 0 {
            properties.push(Property::sometimes("a source is stranded", |_, world: &World| {
                world.has_ruled(Ruling::Stranded)
            }));
        }
        properties
    }
}
