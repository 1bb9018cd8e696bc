//! One stream, as the source drives it.

use std::collections::VecDeque;
use std::convert::Infallible;
use std::pin::pin;
use std::sync::OnceLock;
use std::time::Duration;

use bytes::Buf;
use parking_lot::Mutex;
use stillpoint_handoff::Word;
use stillpoint_machine::{Lane, MachineError};
use stillpoint_precopy::{Claim, HANDSHAKE_BYTES, Packets, Urgency};
use stillpoint_protocol::Stream;
use tokio::io::{AsyncWriteExt, ReadHalf, WriteHalf};
use tokio::sync::Notify;
use tokio::time::{Instant, sleep, timeout_at};

use super::lag;
use super::shared::{Shared, Work};
use super::turns::Turns;
use crate::error::{Result, TransferError, ask, lane_refused, within};
use crate::frame::{self, Cargo, Frame, Reply};
use crate::link::Alarm;
use crate::packing::{Method, Packer};
use crate::{Greeting, PING_EVERY, SILENCE};

/// The length of `Landed` or `Alive`.
const REPLY_BYTES: usize = 9;
/// The first gap between the pings that follow a message: in a final pause, and before it.
const PAD_AFTER: (Duration, Duration) = (Duration::from_millis(1), Duration::from_millis(10));
/// How often a stream that the path does not need looks whether that has changed.
const SPARE_FOR: Duration = Duration::from_millis(50);

/// The cargoes that were sent whole and are not confirmed yet, oldest first.
#[derive(Default)]
struct Window {
    cargoes: Mutex<VecDeque<(Cargo, Instant)>>,
    shrank: Notify,
    shrank_at: Mutex<Option<Instant>>,
}

struct Sender<'a> {
    shared: &'a Shared,
    window: &'a Window,
    packets: Packets,
    writer: WriteHalf<Box<dyn Stream>>,
    wrote_at: Instant,
    packer: Packer,
    alarm: &'a Alarm,
    turns: Turns<'a>,
    /// When the last work was written, and whether it is the handoff's, which no window confirms.
    worked: (Instant, bool),
}

/// Carries work until something fails or the destination gives its last word.
/// It gets a `rank` among the copy's streams with its welcome.
pub(super) async fn run(shared: &Shared, generation: u32, rank: &OnceLock<usize>) -> Result<Word> {
    // A handshake that waited behind whole copies would be taken for a dead link.
    let (claim, alarm) = (shared.claim(HANDSHAKE_BYTES), shared.link.alarm());
    let claim =
        Claim { owner: 0, urgency: claim.urgency.max(Urgency::Tail), deadline: None, ..claim };
    shared.link.outgoing.admit(claim, &alarm).await;
    let is_sealed = shared.state.lock().is_sealed;
    let open_lane = async {
        match is_sealed {
            true => Ok(None),
            false => shared.machine.pages().open_lane().await.map(Some).map_err(lane_refused),
        }
    };
    let open = async { tokio::try_join!(biased; dial(shared, generation), open_lane) };
    let ((mut stream, packets), lane) = within(SILENCE * 2, open).await?;
    let turns = Turns::new(shared, packets, stream.path());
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
        turns,
        worked: (greeted_at, false),
    };
    let welcome = Notify::new();
    let speak = async {
        welcome.notified().await;
        shared.state.lock().note_round_trip(greeted_at.elapsed());
        sender.turns.note_distance();
        if shared.has_stream() {
            shared.news.notify_one();
        }
        let index = *rank.wait();
        tokio::select! {
            biased;
            failed = sender.carry_work(lane, index) => failed,
            never = lag::watch(shared, || window.awaited()), if index == 0 => never,
        }
    };
    tokio::select! {
        biased;
        outcome = listen(shared, reader, packets, &window, &welcome, rank) => outcome,
        Err(cause) = speak => Err(cause),
    }
}

async fn dial(shared: &Shared, generation: u32) -> Result<(Box<dyn Stream>, Packets)> {
    let mut stream = shared.network.open_stream(&shared.destination).await?;
    shared.link.note_handshake(true);
    let asks_terms = shared.state.lock().asks_terms;
    let greeting = Greeting {
        asks_terms,
        asks_codecs: true,
        asks_reopening: true,
        attempt: shared.attempt,
        generation,
        pages: shared.machine.shape().pages(),
        mtu: shared.network.packet_bytes(&shared.destination),
        link_bytes_s: shared.link.bytes_s(),
        filled_pages: shared.state.lock().filled_pages,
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
    rank: &OnceLock<usize>,
) -> Result<Word> {
    loop {
        let reply = within(SILENCE, frame::read(&mut reader)).await?;
        shared.link.note_small_received(packets, REPLY_BYTES);
        let Ok(reply) = reply else { continue };
        let unexpected = || TransferError::Malformed(format!("the reply {reply:?} is out of turn"));
        match &reply {
            Reply::Ended(word) => return Ok(*word),
            Reply::Ready | Reply::ReadyAfter(_) => {
                let reopenings = if let Reply::ReadyAfter(count) = reply { count } else { 0 };
                shared.state.lock().note_ready(reopenings);
                shared.news.notify_one();
            }
            Reply::Reopens => shared.state.lock().can_reopen = true,
            Reply::Lost(pages) => {
                let lost = &mut shared.state.lock().lost;
                if lost.len() > shared.machine.page_limit() as usize {
                    return Err(unexpected());
                }
                lost.extend(pages);
            }
            Reply::Refused(reason) => return Err(TransferError::Refused(reason.clone())),
            Reply::Unknown(name) => {
                return Err(TransferError::Refused(format!("its release does not know `{name}`")));
            }
            Reply::Welcome if rank.get().is_none() => {
                let mut state = shared.state.lock();
                rank.get_or_init(|| state.welcomed);
                state.welcomed += 1;
                welcome.notify_one();
            }
            Reply::Welcome => return Err(unexpected()),
            Reply::Alive => {}
            Reply::UnpacksZstd => shared.state.lock().unpacks_zstd = true,
            Reply::Terms(terms) => shared.state.lock().terms = Some(terms.clone()),
            Reply::Receipt(receipt) => {
                // If the machine has failed, its flow says why, and a sealed one is not needed.
                _ = ask(shared.machine.streaming()?.take_receipt(receipt.clone())).await;
            }
            Reply::Landed | Reply::LandedInTurn => {
                let (cargo, sent_at) = window.cargoes.lock().pop_front().ok_or_else(unexpected)?;
                *window.shrank_at.lock() = Some(Instant::now());
                shared.state.lock().has_landed = true;
                shared.settle(|state| {
                    state.takes_turns = reply == Reply::LandedInTurn;
                    state.confirm(&cargo, sent_at.elapsed());
                });
                if matches!(cargo, Cargo::Stream { .. }) {
                    shared.outlet.confirm();
                    shared.news.notify_one();
                }
                window.shrank.notify_one();
            }
        }
    }
}

impl Window {
    fn awaited(&self) -> Option<(usize, Instant)> {
        let (shrank_at, cargoes) = (*self.shrank_at.lock(), self.cargoes.lock());
        cargoes.front().map(|(cargo, at)| (cargo.bytes(), shrank_at.unwrap_or(*at).max(*at)))
    }

    async fn room(&self, limit: usize) {
        while self.cargoes.lock().iter().map(|(cargo, _)| cargo.bytes()).sum::<usize>() >= limit {
            self.shrank.notified().await;
        }
    }
}

impl Sender<'_> {
    /// Each pass takes work from the round, which nothing refills while this stream lives.
    async fn carry_work(
        &mut self,
        mut lane: Option<Box<dyn Lane>>,
        index: usize,
    ) -> Result<Infallible> {
        let (shared, window, mut packed) = (self.shared, self.window, Vec::new());
        let mut had_pages = false;
        loop {
            while index >= shared.layout().streams {
                self.ping_until(sleep(SPARE_FOR)).await?;
            }
            self.ping_until(window.room(shared.window_bytes())).await?;
            // A machine's own stream must stay in order, and takes turns with its pages.
            let (outlet, has_pieces) = (&shared.outlet, shared.has_stream() && index == 0);
            let work = async {
                tokio::select! {
                    biased;
                    piece = outlet.next_piece(shared), if has_pieces && had_pages => piece,
                    work = shared.next_work() => work,
                    piece = outlet.next_piece(shared), if has_pieces && !had_pages => piece,
                }
            };
            let work = self.ping_until(work).await?;
            had_pages = matches!(work, Work::Pages(_));
            match work {
                Work::Parcel(cargo, bytes) => self.send(cargo, &bytes, &mut packed).await?,
                Work::Go(word) => {
                    self.send_small(&Frame::Go(word)).await?;
                    self.worked = (self.wrote_at, true);
                }
                Work::Pages(pages) => {
                    let open =
                        async { shared.machine.pages().open_lane().await.map_err(lane_refused) };
                    let lane = match &mut lane {
                        Some(lane) => lane,
                        none => none.insert(self.ping_until(within(SILENCE * 2, open)).await??),
                    };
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
        let method = match cargo {
            // It has been packed already.
            Cargo::Stream { .. } => Method::Plain,
            _ => shared.choose_codec(self.packer.is_shrinking()),
        };
        let (packing, plain) = self.packer.pack(method, plain, packed);
        frame::append(&mut head, &Frame::cargo(cargo.clone(), urgency, packing));
        let mut rest = Buf::chain(&head[..], &packed[..]).chain(plain);
        let is_handoffs = matches!(cargo, Cargo::Saved { .. });
        let mut cargo = Some(cargo);
        while rest.has_remaining() {
            let head_left = rest.first_ref().first_ref().len();
            let mut turn = self.turns.next(head_left, rest.remaining());
            let mut admitted = pin!(shared.admit(turn.claim, alarm));
            if head_left > 0 {
                self.ping_until(admitted).await?;
            } else {
                while timeout_at(self.wrote_at + PING_EVERY, &mut admitted).await.is_err() {
                    shared.link.note_small_sent(self.packets, 1);
                    self.write_part(&mut rest, 1, &mut cargo).await?;
                    if cargo.is_none() {
                        return Ok(());
                    }
                }
            }
            self.turns.take(&mut turn);
            let bytes = turn.bytes.min(rest.remaining());
            self.write_part(&mut rest, bytes, &mut cargo).await?;
            self.turns.finish(&turn);
        }
        self.worked = (self.wrote_at, is_handoffs);
        Ok(())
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
            match timeout_at(self.wrote_at + self.time_to_ping(), &mut wait).await {
                Ok(value) => return Ok(value),
                // The answer may have come meanwhile.
                Err(_) if self.wrote_at.elapsed() < self.time_to_ping() => {}
                Err(_) => self.ping().await?,
            }
        }
    }

    /// TCP notices a lost packet within a round trip only if another follows it, and otherwise waits
    /// for a timer. So pings follow a message until it is answered, and their answers follow that.
    fn time_to_ping(&self) -> Duration {
        let (worked_at, is_handoffs) = self.worked;
        if !is_handoffs && self.window.cargoes.lock().is_empty() {
            return PING_EVERY;
        }
        let waited = self.wrote_at - worked_at;
        let is_clear = self.shared.link.is_clear();
        let (layout, state) = (self.shared.layout(), self.shared.state.lock());
        let gap = match state.urgency {
            // The next batch will follow, once the link has carried the two that it may have.
            Urgency::Bulk if state.backlog.waiting() > 0 => {
                PAD_AFTER.1.max(waited / 2).max(layout.time_for(2 * layout.batch_pages as u64))
            }
            // A late answer there means a busy host, which pings would only slow.
            _ if is_clear => PAD_AFTER.1.max(waited),
            Urgency::FinalPause => PAD_AFTER.0.max(waited / 8),
            _ => PAD_AFTER.1.max(waited / 2),
        };
        gap.min(PING_EVERY)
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
