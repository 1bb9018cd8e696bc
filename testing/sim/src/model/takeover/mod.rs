//! The handoff with libvirt on one host, by the production rules, beside libvirt's own users.

mod planted;
mod world;

use stateright::{Model, Property};
use stillpoint_handoff::takeover::{Direction, Ours, State, Step};

pub use self::planted::Planted;
use self::world::World;

#[derive(Clone, Debug, Default, PartialEq, Hash, clap::Args)]
pub struct Bounds {
    /// Deaths of the daemon, libvirtd, either QEMU or the host, failed streams, refused images and deadlines.
    #[arg(long, default_value_t = 3)]
    pub faults: u8,
    /// Uses of `virsh resume`, `suspend` and `start`, autostarts, and boots by Stillpoint.
    #[arg(long, default_value_t = 3)]
    pub commands: u8,
    /// A mistake in the rules, which the search must find.
    #[arg(long)]
    pub planted: Option<Planted>,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Action {
    /// Anything may happen between the daemon's look and its step.
    Look,
    Do(Step),
    /// libvirt's events reach the daemon.
    Hear,
    /// Their QEMU stops its guest, and writes the last of its stream.
    StreamEnds,
    /// And says that it has completed.
    StreamCompletes,
    /// The receiving QEMU has read all that it was sent.
    Load,
    LibvirtStarts,

    /// Even after its last byte.
    StreamFails,
    Deadline,
    /// Their QEMU can no longer take its images, or can again.
    ImagesChange,
    DaemonDies,
    LibvirtDies,
    TheirsDies,
    OursDies,
    HostReboots,

    VirshResume,
    VirshSuspend,
    VirshStart,
    /// libvirtd starts, and starts the domain.
    Autostart,
    StillpointBoots,
}

use Action::*;

/// What happens by itself.
const PROGRESS: [Action; 6] = [LibvirtStarts, Hear, StreamEnds, StreamCompletes, Load, Look];
const FAULTS: [Action; 8] = [
    StreamFails,
    Deadline,
    ImagesChange,
    DaemonDies,
    LibvirtDies,
    TheirsDies,
    OursDies,
    HostReboots,
];
const COMMANDS: [Action; 5] = [VirshResume, VirshSuspend, VirshStart, Autostart, StillpointBoots];

impl Model for Bounds {
    type State = World;
    type Action = Action;

    fn init_states(&self) -> Vec<World> {
        let both = |direction| [true, false].map(|runs| World::new(self, direction, runs));
        [Direction::Import, Direction::Export].into_iter().flat_map(both).collect()
    }

    fn actions(&self, world: &World, actions: &mut Vec<Action>) {
        actions.extend(PROGRESS.into_iter().chain(world.due.map(Do)));
        actions.extend(FAULTS.into_iter().filter(|_| world.left.faults > 0));
        actions.extend(COMMANDS.into_iter().filter(|_| world.left.commands > 0));
    }

    fn next_state(&self, world: &World, action: Action) -> Option<World> {
        let mut next = world.clone();
        next.apply(action)?;
        next.left.faults -= u8::from(FAULTS.contains(&action));
        next.left.commands -= u8::from(COMMANDS.contains(&action));
        Some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        type Check = fn(&Bounds, &World) -> bool;
        let rules: [(_, Check); 5] = [
            ("P9: one copy runs", |_, it| !(it.ours_runs && it.state == State::Running)),
            ("P9: only a whole copy runs", |_, it| !it.facts.ran_a_bad_copy),
            ("P9: nothing boots beside another copy", |_, it| !it.facts.booted_beside_a_copy),
            ("P9: the last whole copy is never ended", |_, it| !it.facts.ended_the_last_copy),
            ("P9: it ends with one owner, whole and in its run state", |_, it| heals(it)),
        ];
        let cases: [(_, _, Check); 7] = [
            (0, "an import succeeds", |_, it| has_ended(it, Direction::Import, Ours::Owner)),
            (0, "an export succeeds", |_, it| has_ended(it, Direction::Export, Ours::Gone)),
            (
                1,
                "an import is undone after its commit",
                |_, it| matches!(it.due, Some(Step::Write(record)) if !record.is_committed),
            ),
            (1, "an import ends in doubt", |_, it| has_ended(it, Direction::Import, Ours::Doubted)),
            (1, "an export is undone after its seal", |_, it| {
                it.direction == Direction::Export && matches!(it.due, Some(Step::StartOurs { .. }))
            }),
            (1, "an export is undone since their QEMU refuses", |_, it| {
                it.facts.was_refused && has_ended(it, Direction::Export, Ours::Owner)
            }),
            (2, "an export ends in doubt", |_, it| has_ended(it, Direction::Export, Ours::Doubted)),
        ];
        let cases = cases.into_iter().filter(|(faults, ..)| *faults <= self.faults);
        let cases = cases.map(|(_, name, check)| Property::sometimes(name, check));
        rules.into_iter().map(|(name, check)| Property::always(name, check)).chain(cases).collect()
    }
}

fn has_ended(world: &World, direction: Direction, ours: Ours) -> bool {
    world.record.is_none() && (world.direction, world.ours) == (direction, ours)
}

/// With no further fault or command. A stream may be the slowest of all.
fn heals(start: &World) -> bool {
    let mut world = start.clone();
    for round in 0..40 {
        let lags = |action: &Action| matches!(action, StreamEnds | StreamCompletes) && round < 20;
        let _ = world.due.map(|step| world.apply(Do(step)));
        PROGRESS.into_iter().filter(|it| !lags(it)).for_each(|action| _ = world.apply(action));
    }
    let has_one_owner = match world.is_listed {
        true => !world.is_defined && world.state == State::Off,
        false => world.is_defined && world.ours == Ours::Gone && !world.is_frozen,
    };
    // The step that was due may have been chosen before the other copy died.
    let is_kept = world.has_whole_copy() || !start.has_whole_copy() || start.facts.died_since_look;
    let is_in_its_state = match (world.ours, world.state) {
        (Ours::Doubted, _) => world.facts.theirs_died || world.facts.was_refused,
        (Ours::Gone, State::Off) => true,
        (Ours::Owner, _) => world.should_run.is_none_or(|runs| runs == world.ours_runs),
        (_, State::Running) => world.should_run != Some(false),
        (_, State::Paused) => world.should_run != Some(true),
        (_, State::Unlocked | State::Stopped) => world.facts.was_refused,
        _ => false,
    };
    world.record.is_none() && has_one_owner && is_kept && is_in_its_state
}
