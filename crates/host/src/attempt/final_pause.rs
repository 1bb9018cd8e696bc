//! The source's hold on a guest that is about to move, and where its time goes.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use stillpoint_api::{BlackoutParts, Phase, Progress};
use stillpoint_machine::{MachineError, Result};
use stillpoint_runstate::{Answer, Epoch, HoldKind, Order, Refusal};
use stillpoint_wire::COMMAND_BUDGET;
use tokio::sync::OwnedMutexGuard;
use tokio::time::{Instant, timeout};

use super::Part;

/// Dropping it files its times and lets captures go on. The hold stays.
pub struct FinalPause {
    pub hold: Epoch,
    pub began: Instant,
    /// When each of its steps ended.
    laps: Vec<Instant>,
    progress: Arc<Mutex<Progress>>,
    _no_captures: OwnedMutexGuard<()>,
}

impl FinalPause {
    pub async fn take(
        part: &Part,
        limit: Duration,
        no_captures: OwnedMutexGuard<()>,
    ) -> Result<Self> {
        let (began, order) = (Instant::now(), Order::HoldForMigration(part.id()));
        let answer = part.copy.machine.order(&order, limit.min(COMMAND_BUDGET)).await?;
        let Answer::Held { epoch: hold, .. } = answer else {
            return Err(MachineError::Failed("the guest took no hold".into()));
        };
        let progress = part.progress.clone();
        progress.lock().phase = Phase::FinalPause;
        Ok(Self { hold, began, laps: vec![Instant::now()], progress, _no_captures: no_captures })
    }

    pub fn lap(&mut self) {
        self.laps.push(Instant::now());
    }
}

impl Drop for FinalPause {
    /// Ends the step that was under way. Those that were not reached took no time.
    fn drop(&mut self) {
        let (now, mut since) = (Instant::now(), self.began);
        let ms = |time: Duration| time.as_secs_f64() * 1e3;
        let [stop_ms, last_pages_ms, seal_ms, handoff_ms] = std::array::from_fn(|step| {
            let ended = self.laps.get(step).copied().unwrap_or(now);
            ms(ended - std::mem::replace(&mut since, ended))
        });
        let mut progress = self.progress.lock();
        progress.blackout_ms = Some(ms(now - self.began));
        progress.blackout_parts =
            Some(BlackoutParts { stop_ms, last_pages_ms, seal_ms, handoff_ms });
    }
}

/// Ends a final pause that has not been sealed, even one whose answer never came. The copy goes on.
pub async fn lift(part: &Part) -> Result<()> {
    let machine = &part.copy.machine;
    let status =
        timeout(COMMAND_BUDGET, machine.status()).await.or(Err(MachineError::Silent))??;
    if let Some(hold) = status.state.hold_of(HoldKind::Migration) {
        match machine.order(&Order::Release(hold.epoch), COMMAND_BUDGET).await {
            Ok(_) | Err(MachineError::Refused(Refusal::HoldLapsed(_) | Refusal::StaleEpoch(_))) => {
            }
            Err(error) => return Err(error),
        }
    }
    let mut progress = part.progress.lock();
    (progress.phase, progress.blackout_ms, progress.blackout_parts) = (Phase::Copying, None, None);
    Ok(())
}
