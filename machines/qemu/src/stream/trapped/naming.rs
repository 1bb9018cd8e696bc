//! A move in which QEMU only names its pages, and the daemon's lanes carry them.
//!
//! QEMU's dirty log decides as ever: it clears a page's bit and writes the page, which the [`Sieve`]
//! turns into a name. A lane reads the page later still, so a write that it misses is logged. The
//! devices follow only when the destination has every page.

use std::io::{self, Read, Write};
use std::net::Shutdown;
use std::os::unix::net::UnixStream;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

use parking_lot::{Condvar, Mutex};
use rustix::event::{PollFd, PollFlags, poll};
use stillpoint_machine::{AWAIT_LANDING, LANE_PAGES, PAGE_BYTES, PageNumber};

use super::sieve::{Sieve, Sifted};
use crate::process::memory::Ram;
use crate::process::trap::Writer;
use crate::stream::laps::Laps;
use crate::stream::outgoing::Outgoing;
use crate::stream::tally::{Tally, hash};

/// How far QEMU may be ahead of the lanes within a section, which it ends every 50 ms. In the first
/// lap it may be further, so that they have work while it passes zeros.
const MOST_UNREAD_PAGES: u64 = 4096;
const MOST_IN_FIRST_LAP: u64 = 1 << 18;
const LOOK_UP_EVERY: Duration = Duration::from_millis(10);

/// A page's flags.
const WAS_NAMED: u8 = 1;
const IS_UNREAD: u8 = 2;
const IS_BEING_READ: u8 = 4;

pub struct Naming {
    outgoing: Arc<Outgoing>,
    ram: Ram,
    daemon: UnixStream,
    /// Only the trap's thread has it until the end, and then the relay's.
    sifting: Mutex<Sifting>,
    pages: Mutex<Pages>,
    /// Fewer pages are unread than QEMU waits for, or a read has ended.
    has_room: Condvar,
    has_read: Condvar,
    /// QEMU has named its last page.
    has_ended: AtomicBool,
    pub sent: Arc<Tally>,
}

struct Sifting {
    sieve: Sieve,
    sifted: Sifted,
    laps: Laps,
    /// What the daemon has yet to be told.
    names: Vec<u8>,
}

struct Pages {
    flags: Vec<u8>,
    unread: u64,
    awaited: Option<u64>,
}

impl Pages {
    fn name(&mut self, page: u64, names: &mut Vec<u8>) {
        let flags = &mut self.flags[page as usize];
        if *flags & IS_UNREAD == 0 {
            *flags |= WAS_NAMED | IS_UNREAD;
            self.unread += 1;
            names.extend((page as PageNumber).to_le_bytes());
        }
    }
}

impl Naming {
    pub fn new(outgoing: Arc<Outgoing>, ram: Ram, daemon: UnixStream) -> Self {
        let sent = Arc::new(Tally::new(ram.bytes));
        let (sieve, sifted, names, has_room, has_read, has_ended) = Default::default();
        let laps = Laps::new(sent.pages(), ram.is_emulated);
        let sifting = Sifting { sieve, sifted, laps, names }.into();
        let pages =
            Pages { flags: vec![0; sent.pages() as usize], unread: 0, awaited: None }.into();
        Self { outgoing, ram, daemon, sifting, pages, has_room, has_read, has_ended, sent }
    }

    pub fn has_ended(&self) -> bool {
        self.has_ended.load(SeqCst)
    }

    pub fn unread_bytes(&self) -> u64 {
        self.pages.lock().unread * PAGE_BYTES as u64
    }

    /// As a lane reads them.
    pub fn read(&self, pages: &[PageNumber], buffer: &mut [u8]) -> io::Result<Vec<bool>> {
        self.begin_reading(pages);
        let buffer = &mut buffer[..pages.len() * PAGE_BYTES];
        let hashes = self.ram.read_pages(pages, buffer).map(|()| {
            let hashes = Vec::from_iter(buffer.chunks(PAGE_BYTES).map(hash));
            self.sent.note(pages.iter().map(|page| u64::from(*page)).zip(hashes.iter().copied()));
            hashes
        });
        let flags = &mut self.pages.lock().flags;
        pages.iter().for_each(|page| flags[*page as usize] &= !IS_BEING_READ);
        self.has_read.notify_all();
        hashes.map(|hashes| leave_out_zeros(buffer, &hashes))
    }

    /// The lane of a link that was lost may still be reading one of them.
    fn begin_reading(&self, pages: &[PageNumber]) {
        let mut all = self.pages.lock();
        self.has_read.wait_while(&mut all, |all| {
            pages.iter().any(|page| all.flags[*page as usize] & IS_BEING_READ != 0)
        });
        for page in pages {
            let before =
                std::mem::replace(&mut all.flags[*page as usize], WAS_NAMED | IS_BEING_READ);
            all.unread -= u64::from(before & IS_UNREAD != 0);
        }
        if all.awaited.is_some_and(|most| all.unread <= most) {
            self.has_room.notify_one();
        }
    }

    /// Returns when the destination has all of RAM. `compare` names the pages that differ from what
    /// was sent.
    pub fn finish(
        &self,
        compare: impl FnOnce(&Arc<Tally>) -> Result<Vec<u64>, String>,
    ) -> Result<(), String> {
        let Sifting { laps, names, .. } = &mut *self.sifting.lock();
        let (has_run, mut due) = (self.outgoing.course.lock().doubts.has_run, Vec::new());
        if has_run {
            laps.end(&mut due);
        }
        self.settle(&due, names)
            .map_err(|cause| format!("cannot read the VM's memory: {cause}"))?;
        self.await_landing(names)?;
        let missed = if has_run { compare(&self.sent)? } else { Vec::new() };
        if !missed.is_empty() {
            missed.iter().for_each(|page| self.pages.lock().name(*page, names));
            self.await_landing(names)?;
        }
        let _ = self.daemon.shutdown(Shutdown::Both);
        Ok(())
    }

    fn await_landing(&self, names: &mut Vec<u8>) -> Result<(), String> {
        names.extend(AWAIT_LANDING.to_le_bytes());
        let answer = self.tell(names).and_then(|()| (&self.daemon).read_exact(&mut [0]));
        answer.or(Err("the daemon stopped reading the stream".into()))
    }

    fn tell(&self, names: &mut Vec<u8>) -> io::Result<()> {
        (&self.daemon).write_all(names).map(|()| names.clear())
    }

    /// Names again those of the pages in doubt that are not as they were sent.
    fn settle(&self, due: &[u64], names: &mut Vec<u8>) -> io::Result<()> {
        let mut buffer = Vec::new();
        for due in due.chunks(LANE_PAGES) {
            let (mut all, mut pages, mut hashes) = (self.pages.lock(), Vec::new(), Vec::new());
            for &page in due {
                // A read that begins from now on is beyond doubt, and one under way is not.
                if all.flags[page as usize] & (IS_UNREAD | IS_BEING_READ) != 0 {
                    all.name(page, names);
                } else {
                    pages.push(page as PageNumber);
                    hashes.push(self.sent.of(page));
                }
            }
            drop(all);
            buffer.resize(pages.len() * PAGE_BYTES, 0);
            self.ram.read_pages(&pages, &mut buffer)?;
            for ((page, sent), content) in pages.iter().zip(hashes).zip(buffer.chunks(PAGE_BYTES)) {
                if hash(content) != sent {
                    self.pages.lock().name((*page).into(), names);
                }
            }
        }
        Ok(())
    }

    fn take(&self, sifting: &mut Sifting, message: u64) -> io::Result<usize> {
        let Sifting { sieve, sifted, laps, names } = sifting;
        sieve.sift(&self.ram, message, sifted)?;
        laps.learn(self.outgoing.course.lock().doubts);
        let (mut all, mut due) = (self.pages.lock(), Vec::new());
        for &(page, is_zero) in &sifted.pages {
            // The destination's memory starts as zeros.
            if !is_zero || all.flags[page as usize] != 0 {
                all.name(page, names);
            }
            laps.note(page, &mut due);
        }
        let unread = all.unread;
        drop(all);
        self.settle(&due, names)?;
        self.outgoing.course.lock().doubted_bytes = laps.doubted_bytes();

        // A pass that began early would send pages that are written again before their turn.
        let most = (laps.left_of_first() / 2).min(MOST_IN_FIRST_LAP)
            + if sifted.ends_section { 0 } else { MOST_UNREAD_PAGES };
        let must_wait = unread > most && !sieve.has_ended;
        let has_batch = names.len() >= LANE_PAGES * size_of::<PageNumber>();
        if has_batch || must_wait || sifted.ends_section || sifted.pages.len() > LANE_PAGES {
            self.tell(names)?;
        }
        self.has_ended.store(sieve.has_ended, SeqCst);
        pass_on(&self.outgoing.qemus, &sifted.bytes)?;
        if must_wait {
            self.await_room(most.saturating_sub(MOST_UNREAD_PAGES / 4));
        }
        Ok(sifted.length)
    }

    /// Each pass takes time, and the daemon's deadline ends the stream.
    fn await_room(&self, most: u64) {
        while !self.outgoing.must_not_hold_qemu() {
            let mut all = self.pages.lock();
            all.awaited = Some(most);
            self.has_room.wait_while_for(&mut all, |all| all.unread > most, LOOK_UP_EVERY);
            all.awaited = None;
            if all.unread <= most {
                return;
            }
        }
    }
}

impl Writer for Naming {
    fn write(&self, message: u64) -> io::Result<Option<usize>> {
        if self.has_ended() {
            return Ok(None);
        }
        let taken = self.take(&mut self.sifting.lock(), message);
        self.outgoing.note_write();
        taken.map(Some).inspect_err(|cause| match cause.kind() {
            io::ErrorKind::BrokenPipe => {
                self.outgoing.fail("the daemon stopped reading the stream")
            }
            _ => self.outgoing.fail(format!("cannot follow QEMU's stream: {cause}")),
        })
    }
}

/// QEMU shares the socket, and decides whether it blocks.
fn pass_on(mut socket: &UnixStream, mut bytes: &[u8]) -> io::Result<()> {
    while !bytes.is_empty() {
        match socket.write(bytes).map_err(|cause| cause.kind()) {
            Ok(taken) => bytes = &bytes[taken..],
            Err(io::ErrorKind::WouldBlock | io::ErrorKind::Interrupted) => {
                _ = poll(&mut [PollFd::new(socket, PollFlags::OUT)], None);
            }
            Err(kind) => return Err(kind.into()),
        }
    }
    Ok(())
}

/// Closes the gaps in `buffer`, and returns which pages were zero.
fn leave_out_zeros(buffer: &mut [u8], hashes: &[u64]) -> Vec<bool> {
    let mut filled = 0;
    let look = |(index, hash): (usize, &u64)| {
        let page = index * PAGE_BYTES..(index + 1) * PAGE_BYTES;
        let is_zero = *hash == 0 && buffer[page.clone()].iter().all(|byte| *byte == 0);
        if !is_zero && filled < index {
            buffer.copy_within(page, filled * PAGE_BYTES);
        }
        filled += usize::from(!is_zero);
        is_zero
    };
    hashes.iter().enumerate().map(look).collect()
}
