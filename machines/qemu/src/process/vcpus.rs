//! Keeps QEMU's vCPU threads off their cores, as a debugger would.
//!
//! QEMU still takes its guest for running. So it flushes no disk and stops no clock,
//! both of which its own `stop` would do. And a release never runs a vCPU that QEMU has stopped.

use std::io;
use std::ptr::null_mut;

use libc::{c_int, c_void, pid_t};
use serde_json::json;

use super::qmp::Qmp;

#[derive(Clone)]
pub struct Vcpus {
    qemu: pid_t,
    threads: Vec<pid_t>,
}

/// Dropping it releases them. The kernel does that too, if the holding thread ends.
pub struct Held(Vec<pid_t>);

impl Vcpus {
    /// None if the kernel does not let this process trace its child.
    pub fn find(qmp: &mut Qmp, qemu: u32) -> io::Result<Option<Self>> {
        let listed = qmp.call("query-cpus-fast", json!({}))?;
        let ids = listed.as_array().into_iter().flatten().filter_map(|it| it["thread-id"].as_i64());
        let threads: Vec<_> = ids.filter_map(|id| id.try_into().ok()).collect();
        let first =
            Self { qemu: qemu as pid_t, threads: threads.iter().copied().take(1).collect() };
        Ok(first.hold().is_some().then_some(Self { threads, ..first }))
    }

    /// QEMU's `stop` waits until each has had a core, even one that is idle.
    pub fn hasten(&self, hastens: bool) {
        let own = self.threads.iter().filter(|thread| is_thread_of(self.qemu, **thread));
        own.for_each(|thread| stillpoint_priority::hasten(*thread as u32, hastens));
    }

    /// None if no thread could be held. Each stops as soon as it has a core.
    pub fn hold(&self) -> Option<Held> {
        let seize = |thread: &pid_t| {
            // QEMU named it, and its number may have passed to another process since.
            is_thread_of(self.qemu, *thread) && trace(Request::Seize, *thread, 0)
        };
        let held = Held(self.threads.iter().copied().filter(seize).collect());
        held.0.iter().for_each(|thread| _ = trace(Request::Interrupt, *thread, 0));
        Some(held).filter(|held| !held.0.is_empty())
    }
}

impl Drop for Held {
    fn drop(&mut self) {
        // Only one that has stopped can be released, and a late one must not keep the others.
        self.0.retain(|thread| !release(*thread, libc::WNOHANG));
        self.0.iter().for_each(|thread| _ = release(*thread, 0));
    }
}

enum Request {
    Seize,
    Interrupt,
    Detach,
}

#[allow(unsafe_code)]
fn trace(request: Request, thread: pid_t, signal: c_int) -> bool {
    let request = match request {
        Request::Seize => libc::PTRACE_SEIZE,
        Request::Interrupt => libc::PTRACE_INTERRUPT,
        Request::Detach => libc::PTRACE_DETACH,
    };
    // SAFETY: none of these requests reads or writes memory.
    unsafe { libc::ptrace(request, thread, null_mut::<c_void>(), signal as libc::c_long) == 0 }
}

#[allow(unsafe_code)]
fn is_thread_of(process: pid_t, thread: pid_t) -> bool {
    // SAFETY: it takes no pointer, and signal 0 is not sent.
    thread != process && unsafe { libc::syscall(libc::SYS_tgkill, process, thread, 0) == 0 }
}

/// Returns whether the thread is free, or gone.
#[allow(unsafe_code)]
fn release(thread: pid_t, flags: c_int) -> bool {
    let mut status = 0;
    // SAFETY: the kernel writes only to `status`.
    match unsafe { libc::waitpid(thread, &mut status, flags | libc::__WALL) } {
        0 => false,
        -1 if io::Error::last_os_error().kind() == io::ErrorKind::Interrupted => {
            release(thread, flags)
        }
        1.. if libc::WIFSTOPPED(status) => {
            // It may have stopped for one of QEMU's own signals, which must still arrive.
            let signal = if status >> 16 == 0 { libc::WSTOPSIG(status) } else { 0 };
            // One that has been killed meanwhile must be waited for, or QEMU never ends.
            trace(Request::Detach, thread, signal) || release(thread, flags)
        }
        _ => true,
    }
}
