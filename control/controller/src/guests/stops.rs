//! Reads the copies of a guest's stops for its recovery.

use std::collections::{BTreeMap, BTreeSet};

use stillpoint_api::GuestState;
use stillpoint_protocol::{KeptStops, Reminder, StopsCopy, most_of, reminds_of, uncopied_stops};
use stillpoint_runstate::{Archive, DeliveryId, Epoch, HoldKind, Stops};
use stillpoint_state::records::GuestRecord;
use stillpoint_state::view::View;

use super::survey::{Choice, Survey};

/// What the hosts that have answered keep of one guest's stops.
pub struct Copies<'a>(pub BTreeMap<&'a str, &'a KeptStops>);

impl Copies<'_> {
    pub fn newest(&self) -> Option<&StopsCopy> {
        // A keeper of 0.5.0 drops a part of each.
        let is_whole = |it: &StopsCopy| !it.stops.served.is_empty() || !it.stops.leases.is_empty();
        // Of copies that disagree, the one with more stops is the safer.
        let rank = |it: &&StopsCopy| {
            let stops = (!it.stops.is_in_doubt).then(|| it.stops.stamps().len());
            // A keeper of 0.6.0 drops the reboot.
            (it.version(), is_whole(it), stops, it.stops.reboot, it.stops.clock)
        };
        self.0.values().map(|kept| &kept.copy).max_by_key(rank)
    }

    /// The hosts that can vouch for the newest copy.
    pub fn keepers(&self) -> BTreeSet<String> {
        self.newest().map(|copy| copy.kept_by.iter().cloned().collect()).unwrap_or_default()
    }

    /// The copies whose hosts have restarted, and lost later ones that may be newer than `newest`.
    fn doubted(&self, newest: &StopsCopy) -> impl Iterator<Item = &Stops> {
        // No later stop has counted on a former keeper, and a mark stands only for its own edition.
        let is_past = move |host: &str, mark: &StopsCopy| match newest.kept_by.contains(host) {
            true => mark.edition < newest.edition && mark.stops.epoch < newest.stops.epoch,
            false => mark != newest,
        };
        let copies = self.0.iter().filter(move |(host, kept)| !is_past(host, &kept.copy));
        copies
            .map(|(_, kept)| &kept.copy)
            .filter(|it| it.stops.is_in_doubt && it.generation == newest.generation)
            .map(|it| &it.stops)
    }

    /// Whether another copy of its version has other stops, so that one of the two is damaged.
    fn dispute(&self, newest: &StopsCopy) -> bool {
        let copies = self.0.values().map(|it| &it.copy);
        let mut twins =
            copies.filter(|it| it.version() == newest.version() && !it.stops.is_in_doubt);
        twins.any(|it| it.stops.stamps() != newest.stops.stamps())
    }

    /// Whether a later durable stop would have reached one of these hosts. One disk may be old.
    fn vouch_for(&self, newest: &StopsCopy) -> bool {
        // A host that doubts its copy has lost the later ones, which might have belied an old disk.
        let is_doubted = self.doubted(newest).next().is_some();
        // Another host's copy of an earlier generation may have been sent after a later one was lost.
        let vote = |host: &String| {
            let kept = self.0.get(host.as_str()).filter(|it| it.is_fresh || !is_doubted)?;
            (kept.copy.generation == newest.generation || kept.copy.host == *host).then_some(kept)
        };
        let votes = Vec::from_iter(newest.kept_by.iter().filter_map(vote));
        let hosts = newest.kept_by.len();
        let needed = hosts + 1 - most_of(hosts) + usize::from(votes.iter().any(|it| !it.is_fresh));
        votes.len() >= needed.min(hosts)
    }

    /// The stops of the `newest` copy, with the way to the archive of its requests.
    pub fn stops_of(&self, view: &View, newest: &StopsCopy) -> Stops {
        let StopsCopy { guest, generation, kept_by, stops, .. } = newest;
        let keepers = self.0.keys().filter(|host| kept_by.contains(**host));
        let keepers =
            keepers.filter_map(|it| Some((it.to_string(), view.hosts.get(*it)?.peer()?.address)));
        let (guest, generation, keepers) = (guest.to_string(), *generation, keepers.collect());
        let archive = Archive { guest, generation, keepers, records: Vec::new() };
        Stops { archive: (!stops.served.is_within(None)).then(|| archive.into()), ..stops.clone() }
    }

    /// Of a guest that may have reached this generation.
    pub fn last_stops(&self, view: &View, generation: u64) -> Stops {
        let Some(newest) = self.newest() else {
            return Stops { is_in_doubt: true, ..Stops::default() };
        };
        let is_last = newest.generation >= generation
            && self.vouch_for(newest)
            && !self.dispute(newest)
            && !self.0.get(&*newest.host).is_some_and(|own| own.may_have_halted)
            && !view.ignores_stops(&newest.host);
        let mut stops = Stops { is_in_doubt: !is_last, ..self.stops_of(view, newest) };
        // A stop that one of them lacks may have ended. If not, the hold of doubt stands for it.
        if !is_last && !self.0.get(&*newest.host).is_some_and(|own| own.is_fresh) {
            self.doubted(newest).for_each(|other| _ = stops.keep_only_those_of(other));
            // But its host has refused every start, so a guest that stays is still off.
            let was_locked = view.host_is(&newest.host, |it| it.intent.has_kept_off(newest.guest));
            if was_locked && !stops.is_off() {
                let off = newest.stops.holds.iter().filter(|it| it.kind == HoldKind::PowerOff);
                stops.holds.extend(off.cloned());
                stops.shutdown = newest.stops.shutdown;
            }
        }
        stops
    }
}

/// Adds what controllers have passed on, and neither these stops nor a copy `saved` at that epoch have.
fn with_reminders(view: &View, guest: &GuestRecord, mut stops: Stops, saved: Epoch) -> Stops {
    let key = |delivery| (guest.facts.id, DeliveryId(delivery));
    let stored = view.withdrawals.range(key(0)..=key(u128::MAX)).map(|(_, it)| &it.record);
    // A renewal has the stamp of its hold.
    let is_a_lease = |stamp| stops.leases.iter().any(|hold| hold.epoch == stamp);
    let is_lacking = |stamp| stamp > stops.epoch.max(saved) || is_a_lease(stamp);
    stops.is_in_doubt |= guest.stops_unknown || uncopied_stops(stored.clone()).any(is_lacking);
    let mut reminders = Vec::from_iter(stored.filter_map(reminds_of).filter(|it| it.1 > saved));
    reminders.sort_by_key(|(_, stamp)| *stamp);
    for (kind, stamp) in reminders {
        if matches!(kind, Reminder::Start | Reminder::Reboot) {
            stops.follow_boot(stamp, kind == Reminder::Reboot);
        }
    }
    stops
}

impl Survey {
    /// What a guest that is booted in this one's place inherits.
    pub fn last_stops(&self, view: &View, guest: &GuestRecord) -> Stops {
        let possible = self.generations(view, guest).possible;
        let stops = match self.was_never_copied && possible == 0 && guest.replaces.is_none() {
            true => Stops { is_in_doubt: view.ignores_stops(&guest.host), ..Stops::default() },
            false => self.copies_of_stops().last_stops(view, possible),
        };
        with_reminders(view, guest, stops, 0)
    }

    /// What its create asked for, if no host knows of anything later.
    pub fn first_state(&self, guest: &GuestRecord) -> Option<GuestState> {
        guest.creation.as_ref().filter(|_| self.copies_of_stops().newest().is_none())?.state
    }

    /// None if the `saved` copy has them all.
    pub fn stops_since(&self, view: &View, guest: &GuestRecord, saved: &Choice) -> Option<Stops> {
        let mut stops = self.last_stops_beside(view, guest, saved);
        stops.reboot.take_if(|stamp| *stamp <= saved.rescue.epoch);
        if stops.epoch <= saved.rescue.epoch {
            stops =
                Stops { is_in_doubt: stops.is_in_doubt, reboot: stops.reboot, ..Stops::default() };
        }
        (stops != Stops::default()).then_some(stops)
    }

    /// All those of a guest of which a host has `saved` a copy.
    pub fn last_stops_beside(&self, view: &View, guest: &GuestRecord, saved: &Choice) -> Stops {
        let (copies, keeper, generation) =
            (self.copies_of_stops(), &*saved.keeper, saved.rescue.generation);
        let other = guest.lost_with.as_deref().unwrap_or(&guest.host);
        let is_the_sources =
            copies.newest().is_some_and(|it| it.host == keeper && it.generation == generation);
        // The ledger may have forgotten the move.
        let moved_on = generation + u64::from(is_the_sources && self.lacks_word_of(view, other));
        let possible = self.generations(view, guest).possible.max(moved_on);
        let mut stops = copies.last_stops(view, possible);
        // A destination calls no stop durable before its source has a copy, or has lost its power.
        if is_the_sources
            && possible <= generation + 1
            && copies.0.get(keeper).is_some_and(|it| it.is_fresh)
        {
            stops.is_in_doubt = false;
        }
        stops.is_in_doubt |= view.ignores_stops(other);
        with_reminders(view, guest, stops, saved.rescue.epoch)
    }
}
