//! One stream, as the destination reads it.

use std::convert::Infallible;
use std::io::ErrorKind;
use std::pin::pin;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use bytes::BytesMut;
use stillpoint_machine::{Lane, Saved};
use stillpoint_precopy::{Claim, Packets, Urgency};
use stillpoint_protocol::Stream;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::time::{Instant, sleep_until, timeout_at};

use super::Inbound;
use crate::error::{Loss, Result, TransferError, ask, lane_refused, within};
use crate::frame::{self, Cargo, Frame, LARGEST_PIECE, LOST_AT_ONCE, Reply};
use crate::link::Alarm;
use crate::packing::{BLOCK_BYTES, Codec, Codecs, Packing};
use crate::{Greeting, PING_EVERY, SILENCE};

/// The source is the first to notice a silent link. This only clears away what it has left.
const ABANDONED: Duration = SILENCE.saturating_mul(2);
/// Within a cargo. It is a little under the pings' period, so that each sign of life is answered.
const ANSWER_EVERY: Duration = PING_EVERY.saturating_sub(Duration::from_millis(50));
/// About the length of a ping.
const FRAME_BYTES: usize = 8;
/// About the length of a cargo's frame, without its lists.
const CARGO_FRAME_BYTES: usize = 64;
/// Waiting for more would save few wake-ups, and leave the cache.
const WAKE_FOR_BYTES: usize = 512 << 10;
/// Each is a call to the machine. A source that fills its pieces is not waiting for one.
const RECEIPT_EVERY: (Duration, Duration) = (Duration::from_millis(8), Duration::from_millis(64));

struct Receiver<'a> {
    inbound: &'a Inbound,
    greeting: Greeting,
    packets: Packets,
    stream: Box<dyn Stream>,
    /// Outlives a cancelled reply, so that the last word starts on a frame's boundary.
    unsent: BytesMut,
    replied_at: Instant,
    alarm: Alarm,
    /// The bytes of the present cargo that have not been read.
    due: usize,
    packed: Vec<u8>,
    codecs: Codecs,
    /// As the inbound copy counts it.
    said_ready: Option<u32>,
    /// The last that this stream has passed on. None once the machine is known to have no disks to store.
    receipt: Option<Vec<u8>>,
    asked_for_receipt_at: Option<Instant>,
}

pub(super) async fn serve(inbound: &Inbound, greeting: Greeting, mut stream: Box<dyn Stream>) {
    inbound.link.note_handshake(false);
    if let Err(cause) = stream.move_here() {
        tracing::debug!(%cause, "a page stream waits through the daemon's runtime");
    }
    let mut receiver = Receiver {
        inbound,
        packets: Packets::new(greeting.mtu),
        greeting,
        stream,
        unsent: BytesMut::new(),
        replied_at: Instant::now(),
        alarm: inbound.link.alarm(),
        due: 0,
        packed: Vec::new(),
        codecs: Codecs::default(),
        said_ready: None,
        receipt: Some(Vec::new()),
        asked_for_receipt_at: None,
    };
    let word = tokio::select! {
        biased;
        word = inbound.last_word() => word,
        Err(cause) = receiver.receive() => match cause {
            TransferError::LinkLost(cause) => {
                tracing::debug!(attempt = %inbound.ticket.attempt, %cause, "a page stream ended");
                if matches!(cause, Loss::Closed) {
                    inbound.closed.fetch_max(receiver.greeting.generation.into(), Relaxed);
                }
                return;
            }
            cause => Err(cause),
        },
    };
    let reply = match word {
        Ok(word) => Reply::Ended(word),
        Err(TransferError::Refused(reason)) => Reply::refusal(&reason),
        Err(cause) => Reply::refusal(&cause.to_string()),
    };
    receiver.stream.expect(0);
    // Closing a socket with unread bytes resets it, which could destroy the reply on its way.
    if receiver.reply(&reply).await.is_ok() {
        let _ = within(SILENCE, receiver.linger()).await;
    }
}

impl Receiver<'_> {
    /// Reads to the stream's end. What it answers pads the last word, in case that was lost.
    async fn linger(&mut self) -> Result<()> {
        let mut unread = vec![0; BLOCK_BYTES];
        while self.stream.read(&mut unread).await? > 0 {
            self.reply(&Reply::Alive).await?;
        }
        Ok(())
    }

    /// Each pass of this loop, and of those below, consumes a frame or fails.
    async fn receive(&mut self) -> Result<Infallible> {
        let (inbound, generation) = (self.inbound, self.greeting.generation);
        inbound.admit(&self.greeting).await?;
        // A source that only has to repeat the saved state needs no lane, and could get none.
        // A VM's welcome does not wait for its process.
        let mut lane = None;
        if inbound.saved.borrow().is_none() && inbound.machine.streaming().is_err() {
            lane = Some(self.open_lane().await?);
        }
        if self.greeting.asks_codecs {
            self.queue(&Reply::UnpacksZstd);
        }
        if self.greeting.asks_reopening {
            self.queue(&Reply::Reopens);
        }
        if self.greeting.asks_terms
            && let Some(terms) = inbound.machine.streaming()?.terms()
        {
            self.reply(&Reply::Terms(terms)).await?;
        }
        inbound.heard_source();
        self.reply(&Reply::Welcome).await?;
        loop {
            let (cargo, urgency, packed) = self.next_cargo().await?;
            cargo.check(inbound.machine.page_limit())?;
            if urgency == Urgency::FinalPause || matches!(cargo, Cargo::Saved { .. }) {
                inbound.has_seen_final_pause.send_if_modified(|it| !std::mem::replace(it, true));
            }
            let on_the_wire = self.measure(&cargo, &packed)?;
            match &cargo {
                Cargo::Pages(batch) => {
                    if lane.is_none() && inbound.saved.borrow().is_none() {
                        lane = Some(self.open_lane().await?);
                    }
                    let late = || TransferError::Malformed("pages after the saved state".into());
                    let lane: &mut dyn Lane = lane.as_deref_mut().ok_or_else(late)?;
                    self.fill(&mut lane.buffer()[..cargo.bytes()], &packed).await?;
                    // A VM's first pages may wait for its QEMU to start again.
                    let may_wait = inbound.machine.streaming().is_ok();
                    self.answering(may_wait, inbound.store_pages(generation, lane, batch)).await?;
                }
                &Cargo::Stream { offset, packing, .. } => {
                    let piece = self.state(cargo.bytes(), &packed).await?;
                    self.wait_for_disks(inbound.store_piece(generation, offset, &piece, packing))
                        .await?;
                    if urgency != Urgency::FinalPause {
                        self.pass_on_receipt(piece.len() == LARGEST_PIECE).await?;
                    }
                }
                Cargo::Ahead { .. } => {
                    let bytes = self.state(cargo.bytes(), &packed).await?;
                    inbound.store_ahead(generation, &bytes).await?;
                }
                &Cargo::Saved { checksum, .. } => {
                    let bytes = self.state(cargo.bytes(), &packed).await?;
                    inbound.store_saved(generation, Saved { bytes, checksum }).await?;
                }
                &Cargo::Reopening { count } => {
                    let lost = self.answering(true, inbound.reopen(generation, count)).await?;
                    lost.chunks(LOST_AT_ONCE).for_each(|it| self.queue(&Reply::Lost(it.into())));
                }
            }
            let took_turns = self.wait_for_link(on_the_wire, urgency).await?;
            self.reply(if took_turns { &Reply::LandedInTurn } else { &Reply::Landed }).await?;
        }
    }

    async fn open_lane(&mut self) -> Result<Box<dyn Lane>> {
        let machine = &self.inbound.machine;
        within(ABANDONED, async { machine.pages().open_lane().await.map_err(lane_refused) }).await
    }

    /// A disk that is slow to take a piece must not pass for a lost link.
    async fn wait_for_disks<T>(&mut self, store: impl Future<Output = Result<T>>) -> Result<T> {
        self.answering(self.receipt.as_ref().is_some_and(|it| !it.is_empty()), store).await
    }

    async fn answering<T>(
        &mut self,
        may_wait: bool,
        store: impl Future<Output = Result<T>>,
    ) -> Result<T> {
        if !may_wait {
            return store.await;
        }
        let mut store = pin!(store);
        loop {
            match timeout_at(self.replied_at + ANSWER_EVERY, &mut store).await {
                Ok(stored) => return stored,
                Err(_) if self.answer_if_due().await.is_ok() => {}
                // A store that is dropped ends the copy, which a lost link need not.
                Err(_) => break,
            }
        }
        store.await
    }

    async fn pass_on_receipt(&mut self, is_piece_full: bool) -> Result<()> {
        let gap = if is_piece_full { RECEIPT_EVERY.1 } else { RECEIPT_EVERY.0 };
        if self.receipt.is_none() || self.asked_for_receipt_at.is_some_and(|at| at.elapsed() < gap)
        {
            return Ok(());
        }
        let inbound = self.inbound;
        let receipt = self.wait_for_disks(ask(inbound.machine.streaming()?.receipt())).await;
        // The source may have given this stream up, and would ask again on the next.
        let receipt = receipt.inspect_err(|cause| inbound.end(Err(cause.clone())))?;
        self.asked_for_receipt_at = Some(Instant::now());
        let told = std::mem::replace(&mut self.receipt, receipt.clone());
        match receipt.filter(|_| told != self.receipt) {
            Some(receipt) => self.reply(&Reply::Receipt(receipt)).await,
            None => Ok(()),
        }
    }

    /// Works out the bytes that are due for a cargo, and returns about those of its frame as well.
    fn measure(&mut self, cargo: &Cargo, packing: &Packing) -> Result<usize> {
        self.due = packing.measure(cargo.bytes())?;
        let listed = if let Cargo::Pages(batch) = cargo { batch.len() } else { 0 };
        let blocks = if let Packing::Blocks(lengths) = packing { lengths.len() } else { 0 };
        Ok(CARGO_FRAME_BYTES + 5 * listed + 3 * blocks + self.due)
    }

    async fn state(&mut self, length: usize, packing: &Packing) -> Result<Vec<u8>> {
        let mut bytes = vec![0; length];
        self.fill(&mut bytes, packing).await?;
        Ok(bytes)
    }

    /// Reads the bytes of a cargo that has been measured.
    async fn fill(&mut self, cargo: &mut [u8], packing: &Packing) -> Result<()> {
        let blocks = match packing {
            Packing::Blocks(lengths) => lengths,
            &Packing::Zstd(length) => {
                return self.unpack(Codec::Zstd, length as usize, cargo).await;
            }
        };
        let (front, plain) = cargo.split_at_mut(cargo.len().min(blocks.len() * BLOCK_BYTES));
        for (block, &length) in front.chunks_mut(BLOCK_BYTES).zip(blocks) {
            match length {
                0 => self.read(block).await?,
                _ => self.unpack(Codec::Lz4, length.into(), block).await?,
            }
        }
        self.read(plain).await
    }

    async fn unpack(&mut self, codec: Codec, length: usize, plain: &mut [u8]) -> Result<()> {
        let mut packed = std::mem::take(&mut self.packed);
        packed.resize(packed.len().max(length), 0);
        self.read(&mut packed[..length]).await?;
        self.packed = packed;
        self.codecs.unpack(codec, &self.packed[..length], plain)
    }

    /// Sleeps through slices for as long as it has no answer to give.
    async fn read(&mut self, mut rest: &mut [u8]) -> Result<()> {
        while !rest.is_empty() {
            self.stream.expect(self.due.min(WAKE_FOR_BYTES));
            let read = timeout_at(self.replied_at + ANSWER_EVERY, self.stream.read(rest)).await;
            self.stream.expect(0);
            let count = match read {
                Ok(count) => count?,
                Err(_) => within(ABANDONED, self.stream.read(rest)).await?,
            };
            if count == 0 {
                return Err(std::io::Error::from(ErrorKind::UnexpectedEof).into());
            }
            (rest, self.due) = (&mut rest[count..], self.due - count);
            self.answer_if_due().await?;
        }
        Ok(())
    }

    /// Call it whenever the source has shown that it is there.
    async fn answer_if_due(&mut self) -> Result<()> {
        self.inbound.heard_source();
        if self.replied_at.elapsed() >= ANSWER_EVERY {
            self.reply(&Reply::Alive).await?;
        }
        Ok(())
    }

    /// Holding back a confirmation holds back the source, once its window is full.
    async fn wait_for_link(&mut self, bytes: usize, urgency: Urgency) -> Result<bool> {
        let Inbound { link, ticket, .. } = self.inbound;
        // Sources take turns here. A cargo that starved would block the more urgent ones behind it.
        let claim = Claim {
            owner: ticket.attempt.0,
            urgency: urgency.max(Urgency::Bulk),
            deadline: None,
            bytes: self.packets.forward(bytes),
            is_paced: false,
        };
        link.outgoing.charge(self.packets.backward(bytes));
        let alarm = self.alarm.clone();
        let mut turn = pin!(link.receive(&ticket.from, self.greeting.link_bytes_s, claim, &alarm));
        loop {
            tokio::select! {
                biased;
                took_turns = &mut turn => return Ok(took_turns),
                // It is this side that keeps the source waiting.
                () = sleep_until(self.replied_at + ANSWER_EVERY) => self.answer_if_due().await?,
            }
        }
    }

    async fn next_cargo(&mut self) -> Result<(Cargo, Urgency, Packing)> {
        loop {
            let begun = self.say_ready_unless_spoken_to().await?;
            let mut stream = begun.as_slice().chain(&mut self.stream);
            let frame = within(ABANDONED, frame::read(&mut stream)).await?;
            if !matches!(frame, Ok(Frame::Ping)) {
                self.answer_if_due().await?;
            }
            let frame = match frame {
                Ok(frame) => frame,
                Err(name) => {
                    self.reply(&Reply::Unknown(name)).await?;
                    continue;
                }
            };
            match frame {
                Frame::Ping => {
                    self.inbound.link.note_small_received(self.packets, FRAME_BYTES);
                    self.inbound.heard_source();
                    self.reply(&Reply::Alive).await?;
                }
                Frame::Go(word) => drop(self.inbound.go.send_replace(Some(word))),
                Frame::Cargo { cargo, urgency, blocks, zstd } => {
                    return Ok((
                        cargo,
                        urgency,
                        zstd.map_or(Packing::Blocks(blocks), Packing::Zstd),
                    ));
                }
            }
        }
    }

    /// Between the saved state and `Ready`, both ends may speak next. Returns the first byte of the
    /// source's frame, if that came first.
    async fn say_ready_unless_spoken_to(&mut self) -> Result<Option<u8>> {
        let (said, mut is_ready) = (self.said_ready, self.inbound.is_ready.subscribe());
        if self.inbound.saved.borrow().is_none() {
            return Ok(None);
        }
        let is_news = async { is_ready.wait_for(|it| *it > said).await.map(|it| *it) };
        self.said_ready = tokio::select! {
            biased;
            Ok(ready) = is_news => ready,
            byte = within(ABANDONED, self.stream.read_u8()) => return byte.map(Some),
        };
        let again = self.said_ready.filter(|reopenings| *reopenings > 0);
        self.reply(&again.map_or(Reply::Ready, Reply::ReadyAfter)).await.map(|()| None)
    }

    /// It goes with the next reply.
    fn queue(&mut self, reply: &Reply) {
        let mut bytes = Vec::new();
        frame::append(&mut bytes, reply);
        self.inbound.link.note_small_sent(self.packets, bytes.len());
        self.unsent.extend_from_slice(&bytes);
    }

    async fn reply(&mut self, reply: &Reply) -> Result<()> {
        self.queue(reply);
        self.replied_at = Instant::now();
        within(ABANDONED, async {
            self.stream.write_all_buf(&mut self.unsent).await?;
            self.stream.flush().await
        })
        .await
    }
}
