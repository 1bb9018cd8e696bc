//! Boots a lost guest afresh: a new guest with its name, definition and rules takes its place.
//!
//! Two of them could share a disk, so this asks every host first, as a recovery does. The lost guest
//! keeps the definition until the write that records the new one as running deletes it.

use stillpoint_api::{
    Code, Guest, MachineKind, NewGuest, Problem, Recover, Result, Size, Vm, snapshot_host,
};
use stillpoint_handoff::GuestId;
use stillpoint_state::guests::graves;
use stillpoint_state::guests::rescues::rescued;
use stillpoint_state::key::Key;
use stillpoint_state::placement::{Demand, check_takes, pinned};
use stillpoint_state::records::{GuestRecord, Life};
use stillpoint_state::store::Edit;
use stillpoint_state::view::{Stored, View};
use tracing::warn;

use super::disks::OlderDisks;
use crate::Controller;

/// The lost guests that a ledger which went back, or 0.3.0, has kept beside their successors.
fn left_behind(view: &View) -> impl Iterator<Item = (&Stored<GuestRecord>, &GuestRecord)> {
    let lost = (!view.is_gathering()).then(|| view.losses.guests()).into_iter().flatten();
    lost.map(|id| &view.guests[&id])
        .filter_map(|lost| Some((lost, graves::started_successor(view, lost)?)))
}

/// Does what that write should have done.
pub fn finish_replacement(edit: &mut Edit) {
    let Some((lost, successor)) = left_behind(edit.view).next() else { return };
    let replaces = Some(lost.facts.id.into());
    edit.put(Key::Guest(successor.facts.id), &GuestRecord { replaces, ..successor.clone() });
    graves::delete_lost(edit, lost);
    edit.close();
}

impl Controller {
    pub(crate) async fn finish_replacements(&self) -> Result<()> {
        if left_behind(&self.store.view()).next().is_none() {
            return Ok(());
        }
        self.store.transact_in_batches(finish_replacement).await
    }

    pub(super) async fn boot_afresh(&self, guest: &str, order: Recover) -> Result<Guest> {
        self.boot_from_disks(guest, order, &mut OlderDisks::Untouched).await
    }

    pub(super) async fn boot_from_disks(
        &self,
        guest: &str,
        order: Recover,
        older: &mut OlderDisks,
    ) -> Result<Guest> {
        self.finish_replacements().await?;
        let booted = match self.booted_by(guest, &order).await? {
            Some(booted) => booted,
            None => self.replace_lost(guest, order, older).await?,
        };
        let replaced = {
            let view = self.store.view();
            let record = booted.id.parse().ok().and_then(|id: GuestId| view.guests.get(&id));
            record.and_then(|it| it.replaces.as_deref().copied())
        };
        if let Some(replaced) = replaced {
            self.entrust_grave(replaced).await?;
        }
        Ok(booted)
    }

    /// The guest that an earlier delivery of the request has started.
    async fn booted_by(&self, guest: &str, order: &Recover) -> Result<Option<Guest>> {
        let Some(request_id) = &order.request_id else { return Ok(None) };
        let is_same = |first: &GuestRecord| {
            let view = self.store.view();
            let is_named = first.facts.name == guest;
            match (first.replaces.as_deref(), guest.parse::<GuestId>()) {
                (Some(replaced), Ok(id)) => *replaced == id,
                (Some(_), Err(_)) => is_named,
                (None, _) if first.terms.is_some() => false,
                // The record is rebuilt, or an older release's. A guest that is lost still is not replaced.
                (None, Ok(id)) => view.guests.get(&id).map_or(view.has_grave(id), |old| {
                    old.life == Life::Deleted && old.facts.name == first.facts.name
                }),
                (None, Err(_)) => {
                    is_named && view.guests_named(guest).all(|it| it.life != Life::Lost)
                }
            }
        };
        self.made_by(request_id, is_same).await
    }

    async fn replace_lost(
        &self,
        guest: &str,
        mut order: Recover,
        older: &mut OlderDisks,
    ) -> Result<Guest> {
        let lost = self.guest_named(&self.store.view(), guest)?.record.clone();
        let (id, name) = (lost.facts.id, &lost.facts.name);
        if lost.life != Life::Lost {
            return Err(self.refuse_unlost(&lost).await);
        }
        let survey = self.survey_further(&lost, |_| false).await?;
        let is_saved = |snapshot: &str| {
            let detail = format!(
                "{name} has a saved copy. Recover that, or first delete the snapshot {snapshot}, \
                 or retire its host"
            );
            Problem::new(Code::AlreadyExists, detail)
        };
        // An excuse says that the guest does not run on a host, and nothing of its files.
        let is_unasked = |it: &String| {
            snapshot_host(it).is_some_and(|host| {
                survey.unanswered.contains_key(host) || survey.off.contains(host)
            })
        };
        let unasked = rescued(&self.store.view(), &lost).filter(is_unasked);
        match survey.choose(&lost, &order.excuse) {
            Ok(saved) => return Err(is_saved(&saved.rescue.snapshot)),
            Err(none) if matches!(none.code, Code::Lost | Code::TooLate) => {}
            Err(problem) => return Err(problem),
        }
        if let Some(snapshot) = unasked {
            return Err(is_saved(&snapshot));
        }
        self.check_silences(&lost, &order, survey.unanswered.keys().collect()).await?;
        for host in survey.unanswered.keys() {
            warn!(guest = name, host, "booting afresh without the word of an excused host");
        }
        let mut stops = survey.last_stops(&self.store.view(), &lost);
        // They keep one guest still for a while, and this is another.
        stops.leases.clear();
        let stops = Some(&stops).filter(|it| !it.is_empty() || it.clock_offset_s.is_some());
        let planned = self.successor(&lost, order.clone());
        let fits = |edit: &mut Edit| self.try_claim(edit, &planned?, id, stops);
        order.host = self.host_for_recovery(survey.reached(&lost), &order, fits, older).await?;
        let is_host_named = order.host.is_some();
        let new = NewGuest { state: survey.first_state(&lost), ..self.successor(&lost, order)? };
        let may_go_elsewhere = new.host.is_some() && !is_host_named && !new.pinned;
        let booted = match self.create_in_place_of(new.clone(), Some(id), stops).await {
            // Only a host itself knows whether it has a VM's files.
            Err(refusal) if refusal.code == Code::NoCapacity && may_go_elsewhere => {
                let booted =
                    self.create_in_place_of(NewGuest { host: None, ..new }, Some(id), stops).await;
                booted.map_err(|it| if it.code == Code::NoCapacity { refusal } else { it })?
            }
            booted => booted?,
        };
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
            restart: rules.restart,
            if_stuck: rules.if_stuck,
            if_pinned: rules.if_pinned,
            notice: rules.notice,
            ..NewGuest::new(&facts.name, facts.vcpus, Size(facts.memory_bytes))
        })
    }
}
