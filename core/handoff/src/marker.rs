//! The marks that a guest process makes itself.
//!
//! Only the process marks that it runs, just before it does. So a daemon that finds it dead knows
//! whether it ran, and one that finds it frozen can take its leave away.

use std::sync::Arc;

use stillpoint_runstate::{AttemptId, Order, Refusal};

use crate::{Mark, MarkCell};

/// A process's hold on the mark of its latest attempt.
#[derive(Clone, Default)]
pub struct Marker(Option<(AttemptId, Arc<dyn MarkCell>)>);

impl Marker {
    pub fn new(attempt: AttemptId, cell: Arc<dyn MarkCell>) -> Self {
        Self(Some((attempt, cell)))
    }

    /// Makes the mark that `order` needs. After a refusal, the order must not be carried out.
    pub fn permit(&self, order: &Order) -> Result<(), Refusal> {
        let (attempt, from, to): (_, &[Mark], _) = match order {
            Order::Seal { attempt, .. } => (attempt, &[Mark::Open], Mark::Frozen),
            Order::Unseal(attempt) => (attempt, &[Mark::Frozen, Mark::Recalled], Mark::Kept),
            Order::Reopen(attempt) => (attempt, &[Mark::Frozen], Mark::Open),
            Order::Activate(attempt) => (attempt, &[Mark::Ready, Mark::Revived], Mark::Ran),
            _ => return Ok(()),
        };
        match &self.0 {
            Some((own, cell))
                if own == attempt
                    && (from.iter().any(|from| cell.replace(*from, to)) || cell.get() == to) =>
            {
                Ok(())
            }
            _ => Err(Refusal::WrongAttempt),
        }
    }

    /// The order by which a frozen source takes its guest back when its daemon is gone or silent.
    /// It needs a [`permit`](Self::permit) like any other.
    pub fn take_back(&self) -> Option<Order> {
        let (attempt, cell) = self.0.as_ref()?;
        matches!(cell.get(), Mark::Frozen | Mark::Recalled).then_some(Order::Unseal(*attempt))
    }
}
