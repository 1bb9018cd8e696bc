//! Whether a host may go on, or why it waits. Turns, notices, shutdowns, dry runs and reports all
//! ask here, so that none of them waits for a reason that another does not know.

use stillpoint_api::Blocker;
use stillpoint_planning::Domains;

use super::domains::Limits;
use super::standing::{Count, Standing};
use crate::view::HostEntry;

/// It looks past the turns that go on, since those end by themselves.
pub struct Gate<'v> {
    rollout: Standing<'v>,
    count: Count,
    limits: Limits<'v>,
    lasting: Domains,
}

impl<'v> Gate<'v> {
    pub fn of(rollout: Standing<'v>) -> Self {
        let limits = Limits::of(rollout);
        Self { rollout, count: rollout.count(), lasting: limits.lasting(), limits }
    }

    /// Why a waiting host can have no turn.
    pub fn before_turn(&self, host: &HostEntry) -> Option<Blocker> {
        self.rollout.blocker(host).or_else(|| self.limits.blocker(&self.lasting, host))
    }

    /// Why a host that has its turn would not be handed out, however empty it were.
    pub fn before_patch(&self, host: &HostEntry) -> Option<Blocker> {
        let Self { rollout, count, .. } = *self;
        let held = count.failed_and_down + count.unheard + count.unstarted;
        let lacks_turns = || Blocker {
            guest: String::new(),
            host: host.name.clone(),
            reason: "as many hosts as allowed are down, or may be".into(),
        };
        (self.limits.blocker(&self.lasting, host))
            .or_else(|| rollout.view.blocker_of_failed_stay(host, rollout.id))
            .or_else(|| (held >= rollout.limit(count) && rollout.may_patch(host)).then(lacks_turns))
    }
}
