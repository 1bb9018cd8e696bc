//! Random histories from the real authority behind a bad network. The checker must accept them all,
//! and notice when one reply is changed.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::time::Duration;

use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use stillpoint_checker::*;
use stillpoint_runstate::{self as runstate, Admission, Authority, DeliveryId, Request};

struct World {
    dice: StdRng,
    authority: Authority,
    now: Nanos,
    steps: u64,
    lossy: bool,
    sent: Vec<Request>,
    /// Stamps that replies have given, which later commands name rightly or wrongly.
    stamps: Vec<Epoch>,
    events: Vec<Event>,
}

impl World {
    fn next_request(&mut self) -> Request {
        let delivery = DeliveryId(self.dice.random());
        let recent = &self.sent[self.sent.len().saturating_sub(20)..];
        let earlier = recent.choose(&mut self.dice).cloned();
        let state = self.authority.state();
        let live = state.holds.choose(&mut self.dice).map(|hold| hold.epoch);
        let stale = self.stamps.choose(&mut self.dice).copied().unwrap_or(0);
        let epoch = live.filter(|_| self.dice.random_bool(0.8)).unwrap_or(stale);
        let ttl = self
            .dice
            .random_bool(0.2)
            .then(|| Duration::from_nanos(self.dice.random_range(1..300)));
        let command = match (self.dice.random_range(0..16), earlier) {
            (0, Some(earlier)) => return Request { delivery, ..earlier },
            (1, Some(Request { id, command: runstate::Command::Pause { .. }, .. })) => {
                runstate::Command::CancelPause { request_id: id }
            }
            (2, _) => runstate::Command::Suspend,
            (3 | 4, _) => runstate::Command::Wake { epoch: state.suspended_at.unwrap_or(epoch) },
            (5, _) => runstate::Command::Reboot,
            (6, _) => runstate::Command::Renew { epoch, ttl },
            (7..10, _) => runstate::Command::Pause { ttl, holder: "test".into() },
            _ => runstate::Command::Resume { epoch },
        };
        let request = Request::new(format!("r{}", self.sent.len()), command);
        self.sent.push(request.clone());
        Request { delivery, ..request }
    }

    fn tick(&mut self) {
        self.now += 1;
        self.authority.advance(Duration::from_nanos(1));
        match self.authority.state().admission() {
            Admission::Open => self.steps += 1,
            Admission::Reset if self.dice.random_bool(0.3) => self.authority.reset_finished(),
            _ => {}
        }
    }

    fn serve(&mut self, sent: Nanos, request: &Request) {
        let answer = self.authority.submit(request);
        let mut during = During(sent, self.now + self.dice.random_range(0..30));
        let mut reply = match answer {
            Ok(answer) => Reply::of_answer(&answer),
            Err(refusal) => Reply::of_problem(&refusal.into()),
        };
        if self.lossy && self.dice.random_bool(0.1) {
            // The caller may have given up even before the request arrived.
            (during.1, reply) = (sent + 5, Reply::Unknown);
            if matches!(request.command, runstate::Command::Pause { .. }) && self.dice.random() {
                let command = runstate::Command::Withdraw;
                self.authority.submit(&Request { command, ..request.clone() }).unwrap();
            }
        }
        if let Reply::Stamped(stamp) = reply {
            self.stamps.push(stamp);
        }
        let command = Command::of(&request.command).unwrap();
        let (guest, request) = ("g".into(), request.id.clone());
        self.events.push(Event::Call(Call { guest, request, during, command, reply }));
    }

    fn look(&mut self) -> Look {
        let state = self.authority.state();
        let hold = |hold: &std::sync::Arc<runstate::Hold>| Hold {
            epoch: hold.epoch,
            kind: if hold.kind == runstate::HoldKind::Pause {
                HoldKind::Pause
            } else {
                HoldKind::Reboot
            },
            request: hold.request_id.clone(),
        };
        Look {
            guest: "g".into(),
            during: During(self.now.saturating_sub(20), self.now + self.dice.random_range(0..30)),
            host: "a".into(),
            epoch: state.epoch,
            state: RunState::of(state.run_state()),
            executing: state.admission() == Admission::Open,
            holds: state.holds.iter().map(hold).collect(),
            suspended_at: state.suspended_at,
            steps: vec![self.steps],
            reboots: state.reboots,
            moves: 0,
        }
    }
}

fn generate(seed: u64, calls: usize, lossy: bool) -> History {
    let mut world = World {
        dice: StdRng::seed_from_u64(seed),
        authority: Authority::owner(),
        now: 0,
        steps: 0,
        lossy,
        sent: Vec::new(),
        stamps: Vec::new(),
        events: Vec::new(),
    };
    let first = world.look();
    world.events.push(Event::Created(first));
    let (mut requests, mut in_transit) = (Vec::new(), BinaryHeap::new());
    while requests.len() < calls || !in_transit.is_empty() {
        world.tick();
        if requests.len() < calls && world.dice.random_bool(0.3) {
            in_transit.push(Reverse((world.now + world.dice.random_range(0..30), requests.len())));
            requests.push((world.now, world.next_request()));
        }
        while in_transit.peek().is_some_and(|Reverse((arrives, _))| *arrives <= world.now) {
            let (sent, request) = &requests[in_transit.pop().unwrap().0.1];
            world.serve(*sent, request);
        }
        if world.dice.random_bool(0.05) {
            let look = world.look();
            world.events.push(Event::Looked(look));
        }
    }
    History { clock: String::new(), events: world.events }
}

fn without_release_epochs(mut history: History) -> History {
    for event in &mut history.events {
        if let Event::Call(Call { reply: Reply::Released { epoch, .. }, .. }) = event {
            *epoch = None;
        }
    }
    history
}

#[test]
fn whatever_a_right_authority_does_is_accepted() {
    for seed in 0..2000 {
        let history = generate(seed, 300, seed % 2 == 1);
        assert_eq!(history.check(), [], "seed {seed}");
        assert_eq!(without_release_epochs(history).check(), [], "seed {seed}, fewer epochs");
    }
}

#[test]
fn a_reply_that_calls_a_sleeper_awake_is_always_noticed() {
    let mut doctored = 0;
    for seed in 0..100 {
        let history = generate(seed, 100, false);
        for (index, event) in history.events.iter().enumerate() {
            let Event::Call(call @ Call { reply: Reply::Released { state, epoch }, .. }) = event
            else {
                continue;
            };
            if *state != RunState::Suspended {
                continue;
            }
            let reply = Reply::Released { state: RunState::Running, epoch: *epoch };
            let mut history = history.clone();
            history.events[index] = Event::Call(Call { reply, ..call.clone() });
            assert_ne!(history.check(), [], "seed {seed}, {call:?}");
            doctored += 1;
        }
    }
    assert!(doctored > 200, "only {doctored} replies were doctored");
}

/// A checker that searched for an order, or compared all pairs, would not finish.
#[test]
fn a_million_overlapping_calls_on_one_guest_are_checked() {
    let history = generate(1, 1_000_000, true);
    let start = std::time::Instant::now();
    assert_eq!(history.check(), []);
    println!("{} events in {:?}", history.events.len(), start.elapsed());
}
