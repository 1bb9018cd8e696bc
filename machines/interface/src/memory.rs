//! The ways in which a machine can move its memory.

use std::time::Duration;

use async_trait::async_trait;
use serde::{Deserialize, Serialize};
use stillpoint_runstate::AttemptId;

use crate::{Devices, Machine, MachineError, PAGE_BYTES, PageNumber, Result, checksum};

/// The most pages in one read or write of a [`Lane`].
pub const LANE_PAGES: usize = 256;

/// So many page numbers follow those of a VM's RAM, for the memory that its devices have.
pub const DEVICE_PAGES: PageNumber = 1 << 18;

pub enum Memory<'a> {
    Pages(&'a dyn Pages),
    /// A VM. It moves as pages, with a [side stream](Streaming::open_side_stream), and is saved as a
    /// stream.
    Both(&'a dyn Pages, &'a dyn Streaming),
}

impl dyn Machine + '_ {
    pub fn pages(&self) -> &dyn Pages {
        let (Memory::Pages(pages) | Memory::Both(pages, _)) = self.memory();
        pages
    }

    /// Every page number is below this.
    pub fn page_limit(&self) -> PageNumber {
        self.shape().pages()
            + if matches!(self.memory(), Memory::Both(..)) { DEVICE_PAGES } else { 0 }
    }

    pub fn streaming(&self) -> Result<&dyn Streaming> {
        match self.memory() {
            Memory::Both(_, streaming) => Ok(streaming),
            Memory::Pages(_) => Err(MachineError::Invalid("this guest has no stream".into())),
        }
    }
}

/// The engine chooses which pages to copy, and when.
#[async_trait]
pub trait Pages: Send + Sync {
    /// The pages written since the last call, ascending, which it clears in the log. Its cost
    /// follows their number and not the size of memory, unless the machine has [`devices`](Self::devices).
    async fn take_dirty(&self) -> Result<Vec<PageNumber>>;

    /// A bit for each page, the lowest first, which is clear only if the page is zero or will turn
    /// up in a later [`take_dirty`](Self::take_dirty). `None` if the machine keeps no such record.
    async fn ever_written(&self) -> Result<Option<Vec<u8>>> {
        Ok(None)
    }

    /// None if only its vCPUs write to its memory, and they keep the log themselves.
    fn devices(&self) -> Option<&dyn Devices> {
        None
    }

    /// Tells an incoming copy about how many pages will come.
    async fn expect_pages(&self, _pages: PageNumber) -> Result<()> {
        Ok(())
    }

    /// Lets lanes write again after [`Order::Reopen`](stillpoint_runstate::Order::Reopen). Returns
    /// the pages that must be sent again, since its arrival has changed them.
    async fn reopen(&self) -> Result<Vec<PageNumber>>;

    /// Lets each vCPU turn at most so many clean pages dirty in a second. `None` lifts the limit, as
    /// does the end of the attempt.
    async fn limit_dirtying(&self, pages_per_second: Option<u32>) -> Result<()>;

    /// The limit is to stop the whole guest for at most half of this. A machine that cannot be told
    /// goes by its own bound.
    async fn respect_blackout(&self, _limit: std::time::Duration) {}

    /// Opens a path for pages. Lanes work in parallel, and never delay a command.
    async fn open_lane(&self) -> Result<Box<dyn Lane>>;

    /// Adds a page, as a lane gave it, to what [`Saved::checksum`](crate::Saved) is compared with.
    fn page_summer(&self) -> fn(&mut checksum::Sums, PageNumber, &[u8; PAGE_BYTES]) {
        checksum::Sums::add_page
    }
}

/// Moves pages between guest memory and a buffer of [`LANE_PAGES`] pages. After an error or a
/// dropped call, open another.
#[async_trait]
pub trait Lane: Send {
    /// Copies `pages` as they are now. Those that are all zero are left out of the buffer, in which
    /// the others follow each other in order. Returns whether each page was zero.
    async fn read(&mut self, pages: &[PageNumber]) -> Result<Vec<bool>>;

    /// Stores the buffer's first pages at `pages` and clears `zeroed`, in an incoming copy only.
    /// Two lanes must not write one page at the same time.
    async fn write(&mut self, pages: &[PageNumber], zeroed: &[PageNumber]) -> Result<()>;

    fn buffer(&mut self) -> &mut [u8];
}

/// What a VM sends as a stream of bytes, as fast as the engine reads: its files beside a move's
/// pages, or all of it for a snapshot.
#[async_trait]
pub trait Streaming: Send + Sync {
    /// Begins a stream, which ends only under the hold that it is for. If that hold is lifted, or
    /// the pipe is dropped early, the stream fails and the guest is as it was.
    async fn open_outlet(&self, purpose: Purpose) -> Result<Box<dyn Pipe>>;

    /// Begins the move of a VM that has [`Pages`], for a destination that has given these `terms`. The
    /// stream carries its files. Its log may be read once [`Flow::pass`] is 1, and no page can land
    /// before all that the stream had by then. If the pipe is dropped, the move fails.
    async fn open_side_stream(&self, purpose: Purpose, terms: Vec<u8>) -> Result<Box<dyn Pipe>>;

    /// In a final pause, returns once the side stream has all that the guest has written, and the VM
    /// can be sealed as far as its disks go; or once that pause has been lifted.
    async fn settle(&self) -> Result<()>;

    /// What an incoming copy tells its source before the stream, which the engine carries unread.
    fn terms(&self) -> Option<Vec<u8>> {
        None
    }

    /// An incoming copy takes one stream.
    async fn open_inlet(&self) -> Result<Box<dyn Pipe>>;

    /// Tells an incoming copy, before its stream, that its local disks are as this attempt left them.
    /// They are emptied all the same, unless the source knows what they lack.
    async fn reuse_disks(&self, left_by: AttemptId) -> Result<()>;

    /// All that an incoming copy has to tell its source so far, which the engine carries unread.
    /// None if it never has anything.
    async fn receipt(&self) -> Result<Option<Vec<u8>>> {
        Ok(None)
    }

    async fn take_receipt(&self, _receipt: Vec<u8>) -> Result<()> {
        Ok(())
    }

    /// How the outgoing stream stands, or why it failed.
    async fn flow(&self) -> Result<Flow>;
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Purpose {
    /// The attempt that has begun. `patience` is the guest's blackout limit.
    Move {
        patience: Duration,
        /// The share of its rate of writing to local disks that a throttle must leave it.
        #[serde(default)]
        least_percent: u8,
    },
    /// A file of a held, sealed or arrived copy. It has no memory if the guest is to boot afresh.
    Save,
    /// A file of a sealed or arrived copy whose other copy has never run. Its memory goes with its
    /// disks until those are next written.
    SaveLatest,
}

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Flow {
    /// Counts from 1. Each sends what was written during the one before.
    pub pass: u64,
    /// The memory that this pass has yet to send, zero or not.
    pub left_bytes: u64,
    /// What it had to send when it began.
    pub pass_bytes: u64,
    pub dirty_bytes_s: u64,
    /// All memory of a stopped guest has been written. It can now run only if the stream ends.
    pub is_drained: bool,
    /// How long it has been kept from running by that.
    pub stalled_for: Duration,
    /// How much memory was read in the final pause, to find writes that the stream missed.
    #[serde(default)]
    pub compared_bytes: Option<u64>,
    #[serde(default)]
    pub disks: DiskFlow,
    /// None if the machine cannot hold its vCPUs back.
    #[serde(default)]
    pub slices: Option<Slices>,
    /// How long the machine may have kept its guest from running, to make way for this stream.
    #[serde(default)]
    pub first_stall: Duration,
    /// No lower [limit](Pages::limit_dirtying) would slow the guest any further.
    #[serde(default)]
    pub is_slowest: bool,
    /// How long it took to [compare all memory](Devices::check_log), once that has been done.
    #[serde(default)]
    pub compares_all_in: Option<Duration>,
}

/// For how long a [limit](Pages::limit_dirtying) has kept the vCPUs back in this stream.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Slices {
    pub held: Duration,
    pub longest: Duration,
}

/// Local disks go in the same stream: alone at first, while `pass` is 0, and then beside memory.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct DiskFlow {
    pub sent_bytes: u64,
    pub left_bytes: u64,
    /// A final pause would now wait too long for them.
    pub lags: bool,
    /// The machine limits the guest's writes by itself.
    pub throttle_bytes_s: Option<u64>,
}

/// The engine's end of a stream. A call that is dropped has moved no byte.
#[async_trait]
pub trait Pipe: Send + Sync {
    /// Adds what has come to the spare room of `buffer`. Returns how much, or 0 once the stream has
    /// ended or failed.
    async fn read(&self, buffer: &mut Vec<u8>) -> Result<usize>;

    /// How many bytes the machine has written so far, read or not.
    fn written_bytes(&self) -> Result<u64>;

    /// Returns how many of the bytes were taken.
    async fn write(&self, bytes: &[u8]) -> Result<usize>;
}
