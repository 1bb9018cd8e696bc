//! When to stop copying, when to slow the guest, and when to give up.
//!
//! Rounds go on for as long as they shrink what is left, since each costs less than the one before
//! and the guest runs meanwhile. The blackout limit only says what is acceptable once they no
//! longer do.

use std::time::Duration;

use crate::speed::{Speed, Stride};
use crate::throttle::Throttle;
use crate::{Layout, PAGE_BYTES};

/// [`Convergence::judge`] asks for another round at most this often in one attempt.
pub const ROUND_LIMIT: u32 = 200;

/// A rest that takes this long to send is not worth another round.
const NEGLIGIBLE_S: f64 = 0.0005;
/// The smallest batch.
const FEW_PAGES: u64 = 32;
/// A rest that takes this long to send is not worth a dirty limit.
const TOLERABLE_S: f64 = 0.003;
/// The end counts as near when the rest takes this long to send.
const NEAR_S: f64 = 0.01;
/// Well within the time for which a host trusts the ledger's answer.
const SOON_S: f64 = 0.15;
/// A round that leaves more than this share of its own size has not shrunk the rest.
const SHRINKING: f64 = 0.75;
/// The share of the copy's rate at which a guest under its first dirty limit may dirty pages.
const ALLOWANCE: f64 = 0.35;
/// The blackout limit must have room for this many times the last pages' time, in case of bad luck.
const SENDING_MARGIN: f64 = 1.5;
/// The advised limit has room for this much more, since the next copy will not end on the same rest.
const ADVICE_MARGIN: f64 = 0.25;
/// One each for the last pages, the saved state and the go, and a tenth for jitter.
const ROUND_TRIPS: f64 = 3.3;
/// A round and the readings of the log around it wait for so many answers, and a host that stalls
/// again and again may stall at each. A longer stall than the second is taken not to repeat.
const STALLS_IN_A_ROUND: (u32, Duration) = (4, Duration::from_millis(300));
/// How long rounds may fail to shrink under the strongest dirty limit.
const PATIENCE_S: f64 = 1.0;
const SHORTEST_WINDOW: Duration = Duration::from_millis(20);
/// How fast the best rate seen is forgotten while the copy is slower.
const HALF_LIFE_S: f64 = 0.25;
/// The same for the rate that slow rounds are held against, before they count as the guest's fault.
const LONG_HALF_LIFE_S: f64 = 5.0;

/// What happened since the last sample, in pages.
#[derive(Clone, Copy, Debug, Default)]
pub struct Sample {
    pub elapsed: Duration,
    pub confirmed: u64,
    pub dirtied: u64,
    /// Dirtied after they were read.
    pub spoiled: u64,
}

/// A round whose pages are all confirmed.
#[derive(Clone, Copy, Debug)]
pub struct RoundEnd {
    pub pages: u64,
    pub took: Duration,
    /// The pages that a final pause would have to send now.
    pub rest: u64,
    pub round_trip: Duration,
    /// Until the last moment at which the final pause may begin.
    pub time_left: Duration,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Next {
    AnotherRound,
    FinalPause,
    /// No dirty limit makes the rest fit. This blackout limit would do.
    GiveUp(Duration),
    /// The same, for the limits that leave the guest its share of speed.
    TooFast(Duration),
}

/// Rates are in pages a second.
#[derive(Debug)]
pub struct Convergence {
    vcpus: u16,
    max_blackout_s: f64,
    link: Option<f64>,
    /// The best rate of late: what a final pause, which goes first on the link, can expect.
    capacity: f64,
    /// The best rate of the last seconds, which a stall of either host hardly lowers.
    proven: f64,
    /// Confirmations come in batches, so a window is judged only once it has this many pages.
    window_pages: u64,
    window: Sample,
    throttle: Option<Throttle>,
    speed: Option<Speed>,
    /// The machine's own word.
    is_slowest: bool,
    times_tightened: u32,
    rounds_asked: u32,
    /// The rounds since the rest last shrank or the limit last changed, and their seconds.
    stuck: (u32, f64),
}

impl Convergence {
    pub fn new(layout: &Layout, bytes_s: Option<u64>, vcpus: u16, max_blackout: Duration) -> Self {
        let link = bytes_s.map(|rate| rate as f64 / PAGE_BYTES as f64);
        Self {
            vcpus,
            max_blackout_s: max_blackout.as_secs_f64(),
            link,
            capacity: link.unwrap_or(1.0),
            proven: 0.0,
            window_pages: (2 * layout.streams * layout.batch_pages) as u64,
            window: Sample::default(),
            throttle: None,
            speed: None,
            is_slowest: false,
            times_tightened: 0,
            rounds_asked: 0,
            stuck: (0, 0.0),
        }
    }

    /// The path has been found to carry `bytes_s`, or to need no limit.
    pub fn follow(&mut self, layout: &Layout, bytes_s: Option<u64>) {
        self.link = bytes_s.map(|rate| rate as f64 / PAGE_BYTES as f64);
        self.window_pages = (2 * layout.streams * layout.batch_pages) as u64;
    }

    pub fn set_max_blackout(&mut self, limit: Duration) {
        self.max_blackout_s = limit.as_secs_f64();
    }

    /// The blackout limit that a path needs, if its round trips alone exceed `limit`.
    pub fn too_far(round_trip: Duration, limit: Duration) -> Option<Duration> {
        let is_too_far = round_trip.mul_f64(ROUND_TRIPS) > limit;
        is_too_far.then(|| round_trip * 4 + Duration::from_secs_f64(TOLERABLE_S * SENDING_MARGIN))
    }

    /// No dirty limit then leaves the guest less than this share of its speed.
    pub fn keeping(self, min_progress: Option<f64>) -> Self {
        Self { speed: min_progress.filter(|share| *share > 0.0).map(Speed::new), ..self }
    }

    pub fn wants_strides(&self) -> bool {
        self.speed.is_some()
    }

    /// `limit` is the one that the guest had meanwhile.
    pub fn note_stride(&mut self, stride: Stride, limit: Option<u32>) {
        self.speed.iter_mut().for_each(|speed| speed.note(stride, limit));
    }

    /// Whether only the guest's share of speed keeps the limit from being lower.
    fn is_spared(&self) -> bool {
        let both = self.speed.as_ref().zip(self.throttle);
        both.is_some_and(|(speed, throttle)| speed.least_limit() > throttle.per_vcpu())
    }

    /// The pages that each vCPU may dirty in a second, if there is to be a limit.
    pub fn dirty_limit(&self) -> Option<u32> {
        let least = self.speed.as_ref().map_or(0.0, Speed::least_limit);
        let limit = self.throttle?.per_vcpu().max(least);
        limit.is_finite().then(|| limit.ceil() as u32)
    }

    /// The copy is held up by something that slowing the guest cannot help.
    pub fn lift_limit(&mut self) {
        (self.throttle, self.times_tightened) = (None, 0);
        (self.window, self.stuck) = (Sample::default(), (0, 0.0));
    }

    /// Whether a lower limit would slow the guest no further, by its machine's word.
    pub fn note_slowest(&mut self, is_slowest: bool) {
        self.is_slowest = is_slowest;
    }

    /// For another try after it has given up.
    pub fn begin_anew(&mut self) {
        self.lift_limit();
        self.rounds_asked = 0;
    }

    pub fn is_near_the_end(&self, owed: u64) -> bool {
        owed as f64 <= self.capacity * NEAR_S
    }

    /// Whether a clearance that is asked for now would still be fresh at the final pause.
    pub fn ends_soon(&self, owed: u64, in_flight: u64) -> bool {
        self.is_near_the_end((owed - in_flight).saturating_sub(FEW_PAGES))
            && owed as f64 <= self.capacity * SOON_S
    }

    /// Follows a round while it runs. A limit cannot help while cold pages wait: the guest would
    /// dirty its whole working set under it anyway, before their turn is over.
    pub fn observe(&mut self, sample: Sample, owed: u64, has_cold_pages: bool) {
        let window = &mut self.window;
        window.elapsed += sample.elapsed;
        window.confirmed += sample.confirmed;
        window.dirtied += sample.dirtied;
        window.spoiled += sample.spoiled;
        if window.elapsed < SHORTEST_WINDOW || window.confirmed < self.window_pages {
            return;
        }
        let Sample { elapsed, confirmed, dirtied, spoiled } = std::mem::take(window);
        let rate = |pages: u64| pages as f64 / elapsed.as_secs_f64();
        self.note_rate(confirmed, elapsed);
        let has_the_link = rate(confirmed) > self.link.unwrap_or(self.capacity) / 2.0;
        let losing = rate(spoiled) > self.capacity / 2.0 && !self.is_near_the_end(owed);
        match &mut self.throttle {
            Some(throttle) => {
                throttle.note_dirty_rate(rate(dirtied));
                throttle.note_capacity(self.capacity);
            }
            None if losing && has_the_link && !has_cold_pages => self.tighten(self.stronger()),
            None => {}
        }
    }

    /// Whether the rest fits the limit, and one more round might leave no time to begin the pause.
    /// The source has lately stood still for `stall` at a time.
    pub fn is_last_chance(
        &self,
        rest: u64,
        round_trip: Duration,
        stall: Duration,
        time_left: Duration,
    ) -> bool {
        let stalls = STALLS_IN_A_ROUND.0 * stall.min(STALLS_IN_A_ROUND.1);
        let (sending, waiting) =
            (rest as f64 / self.capacity, ROUND_TRIPS * round_trip.as_secs_f64());
        SENDING_MARGIN * sending + waiting <= self.max_blackout_s
            && time_left.as_secs_f64() < 2.0 * sending + stalls.as_secs_f64()
    }

    /// Decides what follows a round.
    pub fn judge(&mut self, end: RoundEnd) -> Next {
        let carrying = end.took.saturating_sub(end.round_trip).max(end.took / 4);
        self.note_rate(end.pages, carrying);
        let (took, round_trip) = (end.took.as_secs_f64(), end.round_trip.as_secs_f64());
        let left_over = end.rest as f64 / end.pages.max(1) as f64;
        let on_the_wire = end.rest as f64 / self.capacity;
        // The last round shows delays that the rate does not.
        let sending = on_the_wire.max(carrying.as_secs_f64() * left_over.min(1.0));
        let blackout = sending + ROUND_TRIPS * round_trip;
        let needed = SENDING_MARGIN * sending + ROUND_TRIPS * round_trip;
        let fits = needed <= self.max_blackout_s;

        let shrank = left_over <= SHRINKING && end.rest > 0;
        self.stuck = if shrank { (0, 0.0) } else { (self.stuck.0 + 1, self.stuck.1 + took) };
        // One such round may be a reboot or a busy moment on the host.
        let is_stuck = self.stuck.0 >= 2;
        let is_last = self.rounds_asked == ROUND_LIMIT;
        let hurried = is_last || end.time_left.as_secs_f64() < 4.0 * blackout;
        // Where waiting outweighs the pages, another round would leave about as many.
        let waited = took - end.pages as f64 / self.capacity;
        let is_mostly_waiting = end.rest <= FEW_PAGES && on_the_wire <= waited;
        if fits && (sending <= NEGLIGIBLE_S || is_mostly_waiting || hurried) {
            return Next::FinalPause;
        }
        let at_best = SENDING_MARGIN * end.rest as f64 / self.proven + ROUND_TRIPS * round_trip;
        if !fits && at_best <= self.max_blackout_s / 2.0 && !hurried {
            // Slowing the guest would not end a stall.
            self.stuck = (0, 0.0);
            self.rounds_asked += 1;
            return Next::AnotherRound;
        }
        let stronger = self.stronger();
        let is_slowest = self.is_slowest
            || self.is_spared() && self.speed.as_ref().is_some_and(Speed::is_reached);
        let can_tighten = end.rest > 0
            && !is_slowest
            && !self.throttle.is_some_and(|throttle| throttle.is_strongest());
        // A limit that fits already must buy more than it costs: no vCPU may wait for one page
        // nearly as long as the blackout that this would shorten.
        let pays = on_the_wire > TOLERABLE_S.max(2.0 * round_trip)
            && self.times_tightened < 2
            && 1.0 / stronger.per_vcpu() < on_the_wire / 4.0;
        if is_stuck && can_tighten && (pays || !fits) {
            self.tighten(stronger);
        } else if is_stuck && fits {
            return Next::FinalPause;
        }
        let patient_rounds = if is_slowest { 2 } else { 3 };
        if is_last || (self.stuck.0 >= patient_rounds && self.stuck.1 >= PATIENCE_S) {
            let give_up = if self.is_spared() { Next::TooFast } else { Next::GiveUp };
            return give_up(Duration::from_secs_f64(needed + ADVICE_MARGIN * sending));
        }
        self.rounds_asked += 1;
        Next::AnotherRound
    }

    fn stronger(&self) -> Throttle {
        let least_limit = (2.0 / self.max_blackout_s).clamp(1.0, 1000.0);
        let first = || Throttle::new(self.capacity, ALLOWANCE, self.vcpus, least_limit);
        self.throttle.map_or_else(first, |throttle| throttle.tightened(self.capacity))
    }

    fn tighten(&mut self, throttle: Throttle) {
        self.throttle = Some(throttle);
        self.times_tightened += 1;
        (self.window, self.stuck) = (Sample::default(), (0, 0.0));
    }

    fn note_rate(&mut self, pages: u64, elapsed: Duration) {
        if pages > 0 {
            let seconds = elapsed.as_secs_f64().max(1e-6);
            let best = |old: f64, half_life_s: f64| {
                let remembered = old * 0.5f64.powf(seconds / half_life_s);
                remembered.max(pages as f64 / seconds).min(self.link.unwrap_or(f64::MAX))
            };
            (self.capacity, self.proven) =
                (best(self.capacity, HALF_LIFE_S), best(self.proven, LONG_HALF_LIFE_S));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// 300,000 pages a second, about 10 Gb/s.
    const LINK: u64 = 300_000 * PAGE_BYTES as u64;
    const ROUND_TRIP: Duration = Duration::from_micros(100);

    fn policy(max_blackout: Duration) -> Convergence {
        Convergence::new(&Layout::new(Some(LINK), 1 << 20, 32), Some(LINK), 8, max_blackout)
    }

    fn round(pages: u64, rest: u64) -> RoundEnd {
        let took = ROUND_TRIP + Duration::from_secs_f64(pages as f64 / 300_000.0);
        RoundEnd { pages, took, rest, round_trip: ROUND_TRIP, time_left: Duration::from_secs(60) }
    }

    /// Plays rounds against a guest that dirties `rate` distinct pages a second, up to
    /// `working_set`. Returns the last decision and the rest.
    fn play(policy: &mut Convergence, rate: f64, working_set: u64, obeys: bool) -> (Next, u64) {
        let mut pages = working_set;
        loop {
            let limit = policy.dirty_limit().filter(|_| obeys);
            let rate = limit.map_or(rate, |limit| rate.min(8.0 * f64::from(limit)));
            let rest = working_set.min((rate * round(pages, 0).took.as_secs_f64()) as u64);
            match policy.judge(round(pages, rest)) {
                Next::AnotherRound => pages = rest,
                next => return (next, rest),
            }
        }
    }

    #[test]
    fn rounds_go_on_far_below_the_blackout_limit_while_they_shrink() {
        let mut policy = policy(Duration::from_millis(300));
        let (next, rest) = play(&mut policy, 50_000.0, 50_000, true);
        assert_eq!((next, policy.dirty_limit()), (Next::FinalPause, None));
        assert!(rest <= 150, "{rest} pages");
    }

    #[test]
    fn a_guest_that_out_writes_the_link_is_slowed_but_not_frozen() {
        let mut policy = policy(Duration::from_millis(300));
        let (next, rest) = play(&mut policy, 600_000.0, 130_000, true);
        assert_eq!(next, Next::FinalPause);
        assert!(rest <= 150, "{rest} pages");
        assert!(policy.dirty_limit().unwrap() * 8 >= 100_000);
    }

    #[test]
    fn a_small_hot_set_is_sent_in_the_pause_without_a_limit() {
        let mut policy = policy(Duration::from_millis(300));
        assert_eq!(play(&mut policy, 1e9, 600, true), (Next::FinalPause, 600));
        assert_eq!(policy.dirty_limit(), None);
    }

    #[test]
    fn one_slow_round_does_not_bring_a_limit() {
        let mut policy = policy(Duration::from_millis(300));
        let hiccup = RoundEnd { took: Duration::from_millis(40), ..round(50, 2000) };
        assert_eq!(policy.judge(hiccup), Next::AnotherRound);
        assert_eq!(policy.judge(round(2000, 100)), Next::FinalPause);
        assert_eq!(policy.dirty_limit(), None);
    }

    #[test]
    fn stalls_neither_slow_nor_refuse_a_guest_whose_rest_the_path_has_lately_carried_with_ease() {
        let mut policy = policy(Duration::from_millis(300));
        policy.judge(round(50_000, 2000));
        let stalled = RoundEnd { took: Duration::from_millis(700), ..round(20, 20) };
        for _ in 0..30 {
            assert_eq!((policy.judge(stalled), policy.dirty_limit()), (Next::AnotherRound, None));
        }
        assert_eq!(policy.judge(round(20, 20)), Next::FinalPause);
        let mut verdicts = std::iter::repeat_with(|| policy.judge(stalled)).take(150);
        assert!(verdicts.any(|next| matches!(next, Next::GiveUp(_))), "it never forgets");
    }

    #[test]
    fn a_few_pages_get_no_further_round_if_the_last_was_mostly_waiting() {
        let after = |took_ms, rest| {
            let (slow, limit) = (Some(12_500_000), Duration::from_millis(300));
            let end = RoundEnd { took: Duration::from_millis(took_ms), ..round(60, rest) };
            Convergence::new(&Layout::new(slow, 1024, 32), slow, 2, limit).judge(end)
        };
        // The round's pages take 20 ms on this link, and 10 more take 3 ms.
        assert_eq!([after(21, 10), after(25, 10)], [Next::AnotherRound, Next::FinalPause]);
        assert_eq!(after(60, 40), Next::AnotherRound);
    }

    #[test]
    fn a_source_that_stalls_begins_no_round_that_would_use_up_its_time() {
        let (policy, ms) = (policy(Duration::from_millis(300)), Duration::from_millis);
        let is_last = |stall, left| policy.is_last_chance(0, ROUND_TRIP, ms(stall), ms(left));
        assert!(is_last(200, 600));
        assert!(!is_last(0, 600) && !is_last(200, 1000) && !is_last(5000, 2000));
    }

    #[test]
    fn it_gives_up_when_no_limit_helps() {
        let (next, _) = play(&mut policy(Duration::from_millis(300)), 1e9, 300_000, false);
        assert!(matches!(next, Next::GiveUp(blackout) if blackout.as_secs() == 1), "{next:?}");
    }

    #[test]
    fn it_gives_up_on_a_blackout_limit_below_the_round_trip() {
        let (next, _) = play(&mut policy(Duration::from_micros(50)), 0.0, 1000, true);
        assert!(matches!(next, Next::GiveUp(_)), "{next:?}");
    }

    #[test]
    fn an_idle_guest_needs_no_limit_on_any_path_whose_round_trips_fit() {
        let (mut policy, round_trip) =
            (policy(Duration::from_millis(300)), Duration::from_millis(85));
        let end = RoundEnd { took: round_trip + ROUND_TRIP, round_trip, ..round(0, 0) };
        assert_eq!((policy.judge(end), policy.dirty_limit()), (Next::FinalPause, None));
    }

    #[test]
    fn a_limit_begins_within_a_round_but_only_after_the_cold_pages() {
        let mut policy = policy(Duration::from_millis(300));
        let elapsed = Duration::from_millis(20);
        let losing = Sample { elapsed, confirmed: 6000, dirtied: 12_000, spoiled: 4000 };
        policy.observe(losing, 100_000, true);
        assert_eq!(policy.dirty_limit(), None);
        policy.observe(losing, 100_000, false);
        assert!(policy.dirty_limit().is_some());
    }
}
