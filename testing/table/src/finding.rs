//! What became of one case, and whether that was allowed.

use serde::Serialize;
use stillpoint_api::Outcome;
use stillpoint_checker::Landed;
use stillpoint_lab::SwitchStats;
use stillpoint_synthetic::Witness;

use crate::case::{Case, DESTINATION, Kind, Target};
use crate::expectation::{Cost, Expectation, Reason};
use crate::watch::Sightings;

pub const STALL_LIMIT_MS: f64 = 2000.0;
/// For a fault of the ledger or a controller alone, beyond the time for which the lab held the host.
/// It leaves room for a blackout on a busy machine, and none for an election or a retry.
const UNHARMED_STALL_LIMIT_MS: f64 = 500.0;

#[derive(Clone, Debug, Serialize)]
pub struct Finding {
    #[serde(flatten)]
    pub case: Case,
    /// Of the move that met the fault. Absent if it never got one, or the ledger forgot it first.
    pub outcome: Option<Outcome>,
    /// Where the guest turned out to be.
    pub landed: Option<Landed>,
    /// For how long the lab held the host at its step.
    pub held_ms: f64,
    /// The longest that a running guest stood still.
    pub stall_ms: Option<f64>,
    /// From the step until the outcome was seen.
    pub open_ms: Option<f64>,
    /// How long after the deadline the outcome was recorded.
    pub late_ms: Option<f64>,
    /// From the end of the fault until nothing was left of the attempt.
    pub recovery_ms: Option<f64>,
    /// A switch that was far behind points to a machine that was too busy.
    pub switch: Option<SwitchStats>,
    /// Why no design avoids what this case cost: its guest, a stall over 2 s, or a late outcome.
    pub cost_reason: Option<Reason>,
    pub stall_reason: Option<Reason>,
    pub late_reason: Option<Reason>,
    /// Only the time for which the lab held the host excuses what it cost, so it is yet to be played.
    #[serde(skip)]
    pub is_unstaged: bool,
    /// Empty in a good case.
    pub failures: Vec<String>,
}

impl Finding {
    pub fn new(case: Case) -> Self {
        Self {
            case,
            outcome: None,
            landed: None,
            held_ms: 0.0,
            stall_ms: None,
            open_ms: None,
            late_ms: None,
            recovery_ms: None,
            switch: None,
            cost_reason: None,
            stall_reason: None,
            late_reason: None,
            is_unstaged: false,
            failures: Vec::new(),
        }
    }

    pub fn cost(&self) -> Cost {
        match self.landed {
            Some(Landed::Lost) => Cost::Lost,
            Some(Landed::Saved) => Cost::Saved,
            _ => Cost::Kept,
        }
    }

    pub fn judge_costs(&mut self, expected: &Expectation) {
        let (cost, in_time) = (self.cost(), Expectation { is_overdue: false, ..*expected });
        let is_costly = cost > in_time.may_cost().map_or(Cost::Kept, |(most, _)| most);
        let is_late = self.late_ms.is_some() && in_time.may_be_late().is_none();
        self.is_unstaged =
            expected.is_overdue && (is_costly || is_late) && !self.case.row.has(Kind::Delay);
        if cost > Cost::Kept {
            let mut allowances = in_time.may_cost().into_iter().chain(expected.may_cost());
            let allowed = allowances.find(|(most, _)| cost <= *most);
            self.cost_reason = allowed.map(|(_, reason)| reason);
            self.require(
                allowed.is_some(),
                format!("the guest was {} for no need", stillpoint_api::word(&cost)),
            );
        }
        let stall_ms = self.stall_ms.unwrap_or(0.0);
        if stall_ms > STALL_LIMIT_MS {
            self.stall_reason = expected.may_stall();
            self.require(
                self.stall_reason.is_some(),
                format!("the guest stalled for {stall_ms:.0} ms"),
            );
        } else if !self.case.row.faults().any(|fault| fault.node.is_host()) {
            let is_short = stall_ms - self.held_ms <= UNHARMED_STALL_LIMIT_MS;
            self.require(
                is_short,
                format!("the guest stood still for {stall_ms:.0} ms for the ledger's sake"),
            );
        }
        if let Some(late_ms) = self.late_ms {
            self.late_reason = expected.may_be_late();
            self.require(
                self.late_reason.is_some(),
                format!("the outcome came {late_ms:.0} ms after the deadline"),
            );
        }
        let has_ended = self.outcome.is_some() || self.landed.is_none();
        self.require(has_ended, "the move never got an outcome".into());
        if self.outcome == Some(Outcome::Unknown) {
            self.late_reason = expected.may_be_late();
            self.require(self.late_reason.is_some(), "the move's outcome is unknown".into());
        }
    }

    /// Holds all that clients were told against where the guest is, and where its vCPUs ran.
    pub fn judge_reports(&mut self, seen: &Sightings, copies: &[Witness]) {
        let Some(truth) = self.landed else { return };
        let row = self.case.row;
        let ran_there = copies.iter().any(|copy| copy.host == DESTINATION && copy.span().is_some());
        let stayed = truth == Landed::Source || seen.landings.contains(&Landed::Source);
        self.require(
            !(stayed && ran_there),
            "it landed on the source, yet ran on the destination".into(),
        );
        let is_opposite = matches!(
            (self.outcome, truth),
            (Some(Outcome::Committed), Landed::Source)
                | (Some(Outcome::Aborted), Landed::Destination)
        );
        // Such a disk can lose a clearance unnoticed.
        let is_deceived = row.faults().any(|fault| !fault.node.is_host() && fault.kind.forgets());
        self.require(!is_opposite || is_deceived, "its outcome names the wrong side".into());
        for &told in &seen.landings {
            let died_there = match told {
                Landed::Source => row.ends_copy_on(Target::Source),
                Landed::Destination => row.ends_copy_on(Target::Destination),
                Landed::Saved | Landed::Lost => false,
            };
            let is_true = told == truth || died_there && truth == Landed::Lost;
            self.require(
                is_true,
                format!("the move said that it landed {told:?}, and the truth is {truth:?}"),
            );
        }
        self.require(
            self.cost() > Cost::Kept || !seen.was_called_lost,
            "it was called lost, and lives".into(),
        );
    }

    fn require(&mut self, is_kept: bool, failure: String) {
        self.failures.extend((!is_kept).then_some(failure));
    }
}

/// The longest time between two steps of any of these copies, since then.
pub fn longest_gap_ms(copies: &[Witness], since_ns: u64) -> f64 {
    let mut stretches: Vec<_> = copies.iter().flat_map(|copy| &copy.stretches).collect();
    stretches.sort_by_key(|stretch| stretch.first_ns);
    let gaps =
        stretches.array_windows().map(|[a, b]| b.first_ns.saturating_sub(a.last_ns.max(since_ns)));
    gaps.max().unwrap_or(0) as f64 / 1e6
}
