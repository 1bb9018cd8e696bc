//! The source's side of the handoff, from the seal until the destination has been told to go.

use std::future::pending;
use std::ops::ControlFlow::{self, Break, Continue};
use std::time::Duration;

use stillpoint_api::{Phase, checksum_text};
use stillpoint_handoff::{Mark, Word};
use stillpoint_machine::{MachineError, Saved};
use stillpoint_runstate::{Refusal, Tenure};
use stillpoint_transfer::Outbound;
use tokio::time::Instant;

use super::final_pause::{FinalPause, Tries};
use super::{Failure, Part, Step};
use crate::Host;

/// How much longer than a round trip the answer to go may take, and still end this copy.
const FRESH_FOR: Duration = Duration::from_millis(200);

impl Host {
    /// Continues if the guest has gone on here, and another final pause may follow. It goes on if the
    /// guest's process dies meanwhile, since the destination can then still have it.
    pub(super) async fn switch_over(
        &self,
        tries: &mut Tries<'_>,
        outbound: &mut Outbound,
        pause: &FinalPause,
    ) -> Result<ControlFlow<()>, Failure> {
        let part = tries.part;
        let Some(saved) = self.seal(tries, outbound.cursor(), pause).await? else {
            part.give_by(Instant::now(), true);
            let reopened = tokio::select! {
                biased;
                reopened = tries.reopen_when_late(pause) => reopened,
                // It has been called off, or its process has died.
                () = part.until_reopening(false) => return Err(part.overrun(tries.plan.max_blackout)),
            };
            let Some(reopened) = reopened else { return Ok(Break(())) };
            return tries.go_on_copying(outbound, pause, reopened, false).await.map(Continue);
        };
        part.lap();
        tries.limit_handoff(pause);
        {
            let mut progress = part.trace.progress.lock();
            progress.phase = Phase::SwitchingOver;
            progress.source_checksum = Some(checksum_text(saved.checksum));
        }
        let mut reopened = None;
        let reopen = async {
            reopened = tries.reopen_when_late(pause).await;
            if reopened.is_some() { tries.until_none_is_left(pause).await } else { pending().await }
        };
        let is_ready = tokio::select! {
            biased;
            is_ready = self.hand_over(part, outbound, &saved) => is_ready?,
            () = reopen => false,
        };
        match reopened {
            Some(it) if is_ready => {
                tries.go_on_copying(outbound, pause, it, true).await.map(Continue)
            }
            Some(it) => Err(it.overrun),
            None => {
                let word = self.statement(&part.trace).word;
                if is_ready && (word.mark == Mark::Given || word.died_stopped()) {
                    self.say_go(part, outbound, word).await?;
                }
                Ok(Break(()))
            }
        }
    }

    /// None if it has come too late, and may be taken back.
    async fn seal(
        &self,
        tries: &Tries<'_>,
        cursor: u64,
        FinalPause { hold, stopwatch, terms, reopens_until }: &FinalPause,
    ) -> Result<Option<Saved>, Failure> {
        let Tries { part, deadline, .. } = *tries;
        let seal = async {
            let _sealing = part.copy.sealing.lock().await;
            let saved = part.copy.machine.seal(part.id(), *hold, cursor).await?;
            self.set_tenure(&part.copy, Tenure::Sealed(part.attempt().ticket.clone()));
            part.look_for_start().await;
            Ok(saved)
        };
        let limit = reopens_until.map_or(terms.limit, |_| terms.handoff_within());
        match stopwatch.within(limit, deadline, seal).await {
            Some(Ok(saved)) => Ok(Some(saved)),
            None | Some(Err(MachineError::Refused(Refusal::HoldLapsed(_))))
                if reopens_until.is_some_and(|until| Instant::now() < until) =>
            {
                Ok(None)
            }
            Some(Err(cause)) => Err(cause.into()),
            None => Err(part.overrun(terms.limit.min(deadline - stopwatch.began))),
        }
    }

    /// Returns whether the destination has verified the state, once the rules have acted on that.
    async fn hand_over(
        &self,
        part: &Part,
        outbound: &mut Outbound,
        saved: &Saved,
    ) -> Result<bool, Failure> {
        let has_no_use_for_it =
            |part: &Part| part.peer().is_some_and(|word| word.finished || word.mark != Mark::Open);
        let until_needless = async {
            part.until(|part| part.is_called_off().then_some(())).await;
            self.ask_peer_until(part, has_no_use_for_it).await;
        };
        self.reached(Step::Sealed, part).await;
        tokio::select! {
            biased;
            ready = outbound.hand_over(saved, |cause| part.fail(cause.into())) => ready?,
            () = until_needless => return Ok(false),
        }
        {
            let progress = &mut *part.trace.progress.lock();
            progress.destination_checksum = progress.source_checksum.clone();
        }
        part.hear(Mark::Ready.into(), None);
        part.until_reopening(false).await;
        Ok(true)
    }

    async fn say_go(
        &self,
        part: &Part,
        outbound: &mut Outbound,
        word: Word,
    ) -> Result<(), Failure> {
        self.reached(Step::Given, part).await;
        let go = async {
            let fresh_until = Instant::now() + FRESH_FOR + outbound.round_trip();
            let answer = outbound.go(word).await?;
            // One that a cut has held up may have outlived the guest. The destination is asked anew.
            if answer.mark != Mark::Ran || Instant::now() <= fresh_until {
                part.hear(answer, None);
            }
            Ok::<_, Failure>(())
        };
        let ask = async {
            self.ask_peer_in_doubt(part).await;
            pending().await
        };
        tokio::select! { biased; gone = go => gone, never = ask => never }
    }
}
