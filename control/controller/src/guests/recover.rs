//! Brings a lost guest back from its saved copy.

use stillpoint_api::{Code, Guest, GuestState, Problem, Recover, Result, snapshot_host};
use stillpoint_handoff::GuestId;
use stillpoint_handoff::disks::Tenant;
use stillpoint_handoff::restart::Pass;
use stillpoint_protocol::{COMMAND_BUDGET, GuestFacts, Recovery};
use stillpoint_runstate::{Stops, moves_of};
use stillpoint_state::drains::losses::watches;
use stillpoint_state::drains::record::Ending;
use stillpoint_state::guests::time_to_fill;
use stillpoint_state::key::{Key, hash};
use stillpoint_state::placement::{Demand, Place, Wish, check_takes, pinned};
use stillpoint_state::records::{GuestRecord, Life};
use stillpoint_state::retention::KEEP_AT_LEAST;
use stillpoint_state::store::Edit;
use stillpoint_state::view::{HostEntry, View};
use tokio::time::Instant;
use tracing::warn;

use super::create::name_taken;
use super::disks::OlderDisks;
use super::rescues::{self, RESERVATION_GRACE};
use super::restart::is_latest;
use super::slow_disks::{LONGEST_WORK, Work};
use super::survey::{ASK_BUDGET, Choice, Survey};
use crate::Controller;

/// How many hosts are tried when the caller named none.
const MAX_HOSTS: usize = 3;

/// What decides where a lost guest starts.
#[derive(Clone, Copy)]
pub(super) struct Siting<'a> {
    /// It is taken if it will do: the host with the saved copy, or the guest's last.
    pub near: &'a str,
    pub named: Option<&'a str>,
    pub refusers: &'a [String],
    pub has_stops: bool,
    /// No saved copy's keeper keeps it apart from other starts.
    pub is_restart: bool,
    /// A VM that comes back stopped can wait for a host that no drain avoids.
    pub can_wait: bool,
}

/// The room that the ledger keeps for a lost guest.
pub(super) struct Berth {
    pub host: String,
    /// The guest goes on where its move has saved it.
    pub in_place: bool,
    pub pass: Option<Pass>,
}

/// A guest that is down comes before a move that is only planned. The planner then plans again.
fn fits_before_drains(host: &HostEntry, demand: &Demand) -> bool {
    let bytes = host.memory_bytes().saturating_sub(host.used_bytes + host.reserved_bytes);
    let vcpus = host.vcpus().map(|all| all.saturating_sub(host.used_vcpus + host.reserved_vcpus));
    host.takes_guests() && demand.check_with(host, bytes, vcpus).is_ok()
}

/// The hosts to which the drains and rollouts of `home` would move none of its guests.
pub(super) fn avoided_from(view: &View, home: &HostEntry) -> Vec<String> {
    let running = view.running_drains().filter(|(id, order)| watches(*id, order, home));
    // A drain is done as soon as its host has lost its guests, and its cordon keeps them out.
    let cordons = home.intent.cordons.iter().filter_map(|it| view.drains.get(&it.drain?));
    let done = cordons.filter(|order| order.ended == Some(Ending::Done));
    let avoids = running.map(|(_, order)| &order.avoid).chain(done.map(|order| &order.avoid));
    let avoids = avoids.filter(|it| !it.is_empty());
    let hosts = avoids.flat_map(|avoid| view.hosts.values().filter(|it| avoid.matches(it)));
    hosts.filter(|it| it.name != home.name).map(|it| it.name.clone()).collect()
}

fn check_no_namesake(view: &View, guest: &GuestRecord) -> Result<()> {
    let other = view.guests_named(&guest.facts.name).find(|it| it.facts.id != guest.facts.id);
    other.map_or(Ok(()), |other| Err(name_taken(other)))
}

impl Controller {
    pub(crate) async fn recover(&self, guest: &str, order: Recover) -> Result<Guest> {
        self.recover_if(guest, order, false).await
    }

    /// With `needs_memory`, a VM is left lost rather than booted from its disks.
    pub(crate) async fn recover_if(
        &self,
        guest: &str,
        mut order: Recover,
        needs_memory: bool,
    ) -> Result<Guest> {
        self.caught_up().await?;
        self.check_words_for_recovery(guest, &order).await?;
        for host in &order.powered_off {
            // Of a name that has passed on, the word may be about the retired machine alone.
            // One that the ledger has forgotten needs no word.
            if self.host_named(&self.store.view(), host).is_ok_and(|it| it.intent.lives == 0) {
                order.excuse.push(host.clone());
            }
        }
        for host in &order.excuse {
            self.host_named(&self.store.view(), host)?;
        }
        let mut older = OlderDisks::Untouched;
        let outcome = match order.afresh {
            true => self.boot_from_disks(guest, order, &mut older).await,
            false => self.recover_memory(guest, order, needs_memory, &mut older).await,
        };
        outcome.map_err(|problem| older.qualify(problem))
    }

    async fn recover_memory(
        &self,
        guest: &str,
        order: Recover,
        needs_memory: bool,
        older: &mut OlderDisks,
    ) -> Result<Guest> {
        let id = self.guest_named(&self.store.view(), guest)?.facts.id;
        let request_id =
            order.request_id.clone().unwrap_or_else(|| self.entropy.draw::<u128>().to_string());
        let (mut refusers, mut last) = (Vec::new(), None);
        loop {
            let lost = self.guest_named(&self.store.view(), &id.to_string())?.record.clone();
            let Some((choice, stops, reached)) =
                self.choose_rescue(id, &order, &request_id).await?
            else {
                self.entrust_recovered_rules(id).await?;
                return self.show_guest(id, Instant::now() + COMMAND_BUDGET).await;
            };
            let Choice { keeper, rescue, claimed, generation } = choice;
            let siting = Siting {
                near: &keeper,
                named: order.host.as_deref(),
                refusers: &refusers,
                has_stops: stops.is_some(),
                is_restart: false,
                can_wait: false,
            };
            let fits = |edit: &mut Edit| {
                let (host, _) = self.choose_host(edit.view, id, siting)?;
                self.check_keeps_its_power(edit.view, &host)
            };
            let named = self.host_for_recovery(reached, &order, fits, older).await?;
            let named = named.as_deref();
            let siting = Siting { named, ..siting };
            let (peer, began) = (self.peer_named(&keeper)?, Instant::now());
            // The last host's cause says more than that no other host has room.
            let Berth { host: to, in_place, pass } = self
                .reserve_host(&lost, siting, generation)
                .await
                .map_err(|it| last.unwrap_or(it))?;
            let request_id = request_id.clone();
            let recovery = Recovery {
                rescue,
                keeper: peer,
                to,
                claimed,
                generation,
                request_id,
                in_place,
                needs_memory,
            };
            let lent = self.host_client(&recovery.keeper, ASK_BUDGET).lend_rescue(recovery.clone());
            // Audits free the room of a recovery that has not reached its host in time.
            let in_time = |()| match began.elapsed() < RESERVATION_GRACE / 2 {
                true => Ok(()),
                false => Err(Problem::unsent("the recovery took too long to begin")),
            };
            if let Err(problem) = lent.await.and_then(in_time) {
                self.release_host(id, &recovery.to).await;
                return Err(problem);
            }
            let problem = match self.start_recovery(&recovery, stops, pass).await {
                Ok(guest) => {
                    self.note_recovery(&recovery.rescue.guest, &recovery.to, generation, began)
                        .await?;
                    self.entrust_recovered_rules(id).await?;
                    return Ok(self.with_rules(id, guest));
                }
                Err(problem) if problem.outcome_unknown() => return Err(problem),
                Err(problem) => problem,
            };
            self.release_host(id, &recovery.to).await;
            // It may have run, and so have used up its copy. A repeat finds that out.
            if problem.code == Code::NotHere {
                let detail = format!("{guest} has started on {}, and is gone again", recovery.to);
                return Err(Problem::unreachable(detail));
            }
            refusers.push(recovery.to);
            let is_the_hosts = matches!(problem.code, Code::NoCapacity | Code::Failed);
            if !is_the_hosts || named.is_some() || refusers.len() == MAX_HOSTS {
                return Err(problem);
            }
            last = Some(problem);
        }
    }

    /// Also returns the stops that the copy lacks, and how far the guest has got. None if an earlier
    /// delivery of the request has started the guest.
    async fn choose_rescue(
        &self,
        id: GuestId,
        order: &Recover,
        request_id: &str,
    ) -> Result<Option<(Choice, Option<Stops>, Tenant)>> {
        let guest = self.guest_named(&self.store.view(), &id.to_string())?.record.clone();
        let was_never_recovered = moves_of(guest.generation) == guest.generation;
        if guest.life != Life::Lost && was_never_recovered {
            return Err(self.refuse_unlost(&guest).await);
        }
        let first = self.survey_further(&guest, |_| false).await?;
        if first.has_served(request_id, guest.generation) {
            return match guest.life {
                Life::Lost if first.traces.values().any(|traces| traces.has_process) => {
                    Err(Problem::unreachable("the guest has started, but is not recorded yet"))
                }
                _ => Ok(None),
            };
        }
        if guest.life != Life::Lost {
            first.check_knows_recovery(&guest, &order.excuse)?;
            return Err(self.refuse_unlost(&guest).await);
        }
        check_no_namesake(&self.store.view(), &guest)?;
        let choice = first.choose(&guest, &order.excuse);
        if choice.as_ref().is_err_and(|problem| problem.code == Code::TooLate) {
            self.tell_keepers(id, &first).await;
        }
        let choice = choice?;
        // The recovery that made the keeper's claim shows as a process only to whoever asks later.
        let is_skipped = |host: &str| first.unanswered.contains_key(host);
        let second = self.survey_further(&guest, is_skipped).await?;
        if second.choose(&guest, &order.excuse)? != choice {
            return Err(Problem::unsent("another recovery of the guest is under way"));
        }
        let unanswered = first.unanswered.keys().chain(second.unanswered.keys());
        let Choice { keeper, rescue, claimed, .. } = &choice;
        let is_unclaimed = *claimed <= rescue.generation;
        let never_ran_on = self.store.view().runs_nowhere(&guest, keeper, rescue.generation);
        if !(is_unclaimed && never_ran_on) {
            self.check_silences(&guest, order, unanswered.clone().collect()).await?;
        }
        for host in unanswered {
            warn!(guest = guest.facts.name, host, "recovering without the word of an excused host");
        }
        let era = self.store.era(&self.store.view());
        let has_stood_still = never_ran_on || is_latest(&self.store.view(), &guest, &choice, era);
        let stops = second.stops_since(&self.store.view(), &guest, &choice);
        let mut stops = stops.filter(|_| !never_ran_on);
        if has_stood_still {
            stops.get_or_insert_default().has_stood_still = true;
        }
        if guest.lacks_writes {
            stops.get_or_insert_default().lacks_writes = true;
        }
        Ok(Some((choice, stops, second.reached(&guest))))
    }

    /// For a lost guest that had lost writes before: a later move may have saved that memory.
    pub(crate) async fn hold_at_recovery(&self, id: GuestId) -> Result<()> {
        let note = |edit: &mut Edit| {
            let guest = edit.view.guests.get(&id).map(|it| &it.record);
            let guest = guest.filter(|it| it.life == Life::Lost && it.recovering_on.is_empty());
            let guest = guest.ok_or_else(|| Problem::unsent("the guest may be about to run"))?;
            edit.put(Key::Guest(id), &GuestRecord { lacks_writes: true, ..guest.clone() });
            Ok(())
        };
        self.store.transact(note).await
    }

    /// Another host knows that their copies are outdated, which then need not block their drains.
    async fn tell_keepers(&self, id: GuestId, survey: &Survey) {
        let below = survey.traces.values().map(|traces| traces.outdated_below).fold(0, u64::max);
        for (host, traces) in &survey.traces {
            let newest = traces.rescues.iter().map(|rescue| rescue.generation).max();
            if let Some((newest, peer)) = newest.zip(self.peer_named(host).ok()) {
                // Any higher could tell the keeper that a recovery which failed has used its copy.
                let below = below.min(newest + 1);
                let _ = self.host_client(&peer, ASK_BUDGET).outdate_rescues(id, below).await;
            }
        }
    }

    /// The ledger lags behind a death, so only the guest's host can say that it is not lost.
    pub(super) async fn refuse_unlost(&self, guest: &GuestRecord) -> Problem {
        let name = &guest.facts.name;
        match self.show_guest(guest.facts.id, Instant::now() + COMMAND_BUDGET).await {
            Ok(now) if now.state == GuestState::Lost => {
                Problem::unsent(format!("{name} has only just been found to be lost"))
            }
            Ok(now) => {
                Problem::new(Code::TooLate, format!("{name} is not lost: it is on {}", now.host))
            }
            Err(problem) if problem.code == Code::NotFound => problem,
            Err(problem) => Problem::unsent(format!(
                "it is not known whether {name} is lost: {}",
                problem.detail
            )),
        }
    }

    /// Chooses the host, and keeps the guest's place there from every other decision. `lost` is its
    /// record from before the survey.
    pub(super) async fn reserve_host(
        &self,
        lost: &GuestRecord,
        siting: Siting<'_>,
        generation: u64,
    ) -> Result<Berth> {
        let id = lost.facts.id;
        // Otherwise nothing starts it but recoveries, which its saved copy's keeper keeps apart.
        let needs_pass = siting.is_restart
            || lost.trail.is_some()
            || !self.store.view().rules.of(id).restart.is_never();
        let (mut chosen, mut pass) = (None, None);
        if needs_pass {
            let (host, in_place) = self.choose_host(&self.store.view(), id, siting)?;
            pass = match self.host_client(&self.peer_named(&host)?, ASK_BUDGET).pass(id).await {
                // 0.4.0 gives none.
                Err(refusal) if refusal.code == Code::Invalid => None,
                pass => Some(pass.map_err(|it| Problem::unsent(it.detail))?),
            };
            chosen = Some((host, in_place));
        }
        let reserve = |edit: &mut Edit| {
            let view = edit.view;
            let named = chosen.as_ref().filter(|(_, in_place)| !in_place).map(|(host, _)| &**host);
            let siting = Siting { named: named.or(siting.named), ..siting };
            let (host, in_place) =
                self.choose_host(view, id, siting).map_err(|it| match chosen {
                    // Another guest has been quicker.
                    Some(_) => Problem::unsent(it.detail),
                    None => it,
                })?;
            let mut record = view.guests[&id].record.clone();
            if (&record.trail, record.generation) != (&lost.trail, lost.generation)
                && (needs_pass || record.trail.is_some())
            {
                return Err(Problem::unsent("another recovery of the guest is under way"));
            }
            if record.lacks_writes != lost.lacks_writes {
                return Err(Problem::unsent("the guest has just been found to have lost writes"));
            }
            self.check_keeps_its_power(view, &host)?;
            view.check_not_being_replaced(&record)?;
            if let Some(pass) = pass {
                if view.hosts[&host].boot().map(u128::from) != Some(pass.boot.0) {
                    return Err(Problem::unsent(format!("{host} has only just restarted")));
                }
                let trail = record.trail.get_or_insert_default();
                trail.tried.insert(host.clone());
                (trail.generation, trail.orders) =
                    (trail.generation.max(generation), trail.orders + 1);
            } else if let Some(trail) = &mut record.trail {
                trail.seen_in = None;
            }
            record.recovering_on.insert(host.clone());
            record.recovered_by = Some(stillpoint_state::events::cause_or_itself());
            edit.put(Key::Guest(id), &record);
            edit.require(Key::name_guard(hash(&record.facts.name)));
            edit.touch(Key::HostGuard(host.clone()));
            edit.require(Key::Intent(host.clone()));
            edit.guard_rules(id, view.rules.of(id));
            Ok(Berth { host, in_place, pass })
        };
        self.transact_for_client(reserve).await
    }

    /// Also returns whether the guest goes on where its move has saved it.
    fn choose_host(&self, view: &View, id: GuestId, siting: Siting) -> Result<(String, bool)> {
        let home = view.guests.get(&id).and_then(|guest| view.hosts.get(&guest.host));
        let avoided = home.filter(|_| siting.named.is_none()).map(|it| avoided_from(view, it));
        let Some(mut refusers) = avoided.filter(|it| !it.is_empty()) else {
            return self.choose_any_host(view, id, siting);
        };
        refusers.extend_from_slice(siting.refusers);
        match self.choose_any_host(view, id, siting) {
            Ok((host, false)) if refusers.contains(&host) => {
                match self.choose_any_host(view, id, Siting { refusers: &refusers, ..siting }) {
                    Err(_) if !siting.can_wait => Ok((host, false)),
                    other => other,
                }
            }
            first => first,
        }
    }

    fn choose_any_host(&self, view: &View, id: GuestId, siting: Siting) -> Result<(String, bool)> {
        let Siting { near: keeper, named, refusers, has_stops, .. } = siting;
        let guest = self.guest_named(view, &id.to_string())?;
        if guest.life != Life::Lost {
            return Err(Problem::unsent("another recovery has just started the guest"));
        }
        check_no_namesake(view, guest)?;
        let (rules, demand) = (view.rules.of(id), Demand::of(view, &guest.facts)?);
        let in_place = view.hosts.get(keeper).filter(|host| {
            let is_reserved = guest.recovering_on.contains(keeper);
            named.is_none()
                && !refusers.contains(&host.name)
                && view.may_come_back_on(guest, host)
                && if is_reserved { demand.check_rules(host) } else { demand.check(host) }.is_ok()
        });
        let is_shunned = |name: &str| {
            refusers.iter().any(|refuser| refuser == name)
                || has_stops && view.ignores_stops(name)
                || named.is_none() && in_place.is_none() && view.must_not_come_back_on(guest, name)
        };
        let home = &view.hosts[&guest.host];
        let stays_home = in_place.is_some_and(|host| host.name == home.name);
        if rules.pinned
            && !stays_home
            && (named.is_some_and(|it| it != home.name)
                || !(home.takes_guests() || home.is_usable() && demand.is_tied_to(home)))
        {
            return Err(pinned(guest));
        }
        let named = named.or(rules.pinned.then_some(&*home.name));
        // What an earlier try reserved must not count against this one.
        let reserved = guest.recovering_on.iter().map(|name| &view.hosts[name]).find(|host| {
            named.is_none_or(|name| name == host.name)
                && host.takes_guests()
                && demand.check_rules(host).is_ok()
        });
        let wish = Wish::of(&demand, self.entropy.draw()).shunning(&is_shunned);
        let host = match (in_place.or(reserved), named) {
            (Some(host), _) => host,
            (None, Some(name)) => match self.host_named(view, name)? {
                host if fits_before_drains(host, &demand) => host,
                host => check_takes(host, &demand)?,
            },
            (None, None) => match (wish.place_among(view, &[keeper.into()]), wish.place(view)) {
                (Place::At(host), _) | (_, Place::At(host)) => host,
                _ => {
                    let fits =
                        |it: &&HostEntry| !is_shunned(&it.name) && fits_before_drains(it, &demand);
                    view.hosts.values().find(fits).ok_or_else(|| demand.fits_nowhere(view))?
                }
            },
        };
        if has_stops {
            view.check_obeys_stops(&host.name)?;
        }
        if is_shunned(&host.name) {
            return Err(demand.fits_nowhere(view));
        }
        Ok((host.name.clone(), in_place.is_some()))
    }

    /// If this fails, an audit does the same.
    pub(super) async fn release_host(&self, id: GuestId, host: &str) {
        let release = self.store.transact(|edit| {
            if let Some(guest) = edit.view.guests.get(&id) {
                rescues::release(edit, guest, host);
            }
            Ok(())
        });
        let _ = release.await;
    }

    async fn start_recovery(
        &self,
        recovery: &Recovery,
        stops: Option<Stops>,
        pass: Option<Pass>,
    ) -> Result<Guest> {
        // The file is copied, and then read.
        let usual = 2 * time_to_fill(recovery.rescue.guest.memory_bytes);
        let (peer, budget) = (self.peer_named(&recovery.to)?, usual.max(LONGEST_WORK));
        let call = self.host_client(&peer, budget).recover(recovery.clone(), stops, pass);
        let work = Work::Start(recovery.rescue.guest.id);
        let call = self.while_at_work(&peer, work, Instant::now() + usual, call);
        self.unless_silent(&recovery.to, budget, call).await
    }

    /// Keeps a new ledger from finding a deleted guest again. If this fails, an audit does the same.
    pub(super) async fn outdate_rescue(&self, deleted: GuestId) {
        let rescued =
            self.store.view().guests.get(&deleted).and_then(|guest| guest.rescued.clone());
        if let Some(Ok(peer)) =
            rescued.as_deref().and_then(snapshot_host).map(|host| self.peer_named(host))
        {
            let _ = self.host_client(&peer, ASK_BUDGET).outdate_rescues(deleted, u64::MAX).await;
        }
    }

    /// So that they come back from its new host, if the ledger is lost.
    pub(super) async fn entrust_recovered_rules(&self, id: GuestId) -> Result<()> {
        if self.store.view().rules.record(id).is_none() {
            return Ok(());
        }
        self.entrust_rules(id).await.map_err(|problem| {
            Problem::unreachable(format!("the guest has started, but {}", problem.detail))
        })
    }

    /// If this fails, the host's next audit does the same.
    pub(super) async fn note_recovery(
        &self,
        facts: &GuestFacts,
        to: &str,
        generation: u64,
        began: Instant,
    ) -> Result<()> {
        let (id, record) =
            (facts.id, GuestRecord::new(facts.clone(), to.into(), generation, Life::Live));
        let noted = self.store.transact(|edit| {
            let known = edit.view.guests.get(&id);
            if known.map_or(edit.view.has_grave(id), |known| known.life == Life::Deleted) {
                return Ok(false);
            }
            if known.is_none() && began.elapsed() >= KEEP_AT_LEAST / 2 {
                return Err(Problem::unreachable("it may have been deleted since"));
            }
            if known.is_none_or(|known| known.generation < generation) {
                edit.put(Key::Guest(id), &record.clone().with_workload_from(edit.view));
                edit.touch(Key::HostGuard(to.into()));
            }
            Ok(true)
        });
        let noted = noted.await.map_err(|problem| {
            Problem::unreachable(format!("the guest has started, but is not recorded: {problem}"))
        });
        if noted? {
            return Ok(());
        }
        self.host_client(&self.peer_named(to)?, ASK_BUDGET).delete(id, None).await?;
        Err(Problem::new(Code::NotFound, format!("{} has been deleted", facts.name)))
    }
}
