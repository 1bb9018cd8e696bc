//! Brings a lost guest back from its saved copy.
//!
//! This is the one step at which a wrong ledger could run a guest twice. So the ledger only ever
//! refuses it, and what allows it is every host's word, asked for afresh.

use std::collections::BTreeMap;
use std::time::Duration;

use futures_util::{StreamExt, stream};
use stillpoint_api::{Code, Guest, GuestState, Problem, Recover, Result, snapshot_host};
use stillpoint_handoff::{AttemptId, GuestId};
use stillpoint_protocol::{COMMAND_BUDGET, Recovery, RescueReport, Traces};
use stillpoint_runstate::{Stops, is_same_recovery, moves_of, recovered_generation};
use stillpoint_state::guests::time_to_fill;
use stillpoint_state::key::{Key, hash};
use stillpoint_state::placement::{Demand, Place, Wish, check_takes, pinned};
use stillpoint_state::records::{GuestRecord, Life};
use stillpoint_state::retention::KEEP_AT_LEAST;
use stillpoint_state::store::Edit;
use stillpoint_state::view::View;
use tokio::time::Instant;
use tracing::warn;

use super::create::name_taken;
use super::rescues::{self, RESERVATION_GRACE};
use super::slow_disks::{LONGEST_WORK, Work};
use super::snapshots::HOSTS_AT_ONCE;
use super::stops::Copies;
use crate::Controller;

const ASK_BUDGET: Duration = Duration::from_secs(3);
/// How many hosts are tried when the caller named none.
const MAX_HOSTS: usize = 3;
const MAX_NAMED: usize = 20;

/// What the hosts know of one guest. Those that know nothing are left out.
#[derive(Default)]
pub(super) struct Survey {
    traces: BTreeMap<String, Traces>,
    /// With the cause.
    pub unanswered: BTreeMap<String, Problem>,
}

/// A saved copy that nothing speaks against.
#[derive(PartialEq)]
pub(super) struct Choice {
    keeper: String,
    pub rescue: RescueReport,
    claimed: u64,
    generation: u64,
}

impl Survey {
    /// A daemon may have died before it noted the start, but only that claim gave the `generation`.
    fn has_served(&self, request_id: &str, generation: u64) -> bool {
        self.traces.values().any(|traces| {
            traces.recovered_by.as_deref() == Some(request_id)
                || traces.claimed_by.as_deref() == Some(request_id)
                    && is_same_recovery(traces.claimed, generation)
        })
    }

    /// Until its start is noted, only the keeper of the copy knows whose recovery that was.
    fn check_knows_recovery(&self, guest: &GuestRecord, excused: &[String]) -> Result<()> {
        let knows = |traces: &Traces| {
            is_same_recovery(traces.claimed, guest.generation)
                || traces.recovered_by.is_some()
                    && is_same_recovery(traces.outdated_below, guest.generation)
        };
        match self.unanswered.keys().find(|host| !excused.contains(host)) {
            Some(host) if !self.traces.values().any(knows) => Err(Problem::unreachable(format!(
                "{} has been recovered, perhaps by this request; {host} may know, and does not answer",
                guest.facts.name
            ))),
            _ => Ok(()),
        }
    }

    fn copies_of_stops(&self) -> Copies<'_> {
        let kept = self.traces.iter().filter_map(|(host, it)| Some((&**host, it.stops.as_ref()?)));
        Copies(kept.collect())
    }

    /// What a guest that is booted in this one's place inherits.
    pub fn last_stops(&self, view: &View, guest: &GuestRecord) -> Stops {
        // The ledger may be old.
        let reached = self.traces.values().map(|traces| traces.outdated_below);
        self.copies_of_stops().last_stops(view, reached.fold(guest.generation, u64::max))
    }

    pub fn choose(&self, guest: &GuestRecord, excused: &[String]) -> Result<Choice> {
        let name = &guest.facts.name;
        if let Some((host, _)) = self.traces.iter().find(|(_, traces)| traces.has_process) {
            return Err(Problem::unsent(format!("a copy of {name} is alive on {host}")));
        }
        let awaited = self.unanswered.iter().filter(|(host, _)| !excused.contains(host));
        if let Some((host, damage)) = awaited.clone().find(|(_, it)| it.code == Code::Invalid) {
            let detail = format!("{host} cannot say what it has of {name}: {}", damage.detail);
            return Err(Problem::invalid(detail));
        }
        let mut awaited = awaited.map(|(host, cause)| format!("{host} ({})", cause.detail));
        let mut named = awaited.by_ref().take(MAX_NAMED).collect::<Vec<_>>().join(", ");
        if let more @ 1.. = awaited.count() {
            named += &format!(" and {more} more");
        }
        if !named.is_empty() {
            return Err(Problem::unsent(format!(
                "{name} may be on a host that does not answer: {named}. Wait for it, retire it, \
                 or excuse it if you know that {name} is not there"
            )));
        }

        let rescues = self.traces.iter().flat_map(|(host, traces)| {
            traces.rescues.iter().map(move |rescue| (host, traces.claimed, rescue))
        });
        let Some((keeper, claimed, rescue)) =
            rescues.max_by_key(|(.., it)| (it.generation, it.epoch))
        else {
            let detail = format!("no host that answers has an unused saved copy of {name}");
            return Err(Problem::new(Code::Lost, detail));
        };
        let outdated_below = self.traces.values().map(|traces| traces.outdated_below);
        // The attempt's own destination may have been recorded, as the next generation.
        if outdated_below.fold(guest.generation.saturating_sub(1), u64::max) > rescue.generation {
            return Err(Problem::new(
                Code::TooLate,
                format!(
                    "{name} has moved, or been recovered, since {0} was saved. To start a new guest \
                     from that older state, restore the snapshot {0}",
                    rescue.snapshot
                ),
            ));
        }
        let highest = self.traces.values().map(|traces| traces.claimed).fold(0, u64::max);
        let generation = recovered_generation(rescue.generation, highest);
        Ok(Choice { keeper: keeper.clone(), rescue: rescue.clone(), claimed, generation })
    }
}

/// A source that died sealed cannot tell whether the guest has moved. Its destination can.
fn fruitless_moves(view: &View, guest: GuestId) -> Vec<AttemptId> {
    view.losses.attempts(guest).filter(|id| view.attempts[id].decision.is_fruitless()).collect()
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
        for host in &order.powered_off {
            // Of a name that has passed on, the word may be about the retired machine alone.
            if self.host_named(&self.store.view(), host)?.intent.lives == 0 {
                order.excuse.push(host.clone());
            }
        }
        for host in &order.excuse {
            self.host_named(&self.store.view(), host)?;
        }
        if order.afresh {
            return self.boot_afresh(guest, order).await;
        }
        let id = self.guest_named(&self.store.view(), guest)?.facts.id;
        let request_id =
            order.request_id.clone().unwrap_or_else(|| self.entropy.draw::<u128>().to_string());
        let (mut refusers, mut last) = (Vec::new(), None);
        loop {
            let Some((choice, stops)) = self.choose_rescue(id, &order, &request_id).await? else {
                self.entrust_recovered_rules(id).await?;
                return self.show_guest(id, Instant::now() + COMMAND_BUDGET).await;
            };
            let Choice { keeper, rescue, claimed, generation } = choice;
            let named = order.host.as_deref();
            let reserve = |edit: &mut Edit| {
                self.reserve_host(edit, id, &keeper, named, &refusers, stops.is_some())
            };
            let (peer, began) = (self.peer_named(&keeper)?, Instant::now());
            // The last host's cause says more than that no other host has room.
            let (to, in_place) =
                self.transact_for_client(reserve).await.map_err(|it| last.unwrap_or(it))?;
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
            let problem = match self.start_recovery(&recovery, stops).await {
                Ok(guest) => {
                    self.note_recovery(&recovery, began).await?;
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

    /// Also returns the stops that the copy lacks. None if an earlier delivery
    /// of the request has started the guest.
    async fn choose_rescue(
        &self,
        id: GuestId,
        order: &Recover,
        request_id: &str,
    ) -> Result<Option<(Choice, Option<Stops>)>> {
        let guest = self.guest_named(&self.store.view(), &id.to_string())?.record.clone();
        let was_never_recovered = moves_of(guest.generation) == guest.generation;
        if guest.life != Life::Lost && was_never_recovered {
            return Err(self.refuse_unlost(&guest).await);
        }
        let first = self.survey(id, &guest.facts.name, |_| false).await?;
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
        let second = self.survey(id, &guest.facts.name, is_skipped).await?;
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
        let other = guest.lost_with.as_deref().unwrap_or(&guest.host);
        let stops = second.copies_of_stops().stops_since(&self.store.view(), rescue, keeper, other);
        Ok(Some((choice, stops.filter(|_| !never_ran_on))))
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

    /// Asks every host that is not retired, silent or not, even if only a move names it. It
    /// asks by name too, since a ledger that forgets may not know of a successor.
    pub(super) async fn survey(
        &self,
        id: GuestId,
        named: &str,
        is_skipped: impl Fn(&str) -> bool,
    ) -> Result<Survey> {
        self.caught_up().await?;
        let hosts = self.named_hosts("", |host| !is_skipped(host));
        let fruitless = &fruitless_moves(&self.store.view(), id);
        let ask = |(name, peer, _)| async move {
            let traces = match peer {
                Some(peer) => {
                    self.host_client(&peer, ASK_BUDGET)
                        .traces(id, Some(named.into()), Some(fruitless.clone()))
                        .await
                }
                None => Err(Problem::unsent("it has not reported to this ledger")),
            };
            (name, traces)
        };
        let mut answers = stream::iter(hosts).map(ask).buffered(HOSTS_AT_ONCE);
        let mut survey = Survey::default();
        while let Some((host, answer)) = answers.next().await {
            match answer {
                Ok(traces) if traces == Traces::default() => {}
                Ok(traces) => drop(survey.traces.insert(host, traces)),
                Err(problem) => drop(survey.unanswered.insert(host, problem)),
            }
        }
        Ok(survey)
    }

    /// Chooses the host, and keeps the guest's place there from every other decision. Also returns
    /// whether the guest goes on where its move has saved it.
    fn reserve_host(
        &self,
        edit: &mut Edit,
        id: GuestId,
        keeper: &str,
        named: Option<&str>,
        refusers: &[String],
        has_stops: bool,
    ) -> Result<(String, bool)> {
        let view = edit.view;
        let guest = self.guest_named(view, &id.to_string())?;
        if guest.life != Life::Lost {
            return Err(Problem::unsent("another recovery has just started the guest"));
        }
        check_no_namesake(view, guest)?;
        edit.require(Key::name_guard(hash(&guest.facts.name)));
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
            && (named.is_some_and(|it| it != home.name) || !home.takes_guests())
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
            (None, Some(name)) => check_takes(self.host_named(view, name)?, &demand)?,
            (None, None) => match (wish.place_among(view, &[keeper.into()]), wish.place(view)) {
                (Place::At(host), _) | (_, Place::At(host)) => host,
                _ => return Err(demand.fits_nowhere(view)),
            },
        };
        if has_stops {
            view.check_obeys_stops(&host.name)?;
        }
        if is_shunned(&host.name) {
            return Err(demand.fits_nowhere(view));
        }
        let mut record = guest.record.clone();
        record.recovering_on.insert(host.name.clone());
        edit.put(Key::Guest(id), &record);
        edit.touch(Key::HostGuard(host.name.clone()));
        edit.require(Key::Intent(host.name.clone()));
        edit.guard_rules(id, rules);
        Ok((host.name.clone(), in_place.is_some()))
    }

    /// If this fails, an audit does the same.
    async fn release_host(&self, id: GuestId, host: &str) {
        let release = self.store.transact(|edit| {
            if let Some(guest) = edit.view.guests.get(&id) {
                rescues::release(edit, guest, host);
            }
            Ok(())
        });
        let _ = release.await;
    }

    async fn start_recovery(&self, recovery: &Recovery, stops: Option<Stops>) -> Result<Guest> {
        // The file is copied, and then read.
        let usual = 2 * time_to_fill(recovery.rescue.guest.memory_bytes);
        let (peer, budget) = (self.peer_named(&recovery.to)?, usual.max(LONGEST_WORK));
        let call = self.host_client(&peer, budget).recover(recovery.clone(), stops);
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
    async fn entrust_recovered_rules(&self, id: GuestId) -> Result<()> {
        if self.store.view().rules.record(id).is_none() {
            return Ok(());
        }
        self.entrust_rules(id).await.map_err(|problem| {
            Problem::unreachable(format!("the guest has started, but {}", problem.detail))
        })
    }

    /// If this fails, the host's next audit does the same.
    async fn note_recovery(&self, recovery: &Recovery, began: Instant) -> Result<()> {
        let Recovery { rescue, to, generation, .. } = recovery;
        let (id, facts) = (rescue.guest.id, rescue.guest.clone());
        let record = GuestRecord::new(facts, to.clone(), *generation, Life::Live);
        let noted = self.store.transact(|edit| {
            let known = edit.view.guests.get(&id);
            if known.map_or(edit.view.has_grave(id), |known| known.life == Life::Deleted) {
                return Ok(false);
            }
            if known.is_none() && began.elapsed() >= KEEP_AT_LEAST / 2 {
                return Err(Problem::unreachable("it may have been deleted since"));
            }
            if known.is_none_or(|known| known.generation < *generation) {
                edit.put(Key::Guest(id), &record.clone().with_workload_from(edit.view));
                edit.touch(Key::HostGuard(to.clone()));
            }
            Ok(true)
        });
        let noted = noted.await.map_err(|problem| {
            Problem::unreachable(format!("the guest has started, but is not recorded: {problem}"))
        });
        if noted? {
            return Ok(());
        }
        self.host_client(&self.peer_named(to)?, ASK_BUDGET).delete(id).await?;
        Err(Problem::new(Code::NotFound, format!("{} has been deleted", rescue.guest.name)))
    }
}
