//! Tells a copy that has come back from the past, as on a host's old disk, from the current one.
//!
//! Its names say that it is current, since it once was. But each move and each restart gives the
//! guest a later generation, which others hear of, and the files note that before it runs on them.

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
        let is_new = self.0.last() != Some(&tenant);
        self.0.retain(|it| it.guest != tenant.guest);
        // Boots that keep failing must not push out the lost guest.
        self.0.truncate(MOST - 1);
        self.0.push(tenant);
        is_new
    }

    /// Once the last has started. Returns whether that is a change.
    pub fn prune(&mut self) -> bool {
        self.0.drain(..self.0.len().saturating_sub(KEPT)).count() > 0
    }

    /// Whether the files are from before a generation in which the guest is known to have lived.
    pub fn predate(&self, set: DiskSet, known: Tenant) -> bool {
        match self.0.iter().find(|it| it.guest == known.guest) {
            Some(noted) => noted.generation < known.generation,
            // No guest came before the first.
            None => known.guest.0 != set.0,
        }
    }
}
