//! Lets the supervisor make QEMU's writes to a stream in its place, and so see which pages of RAM
//! QEMU would copy, without the copy.
//!
//! A seccomp filter can tell a descriptor only by its number. So QEMU is told to connect, is given
//! our socket under a number that it can never free, and each `sendmsg` on that number waits for us.
#![allow(unsafe_code)]

use std::io::{self, Error, IoSlice};
use std::mem::{MaybeUninit, offset_of};
use std::os::fd::{AsFd, AsRawFd, BorrowedFd, FromRawFd, OwnedFd};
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

pub struct Trap {
    listener: OwnedFd,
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
/// After it QEMU makes no socket, whether or not a trap could be sent to the `supervisor`.
pub fn enter(supervisor: Option<BorrowedFd>) -> io::Result<()> {
    if let Some(supervisor) = supervisor
        // SAFETY: it takes no pointer.
        && unsafe { libc::fcntl(libc::STDIN_FILENO, libc::F_DUPFD, NUMBER) } == NUMBER as i32
        && let Ok(listener) = install(&trapping(), LISTENING)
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
    pub fn receive(qemu: &UnixStream) -> io::Result<Option<Arc<Self>>> {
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
        let trap = Arc::new(Self { listener, stream: Mutex::default(), has_begun: Condvar::new() });
        let served = trap.clone();
        thread("trap").spawn(move || served.serve())?;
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
        if i64::from(call.data.nr) == libc::SYS_socket {
            if self.hand_socket(call.id) {
                return;
            }
            answer.error = -libc::EPERM;
        } else {
            match self.writer().map_or(Ok(None), |writer| writer.write(call.data.args[1])) {
                Ok(Some(bytes)) => answer.val = bytes as i64,
                Ok(None) => answer.flags = libc::SECCOMP_USER_NOTIF_FLAG_CONTINUE as u32,
                Err(_) => answer.error = -libc::EPIPE,
            }
        }
        // It fails only if QEMU has been killed.
        let _ = self.ask(libc::SECCOMP_IOCTL_NOTIF_SEND, &mut answer);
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
