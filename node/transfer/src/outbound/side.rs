//! Carries a VM's side stream beside its pages, and follows how its machine stands.

use std::sync::Arc;
use std::time::Duration;

use stillpoint_api::{BlackoutParts, Progress};
use stillpoint_machine::{Flow, MachineError, Memory, PAGE_BYTES, Pipe, Purpose, Streaming};
use stillpoint_precopy::Sample;
use stillpoint_runstate::Refusal;
use tokio::time::{Instant, sleep};

use super::outlet::{self, Pace};
use super::rounds::Rounds;
use super::shared::Shared;
use super::slowdown;
use crate::error::{Result, TransferError, ask};

/// How often the machine is asked how it stands: at first, and once that has gone on for long.
const LOOK_EVERY: (Duration, Duration) = (Duration::from_millis(1), Duration::from_millis(20));
/// What a path without a limit is taken to carry, for the depth of the buffers.
const FAST_BYTES_S: u64 = 1 << 30;

#[derive(Default)]
pub(super) struct Side {
    pipe: Option<Arc<dyn Pipe>>,
    /// The latest.
    pub flow: Flow,
}

pub(super) fn of(shared: &Shared) -> Option<&dyn Streaming> {
    if let Memory::Both(_, stream) = shared.machine.memory() { Some(stream) } else { None }
}

fn rest_since(began: Instant) -> Duration {
    (began.elapsed() / 8).clamp(LOOK_EVERY.0, LOOK_EVERY.1)
}

/// Returns when the destination can take pages, and the bulk of the disks has gone. Each pass takes
/// time, which the caller bounds.
pub(super) async fn open(rounds: &mut Rounds, limit: Duration, min_progress: f64) -> Result<()> {
    let (shared, began) = (rounds.shared.clone(), Instant::now());
    let Some(machine) = of(&shared).filter(|_| rounds.side.pipe.is_none()) else { return Ok(()) };
    let terms = outlet::greet(rounds).await?.unwrap_or_default();
    let least_percent = (min_progress * 100.0).ceil() as u8;
    let pipe: Arc<dyn Pipe> = loop {
        let purpose = Purpose::Move { patience: limit, least_percent };
        match ask(machine.open_side_stream(purpose, terms.clone())).await {
            // A move waits for a snapshot, and for the QEMU of a stopped VM.
            Err(TransferError::Machine(MachineError::Refused(Refusal::Capturing))) => {
                sleep(rest_since(began)).await;
            }
            opened => break opened?.into(),
        }
    };
    shared.state.lock().asks_terms = false;
    rounds.side.pipe = Some(pipe.clone());
    look(rounds).await?;
    let has_disks = rounds.side.flow.disks.lags;
    shared.outlet.reel.lock().pace = if has_disks { Pace::Thrifty } else { Pace::FlatOut };
    outlet::carry(rounds, pipe.clone(), has_disks);
    let (mut measured, mut gate) = ((Instant::now(), 0), None);
    loop {
        if rounds.side.flow.pass > 0 {
            let gate = *gate.get_or_insert(pipe.written_bytes()?);
            if shared.outlet.reel.lock().confirmed_offset >= gate {
                return Ok(());
            }
        }
        sleep(rest_since(began)).await;
        rounds.wait_until(|state| state.failure.is_none(), false).await?;
        let pages = shared.outlet.reel.lock().confirmed_offset / PAGE_BYTES as u64;
        let (then, before) = std::mem::replace(&mut measured, (Instant::now(), pages));
        let (elapsed, confirmed) = (then.elapsed(), pages - before);
        rounds.gauge.add(Sample { elapsed, confirmed, ..Sample::default() });
        look(rounds).await?;
        let left_bytes = shared.progress.lock().remaining_bytes;
        rounds.prospects.ask_for_rate(&shared, left_bytes);
    }
}

/// Returns when the destination has all that the machine has written so far. It gets no more until
/// the copy goes on, since a guest whose seal is taken back writes to its disks at once.
pub(super) async fn until_landed(rounds: &mut Rounds) -> Result<()> {
    let (shared, Some(pipe)) = (rounds.shared.clone(), &rounds.side.pipe) else { return Ok(()) };
    let (written, reel) = (pipe.written_bytes()?, &shared.outlet.reel);
    shared.outlet.hold_from(Some(written));
    rounds.wait_until(|_| reel.lock().confirmed_offset >= written, false).await
}

/// Fails if the machine has given the move up.
pub(super) async fn look(rounds: &mut Rounds) -> Result<()> {
    let Some(machine) = of(&rounds.shared) else { return Ok(()) };
    let flow = ask(machine.flow()).await?;
    rounds.note_flow(flow);
    Ok(())
}

/// Returns when a final pause would not wait long for the disks. From now on the buffers stay
/// shallow, since what they hold delays that pause.
pub(super) async fn until_disks_keep_up(shared: &Shared) -> Result<Option<Flow>> {
    let (Some(machine), began) = (of(shared), Instant::now()) else { return Ok(None) };
    let bytes_s = shared.bytes_s().unwrap_or(FAST_BYTES_S);
    {
        let reel = &mut *shared.outlet.reel.lock();
        (reel.pace, reel.bytes_s) = (Pace::Short, bytes_s);
    }
    loop {
        match ask(machine.flow()).await? {
            flow if flow.disks.lags => sleep(rest_since(began)).await,
            flow => return Ok(Some(flow)),
        }
    }
}

/// Adds to the figures of the pages.
pub(super) fn show(flow: &Flow, limit: Duration, progress: &mut Progress) {
    progress.remaining_bytes += flow.disks.left_bytes;
    progress.disk_bytes = flow.disks.sent_bytes;
    let rate = progress.rate_bytes_s;
    progress.time_left_s = (rate > 0).then(|| progress.remaining_bytes as f64 / rate as f64);
    let longest_slice = flow.slices.unwrap_or_default().longest;
    slowdown::note_stall(longest_slice.max(flow.first_stall), progress);
    progress.overran |= flow.first_stall > limit;
}

/// As an earlier final pause. Only just before the next, since a figure that the ledger has seen would
/// stand for that one too if its end went unseen.
pub(super) fn count_as_blackout(stall: Duration, progress: &mut Progress) {
    let stop_ms = stall.as_secs_f64() * 1e3;
    if stop_ms > progress.blackout_ms.unwrap_or(0.0) {
        progress.blackout_ms = Some(stop_ms);
        progress.blackout_parts = Some(BlackoutParts { stop_ms, ..BlackoutParts::default() });
    }
}
