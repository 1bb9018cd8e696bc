//! Seals that are taken back, and the page stream on which the hosts say so.

use stillpoint_handoff::part::Condition;
use stillpoint_handoff::{Mark, Side};

use super::world::{Attempt, Role, Seat, World};

impl World {
    /// Whether it has said ready only on the page stream, where that cannot pass for a later one.
    pub fn keeps_ready_to_itself(&self, seat: Seat) -> bool {
        let role = self.role(seat);
        role.mark == Some(Mark::Ready) && role.part.as_ref().is_some_and(|it| it.rules.may_reopen())
    }

    /// The host is about to answer a question.
    pub fn stand_by_ready(&mut self, seat: Seat) {
        if let Role { mark: Some(Mark::Ready), part: Some(part), said, .. } = self.role_mut(seat) {
            part.rules.stand_by_ready();
            said.insert(Mark::Ready.into());
        }
    }

    pub fn read_stream(&mut self, seat: Seat) -> Option<()> {
        let Attempt { says_ready, says_reopening, roles, .. } = &mut self.attempts[seat.0];
        let part = roles[seat.1 as usize].part.as_mut().filter(|it| it.is_own)?;
        match seat.1 {
            Side::Source => says_ready.then(|| part.rules.hear(Mark::Ready.into())),
            Side::Destination => {
                (*says_ready && *says_reopening).then(|| part.rules.hear_of_reopening())
            }
        }
    }

    /// A process has read the order, and the daemon that gave it may still live.
    pub fn note_reopening(&mut self, seat: Seat, is_obeyed: bool, is_awaited: bool) {
        let attempt = &mut self.attempts[seat.0];
        match seat.1 {
            Side::Source => attempt.facts.is_seal_void |= is_obeyed,
            Side::Destination => attempt.facts.was_verified &= !is_obeyed,
        }
        let part = attempt.roles[seat.1 as usize].part.as_mut().filter(|_| is_awaited);
        let Some(part) = part else { return };
        if !is_obeyed {
            return part.rules.call_off();
        }
        part.rules.note_reopened();
        if seat.1 == Side::Source {
            (part.hold, attempt.says_reopening) = (None, true);
            self.reopenings_left -= 1;
            return;
        }
        if part.condition == Condition::Verified {
            part.condition = Condition::Filled;
        }
        (attempt.parcel, attempt.says_ready, attempt.says_reopening) = (None, false, false);
        (attempt.facts.was_reopened, attempt.facts.is_seal_void) = (true, false);
    }
}
