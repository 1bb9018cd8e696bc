//! Keeps QEMU's vCPU threads off their cores, as a debugger would.
//!
//! QEMU still takes its guest for running. So it flushes no disk and stops no clock,
//! both of which its own `stop` would do. And a release never runs a vCPU that QEMU has stopped.

use std::io;
use std::ops::Range;
use std::ptr::null_mut;
use std::time::Duration;

use libc::{c_int, c_void, pid_t};
use serde_json::json;

use super::qmp::Qmp;
use super::workers::Sleep;

const KVM_RUN: u32 = 0xae80;
/// For how long a vCPU that is in a bad place may run on. It doubles while none gets further.
const RESTS: (Duration, Duration) = (Duration::from_micros(20), Duration::from_millis(32));

#[derive(Clone)]
pub struct Vcpus {
    qemu: pid_t,
    threads: Vec<pid_t>,
    /// Where the emulator puts the code into which it translates the guest's.
    generated: Vec<Range<u64>>,
}

/// Dropping it releases them. The kernel does that too, if the holding thread ends.
pub struct Held(Vec<pid_t>);

/// One that has stopped, with the signal that it is owed. Dropping it releases it.
pub struct Parked(pid_t, c_int);

impl Vcpus {
    /// None if the kernel does not let this process trace its child.
    pub fn find(qmp: &mut Qmp, qemu: u32) -> io::Result<Option<Self>> {
        let listed = qmp.call("query-cpus-fast", json!({}))?;
        let ids = listed.as_array().into_iter().flatten().filter_map(|it| it["thread-id"].as_i64());
        let threads: Vec<_> = ids.filter_map(|id| id.try_into().ok()).collect();
        let (first, generated) = (threads.iter().copied().take(1).collect(), generated_code(qemu));
        let first = Self { qemu: qemu as pid_t, threads: first, generated };
        Ok(first.hold().is_some().then_some(Self { threads, ..first }))
    }

    /// QEMU's `stop` waits until each has had a core, even one that is idle.
    pub fn hasten(&self, hastens: bool) {
        let own = self.threads.iter().filter(|thread| is_thread_of(self.qemu, **thread));
        own.for_each(|thread| stillpoint_priority::hasten(*thread as u32, hastens));
    }

    /// None if no thread could be held. Each stops as soon as it has a core.
    pub fn hold(&self) -> Option<Held> {
        Some(Held(self.interrupt(&self.threads))).filter(|held| !held.0.is_empty())
    }

    /// Holds each where it has none of QEMU's locks, and is not on its way to a device.
    ///
    /// Each pass catches all that are left, and lets those run on that are elsewhere.
    pub fn park(&self, gives_up: &dyn Fn() -> bool) -> Option<Vec<Parked>> {
        let (mut parked, mut last_places, mut rest) = (Vec::<Parked>::new(), Vec::new(), RESTS.0);
        let is_left = |thread: &pid_t, parked: &[Parked]| {
            parked.iter().all(|it| it.0 != *thread) && is_thread_of(self.qemu, *thread)
        };
        loop {
            let left = self.threads.iter().copied().filter(|it| is_left(it, &parked));
            let (left, mut places) = (Vec::from_iter(left), Vec::new());
            for caught in self.interrupt(&left).into_iter().filter_map(Parked::await_stop) {
                match caught.registers() {
                    Some(registers) if self.is_safe(&registers) => parked.push(caught),
                    other => places.extend(other.map(|it| (it.rip, it.rsp, it.rax))),
                }
            }
            if !left.iter().any(|thread| is_left(thread, &parked)) {
                return Some(parked);
            } else if gives_up() {
                return None;
            }
            rest = if places == last_places { 2 * rest } else { RESTS.0 };
            if rest > RESTS.1 {
                // They may be waiting for one that is parked.
                (parked, rest) = (Vec::new(), RESTS.0);
            }
            last_places = places;
            std::thread::sleep(rest);
        }
    }

    fn is_safe(&self, registers: &libc::user_regs_struct) -> bool {
        let libc::user_regs_struct { orig_rax, rax, rsi, rip, .. } = *registers;
        match orig_rax as i64 {
            -1 => self.generated.iter().any(|code| code.contains(&rip)),
            // With another result, KVM has left an access to a device to this thread.
            libc::SYS_ioctl => rsi as u32 == KVM_RUN && rax as i64 == -i64::from(libc::EINTR),
            call => Sleep::in_call(call, rsi) == Some(Sleep::Condition),
        }
    }

    /// Returns those that will stop.
    fn interrupt(&self, threads: &[pid_t]) -> Vec<pid_t> {
        let seize = |thread: &pid_t| {
            // QEMU named it, and its number may have passed to another process since.
            is_thread_of(self.qemu, *thread) && trace(Request::Seize, *thread, 0)
        };
        let seized = Vec::from_iter(threads.iter().copied().filter(seize));
        seized.iter().for_each(|thread| _ = trace(Request::Interrupt, *thread, 0));
        seized
    }
}

/// The mappings that can be executed, and are no program's file.
fn generated_code(qemu: u32) -> Vec<Range<u64>> {
    let maps = std::fs::read_to_string(format!("/proc/{qemu}/maps")).unwrap_or_default();
    let code = |line: &str| {
        let mut words = line.split_whitespace();
        let ((start, end), rights) = (words.next()?.split_once('-')?, words.next()?);
        let is_generated = rights.contains('x') && words.nth(3).is_none_or(|it| it.contains("tcg"));
        let address = |digits| u64::from_str_radix(digits, 16).ok();
        is_generated.then_some(address(start)?..address(end)?)
    };
    maps.lines().filter_map(code).collect()
}

impl Parked {
    /// None if the thread has ended.
    fn await_stop(thread: pid_t) -> Option<Self> {
        wait(thread, 0).flatten().map(|signal| Self(thread, signal))
    }

    #[allow(unsafe_code)]
    fn registers(&self) -> Option<libc::user_regs_struct> {
        // SAFETY: it is plain data, and the kernel writes only to it.
        unsafe {
            let (mut registers, none) = (std::mem::zeroed(), null_mut::<c_void>());
            let result = libc::ptrace(libc::PTRACE_GETREGS, self.0, none, &raw mut registers);
            (result == 0).then_some(registers)
        }
    }
}

impl Drop for Parked {
    fn drop(&mut self) {
        _ = trace(Request::Detach, self.0, self.1) || release(self.0, 0);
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
fn release(thread: pid_t, flags: c_int) -> bool {
    match wait(thread, flags) {
        None => false,
        // One that has been killed meanwhile must be waited for, or QEMU never ends.
        Some(Some(signal)) => trace(Request::Detach, thread, signal) || release(thread, flags),
        Some(None) => true,
    }
}

/// None if the thread still runs. One that has stopped has a signal, and one that is gone has none.
#[allow(unsafe_code)]
fn wait(thread: pid_t, flags: c_int) -> Option<Option<c_int>> {
    let mut status = 0;
    // SAFETY: the kernel writes only to `status`.
    match unsafe { libc::waitpid(thread, &mut status, flags | libc::__WALL) } {
        0 => None,
        -1 if io::Error::last_os_error().kind() == io::ErrorKind::Interrupted => {
            wait(thread, flags)
        }
        // It may have stopped for one of QEMU's own signals, which must still arrive.
        1.. if libc::WIFSTOPPED(status) => {
            Some(Some(if status >> 16 == 0 { libc::WSTOPSIG(status) } else { 0 }))
        }
        _ => Some(None),
    }
}
