//! Clients that keep pausing and rebooting a guest while a fault comes and goes.

use std::time::Duration;

use anyhow::{Context, Result};
use futures_util::TryFutureExt;
use stillpoint_api::{Code, Problem};
use stillpoint_http::new_request_id;
use stillpoint_scenario::{Recorder, persist_for};
use tokio::time::sleep;
use tokio_util::sync::CancellationToken;

const HOLD_FOR: Duration = Duration::from_millis(5);
const REST_FOR: Duration = Duration::from_millis(30);
const REBOOT_EVERY: usize = 7;

pub struct Callers<'a> {
    /// Through any controller.
    pub recorder: &'a Recorder,
    /// Every way to a guest, which pauses take in turn.
    pub routes: Vec<Recorder>,
    /// How long a hold may be impossible to end.
    pub patience: Duration,
    pub stop: CancellationToken,
}

impl Callers<'_> {
    /// Ends each hold that it takes. Refusals are recorded, and are the checker's to judge.
    /// A guest `may_vanish` if it can die while the ledger forgets it.
    pub async fn pester(&self, guest: &str, may_vanish: bool) -> Result<()> {
        for (turn, route) in self.routes.iter().cycle().enumerate() {
            if self.stop.is_cancelled() {
                break;
            }
            if turn % REBOOT_EVERY == 0 {
                let _ = route.reboot(guest, &new_request_id()).await;
            }
            match self.pause_and_resume(route, guest, may_vanish).await {
                Err(problem) if problem.code == Code::Lost => break,
                outcome => outcome.with_context(|| format!("a hold on {guest} cannot be ended"))?,
            }
            sleep(REST_FOR).await;
        }
        Ok(())
    }

    async fn pause_and_resume(
        &self,
        route: &Recorder,
        guest: &str,
        may_vanish: bool,
    ) -> stillpoint_api::Result<()> {
        let give_up_if_gone = |problem: Problem| match problem.code {
            Code::NotFound if may_vanish => Problem { code: Code::Lost, ..problem },
            _ => problem,
        };
        let Self { recorder, patience, .. } = *self;
        let (pause, resume) = (new_request_id(), new_request_id());
        match route.pause(guest, &pause, None).await {
            Ok(paused) => {
                let _ = route.look(guest).await;
                sleep(HOLD_FOR).await;
                persist_for(patience, || {
                    recorder.resume(guest, &resume, paused.epoch).map_err(give_up_if_gone)
                })
                .await?;
            }
            Err(problem) if problem.outcome_unknown() => {
                persist_for(patience, || {
                    recorder.cancel_pause(guest, &resume, &pause).map_err(give_up_if_gone)
                })
                .await?;
            }
            Err(_) => {}
        }
        Ok(())
    }
}
