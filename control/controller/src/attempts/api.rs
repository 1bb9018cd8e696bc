//! Migrations, as clients start, read and cancel them.

use std::ops::Bound;
use std::time::Duration;

use futures_util::future::join_all;
use stillpoint_api::{
    Code, Filter, Landed, LogEvent, Migration, NewMigration, Outcome, Page, Phase, Problem, Result,
    Size, word,
};
use stillpoint_handoff::{AttemptId, GuestId, Landing, Mark, Side, Verdict};
use stillpoint_protocol::Attempt;
use stillpoint_runstate::moves_of;
use stillpoint_state::attempts::rules::amend;
use stillpoint_state::attempts::{Move, check_times, is_movable};
use stillpoint_state::carried::Subject;
use stillpoint_state::guests::being_recovered;
use stillpoint_state::key::{Key, Pool, hash};
use stillpoint_state::placement::{Demand, Place, Wish, check_takes};
use stillpoint_state::records::{AttemptRecord, Life};
use stillpoint_state::request::{FreshId, reused};
use stillpoint_state::store::Edit;
use stillpoint_state::view::{Stored, View};
use tokio::time::{Instant, sleep};

use crate::Controller;
use crate::paging::{split_cursor, wanted_state};

const PROGRESS_BUDGET: Duration = Duration::from_millis(500);

/// How long a look at a migration waits for the outcome of a switch-over.
const OUTCOME_PATIENCE: Duration = Duration::from_millis(100);

/// How long a call waits for hosts to act on a verdict.
const SETTLING: Duration = Duration::from_secs(1);

const GLANCE: Duration = Duration::from_millis(5);

/// How many destinations are tried when the caller named none.
const MAX_HOSTS: usize = 3;

/// A longer page of a list asks no source, and shows every undecided attempt as `preparing`.
const MAX_ASKED: usize = 200;

/// The first five are of migrations that are under way.
const STATES: [&str; 9] = [
    "in_flight",
    "preparing",
    "copying",
    "final_pause",
    "switching_over",
    "done",
    "committed",
    "aborted",
    "unknown",
];

/// What one call has learnt of destinations.
struct Search<'a> {
    refusals: &'a [(AttemptId, String)],
    /// The same for each try, so that it comes back to the host that it has asked.
    dice: u64,
    /// Hosts, and the runs of their daemons. A move to one that has just restarted must not abort.
    asked: Vec<(String, Option<u64>)>,
}

enum Recorded {
    As(AttemptId),
    NotBeforeAsking(String),
}

/// Whether the guest has gone on from an attempt that an old ledger took for its end.
fn has_turned_up(view: &View, record: &AttemptRecord) -> bool {
    let recoveries = |generation| generation - moves_of(generation);
    let began_at = record.ticket().generation;
    view.guests.get(&record.attempt.guest.id).is_some_and(|guest| {
        guest.life == Life::Live
            && guest.generation > began_at
            && recoveries(guest.generation) == recoveries(began_at)
    })
}

/// Whether nothing more can be expected soon: each host has finished its part, or is silent and
/// does not hold the guest.
fn is_done(view: &View, record: &AttemptRecord) -> bool {
    let decision = &record.decision;
    let is_up = |side| view.host_is(record.host(side), |host| host.is_up());
    let awaits_audit = decision.is_stranded() && is_up(Side::Source);
    !(decision.is_in_transit() || awaits_audit)
        && Side::BOTH.into_iter().all(|side| decision.has_finished(side) || !is_up(side))
}

/// Why it did not simply move the guest, or what it waits for.
fn reason(record: &AttemptRecord) -> Option<String> {
    let (decision, to) = (&record.decision, &record.ticket().to);
    let after =
        |news: String| Some(record.reason.iter().fold(news, |it, why| format!("{it}; {why}")));
    match (decision.verdict(), decision.landed()) {
        (Some(Verdict::Committed), Some(Landing::Destination)) => None,
        (Some(Verdict::Aborted), _) => Some(record.reason_for_abort().into()),
        (_, Some(Landing::Source)) => after(format!("{to} gave the guest back")),
        _ if decision.mark(Side::Destination) == Some(Mark::Dropped) => {
            after(format!("the copy on {to} died before it ran"))
        }
        _ if !decision.is_in_transit() => {
            after(format!("{to} has no trace of the guest, which may have run there"))
        }
        (Some(_), _) => Some(format!("{to} has not yet reported that it took over")),
        (None, _) if decision.is_over() => {
            let waited_for = Side::BOTH.into_iter().filter(|side| !decision.has_finished(*side));
            let hosts: Vec<_> = waited_for.map(|side| record.host(side)).collect();
            after(format!("its outcome waits for word from {}", hosts.join(" or ")))
        }
        (None, _) => None,
    }
}

/// A migration as the ledger knows it.
pub fn describe(view: &View, record: &Stored<AttemptRecord>) -> Migration {
    let (ticket, decision) = (record.ticket(), &record.decision);
    let mut progress = record.progress.clone().unwrap_or_default();
    progress.comparison = record.comparison();
    if is_done(view, record) {
        progress.phase = Phase::Done;
        (progress.time_left_s, progress.throttle_bytes_s) = (None, None);
    } else if decision.is_in_flight() || record.is_undecided() && record.cannot_stop_its_guest() {
        progress.phase = Phase::Preparing;
    } else if decision.verdict() != Some(Verdict::Aborted) || progress.phase == Phase::Done {
        progress.phase = Phase::SwitchingOver;
    }
    Migration {
        id: ticket.attempt.to_string(),
        guest: record.attempt.guest.name.clone(),
        guest_id: record.attempt.guest.id.to_string(),
        from: ticket.from.clone(),
        to: ticket.to.clone(),
        drain: record.drain().map(|id| id.to_string()),
        since: record.began_ms() as f64 / 1e3,
        deadline_s: record.terms.as_ref().map_or(0.0, |terms| terms.deadline.as_secs_f64()),
        last_resort: record.terms.as_ref().and_then(|terms| terms.last_resort),
        elapsed_s: record.elapsed.unwrap_or_else(|| record.since.elapsed()).as_secs_f64(),
        outcome: record.outcome(),
        landed: decision.landed().and_then(|landing| match landing {
            Landing::Source => Some(Landed::Source),
            Landing::Destination => Some(Landed::Destination),
            Landing::Saved | Landing::Lost if has_turned_up(view, record) => None,
            Landing::Saved => Some(Landed::Saved),
            Landing::Lost => Some(Landed::Lost),
            Landing::Unknown => None,
        }),
        reason: reason(record),
        activated: record.has_moved(),
        progress,
    }
}

/// Whether the limits that the `order` names can have given the move its own.
fn has_limits_of(view: &View, first: &AttemptRecord, order: &NewMigration) -> bool {
    let Some(terms) = &first.terms else { return true };
    // The guest's rules may have changed since, or have gone with it.
    let guest = first.attempt.guest.id;
    let may_be_lowered = view.rules.record(guest).is_some()
        || view.guests.get(&guest).is_none_or(|it| it.life == Life::Deleted);
    let fits = |asked| asked == terms.max_blackout || asked > terms.max_blackout && may_be_lowered;
    order.deadline.is_none_or(|asked| asked.0 == terms.deadline)
        && order.max_blackout.is_none_or(|asked| fits(asked.0))
}

impl Controller {
    pub(crate) async fn start_migration(&self, order: NewMigration) -> Result<Migration> {
        check_times(order.deadline.map(|span| span.0), order.max_blackout.map(|span| span.0))?;
        self.caught_up().await?;
        self.recall_first_delivery(&order).await?;
        // The attempts whose destinations have refused the guest, and those hosts.
        let mut refusals: Vec<(AttemptId, String)> = Vec::new();
        let id = loop {
            let (id, is_new) = match (self.record_soon(&order, &refusals).await, refusals.last()) {
                (Ok(recorded), _) => recorded,
                (Err(problem), Some((last, _))) if !problem.outcome_unknown() => break *last,
                (Err(problem), _) => return Err(problem),
            };
            if !is_new || order.to.is_some() || refusals.len() + 1 == MAX_HOSTS {
                break id;
            }
            match self.refuser_of(id).await {
                Some(host) => refusals.push((id, host)),
                None => break id,
            }
        };
        if let Some(request) = order.request_id.as_deref().map(hash) {
            // The move goes on meanwhile, so this takes nothing from its deadline.
            self.hand_to_a_carrier(Subject::Order(request)).await?;
        }
        self.find(&id.to_string(), describe)
    }

    /// The attempt, and whether this call has recorded it.
    async fn record_soon(
        &self,
        order: &NewMigration,
        refusals: &[(AttemptId, String)],
    ) -> Result<(AttemptId, bool)> {
        let mut fresh = FreshId::new(order.request_id.as_deref(), &self.entropy);
        // A repeat then finds the last try by its id.
        fresh.value = refusals.last().map_or(fresh.value, |(last, _)| last.0.saturating_add(1));
        let began = Instant::now();
        let mut search = Search { refusals, dice: self.entropy.draw(), asked: Vec::new() };
        loop {
            let record = |edit: &mut Edit| {
                let may_wait = Instant::now() < began + OUTCOME_PATIENCE;
                self.record_order(edit, order, fresh, &search, may_wait)
            };
            match self.transact_for_client(record).await {
                Ok(Recorded::As(id)) => return Ok((id, id == AttemptId(fresh.value))),
                Ok(Recorded::NotBeforeAsking(host)) => {
                    let boot = self.ask_boot(&host).await;
                    search.asked.push((host, boot));
                }
                // The caller may have seen the last verdict before the hosts have acted on it.
                Err(problem)
                    if problem.code == Code::SwitchingOver && Instant::now() < began + SETTLING =>
                {
                    sleep(GLANCE).await;
                }
                Err(problem) => return Err(problem),
            }
        }
    }

    /// The attempt's destination, if that soon refuses to prepare for the guest.
    async fn refuser_of(&self, id: AttemptId) -> Option<String> {
        let give_up = Instant::now() + SETTLING;
        while self.launching.lock().contains(&id) && Instant::now() < give_up {
            sleep(GLANCE).await;
        }
        // Its abort is shown only once a host has heard of it.
        let is_told = |view: &View| {
            let record = view.attempts.get(&id);
            record.is_none_or(|it| it.blame != Some(Side::Destination) || !it.is_undecided())
        };
        self.store.wait_for(Key::Attempt(id), give_up, is_told).await;
        let view = self.store.view();
        let record = view.attempts.get(&id)?;
        let is_refused = record.blame == Some(Side::Destination)
            && record.decision.verdict() == Some(Verdict::Aborted);
        is_refused.then(|| record.ticket().to.clone())
    }

    fn record_order(
        &self,
        edit: &mut Edit,
        order: &NewMigration,
        fresh: FreshId,
        search: &Search,
        may_wait: bool,
    ) -> Result<Recorded> {
        let (view, refusals) = (edit.view, search.refusals);
        let is_replaced = |id: &AttemptId, record: &AttemptRecord| {
            !record.is_answer && refusals.last().is_some_and(|(refused, _)| refused == id)
        };
        let latest = view.attempts.range(fresh.siblings(AttemptId)).next_back();
        if let Some((id, first)) = latest.filter(|(id, record)| !is_replaced(id, record)) {
            let guest = &first.attempt.guest;
            let same_guest = guest.name == order.guest || order.guest.parse() == Ok(guest.id);
            let same = same_guest && order.to.as_ref().is_none_or(|to| *to == first.ticket().to);
            if !same || !has_limits_of(view, first, order) {
                return Err(reused());
            }
            // The first delivery may be about to try another host, and so give another answer.
            if order.to.is_none() && !first.is_answer && !first.has_moved() {
                fresh.guard(edit);
                amend(edit, &first.attempt, self.wall_ms(), |it| it.is_answer = true)?;
            }
            return Ok(Recorded::As(*id));
        }
        let request = order.request_id.as_deref().map(hash);
        if let Some(request) = request.filter(|_| latest.is_none()) {
            view.check_not_ordered(request, self.wall_ms(), self.config.keep_finished)?;
        }
        let guest = self.guest_named(view, &order.guest)?;
        let (name, bytes, from) =
            (&guest.facts.name, guest.facts.memory_bytes, &view.hosts[&guest.host]);
        if guest.life == Life::Lost {
            let recovering = guest.recovering_on.first().map(|host| being_recovered(name, host));
            return Err(recovering.unwrap_or_else(|| view.lost(guest)));
        }
        if let Some(other) = view.open_attempts(guest.facts.id).find(|other| other.is_undecided()) {
            // Its hosts may have finished it, and be about to say so.
            if other.decision.is_cleared() && may_wait {
                return Err(Problem::new(
                    Code::SwitchingOver,
                    format!("{name} is finishing a move"),
                ));
            }
            let detail =
                format!("{name} is already moving, as migration {}", other.ticket().attempt);
            return Err(Problem::new(Code::AlreadyMigrating, detail));
        }
        if order.to.as_ref() == Some(&from.name) {
            return Err(Problem::invalid(format!("{name} is already on {}", from.name)));
        }
        match view.check_may_move(guest) {
            Err(wait) if wait.code == Code::AlreadyMigrating && may_wait => {
                return Err(Problem::new(Code::SwitchingOver, wait));
            }
            judged => judged?,
        }
        if !from.is_usable() {
            return Err(Problem::unsent(format!("{name} is on {}, which is silent", from.name)));
        }
        if !is_movable(view, guest) {
            let detail = format!("{name} is still starting, or finishing its last move");
            return Err(Problem::new(Code::SwitchingOver, detail));
        }

        view.check_can_remember()?;
        let limits = self.config.limits;
        let at_limit = |what: &str| {
            Problem::new(
                Code::Overloaded,
                format!("{what} has as many migrations as its limit allows"),
            )
        };
        let demand = Demand::of(view, &guest.facts)?;
        let has_refused = |name: &str| refusals.iter().any(|(_, host)| host == name);
        let to = match &order.to {
            Some(to) => check_takes(self.host_named(view, to)?, &demand)?,
            None => match Wish::of(&demand, search.dice)
                .shunning(&has_refused)
                .leaving(from, limits.per_destination)
                .place(view)
            {
                Place::At(host) if !has_refused(&host.name) => host,
                Place::Busy => return Err(at_limit("every host with room")),
                Place::At(_) | Place::NoRoom => {
                    let others = view.hosts.values().filter(|host| host.name != from.name);
                    let no_room = format!("no other host has {} free for {name}", Size(bytes));
                    return Err(demand.fits_none_of(others, no_room));
                }
            },
        };
        for (host, count, limit) in
            [(from, from.outbound, limits.per_source), (to, to.inbound, limits.per_destination)]
        {
            if count >= limit {
                return Err(at_limit(&host.name));
            }
        }
        let asked = search.asked.iter().find(|(host, _)| *host == to.name);
        if asked.is_none() && search.asked.len() < MAX_HOSTS {
            return Ok(Recorded::NotBeforeAsking(to.name.clone()));
        }
        let seat = edit.take_seat(Pool::Fleet, limits.fleet, self.entropy.draw());
        let step = Move {
            id: AttemptId(fresh.value),
            guest,
            to,
            boot: asked.and_then(|(_, boot)| *boot),
            drain: None,
            deadline: order.deadline.map(|span| span.0),
            max_blackout: order.max_blackout.map(|span| span.0),
            last_resort: None,
            shares_link: false,
            seats: vec![seat.ok_or_else(|| at_limit("the fleet"))?],
        };
        fresh.guard(edit);
        request.into_iter().for_each(|request| edit.put(Key::Order(request), &self.wall_ms()));
        self.record_move(edit, step);
        Ok(Recorded::As(AttemptId(fresh.value)))
    }

    fn find<T>(
        &self,
        id: &str,
        read: impl FnOnce(&View, &Stored<AttemptRecord>) -> T,
    ) -> Result<T> {
        let view = self.store.view();
        let record = id.parse().ok().and_then(|id| view.attempts.get(&id));
        Ok(read(&view, record.ok_or_else(|| self.absent(&view, "migration", id))?))
    }

    pub(crate) async fn show_migration(&self, id: &str) -> Result<Migration> {
        self.store.sync().await?;
        let migration = self.with_live_figures(self.find(id, describe)?).await;
        if migration.outcome.is_some() || migration.progress.phase != Phase::SwitchingOver {
            return Ok(migration);
        }
        // The caller may have seen the guest on its destination already.
        let attempt = self.find(id, |_, record| record.ticket().attempt)?;
        let is_decided =
            |view: &View| view.attempts.get(&attempt).is_none_or(|it| !it.is_undecided());
        let until = Instant::now() + OUTCOME_PATIENCE;
        match self.store.wait_for(Key::Attempt(attempt), until, is_decided).await {
            true => Ok(self.with_live_figures(self.find(id, describe)?).await),
            false => Ok(migration),
        }
    }

    /// The ledger gets figures only when the source reports. Until then the source has them.
    async fn with_live_figures(&self, mut migration: Migration) -> Migration {
        if migration.progress.phase == Phase::Done {
            return migration;
        }
        let source = self
            .store
            .view()
            .hosts
            .get(&migration.from)
            .filter(|host| host.is_up())
            .and_then(|host| host.peer());
        if let (Some(source), Ok(id)) = (source, migration.id.parse())
            && let Ok(live) = self.host_client(&source, PROGRESS_BUDGET).progress(id).await
        {
            let known = std::mem::replace(&mut migration.progress, live);
            let figures = &mut migration.progress;
            figures.comparison = figures.comparison.max(known.comparison);
            figures.source_checksum = figures.source_checksum.take().or(known.source_checksum);
            figures.destination_checksum =
                figures.destination_checksum.take().or(known.destination_checksum);
            // Only the ledger says when it is done.
            if figures.phase == Phase::Done || migration.outcome == Some(Outcome::Committed) {
                figures.phase = Phase::SwitchingOver;
            }
        }
        migration
    }

    pub(crate) async fn call_off_migration(&self, id: &str) -> Result<Migration> {
        self.store.sync().await?;
        let Attempt { guest, ticket } = self.find(id, |_, record| record.attempt.clone())?;
        let attempt = ticket.attempt;
        let event = LogEvent::new("migration_cancel_requested").guest(&guest.name, guest.id);
        let (to, migration) = (Some(ticket.to), Some(attempt.to_string()));
        let event = LogEvent { to, migration, ..event.host(&ticket.from) };
        self.call_off_and_log(attempt, &("it was cancelled".to_owned(), None), Some(event)).await?;
        let is_over = |view: &View| {
            view.attempts.get(&attempt).is_none_or(|record| {
                record.decision.verdict() == Some(Verdict::Committed) || is_done(view, record)
            })
        };
        self.store.wait_for(Key::Attempt(attempt), Instant::now() + SETTLING, is_over).await;
        let migration = self.find(id, describe)?;
        match migration.outcome {
            Some(Outcome::Aborted) => Ok(migration),
            Some(Outcome::Committed) => Err(Problem::new(
                Code::TooLate,
                format!("{} has already moved to {}", migration.guest, migration.to),
            )),
            Some(Outcome::Unknown) => Err(Problem::new(
                Code::TooLate,
                format!("it has ended: {}", migration.reason.unwrap_or_default()),
            )),
            None => Err(Problem::unreachable(migration.reason.unwrap_or_default())),
        }
    }

    /// Newest first, unless the query asks for the oldest.
    pub(crate) async fn list_migrations(&self, mut filter: Filter) -> Result<Page<Migration>> {
        let state = wanted_state(&filter, &STATES)?.map(str::to_owned);
        let wants_live = state.as_ref().is_some_and(|state| STATES[..5].contains(&state.as_str()));
        if wants_live {
            filter.limit = Some(filter.limit.unwrap_or(u32::MAX).min(MAX_ASKED as u32));
        }
        let has_state = |migration: &Migration| {
            state.as_ref().is_none_or(|state| match state.as_str() {
                "in_flight" => migration.outcome.is_none(),
                state => {
                    word(&migration.progress.phase) == state || word(&migration.outcome) == state
                }
            })
        };
        let guest_id = filter.guest.as_ref().and_then(|guest| guest.parse::<GuestId>().ok());
        let concerns = |record: &AttemptRecord| {
            let (ticket, guest) = (record.ticket(), &record.attempt.guest);
            filter.host.as_ref().is_none_or(|host| *host == ticket.from || *host == ticket.to)
                && filter
                    .guest
                    .as_ref()
                    .is_none_or(|name| *name == guest.name || guest_id == Some(guest.id))
                && filter
                    .drain
                    .as_ref()
                    .is_none_or(|id| id.parse().is_ok_and(|id| record.drain() == Some(id)))
        };
        let mut page = self
            .page(&filter, |view, after, pager| {
                let end =
                    after.map(split_cursor).transpose()?.map_or(Bound::Unbounded, Bound::Excluded);
                let entries: Box<dyn Iterator<Item = _>> = match filter.oldest_first {
                    Some(true) => Box::new(view.chronicle.range((end, Bound::Unbounded))),
                    _ => Box::new(view.chronicle.range((Bound::Unbounded, end)).rev()),
                };
                pager.fill(
                    entries,
                    |(ms, id)| format!("{ms}.{id}"),
                    |(_, id)| {
                        let record = &view.attempts[id];
                        let wanted = concerns(record) && !(wants_live && is_done(view, record));
                        wanted
                            .then(|| describe(view, record))
                            .filter(|m| wants_live || has_state(m))
                    },
                );
                Ok(())
            })
            .await?;
        if page.items.len() <= MAX_ASKED {
            page.items =
                join_all(page.items.into_iter().map(|item| self.with_live_figures(item))).await;
        }
        page.items.retain(has_state);
        Ok(page)
    }
}
