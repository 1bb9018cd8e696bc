//! A controller's connections to all members, and the choice among them.

use std::error::Error;
use std::sync::Arc;
use std::time::Duration;

use futures_util::future::select_all;
use stillpoint_ledger::{Condition, LedgerError, Result};
use tokio::sync::watch;
use tokio::time::{sleep, timeout};
use tonic::Code;

use crate::connection::{Connection, Health, Route};
use crate::layout::Layout;
use crate::leadership::Leadership;
use crate::proto::{ALARM_LIST, Alarm};
use crate::shunning::{Comparison, Verdict};
use crate::trust::{self, Doubt};
use crate::witnesses::Witnesses;

const CHECK_EVERY: Duration = Duration::from_millis(100);
/// A follower gets no requests while the leader serves, so it is checked this much later.
const FOLLOWERS_REST: Duration = Duration::from_millis(400);
/// A member that says nothing for this long gets no more requests.
const CHECK_TIME: Duration = Duration::from_millis(500);
/// Its connection is kept for this many times as long, because trust is lost with it.
const MISSED_CHECKS: usize = 12;
const RECONNECT_AFTER: Duration = Duration::from_millis(200);

/// How long a request waits for some member to be fit to serve.
const CHOICE_TIME: Duration = Duration::from_secs(10);
/// Enough for a slow member to connect, knock and be answered.
const SPREAD_TIME: Duration = Duration::from_secs(3);
/// How long a request may still take once its member or its leader has been replaced.
const GRACE: Duration = Duration::from_millis(100);

/// How long a member that holds another store is left alone, before it is compared again.
const SHUNNING_TIME: Duration = Duration::from_secs(10);
const UNVOUCHED: &str = "it has yet to be matched with a majority of the members, and vouched for";
const ANOTHER_STORE: &str = "it holds another store than other members do";

/// A trusted connection to a member that can serve.
#[derive(Clone)]
pub(crate) struct Seat {
    pub connection: Arc<Connection>,
    health: Health,
}

/// Why a member has no seat.
#[derive(Clone)]
struct Unseated {
    error: LedgerError,
    /// It serves, and may have a seat at any moment.
    is_unvouched: bool,
}

impl Unseated {
    fn unvouched(url: &str) -> Self {
        Self { error: unavailable(format!("{url}: {UNVOUCHED}")), is_unvouched: true }
    }
}

impl From<LedgerError> for Unseated {
    fn from(error: LedgerError) -> Self {
        Self { error, is_unvouched: false }
    }
}

pub(crate) struct Session {
    pub layout: Layout,
    pub leadership: Leadership,
    pub routes: Vec<Route>,
    /// For each member, its seat or why it has none.
    seats: watch::Sender<Vec<Result<Seat, Unseated>>>,
    comparison: Comparison,
    witnesses: Witnesses,
    /// Why etcd refuses the watch, while it does.
    watch_refusal: watch::Sender<Option<String>>,
}

/// The leader of the newest term if it can be had, since that saves a hop.
fn best(seats: &[Result<Seat, Unseated>]) -> Option<&Seat> {
    seats.iter().flatten().max_by_key(|seat| (seat.health.term, seat.health.is_leader))
}

fn errors(seats: &[Result<Seat, Unseated>]) -> impl Iterator<Item = &LedgerError> {
    seats.iter().filter_map(|seat| Some(&seat.as_ref().err()?.error))
}

fn reasons(seats: &[Result<Seat, Unseated>]) -> String {
    errors(seats).map(reason).collect::<Vec<_>>().join("; ")
}

fn is_unvouched(seat: &Result<Seat, Unseated>) -> bool {
    seat.as_ref().is_err_and(|it| it.is_unvouched)
}

impl Session {
    pub fn new(layout: Layout, routes: &[Route]) -> Self {
        let unseated = |route| Err(at(route, unavailable("not connected yet")).into());
        let seats = watch::Sender::new(routes.iter().map(unseated).collect());
        let (comparison, witnesses) =
            (Comparison::new(routes.len(), layout.own_keys()), Witnesses::new(routes));
        let (leadership, watch_refusal) = Default::default();
        Self {
            layout,
            leadership,
            routes: routes.to_vec(),
            seats,
            comparison,
            witnesses,
            watch_refusal,
        }
    }

    pub async fn choose(&self) -> Result<Seat> {
        let mut seats = self.seats.subscribe();
        let is_final = |seat: &Result<Seat, Unseated>| {
            matches!(seat, Ok(_) | Err(Unseated { error: LedgerError::Invalid(_), .. }))
        };
        let _ = timeout(CHOICE_TIME, seats.wait_for(|seats| seats.iter().any(is_final))).await;
        let seats = seats.borrow();
        best(&seats).cloned().ok_or_else(|| {
            let invalid = errors(&seats).find(|error| matches!(error, LedgerError::Invalid(_)));
            invalid.cloned().unwrap_or_else(|| unavailable(reasons(&seats)))
        })
    }

    pub fn condition(&self) -> Condition {
        let seats = self.seats.borrow();
        let unseated = Some(reasons(&seats)).filter(|reasons| !reasons.is_empty());
        let trouble = best(&seats).and_then(|_| self.leadership.finding()).or(unseated);
        let trouble = self.watch_refusal.borrow().clone().or(trouble);
        let has_alarm = seats.iter().flatten().any(|seat| seat.health.has_alarm);
        let usable = seats.iter().flatten().count();
        Condition { members: seats.len(), usable, has_alarm, trouble }
    }

    /// An outage is told by the seats. A refusal shows nowhere else, and only an operator ends it.
    pub fn note_watch(&self, outcome: Result<(), &LedgerError>) {
        let refusal = match outcome {
            Ok(()) => None,
            Err(LedgerError::Invalid(cause)) => Some(format!("cannot watch all keys: {cause}")),
            Err(_) => return,
        };
        let before = self.watch_refusal.send_replace(refusal.clone());
        if let Some(refusal) = refusal.filter(|it| before.as_ref() != Some(it)) {
            tracing::error!("{refusal}");
        }
    }

    pub fn seats(&self) -> Vec<Seat> {
        self.seats.borrow().iter().flatten().cloned().collect()
    }

    /// Each member whose store matches a majority's, with whether it has a seat. Those come first.
    pub fn voters(&self) -> Vec<(Arc<Connection>, bool)> {
        let seated = self.seats().into_iter().map(|seat| (seat.connection, true));
        let witnesses = self.comparison.matching_from(self.routes.len());
        seated.chain(witnesses.into_iter().map(|connection| (connection, false))).collect()
    }

    pub fn route(&self, url: &str) -> Option<Route> {
        self.witnesses.route(url)
    }

    /// Gives a majority of the connections a moment to be trusted, and any other that is about to be.
    /// The incarnation ends when the trusted ones have all been lost.
    pub async fn spread_trust(&self) {
        let is_spread = |seats: &Vec<Result<Seat, Unseated>>| {
            seats.iter().flatten().count() * 2 > seats.len() && !seats.iter().any(is_unvouched)
        };
        let _ = timeout(SPREAD_TIME, self.seats.subscribe().wait_for(is_spread)).await;
    }

    /// Runs `work` until its seat is replaced. etcd tells nobody when an election has dropped a
    /// request, and a frozen member closes nothing, so either would otherwise be a long wait.
    pub async fn while_seated<T>(
        &self,
        seat: &Seat,
        work: impl Future<Output = Result<T>>,
    ) -> Result<T> {
        let is_replaced = |seats: &Vec<Result<Seat, Unseated>>| {
            let is_ours = |other: &Seat| Arc::ptr_eq(&other.connection, &seat.connection);
            best(seats).is_some_and(|best| {
                best.health.term > seat.health.term || !seats.iter().flatten().any(is_ours)
            })
        };
        let replaced = async {
            let _ = self.seats.subscribe().wait_for(is_replaced).await;
            sleep(GRACE).await;
        };
        tokio::select! {
            biased;
            outcome = work => outcome,
            () = replaced => Err(unavailable("etcd changed its leader, or a member fell silent")),
        }
    }

    /// Keeps one member connected, for ever.
    pub async fn attend(&self, member: usize, route: Route) {
        let publish =
            |seat: Result<Seat>| self.publish(member, seat.map_err(|e| at(&route, e).into()));
        loop {
            let ended = match route.connect().await {
                Ok(connection) => self.keep(member, Arc::new(connection), &publish).await,
                Err(error) => unavailable(format!("{error:#}")),
            };
            self.comparison.leave(member);
            publish(Err(ended));
            sleep(RECONNECT_AFTER).await;
        }
    }

    pub async fn attend_witnesses(&self) {
        self.witnesses.attend(&self.comparison).await;
    }

    /// Earns trust for a connection, and publishes its health until it ends.
    async fn keep(
        &self,
        member: usize,
        connection: Arc<Connection>,
        publish: &impl Fn(Result<Seat>),
    ) -> LedgerError {
        let (mut is_trusted, mut was_silent) = (false, false);
        loop {
            let health = match check(&connection, publish, &mut was_silent).await {
                Ok(health) => health,
                Err(error) => return error,
            };
            let verdict = self.comparison.verdict(member);
            if !health.can_serve() {
                let lack = if health.is_learner { "it is a learner" } else { "it has no leader" };
                publish(Err(unavailable(lack)));
            } else if verdict == Verdict::Outvoted {
                is_trusted = false;
                tracing::error!("{}: {ANOTHER_STORE}, and is not used", connection.url);
                publish(Err(unavailable(ANOTHER_STORE)));
                let _ = timeout(SHUNNING_TIME, self.comparison.cleared(member)).await;
                self.comparison.leave(member);
            } else if was_silent {
                if is_in_majority(&connection).await {
                    was_silent = false;
                    continue;
                }
            } else if is_trusted && verdict == Verdict::Matches {
                publish(Ok(Seat { connection: connection.clone(), health }));
            } else {
                self.publish(member, Err(Unseated::unvouched(&connection.url)));
                match self.admit(member, &connection, health, is_trusted).await {
                    Ok(true) => is_trusted = true,
                    Ok(false) => sleep(CHECK_EVERY).await,
                    Err(error) => return error,
                }
                continue;
            }
            sleep(CHECK_EVERY).await;
            let is_needed = |seats: &Vec<Result<Seat, Unseated>>| {
                let leads = |seat: &Seat| seat.health.is_leader;
                seats[member].as_ref().map_or(true, leads) || !best(seats).is_some_and(leads)
            };
            let _ = timeout(FOLLOWERS_REST, self.seats.subscribe().wait_for(is_needed)).await;
        }
    }

    /// False if its store is not known to match a majority's, or if nobody has vouched for it yet.
    async fn admit(
        &self,
        member: usize,
        connection: &Arc<Connection>,
        health: Health,
        is_trusted: bool,
    ) -> Result<bool> {
        let no_writes = |_| unavailable("it takes no writes");
        let knock = timeout(CHOICE_TIME, trust::knock(connection, &self.layout)).await;
        let knocked_at = knock.map_err(no_writes)??;
        self.comparison.count_among(self.witnesses.discover(connection).await?);
        // After the knock: a member that is ahead skips entries, and differs only once it applies one.
        let verdicts = self.comparison.enter(member, connection).await;
        let has_used_another_store = self.unseat_unmatched(&verdicts);
        if verdicts[member] != Verdict::Matches {
            return Ok(false);
        }
        if has_used_another_store {
            let doubt =
                timeout(CHOICE_TIME, trust::cast_doubt(connection, Doubt::Divergence, health.term))
                    .await;
            doubt.map_err(no_writes)??;
        }
        if is_trusted {
            return Ok(true);
        }
        let can_answer = || best(&self.seats.borrow()).is_some();
        let earn = trust::earn(connection, &self.layout, knocked_at, can_answer);
        Ok(timeout(CHOICE_TIME, earn).await.ok().transpose()?.is_some())
    }

    /// At once, since their own checks may be slow. Returns whether any of them was outvoted.
    fn unseat_unmatched(&self, verdicts: &[Verdict]) -> bool {
        let mut was_any_outvoted = false;
        for (member, verdict) in verdicts.iter().enumerate() {
            let Some(Ok(seat)) = self.seats.borrow().get(member).cloned() else { continue };
            let url = &seat.connection.url;
            let unseated = match verdict {
                Verdict::Matches => continue,
                Verdict::Unknown => Unseated::unvouched(url),
                Verdict::Outvoted => unavailable(format!("{url}: {ANOTHER_STORE}")).into(),
            };
            was_any_outvoted |= *verdict == Verdict::Outvoted;
            self.publish(member, Err(unseated));
        }
        was_any_outvoted
    }

    fn publish(&self, member: usize, new: Result<Seat, Unseated>) {
        self.seats.send_if_modified(|seats| {
            let old = std::mem::replace(&mut seats[member], new);
            match (&old, &seats[member]) {
                (Ok(old), Ok(new)) => {
                    if new.health.has_alarm && !old.health.has_alarm {
                        let url = &new.connection.url;
                        tracing::error!("{url}: etcd has raised an alarm: NOSPACE or CORRUPT");
                    }
                    old.health != new.health
                }
                (Ok(_), Err(Unseated { error, .. })) => {
                    tracing::warn!("an etcd member cannot serve: {}", reason(error));
                    true
                }
                (Err(_), Ok(_) | Err(Unseated { error: LedgerError::Invalid(_), .. })) => true,
                (Err(_), Err(_)) => is_unvouched(&old),
            }
        });
    }
}

/// Before 3.4.42, 3.5.28 and 3.6.9, a leader that was paused and replaced can answer a linearizable
/// read from its old store. Listing the alarms goes through the log, changes nothing, and works under any alarm.
async fn is_in_majority(connection: &Connection) -> bool {
    // An election drops a request without a word, so a slow one is joined by others.
    let ask = |earlier| {
        Box::pin(async move {
            sleep(CHECK_TIME * earlier).await;
            connection.call(Alarm { action: ALARM_LIST, ..Alarm::default() }).await
        })
    };
    let tries = MISSED_CHECKS as u32;
    matches!(timeout(CHECK_TIME * tries, select_all((0..tries).map(ask))).await, Ok((Ok(_), ..)))
}

async fn check(
    connection: &Connection,
    publish: &impl Fn(Result<Seat>),
    was_silent: &mut bool,
) -> Result<Health> {
    let silent = || unavailable("it has gone silent");
    let mut health = std::pin::pin!(connection.health());
    let mut missed = 0;
    while missed < MISSED_CHECKS {
        let replies = connection.replies();
        match timeout(CHECK_TIME, &mut health).await {
            Ok(health) => return health.map_err(failure),
            // A member that answers other calls is only busy.
            Err(_) if connection.replies() > replies => missed = 0,
            Err(_) => {
                (missed, *was_silent) = (missed + 1, true);
                publish(Err(silent()));
            }
        }
    }
    Err(silent())
}

pub(crate) fn unavailable(reason: impl Into<String>) -> LedgerError {
    LedgerError::Unavailable(reason.into())
}

fn reason(error: &LedgerError) -> String {
    match error {
        LedgerError::Unavailable(reason) => reason.clone(),
        other => other.to_string(),
    }
}

fn at(route: &Route, error: LedgerError) -> LedgerError {
    match error {
        LedgerError::Unavailable(reason) => unavailable(format!("{}: {reason}", route.url)),
        other => other,
    }
}

/// Sorts etcd's errors. Unless it refused the request outright, a write may have happened.
pub fn failure(status: tonic::Status) -> LedgerError {
    let deepest = std::iter::successors(status.source(), |&cause| cause.source()).last();
    let message = deepest.map_or_else(|| status.message().to_owned(), ToString::to_string);
    match status.code() {
        Code::InvalidArgument | Code::PermissionDenied | Code::Unauthenticated => {
            LedgerError::Invalid(format!("etcd refuses: {message}"))
        }
        _ => unavailable(message),
    }
}
