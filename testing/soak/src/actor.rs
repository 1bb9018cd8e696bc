//! One of the threads that fight over a guest. Each turn it plays an operator, a backup job, a
//! power manager, a migration or a caller with an old epoch.

use std::sync::atomic::AtomicU32;
use std::sync::atomic::Ordering::SeqCst;
use std::time::{Duration, Instant};

use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};
use stillpoint_runstate::{Answer, AttemptId, Command, Epoch, Order, Refusal, Request, Ticket};

use crate::Tally;
use crate::guest::{BUDGET, Guest};

/// The longest that an actor waits for a vCPU to execute before its next stop.
const AMBUSH: Duration = Duration::from_micros(50);
pub const LONGEST_TTL: Duration = Duration::from_micros(100);

type Outcome = Result<Answer, Refusal>;

pub struct Actor<'a> {
    guest: &'a Guest,
    index: usize,
    dice: SmallRng,
    requests: u64,
    /// The stamp of the last hold or suspension that it was given, and has ended.
    used_epoch: Epoch,
    tally: Tally,
}

impl<'a> Actor<'a> {
    pub fn new(guest: &'a Guest, index: usize, seed: u64) -> Self {
        let dice = SmallRng::seed_from_u64(seed);
        Self { guest, index, dice, requests: 0, used_epoch: 0, tally: Tally::default() }
    }

    /// Leaves no hold behind but those that will lapse.
    pub fn play_round(&mut self, turns: u32, ambush_share: f64) -> Tally {
        for _ in 0..turns {
            if self.dice.random_bool(ambush_share) {
                self.ambush();
            }
            match self.dice.random_range(0..200) {
                0..2 => self.suspend(),
                2..4 => self.snapshot(),
                4..8 if self.index == 0 => self.migrate(),
                8..10 => self.guest.note_reboot(self.submit(Command::Reboot)),
                10..14 => self.repeat_used_epoch(),
                14 => self.forget_a_hold(),
                15..40 => self.pause(|actor| actor.pause(|_| {})),
                _ => self.pause(|_| {}),
            }
        }
        std::mem::take(&mut self.tally)
    }

    fn ambush(&self) {
        let give_up = Instant::now() + AMBUSH;
        while self.guest.executing.load(SeqCst) == 0 && Instant::now() < give_up {
            std::thread::yield_now();
        }
    }

    fn pause(&mut self, meanwhile: impl FnOnce(&mut Self)) {
        let pause = Command::Pause { ttl: None, holder: String::new() };
        let Some(answer) = self.stop(|actor| actor.submit(pause)) else { return };
        let Answer::Held { epoch, was_executing, .. } = answer else {
            return self.unexpected("pause", Ok(answer));
        };
        self.tally.pauses += 1;
        self.tally.pauses_that_stopped_the_guest += u64::from(was_executing);
        self.keep_stopped(&self.guest.holds, epoch, meanwhile);
        self.end("resume", |actor| actor.submit(Command::Resume { epoch }));
        self.tally.resumes += 1;
    }

    fn suspend(&mut self) {
        let Some(epoch) = self.stop_at(|actor| actor.submit(Command::Suspend)) else { return };
        self.tally.suspensions += 1;
        self.keep_stopped(&self.guest.suspensions, epoch, |actor| {
            actor.pause(|_| {});
            actor.expect_refusal(Command::Resume { epoch });
            actor.repeat_used_epoch();
        });
        self.end("wake", |actor| actor.submit(Command::Wake { epoch }));
    }

    fn snapshot(&mut self) {
        let snapshot = Command::Snapshot { host: String::new() };
        let Some(epoch) = self.stop_at(|actor| actor.submit(snapshot)) else { return };
        self.tally.snapshots += 1;
        self.keep_stopped(&self.guest.holds, epoch, |actor| {
            let captured = actor.guest.step_counts();
            actor.expect_refusal(Command::Resume { epoch });
            if actor.guest.step_counts() != captured {
                actor.guest.fail("step counts changed under a snapshot's hold");
            }
        });
        self.end("snapshot's release", |actor| actor.order(Order::Release(epoch)));
    }

    /// An attempt that is aborted, before or after its seal.
    fn migrate(&mut self) {
        let attempt = AttemptId(self.dice.random());
        let ticket = Ticket { attempt, from: String::new(), to: String::new(), generation: 0 };
        self.end("attempt's start", |actor| actor.order(Order::Begin(ticket.clone())));
        let mut abort = Order::Abandon(attempt);
        if let Some(hold) = self.stop_at(|actor| actor.order(Order::HoldForMigration(attempt))) {
            self.tally.migration_holds += 1;
            self.keep_stopped(&self.guest.holds, hold, |actor| {
                if actor.dice.random() {
                    actor.end("seal", |actor| actor.order(Order::Seal { attempt, hold }));
                    abort = Order::Unseal(attempt);
                }
            });
        }
        self.end("abort", |actor| actor.order(abort.clone()));
    }

    fn forget_a_hold(&mut self) {
        let ttl = Some(self.dice.random_range(Duration::ZERO..LONGEST_TTL));
        let granted =
            self.stop(|actor| actor.submit(Command::Pause { ttl, holder: String::new() }));
        self.tally.holds_left_to_lapse += u64::from(granted.is_some());
    }

    fn repeat_used_epoch(&mut self) {
        let epoch = self.used_epoch;
        let is_wake = self.dice.random();
        self.expect_refusal(if is_wake {
            Command::Wake { epoch }
        } else {
            Command::Resume { epoch }
        });
    }

    fn expect_refusal(&mut self, command: Command) {
        match self.submit(command) {
            Err(Refusal::SwitchingOver | Refusal::VcpuUnresponsive) => {}
            Err(_) => self.tally.stale_calls_refused += 1,
            accepted => self.unexpected("call that named no live stop of its own", accepted),
        }
    }

    /// Makes a call that stops the guest. Gives nothing if it is refused for a good reason.
    fn stop(&mut self, call: impl FnOnce(&mut Self) -> Outcome) -> Option<Answer> {
        let began = Instant::now();
        let outcome = call(self);
        self.tally.slowest_stop_ms =
            self.tally.slowest_stop_ms.max(began.elapsed().as_secs_f64() * 1e3);
        match outcome {
            Ok(answer) => return Some(answer),
            Err(Refusal::VcpuUnresponsive) => self.tally.stops_refused += 1,
            Err(Refusal::SwitchingOver | Refusal::Capturing | Refusal::Suspended(_)) => {}
            other => self.unexpected("stop", other),
        }
        None
    }

    fn stop_at(&mut self, call: impl FnOnce(&mut Self) -> Outcome) -> Option<Epoch> {
        match self.stop(call)? {
            Answer::Held { epoch, .. } | Answer::Accepted { epoch, .. } => Some(epoch),
            other => {
                self.unexpected("stop", Ok(other));
                None
            }
        }
    }

    /// Tells the vCPUs, through `stops`, that they must not run during `meanwhile`.
    fn keep_stopped(&mut self, stops: &AtomicU32, epoch: Epoch, meanwhile: impl FnOnce(&mut Self)) {
        stops.fetch_add(1, SeqCst);
        if epoch <= self.used_epoch {
            self.guest.fail(format_args!("epoch {epoch} was given after {}", self.used_epoch));
        }
        self.expect_no_vcpu();
        meanwhile(self);
        self.expect_no_vcpu();
        stops.fetch_sub(1, SeqCst);
        self.used_epoch = epoch;
    }

    fn expect_no_vcpu(&self) {
        if self.guest.executing.load(SeqCst) > 0 {
            self.guest.fail("a vCPU was in guest code after a stop was answered");
        }
    }

    /// Makes a call that must be accepted, once any seal is over. The watchdog bounds the wait.
    fn end(&mut self, what: &str, call: impl Fn(&mut Self) -> Outcome) {
        loop {
            match call(self) {
                Ok(_) => return,
                Err(Refusal::SwitchingOver | Refusal::VcpuUnresponsive) => std::thread::yield_now(),
                refused => return self.unexpected(what, refused),
            }
        }
    }

    fn submit(&mut self, command: Command) -> Outcome {
        self.requests += 1;
        let id = stillpoint_runstate::automatic_id((self.requests << 8 | self.index as u64).into());
        let request = Request::new(id, command);
        self.guest.control.submit(&request, Instant::now() + BUDGET)
    }

    fn order(&mut self, order: Order) -> Outcome {
        self.guest.control.order(&order, Instant::now() + BUDGET)
    }

    fn unexpected(&self, what: &str, outcome: Outcome) {
        self.guest.fail(format_args!("a {what} was answered {outcome:?}"));
    }
}
