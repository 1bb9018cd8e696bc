//! The controller: plans drains, places guests, decides handoffs and routes commands.
//!
//! ```text
//!            watch                 events
//!  ledger ──────────► view ───────────────────► chores, planner ──► hosts
//!    ▲                 │                              │               │
//!    │                 ▼                              ▼               ▼
//!    └──────────── edit (compare-and-swap) ◄──── decisions ◄──── reports
//! ```
//!
//! Any number of controllers run, and none holds anything that the ledger and the hosts cannot
//! restore. Each has the whole ledger in memory (`view`) and serves every call. A change wakes only
//! the work that it concerns (`dispatch`), and every decision is a function from the view to one
//! conditional transaction (`store`), so a stale or thawed controller is refused, not obeyed.

mod admission;
mod attempts;
mod carried;
mod census;
mod chores;
mod config;
mod conversion;
mod dispatch;
mod drains;
mod events;
mod fencing;
mod front;
mod gathering;
mod guests;
mod hosts;
mod known_hosts;
mod members;
mod own_machine;
mod paging;
mod rebalances;
mod rollouts;
mod roster;
mod routing;
mod service;
mod switches;
#[cfg(test)]
mod tests;
mod tokens;
mod trim;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, Weak};
use std::time::{Duration, UNIX_EPOCH};

pub use self::conversion::EarlierLedger;
use parking_lot::Mutex;
use stillpoint_handoff::AttemptId;
use stillpoint_ledger::LedgerSource;
use stillpoint_protocol::{Entropy, HostClient, Network, Peer, spawn};
use stillpoint_router::Router;
use stillpoint_state::store;
pub use stillpoint_state::store::looks_by_this_thread;
use tokio::sync::Semaphore;

pub use crate::config::{ControllerConfig, Limits, MigrationObserver, Upgrade, WallClock};
use crate::drains::planner::Agenda;
use crate::drains::setbacks::Setbacks;
pub use crate::known_hosts::KnownHosts;
pub use crate::members::older::until_older_controller_is_found;
use crate::members::standing;
pub use crate::own_machine::OwnMachine;
pub use crate::switches::{Budget, FencePolicy, MAX_BUDGET, Switch, Switches, Warrant};

/// Audits that may be writing to the ledger at once.
const MAX_AUDITS: usize = 64;

/// The year 2248. A wrong clock must leave room for later stamps.
const LATEST_WALL_MS: u128 = 1 << 43;

/// A lock that is taken under another is taken under the view's.
pub struct Controller {
    me: Weak<Self>,
    config: ControllerConfig,
    /// Tells this run of the controller from any other at its address.
    boot: u64,
    born: tokio::time::Instant,
    network: Arc<dyn Network>,
    /// The runtime on which it was started.
    decisions: tokio::runtime::Handle,
    entropy: Arc<Entropy>,
    store: Arc<store::Store>,
    router: Router,
    admission: admission::Admission,
    chores: chores::Chores,
    planner: Agenda,
    mover: drains::Mailbox,
    setbacks: Mutex<Setbacks>,
    lookout: drains::crawls::Lookout,
    /// The attempts whose `prepare` or `send` is under way.
    launching: Mutex<BTreeSet<AttemptId>>,
    unseen: attempts::Unseen,
    timers: attempts::Timers,
    endings: attempts::Endings,
    ruled_out: attempts::RuledOut,
    presence: Mutex<BTreeMap<String, hosts::Presence>>,
    confirmations: hosts::confirm::Budget,
    callers: Mutex<hosts::Callers>,
    fencing: fencing::Fencing,
    restarts: Mutex<guests::restart::Restarts>,
    acquaintances: guests::acquaintances::Book,
    list_answers: guests::unlisted::Answers,
    recollections: guests::survey::Recollections,
    ranks: Mutex<carried::Ranks>,
    exchanges: Mutex<carried::Allowance>,
    known_hosts: Mutex<KnownHosts>,
    /// By id, the hosts that a revocation had reached when it failed. Its repeat goes on from there.
    unfinished_revocations: Mutex<BTreeMap<String, BTreeMap<String, bool>>>,
    audits: Semaphore,
    /// Wakes the clients that wait for a rollout to change.
    rollout_news: tokio::sync::Notify,
    rollout_counter: rollouts::counter::Counter,
    vigil: Mutex<members::Vigil>,
    backlog: members::backlog::Backlog,
    standing: Mutex<standing::Standing>,
}

impl Controller {
    /// Returns at once. Calls are refused as `unreachable` until the ledger has been read.
    pub async fn start(
        config: ControllerConfig,
        network: Arc<dyn Network>,
        ledger: Arc<dyn LedgerSource>,
        entropy: Arc<Entropy>,
    ) -> Arc<Self> {
        let controller = Arc::new_cyclic(|me| Self {
            me: me.clone(),
            known_hosts: Mutex::new(config.known_hosts.clone()),
            unfinished_revocations: Mutex::default(),
            router: Router::new(config.address.clone(), network.clone(), entropy.clone()),
            config,
            boot: entropy.draw(),
            born: tokio::time::Instant::now(),
            network,
            entropy,
            decisions: tokio::runtime::Handle::current(),
            store: Arc::default(),
            admission: admission::Admission::new(),
            chores: chores::Chores::default(),
            planner: Agenda::default(),
            mover: drains::Mailbox::default(),
            setbacks: Mutex::default(),
            lookout: Default::default(),
            launching: Mutex::default(),
            unseen: attempts::Unseen::default(),
            timers: attempts::Timers::default(),
            endings: attempts::Endings::default(),
            ruled_out: attempts::RuledOut::default(),
            presence: Mutex::default(),
            confirmations: Default::default(),
            callers: Mutex::default(),
            fencing: fencing::Fencing::default(),
            restarts: Mutex::default(),
            acquaintances: Default::default(),
            list_answers: Default::default(),
            recollections: Default::default(),
            ranks: Mutex::default(),
            exchanges: Mutex::default(),
            audits: Semaphore::new(MAX_AUDITS),
            rollout_news: Default::default(),
            rollout_counter: Default::default(),
            vigil: Mutex::new(members::Vigil::new()),
            backlog: Default::default(),
            standing: Mutex::default(),
        });
        let clock = controller.config.wall_clock.clone();
        controller.store.wall_ms.get_or_init(|| Box::new(move || wall_ms(&clock)));
        spawn(controller.clone().follow_ledger(ledger));
        spawn(controller.store.clone().keep_confirming());
        spawn(controller.clone().keep_vigil());
        spawn(controller.clone().stay_a_member());
        spawn(controller.clone().end_gatherings());
        spawn(controller.clone().remember_revocations());
        spawn(controller.clone().remember_hosts());
        spawn(controller.clone().follow_eras());
        spawn(controller.clone().plan());
        spawn(controller.clone().move_guests());
        controller
    }

    /// The addresses of the controllers that are alive.
    pub fn live_controllers(&self) -> Vec<String> {
        self.router.directory.outline().controllers.clone()
    }

    async fn follow_ledger(self: Arc<Self>, ledger: Arc<dyn LedgerSource>) {
        let admit = |view: &_| members::upgrade::check_is_not_stale(view, &self.known_hosts.lock());
        let changes = self.store.follow(ledger, admit, |view, events| self.dispatch(view, events));
        tokio::join!(biased; changes, self.watch_attempts());
    }

    fn shared(&self) -> Arc<Self> {
        self.me.upgrade().expect("a controller exists only in its Arc")
    }

    fn host_client<'a>(&'a self, peer: &'a Peer, budget: Duration) -> HostClient<'a> {
        HostClient { network: &*self.network, peer, budget }
    }

    fn wall_ms(&self) -> u64 {
        wall_ms(&self.config.wall_clock)
    }
}

fn wall_ms(clock: &WallClock) -> u64 {
    let since_1970 = clock().duration_since(UNIX_EPOCH).unwrap_or_default();
    since_1970.as_millis().min(LATEST_WALL_MS) as u64
}
