//! How much memory a guest has written against how long it has run, by a sample of its pages.
//!
//! A page counts once, however often it is written. So the curve of a guest with a small working
//! set is steep and then flat, and that guest need not be slowed.

use std::time::Duration;

/// Fewer changed pages of the sample say too little.
const LEAST_PAGES: u64 = 16;

/// What a machine has found in a sample of its pages, since its stream began.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct PageSample {
    pub ran: Duration,
    pub written_bytes: u64,
    /// The memory that is not zero.
    pub filled_bytes: u64,
    /// The memory that one page of the sample stands for.
    pub unit_bytes: u64,
    /// What the guest has written since it last all but stopped writing, if it has.
    pub lull_bytes: Option<u64>,
}

/// Each sample, with how much of the stream had been confirmed by then.
#[derive(Default)]
pub(crate) struct WriteCurve(Vec<(PageSample, u64)>);

impl WriteCurve {
    pub fn add(&mut self, sample: PageSample, confirmed: u64) {
        if self.0.last().is_none_or(|(last, _)| last.ran < sample.ran) {
            self.0.push((sample, confirmed));
        }
    }

    /// The latest rate of first writes, in bytes for each second of running.
    pub fn slope(&self) -> Option<f64> {
        let (last, confirmed) = self.0.last()?;
        let enough = LEAST_PAGES * last.unit_bytes;
        if last.written_bytes < enough {
            return None;
        }
        // A guest that has written little while the link carried much has a low rate.
        let is_far = |(sample, then): &&(PageSample, u64)| {
            last.written_bytes >= sample.written_bytes + enough || *confirmed >= then + 4 * enough
        };
        let first = self.0.iter().rfind(is_far).map(|it| it.0).unwrap_or_default();
        let written = last.written_bytes.saturating_sub(first.written_bytes);
        Some(written as f64 / (last.ran - first.ran).as_secs_f64().max(1e-6))
    }

    /// For how long the guest had run when it had written so much, if it did.
    pub fn time_to_write(&self, bytes: u64) -> Option<Duration> {
        let is_there = |it: &PageSample| it.written_bytes >= bytes.max(LEAST_PAGES * it.unit_bytes);
        let at = self.0.iter().position(|(sample, _)| is_there(sample))?;
        let earlier = self.0[..at].iter().map(|it| it.0).rfind(|it| it.written_bytes < bytes);
        let (before, after) = (earlier.unwrap_or_default(), self.0[at].0);
        let part = (bytes - before.written_bytes) as f64
            / (after.written_bytes - before.written_bytes).max(1) as f64;
        Some(before.ran + (after.ran - before.ran).mul_f64(part))
    }
}
