//! Remembers a command that its host could not copy, since only the controller may outlive that host.
//!
//! The reminder is the withdrawal of a delivery that was never made. So it is stored and repeated as
//! all withdrawals are, and changes no guest, whichever release sends it. A host confirms it once
//! the guest's stops are copied.

use std::time::Duration;

use stillpoint_runstate::{Command, DeliveryId, Epoch, Request};

/// No real delivery is in this group, since those are random. The rest of the id is the reminder's
/// kind, and the stamp of the command's answer.
const REMINDERS: DeliveryId = DeliveryId((u64::from_be_bytes(*b"uncopied") as u128) << 64);
/// Release 0.6.0 knows no kinds, and takes each for a stop that every copy lacks.
const KIND_SHIFT: u32 = 62;

/// Such a hold is over before anybody could know its host to be dead.
const SHORT_LEASE: Duration = Duration::from_secs(2);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Reminder {
    /// With or without a time to live.
    Stop,
    Start,
    Reboot,
    /// Stands for all that found no room, whatever they were.
    More,
}

impl Reminder {
    /// None if the command ends what it names, and so can be sent again as it is.
    pub(super) fn of(command: &Command) -> Option<Self> {
        match command {
            Command::Pause { ttl: Some(ttl), .. } | Command::Renew { ttl: Some(ttl), .. } => {
                (*ttl > SHORT_LEASE).then_some(Self::Stop)
            }
            Command::Start { after: None } => Some(Self::Start),
            Command::Reboot => Some(Self::Reboot),
            command => command.stops_for_good().then_some(Self::Stop),
        }
    }

    pub(super) fn request(self, id: &str, stamp: Epoch) -> Request {
        let delivery = REMINDERS.trip((self as u64) << KIND_SHIFT | stamp);
        Request { delivery, ..Request::new(id, Command::Withdraw) }
    }
}

/// Its kind and stamp, if this is a reminder.
pub fn reminds_of(request: &Request) -> Option<(Reminder, Epoch)> {
    use Reminder::*;
    let is_reminder = request.command == Command::Withdraw && request.delivery.group() == REMINDERS;
    let trip = request.delivery.0 as u64;
    let kind = [Stop, Start, Reboot, More][(trip >> KIND_SHIFT) as usize];
    is_reminder.then_some((kind, trip & ((1 << KIND_SHIFT) - 1)))
}

/// The stamps of the stops of which one guest's `stored` withdrawals remind, and have no end.
pub fn uncopied_stops<'a>(
    stored: impl Iterator<Item = &'a Request> + Clone,
) -> impl Iterator<Item = Epoch> {
    stored.clone().filter_map(move |reminder| {
        let stamp = match reminds_of(reminder)? {
            (Reminder::Stop, stamp) => stamp,
            (Reminder::More, _) => return Some(Epoch::MAX),
            (Reminder::Start | Reminder::Reboot, _) => return None,
        };
        let ends_it = |end: &Request| match &end.command {
            Command::Resume { epoch } | Command::Wake { epoch } => *epoch == stamp,
            Command::Start { after } => *after == Some(stamp),
            Command::CancelPause { request_id } => *request_id == reminder.id,
            _ => false,
        };
        (!stored.clone().any(ends_it)).then_some(stamp)
    })
}
