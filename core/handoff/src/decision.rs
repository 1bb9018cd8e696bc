//! What the ledger records of an attempt. No host runs a copy on its word.
//!
//! A controller reads the record, applies one of these methods, and writes it back by
//! compare-and-swap.

use serde::{Deserialize, Deserializer, Serialize};

use crate::{Incarnation, Mark, Side, Verdict, Word};

/// Where an attempt left its guest.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Landing {
    Source,
    Destination,
    Saved,
    Lost,
    /// The guest has gone on or been deleted, and neither host remembers this attempt.
    Unknown,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Decision {
    /// The incarnation that recorded or adopted it. No other knows whether it was cleared.
    recorder: Option<Incarnation>,
    /// Whether the source may have stopped the guest. Format 1 has no clearance.
    #[serde(default = "in_format_1")]
    cleared: bool,
    /// It began without marks, so its source's `Given` is assumed, and proves no verified copy.
    #[serde(default = "in_format_1")]
    unmarked: bool,
    /// An earlier incarnation began it, and may have asked the destination for its pledge.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    adopted: bool,
    /// Both hosts are to end it if they can.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    called_off: bool,
    /// The one host that may be asked to pledge the outcome.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    arbiter: Option<Side>,
    /// The destination was about to run the guest of a dead source. Its mark may be lost since.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    revived: bool,
    /// The source has lost its mark, and with it any revival that it had witnessed.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    unwitnessed: bool,
    verdict: Option<Verdict>,
    #[serde(deserialize_with = "read_word")]
    source: Option<Word>,
    #[serde(deserialize_with = "read_word")]
    destination: Option<Word>,
    /// Set if the guest went on at neither host.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    closed: Option<Landing>,
}

impl Decision {
    /// A new attempt, recorded before either host hears of it.
    pub fn pending(incarnation: Incarnation) -> Self {
        Self { recorder: Some(incarnation), ..Self::rebuilt() }
    }

    /// An attempt that a host knows and the ledger does not. Absent never means aborted.
    pub fn rebuilt() -> Self {
        Self {
            recorder: None,
            cleared: false,
            unmarked: false,
            adopted: false,
            called_off: false,
            arbiter: None,
            revived: false,
            unwitnessed: false,
            verdict: None,
            source: None,
            destination: None,
            closed: None,
        }
    }

    /// Lets the source stop the guest, if this returns true. From then on only the hosts can say
    /// how the attempt ends.
    pub fn clear(&mut self, current: Incarnation) -> bool {
        let is_wanted = self.verdict.is_none() && !self.called_off && !self.is_orphan(current);
        self.cleared |= is_wanted;
        is_wanted
    }

    /// Aborts an attempt that cannot have been cleared. Of any other, asks the hosts to end it.
    pub fn call_off(&mut self, current: Incarnation) {
        if self.verdict.is_none() && !self.cleared && !self.is_orphan(current) {
            self.verdict = Some(Verdict::Aborted);
        }
        self.ask_hosts_to_end();
    }

    /// Calls off an attempt whose clearance the ledger may have lost unnoticed.
    pub fn ask_hosts_to_end(&mut self) {
        self.called_off |= self.verdict.is_none();
    }

    /// Whether it is another incarnation's, and was still wanted as far as this one knows.
    pub fn may_adopt(&self, current: Incarnation) -> bool {
        self.recorder.is_some() && self.is_orphan(current) && !self.is_over() && !self.unmarked
    }

    /// Makes it this incarnation's, if this returns true. Both `words`, and the source's answer
    /// whether it `may_be_cleared`, must have been asked for in this incarnation.
    pub fn adopt(&mut self, current: Incarnation, words: [Word; 2], may_be_cleared: bool) -> bool {
        let is_wanted = self.may_adopt(current) && words == [Mark::Open.into(); 2];
        if is_wanted {
            (self.recorder, self.adopted) = (Some(current), true);
            self.cleared |= may_be_cleared;
        }
        is_wanted
    }

    pub fn is_adopted(&self) -> bool {
        self.adopted
    }

    /// Records a host's word, and the outcome if that settles it. The first outcome stands.
    pub fn hear(&mut self, side: Side, word: Word) {
        let known = match side {
            Side::Source => &mut self.source,
            Side::Destination => &mut self.destination,
        };
        *known = Some(word.merged_with(*known));
        self.unwitnessed |= (side, word.mark) == (Side::Source, Mark::NoTrace)
            && self.source.is_some_and(Word::died_stopped);
        self.revived |= word.mark == Mark::Revived;
        self.cleared |=
            !matches!(word.mark, Mark::Open | Mark::Kept | Mark::Dropped | Mark::NoTrace);
        let verdict = match self.landed() {
            Some(Landing::Destination) => Verdict::Committed,
            Some(Landing::Source) => Verdict::Aborted,
            _ if word.pledged && side == Side::Source => Verdict::Committed,
            _ if word.pledged || self.never_ran_there() => Verdict::Aborted,
            _ if self.mark(Side::Source) == Some(Mark::Saved) && !self.unmarked => {
                Verdict::Committed
            }
            _ => return,
        };
        self.verdict.get_or_insert(verdict);
    }

    /// Records that the source has heard the destination say [`Mark::Revived`].
    pub fn hear_of_revival(&mut self) {
        (self.revived, self.cleared) = (true, true);
    }

    /// Records that a daemon has run since before the attempt, and has no trace of it.
    ///
    /// A destination's is no `Dropped`, on which a source would resume: its next daemon may still
    /// be given a copy.
    pub fn never_began(&mut self, side: Side) {
        let mark = if side == Side::Source { Mark::Kept } else { Mark::NoTrace };
        self.hear(side, Word { finished: true, ..mark.into() });
        self.verdict.get_or_insert(Verdict::Aborted);
    }

    /// Records a proof that is no host's mark: it was never cleared, or a host that has lost its
    /// mark had noted the abort.
    pub fn prove_abort(&mut self) {
        self.verdict.get_or_insert(Verdict::Aborted);
    }

    /// The deadline has come. One host's word will do if the source can never have the guest back.
    pub fn expire(&mut self) {
        let has_died_given = self.source.is_some_and(|it| it.died && it.mark == Mark::Given);
        if self.mark(Side::Destination) == Some(Mark::Revived) || has_died_given && !self.unmarked {
            self.verdict.get_or_insert(Verdict::Committed);
        }
    }

    /// Whether this host may become the arbiter. There is one at most, or their pledges would
    /// contradict each other. Another incarnation may have had the source, unless the destination
    /// has yet to say ready. A destination whose source has died stopped is not asked, since only it
    /// can keep the guest alive.
    pub fn may_appoint(&self, side: Side, current: Incarnation) -> bool {
        self.called_off
            && self.is_undecided()
            && self.arbiter.is_none()
            && (!self.is_orphan(current) || self.mark(side) == Some(Mark::Open))
            && (!self.adopted || side == Side::Destination)
            && !self.unmarked
            && !self.source.is_some_and(Word::died_stopped)
            && self.word(side).is_some_and(|word| !word.finished && word.mark.can_pledge(side))
    }

    /// The deadline has come, and this host has just been heard. Its pledge is to give the outcome.
    pub fn appoint(&mut self, side: Side, current: Incarnation) {
        if self.may_appoint(side, current) {
            self.arbiter = Some(side);
        }
    }

    /// Whether this host is to be asked for its pledge.
    pub fn awaits_pledge(&self, side: Side) -> bool {
        self.verdict.is_none() && self.arbiter == Some(side)
    }

    /// Whether the guest went on at neither host, and the attempt waits for [`close`](Self::close).
    /// Only the hosts' words count, since a ledger can lose a clearance unnoticed.
    pub fn is_stranded(&self) -> bool {
        // A source may have taken a seal back, and died while the destination had all of it.
        let may_yet_save = self.cleared
            && !matches!(self.mark(Side::Destination), Some(Mark::Dropped | Mark::Saved));
        self.landed().is_none()
            && self.has_finished(Side::Source)
            && (self.never_ran_there() && !may_yet_save || self.has_finished(Side::Destination))
    }

    /// Whether the source must be asked once more before that. It may have heard of a revival since
    /// its last word, and the destination that could tell has no trace.
    pub fn awaits_witness(&self) -> bool {
        self.verdict.is_none()
            && !self.revived
            && self.has_finished(Side::Destination)
            && self.source.is_some_and(|it| it.died_stopped() && it.mark != Mark::Given)
    }

    /// Ends a stranded attempt. `is_lost` says that no host has the guest, and that it made no
    /// later move.
    pub fn close(&mut self, is_lost: bool, current: Incarnation) {
        self.close_in_doubt(is_lost);
        // A destination revives a guest that was not given only before a witness, which may have been
        // an earlier incarnation.
        let was_never_given =
            self.source.is_some_and(|it| it.died_stopped() && it.mark != Mark::Given);
        let has_not_run = !self.cleared || was_never_given && !self.unwitnessed;
        if self.closed.is_some() && is_lost && has_not_run && !self.is_orphan(current) {
            self.verdict.get_or_insert(Verdict::Aborted);
        }
    }

    /// The same for a ledger that may have lost the clearance, or a revival.
    pub fn close_in_doubt(&mut self, is_lost: bool) {
        let is_saved = Side::BOTH.iter().any(|side| self.mark(*side) == Some(Mark::Saved));
        if self.is_stranded() {
            self.closed = Some(match (is_lost, is_saved) {
                (true, true) => Landing::Saved,
                (true, false) => Landing::Lost,
                (false, _) => Landing::Unknown,
            });
            if self.revived {
                self.verdict.get_or_insert(Verdict::Committed);
            }
        }
    }

    /// Ends a stranded attempt whose guest was deleted on its source, at the same generation.
    pub fn close_on_source(&mut self) {
        if self.is_stranded() && self.verdict == Some(Verdict::Aborted) {
            self.closed = Some(Landing::Source);
        }
    }

    /// The same if the source had noted that it kept the guest. A saved copy must still be shown.
    pub fn close_as_kept(&mut self) {
        if self.mark(Side::Destination) != Some(Mark::Saved) {
            self.close_on_source();
        }
    }

    /// The side whose pledge has made it save a copy that lacks nothing, since the other never ran.
    /// That is recovered without an operator.
    pub fn saved_for_pledge(&self) -> Option<Side> {
        self.saves_for_pledge().filter(|side| self.mark(*side) == Some(Mark::Saved))
    }

    /// The same, though that side may have yet to say that it has saved.
    pub fn saves_for_pledge(&self) -> Option<Side> {
        let is_latest = |side| match side {
            Side::Source => self.never_ran_there(),
            Side::Destination => self.source.is_some_and(Word::died_stopped),
        };
        let saves = |word: Word| word.pledged && (word.mark == Mark::Saved || !word.finished);
        Side::BOTH.into_iter().find(|side| self.word(*side).is_some_and(saves) && is_latest(*side))
    }

    pub fn verdict(&self) -> Option<Verdict> {
        self.verdict
    }

    /// It follows the hosts' marks, and never the outcome.
    pub fn landed(&self) -> Option<Landing> {
        match (self.mark(Side::Source), self.mark(Side::Destination)) {
            (_, Some(Mark::Ran)) | (Some(Mark::Left), _) => Some(Landing::Destination),
            (Some(Mark::Kept), _) => Some(Landing::Source),
            _ => self.closed,
        }
    }

    pub fn word(&self, side: Side) -> Option<Word> {
        match side {
            Side::Source => self.source,
            Side::Destination => self.destination,
        }
    }

    /// A host's recorded word, if the other may still act on it. `Ran` and `Kept` would end a copy,
    /// which may be the last by now, so only their host can say them. That is, unless the guest
    /// `has_gone_on` to a later generation or has been deleted.
    pub fn word_to_pass_on(&self, side: Side, has_gone_on: bool) -> Option<Word> {
        let word = self.word(side)?;
        match word.mark {
            Mark::Ran | Mark::Kept if has_gone_on => {
                Some(Word { died: false, finished: true, ..word })
            }
            Mark::Ran | Mark::Kept => word.died.then_some(word),
            _ => Some(word),
        }
    }

    pub fn mark(&self, side: Side) -> Option<Mark> {
        self.word(side).map(|word| word.mark)
    }

    pub fn is_cleared(&self) -> bool {
        self.cleared
    }

    /// Whether the hosts are to be told to end it, and asked until they have.
    pub fn is_over(&self) -> bool {
        self.called_off || self.verdict.is_some()
    }

    /// Whether another incarnation recorded it, and may have cleared it unknown to this one.
    pub fn is_orphan(&self, current: Incarnation) -> bool {
        self.recorder != Some(current)
    }

    /// Whether it has no outcome, and may still get one.
    pub fn is_undecided(&self) -> bool {
        self.verdict.is_none() && !Side::BOTH.iter().all(|side| self.has_finished(*side))
    }

    /// Whether it has been closed without an outcome, since nobody who knew is left.
    pub fn is_outcome_unknown(&self) -> bool {
        self.verdict.is_none() && self.closed.is_some()
    }

    /// Whether pages may still be moving.
    pub fn is_in_flight(&self) -> bool {
        let is_past_copying = |word: Word| word.finished || word.mark.is_in_doubt();
        self.verdict.is_none()
            && !self.source.is_some_and(is_past_copying)
            && !self.destination.is_some_and(|word| word.mark.is_in_doubt())
    }

    /// Whether the guest may yet turn out to be on the destination.
    pub fn is_in_transit(&self) -> bool {
        let was_never_cleared = !self.cleared && self.verdict == Some(Verdict::Aborted);
        self.landed().is_none()
            && !was_never_cleared
            && !self.never_ran_there()
            && !Side::BOTH.iter().all(|side| self.has_finished(*side))
    }

    /// Whether it neither moved the guest nor left a copy of it, so that an older copy is still the last.
    pub fn is_fruitless(&self) -> bool {
        let is_dropped = self.mark(Side::Destination) == Some(Mark::Dropped);
        self.verdict == Some(Verdict::Aborted)
            && self.landed().map_or(is_dropped, |landed| landed == Landing::Lost)
    }

    fn never_ran_there(&self) -> bool {
        matches!(self.mark(Side::Destination), Some(Mark::Dropped | Mark::Saved))
            || self.source.is_some_and(|word| word.died && word.mark == Mark::Open)
    }

    /// Whether the destination was allowed to run the guest, and nothing shows that it has not.
    pub fn may_have_run_there(&self, current: Incarnation) -> bool {
        let is_given = self.mark(Side::Source) == Some(Mark::Given);
        (self.cleared || is_given || self.is_orphan(current))
            && self.landed() != Some(Landing::Source)
            && !self.never_ran_there()
    }

    /// Whether this host has nothing left of the attempt, so its room can be freed.
    pub fn has_finished(&self, side: Side) -> bool {
        self.word(side).is_some_and(|word| word.finished)
    }

    /// Until then the record, and the hosts' marks, must be kept.
    pub fn is_settled(&self) -> bool {
        self.landed().is_some() && Side::BOTH.iter().all(|side| self.has_finished(*side))
    }
}

fn in_format_1() -> bool {
    true
}

/// Also reads format 1, in which a host's word was a name.
fn read_word<'a, D: Deserializer<'a>>(input: D) -> Result<Option<Word>, D::Error> {
    #[derive(Deserialize)]
    #[serde(untagged)]
    enum Stored {
        Word(Word),
        Named(Name),
    }
    #[derive(Deserialize)]
    #[serde(rename_all = "snake_case")]
    enum Name {
        Kept,
        Sealed,
        TookOver,
        ShutOut,
        Nothing,
    }
    let finished = |mark: Mark| Word { finished: true, ..mark.into() };
    Ok(Option::deserialize(input)?.map(|stored| match stored {
        Stored::Word(word) => word,
        Stored::Named(Name::Kept) => finished(Mark::Kept),
        Stored::Named(Name::Sealed) => Mark::Frozen.into(),
        Stored::Named(Name::TookOver) => finished(Mark::Ran),
        Stored::Named(Name::ShutOut) => finished(Mark::Dropped),
        Stored::Named(Name::Nothing) => finished(Mark::NoTrace),
    }))
}
