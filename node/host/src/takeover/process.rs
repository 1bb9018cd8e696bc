//! libvirt's QEMU, as one process that no later one can be taken for.

use std::os::fd::OwnedFd;
use std::path::PathBuf;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;
use std::{fs, io};

use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::io::Errno;
use rustix::process::{Pid, PidfdFlags, Signal, pidfd_open, pidfd_send_signal, test_kill_process};
use serde::{Deserialize, Serialize};
use stillpoint_handoff::takeover::Theirs;
use tokio::time::{sleep, timeout};

/// The guest is stopped meanwhile.
const FREEZES_WITHIN: Duration = Duration::from_secs(3);
/// The kernel first frees all its memory.
const EXITS_WITHIN: Duration = Duration::from_secs(60);

/// Within one boot of the machine.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct ProcessId {
    pub pid: u32,
    started: u64,
}

pub struct Process {
    pub id: ProcessId,
    handle: OwnedFd,
    /// It has been killed, and no thread of it will leave the kernel again.
    is_past_running: AtomicBool,
}

fn folder(pid: u32) -> PathBuf {
    format!("/proc/{pid}").into()
}

/// The third field of a `stat` file, and the later ones.
fn stat(task: PathBuf) -> io::Result<Vec<String>> {
    let text = String::from_utf8_lossy(&fs::read(task.join("stat"))?).into_owned();
    let (_, rest) = text.rsplit_once(") ").ok_or(io::ErrorKind::InvalidData)?;
    Ok(rest.split(' ').map(String::from).collect())
}

fn is_stopped(task: PathBuf) -> bool {
    stat(task).is_ok_and(|fields| fields[0] == "T")
}

fn is_exiting(task: PathBuf) -> bool {
    const EXITING: u32 = 4;
    let flags = stat(task).ok().and_then(|it| it.get(6)?.parse::<u32>().ok());
    flags.is_some_and(|flags| flags & EXITING != 0)
}

async fn until(is_so: impl Fn() -> io::Result<bool>, patience: Duration) -> io::Result<()> {
    let wait = async {
        while !is_so()? {
            sleep(Duration::from_millis(1)).await;
        }
        Ok(())
    };
    timeout(patience, wait).await?
}

impl Process {
    /// None if it has exited.
    fn open(pid: u32) -> io::Result<Option<Self>> {
        let raw = Pid::from_raw(pid as i32).ok_or(io::ErrorKind::InvalidInput)?;
        let handle = match pidfd_open(raw, PidfdFlags::empty()) {
            // The number may now be a thread's.
            Err(Errno::SRCH | Errno::INVAL | Errno::NOENT) => return Ok(None),
            handle => handle?,
        };
        let started = stat(folder(pid)).and_then(|fields| {
            fields.get(19).and_then(|it| it.parse().ok()).ok_or(io::ErrorKind::InvalidData.into())
        });
        let mut process =
            Self { id: ProcessId { pid, started: 0 }, handle, is_past_running: false.into() };
        if process.has_exited()? {
            return Ok(None);
        }
        process.id.started = started?;
        Ok(Some(process))
    }

    pub fn find(id: ProcessId) -> io::Result<Option<Self>> {
        Ok(Self::open(id.pid)?.filter(|process| process.id == id))
    }

    /// QEMU names the thread, and may be its tenant's by now. So the process must be one that was
    /// started for this domain.
    pub fn of_thread(thread: u64, uuid: &[u8; 16]) -> io::Result<Self> {
        let stranger = || io::Error::other("its QEMU is no process that this daemon can see");
        let status =
            fs::read_to_string(format!("/proc/{thread}/status")).map_err(|_| stranger())?;
        let pid = status.lines().find_map(|it| it.strip_prefix("Tgid:")?.trim().parse().ok());
        let process = Self::open(pid.ok_or_else(stranger)?)?.ok_or_else(stranger)?;
        let wanted = format!("{:032x}", u128::from_be_bytes(*uuid));
        let is_its = process.argument("-uuid")?.is_some_and(|it| it.replace('-', "") == wanted);
        is_its.then_some(process).ok_or_else(stranger)
    }

    /// The word after `option` in its command line.
    pub fn argument(&self, option: &str) -> io::Result<Option<String>> {
        let line = fs::read(folder(self.id.pid).join("cmdline"))?;
        let line = String::from_utf8_lossy(&line);
        Ok(line.split('\0').skip_while(|word| *word != option).nth(1).map(String::from))
    }

    /// A takeover freezes it, reads its memory and ends it.
    pub fn check_rights(&self) -> Result<(), String> {
        let pid = Pid::from_raw(self.id.pid as i32).expect("it has been opened");
        test_kill_process(pid).map_err(|cause| {
            format!("the daemon needs CAP_KILL for process {}: {cause}", self.id.pid)
        })?;
        fs::File::open(folder(self.id.pid).join("mem")).map(drop).map_err(|cause| {
            let needed = "CAP_SYS_PTRACE and CAP_DAC_READ_SEARCH";
            format!("the daemon needs {needed} for process {}: {cause}", self.id.pid)
        })
    }

    fn has_exited(&self) -> io::Result<bool> {
        let mut watched = [PollFd::new(&self.handle, PollFlags::IN)];
        Ok(poll(&mut watched, Some(&Timespec::default()))? > 0)
    }

    /// An exit takes seconds for a large guest. Taken for alive meanwhile, it would be the reason to
    /// end our copy.
    pub async fn state(&self) -> io::Result<Theirs> {
        if self.is_past_running.load(SeqCst) {
            return Ok(Theirs::Gone);
        } else if is_exiting(folder(self.id.pid)) {
            until(|| self.has_exited(), EXITS_WITHIN).await?;
        }
        let is_frozen = is_stopped(folder(self.id.pid));
        Ok(match self.has_exited()? {
            true => Theirs::Gone,
            false if is_frozen => Theirs::Frozen,
            false => Theirs::Alive,
        })
    }

    /// Returns once none of its threads can run.
    pub async fn freeze(&self) -> io::Result<()> {
        pidfd_send_signal(&self.handle, Signal::STOP)?;
        let threads = || fs::read_dir(folder(self.id.pid).join("task"));
        let is_frozen = || Ok(threads()?.all(|it| it.is_ok_and(|it| is_stopped(it.path()))));
        let outcome = until(is_frozen, FREEZES_WITHIN).await;
        // A stop that is pending would land after the handoff has been undone.
        outcome.inspect_err(|_| _ = self.thaw())
    }

    pub fn thaw(&self) -> io::Result<()> {
        Ok(pidfd_send_signal(&self.handle, Signal::CONT)?)
    }

    /// A frozen one has ended its stream, and so its disks' requests. Its guest need not wait while
    /// the kernel frees its memory and its taps.
    pub async fn kill(&self) -> io::Result<()> {
        let was_frozen = is_stopped(folder(self.id.pid));
        pidfd_send_signal(&self.handle, Signal::KILL)?;
        let are_all_exiting = || {
            let threads = fs::read_dir(folder(self.id.pid).join("task"));
            threads.is_ok_and(|mut all| all.all(|it| it.is_ok_and(|it| is_exiting(it.path()))))
        };
        until(|| Ok(self.has_exited()? || was_frozen && are_all_exiting()), EXITS_WITHIN).await?;
        self.is_past_running.store(true, SeqCst);
        Ok(())
    }
}
