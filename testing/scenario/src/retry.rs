//! Repeats a call until somebody who knows has answered it.

use std::time::Duration;

use futures_util::{StreamExt, stream};
use stillpoint_api::{Code, Problem, Result};
use tokio::time::{Instant, sleep_until};

const FIRST_WAIT: Duration = Duration::from_millis(20);
/// How long guests may stay out of reach after the last fault has healed.
const REACH_WITHIN: Duration = Duration::from_secs(20);
const LEAST_PATIENCE: Duration = Duration::from_secs(2);
const LONGEST_WAIT: Duration = Duration::from_secs(1);

pub const CALLS_AT_ONCE: usize = 128;
/// Those that are repeated mostly wait, for a host that is gone.
const REPEATS_AT_ONCE: usize = 2048;

/// A guest that the lab made may be unknown for a while, as a ledger that forgot catches up.
pub fn may_pass(problem: &Problem) -> bool {
    problem.retryable || matches!(problem.code, Code::NotFound | Code::NotHere)
}

/// Makes at least one try, and none after `give_up`. A try is never cut short, so each is recorded.
pub async fn persist<T, F: Future<Output = Result<T>>>(
    give_up: impl Future<Output = ()>,
    mut call: impl FnMut() -> F,
) -> Result<T> {
    let mut give_up = std::pin::pin!(give_up);
    let mut wait = FIRST_WAIT;
    loop {
        let problem = match call().await {
            Err(problem) if may_pass(&problem) => problem,
            outcome => return outcome,
        };
        tokio::select! {
            biased;
            () = &mut give_up => return Err(problem),
            () = tokio::time::sleep(wait) => wait = LONGEST_WAIT.min(wait * 2),
        }
    }
}

pub async fn persist_for<T, F: Future<Output = Result<T>>>(
    patience: Duration,
    call: impl FnMut() -> F,
) -> Result<T> {
    persist(tokio::time::sleep(patience), call).await
}

/// One wait for all that follows a run's faults, so that a guest which is gone costs it only once.
#[derive(Clone, Copy)]
pub struct Grace(Instant);

impl Grace {
    pub fn begin() -> Self {
        Self::lasting(REACH_WITHIN)
    }

    pub fn lasting(time: Duration) -> Self {
        Self(Instant::now() + time)
    }

    /// A call that is made late still gets a few tries.
    pub fn ends(self) -> impl Future<Output = ()> {
        sleep_until(self.0.max(Instant::now() + LEAST_PATIENCE))
    }

    /// Makes a call for each item, and returns the outcomes in their order. All have their first
    /// tries before any is repeated, so that those which are out of reach hold up no others.
    pub async fn ask_each<'a, I, T, F: Future<Output = Result<T>>>(
        self,
        items: &'a [I],
        call: impl Fn(&'a I) -> F,
    ) -> Vec<Result<T>> {
        let mut outcomes = Vec::from_iter(items.iter().map(|_| Err(Problem::unsent("not asked"))));
        let call = &call;
        stream::iter(items.iter().zip(&mut outcomes))
            .for_each_concurrent(CALLS_AT_ONCE, |(item, outcome)| async move {
                *outcome = call(item).await;
            })
            .await;
        let all = items.iter().zip(&mut outcomes);
        let failed = Vec::from_iter(all.filter(|(_, it)| it.as_ref().is_err_and(may_pass)));
        stream::iter(failed)
            .for_each_concurrent(REPEATS_AT_ONCE, |(item, outcome)| async move {
                *outcome = persist(self.ends(), || call(item)).await;
            })
            .await;
        outcomes
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn guests_that_are_gone_are_waited_for_together() {
        let (guests, began) = (Vec::from_iter(0..45_000), Instant::now());
        let is_gone = |guest: u32| guest.is_multiple_of(25);
        let look = async |guest: &u32| {
            let takes = Duration::from_millis(if is_gone(*guest) { 1200 } else { 5 });
            tokio::time::sleep(takes).await;
            if is_gone(*guest) { Err(Problem::unreachable("silent")) } else { Ok(*guest) }
        };
        let outcomes = Grace::begin().ask_each(&guests, look).await;
        let expected = guests.iter().map(|guest| Some(*guest).filter(|it| !is_gone(*it)));
        assert!(outcomes.into_iter().map(Result::ok).eq(expected));
        assert!(began.elapsed() < 2 * REACH_WITHIN, "it took {:?}", began.elapsed());
    }
}
