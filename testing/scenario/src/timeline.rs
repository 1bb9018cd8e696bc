//! When each thing happened in a run, for finding where links idled.

use std::collections::BTreeMap;
use std::time::UNIX_EPOCH;

use serde::Serialize;
use stillpoint_api::{Migration, RolloutHost};

use crate::sick::Stalls;

/// Times are in seconds since 1970.
#[derive(Serialize)]
pub struct Timeline {
    /// When the drain was requested.
    pub began_at: f64,
    pub drain_s: Option<f64>,
    pub floor_s: Option<f64>,
    pub migrations: Vec<Migration>,
    /// For each source, when its copies began and stopped sending pages.
    pub copies: BTreeMap<String, Vec<(f64, f64)>>,
    pub stalls: Stalls,
    /// Empty unless it is a rollout.
    pub turns: Vec<RolloutHost>,
}

pub fn now_s() -> f64 {
    UNIX_EPOCH.elapsed().unwrap_or_default().as_secs_f64()
}
