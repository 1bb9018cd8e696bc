//! The copies of guests' stops that this host keeps: in memory for its next daemon, and on the disk
//! for its next boot.
//!
//! A copy that keeps changing is written once, marked as busy, and again when it has come to rest.
//! Whoever finds that mark in a file knows that there may have been later copies, and vouches for none.

use std::collections::{BTreeMap, BTreeSet};
use std::io::ErrorKind;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use stillpoint_api::{Code, Problem, Result};
use stillpoint_handoff::GuestId;
use stillpoint_protocol::{Identity, KeptStops, Peer, StopsCopy};
use stillpoint_runstate::State;
use tokio::time::{Instant, sleep, timeout};
use tracing::warn;

use super::outbox::{Awaited, Outbox};
use crate::Host;
use crate::runtime_files::RuntimeFiles;

const FILE: &str = "stops.json";
const MAX_BYTES: usize = 64 << 20;
const REST_AFTER_FAILURE: Duration = Duration::from_secs(1);
/// Every recovery asks every host, so a sick disk must cost it little.
const READ_PATIENCE: Duration = Duration::from_millis(250);
/// A lone stop is written as it is.
const CHANGES_UNTIL_BUSY: u8 = 2;
const AT_REST_AFTER: Duration = Duration::from_secs(10);

pub type Hosts = BTreeSet<String>;

#[derive(Serialize, Deserialize)]
pub struct Item {
    pub kept: KeptStops,
    /// For a guest of this host: the sets of hosts that may still vouch for an older copy.
    #[serde(default, skip_serializing_if = "BTreeSet::is_empty")]
    pub former: BTreeSet<Hosts>,
    /// Later stops do not go to the files.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    is_busy: bool,
    /// How often its stops have changed since it was last at rest.
    #[serde(skip)]
    changes: u8,
    #[serde(skip, default = "Instant::now")]
    changed_at: Instant,
    /// The edition of the shelf from which on a file has this copy, or the mark.
    #[serde(skip)]
    covered_by: u64,
}

impl Item {
    fn new(copy: StopsCopy) -> Self {
        Self {
            kept: KeptStops { copy, is_fresh: true },
            former: BTreeSet::new(),
            is_busy: false,
            changes: 0,
            changed_at: Instant::now(),
            covered_by: 0,
        }
    }

    /// Whether its mark can stand for `next`, which takes that only the stops differ.
    fn covers(&self, next: &StopsCopy) -> bool {
        let StopsCopy { generation, host, kept_by, edition, .. } = &self.kept.copy;
        self.is_busy
            && self.kept.is_fresh
            && (generation, host) == (&next.generation, &next.host)
            && (kept_by, edition) == (&next.kept_by, &next.edition)
    }

    /// Those that should have it.
    pub fn hosts(&self) -> impl Iterator<Item = &String> {
        self.kept.copy.kept_by.iter().chain(self.former.iter().flatten())
    }

    /// Only then is it known to be the newest that `host` has made.
    fn is_own(&self, host: &str) -> bool {
        self.kept.is_fresh && self.kept.copy.host == host
    }

    fn awaited(&self) -> Awaited {
        let copy @ StopsCopy { guest, host, kept_by, .. } = &self.kept.copy;
        let (host, kept_by, former) = (host.clone(), kept_by.clone(), self.former.clone());
        Awaited { guest: *guest, version: copy.version(), host, kept_by, former }
    }
}

#[derive(Default, Serialize, Deserialize)]
#[serde(default)]
pub struct Shelf {
    items: BTreeMap<GuestId, Item>,
    pub neighbours: Hosts,
    pub addresses: BTreeMap<String, String>,
    /// It has what the disk had.
    is_whole: bool,
    /// Counts this daemon's changes.
    #[serde(skip)]
    edition: u64,
    #[serde(skip)]
    in_memory: u64,
    /// The file of that edition.
    #[serde(skip)]
    bytes: Vec<u8>,
    #[serde(skip)]
    on_disk: u64,
    /// The last edition that the disk has taken or refused.
    #[serde(skip)]
    tried: u64,
}

impl Shelf {
    pub fn recall(memory: &RuntimeFiles) -> Self {
        memory.recall(FILE).map(Self::inherit).unwrap_or_default()
    }

    fn inherit(mut self) -> Self {
        self.items.values_mut().for_each(|item| item.kept.is_fresh &= !item.is_busy);
        Self { edition: 1, ..self }
    }

    fn for_recovery(&self, guest: GuestId) -> Option<KeptStops> {
        let item = self.items.get(&guest)?;
        let mut kept = item.kept.clone();
        kept.copy.stops.is_in_doubt = item.is_busy && !kept.is_fresh;
        Some(kept)
    }

    /// Takes the mark off the copies that have come to rest.
    fn note_rest(&mut self) {
        for item in self.items.values_mut() {
            if item.kept.is_fresh && item.changed_at.elapsed() >= AT_REST_AFTER {
                item.changes = 0;
                self.edition += u64::from(std::mem::take(&mut item.is_busy));
            }
        }
    }

    /// Comes before anybody can count on a change, since the next daemon trusts what it finds there.
    pub fn keep_in_memory(&mut self, memory: &RuntimeFiles) {
        if std::mem::replace(&mut self.in_memory, self.edition) != self.edition {
            self.bytes = serde_json::to_vec(self).expect("its keys are strings");
            // Else the next daemon has only the disk's.
            let _ = memory.write_bytes(FILE, &self.bytes);
        }
    }

    pub fn is_settled(&self) -> bool {
        self.tried == self.edition
    }

    pub fn copy_of(&self, guest: GuestId) -> Option<&StopsCopy> {
        self.items.get(&guest).map(|item| &item.kept.copy)
    }

    pub fn count(&self) -> usize {
        self.items.len()
    }

    pub fn guests(&self) -> Vec<(GuestId, u64)> {
        self.items.iter().map(|(id, item)| (*id, item.kept.copy.generation)).collect()
    }

    pub fn own<'a>(&'a self, host: &'a str) -> impl Iterator<Item = &'a Item> {
        self.items.values().filter(move |item| item.is_own(host))
    }

    pub fn awaited(&self, host: &str, guest: GuestId) -> Option<Awaited> {
        self.items.get(&guest).filter(|item| item.is_own(host)).map(Item::awaited)
    }

    pub fn is_current(&self, guest: GuestId, state: &State) -> bool {
        self.items.get(&guest).is_some_and(|Item { kept: KeptStops { copy, is_fresh }, .. }| {
            *is_fresh && copy.generation == state.generation && copy.stops.is_like(&state.stops())
        })
    }

    fn kept_by(&self, host: &str) -> Hosts {
        self.neighbours.iter().cloned().chain([host.into()]).collect()
    }

    /// The `source` of the guest's last move may have a saved copy, for which it alone vouches.
    pub fn put_own(&mut self, host: &str, guest: GuestId, state: &State, source: Option<Peer>) {
        let generation = state.generation;
        let last = self.items.get(&guest).filter(|last| last.kept.copy.generation == generation);
        // A new edition is always written, so that the next daemon can pass every copy that was sent.
        let edition = last.map_or(0, |Item { kept: KeptStops { copy, is_fresh }, .. }| {
            copy.edition + u64::from(!is_fresh || copy.stops.epoch >= state.epoch)
        });
        let kept_by = self.kept_by(host);
        let stops = state.stops();
        let mut item =
            Item::new(StopsCopy { guest, generation, host: host.into(), kept_by, edition, stops });
        if let (None, Some(Peer { identity: Identity::Host(name), address })) = (last, source) {
            self.addresses.insert(name.clone(), address);
            item.former.insert([name].into());
        }
        self.put(host, item);
    }

    pub fn set_neighbours(&mut self, host: &str, neighbours: Hosts) {
        self.neighbours = neighbours;
        self.edition += 1;
        let kept_by = self.kept_by(host);
        let old = self.own(host).map(|item| &item.kept.copy).filter(|it| it.kept_by != kept_by);
        for old in Vec::from_iter(old.cloned()) {
            let new = StopsCopy { kept_by: kept_by.clone(), edition: old.edition + 1, ..old };
            self.put(host, Item::new(new));
        }
    }

    /// Returns the edition that the disk must have before the sender may count on this host.
    fn take(&mut self, host: &str, copy: StopsCopy) -> u64 {
        let guest = copy.guest;
        self.put(host, Item::new(copy));
        self.items[&guest].covered_by
    }

    /// The newer copy stays, in whichever order they come.
    fn put(&mut self, host: &str, mut new: Item) {
        let guest = new.kept.copy.guest;
        let mut covered_by = None;
        if let Some(mut old) = self.items.remove(&guest) {
            covered_by = old.covers(&new.kept.copy).then_some(old.covered_by);
            let is_change = new.kept.is_fresh && !old.kept.copy.stops.is_like(&new.kept.copy.stops);
            new.changes = old.changes.saturating_add(is_change.into());
            new.is_busy |= covered_by.is_some() || new.changes >= CHANGES_UNTIL_BUSY;
            if old.kept.copy.version() > new.kept.copy.version() {
                std::mem::swap(&mut old, &mut new);
            }
            if old.kept.copy.generation == new.kept.copy.generation {
                new.kept.is_fresh |= old.kept.is_fresh;
                if new.kept.copy.host == host {
                    new.former.extend(old.former.into_iter().chain([old.kept.copy.kept_by]));
                    new.former.remove(&new.kept.copy.kept_by);
                }
            }
        }
        self.edition += u64::from(covered_by.is_none());
        new.covered_by = covered_by.unwrap_or(self.edition);
        self.items.insert(guest, new);
    }

    pub fn drop_superseded(&mut self, host: &str, outbox: &Outbox) {
        for item in self.items.values_mut().filter(|it| !it.former.is_empty() && it.is_own(host)) {
            let copy = item.awaited();
            item.former.retain(|hosts| !outbox.has_superseded(hosts, &copy));
            self.edition += u64::from(item.former != copy.former);
        }
    }

    pub fn forget(&mut self, host: &str, needless: &[(GuestId, u64)]) {
        for (guest, generation) in needless {
            if self.copy_of(*guest).is_some_and(|copy| copy.generation == *generation) {
                self.items.remove(guest);
                self.edition += 1;
            }
        }
        let named = self.own(host).flat_map(Item::hosts).chain(&self.neighbours);
        let named = Hosts::from_iter(named.cloned());
        self.addresses.retain(|name, _| named.contains(name));
    }

    fn add_from_disk(&mut self, host: &str, disk: Self) {
        for mut item in disk.items.into_values() {
            item.kept.is_fresh = false;
            self.put(host, item);
        }
        for (name, address) in disk.addresses {
            self.addresses.entry(name).or_insert(address);
        }
        if self.neighbours.is_empty() {
            self.set_neighbours(host, disk.neighbours);
        }
        self.is_whole = true;
        self.edition += 1;
    }
}

impl Host {
    /// Takes copies that were meant for this run of the daemon, and waits for the disk. One that
    /// was meant for another may be older than what that one had.
    pub(crate) async fn take_stops(
        &self,
        from: &str,
        boot: u64,
        copies: Vec<StopsCopy>,
        budget: Duration,
    ) -> Result<u64> {
        let name = &self.config.name;
        if copies.iter().any(|copy| copy.host != from) {
            return Err(Problem::new(Code::Forbidden, "a host copies only its own guests' stops"));
        }
        if boot != self.boot {
            return Ok(self.boot);
        }
        let edition = {
            let (shelf, _) = &mut *self.stops.state.lock();
            let edition = copies.into_iter().map(|copy| shelf.take(name, copy)).max().unwrap_or(0);
            if shelf.on_disk >= edition {
                return Ok(self.boot);
            }
            edition
        };
        self.stops.is_unwritten.notify_one();
        let written =
            self.stops.until(|(it, _)| (it.tried >= edition).then_some(it.on_disk >= edition));
        match timeout(budget, written).await {
            Ok(true) => Ok(self.boot),
            _ => Err(Problem::unreachable(format!("{name} cannot write {FILE}"))),
        }
    }

    pub(crate) async fn kept_stops(&self, guest: GuestId) -> Option<KeptStops> {
        let _ = timeout(READ_PATIENCE, self.stops.until(|it| it.0.is_whole.then_some(()))).await;
        self.stops.state.lock().0.for_recovery(guest)
    }

    pub(super) async fn store_stops_at_rest(&self) {
        loop {
            sleep(AT_REST_AFTER / 2).await;
            self.stops.state.lock().0.note_rest();
            self.stops.is_unwritten.notify_one();
        }
    }

    /// Reads the disk's file, and then keeps it current. Changes that come meanwhile share a write.
    pub(super) async fn store_stops(&self) {
        while !self.stops.state.lock().0.is_whole {
            match self.read_shelf().await {
                Some(disk) => self.change_copies(|it, _| it.add_from_disk(&self.config.name, disk)),
                None => sleep(REST_AFTER_FAILURE).await,
            }
        }
        self.stops.progress.notify_waiters();
        loop {
            self.stops.is_unwritten.notified().await;
            let (edition, bytes) = match &mut self.stops.state.lock().0 {
                shelf if shelf.on_disk == shelf.edition => continue,
                shelf => {
                    shelf.keep_in_memory(&self.runtime_files);
                    (shelf.edition, shelf.bytes.clone())
                }
            };
            let is_written = self.disk.write(FILE, bytes).await.is_ok();
            {
                let (shelf, _) = &mut *self.stops.state.lock();
                shelf.tried = edition;
                shelf.on_disk = if is_written { edition } else { shelf.on_disk };
            }
            self.stops.progress.notify_waiters();
            if !is_written {
                sleep(REST_AFTER_FAILURE).await;
                self.stops.is_unwritten.notify_one();
            }
        }
    }

    /// None if it may be read later. A host that lacks a copy vouches for none, so damage is safe.
    async fn read_shelf(&self) -> Option<Shelf> {
        match self.disk.read(FILE, 0, MAX_BYTES).await {
            Ok(bytes) => Some(serde_json::from_slice(&bytes).unwrap_or_else(|error| {
                warn!(%error, "the disk's copies of guests' stops are damaged");
                Shelf::default()
            })),
            Err(error) => matches!(error.kind(), ErrorKind::NotFound | ErrorKind::NotADirectory)
                .then(Shelf::default),
        }
    }
}
