//! Makes a daemon's syncs slow, or fail while its writes land, as on a dying disk. It can also
//! keep track of what they have made durable.
//!
//! A seccomp filter passes each `fsync` and `fdatasync` to the lab. Unlike a preloaded library that
//! also works for etcd, which is written in Go. It needs no root, and Linux 5.5.

use std::io;
use std::os::fd::{AsRawFd, FromRawFd, OwnedFd};
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU32, AtomicU64, Ordering};
use std::time::Duration;

use libc::{BPF_ABS, BPF_JEQ, BPF_JMP, BPF_K, BPF_LD, BPF_RET, BPF_W};
use parking_lot::Mutex;
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use serde::{Deserialize, Serialize};

use crate::durable::Durable;

/// What becomes of each sync within a host's local folder.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum FolderFault {
    #[serde(rename = "fill_folder")]
    Full,
    #[serde(rename = "fail_folder")]
    Failing,
    #[serde(rename = "freeze_folder")]
    Frozen,
}

impl FolderFault {
    pub const ALL: [Self; 3] = [Self::Full, Self::Failing, Self::Frozen];
}

const LOOK_FOR_THAW_EVERY: Timespec = Timespec { tv_sec: 0, tv_nsec: 10_000_000 };

/// One node's, over all lives of its daemon.
#[derive(Default)]
pub struct Syncs {
    failing: AtomicBool,
    delay_ms: AtomicU64,
    hung_process: AtomicU32,
    pub spoilt_folder: Mutex<Option<(PathBuf, FolderFault)>>,
    pub durable: Option<Mutex<Durable>>,
}

#[allow(unsafe_code)]
impl Syncs {
    pub fn tracking(roots: Vec<PathBuf>) -> Self {
        Self { durable: Some(Durable::new(roots).into()), ..Self::default() }
    }

    pub fn set_failing(&self, failing: bool) {
        self.failing.store(failing, Ordering::SeqCst);
    }

    /// They take that long one after another.
    pub fn set_delay(&self, delay: Duration) {
        self.delay_ms.store(delay.as_millis() as u64, Ordering::SeqCst);
    }

    pub fn hang_those_of(&self, process: u32) {
        self.hung_process.store(process, Ordering::SeqCst);
    }

    fn hangs(&self, thread: u32) -> bool {
        let process = self.hung_process.load(Ordering::SeqCst);
        process != 0 && std::path::Path::new(&format!("/proc/{process}/task/{thread}")).exists()
    }

    /// For this thread and the processes that it starts. It cannot be undone.
    pub fn intercept(self: &Arc<Self>) -> io::Result<()> {
        // Started first, since it ends only when no thread has the filter any more.
        let (syncs, (sender, listener)) = (self.clone(), std::sync::mpsc::channel());
        std::thread::Builder::new().spawn(move || listener.recv().map(|it| syncs.answer(&it)))?;
        let step = |code: u32, jt, jf, k| libc::sock_filter { code: code as u16, jt, jf, k };
        let mut steps = [
            step(BPF_LD | BPF_W | BPF_ABS, 0, 0, 0),
            step(BPF_JMP | BPF_JEQ | BPF_K, 1, 0, libc::SYS_fsync as u32),
            step(BPF_JMP | BPF_JEQ | BPF_K, 0, 1, libc::SYS_fdatasync as u32),
            step(BPF_RET | BPF_K, 0, 0, libc::SECCOMP_RET_USER_NOTIF),
            step(BPF_RET | BPF_K, 0, 0, libc::SECCOMP_RET_ALLOW),
        ];
        let filter = libc::sock_fprog { len: steps.len() as u16, filter: steps.as_mut_ptr() };
        rustix::thread::set_no_new_privs(true)?;
        let (mode, flags) = (libc::SECCOMP_SET_MODE_FILTER, libc::SECCOMP_FILTER_FLAG_NEW_LISTENER);
        // SAFETY: the kernel copies `filter` and its steps, and returns a new descriptor or -1.
        let listener = unsafe {
            match libc::syscall(libc::SYS_seccomp, mode, flags, &raw const filter) {
                -1 => return Err(io::Error::last_os_error()),
                listener => OwnedFd::from_raw_fd(listener as i32),
            }
        };
        sender.send(listener).map_err(io::Error::other)
    }

    /// The error and the flags of the answer. A sync that has been tracked need not reach the disk.
    /// None while it must wait.
    fn judge(&self, thread: u32, descriptor: u64) -> Option<(i32, u32)> {
        let fault = self.spoilt_folder.lock().clone().and_then(|(folder, fault)| {
            let path = std::fs::read_link(format!("/proc/{thread}/fd/{descriptor}")).ok()?;
            path.starts_with(folder).then_some(fault)
        });
        Some(if self.hangs(thread) || fault == Some(FolderFault::Frozen) {
            return None;
        } else if self.failing.load(Ordering::SeqCst) || fault == Some(FolderFault::Failing) {
            (-libc::EIO, 0)
        } else if fault == Some(FolderFault::Full) {
            (-libc::ENOSPC, 0)
        } else if self.durable.as_ref().is_some_and(|it| it.lock().sync(thread, descriptor)) {
            (0, 0)
        } else {
            (0, libc::SECCOMP_USER_NOTIF_FLAG_CONTINUE as u32)
        })
    }

    /// Receiving and replying fail only if the caller has died or got a signal, and then nobody waits.
    fn answer(&self, listener: &OwnedFd) {
        let (fd, mut calls) = (listener.as_raw_fd(), Vec::new());
        loop {
            let mut waiting = [PollFd::new(listener, PollFlags::IN)];
            if poll(&mut waiting, calls.first().map(|_| &LOOK_FOR_THAW_EVERY)).is_err() {
                continue;
            }
            if waiting[0].revents().contains(PollFlags::HUP) {
                return;
            }
            if waiting[0].revents().contains(PollFlags::IN) {
                std::thread::sleep(Duration::from_millis(self.delay_ms.load(Ordering::SeqCst)));
                // SAFETY: it is plain integers, of the type that this call names.
                unsafe {
                    let mut call = std::mem::zeroed::<libc::seccomp_notif>();
                    if libc::ioctl(fd, libc::SECCOMP_IOCTL_NOTIF_RECV, &raw mut call) == 0 {
                        calls.push(call);
                    }
                }
            }
            calls.retain(|call| {
                let Some((error, flags)) = self.judge(call.pid, call.data.args[0]) else {
                    return true;
                };
                let mut reply = libc::seccomp_notif_resp { id: call.id, val: 0, error, flags };
                // SAFETY: as above.
                unsafe { libc::ioctl(fd, libc::SECCOMP_IOCTL_NOTIF_SEND, &raw mut reply) };
                false
            });
        }
    }
}
