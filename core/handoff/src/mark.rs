//! What each host has done in an attempt, and how it says so.

use serde::{Deserialize, Serialize};

use crate::Side;

/// A host's progress in one attempt. It is changed before the host acts or speaks. `Frozen` and
/// `Ready` can go back to `Open`, for another final pause, but no [`Word`] shows that.
///
/// ```text
/// source:       Open ─► Frozen ─► Given ─► Left, or Saved
///                 │        └─► Recalled ◄┘
///                 └─────► Kept ◄───┘
///
/// destination:  Open ─► Ready ─────────────────────► Ran
///                 ├────────┴─► Renounced ─► Revived ──┘
///                 └─► Dropped ◄───┴─► Saved
/// ```
///
/// The numbers are shared with guest processes of other builds, so they never change.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
#[repr(u32)]
pub enum Mark {
    /// Pages are moving, and the guest runs on the source.
    Open = 1,
    /// The source's copy is stopped, and its state may be on the way. It can still be taken back.
    Frozen = 2,
    /// The source has given up the right to run. Only the destination can give it back.
    Given = 3,
    /// The source wants the guest back, and its process has not resumed yet.
    Recalled = 4,
    /// The guest went on at the source.
    Kept = 5,
    /// The source ends its copy, because the destination ran.
    Left = 6,
    /// The destination's copy is whole and verified.
    Ready = 7,
    /// The destination ignores the source's go. It keeps its copy.
    Renounced = 8,
    /// The source's process died stopped, so the verified copy is to run.
    Revived = 9,
    /// The guest went on at the destination.
    Ran = 10,
    /// The destination's copy never ran, and never will.
    Dropped = 11,
    /// This host's copy is in a file, and will not run as it is.
    Saved = 12,
    /// The host has no mark, process or saved copy, or is retired. It may have had any of them.
    NoTrace = 13,
}

impl Mark {
    pub fn from_number(number: u32) -> Option<Self> {
        use Mark::*;
        [Open, Frozen, Given, Recalled, Kept, Left, Ready, Renounced, Revived, Ran, Dropped, Saved]
            .into_iter()
            .find(|mark| *mark as u32 == number)
    }

    /// Whether no other mark can follow it.
    pub fn is_final(self) -> bool {
        matches!(self, Self::Kept | Self::Left | Self::Ran | Self::Dropped | Self::Saved)
    }

    /// Whether this side can say it.
    pub fn is_of(self, side: Side) -> bool {
        match self {
            Self::Open | Self::Saved | Self::NoTrace => true,
            Self::Frozen | Self::Given | Self::Recalled | Self::Kept | Self::Left => {
                side == Side::Source
            }
            _ => side == Side::Destination,
        }
    }

    /// Whether a host with this mark has lost the guest, once its copy's process is dead.
    /// `has_gone_on` says that the guest has since left that process, or been deleted.
    pub fn is_loss(self, side: Side, has_gone_on: impl FnOnce() -> bool) -> bool {
        match self {
            Self::Kept | Self::Ran => !has_gone_on(),
            _ => side == Side::Source && !self.is_final(),
        }
    }

    /// Whether a host at this mark can pledge the outcome: a source a commit, a destination an abort.
    pub fn can_pledge(self, side: Side) -> bool {
        match side {
            Side::Source => self == Self::Given,
            Side::Destination => matches!(self, Self::Open | Self::Renounced),
        }
    }

    /// Rises along each side's path.
    fn stage(self) -> u8 {
        match self {
            Self::Open => 0,
            Self::Frozen | Self::Ready | Self::NoTrace => 1,
            Self::Given | Self::Renounced => 2,
            Self::Recalled | Self::Revived => 3,
            Self::Kept | Self::Left | Self::Ran | Self::Dropped | Self::Saved => 4,
        }
    }

    /// Whether the guest has been stopped for this attempt, or may have been, and is not yet known
    /// to have gone on.
    pub fn is_in_doubt(self) -> bool {
        self.stage() >= 2 && !self.is_final()
    }
}

/// Where a mark is kept. A guest process and its daemon share it, and it outlives both.
pub trait MarkCell: Send + Sync {
    fn get(&self) -> Mark;

    /// Compares and swaps.
    fn replace(&self, old: Mark, new: Mark) -> bool;
}

/// What a host says of its own part. However late it arrives, it runs no guest twice.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Word {
    pub mark: Mark,
    /// The copy's process was dead before the mark was read, and the guest had neither moved on nor
    /// been deleted.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub died: bool,
    /// The host has nothing left to do, and holds no room for the attempt.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub finished: bool,
    /// This host's copy will not run, whatever becomes of the other.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub pledged: bool,
}

impl From<Mark> for Word {
    fn from(mark: Mark) -> Self {
        Self { mark, died: false, finished: mark == Mark::NoTrace, pledged: false }
    }
}

impl Word {
    /// What others are told. A source that lives may yet reopen, so it keeps its seal to itself.
    pub fn in_public(self) -> Self {
        if self == Mark::Frozen.into() { Mark::Open.into() } else { self }
    }

    /// The word of a host that has pledged. Such a source is as good as dead to its destination,
    /// and says so, which makes a destination of version 0.3 obey too.
    pub fn with_pledge(self, side: Side) -> Self {
        let pledged = self.mark.can_pledge(side) || self.mark == Mark::Saved;
        Self { pledged, died: self.died || self.mark == Mark::Given, ..self }
    }

    /// Whether the source's process died while it was stopped for this attempt. Only that process
    /// could have resumed the guest, so the destination's verified copy is the newest.
    pub fn died_stopped(self) -> bool {
        self.died && matches!(self.mark, Mark::Frozen | Mark::Given | Mark::Recalled)
    }

    /// Whether the source may be sealed, or about to be. It then sends its state until its process
    /// has the guest back, even if that process hangs or dies.
    pub fn may_send_state(self) -> bool {
        let is_open = self.mark == Mark::Open && !self.died;
        !self.finished && (is_open || matches!(self.mark, Mark::Frozen | Mark::Recalled))
    }

    /// Whether the source's process has confirmed that it runs the guest. `Kept` alone does not say
    /// so: for a process of version 0.2 the daemon marks it, before it gives the order.
    pub fn has_resumed(self) -> bool {
        self.mark == Mark::Kept && self.finished && !self.died
    }

    /// What is known of a host that said `earlier` and now this, in whichever order it spoke.
    pub fn merged_with(mut self, earlier: Option<Self>) -> Self {
        // Only a death ends a sealed source's part, though one of version 0.3 may not say so.
        self.died |= self.finished && Self { died: true, ..self }.died_stopped();
        let Some(earlier) = earlier else { return self };
        // These stay true of a host that has forgotten them. Any other may have been overtaken.
        let lasts = |word: Self| word.mark.is_final() || word.mark == Mark::Renounced || word.died;
        match (earlier, self) {
            (Self { mark: Mark::NoTrace, .. }, other)
            | (other, Self { mark: Mark::NoTrace, .. }) => match lasts(other) {
                true => Self { died: true, finished: true, ..other },
                false => Mark::NoTrace.into(),
            },
            _ if earlier.mark == self.mark => Self {
                mark: self.mark,
                died: self.died || earlier.died,
                finished: self.finished || earlier.finished,
                pledged: self.pledged || earlier.pledged,
            },
            // A host that has lost its marks still finds the file of a save that was overtaken.
            (Self { mark: Mark::Saved, .. }, other) | (other, Self { mark: Mark::Saved, .. })
                if other.mark.is_final() =>
            {
                Self { died: true, finished: true, ..other }
            }
            _ if self.mark.stage() > earlier.mark.stage() => self,
            _ => earlier,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn merged(words: &[Word]) -> Word {
        words.iter().fold(None, |known, word| Some(word.merged_with(known))).unwrap()
    }

    #[test]
    fn a_late_word_does_not_replace_a_newer_one() {
        let [given, kept] = [Mark::Given, Mark::Kept].map(Word::from);
        assert_eq!(merged(&[kept, given]), kept);
        assert_eq!(merged(&[given, kept]), kept);
    }

    #[test]
    fn a_host_that_has_lost_its_marks_is_held_only_to_those_that_could_not_change() {
        let gone = Word::from(Mark::NoTrace);
        assert_eq!(merged(&[Mark::Ready.into(), gone]), gone);
        assert_eq!(merged(&[Mark::Given.into(), gone]), gone);
        let ran_and_died = Word { died: true, finished: true, ..Mark::Ran.into() };
        assert_eq!(merged(&[Mark::Ran.into(), gone]), ran_and_died);
        assert_eq!(merged(&[gone, Mark::Ran.into()]), ran_and_died);
    }
}
