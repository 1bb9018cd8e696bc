//! Cuts a machine's own stream into cargoes, and keeps each until it is confirmed.

use std::collections::VecDeque;
use std::sync::OnceLock;
use std::time::Duration;

use bytes::Bytes;
use parking_lot::Mutex;
use stillpoint_machine::Pipe;
use tokio::sync::Notify;
use tokio::time::timeout;

use super::shared::{Shared, Work};
use crate::error::Result;
use crate::frame::Cargo;

const PIECE_BYTES: usize = 256 << 10;
/// What is under way when the guest stops is stale, and delays the rest.
const TAIL_BYTES: u64 = 256 << 10;
/// A machine with nothing to send still writes a few bytes, as fast as they are read.
const IDLE_BYTES: usize = 4096;
const IDLE_REST: Duration = Duration::from_millis(1);
const LONG_REST: Duration = Duration::from_millis(20);

#[derive(Default)]
pub(super) struct Outlet {
    pub pipe: OnceLock<Box<dyn Pipe>>,
    pub reel: Mutex<Reel>,
    confirmed: Notify,
    hurried: Notify,
}

#[derive(Clone, Copy, Default, PartialEq)]
pub(super) enum Pace {
    #[default]
    FlatOut,
    /// The guest may be stopped at any moment.
    Short,
    /// It only keeps up with the guest. A machine that is not read at all may stall.
    Resting,
}

#[derive(Default)]
pub(super) struct Reel {
    /// Each with its place in the stream.
    unconfirmed: VecDeque<(u64, Bytes)>,
    /// How many of them this generation's stream has taken.
    taken: usize,
    read_bytes: u64,
    pub confirmed_bytes: u64,
    /// The rate of confirmations.
    pub bytes_s: u64,
    pub pace: Pace,
    is_idle: bool,
    has_ended: bool,
}

impl Reel {
    /// The machine's stream has ended or failed, and the destination has all that there was.
    pub fn is_spent(&self) -> bool {
        self.has_ended && self.unconfirmed.is_empty()
    }

    fn take(&mut self) -> Option<Work> {
        let (offset, piece) = self.unconfirmed.get(self.taken)?.clone();
        self.taken += 1;
        Some(Work::Parcel(Cargo::Stream { offset, bytes: piece.len() as u32 }, piece))
    }
}

impl Outlet {
    /// Each pass reads from the machine, or follows a confirmation or the final pause.
    pub async fn next_piece(&self, shared: &Shared) -> Result<Work> {
        let pipe = self.pipe.get().expect("streams are opened after the machine's");
        loop {
            let round_trip = shared.state.lock().round_trip.unwrap_or_default();
            let (must_wait, rest) = {
                let mut reel = self.reel.lock();
                if let Some(work) = reel.take() {
                    return Ok(work);
                }
                let in_transit = (2.0 * round_trip.as_secs_f64() * reel.bytes_s as f64) as u64;
                let is_full = reel.read_bytes - reel.confirmed_bytes >= TAIL_BYTES + in_transit;
                let rest = match reel.pace {
                    Pace::Resting => Some(LONG_REST),
                    Pace::Short if reel.is_idle => Some(IDLE_REST),
                    _ => None,
                };
                (reel.has_ended || reel.pace != Pace::FlatOut && is_full, rest)
            };
            if must_wait || rest.is_some() {
                shared.state.lock().carried.note_idle();
            }
            if must_wait {
                self.confirmed.notified().await;
                continue;
            } else if let Some(rest) = rest {
                let _ = timeout(rest, self.hurried.notified()).await;
            }
            let mut piece = Vec::with_capacity(PIECE_BYTES);
            let length = pipe.read(&mut piece).await?;
            let mut reel = self.reel.lock();
            let offset = reel.read_bytes;
            (reel.is_idle, reel.has_ended) = (length < IDLE_BYTES, length == 0);
            reel.read_bytes += length as u64;
            if length == 0 {
                shared.news.notify_one();
            } else {
                piece.shrink_to_fit();
                reel.unconfirmed.push_back((offset, piece.into()));
            }
        }
    }

    /// The oldest piece has landed. Returns whether it was the last.
    pub fn confirm(&self) -> bool {
        let mut reel = self.reel.lock();
        if let Some((_, piece)) = reel.unconfirmed.pop_front() {
            reel.taken -= 1;
            reel.confirmed_bytes += piece.len() as u64;
        }
        self.confirmed.notify_one();
        reel.is_spent()
    }

    /// The guest is stopped.
    pub fn hurry(&self) {
        self.reel.lock().pace = Pace::FlatOut;
        self.hurried.notify_one();
        self.confirmed.notify_one();
    }

    /// Call it only once the stream has ended.
    pub fn link_lost(&self) {
        self.reel.lock().taken = 0;
    }
}
