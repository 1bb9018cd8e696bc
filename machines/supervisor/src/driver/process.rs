//! A process, held by a pidfd so that a reused pid is never mistaken for it.

use std::io;
use std::os::fd::OwnedFd;
use std::process::Child;
use std::sync::Arc;

use rustix::io::Errno;
use rustix::process::{Pid, PidfdFlags, Signal, pidfd_open, pidfd_send_signal};
use tokio::io::Interest;
use tokio::io::unix::AsyncFd;
use tokio::sync::OnceCell;

use super::socket::watch;

pub struct Process {
    pid: u32,
    /// None if it had ended before this daemon began.
    pidfd: Option<AsyncFd<OwnedFd>>,
    /// From then on, its number may be another group's.
    group_has_gone: OnceCell<()>,
}

/// A process's place among the others.
pub struct Standing {
    pub parent: u64,
    group: u64,
    pub session: u64,
    pub started: u64,
}

impl Standing {
    pub fn of(pid: u32) -> Option<Self> {
        let stat = std::fs::read_to_string(format!("/proc/{pid}/stat")).ok()?;
        let fields = stat.rsplit_once(')')?.1;
        let field = |place| fields.split_whitespace().nth(place)?.parse::<u64>().ok();
        Some(Self { parent: field(1)?, group: field(2)?, session: field(3)?, started: field(19)? })
    }
}

pub fn members_of(group: u32) -> Vec<u32> {
    let names = std::fs::read_dir("/proc").into_iter().flatten().flatten();
    let pids = names.filter_map(|it| it.file_name().to_str()?.parse().ok());
    pids.filter(|pid| Standing::of(*pid).is_some_and(|it| it.group == u64::from(group))).collect()
}

impl Process {
    /// `None` if it has ended.
    pub fn find(pid: u32) -> io::Result<Option<Arc<Self>>> {
        let Some(raw) = Pid::from_raw(pid as i32) else { return Ok(None) };
        let pidfd = match pidfd_open(raw, PidfdFlags::empty()) {
            Err(Errno::SRCH) => return Ok(None),
            opened => opened?,
        };
        let pidfd = Some(watch(pidfd, Interest::READABLE)?);
        Ok(Some(Arc::new(Self { pid, pidfd, group_has_gone: OnceCell::new() })))
    }

    pub fn ended(pid: u32) -> Arc<Self> {
        Arc::new(Self { pid, pidfd: None, group_has_gone: OnceCell::new() })
    }

    /// Sees to it that `child` leaves no zombie, even if every handle is dropped first.
    pub fn reaping(mut child: Child) -> io::Result<Arc<Self>> {
        let found = Self::find(child.id()).and_then(|found| found.ok_or(Errno::SRCH.into()));
        match found.as_ref().cloned() {
            Ok(process) => drop(tokio::spawn(async move {
                process.gone().await;
                child.try_wait()
            })),
            Err(_) => drop(child.kill().and_then(|()| child.wait())),
        }
        found
    }

    pub fn pid(&self) -> u32 {
        self.pid
    }

    /// Waits for the rest of the group that this process led, as far as it can be found.
    pub async fn group_gone(&self) {
        self.group_has_gone.get_or_init(|| self.outlast_group()).await;
    }

    async fn outlast_group(&self) {
        let leader = self.pid;
        for pid in stillpoint_os::off_thread(move || members_of(leader)).await {
            if let Ok(Some(member)) = Self::find(pid) {
                member.gone().await;
            }
        }
    }

    /// Asks its children to end, and waits until they have.
    pub async fn dismiss_children(&self) {
        let leader = self.pid;
        for pid in stillpoint_os::off_thread(move || members_of(leader)).await {
            if let Ok(Some(member)) = Self::find(pid)
                // Read again now that the process is pinned, in case its pid was reused.
                && Standing::of(pid).is_some_and(|it| it.parent == u64::from(leader))
            {
                member.signal(Signal::TERM);
                member.gone().await;
            }
        }
    }

    /// The kernel knows that without any disk.
    pub fn has_replaced_qemu(&self) -> bool {
        let threads = std::fs::read_dir(format!("/proc/{}/task", self.pid)).into_iter().flatten();
        let lists =
            threads.flatten().flat_map(|it| std::fs::read_to_string(it.path().join("children")));
        let is_replaced = |child: &str| {
            let program = std::fs::read_link(format!("/proc/{child}/exe")).unwrap_or_default();
            let name = program.file_name().unwrap_or_default().to_string_lossy();
            // The host's hook is a child too.
            name.contains("qemu") && name.ends_with(" (deleted)")
        };
        String::from_iter(lists).split_whitespace().any(is_replaced)
    }

    pub fn kill(&self) {
        self.signal(Signal::KILL);
    }

    fn signal(&self, signal: Signal) {
        // It fails only if the process has ended already.
        let _ = self.pidfd.as_ref().map(|it| pidfd_send_signal(it.get_ref(), signal));
    }

    pub async fn gone(&self) {
        // An error means that the runtime is shutting down, which says nothing about the process.
        if let Some(pidfd) = &self.pidfd
            && pidfd.readable().await.is_err()
        {
            std::future::pending().await
        }
    }
}
