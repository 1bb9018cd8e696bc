//! Whether a copy may begin beside those that cross its links.

use std::collections::BTreeMap;
use std::time::Duration;

/// Of a path on which no link has a known rate.
pub const ASSUMED_BYTES_S: u64 = 1 << 30;

/// A guest may take this many times its memory to send.
const COPY_FACTOR: f64 = 2.0;

/// A default deadline leaves time for that on a link that is shared with one other.
const DEADLINE_FACTOR: f64 = COPY_FACTOR * MAX_LOAD;

/// Sources that would otherwise idle may ask this many times a link's rate of it.
const MAX_LOAD: f64 = 2.0;

/// One that is under way, or queued at its source. A source sends one at a time.
#[derive(Clone, Copy, Debug)]
pub struct Copy<'a> {
    pub source: &'a str,
    pub bytes: u64,
    /// Of the slowest link on its path.
    pub bytes_s: u64,
    pub time_left: Duration,
}

/// A destination's link, or one direction of an uplink.
#[derive(Clone, Debug)]
pub struct Link<'a> {
    pub bytes_s: u64,
    pub copies: Vec<Copy<'a>>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Admission {
    /// No link is full yet.
    Free,
    /// It would slow other sources, but every deadline holds.
    Shared,
    /// The same, and a link has enough sources to keep it busy twice over.
    Crowded,
    /// Some copy could miss its deadline.
    Late,
}

/// `usual`, unless the path is so slow that the guest needs longer.
pub fn default_deadline(usual: Duration, bytes: u64, path_bytes_s: Option<u64>) -> Duration {
    let needed = path_bytes_s.map(|rate| seconds(bytes, rate) * DEADLINE_FACTOR);
    usual.max(Duration::from_secs(needed.unwrap_or(0.0).ceil() as u64))
}

/// Whether a copy can meet its deadline behind those that its source has `queued`.
pub fn fits_queue(new: &Copy, queued: &[Copy]) -> bool {
    let busy: f64 = queued.iter().chain([new]).map(|copy| seconds(copy.bytes, copy.bytes_s)).sum();
    queued.is_empty() || busy * COPY_FACTOR <= new.time_left.as_secs_f64()
}

/// A copy that has its links to itself is never late: waiting would not help it.
pub fn admit(new: &Copy, links: &[Link]) -> Admission {
    links.iter().map(|link| link.admit(new)).max().unwrap_or(Admission::Free)
}

fn seconds(bytes: u64, bytes_s: u64) -> f64 {
    bytes as f64 / bytes_s.max(1) as f64
}

impl Link<'_> {
    fn admit(&self, new: &Copy) -> Admission {
        // Each source's rate, and its seconds of work at that rate.
        let mut sources: BTreeMap<&str, (u64, f64)> = BTreeMap::new();
        for copy in self.copies.iter().chain([new]) {
            let (rate, work) = sources.entry(copy.source).or_default();
            *rate = copy.bytes_s.min(self.bytes_s).max(*rate);
            *work += seconds(copy.bytes, copy.bytes_s);
        }
        let share = |rate: u64| rate as f64 / self.bytes_s.max(1) as f64;
        let all: u64 = sources.values().fold(0, |sum, (rate, _)| sum.saturating_add(*rate));
        let (load, others) = (share(all), share(all - sources[new.source].0));
        let is_late = |copy: &Copy| {
            sources[copy.source].1 * load * COPY_FACTOR > copy.time_left.as_secs_f64()
        };
        match others {
            _ if load <= 1.0 => Admission::Free,
            _ if self.copies.iter().chain([new]).any(is_late) => Admission::Late,
            ..1.0 => Admission::Free,
            ..MAX_LOAD => Admission::Shared,
            _ => Admission::Crowded,
        }
    }
}
