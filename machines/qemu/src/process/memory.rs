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
use stillpoint_machine::PAGE_BYTES;
use stillpoint_machine::tracker::PageBuffer;
use stillpoint_priority::Role;
use stillpoint_supervisor::server::thread;
use twox_hash::XxHash3_64;

use super::faults::Faults;
use super::qmp::Qmp;

pub const CHUNK_BYTES: u64 = 256 << 10;
/// A PC has no room for more.
const MOST_FLASH_BYTES: u64 = 8 << 20;
const FEW_THREADS: u64 = 8;
const MOST_THREADS: u64 = 32;
/// What each thread must have to read: up to a few, and beyond.
const BYTES_A_THREAD: (u64, u64) = (32 << 20, 512 << 20);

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
    pub faults: Option<Arc<Faults>>,
    /// Where QEMU has UEFI's variables.
    flash: Option<Range<u64>>,
}

/// Each of QEMU's blocks of guest memory, with its addresses.
pub fn blocks(qmp: &mut Qmp) -> io::Result<BTreeMap<String, Range<u64>>> {
    let place = |it: super::blocks::Block| (it.name, it.address..it.address + it.used_bytes);
    Ok(super::blocks::list(qmp)?.into_iter().map(place).collect())
}

impl Ram {
    pub fn find(qmp: &mut Qmp, pid: u32, bytes: u64, accelerator: Accelerator) -> io::Result<Self> {
        let answer = qmp.call("human-monitor-command", json!({"command-line": "gpa2hva 0"}))?;
        let answer = answer.as_str().unwrap_or_default().trim();
        let start = answer.rsplit_once(" is 0x").and_then(|it| u64::from_str_radix(it.1, 16).ok());
        let start = start.ok_or_else(|| io::Error::other(format!("QEMU says: {answer}")))?;
        let is_emulated = accelerator == Accelerator::Tcg;
        let process =
            File::options().read(true).write(true).open(format!("/proc/{pid}/mem")).into();
        Ok(Self { pid, process, start, bytes, is_emulated, faults: None, flash: None })
    }

    /// As much RAM in another's QEMU, to be read.
    pub fn in_process(&self, pid: u32, start: u64) -> Self {
        let process = File::open(format!("/proc/{pid}/mem")).into();
        Self { pid, process, start, faults: None, flash: None, ..*self }
    }

    /// Fails once the process has ended, even if another has its id.
    pub fn check_lives(&self) -> io::Result<()> {
        self.file()?.read_exact_at(&mut [0], self.start)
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
        let (faults, flash) = Default::default();
        Some(Self { start, bytes: end - start, faults, flash, ..self.clone() })
    }

    pub fn read_all(&self) -> io::Result<Vec<u8>> {
        let mut content = vec![0; self.bytes as usize];
        self.read_chunk(0, &mut content).map(|()| content)
    }

    pub fn write_all(&self, content: &[u8]) -> io::Result<()> {
        self.write_runs(
            std::slice::from_ref(&(self.start..self.start + content.len() as u64)),
            content,
        )
    }

    pub fn read_chunk(&self, offset: u64, bytes: &mut [u8]) -> io::Result<()> {
        let start = self.start + offset;
        self.read_runs(std::slice::from_ref(&(start..start + bytes.len() as u64)), bytes)
    }

    /// Fills `bytes` from these addresses. The file copies twice, so it is only the fallback.
    pub fn read_runs(&self, runs: &[Range<u64>], bytes: &mut [u8]) -> io::Result<()> {
        self.read_process(runs, bytes).or_else(|_| {
            places(runs).try_for_each(|(at, part)| self.file()?.read_exact_at(&mut bytes[part], at))
        })
    }

    /// Behind QEMU's back, so only before it has run its guest.
    pub fn write_runs(&self, runs: &[Range<u64>], bytes: &[u8]) -> io::Result<()> {
        self.write_process(runs, bytes).or_else(|_| {
            places(runs).try_for_each(|(at, part)| self.file()?.write_all_at(&bytes[part], at))
        })
    }

    fn file(&self) -> io::Result<&File> {
        (*self.process).as_ref().map_err(|cause| cause.kind().into())
    }

    fn write_process(&self, addresses: &[Range<u64>], bytes: &[u8]) -> io::Result<()> {
        let (ours, theirs) = (part(bytes.as_ptr() as u64, bytes.len()), parts(addresses));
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

    pub fn read_process(&self, addresses: &[Range<u64>], bytes: &mut [u8]) -> io::Result<()> {
        let (ours, theirs) = (part(bytes.as_mut_ptr() as u64, bytes.len()), parts(addresses));
        // SAFETY: the kernel writes only to `bytes`, and checks the other addresses.
        whole(bytes.len(), unsafe {
            libc::process_vm_readv(self.pid as i32, &ours, 1, theirs.as_ptr(), theirs.len() as _, 0)
        })
    }

    pub fn pid(&self) -> u32 {
        self.pid
    }

    pub fn start(&self) -> u64 {
        self.start
    }

    #[cfg(test)]
    pub fn of_own(bytes: &[u8]) -> Self {
        let (pid, process) = (std::process::id(), File::open("/proc/self/mem").into());
        let (start, bytes) = (bytes.as_ptr() as u64, bytes.len() as u64);
        Self { pid, process, start, bytes, is_emulated: true, faults: None, flash: None }
    }

    /// How many threads should read it.
    pub fn readers(&self) -> usize {
        let cores = std::thread::available_parallelism().map_or(1, |it| it.get() as u64);
        let few = (self.bytes / BYTES_A_THREAD.0).clamp(1, FEW_THREADS.min(cores));
        // As for a copy's streams, the guests keep some cores.
        few.max((self.bytes / BYTES_A_THREAD.1).min(cores * 5 / 8).min(MOST_THREADS)) as usize
    }

    /// The wrapping sum of each chunk's hash, which is seeded with its place.
    pub fn sum(&self) -> io::Result<u64> {
        let next = AtomicU64::new(0);
        let share = || {
            let (mut sum, mut buffer) = (0u64, PageBuffer::new(CHUNK_BYTES as usize / PAGE_BYTES));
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

/// Each run's address, and its place among the bytes of all.
fn places(runs: &[Range<u64>]) -> impl Iterator<Item = (u64, Range<usize>)> {
    runs.iter().scan(0, |end, run| {
        let start = std::mem::replace(end, *end + (run.end - run.start) as usize);
        Some((run.start, start..*end))
    })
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
