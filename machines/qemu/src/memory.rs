//! Reads a VM's RAM from QEMU's own memory, which trusts neither its log nor its stream.

use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use serde_json::json;
use stillpoint_api::Accelerator;
use stillpoint_priority::Role;
use stillpoint_supervisor::server::thread;
use twox_hash::XxHash3_64;

use crate::qmp::Qmp;

pub const CHUNK_BYTES: u64 = 256 << 10;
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
}

impl Ram {
    pub fn find(qmp: &mut Qmp, pid: u32, bytes: u64, accelerator: Accelerator) -> io::Result<Self> {
        let answer = qmp.call("human-monitor-command", json!({"command-line": "gpa2hva 0"}))?;
        let answer = answer.as_str().unwrap_or_default().trim();
        let start = answer.rsplit_once(" is 0x").and_then(|it| u64::from_str_radix(it.1, 16).ok());
        let start = start.ok_or_else(|| io::Error::other(format!("QEMU says: {answer}")))?;
        let is_emulated = accelerator == Accelerator::Tcg;
        let process = File::open(format!("/proc/{pid}/mem")).into();
        Ok(Self { pid, process, start, bytes, is_emulated })
    }

    pub fn read_at(&self, offset: u64, bytes: &mut [u8]) -> io::Result<()> {
        let process = (*self.process).as_ref().map_err(|cause| io::Error::from(cause.kind()))?;
        process.read_exact_at(bytes, self.start + offset)
    }

    /// Copies once, where the file copies twice.
    #[allow(unsafe_code)]
    pub fn read_chunk(&self, offset: u64, bytes: &mut [u8]) -> io::Result<()> {
        let ours = libc::iovec { iov_base: bytes.as_mut_ptr().cast(), iov_len: bytes.len() };
        let theirs = libc::iovec { iov_base: (self.start + offset) as *mut _, ..ours };
        // SAFETY: the kernel writes only to `bytes`, and checks the other address.
        let length = unsafe { libc::process_vm_readv(self.pid as i32, &ours, 1, &theirs, 1, 0) };
        if length == bytes.len() as isize { Ok(()) } else { self.read_at(offset, bytes) }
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
