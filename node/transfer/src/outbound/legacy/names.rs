//! The pages that a machine's stream names, which go beside it on all of the copy's streams.

use std::time::Duration;

use stillpoint_machine::{AWAIT_LANDING, MachineError, PAGE_BYTES, Pipe};
use stillpoint_precopy::{Batch, Page, Queue};
use tokio::time::{Instant, timeout};

use crate::error::{Result, ask};
use crate::outbound::outlet::{LONG_REST, Outlet, Pace, Reel};
use crate::outbound::shared::{Shared, Work};

const READ_BYTES: usize = 64 << 10;
/// Near the end, the streams together have only what they send in this time under way.
const SHORT_WINDOW: Duration = Duration::from_millis(2);

pub struct Named {
    pub queue: Queue,
    /// No page goes before the destination has the stream up to here.
    gate: u64,
    /// Of the pages that have been read, and not confirmed.
    pub unconfirmed_bytes: u64,
    taken_at: Instant,
}

impl Reel {
    fn may_take_pages(&self, round_trip: Duration) -> bool {
        let Some(named) = &self.named else { return false };
        let window = ((SHORT_WINDOW + 2 * round_trip).as_secs_f64() * self.bytes_s as f64) as u64;
        let in_flight = u64::from(named.queue.in_flight()) * PAGE_BYTES as u64;
        let has_room = match self.pace {
            Pace::Thrifty | Pace::FlatOut => true,
            Pace::Short => in_flight <= window,
            Pace::Resting => in_flight == 0 && named.taken_at.elapsed() >= LONG_REST,
        };
        has_room && self.confirmed_offset >= named.gate && named.queue.can_take()
    }
}

impl Outlet {
    /// Each pass reads some names, until there are no more.
    pub async fn hear_names(&self, pages: u32, names: &dyn Pipe, stream: &dyn Pipe) -> Result<()> {
        let mut bytes = Vec::with_capacity(READ_BYTES);
        // A machine that closes the pipe with an answer unread has failed, and its flow says why.
        while names.read(&mut bytes).await.is_ok_and(|length| length > 0) {
            if self.reel.lock().named.is_none() {
                let (queue, gate) = (Queue::new(pages), stream.written_bytes()?);
                let taken_at = Instant::now();
                self.reel.lock().named =
                    Some(Named { queue, gate, unconfirmed_bytes: 0, taken_at });
            }
            let words = bytes.as_chunks().0;
            for run in words.split_inclusive(|word| *word == AWAIT_LANDING.to_le_bytes()) {
                if self.name(pages, run)? {
                    while !self.reel.lock().have_pages_landed() {
                        self.landed.notified().await;
                    }
                    _ = ask(names.write(&[0])).await;
                }
            }
            bytes.drain(..size_of_val(words));
        }
        Ok(())
    }

    /// Returns whether the machine awaits their landing.
    fn name(&self, pages: u32, words: &[[u8; 4]]) -> Result<bool> {
        let (mut reel, mut awaits) = (self.reel.lock(), false);
        let queue = &mut reel.named.as_mut().expect("the first name made it").queue;
        for word in words {
            match Page::from_le_bytes(*word) {
                AWAIT_LANDING => awaits = true,
                page if page < pages => queue.name(page),
                _ => {
                    return Err(
                        MachineError::Failed("a page outside memory is named".into()).into()
                    );
                }
            }
        }
        self.has_pages.notify_one();
        Ok(awaits)
    }

    /// Each pass follows new names, a confirmation or a rest. A stream that leaves some wakes the next.
    pub async fn next_pages(&self, shared: &Shared) -> Work {
        loop {
            let (layout, round_trip) = (shared.layout(), shared.round_trip());
            let is_held_back = {
                let mut reel = self.reel.lock();
                let (may_take, is_thrifty) =
                    (reel.may_take_pages(round_trip), reel.pace == Pace::Thrifty);
                if let Some(named) = reel.named.as_mut().filter(|_| may_take) {
                    let share = layout.next_batch(named.queue.waiting() as u32, false);
                    let pages =
                        named.queue.take(if is_thrifty { layout.batch_pages } else { share });
                    named.taken_at = Instant::now();
                    if named.queue.can_take() {
                        self.has_pages.notify_one();
                    }
                    return Work::Pages(pages);
                }
                if reel.have_pages_landed() && reel.unconfirmed.is_empty() {
                    drop(reel);
                    shared.state.lock().carried.note_idle();
                    false
                } else {
                    reel.pace == Pace::Resting
                }
            };
            match is_held_back {
                true => _ = timeout(LONG_REST, self.has_pages.notified()).await,
                false => self.has_pages.notified().await,
            }
        }
    }

    /// None unless they were named.
    pub fn note_read(&self, pages: &[Page], is_zero: &[bool]) -> Option<Batch> {
        let mut reel = self.reel.lock();
        let named = reel.named.as_mut()?;
        let batch = named.queue.note_read(pages, is_zero);
        named.unconfirmed_bytes += bytes_of(&batch);
        reel.read_bytes += bytes_of(&batch);
        if batch.len() < pages.len() {
            self.note_landing(&reel);
        }
        Some(batch)
    }

    /// Returns whether they were named.
    pub fn confirm_pages(&self, batch: &Batch) -> bool {
        let mut reel = self.reel.lock();
        let Some(named) = &mut reel.named else { return false };
        named.queue.confirm(batch);
        named.unconfirmed_bytes -= bytes_of(batch);
        reel.note_confirmed(bytes_of(batch));
        self.note_landing(&reel);
        true
    }

    /// Wakes whoever may have waited for what has just landed.
    pub fn note_landing(&self, reel: &Reel) {
        let Some(Named { queue, .. }) = &reel.named else { return };
        if queue.has_landed() {
            self.landed.notify_one();
        } else if queue.can_take() {
            self.has_pages.notify_one();
        }
    }
}

fn bytes_of(batch: &Batch) -> u64 {
    (batch.filled.len() * PAGE_BYTES) as u64
}
