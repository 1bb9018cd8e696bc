//! Which codec a cargo gets. It reads no clock and no machine. `journal/choosing-a-codec.md` has
//! the measurements.

use stillpoint_machine::PAGE_BYTES;

/// What a stream that packs with LZ4 reads, packs and sends in a second, on a core of its own.
const LZ4_BYTES_S: f64 = 500e6;
/// Up to this rate, one core packs and unpacks with LZ4 in about the time that this saves on the link.
const LZ4_SAVES_TIME_BYTES_S: u64 = 270_000_000;
/// Up to this rate, so does Zstandard's first level over LZ4.
const ZSTD_SAVES_TIME_BYTES_S: u64 = 90_000_000;
/// What the streams may have of a host's cores, as in `Layout`.
const STREAMS_SHARE: f64 = 5.0 / 8.0;
/// Zstandard only takes cores that are idle, and leaves this share of them to tenants that wake.
const LEFT_IDLE: f64 = 0.5;
/// Even a full host gives it this much of a core, which LZ4 would take half of.
const LEAST_CORES: f64 = 0.25;
/// It takes at most this share of all cores, or so many on a small host.
const MOST_CORES: (f64, f64) = (0.25, 3.0);
/// A stream also reads, encrypts and waits for its turn, and heaps pack more than twice as well.
const STREAMS_A_CORE: f64 = 3.0;
/// A later round that is shorter than this predicts the final pause, and so is packed like it.
const BRIEF_ROUND_S: f64 = 0.1;

struct Level {
    level: i32,
    /// How much of a link one core fills, with real memory.
    fills_bytes_s: f64,
    /// Beyond so many cores it saves too little over the next.
    worth_cores: f64,
}

/// They leave 0.385, 0.40 and 0.43 of real memory, and LZ4 leaves 0.63.
const LEVELS: [Level; 3] = [
    Level { level: 3, fills_bytes_s: 70e6, worth_cores: 1.0 },
    Level { level: 2, fills_bytes_s: 110e6, worth_cores: 3.0 },
    Level { level: 1, fills_bytes_s: 140e6, worth_cores: f64::INFINITY },
];

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Method {
    Plain,
    Lz4,
    Zstd { level: i32, streams: usize },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Round {
    First,
    Later { waiting_pages: u32 },
    FinalPause { streams: usize },
}

#[derive(Clone, Copy, Debug)]
pub(crate) struct Conditions {
    /// The rate that the copy can expect, if anything is known to limit it.
    pub bytes_s: Option<u64>,
    pub round: Round,
    pub cores: usize,
    /// The cores that nobody but this daemon uses. None if Zstandard is ruled out anyway.
    pub spare_cores: Option<f64>,
}

impl Conditions {
    pub fn choose(self) -> Method {
        let is_within = |most| self.bytes_s.is_some_and(|rate| rate <= most);
        // Without a rate, the path may be slow though nothing has shown it yet.
        let rate = self.bytes_s.unwrap_or(0) as f64;
        let is_brief = match self.round {
            Round::First => false,
            Round::Later { waiting_pages } => {
                f64::from(waiting_pages) * (PAGE_BYTES as f64) < rate * BRIEF_ROUND_S
            }
            // A fast link carries a few pages sooner than a core packs them.
            Round::FinalPause { streams: 2.. } if !is_within(LZ4_SAVES_TIME_BYTES_S) => {
                return Method::Plain;
            }
            Round::FinalPause { .. } => true,
        };
        if rate > self.cores as f64 * STREAMS_SHARE * LZ4_BYTES_S {
            return Method::Plain;
        }
        let levels = match is_brief {
            false => &LEVELS[..],
            true if is_within(ZSTD_SAVES_TIME_BYTES_S) => &LEVELS[LEVELS.len() - 1..],
            true => &[],
        };
        levels.iter().find_map(|level| self.afford(level)).unwrap_or(Method::Lz4)
    }

    fn afford(self, level: &Level) -> Option<Method> {
        let needed = self.bytes_s? as f64 / level.fills_bytes_s;
        let streams = ((needed * STREAMS_A_CORE).ceil() as usize).min(self.cores);
        let fits = needed <= self.budget()?.min(level.worth_cores);
        fits.then_some(Method::Zstd { level: level.level, streams })
    }

    /// In cores.
    fn budget(self) -> Option<f64> {
        let most = (self.cores as f64 * MOST_CORES.0).max(MOST_CORES.1);
        let idle = self.spare_cores?.min(self.cores as f64);
        Some((idle * (1.0 - LEFT_IDLE)).clamp(LEAST_CORES, most))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn first_round(gbit: f64, cores: usize, spare_cores: f64) -> Conditions {
        let bytes_s = Some((gbit * 125e6) as u64);
        Conditions { bytes_s, round: Round::First, cores, spare_cores: Some(spare_cores) }
    }

    const fn zstd(level: i32, streams: usize) -> Method {
        Method::Zstd { level, streams }
    }

    #[test]
    fn a_slower_link_gets_a_stronger_codec() {
        assert_eq!(
            [0.1, 1.0, 2.0, 3.0, 10.0, 40.0].map(|gbit| first_round(gbit, 12, 10.0).choose()),
            [zstd(3, 1), zstd(2, 4), zstd(2, 7), zstd(1, 9), Method::Lz4, Method::Plain]
        );
        assert_eq!(first_round(10.0, 64, 40.0).choose(), zstd(1, 27));
    }

    #[test]
    fn a_busier_host_gets_a_cheaper_codec() {
        assert_eq!(
            [8.0, 4.0, 3.0, 0.0].map(|spare| first_round(2.0, 64, spare).choose()),
            [zstd(2, 7), zstd(1, 6), Method::Lz4, Method::Lz4]
        );
        assert_eq!(first_round(0.25, 64, 0.0).choose(), zstd(1, 1));
    }

    #[test]
    fn zstd_never_needs_more_than_half_of_the_spare_cores_or_its_share_of_all() {
        for cores in [1, 2, 4, 12, 32, 256] {
            for (spare, step) in (0..=cores + 8).flat_map(|it| (0..40).map(move |n| (it, n))) {
                let gbit = 0.01 * 1.3f64.powi(step);
                let choice = first_round(gbit, cores, spare as f64).choose();
                let Method::Zstd { level, streams } = choice else { continue };
                let level = LEVELS.iter().find(|it| it.level == level).unwrap();
                let needed = gbit * 125e6 / level.fills_bytes_s;
                assert!(needed <= 0.25 || 2.0 * needed <= spare.min(cores) as f64, "{choice:?}");
                assert!(streams <= cores, "{choice:?}");
                assert!(needed <= 3.0 || 4.0 * needed <= cores as f64, "{choice:?}");
            }
        }
    }

    #[test]
    fn without_a_known_rate_or_a_destination_that_reads_zstd_it_is_lz4() {
        let slow = first_round(1.0, 12, 12.0);
        assert_eq!(Conditions { bytes_s: None, ..slow }.choose(), Method::Lz4);
        assert_eq!(Conditions { spare_cores: None, ..slow }.choose(), Method::Lz4);
    }

    #[test]
    fn the_final_pause_and_the_brief_rounds_before_it_get_what_arrives_soonest() {
        let choose = |gbit, round| Conditions { round, ..first_round(gbit, 64, 64.0) }.choose();
        assert_eq!(choose(2.0, Round::Later { waiting_pages: 10_000 }), zstd(2, 7));
        assert_eq!(choose(2.0, Round::Later { waiting_pages: 1000 }), Method::Lz4);
        assert_eq!(choose(2.0, Round::FinalPause { streams: 2 }), Method::Lz4);
        assert_eq!(choose(0.1, Round::FinalPause { streams: 1 }), zstd(1, 1));
        assert_eq!(choose(10.0, Round::FinalPause { streams: 6 }), Method::Plain);
    }
}
