//! Follows a machine that sends its own memory, and says when to stop it.

use std::time::Duration;

use stillpoint_machine::{Flow, MachineError, Purpose, Sample};
use stillpoint_precopy::{AfterPass, PageSample, Passes, StreamLook, Urgency};
use stillpoint_runstate::Refusal;
use tokio::sync::watch;
use tokio::time::{Instant, sleep, timeout_at};

use super::respite::{Respite, percent_of, sleep_at};
use crate::error::{Result, TransferError, ask};
use crate::frame::Cargo;
use crate::outbound::PARK_AFTER;
use crate::outbound::outlet::Pace;
use crate::outbound::rounds::{Clearance, Rounds};
use crate::outbound::shared::Shared;
use crate::outbound::side::count_as_blackout;
use crate::outbound::slowdown;

/// How often the machine is asked how it stands, far from the end and near it.
const SELDOM: Duration = Duration::from_millis(20);
const OFTEN: Duration = Duration::from_millis(2);
/// A guest that is slowed any later has spoiled much more, so it is asked often at first too.
const WATCHED_FOR: Duration = Duration::from_millis(250);
/// With less left, the stream may be drained before the guest runs again.
const FAR_FROM_DRAINED: u64 = 1 << 20;
/// A shortest round trip above this is distance, and not a busy host.
const FAR: Duration = Duration::from_millis(50);

/// What outlasts a final pause that was lifted.
pub struct Follower {
    policy: Passes,
    began: Instant,
    /// The share of the time that the guest has.
    share: f64,
    respite: Respite,
    /// On any one stop of the guest.
    limit: Duration,
}

/// Returns when the guest should be stopped, with how long the stream has kept it from running
/// already.
pub async fn until_ready(
    rounds: &mut Rounds,
    clearance: watch::Receiver<Clearance>,
    limit: Duration,
    share: f64,
) -> Result<Duration> {
    rounds.prospects.look_at_power(&rounds.shared).await?;
    open(rounds, limit, share).await?;
    let mut follower = rounds.follower.take().unwrap_or_else(|| Follower {
        policy: Passes::new(limit, share),
        began: Instant::now(),
        share: 1.0,
        respite: Respite::new(limit, share),
        limit,
    });
    let stalled_for = follower.follow(rounds, clearance).await?;
    rounds.follower = Some(follower);
    Ok(stalled_for)
}

impl Follower {
    /// Each pass of the loop takes time, which the caller bounds.
    async fn follow(
        &mut self,
        rounds: &mut Rounds,
        clearance: watch::Receiver<Clearance>,
    ) -> Result<Duration> {
        let shared = rounds.shared.clone();
        let (mut is_ready, mut has_sent_ahead, mut waits_since) = (false, false, None::<Instant>);
        let mut memory_began = None;
        loop {
            let flow = ask(shared.machine.streaming()?.flow()).await?;
            let look = self.look(&shared, &flow);
            let is_cleared = *clearance.borrow() == Clearance::Given;
            let is_parked = !is_cleared && waits_since.is_some_and(|at| at.elapsed() >= PARK_AFTER)
                || self.respite.lasts(rounds.prospects.time_left())?;
            let is_cut_off = rounds.streams.retries() > 0 && shared.state.lock().welcomed == 0;
            if is_parked || is_cut_off {
                is_ready = false;
                self.policy.wait(look);
            } else if let Some(verdict) = self.policy.observe(look) {
                let owed = look.pass_bytes + look.buffered;
                // One more pass might leave no time to begin the pause.
                let is_last_chance = self.policy.fits(owed)
                    && rounds.prospects.time_left() < 2 * self.policy.time_for(owed);
                is_ready = verdict == AfterPass::FinalPause || is_last_chance;
                if let AfterPass::TooFast(last_pass) = verdict {
                    self.respite.begin(last_pass, self.policy.least_share());
                }
            }
            if flow.is_drained {
                // What is in the buffers need not cross in the final pause, unless the guest waits.
                is_ready = !flow.stalled_for.is_zero() || shared.outlet.reel.lock().has_caught_up();
            }
            // Slowing the guest brings the other host no nearer.
            if flow.pass > 2 && shared.round_trip() > FAR {
                rounds.check_distance().await?;
            }
            self.steer(rounds, &flow).await?;
            self.report(rounds, &flow);
            // A guest that waits for the final pause writes nothing more.
            let disks_lag = flow.disks.lags && flow.stalled_for.is_zero();
            let is_ready = is_ready && !disks_lag;
            if is_ready || self.policy.ends_soon() && !disks_lag {
                rounds.near_the_end.notify_one();
                if !std::mem::replace(&mut has_sent_ahead, true) {
                    rounds.send_ahead().await?;
                    continue;
                }
            }
            if is_ready && is_cleared {
                rounds.check_distance().await?;
                count_as_blackout(flow.first_stall, &mut shared.progress.lock());
                return Ok(flow.stalled_for);
            } else if is_ready {
                waits_since.get_or_insert_with(Instant::now);
            }
            self.set_pace(&shared, &flow, is_parked);
            let is_near = flow.is_drained || flow.pass > 0 && self.policy.fits(flow.left_bytes);
            let is_early = flow.sample.is_some()
                && memory_began.get_or_insert_with(Instant::now).elapsed() < WATCHED_FOR;
            let is_watched =
                is_early && flow.sample.is_some_and(|it| !self.policy.fits(8 * it.written_bytes));
            sleep(if (is_near || is_watched) && !is_parked { OFTEN } else { SELDOM }).await;
            rounds.wait_until(|state| state.failure.is_none(), false).await?;
        }
    }

    fn look(&self, shared: &Shared, flow: &Flow) -> StreamLook {
        let link_bytes_s = shared.limit();
        let path_bytes_s = shared.state.lock().carried.bytes_s();
        let reel = shared.outlet.reel.lock();
        let sample = flow.sample.map(|sample| {
            let Sample { ran, written_bytes, filled_bytes, unit_bytes, lull_bytes } = sample;
            PageSample { ran, written_bytes, filled_bytes, unit_bytes, lull_bytes }
        });
        StreamLook {
            now: self.began.elapsed(),
            confirmed: reel.confirmed_bytes,
            buffered: reel.read_bytes - reel.confirmed_bytes + flow.buffered_bytes,
            pass: flow.pass,
            pass_bytes: flow.pass_bytes,
            left_bytes: flow.left_bytes,
            held: flow.slices.map(|it| it.held),
            sample,
            link_bytes_s,
            path_bytes_s,
        }
    }

    /// Gives the guest the share that the policy wants.
    async fn steer(&mut self, rounds: &Rounds, flow: &Flow) -> Result<()> {
        let (machine, share) = (rounds.shared.machine.streaming()?, self.policy.share());
        if std::mem::replace(&mut self.share, share) == share {
            return Ok(());
        }
        match flow.slices {
            Some(_) => ask(machine.slice(share)).await,
            None => ask(machine.slow_down(percent_of(share))).await,
        }
    }

    fn set_pace(&self, shared: &Shared, flow: &Flow, is_parked: bool) {
        let is_bulk = flow.pass <= 1 && self.share == 1.0;
        shared.set_urgency(if is_bulk { Urgency::Bulk } else { Urgency::Tail });
        let mut reel = shared.outlet.reel.lock();
        reel.bytes_s = self.policy.bytes_s();
        reel.pace = match flow.pass {
            _ if is_parked => Pace::Resting,
            2.. if self.policy.wants_short_buffers() => Pace::Short,
            _ => Pace::Thrifty,
        };
    }

    fn report(&self, rounds: &Rounds, flow: &Flow) {
        let (policy, is_slowed) = (&self.policy, self.share < 1.0);
        let left_bytes = flow.left_bytes.saturating_add(flow.disks.left_bytes);
        rounds.prospects.ask_for_rate(&rounds.shared, left_bytes);
        // The disks' throttle keeps no vCPU back.
        let stall = flow.slices.map_or_else(|| sleep_at(percent_of(self.share)), |it| it.longest);
        rounds.note_throttle((is_slowed || flow.disks.throttle_bytes_s.is_some()).then_some(stall));
        rounds.report();
        let mut progress = rounds.shared.progress.lock();
        slowdown::note_stall(flow.first_stall, &mut progress);
        progress.overran |= flow.first_stall > self.limit;
        progress.rounds = policy.rounds().min(flow.pass as u32);
        (progress.remaining_bytes, progress.disk_bytes) = (left_bytes, flow.disks.sent_bytes);
        progress.rate_bytes_s = policy.bytes_s();
        progress.dirty_bytes_s = policy.first_writes_s().unwrap_or(flow.dirty_bytes_s);
        progress.throttle_bytes_s = is_slowed.then(|| policy.slowed_bytes_s());
        progress.time_left_s =
            (policy.bytes_s() > 0).then(|| policy.time_for(left_bytes).as_secs_f64());
    }
}

/// A machine writes one stream at a time, so a move waits for a snapshot.
async fn open(rounds: &mut Rounds, limit: Duration, share: f64) -> Result<()> {
    while rounds.packers.is_empty() {
        let purpose =
            Purpose::Move { patience: limit, least_percent: (share * 100.0).ceil() as u8 };
        match super::open(rounds, purpose, limit).await {
            Err(TransferError::Machine(MachineError::Refused(Refusal::Capturing))) => {
                sleep(SELDOM).await;
            }
            opened => opened?,
        }
    }
    Ok(())
}

/// The guest is held. Returns whether what it wrote at the last moment cannot land within `left`,
/// as soon as that is known. Until the stream is drained, the guest can still run on.
pub async fn would_overrun(rounds: &mut Rounds, left: Duration) -> Result<bool> {
    let (shared, by) = (rounds.shared.clone(), Instant::now() + left);
    let Some(Follower { policy, .. }) = &rounds.follower else { return Ok(false) };
    shared.set_urgency(Urgency::FinalPause);
    shared.outlet.hurry();
    while Instant::now() < by && shared.state.lock().failure.is_none() {
        let Ok(Ok(flow)) = timeout_at(by, shared.machine.streaming()?.flow()).await else { break };
        let rest = policy.time_for(flow.left_bytes);
        // Local disks end their copy as soon as the guest stops.
        if flow.is_drained || flow.disks.sent_bytes > 0 {
            break;
        } else if flow.left_bytes > FAR_FROM_DRAINED && rest > SELDOM && Instant::now() + rest > by
        {
            return Ok(true);
        }
        sleep(OFTEN / 2).await;
    }
    Ok(false)
}

/// The guest is held, so its stream ends. Returns when the destination has all of it.
pub async fn finish(rounds: &mut Rounds) -> Result<()> {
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
    slowdown::note_stall(flow.slices.unwrap_or_default().longest, &mut progress);
    (progress.compared_bytes, progress.disk_bytes) = (flow.compared_bytes, flow.disks.sent_bytes);
    Ok(())
}
