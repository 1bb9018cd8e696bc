//! When to stop a machine that chooses its own pages, and how far to slow it.
//!
//! Such a machine sends its memory in passes, each of what was written during the one before. A
//! round is one pass, or as many as it takes for what was in the buffers to land. What is owed when
//! a round ends is thus a fair guess at the final pause.

use std::time::Duration;

use crate::lull::Lull;
use crate::write_curve::{PageSample, WriteCurve};

/// Another round would gain less than a machine's devices cost anyway.
const NEGLIGIBLE: Duration = Duration::from_millis(2);
/// The share of the blackout limit that memory may take. Devices and the handoff need the rest.
const MEMORYS_SHARE: f64 = 0.5;
/// Another round is worth its time only if the last has shrunk to this share of the one before.
const SHRINKS_TO: f64 = 0.75;
/// The least and the most of what the link carries that a slowed guest may write. The less it
/// writes, the sooner it has moved, and the less work it loses in all.
const SLOWED_WRITES: (f64, f64) = (0.08, 0.6);
/// With a smaller share of the time, its clients wait for many slices.
const RESPONSIVE_SHARE: f64 = 0.1;
/// A slowed guest pays for each further round, so it is stopped once the rest takes no longer.
const BRIEF: Duration = Duration::from_millis(20);
/// The first pass is slowed only once the guest has spoiled this share of what that has yet to
/// send. Until then it costs less to slow the second.
const WORTH_SLOWING: f64 = 0.125;
/// The least share of the time that a guest is left, in slices and by its hypervisor's own means.
const LEAST_SHARES: (f64, f64) = (0.002, 0.01);
/// Those means need so long to act.
const LATE_BY: Duration = Duration::from_secs(3);
/// They also cut short a pass that lasts longer, and begin the next with what was left of it.
const CUT_SHORT_AFTER: Duration = Duration::from_secs(4);
/// How many rounds in a row may gain nothing at the least share.
const VAIN_ROUNDS: u32 = 3;
/// The rate is measured over at least this much, so that buffers do not count.
const RATE_BYTES: u64 = 1 << 20;
/// A stream stands if it has not moved for so long, beyond the time that those bytes take.
const STANDS_AFTER: Duration = Duration::from_millis(500);

/// How a stream stands. Times and totals count from its start.
#[derive(Clone, Copy, Debug, Default)]
pub struct StreamLook {
    pub now: Duration,
    pub confirmed: u64,
    /// What the machine has written, and the destination has yet to confirm.
    pub buffered: u64,
    pub pass: u64,
    pub pass_bytes: u64,
    pub left_bytes: u64,
    /// For how long the vCPUs have been kept back. None if the machine cannot be slowed in slices.
    pub held: Option<Duration>,
    pub sample: Option<PageSample>,
    /// The link's limit, and what the path has carried. Both count packed bytes.
    pub link_bytes_s: Option<u64>,
    pub path_bytes_s: Option<u64>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum AfterPass {
    GoOn,
    FinalPause,
    /// The guest may be slowed no further, and the final pause would take so long.
    TooFast(Duration),
}

/// Rounds that shrink reach [`NEGLIGIBLE`], and each other one at least halves the guest's share.
pub struct Passes {
    aim: Duration,
    min_progress: f64,
    /// Of the time, for the guest to run in.
    share: f64,
    shared_at: Duration,
    curve: WriteCurve,
    slows_first_pass: bool,
    lull: Lull,
    rounds: u32,
    vain_rounds: u32,
    /// The latest round after which a slowed guest could have been stopped.
    fitted_in: Option<u32>,
    /// The looks at which this round began, and the latest one.
    began: StreamLook,
    latest: StreamLook,
    /// Unless more is confirmed by then.
    stands_at: Duration,
    /// What was owed when this round began.
    owed: Option<u64>,
    /// A time, and the bytes that had been confirmed by then.
    measured: (Duration, u64),
    bytes_s: f64,
}

impl Passes {
    pub fn new(max_blackout: Duration, min_progress: f64) -> Self {
        Self {
            aim: max_blackout.mul_f64(MEMORYS_SHARE),
            min_progress,
            share: 1.0,
            shared_at: Duration::ZERO,
            curve: WriteCurve::default(),
            slows_first_pass: false,
            lull: Lull::default(),
            rounds: 1,
            vain_rounds: 0,
            fitted_in: None,
            began: StreamLook::default(),
            stands_at: Duration::ZERO,
            latest: StreamLook::default(),
            owed: None,
            measured: (Duration::ZERO, 0),
            bytes_s: 0.0,
        }
    }

    /// Returns a verdict if a round has ended.
    pub fn observe(&mut self, look: StreamLook) -> Option<AfterPass> {
        let before = std::mem::replace(&mut self.latest, look);
        self.measure_rate();
        if look.confirmed > before.confirmed {
            let piece = RATE_BYTES as f64 / self.bytes_s.max(RATE_BYTES as f64 / 4.0);
            self.stands_at = look.now + STANDS_AFTER + Duration::from_secs_f64(piece);
        }
        if look.pass <= 1 {
            self.follow_first_pass();
            return None;
        }
        let has_landed = look.confirmed >= self.began.confirmed + self.began.buffered;
        let verdict =
            (look.pass > before.pass && has_landed).then(|| self.judge(before.left_bytes));
        if self.share < 1.0 {
            self.lull.observe(look, self.time_for(look.left_bytes));
        }
        verdict
    }

    /// Call it in place of [`observe`](Self::observe) while the stream waits, which says nothing of
    /// the link or the guest.
    pub fn wait(&mut self, look: StreamLook) {
        (self.began, self.latest) = (look, look);
        (self.measured, self.owed) = ((look.now, look.confirmed), None);
        (self.share, self.slows_first_pass, self.vain_rounds) = (1.0, false, 0);
        self.lull.end_round(false);
    }

    /// The share of the time in which the guest may run. It pays nothing for a stream that stands,
    /// nor in a lull.
    pub fn share(&self) -> f64 {
        if self.latest.now > self.stands_at || self.lull.lasts() { 1.0 } else { self.share }
    }

    pub fn least_share(&self) -> f64 {
        let least = if self.latest.held.is_some() { LEAST_SHARES.0 } else { LEAST_SHARES.1 };
        self.min_progress.clamp(least, 1.0)
    }

    pub fn rounds(&self) -> u32 {
        self.rounds
    }

    /// The blackout limit that a last pass of this length fits.
    pub fn limit_for(last_pass: Duration) -> Duration {
        last_pass.div_f64(MEMORYS_SHARE)
    }

    pub fn bytes_s(&self) -> u64 {
        self.bytes_s as u64
    }

    pub fn time_for(&self, bytes: u64) -> Duration {
        Duration::from_secs_f64(bytes as f64 / self.bytes_s.max(1.0))
    }

    pub fn fits(&self, bytes: u64) -> bool {
        self.time_for(bytes) <= self.aim
    }

    /// Whether the final pause is likely to follow this round, and soon.
    pub fn ends_soon(&self) -> bool {
        let StreamLook { pass, pass_bytes, left_bytes, sample, .. } = self.latest;
        match pass {
            0 => false,
            1 => sample.is_some_and(|it| self.fits(left_bytes + it.written_bytes)),
            _ => self.fits(pass_bytes) || self.share < 1.0 && self.fits(left_bytes),
        }
    }

    /// What waits in buffers when the guest stops is stale, and delays the rest.
    pub fn wants_short_buffers(&self) -> bool {
        let StreamLook { pass_bytes, buffered, .. } = self.latest;
        self.time_for(pass_bytes) < 10 * NEGLIGIBLE || !self.fits(2 * buffered)
    }

    /// What the guest would write unhindered, while only the sample says that.
    pub fn first_writes_s(&self) -> Option<u64> {
        self.curve.slope().filter(|_| self.latest.pass <= 1).map(|rate| rate as u64)
    }

    /// The most that a slowed guest is meant to write.
    pub fn slowed_bytes_s(&self) -> u64 {
        (self.bytes_s * SLOWED_WRITES.1) as u64
    }

    fn measure_rate(&mut self) {
        let StreamLook { now, confirmed, .. } = self.latest;
        let (time, bytes) = (now.saturating_sub(self.measured.0), confirmed - self.measured.1);
        let is_due = bytes >= RATE_BYTES && time >= 10 * NEGLIGIBLE || time.as_secs() >= 1;
        if is_due || self.measured.0.is_zero() {
            self.bytes_s = bytes as f64 / time.as_secs_f64().max(1e-6);
        }
        if is_due {
            self.measured = (now, confirmed);
        }
    }

    /// No log is read in the first pass, so the sample decides. A copy that gets less than its
    /// link is waiting for others, and slowing its guest now would gain little.
    fn follow_first_pass(&mut self) {
        let StreamLook { confirmed, left_bytes, held, sample, link_bytes_s, .. } = self.latest;
        let Some(sample) = sample.filter(|_| held.is_some()) else { return };
        self.curve.add(sample, confirmed);
        let Some(writes) = self.curve.slope().filter(|_| confirmed >= RATE_BYTES) else { return };
        let carries = self.bytes_s.max(link_bytes_s.unwrap_or_default() as f64);
        let unsent = sample.filled_bytes.saturating_sub(confirmed).min(left_bytes) as f64;
        let written = sample.written_bytes as f64;
        self.slows_first_pass |= writes > carries * SHRINKS_TO
            && written >= unsent * WORTH_SLOWING
            && written > carries * self.aim.as_secs_f64();
        if self.slows_first_pass {
            self.share = share_for(carries / writes).clamp(self.least_share(), 1.0);
        }
    }

    /// The last pass was last seen with `left_bytes` to send.
    fn judge(&mut self, left_bytes: u64) -> AfterPass {
        let (look, began) = (self.latest, std::mem::replace(&mut self.began, self.latest));
        let (owed, took) = (look.pass_bytes + look.buffered, look.now - began.now);
        let landed = look.confirmed - began.confirmed;
        let is_cut_short = look.held.is_none() && took >= CUT_SHORT_AFTER;
        if is_cut_short && landed == 0 {
            self.wait(look);
            return AfterPass::GoOn;
        }
        self.rounds += 1;
        let before = self.owed.replace(owed);
        let unsent = if is_cut_short { left_bytes.min(look.pass_bytes) } else { 0 };
        let written = (if is_cut_short { look.pass_bytes } else { owed } - unsent) as f64;
        // On a slow link, all that has landed meanwhile may have come out of buffers.
        let sent = before.map(|it| it.saturating_sub(unsent).max(landed * u64::from(is_cut_short)));
        let shrinks = sent.is_none_or(|sent| written < sent as f64 * SHRINKS_TO);
        self.lull.end_round(!shrinks);
        let (blackout, is_slowed) = (self.time_for(owed), self.share < 1.0);
        // What is owed may not pack as the rest did. That is risked only if nothing else helps.
        let unpacked = look.path_bytes_s.filter(|_| self.share > self.least_share());
        let fits = self.fits(owed)
            && unpacked.is_none_or(|rate| owed as f64 <= rate as f64 * self.aim.as_secs_f64());
        let is_done = match look.held {
            Some(_) if is_slowed => blackout <= BRIEF,
            _ => blackout <= NEGLIGIBLE || is_slowed,
        };
        // On a busy host one late slice undoes many rounds, so a chance that has been lost is not
        // risked again for a shorter pause.
        let was_lost = self.fitted_in.is_some_and(|round| round + 1 < self.rounds);
        self.fitted_in = if fits && is_slowed { Some(self.rounds) } else { self.fitted_in };
        if fits && (is_done || was_lost || !shrinks) {
            return AfterPass::FinalPause;
        } else if look.held.is_none() && is_slowed && look.now < self.shared_at + LATE_BY {
            return AfterPass::GoOn;
        }
        let is_in_vain = !shrinks && self.share <= self.least_share();
        self.vain_rounds = if is_in_vain { self.vain_rounds + 1 } else { 0 };
        if self.vain_rounds >= VAIN_ROUNDS {
            return AfterPass::TooFast(blackout);
        }
        let ran = match look.held.zip(began.held.or(Some(Duration::ZERO))) {
            Some((now, then)) => took.saturating_sub(now.saturating_sub(then)),
            None => took.mul_f64(self.share),
        };
        let by_log = match is_slowed || !shrinks {
            true => share_for(self.bytes_s * ran.as_secs_f64() / written.max(1.0)),
            false => 1.0,
        };
        let most = if shrinks { 1.0 } else { self.share / 2.0 };
        let share = by_log.min(self.share_by_sample(owed)).min(most);
        let share = share.max(self.least_share());
        if std::mem::replace(&mut self.share, share) != share {
            self.shared_at = look.now;
        }
        AfterPass::GoOn
    }

    /// The share for a round of `owed` bytes, if the guest would outrun it. The log alone would
    /// show that only a round later.
    fn share_by_sample(&self, owed: u64) -> f64 {
        let time_to = |part: f64| self.curve.time_to_write((owed as f64 * part) as u64);
        let round = self.time_for(owed);
        let outruns = !self.fits(owed) && time_to(SHRINKS_TO).is_some_and(|time| time < round);
        let (_, part) = SLOWED_WRITES;
        let level = time_to(part).filter(|_| outruns).map(|it| it.div_duration_f64(round) / part);
        level.map_or(1.0, share_for)
    }
}

/// The share for a guest that would write just as fast as the link at the share `level`.
fn share_for(level: f64) -> f64 {
    RESPONSIVE_SHARE.clamp(level * SLOWED_WRITES.0, level * SLOWED_WRITES.1)
}

#[cfg(test)]
mod tests;
