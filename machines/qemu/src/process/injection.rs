//! Has QEMU make the system calls on its memory that no other process may make for it.
#![allow(unsafe_code)]

use std::io::{self, Error};
use std::os::fd::OwnedFd;

use rustix::process::{Pid, PidfdFlags, PidfdGetfdFlags, pidfd_getfd, pidfd_open};

/// Any user may have one of this kind.
const USER_MODE_ONLY: u64 = 1;
const AT_A_CALL: i32 = libc::SIGTRAP | 0x80;
const CALL_INSTRUCTION_BYTES: u64 = 2;

/// `pid` is a child that has just started, and keeps nothing of this. It fails where tracing is not
/// allowed.
pub fn userfaultfd_of(pid: u32) -> io::Result<OwnedFd> {
    let pid = Pid::from_raw(pid as i32).ok_or(io::ErrorKind::NotFound)?;
    let (process, traced) = (pidfd_open(pid, PidfdFlags::empty())?, Traced::seize(pid)?);
    let flags = libc::O_CLOEXEC as u64 | USER_MODE_ONLY;
    let number = traced.call(libc::SYS_userfaultfd, [flags, 0, 0])?;
    let ours = pidfd_getfd(&process, number as i32, PidfdGetfdFlags::empty());
    traced.call(libc::SYS_close, [number, 0, 0])?;
    Ok(ours?)
}

/// Makes huge pages of these bytes. The `thread` stands still meanwhile. Another process would need a
/// capability for it.
pub fn collapse(thread: u32, address: u64, bytes: u64) -> io::Result<()> {
    let traced = Traced::seize(Pid::from_raw(thread as i32).ok_or(io::ErrorKind::NotFound)?)?;
    traced.call(libc::SYS_madvise, [address, bytes, libc::MADV_COLLAPSE as u64]).map(drop)
}

struct Traced(Pid);

impl Traced {
    fn seize(thread: Pid) -> io::Result<Self> {
        let traced = Self(thread);
        traced.ask(libc::PTRACE_SEIZE, libc::PTRACE_O_TRACESYSGOOD as usize)?;
        traced.ask(libc::PTRACE_INTERRUPT, 0)?;
        traced.await_stop().map(|_| traced)
    }

    /// Has it make this call before its next own.
    fn call(&self, number: i64, [rdi, rsi, rdx]: [u64; 3]) -> io::Result<u64> {
        let own = self.run_to_call()?;
        self.set(libc::user_regs_struct { orig_rax: number as u64, rdi, rsi, rdx, ..own })?;
        let result = self.run_to_call()?.rax;
        let rip = own.rip - CALL_INSTRUCTION_BYTES;
        self.set(libc::user_regs_struct { rip, rax: own.orig_rax, orig_rax: u64::MAX, ..own })?;
        match result as i64 {
            error @ ..0 => Err(Error::from_raw_os_error(-error as i32)),
            _ => Ok(result),
        }
    }

    /// To the next entry to a call, or return from one. Each other pass delivers a signal.
    fn run_to_call(&self) -> io::Result<libc::user_regs_struct> {
        let mut signal = 0;
        while signal != AT_A_CALL {
            self.ask(libc::PTRACE_SYSCALL, signal as usize)?;
            signal = self.await_stop()?;
        }
        // SAFETY: it is plain data.
        let mut registers: libc::user_regs_struct = unsafe { std::mem::zeroed() };
        self.ask(libc::PTRACE_GETREGS, &raw mut registers as usize).map(|()| registers)
    }

    fn set(&self, registers: libc::user_regs_struct) -> io::Result<()> {
        self.ask(libc::PTRACE_SETREGS, &raw const registers as usize)
    }

    /// Returns the signal, or 0 if it has stopped only for us. A child that ends is left to be reaped.
    fn await_stop(&self) -> io::Result<i32> {
        use rustix::process::{WaitId, WaitIdOptions as Options, waitid};
        let options = Options::STOPPED | Options::EXITED | Options::NOWAIT;
        let status = rustix::io::retry_on_intr(|| waitid(WaitId::Pid(self.0), options))?;
        match status.and_then(|it| it.trapping_signal()) {
            Some(signal @ ..256) => Ok(signal),
            Some(_) => Ok(0),
            None => Err(Error::other("QEMU has ended")),
        }
    }

    fn ask(&self, request: libc::c_uint, data: usize) -> io::Result<()> {
        // SAFETY: `data` is a number, or the address of registers that outlive the call.
        match unsafe { libc::ptrace(request, self.0.as_raw_pid(), 0usize, data) } {
            -1 => Err(Error::last_os_error()),
            _ => Ok(()),
        }
    }
}

impl Drop for Traced {
    fn drop(&mut self) {
        // It fails only if the child was not traced, or has ended.
        let _ = self.ask(libc::PTRACE_DETACH, 0);
    }
}
