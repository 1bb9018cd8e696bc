//! A lightweight host's two sides of a handoff. It makes the calls that a real host makes, in the
//! same order, and opens a real stream; but a wait stands in for the pages.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use futures_util::future::BoxFuture;
use stillpoint_api::{Progress, Result};
use stillpoint_handoff::{GuestId, Ruling, Side, Testimony, Verdict};
use stillpoint_wire::{Attempt, ControllerClient, Peer, Plan, Report, Role, Stream};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::time::{Instant, timeout};

use crate::host::LightHost;
use crate::report::{Sending, now_s};

/// How long a sealed source waits for its destination before it asks for an abort.
const PATIENCE: Duration = Duration::from_secs(1);

const RETRY_AFTER: Duration = Duration::from_millis(200);

impl LightHost {
    pub(crate) async fn hand_over(self: Arc<Self>, plan: Plan, destination: Peer) {
        let attempt = &plan.attempt;
        let turn = if plan.shares_link { None } else { Some(self.link.lock().await) };
        let began_s = now_s();
        let stream = self.network.open_stream(&destination).await;
        self.wait_about(self.copy_time).await;
        let mut ruling = self.insist(|to| Box::pin(to.probe(attempt.clone()))).await;
        let mut sending =
            Sending { to: attempt.ticket.to.clone(), began_s, ended_s: now_s(), handoff_ms: None };
        drop(turn);

        if let Ok(mut stream) = stream
            && ruling == Ruling::Undecided
            && self.seal(attempt)
        {
            let sealed = Instant::now();
            let announcement = async {
                stream.write_u128(attempt.guest.id.0).await?;
                stream.flush().await?;
                stream.read_u8().await
            };
            ruling = match timeout(PATIENCE, announcement).await {
                Ok(Ok(_)) => Ruling::Activated,
                _ => {
                    self.verdict_on(
                        attempt,
                        Verdict::Aborted,
                        &[Ruling::Undecided, Ruling::Committed],
                    )
                    .await
                }
            };
            sending.handoff_ms =
                (ruling == Ruling::Activated).then(|| sealed.elapsed().as_secs_f64() * 1e3);
        }
        self.state.lock().sent.push(sending);
        let report = self.obey(attempt, Side::Source, ruling);
        self.insist(|to| Box::pin(to.testify(attempt.clone(), Side::Source, report.clone()))).await;
    }

    fn seal(&self, attempt: &Attempt) -> bool {
        let mut state = self.state.lock();
        let leaving = Role::Owner(Some(attempt.ticket.clone()));
        let copy = state.copies.get_mut(&attempt.guest.id).filter(|copy| copy.role == leaving);
        copy.map(|copy| copy.role = Role::Sealed(attempt.ticket.clone())).is_some()
    }

    pub(crate) async fn receive(&self, mut stream: Box<dyn Stream>) -> io::Result<()> {
        let guest = GuestId(stream.read_u128().await?);
        let attempt = self.state.lock().copies.get(&guest).and_then(|copy| match &copy.role {
            Role::Incoming(ticket) => {
                Some(Attempt { guest: copy.guest.clone(), ticket: ticket.clone() })
            }
            _ => None,
        });
        let Some(attempt) = attempt else { return Ok(()) };
        let mut ruling =
            self.insist(|to| Box::pin(to.claim(attempt.clone(), Progress::default()))).await;
        if ruling == Ruling::Undecided {
            ruling = self.verdict_on(&attempt, Verdict::Committed, &[Ruling::Undecided]).await;
        }
        let report = self.obey(&attempt, Side::Destination, ruling);
        if report.testimony == Testimony::TookOver && stream.write_u8(1).await.is_ok() {
            let _ = stream.flush().await;
        }
        if report.testimony != Testimony::Nothing {
            self.insist(|to| {
                Box::pin(to.testify(attempt.clone(), Side::Destination, report.clone()))
            })
            .await;
        }
        Ok(())
    }

    /// Proposes until the ruling is none of `open`.
    async fn verdict_on(&self, attempt: &Attempt, verdict: Verdict, open: &[Ruling]) -> Ruling {
        loop {
            let ruling = self
                .insist(|to| {
                    Box::pin(to.propose(attempt.clone(), verdict, None, Progress::default()))
                })
                .await;
            if !open.contains(&ruling) {
                return ruling;
            }
            self.wait_about(RETRY_AFTER).await;
        }
    }

    async fn insist<T>(
        &self,
        call: impl for<'a> Fn(ControllerClient<'a>) -> BoxFuture<'a, Result<T>>,
    ) -> T {
        loop {
            match self.uplink.call(&call).await {
                Ok(answer) => return answer,
                Err(_) => self.wait_about(RETRY_AFTER).await,
            }
        }
    }

    /// Acts on a ruling, and says what became of this host's part.
    pub(crate) fn obey(&self, attempt: &Attempt, side: Side, ruling: Ruling) -> Report {
        let (copies, ticket) = (&mut self.state.lock().copies, &attempt.ticket);
        let testimony =
            match copies.get(&attempt.guest.id).map(|copy| (&copy.role, copy.generation)) {
                Some((Role::Sealed(own), _)) if own == ticket => match ruling {
                    Ruling::Aborted => Testimony::Kept,
                    Ruling::Undecided | Ruling::Committed => Testimony::Sealed,
                    Ruling::Activated | Ruling::Stranded => Testimony::Nothing,
                },
                Some((Role::Incoming(own), _)) if own == ticket => match ruling {
                    Ruling::Committed | Ruling::Activated => Testimony::TookOver,
                    _ => Testimony::ShutOut,
                },
                Some((Role::Owner(Some(own)), _)) if own == ticket => Testimony::Kept,
                // It has finished its part before.
                Some((Role::Owner(_) | Role::Sealed(_), generation)) => {
                    return report(match side {
                        Side::Source if generation == ticket.generation => Testimony::Kept,
                        Side::Destination if ruling != Ruling::Aborted => Testimony::TookOver,
                        _ => Testimony::Nothing,
                    });
                }
                _ => return report(Testimony::Nothing),
            };
        match testimony {
            Testimony::Kept | Testimony::TookOver => {
                copies.entry(attempt.guest.id).and_modify(|copy| copy.role = Role::Owner(None));
            }
            Testimony::Nothing | Testimony::ShutOut => drop(copies.remove(&attempt.guest.id)),
            Testimony::Sealed => {}
        }
        report(testimony)
    }
}

fn report(testimony: Testimony) -> Report {
    Report { testimony, reason: None, progress: None }
}
