//! This host's part in attempts to move guests.
//!
//! One task plays each part. It moves pages (`source`, `destination`) until that succeeds, fails or
//! is stopped, and then follows the rules of `stillpoint_handoff` to the end (`conclude`). A daemon
//! that adopts a copy in mid-attempt goes straight to the second half.

mod conclude;
mod destination;
mod final_pause;
mod question;
mod source;

use std::sync::Arc;

use async_trait::async_trait;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use stillpoint_api::Progress;
use stillpoint_handoff::{AttemptId, Ruling, Side};
use stillpoint_machine::MachineError;
use stillpoint_transfer::{Inbound, TransferError};
use stillpoint_wire::Attempt;

use crate::Host;
use crate::copy::GuestCopy;

/// The steps of a handoff at which a test can make a fault strike.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Step {
    /// On the source, as it starts to copy.
    Copying,
    /// On the source, under its hold and before the last pages.
    FinalPause,
    /// On the source, before it sends the vCPU state.
    Sealed,
    /// On the destination, before it asks for leave to run.
    Verified,
    /// On the destination, before it lets the guest run.
    Committed,
}

#[async_trait]
pub trait StepHook: Send + Sync {
    /// The attempt waits until this returns, while its deadlines run.
    async fn reached(&self, step: Step, attempt: &Attempt);
}

/// Why pages stopped moving before the guest had moved.
#[derive(Debug, thiserror::Error)]
enum Failure {
    #[error(transparent)]
    Transfer(#[from] TransferError),
    #[error(transparent)]
    Machine(#[from] MachineError),
    #[error("the deadline passed")]
    Deadline,
    #[error("the deadline passed while the ledger did not answer")]
    NoLedger,
    #[error("the final pause overran the blackout limit of {0:?}")]
    Overrun(std::time::Duration),
    #[error("the attempt was ended by a controller")]
    Stopped,
    #[error("the host's daemon was restarted")]
    Restarted,
}

pub struct Part {
    attempt: Attempt,
    side: Side,
    copy: Arc<GuestCopy>,
    progress: Arc<Mutex<Progress>>,
    /// Where the source's streams go, on a destination that is still receiving.
    inbound: Option<Arc<Inbound>>,
    word: Mutex<Word>,
    /// The snapshot that a stranded source has made.
    salvaged: Mutex<Option<String>>,
}

/// What the controllers have said.
#[derive(Clone, Copy, PartialEq)]
struct Word {
    ruling: Ruling,
    questioned: bool,
}

impl Word {
    const NONE: Self = Self { ruling: Ruling::Undecided, questioned: false };
}

impl Part {
    fn new(
        attempt: Attempt,
        side: Side,
        copy: &Arc<GuestCopy>,
        inbound: Option<Arc<Inbound>>,
    ) -> Arc<Self> {
        let word = Mutex::new(Word::NONE);
        Arc::new(Self {
            attempt,
            side,
            copy: copy.clone(),
            progress: Arc::default(),
            inbound,
            word,
            salvaged: Mutex::default(),
        })
    }

    fn id(&self) -> AttemptId {
        self.attempt.ticket.attempt
    }

    fn word(&self) -> Word {
        *self.word.lock()
    }

    pub fn progress(&self) -> Progress {
        self.progress.lock().clone()
    }
}

impl Host {
    /// Passes a controller's word to the task that plays the part.
    fn tell(&self, part: &Part, ruling: Ruling, questioned: bool) {
        if part.side == Side::Source && !matches!(ruling, Ruling::Undecided | Ruling::Aborted) {
            self.send_callers_on(part);
        }
        self.update(|_| {
            let mut word = part.word.lock();
            word.questioned |= questioned;
            if ruling != Ruling::Undecided {
                word.ruling = ruling;
            }
        });
    }

    /// From now on, calls for the guest are pointed to the destination.
    fn send_callers_on(&self, part: &Part) {
        let to = &part.attempt.ticket.to;
        if part.copy.moved_to.lock().is_none() {
            self.note(|notes| {
                *part.copy.moved_to.lock() = Some(to.clone());
                notes.departed.insert(part.attempt.guest.id, Some(to.clone()));
            });
        }
    }

    /// Returns when a controller has said something other than `heard`.
    async fn next_word(&self, part: &Part, heard: Word) {
        self.until(|_| (part.word() != heard).then_some(())).await
    }

    /// Returns when a controller has questioned this part, or has called it off.
    async fn stopped(&self, part: &Part) -> Failure {
        let is_over = |word: Word| word.questioned || word.ruling == Ruling::Aborted;
        self.until(|_| is_over(part.word()).then_some(Failure::Stopped)).await
    }

    async fn reached(&self, step: Step, part: &Part) {
        if let Some(hook) = &self.config.steps {
            hook.reached(step, &part.attempt).await;
        }
    }
}
