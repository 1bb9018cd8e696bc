//! A guest whose memory is tracked as a real VM's is, by the production [`PageTracker`].
//!
//! Its disk pins a page and fills it later with no fault, it frees pages, and saving its devices
//! writes one. The tracker's calls are atomic here, so the guest also acts between their steps.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use parking_lot::Mutex;
use stillpoint_machine::tracker::{LoggedRam, PageTracker, Reading, Scan};
use stillpoint_machine::{Devices, Findings, LastPages, PAGE_BYTES, PageNumber, Result};
use stillpoint_runstate::{Admission, AttemptId, HoldKind, State, Tenure};
use tokio::time::Instant;

use super::machine::Handle;
use super::process::{Copy, invalid};
use super::vcpus::{Memory, term};
use crate::simulator::dice::pass;
use crate::simulator::stage::Stage;

/// The pages that devices use, of which the vCPUs write some too.
const BUFFERS: Range<PageNumber> = 0..24;
/// The least that a daemon waits for an audit.
const AUDIT_PATIENCE: Duration = Duration::from_secs(5);

/// How the kernels of a run log writes.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Log {
    Sound,
    /// It misses some until a move has checked it.
    MissesEarly,
    /// It misses some at any time, and has failed its trial.
    Unproved,
}

struct DiskRead {
    number: u64,
    page: PageNumber,
    ends_at: Instant,
}

/// What the tracker sees.
struct Ram {
    stage: Arc<Stage>,
    /// The copy's own, which is here only during a call.
    memory: Memory,
    reads: Vec<DiskRead>,
    reads_begun: u64,
    runs: bool,
    /// A caller's stop is in force, under which the judges allow no write.
    is_still: bool,
    misses: bool,
}

#[derive(Clone)]
struct SharedRam(Arc<Mutex<Ram>>);

/// The source's side of one attempt.
struct Move {
    attempt: AttemptId,
    tracker: PageTracker<SharedRam>,
    /// Each page as a lane has last read it.
    read: Vec<u64>,
    is_checked: bool,
    /// Since when a daemon has waited for the comparison, once the guest has left.
    asked_at: Option<Instant>,
    is_audited: bool,
}

pub struct Board {
    pub log: Log,
    ram: SharedRam,
    current: Option<Move>,
    findings: Findings,
    /// A script has written past the log.
    is_tampered_with: bool,
}

impl Ram {
    fn act(&mut self) {
        let dice = &self.stage.dice;
        let page = dice.range(BUFFERS);
        match dice.range(0..8) {
            _ if !self.runs || self.reads.iter().any(|it| it.page == page) => {}
            0 => self.memory.discard(page),
            1 | 2 if self.misses => self.memory.store(page, dice.word()),
            1..4 => self.memory.write(page, dice.word()),
            _ => {
                // The pin is a fault.
                self.memory.write(page, self.memory.words[page as usize]);
                self.reads_begun += 1;
                let ends_at = Instant::now() + dice.millis(1000);
                self.reads.push(DiskRead { number: self.reads_begun, page, ends_at });
            }
        }
    }

    fn end_reads(&mut self, is_over: impl Fn(&DiskRead) -> bool) {
        for read in self.reads.extract_if(.., |it| is_over(it)) {
            if !self.memory.dirty.contains(&read.page) {
                self.stage.mark("devices: a disk fills a page after its scan");
            }
            self.memory.store(read.page, self.stage.dice.word());
        }
    }

    fn may_act(&mut self) {
        if self.runs && self.stage.dice.percent(25) {
            self.act();
            let number = self.stage.dice.range(0..=self.reads_begun);
            self.end_reads(|it| it.number % 4 == number % 4);
        }
    }
}

impl LoggedRam for SharedRam {
    /// The number of the last.
    type Requests = u64;

    fn pages(&self) -> PageNumber {
        self.0.lock().memory.words.len() as PageNumber
    }

    fn scan(&self, pages: Range<PageNumber>, protects: bool) -> Result<Scan> {
        let (ram, mut scan) = (&mut *self.0.lock(), Scan::default());
        ram.may_act();
        let Memory { dirty, is_mapped, .. } = &mut ram.memory;
        for page in pages {
            if !is_mapped[page as usize] {
                scan.empty.push(page..page + 1);
            } else if if protects { dirty.remove(&page) } else { dirty.contains(&page) } {
                scan.written.push(page..page + 1);
            }
        }
        ram.may_act();
        Ok(scan)
    }

    fn disk_requests(&self) -> u64 {
        self.0.lock().reads_begun
    }

    fn have_ended(&self, last: &mut u64, may_wait: bool) -> bool {
        let ram = &mut *self.0.lock();
        if may_wait && ram.stage.dice.percent(50) {
            ram.end_reads(|it| it.number <= *last);
        }
        let have_ended = ram.reads.iter().all(|it| it.number > *last);
        if !have_ended {
            ram.stage.mark("devices: a wait for the disk outlasts a round");
        }
        have_ended
    }

    fn read(&self, pages: &[PageNumber], buffer: &mut [u8]) -> Result<()> {
        let ram = &mut *self.0.lock();
        ram.may_act();
        for (page, bytes) in pages.iter().zip(buffer.chunks_mut(PAGE_BYTES)) {
            Memory::spell(*page, ram.memory.words[*page as usize], bytes);
        }
        ram.may_act();
        Ok(())
    }

    fn save_devices(&self) -> Result<()> {
        let ram = &mut *self.0.lock();
        if !ram.is_still {
            let dice = &ram.stage.dice;
            ram.memory.write(dice.range(BUFFERS), dice.word());
        }
        Ok(())
    }
}

impl Board {
    pub fn new(log: Log, stage: Arc<Stage>) -> Self {
        let (reads, reads_begun, runs, is_still, misses) = Default::default();
        let ram = Ram { stage, memory: Memory::new(0), reads, reads_begun, runs, is_still, misses };
        let (current, findings, is_tampered_with) = Default::default();
        Self { log, ram: SharedRam(Arc::new(ram.into())), current, findings, is_tampered_with }
    }

    fn with_memory<T>(
        &mut self,
        memory: &mut Memory,
        state: &State,
        work: impl FnOnce(&mut Self) -> T,
    ) -> T {
        {
            let ram = &mut *self.ram.0.lock();
            std::mem::swap(&mut ram.memory, memory);
            ram.runs = state.admission() == Admission::Open;
            ram.is_still = state.suspended_at.is_some()
                || state.holds.iter().any(|hold| hold.kind != HoldKind::Migration);
            ram.misses = match self.log {
                Log::Sound => false,
                Log::MissesEarly => self.current.as_ref().is_some_and(|it| !it.is_checked),
                Log::Unproved => true,
            };
        }
        let outcome = work(self);
        std::mem::swap(&mut self.ram.0.lock().memory, memory);
        outcome
    }

    pub(super) fn run(&mut self, time: Duration, memory: &mut Memory, state: &State) {
        self.with_memory(memory, state, |board| {
            let ram = &mut *board.ram.0.lock();
            ram.end_reads(|it| it.ends_at <= Instant::now());
            let acts = ram.stage.dice.range(0..time.as_millis() + 10) / 10;
            (0..acts.min(8)).for_each(|_| ram.act());
        });
    }

    /// After each change of the state. A stop waits for the disk.
    pub(super) fn follow(&mut self, memory: &mut Memory, state: &State) {
        let attempt = match &state.tenure {
            Tenure::Leaving(ticket) | Tenure::Sealed(ticket) => Some(ticket.attempt),
            _ => None,
        };
        self.current.take_if(|it| Some(it.attempt) != attempt);
        self.with_memory(memory, state, |board| {
            board.ram.0.lock().end_reads(|_| state.admission() != Admission::Open);
            if let Some(attempt) = attempt.filter(|_| board.current.is_none()) {
                let tracker = PageTracker::begin(board.ram.clone()).expect("no scan fails");
                let read = vec![0; board.ram.pages() as usize];
                let (is_checked, asked_at, is_audited) = Default::default();
                board.current =
                    Some(Move { attempt, tracker, read, is_checked, asked_at, is_audited });
                board.findings = Findings::default();
            }
        });
    }

    /// Of what its destination must have.
    pub(super) fn checksum(&self) -> Option<u64> {
        let pages = (0..).zip(&self.current.as_ref()?.read);
        Some(pages.fold(0, |sum: u64, (page, word)| sum.wrapping_add(term(page, *word))))
    }

    /// Whether a copy that its guest has left may be ended.
    pub(super) fn has_had_its_audit(&self) -> bool {
        let has_timed_out =
            |it: &Move| it.asked_at.is_some_and(|it| it.elapsed() >= AUDIT_PATIENCE);
        self.findings.is_compared
            || self.current.as_ref().is_none_or(|it| it.is_audited || has_timed_out(it))
    }

    fn note_misses(&mut self, pages: u64) {
        let stage = self.ram.0.lock().stage.clone();
        self.findings.missed += pages;
        match pages {
            0 => {}
            _ if self.log == Log::Sound && !self.is_tampered_with => {
                stage.fail("P3: a write was not named, though the kernel's log is sound");
            }
            _ => stage.mark("devices: a comparison finds a missed write"),
        }
    }
}

impl Copy {
    fn track<T>(&mut self, work: impl FnOnce(&mut Move) -> Result<T>) -> Result<T> {
        let board = self.board.as_mut().expect("only a guest with devices is asked");
        board.with_memory(&mut self.memory, self.authority.state(), |board| {
            work(board.current.as_mut().ok_or_else(|| invalid("the guest is not being moved"))?)
        })
    }

    fn board(&mut self) -> &mut Board {
        self.board.as_mut().expect("only a guest with devices is asked")
    }

    pub(super) fn take_tracked_pages(&mut self) -> Result<Vec<PageNumber>> {
        self.track(|it| Ok(it.tracker.take_dirty()?.pages().collect()))
    }

    pub(super) fn owed_bitmap(&mut self) -> Result<Vec<u8>> {
        self.track(|it| Ok(it.tracker.owed_bitmap()))
    }

    /// Gives the words of all memory, as lanes have now read them. None outside a move.
    pub(super) fn read_tracked(&mut self, pages: &[PageNumber]) -> Option<Result<Vec<u64>>> {
        self.board.as_ref()?.current.as_ref()?;
        Some(self.track(|it| {
            let mut buffer = vec![0; pages.len() * PAGE_BYTES];
            let are_zero = it.tracker.read(pages, &mut buffer)?;
            let mut filled = buffer.chunks(PAGE_BYTES);
            for (&page, is_zero) in pages.iter().zip(are_zero) {
                let bytes = if is_zero { None } else { filled.next() };
                let word = bytes.map(|bytes| Memory::read(page, bytes).unwrap_or(u64::MAX));
                it.read[page as usize] = word.unwrap_or(0);
            }
            Ok(it.read.clone())
        }))
    }

    /// Fills an empty page past the log. Nothing else writes it, so no move has a reason to read it.
    #[cfg(test)]
    pub fn write_unlogged(&mut self) {
        self.change_idle_page(false);
    }

    /// The same for a page with content, which a move has sent once.
    #[cfg(test)]
    pub fn overwrite_unlogged(&mut self) {
        self.change_idle_page(true);
    }

    #[cfg(test)]
    fn change_idle_page(&mut self, is_mapped: bool) {
        let is_idle = |page: &PageNumber| {
            !self.vcpus.writes_to(*page) && self.memory.is_mapped[*page as usize] == is_mapped
        };
        let page = (BUFFERS.end..).find(is_idle).expect("the numbers do not end");
        self.memory.store(page, 2);
        self.board().is_tampered_with = true;
    }
}

impl Handle {
    /// For a call that reads all memory, beside the guest's other calls.
    async fn read_at_length(&self) {
        let time = self.computer().audit_takes.lock().unwrap_or(self.stage().dice.millis(100));
        pass(time).await;
    }
}

#[async_trait]
impl Devices for Handle {
    async fn check_log(&self) -> Result<u64> {
        pass(self.stage().dice.millis(30)).await;
        self.ask(|copy| {
            if copy.track(|it| Ok(std::mem::replace(&mut it.is_checked, true)))? {
                return Ok(0);
            }
            let missed = copy.track(|it| it.tracker.check())?;
            copy.board().note_misses(missed);
            Ok(missed)
        })
        .await
    }

    async fn time_to_compare(&self) -> Result<Duration> {
        let audit_takes = *self.computer().audit_takes.lock();
        // Each try draws anew, so that the seeds have both kinds.
        let is_large =
            audit_takes.map_or_else(|| self.stage().dice.percent(60), |it| !it.is_zero());
        Ok(if is_large { Duration::MAX } else { Duration::ZERO })
    }

    async fn take_last_dirty(&self, trusts_log: bool) -> Result<LastPages> {
        self.ask(move |copy| {
            if copy.state().hold_of(HoldKind::Migration).is_none() {
                return Ok(LastPages { pages: copy.take_tracked_pages()?, ..Default::default() });
            }
            let reading = if trusts_log { Reading::Logged } else { Reading::All };
            let last = copy.track(|it| it.tracker.take_last_dirty(reading))?;
            copy.board().note_misses(last.missed);
            copy.board().findings.is_compared = last.is_compared;
            Ok(last)
        })
        .await
    }

    async fn findings(&self) -> Result<Findings> {
        // The process may be frozen, and never hear the question.
        self.behind_its_back(|copy| {
            let is_sealed = matches!(copy.state().tenure, Tenure::Sealed(_));
            let current = copy.board().current.as_mut().filter(|_| is_sealed);
            current.into_iter().for_each(|it| _ = it.asked_at.get_or_insert_with(Instant::now));
        });
        self.ask(|copy| Ok(copy.board().findings)).await
    }

    async fn audit(&self) -> Result<u64> {
        self.read_at_length().await;
        self.stage().mark("devices: a source is compared after the handoff");
        self.ask(|copy| {
            copy.track(|it| {
                it.is_audited = true;
                it.tracker.audit()
            })
        })
        .await
    }
}
