//! Reaches a VM's RAM in QEMU's own memory, which trusts neither its log nor its stream.
#![allow(unsafe_code)]

use std::collections::BTreeMap;
use std::fs::File;
use std::io;
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use serde_json::json;
use stillpoint_api::Accelerator;
use stillpoint_machine::{PAGE_BYTES, PageNumber};
use stillpoint_priority::Role;
use stillpoint_supervisor::server::thread;
use twox_hash::XxHash3_64;

use super::faults::Faults;
use super::page_map::PageMap;
use super::qmp::Qmp;
use super::trap::Trap;

pub const CHUNK_BYTES: u64 = 256 << 10;
/// A PC has no room for more.
const MOST_FLASH_BYTES: u64 = 8 << 20;
const MOST_THREADS: u64 = 8;
const BYTES_A_THREAD: u64 = 32 << 20;

#[derive(Clone)]
pub struct Ram {
    pid: u32,
    /// Some kernels let nobody read another process, and the VM can run all the same.
    process: Arc<io::Result<File>>,
    /// QEMU keeps all of it in one mapping, even what the guest sees above a hole.
    start: u64,
    pub bytes: u64,
    /// QEMU's translated code writes it, and not the processor.
    pub is_emulated: bool,
    pub trap: Option<Arc<Trap>>,
    pub faults: Option<Arc<Faults>>,
    /// QEMU zeroes the pages that the guest reports as free, and does not log that.
    pub is_reported: bool,
    /// Where QEMU has UEFI's variables.
    flash: Option<Range<u64>>,
}

/// Each of QEMU's blocks of guest memory, with its addresses.
pub fn blocks(qmp: &mut Qmp) -> io::Result<BTreeMap<String, Range<u64>>> {
    let table = qmp.call("human-monitor-command", json!({"command-line": "info ramblock"}))?;
    let block = |line: &str| {
        let words = line.split_whitespace();
        let mut numbers =
            words.clone().filter_map(|it| u64::from_str_radix(it.strip_prefix("0x")?, 16).ok());
        let (bytes, start) = (numbers.nth(1)?, numbers.nth(1)?);
        Some((words.take(1).collect(), start..start.checked_add(bytes)?))
    };
    Ok(table.as_str().unwrap_or_default().lines().filter_map(block).collect())
}

impl Ram {
    pub fn find(qmp: &mut Qmp, pid: u32, bytes: u64, accelerator: Accelerator) -> io::Result<Self> {
        let answer = qmp.call("human-monitor-command", json!({"command-line": "gpa2hva 0"}))?;
        let answer = answer.as_str().unwrap_or_default().trim();
        let start = answer.rsplit_once(" is 0x").and_then(|it| u64::from_str_radix(it.1, 16).ok());
        let start = start.ok_or_else(|| io::Error::other(format!("QEMU says: {answer}")))?;
        let is_emulated = accelerator == Accelerator::Tcg;
        let process = File::open(format!("/proc/{pid}/mem")).into();
        Ok(Self {
            pid,
            process,
            start,
            bytes,
            is_emulated,
            trap: None,
            faults: None,
            is_reported: false,
            flash: None,
        })
    }

    pub fn find_flash(&mut self, qmp: &mut Qmp) -> io::Result<()> {
        let flash = blocks(qmp)?.remove(crate::process::flash::BLOCK);
        let flash = flash.filter(|it| it.end - it.start <= MOST_FLASH_BYTES);
        self.flash = Some(flash.ok_or_else(|| io::Error::other("QEMU shows no flash"))?);
        Ok(())
    }

    /// UEFI's variables, as a memory of their own.
    pub fn flash(&self) -> Option<Self> {
        let Range { start, end } = self.flash.clone()?;
        let (trap, faults, flash) = Default::default();
        Some(Self { start, bytes: end - start, trap, faults, flash, ..self.clone() })
    }

    pub fn read_all(&self) -> io::Result<Vec<u8>> {
        let mut content = vec![0; self.bytes as usize];
        self.read_chunk(0, &mut content).map(|()| content)
    }

    pub fn write_all(&self, content: &[u8]) -> io::Result<()> {
        self.write_pages(&Vec::from_iter(0..(content.len() / PAGE_BYTES) as PageNumber), content)
    }

    pub fn read_at(&self, offset: u64, bytes: &mut [u8]) -> io::Result<()> {
        let process = (*self.process).as_ref().map_err(|cause| io::Error::from(cause.kind()))?;
        process.read_exact_at(bytes, self.start + offset)
    }

    /// Copies once, where the file copies twice.
    pub fn read_chunk(&self, offset: u64, bytes: &mut [u8]) -> io::Result<()> {
        let start = self.start + offset;
        let read =
            self.read_process(std::slice::from_ref(&(start..start + bytes.len() as u64)), bytes);
        read.or_else(|_| self.read_at(offset, bytes))
    }

    pub fn read_pages(&self, pages: &[PageNumber], bytes: &mut [u8]) -> io::Result<()> {
        self.read_process(&self.runs(pages), bytes)
    }

    /// Behind QEMU's back, so only before it has run its guest.
    pub fn write_pages(&self, pages: &[PageNumber], bytes: &[u8]) -> io::Result<()> {
        let (ours, theirs) = (part(bytes.as_ptr() as u64, bytes.len()), parts(&self.runs(pages)));
        // SAFETY: the kernel only reads our bytes, and checks the other addresses.
        whole(bytes.len(), unsafe {
            libc::process_vm_writev(
                self.pid as i32,
                &ours,
                1,
                theirs.as_ptr(),
                theirs.len() as _,
                0,
            )
        })
    }

    /// Fills `bytes` from these addresses of QEMU's, in RAM or not.
    pub fn read_process(&self, addresses: &[Range<u64>], bytes: &mut [u8]) -> io::Result<()> {
        let (ours, theirs) = (part(bytes.as_mut_ptr() as u64, bytes.len()), parts(addresses));
        // SAFETY: the kernel writes only to `bytes`, and checks the other addresses.
        whole(bytes.len(), unsafe {
            libc::process_vm_readv(self.pid as i32, &ours, 1, theirs.as_ptr(), theirs.len() as _, 0)
        })
    }

    /// Whether the kernel lets this process copy pages. It checks that before any address.
    pub fn is_reachable(&self) -> bool {
        let read = self.read_process(std::slice::from_ref(&(0..1)), &mut [0]);
        read.is_err_and(|cause| cause.raw_os_error() == Some(libc::EFAULT))
    }

    /// None if the address is not in RAM.
    pub fn offset_of(&self, address: u64) -> Option<u64> {
        address.checked_sub(self.start).filter(|offset| *offset < self.bytes)
    }

    pub fn start(&self) -> u64 {
        self.start
    }

    pub fn page_map(&self) -> io::Result<PageMap> {
        PageMap::open(self.pid, self.start)
    }

    fn runs(&self, pages: &[PageNumber]) -> Vec<Range<u64>> {
        let address = |page: PageNumber| self.start + u64::from(page) * PAGE_BYTES as u64;
        let runs = pages.chunk_by(|page, next| page + 1 == *next);
        runs.map(|run| address(run[0])..address(run[0]) + (run.len() * PAGE_BYTES) as u64).collect()
    }

    #[cfg(test)]
    pub fn of_own(bytes: &[u8]) -> Self {
        let (pid, process) = (std::process::id(), File::open("/proc/self/mem").into());
        let (start, bytes) = (bytes.as_ptr() as u64, bytes.len() as u64);
        Self {
            pid,
            process,
            start,
            bytes,
            is_emulated: true,
            trap: None,
            faults: None,
            is_reported: false,
            flash: None,
        }
    }

    /// How many threads should read it.
    pub fn readers(&self) -> u64 {
        let cores = std::thread::available_parallelism().map_or(1, |it| it.get() as u64);
        (self.bytes / BYTES_A_THREAD).clamp(1, MOST_THREADS.min(cores))
    }

    /// The wrapping sum of each chunk's hash, which is seeded with its place.
    pub fn sum(&self) -> io::Result<u64> {
        let next = AtomicU64::new(0);
        let share = || {
            let (mut sum, mut buffer) = (0u64, vec![0; CHUNK_BYTES as usize]);
            while let offset = next.fetch_add(CHUNK_BYTES, Relaxed)
                && offset < self.bytes
            {
                let chunk = &mut buffer[..CHUNK_BYTES.min(self.bytes - offset) as usize];
                self.read_chunk(offset, chunk)?;
                sum = sum.wrapping_add(XxHash3_64::oneshot_with_seed(offset, chunk));
            }
            Ok(sum)
        };
        std::thread::scope(|scope| {
            let help = || (Role::Bulk.assume(), share()).1;
            // With fewer helpers it is only slower.
            let helpers: Vec<_> = (1..self.readers())
                .flat_map(|_| thread("helper").spawn_scoped(scope, help))
                .collect();
            helpers.into_iter().try_fold(share()?, |sum, helper| {
                let part: io::Result<u64> = helper.join().expect("a helper does not panic");
                Ok(sum.wrapping_add(part?))
            })
        })
    }
}

fn part(address: u64, iov_len: usize) -> libc::iovec {
    libc::iovec { iov_base: address as *mut _, iov_len }
}

fn parts(addresses: &[Range<u64>]) -> Vec<libc::iovec> {
    addresses.iter().map(|it| part(it.start, (it.end - it.start) as usize)).collect()
}

fn whole(wanted: usize, copied: isize) -> io::Result<()> {
    match copied {
        -1 => Err(io::Error::last_os_error()),
        _ if copied as usize == wanted => Ok(()),
        _ => Err(io::ErrorKind::UnexpectedEof.into()),
    }
}
