//! The governor against a model of one queue that senders share.

use std::collections::VecDeque;
use std::time::Duration;

use stillpoint_precopy::{Governor, Reading};

const TICK_S: f64 = 0.001;
const GIGABIT: f64 = 125e6;

#[derive(Clone, Copy)]
struct Path {
    senders: usize,
    /// What each sends when it has no cap.
    eager_bytes_s: f64,
    round_trip_s: f64,
    buffer_s: f64,
    random_loss: f64,
    /// A queue that somebody else keeps, whatever the senders do.
    foreign_s: f64,
}

const PLAIN: Path = Path {
    senders: 1,
    eager_bytes_s: 2.0 * GIGABIT,
    round_trip_s: 0.002,
    buffer_s: 0.05,
    random_loss: 0.0,
    foreign_s: 0.0,
};

/// Of the last ten of twelve seconds.
#[derive(Debug, Default)]
struct Outcome {
    /// Each sender's share of the path's rate.
    shares: Vec<f64>,
    longest_queue_s: f64,
    dropped: f64,
}

impl Path {
    fn play(self) -> Outcome {
        let mut governors: Vec<_> = (0..self.senders).map(|_| Governor::default()).collect();
        let mut outcome = Outcome { shares: vec![0.0; self.senders], ..Outcome::default() };
        let (mut queue_s, mut news) = (0f64, VecDeque::new());
        for tick in 0..12_000 {
            let rate = |(index, governor): (usize, &Governor)| {
                let cap = governor.bytes_s().map_or(f64::MAX, |cap| cap as f64);
                if tick < 20 * index { 0.0 } else { cap.min(self.eager_bytes_s) }
            };
            let rates: Vec<_> = governors.iter().enumerate().map(rate).collect();
            let total: f64 = rates.iter().sum();
            let wanted_s = (queue_s + (total / GIGABIT - 1.0) * TICK_S).max(0.0);
            queue_s = wanted_s.min(self.buffer_s);
            let dropped = (wanted_s - queue_s) / TICK_S * GIGABIT / total;
            let carried = if queue_s > 0.0 { GIGABIT / total } else { 1.0 };
            if tick >= 2000 {
                outcome.longest_queue_s = outcome.longest_queue_s.max(queue_s);
                outcome.dropped += dropped / 10_000.0;
                for (share, rate) in outcome.shares.iter_mut().zip(&rates) {
                    *share += rate * carried / GIGABIT / 10_000.0;
                }
            }
            let now_s = tick as f64 * TICK_S;
            let heard_s = now_s + self.round_trip_s + queue_s;
            news.push_back((heard_s, rates, carried, dropped + self.random_loss, queue_s));
            while let Some((_, rates, carried, loss, queue_s)) =
                news.pop_front_if(|it| it.0 <= now_s)
            {
                let jitter_s = (tick * 7919 % 100) as f64 * 1e-5;
                let round_trip = self.round_trip_s + queue_s + self.foreign_s + jitter_s;
                for (governor, rate) in
                    governors.iter_mut().zip(rates).filter(|(_, rate)| *rate > 0.0)
                {
                    let reading = Reading {
                        delivered_bytes: (rate * carried * TICK_S) as u64,
                        repeated_bytes: (rate * loss * TICK_S) as u64,
                        round_trip: Some(Duration::from_secs_f64(round_trip)),
                        least_round_trip: Duration::from_secs_f64(self.round_trip_s),
                        packet_bytes: 1448,
                    };
                    governor.note(reading, Duration::from_millis(tick as u64));
                }
            }
        }
        outcome
    }
}

impl Outcome {
    fn used(&self) -> f64 {
        self.shares.iter().sum()
    }
}

#[test]
fn one_sender_fills_the_path_and_keeps_its_queue_short_at_any_distance() {
    for round_trip_s in [0.0002, 0.002, 0.01, 0.03] {
        let outcome = Path { round_trip_s, eager_bytes_s: 1.3 * GIGABIT, ..PLAIN }.play();
        assert!(outcome.used() > 0.97, "{round_trip_s}: {outcome:?}");
        assert!(
            outcome.longest_queue_s < 0.003 + round_trip_s / 2.0,
            "{round_trip_s}: {outcome:?}"
        );
    }
}

#[test]
fn senders_that_begin_one_after_another_share_a_short_queue() {
    let outcome = Path { senders: 16, eager_bytes_s: GIGABIT / 8.0, ..PLAIN }.play();
    assert!(outcome.used() > 0.97 && outcome.longest_queue_s < 0.005, "{outcome:?}");
    assert!(outcome.shares.iter().all(|share| *share > 0.5 / 16.0), "{outcome:?}");
}

#[test]
fn beside_somebody_elses_queue_it_takes_about_half_of_what_it_could() {
    for foreign_s in [0.005, 0.02, 0.1] {
        let outcome = Path { foreign_s, eager_bytes_s: GIGABIT, ..PLAIN }.play();
        assert!((0.4..0.6).contains(&outcome.used()), "{foreign_s}: {outcome:?}");
    }
}

#[test]
fn a_shallow_buffer_is_not_overrun_and_stray_losses_cost_no_rate() {
    let shallow = Path { buffer_s: 0.0005, eager_bytes_s: 1.5 * GIGABIT, ..PLAIN }.play();
    assert!(shallow.used() > 0.97 && shallow.dropped < 0.05, "{shallow:?}");
    for random_loss in [0.001, 0.01] {
        let lossy = Path { random_loss, ..PLAIN }.play();
        assert!(lossy.used() > 0.97, "{lossy:?}");
    }
}

#[test]
fn a_path_is_clear_until_one_reading_shows_a_queue_or_loss_or_none_comes() {
    let ms = Duration::from_millis;
    let reading = |round_trip, repeated_bytes| Reading {
        delivered_bytes: 100_000,
        repeated_bytes,
        round_trip: Some(ms(round_trip)),
        least_round_trip: ms(1),
        packet_bytes: 1448,
    };
    for bad in [reading(20, 0), reading(1, 1448)] {
        let mut governor = Governor::default();
        for now in (0..=200).step_by(10) {
            governor.note(reading(1, 0), ms(now));
            assert!(governor.is_clear(ms(now)) == (now > 100) || now == 100, "at {now} ms");
        }
        assert!(!governor.is_clear(ms(1300)));
        governor.note(bad, ms(210));
        assert!(!governor.is_clear(ms(210)));
    }
}
