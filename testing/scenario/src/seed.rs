//! Random streams from one seed.

use rand::SeedableRng;
/// Unlike `StdRng`, it gives the same numbers in every release.
pub use rand_xoshiro::Xoshiro256PlusPlus as Dice;

/// Each has a stream of its own, so that changing one part of a scenario leaves the others alone.
#[derive(Clone, Copy)]
pub enum Purpose {
    Contents,
    Ranking,
    Pauses,
    Suspends,
    Snapshots,
    LateResumes,
    Faults,
    Campaign,
    Racks,
    NeverReturn,
    Sickness,
}

pub fn stream(seed: u64, purpose: Purpose) -> Dice {
    let mut dice = Dice::seed_from_u64(seed);
    (0..purpose as u8).for_each(|_| dice.jump());
    dice
}
