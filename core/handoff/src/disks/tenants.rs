//! Tells a copy that has come back from the past, as on a host's old disk, from the current one.
//!
//! Its names say that it is current, since it once was. But each move and each restart gives the
//! guest a later generation, which others hear of, and the files note that before it runs on them.
//! Within a generation, the files count ticks, of which others hear only once the files have them.

use serde::{Deserialize, Serialize};

use super::DiskSet;
use crate::GuestId;

/// A ledger that has gone back may know only an earlier guest.
const KEPT: usize = 4;
/// With those that never started.
const MOST: usize = 8;

/// A guest in one of its own generations.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Tenant {
    pub guest: GuestId,
    pub generation: u64,
    #[serde(default)]
    pub ticks: u64,
}

impl Tenant {
    /// As that generation begins.
    pub fn new(guest: GuestId, generation: u64) -> Self {
        Self { guest, generation, ticks: 0 }
    }

    /// With the most ticks that it has been `seen` to have in this generation.
    pub fn at_least(self, seen: impl IntoIterator<Item = Self>) -> Self {
        let is_same = |it: &Self| (it.guest, it.generation) == (self.guest, self.generation);
        let ticks = seen.into_iter().filter(is_same).map(|it| it.ticks).fold(self.ticks, u64::max);
        Self { ticks, ..self }
    }

    /// Whichever is later, if the `other` is the same guest.
    pub fn or_later(self, other: Option<Self>) -> Self {
        other.filter(|it| it.guest == self.guest && it.date() > self.date()).unwrap_or(self)
    }

    fn date(self) -> (u64, u64) {
        (self.generation, self.ticks)
    }
}

/// The guests for which a copy was last made ready, oldest first. Each boot afresh adds one.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Tenants(Vec<Tenant>);

impl Tenants {
    pub fn only(tenant: Tenant) -> Self {
        Self(vec![tenant])
    }

    /// Before it runs on the files. Returns whether that is a change.
    pub fn enter(&mut self, tenant: Tenant) -> bool {
        let tenant = tenant.at_least(self.0.iter().copied());
        let is_new = self.0.last() != Some(&tenant);
        self.0.retain(|it| it.guest != tenant.guest);
        // Boots that keep failing must not push out the lost guest.
        self.0.truncate(MOST - 1);
        self.0.push(tenant);
        is_new
    }

    /// The last has started, which is its first tick.
    pub fn note_start(&mut self) {
        self.0.drain(..self.0.len().saturating_sub(KEPT));
        self.0.last_mut().into_iter().for_each(|it| it.ticks = (it.ticks | 1) + 1);
    }

    /// Counts one more for this tenant, unless the files are not its own or lack some of its ticks.
    /// It passes over an `unused` one, which another copy of the folder may have.
    pub fn tick(&mut self, known: Tenant, unused: Option<Tenant>) -> Option<Tenant> {
        let noted = self.not_behind(known)?;
        noted.ticks = (noted.at_least(unused).ticks | 1) + 1;
        Some(*noted)
    }

    /// For the end of a run. These files may be old, unknown to their host, so they must
    /// not reach the next tick. Ticks are even, and this is the odd number between two.
    pub fn half_tick(&mut self, known: Tenant) -> Option<Tenant> {
        let noted = self.not_behind(known)?;
        noted.ticks |= 1;
        Some(*noted)
    }

    fn not_behind(&mut self, known: Tenant) -> Option<&mut Tenant> {
        self.0.iter_mut().find(|it| known.at_least([**it]) == **it)
    }

    /// The guest has not run between these dates, so files from between them get the later one.
    /// Returns whether that is a change.
    pub fn pass_over(&mut self, from: Tenant, until: Tenant) -> bool {
        let is_between = |it: &&mut Tenant| {
            it.guest == until.guest && (from.date()..until.date()).contains(&it.date())
        };
        self.0.iter_mut().find(is_between).map(|noted| *noted = until).is_some()
    }

    /// The one that was entered last.
    pub fn last(&self) -> Option<Tenant> {
        self.0.last().copied()
    }

    pub fn of(&self, guest: GuestId) -> Option<Tenant> {
        self.0.iter().find(|it| it.guest == guest).copied()
    }

    /// The last guest that is known to have existed. A boot that fails leaves no other record.
    pub fn last_started(&self) -> Option<GuestId> {
        self.0.iter().rfind(|it| **it != Tenant::new(it.guest, 0)).map(|it| it.guest)
    }

    /// Whether the files are from before a time at which the guest is known to have lived.
    pub fn predate(&self, set: DiskSet, known: Tenant) -> bool {
        match self.0.iter().find(|it| it.guest == known.guest) {
            Some(noted) => (noted.generation, noted.ticks) < (known.generation, known.ticks),
            // No guest came before the first.
            None => known.guest.0 != set.0,
        }
    }
}
