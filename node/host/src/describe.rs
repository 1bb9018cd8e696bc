//! Reads a guest's state, history and meter for callers.

use std::collections::BTreeMap;
use std::time::Duration;

use futures_util::future::join_all;
use stillpoint_api::{Code, Doubts, Event, Guest, Hold, MachineKind, Problem, Result, Vm};
use stillpoint_handoff::GuestId;
use stillpoint_machine::{MachineError, Shape, Status};
use stillpoint_runstate::{self as runstate, Admission, Change, Refusal};
use tokio::time::{Instant, timeout};

use crate::Host;
use crate::copy::GuestCopy;

/// A frozen guest must not hold up the figures of the others.
const CENSUS_PATIENCE: Duration = Duration::from_millis(200);

/// Only the copy with the right to run speaks for the guest.
async fn owners_status(copy: &GuestCopy) -> Result<Status, MachineError> {
    let status = copy.machine.status().await?;
    let speaks = status.state.tenure.has_right() && status.state.loaded_by.is_none();
    if speaks { Ok(status) } else { Err(Refusal::SwitchingOver.into()) }
}

/// A real machine starts a moment after it may, and a stop that was refused may land late.
const STARTS_WITHIN: std::time::Duration = std::time::Duration::from_millis(250);

impl Host {
    pub(crate) async fn show_guest(&self, guest: GuestId, deadline: Instant) -> Result<Guest> {
        let shown = self.at_owner(guest, deadline, |copy| async move {
            let status = owners_status(&copy).await?;
            let mut shown = describe(self, copy.machine.shape(), copy.machine.pid(), status);
            shown.outdated |= copy.machine.has_replaced_hypervisor();
            let notes = &self.registry.lock().notes;
            shown.locked = notes.locked_guests(&self.config.name).contains(&guest);
            let record = &notes.record;
            let rules = record.rules(guest);
            let rules_unknown = rules.is_none() && !record.has_share();
            let doubts = Doubts { rules_unknown, ..shown.doubts };
            Ok(Guest { rules: rules.unwrap_or_default(), doubts, ..shown })
        });
        let shown = shown.await?;
        self.copy_shown(guest, &shown, deadline).await;
        if shown.state == stillpoint_api::GuestState::Stopped {
            let _ = tokio::time::timeout_at(deadline, self.note_stop(guest)).await;
        }
        Ok(shown)
    }

    pub(crate) async fn guest_history(
        &self,
        guest: GuestId,
        deadline: Instant,
    ) -> Result<Vec<Event>> {
        self.at_owner(guest, deadline, |copy| async move {
            let events = copy.machine.history().await?;
            Ok(narrate(&self.config.name, owners_status(&copy).await?.state.clock, events))
        })
        .await
    }

    pub(crate) async fn read_meter(
        &self,
        guest: GuestId,
        restart: Option<&str>,
        deadline: Instant,
    ) -> Result<serde_json::Value> {
        let json = self.at_owner(guest, deadline, |copy| async move {
            // A sealed copy's meter has already left.
            let _sealing = copy.sealing.lock().await;
            match copy.has_right() {
                true => copy.machine.meter(restart).await,
                false => Err(Refusal::SwitchingOver.into()),
            }
        });
        serde_json::from_str(&json.await?).map_err(|cause| Problem::new(Code::Failed, cause))
    }

    /// Every guest that runs here, and how many answered promptly. The others are as they last were.
    pub async fn guests(&self) -> (Vec<Guest>, usize) {
        self.take_census(|_| false).await
    }

    /// The same, but it wakes no guest that has had no hold.
    pub async fn guests_with_current_holds(&self) -> Vec<Guest> {
        self.take_census(|copy| copy.reading_stops.has_no_hold()).await.0
    }

    async fn take_census(&self, is_spared: fn(&GuestCopy) -> bool) -> (Vec<Guest>, usize) {
        let began = Instant::now();
        let owners: Vec<_> = self.registry.lock().owners().cloned().collect();
        let guests = owners.iter().map(|copy| async {
            let shape = copy.machine.shape();
            if is_spared(copy)
                && let Some(last) = self.registry.lock().census.get(&shape.id)
                && last.0.holds.is_empty()
            {
                return Some((shape.id, last.clone()));
            }
            let seen = match timeout(CENSUS_PATIENCE, owners_status(copy)).await {
                Ok(Ok(status)) => {
                    (describe(self, shape, copy.machine.pid(), status), Instant::now())
                }
                Ok(Err(MachineError::Silent)) | Err(_) => {
                    self.registry.lock().census.get(&shape.id)?.clone()
                }
                Ok(Err(_)) => return None,
            };
            Some((shape.id, seen))
        });
        let census: BTreeMap<_, _> = join_all(guests).await.into_iter().flatten().collect();
        self.registry.lock().census = census.clone();
        let aged = |(mut guest, seen): (Guest, Instant)| {
            guest.holds.iter_mut().for_each(|hold| hold.age_s += seen.elapsed().as_secs_f64());
            guest
        };
        let answered = census.values().filter(|(_, seen)| *seen >= began).count();
        (census.into_values().map(aged).collect(), answered)
    }
}

/// Nobody knows how far a lost process had counted, so each restart skips so many.
const STEPS_SKIPPED: u64 = 1_000_000_000_000;
const REBOOTS_SKIPPED: u64 = 1_000_000_000;

pub(crate) fn describe(host: &Host, shape: &Shape, pid: u32, status: Status) -> Guest {
    let Status { state, steps, build, stalled_for, .. } = status;
    let restarts = state.restarts.unwrap_or(0);
    let holds = state.holds.iter().map(|hold| Hold {
        epoch: hold.epoch,
        holder: hold.holder.clone(),
        owner: hold.owner.clone(),
        kind: hold.kind,
        request_id: hold.request_id.clone(),
        age_s: state.clock.saturating_sub(hold.since).as_secs_f64(),
        ttl_left_s: hold.until.map(|until| until.saturating_sub(state.clock).as_secs_f64()),
    });
    Guest {
        id: shape.id.to_string(),
        name: shape.name.clone(),
        host: host.config.name.clone(),
        pid: Some(pid),
        vcpus: shape.vcpus,
        memory_bytes: shape.memory_bytes,
        machine: MachineKind::of(&shape.machine),
        vm: Vm::shown(&shape.machine),
        state: state.run_state().into(),
        executing: state.admission() == Admission::Open && stalled_for < Some(STARTS_WITHIN),
        epoch: state.epoch,
        holds: holds.collect(),
        suspended_at: state.suspended_at,
        shutdown: state.pending_shutdown().map(|it| {
            let end = it.cut_at.or(it.until).unwrap_or_default();
            stillpoint_api::PendingShutdown {
                epoch: it.epoch,
                starts_again: it.for_move.is_some(),
                force: it.cut_at.is_some(),
                left_s: end.saturating_sub(state.clock).as_secs_f64(),
            }
        }),
        steps: steps.iter().map(|steps| steps + restarts * STEPS_SKIPPED).collect(),
        reboots: state.reboots + restarts * REBOOTS_SKIPPED,
        moves: runstate::moves_of(state.generation),
        outdated: host
            .config
            .platform
            .as_ref()
            .is_some_and(|it| build.as_deref() != Some(it.build())),
        build,
        rescued: None,
        rules: Default::default(),
        broken_rule: None,
        locked: false,
        doubts: Doubts::default(),
    }
}

/// Goes from the newest event back, since each move names the host before it.
pub fn narrate(host: &str, now: Duration, events: Vec<runstate::Event>) -> Vec<Event> {
    let mut host = host.to_owned();
    let told = events.into_iter().rev().map(|event| {
        let host_afterwards = host.clone();
        let (what, hold) = match event.change {
            Change::Held(hold) => ("held", Some(hold)),
            Change::Released(hold) => ("released", Some(hold)),
            Change::Lapsed(hold) => ("lapsed", Some(hold)),
            Change::Suspended => ("suspended", None),
            Change::Woken => ("woken", None),
            Change::MovedFrom(from) => {
                host = from;
                ("arrived", None)
            }
        };
        Event {
            epoch: event.epoch,
            what: what.to_owned(),
            hold: hold.as_ref().map(|hold| hold.epoch),
            kind: hold.as_ref().map(|hold| hold.kind),
            holder: hold.map(|hold| hold.holder),
            host: host_afterwards,
            age_s: now.saturating_sub(event.at).as_secs_f64(),
        }
    });
    let mut told: Vec<_> = told.collect();
    told.reverse();
    told
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_event_names_the_host_that_the_guest_was_on() {
        let moved = |from: &str| Change::MovedFrom(from.into());
        let changes = [Change::Suspended, moved("a"), Change::Woken, moved("b")];
        let events = changes.map(|change| runstate::Event { epoch: 0, at: Duration::ZERO, change });
        let told = narrate("c", Duration::ZERO, events.into());
        assert_eq!(told.iter().map(|event| &event.host).collect::<Vec<_>>(), ["a", "b", "b", "c"]);
    }
}
