//! A QEMU's `userfaultfd`, with which the kernel notes writes to its RAM.
#![allow(unsafe_code)]

use std::io;
use std::os::fd::{AsRawFd, OwnedFd};
use std::sync::Arc;

use parking_lot::Mutex;

use super::injection::userfaultfd_of;

const UFFDIO_API: libc::Ioctl = 0xc018_aa3f_u32 as _;
const API_VERSION: u64 = 0xaa;
/// A write goes on at once, and waits for nobody.
const PROTECT_ASYNCHRONOUSLY: u64 = 1 << 15;

pub struct Faults {
    descriptor: OwnedFd,
    /// Until the last stream's log has ended.
    pub turn: Mutex<()>,
}

impl Faults {
    /// For a QEMU that has just been started. None if the kernel does not allow it.
    pub fn of(pid: u32) -> Option<Arc<Self>> {
        let faults = Self { descriptor: userfaultfd_of(pid).ok()?, turn: Mutex::default() };
        faults.ask(UFFDIO_API, &mut [API_VERSION, PROTECT_ASYNCHRONOUSLY, 0]).ok()?;
        Some(faults.into())
    }

    pub fn ask(&self, request: libc::Ioctl, words: &mut [u64]) -> io::Result<()> {
        // SAFETY: each caller gives as many words as its request takes.
        match unsafe { libc::ioctl(self.descriptor.as_raw_fd(), request, words.as_mut_ptr()) } {
            -1 => Err(io::Error::last_os_error()),
            _ => Ok(()),
        }
    }
}
