//! Asks the kernel what it knows of QEMU's pages. Runs are of addresses, and ascend.
#![allow(unsafe_code)]

use std::fs::File;
use std::io;
use std::ops::Range;
use std::os::fd::AsRawFd;

const PAGEMAP_SCAN: libc::Ioctl = 0xc060_6610_u32 as _;
/// It fails, rather than find nothing, if the kernel logs no writes there.
const PROTECT_AGAIN: u64 = 0b11;

const WRITTEN: u64 = 1 << 1;
const PRESENT: u64 = 1 << 3;
const SWAPPED: u64 = 1 << 4;
const SHARED_ZEROS: u64 = 1 << 5;
const HUGE: u64 = 1 << 6;

/// The kernel's `pm_scan_arg`.
#[repr(C)]
#[derive(Default)]
struct Scan {
    size: u64,
    flags: u64,
    start: u64,
    end: u64,
    stopped_at: u64,
    runs: u64,
    most_runs: u64,
    most_pages: u64,
    inverted: u64,
    all_of: u64,
    any_of: u64,
    reported: u64,
}

pub type Runs = Vec<Range<u64>>;

pub struct PageMap(File);

impl PageMap {
    pub fn open(pid: u32) -> io::Result<Self> {
        File::open(format!("/proc/{pid}/pagemap")).map(Self)
    }

    /// The pages that are not protected, and those that are zero since nothing backs them.
    pub fn written_and_empty(&self, addresses: Range<u64>) -> io::Result<(Runs, Runs)> {
        let any_of = WRITTEN | PRESENT | SHARED_ZEROS;
        let query =
            Scan { inverted: PRESENT, any_of, reported: any_of | SWAPPED, ..Scan::default() };
        let (mut written, mut empty) = (Vec::new(), Vec::new());
        self.scan(addresses, query, |run, kind| {
            if kind & (PRESENT | SWAPPED) == 0 || kind & SHARED_ZEROS != 0 {
                empty.push(run);
            } else if kind & WRITTEN != 0 {
                written.push(run);
            }
        })?;
        Ok((written, empty))
    }

    /// The pages that may not be zero.
    pub fn touched(&self, addresses: Range<u64>) -> io::Result<Runs> {
        self.backed(addresses, Scan::default())
    }

    /// Those of them that were written since the last call.
    pub fn take_written(&self, addresses: Range<u64>) -> io::Result<Runs> {
        self.backed(addresses, Scan { flags: PROTECT_AGAIN, all_of: WRITTEN, ..Scan::default() })
    }

    /// Those of them that are mapped as huge pages, or else as small ones.
    pub fn of_size(&self, addresses: Range<u64>, are_huge: bool) -> io::Result<Runs> {
        let inverted = if are_huge { 0 } else { HUGE };
        self.backed(addresses, Scan { inverted, all_of: HUGE | PRESENT, ..Scan::default() })
    }

    fn backed(&self, addresses: Range<u64>, mut query: Scan) -> io::Result<Runs> {
        query.inverted |= SHARED_ZEROS;
        query.all_of |= SHARED_ZEROS;
        (query.any_of, query.reported) = (PRESENT | SWAPPED, SHARED_ZEROS);
        let mut found = Vec::new();
        self.scan(addresses, query, |run, _| found.push(run)).map(|()| found)
    }

    /// Each pass gets further.
    fn scan(
        &self,
        Range { start, end }: Range<u64>,
        query: Scan,
        mut take: impl FnMut(Range<u64>, u64),
    ) -> io::Result<()> {
        let mut runs = [[0u64; 3]; 512];
        let (size, most_runs) = (size_of::<Scan>() as u64, runs.len() as u64);
        let mut scan = Scan { size, start, end, most_runs, ..query };
        while scan.start < scan.end {
            scan.runs = runs.as_mut_ptr() as u64;
            // SAFETY: the kernel writes to `scan`, and to as many of `runs` as that allows.
            let count = unsafe { libc::ioctl(self.0.as_raw_fd(), PAGEMAP_SCAN, &raw mut scan) };
            let count = usize::try_from(count).map_err(|_| io::Error::last_os_error())?;
            runs[..count].iter().for_each(|[start, end, kind]| take(*start..*end, *kind));
            // Some kernels name an earlier place than the end of their last run.
            let stopped_at = runs[..count].last().map_or(0, |run| run[1]).max(scan.stopped_at);
            if stopped_at <= scan.start {
                return Err(io::ErrorKind::UnexpectedEof.into());
            }
            scan.start = stopped_at;
        }
        Ok(())
    }
}
