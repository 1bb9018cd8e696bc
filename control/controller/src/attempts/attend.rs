//! Decides when an attempt needs a task. One that goes well has only a timer, on every controller.

use std::collections::{BTreeMap, BTreeSet};

use parking_lot::Mutex;
use stillpoint_handoff::AttemptId;
use stillpoint_state::alarm::Alarm;
use stillpoint_state::view::View;
use tokio::time::Instant;

use super::oversee::{Asked, Duty};
use crate::Controller;
use crate::chores::Chore;

/// When each attempt must be looked at, if nothing changes before.
#[derive(Default)]
pub struct Timers {
    queue: Mutex<Queue>,
    sooner: Alarm,
}

#[derive(Default)]
struct Queue {
    by_id: BTreeMap<AttemptId, Instant>,
    by_time: BTreeSet<(Instant, AttemptId)>,
    /// The time that is slept until.
    awaited: Option<Instant>,
}

impl Timers {
    fn set(&self, id: AttemptId, time: Option<Instant>) {
        let queue = &mut *self.queue.lock();
        let old = match time {
            Some(time) => queue.by_id.insert(id, time),
            None => queue.by_id.remove(&id),
        };
        if old == time {
            return;
        }
        if let Some(old) = old {
            queue.by_time.remove(&(old, id));
        }
        if let Some(time) = time {
            queue.by_time.insert((time, id));
            if queue.awaited.is_none_or(|awaited| time < awaited) {
                self.sooner.ring();
            }
        }
    }

    async fn next(&self) -> AttemptId {
        loop {
            let awaited = {
                let queue = &mut *self.queue.lock();
                let first = queue.by_time.first().copied();
                if let Some((_, id)) = first.filter(|(time, _)| *time <= Instant::now()) {
                    queue.by_time.pop_first();
                    queue.by_id.remove(&id);
                    return id;
                }
                queue.awaited = first.map(|(time, _)| time);
                queue.awaited
            };
            match awaited {
                Some(time) => self.sooner.sleep_until(time).await,
                None => self.sooner.wait().await,
            }
        }
    }
}

impl Controller {
    /// Looks at an attempt of which there is news.
    pub(crate) fn attend_attempt(&self, view: &View, id: AttemptId) {
        let record = view.attempts.get(&id).filter(|it| !it.decision.is_settled());
        let (timer, has_work) = match record.and_then(|it| self.duty(view, it, &Asked::default())) {
            Some(Duty::WaitUntil(time)) => (Some(time), false),
            duty => (None, duty.is_some()),
        };
        self.timers.set(id, timer);
        match has_work {
            true => self.wake(Chore::Oversee(id)),
            false => self.chores.ring(&Chore::Oversee(id)),
        }
        record.into_iter().for_each(|record| self.wake_questions(view, record));
        self.attend_saved_guest(view, id);
    }

    /// Runs for ever, and looks at attempts whose news is no write.
    pub(crate) async fn watch_attempts(&self) {
        let timers = async {
            loop {
                let id = self.timers.next().await;
                self.attend_attempt(&self.store.view(), id);
                tokio::task::consume_budget().await;
            }
        };
        // An election changes what an open attempt's record proves.
        let elections = async {
            loop {
                self.store.elected.wait().await;
                let view = self.store.view();
                view.open.iter().for_each(|(_, id)| self.attend_attempt(&view, *id));
            }
        };
        tokio::join!(biased; timers, elections);
    }
}
