//! Remembers a stop that its host could not copy, since only the controller may outlive that host.
//!
//! The reminder is the withdrawal of a delivery that was never made. So it is stored and repeated as
//! all withdrawals are, and changes no guest, whichever release sends it. A host confirms it once
//! the guest's stops are copied.

use stillpoint_runstate::{Command, DeliveryId, Epoch, Request};

/// No real delivery is in this group, since those are random. The rest of the id is the stop's stamp.
const REMINDERS: DeliveryId = DeliveryId((u64::from_be_bytes(*b"uncopied") as u128) << 64);

pub fn reminder_of(stop: Request, stamp: Epoch) -> Request {
    Request { delivery: REMINDERS.trip(stamp), ..Request::new(stop.id, Command::Withdraw) }
}

/// The stamp of the stop, if this is a reminder of one.
pub fn reminds_of(request: &Request) -> Option<Epoch> {
    let is_reminder = request.command == Command::Withdraw && request.delivery.group() == REMINDERS;
    is_reminder.then_some(request.delivery.0 as Epoch)
}

/// The stamps of the stops of which one guest's `stored` withdrawals remind, and have no end.
pub fn uncopied_stops<'a>(
    stored: impl Iterator<Item = &'a Request> + Clone,
) -> impl Iterator<Item = Epoch> {
    stored.clone().filter_map(move |reminder| {
        let stamp = reminds_of(reminder)?;
        let ends_it = |end: &Request| match &end.command {
            Command::Resume { epoch } | Command::Wake { epoch } => *epoch == stamp,
            Command::Start { after } => *after == Some(stamp),
            Command::CancelPause { request_id } => *request_id == reminder.id,
            _ => false,
        };
        (!stored.clone().any(ends_it)).then_some(stamp)
    })
}
