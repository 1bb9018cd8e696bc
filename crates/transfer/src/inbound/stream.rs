//! One stream, as the destination reads it.

use std::convert::Infallible;
use std::pin::pin;
use std::time::Duration;

use bytes::BytesMut;
use stillpoint_copy::{Claim, Packets, Urgency};
use stillpoint_machine::{Lane, Saved};
use stillpoint_wire::Stream;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::time::{Instant, sleep_until};

use super::Inbound;
use crate::error::{Result, TransferError, lane_refused, within};
use crate::frame::{self, Cargo, Frame, Reply};
use crate::packing::{BLOCK_BYTES, unpack};
use crate::{Greeting, PING_EVERY, SILENCE};

/// The source is the first to notice a silent link. This only clears away what it has left.
const ABANDONED: Duration = SILENCE.saturating_mul(2);
/// A little under the pings' period, so that each ping is answered.
const ANSWER_EVERY: Duration = PING_EVERY.saturating_sub(Duration::from_millis(50));
/// About the length of a frame that has no list of pages.
const FRAME_BYTES: usize = 8;

struct Receiver<'a> {
    inbound: &'a Inbound,
    greeting: Greeting,
    packets: Packets,
    stream: Box<dyn Stream>,
    /// Outlives a cancelled reply, so that the last word starts on a frame's boundary.
    unsent: BytesMut,
    replied_at: Instant,
    packed: Vec<u8>,
}

pub(super) async fn serve(inbound: &Inbound, greeting: Greeting, stream: Box<dyn Stream>) {
    inbound.link.note_handshake(false);
    let packets = Packets::new(greeting.mtu);
    let (unsent, replied_at, packed) = (BytesMut::new(), Instant::now(), Vec::new());
    let mut receiver = Receiver { inbound, greeting, packets, stream, unsent, replied_at, packed };
    let word = tokio::select! {
        biased;
        word = inbound.last_word() => word,
        Err(cause) = receiver.receive() => match cause {
            TransferError::LinkLost(cause) => {
                tracing::debug!(attempt = %inbound.ticket.attempt, cause, "a page stream ended");
                return;
            }
            cause => Err(cause),
        },
    };
    let reply = match word {
        Ok(()) => Reply::Runs,
        Err(TransferError::Refused(reason)) => Reply::refusal(&reason),
        Err(cause) => Reply::refusal(&cause.to_string()),
    };
    // Closing a socket with unread bytes resets it, which could destroy the reply on its way.
    if receiver.reply(&reply).await.is_ok() {
        let _ =
            within(SILENCE, tokio::io::copy(&mut receiver.stream, &mut tokio::io::sink())).await;
    }
}

impl Receiver<'_> {
    /// Each pass of this loop, and of those below, consumes a frame or fails.
    async fn receive(&mut self) -> Result<Infallible> {
        let (inbound, generation) = (self.inbound, self.greeting.generation);
        inbound.admit(&self.greeting).await?;
        // A source that only has to repeat the saved state needs no lane, and could get none.
        let mut lane = None;
        if inbound.saved.borrow().is_none() {
            let open = async { inbound.machine.open_lane().await.map_err(lane_refused) };
            lane = Some(within(ABANDONED, open).await?);
        }
        inbound.heard_source();
        self.reply(&Reply::Welcome).await?;
        loop {
            let Frame::Begin(cargo) = self.next_frame().await? else {
                return Err(TransferError::Malformed("data came before its description".into()));
            };
            cargo.check(self.greeting.pages)?;
            match &cargo {
                Cargo::Pages(batch) => {
                    let late = || TransferError::Malformed("pages after the saved state".into());
                    let lane: &mut dyn Lane = lane.as_deref_mut().ok_or_else(late)?;
                    self.fill(&mut lane.buffer()[..cargo.bytes()], 5 * batch.len()).await?;
                    inbound.store_pages(generation, lane, batch).await?;
                }
                Cargo::Ahead { .. } => {
                    let bytes = self.state(cargo.bytes()).await?;
                    inbound.store_ahead(generation, &bytes).await?;
                }
                &Cargo::Saved { checksum, .. } => {
                    let bytes = self.state(cargo.bytes()).await?;
                    inbound.store_saved(generation, Saved { bytes, checksum }).await?;
                }
            }
            self.reply(&Reply::Landed).await?;
        }
    }

    async fn state(&mut self, length: usize) -> Result<Vec<u8>> {
        let mut bytes = vec![0; length];
        self.fill(&mut bytes, 0).await?;
        Ok(bytes)
    }

    /// Reads a cargo's bytes. Its description had about `described_in` bytes, still to be counted.
    async fn fill(&mut self, mut rest: &mut [u8], mut described_in: usize) -> Result<()> {
        if rest.is_empty() {
            self.inbound.link.note_small_received(self.packets, FRAME_BYTES + described_in);
        }
        while !rest.is_empty() {
            let left = rest.len();
            let (bytes, urgency, blocks) = match self.next_frame().await? {
                Frame::Data { bytes, urgency } => (bytes, urgency, Vec::new()),
                Frame::Packed { bytes, urgency, blocks } => (bytes, urgency, blocks),
                _ => {
                    return Err(TransferError::Malformed(format!(
                        "a cargo stops {left} bytes short"
                    )));
                }
            };
            let slice = rest.split_off_mut(..bytes as usize).filter(|slice| !slice.is_empty());
            let slice = slice.ok_or_else(|| {
                TransferError::Malformed(format!("a slice has {bytes} bytes, where {left} are due"))
            })?;
            let headers = FRAME_BYTES + std::mem::take(&mut described_in);
            let on_the_wire = slice.chunks(BLOCK_BYTES).enumerate().map(|(index, block)| {
                match blocks.get(index) {
                    Some(&length @ 1..) => length.into(),
                    _ => block.len(),
                }
            });
            let on_the_wire = headers + 3 * blocks.len() + on_the_wire.sum::<usize>();
            self.wait_for_link(on_the_wire, urgency).await?;
            self.read_slice(slice, &blocks).await?;
        }
        Ok(())
    }

    /// Answers between blocks, since on a network far slower than the link's limit a slice takes
    /// longer than the source waits.
    async fn read_slice(&mut self, slice: &mut [u8], packed_lengths: &[u16]) -> Result<()> {
        if packed_lengths.len() > slice.len().div_ceil(BLOCK_BYTES) {
            return Err(TransferError::Malformed("a slice has more blocks than fit it".into()));
        }
        for (index, block) in slice.chunks_mut(BLOCK_BYTES).enumerate() {
            if let Some(&length @ 1..) = packed_lengths.get(index) {
                self.packed.resize(length.into(), 0);
                within(ABANDONED, self.stream.read_exact(&mut self.packed)).await?;
                unpack(&self.packed, block)?;
            } else {
                within(ABANDONED, self.stream.read_exact(block)).await?;
            }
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

    async fn wait_for_link(&mut self, bytes: usize, urgency: Urgency) -> Result<()> {
        let Inbound { link, ticket, .. } = self.inbound;
        // Sources take turns here. A slice that starved would block the more urgent ones behind it.
        let claim = Claim {
            owner: ticket.attempt.0,
            urgency: urgency.max(Urgency::Bulk),
            deadline: None,
            bytes: self.packets.forward(bytes),
        };
        link.outgoing.charge(self.packets.backward(bytes));
        let mut turn = pin!(link.receive(&ticket.from, self.greeting.link_bytes_s, claim));
        loop {
            tokio::select! {
                biased;
                () = &mut turn => return Ok(()),
                // The source's bytes are here. It is this side that does not read them yet.
                () = sleep_until(self.replied_at + ANSWER_EVERY) => self.answer_if_due().await?,
            }
        }
    }

    /// The next frame that is not a ping.
    async fn next_frame(&mut self) -> Result<Frame> {
        loop {
            let frame = within(ABANDONED, frame::read(&mut self.stream)).await?;
            self.answer_if_due().await?;
            match frame {
                Frame::Ping => self.inbound.link.note_small_received(self.packets, FRAME_BYTES),
                frame => return Ok(frame),
            }
        }
    }

    async fn reply(&mut self, reply: &Reply) -> Result<()> {
        let mut bytes = Vec::new();
        frame::append(&mut bytes, reply);
        self.inbound.link.note_small_sent(self.packets, bytes.len());
        self.unsent.extend_from_slice(&bytes);
        self.replied_at = Instant::now();
        within(ABANDONED, async {
            self.stream.write_all_buf(&mut self.unsent).await?;
            self.stream.flush().await
        })
        .await
    }
}
