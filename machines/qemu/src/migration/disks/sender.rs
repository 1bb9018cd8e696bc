//! The source's side: what it sends of its luggage, and when.

use std::hash::Hasher;
use std::io::{self, Error};
use std::os::unix::fs::FileExt;
use std::sync::Arc;
use std::time::{Duration, Instant};

use stillpoint_api::Size;
use stillpoint_machine::PAGE_BYTES;
use stillpoint_machine::encoding::encode;
use stillpoint_priority::Role;
use stillpoint_supervisor::server::thread;
use twox_hash::XxHash3_64;

use super::frames::{Kind, Manifest, Note, called_off, put_extents};
use super::line::Line;
use super::pace::{Pace, Pass, Verdict, rate};
use super::tracker::Tracker;
use crate::board::Shared;
use crate::definition::own_files::OwnFiles;
use crate::files::bases::{Base, Holding, PIECE_BYTES};
use crate::files::blocks::BLOCK_BYTES;
use crate::stream::departure::{Departure, Stage};
use crate::stream::terms::Receipt;

/// Within a pass, so that what the guest writes ahead of the copy is not sent twice.
const HARVEST_EVERY: Duration = Duration::from_millis(500);
const FLUSH_EVERY: Duration = Duration::from_millis(250);
/// The rests between passes that keep up: near the end of memory's copy, and far from it.
const SHORT_REST: Duration = Duration::from_millis(10);
const LONG_REST: Duration = Duration::from_millis(100);
const NEAR_THE_END_BYTES: u64 = 64 << 20;
/// A harvest that keeps the guest back leaves it so many times as long to run.
const RUNS_FOR_A_HOLD: u32 = 10;
const FRAME_BYTES: u64 = 2 << 20;

struct Sender<'a> {
    shared: &'a Shared,
    departure: &'a Arc<Departure>,
    line: Line,
}

/// Sends the luggage and the preface on the side stream.
pub fn start(shared: Arc<Shared>, departure: Arc<Departure>, files: OwnFiles) -> io::Result<()> {
    let line = Line::new(departure.daemons.try_clone()?)?;
    let send = move || {
        Role::Bulk.assume();
        let mut sender = Sender { shared: &shared, departure: &departure, line };
        let sent = sender.send(&files);
        sender.fail_unless(sent);
    };
    thread("disks").spawn(send).map(drop)
}

impl Sender<'_> {
    fn fail_unless(&self, sent: io::Result<()>) {
        if let Err(cause) = sent {
            self.departure.fail(format!("the VM's disks cannot be sent: {cause}"));
            self.shared.signals.runner_bell.ring();
        }
    }

    fn send(&mut self, files: &OwnFiles) -> io::Result<()> {
        let (shared, departure) = (self.shared, self.departure.clone());
        let (Departure { attempt, patience, least_percent, .. }, luggage) =
            (&**self.departure, &files.luggage);
        let (attempt, patience, least_percent) = (*attempt, *patience, *least_percent);
        let (left_by, holdings) = self.await_receipt(|it| Some((it.left_by, it.bases.clone()?)))?;
        if luggage.disks.is_empty() {
            self.open(files, &holdings, Vec::new(), false)?;
            self.enter(Stage::None);
            return Ok(());
        }
        while shared.board.lock().lacks_disks {
            self.rest(SHORT_REST)?;
        }
        // The last attempt has them until it has cleared up.
        let mut accounts = loop {
            match shared.accounts.try_lock() {
                Some(accounts) => break accounts,
                None => self.rest(SHORT_REST)?,
            }
        };
        let is_over = Arc::new(move || departure.is_over());
        let mut tracker = Tracker::new(&shared.errands, &luggage.disks, &mut accounts, is_over)?;
        let goes_on = tracker.begin(attempt, left_by, &shared.has_run)?;
        tracker.harvest()?;
        self.departure.course.lock().flow.disks.left_bytes = tracker.owed_bytes();
        self.open(files, &holdings, tracker.disk_bytes.clone(), goes_on)?;
        let mut copy = Copy::new(self, tracker, Pace::new(patience, least_percent));
        let copied = copy.run();
        // Before the tracker clears up, which waits for a disk that hangs.
        copy.sender.fail_unless(copied);
        Ok(())
    }

    /// Sends all that the destination needs to start its QEMU.
    fn open(
        &mut self,
        files: &OwnFiles,
        holdings: &[Holding],
        disk_bytes: Vec<u64>,
        goes_on: bool,
    ) -> io::Result<()> {
        let facts = |base: &Base| Ok((base.opened()?.metadata()?.len(), base.digest()?));
        let (luggage, mut bases) = (&files.luggage, Vec::new());
        for (base, holding) in luggage.bases.values().zip(holdings) {
            let facts = (*holding != Holding::TheSourcesFile).then(|| facts(base));
            bases.push(facts.transpose().map_err(|cause| base.blame(cause))?);
        }
        self.note(Note::Manifest(Manifest { disk_bytes, goes_on, bases }))?;
        for (index, (base, holding)) in (0..).zip(luggage.bases.values().zip(holdings)) {
            if *holding == Holding::Nothing {
                self.send_base(index, base).map_err(|cause| base.blame(cause))?;
            }
        }
        self.note(Note::BasesSent)?;
        self.await_receipt(|receipt| receipt.has_files.then_some(()))?;
        let preface = self.departure.send_preface(files, |piece| {
            self.line.post(Kind::Memory, piece.to_vec())?;
            while self.line.wait(0)?.is_some() {}
            Ok(())
        })?;
        self.departure.change(|course| course.preface = Some(preface));
        Ok(())
    }

    fn send_base(&mut self, index: u8, base: &Base) -> io::Result<()> {
        let (file, mut piece, mut at) = (base.opened()?, vec![0; PIECE_BYTES], 0);
        let bytes = file.metadata()?.len();
        self.departure.course.lock().flow.disks.left_bytes += bytes;
        while let length @ 1.. = file.read_at(&mut piece, at)? {
            let mut frame = self.new_frame(index);
            self.count(length as u64, put_extents(&mut frame, at, &piece[..length]));
            self.line.post(Kind::BaseExtents, frame)?;
            while self.line.wait(1)?.is_some() {}
            at += length as u64;
        }
        Ok(())
    }

    fn new_frame(&mut self, index: u8) -> Vec<u8> {
        let mut frame = self.line.spares.pop().unwrap_or_default();
        frame.clear();
        frame.push(index);
        frame
    }

    fn count(&self, read_bytes: u64, data_bytes: u64) {
        let disks = &mut self.departure.course.lock().flow.disks;
        disks.left_bytes = disks.left_bytes.saturating_sub(read_bytes);
        disks.sent_bytes += data_bytes;
    }

    fn note(&mut self, note: Note) -> io::Result<()> {
        self.line.post(Kind::Note, encode(&note))
    }

    /// It asks less often as the wait goes on.
    fn await_receipt<T>(&mut self, read: impl Fn(&Receipt) -> Option<T>) -> io::Result<T> {
        let began = Instant::now();
        loop {
            if let Some(found) = read(&self.departure.course.lock().receipt) {
                return Ok(found);
            }
            self.note(Note::Idle)?;
            self.rest((began.elapsed() / 8).clamp(SHORT_REST / 4, LONG_REST))?;
        }
    }

    /// A receipt or the guest's stop cuts it short.
    fn rest(&self, time: Duration) -> io::Result<()> {
        let mut course = self.departure.course.lock();
        if course.awaits_disks().is_none() && course.failure.is_none() {
            self.departure.news.wait_for(&mut course, time);
        }
        drop(course);
        if self.departure.is_over() { Err(called_off()) } else { Ok(()) }
    }

    fn stage(&self) -> Stage {
        self.departure.course.lock().disks
    }

    fn is_awaited(&self) -> bool {
        self.departure.course.lock().awaits_disks().is_some()
    }

    fn enter(&self, stage: Stage) {
        self.departure.change(|course| course.disks = stage);
    }
}

/// The passes over the disks.
struct Copy<'a, 'b> {
    sender: &'a mut Sender<'b>,
    tracker: Tracker<'a>,
    pace: Pace,
    digest: XxHash3_64,
    buffer: Vec<u8>,
    harvested_at: Instant,
    written_bytes_s: u64,
    /// How many flushes have been asked for, and how many are done. One is under way at most.
    flushes: (u64, u64),
    /// The one that covers the bulk, which the final pause must not wait for.
    bulks_flush: Option<u64>,
    flushed_at: Instant,
    has_sent_since_flush: bool,
}

impl<'a, 'b> Copy<'a, 'b> {
    fn new(sender: &'a mut Sender<'b>, tracker: Tracker<'a>, pace: Pace) -> Self {
        Self {
            sender,
            tracker,
            pace,
            digest: XxHash3_64::new(),
            buffer: Vec::new(),
            harvested_at: Instant::now(),
            written_bytes_s: 0,
            flushes: (0, 0),
            bulks_flush: None,
            flushed_at: Instant::now(),
            has_sent_since_flush: true,
        }
    }

    /// Each pass follows a final pause that was lifted. It ends only with the move.
    fn run(&mut self) -> io::Result<()> {
        self.count_writes()?;
        loop {
            self.follow()?;
            self.finish()?;
        }
    }

    /// Returns in a final pause. Passes shrink, or use up the throttle's steps. The daemon ends them
    /// at the deadline.
    fn follow(&mut self) -> io::Result<()> {
        while !self.sender.is_awaited() {
            let began = Instant::now();
            let bytes = self.sweep()?;
            let read_in = began.elapsed();
            self.await_line(0)?;
            let took = began.elapsed();
            self.pace.note_drained(bytes, took - read_in);
            if self.bulks_flush.is_some_and(|it| it > self.flushes.1) {
                self.flush_after(Duration::ZERO)?;
                self.sender.note(Note::Idle)?;
            }
            if matches!(self.sender.stage(), Stage::Following(Some(_))) || bytes == 0 {
                self.sender.rest(self.rest().saturating_sub(took))?;
            }
            while let Some(time) = self.owed_run().checked_sub(self.harvested_at.elapsed())
                && !self.sender.is_awaited()
            {
                self.sender.rest(time)?;
            }
            if self.sender.is_awaited() {
                break;
            }
            let next_bytes = self.harvest()?;
            let keeps_up = self.judge(Pass {
                bytes,
                took,
                next_bytes,
                written_bytes_s: self.written_bytes_s,
            })?;
            if keeps_up || self.bulks_flush.is_some() {
                let is_flushed =
                    *self.bulks_flush.get_or_insert(self.flushes.0 + 1) <= self.flushes.1;
                let until = Instant::now() + self.rest().max(self.owed_run()) + 2 * self.pace.aim;
                let is_due = if is_flushed { until } else { began };
                self.sender.enter(Stage::Following(keeps_up.then_some(is_due)));
            }
        }
        Ok(())
    }

    /// Sends what the stopped guest has written last. Returns when its hold has been lifted.
    fn finish(&mut self) -> io::Result<()> {
        let departure = self.sender.departure;
        let Some(hold) = departure.course.lock().awaits_disks() else { return Ok(()) };
        let written_bytes = self.tracker.harvest_the_rest()?;
        self.sweep()?;
        if departure.course.lock().awaits_disks() != Some(hold) {
            return Ok(());
        } else if self.tracker.owed_bytes() > 0 {
            return Err(Error::other("a stopped guest has written to them"));
        }
        // The destination need not wait for the seal with its flush.
        self.sender.note(Note::Flush(self.flushes.0))?;
        if self.tracker.has_changed_since(written_bytes)? {
            self.sender.shared.lift_final_pause(hold);
        } else {
            while self.sender.line.wait(0)?.is_some() {}
            self.sender.enter(Stage::Sent(hold, self.digest.finish()));
        }
        // QEMU is left alone in its switch-over.
        let mut course = departure.course.lock();
        departure
            .news
            .wait_while(&mut course, |it| it.final_hold == Some(hold) && it.failure.is_none());
        course.check().map_err(|_| called_off())?;
        if course.is_sealed {
            return Err(called_off());
        }
        course.disks = Stage::Following(None);
        Ok(())
    }

    fn owed_run(&self) -> Duration {
        (RUNS_FOR_A_HOLD * self.tracker.held).min(HARVEST_EVERY)
    }

    fn rest(&self) -> Duration {
        let course = self.sender.departure.course.lock();
        let (is_early, tracker) = (course.flow.compares_all_in.is_none(), course.tracker.clone());
        drop(course);
        let left_bytes = tracker.map_or(u64::MAX, |it| it.owed_pages() * PAGE_BYTES as u64);
        match is_early {
            // Memory would get little of the link beside what each harvest lets through.
            true if self.pace.throttle.is_some() && self.sender.stage() != Stage::Alone => {
                (2 * self.pace.aim).min(HARVEST_EVERY)
            }
            true if left_bytes > NEAR_THE_END_BYTES && self.sender.stage() != Stage::Alone => {
                LONG_REST
            }
            _ => SHORT_REST,
        }
    }

    /// Returns whether the copy keeps up.
    fn judge(&mut self, pass: Pass) -> io::Result<bool> {
        let verdict = self.pace.judge(pass);
        if verdict == Verdict::TooFast {
            return Err(Error::other(format!(
                "the guest writes faster than they are copied, even when slowed to {}/s; raise \
                 max_blackout to {} ms, or lower its min_progress",
                Size(self.pace.throttle.unwrap_or_default() >> 10 << 10),
                Pace::limit_for(pass.took).as_millis(),
            )));
        }
        self.throttle(self.pace.throttle).map(|()| verdict == Verdict::KeepsUp)
    }

    fn throttle(&mut self, bytes_s: Option<u64>) -> io::Result<()> {
        self.sender.departure.course.lock().flow.disks.throttle_bytes_s = bytes_s;
        self.tracker.throttle(bytes_s)
    }

    fn count_writes(&mut self) -> io::Result<()> {
        if self.pace.needs_count() {
            self.pace.note_count(self.tracker.written_bytes()?, Instant::now());
        }
        Ok(())
    }

    /// Returns how much is owed now.
    fn harvest(&mut self) -> io::Result<u64> {
        let since = std::mem::replace(&mut self.harvested_at, Instant::now());
        self.written_bytes_s = rate(self.tracker.harvest()?, self.harvested_at - since);
        self.count_writes()?;
        let owed_bytes = self.tracker.owed_bytes();
        self.sender.departure.course.lock().flow.disks.left_bytes = owed_bytes;
        Ok(owed_bytes)
    }

    /// Sends what is owed, from the start of each disk to its end. Returns how much that was.
    fn sweep(&mut self) -> io::Result<u64> {
        let mut bytes = 0;
        for disk in 0..self.tracker.disk_bytes.len() {
            let mut at = 0;
            while let batch @ 1.. = self.send_batch(disk, &mut at)? {
                bytes += batch;
                if self.sender.is_awaited() {
                    continue;
                }
                self.flush_after(FLUSH_EVERY)?;
                // Each harvest lets the guest's whole queue past a throttle.
                if self.pace.throttle.is_none() && self.harvested_at.elapsed() >= HARVEST_EVERY {
                    self.harvest()?;
                }
            }
        }
        Ok(bytes)
    }

    fn send_batch(&mut self, disk: usize, at: &mut u64) -> io::Result<u64> {
        let (began, lead_bytes) = (Instant::now(), self.pace.lead_bytes());
        // The disk idles between two batches, since no read may be left unanswered.
        let runs = self.tracker.read(disk, *at, lead_bytes / 2, &mut self.buffer)?;
        let Some(last) = runs.last() else { return Ok(0) };
        *at = last.end.next_multiple_of(BLOCK_BYTES);
        let (mut runs, mut bytes) = (runs.into_iter().peekable(), 0);
        while runs.peek().is_some() {
            let (mut frame, before, mut data_bytes) = (self.sender.new_frame(disk as u8), bytes, 0);
            while let Some(run) = runs.next_if(|_| bytes - before < FRAME_BYTES) {
                let read = &self.buffer[bytes as usize..][..(run.end - run.start) as usize];
                data_bytes += put_extents(&mut frame, run.start, read);
                bytes += read.len() as u64;
            }
            self.digest.write(&frame);
            self.sender.count(bytes - before, data_bytes);
            self.sender.line.post(Kind::Extents, frame)?;
        }
        self.has_sent_since_flush = true;
        self.await_line((lead_bytes / FRAME_BYTES) as usize)?;
        self.pace.note_sent(bytes, began.elapsed());
        Ok(bytes)
    }

    fn await_line(&mut self, most: usize) -> io::Result<()> {
        while let Some(stalled_for) = self.sender.line.wait(most)? {
            if self.pace.note_wait(stalled_for) {
                self.throttle(None)?;
            }
        }
        self.throttle(self.pace.throttle)
    }

    /// What the destination has flushed need not be sent again by the next attempt.
    fn flush_after(&mut self, gap: Duration) -> io::Result<()> {
        let (asked, done) = &mut self.flushes;
        if done < asked && self.sender.departure.course.lock().receipt.flushed == *asked {
            *done = *asked;
            self.tracker.note_flush_done();
        }
        let is_due = gap.is_zero() || self.has_sent_since_flush && self.flushed_at.elapsed() >= gap;
        if done == asked && is_due {
            *asked += 1;
            (self.flushed_at, self.has_sent_since_flush) = (Instant::now(), false);
            self.tracker.note_flush_asked();
            self.sender.note(Note::Flush(*asked))?;
        }
        Ok(())
    }
}
