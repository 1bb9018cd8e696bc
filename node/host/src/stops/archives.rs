//! Keeps the [archives](Archive) of guests' requests on the hosts that keep their stops, and fetches one
//! for a successor. Nobody waits for these writes: a successor without an archive only refuses more.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::future::pending;
use std::time::Duration;

use futures_util::future::join_all;
use parking_lot::Mutex;
use stillpoint_api::{Problem, Result};
use stillpoint_handoff::GuestId;
use stillpoint_protocol::{ArchivePiece, Chunk, Identity, Peer, PeerClient};
use stillpoint_runstate::{Archive, State, Stops, Tally};
use tokio::sync::{Notify, watch};
use tokio::time::{sleep, timeout};
use tracing::warn;

use super::{FIRST_REST, LONGEST_REST, REVIEW_SOON, SEND_BUDGET};
use crate::Host;
use crate::copy::GuestCopy;

const SUFFIX: &str = ".requests";
const PIECE_BYTES: usize = 1 << 20;
/// An archive begins anew, without what its process has dropped, once it has doubled and grown by this.
const SLACK_BYTES: usize = 8 << 20;
/// For all keepers together, and well within the time that a start has.
const FETCH_WITHIN: Duration = Duration::from_secs(10);

/// The run of each guest's archive that this daemon is writing, and how much of that the file has.
#[derive(Default)]
pub struct Archives(tokio::sync::Mutex<BTreeMap<GuestId, Written>>);

#[derive(Clone, Copy)]
struct Written {
    generation: u64,
    run: u64,
    length: u64,
}

/// What the daemon knows of one process's archive.
#[derive(Default)]
pub struct Archiving {
    /// How far it reaches.
    tally: Mutex<Option<Tally>>,
    is_due: Notify,
    /// It needs one, and no neighbour has had that yet.
    is_awaited: watch::Sender<bool>,
}

impl Archiving {
    pub fn note(&self, state: &State) {
        let tally = *self.tally.lock();
        if state.served.is_ahead_of(tally, state.clock) {
            self.is_awaited.send_modify(|it| *it |= tally.is_none());
            self.is_due.notify_one();
        }
    }

    /// The caller sets the deadline.
    pub async fn until_kept(&self) {
        let _ = self.is_awaited.subscribe().wait_for(|it| !it).await;
    }
}

#[derive(Default)]
struct Run {
    id: u64,
    records: Vec<u8>,
}

fn file_of(guest: GuestId) -> String {
    format!("{guest}{SUFFIX}")
}

impl Host {
    pub(crate) async fn archive_requests(&self, copy: &GuestCopy) -> Infallible {
        let is_due = &copy.reading_stops.archiving.is_due;
        is_due.notified().await;
        is_due.notify_one();
        // Most guests never get here, and need not have room for it.
        Box::pin(self.tend_archive(copy)).await
    }

    async fn tend_archive(&self, copy: &GuestCopy) -> Infallible {
        let (name, guest) = (&self.config.name, copy.machine.shape().id);
        let run = watch::Sender::new(Run::default());
        let keepers = |shelf: &super::Shelf| {
            let copy = &shelf.own_item(name, guest)?.kept.copy;
            Some((copy.generation, copy.kept_by.clone()))
        };
        let send = async {
            loop {
                let now = keepers(&self.stops.state.lock().0);
                let (generation, hosts) = now.clone().unwrap_or_default();
                let mut sent = Vec::new();
                for to in &hosts {
                    let is_witness = to != name || hosts.len() == 1;
                    sent.push(self.send_archive(copy, generation, run.subscribe(), to, is_witness));
                }
                let have_changed = async {
                    while keepers(&self.stops.state.lock().0) == now {
                        sleep(if now.is_some() { REVIEW_SOON } else { FIRST_REST }).await;
                    }
                };
                tokio::select! {
                    biased;
                    () = have_changed => {}
                    () = async { join_all(sent).await; pending().await } => {}
                }
            }
        };
        tokio::select! {
            biased;
            never = self.extend_archive(copy, &run) => never,
            never = send => never,
        }
    }

    async fn extend_archive(&self, copy: &GuestCopy, run: &watch::Sender<Run>) -> Infallible {
        let archiving = &copy.reading_stops.archiving;
        let (mut next, mut room) = (0, 0);
        loop {
            archiving.is_due.notified().await;
            let is_new = run.borrow().records.len() >= room;
            // The next reading of its stops brings another try.
            let Ok(part) = copy.machine.archive(if is_new { 0 } else { next }).await else {
                continue;
            };
            (next, *archiving.tally.lock()) = (part.next, Some(part.tally));
            if is_new {
                room = 2 * part.records.len() + SLACK_BYTES;
                run.send_replace(Run { id: self.entropy.draw(), records: part.records });
            } else {
                run.send_modify(|it| it.records.extend(part.records));
            }
        }
    }

    async fn send_archive(
        &self,
        copy: &GuestCopy,
        generation: u64,
        mut runs: watch::Receiver<Run>,
        to: &str,
        is_witness: bool,
    ) {
        let (guest, mut rest) = (copy.machine.shape().id, FIRST_REST);
        let (mut run, mut offset) = (0, 0);
        loop {
            let lacked = |it: &Run| if it.id == run { offset } else { 0 };
            let (piece, end) = {
                let news = runs.wait_for(|it| lacked(it) < it.records.len()).await;
                let Ok(news) = news else { return };
                let (start, end) = (lacked(&news), news.records.len());
                let bytes = Chunk(news.records[start..end.min(start + PIECE_BYTES)].into());
                (ArchivePiece { guest, generation, run: news.id, offset: start as u64, bytes }, end)
            };
            let (sent, peer) = (piece.run, self.stops.state.lock().0.peer(to));
            let length = match to == self.config.name {
                true => self.take_archive(piece).await,
                false => self.keeper(&peer).keep_archive(piece).await,
            };
            if let Ok(length) = length {
                (run, offset, rest) = (sent, length as usize, FIRST_REST);
                if is_witness && offset >= end {
                    copy.reading_stops.archiving.is_awaited.send_replace(false);
                }
            } else {
                sleep(rest).await;
                rest = LONGEST_REST.min(rest * 2);
            }
        }
    }

    fn keeper<'a>(&'a self, peer: &'a Peer) -> PeerClient<'a> {
        PeerClient { network: &*self.network, peer, budget: SEND_BUDGET }
    }

    /// Returns how much of that run the file has.
    pub(crate) async fn take_archive(&self, piece: ArchivePiece) -> Result<u64> {
        let ArchivePiece { guest, generation, run, offset, bytes: Chunk(bytes) } = piece;
        let mut all = self.stops.archives.0.lock().await;
        let last = all.get(&guest);
        if last.is_some_and(|it| it.generation > generation) {
            return Err(Problem::invalid("the guest has gone on elsewhere"));
        }
        let length = last.filter(|it| it.run == run).map_or(0, |it| it.length);
        if offset != length {
            return Ok(length);
        }
        // Nothing follows a write that fails or is given up.
        all.remove(&guest);
        let (name, length) = (file_of(guest), offset + bytes.len() as u64);
        let written = match offset {
            0 => self.disk.write(&name, bytes).await,
            _ => self.disk.append(&name, bytes).await,
        };
        written.map_err(|error| Problem::unreachable(format!("cannot write {name}: {error}")))?;
        all.insert(guest, Written { generation, run, length });
        Ok(length)
    }

    /// Short at the end of the file.
    pub(crate) async fn read_kept_archive(&self, guest: GuestId, offset: u64) -> Result<Chunk> {
        let name = file_of(guest);
        // Its last piece may still be on its way to the disk.
        drop(timeout(SEND_BUDGET / 2, self.stops.archives.0.lock()).await);
        let read = self.disk.read(&name, offset, PIECE_BYTES).await;
        read.map(Chunk).map_err(|it| Problem::unreachable(format!("cannot read {name}: {it}")))
    }

    /// Gives the stops the records of the first archive that has all their requests, or else the longest.
    pub(crate) async fn fetch_archive(&self, stops: &mut Stops) {
        let Stops { archive: Some(best), served, .. } = stops else { return };
        let Ok(guest) = best.guest.parse() else { return };
        let fetch = async {
            for (name, address) in std::mem::take(&mut best.keepers) {
                let peer = Peer { identity: Identity::Host(name), address };
                let Ok(records) = self.fetch_records(guest, &peer).await else { continue };
                let found = Archive { records, generation: best.generation, ..Archive::default() };
                let tally = found.tally();
                if tally > best.tally() {
                    best.records = found.records;
                }
                if served.is_within(tally) {
                    return true;
                }
            }
            false
        };
        if timeout(FETCH_WITHIN, fetch).await != Ok(true) {
            warn!(%guest, "no host has all of a guest's older requests, so new ids may be refused");
        }
    }

    /// Ends because the file does.
    async fn fetch_records(&self, guest: GuestId, from: &Peer) -> Result<Vec<u8>> {
        let mut records = Vec::new();
        loop {
            let offset = records.len() as u64;
            let Chunk(bytes) = match &from.identity {
                Identity::Host(name) if *name == self.config.name => {
                    timeout(SEND_BUDGET, self.read_kept_archive(guest, offset))
                        .await
                        .map_err(|_| Problem::unreachable("the disk does not answer"))??
                }
                _ => self.keeper(from).read_archive(guest, offset).await?,
            };
            records.extend_from_slice(&bytes);
            if bytes.len() < PIECE_BYTES {
                return Ok(records);
            }
        }
    }

    /// Unless this host still keeps the stops of its guest.
    pub(super) async fn remove_if_old_archive(&self, file: &str) {
        let Some(guest) = file.strip_suffix(SUFFIX).and_then(|it| it.parse().ok()) else { return };
        let mut all = self.stops.archives.0.lock().await;
        let is_old = {
            let (shelf, _) = &*self.stops.state.lock();
            shelf.is_whole && shelf.copy_of(guest).is_none()
        };
        if is_old {
            all.remove(&guest);
            let _ = self.disk.remove(file).await;
        }
    }
}
