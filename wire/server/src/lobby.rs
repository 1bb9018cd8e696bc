//! Room for those who keep the server waiting. When it is full the one who came first must go, so
//! dawdlers cannot keep out somebody who is quick.

use std::collections::BTreeMap;

use parking_lot::Mutex;
use tokio::sync::oneshot;

pub struct Lobby {
    capacity: usize,
    /// The next number, and who waits. Dropping a sender evicts.
    seats: Mutex<(u64, BTreeMap<u64, oneshot::Sender<()>>)>,
}

struct Seat<'a>(&'a Lobby, u64);

impl Lobby {
    pub fn new(capacity: usize) -> Self {
        Self { capacity, seats: Mutex::default() }
    }

    /// Returns `None` on eviction. What is ready at once takes no seat.
    pub async fn wait<T>(&self, awaited: impl Future<Output = T>) -> Option<T> {
        tokio::select! {
            biased;
            value = awaited => Some(value),
            () = self.sit() => None,
        }
    }

    async fn sit(&self) {
        let (sender, evicted) = oneshot::channel();
        let _seat = {
            let (next, seated) = &mut *self.seats.lock();
            *next += 1;
            seated.insert(*next, sender);
            if seated.len() > self.capacity {
                seated.pop_first();
            }
            Seat(self, *next)
        };
        _ = evicted.await;
    }
}

impl Drop for Seat<'_> {
    fn drop(&mut self) {
        self.0.seats.lock().1.remove(&self.1);
    }
}

#[cfg(test)]
mod tests {
    use std::future::{pending, ready};
    use std::pin::pin;

    use futures_util::poll;

    use super::*;

    #[tokio::test]
    async fn only_a_newcomer_who_must_wait_evicts_and_only_the_oldest() {
        let lobby = Lobby::new(2);
        let [first, second, third] = [(); 3].map(|()| lobby.wait(pending::<()>()));
        let (mut first, mut second, mut third) = (pin!(first), pin!(second), pin!(third));
        assert!(poll!(&mut first).is_pending() && poll!(&mut second).is_pending());
        assert_eq!(lobby.wait(ready(7)).await, Some(7));
        assert!(poll!(&mut first).is_pending() && poll!(&mut third).is_pending());
        assert!(first.await.is_none() && poll!(&mut second).is_pending());
    }
}
