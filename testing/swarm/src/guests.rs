//! The run state of a lightweight host's guests. Each gets a real authority at its first command.

use std::collections::BTreeMap;

use stillpoint_handoff::{GuestId, Ticket};
use stillpoint_protocol::Attempt;
use stillpoint_runstate::{Answer, Authority, Order, Parcel, Refusal, Request};
use tokio::time::Instant;

/// Receipts travel in the handoff here, since no copy carries them ahead.
const RECEIPT_WINDOW: usize = 1024;

/// With when each was last told the time.
#[derive(Default)]
pub struct Authorities(BTreeMap<GuestId, (Box<Authority>, Instant)>);

impl Authorities {
    pub fn submit(&mut self, guest: GuestId, request: &Request) -> Result<Answer, Refusal> {
        let now = Instant::now();
        let new = || (Authority::owner().with_receipt_window(RECEIPT_WINDOW).into(), now);
        let (authority, told) = self.0.entry(guest).or_insert_with(new);
        authority.advance(now - std::mem::replace(told, now));
        authority.submit(request)
    }

    /// Seals a clone, so an abort has nothing to undo. None for a guest that has had no command.
    pub fn pack(&self, attempt: &Attempt) -> Result<Option<Parcel>, Refusal> {
        let Some((mut authority, _)) = self.0.get(&attempt.guest.id).cloned() else {
            return Ok(None);
        };
        let (id, generation) = (attempt.ticket.attempt, authority.state().generation);
        authority.order(&Order::Begin(Ticket { generation, ..attempt.ticket.clone() }))?;
        if let Answer::Held { epoch, .. } = authority.order(&Order::HoldForMigration(id))? {
            authority.order(&Order::Seal { attempt: id, hold: epoch })?;
        }
        authority.parcel(0).map(Some)
    }

    pub fn unpack(&mut self, guest: GuestId, parcel: Parcel) -> Result<(), Refusal> {
        let ticket = parcel.state().tenure.ticket().ok_or(Refusal::WrongAttempt)?.clone();
        let activate = Order::Activate(ticket.attempt);
        let mut authority = Authority::incoming(ticket).with_receipt_window(RECEIPT_WINDOW);
        authority.arrive(parcel)?;
        authority.order(&activate)?;
        self.0.insert(guest, (authority.into(), Instant::now()));
        Ok(())
    }

    pub fn history(&self, host: &str, guest: GuestId) -> Vec<stillpoint_api::Event> {
        let Some((authority, told)) = self.0.get(&guest) else { return Vec::new() };
        stillpoint_host::narrate(
            host,
            authority.state().clock + told.elapsed(),
            authority.history(),
        )
    }

    pub fn end(&mut self, guest: GuestId) {
        self.0.remove(&guest);
    }
}
