//! What a controller is started with.

use std::sync::Arc;
use std::time::{Duration, SystemTime};

use stillpoint_api::MigrationEnd;
use stillpoint_protocol::{Revocations, SigningKey};

use crate::known_hosts::KnownHosts;

/// Dates records for people to read. No deadline rests on it, so it may jump.
pub type WallClock = Arc<dyn Fn() -> SystemTime + Send + Sync>;

pub type MigrationObserver = Arc<dyn Fn(&MigrationEnd) + Send + Sync>;

/// Stores the ids of all revoked tokens. It must not block.
pub type RevocationObserver = Arc<dyn Fn(&Revocations) + Send + Sync>;

/// Stores what the controller knows of hosts. It must not block.
pub type HostsObserver = Arc<dyn Fn(&KnownHosts) + Send + Sync>;

#[derive(Clone)]
pub struct ControllerConfig {
    /// Where hosts and other controllers reach this one, as `HOST:PORT`.
    pub address: String,
    /// Signs what hosts carry for the controllers. Every controller has the same.
    pub key: SigningKey,
    pub wall_clock: WallClock,
    pub limits: Limits,
    pub upgrade: Upgrade,
    /// It owns blocks of seats while its sources could use at least so many.
    pub own_seats_from: u32,
    /// How long finished migrations and drains, and deleted guests, are remembered.
    pub keep_finished: Duration,
    /// Called by the controller that records a migration's outcome, and by the one that records
    /// that both hosts have finished. It must be quick, and must not call the controller.
    pub on_migration_end: Option<MigrationObserver>,
    /// What `on_revocation` was last given. An empty ledger that no host reaches has nothing else.
    pub revoked: Revocations,
    /// So many revocations stay although their tokens seem expired. Unless more tokens than that are
    /// revoked and yet to expire, no clock can raise the floor over a good one.
    pub keep_expired_revocations: usize,
    pub on_revocation: Option<RevocationObserver>,
    /// What `on_known_hosts` was last given.
    pub known_hosts: KnownHosts,
    pub on_known_hosts: Option<HostsObserver>,
    /// Give every controller the same.
    pub switches: Option<Arc<dyn crate::switches::Switches>>,
    pub own_machine: Option<Arc<dyn crate::OwnMachine>>,
}

/// When the ledger gets the newest format, which shuts out older controllers.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Upgrade {
    /// Once none is alive.
    Auto,
    Never,
}

/// The most undecided migrations, whoever asked for them. Give every controller the same.
#[derive(Clone, Copy, Debug)]
pub struct Limits {
    pub fleet: u32,
    pub per_source: u32,
    pub per_destination: u32,
}

impl Default for Limits {
    fn default() -> Self {
        Self { fleet: 10_000, per_source: 64, per_destination: 64 }
    }
}

impl ControllerConfig {
    pub const KEEP_FINISHED: Duration = Duration::from_secs(12 * 3600);

    /// The defaults, with the system's clock.
    pub fn new(address: impl Into<String>, key: SigningKey) -> Self {
        Self {
            address: address.into(),
            key,
            wall_clock: Arc::new(SystemTime::now),
            limits: Limits::default(),
            upgrade: Upgrade::Auto,
            own_seats_from: 16,
            keep_finished: Self::KEEP_FINISHED,
            on_migration_end: None,
            revoked: Revocations::default(),
            keep_expired_revocations: 1024,
            on_revocation: None,
            known_hosts: KnownHosts::default(),
            on_known_hosts: None,
            switches: None,
            own_machine: None,
        }
    }
}
