//! Starts guests one after another at each seat, plays their rounds and checks how each ends.

use std::sync::Barrier;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::mpsc::Sender;
use std::thread;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};

use crate::actor::{Actor, LONGEST_TTL};
use crate::guest::Guest;
use crate::{Args, Tally, vcpu};

const VCPU_COUNTS: [usize; 8] = [64, 2, 3, 4, 8, 16, 32, 2];
const ACTORS: usize = 4;
const ROUNDS_PER_GUEST: u32 = 16;
const TURNS_PER_ROUND: u32 = 500;
/// How often actors wait for a vCPU to execute. At 0 their holds mostly overlap.
const AMBUSH_SHARES: [f64; 4] = [0.0, 0.0, 0.1, 1.0];

pub struct Table {
    args: Args,
    tally: Mutex<Tally>,
    /// What each seat waits for, and since when.
    waits: Vec<Mutex<Option<(String, Instant)>>>,
}

impl Table {
    pub fn new(args: &Args, seats: usize) -> Self {
        let waits = (0..seats).map(|_| Mutex::default()).collect();
        Self { args: args.clone(), tally: Mutex::default(), waits }
    }

    pub fn tally(&self) -> Tally {
        *self.tally.lock()
    }

    pub fn find_hang(&self, patience: Duration) -> Option<String> {
        self.waits.iter().find_map(|wait| {
            let (what, since) = wait.lock().clone().filter(|(_, at)| at.elapsed() >= patience)?;
            Some(format!("a hang: after {:.0?}, {what}", since.elapsed()))
        })
    }

    fn is_done(&self) -> bool {
        self.tally().operations() >= self.args.operations
    }

    pub fn play(&self, seat: usize, failures: &Sender<String>) {
        let mut dice = SmallRng::seed_from_u64(self.args.seed << 8 | seat as u64);
        for vcpus in VCPU_COUNTS.iter().cycle().skip(seat).take_while(|_| !self.is_done()) {
            self.play_guest(seat, &Guest::new(*vcpus, failures.clone()), &mut dice);
        }
        *self.waits[seat].lock() = None;
    }

    fn play_guest(&self, seat: usize, guest: &Guest, dice: &mut SmallRng) {
        let vcpus = guest.steps.len();
        let expect = |what: &str| {
            *self.waits[seat].lock() = Some((format!("{what} ({vcpus} vCPUs)"), Instant::now()));
        };
        let ambush_shares: Vec<f64> =
            (0..ROUNDS_PER_GUEST).flat_map(|_| AMBUSH_SHARES.choose(dice)).copied().collect();
        let bell = Barrier::new(ACTORS + 1);
        expect("the threads have not started");
        thread::scope(|scope| {
            for index in 0..vcpus {
                scope.spawn(move || vcpu::run(guest, index));
            }
            for index in 0..ACTORS {
                let (mut actor, bell) = (Actor::new(guest, index, dice.random()), &bell);
                let ambush_shares = &ambush_shares;
                scope.spawn(move || {
                    for share in ambush_shares {
                        bell.wait();
                        let tally = actor.play_round(TURNS_PER_ROUND, *share);
                        self.tally.lock().add(&tally);
                        bell.wait();
                    }
                });
            }
            for _ in &ambush_shares {
                expect("an actor is still in a call");
                *guest.in_round.write() = true;
                bell.wait();
                bell.wait();
                *guest.in_round.write() = false;
                expect("a guest that nobody holds does not run on every vCPU");
                let resets = check_that_it_runs(guest);
                self.tally.lock().add(&Tally { resets, rounds: 1, ..Tally::default() });
            }
            guest.finished.store(true, SeqCst);
        });
        let stops_that_found_a_vcpu_executing = guest.control.interruptions();
        self.tally.lock().add(&Tally {
            stops_that_found_a_vcpu_executing,
            guests: 1,
            ..Tally::default()
        });
    }
}

/// Returns how many resets the round had.
fn check_that_it_runs(guest: &Guest) -> u64 {
    // The one call that a hypervisor's timer would make. If the gate is open already, it wakes
    // nobody, so it cannot hide a lost wakeup.
    thread::sleep(LONGEST_TTL);
    guest.control.settle();
    let before = guest.step_counts();
    // More than one burst, so that each has passed the gate anew.
    while guest.step_counts().iter().zip(&before).any(|(now, then)| now - then <= vcpu::BURST_STEPS)
    {
        thread::sleep(Duration::from_micros(100));
    }
    let (asked, ran) =
        (std::mem::take(&mut *guest.reboots.lock()).len(), guest.resets.swap(0, SeqCst));
    if asked as u64 != ran {
        guest.fail(format_args!("{asked} reboots were accepted and {ran} resets ran"));
    }
    ran
}
