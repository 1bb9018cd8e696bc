//! How many attempts this controller's sources could use, and have. It follows the mover's news.

use std::collections::BTreeMap;

use stillpoint_state::drains::progress::wanted_by;
use stillpoint_state::records::DrainId;
use stillpoint_state::view::{HostEntry, View};

/// Of one source, or the sums over a drain's.
#[derive(Clone, Copy, Default, PartialEq)]
pub struct Prospects {
    pub wanted: u32,
    attempts: u32,
    /// Sources that should have an attempt, and have none.
    idle: u32,
}

impl Prospects {
    /// Their part of `seats`, if the sources of all controllers could use `wanted_by_all`.
    pub fn share(self, seats: u32, wanted_by_all: u64) -> f64 {
        let all = wanted_by_all.max(self.wanted.into()).max(1);
        f64::from(seats) * f64::from(self.wanted) / all as f64
    }

    /// Whether they have their part of too few `seats`. The last controller to ask would otherwise
    /// have few until the others are done. `unwritten` attempts are on their way to the ledger.
    pub fn have_their_share(
        self,
        seats: u32,
        wanted_by_all: u64,
        unwritten: u32,
        source: &HostEntry,
    ) -> bool {
        // Those that are planned last would otherwise wait a whole copy for their first seats.
        let kept = if source.outbound > 0 { self.idle } else { 0 };
        let taken = f64::from(self.attempts + unwritten + kept);
        wanted_by_all > seats.into() && taken >= self.share(seats, wanted_by_all).max(1.0)
    }
}

#[derive(Default)]
pub struct Outlook {
    sources: BTreeMap<String, (DrainId, Prospects)>,
    drains: BTreeMap<DrainId, Prospects>,
    /// For all drains.
    pub wanted: u32,
}

impl Outlook {
    pub fn of(&self, drain: DrainId) -> Prospects {
        self.drains.get(&drain).copied().unwrap_or_default()
    }

    pub fn sources(&self) -> impl Iterator<Item = &String> {
        self.sources.keys()
    }

    /// `is_kept` says whether this controller drains the host.
    pub fn note_source(&mut self, view: &View, name: &str, is_kept: bool) {
        let new = view.hosts.get(name).filter(|_| is_kept).and_then(|host| {
            let drain = host.drain()?;
            let has_turn = view.has_turn(drain, name);
            let wanted = if has_turn { wanted_by(host, &view.drains[&drain]) } else { 0 };
            let (attempts, idle) = (host.outbound, (wanted > 0 && host.outbound == 0).into());
            (wanted + attempts > 0).then_some((drain, Prospects { wanted, attempts, idle }))
        });
        let old = match (new, self.sources.get_mut(name)) {
            (Some(new), Some(old)) => Some(std::mem::replace(old, new)),
            (Some(new), None) => self.sources.insert(name.to_owned(), new),
            (None, _) => self.sources.remove(name),
        };
        self.count(new, |sum, own| sum + own);
        self.count(old, |sum, own| sum - own);
    }

    fn count(&mut self, source: Option<(DrainId, Prospects)>, with: fn(u32, u32) -> u32) {
        let Some((drain, own)) = source else { return };
        self.wanted = with(self.wanted, own.wanted);
        let sums = self.drains.entry(drain).or_default();
        *sums = Prospects {
            wanted: with(sums.wanted, own.wanted),
            attempts: with(sums.attempts, own.attempts),
            idle: with(sums.idle, own.idle),
        };
        if *sums == Prospects::default() {
            self.drains.remove(&drain);
        }
    }
}
