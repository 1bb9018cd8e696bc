//! Finds the rate at which a host's pages fill their path and leave its queue short.
//!
//! Congestion control alone fills a switch's buffer, and final pauses and heartbeats then wait in
//! it. So the host has one rate for all its copies, which falls while the round trip is longer than
//! the path's least by more than a target, and rises otherwise. It is only a cap: TCP shares the
//! path by its own rules wherever the cap does not bind.

use std::time::Duration;

/// The queue that is aimed at, beside the two terms that follow. Hosts' own jitter is about 1 ms.
const SLACK_S: f64 = 0.0016;
/// Longer paths jitter more.
const SHARE_OF_ROUND_TRIP: f64 = 0.1;
/// Each sender may keep so many bytes in the queue, up to so long. A slow one thus catches up.
const OWN_QUEUE: (f64, f64) = (8192.0, 0.0015);
/// Two packets of the usual size, for which the slack has room.
const SMALL_PACKETS_BYTES: f64 = 3000.0;
/// A buffer that is shorter than the target shows as loss. This share counts as the target.
const TOLERATED_LOSS: f64 = 0.04;
const SHORTEST_STEP_S: f64 = 0.005;
/// Below this, TCP decides alone.
const LEAST_BYTES_S: f64 = 1e6;

// These count in lags: the time until a change of rate shows in the delay.
/// A queue over its target is drained in so long.
const DRAIN_LAGS: f64 = 3.0;
/// The level takes on that change in so long, if it falls and if it rises.
const LEVEL_LAGS: (f64, f64) = (5.0, 2.5);
/// What was delivered is averaged over so long.
const MEMORY_LAGS: f64 = 3.0;

/// After so many steps with an empty queue the level rises by 1% a step, and by up to a fifth later.
const CALM_STEPS: f64 = 8.0;
/// The best rate delivered is forgotten so fast.
const BEST_HALF_LIFE_S: f64 = 0.1;
/// A queue whose mean stays so far over its target, for so long, is somebody else's.
const FOREIGN_AFTER: (f64, f64) = (1.15, 0.6);
/// Beside such a queue, TCP shows for so long what it can take. Other hosts must sit that out, and
/// not take it for a stranger's queue in turn.
const TRIAL_S: f64 = 0.3;
/// The copy then keeps this share of that, for so long. BBR alone would crowd other traffic out.
const FLOOR: (f64, f64) = (0.5, 10.0);
/// A path is clear once it has shown neither a queue nor loss for so long.
const CLEAR_AFTER_S: f64 = 0.1;
/// After so long without a reading, nothing is known of the path.
const FORGET_AFTER: Duration = Duration::from_secs(1);

/// What one stream's TCP has seen since its last reading.
#[derive(Clone, Copy, Debug)]
pub struct Reading {
    /// Acknowledged, as they count on the wire.
    pub delivered_bytes: u64,
    /// Sent again.
    pub repeated_bytes: u64,
    /// `None` if it may still show an earlier time.
    pub round_trip: Option<Duration>,
    pub least_round_trip: Duration,
    pub packet_bytes: usize,
}

/// Times count from any one moment. Rates are in bytes a second.
#[derive(Debug, Default)]
pub struct Governor {
    /// `None` while the path shows no queue that yielding would shorten.
    cap: Option<Cap>,
    delivered: f64,
    repeated: f64,
    /// The best of `delivered` of late.
    best: f64,
    /// The least round trip of any stream. One that began behind a queue would take that for the
    /// path, and each later one would add its own.
    least: Option<Duration>,
    /// What the last step saw, in seconds.
    last_queue: f64,
    /// For how long no step has seen a queue.
    clear_s: f64,
    share: Share,
    step: Option<Step>,
}

#[derive(Clone, Copy, Debug, Default)]
struct Cap {
    bytes_s: f64,
    /// What the rate would be with the queue at its target.
    level: f64,
    /// For how many steps the queue has been empty.
    calm_steps: u32,
    /// The queue over its target, smoothed, and for how long that has been high.
    pressure: f64,
    pressed_s: f64,
}

/// What the copy takes beside a queue that yielding does not shorten.
#[derive(Clone, Copy, Debug, Default)]
enum Share {
    /// There is no such queue.
    #[default]
    Yielding,
    Trial {
        left_s: f64,
        best: f64,
    },
    Floor {
        left_s: f64,
        bytes_s: f64,
    },
}

impl Share {
    fn after(self, elapsed: f64, delivered: f64) -> Self {
        match self {
            Self::Trial { left_s: ..0.0, best } => {
                Self::Floor { left_s: FLOOR.1, bytes_s: FLOOR.0 * best }
            }
            Self::Trial { left_s, best } => {
                Self::Trial { left_s: left_s - elapsed, best: best.max(delivered) }
            }
            Self::Floor { left_s: ..0.0, .. } | Self::Yielding => Self::Yielding,
            Self::Floor { left_s, bytes_s } => Self::Floor { left_s: left_s - elapsed, bytes_s },
        }
    }
}

#[derive(Clone, Copy, Debug)]
struct Step {
    began: Duration,
    heard: Duration,
    delivered_bytes: u64,
    repeated_bytes: u64,
    /// One receiver that is late to acknowledge is no queue, so the shortest delay counts.
    shortest: Option<Delay>,
}

/// In seconds.
#[derive(Clone, Copy, Debug)]
struct Delay {
    queue: f64,
    least: f64,
    packet_bytes: f64,
}

impl Governor {
    pub fn bytes_s(&self) -> Option<u64> {
        self.cap.map(|cap| cap.bytes_s as u64)
    }

    /// Whether the path has had room for all that was sent of late. One bad reading ends that.
    pub fn is_clear(&self, now: Duration) -> bool {
        self.clear_s >= CLEAR_AFTER_S && self.step.is_some_and(|it| now < it.heard + FORGET_AFTER)
    }

    /// Whether it has lately found a queue that yielding does not shorten.
    pub fn is_contested(&self) -> bool {
        !matches!(self.share, Share::Yielding)
    }

    pub fn note(&mut self, reading: Reading, now: Duration) {
        let fresh =
            Step { began: now, heard: now, delivered_bytes: 0, repeated_bytes: 0, shortest: None };
        let Some(step) = self.step.as_mut().filter(|step| now < step.heard + FORGET_AFTER) else {
            *self = Self { step: Some(fresh), least: self.least, ..Self::default() };
            return;
        };
        step.heard = now;
        step.delivered_bytes += reading.delivered_bytes;
        step.repeated_bytes += reading.repeated_bytes;
        let Some(round_trip) = reading.round_trip else { return };
        let least =
            self.least.map_or(reading.least_round_trip, |it| it.min(reading.least_round_trip));
        self.least = Some(least);
        let delay = Delay {
            queue: round_trip.saturating_sub(least).as_secs_f64(),
            least: reading.least_round_trip.as_secs_f64(),
            packet_bytes: reading.packet_bytes as f64,
        };
        let delay = step.shortest.filter(|other| other.queue < delay.queue).unwrap_or(delay);
        step.shortest = Some(delay);
        let elapsed = now.saturating_sub(step.began).as_secs_f64();
        if elapsed >= SHORTEST_STEP_S.max(delay.least) {
            let ended = std::mem::replace(step, fresh);
            self.measure(&ended, delay.least, elapsed);
            // A queue lasts longer than one step.
            let queue = std::mem::replace(&mut self.last_queue, delay.queue).min(delay.queue);
            self.steer(Delay { queue, ..delay }, elapsed);
        }
    }

    fn measure(&mut self, step: &Step, least: f64, elapsed: f64) {
        let memory = MEMORY_LAGS * (least + SHORTEST_STEP_S);
        let weight = if self.delivered == 0.0 { 1.0 } else { weight(elapsed, memory) };
        self.delivered += (step.delivered_bytes as f64 / elapsed - self.delivered) * weight;
        self.repeated += (step.repeated_bytes as f64 / elapsed - self.repeated) * weight;
        self.best = self.delivered.max(self.best * 0.5f64.powf(elapsed / BEST_HALF_LIFE_S));
        self.share = self.share.after(elapsed, self.delivered);
    }

    /// The rate follows the queue's excess at once, and its level follows the sum of that.
    fn steer(&mut self, Delay { queue, least, packet_bytes }: Delay, elapsed: f64) {
        let clear_s = std::mem::take(&mut self.clear_s);
        let floor = match self.share {
            Share::Yielding => LEAST_BYTES_S,
            Share::Trial { .. } => return,
            Share::Floor { bytes_s, .. } => bytes_s.max(LEAST_BYTES_S),
        };
        let level = self.cap.map_or(self.best, |cap| cap.level).max(floor);
        // A receiver may wait for a second packet before it acknowledges the first.
        let late = (2.0 * packet_bytes - SMALL_PACKETS_BYTES) / level;
        let own = (OWN_QUEUE.0 / level).min(OWN_QUEUE.1).max(late);
        let target = SLACK_S + least * SHARE_OF_ROUND_TRIP + own;
        let loss = self.repeated / self.delivered.max(LEAST_BYTES_S);
        let queue = queue.max(target * (loss / TOLERATED_LOSS).min(2.0));
        if self.cap.is_none() && queue <= target {
            if self.last_queue <= target && loss < TOLERATED_LOSS / 40.0 {
                self.clear_s = clear_s + elapsed;
            }
            return;
        }
        let cap = self.cap.get_or_insert_default();
        let lag = least + target + SHORTEST_STEP_S.max(packet_bytes / level);
        let (excess, elapsed) =
            (((queue - target) / (DRAIN_LAGS * lag)).min(0.7), elapsed.min(lag));
        cap.calm_steps = if queue < target / 2.0 { cap.calm_steps.saturating_add(1) } else { 0 };
        let haste = (0.01 * (f64::from(cap.calm_steps) / CALM_STEPS).powi(3)).min(0.2);
        cap.level = if excess > 0.0 {
            // A level far over what is delivered would take long to come down.
            (level * (-excess * elapsed / (LEVEL_LAGS.0 * lag)).exp()).min(1.2 * self.best)
        } else {
            level * (haste - excess * elapsed / (LEVEL_LAGS.1 * lag)).exp()
        };
        cap.bytes_s = (cap.level * (-excess).exp()).max(floor);

        let (high, patience) = (FOREIGN_AFTER.0, FOREIGN_AFTER.1.max(25.0 * least));
        cap.pressure +=
            ((queue / target).min(2.0) - cap.pressure) * weight(elapsed, patience / 3.0);
        // Jitter can wear the rate down without a high mean.
        let is_pressed = cap.pressure > high || cap.level < 1.5 * LEAST_BYTES_S;
        cap.pressed_s = if is_pressed { cap.pressed_s + elapsed } else { 0.0 };
        if cap.pressed_s > patience && matches!(self.share, Share::Yielding) {
            // Yielding further would only starve the copy. This path may also be a longer one.
            self.least = Some(Duration::from_secs_f64(least));
            self.share = Share::Trial { left_s: TRIAL_S.max(12.0 * least), best: 0.0 };
            self.cap = None;
        } else if cap.level > 4.0 * self.best.max(floor) {
            self.cap = None;
        }
    }
}

/// What a value that held for `elapsed` counts in a mean over about `memory`.
fn weight(elapsed: f64, memory: f64) -> f64 {
    1.0 - (-elapsed / memory).exp()
}
