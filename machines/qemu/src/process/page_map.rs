//! Asks the kernel what it knows of the pages of a VM's RAM.
#![allow(unsafe_code)]

use std::fs::File;
use std::io;
use std::ops::Range;
use std::os::fd::AsRawFd;

const PAGEMAP_SCAN: libc::Ioctl = 0xc060_6610_u32 as _;
/// It fails, rather than find nothing, if the kernel logs no writes there.
const PROTECT_AGAIN: u64 = 0b11;

const WRITTEN: u64 = 1 << 1;
const PRESENT_OR_SWAPPED: u64 = 0b11 << 3;
const SHARED_ZEROS: u64 = 1 << 5;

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

pub struct PageMap {
    file: File,
    start: u64,
}

impl PageMap {
    /// Offsets count from the address `start`.
    pub fn open(pid: u32, start: u64) -> io::Result<Self> {
        Ok(Self { file: File::open(format!("/proc/{pid}/pagemap"))?, start })
    }

    /// The pages that may not be zero.
    pub fn touched(&self, offsets: Range<u64>) -> io::Result<Vec<Range<u64>>> {
        self.scan(offsets, 0, 0)
    }

    /// Those of them that were written since the last call.
    pub fn take_written(&self, offsets: Range<u64>) -> io::Result<Vec<Range<u64>>> {
        self.scan(offsets, PROTECT_AGAIN, WRITTEN)
    }

    /// Each pass gets further.
    fn scan(&self, offsets: Range<u64>, flags: u64, all_of: u64) -> io::Result<Vec<Range<u64>>> {
        let (mut found, mut runs) = (Vec::new(), [[0u64; 3]; 256]);
        let mut scan = Scan {
            size: size_of::<Scan>() as u64,
            flags,
            start: self.start + offsets.start,
            end: self.start + offsets.end,
            most_runs: runs.len() as u64,
            inverted: SHARED_ZEROS,
            all_of: all_of | SHARED_ZEROS,
            any_of: PRESENT_OR_SWAPPED,
            reported: WRITTEN,
            ..Scan::default()
        };
        while scan.start < scan.end {
            scan.runs = runs.as_mut_ptr() as u64;
            // SAFETY: the kernel writes to `scan`, and to as many of `runs` as that allows.
            let count = unsafe { libc::ioctl(self.file.as_raw_fd(), PAGEMAP_SCAN, &raw mut scan) };
            let count = usize::try_from(count).map_err(|_| io::Error::last_os_error())?;
            found.extend(runs[..count].iter().map(|run| run[0] - self.start..run[1] - self.start));
            if scan.stopped_at <= scan.start {
                return Err(io::ErrorKind::UnexpectedEof.into());
            }
            scan.start = scan.stopped_at;
        }
        Ok(found)
    }
}
