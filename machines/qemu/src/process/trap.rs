//! Lets the supervisor judge QEMU's changes to one file before they are made.
//!
//! A seccomp filter can tell a descriptor only by its number. So QEMU can neither free that file's
//! number nor exchange it for another.
#![allow(unsafe_code)]

use std::io::{self, Error, IoSlice};
use std::mem::{MaybeUninit, offset_of};
use std::os::fd::{AsFd, AsRawFd, FromRawFd, OwnedFd, RawFd};
use std::os::unix::net::UnixStream;
use std::sync::Arc;

use libc::{SECCOMP_RET_ALLOW, SECCOMP_RET_ERRNO, SECCOMP_RET_USER_NOTIF, sock_filter};
use parking_lot::Mutex;
use rustix::event::{PollFd, PollFlags, poll};
use rustix::net::{SendAncillaryBuffer, SendAncillaryMessage, SendFlags, sendmsg};
use stillpoint_priority::Role;
use stillpoint_supervisor::frame::Inbox;
use stillpoint_supervisor::server::thread;

/// The two threads take turns on one core, so neither waits for the other to be woken.
const WAKE_ON_THE_SAME_CORE: u64 = 1;

/// Is asked before QEMU changes or syncs the guarded file.
pub trait FileGuard: Send {
    fn judge(&mut self, call: FileCall) -> io::Result<Verdict>;
}

pub enum FileCall {
    /// Of the bytes at that address in QEMU.
    Write {
        address: u64,
        bytes: u64,
        offset: u64,
    },
    OtherChange,
    Sync,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Verdict {
    Make,
    /// It succeeds unmade.
    Skip,
}

/// What a process needs to [`enter`] a trap.
pub struct Entrance {
    supervisor: OwnedFd,
    filter: Vec<sock_filter>,
}

impl Entrance {
    /// The trap is sent to the socket `supervisor`. QEMU inherits the `guarded` file.
    pub fn new(supervisor: UnixStream, guarded: Option<RawFd>) -> Self {
        let filter = guarded.into_iter().flat_map(guarding).chain(NO_SOCKETS).collect();
        Self { supervisor: supervisor.into(), filter }
    }
}

pub struct Trap {
    listener: OwnedFd,
    guard: Option<Mutex<Box<dyn FileGuard>>>,
}

/// For a process that is about to become QEMU. It makes only system calls, and does not allocate.
/// After it QEMU makes no socket, whether or not a trap could be sent to the supervisor.
pub fn enter(entrance: Option<&Entrance>) -> io::Result<()> {
    if let Some(Entrance { supervisor, filter }) = entrance
        && filter.len() > NO_SOCKETS.len()
        && let Ok(listener) = install(filter, LISTENING)
    {
        // SAFETY: the kernel has just opened it.
        let listener = unsafe { OwnedFd::from_raw_fd(listener) };
        let mut space = [MaybeUninit::uninit(); rustix::cmsg_space!(ScmRights(1))];
        let (mut extra, sent) = (SendAncillaryBuffer::new(&mut space), [listener.as_fd()]);
        extra.push(SendAncillaryMessage::ScmRights(&sent));
        sendmsg(supervisor, &[IoSlice::new(&[0])], &mut extra, SendFlags::NOSIGNAL)?;
        return Ok(());
    }
    install(&NO_SOCKETS, 0).map(drop)
}

/// A write that we have begun is not made again after a signal.
const LISTENING: u64 =
    libc::SECCOMP_FILTER_FLAG_NEW_LISTENER | libc::SECCOMP_FILTER_FLAG_WAIT_KILLABLE_RECV;
const CALL: usize = offset_of!(libc::seccomp_data, nr);
const FIRST_ARGUMENT: usize = offset_of!(libc::seccomp_data, args);
const SUCCEED_UNMADE: u32 = SECCOMP_RET_ERRNO;

/// The confinement's own filter ends a process that makes the calls of another architecture.
const NO_SOCKETS: [sock_filter; 4] = [
    load(CALL),
    unless(libc::SYS_socket, 1),
    give(SECCOMP_RET_ERRNO | libc::EPERM as u32),
    give(SECCOMP_RET_ALLOW),
];

/// These steps go before the others. Each begins with the call's number, by which the kernel knows
/// that most calls need no filter.
fn guarding(file: RawFd) -> Vec<sock_filter> {
    use libc::{
        SYS_fallocate, SYS_fdatasync, SYS_ftruncate, SYS_pwrite64, SYS_pwritev, SYS_pwritev2,
    };
    let on_file = |call, then: &[sock_filter]| {
        let (is_call, is_file) =
            (unless(call, then.len() as u8 + 2), unless(file.into(), then.len() as u8));
        [&[load(CALL), is_call, load(FIRST_ARGUMENT), is_file], then].concat()
    };
    let ask = give(SECCOMP_RET_USER_NOTIF);
    let calls =
        [SYS_pwrite64, SYS_pwritev, SYS_pwritev2, SYS_fallocate, SYS_ftruncate, SYS_fdatasync];
    let if_duplicating = [load(FIRST_ARGUMENT + 8), unless(libc::F_DUPFD_CLOEXEC.into(), 1), ask];
    (calls.into_iter().flat_map(|call| on_file(call, &[ask])))
        .chain(on_file(libc::SYS_fcntl, &if_duplicating))
        .chain(on_file(libc::SYS_close, &[give(SUCCEED_UNMADE)]))
        .collect()
}

const fn load(offset: usize) -> sock_filter {
    let code = (libc::BPF_LD | libc::BPF_W | libc::BPF_ABS) as u16;
    sock_filter { code, jt: 0, jf: 0, k: offset as u32 }
}

/// Skips so many steps unless what was loaded is `value`.
const fn unless(value: i64, skipped: u8) -> sock_filter {
    let code = (libc::BPF_JMP | libc::BPF_JEQ | libc::BPF_K) as u16;
    sock_filter { code, jt: 0, jf: skipped, k: value as u32 }
}

const fn give(verdict: u32) -> sock_filter {
    sock_filter { code: (libc::BPF_RET | libc::BPF_K) as u16, jt: 0, jf: 0, k: verdict }
}

fn install(steps: &[sock_filter], flags: u64) -> io::Result<i32> {
    let program = libc::sock_fprog { len: steps.len() as u16, filter: steps.as_ptr().cast_mut() };
    // SAFETY: the kernel only reads the program, which outlives the call.
    match unsafe {
        libc::syscall(libc::SYS_seccomp, libc::SECCOMP_SET_MODE_FILTER, flags, &raw const program)
    } {
        -1 => Err(Error::last_os_error()),
        listener => Ok(listener as i32),
    }
}

impl Trap {
    /// Takes what a QEMU that has started has sent in [`enter`], and serves it until that QEMU ends.
    /// There is none in a container whose own filter has a listener.
    pub fn receive(
        qemu: &UnixStream,
        guard: Option<Box<dyn FileGuard>>,
    ) -> io::Result<Option<Arc<Self>>> {
        let mut inbox = Inbox::default();
        qemu.set_nonblocking(true)?;
        let Some(listener) = inbox.receive(qemu).ok().and_then(|()| inbox.take_descriptor()) else {
            return Ok(None);
        };
        // SAFETY: it takes no pointer. If it fails, each write only takes longer.
        unsafe {
            let request = libc::SECCOMP_IOCTL_NOTIF_SET_FLAGS;
            libc::ioctl(listener.as_raw_fd(), request, WAKE_ON_THE_SAME_CORE);
        }
        let trap = Arc::new(Self { listener, guard: guard.map(Mutex::new) });
        let served = trap.clone();
        thread("trap").spawn(move || served.serve()).map(|_| Some(trap))
    }

    fn serve(&self) {
        Role::Bulk.assume();
        loop {
            // SAFETY: it is plain data, and the kernel wants it cleared.
            let mut call: libc::seccomp_notif = unsafe { std::mem::zeroed() };
            if self.ask(libc::SECCOMP_IOCTL_NOTIF_RECV, &mut call).is_ok() {
                self.answer(&call);
                continue;
            }
            let mut listener = [PollFd::new(&self.listener, PollFlags::IN)];
            if poll(&mut listener, None).is_ok() && listener[0].revents().contains(PollFlags::HUP) {
                return;
            }
        }
    }

    fn answer(&self, call: &libc::seccomp_notif) {
        let mut answer = libc::seccomp_notif_resp { id: call.id, val: 0, error: 0, flags: 0 };
        let [file, address, bytes, offset, ..] = call.data.args;
        // None if QEMU is to make it.
        let result = match i64::from(call.data.nr) {
            libc::SYS_fcntl => Ok(Some(file)),
            libc::SYS_pwrite64 => self.judge(FileCall::Write { address, bytes, offset }, bytes),
            libc::SYS_fdatasync => self.judge(FileCall::Sync, 0),
            _ => self.judge(FileCall::OtherChange, 0),
        };
        match result {
            Ok(Some(value)) => answer.val = value as i64,
            Ok(None) => answer.flags = libc::SECCOMP_USER_NOTIF_FLAG_CONTINUE as u32,
            Err(code) => answer.error = -code,
        }
        // It fails only if QEMU has been killed.
        let _ = self.ask(libc::SECCOMP_IOCTL_NOTIF_SEND, &mut answer);
    }

    /// Gives `success` for a call that is skipped.
    fn judge(&self, call: FileCall, success: u64) -> Result<Option<u64>, i32> {
        match self.guard.as_ref().map_or(Ok(Verdict::Make), |guard| guard.lock().judge(call)) {
            Ok(verdict) => Ok((verdict == Verdict::Skip).then_some(success)),
            Err(_) => Err(libc::EIO),
        }
    }

    fn ask<T>(&self, request: libc::Ioctl, argument: &mut T) -> io::Result<()> {
        // SAFETY: each caller gives the structure that its request takes.
        match unsafe { libc::ioctl(self.listener.as_raw_fd(), request, argument as *mut T) } {
            -1 => Err(Error::last_os_error()),
            _ => Ok(()),
        }
    }
}
