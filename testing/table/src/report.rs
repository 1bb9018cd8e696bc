//! What the table found.

use std::collections::BTreeMap;
use std::fmt;

use itertools::Itertools;
use serde::Serialize;
use stillpoint_api::word;
use stillpoint_checker::Landed;
use stillpoint_lab::Step;
use stillpoint_scenario::Spread;

use crate::case::STEPS;
use crate::expectation::Reason;
use crate::finding::{Finding, STALL_LIMIT_MS};

#[derive(Debug, Serialize)]
pub struct Report {
    pub failed: usize,
    /// Over the cases in which a guest may stall for 2 s at most.
    pub limited_stall_ms: Spread,
    pub other_stall_ms: Spread,
    /// For how long attempts stayed cleared and without an outcome, from their step.
    pub cleared_open_ms: Spread,
    pub held_ms: Spread,
    pub recovery_ms: Spread,
    pub cases: Vec<Finding>,
}

impl Report {
    pub fn new(cases: Vec<Finding>) -> Self {
        let stalls = |limited: bool| {
            let cases = cases.iter().filter(|case| case.stall_reason.is_none() == limited);
            cases.filter_map(|case| case.stall_ms).collect()
        };
        let cleared = cases.iter().filter(|it| it.case.step > Step::Copying);
        Self {
            failed: cases.iter().filter(|case| !case.failures.is_empty()).count(),
            limited_stall_ms: stalls(true),
            other_stall_ms: stalls(false),
            cleared_open_ms: cleared.filter_map(|case| case.open_ms).collect(),
            held_ms: cases.iter().map(|case| case.held_ms).collect(),
            recovery_ms: cases.iter().filter_map(|case| case.recovery_ms).collect(),
            cases,
        }
    }

    /// Lists the cells that have a `note`, under their reason.
    fn write_list(
        &self,
        f: &mut fmt::Formatter<'_>,
        heading: &str,
        note: impl Fn(&Finding) -> Option<(Option<Reason>, f64)>,
        show: impl Fn(f64) -> String,
    ) -> fmt::Result {
        let mut by_reason = BTreeMap::<_, Vec<_>>::new();
        for finding in &self.cases {
            if let Some((reason, figure)) = note(finding) {
                by_reason.entry(reason).or_default().push((finding.case, figure));
            }
        }
        for (reason, cases) in by_reason {
            writeln!(
                f,
                "\n{heading}, {}:",
                reason.map_or("FOR NO REASON".into(), |it| format!("since {it}"))
            )?;
            for row in cases.chunk_by(|a, b| a.0.row == b.0.row) {
                let mut cells = row.chunk_by(|a, b| a.0.step == b.0.step).map(|cell| {
                    word(&cell[0].0.step) + &show(cell.iter().map(|it| it.1).fold(0.0, f64::max))
                });
                writeln!(f, "  {}: {}", row[0].0.row, cells.join(", "))?;
            }
        }
        Ok(())
    }
}

/// Sums up one cell's run states, such as `DS 301`.
fn cell(findings: &[&Finding]) -> String {
    let letter = |finding: &&Finding| match finding.landed.filter(|_| finding.failures.is_empty()) {
        Some(Landed::Source) => "S",
        Some(Landed::Destination) => "D",
        Some(Landed::Saved) => "saved",
        Some(Landed::Lost) => "lost",
        None => "!",
    };
    let places = findings.iter().map(letter).sorted().dedup().join("/");
    match findings.iter().filter_map(|it| it.stall_ms).reduce(f64::max) {
        Some(ms) => format!("{places} {ms:.0}"),
        None => places,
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
        let width =
            self.cases.iter().map(|it| it.case.row.to_string().len() + 2).max().unwrap_or(0);
        let heading = STEPS.iter().map(|step| format!("{:<12}", word(step))).join("");
        writeln!(f, "{:width$}{}", "", heading.trim_end())?;
        for row in self.cases.chunk_by(|a, b| a.case.row == b.case.row) {
            let at = |step| row.iter().filter(|it| it.case.step == step).collect_vec();
            let cells = STEPS.iter().map(|step| format!("{:<11} ", cell(&at(*step)))).join("");
            writeln!(f, "{:width$}{}", row[0].case.row, cells.trim_end())?;
        }
        writeln!(f, "\nThe guest ended on S, the source, or D, the destination; ! failed.")?;
        writeln!(f, "Numbers are the longest stall in ms.")?;
        for (heading, place) in [("Lost", Landed::Lost), ("Saved", Landed::Saved)] {
            let note = |it: &Finding| (it.landed == Some(place)).then_some((it.cost_reason, 0.0));
            self.write_list(f, heading, note, |_| String::new())?;
        }
        let seconds = |ms: f64| format!(" {:.1} s", ms / 1e3);
        let stalled =
            |it: &Finding| Some((it.stall_reason, it.stall_ms.filter(|ms| *ms > STALL_LIMIT_MS)?));
        self.write_list(f, "Stalled for over 2 s", stalled, seconds)?;
        let late = |it: &Finding| Some((it.late_reason, it.late_ms?));
        self.write_list(f, "Outcome recorded after the deadline", late, seconds)?;
        let never = |it: &Finding| {
            (it.outcome == Some(stillpoint_api::Outcome::Unknown)).then_some((it.late_reason, 0.0))
        };
        self.write_list(f, "Unknown outcome", never, |_| String::new())?;
        writeln!(f)?;
        write_spread(f, "Stalls with the limit of 2 s", &self.limited_stall_ms)?;
        write_spread(f, "Other stalls", &self.other_stall_ms)?;
        write_spread(f, "Cleared and without an outcome", &self.cleared_open_ms)?;
        write_spread(f, "Hosts held at their step", &self.held_ms)?;
        write_spread(f, "Recovery after the fault", &self.recovery_ms)?;
        for finding in &self.cases {
            for failure in &finding.failures {
                writeln!(f, "FAILED {}: {failure}", finding.case.options())?;
            }
        }
        writeln!(f, "{} cases, {} failed", self.cases.len(), self.failed)
    }
}
