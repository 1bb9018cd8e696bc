//! What a guest process's own state shows, where no mark says more.

use stillpoint_runstate::{HoldKind, State, Tenure, Ticket};

use crate::{Mark, Side};

/// The mark to assume for a copy that has none: it began under a build without marks, or its
/// daemon died before it made one. None if the attempt does not concern this copy.
///
/// It assumes the worst. A sealed source may have said go, and a destination has no leave to run.
pub fn assumed_mark(side: Side, ticket: &Ticket, state: &State) -> Option<Mark> {
    let takes_part = state.tenure.ticket() == Some(ticket);
    match (side, &state.tenure) {
        (Side::Source, Tenure::Sealed(_)) if takes_part => Some(Mark::Given),
        (Side::Source, Tenure::Owner | Tenure::Leaving(_) | Tenure::Sealed(_)) => {
            (state.generation == ticket.generation).then_some(Mark::Kept)
        }
        // It is asked as a source only after it has run, which its daemon may not have seen yet.
        (Side::Source, Tenure::Arrived(last)) => {
            (last.generation + 1 == ticket.generation).then_some(Mark::Kept)
        }
        (Side::Destination, Tenure::Arrived(_)) if takes_part => Some(Mark::Renounced),
        (Side::Destination, _) if state.arrived_by == Some(ticket.attempt) => Some(Mark::Ran),
        (Side::Destination, _) => {
            (takes_part || state.shut_out == Some(ticket.attempt)).then_some(Mark::Dropped)
        }
        (Side::Source, _) => None,
    }
}

/// Whether this copy ended because its guest was deleted. One that ended after a move still shows
/// its final pause, so a daemon abandons an attempt before it deletes.
pub fn was_deleted(state: &State) -> bool {
    state.tenure == Tenure::Ended
        && state.shut_out.is_none()
        && state.hold_of(HoldKind::Migration).is_none()
}
