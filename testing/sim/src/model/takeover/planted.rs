//! Orders that look right, and are not.

use stillpoint_handoff::takeover::{
    Direction, Domain, Ours, Record, State, Step, Stream, Theirs, View, Watch, next,
};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, clap::ValueEnum)]
pub enum Planted {
    /// The domain is undefined only after the commit.
    UndefinesLast,
    /// Our QEMU's word that it has loaded is enough.
    TrustsOneEnd,
    /// libvirt's word that the domain is stopped is enough.
    NeverFreezes,
    /// Nobody asks whether it ran between that word and the freeze.
    NeverConfirms,
    /// QEMU's own log of writes is enough.
    NeverMends,
    /// Ours starts while theirs is still there.
    StartsBeforeTheExit,
    /// The commit is final, whatever has become of our copy.
    KillsWithoutLooking,
    /// An import that is called off leaves its stream alone.
    NeverCancels,
    /// Our copy is ended, since their QEMU died before the commit.
    DropsADoubtfulCopy,
    /// An export resumes our copy whenever their QEMU has gone.
    TrustsADeath,
    /// An export that is called off kills their QEMU, since that is still loading.
    KillsALoadingQemu,
    /// An export defines the domain first.
    DefinesFirst,
    /// A paused domain is left as a stream has left it.
    NeverLocks,
    /// Their QEMU is asked until it obeys.
    NeverGivesUp,
    /// An export kills their QEMU on its refusal alone.
    KillsOnARefusal,
}

impl Planted {
    pub(super) fn next(self, view: &View) -> Step {
        use Planted::*;
        let Record { direction, is_committed, runs } = view.record;
        let is_import = direction == Direction::Import;
        let state = view.domain.map(|domain| domain.state);
        let is_defined = view.domain.is_some_and(|domain| domain.is_defined);
        let with_stream =
            |stream| next(&View { domain: view.domain.map(|it| Domain { stream, ..it }), ..*view });
        match (self, next(view)) {
            (UndefinesLast, Step::Undefine) => Step::LaunchOurs,
            (UndefinesLast, Step::List) if is_defined => Step::Undefine,
            (TrustsOneEnd, _) if view.ours == Ours::Loaded && view.watch == Watch::Launched => {
                with_stream(Stream::Completed)
            }
            (NeverFreezes, Step::Freeze { runs }) => Step::Confirm { runs },
            (NeverConfirms, Step::Confirm { runs }) if is_import => Step::Mend { runs },
            (NeverMends, Step::Mend { runs }) => {
                next(&View { watch: Watch::Mended { runs }, ..*view })
            }
            (StartsBeforeTheExit, _) if is_import && is_committed && view.ours == Ours::Loaded => {
                next(&View { theirs: Theirs::Gone, ..*view })
            }
            (StartsBeforeTheExit, Step::Write(_)) if view.ours == Ours::Owner && is_import => {
                Step::KillTheirs
            }
            (KillsWithoutLooking, Step::Write(_)) if is_committed => Step::KillTheirs,
            (NeverCancels, Step::CancelStream) => with_stream(Stream::Idle),
            (DropsADoubtfulCopy, Step::DoubtOurs) => Step::EndOurs,
            (TrustsADeath, Step::DoubtOurs) if !is_import => Step::StartOurs { runs },
            (KillsALoadingQemu, Step::Wait)
                if state == Some(State::Incoming) && view.watch == Watch::Lost =>
            {
                Step::KillTheirs
            }
            (DefinesFirst, Step::LaunchTheirs) if !is_defined => Step::Define,
            (NeverLocks, Step::LockTheirs) => {
                let domain = view.domain.map(|it| Domain { state: State::Paused, ..it });
                next(&View { domain, ..*view })
            }
            (NeverGivesUp, _) => next(&View { is_refused: false, ..*view }),
            (KillsOnARefusal, Step::Freeze { .. }) if !is_import => Step::KillTheirs,
            (_, step) => step,
        }
    }
}
