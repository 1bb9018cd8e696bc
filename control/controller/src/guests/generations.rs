//! How far a lost guest has got. A generation that was allowed to run has run, until its host denies it.

use stillpoint_state::records::GuestRecord;
use stillpoint_state::view::View;

use super::survey::Survey;

pub struct Generations {
    /// The highest in which it may have answered a caller. Stops of a lower one are in doubt.
    pub possible: u64,
    /// The highest that any order or host has named. A new start must pass it.
    pub named: u64,
}

impl Survey {
    /// A host that answers shows what it has run, by its copy of the guest's stops.
    pub fn lacks_word_of(&self, view: &View, host: &str) -> bool {
        self.off.contains(host)
            || self.unanswered.contains_key(host)
            || view.host_is(host, |it| it.intent.retired)
    }

    pub fn generations(&self, view: &View, guest: &GuestRecord) -> Generations {
        let is_unheard = |host: &String| self.lacks_word_of(view, host);
        // The ledger may be old.
        let known =
            self.traces.values().map(|it| it.outdated_below).fold(guest.generation, u64::max);
        let moves = view.losses.attempts(guest.facts.id).map(|id| &view.attempts[&id]);
        let moved = (moves.chain(view.open_attempts(guest.facts.id)))
            .filter(|it| it.decision.may_have_run_there(view.incarnation))
            .map(|it| (it.ticket().generation + 1, is_unheard(&it.ticket().to)));
        let ordered = guest.trail.iter().map(|it| (it.generation, it.tried.iter().any(is_unheard)));
        let is_recovering = guest.recovering_on.iter().any(is_unheard);
        let claimed = self.traces.values().map(|it| (it.claimed, is_recovering));
        let copied = self.copies_of_stops().newest().map(|it| (it.generation, true));

        let mut highest = Generations { possible: known, named: known };
        for (generation, may_have_run) in moved.chain(ordered).chain(claimed).chain(copied) {
            highest.named = highest.named.max(generation);
            if may_have_run {
                highest.possible = highest.possible.max(generation);
            }
        }
        highest
    }
}
