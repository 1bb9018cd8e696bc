//! Asks the hosts what they have of a lost guest.
//!
//! A start is the one step at which a wrong ledger could run a guest twice. So the ledger only ever
//! refuses it, and what allows it is the word of each host that may have the guest, or its fence.

use std::collections::{BTreeMap, BTreeSet};
use std::future::ready;
use std::time::Duration;

use futures_util::{StreamExt, stream};
use parking_lot::Mutex;
use stillpoint_api::{Code, Problem, Result, snapshot_host};
use stillpoint_handoff::{AttemptId, Era, GuestId};
use stillpoint_ledger::Revision;
use stillpoint_protocol::{RescueReport, Traces};
use stillpoint_runstate::{is_same_recovery, recovered_generation};
use stillpoint_state::records::{GuestRecord, Life};
use stillpoint_state::view::View;

use super::acquaintances::FEW_HOSTS;
use super::snapshots::HOSTS_AT_ONCE;
use super::stops::Copies;
use crate::Controller;

pub(super) const ASK_BUDGET: Duration = Duration::from_secs(3);
const MAX_NAMED: usize = 20;

/// What the hosts know of one guest. Those that know nothing are left out.
#[derive(Default)]
pub struct Survey {
    pub traces: BTreeMap<String, Traces>,
    /// With the cause.
    pub unanswered: BTreeMap<String, Problem>,
    /// Those that were not asked, since they are fenced.
    pub off: BTreeSet<String>,
    /// Those that cannot have the guest, may have a copy of its stops, and did not answer.
    pub silent_keepers: BTreeSet<String>,
    /// Those that have nothing of the guest, but perhaps a copy of its stops.
    pub blank: BTreeSet<String>,
    /// Its host died in its create, and has provably told no other of its stops.
    pub was_never_copied: bool,
    /// About how many hosts it has called.
    pub asked: usize,
}

/// The hosts that were blank in earlier surveys. None of them can get the guest before its record or
/// the ledger's era changes, so they need not all be up at once.
#[derive(Default)]
pub(super) struct Blanks {
    as_of: Option<(Era, Revision, GuestRecord)>,
    /// When the record last changed in a way that matters.
    since: Revision,
    hosts: BTreeSet<String>,
}

impl Blanks {
    /// Returns since when a host's answer holds.
    pub fn review(&mut self, guest: &GuestRecord, (era, revision): (Era, Revision)) -> Revision {
        let holds = |(then, written, old): (Era, Revision, GuestRecord)| {
            // These are only for reports.
            let GuestRecord { is_loss_untold, may_return_off, .. } = *guest;
            let is_noted =
                old != *guest && *guest == GuestRecord { is_loss_untold, may_return_off, ..old };
            then == era && (written == revision || is_noted)
        };
        if !self.as_of.replace((era, revision, guest.clone())).is_some_and(holds) {
            (self.since, self.hosts) = (revision, BTreeSet::new());
        }
        self.since
    }

    /// Read the era and the guest's record before the survey.
    pub fn complete(&mut self, survey: &mut Survey, guest: &GuestRecord, at: (Era, Revision)) {
        self.review(guest, at);
        self.hosts.retain(|host| !survey.traces.contains_key(host));
        self.hosts.extend(survey.blank.iter().cloned());
        let is_silent = |host: &String, cause: &mut Problem| {
            cause.code == Code::Unreachable && self.hosts.contains(host)
        };
        survey.silent_keepers.extend(survey.unanswered.extract_if(.., is_silent).map(|it| it.0));
    }
}

/// The [`Blanks`] of the recoveries that were refused for a silent host. In a rollout some host always
/// is silent, so a repeat goes on from there.
#[derive(Default)]
pub struct Recollections(Mutex<BTreeMap<GuestId, Blanks>>);

impl Recollections {
    /// In all, which bounds the memory.
    const MAX_HOSTS: usize = 1 << 20;

    fn complete(&self, view: &View, survey: &mut Survey, guest: &GuestRecord, at: (Era, Revision)) {
        let all = &mut *self.0.lock();
        all.retain(|id, _| view.guests.get(id).is_some_and(|it| it.life == Life::Lost));
        let mut blanks = all.remove(&guest.facts.id).unwrap_or_default();
        let has_silences = !survey.unanswered.is_empty();
        blanks.complete(survey, guest, at);
        let kept: usize = all.values().map(|it| it.hosts.len()).sum();
        if has_silences && kept + blanks.hosts.len() <= Self::MAX_HOSTS {
            all.insert(guest.facts.id, blanks);
        }
    }
}

/// A saved copy that nothing speaks against.
#[derive(PartialEq)]
pub struct Choice {
    pub keeper: String,
    pub rescue: RescueReport,
    pub claimed: u64,
    pub generation: u64,
}

impl Survey {
    /// A daemon may have died before it noted the start, but only that claim gave the `generation`.
    pub fn has_served(&self, request_id: &str, generation: u64) -> bool {
        self.traces.values().any(|traces| {
            traces.recovered_by.as_deref() == Some(request_id)
                || traces.claimed_by.as_deref() == Some(request_id)
                    && is_same_recovery(traces.claimed, generation)
        })
    }

    /// Until its start is noted, only the keeper of the copy knows whose recovery that was.
    pub fn check_knows_recovery(&self, guest: &GuestRecord, excused: &[String]) -> Result<()> {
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

    pub fn copies_of_stops(&self) -> Copies<'_> {
        let kept = self.traces.iter().filter_map(|(host, it)| Some((&**host, it.stops.as_ref()?)));
        Copies(kept.collect())
    }

    pub fn check_runs_nowhere(&self, guest: &GuestRecord, excused: &[String]) -> Result<()> {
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
        Ok(())
    }

    pub fn choose(&self, guest: &GuestRecord, excused: &[String]) -> Result<Choice> {
        self.check_runs_nowhere(guest, excused)?;
        let name = &guest.facts.name;
        let rescues = self.traces.iter().flat_map(|(host, traces)| {
            traces.rescues.iter().map(move |rescue| (host, traces.claimed, rescue))
        });
        let Some((keeper, claimed, rescue)) =
            rescues.max_by_key(|(.., it)| (it.generation, it.epoch))
        else {
            let keeper = guest.rescued.as_deref().and_then(snapshot_host);
            let detail = match keeper.filter(|host| self.off.contains(*host)) {
                Some(host) => format!("the saved copy of {name} is on {host}, which is off"),
                None => format!("no host that answers has an unused saved copy of {name}"),
            };
            return Err(Problem::new(Code::Lost, detail));
        };
        let outdated_below = self.traces.values().map(|traces| traces.outdated_below);
        // The attempt's own destination may have been recorded, as the next generation.
        if outdated_below.fold(guest.generation.saturating_sub(1), u64::max) > rescue.generation
            || rescue.guest.edition() < guest.facts.edition()
        {
            return Err(Problem::new(
                Code::TooLate,
                format!(
                    "{name} has moved, or been changed or recovered, since {0} was saved. To start a new guest \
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

impl Controller {
    /// For a caller's recovery: a [survey](Self::survey), with what the earlier ones have found.
    pub(super) async fn survey_further(
        &self,
        guest: &GuestRecord,
        is_skipped: impl Fn(&str) -> bool,
    ) -> Result<Survey> {
        let stands = |view: &View| {
            let stored = view.guests.get(&guest.facts.id).filter(|it| it.record == *guest)?;
            Some((self.store.era(view), stored.revision))
        };
        self.caught_up().await?;
        let before = stands(&self.store.view());
        let mut survey = self.survey(guest, is_skipped).await?;
        let view = self.store.view();
        if let Some(at) = before.filter(|_| before == stands(&view) && guest.life == Life::Lost) {
            self.recollections.complete(&view, &mut survey, guest, at);
        }
        Ok(survey)
    }

    /// Asks each host that may have the guest and is not known to be off, silent or not. Unless the
    /// guest has lived in this era, that is every host that is not retired. It asks by name too, since
    /// a ledger that forgets may not know of a successor.
    pub(super) async fn survey(
        &self,
        guest: &GuestRecord,
        is_skipped: impl Fn(&str) -> bool,
    ) -> Result<Survey> {
        self.survey_among(guest, None, is_skipped).await
    }

    /// The same, for a guest that may be one of very many. Its record has stood in that era since that
    /// revision.
    pub(super) async fn survey_for_restart(
        &self,
        guest: &GuestRecord,
        (era, since): (Era, Revision),
    ) -> Result<Survey> {
        let is_wide =
            |view: &View| view.hosts.len() > FEW_HOSTS && view.may_have(guest, era).is_none();
        let mut narrowed = None;
        if is_wide(&self.store.view()) {
            narrowed =
                Some((era, Box::pin(self.who_may_know(guest.facts.id, (era, since))).await?));
        }
        self.survey_among(guest, narrowed, |_| false).await
    }

    /// `narrowed` has the only hosts that may know of the guest in that era, but for its own.
    async fn survey_among(
        &self,
        guest: &GuestRecord,
        narrowed: Option<(Era, BTreeSet<String>)>,
        is_skipped: impl Fn(&str) -> bool,
    ) -> Result<Survey> {
        self.caught_up().await?;
        let (era, mut suspects, mut hosts) = {
            let view = self.store.view();
            let era = self.store.era(&view);
            let all = || match narrowed.filter(|(then, _)| *then == era) {
                Some((_, hosts)) => &hosts | &view.haunts_of(guest),
                None => view.hosts.keys().cloned().collect(),
            };
            let haunts = view.haunts_of(guest).into_iter();
            let neighbours = haunts.flat_map(|host| view.neighbours(&host)).map(|it| it.name);
            (era, view.may_have(guest, era).unwrap_or_else(all), BTreeSet::from_iter(neighbours))
        };
        suspects.retain(|host| !is_skipped(host));
        hosts.retain(|host| !is_skipped(host));
        hosts.extend(suspects.iter().cloned());
        let mut survey = Survey { asked: hosts.len(), ..Survey::default() };
        self.ask_for_traces(&mut survey, guest, &hosts, era).await;
        // The neighbours may have changed since the stops were copied.
        let keepers = survey.copies_of_stops().keepers();
        let further = keepers.difference(&hosts).filter(|host| !is_skipped(host));
        self.ask_for_traces(&mut survey, guest, &further.cloned().collect(), era).await;
        // The others were asked only for their copies of its stops, but may have witnessed its deletion.
        let is_bystander = |host: &String, cause: &mut Problem| {
            !suspects.contains(host) && cause.code != Code::NotFound
        };
        let bystanders = survey.unanswered.extract_if(.., is_bystander);
        survey.silent_keepers.extend(bystanders.map(|(host, _)| host));
        // An order to start the guest may still be on its way to these.
        self.store.view().haunts_of(guest).iter().for_each(|host| _ = survey.blank.remove(host));
        survey.was_never_copied =
            survey.copies_of_stops().newest().is_none() && self.was_never_copied(guest).await;
        Ok(survey)
    }

    /// A daemon that has run since before the create would still have any copy that it has taken.
    /// Nobody knows which neighbours the guest's host had, so all hosts must be such.
    async fn was_never_copied(&self, guest: &GuestRecord) -> bool {
        let Some((incarnation, revision, hosts)) = guest.creation.as_ref().and_then(|it| it.after)
        else {
            return false;
        };
        let witnesses = {
            let view = self.store.view();
            let others = view.hosts.values().filter(|it| it.name != guest.host && it.is_up());
            let others = others.filter_map(|host| {
                let record = host.record.as_ref().filter(|it| it.revision <= revision)?;
                Some((host.peer()?, record.boot))
            });
            let witnesses = Vec::from_iter(others);
            if view.incarnation != incarnation || hosts < 2 || witnesses.len() + 1 != hosts {
                return false;
            }
            witnesses
        };
        let has_had_none = |(peer, boot)| async move {
            let host = self.host_client(&peer, ASK_BUDGET);
            host.traces(guest.facts.id, None, None).await.is_ok_and(|it| it.stops.is_none())
                && host.time().await.is_ok_and(|it| it.boot == boot)
        };
        stream::iter(witnesses).map(has_had_none).buffered(HOSTS_AT_ONCE).all(ready).await
    }

    async fn ask_for_traces(
        &self,
        survey: &mut Survey,
        guest: &GuestRecord,
        hosts: &BTreeSet<String>,
        era: Era,
    ) {
        let (facts, mut peers) = (&guest.facts, Vec::new());
        let fruitless = &{
            let view = self.store.view();
            for host in hosts.iter().filter_map(|name| view.hosts.get(name)) {
                match host.is_off(era) {
                    _ if host.intent.retired => {}
                    true => _ = survey.off.insert(host.name.clone()),
                    false => peers.push((host.name.clone(), host.peer())),
                }
            }
            fruitless_moves(&view, facts.id)
        };
        let ask = |(name, peer)| async move {
            let traces = match peer {
                Some(peer) => {
                    self.host_client(&peer, ASK_BUDGET)
                        .traces(facts.id, Some(facts.name.clone()), Some(fruitless.clone()))
                        .await
                }
                None => Err(Problem::unsent("it has not reported to this ledger")),
            };
            (name, traces)
        };
        let mut answers = stream::iter(peers).map(ask).buffered(HOSTS_AT_ONCE);
        while let Some((host, mut answer)) = answers.next().await {
            if let Ok(traces) = &mut answer {
                // Neither says anything of this guest.
                traces.stops_kept_for = None;
                let is_unread = std::mem::take(&mut traces.are_stops_unread);
                survey.silent_keepers.extend(is_unread.then(|| host.clone()));
            }
            let is_blank = |it: &Traces| Traces { stops: None, ..it.clone() } == Traces::default();
            survey.blank.extend(answer.as_ref().is_ok_and(is_blank).then(|| host.clone()));
            match answer {
                Ok(traces) if traces == Traces::default() => {}
                Ok(traces) => drop(survey.traces.insert(host, traces)),
                Err(problem) => drop(survey.unanswered.insert(host, problem)),
            }
        }
    }
}
