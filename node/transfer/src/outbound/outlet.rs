//! Cuts a machine's own stream into cargoes, packs them, and keeps each until it is confirmed.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use parking_lot::Mutex;
use stillpoint_machine::Pipe;
use stillpoint_precopy::Urgency;
use tokio::sync::Notify;
use tokio::time::{Instant, timeout, timeout_at};

use super::rounds::Rounds;
use super::shared::{Shared, Work};
use crate::error::Result;
use crate::frame::{Cargo, LARGEST_PIECE};
use crate::packing::{Codec, Codecs, Conditions, Method, Round};
use crate::runner::Runner;

/// What is under way when the guest stops is stale, and delays the rest.
const TAIL_BYTES: u64 = 256 << 10;
/// A slow link has a shorter tail.
const TAILS_A_SECOND: u64 = 50;
const LEAST_TAIL_BYTES: u64 = 16 << 10;
/// A machine with nothing to send still writes a few bytes, as fast as they are read.
const IDLE_BYTES: usize = 4096;
const IDLE_REST: Duration = Duration::from_millis(1);
const GATHER_FOR: Duration = Duration::from_millis(2);
/// How often a packer that is not needed looks whether that has changed.
const SPARE_FOR: Duration = Duration::from_millis(200);
/// A machine that is read, and writes nothing for so long, is what its copy waits for.
const DRY_AFTER: Duration = Duration::from_millis(500);

/// A thread that packs with Zstandard fills so much of a link.
const ZSTD_BYTES_S: u64 = 110_000_000;
const MOST_PACKERS: u64 = 4;
const LZ4_PACKERS: u64 = 2;

#[derive(Default)]
pub(super) struct Outlet {
    pub reel: Mutex<Reel>,
    /// Wakes the stream.
    packed: Notify,
    /// These wake the packer whose turn it is to read.
    room: Notify,
    hurried: Notify,
}

#[derive(Clone, Copy, Default, PartialEq)]
pub(super) enum Pace {
    /// Far from the end.
    #[default]
    Thrifty,
    /// The guest is stopped.
    FlatOut,
    /// The guest may be stopped at any moment.
    Short,
}

#[derive(Default)]
pub(super) struct Reel {
    pub(super) unconfirmed: VecDeque<Piece>,
    /// How many of them this generation's stream has taken.
    taken: usize,
    /// Places in the stream.
    read_offset: u64,
    pub(super) confirmed_offset: u64,
    /// Pieces from here on wait, since they would not go with the state that is being handed over.
    held_from: Option<u64>,
    confirmed_at: Option<Instant>,
    /// The rate of confirmations.
    pub bytes_s: u64,
    pub pace: Pace,
    is_idle: bool,
    has_ended: bool,
}

pub(super) struct Piece {
    offset: u64,
    length: usize,
    /// None while it is being packed.
    packed: Option<(Option<Codec>, Bytes)>,
}

impl Reel {
    /// The link has nothing to carry, since the machine has not begun its stream or does not go on.
    pub fn has_run_dry(&self) -> bool {
        let is_quiet = self.confirmed_at.is_none_or(|at| at.elapsed() >= DRY_AFTER);
        !self.has_ended && self.unconfirmed.is_empty() && is_quiet
    }

    fn take(&mut self) -> Option<Work> {
        let Piece { offset, length, packed } = self.unconfirmed.get(self.taken)?;
        if self.held_from.is_some_and(|first| *offset >= first) {
            return None;
        }
        let (codec, bytes) = packed.clone()?;
        let packing = codec.map(|codec| (codec, *length as u32));
        let cargo = Cargo::Stream { offset: *offset, bytes: bytes.len() as u32, packing };
        self.taken += 1;
        Some(Work::Parcel(cargo, bytes))
    }
}

/// Returns the destination's terms, once it has answered.
pub(super) async fn greet(rounds: &mut Rounds) -> Result<Option<Vec<u8>>> {
    let shared = rounds.shared.clone();
    if rounds.streams.is_unopened() {
        shared.set_urgency(Urgency::Bulk);
        rounds.streams.open(&shared);
    }
    rounds.wait_until(|state| state.welcomed > 0 && state.failure.is_none(), false).await?;
    Ok(shared.state.lock().terms.clone())
}

/// Starts the work that reads the machine's stream.
pub(super) fn carry(rounds: &mut Rounds, stream: Arc<dyn Pipe>, is_long: bool) {
    let (shared, turn) = (&rounds.shared, Arc::new(tokio::sync::Mutex::new(stream)));
    for index in 0..if is_long { MOST_PACKERS } else { 1 } {
        let (own, turn) = (shared.clone(), turn.clone());
        rounds.packers.push(run(shared, async move { own.outlet.pack(&own, &turn, index).await }));
    }
}

fn run(shared: &Arc<Shared>, work: impl Future<Output = Result<()>> + Send + 'static) -> Runner {
    let shared = shared.clone();
    Runner::start(shared.link.has_threads(), async move {
        if let Err(cause) = work.await {
            shared.note_failure(cause);
        }
    })
}

/// How to pack, and on how many threads.
fn packers(shared: &Shared) -> (Method, u64) {
    let round = match shared.state.lock().urgency {
        Urgency::FinalPause => Round::FinalPause { streams: 1 },
        _ => Round::First,
    };
    let (bytes_s, link) = (shared.bytes_s(), &shared.link);
    let may_zstd = bytes_s.is_some_and(|rate| rate <= MOST_PACKERS * ZSTD_BYTES_S);
    let spare_cores = may_zstd.then(|| link.spare_cores(round));
    match (Conditions { bytes_s, round, cores: link.cores, spare_cores }).choose() {
        zstd @ Method::Zstd { streams, .. } => (zstd, (streams as u64).clamp(1, MOST_PACKERS)),
        other => (other, LZ4_PACKERS),
    }
}

impl Outlet {
    /// Each pass reads a piece, until the stream ends.
    async fn pack(
        &self,
        shared: &Shared,
        pipe: &tokio::sync::Mutex<Arc<dyn Pipe>>,
        index: u64,
    ) -> Result<()> {
        let (mut codecs, mut plain) = (Codecs::default(), Vec::new());
        loop {
            let (method, packers) = packers(shared);
            if index >= packers {
                tokio::time::sleep(SPARE_FOR).await;
                continue;
            }
            let read = self.read(shared, &**pipe.lock().await, packers, &mut plain).await?;
            let Some(offset) = read else { return Ok(()) };
            let packed = match codecs.pack(method, &plain) {
                Some((codec, packed)) => (Some(codec), packed.into()),
                None => (None, Bytes::copy_from_slice(&plain)),
            };
            let mut reel = self.reel.lock();
            let piece = reel.unconfirmed.iter_mut().rfind(|piece| piece.offset == offset);
            piece.expect("only a packed piece is confirmed").packed = Some(packed);
            self.packed.notify_one();
        }
    }

    /// Reads the next piece into `plain`, and returns its place.
    /// Each pass follows a piece that was taken or confirmed.
    async fn read(
        &self,
        shared: &Shared,
        pipe: &dyn Pipe,
        packers: u64,
        plain: &mut Vec<u8>,
    ) -> Result<Option<u64>> {
        let rest = loop {
            let round_trip = shared.state.lock().round_trip.unwrap_or_default();
            {
                let reel = self.reel.lock();
                let in_transit = (2.0 * round_trip.as_secs_f64() * reel.bytes_s as f64) as u64;
                let tail = (reel.bytes_s / TAILS_A_SECOND).clamp(LEAST_TAIL_BYTES, TAIL_BYTES);
                let is_full = reel.read_offset - reel.confirmed_offset >= tail + in_transit;
                match reel.pace {
                    _ if (reel.unconfirmed.len() - reel.taken) as u64 > packers + 1 => {}
                    Pace::Short if is_full => {}
                    Pace::Short if reel.is_idle => break Some(IDLE_REST),
                    _ => break None,
                }
            }
            self.room.notified().await;
        };
        if let Some(rest) = rest {
            let _ = timeout(rest, self.hurried.notified()).await;
        }
        plain.clear();
        plain.reserve_exact(LARGEST_PIECE);
        let mut last = pipe.read(plain).await?;
        // Each piece costs wake-ups on both hosts.
        let until = Instant::now() + GATHER_FOR;
        while last > 0 && plain.len() < LARGEST_PIECE && self.reel.lock().pace == Pace::Thrifty {
            last = timeout_at(until, pipe.read(plain)).await.unwrap_or(Ok(0))?;
        }
        let length = plain.len();
        let mut reel = self.reel.lock();
        let offset = reel.read_offset;
        (reel.is_idle, reel.has_ended) = (length < IDLE_BYTES, length == 0);
        if length == 0 {
            shared.news.notify_one();
            return Ok(None);
        }
        reel.read_offset += length as u64;
        reel.unconfirmed.push_back(Piece { offset, length, packed: None });
        Ok(Some(offset))
    }

    /// Each pass follows a piece that was packed.
    pub async fn next_piece(&self, shared: &Shared) -> Work {
        loop {
            if let Some(work) = self.reel.lock().take() {
                self.room.notify_one();
                return work;
            }
            {
                let state = &mut *shared.state.lock();
                if state.backlog.left_in_round() == 0 {
                    state.carried.note_idle();
                }
            }
            self.packed.notified().await;
        }
    }

    /// The oldest piece has landed.
    pub fn confirm(&self) {
        let mut reel = self.reel.lock();
        if let Some(piece) = reel.unconfirmed.pop_front() {
            reel.taken -= 1;
            reel.confirmed_offset += piece.length as u64;
            reel.confirmed_at = Some(Instant::now());
        }
        self.room.notify_one();
    }

    /// None lets all pieces go again.
    pub fn hold_from(&self, offset: Option<u64>) {
        self.reel.lock().held_from = offset;
        self.packed.notify_one();
    }

    pub fn hurry(&self) {
        self.reel.lock().pace = Pace::FlatOut;
        self.hurried.notify_one();
        self.room.notify_one();
    }

    /// Call it only once the stream has ended.
    pub fn link_lost(&self) {
        self.reel.lock().taken = 0;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_machine_is_blamed_only_while_the_link_has_nothing_to_carry() {
        let outlet = Outlet::default();
        let is_blamed = || outlet.reel.lock().has_run_dry();
        assert!(is_blamed(), "it has not begun");
        let piece = Piece { offset: 0, length: 1, packed: Some((None, Bytes::new())) };
        outlet.reel.lock().unconfirmed.push_back(piece);
        tokio::time::sleep(DRY_AFTER).await;
        assert!(!is_blamed(), "a piece waits for the link");
        assert!(outlet.reel.lock().take().is_some());
        outlet.confirm();
        assert!(!is_blamed(), "it has had no time for the next");
        tokio::time::sleep(DRY_AFTER).await;
        assert!(is_blamed());
    }
}
