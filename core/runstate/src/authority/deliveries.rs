//! The deliveries that were granted a hold, which lasts until the last of them is withdrawn.

use super::Authority;
use crate::receipts::{Key, Receipt};
use crate::served::Kind;
use crate::{Answer, DeliveryId, Hold, Refusal, Request, State};

/// How many deliveries a hold lists. Release 0.3.0 withdraws no hold whose list is full.
const LISTED_DELIVERIES: usize = 16;
/// How many groups a guest's holds count. They all travel in the final pause.
const COUNTED_GROUPS: usize = 4096;

impl Authority {
    /// A daemon withdraws a delivery, and is never refused. A caller withdraws a group.
    pub(super) fn withdraw(&mut self, request: &Request) -> Result<Answer, Refusal> {
        let Request { id: pause, delivery, .. } = request;
        let ends_all = request.with_earlier_tries
            && self.state.hold_of_pause(pause).is_some_and(|hold| hold.was_last_granted(request));
        let (outcome, left) = if delivery.is_group() {
            (self.bar_group(request), self.remove_group(pause, *delivery))
        } else if self.receipts.has_noted(Key::withdrawn(*delivery)) {
            (Ok(()), None)
        } else {
            self.file(Key::withdrawn(*delivery), Receipt::Noted);
            (Ok(()), self.remove_delivery(pause, *delivery))
        };
        let kind = if delivery.is_group() { Kind::Chosen } else { Kind::Other };
        self.state.served.add(Key::withdrawn(*delivery).short(), kind, self.state.clock);
        if left == Some(0) {
            self.end_hold(|hold| hold.is_pause_of(pause));
            // Nobody counts on this answer, so a retry needs a hold of its own.
            let key = Key::request(pause);
            self.file(key, Receipt::Void);
            self.state.served.forget_pause(key.short());
        } else if ends_all {
            self.end_hold(|hold| hold.is_pause_of(pause));
        }
        outcome.map(|()| self.released())
    }

    /// A job takes success to mean that its hold has lasted. The bar keeps the outcome for repeats.
    fn bar_group(&mut self, withdrawal: &Request) -> Result<(), Refusal> {
        let (pause, bar) = (&withdrawal.id, Key::withdrawn(withdrawal.delivery));
        let outcome = match self.receipts.get(bar) {
            Some(Receipt::Answered { outcome, .. }) => return outcome.clone().map(drop),
            // Release 0.3.0 sets the bar without looking at the hold.
            _ if self.receipts.has_noted(bar) => return Err(Refusal::TooOld(self.state.epoch)),
            _ => match self.state.hold_of_pause(pause) {
                Some(hold) => hold.require_whole_for(withdrawal),
                None => self.require_unbroken(pause),
            },
        };
        let kept = outcome.clone().map(|()| Answer::accepted(self.state.epoch));
        let receipt = Receipt::Answered { fingerprint: 0, outcome: kept };
        self.file_as(self.receipts.has_room_for_lasting(), bar, receipt);
        outcome
    }

    /// Returns how many deliveries still stand.
    fn remove_group(&mut self, pause: &str, group: DeliveryId) -> Option<usize> {
        let hold = self.state.hold_mut(|hold| hold.is_pause_of(pause))?;
        if hold.deliveries.len() < LISTED_DELIVERIES {
            hold.deliveries.retain(|listed| listed.group() != group);
            return Some(hold.deliveries.len());
        }
        let standing = hold.standing.as_mut()?;
        *standing = standing.saturating_sub(hold.trips.remove(&group).unwrap_or(0));
        Some(*standing as usize)
    }

    /// Returns how many still stand.
    fn remove_delivery(&mut self, pause: &str, delivery: DeliveryId) -> Option<usize> {
        let hold = self.state.hold_mut(|hold| hold.is_pause_of(pause))?;
        if hold.deliveries.len() < LISTED_DELIVERIES {
            hold.deliveries.retain(|listed| *listed != delivery);
            return Some(hold.deliveries.len());
        }
        let (standing, group) = (hold.standing.as_mut()?, delivery.group());
        let is_barred = group.is_group() && self.receipts.has_noted(Key::withdrawn(group));
        let is_counted = !is_barred || hold.trips.contains_key(&group);
        if is_counted && self.receipts.has_noted(Key::granted(hold.epoch, delivery)) {
            *standing = standing.saturating_sub(1);
            if let Some(trips @ 2..) = hold.trips.remove(&group) {
                hold.trips.insert(group, trips - 1);
            }
        }
        Some(*standing as usize)
    }

    pub(super) fn add_delivery(&mut self, request: &Request) -> Result<(), Refusal> {
        let groups: usize = self.state.holds.iter().map(|hold| hold.trips.len()).sum();
        let Some(hold) = self.state.hold_mut(|hold| hold.is_pause_of(&request.id)) else {
            return Ok(());
        };
        let (epoch, delivery) = (hold.epoch, request.delivery);
        let mut unlisted = Vec::new();
        if let Some(standing) = &mut hold.standing {
            if !self.receipts.has_noted(Key::granted(epoch, delivery)) {
                if let Some(group) = request.group() {
                    if groups >= COUNTED_GROUPS && !hold.trips.contains_key(&group) {
                        return Err(Refusal::TooManyHolds);
                    }
                    *hold.trips.entry(group).or_default() += 1;
                }
                *standing = standing.saturating_add(1);
                unlisted.push(delivery);
            }
        } else if hold.deliveries.len() < LISTED_DELIVERIES && !hold.deliveries.contains(&delivery)
        {
            hold.deliveries.push(delivery);
            if hold.deliveries.len() == LISTED_DELIVERIES {
                hold.standing = Some(LISTED_DELIVERIES as u32);
                unlisted.clone_from(&hold.deliveries);
                // The list does not say which are trips.
                for group in unlisted.iter().map(|it| it.group()).filter(|it| it.is_group()) {
                    *hold.trips.entry(group).or_default() += 1;
                }
            }
        }
        hold.latest = unlisted.last().copied().or(hold.latest);
        for delivery in unlisted {
            self.file(Key::granted(epoch, delivery), Receipt::Noted);
        }
        Ok(())
    }
}

impl Hold {
    /// Whether its owner withdraws the latest try.
    fn was_last_granted(&self, withdrawal: &Request) -> bool {
        let is_its = |last: &DeliveryId| [*last, last.group()].contains(&withdrawal.delivery);
        let listed = self.deliveries.last().filter(|_| self.deliveries.len() < LISTED_DELIVERIES);
        self.owner == withdrawal.caller && listed.or(self.latest.as_ref()).is_some_and(is_its)
    }
}

impl Request {
    /// The group of which this is a trip, if its caller has named the try.
    pub fn group(&self) -> Option<DeliveryId> {
        Some(self.delivery.group()).filter(|group| self.needs_hold && group.is_group())
    }
}

impl State {
    fn hold_of_pause(&self, pause: &str) -> Option<&Hold> {
        self.holds.iter().map(AsRef::as_ref).find(|hold: &&Hold| hold.is_pause_of(pause))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Command;

    #[test]
    fn a_withdrawal_that_release_0_3_0_has_served_is_never_called_a_success() {
        let (mut authority, delivery) = (Authority::owner(), DeliveryId(1 << 64));
        authority.file(Key::withdrawn(delivery), Receipt::Noted);
        let repeat = Request { delivery, ..Request::new("p", Command::Withdraw) };
        assert!(matches!(authority.submit(&repeat), Err(Refusal::TooOld(_))));
    }
}
