//! The bounds that `README.md` proves, against an adversary who picks every write, the order of
//! confirmations, every link reset and every measurement that the policy sees.

use std::time::Duration;

use proptest::prelude::*;
use stillpoint_precopy::{Backlog, Batch, Convergence, Layout, Next, Page, ROUND_LIMIT, RoundEnd};

const BATCH_PAGES: usize = 5;
const BATCHES_IN_FLIGHT: usize = 4;

#[derive(Clone, Debug)]
enum Move {
    /// Writes this value to a run of pages. Zero makes them zero pages.
    Write {
        first: u32,
        count: u32,
        value: u8,
    },
    Harvest,
    Send,
    /// Any batch in flight may land next, since streams overtake each other.
    Land(usize),
    /// Each bit says whether a batch in flight lands without being confirmed.
    Reset(u8),
}

fn moves() -> impl Strategy<Value = Move> {
    let write = (any::<u32>(), 1u32..80, 0u8..4);
    prop_oneof![
        3 => write.prop_map(|(first, count, value)| Move::Write { first, count, value }),
        2 => Just(Move::Harvest),
        3 => Just(Move::Send),
        2 => any::<usize>().prop_map(Move::Land),
        1 => any::<u8>().prop_map(Move::Reset),
    ]
}

/// A page is one byte here.
struct World {
    backlog: Backlog,
    source: Vec<u8>,
    destination: Vec<u8>,
    dirty: Vec<Page>,
    in_flight: Vec<(Batch, Vec<u8>)>,
    reads: u64,
    resets: u64,
}

impl World {
    fn play(&mut self, next: &Move) {
        let left = self.backlog.left_in_round();
        match *next {
            Move::Write { first, count, value } => {
                let pages = self.source.len() as u32;
                for page in (0..count).map(|n| first.wrapping_add(n) % pages) {
                    self.source[page as usize] = value;
                    self.dirty.push(page);
                }
            }
            Move::Harvest => drop(self.backlog.note_dirty(&std::mem::take(&mut self.dirty))),
            Move::Send if self.in_flight.len() < BATCHES_IN_FLIGHT => self.send(),
            Move::Land(which) if !self.in_flight.is_empty() => {
                let (batch, values) = self.in_flight.remove(which % self.in_flight.len());
                self.store(&batch, &values);
                self.backlog.confirm(&batch);
            }
            Move::Reset(landed) => {
                for (n, (batch, values)) in std::mem::take(&mut self.in_flight).iter().enumerate() {
                    if landed >> n & 1 == 1 {
                        self.store(batch, values);
                    }
                }
                self.backlog.link_lost();
                self.resets += 1;
            }
            Move::Send | Move::Land(_) => {}
        }
        assert!(self.backlog.left_in_round() <= left, "{next:?} made the round grow");
    }

    fn send(&mut self) {
        let pages = self.backlog.take(BATCH_PAGES);
        let value = |page: &Page| self.source[*page as usize];
        let is_zero: Vec<_> = pages.iter().map(|page| value(page) == 0).collect();
        let batch = self.backlog.note_read(&pages, &is_zero);
        let values = batch.filled.iter().map(value).collect();
        self.reads += pages.len() as u64;
        if !batch.is_empty() {
            self.in_flight.push((batch, values));
        }
    }

    fn store(&mut self, batch: &Batch, values: &[u8]) {
        for (page, value) in batch.pages().zip(values.iter().chain(std::iter::repeat(&0))) {
            self.destination[page as usize] = *value;
        }
    }

    /// Lets the adversary play, and then the link work. Each of its steps must shrink the round.
    fn round<'a>(&mut self, adversary: impl Iterator<Item = &'a Move>) {
        adversary.for_each(|next| self.play(next));
        while let left @ 1.. = self.backlog.left_in_round() {
            self.play(&Move::Send);
            self.play(&Move::Land(0));
            assert!(self.backlog.left_in_round() < left, "a working link got nowhere");
        }
    }
}

proptest! {
    #[test]
    fn the_copy_ends_within_its_bound_and_is_exact(
        memory in prop::collection::vec(0u8..4, 1..150),
        script in prop::collection::vec(moves(), 1..120),
        moves_per_round in 1usize..60,
        micros in prop::collection::vec(0u64..2_000_000, 1..8),
        blackout_micros in prop_oneof![0u64..100, 100u64..1_000_000],
    ) {
        let pages = memory.len() as u32;
        let mut world = World {
            backlog: Backlog::new(pages),
            destination: vec![0; memory.len()],
            source: memory,
            dirty: Vec::new(),
            in_flight: Vec::new(),
            reads: 0,
            resets: 0,
        };
        let max_blackout = Duration::from_micros(blackout_micros);
        let mut policy = Convergence::new(&Layout::new(None, pages, 2), None, 2, max_blackout);
        let mut script = script.iter().cycle();
        let mut micros = micros.into_iter().map(Duration::from_micros).cycle();

        world.round(script.by_ref().take(moves_per_round));
        let mut next = Next::AnotherRound;
        while next == Next::AnotherRound {
            world.backlog.begin_round();
            prop_assert!(world.backlog.round() <= ROUND_LIMIT + 2);
            let pages = world.backlog.left_in_round().into();
            world.round(script.by_ref().take(moves_per_round));
            world.play(&Move::Harvest);
            let (took, rest) = (micros.next().unwrap() / 400, world.backlog.owed().into());
            let round_trip = micros.next().unwrap() / 1000;
            next = policy.judge(RoundEnd { pages, took, rest, round_trip, time_left: Duration::MAX });
        }

        // Whatever the policy said, a final pause now must leave the two memories the same.
        world.backlog.begin_round();
        let under_the_hold = script.take(moves_per_round).filter(|m| !matches!(m, Move::Write { .. }));
        world.round(under_the_hold);
        prop_assert_eq!(&world.destination, &world.source);
        let window = (BATCH_PAGES * BATCHES_IN_FLIGHT) as u64;
        let bound = u64::from(world.backlog.round() * pages) + world.resets * window;
        prop_assert!(world.reads <= bound, "{} reads, and the bound is {bound}", world.reads);
    }
}
