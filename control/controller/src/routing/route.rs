//! Finds a guest's host, and follows the guest if it moves. For a living guest it reads only the
//! view, so it works while the ledger is down.

use std::time::Duration;

use futures_util::future::try_join_all;
use stillpoint_api::{Code, Problem, Result};
use stillpoint_handoff::GuestId;
use stillpoint_protocol::{COMMAND_BUDGET, Peer};
use stillpoint_state::guests::being_recovered;
use stillpoint_state::key::Key;
use stillpoint_state::records::{GuestRecord, Life};
use stillpoint_state::view::{Stored, View};
use tokio::time::{Instant, sleep, timeout};

use crate::Controller;
use crate::guests::DOUBLE_CHECK;

/// How many `moved_to` hints are followed in a row. Stale ones can form a ring.
const MAX_HOPS: u32 = 4;

/// A call with less time than this would only turn a clear refusal into an unknown outcome.
const LEAST_BUDGET: Duration = Duration::from_millis(100);

/// How long a call that may take long looks for a guest that is between hosts.
const LONGEST_SEARCH: Duration = Duration::from_secs(3);

fn as_sent(problem: Problem, has_left: bool) -> Problem {
    Problem { unsent: problem.unsent && !has_left, ..problem }
}

/// Where the guest most likely is, and the other host of its attempt, if it has one.
fn hosts_of<'a>(view: &'a View, guest: &'a GuestRecord) -> (&'a str, Option<&'a str>) {
    let moving = view.open_attempts(guest.facts.id).find(|it| it.decision.is_in_transit());
    (&guest.host, moving.map(|record| &*record.ticket().to))
}

impl Controller {
    /// By name or id.
    pub(crate) fn guest_named<'a>(
        &self,
        view: &'a View,
        name: &str,
    ) -> Result<&'a Stored<GuestRecord>> {
        let found = match name.parse::<GuestId>() {
            Ok(id) => view.guests.get(&id).filter(|guest| guest.life != Life::Deleted),
            Err(_) => {
                // One that is being booted afresh has passed its name on.
                let is_replaced = |old: &GuestRecord| {
                    old.life == Life::Lost
                        && view.guests_named(name).any(|new| {
                            new.is_successor_of(old.facts.id)
                                || old.successor.as_deref() == Some(&new.facts.id)
                        })
                };
                let mut named = view.guests_named(name).filter(|guest| !is_replaced(guest));
                match (named.next(), named.next()) {
                    (Some(one), Some(other)) => {
                        let (one, other) = (one.facts.id, other.facts.id);
                        let detail = format!("both {one} and {other} are named {name:?}");
                        return Err(match view.is_gathering() {
                            true => Problem::unsent(detail + ", but the hosts are still reporting"),
                            false => Problem::invalid(detail + "; use an id"),
                        });
                    }
                    (only, _) => only,
                }
            }
        };
        found.ok_or_else(|| self.absent(view, "guest", name))
    }

    pub(crate) fn likeliest_host<'a>(&self, view: &'a View, guest: &str) -> Option<&'a str> {
        Some(hosts_of(view, self.guest_named(view, guest).ok()?).0)
    }

    fn whereabouts(&self, id: GuestId, has_left: bool) -> Result<(String, Option<String>)> {
        let view = self.store.view();
        match view.guests.get(&id) {
            Some(guest) if guest.life == Life::Deleted => {
                Err(Problem::new(Code::NotFound, format!("{} has been deleted", guest.facts.name)))
            }
            Some(guest) if guest.life == Life::Lost => Err(view.lost(guest)),
            Some(guest) => {
                let (host, other) = hosts_of(&view, guest);
                Ok((host.to_owned(), other.map(str::to_owned)))
            }
            None if has_left => {
                Err(Problem::unreachable("the ledger has just forgotten the guest"))
            }
            None => Err(self.absent(&view, "guest", &id.to_string())),
        }
    }

    /// Brings the view up to date `within` so long, or refuses with `doubt`.
    pub(crate) async fn double_check(&self, within: Duration, doubt: &str) -> Result<()> {
        timeout(within, self.store.sync()).await.map_err(|_| Problem::unsent(doubt))??;
        self.check_bearer_again()
    }

    /// A recovered guest runs before the ledger records it, so only the hosts that were chosen for it
    /// can say that it is still lost.
    pub async fn check_not_recovered(&self, id: GuestId, within: Duration) -> Result<()> {
        let (name, hosts) = match self.store.view().guests.get(&id) {
            Some(guest) => (guest.facts.name.clone(), guest.recovering_on.clone()),
            None => return Ok(()),
        };
        let ask = |host: String| async {
            let shown = async { self.host_client(&self.peer_named(&host)?, within).show(id).await };
            match shown.await {
                Err(problem) if problem.code == Code::NotHere => Ok(()),
                _ => Err(being_recovered(&name, host)),
            }
        };
        try_join_all(hosts.into_iter().map(ask)).await.map(drop)
    }

    /// Makes `call` on the host that has the guest. It tries again only after an answer that shows
    /// that the call did nothing, and never answers `not_here`.
    pub(crate) async fn follow<T, F: Future<Output = Result<T>>>(
        &self,
        id: GuestId,
        deadline: Instant,
        call: impl Fn(Peer, Duration) -> F,
    ) -> Result<T> {
        let search_ends = (deadline - LEAST_BUDGET).min(Instant::now() + LONGEST_SEARCH);
        let (mut hint, mut hops, mut pause) = (None, 0, Duration::from_millis(1));
        // The network may serve a refused call a second time, so only a call that never left is unsent.
        let (mut has_left, mut has_tried_other) = (false, false);
        loop {
            let found = match self.whereabouts(id, has_left) {
                // Another controller may have just acknowledged its deletion.
                Err(problem) if problem.code == Code::Lost => {
                    let left =
                        || search_ends.saturating_duration_since(Instant::now()).min(DOUBLE_CHECK);
                    let doubt = "the ledger does not say whether it is lost or deleted";
                    let checked = async {
                        self.double_check(left(), doubt).await?;
                        self.check_not_recovered(id, left()).await
                    };
                    checked.await.and_then(|()| self.whereabouts(id, has_left))
                }
                found => found,
            };
            let (placed, heading) = found.map_err(|problem| as_sent(problem, has_left))?;
            let host: String = hint.take().unwrap_or_else(|| placed.clone());
            let outcome = async {
                let peer = self.peer_named(&host).map_err(Problem::unsent)?;
                self.check_not_retired(&host).await?;
                self.have_judged_by(&peer, deadline.min(Instant::now() + COMMAND_BUDGET)).await?;
                let budget = deadline.saturating_duration_since(Instant::now());
                self.unless_silent(&host, budget, call(peer, budget)).await
            };
            let outcome = outcome.await;
            has_left |= !outcome.as_ref().is_err_and(|problem| problem.unsent);
            let refusal = match outcome {
                Err(problem) if matches!(problem.code, Code::NotHere | Code::NotFound) => {
                    hint = problem.moved_to.or(heading).filter(|next| *next != host);
                    if host == placed && (hint.is_none() || pause > Duration::from_millis(50)) {
                        self.suspect(&host);
                    }
                    Problem::unreachable(format!(
                        "the guest is not on {placed}, and has not been found elsewhere yet"
                    ))
                }
                Err(problem) if problem.code == Code::SwitchingOver => problem,
                // The guest may run on its destination, unknown to a ledger that is away.
                Err(problem)
                    if problem.unsent
                        && host == placed
                        && !has_tried_other
                        && heading.is_some() =>
                {
                    (hint, has_tried_other) = (heading, true);
                    problem
                }
                Err(problem)
                    if problem.unsent
                        && !self.whereabouts(id, has_left).is_ok_and(|(now, _)| now == host) =>
                {
                    problem
                }
                outcome => return outcome.map_err(|problem| as_sent(problem, has_left)),
            };
            hops += 1;
            if hint.is_none() || hops > MAX_HOPS {
                (hint, hops) = (None, 0);
                let has_news = |view: &View| {
                    view.guests.get(&id).is_none_or(|guest| {
                        hosts_of(view, guest).0 != placed
                            || matches!(guest.life, Life::Lost | Life::Deleted)
                    })
                };
                self.store
                    .wait_for(Key::Guest(id), search_ends.min(Instant::now() + pause), has_news)
                    .await;
                pause = (pause * 2).min(Duration::from_millis(200));
            }
            if Instant::now() >= search_ends {
                return Err(as_sent(refusal, has_left));
            }
        }
    }

    /// Cuts a long call short if its host is, or falls, silent.
    pub async fn unless_silent<T>(
        &self,
        host: &str,
        budget: Duration,
        call: impl Future<Output = Result<T>>,
    ) -> Result<T> {
        if budget <= COMMAND_BUDGET {
            return call.await;
        }
        let silence = async {
            let is_silent = |view: &View| !view.host_is(host, |host| host.is_up());
            self.store
                .wait_for(Key::Host(host.to_owned()), Instant::now() + budget, is_silent)
                .await;
            sleep(COMMAND_BUDGET).await;
        };
        tokio::select! {
            biased;
            outcome = call => outcome,
            () = silence => Err(Problem::unreachable(format!("{host} is silent"))),
        }
    }
}
