//! The most that a case may cost, by the promises. Each allowance says why no design avoids it.

use serde::Serialize;
use stillpoint_lab::FaultKind::*;
use stillpoint_lab::{LedgerKind, Step};

use crate::case::Kind::{self, Lab};
use crate::case::Target::{self, Destination, Ledger, Source, WholeLedger};
use crate::case::{Case, Fault};

/// From best to worst.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Cost {
    Kept,
    Saved,
    Lost,
}

pub type Reason = &'static str;

#[derive(Clone, Copy, Debug)]
pub struct Expectation {
    pub case: Case,
    pub ledger: LedgerKind,
    /// The host waited so long at its step that the source may have taken the guest back.
    pub is_overdue: bool,
}

impl Expectation {
    /// `None` if the guest must go on by itself.
    pub fn may_cost(&self) -> Option<(Cost, Reason)> {
        let Case { step, row, .. } = self.case;
        let has_arrived = step >= Step::Verified;
        let will_start =
            step == Step::Committed && !self.is_overdue && !self.loses_daemon(Destination);
        Some(match (row.ends_copy_on(Source), row.ends_copy_on(Destination)) {
            (true, true) => (Cost::Lost, "both copies died"),
            (true, _) if !has_arrived => (Cost::Lost, "the only whole copy died"),
            (true, _) if self.is_overdue => {
                (Cost::Lost, "the source died after it had taken the guest back")
            }
            (true, _)
                if row.cuts_power_of(Source)
                    && (!will_start || self.has(Destination, FreezeGuest)) =>
            {
                (Cost::Saved, "the source's machine died, and may have resumed the guest first")
            }
            (_, true) if row.cuts_power_of(Destination) && step >= Step::Given => {
                (Cost::Saved, "the destination's machine died, and may have run the guest first")
            }
            _ => return None,
        })
    }

    /// Why the guest may stand still until the fault ends.
    pub fn may_stall(&self) -> Option<Reason> {
        let Case { step, row, .. } = self.case;
        let is_cut_off = |host| self.has(host, Partition) || self.has(host, LinkReset);
        let is_away = |host| self.loses_daemon(host) || self.has(host, Freeze) || is_cut_off(host);
        let is_hung = |host| self.has(host, Freeze) || self.has(host, FreezeGuest);
        // The other host then waits for news of that death, or for a copy that cannot start yet.
        let needs_both =
            row.ends_copy_on(Source) || step >= Step::Given && row.ends_copy_on(Destination);
        let has_no_controller = row.faults().any(|fault| self.stops_the_ledger(fault));
        if is_hung(Source) && step < Step::Committed {
            Some("the source's copy is itself frozen")
        } else if needs_both && (is_away(Source) || is_away(Destination) || is_hung(Destination)) {
            Some("one copy died, and the other cannot learn of it or cannot start")
        } else if step == Step::Given && is_away(Source) {
            Some(
                "the source has given up the guest, and cannot hear whether the destination took it",
            )
        } else if step == Step::Given && is_away(Destination)
            || step == Step::Committed
                && (self.loses_daemon(Destination) || self.has(Destination, Freeze))
        {
            Some("the destination may have run the guest, and cannot say that it has not")
        } else if step == Step::Committed && self.has(Destination, FreezeGuest) && is_away(Source) {
            Some(
                "the destination's copy is frozen, and the source cannot hear that it was given up",
            )
        } else if step == Step::Given && self.has(Source, CutPath) && has_no_controller {
            Some("the source has given up the guest, and no path leads to the destination")
        } else if step == Step::Committed && self.case.spoils_a_folder() {
            Some("the guest has arrived in a folder that fails its flushes")
        } else if step > Step::Sealed && self.case.spoils_a_folder() {
            Some("the destination's folder failed after its trial, and may keep a disk that boots")
        } else {
            None
        }
    }

    /// Why the outcome may be recorded after the deadline.
    pub fn may_be_late(&self) -> Option<Reason> {
        let row = self.case.row;
        let is_heard = |host| {
            let is_harmless =
                |kind| matches!(kind, Kind::Delay | Lab(KillGuest | FreezeGuest | CutPath));
            row.kinds_on(host).all(is_harmless) && !row.has(Lab(CutRack))
        };
        if row.faults().any(|fault| self.stops_the_ledger(fault)) {
            Some("the ledger was down")
        } else if self.case.step > Step::Copying && !is_heard(Source) && !is_heard(Destination) {
            Some("both hosts were silent after the clearance")
        } else if self.case.step >= Step::Sealed
            && (self.case.step < Step::Given || self.is_overdue)
            && self.has(Source, KillGuest)
            && !is_heard(Destination)
        {
            Some("the source died sealed, and only its silent destination knows what follows")
        } else if self.case.step == Step::Sealed
            && self.has(Source, KillGuest)
            && self.has(Destination, FreezeGuest)
        {
            Some("the source died sealed, and the only copy hangs before it is checked")
        } else {
            None
        }
    }

    /// Whether the ledger as a whole loses writes that it had acknowledged.
    pub fn ledger_forgets(&self) -> bool {
        self.case.row.faults().any(|fault| self.is_whole_ledger(fault.node) && fault.kind.forgets())
    }

    pub fn is_whole_ledger(&self, node: Target) -> bool {
        node == WholeLedger
            || self.ledger == LedgerKind::Embedded && matches!(node, Ledger | Target::Controller)
    }

    fn stops_the_ledger(&self, fault: Fault) -> bool {
        self.is_whole_ledger(fault.node) && fault.kind != Kind::FakeSyncs
    }

    fn has(&self, host: Target, kind: stillpoint_lab::FaultKind) -> bool {
        self.case.row.kinds_on(host).any(|own| own == Lab(kind))
    }

    fn loses_daemon(&self, host: Target) -> bool {
        self.has(host, Kill) || self.has(host, Wipe)
    }
}
