//! How long each drained host took by itself, since the drain's time shows only the last.

use std::collections::BTreeMap;

use serde::Serialize;
use stillpoint_api::{Migration, Outcome};

use super::Spread;
use crate::sick::Stalls;

#[derive(Clone, Copy, Debug, Default, Serialize)]
pub struct Sources {
    /// Each one's time over the floor of its own link.
    pub source_ratio: Spread,
    /// The same, over the time in which it has been awake for that long.
    pub source_awake_ratio: Spread,
    /// The drain's floor, if a source sends nothing while it stalls.
    pub awake_floor_s: Option<f64>,
}

pub struct Floors {
    pub drain_s: f64,
    /// Every drained host has the same guests.
    pub source_s: f64,
}

impl Sources {
    /// Times are in seconds since 1970.
    pub fn of(
        hosts: &[String],
        began_at: f64,
        floors: Floors,
        migrations: &[Migration],
        stalls: &Stalls,
    ) -> Self {
        let mut took = BTreeMap::new();
        for it in migrations.iter().filter(|it| it.outcome == Some(Outcome::Committed)) {
            let last: &mut f64 = took.entry(&it.from).or_default();
            *last = last.max(it.since + it.elapsed_s - began_at);
        }
        let awake_floor_s = |host: &String| {
            let stalls = stalls.get(host).map_or(&[][..], Vec::as_slice);
            time_to_be_awake(floors.source_s, began_at, stalls)
        };
        let timed = || hosts.iter().filter_map(|host| Some((host, *took.get(host)?)));
        Self {
            source_ratio: timed().map(|(_, took)| took / floors.source_s).collect(),
            source_awake_ratio: timed().map(|(host, took)| took / awake_floor_s(host)).collect(),
            awake_floor_s: Some(hosts.iter().map(awake_floor_s).fold(floors.drain_s, f64::max)),
        }
    }
}

/// `stalls` are in order, and none begins before `began_at`.
fn time_to_be_awake(awake_s: f64, began_at: f64, stalls: &[(f64, f64)]) -> f64 {
    let lengthen = |needed: f64, (from, until): &(f64, f64)| match from - began_at < needed {
        true => needed + until - from,
        false => needed,
    };
    stalls.iter().fold(awake_s, lengthen)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_stalls_before_a_source_could_have_finished_raise_its_floor() {
        let stalls = [(101.0, 103.0), (104.5, 105.0), (106.0, 150.0)];
        assert_eq!(time_to_be_awake(1.0, 100.0, &stalls), 1.0);
        assert_eq!(time_to_be_awake(2.0, 100.0, &stalls), 4.0);
        assert_eq!(time_to_be_awake(3.0, 100.0, &stalls), 5.5);
    }
}
