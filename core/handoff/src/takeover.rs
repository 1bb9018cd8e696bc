//! The rules by which a host takes a running VM over from libvirt, and gives it back (P9).
//!
//! libvirt takes no part in them. Its users may resume, suspend, start or destroy the domain at any
//! time, and it may start the domain by itself. So its definition cannot boot for as long as we
//! have a copy that may run, and no word of libvirt's stays true unless its QEMU is frozen.
//!
//! The daemon [looks](View), does the [`next`] step, and looks again. That is also all that it does
//! after a restart. "Their QEMU" is always one process, by its id and its start time.

use serde::{Deserialize, Serialize};

/// Holds a copy that is [`Ours::Doubted`].
pub const DOUBTING_HOLDER: &str = "a handoff with libvirt that left this copy in doubt";

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Direction {
    Import,
    Export,
}

/// It is on the host's disk before the first step, together with the domain's XML and whether it
/// starts by itself. While it is there, Stillpoint neither boots the guest nor takes commands for it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Record {
    pub direction: Direction,
    pub is_committed: bool,
    /// Whether the guest is to run, and not to be paused. An import learns that at its commit. After
    /// an export's commit, it has run under libvirt.
    pub runs: bool,
}

/// Our copy, as its supervisor has it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Ours {
    Gone,
    /// It has been given no stream.
    Empty,
    /// It ends by itself if its stream fails.
    Receiving,
    Loaded,
    /// It has the right to run.
    Owner,
    /// It has stopped, and libvirt's QEMU may have the end of its stream.
    Sealed,
    /// It may be the last whole copy, and may be stale. Only an operator can run or end it. It is off
    /// if its disks show that it is stale.
    Doubted,
}

/// What the kernel says of their QEMU.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Theirs {
    /// It has exited, or was killed while frozen with its disks idle, and all its threads are exiting.
    /// A reply to `quit`, or a signal that was sent, is no proof of either.
    Gone,
    Alive,
    Frozen,
}

/// What libvirt says.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Domain {
    /// So that it can boot.
    pub is_defined: bool,
    pub state: State,
    pub stream: Stream,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum State {
    Off,
    /// It waits for our stream, and ends by itself if that fails.
    Incoming,
    Running,
    /// By a user, or asleep.
    Paused,
    /// It has been paused since it loaded our stream, or sent its own, and so has no lock on its images.
    Unlocked,
    /// By our stream.
    Stopped,
}

/// The one that their QEMU sends.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Stream {
    /// None has begun, or it has failed. After a failure QEMU runs its guest again.
    Idle,
    Active,
    Completed,
}

/// What this daemon knows from following libvirt's events without a break. It is only in memory.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Watch {
    /// The daemon or libvirtd has restarted, or the handoff has been called off.
    Lost,
    /// The domain has been resumed.
    Resumed,
    Begun,
    /// The receiving QEMU has been started.
    Launched,
    /// Their QEMU has been frozen after its stream.
    Frozen {
        runs: bool,
    },
    /// Their QEMU can run no more, and has not been resumed.
    Confirmed {
        runs: bool,
    },
    /// Our memory equals theirs too.
    Mended {
        runs: bool,
    },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct View {
    pub record: Record,
    pub watch: Watch,
    pub ours: Ours,
    pub theirs: Theirs,
    /// None if libvirt does not answer, which it cannot for a frozen QEMU.
    pub domain: Option<Domain>,
    /// Stillpoint has the guest, and may boot it once the record is gone.
    pub is_listed: bool,
    /// Their QEMU has refused to run, or to take its images, for as long as this daemon waits.
    pub is_refused: bool,
}

/// Of a handoff whose record is gone.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Outcome {
    Done,
    /// Its first owner has the guest.
    Undone,
    Doubted,
    /// Stillpoint has the guest, but no copy of it.
    Lost,
}

impl View {
    pub fn outcome(&self) -> Outcome {
        match self.ours {
            Ours::Doubted => Outcome::Doubted,
            Ours::Gone if self.is_listed => Outcome::Lost,
            _ if self.is_listed == (self.record.direction == Direction::Import) => Outcome::Done,
            _ => Outcome::Undone,
        }
    }
}

/// Each may be repeated. One that fails changes nothing, but may lose the [`Watch`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Step {
    Wait,
    CallOff,
    /// Flush it before the next step.
    Write(Record),
    /// Remove any definition that cannot boot, and then the record, which ends the handoff.
    Forget,
    List,
    Unlist,

    /// Start our QEMU for a stream. That proves our access to the disks, and takes no locks.
    LaunchOurs,
    /// Copy every page that differs from their frozen memory into ours, and prove that our QEMU can
    /// take the disks.
    Mend {
        runs: bool,
    },
    /// Copy, stop, compare all that was sent, seal, and only then send the devices.
    SealAndSend,
    /// Take the images' locks, and give our copy the right.
    StartOurs {
        runs: bool,
    },
    DoubtOurs,
    EndOurs,

    /// Make its definition one that cannot boot, by hand or by autostart.
    Undefine,
    /// Make it one that can, with its autostart as it was.
    Define,
    /// A paused domain that waits for a stream, with a definition that cannot boot.
    LaunchTheirs,
    StartStream,
    CancelStream,
    Freeze {
        runs: bool,
    },
    Thaw,
    /// Wait until libvirt has no command under way and has delivered all its events. The watch
    /// ends as `Resumed` or `Lost` if they say so.
    Confirm {
        runs: bool,
    },
    ResumeTheirs,
    /// Have it take its images, and stay paused.
    LockTheirs,
    KillTheirs,
}

impl Watch {
    /// Once a step has succeeded.
    pub fn after(self, step: Step) -> Self {
        match (self, step) {
            (Self::Resumed, _) | (_, Step::ResumeTheirs) => Self::Resumed,
            (Self::Lost, _) | (_, Step::CallOff) => Self::Lost,
            (_, Step::LaunchOurs | Step::LaunchTheirs) => Self::Launched,
            (_, Step::Freeze { runs }) => Self::Frozen { runs },
            (_, Step::Confirm { runs }) => Self::Confirmed { runs },
            (_, Step::Mend { runs }) => Self::Mended { runs },
            _ => self,
        }
    }
}

pub fn next(view: &View) -> Step {
    let Record { direction, is_committed, .. } = view.record;
    match (direction, view.theirs) {
        (Direction::Export, _) => export(view),
        (Direction::Import, Theirs::Gone) => import_without_theirs(view),
        (Direction::Import, _) if is_committed => match view.ours {
            Ours::Loaded => Step::KillTheirs,
            // Ours starts only once theirs has gone, so theirs is still whole.
            _ => Step::Write(Record { is_committed: false, ..view.record }),
        },
        (Direction::Import, _) => import(view).unwrap_or_else(|| undo_import(view)),
    }
}

/// Up to the commit. None once it is called off.
fn import(view: &View) -> Option<Step> {
    Some(match (view.watch, view.ours, view.domain) {
        (Watch::Lost | Watch::Resumed, ..) => return None,
        (Watch::Begun | Watch::Launched, _, None) => Step::Wait,
        (Watch::Begun, _, Some(domain)) if domain.is_defined => Step::Undefine,
        (Watch::Begun, ..) => Step::LaunchOurs,
        (Watch::Launched, Ours::Empty, _) => Step::StartStream,
        (Watch::Launched, ours @ (Ours::Receiving | Ours::Loaded), Some(domain)) => {
            match (domain.stream, ours) {
                (Stream::Idle, _) => Step::CallOff,
                (Stream::Completed, Ours::Loaded) => {
                    Step::Freeze { runs: domain.state == State::Stopped }
                }
                _ => Step::Wait,
            }
        }
        (Watch::Frozen { runs }, Ours::Loaded, _) => Step::Confirm { runs },
        (Watch::Confirmed { runs }, Ours::Loaded, _) => Step::Mend { runs },
        (Watch::Mended { runs }, Ours::Loaded, _) => {
            Step::Write(Record { is_committed: true, runs, ..view.record })
        }
        _ => Step::CallOff,
    })
}

fn undo_import(view: &View) -> Step {
    match view.domain {
        _ if view.theirs == Theirs::Frozen => Step::Thaw,
        None => Step::Wait,
        // It could yet complete, and leave the guest stopped for good.
        Some(Domain { stream: Stream::Active, .. }) => Step::CancelStream,
        // Our copy may be what is in its way, so it is asked again once that has gone.
        Some(_) if view.is_refused => leave_to_libvirt(view),
        Some(Domain { state: State::Stopped, .. }) => Step::ResumeTheirs,
        Some(Domain { state: State::Unlocked, .. }) => Step::LockTheirs,
        Some(_) => leave_to_libvirt(view),
    }
}

fn import_without_theirs(view: &View) -> Step {
    let Record { is_committed, runs, .. } = view.record;
    match view.ours {
        // The rest of the stream may be in the socket.
        Ours::Receiving => Step::Wait,
        Ours::Loaded if !view.is_listed => Step::List,
        Ours::Loaded if is_committed => Step::StartOurs { runs },
        Ours::Loaded => Step::DoubtOurs,
        _ if view.is_listed => Step::Forget,
        _ => leave_to_libvirt(view),
    }
}

fn export(view: &View) -> Step {
    let Record { is_committed, runs, .. } = view.record;
    let commit = |runs| Step::Write(Record { is_committed: true, runs, ..view.record });
    match (view.ours, view.theirs, view.watch) {
        (Ours::Owner, Theirs::Gone, Watch::Begun) => Step::LaunchTheirs,
        (Ours::Owner | Ours::Doubted, Theirs::Gone, _) => Step::Forget,
        (Ours::Owner, _, Watch::Launched) => Step::SealAndSend,
        // It has not had the devices, so it cannot have run.
        (Ours::Owner, ..) => Step::KillTheirs,

        // Theirs has run, so ours is stale.
        _ if is_committed && runs => leave_to_libvirt(view),
        // `virsh resume` runs theirs from the instant at which it has loaded.
        (Ours::Sealed, Theirs::Gone, Watch::Launched)
        | (Ours::Sealed, Theirs::Gone | Theirs::Frozen, Watch::Frozen { .. }) => {
            Step::Confirm { runs }
        }
        (Ours::Sealed, Theirs::Frozen, Watch::Confirmed { .. }) => Step::KillTheirs,
        (Ours::Sealed, Theirs::Gone, Watch::Confirmed { .. }) => Step::StartOurs { runs },
        (Ours::Sealed, Theirs::Gone, _) => Step::DoubtOurs,
        (_, Theirs::Frozen, _) => Step::Thaw,
        _ if is_committed => leave_to_libvirt(view),
        (_, Theirs::Gone, _) => Step::Forget,
        (ours, _, watch) => match view.domain.map(|domain| domain.state) {
            // A kill could hit it just as it has begun to run.
            None | Some(State::Incoming | State::Off) => Step::Wait,
            Some(State::Unlocked) if view.is_refused => match (ours, watch) {
                (Ours::Sealed, Watch::Launched) => Step::Freeze { runs },
                // Nothing proves that ours is the latest.
                _ => commit(false),
            },
            Some(State::Unlocked) if runs => Step::ResumeTheirs,
            Some(State::Unlocked) => Step::LockTheirs,
            Some(_) => commit(runs),
        },
    }
}

/// With a definition it can be booted, so that comes last.
fn leave_to_libvirt(view: &View) -> Step {
    match view.domain {
        _ if view.ours != Ours::Gone => Step::EndOurs,
        _ if view.is_listed => Step::Unlist,
        None => Step::Wait,
        Some(domain) if domain.is_defined => Step::Forget,
        Some(_) => Step::Define,
    }
}
