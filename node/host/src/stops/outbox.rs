//! Which hosts have which copies of the stops of this host's guests.

use std::collections::{BTreeMap, BTreeSet};

use stillpoint_handoff::GuestId;
use stillpoint_protocol::{Neighbour, StopsCopy, StopsVersion, most_of};
use stillpoint_runstate::DeliveryId;
use tokio::time::Instant;

use super::bases::Bases;
use super::shelf::{Hosts, Item, Shelf};

/// Well within one message.
const HOLDS_AT_ONCE: usize = 2048;
const BYTES_PER_HOLD: usize = 320;

#[derive(Default)]
pub struct Outbox {
    /// The daemons' withdrawals that have ended a hold of which other hosts still have a copy.
    pub uncopied: BTreeSet<(GuestId, DeliveryId)>,
    /// As a controller last named them.
    pub listed: Vec<Neighbour>,
    /// A current controller has named none since.
    pub is_alone: bool,
    links: BTreeMap<String, Link>,
}

type Versions = BTreeMap<GuestId, StopsVersion>;

#[derive(Default)]
struct Link {
    boot: u64,
    /// What that run of its daemon has taken.
    told: Versions,
    /// Those of them that its disk has, or has a mark for.
    stored: Versions,
    failed: Versions,
    bases: Bases,
    /// What it is to store at once.
    urged: Versions,
    /// Those of them that no call has carried yet.
    unsent: BTreeSet<GuestId>,
    /// It is to be told the rest now too.
    is_due: bool,
    /// When it last kept a stop waiting.
    late_at: Option<Instant>,
    /// It is retired or keeps no copies, so no recovery counts on its word.
    is_voteless: bool,
    /// It has lost its power, after which it no longer vouches alone.
    is_fenced: bool,
    /// The ledger has never heard of it. It may be only cut off, so it keeps its vote, but nobody can
    /// retire it, so nothing waits for it.
    is_forgotten: bool,
    is_sending: bool,
}

impl Link {
    /// Whether the copy is urgent for this link's `host`. None if there is nothing to send.
    fn is_urgent(&self, host: &str, item: &Item) -> Option<bool> {
        let copy = &item.kept.copy;
        let (stored, version) = (self.stored.get(&copy.guest), copy.version());
        // No stop is durable without it, and it may be about to reboot.
        if item.former.iter().any(|hosts| hosts.contains(host)) {
            return (stored < Some(&version)).then_some(true);
        }
        let is_urgent = stored < self.urged.get(&copy.guest).min(Some(&version));
        let is_news = self.told.get(&copy.guest) < Some(&version);
        (copy.kept_by.contains(host) && (is_urgent || is_news)).then_some(is_urgent)
    }
}

/// One call's copies, for one run of a host's daemon.
#[derive(Clone, Default)]
pub struct Parcel {
    pub boot: u64,
    pub urgent: Vec<StopsCopy>,
    pub others: Vec<StopsCopy>,
}

/// A copy that is on its way.
pub struct Awaited {
    pub guest: GuestId,
    pub version: StopsVersion,
    pub host: String,
    pub kept_by: Hosts,
    pub former: BTreeSet<Hosts>,
    /// The edition of this host's shelf from which on a file has it.
    pub covered_by: u64,
}

impl Awaited {
    pub fn others(&self) -> impl Iterator<Item = &String> {
        self.kept_by.iter().chain(self.former.iter().flatten()).filter(|host| **host != self.host)
    }
}

impl Outbox {
    fn link(&mut self, host: &str) -> &mut Link {
        if !self.links.contains_key(host) {
            self.links.insert(host.into(), Link::default());
        }
        self.links.get_mut(host).expect("it is there by now")
    }

    fn link_is(&self, host: &str, test: impl Fn(&Link) -> bool) -> bool {
        self.links.get(host).is_some_and(test)
    }

    fn has(&self, host: &str, guest: GuestId, version: StopsVersion) -> bool {
        self.link_is(host, |link| link.stored.get(&guest) >= Some(&version))
    }

    fn lacks(&self, host: &str, copy: &StopsCopy) -> bool {
        host != copy.host && !self.has(host, copy.guest, copy.version())
    }

    pub fn note_boot(&mut self, host: &str, boot: u64) {
        let link = self.link(host);
        if link.boot != boot {
            let Link { urged, late_at, is_sending, .. } = std::mem::take(link);
            *link = Link { boot, urged, is_due: true, late_at, is_sending, ..Link::default() };
        }
    }

    pub fn note_voteless(&mut self, host: &str) {
        self.link(host).is_voteless = true;
    }

    pub fn note_fenced(&mut self, host: &str) {
        self.link(host).is_fenced = true;
    }

    pub fn note_forgotten(&mut self, host: &str, is_forgotten: bool) {
        self.link(host).is_forgotten = is_forgotten;
    }

    pub fn note_sent(&mut self, host: &str, parcel: &Parcel, is_taken: bool) {
        let (link, version) = (self.link(host), |copy: &StopsCopy| (copy.guest, copy.version()));
        if link.boot != parcel.boot {
            return;
        }
        if is_taken {
            link.is_forgotten = false;
            link.stored.extend(parcel.urgent.iter().map(version));
            link.told.extend(parcel.urgent.iter().chain(&parcel.others).map(version));
        } else {
            link.bases.clear();
            link.failed.extend(parcel.urgent.iter().map(version));
            (link.is_due, link.late_at) = (true, Some(Instant::now()));
        }
    }

    /// The host has refused the parcel's patches, so it is to get whole copies at once.
    pub fn note_missing_base(&mut self, host: &str) {
        let link = self.link(host);
        link.bases.clear();
        link.is_due = true;
    }

    /// Forgets other hosts, and the guests that are not `kept`.
    pub fn retain(&mut self, is_named: impl Fn(&str) -> bool, is_kept: impl Fn(GuestId) -> bool) {
        self.uncopied.retain(|(guest, _)| is_kept(*guest));
        self.links.retain(|host, link| {
            for versions in [&mut link.told, &mut link.stored, &mut link.failed, &mut link.urged] {
                versions.retain(|guest, _| is_kept(*guest));
            }
            link.bases.retain(&is_kept);
            link.is_sending || is_named(host)
        });
    }

    /// As many of the copy's keepers as make it durable: the same each time, until one of them is late.
    pub fn quickest<'a>(&self, copy: &'a Awaited) -> Vec<&'a String> {
        let mut hosts = Vec::from_iter(copy.kept_by.iter().filter(|host| **host != copy.host));
        // The order of the list spreads the work evenly over a fleet.
        let place = |host: &str| self.listed.iter().position(|it| it.name == host);
        hosts.sort_by_cached_key(|host| {
            (self.links.get(*host).and_then(|it| it.late_at), place(host))
        });
        hosts.truncate(most_of(copy.kept_by.len()) - 1);
        hosts
    }

    pub fn note_if_late(&mut self, host: &str, copy: &Awaited) {
        if !self.has(host, copy.guest, copy.version) {
            self.link(host).late_at = Some(Instant::now());
        }
    }

    /// Has the host store the copy at once. Returns whether the caller must begin the sending.
    pub fn urge(&mut self, host: &str, copy: &Awaited) -> bool {
        if self.has(host, copy.guest, copy.version) {
            return false;
        }
        let link = self.link(host);
        let urged = link.urged.entry(copy.guest).or_insert(copy.version);
        *urged = copy.version.max(*urged);
        link.unsent.insert(copy.guest);
        !std::mem::replace(&mut link.is_sending, true)
    }

    /// Has every host told what it lacks. Returns those for which the caller must begin the sending.
    pub fn tell_all<'a>(&mut self, own: impl Iterator<Item = &'a Item>) -> Vec<String> {
        let mut idle = Vec::new();
        for item in own {
            for host in item.hosts().filter(|host| **host != item.kept.copy.host) {
                if self.links.get(host).is_none_or(|it| it.is_urgent(host, item).is_some()) {
                    let link = self.link(host);
                    link.is_due = true;
                    if !std::mem::replace(&mut link.is_sending, true) {
                        idle.push(host.clone());
                    }
                }
            }
        }
        idle
    }

    /// Unless the rest is due, it looks only at the copies that were urged. None ends the sending.
    pub fn next_for(&mut self, host: &str, shelf: &Shelf, from: &str) -> Option<Parcel> {
        let listed = self.listed.iter().find(|it| it.name == host);
        let (able_boot, link) = (listed.map(|it| it.boot), self.link(host));
        let takes_patches = able_boot == Some(link.boot);
        if !takes_patches {
            link.bases.clear();
        }
        let (is_due, unsent) = (std::mem::take(&mut link.is_due), std::mem::take(&mut link.unsent));
        let own: Vec<_> = match is_due {
            true => shelf.own(from).collect(),
            false => unsent.iter().filter_map(|guest| shelf.own_item(from, *guest)).collect(),
        };
        let lacking = own.iter().filter_map(|it| Some((link.is_urgent(host, it)?, it)));
        let mut lacking = Vec::from_iter(lacking);
        lacking.sort_by_key(|(is_urgent, _)| !is_urgent);
        link.is_sending = lacking.first().is_some_and(|(is_urgent, _)| *is_urgent || is_due);
        if !link.is_sending {
            return None;
        }
        let (mut parcel, mut holds) = (Parcel { boot: link.boot, ..Parcel::default() }, 0);
        for (is_urgent, item) in lacking {
            if holds >= HOLDS_AT_ONCE {
                link.is_due = true;
                break;
            }
            let mut copy = item.aged();
            holds += 1 + copy.stops.holds.len() + copy.stops.leases.len();
            holds += copy.stops.served.bytes() / BYTES_PER_HOLD;
            if takes_patches {
                link.bases.shorten(&mut copy);
            }
            if is_urgent { &mut parcel.urgent } else { &mut parcel.others }.push(copy);
        }
        Some(parcel)
    }

    /// Whether all these hosts have stored the copy. None while a first try may still do that.
    pub fn have_stored(&self, hosts: &[&String], copy: &Awaited) -> Option<bool> {
        let mut lacking = hosts.iter().filter(|it| !self.has(it, copy.guest, copy.version));
        match lacking.clone().next() {
            None => Some(true),
            Some(_) => lacking.any(|host| self.has_failed(host, copy)).then_some(false),
        }
    }

    fn has_failed(&self, host: &str, copy: &Awaited) -> bool {
        self.link_is(host, |link| link.failed.get(&copy.guest) >= Some(&copy.version))
    }

    /// Whether these hosts can no longer vouch for an older copy.
    pub fn has_superseded(&self, hosts: &Hosts, copy: &Awaited) -> bool {
        self.is_outvoted(hosts, |host| {
            host == copy.host || self.has(host, copy.guest, copy.version)
        })
    }

    fn is_forgotten(&self, host: &str) -> bool {
        self.link_is(host, |link| link.is_forgotten)
    }

    /// Whether forgotten hosts keep the copy from being durable, so that waiting for others is no use.
    pub fn is_kept_back_for_good(&self, copy: &Awaited) -> bool {
        let can_know = |host: &str| !self.is_forgotten(host);
        copy.former.iter().any(|hosts| !self.is_outvoted(hosts, can_know))
    }

    /// Whether most of these hosts either have no vote, or pass the test that one `knows` better.
    pub fn is_outvoted(&self, hosts: &Hosts, knows: impl Fn(&str) -> bool) -> bool {
        let has_no_vote = |link: &Link| link.is_voteless || link.is_fenced && hosts.len() == 1;
        let knowing = hosts.iter().filter(|host| knows(host) || self.link_is(host, has_no_vote));
        knowing.count() >= most_of(hosts.len())
    }

    /// Whether the copy is durable. None while a first try may still make it so.
    pub fn outcome(&self, copy: &Awaited) -> Option<bool> {
        let Awaited { guest, version, kept_by, former, .. } = copy;
        let others = kept_by.iter().filter(|host| self.has(host, *guest, *version)).count();
        if others > 0
            && others + 1 >= most_of(kept_by.len())
            && former.iter().all(|hosts| self.has_superseded(hosts, copy))
        {
            return Some(true);
        }
        self.has_tried_all(copy).then_some(false)
    }

    pub fn has_tried_all(&self, copy: &Awaited) -> bool {
        let mut awaited = copy.others().filter(|it| !self.is_forgotten(it));
        awaited.all(|it| self.has(it, copy.guest, copy.version) || self.has_failed(it, copy))
    }

    /// The hosts that may vouch for an older copy, and have failed to take the newest.
    pub fn obstacles<'a>(&self, own: impl Iterator<Item = &'a Item>) -> Hosts {
        let of = |Item { kept, former, .. }: &'a Item| {
            let has_failed = |link: &Link| link.failed.contains_key(&kept.copy.guest);
            let hosts = former.iter().flatten();
            hosts.filter(move |host| self.lacks(host, &kept.copy) && self.link_is(host, has_failed))
        };
        own.flat_map(of).cloned().collect()
    }
}
