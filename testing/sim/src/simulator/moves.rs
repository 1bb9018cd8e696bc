//! What really became of each attempt's two copies. P6 and `landed` are judged by this.

use stillpoint_checker::Nanos;
use stillpoint_handoff::{Decision, Mark, Side, Ticket, Word};

pub struct Move {
    pub ticket: Ticket,
    pub sealed: Option<Nanos>,
    /// The destination's copy had the source's checksum.
    pub is_verified: bool,
    /// Whose copy took the right to run after the seal.
    pub went_on: Option<Side>,
    /// Why a copy was ended in favour of a file, and that file's host.
    pub saved: Option<(&'static str, String)>,
    /// A client was told that it landed on its source.
    pub is_called_kept: bool,
    /// When the ledger had it as cleared and without an outcome.
    pub open_since: Option<Nanos>,
    /// The ledger has asked this host to pledge that its copy will not run.
    pledger: [bool; 2],
    copies: [Fate; 2],
}

#[derive(Default)]
pub struct Fate {
    pub has_begun: bool,
    /// Its process lives, stopped, with all of the guest.
    pub is_whole: bool,
    /// Its host has lost power, or was given up.
    pub has_no_trace: bool,
    /// Before that, the ledger had recorded that this copy can never run.
    pub is_ruled_out: bool,
    pub was_salvaged: bool,
}

impl Move {
    pub fn new(ticket: &Ticket) -> Self {
        Self {
            ticket: ticket.clone(),
            sealed: None,
            is_verified: false,
            went_on: None,
            saved: None,
            is_called_kept: false,
            open_since: None,
            pledger: [false; 2],
            copies: Default::default(),
        }
    }

    pub fn side_of(&self, host: &str) -> Option<Side> {
        Side::BOTH.into_iter().find(|side| side.host(&self.ticket) == host)
    }

    pub fn fate(&mut self, side: Side) -> &mut Fate {
        &mut self.copies[side as usize]
    }

    pub fn has_no_trace(&self, side: Side) -> bool {
        self.copies[side as usize].has_no_trace
    }

    pub fn was_salvaged(&self) -> bool {
        self.copies.iter().any(|copy| copy.was_salvaged)
    }

    /// Both copies have died before either went on, and neither is in a file.
    pub fn has_left_no_copy(&self) -> bool {
        self.went_on.is_none()
            && !self.was_salvaged()
            && self.copies.iter().all(|copy| !copy.is_whole)
    }

    pub fn note_record(&mut self, decision: &Decision) {
        for side in Side::BOTH {
            self.pledger[side as usize] |= decision.awaits_pledge(side);
        }
        let gave_up =
            matches!(decision.mark(Side::Destination), Some(Mark::Renounced | Mark::Dropped));
        let died = decision.word(Side::Source).is_some_and(Word::died_stopped);
        for (copy, is_ruled_out) in self.copies.iter_mut().zip([died, gave_up]) {
            copy.is_ruled_out |= is_ruled_out && !copy.has_no_trace;
        }
    }

    /// The engine ends a whole copy. The error says how that breaks P6.
    pub fn end_copy(&mut self, side: Side, has_file: bool) -> Result<(), &'static str> {
        let (own, other) = (&self.copies[side as usize], &self.copies[side.other() as usize]);
        let cause = match (self.went_on, has_file) {
            (Some(_), false) => return Ok(()),
            (None, false) if side == Side::Destination && other.is_whole => return Ok(()),
            (None, false) => return Err("is the last whole copy, and is ended unsaved"),
            (Some(_), true) if other.has_no_trace => {
                "the guest went on at a machine that then died"
            }
            (Some(_), true) => "the guest went on in a process that then died",
            (None, true) if own.has_no_trace => "its own host was given up",
            (None, true) if self.pledger[side as usize] && !other.is_whole => {
                "it had pledged the outcome, and the other copy died"
            }
            (None, true) if !other.has_no_trace => {
                return Err("is saved, though the other host knows that the guest never ran there");
            }
            (None, true) if other.is_ruled_out => {
                return Err("is saved, though the ledger knows that the other copy never ran");
            }
            (None, true) => {
                "the other machine died, and nobody knows that the guest never ran there"
            }
        };
        self.saved = Some((cause, side.host(&self.ticket).into()));
        Ok(())
    }
}
