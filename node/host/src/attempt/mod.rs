//! This host's part in attempts to move guests.
//!
//! One task plays each part. It follows the rules of `stillpoint_handoff` (`play`), while it moves
//! pages (`source`, `switch_over`, `destination`) and speaks with the other host and the controllers (`speak`). A
//! daemon that adopts a copy in mid-attempt has no pages to move, and does the rest (`trace`).
//! A mark is stored with a `label`, and stays for a while after its part (`forget`).

mod blackout;
mod comparison;
mod destination;
mod final_pause;
mod forget;
mod label;
mod part;
mod play;
mod reopening;
mod rest;
mod source;
mod speak;
mod switch_over;
mod trace;
mod way_out;
mod write_log;

use async_trait::async_trait;
use serde::{Deserialize, Serialize};
use stillpoint_machine::MachineError;
use stillpoint_protocol::Attempt;
use stillpoint_transfer::TransferError;

use self::part::Part;
pub use self::rest::Commands;
pub use self::speak::Demand;
pub use self::trace::Attempts;
use crate::Host;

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
    /// On the destination, before it tells anybody that the checksums agree.
    Verified,
    /// On the source, which has given up the right to run, before it says so.
    Given,
    /// On the destination, before it lets the guest run.
    Committed,
}

#[async_trait]
pub trait StepHook: Send + Sync {
    /// The attempt waits until this returns, while its deadlines run.
    async fn reached(&self, step: Step, attempt: &Attempt);

    /// The same before each step of a handoff with libvirt.
    async fn reached_with_libvirt(&self, _step: &str) {}

    /// Lets a small VM stand for one that takes so long.
    fn time_to_compare(&self) -> Option<std::time::Duration> {
        None
    }
}

/// Why a guest did not move.
#[derive(Debug, thiserror::Error)]
enum Failure {
    #[error(transparent)]
    Transfer(#[from] TransferError),
    #[error(transparent)]
    Machine(#[from] MachineError),
    #[error(transparent)]
    Refused(#[from] stillpoint_api::Problem),
    #[error("the deadline passed")]
    Deadline,
    #[error("the deadline passed while it waited for clearance: {0}")]
    NoClearance(String),
    #[error("the final pause overran the blackout limit of {0:?}: {1}")]
    Overrun(std::time::Duration, String),
    #[error("it could not start its verified copy in time, and gave it up")]
    Renounced,
    #[error("the host's daemon was restarted")]
    Restarted,
    #[error("the source's daemon died before it sent the guest's state")]
    SourceDied,
    #[error("its mark in /dev/shm was damaged")]
    DamagedMark,
}

impl Host {
    async fn reached(&self, step: Step, part: &Part) {
        if let Some(hook) = &self.config.steps {
            hook.reached(step, part.attempt()).await;
        }
    }
}
