//! Boots a lost guest afresh: a new guest with its name, definition and rules takes its place.
//!
//! Two of them could share a disk, so this asks every host first, as a recovery does. The lost guest
//! keeps the definition until the new one runs.

use stillpoint_api::{Code, Guest, MachineKind, NewGuest, Problem, Recover, Result, Size, Vm};
use stillpoint_handoff::GuestId;
use stillpoint_protocol::COMMAND_BUDGET;
use tokio::time::Instant;
use tracing::warn;

use crate::Controller;
use crate::placement::{Demand, check_takes, pinned};
use crate::records::{GuestRecord, Life};
use crate::request::{FreshId, reused};

impl Controller {
    pub(super) async fn boot_afresh(&self, guest: &str, order: Recover) -> Result<Guest> {
        let booted = match self.booted_by(guest, &order).await? {
            Some(booted) => booted,
            None => self.replace_lost(guest, order).await?,
        };
        let lost: Vec<_> = {
            let view = self.store.view();
            let namesakes = view.guests_named(&booted.name).filter(|it| it.life == Life::Lost);
            namesakes.map(|it| it.facts.id).filter(|id| id.to_string() != booted.id).collect()
        };
        for id in lost {
            self.delete_guest(id, Instant::now() + COMMAND_BUDGET).await.map_err(|problem| {
                Problem::unreachable(format!(
                    "it has booted, but the lost one is still listed: {problem}"
                ))
            })?;
        }
        Ok(booted)
    }

    /// The guest that an earlier delivery of the request has started.
    async fn booted_by(&self, guest: &str, order: &Recover) -> Result<Option<Guest>> {
        let Some(request_id) = &order.request_id else { return Ok(None) };
        let ids = FreshId::new(Some(request_id), &self.entropy).siblings(GuestId);
        let name = self.store.view().guests.range(ids).next().map(|(_, it)| it.facts.name.clone());
        match name {
            Some(name) if name != guest && guest.parse::<GuestId>().is_err() => Err(reused()),
            Some(name) => self.made_by(request_id, &name).await,
            None => Ok(None),
        }
    }

    async fn replace_lost(&self, guest: &str, order: Recover) -> Result<Guest> {
        let lost = self.guest_named(&self.store.view(), guest)?.record.clone();
        let (id, name) = (lost.facts.id, &lost.facts.name);
        if lost.life != Life::Lost {
            return Err(self.refuse_unlost(&lost).await);
        }
        // By name too, for a ledger with an old disk may not know of an earlier successor.
        let survey = self.survey(id, Some(name), |_| false).await?;
        match survey.choose(&lost, &order.excuse) {
            Ok(saved) => {
                let detail = format!(
                    "{name} has a saved copy. Recover that, or first delete the snapshot {}",
                    saved.rescue.snapshot
                );
                return Err(Problem::new(Code::AlreadyExists, detail));
            }
            Err(none) if matches!(none.code, Code::Lost | Code::TooLate) => {}
            Err(problem) => return Err(problem),
        }
        for host in survey.unanswered.keys() {
            warn!(guest = name, host, "booting afresh without the word of an excused host");
        }
        let booted = self.create_in_place_of(self.successor(&lost, order)?, Some(id)).await?;
        warn!(guest = name, host = booted.host, "a lost guest has been booted afresh");
        Ok(booted)
    }

    /// It goes back to its host if it can.
    fn successor(&self, lost: &GuestRecord, order: Recover) -> Result<NewGuest> {
        let (view, facts) = (self.store.view(), &lost.facts);
        let rules = view.rules.of(facts.id).clone();
        let demand = Demand::of(&view, facts)?;
        let is_home_fit = view.host_is(&lost.host, |home| check_takes(home, &demand).is_ok());
        if rules.pinned && (!is_home_fit || order.host.as_ref().is_some_and(|it| *it != lost.host))
        {
            return Err(pinned(lost));
        }
        Ok(NewGuest {
            host: order.host.or(is_home_fit.then(|| lost.host.clone())),
            request_id: order.request_id,
            machine: MachineKind::of(&facts.machine),
            vm: Vm::shown(&facts.machine),
            workload: lost.workload.as_deref().cloned().unwrap_or_default(),
            labels: rules.labels,
            requires: rules.requires,
            spread: rules.spread,
            pinned: rules.pinned,
            max_blackout: rules.max_blackout,
            min_progress: rules.min_progress,
            ..NewGuest::new(&facts.name, facts.vcpus, Size(facts.memory_bytes))
        })
    }
}
