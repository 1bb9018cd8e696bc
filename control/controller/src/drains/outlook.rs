//! How many attempts each drain could use. It takes a walk over the drains' hosts, so it is made
//! once for many moves.

use std::collections::BTreeMap;
use std::time::Duration;

use stillpoint_ledger::Revision;
use stillpoint_state::records::DrainId;
use stillpoint_state::view::{HostEntry, View};
use tokio::time::Instant;

use super::choice::DEPTH;

const LIFETIME: Duration = Duration::from_secs(1);

/// It serves one move for this many entries that it had to look at.
const ENTRIES_A_MOVE: usize = 10;

#[derive(Default)]
pub struct Prospects {
    /// The hosts that could be sending.
    pub sources: u32,
    /// The attempts that all the sources could use, and those that this controller's could.
    wanted: u64,
    wanted_here: u64,
    /// This controller's sources.
    held: BTreeMap<String, Held>,
    /// The sums over those.
    held_here: u64,
    idle_here: u64,
}

#[derive(Clone, Copy, Default)]
struct Held {
    attempts: u32,
    is_sending: bool,
    /// It should have an attempt, and has none.
    is_idle: bool,
}

impl Prospects {
    /// Whether this controller's sources have their part of too few `seats`. A controller keeps the
    /// seats that it frees, so the last to ask would otherwise have few until the others are done.
    /// `unwritten` attempts are on their way to the ledger.
    pub fn has_its_share(&self, seats: u32, unwritten: u64, source: &HostEntry) -> bool {
        // Those that are planned last would otherwise wait a whole copy for their first seats.
        let kept = if source.outbound > 0 { self.idle_here } else { 0 };
        let (seats, taken) = (u64::from(seats), self.held_here + unwritten + kept);
        self.wanted > seats && taken >= (seats * self.wanted_here).div_ceil(self.wanted).max(1)
    }

    fn note_source(&mut self, source: &HostEntry) {
        let held = self.held.entry(source.name.clone()).or_default();
        let is_idle = held.is_sending && source.outbound == 0 && !source.guests.is_empty();
        let old = std::mem::replace(held, Held { attempts: source.outbound, is_idle, ..*held });
        self.held_here = self.held_here + u64::from(source.outbound) - u64::from(old.attempts);
        self.idle_here = self.idle_here + u64::from(is_idle) - u64::from(old.is_idle);
    }
}

pub struct Outlook {
    made: Instant,
    revision: Revision,
    moves_left: usize,
    pub drains: BTreeMap<DrainId, Prospects>,
}

impl Outlook {
    /// `is_kept` tells the hosts that this controller drains.
    pub fn new(view: &View, is_kept: impl Fn(&str) -> bool, now: Instant) -> Self {
        let (mut drains, mut entries) = (BTreeMap::new(), 0);
        for (id, order) in view.running_drains() {
            let mut prospects = Prospects::default();
            let hosts = order.hosts.iter().map(|name| &view.hosts[name]);
            for host in hosts.filter(|host| host.drain() == Some(id) && host.is_usable()) {
                prospects.sources += u32::from(!host.guests.is_empty() && !host.status.stalled);
                let is_sending = !host.status.stalled && view.has_turn(id, &host.name);
                let depth = if is_sending { order.per_host.unwrap_or(DEPTH) } else { 0 };
                let wanted = u64::from(depth).min(host.guests.len() as u64);
                prospects.wanted += wanted;
                if is_kept(&host.name) {
                    prospects.wanted_here += wanted;
                    prospects
                        .held
                        .insert(host.name.clone(), Held { is_sending, ..Held::default() });
                    prospects.note_source(host);
                }
            }
            entries += order.hosts.len();
            drains.insert(id, prospects);
        }
        Self { made: now, revision: view.revision, moves_left: entries / ENTRIES_A_MOVE, drains }
    }

    /// It ages even while the ledger stands still, since a move that it counted may have failed.
    pub fn is_stale(&self, view: &View, now: Instant) -> bool {
        now >= self.made + LIFETIME || view.revision != self.revision && self.moves_left == 0
    }

    pub fn note_move(&mut self) {
        self.moves_left = self.moves_left.saturating_sub(1);
    }

    /// Follows the attempts of a source that this controller drains.
    pub fn note_source(&mut self, source: &HostEntry) {
        if let Some(prospects) = source.drain().and_then(|drain| self.drains.get_mut(&drain)) {
            prospects.note_source(source);
        }
    }
}
