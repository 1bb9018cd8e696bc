//! The storm: operators who pause, suspend and snapshot guests while they move.
//!
//! It is open-loop. A call is sent when it is due, whatever became of earlier ones, and is timed
//! from then. Afterwards it ends every hold and suspension of its own, through any fault.

mod calls;
mod schedule;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::mpsc::{self, RecvTimeoutError};
use std::time::{Duration, Instant};

use stillpoint_api::{Code, Problem};
use tokio::runtime::Handle;
use tokio::task::JoinHandle;
use tokio_util::task::TaskTracker;

use self::calls::Caller;
use self::schedule::{Kind, Schedule};
use crate::population::Member;
use crate::retry::Grace;
use crate::{Recorder, Scenario};

/// A call that is sent later than this does not count as delivered.
const ON_TIME: Duration = Duration::from_millis(250);
/// Past this a call is not sent, and lowers the load delivered, so that memory stays bounded.
const MAX_UNFINISHED: usize = 500_000;
const LAST_TRIES_WITHIN: Duration = Duration::from_secs(30);

/// What the storm's clients saw.
#[derive(Default)]
pub struct Tally {
    /// Every pause call, refused ones too.
    pub pause_ms: Vec<f64>,
    pub pause_executing_ms: Vec<f64>,
    /// Refused pauses by the API's code.
    pub refusals: BTreeMap<Code, u64>,
    /// The same by what they said, which names who refused.
    pub refusal_reasons: BTreeMap<String, u64>,
    pub snapshots_checked: u64,
    /// For each kind of call: how many were due, and how many were sent on time.
    load: BTreeMap<Kind, (u64, u64)>,
}

impl Tally {
    fn note_refusal(&mut self, problem: &Problem) {
        *self.refusals.entry(problem.code).or_default() += 1;
        // What follows names the request.
        let reason = problem.detail.split(';').next().unwrap_or_default();
        let has_digits = |word: &str| word.contains(|it: char| it.is_ascii_digit());
        let words = reason.split(' ').map(|word| if has_digits(word) { "_" } else { word });
        let reason = format!("{:?}: {}", problem.code, Vec::from_iter(words).join(" "));
        *self.refusal_reasons.entry(reason).or_default() += 1;
    }

    /// The least share of any kind of call that was sent on time.
    pub fn delivered(&self) -> Option<f64> {
        self.load.values().map(|(due, sent)| *sent as f64 / *due as f64).reduce(f64::min)
    }
}

pub struct Storm {
    caller: Arc<Caller>,
    calls: TaskTracker,
    /// Dropping it stops the schedule too.
    stop: Option<mpsc::Sender<Instant>>,
    metronome: JoinHandle<()>,
}

impl Storm {
    /// Calls are spread over `recorders`, each of which has connections of its own.
    pub fn start(
        scenario: &Scenario,
        members: &[Member],
        recorders: Vec<Recorder>,
        files_are_local: bool,
    ) -> Self {
        let schedule = Schedule::new(&scenario.storm(), members, scenario.seed);
        let caller = Arc::new(Caller::new(members, recorders, files_are_local));
        let calls = TaskTracker::new();
        let (stop, stopped) = mpsc::channel();
        let metronome = tokio::task::spawn_blocking({
            let (caller, calls) = (caller.clone(), calls.clone());
            move || keep_time(schedule, &stopped, &caller, &calls)
        });
        Self { caller, calls, stop: Some(stop), metronome }
    }

    pub fn pause_calls(&self) -> usize {
        self.caller.tally.lock().pause_ms.len()
    }

    /// No call falls due from now on.
    pub fn stop(&mut self) {
        if let Some(stop) = self.stop.take() {
            // The metronome has ended already if the scenario has no storm.
            _ = stop.send(Instant::now());
        }
    }

    /// Waits for its last holds to end, and gives up those of guests that stay out of reach.
    pub async fn finish(mut self, grace: Grace) -> Tally {
        self.stop();
        _ = self.metronome.await;
        self.calls.close();
        self.caller.winding_down.cancel();
        tokio::select! {
            () = self.calls.wait() => {}
            () = grace.ends() => self.caller.give_up.cancel(),
        }
        _ = tokio::time::timeout(LAST_TRIES_WITHIN, self.calls.wait()).await;
        std::mem::take(&mut *self.caller.tally.lock())
    }
}

/// A thread of its own, since the runtime's timer would add up to a millisecond to every call.
fn keep_time(
    schedule: Schedule,
    stopped: &mpsc::Receiver<Instant>,
    caller: &Arc<Caller>,
    calls: &TaskTracker,
) {
    let (start, runtime) = (Instant::now(), Handle::current());
    let mut end = None;
    for (number, due) in (0..).zip(schedule) {
        if end.is_none() {
            match stopped.recv_timeout(due.at.saturating_sub(start.elapsed())) {
                Ok(stopped_at) => end = Some(stopped_at - start),
                Err(RecvTimeoutError::Timeout) => {}
                Err(RecvTimeoutError::Disconnected) => return,
            }
        }
        // If this thread fell behind, the calls that were due before the end still count.
        if end.is_some_and(|end| due.at > end) {
            return;
        }
        caller.tally.lock().load.entry(due.kind).or_default().0 += 1;
        if calls.len() < MAX_UNFINISHED {
            calls.spawn_on(caller.clone().serve(number, due, start + due.at), &runtime);
        }
    }
}
