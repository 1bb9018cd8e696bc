//! The copies of guests' stops that this host keeps: in memory for its next daemon, and on the disk
//! for its next boot.
//!
//! A copy that keeps changing is written once, marked as busy, and again when it has come to rest.
//! Whoever finds that mark in a file knows that there may have been later copies, and vouches for none.
//! Only the end of a stop that the file lists is written meanwhile, so that no recovery brings it back.

use std::collections::{BTreeMap, BTreeSet};
use std::io::ErrorKind;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use stillpoint_api::{Code, Problem, Result};
use stillpoint_handoff::GuestId;
use stillpoint_protocol::{Identity, KeptStops, Peer, StopsCopy, StopsReview};
use stillpoint_runstate::{State, Stops};
use tokio::time::{Instant, sleep, timeout};
use tracing::warn;

use super::bases::Bases;
use super::log::{self, Line, Log};
use super::outbox::{Awaited, Outbox};
use crate::Host;
use crate::health::Ailment;
use crate::runtime_files::RuntimeFiles;

const FILE: &str = "stops.json";
const REST_AFTER_FAILURE: Duration = Duration::from_secs(1);
/// Every recovery asks every host, so a sick disk must cost it little.
const READ_PATIENCE: Duration = Duration::from_millis(250);
/// A lone stop is written as it is, unless other guests' stops keep changing.
const CHANGES_UNTIL_BUSY: u8 = 2;
const AT_REST_AFTER: Duration = Duration::from_secs(10);
/// How much time a recovery may add to a lease.
const CLOCK_SLACK: Duration = Duration::from_secs(1);
/// How many deleted guests' copies are kept for later guests of their names.
const MAX_DELETED: usize = 256;

pub type Hosts = BTreeSet<String>;

#[derive(Clone, Serialize, Deserialize)]
pub struct Item {
    pub kept: KeptStops,
    /// For a guest of this host: the sets of hosts that may still vouch for an older copy.
    #[serde(default, skip_serializing_if = "BTreeSet::is_empty")]
    pub former: BTreeSet<Hosts>,
    /// Later stops do not go to the files.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    is_busy: bool,
    /// While it is busy, what the files have: its stops when it was marked, less those that have ended.
    #[serde(skip)]
    marked: Option<Stops>,
    /// How often its stops have changed since it was last at rest.
    #[serde(skip)]
    changes: u8,
    #[serde(skip, default = "Instant::now")]
    changed_at: Instant,
    #[serde(rename = "age", with = "log::as_age", default = "Instant::now")]
    taken_at: Instant,
    /// The edition of the shelf from which on a file has this copy, or the mark.
    #[serde(skip)]
    covered_by: u64,
    /// A file of an earlier edition lacks something of this item.
    #[serde(skip)]
    edited_in: u64,
}

impl Item {
    fn new(copy: StopsCopy) -> Self {
        Self {
            kept: KeptStops { copy, is_fresh: true, may_have_halted: false },
            former: BTreeSet::new(),
            is_busy: false,
            marked: None,
            changes: 0,
            changed_at: Instant::now(),
            taken_at: Instant::now(),
            covered_by: 0,
            edited_in: 0,
        }
    }

    /// The copy as of now. At least so much of its leases' time has passed.
    pub fn aged(&self) -> StopsCopy {
        let mut copy = self.kept.copy.clone();
        if !copy.stops.leases.is_empty() {
            copy.stops.clock += self.taken_at.elapsed();
        }
        copy
    }

    fn for_files(&self) -> Self {
        let mut item = self.clone();
        let stops = &mut item.kept.copy.stops;
        if let Some(marked) = item.marked.take() {
            *stops = Stops { clock: stops.clock.max(marked.clock), ..marked };
        }
        item
    }

    /// Returns whether the files list a stop that has ended.
    fn prune_mark(&mut self) -> bool {
        let stops = &self.kept.copy.stops;
        self.is_busy && self.marked.get_or_insert_with(|| stops.clone()).keep_only_those_of(stops)
    }

    /// Whether the files' last line may leave one of its leases too much time.
    fn has_running_lease(&self) -> bool {
        let (stops, age) = (&self.kept.copy.stops, self.taken_at.elapsed());
        let runs = |until: Duration| until.saturating_add(CLOCK_SLACK) > stops.clock + age;
        age >= CLOCK_SLACK && stops.leases.iter().filter_map(|it| it.until).any(runs)
    }

    /// Whether what is written of it can stand for `next`. A mark can, if only the stops differ.
    fn covers(&self, next: &StopsCopy) -> bool {
        let StopsCopy { generation, host, kept_by, edition, stops, may_lack_leases, .. } =
            &self.kept.copy;
        (self.is_busy || *stops == next.stops)
            && self.kept.is_fresh
            && (generation, host) == (&next.generation, &next.host)
            && (kept_by, edition) == (&next.kept_by, &next.edition)
            && *may_lack_leases == next.may_lack_leases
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
        let covered_by = self.covered_by;
        Awaited { guest: *guest, version: copy.version(), host, kept_by, former, covered_by }
    }
}

#[derive(Default)]
pub struct Shelf {
    items: BTreeMap<GuestId, Item>,
    pub neighbours: Hosts,
    pub addresses: BTreeMap<String, String>,
    /// It has what the disk had.
    pub is_whole: bool,
    /// The disk had no sound file.
    began_empty: bool,
    /// When a guest's stops last changed again before they had come to rest.
    stormy_at: Option<Instant>,
    /// No copy of this host's has former hosts, so no call need look for them.
    has_no_former: bool,
    /// Counts this daemon's changes.
    edition: u64,
    in_memory: u64,
    memory_log: File,
    on_disk: u64,
    disk_log: File,
    /// The last edition that the disk has taken or refused.
    tried: u64,
}

/// What is known of one of the shelf's files.
#[derive(Default)]
struct File {
    log: Log,
    bases: Bases,
}

impl File {
    fn begin_anew(&mut self) {
        self.log.begin_anew();
    }
}

/// One line of the shelf's files.
#[derive(Serialize, Deserialize)]
struct Part {
    /// Release 0.5.1 would take a patch for a whole copy. Without its key, it trusts no line.
    #[serde(rename = "copies", alias = "items")]
    items: BTreeMap<GuestId, Item>,
    neighbours: Hosts,
    addresses: BTreeMap<String, String>,
    is_whole: bool,
    /// By so much the items of earlier lines have aged since the last.
    #[serde(default)]
    after: Duration,
}

impl Shelf {
    pub fn recall(memory: &RuntimeFiles) -> Self {
        let file = memory.read_bytes(FILE).ok().flatten();
        file.and_then(|it| Self::parse(&it).ok()).map(Self::inherit).unwrap_or_default()
    }

    fn parse(file: &[u8]) -> serde_json::Result<Self> {
        let mut shelf = Self::default();
        let parts = log::parse::<Part>(file)?;
        let mut later = parts.iter().fold(Duration::ZERO, |sum, it| sum.saturating_add(it.after));
        for mut part in parts {
            later = later.saturating_sub(part.after);
            for item in part.items.values_mut() {
                let damaged = || serde::de::Error::custom("a patch does not fit");
                shelf.make_whole(&mut item.kept.copy).ok_or_else(damaged)?;
                item.taken_at = item.taken_at.checked_sub(later).unwrap_or(item.taken_at);
            }
            shelf.items.extend(part.items);
            shelf.addresses.extend(part.addresses);
            (shelf.neighbours, shelf.is_whole) = (part.neighbours, part.is_whole);
        }
        Ok(shelf)
    }

    /// Applies a patch to the guest's present copy.
    fn make_whole(&self, copy: &mut StopsCopy) -> Option<()> {
        if copy.stops.patch.is_some() {
            let base = &self.copy_of(copy.guest)?.stops;
            copy.stops = std::mem::take(&mut copy.stops).applied_to(base)?;
        }
        Some(())
    }

    /// What brings a file of that edition up to date.
    fn next_line(&mut self, which: fn(&mut Self) -> &mut File, edition: u64) -> Line {
        let File { log: mut file, mut bases } = std::mem::take(which(self));
        if !file.can_append() {
            bases.clear();
        }
        let is_lacking = |item: &Item| item.edited_in > edition || !file.can_append();
        let items = self.items.iter().filter(|(_, item)| is_lacking(item));
        let mut items = BTreeMap::from_iter(items.map(|(guest, item)| (*guest, item.for_files())));
        items.values_mut().for_each(|item| bases.shorten(&mut item.kept.copy));
        let named = items.values().flat_map(|item| item.hosts()).chain(&self.neighbours);
        let addresses = named.filter_map(|name| self.addresses.get_key_value(name));
        let addresses = addresses.map(|(name, address)| (name.clone(), address.clone())).collect();
        let (neighbours, is_whole, after) = (self.neighbours.clone(), self.is_whole, file.age());
        let line = file.next_line(&Part { items, neighbours, addresses, is_whole, after });
        *which(self) = File { log: file, bases };
        line
    }

    pub fn peer(&self, host: &str) -> Peer {
        let address = self.addresses.get(host).cloned().unwrap_or_default();
        Peer { identity: Identity::Host(host.into()), address }
    }

    /// Nothing says how much of it the last daemon has written, so the disk counts as having none.
    fn inherit(mut self) -> Self {
        for item in self.items.values_mut() {
            item.kept.is_fresh &= !item.is_busy;
            (item.covered_by, item.edited_in) = (1, 1);
        }
        Self { edition: 1, ..self }
    }

    /// Whether this daemon has flushed that edition. No copy is confirmed on any other ground.
    fn is_on_disk(&self, edition: u64) -> bool {
        self.on_disk >= edition
    }

    fn for_recovery(&self, guest: GuestId) -> Option<KeptStops> {
        let item = self.items.get(&guest)?;
        let mut kept = item.kept.clone();
        kept.copy.stops.clock = item.kept.copy.stops.clock + item.taken_at.elapsed();
        kept.copy.stops.is_in_doubt = item.is_busy && !kept.is_fresh;
        Some(kept)
    }

    /// Takes the mark off the copies that have come to rest.
    fn note_rest(&mut self) {
        for item in self.items.values_mut() {
            if item.kept.is_fresh && item.changed_at.elapsed() >= AT_REST_AFTER {
                (item.changes, item.marked) = (0, None);
                if std::mem::take(&mut item.is_busy) {
                    self.edition += 1;
                    item.edited_in = self.edition;
                }
            }
        }
    }

    /// Has the files say that time has passed, since no clock that outlives a power cut can be trusted.
    fn note_time(&mut self) -> bool {
        let is_due = self.items.values().any(Item::has_running_lease);
        self.edition += u64::from(is_due);
        is_due
    }

    /// Comes before anybody can count on a change, since the next daemon trusts what it finds there.
    pub fn keep_in_memory(&mut self, memory: &RuntimeFiles) {
        let had = std::mem::replace(&mut self.in_memory, self.edition);
        if had == self.edition {
            return;
        }
        // Somebody may have removed the file. If it cannot be made anew either, the next daemon has
        // only the disk's.
        for _ in 0..2 {
            let written = match self.next_line(|it| &mut it.memory_log, had) {
                Line::First(bytes) => memory.write_bytes(FILE, &bytes),
                Line::Further(bytes) => memory.append(FILE, &bytes),
            };
            match written {
                Ok(()) => return,
                Err(_) => self.memory_log.begin_anew(),
            }
        }
    }

    /// Whether this host's disk has taken or refused the copy.
    pub fn has_tried(&self, copy: &Awaited) -> bool {
        self.tried >= copy.covered_by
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

    pub fn own_item(&self, host: &str, guest: GuestId) -> Option<&Item> {
        self.items.get(&guest).filter(|item| item.is_own(host))
    }

    pub fn awaited(&self, host: &str, guest: GuestId) -> Option<Awaited> {
        self.own_item(host, guest).map(Item::awaited)
    }

    pub fn is_current(&self, guest: GuestId, state: &State, may_lack_leases: bool) -> bool {
        let Some(Item { kept: KeptStops { copy, is_fresh, .. }, taken_at, .. }) =
            self.items.get(&guest)
        else {
            return false;
        };
        // A new daemon does not know how old its copies are.
        let lags = !copy.stops.leases.is_empty()
            && copy.stops.clock + taken_at.elapsed() + CLOCK_SLACK < state.clock;
        *is_fresh
            && !lags
            && (copy.generation, copy.may_lack_leases) == (state.generation, may_lack_leases)
            && copy.stops.is_same_as(&state.stops())
    }

    fn kept_by(&self, host: &str) -> Hosts {
        self.neighbours.iter().cloned().chain([host.into()]).collect()
    }

    /// Each set of hosts that may vouch for a guest of `host`.
    pub fn voters(&self, host: &str, guest: GuestId) -> BTreeSet<Hosts> {
        let item = self.items.get(&guest).filter(|it| it.kept.copy.host == host);
        let named = item.into_iter().flat_map(|it| it.former.iter().chain([&it.kept.copy.kept_by]));
        named.cloned().chain([self.kept_by(host)]).collect()
    }

    /// The `source` of the guest's last move may have a saved copy, for which it alone vouches.
    pub fn put_own(
        &mut self,
        host: &str,
        guest: GuestId,
        state: &State,
        may_lack_leases: bool,
        source: Option<Peer>,
    ) {
        let generation = state.generation;
        let last = self.items.get(&guest).filter(|last| last.kept.copy.generation == generation);
        // A new edition is always written, so that the next daemon can pass every copy that was sent.
        let edition = last.map_or(0, |Item { kept: KeptStops { copy, is_fresh, .. }, .. }| {
            copy.edition + u64::from(!is_fresh || copy.stops.epoch >= state.epoch)
        });
        let kept_by = self.kept_by(host);
        let stops = state.stops();
        let mut item = Item::new(StopsCopy {
            guest,
            generation,
            host: host.into(),
            kept_by,
            edition,
            stops,
            may_lack_leases,
        });
        if let (None, Some(Peer { identity: Identity::Host(name), address })) = (last, source) {
            self.addresses.insert(name.clone(), address);
            item.former.insert([name].into());
        }
        self.put(host, item);
    }

    /// The guest has died, and its copy has all that it has answered.
    pub fn note_last_word(&mut self, host: &str, guest: GuestId) {
        let old = self.own_item(host, guest).filter(|it| it.kept.copy.may_lack_leases);
        if let Some(old) = old.map(Item::aged) {
            let new = StopsCopy { may_lack_leases: false, edition: old.edition + 1, ..old };
            self.put(host, Item::new(new));
        }
    }

    pub fn set_neighbours(&mut self, host: &str, neighbours: Hosts) {
        self.neighbours = neighbours;
        self.edition += 1;
        let kept_by = self.kept_by(host);
        let old = self.own(host).filter(|it| it.kept.copy.kept_by != kept_by);
        for old in Vec::from_iter(old.map(Item::aged)) {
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
            // A copy from the disk may bring former hosts, or a mark.
            // A shutdown is two changes, and the reboots of a patch may follow it at once.
            let may_be_busy = !new.kept.copy.stops.is_powered_off();
            let is_covered =
                new.kept.is_fresh && old.covers(&new.kept.copy) && (may_be_busy || !old.is_busy);
            covered_by = is_covered.then_some((old.covered_by, old.edited_in));
            let is_change = new.kept.is_fresh && !old.kept.copy.stops.is_like(&new.kept.copy.stops);
            new.changes = old.changes.saturating_add(is_change.into());
            if !is_change {
                new.changed_at = old.changed_at;
            }
            if is_change && new.changes >= CHANGES_UNTIL_BUSY {
                self.stormy_at = Some(new.changed_at);
            }
            let is_stormy = self.stormy_at.is_some_and(|at| at.elapsed() < AT_REST_AFTER);
            new.is_busy |=
                covered_by.is_some() && old.is_busy || is_change && is_stormy && may_be_busy;
            if old.kept.copy.version() > new.kept.copy.version() {
                std::mem::swap(&mut old, &mut new);
            } else if is_covered {
                new.marked = old.marked.take();
            }
            if old.kept.copy.generation == new.kept.copy.generation {
                new.kept.is_fresh |= old.kept.is_fresh;
                if new.kept.copy.host == host {
                    new.former.extend(old.former.into_iter().chain([old.kept.copy.kept_by]));
                    new.former.remove(&new.kept.copy.kept_by);
                }
            }
        }
        if new.prune_mark() {
            covered_by = None;
        }
        self.edition += u64::from(covered_by.is_none());
        (new.covered_by, new.edited_in) = covered_by.unwrap_or((self.edition, self.edition));
        self.has_no_former &= new.former.is_empty();
        self.items.insert(guest, new);
    }

    pub fn drop_superseded(&mut self, host: &str, outbox: &Outbox) {
        if std::mem::replace(&mut self.has_no_former, true) {
            return;
        }
        for item in self.items.values_mut().filter(|it| !it.former.is_empty() && it.is_own(host)) {
            let copy = item.awaited();
            item.former.retain(|hosts| !outbox.has_superseded(hosts, &copy));
            self.has_no_former &= item.former.is_empty();
            if item.former != copy.former {
                self.edition += 1;
                item.edited_in = self.edition;
            }
        }
    }

    pub fn forget(&mut self, host: &str, review: &StopsReview) {
        let wanted = review.for_namesakes.iter().filter_map(|it| self.items.get_key_value(it));
        let mut wanted =
            Vec::from_iter(wanted.filter(|it| !it.1.kept.copy.stops.served.is_empty()));
        wanted.sort_by_key(|(_, item)| item.taken_at);
        let spared = BTreeSet::from_iter(wanted.iter().rev().take(MAX_DELETED).map(|it| *it.0));
        for (guest, generation) in review.needless.iter().filter(|it| !spared.contains(&it.0)) {
            if self.copy_of(*guest).is_some_and(|copy| copy.generation == *generation) {
                self.items.remove(guest);
                self.memory_log.begin_anew();
                self.disk_log.begin_anew();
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
        (self.is_whole, self.began_empty) = (true, disk.began_empty);
        self.edition += 1;
    }
}

impl Host {
    /// Takes copies that were meant for this run of the daemon, and waits until the disk has the
    /// `urgent` ones. One that was meant for another run may be older than what that one had.
    pub(crate) async fn take_stops(
        &self,
        from: &str,
        boot: u64,
        mut urgent: Vec<StopsCopy>,
        mut others: Vec<StopsCopy>,
        budget: Duration,
    ) -> Result<u64> {
        let name = &self.config.name;
        if urgent.iter().chain(&others).any(|copy| copy.host != from) {
            return Err(Problem::new(Code::Forbidden, "a host copies only its own guests' stops"));
        }
        if boot != self.boot {
            return Ok(self.boot);
        }
        let edition = {
            let (shelf, _) = &mut *self.stops.state.lock();
            for copy in urgent.iter_mut().chain(&mut others) {
                let fits = copy.stops.fits(shelf.copy_of(copy.guest).map(|it| &it.stops));
                if !fits || shelf.make_whole(copy).is_none() {
                    return Err(Problem::new(Code::TooOld, "a patch has another base"));
                }
            }
            let edition = urgent.into_iter().map(|copy| shelf.take(name, copy)).max().unwrap_or(0);
            let later = others.into_iter().map(|copy| shelf.take(name, copy)).max();
            if later.is_some_and(|it| !shelf.is_on_disk(it)) {
                self.stops.is_behind.notify_one();
            }
            if shelf.is_on_disk(edition) {
                return Ok(self.boot);
            }
            edition
        };
        self.stops.is_unwritten.notify_one();
        let written =
            self.stops.until(|(it, _)| (it.tried >= edition).then_some(it.is_on_disk(edition)));
        match timeout(budget, written).await {
            Ok(true) => Ok(self.boot),
            _ => Err(Problem::unreachable(format!("{name} cannot write {FILE}"))),
        }
    }

    pub(crate) fn guests_with_kept_stops(&self) -> stillpoint_api::Result<Vec<GuestId>> {
        let shelf = &self.stops.state.lock().0;
        let unread = || stillpoint_api::Problem::invalid("it has not read its copies of stops");
        shelf.is_whole.then(|| shelf.items.keys().copied().collect()).ok_or_else(unread)
    }

    /// None if it may have copies from before this daemon.
    pub(crate) fn stops_kept_for(&self) -> Option<Duration> {
        self.stops.state.lock().0.began_empty.then(|| self.started.elapsed())
    }

    /// Fails if it has no copy in memory, and has yet to read its disk.
    pub(crate) async fn kept_stops(&self, guest: GuestId) -> Result<Option<KeptStops>> {
        let _ = timeout(READ_PATIENCE, self.stops.until(|it| it.0.is_whole.then_some(()))).await;
        let mut kept = {
            let (shelf, _) = &*self.stops.state.lock();
            match shelf.for_recovery(guest) {
                Some(kept) => kept,
                None if shelf.is_whole => return Ok(None),
                None => return Err(Problem::unsent("it has not read its copies of stops")),
            }
        };
        self.add_unseen_halt(&mut kept).await;
        Ok(Some(kept))
    }

    pub(super) async fn store_stops_at_rest(&self) {
        loop {
            sleep(AT_REST_AFTER / 2).await;
            self.stops.state.lock().0.note_rest();
            self.stops.is_unwritten.notify_one();
        }
    }

    pub(super) async fn store_ages_of_leases(&self) {
        loop {
            sleep(CLOCK_SLACK).await;
            if self.stops.state.lock().0.note_time() {
                self.stops.is_unwritten.notify_one();
            }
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
            let (edition, line) = match &mut self.stops.state.lock().0 {
                shelf if shelf.is_on_disk(shelf.edition) => continue,
                shelf => {
                    shelf.keep_in_memory(&self.runtime_files);
                    (shelf.edition, shelf.next_line(|it| &mut it.disk_log, shelf.on_disk))
                }
            };
            let is_written = match line {
                Line::First(bytes) => self.disk.write(FILE, bytes).await.is_ok(),
                Line::Further(bytes) => match self.disk.append(FILE, bytes).await {
                    Ok(()) => true,
                    Err(_) => {
                        self.stops.state.lock().0.disk_log.begin_anew();
                        self.stops.is_unwritten.notify_one();
                        continue;
                    }
                },
            };
            {
                let (shelf, _) = &mut *self.stops.state.lock();
                shelf.tried = edition;
                match is_written {
                    true => shelf.on_disk = edition,
                    false => shelf.disk_log.begin_anew(),
                }
            }
            self.stops.progress.notify_waiters();
            if !is_written {
                sleep(REST_AFTER_FAILURE).await;
                self.stops.is_unwritten.notify_one();
            }
        }
    }

    /// None if it may be read later. A damaged file may lack any guest's newest copy, so it counts as
    /// a lost disk: the host vouches for no guest until it is sent a copy again.
    async fn read_shelf(&self) -> Option<Shelf> {
        let file = match self.disk.read(FILE, 0, usize::MAX).await {
            Err(it) if matches!(it.kind(), ErrorKind::NotFound | ErrorKind::NotADirectory) => {
                Ok(None)
            }
            file => file.map(Some),
        };
        let explain = |cause| format!("it cannot read {}: {cause}", self.disk.path(FILE));
        self.diagnose(Ailment::Records(FILE), file.as_ref().map(drop).map_err(explain));
        let empty = || Shelf { began_empty: true, ..Shelf::default() };
        let Some(file) = file.ok()? else { return Some(empty()) };
        Some(Shelf::parse(&file).unwrap_or_else(|error| {
            warn!(%error, "the disk's copies of guests' stops are damaged");
            self.report_damage(FILE);
            empty()
        }))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_stops_of_0_6_0_open_whole() {
        let shelf = Shelf::parse(include_bytes!("../../testdata/0.6.0/stops.json")).unwrap();
        let stops = |id: &str| &shelf.copy_of(id.parse().unwrap()).unwrap().stops;
        assert_eq!(stops("3f6c9b48df21bf1f416b4740618bd095").stamps(), [4, 1, 2, 3]);
        assert_eq!(stops("e9b542abb83d7bc862878e5be0f706ae").suspended_at, Some(1));
        assert_eq!(Vec::from_iter(&shelf.neighbours), ["host-1"]);
    }
}
