//! What all parts of one run share: its dice, its clock and its records.

use std::collections::BTreeSet;
use std::fmt::{Arguments, Display};
use std::mem;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use parking_lot::Mutex;
use stillpoint_checker::{Call, During, Event, Nanos, Reply};
use tokio::time::Instant;

use super::costs::Cost;
use super::dice::Dice;
use super::scheduler::{Life, Scheduler};

/// Adds a line to the trace, if the run keeps one.
macro_rules! note {
    ($stage:expr, $($text:tt)+) => {
        if $stage.is_traced {
            $stage.write_note(format_args!($($text)+))
        }
    };
}
pub(super) use note;

pub struct Stage {
    pub dice: Dice,
    pub scheduler: Arc<Scheduler>,
    /// Runs whatever is not a daemon: clients, faults and the network.
    pub outside: Arc<Life>,
    pub is_traced: bool,
    started: Instant,
    stormy: AtomicBool,
    records: Mutex<Records>,
}

#[derive(Default)]
pub struct Records {
    pub failures: Vec<String>,
    /// Words of the failure that the script means to cause, and then of those that may follow it.
    pub expected: Vec<&'static str>,
    pub marks: BTreeSet<String>,
    pub trace: Vec<String>,
    /// How long the ledger had each cleared attempt without an outcome.
    pub open_for: Vec<Nanos>,
    pub(super) events: Vec<Event>,
    /// Each with its time.
    pub(super) costs: Vec<(Nanos, Cost)>,
    /// Calls that have not returned, each as it would stand without an answer.
    open_calls: Vec<Call>,
}

impl Stage {
    pub fn new(seed: u64, is_traced: bool) -> Arc<Self> {
        let scheduler = Arc::<Scheduler>::default();
        Arc::new(Self {
            dice: Dice::new(seed),
            outside: Life::new(&scheduler),
            scheduler,
            is_traced,
            started: Instant::now(),
            stormy: false.into(),
            records: Mutex::default(),
        })
    }

    pub fn nanos(&self, instant: Instant) -> Nanos {
        (instant - self.started).as_nanos() as Nanos
    }

    pub fn now(&self) -> Nanos {
        self.nanos(Instant::now())
    }

    pub fn since(&self, sent: Nanos) -> During {
        During(sent, self.now())
    }

    /// Whether faults may begin.
    pub fn is_stormy(&self) -> bool {
        self.stormy.load(Relaxed)
    }

    pub fn set_stormy(&self, stormy: bool) {
        self.stormy.store(stormy, Relaxed);
    }

    /// Whether a fault with this chance strikes now.
    pub fn strikes(&self, percent: u32) -> bool {
        self.is_stormy() && self.dice.percent(percent)
    }

    pub fn write_note(&self, text: Arguments<'_>) {
        let line = format!("{:8.3} {text}", self.now() as f64 / 1e9);
        self.records.lock().trace.push(line);
    }

    #[cfg(test)]
    pub fn trace(&self) -> Vec<String> {
        self.records.lock().trace.clone()
    }

    /// Notes a case that the run reached.
    pub fn mark(&self, case: impl Display) {
        self.records.lock().marks.insert(case.to_string());
    }

    pub fn fail(&self, what: impl Display) {
        note!(self, "FAILURE: {what}");
        self.records.lock().failures.push(what.to_string());
    }

    /// For a script that shows a stated limit. The judges must report this first. A further call
    /// names a failure that follows from it, and any other still counts.
    #[cfg(test)]
    pub fn expect_failure(&self, words: &'static str) {
        self.records.lock().expected.push(words);
    }

    pub fn record(&self, event: Event) {
        self.records.lock().events.push(event);
    }

    /// Until `end_call`, it goes into the history if the run ends.
    pub fn begin_call(&self, call: Call) {
        self.records.lock().open_calls.push(call);
    }

    pub fn end_call(&self, begun: &Call, reply: Reply) {
        let records = &mut *self.records.lock();
        records.open_calls.extract_if(.., |call| call == begun).next();
        let during = self.since(begun.during.sent());
        records.events.push(Event::Call(Call { during, reply, ..begun.clone() }));
    }

    pub fn note_open(&self, time: Nanos) {
        self.records.lock().open_for.push(time);
    }

    pub fn charge(&self, cost: Cost) {
        if let Cost::Mistake(what) | Cost::Lapse(what) | Cost::OldState(what) = &cost {
            note!(self, "MISTAKE: {what}");
        }
        self.records.lock().costs.push((self.now(), cost));
    }

    #[cfg(test)]
    pub fn has_reached(&self, case: &str) -> bool {
        self.records.lock().marks.contains(case)
    }

    #[cfg(test)]
    pub fn count_notes(&self, text: &str) -> usize {
        self.records.lock().trace.iter().filter(|line| line.contains(text)).count()
    }

    pub fn take_records(&self) -> Records {
        let mut records = mem::take(&mut *self.records.lock());
        records.events.extend(records.open_calls.drain(..).map(Event::Call));
        records
    }
}
