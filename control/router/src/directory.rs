//! Hints at where each living guest is. A miss proves nothing.
//!
//! No lock here is held for longer than one entry takes, or while another is taken.

use std::collections::HashMap;
use std::sync::Arc;

use compact_str::CompactString;
use parking_lot::{Mutex, MutexGuard, RwLock};
use stillpoint_handoff::{GuestId, Incarnation};
use stillpoint_protocol::Peer;
use tokio::sync::Notify;
use tokio::sync::futures::Notified;
use twox_hash::XxHash3_64;

/// A table that grows is copied under its lock. With so many, that is some 7,000 entries at most.
const SHARDS: usize = 256;

/// What holds for the whole ledger.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Outline {
    pub incarnation: Incarnation,
    /// Until then no guest is found, since a host that has yet to answer may have its namesake.
    pub has_gathered: bool,
    /// Some host has given this incarnation the revocations, or none is awaited.
    pub has_an_answer: bool,
    /// The addresses of those that are alive.
    pub controllers: Vec<String>,
}

#[derive(Clone, Debug, Default, PartialEq)]
pub struct HostHint {
    pub peer: Option<Peer>,
    /// Where clients reach it, as a URL.
    pub api: String,
    pub is_up: bool,
    pub is_retired: bool,
    /// Of its entry in the signed record. A retirement raises it.
    pub rank: u64,
    /// It judges the token that comes with a call. Release 0.4.0 must be asked apart.
    pub judges_tokens: bool,
}

pub struct GuestHint<'a> {
    pub name: &'a str,
    pub host: &'a str,
    pub heading: Option<&'a str>,
}

#[derive(Clone, Debug, PartialEq)]
pub struct Whereabouts {
    pub host: Arc<str>,
    /// The destination of its move.
    pub heading: Option<Arc<str>>,
}

/// Bytes need no padding, unlike a `u128`.
type Id = [u8; 16];

/// One for each host, behind a thin pointer.
type HostName = Arc<Arc<str>>;

struct Listed {
    name: CompactString,
    host: HostName,
}

#[derive(Default)]
struct Tables {
    guests: HashMap<Id, Listed>,
    headings: HashMap<Id, HostName>,
    /// By a hash, so of two names one may push the other out.
    names: HashMap<u32, Id>,
    hosts: HashMap<Arc<str>, (HostName, Arc<HostHint>)>,
}

#[derive(Default)]
struct Shard {
    tables: Mutex<Tables>,
    news: Notify,
}

pub struct Directory {
    shards: Box<[Shard]>,
    outline: RwLock<Arc<Outline>>,
}

impl Default for Directory {
    fn default() -> Self {
        Self { shards: (0..SHARDS).map(|_| Shard::default()).collect(), outline: RwLock::default() }
    }
}

impl Directory {
    /// With a part of the hash that says nothing of the shard.
    fn shard(&self, key: &[u8]) -> (&Shard, u32) {
        let hash = XxHash3_64::oneshot(key);
        (&self.shards[hash as usize % SHARDS], (hash >> 32) as u32)
    }

    fn tables(&self, key: &[u8]) -> MutexGuard<'_, Tables> {
        self.shard(key).0.tables.lock()
    }

    pub fn outline(&self) -> Arc<Outline> {
        self.outline.read().clone()
    }

    /// By name or id.
    pub fn find(&self, guest: &str) -> Option<GuestId> {
        let id = guest.parse().ok().or_else(|| self.id_named(guest))?;
        self.whereabouts(id).map(|_| id)
    }

    fn id_named(&self, name: &str) -> Option<GuestId> {
        let (shard, hash) = self.shard(name.as_bytes());
        let id = *shard.tables.lock().names.get(&hash)?;
        (self.tables(&id).guests.get(&id)?.name == name).then(|| GuestId(u128::from_le_bytes(id)))
    }

    pub fn whereabouts(&self, guest: GuestId) -> Option<Whereabouts> {
        let id = self.outline.read().has_gathered.then(|| guest.0.to_le_bytes())?;
        let found = {
            let tables = self.tables(&id);
            let heading = tables.headings.get(&id).map(|name| (**name).clone());
            Whereabouts { host: (*tables.guests.get(&id)?.host).clone(), heading }
        };
        (!self.host(&found.host).is_retired).then_some(found)
    }

    /// By the guest's name or id.
    pub fn host_of(&self, guest: &str) -> Option<Arc<HostHint>> {
        Some(self.host(&self.whereabouts(self.find(guest)?)?.host))
    }

    /// By name or id, also in a gathering and if that host is retired.
    pub fn last_host_of(&self, guest: &str) -> Option<Arc<str>> {
        let id = guest.parse().ok().or_else(|| self.id_named(guest))?.0.to_le_bytes();
        Some((*self.tables(&id).guests.get(&id)?.host).clone())
    }

    /// The default, if it is unknown.
    pub fn host(&self, name: &str) -> Arc<HostHint> {
        self.tables(name.as_bytes()).hosts.get(name).map(|it| it.1.clone()).unwrap_or_default()
    }

    /// Ends at the guest's next change, or at some other guest's.
    pub(crate) fn news_of(&self, guest: GuestId) -> Notified<'_> {
        self.shard(&guest.0.to_le_bytes()).0.news.notified()
    }

    pub fn set_outline(&self, outline: Outline) {
        *self.outline.write() = Arc::new(outline);
    }

    pub fn set_host(&self, name: &str, hint: HostHint) {
        self.with_host(name, |(_, old)| *old = Arc::new(hint));
    }

    fn with_host<T>(&self, name: &str, act: impl FnOnce(&mut (HostName, Arc<HostHint>)) -> T) -> T {
        let hosts = &mut self.tables(name.as_bytes()).hosts;
        if let Some(known) = hosts.get_mut(name) {
            return act(known);
        }
        let name = Arc::<str>::from(name);
        act(hosts.entry(name.clone()).or_insert((Arc::new(name), Arc::default())))
    }

    /// Returns whether it is new here. Its name then still needs [`set_name`](Self::set_name).
    pub fn set_guest(&self, guest: GuestId, hint: GuestHint) -> bool {
        let shared = |host| self.with_host(host, |(name, _)| name.clone());
        let (id, heading) = (guest.0.to_le_bytes(), hint.heading.map(shared));
        let listed = Listed { name: hint.name.into(), host: shared(hint.host) };
        self.change(&id, |tables| {
            match heading {
                Some(heading) => tables.headings.insert(id, heading),
                None => tables.headings.remove(&id),
            };
            tables.guests.insert(id, listed).is_none_or(|old| old.name != hint.name)
        })
    }

    pub fn remove_guest(&self, guest: GuestId) {
        let id = guest.0.to_le_bytes();
        self.change(&id, |tables| drop((tables.guests.remove(&id), tables.headings.remove(&id))));
    }

    fn change<T>(&self, id: &Id, change: impl FnOnce(&mut Tables) -> T) -> T {
        let shard = self.shard(id).0;
        let result = change(&mut shard.tables.lock());
        shard.news.notify_waiters();
        result
    }

    /// `owner` is the only guest of this name, lost ones included.
    pub fn set_name(&self, name: &str, owner: Option<GuestId>) {
        let (shard, hash) = self.shard(name.as_bytes());
        let names = &mut shard.tables.lock().names;
        match owner {
            Some(owner) => names.insert(hash, owner.0.to_le_bytes()),
            None => names.remove(&hash),
        };
    }

    /// Forgets all guests, and the hosts that are not `kept`. Dropping the result frees their memory,
    /// which takes a while.
    pub fn clear<F: Fn(&str) -> bool>(&self, kept: F) -> Box<dyn Send> {
        let take = |shard: &Shard| {
            let mut tables = shard.tables.lock();
            let mut hosts = std::mem::take(&mut tables.hosts);
            hosts.retain(|name, _| kept(name));
            let old = std::mem::replace(&mut *tables, Tables { hosts, ..Tables::default() });
            drop(tables);
            shard.news.notify_waiters();
            old
        };
        Box::new(Vec::from_iter(self.shards.iter().map(take)))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn with_web() -> Directory {
        let directory = Directory::default();
        directory.set_outline(Outline { has_gathered: true, ..Outline::default() });
        directory.set_guest(GuestId(1), GuestHint { name: "web", host: "a", heading: Some("b") });
        directory.set_name("web", Some(GuestId(1)));
        assert_eq!(directory.find("web"), Some(GuestId(1)));
        directory
    }

    #[test]
    fn a_guest_is_followed_by_name_and_id_until_it_is_removed() {
        let (directory, id) = (with_web(), GuestId(1));
        assert_eq!(directory.whereabouts(id).unwrap().heading.as_deref(), Some("b"));
        assert!(!directory.set_guest(id, GuestHint { name: "web", host: "b", heading: None }));
        let arrived = Whereabouts { host: "b".into(), heading: None };
        assert_eq!(directory.whereabouts(id), Some(arrived));
        assert_eq!(directory.find(&id.to_string()), Some(id));
        directory.remove_guest(id);
        assert_eq!((directory.find("web"), directory.find(&id.to_string())), (None, None));
    }

    #[test]
    fn a_name_never_leads_to_a_guest_of_another() {
        let directory = with_web();
        directory.set_name("db", Some(GuestId(1)));
        assert_eq!(directory.find("db"), None);
    }

    #[test]
    fn nothing_is_found_on_a_retired_host_or_in_a_gathering() {
        let directory = with_web();
        directory.set_host("a", HostHint { is_retired: true, ..HostHint::default() });
        assert_eq!(directory.find("web"), None);
        let directory = with_web();
        directory.set_outline(Outline::default());
        assert_eq!(directory.find("web"), None);
    }
}
