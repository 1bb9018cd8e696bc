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
    pidfd: AsyncFd<OwnedFd>,
    /// From then on, its number may be another group's.
    group_has_gone: OnceCell<()>,
}

fn group_of(pid: u32) -> Option<u32> {
    let stat = std::fs::read_to_string(format!("/proc/{pid}/stat")).ok()?;
    stat.rsplit_once(')')?.1.split_whitespace().nth(2)?.parse().ok()
}

impl Process {
    /// `None` if it has ended.
    pub fn find(pid: u32) -> io::Result<Option<Arc<Self>>> {
        let Some(raw) = Pid::from_raw(pid as i32) else { return Ok(None) };
        let pidfd = match pidfd_open(raw, PidfdFlags::empty()) {
            Err(Errno::SRCH) => return Ok(None),
            opened => opened?,
        };
        let pidfd = watch(pidfd, Interest::READABLE)?;
        Ok(Some(Arc::new(Self { pid, pidfd, group_has_gone: OnceCell::new() })))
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
        let members = stillpoint_os::off_thread(move || {
            let names = std::fs::read_dir("/proc").into_iter().flatten().flatten();
            let pids = names.filter_map(|it| it.file_name().to_str()?.parse().ok());
            pids.filter(|pid| group_of(*pid) == Some(leader)).collect::<Vec<_>>()
        });
        for pid in members.await {
            if let Ok(Some(member)) = Self::find(pid) {
                member.gone().await;
            }
        }
    }

    pub fn kill(&self) {
        // It fails only if the process has ended already.
        let _ = pidfd_send_signal(self.pidfd.get_ref(), Signal::KILL);
    }

    pub async fn gone(&self) {
        // An error means that the runtime is shutting down, which says nothing about the process.
        if self.pidfd.readable().await.is_err() {
            std::future::pending().await
        }
    }
}
