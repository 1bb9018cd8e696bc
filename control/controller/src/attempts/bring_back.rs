//! Recovers a guest whose copy was saved only because its host had pledged the outcome. The other
//! copy never ran, so nothing is lost, and there is nothing for an operator to weigh.

use std::time::Duration;

use stillpoint_api::{Code, Problem, Recover, Result, Vm};
use stillpoint_handoff::AttemptId;
use stillpoint_protocol::GuestFacts;
use stillpoint_state::attempts::bring_back::keeper;
use stillpoint_state::view::View;
use tokio::time::sleep;
use tracing::warn;

use super::question::QUESTION_BUDGET;
use crate::Controller;
use crate::chores::Chore;

const FIRST_PAUSE: Duration = Duration::from_millis(250);
/// Each try asks every host.
const LONGEST_PAUSE: Duration = Duration::from_secs(30);

pub(super) fn has_saved_guest(view: &View, id: AttemptId) -> bool {
    view.attempts.get(&id).is_some_and(|record| keeper(view, record).is_some())
}

fn writes_disks(guest: &GuestFacts) -> bool {
    Vm::shown(&guest.machine).iter().any(|vm| vm.writes_disks())
}

impl Controller {
    pub(crate) fn attend_saved_guest(&self, view: &View, id: AttemptId) {
        if has_saved_guest(view, id) {
            self.wake(Chore::Oversee(id));
        }
    }

    /// Tries until the guest is back, or its file is no longer of use.
    pub(super) async fn bring_back(&self, id: AttemptId) {
        let due = || {
            let view = self.store.view();
            let record = view.attempts.get(&id).filter(|record| self.oversees(&view, record))?;
            Some((record.attempt.guest.clone(), keeper(&view, record)?.to_owned()))
        };
        let mut pause = FIRST_PAUSE;
        while let Some((guest, keeper)) = due() {
            let Err(problem) = self.recover_unasked(id, &guest, &keeper).await else { return };
            warn!(guest = guest.name, %problem, "a guest that a move has saved is not back yet");
            if matches!(problem.code, Code::Lost | Code::TooLate | Code::Invalid) {
                return;
            }
            sleep(pause).await;
            pause = LONGEST_PAUSE.min(pause * 2);
        }
    }

    async fn recover_unasked(&self, id: AttemptId, guest: &GuestFacts, keeper: &str) -> Result<()> {
        let peer = self.store.view().hosts.get(keeper).and_then(|host| host.peer());
        let peer = peer.ok_or_else(|| Problem::unsent(format!("{keeper} has not reported")))?;
        let traces = self.host_client(&peer, QUESTION_BUDGET).traces(guest.id, None, None).await?;
        let mut order = Recover { request_id: Some(format!("after-{id}")), ..Recover::default() };
        {
            let view = self.store.view();
            let began_at = view.attempts.get(&id).map_or(0, |record| record.ticket().generation);
            // No other host can have the guest unless a recovery has claimed this file.
            if traces.claimed <= began_at {
                let silent = view.hosts.values().filter(|it| !it.is_up() && it.name != keeper);
                order.excuse = silent.map(|host| host.name.clone()).collect();
            }
        }
        self.recover_if(&guest.id.to_string(), order, writes_disks(guest)).await.map(drop)
    }
}
