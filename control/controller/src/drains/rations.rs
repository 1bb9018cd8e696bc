//! Keeps controllers from racing for seats.
//!
//! Each tries its own stripe of a pool first, so that they do not collide while the pool fills, and
//! one whose view lags still finds seats that are really free.
//!
//! When a limit binds, every controller sees each seat come free, and all but one would send a
//! transaction in vain. So one that has found a pool full takes, for a moment, only the seats that
//! its own hosts give back. Then it looks for any, in case another controller has no use for its own.

use std::collections::BTreeMap;
use std::time::Duration;

use stillpoint_state::key::{Key, Pool, Seat};
use stillpoint_state::store::Edit;
use stillpoint_state::view::View;
use tokio::time::Instant;

const RATIONED_FOR: Duration = Duration::from_millis(200);

/// Every `of`th seat, from `first` on.
#[derive(Clone, Copy)]
pub struct Stripe {
    first: u32,
    of: u32,
}

impl Stripe {
    pub fn of(view: &View, controller: &str) -> Self {
        let first = view.members.keys().position(|member| member == controller).unwrap_or(0);
        Self { first: first as u32, of: view.members.len().max(1) as u32 }
    }
}

#[derive(Default)]
pub struct Rations(BTreeMap<Pool, Ration>);

struct Ration {
    until: Instant,
    given_back: Vec<Seat>,
}

impl Rations {
    pub fn note_given_back(&mut self, seats: Vec<Seat>, now: Instant) {
        self.0.retain(|_, ration| ration.until > now);
        for seat in seats {
            self.0.entry(seat.pool).and_modify(|ration| ration.given_back.push(seat));
        }
    }

    /// A seat, or when to ask again.
    pub fn find(
        &mut self,
        edit: &Edit,
        pool: Pool,
        limit: u32,
        stripe: Stripe,
        dice: u64,
    ) -> Result<Seat, Instant> {
        let now = Instant::now();
        if let Some(ration) = self.0.get_mut(&pool).filter(|ration| ration.until > now) {
            let is_free = |key: Key| edit.view.revision_of(&key) == 0 && !edit.is_claimed(&key);
            ration.given_back.retain(|seat| is_free(Key::Seat(*seat)));
            return ration.given_back.first().copied().ok_or(ration.until);
        }
        let is_ours = |seat: &Seat| {
            seat.number % stripe.of == stripe.first && !edit.is_claimed(&Key::Seat(*seat))
        };
        let own = edit.view.seats.free(pool, limit, dice).find(is_ours);
        own.or_else(|| edit.free_seat(pool, limit, dice)).ok_or_else(|| {
            let until = now + RATIONED_FOR;
            self.0.insert(pool, Ration { until, given_back: Vec::new() });
            until
        })
    }
}
