//! Room for calls. Each kind has a lane of its own, so no flood of one kind keeps out another.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use stillpoint_api::{Code, Problem, Result};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::time::timeout;

const CALLS_PER_LANE: usize = 8192;
/// As many as a guest can have holds. The rest of the lane is for other guests.
const COMMANDS_PER_PATH: usize = 1024;
const CONSOLE_CALLS: usize = 2048;
const CALLS_PER_CONSOLE: usize = 32;
/// Tasks are polled in turn, so each call at work delays every pause a little. One that waits for
/// its turn does not.
const AT_WORK: usize = 256;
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

type Crowds = Arc<Mutex<HashMap<String, usize>>>;

pub struct Lanes {
    places: [Arc<Semaphore>; LANES],
    turns: [Arc<Semaphore>; LANES],
    /// The commands being served, by path.
    crowds: Crowds,
}

/// A call's room, until it is dropped.
pub struct Place {
    _permits: [Option<OwnedSemaphorePermit>; 2],
    crowd: Option<(Crowds, String)>,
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
        let each = |permits: fn(usize) -> usize| {
            std::array::from_fn(|lane| Arc::new(Semaphore::new(permits(lane))))
        };
        Self { places: each(places_of), turns: each(|_| AT_WORK), crowds: Crowds::default() }
    }

    /// A command never waits here.
    pub async fn enter(&self, lane: Lane, path: &str) -> Result<Place> {
        let place = self.places[lane as usize].clone().try_acquire_owned().map_err(|_| {
            let places = places_of(lane as usize);
            overloaded(format!("{places} calls of this kind are being served already"))
        })?;
        let (turn, crowd) = match lane {
            Lane::Stop | Lane::Release => (None, Some(self.join_crowd(path, COMMANDS_PER_PATH)?)),
            Lane::Console => (None, Some(self.join_crowd(path, CALLS_PER_CONSOLE)?)),
            Lane::Memory | Lane::Log => (None, None),
            Lane::List | Lane::Other => {
                let turn = timeout(TURN_WITHIN, self.turns[lane as usize].clone().acquire_owned());
                let late = |_| overloaded(format!("the call got no turn within {TURN_WITHIN:?}"));
                (turn.await.map_err(late)?.ok(), None)
            }
        };
        Ok(Place { _permits: [Some(place), turn], crowd })
    }

    /// Refuses a new hold while the server is short of CPU, since a quick refusal is better than an
    /// answer that comes after its caller has given up. `lag` is how long the call has just waited
    /// for a thread. A busy machine causes that too, so only a crowded lane counts.
    pub fn keep_up(&self, lane: Lane, lag: Duration) -> Result<()> {
        let in_service = CALLS_PER_LANE - self.places[lane as usize].available_permits();
        if lane == Lane::Stop && lag > MAX_LAG && in_service > CROWDED {
            return Err(overloaded(format!("the server is behind with {in_service} commands")));
        }
        Ok(())
    }

    fn join_crowd(&self, path: &str, most: usize) -> Result<(Crowds, String)> {
        let mut crowds = self.crowds.lock();
        let crowd = crowds.entry(path.into()).or_default();
        if *crowd >= most {
            let detail = format!("{crowd} such commands to this guest are being served already");
            return Err(overloaded(detail));
        }
        *crowd += 1;
        Ok((self.crowds.clone(), path.into()))
    }
}

impl Drop for Place {
    fn drop(&mut self) {
        let Some((crowds, path)) = &self.crowd else { return };
        let mut crowds = crowds.lock();
        match crowds.get_mut(path) {
            Some(crowd @ 2..) => *crowd -= 1,
            _ => drop(crowds.remove(path)),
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
                places.push(lanes.enter(lane, &guest.to_string()).await.unwrap());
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
            while let Ok(place) = lanes.enter(lane, &guest.to_string()).await {
                places.push(place);
            }
            assert!(places.len() <= 2048.min(32 * (guest + 1)), "{}", places.len());
        }
        assert!(lanes.enter(Lane::Log, "/v1/events").await.is_ok());
    }
}
