//! What a host daemon does with a copy of a guest.
//!
//! These rules look only at the guest process's state and at a ruling. A daemon that has just
//! started therefore finishes an attempt exactly as the one that began it would have.

use stillpoint_runstate::{HoldKind, Order, State, Tenure};

use crate::{Ruling, Side, Testimony, Ticket, Verdict};

/// The next thing to do with a copy whose pages have stopped moving.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub enum Step {
    /// Ask the ledger for this verdict, and come back with its ruling. Silence means ask again.
    Propose(Verdict),
    /// Give the guest process this order.
    Order(Order),
    /// Save the copy as a snapshot, and only then give the order.
    Salvage(Order),
    /// The copy has no part in any attempt.
    Done,
}

/// `ruling` is the last word of the ledger on the attempt in `tenure`.
pub fn next_step(tenure: &Tenure, ruling: Ruling) -> Step {
    match (tenure, ruling) {
        (Tenure::Owner | Tenure::Ended, _) => Step::Done,

        // Neither has offered or verified anything, so neither has to ask.
        (Tenure::Leaving(ticket), _) => Step::Order(Order::Abandon(ticket.attempt)),
        (Tenure::Incoming(ticket), _) => Step::Order(Order::ShutOut(ticket.attempt)),

        (Tenure::Sealed(_), Ruling::Undecided | Ruling::Committed) => {
            Step::Propose(Verdict::Aborted)
        }
        (Tenure::Sealed(ticket), Ruling::Aborted) => Step::Order(Order::Unseal(ticket.attempt)),
        (Tenure::Sealed(ticket), Ruling::Activated) => {
            Step::Order(Order::Relinquish(ticket.attempt))
        }
        (Tenure::Sealed(ticket), Ruling::Stranded) => {
            Step::Salvage(Order::Relinquish(ticket.attempt))
        }

        (Tenure::Arrived(_), Ruling::Undecided) => Step::Propose(Verdict::Committed),
        (Tenure::Arrived(ticket), Ruling::Committed | Ruling::Activated) => {
            Step::Order(Order::Activate(ticket.attempt))
        }
        (Tenure::Arrived(ticket), Ruling::Aborted | Ruling::Stranded) => {
            Step::Order(Order::ShutOut(ticket.attempt))
        }
    }
}

/// The order that a questioned host gives before it testifies, so that its answer stays true.
///
/// `state` is that of the copy that [`is_party`] picks, and `ruling` comes with the question.
pub fn before_testifying(
    side: Side,
    ticket: &Ticket,
    state: &State,
    ruling: Ruling,
) -> Option<Order> {
    let takes_part = state.tenure.ticket() == Some(ticket);
    match (side, takes_part.then(|| next_step(&state.tenure, ruling))) {
        (_, Some(Step::Order(order))) => Some(order),
        // The ledger cannot choose, so the destination's process settles the matter: a commit that
        // is still in transit either gets there first or is refused.
        (Side::Destination, Some(Step::Propose(_))) => Some(Order::ShutOut(ticket.attempt)),
        // The order to begin may still be in transit.
        (Side::Source, None) => Some(Order::Abandon(ticket.attempt)),
        _ => None,
    }
}

/// Whether this copy of the ticket's guest is the one that the attempt concerns. A host can have
/// several: one that it keeps after a move, and the guest coming back.
pub fn is_party(side: Side, ticket: &Ticket, state: &State) -> bool {
    match side {
        Side::Source => {
            state.generation == ticket.generation
                && matches!(state.tenure, Tenure::Owner | Tenure::Leaving(_) | Tenure::Sealed(_))
        }
        Side::Destination => {
            state.tenure.ticket() == Some(ticket)
                || [state.arrived_by, state.shut_out].contains(&Some(ticket.attempt))
        }
    }
}

/// What a host says of a party to the attempt, from its `state` after an order. None while that
/// copy could still go either way, and for a source that has ended.
pub fn testimony(side: Side, ticket: &Ticket, state: &State) -> Option<Testimony> {
    let takes_part = state.tenure.ticket() == Some(ticket);
    match (side, &state.tenure) {
        (Side::Destination, _) if state.arrived_by == Some(ticket.attempt) => {
            Some(Testimony::TookOver)
        }
        (Side::Destination, _) if state.shut_out == Some(ticket.attempt) => {
            Some(Testimony::ShutOut)
        }
        (Side::Source, Tenure::Sealed(_)) if takes_part => Some(Testimony::Sealed),
        (Side::Source, _) if !takes_part && is_party(side, ticket, state) => Some(Testimony::Kept),
        _ => None,
    }
}

/// Whether this copy ended because its guest was deleted. One that was relinquished still shows its
/// final pause, so a daemon abandons an attempt before it deletes.
pub fn was_deleted(state: &State) -> bool {
    state.tenure == Tenure::Ended
        && state.shut_out.is_none()
        && state.hold_of(HoldKind::Migration).is_none()
}

/// What an accepted order lets its host say from then on.
pub fn testimony_of_order(order: &Order) -> Option<Testimony> {
    match order {
        Order::Abandon(_) | Order::Unseal(_) => Some(Testimony::Kept),
        Order::Activate(_) => Some(Testimony::TookOver),
        Order::ShutOut(_) => Some(Testimony::ShutOut),
        Order::Relinquish(_) => Some(Testimony::Nothing),
        _ => None,
    }
}
