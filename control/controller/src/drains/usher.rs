//! Finds seats for the mover, in blocks that this controller owns if it has use for many.
//!
//! Those cost no write, and no other controller races for them, however this one's view lags.

use std::collections::{BTreeMap, BTreeSet};

use stillpoint_ledger::Revision;
use stillpoint_state::key::{Key, Pool, Seat};
use stillpoint_state::store::Edit;
use stillpoint_state::view::{Seating, View};

#[derive(Default)]
pub struct Usher {
    /// This run of the controller.
    boot: u64,
    /// Taken by writes that have not ended. A seat has one at most, so each end finds its own.
    unseen: BTreeMap<Seat, Taken>,
    /// Blocks with a write that may yet be made, as long as they have this revision.
    doubted: BTreeSet<(Seat, Revision)>,
}

/// What a write does with the block of its seat.
#[derive(PartialEq)]
enum Taken {
    /// With the block and its revision.
    Owned(Seat, Revision),
    Acquiring,
    Open,
}

/// How many seats of a pool a controller may own.
#[derive(Clone, Copy)]
pub struct Ration {
    pub seating: Seating,
    /// It takes blocks up to the first, and gives them up beyond the second.
    pub to_take: u32,
    pub to_keep: u32,
}

impl Usher {
    pub fn new(boot: u64) -> Self {
        Self { boot, unseen: BTreeMap::new(), doubted: BTreeSet::new() }
    }

    pub fn find(&self, edit: &Edit, seating: Seating, dice: u64) -> Option<Seat> {
        let seats = &edit.view.seats;
        let is_usable = |seat: &Seat| {
            let block = seating.block_of(*seat);
            !self.unseen.contains_key(seat)
                && !self.is_doubted(edit.view, block)
                && !edit.is_claimed(&Key::Seat(block))
        };
        let own = seats.owned_by(self.boot, seating.pool).flat_map(|it| seating.seats_in(it));
        own.filter(|seat| !seats.is_taken(*seat))
            .chain(edit.open_seats(seating, dice))
            .find(is_usable)
    }

    /// For a seat that it has found. The edit must be followed by [`note_end`](Self::note_end).
    pub fn take(&mut self, edit: &mut Edit, Ration { seating, to_take, .. }: Ration, seat: Seat) {
        let (seats, block) = (&edit.view.seats, seating.block_of(seat));
        let owned = || seats.owned_by(self.boot, seat.pool).count() as u32;
        let taken = if seats.owners.contains_key(&block) {
            edit.require(Key::Seat(block));
            Taken::Owned(block, edit.view.revision_of(&Key::Seat(block)))
        } else if (owned() + self.being_taken(seat.pool) + 1) * seating.block <= to_take {
            edit.put(Key::Seat(block), &self.boot);
            Taken::Acquiring
        } else {
            edit.guard_block(block);
            Taken::Open
        };
        self.unseen.insert(seat, taken);
    }

    fn being_taken(&self, pool: Pool) -> u32 {
        let all = self.unseen.iter().filter(|(seat, _)| seat.pool == pool);
        all.filter(|(_, taken)| **taken == Taken::Acquiring).count() as u32
    }

    /// It `is_known` if the view shows the write, or it will never be made.
    pub fn note_end(&mut self, seats: &[Seat], is_known: bool) {
        for seat in seats {
            if let Some(Taken::Owned(block, revision)) =
                self.unseen.remove(seat).filter(|_| !is_known)
            {
                self.doubted.insert((block, revision));
            }
        }
    }

    fn is_doubted(&self, view: &View, block: Seat) -> bool {
        !self.doubted.is_empty()
            && self.doubted.contains(&(block, view.revision_of(&Key::Seat(block))))
    }

    /// The blocks to open: its own that are doubted or too many, and those whose owners have left.
    pub fn surplus(
        &mut self,
        view: &View,
        ration: impl Fn(Pool) -> Option<Ration>,
        is_at_work: impl Fn(u64) -> bool,
    ) -> Vec<Seat> {
        let (mut surplus, mut left) = (Vec::new(), BTreeMap::new());
        for (&block, &owner) in &view.seats.owners {
            let is_kept = if owner == self.boot {
                let blocks = || ration(block.pool).map_or(0, |it| it.to_keep / it.seating.block);
                let left = left.entry(block.pool).or_insert_with(|| 0..blocks());
                !self.is_doubted(view, block) && left.next().is_some()
            } else {
                is_at_work(owner)
            };
            surplus.extend((!is_kept).then_some(block));
        }
        self.doubted.retain(|(block, then)| view.revision_of(&Key::Seat(*block)) <= *then);
        surplus
    }
}
