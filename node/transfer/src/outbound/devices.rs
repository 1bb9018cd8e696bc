//! What a copy does besides for a machine with devices, whose log is its kernel's.

use std::sync::Arc;
use std::time::Duration;

use stillpoint_machine::{Devices, MachineError};
use stillpoint_runstate::RunState;
use tokio::time::{Instant, sleep};

use super::rounds::Rounds;
use super::shared::Shared;
use super::side;
use crate::error::{Result, TransferError, ask};

/// Each reading of its log walks all page tables, and costs the guest a fault for each hot page. So
/// a copy rests between two for so long at least, and for so many times as long as one takes.
const LEAST_REST: Duration = Duration::from_millis(15);
const RESTS: u32 = 8;
const LONGEST_REST: Duration = Duration::from_millis(500);
/// The least and the most time between two tries at a guest that outruns its copy.
const RESPITES: (Duration, Duration) = (Duration::from_secs(1), Duration::from_secs(10));
/// A comparison beside a running guest is slower than one in a final pause.
const SLOWER_WHILE_RUNNING: u32 = 2;

/// Says whether the host trusts its kernel's log now.
pub type TrustsLog = Arc<dyn Fn() -> bool + Send + Sync>;

pub(super) fn of(shared: &Shared) -> Option<&dyn Devices> {
    shared.machine.pages().devices()
}

/// The least time between two readings of the log, if the last `took` so long.
pub(super) fn rest_after(shared: &Shared, took: Duration) -> Duration {
    of(shared).map_or(Duration::ZERO, |_| (took * RESTS).clamp(LEAST_REST, LONGEST_REST))
}

/// Returns when the machine is fit for a final pause, with how long it takes to compare all its
/// memory. The rounds go on meanwhile.
pub(super) async fn prepare(
    shared: &Shared,
    trusts_log: &TrustsLog,
    limit: Duration,
) -> Result<Option<Duration>> {
    let Some(devices) = of(shared) else { return Ok(None) };
    devices.check_log().await?;
    let compares_all_in =
        side::until_disks_keep_up(shared).await?.and_then(|it| it.compares_all_in);
    if let Some(time) = compares_all_in.filter(|time| *time > limit * SLOWER_WHILE_RUNNING)
        && !trusts_log()
        && ask(shared.machine.status()).await?.state.run_state() == RunState::Running
    {
        return Err(MachineError::Failed(format!(
            "the final pause must read all of this VM's memory, since no log of its writes can be \
             trusted; a max_blackout of {}ms would do",
            (time * 3 / 2).as_millis()
        ))
        .into());
    }
    Ok(Some(ask(devices.time_to_compare()).await?))
}

/// A VM that outruns its copy at its least share is let go for as long as it was tried, and then
/// tried again: its load may pass before the deadline. Other guests fail with that `cause` at once.
pub(super) async fn give_respite(
    rounds: &mut Rounds,
    tried_since: &mut Instant,
    cause: TransferError,
) -> Result<()> {
    let respite = tried_since.elapsed().clamp(RESPITES.0, RESPITES.1);
    if side::of(&rounds.shared).is_none() || rounds.prospects.time_left() <= respite {
        return Err(cause);
    }
    rounds.outrun = Some(cause);
    rounds.begin_anew().await?;
    sleep(respite).await;
    *tried_since = Instant::now();
    Ok(())
}
