//! Places that tokens share. One token can take all the usual ones, but not the spare ones.

use std::collections::HashMap;
use std::sync::Arc;

use parking_lot::Mutex;

/// For each spare place.
const USUAL_PLACES: usize = 4;
/// It takes this many tokens to fill the spare places.
const SHARES: usize = 8;

#[derive(Clone)]
pub struct Room(Arc<Inner>);

struct Inner {
    usual: usize,
    taken: Mutex<Taken>,
}

#[derive(Default)]
struct Taken {
    in_all: usize,
    by_token: HashMap<Arc<str>, usize>,
}

/// Until it is dropped.
pub struct Seat {
    room: Room,
    token: Arc<str>,
    /// How many its token had before.
    pub rank: usize,
}

impl Room {
    /// With a quarter as many spare places.
    pub fn new(usual: usize) -> Self {
        Self(Arc::new(Inner { usual, taken: Mutex::default() }))
    }

    pub fn of_at_most(places: usize) -> Self {
        Self::new(places / (USUAL_PLACES + 1) * USUAL_PLACES)
    }

    pub fn taken(&self) -> usize {
        self.0.taken.lock().in_all
    }

    /// An error has the number of places that are taken.
    pub fn enter(&self, token_id: &str) -> Result<Seat, usize> {
        let (usual, taken) = (self.0.usual, &mut *self.0.taken.lock());
        let spare = usual / USUAL_PLACES;
        let (token, rank) = match taken.by_token.get_key_value(token_id) {
            Some((token, count)) => (token.clone(), *count),
            None => (token_id.into(), 0),
        };
        let has_few = rank < spare.div_ceil(SHARES);
        if taken.in_all >= if has_few { usual + spare } else { usual } {
            return Err(taken.in_all);
        }
        taken.in_all += 1;
        taken.by_token.insert(token.clone(), rank + 1);
        Ok(Seat { room: self.clone(), token, rank })
    }
}

impl Drop for Seat {
    fn drop(&mut self) {
        let taken = &mut *self.room.0.taken.lock();
        taken.in_all -= 1;
        match taken.by_token.get_mut(&self.token) {
            Some(count @ 2..) => *count -= 1,
            _ => drop(taken.by_token.remove(&self.token)),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_further_token_gets_a_share_of_the_spare_places() {
        let (room, mut seats) = (Room::new(64), Vec::new());
        let mut fill = |token: usize| {
            let before = seats.len();
            seats.extend(std::iter::from_fn(|| room.enter(&token.to_string()).ok()));
            seats.len() - before
        };
        assert_eq!(Vec::from_iter((0..10).map(&mut fill)), [64, 2, 2, 2, 2, 2, 2, 2, 2, 0]);
        drop(seats);
        assert!(room.taken() == 0 && room.0.taken.lock().by_token.is_empty());
    }
}
