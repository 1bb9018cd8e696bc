//! Records both hosts' last words on a move in one write.
//!
//! They report at the same moment, each to its own controller. That passes the word to the
//! controller that began the move, where the first waits briefly for the second.

use std::collections::BTreeMap;
use std::time::Duration;

use parking_lot::Mutex;
use stillpoint_api::Result;
use stillpoint_handoff::{AttemptId, Mark, Side, Word};
use stillpoint_protocol::{Attempt, ControllerClient, Identity, Peer, Report};
use stillpoint_state::records::AttemptRecord;
use stillpoint_state::view::View;
use tokio::sync::oneshot;
use tokio::time::timeout;

use crate::Controller;

/// A later word costs one more write, and nothing else.
const PARTNER_PATIENCE: Duration = Duration::from_millis(50);

/// Beyond the lag, a starter that does not answer delays an outcome by this.
const PASS_ON_BUDGET: Duration = Duration::from_millis(200);

/// The second word, and where to say that it is recorded.
type Second = (Report, oneshot::Sender<Result<()>>);

/// The words that wait for the other host's.
#[derive(Default)]
pub struct Endings(Mutex<BTreeMap<(AttemptId, Side), oneshot::Sender<Second>>>);

/// Takes a word off the list, even if its call is dropped.
struct Waiting<'a>(&'a Endings, (AttemptId, Side));

impl Drop for Waiting<'_> {
    fn drop(&mut self) {
        self.0.0.lock().remove(&self.1);
    }
}

/// The side that says this when its part of a move has ended well.
pub(super) fn side_of_ending(word: Word) -> Option<Side> {
    match word.mark {
        _ if !word.finished || word.died => None,
        Mark::Left => Some(Side::Source),
        Mark::Ran => Some(Side::Destination),
        _ => None,
    }
}

impl Controller {
    /// Of a word that came from its host.
    pub(super) async fn take_ending(
        &self,
        attempt: &Attempt,
        side: Side,
        report: &Report,
    ) -> Result<()> {
        let starter = {
            let view = self.store.view();
            view.attempts.get(&attempt.ticket.attempt).and_then(|it| self.other_starter(&view, it))
        };
        if let Some(peer) = &starter {
            let budget = PASS_ON_BUDGET + self.store.age().unwrap_or_default();
            let to = ControllerClient { network: &*self.network, peer, budget };
            if to.report(attempt.clone(), None, report.clone()).await.is_ok() {
                return Ok(());
            }
        }
        self.record_ending(attempt, side, report).await
    }

    fn other_starter(&self, view: &View, record: &AttemptRecord) -> Option<Peer> {
        let starter = Some(record.terms.as_ref()?.starter).filter(|boot| *boot != self.boot)?;
        let (address, _) =
            view.members.iter().find(|(_, it)| it.boot == starter && !it.is_aside)?;
        Some(Peer { identity: Identity::Controller, address: address.clone() })
    }

    pub(super) async fn record_ending(
        &self,
        attempt: &Attempt,
        side: Side,
        report: &Report,
    ) -> Result<()> {
        let (id, (to_first, mut second)) = (attempt.ticket.attempt, oneshot::channel());
        let is_first_news = self.unseen.with_latest(&self.store.view(), id, |record| {
            record.is_some_and(|it| !it.decision.is_over())
        });
        let first = {
            let waiting = &mut *self.endings.0.lock();
            let first = waiting.remove(&(id, side.other()));
            waiting.extend((first.is_none() && is_first_news).then_some(((id, side), to_first)));
            first
        };
        if let Some(first) = first {
            let (tell, told) = oneshot::channel();
            drop(first.send((report.clone(), tell)));
            if let Ok(recorded) = told.await {
                return recorded;
            }
        }
        let waiting = Waiting(&self.endings, (id, side));
        let partner = timeout(PARTNER_PATIENCE, &mut second).await;
        drop((waiting, second));
        let Ok(Ok((other, tell))) = partner else {
            return self.record_words(attempt, &[(side, report)]).await;
        };
        let recorded = self.record_words(attempt, &[(side, report), (side.other(), &other)]).await;
        drop(tell.send(recorded.clone()));
        recorded
    }
}
