//! An attempt's streams, which are opened, lost and retried together.

use std::sync::{Arc, OnceLock};
use std::time::Duration;

use tokio::time::{Instant, sleep};

use super::shared::Shared;
use super::stream;
use crate::RETRY_FOR;
use crate::error::{Loss, Result, TransferError, lost};
use crate::runner::Runner;

const SHORTEST_BACKOFF: Duration = Duration::from_millis(2);
const LONGEST_BACKOFF: Duration = Duration::from_millis(250);

#[derive(Default)]
pub(super) struct Streams {
    tasks: Vec<Runner>,
    /// How many times they have been opened.
    generation: u32,
    /// When the link failed, unless it has worked since.
    down_since: Option<Instant>,
    /// The guest got no lane, and may need the threads that the streams had.
    spares_threads: bool,
}

/// Whether a stream may end without failing the copy.
fn leave(shared: &Shared) -> bool {
    let mut state = shared.state.lock();
    state.streams -= 1;
    state.streams > 0
}

impl Streams {
    pub fn is_unopened(&self) -> bool {
        self.generation == 0
    }

    pub fn retries(&self) -> u32 {
        self.generation.saturating_sub(1)
    }

    pub fn open(&mut self, shared: &Arc<Shared>) {
        self.generation += 1;
        self.widen(shared);
    }

    /// Opens them again after [`retry`](Self::retry) has given the link up.
    pub async fn insist(&mut self, shared: &Arc<Shared>) {
        sleep(LONGEST_BACKOFF).await;
        self.open(shared);
    }

    /// Opens as many more as the path now needs.
    pub fn widen(&mut self, shared: &Arc<Shared>) {
        let (generation, has_threads) =
            (self.generation, shared.link.streams_have_threads() && !self.spares_threads);
        let more = shared.layout().streams.saturating_sub(self.tasks.len());
        shared.state.lock().streams += more;
        self.tasks.extend((0..more).map(|_| {
            let shared = shared.clone();
            Runner::start(has_threads, async move {
                let rank = OnceLock::new();
                match stream::run(&shared, generation, &rank).await {
                    // It has taken no work, and either host may lack threads for more streams.
                    Err(TransferError::LinkLost(_)) if rank.get().is_none() && leave(&shared) => {}
                    Ok(word) => {
                        shared.state.lock().last_word = Some(word);
                        let early = "it has given up its copy";
                        shared.note_failure(TransferError::Refused(early.into()));
                    }
                    Err(cause) => shared.note_failure(cause),
                }
            })
        }));
    }

    /// Replaces the streams, after one of them lost its link. What they had in flight is owed again.
    pub async fn retry(&mut self, shared: &Arc<Shared>) -> Result<()> {
        self.tasks.iter_mut().for_each(Runner::stop);
        for task in self.tasks.drain(..) {
            // Until it has ended, it could still take or confirm pages.
            task.ended().await;
        }
        let cause = {
            let mut state = shared.state.lock();
            let cause = match state.failure.take() {
                Some(TransferError::LinkLost(cause)) => cause,
                Some(TransferError::Machine(cause)) if state.is_sealed => {
                    Loss::Other(cause.to_string())
                }
                other => return Err(other.unwrap_or(TransferError::Stopped)),
            };
            // A path that drops large packets carries every greeting.
            let is_greeted = state.welcomed == state.streams.max(1);
            let cause = match is_greeted && state.has_sent && !state.has_landed {
                true => Loss::NothingLands(cause.into()),
                false => cause,
            };
            if is_greeted && !matches!(cause, Loss::NothingLands(_)) {
                self.down_since = None;
            }
            state.link_lost();
            shared.outlet.link_lost();
            cause
        };
        self.spares_threads = matches!(cause, Loss::NoLane(_));
        let down_for = self.down_since.get_or_insert_with(Instant::now).elapsed();
        if down_for >= RETRY_FOR {
            return Err(lost(format!("{cause}, after {RETRY_FOR:?} of retries")));
        }
        tracing::info!(attempt = %shared.attempt, %cause, "retrying the link");
        sleep(down_for.clamp(SHORTEST_BACKOFF, LONGEST_BACKOFF)).await;
        self.open(shared);
        Ok(())
    }
}
