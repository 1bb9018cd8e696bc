//! Reads a guest whole under one of the engine's holds: for a snapshot, or to sum its memory.

use std::sync::Arc;
use std::time::Duration;

use stillpoint_api::{Checksums, Code, Problem, Result, checksum_text};
use stillpoint_handoff::GuestId;
use stillpoint_machine::{Machine, MachineError};
use stillpoint_protocol::{COMMAND_BUDGET, spawn};
use stillpoint_runstate::{Answer, Epoch, Order, Refusal};
use tokio::sync::{Mutex, OwnedMutexGuard};
use tokio::time::{Instant, timeout, timeout_at};

use crate::copy::GuestCopy;
use crate::{Host, problem_of};

/// The longest that a capture waits for others and for a switch-over.
const LONGEST_QUEUE: Duration = Duration::from_secs(20);

/// Far longer than summing a GiB takes. A frozen guest is given up on after it.
const SUM_TIME_A_GIB: Duration = Duration::from_secs(5);

/// Keeps a guest's snapshots, checksums and final pause apart.
#[derive(Default)]
pub struct Captures {
    /// Captures wait here first, so a final pause waits for one of them at most.
    queue: Arc<Mutex<()>>,
    running: Arc<Mutex<()>>,
}

impl Captures {
    async fn take_turn(&self) -> [OwnedMutexGuard<()>; 2] {
        let place = self.queue.clone().lock_owned().await;
        [self.shut_out().await, place]
    }

    /// Waits for the running capture, and lets no other begin.
    pub async fn shut_out(&self) -> OwnedMutexGuard<()> {
        self.running.clone().lock_owned().await
    }

    /// None while a capture runs.
    pub fn try_shut_out(&self) -> Option<OwnedMutexGuard<()>> {
        self.running.clone().try_lock_owned().ok()
    }
}

/// A capture's hold, and its turn in the guest's queue. Dropping it ends both.
pub struct Turn {
    pub machine: Arc<dyn Machine>,
    pub hold: Epoch,
    queue: Option<[OwnedMutexGuard<()>; 2]>,
}

impl Turn {
    /// Fails unless the hold lasted until now.
    pub async fn release(mut self) -> Result<(), MachineError> {
        let _queue = self.queue.take();
        self.machine.order(&Order::Release(self.hold), COMMAND_BUDGET).await.map(drop)
    }
}

impl Drop for Turn {
    fn drop(&mut self) {
        let Some(queue) = self.queue.take() else { return };
        let machine = self.machine.clone();
        spawn(async move {
            let _queue = queue;
            // The hold may have been taken though its answer never came. Whoever has the turn owns it.
            for hold in
                machine.status().await?.state.holds.iter().filter(|hold| hold.kind.is_capture())
            {
                machine.order(&Order::Release(hold.epoch), COMMAND_BUDGET).await?;
            }
            Ok::<_, MachineError>(())
        });
    }
}

pub fn failure_of_capture(error: MachineError) -> Problem {
    match error {
        MachineError::Refused(Refusal::HoldLapsed(_)) => Problem::new(
            Code::HoldLapsed,
            "the daemon stalled, so the guest ran during the capture",
        ),
        MachineError::Refused(Refusal::Ended) | MachineError::Gone => {
            Problem::new(Code::Failed, "the guest ended during the capture")
        }
        other => problem_of(other),
    }
}

pub fn took_no_hold() -> Problem {
    Problem::new(Code::Failed, "the guest took no hold")
}

impl Host {
    /// Waits for a turn, and then for `hold` to stop the guest. The inner error is its answer if
    /// that took no hold.
    pub(crate) async fn stop_for_capture<R, F: Future<Output = Result<Answer, MachineError>>>(
        &self,
        guest: GuestId,
        deadline: Instant,
        take_room: impl Fn() -> Result<R> + Copy,
        hold: impl Fn(Arc<GuestCopy>) -> F + Copy,
    ) -> Result<Result<(Turn, R), Answer>> {
        let queue_ends = deadline.min(Instant::now() + LONGEST_QUEUE);
        self.at_owner(guest, queue_ends + COMMAND_BUDGET, |copy| async move {
            let queue = timeout_at(queue_ends, copy.capturing.take_turn()).await;
            let queue = Some(queue.map_err(|_| Refusal::Capturing)?);
            let mut turn = Turn { machine: copy.machine.clone(), hold: 0, queue };
            // Only now, or one guest's queue would take the room of all.
            let room = match take_room() {
                Ok(room) => room,
                Err(refusal) => return Ok(Err(refusal)),
            };
            Ok(Ok(match hold(copy).await? {
                Answer::Held { epoch, .. } => {
                    turn.hold = epoch;
                    Ok((turn, room))
                }
                other => Err(other),
            }))
        })
        .await?
    }

    pub(crate) async fn sum_memory(&self, guest: GuestId, deadline: Instant) -> Result<Checksums> {
        let hold = |copy: Arc<GuestCopy>| async move {
            copy.machine.order(&Order::HoldForChecksum, COMMAND_BUDGET).await
        };
        let stopped = self.stop_for_capture(guest, deadline, || Ok(()), hold).await?;
        let (turn, ()) = stopped.map_err(|_| took_no_hold())?;
        let epoch = turn.hold;
        let patience = SUM_TIME_A_GIB * (1 + (turn.machine.shape().memory_bytes >> 30) as u32);
        let sums = timeout(patience, turn.machine.checksums()).await;
        let sums = sums.unwrap_or(Err(MachineError::Silent)).map_err(failure_of_capture)?;
        turn.release().await.map_err(failure_of_capture)?;
        Ok(Checksums {
            running: checksum_text(sums.running),
            memory: checksum_text(sums.memory),
            epoch,
        })
    }
}

#[cfg(test)]
mod tests {
    use tokio::time::sleep;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_final_pause_waits_for_the_running_capture_and_not_for_the_queue() {
        let (captures, began) = (Arc::new(Captures::default()), Instant::now());
        for captures in std::iter::repeat_n(captures.clone(), 10) {
            tokio::spawn(async move {
                let _turn = captures.take_turn().await;
                sleep(Duration::from_secs(2)).await;
            });
        }
        sleep(Duration::from_secs(3)).await;
        let _alone = captures.shut_out().await;
        assert_eq!(began.elapsed().as_secs(), 4);
    }
}
