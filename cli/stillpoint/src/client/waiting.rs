//! Follows something that goes on in the cluster, with or without this command.

use std::ops::ControlFlow;
use std::time::Duration;

use anyhow::{Context, Result, anyhow};
use stillpoint_api::Problem;
use stillpoint_http::{Client, new_request_id, weightier};
use stillpoint_os::interrupted;
use tokio::time::{Instant, sleep};

const SHORTEST_GAP: Duration = Duration::from_millis(20);
const LONGEST_GAP: Duration = Duration::from_millis(200);
/// Long enough for a controller to restart, or a ledger to elect a leader.
const OUTAGE: Duration = Duration::from_secs(60);

/// Reads a thing until `look` has seen enough. If the wait ends before that, the error says that
/// the thing goes on, and how to watch or cancel it.
pub async fn follow<T>(
    (noun, id): (&str, &str),
    read: impl AsyncFn() -> Result<T, Problem>,
    mut look: impl FnMut(&T) -> ControlFlow<()>,
) -> Result<T> {
    let watch = async {
        let (mut gap, mut heard) = (SHORTEST_GAP, Instant::now());
        loop {
            match read().await {
                Ok(thing) if look(&thing).is_break() => return Ok(thing),
                Ok(_) => heard = Instant::now(),
                Err(problem) if problem.retryable && heard.elapsed() < OUTAGE => {}
                Err(problem) => return Err(problem),
            }
            sleep(gap).await;
            gap = (gap * 5 / 4).min(LONGEST_GAP);
        }
    };
    let watch = async { watch.await.with_context(|| format!("cannot follow the {noun} {id}")) };
    unless_interrupted(watch, &how_to_go_on(noun, id)).await
}

/// Sits out an outage, for a call that is safe to repeat.
pub async fn insist<T>(call: impl AsyncFn() -> Result<T, Problem>) -> Result<T, Problem> {
    let began = Instant::now();
    loop {
        match call().await {
            Err(problem) if problem.retryable && began.elapsed() < OUTAGE => {
                sleep(LONGEST_GAP).await
            }
            outcome => return outcome,
        }
    }
}

/// `what_goes_on` is for the user who gives up waiting.
pub async fn unless_interrupted<T, E: Into<anyhow::Error>>(
    wait: impl Future<Output = Result<T, E>>,
    what_goes_on: &str,
) -> Result<T> {
    let interruption = interrupted();
    tokio::select! {
        outcome = wait => outcome.map_err(Into::into),
        () = interruption => Err(anyhow!("interrupted. {what_goes_on}")),
    }
}

/// For the call that starts something, before its id is known.
pub async fn start<T>(noun: &str, call: impl Future<Output = Result<T, Problem>>) -> Result<T> {
    let hint = format!("The {noun} may have started; to see: stillpoint {noun} list");
    with_hint(&hint, call).await
}

/// `hint` is for the user who does not learn the call's outcome.
pub async fn with_hint<T>(hint: &str, call: impl Future<Output = Result<T, Problem>>) -> Result<T> {
    let call = async {
        call.await.map_err(|problem| match problem.outcome_unknown() {
            true => Problem { detail: format!("{problem}\n{hint}"), ..problem },
            false => problem,
        })
    };
    unless_interrupted(call, hint).await
}

/// Repeats a call that may have acted, under the same request id, once the cluster answers again.
pub async fn ride_out<T>(
    client: &Client,
    request_id: Option<String>,
    call: impl AsyncFn(Option<String>) -> Result<T, Problem>,
) -> Result<T, Problem> {
    let (request_id, began) = (Some(request_id.unwrap_or_else(new_request_id)), Instant::now());
    let mut doubt = match call(request_id.clone()).await {
        Err(problem) if problem.outcome_unknown() => problem,
        outcome => return outcome,
    };
    let is_away = async || client.own_token().await.is_err_and(|problem| problem.retryable);
    while began.elapsed() < OUTAGE {
        if is_away().await {
            sleep(LONGEST_GAP).await;
            continue;
        }
        let latest = match call(request_id.clone()).await {
            Ok(thing) => return Ok(thing),
            Err(problem) => problem,
        };
        let may_pass = latest.retryable;
        doubt = weightier(Some(doubt), latest);
        // If the cluster is there, this is its answer.
        if !(may_pass && is_away().await) {
            break;
        }
    }
    Err(doubt)
}

pub fn how_to_go_on(noun: &str, id: &str) -> String {
    format!(
        "The {noun} goes on.\nTo watch it:  stillpoint {noun} watch {id}\n\
         To cancel it: stillpoint {noun} cancel {id}"
    )
}
