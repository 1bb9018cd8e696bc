//! Pinned guests that stay on their host, shut down, while a rollout patches it.
//!
//! A stay is in the host's intent, so hosts carry it, and it changes in one write with the turn.
//! A host with such guests is ready for its own rollout's script, but never safe to reboot.

use serde::{Deserialize, Serialize};
use stillpoint_api::{BY_ITSELF, Blocker, LogEvent};
use stillpoint_handoff::GuestId;
use stillpoint_protocol::StayStage;
use stillpoint_runstate::Epoch;

use crate::hosts::intent::Intent;
use crate::records::{DrainId, GuestRecord, Stamp};
use crate::view::{HostEntry, View};

/// Of one host, so that its intent fits a transaction. More block it.
pub const MAX_STAYS: usize = 256;

/// A host reads `guest`, `id` and `stage`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Stay {
    pub guest: GuestId,
    pub rollout: DrainId,
    /// The stamp of the intent that began it.
    pub id: Stamp,
    pub stage: StayStage,
    /// Of the rollout's shutdown. A guest that is locked without one was off before.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub shutdown: Option<Epoch>,
    /// Of an earlier rollout's shutdown, which it found the guest off under. That is owed nothing.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub found_off: Option<Epoch>,
    /// The stamp of the intent that locked it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub locked_at: Option<Stamp>,
    /// Why it blocks its host or, while it is ending, why it has not been started.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub obstacle: Option<String>,
    /// How often the rollout has set out to shut it down.
    pub tries: u8,
    /// Why the rollout does not try that again.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub refusal: Option<String>,
    /// The rollout's last pause or resume when those two were noted. Another voids them.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub steered: Option<u64>,
}

impl Stay {
    /// Whether the guest may be off for the rollout's sake, and is to be started.
    pub fn is_owed(&self) -> bool {
        self.stage != StayStage::Over && self.shutdown.is_some()
    }

    /// The ledger hears of a shutdown only afterwards, and of each before it locks the guest.
    pub fn may_be_owed(&self) -> bool {
        self.is_owed() || self.stage != StayStage::Over && self.locked_at.is_none()
    }
}

impl Intent {
    /// The stays that have outlasted their turns, and whose guests may have yet to be started.
    pub fn owed_starts(&self) -> impl Iterator<Item = &Stay> {
        let is_due =
            |stay: &&Stay| stay.may_be_owed() && self.cordon_for_turn(stay.rollout).is_none();
        self.stays.iter().filter(|_| !self.retired).filter(is_due)
    }

    pub fn stay(&self, guest: GuestId) -> Option<&Stay> {
        self.stays.iter().find(|stay| stay.guest == guest)
    }

    /// Whether the guest has a stay that is not over.
    pub fn is_staying(&self, guest: GuestId) -> bool {
        self.stay(guest).is_some_and(|stay| stay.stage != StayStage::Over)
    }

    /// Whether the guest was locked, and is not known to have been started since.
    pub fn has_kept_off(&self, guest: GuestId) -> bool {
        let was_locked = |stay: &Stay| stay.locked_at.is_some() && stay.stage != StayStage::Over;
        !self.retired && self.stay(guest).is_some_and(was_locked)
    }

    /// Whether the rollout's script may be running, or has failed and nobody has repaired the host.
    /// No guest that stays is started there meanwhile, whatever becomes of its rules.
    pub fn is_under_patch_of(&self, id: DrainId) -> bool {
        self.turn(id).is_some_and(|turn| {
            turn.is_handed_out() || turn.failure.is_some() && self.cordon_for_turn(id).is_some()
        })
    }

    /// Whether somebody was told that they may reboot the host.
    pub fn was_cleared(&self) -> bool {
        self.cordons.iter().any(|cordon| cordon.found_safe || cordon.found_ready)
    }

    /// Whether that keeps out even a lost guest that has no other place.
    pub fn is_shut_to(&self, guest: GuestId) -> bool {
        self.cordons.iter().any(|it| it.found_safe || it.found_ready && !self.is_staying(guest))
    }
}

impl HostEntry {
    pub fn locked_stay(&self, guest: GuestId) -> Option<&Stay> {
        self.intent.stay(guest).filter(|stay| stay.stage == StayStage::Locked)
    }

    /// The rollout for which all that the ledger knows of on the host is locked, if that is anything.
    pub fn locked_for(&self) -> Option<DrainId> {
        let mut locked = self.intent.stays.iter().filter(|stay| stay.stage == StayStage::Locked);
        let rollout = locked.next()?.rollout;
        let is_locked = |id| self.locked_stay(id).is_some_and(|stay| stay.rollout == rollout);
        (self.attempts.is_empty() && self.guests.iter().all(|(_, id)| is_locked(*id)))
            .then_some(rollout)
    }

    /// Whether the ledger knows of nothing on it that could run.
    pub fn is_at_rest(&self) -> bool {
        self.is_vacant() || self.locked_for().is_some()
    }
}

impl View {
    /// Whether its host's reboot was meant to end the guest's process, and it should come back off.
    pub fn is_off_for_reboot(&self, guest: &GuestRecord) -> bool {
        guest.may_return_off != Some(false)
            && self.host_is(&guest.host, |host| host.intent.has_kept_off(guest.facts.id))
    }

    /// Whether a rollout is emptying the guest's host, and will leave the guest there.
    pub fn stays_on(&self, host: &HostEntry, guest: GuestId) -> bool {
        self.rules.of(guest).may_stay() && self.is_rolled(host)
    }

    /// Whether the drain that moves the host's guests is a rollout.
    pub fn is_rolled(&self, host: &HostEntry) -> bool {
        host.drain().is_some_and(|id| self.drains[&id].rollout.is_some())
    }

    /// Whether the host's drain has no guest left to move.
    pub fn has_only_staying_guests(&self, host: &HostEntry) -> bool {
        host.guests.iter().all(|(_, id)| self.stays_on(host, *id))
    }

    /// As [`HostEntry::is_safe_to_reboot`], for a host whose guests stay through this rollout's patch.
    pub fn is_ready_with_stays(&self, host: &HostEntry, rollout: DrainId) -> bool {
        let Some(emptied) = host.status.emptied.filter(|_| !host.intent.stays.is_empty()) else {
            return false;
        };
        let is_seen_off = |id: GuestId| {
            let locked_at = host.locked_stay(id).and_then(|stay| stay.locked_at);
            locked_at.is_some_and(|at| at <= emptied.intent) && self.rules.of(id).may_stay()
        };
        host.locked_for() == Some(rollout)
            && (Some(emptied.boot), emptied.incarnation) == (host.boot(), self.incarnation)
            && host.intent.cordon_for_turn(rollout).is_some_and(|cordon| cordon.found_ready)
            && host.guests.iter().all(|(_, id)| is_seen_off(*id))
            && host.is_usable()
            && host.is_one_machine()
    }

    /// Whether the host is safe to reboot, or ready for the rollout that has locked its guests.
    pub fn may_be_rebooted(&self, host: &HostEntry) -> bool {
        host.is_safe_to_reboot(self.incarnation)
            || host.locked_for().is_some_and(|id| self.is_ready_with_stays(host, id))
    }

    /// The names of the host's guests that the rollout has shut down, and has yet to start.
    pub fn shut_down_by(&self, rollout: DrainId, host: &HostEntry) -> Vec<String> {
        let owed = host.intent.stays.iter().filter(|it| it.rollout == rollout && it.is_owed());
        owed.filter_map(|stay| Some(self.guests.get(&stay.guest)?.facts.name.clone())).collect()
    }

    /// The stays that a rollout must see to their end, unless their hosts have failed or are retired.
    pub fn ending_stays(&self, rollout: DrainId) -> impl Iterator<Item = (&HostEntry, &Stay)> {
        let hosts = self.hosts_with_stays.iter().map(|name| &self.hosts[name]);
        let hosts = hosts
            .filter(move |it| !it.intent.retired && it.intent.cordon_for_turn(rollout).is_none());
        let stays = hosts.flat_map(|host| host.intent.stays.iter().map(move |stay| (host, stay)));
        stays.filter(move |(host, stay)| {
            stay.rollout == rollout
                && (stay.may_be_owed() || host.is_up() && stay.stage != StayStage::Over)
        })
    }

    /// Why one of those does not get on.
    pub fn blocker_of_start(&self, host: &HostEntry, stay: &Stay) -> Option<Blocker> {
        if host.is_up() {
            return self.blocker_of_stay(host, stay);
        }
        let guest = self.guests.get(&stay.guest).map(|it| it.facts.name.clone());
        let reason = format!("it is to be started, but {}", host.why_away());
        Some(Blocker { guest: guest.unwrap_or_default(), host: host.name.clone(), reason })
    }

    /// Why the guest must not be shut down while another of its spread group is off for a patch.
    pub fn rival_of_stay(&self, host: &HostEntry, guest: GuestId) -> Option<String> {
        let group = &self.rules.of(guest).spread.as_ref()?.group;
        let is_off = |(id, place): &(GuestId, &str)| {
            let owes = |it: &HostEntry| it.intent.stay(*id).is_some_and(Stay::may_be_owed);
            *place != host.name && self.host_is(place, |it| !it.intent.retired && owes(it))
        };
        let places =
            self.rules.group(group).filter_map(|id| Some((id, &*self.guests.get(&id)?.host)));
        let (rival, _) = places.into_iter().find(is_off)?;
        Some(format!("{} of its spread group is off for a patch", self.guests[&rival].facts.name))
    }

    /// A guest that another rollout's failed patch keeps off. Only an operator knows that it is over.
    pub fn blocker_of_failed_stay(&self, host: &HostEntry, id: DrainId) -> Option<Blocker> {
        let is_stuck = |stay: &&Stay| {
            let cordon = host.intent.cordon_for_turn(stay.rollout);
            stay.rollout != id
                && stay.stage == StayStage::Locked
                && cordon.is_some_and(|it| !host.intent.is_for_a_turn(it))
        };
        let stay = host.intent.stays.iter().find(is_stuck)?;
        let (name, old) = (&host.name, stay.rollout);
        let reason = format!(
            "an earlier rollout's failed patch keeps it off; once that patch has stopped, run \
             `stillpoint host uncordon {name} --drain {old}`"
        );
        let guest = self.guests.get(&stay.guest)?.facts.name.clone();
        Some(Blocker { guest, host: name.clone(), reason })
    }

    pub fn blocker_of_stay(&self, host: &HostEntry, stay: &Stay) -> Option<Blocker> {
        let (guest, reason) = (self.guests.get(&stay.guest)?, stay.obstacle.clone()?);
        Some(Blocker { guest: guest.facts.name.clone(), host: host.name.clone(), reason })
    }
}

/// After a fork. Of two stays of one guest the later stands, and neither goes back.
pub fn merge(stays: &mut Vec<Stay>, forgotten: Vec<Stay>) {
    let progress = |it: &Stay| (it.id, it.stage, it.shutdown);
    for stay in forgotten {
        match stays.iter_mut().find(|known| known.guest == stay.guest) {
            Some(known) if progress(known) > progress(&stay) => {}
            Some(known) => *known = stay,
            None => stays.push(stay),
        }
    }
}

/// The shutdown and the start are logged by the host, like any other.
pub fn events(view: &View, old: &Intent, new: &Intent) -> Vec<LogEvent> {
    let of_stay = |stay: &Stay| {
        let before = old.stay(stay.guest).filter(|it| it.id == stay.id);
        let is_news = before.is_none_or(|it| it.obstacle != stay.obstacle);
        let event = match (stay.stage, stay.obstacle.as_deref()) {
            (StayStage::Locked, _) if before.is_none_or(|it| it.stage != StayStage::Locked) => {
                let how = match stay.shutdown {
                    Some(_) => "it was shut down for the patch, and starts again after it",
                    None => "it was off, and stays so",
                };
                LogEvent::new("guest_stays").detail(how)
            }
            (StayStage::Ending, Some(why)) if is_news => {
                LogEvent::new("guest_not_started").detail(why)
            }
            (_, Some(why)) if is_news => LogEvent::new("guest_blocks_patch").detail(why),
            _ => return None,
        };
        let name = &view.guests.get(&stay.guest)?.facts.name;
        Some(event.by(BY_ITSELF).guest(name, stay.guest).drain(Some(stay.rollout)))
    };
    new.stays.iter().filter_map(of_stay).collect()
}
