//! The guest's end of its lanes: threads that move pages between memory and shared buffers.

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

use crate::frame::{Frame, Inbox};
use crate::meter::Gauges;
use crate::protocol::{LANE_BYTES, LaneCall, LaneReply};
use crate::server::{cannot, thread};
use crate::words::Words;

const MOST_LANES: usize = 256;

/// The methods of [`Lane`](stillpoint_machine::Lane), for pages that are inside the guest and fit
/// the buffer.
pub trait Store: Send + Sync + 'static {
    fn pages(&self) -> PageNumber;

    fn gauges(&self) -> &Gauges;

    fn read(&self, pages: &[PageNumber], buffer: &mut Words) -> Result<Vec<bool>>;

    fn write(&self, pages: &[PageNumber], zeroed: &[PageNumber], buffer: &mut Words) -> Result<()>;
}

/// The lanes of one connection, which end with it.
#[derive(Default)]
pub struct Lanes(Vec<Weak<UnixStream>>);

impl Lanes {
    /// `inbox` has the descriptors that came with the call.
    pub fn open(&mut self, store: Arc<impl Store>, inbox: &mut Inbox) -> Result<()> {
        let missing = || MachineError::Failed("a lane's descriptors did not arrive".into());
        let (socket, buffer) =
            inbox.take_descriptor().zip(inbox.take_descriptor()).ok_or_else(missing)?;
        self.0.retain(|socket| socket.strong_count() > 0);
        if self.0.len() >= MOST_LANES {
            return Err(MachineError::Failed(format!("a guest has at most {MOST_LANES} lanes")));
        }
        let buffer = map_buffer(buffer).map_err(cannot("map a lane's buffer"))?;
        let socket = Arc::new(UnixStream::from(socket));
        self.0.push(Arc::downgrade(&socket));
        let lane = thread("lane").spawn(move || drop(serve(&*store, &socket, buffer)));
        lane.map(drop).map_err(cannot("start a lane's thread"))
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
    Words::shared(file, LANE_BYTES / size_of::<u64>())
}

/// Ends when either side closes the socket.
fn serve(store: &impl Store, socket: &UnixStream, mut buffer: Words) -> io::Result<()> {
    Role::Bulk.assume();
    let mut inbox = Inbox::default();
    loop {
        store.gauges().copying(|| {
            // A thread that waited in `recvmsg` would also be woken when the daemon reads its reply.
            if !inbox.has_message()? {
                retry_on_intr(|| poll(&mut [PollFd::new(socket, PollFlags::IN)], None))?;
            }
            Frame::new(&answer(store, inbox.next(socket)?, &mut buffer))?.send(socket)
        })?;
    }
}

fn answer(store: &impl Store, call: &[u8], buffer: &mut Words) -> LaneReply {
    match encoding::decode(call)? {
        LaneCall::Read(pages) => {
            check(store.pages(), &pages, &[])?;
            store.read(&pages, buffer)
        }
        LaneCall::Write { pages, zeroed } => {
            check(store.pages(), &pages, &zeroed)?;
            store.write(&pages, &zeroed, buffer).map(|()| Vec::new())
        }
    }
}

fn check(pages: PageNumber, buffered: &[PageNumber], others: &[PageNumber]) -> Result<()> {
    let cause = match buffered.iter().chain(others).find(|page| **page >= pages) {
        Some(page) => format!("page {page} is outside the guest's {pages} pages"),
        None if buffered.len() > LANE_PAGES => {
            format!("a lane holds {LANE_PAGES} pages, not {}", buffered.len())
        }
        None => return Ok(()),
    };
    Err(MachineError::Invalid(cause))
}
