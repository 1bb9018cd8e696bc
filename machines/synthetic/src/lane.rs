//! The guest's end of a lane: a thread that moves pages between memory and a shared buffer.

use std::io;
use std::net::Shutdown;
use std::os::fd::OwnedFd;
use std::os::unix::net::UnixStream;
use std::sync::{Arc, Weak};

use rustix::event::{PollFd, PollFlags, poll};
use rustix::fs::{SealFlags, fcntl_get_seals, fstat};
use rustix::io::retry_on_intr;
use stillpoint_machine::{LANE_PAGES, MachineError, PageNumber, Result, encoding};
use stillpoint_priority::Role;
use stillpoint_runstate::Refusal;
use stillpoint_supervisor::frame::{Frame, Inbox};
use stillpoint_supervisor::protocol::{LANE_BYTES, LaneCall, LaneReply};

use crate::guest::{Guest, cannot};
use crate::memory::PAGE_WORDS;
use crate::memory::words::{Words, copy_words, is_zero, load_words};
use crate::threads;

const MOST_LANES: usize = 256;

/// The lanes of one connection, which end with it.
#[derive(Default)]
pub struct Lanes(Vec<Weak<UnixStream>>);

impl Lanes {
    pub fn open(&mut self, guest: &Arc<Guest>, socket: OwnedFd, buffer: OwnedFd) -> Result<()> {
        self.0.retain(|socket| socket.strong_count() > 0);
        if self.0.len() >= MOST_LANES {
            return Err(MachineError::Failed(format!("a guest has at most {MOST_LANES} lanes")));
        }
        let lane = Lane {
            guest: guest.clone(),
            socket: Arc::new(socket.into()),
            buffer: map_buffer(buffer).map_err(cannot("map a lane's buffer"))?,
        };
        self.0.push(Arc::downgrade(&lane.socket));
        threads::spawn("lane", move || drop(lane.serve())).map_err(cannot("start a lane's thread"))
    }
}

impl Drop for Lanes {
    fn drop(&mut self) {
        for socket in self.0.iter().filter_map(Weak::upgrade) {
            // It fails only if the lane is closed already.
            let _ = socket.shutdown(Shutdown::Both);
        }
    }
}

/// Touching a file that has shrunk would kill the guest.
fn map_buffer(file: OwnedFd) -> io::Result<Words> {
    if !fcntl_get_seals(&file)?.contains(SealFlags::SHRINK)
        || fstat(&file)?.st_size < LANE_BYTES as _
    {
        return Err(io::Error::other("it is too short, or could shrink"));
    }
    Words::shared(file, LANE_PAGES * PAGE_WORDS)
}

struct Lane {
    guest: Arc<Guest>,
    socket: Arc<UnixStream>,
    buffer: Words,
}

impl Lane {
    /// Ends when either side closes the socket.
    fn serve(&self) -> io::Result<()> {
        Role::Bulk.assume();
        let mut inbox = Inbox::default();
        loop {
            self.guest.gauges.copying(|| {
                let reply = match encoding::decode(self.next_call(&mut inbox)?) {
                    Ok(LaneCall::Read(pages)) => self.read(&pages),
                    Ok(LaneCall::Write { pages, zeroed }) => self.write(&pages, &zeroed),
                    Err(cause) => Err(cause.into()),
                };
                Frame::new(&reply)?.send(&self.socket)
            })?;
        }
    }

    /// A thread that waited in `recvmsg` would also be woken when the daemon reads its reply.
    fn next_call<'a>(&self, inbox: &'a mut Inbox) -> io::Result<&'a [u8]> {
        if !inbox.has_message()? {
            retry_on_intr(|| poll(&mut [PollFd::new(&self.socket, PollFlags::IN)], None))?;
        }
        inbox.next(&self.socket)
    }

    fn check(&self, buffered: &[PageNumber], others: &[PageNumber]) -> Result<()> {
        let pages = self.guest.memory.pages();
        let cause = match buffered.iter().chain(others).find(|page| **page >= pages) {
            Some(page) => format!("page {page} is outside the guest's {pages} pages"),
            None if buffered.len() > LANE_PAGES => {
                format!("a lane holds {LANE_PAGES} pages, not {}", buffered.len())
            }
            None => return Ok(()),
        };
        Err(MachineError::Invalid(cause))
    }

    fn read(&self, pages: &[PageNumber]) -> LaneReply {
        self.check(pages, &[])?;
        let mut slots = self.buffer.chunks(PAGE_WORDS);
        let copy = |page: &PageNumber| {
            let words = self.guest.memory.page(*page);
            let zero = is_zero(words);
            if !zero {
                copy_words(words, slots.next().expect("the count was checked"));
            }
            zero
        };
        Ok(pages.iter().map(copy).collect())
    }

    fn write(&self, pages: &[PageNumber], zeroed: &[PageNumber]) -> LaneReply {
        self.check(pages, zeroed)?;
        let memory = &self.guest.memory;
        let written = self.guest.intake.while_open(|| {
            let mut writer = memory.writer();
            for (page, slot) in pages.iter().zip(self.buffer.chunks(PAGE_WORDS)) {
                memory.fault_in(*page);
                writer.place(*page, |words| load_words(slot, words));
            }
            for page in zeroed.iter().filter(|page| memory.was_ever_written(**page)) {
                writer.place(*page, |words| words.fill(0));
            }
            Vec::new()
        });
        written.ok_or(Refusal::WrongAttempt.into())
    }
}
