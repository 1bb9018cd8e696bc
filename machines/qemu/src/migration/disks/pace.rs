//! When the copy of a VM's disks keeps up with its guest, and how far to slow the guest's writes.
//!
//! The copy goes in passes, each of what was written during the one before.

use std::time::{Duration, Instant};

/// The share of the blackout limit that disks may take. Memory may take half.
const DISKS_SHARE: f64 = 0.25;
/// The share of the copy's rate that a guest is first left.
const FIRST_ALLOWANCE: f64 = 0.25;
const LEAST_BYTES_S: u64 = 64 << 10;
/// The link is given work for so long, which outlasts a harvest or a slow read.
const LEAD: Duration = Duration::from_millis(80);
const LEAD_BYTES: (u64, u64) = (4 << 20, 16 << 20);
/// The rate is measured over so many leads, so that neither buffers nor a wait for the link count.
const LEADS_A_RATE: u64 = 4;
/// A pass of so little costs hardly more than an empty one.
const FEW_BYTES: u64 = 512 << 10;
/// A shorter pass may be slow by chance, so it takes two to slow the guest.
const LONG_PASS: Duration = Duration::from_secs(1);
/// For how long passes may fail to shrink under the strongest throttle.
const HOPELESS_AFTER: Duration = Duration::from_secs(6);
const STALLED_AFTER: Duration = Duration::from_millis(400);
/// The daemon may take so much at once, and then nothing until that has crossed.
const BURST_BYTES: u64 = 8 << 20;
/// The guest's own rate is measured over at least so long, once the copy is that old.
const COUNT_OVER: Duration = Duration::from_secs(1);

#[derive(Clone, Copy)]
pub struct Pass {
    pub bytes: u64,
    pub took: Duration,
    pub next_bytes: u64,
    /// How fast the guest has lately dirtied blocks.
    pub written_bytes_s: u64,
}

#[derive(Debug, PartialEq)]
pub enum Verdict {
    KeepsUp,
    Lags,
    TooFast,
}

#[derive(Default)]
pub struct Pace {
    /// How long a pass may take that stands for the final pause.
    pub aim: Duration,
    /// The share of its rate that the guest must keep.
    least_percent: u64,
    least_bytes_s: u64,
    /// How fast it writes unslowed. One that rewrites its blocks dirties far fewer.
    own_bytes_s: u64,
    /// Two earlier counts of its bytes, the older first.
    counts: Option<[(u64, Instant); 2]>,
    bytes_s: Option<u64>,
    measured: (u64, Duration),
    has_strike: bool,
    has_stalled: bool,
    /// What the guest should write at most. It is enforced once the guest is seen to write more.
    allowance: Option<u64>,
    pub throttle: Option<u64>,
    in_vain: Duration,
}

pub fn rate(bytes: u64, time: Duration) -> u64 {
    (bytes as f64 / time.as_secs_f64().max(1e-6)) as u64
}

impl Pace {
    pub fn new(max_blackout: Duration, least_percent: u8) -> Self {
        let (aim, least_percent) = (max_blackout.mul_f64(DISKS_SHARE), least_percent.into());
        Self { aim, least_percent, ..Self::default() }
    }

    /// The blackout limit that a pass of this length fits.
    pub fn limit_for(pass: Duration) -> Duration {
        pass.div_f64(DISKS_SHARE)
    }

    /// How far the reading may be ahead of the link.
    pub fn lead_bytes(&self) -> u64 {
        let bytes = self.bytes_s.unwrap_or_default() as f64 * LEAD.as_secs_f64();
        (bytes as u64).clamp(LEAD_BYTES.0, LEAD_BYTES.1)
    }

    pub fn needs_count(&self) -> bool {
        self.least_percent > 0 && self.throttle.is_none()
    }

    /// The guest has written so many `bytes` in all.
    pub fn note_count(&mut self, bytes: u64, now: Instant) {
        let [older, newer] = self.counts.get_or_insert([(bytes, now); 2]);
        if now - newer.1 >= COUNT_OVER {
            *older = std::mem::replace(newer, (bytes, now));
        }
        self.own_bytes_s = rate(bytes.saturating_sub(older.0), now - older.1);
    }

    pub fn note_sent(&mut self, bytes: u64, took: Duration) {
        self.measured = (self.measured.0 + bytes, self.measured.1 + took);
        if self.measured.0 >= LEADS_A_RATE * self.lead_bytes() {
            let (bytes, time) = std::mem::take(&mut self.measured);
            self.bytes_s = Some(rate(bytes, time));
        }
    }

    /// A pass of so many `bytes` had been read, and its last ones `took` so long to go. Without that time,
    /// passes that fit the lead would seem as fast as the disk.
    pub fn note_drained(&mut self, bytes: u64, took: Duration) {
        if bytes >= LEAD_BYTES.0 {
            self.measured.1 += took;
        }
    }

    /// Whether a link that has taken nothing for so long has stalled, which no throttle mends.
    pub fn note_wait(&mut self, time: Duration) -> bool {
        let burst = |bytes_s: u64| Duration::from_millis(BURST_BYTES * 1000 / bytes_s.max(1));
        let has_stalled = self.bytes_s.is_some_and(|it| time >= STALLED_AFTER + burst(it));
        self.has_stalled |= has_stalled;
        has_stalled
    }

    pub fn judge(&mut self, pass: Pass) -> Verdict {
        if std::mem::take(&mut self.has_stalled) && self.throttle.is_some() {
            return Verdict::Lags;
        }
        let bytes_s = self.bytes_s.unwrap_or(rate(pass.bytes, pass.took));
        let fits = pass.next_bytes <= FEW_BYTES.max(2 * pass.bytes) && pass.took <= self.aim / 2
            || rate(pass.next_bytes, self.aim) <= bytes_s;
        if fits && pass.took <= self.aim {
            (self.has_strike, self.allowance, self.in_vain) =
                (false, self.throttle, Duration::ZERO);
            return Verdict::KeepsUp;
        }
        let is_long = pass.took >= LONG_PASS;
        // A long pass shrinks even if the guest has rewritten all that it ever does.
        let outruns = is_long && self.throttle.is_none() && pass.written_bytes_s > bytes_s / 2;
        if fits || pass.next_bytes <= pass.bytes / 2 && !outruns {
            self.has_strike = false;
            return Verdict::Lags;
        }
        if self.throttle == Some(self.least_bytes_s) {
            self.in_vain += pass.took;
        }
        if pass.next_bytes < pass.bytes / 10 * 9 {
            self.in_vain = Duration::ZERO;
        }
        self.has_strike = !is_long && !self.has_strike;
        if !self.has_strike {
            self.tighten(bytes_s, pass.written_bytes_s);
        }
        if self.in_vain >= HOPELESS_AFTER { Verdict::TooFast } else { Verdict::Lags }
    }

    fn tighten(&mut self, bytes_s: u64, written_bytes_s: u64) {
        let written_bytes_s = written_bytes_s.max(self.own_bytes_s);
        if self.throttle.is_none() {
            self.least_bytes_s = LEAST_BYTES_S.max(written_bytes_s / 100 * self.least_percent);
        }
        let first = (bytes_s as f64 * FIRST_ALLOWANCE) as u64;
        let allowance = self.allowance.map_or(first, |last| last / 2).max(self.least_bytes_s);
        self.allowance = Some(allowance);
        if self.throttle.is_some() || written_bytes_s >= allowance {
            (self.throttle, self.bytes_s) = (self.allowance, Some(bytes_s));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MB: u64 = 1_000_000;

    /// Copies 2 GB at 100 MB/s, while the guest rewrites 400 MB of it. Each pass lets `queued` bytes
    /// past the throttle. Returns the end, the last throttle and the MB sent.
    fn copy(writes: u64, queued: u64, least_percent: u8) -> (Verdict, Option<u64>, u64) {
        let mut pace = Pace::new(Duration::from_millis(300), least_percent);
        let (mut bytes, mut sent) = (2000 * MB, 0);
        loop {
            let took = Duration::from_secs_f64(bytes as f64 / 1e8);
            let written_bytes_s = writes.min(pace.throttle.unwrap_or(u64::MAX));
            let written = (written_bytes_s as f64 * took.as_secs_f64()) as u64 + queued;
            let next_bytes = written.min(400 * MB);
            pace.note_sent(bytes, took);
            sent += bytes;
            match pace.judge(Pass { bytes, took, next_bytes, written_bytes_s }) {
                Verdict::Lags => bytes = next_bytes,
                end => return (end, pace.throttle, sent / MB),
            }
        }
    }

    #[test]
    fn a_guests_writes_are_slowed_only_as_far_as_they_must_and_may_be() {
        use Verdict::{KeepsUp, TooFast};
        assert!(matches!(copy(30 * MB, 0, 0), (KeepsUp, None, _)));
        assert!(matches!(copy(1000 * MB, MB, 0), (KeepsUp, Some(25_000_000), ..2550)));
        assert!(matches!(copy(1000 * MB, 0, 8), (KeepsUp, Some(80_000_000), _)));
        assert!(matches!(copy(1000 * MB, 0, 50), (TooFast, Some(500_000_000), _)));
        assert!(matches!(copy(1000 * MB, 64 * MB, 0), (TooFast, Some(LEAST_BYTES_S), _)));
    }

    #[test]
    fn a_guest_that_rewrites_a_few_blocks_keeps_its_share_of_all_that_it_writes() {
        let (mut pace, began) = (Pace::new(Duration::from_millis(300), 50), Instant::now());
        let (bytes, took) = (8 * MB, Duration::from_secs(1));
        pace.note_count(500 * MB, began);
        for pass in 1..10 {
            pace.note_count((500 + 64 * u64::from(pass)) * MB, began + pass * took);
            pace.judge(Pass { bytes, took, next_bytes: bytes, written_bytes_s: bytes });
        }
        assert_eq!(pace.throttle, Some(32 * MB));
    }

    #[test]
    fn only_a_fast_link_gets_a_long_lead() {
        let lead_at = |bytes_s| {
            let mut pace = Pace::default();
            pace.note_sent(100 * bytes_s, Duration::from_secs(100));
            pace.lead_bytes()
        };
        assert_eq!([0, MB, 100 * MB, 5000 * MB].map(lead_at), [4 << 20, 4 << 20, 8 * MB, 16 << 20]);
    }

    #[test]
    fn a_guest_is_slowed_if_its_passes_fit_the_lead_but_not_the_final_pause() {
        let (mut pace, ms) = (Pace::new(Duration::from_millis(300), 0), Duration::from_millis);
        let (bytes, written_bytes_s) = (15 * MB, 100 * MB);
        for pass in 0..20 {
            pace.note_sent(bytes, ms(15));
            pace.note_drained(bytes, ms(135));
            if pass >= 10 {
                pace.judge(Pass { bytes, took: ms(150), next_bytes: bytes, written_bytes_s });
            }
        }
        assert!(pace.throttle.is_some());
    }

    #[test]
    fn a_light_writer_is_not_slowed_because_another_move_has_had_the_link() {
        let mut pace = Pace::new(Duration::from_millis(300), 0);
        pace.note_sent(100 * MB, Duration::from_secs(1));
        let took = Duration::from_millis(200);
        for _ in 0..4 {
            let pass = Pass { bytes: MB / 5, took, next_bytes: MB / 5, written_bytes_s: MB };
            assert_eq!((pace.judge(pass), pace.throttle), (Verdict::Lags, None));
        }
    }
}
