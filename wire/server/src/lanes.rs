//! Room for calls. Each kind has a lane of its own, so no flood of one kind keeps out another.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use stillpoint_api::{Code, Problem, Result};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::time::timeout;

use crate::room::{Room, Seat};

const CALLS_PER_LANE: usize = 8192;
/// As many as a guest can have holds. The rest of the lane is for other guests.
const COMMANDS_PER_PATH: usize = 1024;
const CONSOLE_CALLS: usize = 2048;
const CALLS_PER_CONSOLE: usize = 32;
/// Tasks are polled in turn, so each call at work delays every pause a little. One that waits for
/// its turn does not.
const AT_WORK: usize = 256;
/// For each token's first few calls, which would else wait behind all of another's.
const SPARE_TURNS: usize = 64;
const FEW_CALLS: usize = 8;
const MAX_LAG: Duration = Duration::from_millis(40);
const CROWDED: usize = 2048;
/// After its time is up, a command waits for a thread up to three more times before its answer leaves.
const HOPELESS_LAG: Duration = Duration::from_millis(250);
const MANY_TASKS: usize = 512;
const TURN_WITHIN: Duration = Duration::from_secs(10);

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Lane {
    /// Commands that stop a guest.
    Stop,
    /// Commands that keep or end a hold, without which a flood of holds would never ebb.
    Release,
    /// Calls that wait for a guest's whole memory.
    Memory,
    List,
    /// Readers of the event log, who mostly wait for news.
    Log,
    /// Their readers wait too, but keep a controller's room for other calls meanwhile.
    Console,
    Other,
}

const LANES: usize = Lane::Other as usize + 1;

type Crowds = Arc<Mutex<HashMap<String, Room>>>;

pub struct Lanes {
    places: [Room; LANES],
    turns: [Arc<Semaphore>; LANES],
    spare_turns: Arc<Semaphore>,
    /// The commands being served, by path.
    crowds: Crowds,
}

/// A call's room, until it is dropped.
pub struct Place {
    _seat: Seat,
    _turn: Option<OwnedSemaphorePermit>,
    crowd: Option<(Crowds, String, Seat)>,
}

fn overloaded(detail: String) -> Problem {
    Problem::new(Code::Overloaded, detail)
}

/// Refuses a new hold that could not be answered in time, whichever calls have caused the `lag`. With
/// few tasks the whole process was held up, and the next wait will be short.
pub fn check_pace(lane: Lane, lag: Duration) -> Result<()> {
    let tasks = || tokio::runtime::Handle::current().metrics().num_alive_tasks();
    if lane == Lane::Stop && lag > HOPELESS_LAG && tasks() > MANY_TASKS {
        return Err(overloaded(format!("the server is {} ms behind", lag.as_millis())));
    }
    Ok(())
}

fn places_of(lane: usize) -> usize {
    if lane == Lane::Console as usize { CONSOLE_CALLS } else { CALLS_PER_LANE }
}

impl Lanes {
    pub fn new() -> Self {
        Self {
            places: std::array::from_fn(|lane| Room::new(places_of(lane))),
            turns: std::array::from_fn(|_| Arc::new(Semaphore::new(AT_WORK))),
            spare_turns: Arc::new(Semaphore::new(SPARE_TURNS)),
            crowds: Crowds::default(),
        }
    }

    /// A command never waits here. `path` is decoded, so that no other spelling has room of its own.
    pub async fn enter(&self, lane: Lane, path: &str, token_id: &str) -> Result<Place> {
        let full =
            |taken| overloaded(format!("{taken} calls of this kind are being served already"));
        let seat = self.places[lane as usize].enter(token_id).map_err(full)?;
        let crowd = |most| self.join_crowd(path, token_id, most).map(Some);
        let (turn, crowd) = match lane {
            Lane::Stop | Lane::Release => (None, crowd(COMMANDS_PER_PATH)?),
            Lane::Console => (None, crowd(CALLS_PER_CONSOLE)?),
            Lane::Memory | Lane::Log => (None, None),
            Lane::List | Lane::Other => (self.turn(lane, seat.rank < FEW_CALLS).await?, None),
        };
        Ok(Place { _seat: seat, _turn: turn, crowd })
    }

    async fn turn(&self, lane: Lane, is_one_of_few: bool) -> Result<Option<OwnedSemaphorePermit>> {
        let turn = async {
            tokio::select! {
                biased;
                turn = self.turns[lane as usize].clone().acquire_owned() => turn.ok(),
                turn = self.spare_turns.clone().acquire_owned(), if is_one_of_few => turn.ok(),
            }
        };
        let late = |_| overloaded(format!("the call got no turn within {TURN_WITHIN:?}"));
        timeout(TURN_WITHIN, turn).await.map_err(late)
    }

    /// Refuses a new hold while the server is short of CPU, since a quick refusal is better than an
    /// answer that comes after its caller has given up. `lag` is how long the call has just waited
    /// for a thread. A busy machine causes that too, so only a crowded lane counts.
    pub fn keep_up(&self, lane: Lane, lag: Duration) -> Result<()> {
        let in_service = self.places[lane as usize].taken();
        if lane == Lane::Stop && lag > MAX_LAG && in_service > CROWDED {
            return Err(overloaded(format!("the server is behind with {in_service} commands")));
        }
        Ok(())
    }

    fn join_crowd(
        &self,
        path: &str,
        token_id: &str,
        most: usize,
    ) -> Result<(Crowds, String, Seat)> {
        let mut crowds = self.crowds.lock();
        let crowd = crowds.entry(path.into()).or_insert_with(|| Room::new(most));
        let seat = crowd.enter(token_id).map_err(|taken| {
            overloaded(format!("{taken} such commands to this guest are being served already"))
        })?;
        Ok((self.crowds.clone(), path.into(), seat))
    }
}

impl Drop for Place {
    fn drop(&mut self) {
        let Some((crowds, path, seat)) = self.crowd.take() else { return };
        let mut crowds = crowds.lock();
        drop(seat);
        if crowds.get(&path).is_some_and(|crowd| crowd.taken() == 0) {
            crowds.remove(&path);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn only_a_crowd_and_a_lag_together_refuse_and_never_a_release() {
        let (lanes, mut places) = (Lanes::new(), Vec::new());
        assert!(lanes.keep_up(Lane::Stop, MAX_LAG * 9).is_ok());
        for lane in [Lane::Stop, Lane::Release] {
            for guest in 0..=CROWDED {
                places.push(lanes.enter(lane, &guest.to_string(), "token").await.unwrap());
            }
        }
        assert!(lanes.keep_up(Lane::Stop, MAX_LAG).is_ok());
        assert!(lanes.keep_up(Lane::Release, MAX_LAG * 9).is_ok());
        assert_eq!(lanes.keep_up(Lane::Stop, MAX_LAG * 2).unwrap_err().code, Code::Overloaded);
        places.clear();
        assert!(lanes.crowds.lock().is_empty());
    }

    #[tokio::test]
    async fn consoles_leave_most_of_a_controllers_room_to_other_calls_and_to_each_other() {
        let route = "/v1/guests/{guest}/console";
        let lane = crate::policy::Policy::of(&axum::http::Method::POST, route).lane;
        let (lanes, mut places) = (Lanes::new(), Vec::new());
        for guest in 0..100 {
            while let Ok(place) = lanes.enter(lane, &guest.to_string(), "token").await {
                places.push(place);
            }
            assert!(places.len() <= 2048.min(32 * (guest + 1)), "{}", places.len());
        }
        assert!(lanes.enter(Lane::Log, "/v1/events", "token").await.is_ok());
    }
}
