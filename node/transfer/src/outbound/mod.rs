//! The source's side of a copy.

mod devices;
mod distance;
mod gauge;
mod lag;
mod outlet;
mod prospects;
mod rounds;
mod shared;
mod side;
mod slowdown;
mod stream;
mod streams;
mod strides;
mod turns;

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use prospects::Prospects;
use rounds::{Clearance, Rounds};
use shared::{Shared, State};
use stillpoint_api::Progress;
use stillpoint_handoff::Word;
use stillpoint_machine::{Machine, Memory, Saved};
use stillpoint_precopy::{Convergence, Next};
use stillpoint_protocol::{Network, Peer, Plan};
use tokio::sync::{Notify, watch};
use tokio::time::{Instant, sleep, timeout, timeout_at};

use crate::Link;
use crate::error::{Result, TransferError};

/// What a handoff or an abort may need beyond the blackout limit.
const TIME_TO_DECIDE: Duration = Duration::from_millis(200);
/// A copy that has waited this long for clearance makes way for the others.
const PARK_AFTER: Duration = Duration::from_millis(250);
const DISKS_AGAIN_AFTER: Duration = Duration::from_millis(2);

/// How long the destination has taken to confirm a cargo.
#[derive(Clone, Copy, Debug, Default)]
pub struct Answers {
    /// Since the last call of [`Outbound::converge`] began.
    pub quickest: Duration,
    /// Among the last pages.
    pub slowest: Duration,
}

/// Sends one attempt's pages. Call [`converge`](Self::converge), then under the guest's hold
/// [`send_last_pages`](Self::send_last_pages), [`hand_over`](Self::hand_over) and [`go`](Self::go).
///
/// A call that fails or is dropped ends the copy, as does dropping this: its tasks stop, and the
/// link is free.
pub struct Outbound {
    /// Each call takes it out, and only one that succeeds puts it back.
    rounds: Option<Rounds>,
    max_blackout: Duration,
    min_progress: f64,
    /// The last moment at which the final pause may begin.
    pause_by: Instant,
    deadline: Instant,
    time_to_compare: Option<Duration>,
}

impl Outbound {
    pub fn new(
        link: Arc<Link>,
        network: Arc<dyn Network>,
        machine: Arc<dyn Machine>,
        destination: Peer,
        plan: &Plan,
        deadline: Instant,
        progress: Arc<Mutex<Progress>>,
    ) -> Self {
        let shape = machine.shape();
        let bytes_s = plan.link_bytes_s.into_iter().chain(link.bytes_s()).min();
        // A VM is owed no page until its destination has answered, and has one stream until then.
        let pages = if matches!(machine.memory(), Memory::Pages(_)) { shape.pages() } else { 0 };
        let layout = link.layout(bytes_s, Duration::ZERO, pages);
        let policy = Convergence::new(&layout, bytes_s, shape.vcpus, plan.max_blackout)
            // A VM's own throttle keeps its share.
            .keeping(plan.min_progress.filter(|_| pages > 0));
        let shared = Shared {
            place: (!plan.shares_link).then(|| link.time_of(deadline)),
            state: Mutex::new(State::new(pages)),
            outlet: Default::default(),
            attempt: plan.attempt.ticket.attempt,
            route: link.route(
                plan.attempt.ticket.attempt.0,
                &plan.attempt.ticket.to,
                plan.link_bytes_s,
            ),
            link,
            network,
            machine,
            destination,
            progress,
            work: Notify::new(),
            news: Notify::new(),
        };
        let time_left = deadline.saturating_duration_since(Instant::now());
        let to_spare = (plan.max_blackout + TIME_TO_DECIDE).min(time_left / 4);
        let pause_by = deadline - to_spare;
        let rounds =
            Rounds::new(Arc::new(shared), policy, Prospects::new(pause_by, plan.max_blackout));
        rounds.report();
        let min_progress = plan.min_progress.unwrap_or_default();
        Self {
            rounds: Some(rounds),
            max_blackout: plan.max_blackout,
            min_progress,
            pause_by,
            deadline,
            time_to_compare: None,
        }
    }

    /// Each final pause asks this whether the host trusts its kernel's log. Otherwise it does.
    pub fn trusting_log(mut self, trusts_log: impl Fn() -> bool + Send + Sync + 'static) -> Self {
        if let Some(rounds) = &mut self.rounds {
            rounds.trusts_log = Arc::new(trusts_log);
        }
        self
    }

    /// Copies while the guest runs, and starts `meanwhile` when the end is near. Returns its value
    /// once the rest fits the blackout limit, there is time to spare and the destination has just
    /// answered. Call it again if the final pause could not be taken.
    pub async fn converge<T>(&mut self, meanwhile: impl Future<Output = T>) -> Result<T> {
        let mut rounds = self.rounds.take().ok_or(TransferError::Stopped)?;
        // Whatever was near for an earlier call must be found near again.
        rounds.near_the_end = Arc::default();
        rounds.shared.state.lock().answers.0 = None;
        rounds.shared.outlet.hold_from(None);
        let (near_the_end, clearance) =
            (rounds.near_the_end.clone(), watch::Sender::new(Clearance::NotAsked));
        let (shared, trusts_log) = (rounds.shared.clone(), rounds.trusts_log.clone());
        let prepare = async {
            near_the_end.notified().await;
            let mut time_to_compare = None;
            if devices::of(&shared).is_some() {
                clearance.send_replace(Clearance::Preparing);
                time_to_compare = devices::prepare(&shared, &trusts_log, self.max_blackout).await?;
            }
            clearance.send_replace(Clearance::Awaited);
            let value = meanwhile.await;
            clearance.send_replace(Clearance::Given);
            Ok((value, time_to_compare))
        };
        let copy = self.copy_until_ready(&mut rounds, clearance.subscribe());
        let both = async { tokio::try_join!(biased; copy, prepare) };
        match timeout_at(self.pause_by, both).await {
            Ok(Err(cause)) => Err(cause),
            Ok(Ok(((), (value, time_to_compare)))) if Instant::now() <= self.pause_by => {
                side::count_as_blackout(rounds.side.flow.first_stall, &mut shared.progress.lock());
                (self.rounds, self.time_to_compare) = (Some(rounds), time_to_compare);
                Ok(value)
            }
            _ if *clearance.borrow() == Clearance::Awaited => {
                Err(TransferError::Late("the ledger or a snapshot, with the copy nearly done"))
            }
            _ if *clearance.borrow() == Clearance::Preparing => {
                Err(TransferError::Late("the VM's disks, or the check of its memory"))
            }
            _ => Err(rounds.outrun.take().unwrap_or_else(|| self.out_of_time(&rounds))),
        }
    }

    /// The next final pause compares all of a VM's memory, if that `is_due` by the time that it takes.
    pub fn compare_all_if(&mut self, is_due: impl FnOnce(Duration) -> bool) {
        if let Some(rounds) = &mut self.rounds {
            rounds.compares_all = self.time_to_compare.is_some_and(is_due);
        }
    }

    /// How long the latest final pause spent on that.
    pub fn compared_in(&self) -> Duration {
        self.rounds.as_ref().map_or(Duration::ZERO, |rounds| rounds.compared_in)
    }

    /// Returns once the destination has all of the guest's memory. The caller holds the guest.
    pub async fn send_last_pages(&mut self) -> Result<()> {
        let mut rounds = self.rounds.take().ok_or(TransferError::Stopped)?;
        rounds.note_throttle(None);
        rounds.shared.state.lock().answers.1 = Duration::ZERO;
        let sent = timeout_at(self.deadline, rounds.last()).await;
        sent.map_err(|_| TransferError::Late("the last pages to land"))??;
        self.rounds = Some(rounds);
        Ok(())
    }

    /// How long the final pause may take: the blackout limit, or what a far path needs if the guest
    /// does not run anyway.
    pub fn longest_pause(&self) -> Duration {
        self.rounds.as_ref().map_or(self.max_blackout, |rounds| rounds.prospects.longest_pause)
    }

    /// The last moment at which a final pause may begin.
    pub fn pause_by(&self) -> Instant {
        self.pause_by
    }

    pub fn answers(&self) -> Answers {
        let answers = self.rounds.as_ref().map(|rounds| rounds.shared.state.lock().answers);
        let (quickest, slowest) = answers.unwrap_or_default();
        Answers { quickest: quickest.unwrap_or_default(), slowest }
    }

    /// The shortest that has been seen.
    pub fn round_trip(&self) -> Duration {
        self.rounds.as_ref().and_then(|it| it.shared.state.lock().round_trip).unwrap_or_default()
    }

    /// The cursor for [`Machine::seal`].
    pub fn cursor(&self) -> u64 {
        self.rounds.as_ref().map_or(0, |rounds| rounds.cursor)
    }

    /// Sends the sealed guest's state, and returns when the destination has verified its copy.
    ///
    /// This may be the only state left, so it outlasts the deadline, and the guest's process. It
    /// tells `lost` when the link has been down for too long, and goes on trying.
    pub async fn hand_over(&mut self, saved: &Saved, lost: impl Fn(TransferError)) -> Result<()> {
        let mut rounds = self.rounds.take().ok_or(TransferError::Stopped)?;
        rounds.hand_over(saved, lost).await?;
        self.rounds = Some(rounds);
        Ok(())
    }

    /// Whether [`reopen`](Self::reopen) may follow the next seal.
    pub fn can_reopen(&self) -> bool {
        self.rounds.as_ref().is_some_and(|it| it.shared.state.lock().can_reopen)
    }

    /// In place of [`go`](Self::go), for a guest that has gone on from the state that was handed over.
    /// Returns when the destination has forgotten that. Then [`converge`](Self::converge) again.
    pub async fn reopen(&mut self) -> Result<()> {
        let mut rounds = self.rounds.take().ok_or(TransferError::Stopped)?;
        let reopened = timeout_at(self.pause_by, rounds.reopen()).await;
        reopened.map_err(|_| TransferError::Late("the destination to take pages again"))??;
        self.rounds = Some(rounds);
        Ok(())
    }

    /// Gives the source's word, and returns the destination's. After a failure it may have arrived.
    pub async fn go(&mut self, word: Word) -> Result<Word> {
        let mut rounds = self.rounds.take().ok_or(TransferError::Stopped)?;
        let told = timeout_at(self.deadline, rounds.go(word)).await;
        told.map_err(|_| TransferError::Late("the destination to take over"))?
    }

    /// The policy asks for a bounded number of rounds, and each other pass of the outer loop is its
    /// last but one. Each pass of the inner loop uses up time, which the caller bounds.
    async fn copy_until_ready(
        &self,
        rounds: &mut Rounds,
        mut clearance: watch::Receiver<Clearance>,
    ) -> Result<()> {
        let is_given = |clearance: &Clearance| *clearance == Clearance::Given;
        if rounds.shared.machine.shape().machine.is_some() {
            rounds.prospects.look_at_power(&rounds.shared).await?;
        }
        side::open(rounds, self.max_blackout, self.min_progress).await?;
        let mut tried_since = Instant::now();
        rounds.first().await?;
        let mut ahead = rounds.take_stock().await?;
        loop {
            if rounds.is_last_chance(&ahead) {
                rounds.near_the_end.notify_one();
                drop(clearance.wait_for(is_given).await);
                ahead = rounds.take_stock().await?;
                if rounds.is_last_chance(&ahead) {
                    return Ok(());
                }
            }
            let round = rounds.another(ahead).await?;
            ahead = rounds.take_stock().await?;
            let (limit, share) = (self.max_blackout, self.min_progress);
            let cause = match rounds.judge(round, &ahead, self.pause_by) {
                Next::AnotherRound => continue,
                Next::FinalPause if rounds.side.flow.disks.lags => {
                    sleep(DISKS_AGAIN_AFTER).await;
                    None
                }
                Next::FinalPause if is_given(&clearance.borrow()) => return Ok(()),
                Next::FinalPause => None,
                Next::TooFast(blackout) => {
                    Some(TransferError::MinProgress { limit, share, blackout })
                }
                Next::GiveUp(blackout) if share > 0.0 && rounds.side.flow.is_slowest => {
                    Some(TransferError::MinProgress { limit, share, blackout })
                }
                Next::GiveUp(blackout) => {
                    let rounds = rounds.shared.state.lock().backlog.round();
                    Some(TransferError::Blackout { limit, rounds, blackout })
                }
            };
            if let Some(cause) = cause {
                devices::give_respite(rounds, &mut tried_since, cause).await?;
                ahead = rounds.take_stock().await?;
                continue;
            }
            rounds.near_the_end.notify_one();
            let ready_at = Instant::now();
            loop {
                let waited = ready_at.elapsed();
                let rest = rounds.rest_until_cleared(waited);
                let is_cleared = timeout(rest, clearance.wait_for(is_given)).await.is_ok();
                if waited >= PARK_AFTER && *clearance.borrow() != Clearance::Preparing {
                    rounds.park(clearance.clone());
                }
                ahead = rounds.take_stock().await?;
                if is_cleared || rounds.is_last_chance(&ahead) {
                    break;
                }
                rounds.another(ahead).await?;
            }
        }
    }

    fn out_of_time(&self, rounds: &Rounds) -> TransferError {
        rounds.report();
        let progress = rounds.shared.progress.lock().clone();
        if rounds.shared.state.lock().welcomed == 0 {
            return TransferError::Late("the destination to answer");
        } else if !rounds.has_begun
            && rounds.shared.has_stream()
            && rounds.shared.outlet.reel.lock().has_run_dry()
        {
            return TransferError::Late("the guest's hypervisor, which sends nothing and may hang");
        } else if progress.sent_bytes == 0 {
            return TransferError::Late("its turn at the link");
        }
        TransferError::Deadline {
            limit: self.max_blackout,
            left_bytes: progress.remaining_bytes,
            rate_bytes_s: progress.rate_bytes_s,
            dirty_bytes_s: progress.dirty_bytes_s,
        }
    }
}
