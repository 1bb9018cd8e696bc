//! Which hosts have which copies of the stops of this host's guests.

use std::collections::{BTreeMap, BTreeSet};

use stillpoint_handoff::GuestId;
use stillpoint_protocol::{Neighbour, StopsCopy, StopsVersion, most_of};

use super::shelf::{Hosts, Item};

/// Well within one message.
const HOLDS_AT_ONCE: usize = 2048;

#[derive(Default)]
pub struct Outbox {
    /// As a controller last named them.
    pub listed: Vec<Neighbour>,
    /// A current controller has named none since.
    pub is_alone: bool,
    links: BTreeMap<String, Link>,
}

#[derive(Default)]
struct Link {
    boot: u64,
    /// What that run of its daemon has taken.
    stored: BTreeMap<GuestId, StopsVersion>,
    failed: BTreeMap<GuestId, StopsVersion>,
    /// It is retired or keeps no copies, so no recovery counts on its word.
    is_voteless: bool,
    is_sending: bool,
}

/// A copy that is on its way.
pub struct Awaited {
    pub guest: GuestId,
    pub version: StopsVersion,
    pub host: String,
    pub kept_by: Hosts,
    pub former: BTreeSet<Hosts>,
}

impl Outbox {
    fn link(&mut self, host: &str) -> &mut Link {
        self.links.entry(host.into()).or_default()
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
            *link = Link { boot, is_sending: link.is_sending, ..Link::default() };
        }
    }

    pub fn note_voteless(&mut self, host: &str) {
        self.link(host).is_voteless = true;
    }

    pub fn note_sent(&mut self, host: &str, boot: u64, copies: &[StopsCopy], is_stored: bool) {
        let link = self.link(host);
        if link.boot == boot {
            let versions = if is_stored { &mut link.stored } else { &mut link.failed };
            versions.extend(copies.iter().map(|copy| (copy.guest, copy.version())));
        }
    }

    /// Forgets other hosts, and the guests that are not `kept`.
    pub fn retain(&mut self, is_named: impl Fn(&str) -> bool, is_kept: impl Fn(GuestId) -> bool) {
        self.links.retain(|host, link| {
            link.stored.retain(|guest, _| is_kept(*guest));
            link.failed.retain(|guest, _| is_kept(*guest));
            link.is_sending || is_named(host)
        });
    }

    /// The hosts that lack something, and for which nothing is being sent yet.
    pub fn begin_sending<'a>(&mut self, own: impl Iterator<Item = &'a Item>) -> Vec<String> {
        let lacking = own.flat_map(|it| it.hosts().filter(|host| self.lacks(host, &it.kept.copy)));
        let lacking = BTreeSet::from_iter(lacking).into_iter();
        let is_idle = |host: &&String| !std::mem::replace(&mut self.link(host).is_sending, true);
        lacking.filter(is_idle).cloned().collect()
    }

    /// The host's boot, and copies that it lacks. None ends the sending.
    pub fn next_for<'a>(
        &mut self,
        host: &str,
        own: impl Iterator<Item = &'a Item>,
    ) -> Option<(u64, Vec<StopsCopy>)> {
        let named = own.filter(|item| item.hosts().any(|it| it == host)).map(|it| &it.kept.copy);
        let mut holds = 0;
        let fits = |copy: &&StopsCopy| {
            let before = holds;
            holds += 1 + copy.stops.holds.len();
            before < HOLDS_AT_ONCE
        };
        let copies =
            Vec::from_iter(named.filter(|copy| self.lacks(host, copy)).take_while(fits).cloned());
        let link = self.link(host);
        link.is_sending = !copies.is_empty();
        link.is_sending.then_some((link.boot, copies))
    }

    /// Whether these hosts can no longer vouch for an older copy.
    pub fn has_superseded(&self, hosts: &Hosts, copy: &Awaited) -> bool {
        let knows = |host: &&String| {
            **host == copy.host
                || self.has(host, copy.guest, copy.version)
                || self.link_is(host, |link| link.is_voteless)
        };
        hosts.iter().filter(knows).count() >= most_of(hosts.len())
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
        let Awaited { guest, version, host: own, kept_by, former } = copy;
        let was_tried = |host: &String| {
            host == own
                || self.has(host, *guest, *version)
                || self.link_is(host, |link| link.failed.get(guest) >= Some(version))
        };
        kept_by.iter().chain(former.iter().flatten()).all(was_tried)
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
