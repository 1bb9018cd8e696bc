//! One task for each thing that needs attention, and none for the rest.

use std::collections::BTreeMap;
use std::sync::Arc;

use futures_util::FutureExt;
use parking_lot::Mutex;
use stillpoint_handoff::{AttemptId, Side};
use stillpoint_protocol::spawn;
use stillpoint_state::alarm::Alarm;
use stillpoint_state::records::DrainId;

use crate::Controller;

/// Each looks at the view, does what is due, and ends when nothing is or will be.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Chore {
    Oversee(AttemptId),
    Question(AttemptId, Side),
    Host(String),
    AskSwitch(String),
    Cut(String),
    TestSwitches,
    RollCall,
    Restart(stillpoint_handoff::GuestId),
    Drain(DrainId),
    Rollout(DrainId),
    Welcome(DrainId, String),
    Stays(String),
    Notices(String),
    Bases(String),
    LogLosses,
    Reshare,
    Trim,
}

#[derive(Default)]
pub struct Chores(Mutex<BTreeMap<Chore, Arc<Alarm>>>);

impl Chores {
    /// Makes the chore look again, if it is running.
    pub fn ring(&self, chore: &Chore) {
        self.0.lock().get(chore).inspect(|alarm| alarm.ring());
    }
}

impl Controller {
    /// Starts the chore, or makes it look again.
    pub(crate) fn wake(&self, chore: Chore) {
        let mut chores = self.chores.0.lock();
        if let Some(alarm) = chores.get(&chore) {
            return alarm.ring();
        }
        let alarm = Arc::<Alarm>::default();
        chores.insert(chore.clone(), alarm.clone());
        drop(chores);
        spawn(self.shared().work_on(chore, alarm));
    }

    async fn work_on(self: Arc<Self>, chore: Chore, alarm: Arc<Alarm>) {
        loop {
            // Boxed, so that a task is as large as its own kind and not as the largest.
            let work = match &chore {
                Chore::Oversee(id) => self.oversee(*id, &alarm).boxed(),
                Chore::Question(id, side) => self.question(*id, *side, &alarm).boxed(),
                Chore::Host(name) => self.tend_host(name, &alarm).boxed(),
                Chore::AskSwitch(name) => self.watch_power(name, &alarm).boxed(),
                Chore::Cut(name) => self.tend_cuts(name, &alarm).boxed(),
                Chore::TestSwitches => self.test_switches(&alarm).boxed(),
                Chore::RollCall => self.call_the_roll().boxed(),
                Chore::Restart(id) => self.tend_restart(*id, &alarm).boxed(),
                Chore::Drain(id) => self.tend_drain(*id, &alarm).boxed(),
                Chore::Rollout(id) => self.tend_rollout(*id, &alarm).boxed(),
                Chore::Welcome(id, name) => self.welcome(*id, name).boxed(),
                Chore::Stays(name) => self.tend_stays(name, &alarm).boxed(),
                Chore::Notices(name) => self.tend_notices(name, &alarm).boxed(),
                Chore::Bases(name) => self.tend_bases(name, &alarm).boxed(),
                Chore::LogLosses => self.log_late_losses().boxed(),
                Chore::Reshare => self.take_up_share().boxed(),
                Chore::Trim => self.trim(&alarm).boxed(),
            };
            work.await;
            let mut chores = self.chores.0.lock();
            if alarm.wait().now_or_never().is_none() {
                chores.remove(&chore);
                return;
            }
        }
    }
}
