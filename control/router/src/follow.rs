//! Follows a guest that moves.

use std::time::Duration;

use stillpoint_api::{Code, Problem, Result};
use stillpoint_handoff::GuestId;
use stillpoint_protocol::Peer;
use tokio::time::{Instant, timeout_at};

use crate::{Router, SlowPath, Whereabouts, in_doubt};

/// A call with less time than this would only turn a clear refusal into an unknown outcome.
const LEAST_BUDGET: Duration = Duration::from_millis(100);

/// How long a call that may take long looks for a guest that is between hosts.
const LONGEST_SEARCH: Duration = Duration::from_secs(3);

fn as_sent(problem: Problem, has_left: bool) -> Problem {
    Problem { unsent: problem.unsent && !has_left, ..problem }
}

impl Router {
    /// Makes `call` on the host that has the guest. It tries again only after an answer that shows
    /// that the call did nothing, and never answers `not_here`.
    pub async fn follow<T, F: Future<Output = Result<T>>>(
        &self,
        slow: &impl SlowPath,
        id: GuestId,
        deadline: Instant,
        call: impl Fn(Peer) -> F,
    ) -> Result<T> {
        if let Err(refusal) = slow.check_loaded() {
            let (_, peer) = Box::pin(slow.hearsay_of(&id.to_string())).await.ok_or(refusal)?;
            return call(peer).await.map_err(in_doubt);
        }
        let search_ends = (deadline - LEAST_BUDGET).min(Instant::now() + LONGEST_SEARCH);
        let (mut hint, mut asked, mut pause) = (None, Vec::new(), Duration::from_millis(1));
        // The network may serve a refused call a second time, so only a call that never left is unsent.
        let (mut has_left, mut has_tried_other) = (false, false);
        loop {
            let found = match self.directory.whereabouts(id) {
                Some(found) => Ok(found),
                None => Box::pin(slow.whereabouts(id, has_left, search_ends)).await,
            };
            let Whereabouts { host: placed, heading } =
                found.map_err(|problem| as_sent(problem, has_left))?;
            let host = hint.take().unwrap_or_else(|| placed.clone());
            let outcome = async {
                let peer = match self.directory.host(&host).peer.clone() {
                    Some(peer) => peer,
                    None => slow.address_of(&host).map_err(Problem::unsent)?,
                };
                slow.check_in_service(&host).await?;
                call(peer).await
            };
            let outcome = outcome.await;
            has_left |= !outcome.as_ref().is_err_and(|problem| problem.unsent);
            let refusal = match outcome {
                Err(problem) if matches!(problem.code, Code::NotHere | Code::NotFound) => {
                    hint = problem.moved_to.map(Into::into).or(heading).filter(|it| *it != host);
                    if host == placed && (hint.is_none() || pause > Duration::from_millis(50)) {
                        slow.report_absence(&host);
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
                Err(problem) if problem.unsent && !self.is_placed_on(slow, id, &host) => problem,
                outcome => return outcome.map_err(|problem| as_sent(problem, has_left)),
            };
            asked.push(host);
            // Stale hints can form a ring.
            if hint.as_ref().is_none_or(|next| asked.contains(next)) {
                (hint, asked) = (None, Vec::new());
                let moved = self.until_moved_from(slow, id, &placed);
                let _ = timeout_at(search_ends.min(Instant::now() + pause), moved).await;
                pause = (pause * 2).min(Duration::from_millis(200));
            }
            if Instant::now() >= search_ends {
                return Err(as_sent(refusal, has_left));
            }
        }
    }

    fn is_placed_on(&self, slow: &impl SlowPath, id: GuestId, host: &str) -> bool {
        let home = self.directory.whereabouts(id).map(|it| it.host).or_else(|| slow.home_of(id));
        home.as_deref() == Some(host)
    }

    async fn until_moved_from(&self, slow: &impl SlowPath, id: GuestId, host: &str) {
        loop {
            let news = self.directory.news_of(id);
            if !self.is_placed_on(slow, id, host) {
                return;
            }
            news.await;
        }
    }
}
