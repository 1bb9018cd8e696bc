//! What the table found.

use std::fmt;

use itertools::Itertools;
use serde::Serialize;
use stillpoint_api::{Outcome, word};
use stillpoint_scenario::Spread;

use crate::case::STEPS;
use crate::trial::Finding;

#[derive(Debug, Serialize)]
pub struct Report {
    pub failed: usize,
    /// Over the cases in which a guest may stall for 2 s at most.
    pub limited_stall_ms: Spread,
    pub other_stall_ms: Spread,
    pub recovery_ms: Spread,
    pub cases: Vec<Finding>,
}

impl Report {
    pub fn new(cases: Vec<Finding>) -> Self {
        let stalls = |limited: bool| {
            let cases = cases.iter().filter(|case| case.has_stall_limit == limited);
            cases.filter_map(|case| case.stall_ms).collect()
        };
        Self {
            failed: cases.iter().filter(|case| !case.failures.is_empty()).count(),
            limited_stall_ms: stalls(true),
            other_stall_ms: stalls(false),
            recovery_ms: cases.iter().filter_map(|case| case.recovery_ms).collect(),
            cases,
        }
    }
}

/// Sums up one cell's run states, such as `AC 301*`.
fn cell(findings: &[&Finding]) -> String {
    let letter = |finding: &&Finding| match finding.outcome {
        _ if !finding.failures.is_empty() => '!',
        _ if finding.lost => 'L',
        Some(Outcome::Committed) => 'C',
        Some(Outcome::Aborted) => 'A',
        None => '?',
    };
    let letters: String = findings.iter().map(letter).sorted().dedup().collect();
    let limited = if findings.iter().any(|it| it.has_stall_limit) { "*" } else { "" };
    match findings.iter().filter_map(|it| it.stall_ms).reduce(f64::max) {
        Some(ms) => format!("{letters} {ms:.0}{limited}"),
        None => letters,
    }
}

fn write_spread(f: &mut fmt::Formatter<'_>, what: &str, spread: &Spread) -> fmt::Result {
    match (spread.p50, spread.max) {
        (Some(p50), Some(max)) => writeln!(f, "{what}: p50 {p50:.0} ms, max {max:.0} ms"),
        _ => Ok(()),
    }
}

impl fmt::Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let heading = STEPS.iter().map(|step| format!("{:<13}", word(step))).join("");
        writeln!(f, "{:<25}{}", "", heading.trim_end())?;
        let row_of = |finding: &&Finding| (finding.case.node, finding.case.fault);
        for ((node, fault), row) in &self.cases.iter().chunk_by(row_of) {
            let row: Vec<_> = row.collect();
            let at = |step| row.iter().copied().filter(|it| it.case.step == step).collect_vec();
            let cells = STEPS.iter().map(|step| format!("{:<13}", cell(&at(*step)))).join("");
            writeln!(f, "{:<13}{:<12}{}", word(&node), word(&fault), cells.trim_end())?;
        }
        writeln!(f, "\nA aborted, C committed, L lost with its machine, ? forgotten, ! failed.")?;
        writeln!(f, "Numbers are the longest stall in ms; * marks those with the limit of 2 s.\n")?;
        write_spread(f, "Stalls with the limit", &self.limited_stall_ms)?;
        write_spread(f, "Other stalls", &self.other_stall_ms)?;
        write_spread(f, "Recovery after the fault", &self.recovery_ms)?;
        for finding in &self.cases {
            for failure in &finding.failures {
                writeln!(f, "FAILED {}: {failure}", finding.case)?;
            }
        }
        writeln!(f, "{} cases, {} failed", self.cases.len(), self.failed)
    }
}
