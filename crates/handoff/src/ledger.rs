//! What may be written to an attempt's record.
//!
//! A controller reads the record, applies one of these methods, and writes it back by
//! compare-and-swap. It tells nobody the [`Ruling`] until that write has succeeded.

use serde::{Deserialize, Serialize};

use crate::{Incarnation, Ruling, Side, Testimony, Verdict};

/// The part of an attempt's record on which safety rests.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Decision {
    /// The only incarnation that may choose the verdict. None if the record was rebuilt.
    chooser: Option<Incarnation>,
    /// The chooser, while it has lent its right to the destination. It is not the `chooser` then, so
    /// a controller that knows nothing of grants takes the record for an orphan, and is safe.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    grantor: Option<Incarnation>,
    /// The destination will act on no grant, so a claim that comes late gets none.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    disclaimed: bool,
    /// The final pause is near, on a ledger that may lose a grant when it restarts.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    may_lack_grant: bool,
    verdict: Option<Verdict>,
    /// The verdict rests only on hosts that know nothing, so it lets no copy run.
    presumed: bool,
    /// The last word of each host.
    source: Option<Testimony>,
    destination: Option<Testimony>,
}

impl Decision {
    /// A new attempt, recorded before either host hears of it.
    pub fn pending(incarnation: Incarnation) -> Self {
        Self { chooser: Some(incarnation), ..Self::rebuilt() }
    }

    /// An attempt that a host knows and the ledger does not. Absent never means aborted.
    pub fn rebuilt() -> Self {
        Self::default()
    }

    pub fn verdict(&self) -> Option<Verdict> {
        self.verdict
    }

    /// Whether a verdict may have been given and forgotten, so that the hosts must be questioned.
    pub fn is_orphan(&self, current: Incarnation) -> bool {
        self.verdict.is_none() && self.chooser.or(self.grantor) != Some(current)
    }

    /// Whether the destination has been told that it may run, and no verdict has followed yet.
    pub fn is_granted(&self) -> bool {
        self.verdict.is_none() && self.grantor.is_some()
    }

    /// Must be durable before a grant that is not. The record would otherwise pass for proof that
    /// the destination never ran.
    pub fn foresee_grant(&mut self, current: Incarnation) {
        self.may_lack_grant |= self.verdict.is_none() && !self.is_orphan(current);
    }

    /// Whether a restart may lose a grant without harm.
    pub fn foresees_grant(&self) -> bool {
        self.may_lack_grant
    }

    /// A verified destination asks to run, and may if this returns true.
    ///
    /// A grant is a commit that its holder can give back. It is nobody's outcome, and a later
    /// incarnation questions the hosts with or without it.
    pub fn claim(&mut self, current: Incarnation) -> bool {
        let is_open = self.verdict.is_none() && !self.disclaimed && !self.is_orphan(current);
        if is_open {
            (self.chooser, self.grantor) = (None, Some(current));
        }
        is_open
    }

    /// The destination has heard no answer to its claim, and will act on none.
    pub fn disclaim(&mut self) {
        if self.verdict.is_none() {
            self.disclaimed = true;
            self.chooser = self.chooser.or(self.grantor.take());
        }
    }

    /// The first proposal wins. Only a verified destination proposes a commit, and anyone an abort.
    /// Under a grant, no abort counts, and anyone may propose the commit.
    pub fn propose(&mut self, verdict: Verdict, current: Incarnation) {
        if self.is_granted() && verdict == Verdict::Aborted {
            return;
        }
        if !self.is_orphan(current) {
            self.verdict.get_or_insert(verdict);
        }
    }

    /// Records what a host said, and the verdict that follows from it. Facts outrank the record:
    /// a commit that nobody acted on, read from an old disk, can turn into an abort.
    ///
    /// The destination's `Nothing` counts only if it was asked after this record held the source's
    /// testimony or a verdict (see [`may_question`](Self::may_question)). Before that, its copy
    /// could still be on the way.
    pub fn hear(&mut self, side: Side, testimony: Testimony) {
        let last_word = match side {
            Side::Source => &mut self.source,
            Side::Destination => &mut self.destination,
        };
        // A late `Sealed` or a forgetful `Nothing` must not replace a fact.
        let replaces = match *last_word {
            None | Some(Testimony::Sealed) => true,
            Some(Testimony::Nothing) => testimony != Testimony::Sealed,
            Some(_) => false,
        };
        if replaces {
            *last_word = Some(testimony);
        }
        let (verdict, presumed) = match (self.source, self.destination) {
            (_, Some(Testimony::TookOver)) => (Verdict::Committed, false),
            (Some(Testimony::Kept), _) | (_, Some(Testimony::ShutOut)) => (Verdict::Aborted, false),
            _ if self.verdict.is_some() => return,
            // The guest may have run there, so the source's copy must not.
            (Some(Testimony::Sealed), Some(Testimony::Nothing)) => (Verdict::Committed, true),
            (_, Some(Testimony::Nothing)) if self.is_granted() || self.may_lack_grant => {
                (Verdict::Committed, true)
            }
            (Some(Testimony::Nothing), Some(Testimony::Nothing)) => (Verdict::Aborted, true),
            _ => return,
        };
        (self.verdict, self.presumed) = (Some(verdict), presumed);
    }

    /// Whether to question this host now, and [`hear`](Self::hear) its answer.
    ///
    /// Questioning ends a host's part in an undecided attempt, so a healthy one is aborted first.
    pub fn may_question(&self, side: Side, current: Incarnation) -> bool {
        let ready = match side {
            Side::Source => self.verdict.is_some() || self.is_orphan(current),
            Side::Destination => {
                self.verdict.is_some() || self.is_orphan(current) && self.source.is_some()
            }
        };
        ready && !self.has_finished(side)
    }

    /// Whether this host has nothing left of the attempt, so its room can be freed.
    pub fn has_finished(&self, side: Side) -> bool {
        let last_word = match side {
            Side::Source => self.source,
            Side::Destination => self.destination,
        };
        last_word.is_some_and(|testimony| testimony != Testimony::Sealed)
    }

    /// Whether both hosts have confirmed the verdict. Until then the record must be kept.
    pub fn is_settled(&self) -> bool {
        self.verdict.is_some()
            && self.has_finished(Side::Source)
            && self.has_finished(Side::Destination)
    }

    pub fn ruling(&self) -> Ruling {
        match (self.verdict, self.destination) {
            (None, _) => Ruling::Undecided,
            _ if self.presumed => Ruling::Stranded,
            (Some(Verdict::Aborted), _) => Ruling::Aborted,
            (Some(Verdict::Committed), None) => Ruling::Committed,
            (Some(Verdict::Committed), Some(Testimony::TookOver)) => Ruling::Activated,
            (Some(Verdict::Committed), Some(_)) => Ruling::Stranded,
        }
    }
}
