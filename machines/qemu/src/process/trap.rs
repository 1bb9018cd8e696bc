//! Lets the supervisor make QEMU's writes to a stream in its place, and so see which pages of RAM
//! QEMU would copy, without the copy.
//!
//! A seccomp filter can tell a descriptor only by its number. So QEMU is told to connect, is given
//! our socket under a number that it can never free, and each `sendmsg` on that number waits for us.
//! It can also guard one file, whose number QEMU can neither free nor exchange for another.
#![allow(unsafe_code)]

use std::io::{self, Error, IoSlice};
use std::mem::{MaybeUninit, offset_of};
use std::os::fd::{AsFd, AsRawFd, FromRawFd, OwnedFd, RawFd};
use std::os::unix::net::UnixStream;
use std::sync::{Arc, Weak};
use std::time::Duration;

use libc::{SECCOMP_RET_ALLOW, SECCOMP_RET_ERRNO, SECCOMP_RET_USER_NOTIF, sock_filter};
use parking_lot::{Condvar, Mutex};
use rustix::event::{PollFd, PollFlags, poll};
use rustix::net::{SendAncillaryBuffer, SendAncillaryMessage, SendFlags, sendmsg};
use stillpoint_priority::Role;
use stillpoint_supervisor::frame::Inbox;
use stillpoint_supervisor::server::thread;

/// Nothing is there, and nothing looks: QEMU's `connect` succeeds without being made.
const ADDRESS: &str = "unix:/nowhere";
/// Below the lowest usual limit on open files.
const NUMBER: u32 = 1000;
/// The two threads take turns on one core, so neither waits for the other to be woken.
const WAKE_ON_THE_SAME_CORE: u64 = 1;

/// Makes a write, given the address of its `msghdr` in QEMU.
pub trait Writer: Send + Sync {
    /// Returns how many bytes it had, or None if QEMU is to make it itself.
    fn write(&self, message: u64) -> io::Result<Option<usize>>;
}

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
        let filter = guarded.into_iter().flat_map(guarding).chain(trapping()).collect();
        Self { supervisor: supervisor.into(), filter }
    }
}

pub struct Trap {
    listener: OwnedFd,
    guard: Option<Mutex<Box<dyn FileGuard>>>,
    stream: Mutex<Stream>,
    has_begun: Condvar,
}

#[derive(Default)]
struct Stream {
    /// Until QEMU asks for a socket.
    socket: Option<OwnedFd>,
    writer: Option<Weak<dyn Writer>>,
    has_begun: bool,
}

/// For a process that is about to become QEMU. It makes only system calls, and does not allocate.
/// After it QEMU makes no socket, whether or not a trap could be sent to the supervisor.
pub fn enter(entrance: Option<&Entrance>) -> io::Result<()> {
    if let Some(Entrance { supervisor, filter }) = entrance
        // SAFETY: it takes no pointer.
        && unsafe { libc::fcntl(libc::STDIN_FILENO, libc::F_DUPFD, NUMBER) } == NUMBER as i32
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
    let refusal = SECCOMP_RET_ERRNO | libc::EPERM as u32;
    install(&[load(CALL), unless(libc::SYS_socket, 1), give(refusal), give(SECCOMP_RET_ALLOW)], 0)
        .map(drop)
}

/// A write that we have begun is not made again after a signal.
const LISTENING: u64 =
    libc::SECCOMP_FILTER_FLAG_NEW_LISTENER | libc::SECCOMP_FILTER_FLAG_WAIT_KILLABLE_RECV;
const CALL: usize = offset_of!(libc::seccomp_data, nr);
const FIRST_ARGUMENT: usize = offset_of!(libc::seccomp_data, args);
const SUCCEED_UNMADE: u32 = SECCOMP_RET_ERRNO;

/// The confinement's own filter ends a process that makes the calls of another architecture.
fn trapping() -> [sock_filter; 14] {
    [
        load(CALL),
        unless(libc::SYS_socket, 1),
        give(SECCOMP_RET_USER_NOTIF),
        unless(libc::SYS_sendmsg, 4),
        load(FIRST_ARGUMENT),
        unless(NUMBER.into(), 1),
        give(SECCOMP_RET_USER_NOTIF),
        give(SECCOMP_RET_ALLOW),
        sock_filter { jt: 1, ..unless(libc::SYS_connect, 0) },
        unless(libc::SYS_close, 3),
        load(FIRST_ARGUMENT),
        unless(NUMBER.into(), 1),
        give(SUCCEED_UNMADE),
        give(SECCOMP_RET_ALLOW),
    ]
}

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

fn load(offset: usize) -> sock_filter {
    let code = (libc::BPF_LD | libc::BPF_W | libc::BPF_ABS) as u16;
    sock_filter { code, jt: 0, jf: 0, k: offset as u32 }
}

/// Skips so many steps unless what was loaded is `value`.
fn unless(value: i64, skipped: u8) -> sock_filter {
    let code = (libc::BPF_JMP | libc::BPF_JEQ | libc::BPF_K) as u16;
    sock_filter { code, jt: 0, jf: skipped, k: value as u32 }
}

fn give(verdict: u32) -> sock_filter {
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
        // A stream may wait for its link, and the file must not wait behind it.
        let (threads, guard) = (1 + usize::from(guard.is_some()), guard.map(Mutex::new));
        let (stream, has_begun) = Default::default();
        let trap = Arc::new(Self { listener, guard, stream, has_begun });
        for served in std::iter::repeat_n(trap.clone(), threads) {
            thread("trap").spawn(move || served.serve())?;
        }
        Ok(Some(trap))
    }

    /// Returns the address at which QEMU finds `socket`, once. It writes to it itself when the
    /// `writer` is gone.
    pub fn set(&self, socket: &UnixStream, writer: Weak<dyn Writer>) -> io::Result<&'static str> {
        let socket = Some(socket.try_clone()?.into());
        *self.stream.lock() = Stream { socket, writer: Some(writer), has_begun: false };
        Ok(ADDRESS)
    }

    /// Returns whether QEMU has made its first write.
    pub fn await_beginning(&self, patience: Duration) -> bool {
        let mut stream = self.stream.lock();
        self.has_begun.wait_while_for(&mut stream, |it| !it.has_begun, patience);
        stream.has_begun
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
            libc::SYS_socket if self.hand_socket(call.id) => return,
            libc::SYS_socket => Err(libc::EPERM),
            libc::SYS_sendmsg => match self.writer().map_or(Ok(None), |it| it.write(address)) {
                Ok(written) => Ok(written.map(|bytes| bytes as u64)),
                Err(_) => Err(libc::EPIPE),
            },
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

    fn hand_socket(&self, id: u64) -> bool {
        let Some(socket) = self.stream.lock().socket.take() else { return false };
        let mut gift = libc::seccomp_notif_addfd {
            id,
            flags: (libc::SECCOMP_ADDFD_FLAG_SETFD | libc::SECCOMP_ADDFD_FLAG_SEND) as u32,
            srcfd: socket.as_raw_fd() as u32,
            newfd: NUMBER,
            newfd_flags: 0,
        };
        self.ask(libc::SECCOMP_IOCTL_NOTIF_ADDFD, &mut gift).is_ok()
    }

    fn writer(&self) -> Option<Arc<dyn Writer>> {
        let mut stream = self.stream.lock();
        if stream.socket.is_some() {
            // It is the last stream's, whose socket has been shut.
            return None;
        } else if !std::mem::replace(&mut stream.has_begun, true) {
            self.has_begun.notify_all();
        }
        stream.writer.as_ref()?.upgrade()
    }

    fn ask<T>(&self, request: libc::Ioctl, argument: &mut T) -> io::Result<()> {
        // SAFETY: each caller gives the structure that its request takes.
        match unsafe { libc::ioctl(self.listener.as_raw_fd(), request, argument as *mut T) } {
            -1 => Err(Error::last_os_error()),
            _ => Ok(()),
        }
    }
}
