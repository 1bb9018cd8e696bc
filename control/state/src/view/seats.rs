//! Seats, which keep a limit on moves exact without a counter on which all moves would conflict.
//!
//! An attempt names a seat of each pool that limits it, and a seat is taken while one does. Seats
//! lie in blocks, and each block has the key of its first seat. Whoever takes a seat in an open block
//! rewrites that key, so a stale view is refused. The owner of a block only requires it, and must
//! itself remember what it has taken. Any controller may open a block, which refuses its owner's
//! later writes. Its earlier ones are in every view that shows the block open.
//!
//! Before format 3 a block is one seat, has no owner, and has its key only while it is taken.

use std::collections::{BTreeMap, BTreeSet};

use super::View;
use super::apply::toggle;
use crate::key::{Key, Pool, Seat};
use crate::records::DrainId;
use crate::store::Edit;

/// These two are part of the ledger's format. A drain has larger blocks only if it has so many.
const LARGEST_BLOCK: u32 = 16;
const FEWEST_BLOCKS: u32 = 64;

#[derive(Default)]
pub struct Seats {
    /// A bitmap for each pool.
    taken: BTreeMap<Pool, Vec<u64>>,
    /// The blocks that have keys.
    blocks: BTreeSet<Seat>,
    /// For each block that has one, the run of the controller that owns it.
    pub owners: BTreeMap<Seat, u64>,
}

/// A pool, and how it is divided.
#[derive(Clone, Copy)]
pub struct Seating {
    pub pool: Pool,
    pub limit: u32,
    pub block: u32,
}

impl View {
    pub fn seating(&self, pool: Pool, limit: u32) -> Seating {
        let block = match pool {
            _ if !self.is_upgraded() => 1,
            // Controllers may have been given different limits, and must still agree on this.
            Pool::Fleet => LARGEST_BLOCK,
            Pool::Drain(_) => (limit / FEWEST_BLOCKS).clamp(1, LARGEST_BLOCK),
        };
        Seating { pool, limit, block }
    }
}

impl Seating {
    pub fn block_of(self, seat: Seat) -> Seat {
        Seat { number: seat.number - seat.number % self.block, ..seat }
    }

    pub fn seats_in(self, block: Seat) -> impl Iterator<Item = Seat> {
        let numbers = block.number..self.limit.min(block.number.saturating_add(self.block));
        numbers.map(move |number| Seat { number, ..block })
    }
}

impl Seats {
    pub(super) fn write_block(
        &mut self,
        block: Seat,
        value: Option<&[u8]>,
    ) -> serde_json::Result<()> {
        match value.filter(|value| !value.is_empty()) {
            Some(owner) => self.owners.insert(block, serde_json::from_slice(owner)?),
            None => self.owners.remove(&block),
        };
        toggle(&mut self.blocks, block, value.is_some());
        Ok(())
    }

    /// For those that an attempt names.
    pub(super) fn count(&mut self, seats: &[Seat], taken: bool) {
        for seat in seats {
            let words = self.taken.entry(seat.pool).or_default();
            let (index, bit) = (seat.number as usize / 64, 1 << (seat.number % 64));
            words.resize(words.len().max(index + 1), 0);
            words[index] = if taken { words[index] | bit } else { words[index] & !bit };
            if words.iter().all(|word| *word == 0) {
                self.taken.remove(&seat.pool);
            }
        }
    }

    pub fn is_taken(&self, seat: Seat) -> bool {
        let word = self.taken.get(&seat.pool).and_then(|it| it.get(seat.number as usize / 64));
        word.is_some_and(|word| word & 1 << (seat.number % 64) != 0)
    }

    pub fn owned_by(&self, owner: u64, pool: Pool) -> impl DoubleEndedIterator<Item = Seat> {
        let all = self.owners.range(Seat { pool, number: 0 }..=Seat { pool, number: u32::MAX });
        all.filter(move |(_, it)| **it == owner).map(|(block, _)| *block)
    }

    /// The free seats below `limit`, from a random place so that controllers seldom pick the same.
    pub fn free(&self, pool: Pool, limit: u32, dice: u64) -> impl Iterator<Item = Seat> {
        let words = self.taken.get(&pool).map_or(&[][..], Vec::as_slice);
        let count = limit.div_ceil(64);
        let (first_word, first_bit) = ((dice >> 32) as u32 % count.max(1), dice as u32 % 64);
        (first_word..count)
            .chain(0..first_word)
            .map(move |index| (index, words.get(index as usize).copied().unwrap_or(0)))
            .filter(|(_, word)| *word != u64::MAX)
            .flat_map(move |(index, word)| {
                let bits = (first_bit..64).chain(0..first_bit);
                bits.filter(move |bit| word & 1 << bit == 0).map(move |bit| index * 64 + bit)
            })
            .filter(move |number| *number < limit)
            .map(move |number| Seat { pool, number })
    }
}

impl Edit<'_> {
    /// The free seats of open blocks.
    pub fn open_seats(&self, seating: Seating, dice: u64) -> impl Iterator<Item = Seat> {
        let seats = &self.view.seats;
        let free = seats.free(seating.pool, seating.limit, dice);
        free.filter(move |seat| !seats.owners.contains_key(&seating.block_of(*seat)))
    }

    /// Takes one of those, from a block that no other transaction is writing if there is one.
    pub fn take_seat(&mut self, pool: Pool, limit: u32, dice: u64) -> Option<Seat> {
        let seating = self.view.seating(pool, limit);
        let key = |seat| Key::Seat(seating.block_of(seat));
        let unclaimed = self.open_seats(seating, dice).find(|seat| !self.is_claimed(&key(*seat)));
        let seat = unclaimed.or_else(|| self.open_seats(seating, dice).next())?;
        self.guard_block(seating.block_of(seat));
        Some(seat)
    }

    /// For a seat that is taken in an open block.
    pub fn guard_block(&mut self, block: Seat) {
        // After the upgrade, another key guards that seat.
        if !self.view.is_upgraded() {
            self.require(Key::Format);
        }
        self.touch(Key::Seat(block));
    }

    /// For an attempt that ceases to name the seat.
    pub fn leave_seat(&mut self, seat: Seat) {
        if !self.view.is_upgraded() {
            self.delete(Key::Seat(seat));
        }
    }

    /// Deletes the blocks of a drain that has ended, until the edit is full.
    pub fn forget_seats(&mut self, drain: DrainId) {
        let (view, at) = (self.view, |number| Seat { pool: Pool::Drain(drain), number });
        for block in view.seats.blocks.range(at(0)..=at(u32::MAX)) {
            if self.is_full() {
                return;
            }
            self.delete(Key::Seat(*block));
        }
    }
}
