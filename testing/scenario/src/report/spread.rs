//! Percentiles.

use serde::Serialize;

/// By nearest rank, so each is a value that occurred. All are null if there was none.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize)]
pub struct Spread {
    pub p50: Option<f64>,
    pub p99: Option<f64>,
    pub max: Option<f64>,
}

impl FromIterator<f64> for Spread {
    fn from_iter<I: IntoIterator<Item = f64>>(values: I) -> Self {
        let mut values = Vec::from_iter(values);
        values.sort_unstable_by(f64::total_cmp);
        let rank = |percent: usize| (values.len() * percent).div_ceil(100).checked_sub(1);
        let at = |percent| rank(percent).map(|index| values[index]);
        Self { p50: at(50), p99: at(99), max: at(100) }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn percentiles_round_towards_the_worse_value() {
        let up_to = |last: u32| (1..=last).rev().map(f64::from).collect::<Spread>();
        let spread = |p50, p99, max| Spread { p50: Some(p50), p99: Some(p99), max: Some(max) };
        assert_eq!(up_to(0), Spread::default());
        assert_eq!(up_to(1), spread(1.0, 1.0, 1.0));
        assert_eq!(up_to(45), spread(23.0, 45.0, 45.0));
        assert_eq!(up_to(200), spread(100.0, 198.0, 200.0));
    }
}
