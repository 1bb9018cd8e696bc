//! Follows a machine that sends its own memory, and says when to stop it.

use std::time::Duration;

use stillpoint_machine::{Flow, MachineError, Purpose};
use stillpoint_precopy::{AfterPass, Passes, Urgency};
use stillpoint_runstate::Refusal;
use tokio::sync::watch;
use tokio::time::{Instant, sleep};

use super::PARK_AFTER;
use super::outlet::{self, Pace};
use super::rounds::{Clearance, Rounds};
use crate::error::{Result, TransferError, ask};
use crate::frame::Cargo;

/// How often the machine is asked how it stands, far from the end and near it.
const SELDOM: Duration = Duration::from_millis(20);
const OFTEN: Duration = Duration::from_millis(2);

/// Returns when the guest should be stopped, with how long the stream has kept it from running
/// already. Each pass of the loop takes time, which the caller bounds.
pub(super) async fn until_ready(
    rounds: &mut Rounds,
    clearance: watch::Receiver<Clearance>,
    limit: Duration,
    share: f64,
) -> Result<Duration> {
    open(rounds, limit, share).await?;
    let shared = rounds.shared.clone();
    let machine = shared.machine.streaming()?;
    let (began, mut policy) = (Instant::now(), Passes::new(limit, share));
    let (mut pass, mut left_bytes, mut is_ready, mut has_sent_ahead) = (1, 0, false, false);
    let mut waits_since = None::<Instant>;
    loop {
        let flow = ask(machine.flow()).await?;
        let is_cleared = *clearance.borrow() == Clearance::Given;
        let is_parked = !is_cleared && waits_since.is_some_and(|at| at.elapsed() >= PARK_AFTER);
        let is_cut_off = rounds.streams.retries() > 0 && shared.state.lock().welcomed == 0;
        let confirmed = shared.outlet.reel.lock().confirmed_bytes;
        if is_parked || is_cut_off {
            (pass, is_ready) = (pass.max(flow.pass), false);
            if policy.wait(began.elapsed(), confirmed) {
                slow_down(rounds, &flow, 0).await?;
            }
        } else {
            policy.observe(began.elapsed(), confirmed);
            shared.outlet.reel.lock().bytes_s = policy.bytes_s();
        }
        report(rounds, &flow, &policy);
        let is_near = flow.is_drained || flow.pass > 0 && policy.fits(flow.left_bytes);
        if flow.is_drained {
            // What is in the buffers need not cross in the final pause, unless the guest waits.
            is_ready = !flow.stalled_for.is_zero() || shared.outlet.reel.lock().has_caught_up();
        } else if flow.pass > pass {
            (pass, is_ready) = (flow.pass, false);
            match policy.judge(began.elapsed(), flow.pass_bytes, left_bytes) {
                AfterPass::GoOn => {}
                AfterPass::FinalPause => is_ready = true,
                AfterPass::SlowDown(percent) => slow_down(rounds, &flow, percent).await?,
                AfterPass::TooFast(last_pass) => {
                    let (percent, needed) = (policy.percent(), Passes::limit_for(last_pass));
                    return Err(TransferError::Outrun { limit, share, percent, last_pass, needed });
                }
            }
        }
        left_bytes = flow.left_bytes;
        // A guest that waits for the final pause writes nothing more.
        let disks_lag = flow.disks.lags && flow.stalled_for.is_zero();
        let is_ready = is_ready && !disks_lag;
        if is_ready || pass > 1 && policy.fits(flow.pass_bytes) && !disks_lag {
            rounds.near_the_end.notify_one();
            if !std::mem::replace(&mut has_sent_ahead, true) {
                rounds.send_ahead().await?;
                continue;
            }
        }
        if is_ready && is_cleared {
            rounds.check_distance().await?;
            return Ok(flow.stalled_for);
        } else if is_ready {
            waits_since.get_or_insert_with(Instant::now);
        }
        shared.set_urgency(if pass == 1 { Urgency::Bulk } else { Urgency::Tail });
        shared.outlet.reel.lock().pace = match pass {
            _ if is_parked => Pace::Resting,
            2.. if policy.time_for(flow.pass_bytes) < SELDOM => Pace::Short,
            _ => Pace::Thrifty,
        };
        sleep(if is_near && !is_parked { OFTEN } else { SELDOM }).await;
        rounds.wait_until(|state| state.failure.is_none(), false).await?;
    }
}

async fn slow_down(rounds: &Rounds, flow: &Flow, percent: u8) -> Result<()> {
    ask(rounds.shared.machine.streaming()?.slow_down(percent)).await?;
    note_throttles(rounds, flow, percent);
    rounds.shared.progress.lock().throttle_bytes_s =
        (percent > 0).then(|| flow.dirty_bytes_s * u64::from(100 - percent) / 100);
    Ok(())
}

/// That of the disks keeps no vCPU back.
fn note_throttles(rounds: &Rounds, flow: &Flow, percent: u8) {
    let is_slowed = percent > 0 || flow.disks.throttle_bytes_s.is_some();
    rounds.note_throttle(is_slowed.then(|| Passes::sleep_at(percent)));
}

/// A machine writes one stream at a time, so a move waits for a snapshot.
async fn open(rounds: &mut Rounds, limit: Duration, share: f64) -> Result<()> {
    let shared = rounds.shared.clone();
    while rounds.streams.is_unopened() {
        let purpose =
            Purpose::Move { patience: limit, least_percent: (share * 100.0).ceil() as u8 };
        match ask(shared.machine.streaming()?.open_outlet(purpose)).await {
            Err(TransferError::Machine(MachineError::Refused(Refusal::Capturing))) => {
                sleep(SELDOM).await;
            }
            pipe => {
                rounds.packers = outlet::start(&shared, pipe?);
                shared.set_urgency(Urgency::Bulk);
                rounds.streams.open(&shared);
            }
        }
    }
    Ok(())
}

/// The guest is held, so its stream ends. Returns when the destination has all of it.
pub(super) async fn finish(rounds: &mut Rounds) -> Result<()> {
    let shared = rounds.shared.clone();
    shared.set_urgency(Urgency::FinalPause);
    if shared.outlet.reel.lock().is_spent() {
        // The destination must hear of the final pause before the source seals.
        shared.state.lock().post(Cargo::Ahead { bytes: 0 }, Default::default());
        shared.work.notify_one();
    }
    shared.outlet.hurry();
    rounds
        .wait_until(|state| state.is_round_over() && shared.outlet.reel.lock().is_spent(), false)
        .await?;
    shared.state.lock().copying = None;
    shared.progress.lock().remaining_bytes = 0;
    // A stream that fails ends too.
    let flow = ask(shared.machine.streaming()?.flow()).await?;
    let mut progress = shared.progress.lock();
    (progress.compared_bytes, progress.disk_bytes) = (flow.compared_bytes, flow.disks.sent_bytes);
    Ok(())
}

fn report(rounds: &Rounds, flow: &Flow, policy: &Passes) {
    let left_bytes = flow.left_bytes.saturating_add(flow.disks.left_bytes);
    rounds.prospects.ask_for_rate(&rounds.shared, left_bytes);
    note_throttles(rounds, flow, policy.percent());
    rounds.report();
    let mut progress = rounds.shared.progress.lock();
    progress.rounds = flow.pass as u32;
    (progress.remaining_bytes, progress.disk_bytes) = (left_bytes, flow.disks.sent_bytes);
    progress.rate_bytes_s = policy.bytes_s();
    progress.dirty_bytes_s = flow.dirty_bytes_s;
    progress.time_left_s =
        (policy.bytes_s() > 0).then(|| policy.time_for(left_bytes).as_secs_f64());
}
