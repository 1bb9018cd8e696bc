//! What a controller is started with.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use serde::{Deserialize, Serialize};
use stillpoint_api::MigrationEnd;
use stillpoint_protocol::record::Entry;
use stillpoint_protocol::{Revocations, SigningKey};
use stillpoint_state::carried::Subject;
use stillpoint_state::view::View;

use crate::known_hosts::{MAX_FORMER_CONTROLLERS, MAX_HOLDERS, worth_keeping};

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(default)]
pub struct KnownHosts {
    /// So an empty ledger is a lost one, and not a new cluster's.
    pub has_had_any: bool,
    /// The ledger has had the newest format, so a lost or restored one gets that again at once.
    pub was_upgraded: bool,
    /// For each host that was ever retired, what [`worth_keeping`] gives.
    retirements: BTreeMap<String, Entry>,
    /// Which machine has each name.
    #[serde(skip_serializing_if = "BTreeMap::is_empty")]
    pub holders: BTreeMap<String, Entry>,
    /// Where the hosts in service were, unless there are more than [`MAX_HOLDERS`].
    #[serde(skip_serializing_if = "BTreeMap::is_empty")]
    pub(crate) addresses: BTreeMap<String, String>,
    /// The controllers that the ledger has listed, the latest first.
    pub(crate) controllers: Vec<String>,
}

impl KnownHosts {
    pub(crate) fn is_retired(&self, host: &str) -> bool {
        self.rank_of(host) % 2 == 1
    }

    pub(crate) fn rank_of(&self, host: &str) -> u64 {
        self.retirements.get(host).map_or(0, |entry| entry.version.rank)
    }

    /// Returns whether anything was news.
    pub fn learn(&mut self, view: &View) -> bool {
        let mut is_news = !self.has_had_any && view.has_heard_a_host();
        self.has_had_any |= is_news;
        for host in view.hosts.values().filter(|host| host.intent.retired || host.intent.lives > 0)
        {
            let (known, now) = (self.retirements.get(&host.name), worth_keeping(view, host));
            if known.is_none_or(|known| known.version <= now.version && known.value != now.value) {
                self.retirements.insert(host.name.clone(), now);
                is_news = true;
            }
        }
        is_news |= self.learn_addresses(view) | self.learn_controllers(view);
        self.learn_holders(view) || is_news
    }

    fn learn_controllers(&mut self, view: &View) -> bool {
        let is_news = view.members.keys().any(|address| !self.controllers.contains(address));
        if is_news {
            self.controllers.retain(|address| !view.members.contains_key(address));
            self.controllers.truncate(MAX_FORMER_CONTROLLERS);
            self.controllers.splice(..0, view.members.keys().cloned());
        }
        is_news
    }

    fn learn_addresses(&mut self, view: &View) -> bool {
        let in_service = view.hosts.values().filter(|host| !host.intent.retired);
        let found = in_service.filter_map(|host| Some((host.name.clone(), host.peer()?.address)));
        let mut addresses = BTreeMap::from_iter(found.take(MAX_HOLDERS + 1));
        if addresses.len() > MAX_HOLDERS {
            addresses.clear();
        }
        std::mem::replace(&mut self.addresses, addresses) != self.addresses
    }

    fn learn_holders(&mut self, view: &View) -> bool {
        let mut is_news = false;
        for name in view.hosts.keys().take(MAX_HOLDERS) {
            let Some(now) = view.carried.get(&Subject::Holder(name.clone())) else { continue };
            if self.holders.get(name).is_none_or(|known| known.version < now.entry.version) {
                self.holders.insert(name.clone(), now.entry.clone());
                is_news = true;
            }
        }
        while self.holders.len() > MAX_HOLDERS {
            self.holders.pop_last();
        }
        is_news
    }

    pub fn forgotten_by(&self, view: &View) -> Vec<Entry> {
        let is_forgotten = |(name, entry): &(&String, &Entry)| {
            view.carried.own(name).label.version.rank < entry.version.rank
        };
        self.retirements.iter().filter(is_forgotten).map(|(_, entry)| entry.clone()).collect()
    }
}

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
}

/// When the ledger gets the newest format, which shuts out older controllers.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Upgrade {
    /// Once each older controller has come back upgraded.
    Auto,
    /// Once none is alive.
    Now,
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
            keep_finished: Self::KEEP_FINISHED,
            on_migration_end: None,
            revoked: Revocations::default(),
            keep_expired_revocations: 1024,
            on_revocation: None,
            known_hosts: KnownHosts::default(),
            on_known_hosts: None,
            switches: None,
        }
    }
}
