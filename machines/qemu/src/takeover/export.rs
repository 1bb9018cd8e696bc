//! Writes a running VM as the plain stream from which libvirt's QEMU loads it.
//!
//! It is a move whose lanes are one socket, so the same log, throttle and final pause serve it.

use std::io::BufWriter;
use std::net::Shutdown;
use std::os::unix::net::UnixStream;
use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;
use std::time::{Duration, Instant, SystemTime};

use rustix::net::sockopt::set_socket_send_buffer_size;
use stillpoint_machine::{MachineError, PAGE_BYTES, PageNumber, Result};
use stillpoint_priority::Role;
use stillpoint_runstate::{Answer, AttemptId, HoldKind, Order, Refusal, State};
use stillpoint_supervisor::server::cannot;

use super::battery::{self, Clock};
use crate::board::Shared;
use crate::migration::copying::Copying;
use crate::migration::throttle;
use crate::process::blocks::{self, AllMemory, Block};
use crate::stream::departure::{Course, Departure};
use crate::stream::device_state;
use crate::stream::outgoing::{DEEP_BYTES, RELAY_BYTES};
use crate::stream::plain::PlainWriter;
use crate::stream::terms::Terms;

/// The guest is stopped once a round has taken no longer.
const LAST_ROUND: Duration = Duration::from_millis(25);
/// These two bound the throttle.
const PATIENCE: Duration = Duration::from_millis(100);
const LEAST_PERCENT: u8 = 5;
const STOPS_WITHIN: Duration = Duration::from_secs(5);
/// A write that their QEMU has not taken by then ends the stream.
const READS_WITHIN: Duration = Duration::from_secs(5);
const READ_PAGES: usize = 64;

pub fn departure(shared: &Shared, attempt: AttemptId, stream: UnixStream) -> Result<Departure> {
    // The system's limit only makes it slower.
    let _ = set_socket_send_buffer_size(&stream, DEEP_BYTES);
    let blocking = stream.set_nonblocking(false);
    blocking.and(stream.set_write_timeout(Some(READS_WITHIN))).map_err(cannot("use a socket"))?;
    shared.signals.throttle.reset(PATIENCE, LEAST_PERCENT);
    let course = Course { preface: Some((0, 0)), ..Course::default() };
    Ok(Departure {
        attempt,
        patience: PATIENCE,
        least_percent: LEAST_PERCENT,
        terms: Terms { shares_locks: false, ..Terms::default() },
        daemons: stream,
        course: course.into(),
        news: Default::default(),
    })
}

/// libvirt can be given a guest that runs, or one that is paused, and no other.
pub fn check_state(shared: &Shared, state: &State) -> Result<()> {
    let is_plain = |kind| matches!(kind, HoldKind::Pause | HoldKind::Migration);
    let is_busy = !state.holds.iter().all(|hold| is_plain(hold.kind))
        || state.suspended_at.is_some()
        || state.pending_shutdown().is_some()
        || shared.freeze.owes_thaw.load(SeqCst);
    match is_busy {
        true => Err(failed("the VM must be running or paused, and do nothing else meanwhile")),
        false => Ok(()),
    }
}

/// Gives the guest back to its owner, unless it is sealed.
pub fn call_off(shared: &Shared, departure: &Departure) {
    if shared.control.with(|it| it.order(&Order::Abandon(departure.attempt))).is_ok() {
        departure.fail("the export was called off");
    }
    shared.control_bell.ring();
    shared.signals.runner_bell.ring();
}

pub fn seal_and_send(shared: Arc<Shared>, departure: Arc<Departure>, by: Instant) -> Result<()> {
    let copying = Copying { shared, departure };
    let sent = Export::begin(&copying, by).and_then(Export::run);
    call_off(&copying.shared, &copying.departure);
    // Their QEMU must not wait for more.
    let _ = copying.departure.daemons.shutdown(Shutdown::Write);
    sent
}

fn failed(cause: &str) -> MachineError {
    MachineError::Failed(cause.into())
}

fn late() -> MachineError {
    failed("the VM's memory could not be copied in time")
}

fn unsent(cause: std::io::Error) -> MachineError {
    failed(&format!("libvirt's QEMU does not take the VM's stream: {cause}"))
}

struct Export<'a> {
    copying: &'a Copying,
    by: Instant,
    blocks: Vec<Block>,
    memory: AllMemory,
    writer: PlainWriter<BufWriter<&'a UnixStream>>,
}

impl<'a> Export<'a> {
    fn begin(copying: &'a Copying, by: Instant) -> Result<Self> {
        let Copying { shared, departure } = copying;
        let mut course = departure.course.lock();
        let is_early = |it: &mut Course| it.blocks.is_none() && it.failure.is_none();
        departure.news.wait_while_until(&mut course, is_early, by);
        course.check()?;
        let blocks = course.blocks.clone().ok_or_else(late)?;
        drop(course);
        let memory = AllMemory::new(&shared.ram.read(), &blocks, &blocks);
        let memory = memory.map_err(cannot("find the VM's memory"))?;
        let machine_type = shared.files.lock().machine_type.clone();
        let stream = BufWriter::with_capacity(RELAY_BYTES, &departure.daemons);
        let writer = PlainWriter::begin(stream, &machine_type, &blocks).map_err(unsent)?;
        Ok(Self { copying, by, blocks, memory, writer })
    }

    fn run(mut self) -> Result<()> {
        let Copying { shared, departure } = self.copying;
        let was = shared.control.with(|authority| authority.state().run_state());
        Role::Bulk.assume();
        self.copy_while_running()?;
        Role::Control.assume();
        let attempt = departure.attempt;
        let held = Order::HoldForMigration(attempt);
        let Answer::Held { epoch: hold, .. } =
            shared.control.order(&held, Instant::now() + STOPS_WITHIN)?
        else {
            return Err(Refusal::WrongAttempt.into());
        };
        shared.control_bell.ring();
        self.obey_authority();
        let devices = self.finish_copy()?;
        super::disks::note_dates(shared);
        let board = shared.board.lock();
        shared.control.with(|authority| {
            check_state(shared, authority.state())?;
            if authority.state().run_state() != was || !board.deeds.is_empty() {
                return Err(failed("the VM's run state has changed meanwhile"));
            }
            Ok(authority.order(&Order::Seal { attempt, hold })?)
        })?;
        drop(board);
        crate::hook::leave_disks_to_libvirt(true);
        self.obey_authority();
        self.writer.end(&devices).map_err(unsent)
    }

    fn obey_authority(&self) {
        let Copying { shared, departure } = self.copying;
        let _board = shared.board.lock();
        shared.control.with(|authority| departure.obey(authority.state()));
        shared.signals.runner_bell.ring();
    }

    /// Each round has fewer pages than the last, or halves what the guest may write.
    fn copy_while_running(&mut self) -> Result<()> {
        let Copying { shared, departure } = self.copying;
        self.copying.take_dirty()?;
        let owed = departure.tracker()?.owed_bitmap();
        let is_owed = |page: &PageNumber| owed[*page as usize / 8] >> (page % 8) & 1 != 0;
        let (touched, empty): (Vec<_>, Vec<_>) = (0..self.memory.pages()).partition(is_owed);
        // Their QEMU has filled its ROMs.
        empty.into_iter().try_for_each(|page| self.put(page, None))?;
        let (mut pages, mut limit) = (touched, None::<f64>);
        loop {
            let began = Instant::now();
            self.send(&pages)?;
            let time = began.elapsed();
            if time <= LAST_ROUND {
                return Ok(());
            }
            let next = Vec::from_iter(self.copying.take_dirty()?.iter().flat_map(|it| it.pages()));
            if next.len() > pages.len() * 3 / 4 {
                limit = Some(limit.unwrap_or(pages.len() as f64 / time.as_secs_f64()) / 2.0);
                throttle::limit(&shared.signals, limit).map_err(cannot("start a thread"))?;
                shared.control_bell.ring();
            }
            pages = next;
        }
    }

    /// Under the final pause. Returns the end of the stream.
    fn finish_copy(&mut self) -> Result<Vec<u8>> {
        let Copying { shared, departure } = self.copying;
        // Their QEMU may run the instant it has loaded, so no later comparison could help.
        self.send(&self.copying.take_last_dirty(false)?.pages)?;
        self.copying.settle()?;
        let now = shared.errands.run(blocks::list).map_err(cannot("find the VM's memory"))?;
        if now != self.blocks {
            return Err(failed("the VM has rebooted meanwhile"));
        }
        let devices = device_state::unpack(&departure.sealed()?.1);
        let with_clock = |mut devices: Vec<u8>| {
            battery::follow(Clock::Hosts, &mut devices, SystemTime::now()).map(|()| devices)
        };
        devices.and_then(with_clock).ok_or_else(|| failed("QEMU's state has an unknown form"))
    }

    fn send(&mut self, pages: &[PageNumber]) -> Result<()> {
        let mut buffer = vec![0; READ_PAGES * PAGE_BYTES];
        for pages in pages.chunks(READ_PAGES) {
            if Instant::now() > self.by {
                return Err(late());
            }
            let are_zero = self.copying.departure.tracker()?.read(pages, &mut buffer)?;
            let mut contents = buffer.chunks(PAGE_BYTES);
            for (page, is_zero) in pages.iter().zip(are_zero) {
                self.put(*page, if is_zero { None } else { contents.next() })?;
            }
        }
        self.writer.flush().map_err(unsent)
    }

    /// A block's spare room is left out.
    fn put(&mut self, page: PageNumber, content: Option<&[u8]>) -> Result<()> {
        let Some((_, place)) = self.memory.parts(page..page + 1).next() else { return Ok(()) };
        let offset_in = |block: &Block| {
            place.start.checked_sub(block.address).filter(|it| *it < block.used_bytes)
        };
        let found = self.blocks.iter().find_map(|block| Some((&block.name, offset_in(block)?)));
        found.map_or(Ok(()), |(name, at)| self.writer.page(name, at, content).map_err(unsent))
    }
}
