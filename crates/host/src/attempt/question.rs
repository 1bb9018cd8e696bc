//! Answers a controller that asks what became of an attempt here.

use std::sync::Arc;

use stillpoint_api::{Code, Problem, Progress, Result};
use stillpoint_handoff::{AttemptId, Ruling, Side, Testimony, host as rules};
use stillpoint_runstate::{State, Tenure};
use stillpoint_wire::{Attempt, COMMAND_BUDGET, Report};

use super::Part;
use crate::Host;
use crate::copy::GuestCopy;
use crate::registry::Registry;

/// What this host has of an attempt.
enum Trace {
    Finished(Report),
    Playing(Arc<Part>),
    /// A copy that the attempt concerns, though no task of this daemon has a part in it.
    Party(Arc<GuestCopy>, State),
    Nothing,
}

/// None while a process that may be concerned is starting or has not answered.
fn trace(registry: &Registry, attempt: &Attempt, side: Side) -> Option<Trace> {
    let (ticket, guest) = (&attempt.ticket, attempt.guest.id);
    if let Some(part) = registry.parts.get(&ticket.attempt).filter(|part| part.side == side) {
        return Some(Trace::Playing(part.clone()));
    }
    if let Some(report) = registry.reports.get(&(ticket.attempt, side)) {
        return Some(Trace::Finished(report.clone()));
    }
    let mut unsure = registry.is_launching(guest);
    for copy in registry.copies_of(guest) {
        match copy.state() {
            // It has just been adopted, and is about to get its task.
            Some(state) if state.tenure.ticket() == Some(ticket) => return None,
            Some(state) if rules::is_party(side, ticket, &state) => {
                return Some(Trace::Party(copy.clone(), state));
            }
            Some(_) => {}
            None => unsure = true,
        }
    }
    if side == Side::Destination && registry.notes.shut_out.get(&ticket.attempt).is_some() {
        return Some(Trace::Finished(bare(Testimony::ShutOut)));
    }
    (!unsure).then_some(Trace::Nothing)
}

fn bare(testimony: Testimony) -> Report {
    Report { testimony, reason: None, progress: None }
}

impl Host {
    /// Waits until this host has a testimony. The caller sets the deadline.
    pub(crate) async fn answer(
        &self,
        attempt: &Attempt,
        side: Side,
        ruling: Ruling,
    ) -> Result<Report> {
        let key = (attempt.ticket.attempt, side);
        loop {
            match self.until(|registry| trace(registry, attempt, side)).await {
                Trace::Finished(report) => return Ok(report),
                Trace::Playing(part) => {
                    if let Some(report) = self.question_part(&part, ruling).await {
                        return Ok(report);
                    }
                }
                Trace::Party(copy, state) => {
                    let testimony =
                        match rules::before_testifying(side, &attempt.ticket, &state, ruling) {
                            Some(order) => {
                                let given = copy.machine.order(&order, COMMAND_BUDGET).await;
                                given.ok().and(rules::testimony_of_order(&order))
                            }
                            None => rules::testimony(side, &attempt.ticket, &state),
                        };
                    let unsure = || Problem::unreachable("the guest process gave no clear answer");
                    return testimony.map(bare).ok_or_else(unsure);
                }
                // Remembered, so that a `prepare` that comes late is refused.
                Trace::Nothing => self.update(|registry| {
                    if matches!(trace(registry, attempt, side), Some(Trace::Nothing)) {
                        registry.reports.insert(key, bare(Testimony::Nothing));
                    }
                }),
            }
        }
    }

    /// None once the part has finished and left its report.
    async fn question_part(&self, part: &Part, ruling: Ruling) -> Option<Report> {
        self.tell(part, ruling, true);
        self.until(|registry| {
            if !registry.parts.contains_key(&part.id()) {
                return Some(None);
            }
            let sealed = Tenure::Sealed(part.attempt.ticket.clone());
            let waits = matches!(part.word().ruling, Ruling::Undecided | Ruling::Committed)
                && part.copy.state().is_some_and(|state| state.tenure == sealed);
            waits.then(|| {
                Some(Report { progress: Some(part.progress()), ..bare(Testimony::Sealed) })
            })
        })
        .await
    }

    pub(crate) fn progress_of(&self, attempt: AttemptId) -> Result<Progress> {
        let registry = self.registry.lock();
        let live = registry.parts.get(&attempt).map(|part| part.progress());
        live.or_else(|| registry.reports.get(&(attempt, Side::Source))?.progress.clone())
            .ok_or_else(|| {
                Problem::new(
                    Code::NotFound,
                    format!("{} has no figures of that attempt", self.config.name),
                )
            })
    }
}
