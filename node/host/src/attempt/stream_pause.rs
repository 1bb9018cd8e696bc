//! The final pause of a machine that sends its own stream, which cannot go on once it has been told
//! to end. So a try can be lifted only before its last pages.

use stillpoint_machine::MachineError;
use stillpoint_transfer::{Outbound, TransferError};

use super::final_pause::{FinalPause, Tries};
use super::rest::Stopwatch;
use super::{Failure, Step};

/// Returns with the guest held and its stream on the destination, or else with it running.
pub async fn try_once(
    tries: &mut Tries<'_>,
    outbound: &mut Outbound,
) -> Result<Option<FinalPause>, Failure> {
    let (part, stalled_for) = (tries.part, outbound.stalled_for());
    let stopwatch = match stalled_for.is_zero() {
        true => Stopwatch::start(&part.copy).await,
        false => Stopwatch::since(tokio::time::Instant::now() - stalled_for),
    };
    let terms = tries.begin(outbound, &stopwatch);
    let mut hold = tries.hold(&stopwatch, terms.limit, terms.is_last).await?;
    if hold.is_some() && !terms.is_last && !stopwatch.is_at_rest() {
        let left = terms.patience().saturating_sub(stopwatch.stopped());
        let would_overrun = outbound.would_overrun(left).await?;
        hold.take_if(|_| would_overrun);
    }
    let Some(hold) = hold else {
        return tries.miss_the_stop(outbound, &stopwatch, terms).await.map(|()| None);
    };
    let last_pages = async {
        tries.host.reached(Step::FinalPause, part).await;
        outbound.send_last_pages().await
    };
    let sent = stopwatch.within(terms.limit, tries.deadline, last_pages).await;
    sent.ok_or_else(|| part.overrun(tries.plan.max_blackout))??;
    part.lap();
    Ok(Some(FinalPause { hold, stopwatch, terms, reopens_until: None }))
}

/// The stream may not survive a pause that was lifted.
pub fn explain(tries: &Tries<'_>, failure: Failure) -> Failure {
    match failure {
        Failure::Transfer(TransferError::Machine(MachineError::RanOn(_))) if tries.count() > 0 => {
            let advice = "the VM had to run on before its last pages had crossed; raise \
                          max_blackout, or lower its min_progress";
            Failure::Overrun(tries.plan.max_blackout, advice.into())
        }
        failure => failure,
    }
}
