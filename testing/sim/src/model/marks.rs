//! Where the models keep marks and words.

use std::iter::successors;

use parking_lot::Mutex;
use stillpoint_handoff::{Mark, MarkCell, Word};

/// A set of words.
#[derive(Clone, Copy, Debug, Default, PartialEq, Hash)]
pub struct Words(u128);

impl Words {
    pub fn insert(&mut self, word: Word) {
        let flags = [word.pledged, word.died, word.finished];
        let bit = flags.into_iter().fold(word.mark as u32, |bit, flag| bit * 2 + u32::from(flag));
        self.0 |= 1 << bit;
    }

    pub fn remove(&mut self, word: Word) {
        let mut one = Self::default();
        one.insert(word);
        self.0 &= !one.0;
    }

    pub fn iter(self) -> impl Iterator<Item = Word> {
        let rests = successors(Some(self.0), |rest| Some(rest & rest.wrapping_sub(1)));
        rests.take_while(|rest| *rest != 0).map(u128::trailing_zeros).map(|bit| Word {
            mark: Mark::from_number(bit / 8).unwrap_or(Mark::NoTrace),
            pledged: bit & 4 != 0,
            died: bit & 2 != 0,
            finished: bit & 1 != 0,
        })
    }
}

pub struct Cell(pub Mutex<Mark>);

impl MarkCell for Cell {
    fn get(&self) -> Mark {
        *self.0.lock()
    }

    fn replace(&self, old: Mark, new: Mark) -> bool {
        let mut mark = self.0.lock();
        let is_old = *mark == old;
        *mark = if is_old { new } else { *mark };
        is_old
    }
}
