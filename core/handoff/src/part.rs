//! What a host daemon does next in an attempt.
//!
//! The rules read only the mark, the copy and the other host's word. A daemon that has just started
//! therefore finishes an attempt as the one that began it would have.

use std::time::Duration;

use crate::{Mark, Side, Word};

/// How long a verified destination waits to run, beyond a round trip. Its source may have been stopped for this long,
/// and cannot resume before the destination renounces.
pub const PATIENCE: Duration = Duration::from_millis(500);

/// What the daemon knows of its copy. Read it before the mark.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Condition {
    /// Its process takes part in the attempt, or may.
    Engaged,
    /// A destination's copy has had a final pause's pages. If the source dies sealed, they are all
    /// that is left of the guest's memory.
    Filled,
    /// A destination's copy has the source's state, and is being checked.
    Verifying,
    Verified,
    /// Its process has confirmed that it runs the guest, and has no more part in the attempt.
    Free,
    /// Its process lives, and has refused to go on.
    Broken,
    Gone,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Action {
    /// Until there is news, or this time.
    Wait(Option<Duration>),
    /// Swap the mark that was read for this one.
    Mark(Mark),
    /// Tell the source's process to take the guest back.
    Resume,
    /// Tell the process to go back to copying, and then call [`Part::note_reopened`].
    Reopen,
    /// Tell the destination's process to run, but look again at this time.
    Run(Option<Duration>),
    /// Write the copy to a file, check that, and only then swap the mark for [`Mark::Saved`].
    Save,
    /// The mark is damaged. Swap it for the one that the process's state lets the daemon assume.
    Restore,
    /// End the process.
    End,
    Done,
}

/// One host's part in one attempt. Times count from any fixed moment.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Part {
    side: Side,
    peer: Option<Word>,
    /// The other host's daemon is known to be down, and has said nothing since.
    is_alone: bool,
    is_called_off: bool,
    is_pledged: bool,
    /// When it stops waiting for the other host.
    limit: Option<Duration>,
    round_trip: Duration,
    may_reopen: bool,
    is_reopening: bool,
}

impl Part {
    pub fn new(side: Side) -> Self {
        Self {
            side,
            peer: None,
            is_alone: false,
            is_called_off: false,
            is_pledged: false,
            limit: None,
            round_trip: Duration::ZERO,
            may_reopen: false,
            is_reopening: false,
        }
    }

    /// Takes in the other host's word.
    pub fn hear(&mut self, word: Word) {
        self.peer = Some(word.merged_with(self.peer));
        self.is_alone = false;
    }

    /// The other host has refused a connection. Silence is not enough, since it may still hear.
    pub fn lose_peer(&mut self) {
        self.is_alone = true;
    }

    pub fn peer(&self) -> Option<Word> {
        self.peer
    }

    /// Ends the attempt if that is still this host's to do. Anybody may ask, at any time.
    pub fn call_off(&mut self) {
        self.is_called_off = true;
    }

    pub fn is_called_off(&self) -> bool {
        self.is_called_off
    }

    /// Gives up this copy's chance to run, so that an outcome can rest on this host's word alone.
    /// The mark must [allow it](Mark::can_pledge), and the next daemon must be told too.
    pub fn pledge(&mut self) {
        self.is_pledged = true;
    }

    pub fn is_pledged(&self) -> bool {
        self.is_pledged
    }

    /// Whether the source or the ledger must hear this mark before the copy runs. Otherwise they
    /// could not tell the run from a copy that was never verified, once this host has lost its marks.
    pub fn needs_witness(&self, mark: Mark) -> bool {
        mark == Mark::Revived && self.peer.is_none_or(|peer| peer.mark != Mark::Given)
    }

    /// Whether only its pledge keeps this copy from running. The other never ran, so this one's
    /// memory still goes with the guest's disks.
    pub fn saves_for_pledge(&self) -> bool {
        let never_ran = |peer: Word| match self.side {
            Side::Source => peer.mark == Mark::Dropped,
            Side::Destination => peer.died_stopped(),
        };
        self.is_pledged && self.peer.is_some_and(never_ran)
    }

    /// A source whose destination is not ready by then takes the guest back.
    pub fn give_by(&mut self, limit: Duration) {
        self.limit = Some(limit);
    }

    /// Whether a seal that comes too late leaves the attempt open for another. A source may allow it
    /// only if its destination does, and must not seal again before that has reopened too.
    pub fn allow_reopening(&mut self, is_allowed: bool) {
        self.may_reopen = is_allowed;
    }

    pub fn may_reopen(&self) -> bool {
        self.may_reopen
    }

    /// Call it before `Ready` is said outside the page stream. There a word may arrive at any later
    /// time, and would pass for that of the next seal.
    pub fn stand_by_ready(&mut self) {
        self.may_reopen = false;
    }

    /// The source has said on the page stream that its guest has gone on from the state that is here.
    pub fn hear_of_reopening(&mut self) {
        self.is_reopening = self.may_reopen;
        self.is_called_off |= !self.may_reopen;
    }

    /// The process has confirmed [`Action::Reopen`]. A destination's copy is then [`Condition::Filled`].
    pub fn note_reopened(&mut self) {
        (self.is_reopening, self.limit) = (false, None);
    }

    /// Go cannot come sooner than this after ready.
    pub fn allow_for(&mut self, round_trip: Duration) {
        self.round_trip = round_trip;
    }

    /// Whether only the other host's word can end this part, so that it must be asked for.
    pub fn depends_on_peer(mark: Mark) -> bool {
        matches!(mark, Mark::Given | Mark::Renounced)
    }

    pub fn is_late(&self, now: Duration) -> bool {
        self.limit.is_some_and(|limit| limit <= now)
    }

    pub fn next(&mut self, copy: Condition, mark: Mark, now: Duration) -> Action {
        if mark == Mark::Ready {
            self.limit.get_or_insert(now + self.round_trip + PATIENCE);
        }
        let is_late = self.is_late(now);
        if self.side == Side::Source {
            self.is_reopening |= is_late && self.may_reopen;
            // It has verified a state from which the guest has gone on.
            self.peer.take_if(|peer| mark == Mark::Open && peer.mark == Mark::Ready);
        }
        match (mark, copy, self.side) {
            (Mark::NoTrace, Condition::Gone, _) => Action::Done,
            (Mark::NoTrace, ..) => Action::Restore,
            (Mark::Left | Mark::Dropped | Mark::Saved, Condition::Gone, _) => Action::Done,
            (Mark::Left | Mark::Dropped | Mark::Saved, ..) => Action::End,
            (Mark::Kept | Mark::Ran, Condition::Free | Condition::Gone, _) => Action::Done,
            // It refuses because it has begun its next attempt.
            (Mark::Ran, Condition::Broken, _) => Action::Done,
            (.., Side::Source) => self.as_source(copy, mark, is_late),
            (.., Side::Destination) => self.as_destination(copy, mark, is_late),
        }
    }

    fn as_source(&self, copy: Condition, mark: Mark, is_late: bool) -> Action {
        let peer = self.peer.unwrap_or(Mark::Open.into());
        let gives_up = self.is_called_off || !matches!(peer.mark, Mark::Open | Mark::Ready);
        match mark {
            Mark::Frozen if copy == Condition::Gone && peer.mark == Mark::Ready => {
                Action::Mark(Mark::Given)
            }
            // The guest has gone on from a seal, whose state the destination may yet have to save.
            Mark::Open if copy == Condition::Gone && self.may_reopen => Action::Mark(Mark::Kept),
            // Its mark stays, and tells the destination whether the guest ran on.
            _ if copy == Condition::Gone => Action::Done,
            Mark::Open if gives_up => Action::Mark(Mark::Kept),
            Mark::Open | Mark::Frozen if self.is_reopening && !gives_up => Action::Reopen,
            Mark::Open => Action::Wait(None),
            Mark::Frozen if gives_up || is_late => Action::Mark(Mark::Recalled),
            Mark::Frozen if peer.mark == Mark::Ready => Action::Mark(Mark::Given),
            Mark::Frozen => Action::Wait(self.limit),
            Mark::Given => match peer.mark {
                Mark::Renounced | Mark::Dropped if !self.is_pledged => Action::Mark(Mark::Recalled),
                Mark::Renounced if !peer.finished => Action::Wait(None),
                Mark::Renounced | Mark::Dropped => Action::Save,
                Mark::Ran if !peer.died => Action::Mark(Mark::Left),
                // The guest may have run on there, so this copy must not.
                Mark::Ran | Mark::Saved | Mark::NoTrace => Action::Save,
                _ => Action::Wait(None),
            },
            // Even if it has refused: a source's `Saved` must mean that the other copy was verified.
            _ => Action::Resume,
        }
    }

    fn as_destination(&self, copy: Condition, mark: Mark, is_late: bool) -> Action {
        let peer = self.peer.unwrap_or(Mark::Open.into());
        let gives_up = self.is_called_off
            || peer.finished
            || !matches!(peer.mark, Mark::Open | Mark::Frozen | Mark::Given);
        // Nobody could take the guest back, so even a copy that is slow to start is its best hope.
        let is_needed = self.is_alone && peer.mark == Mark::Given && !gives_up;
        // Only the daemon that sealed the guest has its state. One that has told of a death may still.
        let awaits_state = peer.may_send_state() && (!self.is_alone || peer.died);
        match (mark, copy) {
            (_, Condition::Gone) => Action::Mark(Mark::Dropped),
            (Mark::Ready, _) if self.is_reopening => Action::Mark(Mark::Open),
            (Mark::Open, _) if self.is_reopening && gives_up => Action::Mark(Mark::Dropped),
            (Mark::Open, _) if self.is_reopening => Action::Reopen,
            (Mark::Open, Condition::Verified) if self.is_pledged => Action::Mark(Mark::Renounced),
            (Mark::Open, Condition::Verified) => Action::Mark(Mark::Ready),
            (Mark::Open, Condition::Filled) if awaits_state => Action::Wait(None),
            (Mark::Open, Condition::Filled) => Action::Mark(Mark::Dropped),
            (Mark::Open, Condition::Verifying) => Action::Wait(None),
            (Mark::Open, _) if gives_up || copy == Condition::Broken => Action::Mark(Mark::Dropped),
            (Mark::Open, _) => Action::Wait(None),
            // Both pledge only for a ledger that has lost writes unnoticed. One of them must yield.
            (Mark::Renounced, _) if peer.died_stopped() && self.is_pledged && !peer.pledged => {
                Action::Save
            }
            (Mark::Ready | Mark::Renounced, _) if peer.died_stopped() => {
                Action::Mark(Mark::Revived)
            }
            (Mark::Ready, _) if is_late && is_needed && copy != Condition::Broken => {
                Action::Run(None)
            }
            (Mark::Ready, _) if is_late || copy == Condition::Broken => {
                Action::Mark(Mark::Renounced)
            }
            (Mark::Ready, _) if peer.mark == Mark::Given => Action::Run(self.limit),
            (Mark::Ready, _) if gives_up => Action::Mark(Mark::Renounced),
            (Mark::Ready, _) => Action::Wait(self.limit),
            (Mark::Renounced, _) => match peer.mark {
                Mark::Kept if peer.has_resumed() => Action::Mark(Mark::Dropped),
                Mark::Kept if !peer.died => Action::Wait(None),
                // It had reopened.
                Mark::Open if peer.died => Action::Save,
                // The guest may have run on there, so this copy must not.
                Mark::Kept | Mark::Saved | Mark::NoTrace => Action::Save,
                _ => Action::Wait(None),
            },
            (Mark::Revived, Condition::Broken) => Action::Save,
            _ => Action::Run(None),
        }
    }
}
