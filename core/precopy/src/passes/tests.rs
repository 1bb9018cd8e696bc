//! The policy against a model of a guest of 1,000 MB, on a link of 100 MB/s.

use super::*;

const MB: f64 = 1e6;
const LINK: f64 = 100.0 * MB;
const MEMORY: f64 = 1000.0 * MB;
const TICK: Duration = Duration::from_millis(2);
const LIMIT: Duration = Duration::from_millis(300);

#[derive(Clone, Copy)]
struct Model {
    /// In MB a second, and over how many MB.
    writes: f64,
    working_set: f64,
    min_progress: f64,
    is_sampled: bool,
    is_sliced: bool,
    buffered: f64,
}

const HOT: Model = Model {
    writes: 1000.0,
    working_set: 800.0,
    min_progress: 0.0,
    is_sampled: true,
    is_sliced: true,
    buffered: 0.0,
};

#[derive(Debug)]
struct Outcome {
    verdict: AfterPass,
    seconds: f64,
    lost_s: f64,
    least_share: f64,
    rounds: u32,
}

impl Model {
    fn run(self) -> Outcome {
        let mut passes = Passes::new(LIMIT, self.min_progress);
        let mut look =
            StreamLook { pass: 1, buffered: (self.buffered * MB) as u64, ..Default::default() };
        let (mut left, mut written, mut held, mut least_share) = (MEMORY, 0.0, Duration::ZERO, 1.0);
        loop {
            let (share, tick) = (passes.share(), TICK.as_secs_f64());
            (look.now, held) = (look.now + TICK, held + TICK.mul_f64(1.0 - share));
            written = (written + self.writes * MB * share * tick).min(self.working_set * MB);
            left -= LINK * tick;
            look.confirmed += (LINK * tick) as u64;
            if left <= 0.0 {
                left = std::mem::take(&mut written);
                (look.pass, look.pass_bytes) = (look.pass + 1, left as u64);
            } else if look.pass == 1 && self.is_sampled {
                let (ran, unit_bytes) = (look.now - held, MB as u64);
                let written_bytes = written as u64 / unit_bytes * unit_bytes;
                let filled_bytes = MEMORY as u64;
                look.sample = Some(PageSample {
                    ran,
                    written_bytes,
                    filled_bytes,
                    unit_bytes,
                    lull_bytes: None,
                });
            }
            (look.left_bytes, look.held) = (left as u64, self.is_sliced.then_some(held));
            least_share = share.min(least_share);
            assert!(look.now.as_secs() < 600, "it never ends");
            if let Some(verdict) = passes.observe(look).filter(|it| *it != AfterPass::GoOn) {
                let (seconds, lost_s) = (look.now.as_secs_f64(), held.as_secs_f64());
                return Outcome { verdict, seconds, lost_s, least_share, rounds: passes.rounds() };
            }
        }
    }

    fn moved(self) -> Outcome {
        let outcome = self.run();
        assert_eq!(outcome.verdict, AfterPass::FinalPause, "{outcome:?}");
        outcome
    }
}

#[test]
fn a_guest_that_need_not_be_slowed_is_not() {
    for (writes, working_set) in [(0.0, 0.0), (20.0, 800.0), (70.0, 800.0), (1e5, 10.0)] {
        assert_eq!(Model { writes, working_set, ..HOT }.moved().lost_s, 0.0, "{writes}");
    }
}

#[test]
fn a_hot_guest_is_slowed_in_its_first_pass_which_saves_a_whole_one() {
    let hot = Model { writes: 300.0, ..HOT };
    let (sampled, unsampled) = (hot.moved(), Model { is_sampled: false, ..hot }.moved());
    assert!(sampled.seconds < 17.0, "{sampled:?}");
    assert!(unsampled.seconds > sampled.seconds + 8.0, "{unsampled:?}");
}

#[test]
fn a_small_working_set_does_not_slow_the_first_pass() {
    let outcome = Model { working_set: 80.0, ..HOT }.moved();
    assert!(outcome.lost_s <= outcome.seconds - MEMORY / LINK, "{outcome:?}");
}

#[test]
fn a_guest_is_never_slowed_below_its_min_progress() {
    for min_progress in [0.2, 0.6, 1.0] {
        let outcome = Model { min_progress, ..HOT }.run();
        assert!(matches!(outcome.verdict, AfterPass::TooFast(_)), "{outcome:?}");
        assert_eq!(outcome.least_share, min_progress);
    }
    Model { writes: 250.0, min_progress: 0.2, ..HOT }.moved();
}

#[test]
fn a_machine_without_slices_is_slowed_by_at_most_99_percent() {
    let old = Model { is_sampled: false, is_sliced: false, ..HOT };
    assert!(old.moved().least_share >= 0.01);
    let outcome = Model { writes: 20_000.0, ..old }.run();
    assert!(matches!(outcome.verdict, AfterPass::TooFast(_)) && outcome.least_share == 0.01);
    Model { writes: 20_000.0, ..HOT }.moved();
}

#[test]
fn what_waits_in_buffers_counts_towards_the_final_pause() {
    let idle = Model { writes: 1.0, ..HOT };
    let outcome = Model { buffered: 20.0, ..idle }.run();
    assert!(matches!(outcome.verdict, AfterPass::TooFast(it) if it >= Duration::from_millis(200)));
    // The passes that the machine makes while its buffers drain are one round.
    assert!(Model { buffered: 5.0, ..idle }.moved().rounds <= 5);
}

#[test]
fn the_limit_that_is_advised_lets_the_same_pass_through() {
    let stubborn = Model { working_set: 50.0, min_progress: 1.0, ..HOT };
    let AfterPass::TooFast(last_pass) = stubborn.run().verdict else { panic!("it fits") };
    let mut passes = Passes::new(Passes::limit_for(last_pass) + Duration::from_millis(1), 1.0);
    passes.observe(StreamLook {
        now: Duration::from_secs(1),
        confirmed: LINK as u64,
        ..Default::default()
    });
    assert!(passes.fits(50 * MB as u64));
}

/// The shares in a pass of 8 GB that is cut short every 5 s, at so many MB/s each way.
fn in_a_long_pass(passes: &mut Passes, sends: u64, writes: u64) -> Vec<f64> {
    let mut look = StreamLook { left_bytes: 8_000_000_000, ..passes.latest };
    look.pass = look.pass.max(1);
    let judge = |_| {
        look.now += Duration::from_secs(5);
        look.confirmed += sends * 5_000_000;
        look.left_bytes -= sends * 5_000_000;
        passes.observe(look);
        look.pass_bytes = look.left_bytes + writes * 5_000_000;
        (look.pass, look.left_bytes) = (look.pass + 1, look.pass_bytes);
        passes.observe(look);
        passes.share()
    };
    (0..4).map(judge).collect()
}

#[test]
fn a_long_pass_is_judged_by_what_was_written_against_what_was_sent() {
    let fresh = || Passes::new(LIMIT, 0.0);
    assert_eq!(in_a_long_pass(&mut fresh(), 100, 0), [1.0; 4]);
    assert_eq!(in_a_long_pass(&mut fresh(), 100, 50), [1.0; 4]);
    let shares = in_a_long_pass(&mut fresh(), 100, 150);
    assert!(shares.is_sorted_by(|earlier, later| earlier > later), "{shares:?}");
}

#[test]
fn a_long_pass_that_stands_while_its_buffers_drain_does_not_slow_an_idle_guest() {
    let mut passes = Passes::new(LIMIT, 0.0);
    for tick in 1..=4 {
        let (now, confirmed) = (Duration::from_secs(5 * tick), tick * 500_000);
        let (pass_bytes, left_bytes) = (30_000_000, 30_000_000);
        let look =
            StreamLook { now, confirmed, pass: tick, pass_bytes, left_bytes, ..Default::default() };
        passes.observe(look);
        assert_eq!(passes.share(), 1.0);
    }
}

#[test]
fn a_stream_that_waits_or_stands_does_not_slow_its_guest() {
    let mut passes = Passes::new(LIMIT, 0.0);
    assert!(in_a_long_pass(&mut passes, 100, 150)[3] < 1.0);
    assert_eq!(in_a_long_pass(&mut passes, 0, 150), [1.0; 4]);

    assert!(in_a_long_pass(&mut passes, 100, 150)[3] < 1.0);
    let mut look = StreamLook { now: passes.latest.now + Duration::from_secs(1), ..passes.latest };
    passes.observe(look);
    assert_eq!(passes.share(), 1.0, "it stands");
    look.now += Duration::from_secs(60);
    passes.wait(look);
    (look.now, look.confirmed) = (look.now + Duration::from_secs(1), look.confirmed + LINK as u64);
    passes.observe(look);
    assert_eq!((passes.share(), passes.bytes_s()), (1.0, LINK as u64));
}

#[test]
fn a_slowed_guest_whose_rest_has_fitted_and_grown_again_is_stopped_when_it_next_fits() {
    let mut passes = Passes::new(LIMIT, 0.0);
    let mut look = StreamLook { pass: 1, held: Some(Duration::ZERO), ..Default::default() };
    let verdicts = [100, 100, 10, 40, 10].map(|owed_mb: u64| {
        (look.now, look.pass) = (look.now + Duration::from_secs(1), look.pass + 1);
        (look.confirmed, look.pass_bytes) = (look.confirmed + LINK as u64, owed_mb * MB as u64);
        passes.observe(look).unwrap()
    });
    assert_eq!(verdicts[..4], [AfterPass::GoOn; 4]);
    assert_eq!(verdicts[4], AfterPass::FinalPause);
}

/// The share after four more seconds of the pass, by which the guest has written so much in its lull.
fn share_in_a_lull(passes: &mut Passes, written_mb: Option<u64>) -> f64 {
    let (unit_bytes, lull_bytes) = (8 * MB as u64, written_mb.map(|it| it * MB as u64));
    let sample = Some(PageSample { unit_bytes, lull_bytes, ..Default::default() });
    let mut look = StreamLook { sample, ..passes.latest };
    for _ in 0..4 {
        look.now += Duration::from_secs(1);
        look.confirmed += LINK as u64;
        look.left_bytes -= LINK as u64;
        passes.observe(look);
    }
    passes.latest.sample = None;
    passes.share()
}

#[test]
fn a_guest_that_stops_writing_is_let_go_within_its_pass() {
    let mut passes = Passes::new(LIMIT, 0.0);
    let slowed = in_a_long_pass(&mut passes, 100, 150)[3];
    assert!(slowed < 1.0);
    assert_eq!(share_in_a_lull(&mut passes, None), slowed);
    assert_eq!(share_in_a_lull(&mut passes, Some(500)), slowed, "that lull is long over");
    assert_eq!(share_in_a_lull(&mut passes, Some(0)), 1.0, "it stays slowed");
    assert_eq!(share_in_a_lull(&mut passes, Some(200)), 1.0, "no guest is quite idle");
    assert_eq!(share_in_a_lull(&mut passes, Some(500)), slowed);
}

#[test]
fn a_lull_spoils_no_short_pass_and_no_second_round() {
    let mut passes = Passes::new(LIMIT, 0.0);
    in_a_long_pass(&mut passes, 100, 150);
    let long = std::mem::replace(&mut passes.latest.left_bytes, 900 * MB as u64);
    assert!(share_in_a_lull(&mut passes, Some(0)) < 1.0);
    passes.latest.left_bytes = long;
    assert_eq!(share_in_a_lull(&mut passes, Some(0)), 1.0);
    in_a_long_pass(&mut passes, 100, 1000);
    assert!(share_in_a_lull(&mut passes, Some(0)) < 1.0);
}
