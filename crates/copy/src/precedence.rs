//! Keeps later copies off a path that is slower than the link's limit says.
//!
//! The schedule sees only the limit. Under it, or without one, copies share whatever the network
//! and the hosts can really carry, and could all miss deadlines that each would have met alone.

use std::time::Duration;

/// A copy that stops making progress holds up the others for no longer than this.
const LEASE: Duration = Duration::from_secs(1);

/// A copy's deadline, and its name to break ties.
pub type Place = (Duration, u128);

/// Times count from any one moment.
#[derive(Debug, Default)]
pub struct Precedence {
    /// The earliest copy that is short of time, and when its word lapses.
    pressed: Option<(Place, Duration)>,
}

impl Precedence {
    /// A first round has made progress, and at its present rate `needs` this much longer.
    pub fn note_progress(&mut self, place: Place, needs: Duration, now: Duration) {
        if needs > place.0.saturating_sub(now) / 2 && !self.must_wait(place, now) {
            self.pressed = Some((place, now + LEASE));
        }
    }

    /// The copy's first round is over, one way or another.
    pub fn leave(&mut self, place: Place) {
        self.pressed.take_if(|(pressed, _)| *pressed == place);
    }

    /// Whether a first round should begin no batch for now.
    pub fn must_wait(&self, place: Place, now: Duration) -> bool {
        self.pressed.is_some_and(|(pressed, until)| pressed < place && now < until)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn later_copies_wait_only_while_an_earlier_one_is_short_of_time_and_moving() {
        let (mut precedence, s) = (Precedence::default(), Duration::from_secs);
        let (earlier, this, later) = ((s(9), 0), (s(10), 1), (s(10), 2));
        precedence.note_progress(this, s(4), s(0));
        assert!(!precedence.must_wait(later, s(0)));
        precedence.note_progress(this, s(4), s(3));
        precedence.note_progress(later, s(60), s(3));
        let waits = [earlier, this, later].map(|place| precedence.must_wait(place, s(3)));
        assert_eq!(waits, [false, false, true]);
        assert!(!precedence.must_wait(later, s(4)));
        precedence.leave(this);
        assert!(!precedence.must_wait(later, s(3)));
    }
}
