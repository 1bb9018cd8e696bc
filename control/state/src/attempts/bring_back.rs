//! Finds the guests whose copies were saved only because their hosts had pledged the outcome.

use std::time::Duration;

use stillpoint_runstate::moves_of;

use crate::guests::time_to_fill;
use crate::records::{AttemptRecord, GuestRecord, Life};
use crate::view::{HostEntry, View};

/// A guest that takes longer needs an operator after all, and is called lost.
const BACK_WITHIN: Duration = Duration::from_secs(10);

/// The host with the saved copy, while the guest is lost by this attempt.
pub fn keeper<'r>(view: &View, record: &'r AttemptRecord) -> Option<&'r str> {
    let side = record.decision.saved_for_pledge()?;
    let guest = view.guests.get(&record.attempt.guest.id).filter(|it| it.life == Life::Lost)?;
    let is_given_up = view.host_is(record.host(side), |host| host.intent.retired);
    (is_unrecovered_since(guest, record) && !is_given_up).then(|| record.host(side))
}

fn is_unrecovered_since(guest: &GuestRecord, record: &AttemptRecord) -> bool {
    let recoveries = |generation| generation - moves_of(generation);
    recoveries(guest.generation) == recoveries(record.ticket().generation)
}

impl View {
    fn saving_pledge(&self, guest: &GuestRecord) -> Option<&AttemptRecord> {
        let mut attempts =
            self.losses.attempts(guest.facts.id).map(|id| &self.attempts[&id].record);
        attempts.rfind(|record| keeper(self, record).is_some())
    }

    /// Whether the marks of its move show that the guest runs nowhere, unless a recovery has claimed
    /// the file that `host` has saved at this generation.
    pub fn runs_nowhere(&self, guest: &GuestRecord, host: &str, generation: u64) -> bool {
        self.saving_pledge(guest).is_some_and(|record| {
            keeper(self, record) == Some(host) && record.ticket().generation == generation
        })
    }

    /// Whether a guest that `host` has saved for its pledge may go on there, as it would have
    /// without the pledge. No cordon forbids that, and a drain then moves it on its own terms.
    pub fn may_come_back_on(&self, guest: &GuestRecord, host: &HostEntry) -> bool {
        self.saving_pledge(guest).is_some_and(|it| keeper(self, it) == Some(&host.name))
            && host.is_usable()
            && host.problems().next().is_none()
            && !host.intent.was_cleared()
    }

    /// Whether a drain that such a guest was leaving by avoids the host.
    pub fn must_not_come_back_on(&self, guest: &GuestRecord, host: &str) -> bool {
        self.saving_pledge(guest).zip(self.hosts.get(host)).is_some_and(|(record, host)| {
            let from = self.hosts.get(&record.ticket().from);
            let drains = from.into_iter().flat_map(|it| it.drains.keys().copied());
            let mut orders = drains.chain(record.drain()).filter_map(|id| self.drains.get(&id));
            orders.any(|order| order.ended.is_none() && order.avoid.matches(host))
        })
    }

    /// Whether callers should try a lost guest again, since it will be back with their holds.
    pub fn is_coming_back(&self, guest: &GuestRecord) -> bool {
        let patience = BACK_WITHIN + 2 * time_to_fill(guest.facts.memory_bytes);
        let last = self.losses.attempts(guest.facts.id).next_back().map(|id| &self.attempts[&id]);
        last.is_some_and(|record| {
            let is_given_up = |side| self.host_is(record.host(side), |host| host.intent.retired);
            record.decision.saves_for_pledge().is_some_and(|side| !is_given_up(side))
                && is_unrecovered_since(guest, record)
                && record.written.elapsed() < patience
        })
    }
}
