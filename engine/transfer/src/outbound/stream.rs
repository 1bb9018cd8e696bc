//! One stream, as the source drives it.

use std::collections::VecDeque;
use std::convert::Infallible;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use bytes::Buf;
use parking_lot::Mutex;
use stillpoint_handoff::Word;
use stillpoint_machine::{Lane, MachineError, Memory};
use stillpoint_precopy::{Claim, HANDSHAKE_BYTES, Packets, Urgency};
use stillpoint_protocol::{Stream, UNPACED_WRITES, Unsent};
use tokio::io::{AsyncWriteExt, ReadHalf, WriteHalf};
use tokio::sync::Notify;
use tokio::time::{Instant, timeout_at};

use super::shared::{Shared, Work};
use crate::error::{Result, TransferError, ask, lane_refused, within};
use crate::frame::{self, Cargo, Frame, Reply};
use crate::link::Alarm;
use crate::packing::Packer;
use crate::{Greeting, PING_EVERY, SILENCE};

/// The length of `Landed` or `Alive`.
const REPLY_BYTES: usize = 9;
/// Fits the burst beside another stream's paced pieces, so it need not wait for their turn to end.
const SLIPS_THROUGH_BYTES: usize = 1400;
/// A paced stream that takes no batch for this long has stalled, and leaves the link to the next.
const PACED_LEASE: Duration = Duration::from_millis(250);

/// The cargoes that were sent whole and are not confirmed yet, oldest first.
#[derive(Default)]
struct Window {
    cargoes: Mutex<VecDeque<(Cargo, Instant)>>,
    shrank: Notify,
}

struct Sender<'a> {
    shared: &'a Shared,
    window: &'a Window,
    packets: Packets,
    writer: WriteHalf<Box<dyn Stream>>,
    wrote_at: Instant,
    packer: Packer,
    alarm: &'a Alarm,
    /// If the kernel paces the stream.
    unsent: Option<Arc<Unsent>>,
}

/// Carries work until something fails or the destination gives its last word.
pub(super) async fn run(shared: &Shared, generation: u32) -> Result<Word> {
    // A handshake that waited behind whole copies would be taken for a dead link.
    let (claim, alarm) = (shared.claim(HANDSHAKE_BYTES), shared.link.alarm());
    let claim =
        Claim { owner: 0, urgency: claim.urgency.max(Urgency::Tail), deadline: None, ..claim };
    shared.link.outgoing.admit(claim, &alarm).await;
    let open_lane = async {
        match shared.machine.memory() {
            Memory::Pages(pages) => pages.open_lane().await.map(Some).map_err(lane_refused),
            Memory::Stream(_) => Ok(None),
        }
    };
    let open = async { tokio::try_join!(biased; dial(shared, generation), open_lane) };
    let ((mut stream, packets), lane) = within(SILENCE * 2, open).await?;
    let pace = shared.layout.pace(packets, shared.link.bytes_s());
    let unsent = pace.and_then(|pace| stream.pace(pace.bytes_s, pace.piece_bytes));
    let packets = pace.filter(|_| unsent.is_some()).map_or(packets, |pace| pace.packets);

    shared.state.lock().is_paced = unsent.is_some();

    let (reader, writer) = tokio::io::split(stream);
    let (window, greeted_at) = (Window::default(), Instant::now());
    let mut sender = Sender {
        shared,
        window: &window,
        packets,
        writer,
        wrote_at: greeted_at,
        packer: Packer::default(),
        alarm: &alarm,
        unsent,
    };
    let welcome = Notify::new();
    let speak = async {
        welcome.notified().await;
        shared.state.lock().note_round_trip(greeted_at.elapsed());
        sender.carry_work(lane).await
    };
    tokio::select! {
        biased;
        outcome = listen(shared, reader, packets, &window, &welcome) => outcome,
        Err(cause) = speak => Err(cause),
    }
}

async fn dial(shared: &Shared, generation: u32) -> Result<(Box<dyn Stream>, Packets)> {
    let mut stream = shared.network.open_stream(&shared.destination).await?;
    shared.link.note_handshake(true);
    let greeting = Greeting {
        attempt: shared.attempt,
        generation,
        pages: shared.machine.shape().pages(),
        mtu: shared.network.packet_bytes(&shared.destination),
        link_bytes_s: shared.link.bytes_s(),
    };
    stream.write_all(&greeting.to_bytes()).await?;
    stream.flush().await?;
    Ok((stream, Packets::new(greeting.mtu)))
}

/// Each pass consumes a reply or fails.
async fn listen(
    shared: &Shared,
    mut reader: ReadHalf<Box<dyn Stream>>,
    packets: Packets,
    window: &Window,
    welcome: &Notify,
) -> Result<Word> {
    let mut is_welcome = false;
    loop {
        let reply = within(SILENCE, frame::read(&mut reader)).await?;
        shared.link.note_small_received(packets, REPLY_BYTES);
        let Ok(reply) = reply else { continue };
        let unexpected = || TransferError::Malformed(format!("the reply {reply:?} is out of turn"));
        match &reply {
            Reply::Ended(word) => return Ok(*word),
            Reply::Ready => {
                shared.state.lock().is_ready = true;
                shared.news.notify_one();
            }
            Reply::Refused(reason) => return Err(TransferError::Refused(reason.clone())),
            Reply::Unknown(name) => {
                return Err(TransferError::Refused(format!("its release does not know `{name}`")));
            }
            Reply::Welcome if !is_welcome => {
                is_welcome = true;
                shared.state.lock().welcomed += 1;
                welcome.notify_one();
            }
            Reply::Welcome => return Err(unexpected()),
            Reply::Alive => {}
            Reply::Landed | Reply::LandedInTurn => {
                let (cargo, sent_at) = window.cargoes.lock().pop_front().ok_or_else(unexpected)?;
                shared.settle(|state| {
                    state.takes_turns = reply == Reply::LandedInTurn;
                    state.confirm(&cargo, sent_at.elapsed());
                });
                if matches!(cargo, Cargo::Stream { .. }) && shared.outlet.confirm() {
                    shared.news.notify_one();
                }
                window.shrank.notify_one();
            }
        }
    }
}

impl Window {
    async fn room(&self, limit: usize) {
        while self.cargoes.lock().iter().map(|(cargo, _)| cargo.bytes()).sum::<usize>() >= limit {
            self.shrank.notified().await;
        }
    }
}

impl Sender<'_> {
    fn is_paced(&self) -> bool {
        self.unsent.is_some()
    }

    /// Each pass takes work from the round, which nothing refills while this stream lives.
    async fn carry_work(&mut self, mut lane: Option<Box<dyn Lane>>) -> Result<Infallible> {
        let (shared, window, mut packed) = (self.shared, self.window, Vec::new());
        let layout =
            if self.is_paced() { shared.layout.with_long_batches() } else { shared.layout };
        if self.is_paced() {
            for _ in 0..UNPACED_WRITES {
                self.ping().await?;
            }
        }
        loop {
            let round_trip = shared.state.lock().round_trip.unwrap_or_default();
            self.ping_until(window.room(layout.window_bytes(round_trip))).await?;
            let has_lane = lane.is_some();
            let work = async {
                tokio::select! {
                    biased;
                    work = shared.next_work(&layout) => Ok(work),
                    piece = shared.outlet.next_piece(shared), if !has_lane => piece,
                }
            };
            match self.ping_until(work).await?? {
                Work::Parcel(cargo, bytes) => self.send(cargo, &bytes, &mut packed).await?,
                Work::Go(word) => self.send_small(&Frame::Go(word)).await?,
                Work::Pages(pages) => {
                    let lane = lane.as_mut().expect("only a machine with lanes owes pages");
                    // If this stream cannot fill the link, a second would only slow the host further.
                    if self.is_paced() {
                        shared.insist(PACED_LEASE);
                    }
                    let is_zero = self.ping_until(ask(lane.read(&pages))).await??;
                    if is_zero.len() != pages.len() {
                        let cause = "the guest answered for other pages than were read";
                        return Err(MachineError::Failed(cause.into()).into());
                    }
                    let batch = shared.settle(|state| state.backlog.note_read(&pages, &is_zero));
                    if !batch.is_empty() {
                        let cargo = Cargo::Pages(batch);
                        let bytes = &lane.buffer()[..cargo.bytes()];
                        self.send(cargo, bytes, &mut packed).await?;
                    }
                }
            }
        }
    }

    /// Each pass sends at least a byte of the cargo.
    async fn send(&mut self, cargo: Cargo, plain: &[u8], packed: &mut Vec<u8>) -> Result<()> {
        let (shared, alarm, mut head) = (self.shared, self.alarm, Vec::new());
        let urgency = shared.state.lock().urgency;
        packed.clear();
        // A fast link carries a few pages sooner than a core packs them.
        let packs = urgency != Urgency::FinalPause || shared.layout.streams == 1;
        let (blocks, plain) =
            if packs { self.packer.pack(plain, packed) } else { (Vec::new(), plain) };
        frame::append(&mut head, &Frame::Cargo { cargo: cargo.clone(), urgency, blocks });
        let mut rest = Buf::chain(&head[..], &packed[..]).chain(plain);
        let (whole, mut cargo) = (rest.remaining(), Some(cargo));
        if self.is_paced() && urgency > Urgency::Bulk && whole <= SLIPS_THROUGH_BYTES {
            shared.link.note_small_sent(self.packets, whole);
            shared.note_sent(self.packets.forward(whole));
            return self.write_part(&mut rest, whole, &mut cargo).await;
        }
        while rest.has_remaining() {
            let head_left = rest.first_ref().first_ref().len();
            let is_paced = self.is_paced();
            let most = if is_paced { shared.paced_turn_bytes() } else { shared.layout.slice_bytes };
            let slice = rest.remaining().min(head_left + most);
            let claim = Claim { is_paced, ..shared.claim(self.packets.forward(slice)) };
            let mut turn = pin!(shared.link.outgoing.admit(claim, alarm));
            if head_left > 0 {
                self.ping_until(turn).await?;
            } else {
                while timeout_at(self.wrote_at + PING_EVERY, &mut turn).await.is_err() {
                    shared.link.note_small_sent(self.packets, 1);
                    self.write_part(&mut rest, 1, &mut cargo).await?;
                    if cargo.is_none() {
                        return Ok(());
                    }
                }
            }
            let mut slice = slice.min(rest.remaining());
            if let Some(unsent) = &self.unsent {
                shared.link.outgoing.note_queued(claim.bytes, unsent);
            } else {
                slice += self.make_up_for_lateness(slice, rest.remaining() - slice);
            }
            shared.link.note_slice_sent(self.packets, slice);
            shared.note_sent(self.packets.forward(slice));
            self.write_part(&mut rest, slice, &mut cargo).await?;
        }
        Ok(())
    }

    /// Waking costs more than sending a small slice. So a stream that woke late adds to its slice
    /// as many bytes as the link has had time for, out of those that are `left`.
    fn make_up_for_lateness(&self, slice: usize, left: usize) -> usize {
        let Shared { link, layout, .. } = self.shared;
        let cost = |bytes| self.packets.forward(slice + bytes) - self.packets.forward(slice);
        let most = layout.catch_up_bytes.min(left);
        let mut sizes = [most, most / 2].into_iter().filter(|bytes| *bytes > 0);
        sizes.find(|bytes| link.outgoing.admit_if_free(cost(*bytes))).unwrap_or(0)
    }

    /// Writes some of a cargo, which joins the window if they are its last `bytes`.
    async fn write_part(
        &mut self,
        rest: &mut impl Buf,
        bytes: usize,
        cargo: &mut Option<Cargo>,
    ) -> Result<()> {
        if let Some(cargo) = cargo.take_if(|_| bytes == rest.remaining()) {
            // Before the write, since the confirmation can come before that returns.
            self.window.cargoes.lock().push_back((cargo, Instant::now()));
        }
        self.write(&mut rest.take(bytes)).await
    }

    /// Shows the destination that the source is there, for as long as it waits for `wait`.
    async fn ping_until<T>(&mut self, wait: impl Future<Output = T>) -> Result<T> {
        let mut wait = pin!(wait);
        loop {
            if self.wrote_at.elapsed() >= PING_EVERY {
                self.ping().await?;
            }
            if let Ok(value) = timeout_at(self.wrote_at + PING_EVERY, &mut wait).await {
                return Ok(value);
            }
        }
    }

    async fn ping(&mut self) -> Result<()> {
        self.send_small(&Frame::Ping).await
    }

    /// It takes no turn at the link.
    async fn send_small(&mut self, frame: &Frame) -> Result<()> {
        let mut bytes = Vec::new();
        frame::append(&mut bytes, frame);
        self.shared.link.note_small_sent(self.packets, bytes.len());
        self.write(&mut &bytes[..]).await
    }

    /// It needs no time limit: a destination that does not read stops answering too.
    async fn write(&mut self, bytes: &mut impl Buf) -> Result<()> {
        self.writer.write_all_buf(bytes).await?;
        self.writer.flush().await?;
        self.wrote_at = Instant::now();
        Ok(())
    }
}
