//! One backup, from its request to its end: a thread that keeps it, and one for each reader.

use std::io::{self, Error, ErrorKind, Write};
use std::os::unix::net::UnixStream;
use std::sync::Arc;
use std::time::{Duration, Instant, UNIX_EPOCH};

use parking_lot::{Condvar, Mutex};
use stillpoint_api::{Backup, BackupDisk, BackupState, Code, Problem};
use stillpoint_priority::Role;
use stillpoint_supervisor::server::thread;

use super::qcow2::Plan;
use super::still::Still;
use crate::board::power::Phase;
use crate::board::{Shared, agent};
use crate::files::Policy;
use crate::files::drive::Drive;

const LAPSES_AFTER: Duration = Duration::from_secs(60);
const LOOK_EVERY: Duration = Duration::from_millis(50);
const MOST_READERS: usize = 10;

pub struct Job {
    shared: Arc<Shared>,
    course: Mutex<Course>,
    news: Condvar,
}

struct Course {
    backup: Backup,
    /// Readers that have no thread yet, with their disks.
    waiting: Vec<(usize, UnixStream)>,
    readers: usize,
    read_at: Instant,
    is_cleared: bool,
    last_stall: Duration,
}

impl Job {
    pub fn start(
        shared: Arc<Shared>,
        policy: Policy,
        backup: Backup,
        parent: Option<String>,
    ) -> io::Result<Arc<Self>> {
        let (waiting, read_at, last_stall) = (Vec::new(), Instant::now(), Duration::ZERO);
        let course =
            Course { backup, waiting, readers: 0, read_at, is_cleared: false, last_stall }.into();
        let job = Arc::new(Self { shared, course, news: Condvar::new() });
        let kept = job.clone();
        let keep = move || {
            Role::Bulk.assume();
            if let Err(cause) = kept.keep(&policy, parent) {
                kept.end(cause);
            }
            let course = &mut *kept.course.lock();
            (course.waiting, course.is_cleared) = (Vec::new(), true);
        };
        thread("backup").spawn(keep).map(|_| job)
    }

    pub fn show(&self) -> Backup {
        self.course.lock().backup.clone()
    }

    /// The first reason counts.
    pub fn end(&self, reason: impl ToString) {
        let backup = &mut self.course.lock().backup;
        backup.state = BackupState::Ended;
        backup.reason.get_or_insert_with(|| reason.to_string());
        self.news.notify_all();
    }

    pub fn is_over(&self) -> bool {
        let board = self.shared.board.lock();
        let has_qemu = board.power.phase == Phase::On && !board.is_discarded;
        drop(board);
        if !has_qemu {
            self.end("the VM has stopped");
        }
        self.course.lock().backup.state == BackupState::Ended
    }

    pub fn has_a_pause_waiting(&self) -> bool {
        self.shared.signals.wish.lock().is_tentative
    }

    pub fn is_cleared(&self) -> bool {
        self.course.lock().is_cleared
    }

    /// Runs one of the commands that clear the backup away. Each drains the disks under QEMU's big
    /// lock, and the guest need not get a turn between two of them.
    pub fn clear_with(&self, command: impl FnOnce()) {
        let runs = || *self.shared.signals.is_running.lock();
        let (began, ran) = (Instant::now(), runs());
        command();
        if ran || runs() {
            self.course.lock().last_stall += began.elapsed();
        }
    }

    pub fn last_stall(&self) -> Duration {
        self.course.lock().last_stall
    }

    pub fn add_reader(&self, name: &str, socket: UnixStream) -> Result<(), Problem> {
        let course = &mut *self.course.lock();
        if course.backup.clone().unless_ended()?.state == BackupState::Starting {
            return Err(Problem::new(Code::NotReady, "the backup is still starting"));
        } else if course.readers >= MOST_READERS {
            return Err(Problem::new(Code::Overloaded, "a backup has at most 10 readers at once"));
        }
        let disk = course.backup.disks.iter().position(|disk| disk.name == name);
        let lacks = || Problem::new(Code::NotFound, format!("the backup has no disk {name:.64?}"));
        course.waiting.push((disk.ok_or_else(lacks)?, socket));
        course.readers += 1;
        self.news.notify_all();
        Ok(())
    }

    fn keep(self: &Arc<Self>, policy: &Policy, parent: Option<String>) -> io::Result<()> {
        let (shared, id, job) = (&*self.shared, self.show().id, self.clone());
        // For a VM that has only just been started.
        shared.await_qemu().map_err(|_| Error::other("the VM has no QEMU yet"))?;
        // While this is held, no move has QEMU's one NBD server, and no other QEMU is started.
        let mut accounts = shared.accounts.lock();
        while !self.is_over() && shared.board.lock().lacks_disks {
            std::thread::sleep(LOOK_EVERY);
        }
        if self.is_over() {
            return Ok(());
        }
        let drives = shared.files.lock().drives.clone();
        let qemu = (&shared.errands, &drives[..]);
        let parent = accounts.checkpoints.add(qemu, &id, parent)?;
        let bitmaps = Vec::from_iter(parent.iter().chain([&id]));
        let mut still = Still::prepare(qemu, &bitmaps, policy, job)?;
        still.flush()?;
        let fix = || still.fix().map(|hold| (hold, UNIX_EPOCH.elapsed().unwrap_or_default()));
        let (fixed, freeze) = agent::while_frozen(shared, &|| self.is_over(), fix);
        let ((hold, time), plans) = (fixed?, still.plans(&id, parent.as_deref())?);
        let disk = |(drive, plan): (&Drive, &Plan)| BackupDisk {
            name: drive.node.clone(),
            size_bytes: plan.bytes,
            file_bytes: plan.file_bytes(),
            blake3: None,
        };
        let disks = drives.iter().zip(&plans).map(disk).collect();
        {
            let Course { backup, read_at, .. } = &mut *self.course.lock();
            (backup.parent, backup.disks, *read_at) = (parent, disks, Instant::now());
            (backup.taken_at, backup.hold_ms) = (time.as_secs_f64(), hold.as_secs_f64() * 1e3);
            (backup.frozen, backup.freeze_failure) = (freeze == Ok(true), freeze.err());
            if backup.state == BackupState::Starting {
                backup.state = BackupState::Ready;
            }
        }
        self.serve(&still, &drives, &plans);
        Ok(())
    }

    /// Returns when the backup has ended, and its readers have.
    fn serve(&self, still: &Still, drives: &[Drive], plans: &[Plan]) {
        std::thread::scope(|scope| {
            while !self.is_over() {
                let mut course = self.course.lock();
                let is_idle = |it: &mut Course| it.waiting.is_empty() && it.backup.reason.is_none();
                self.news.wait_while_for(&mut course, is_idle, LOOK_EVERY);
                let (waiting, read_at) = (std::mem::take(&mut course.waiting), course.read_at);
                drop(course);
                if read_at.elapsed() > LAPSES_AFTER {
                    self.end("nobody has read it for a minute");
                }
                for (disk, socket) in waiting {
                    let send = move || {
                        // Before the socket closes, so that its reader finds the reason.
                        if let Err(cause) = self.send(still, disk, &plans[disk], &socket)
                            && !self.is_over()
                        {
                            self.end(drives[disk].blame(cause));
                        }
                        self.course.lock().readers -= 1;
                    };
                    if let Err(cause) = thread("backup").spawn_scoped(scope, send) {
                        self.end(cause);
                    }
                }
            }
        });
    }

    /// A reader that leaves is no error, and may ask again.
    fn send(&self, still: &Still, disk: usize, plan: &Plan, socket: &UnixStream) -> io::Result<()> {
        socket.set_write_timeout(Some(LOOK_EVERY))?;
        _ = rustix::net::sockopt::set_socket_send_buffer_size(
            socket,
            crate::stream::outgoing::DEEP_BYTES,
        );
        let (digest, left) = (Box::default(), plan.file_bytes());
        let mut reader = Reader { job: self, disk, socket, digest, left, has_left: false };
        let mut nbd = still.read(disk)?;
        let explain = |cause| Error::other(format!("it or its scratch file has failed: {cause}"));
        let sent = plan.write(&mut reader, |runs, buffer| nbd.read(runs, buffer).map_err(explain));
        if reader.has_left { Ok(()) } else { sent }
    }
}

struct Reader<'a> {
    job: &'a Job,
    disk: usize,
    socket: &'a UnixStream,
    digest: Box<blake3::Hasher>,
    left: u64,
    has_left: bool,
}

impl Write for Reader<'_> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.digest.update(bytes);
        self.left -= bytes.len() as u64;
        // Whoever has the last byte can have the digest.
        if self.left == 0 {
            let (digest, course) =
                (self.digest.finalize().to_string(), &mut self.job.course.lock());
            if *course.backup.disks[self.disk].blake3.get_or_insert(digest.clone()) != digest {
                return Err(Error::other("it has read differently the second time"));
            }
        }
        let mut rest = bytes;
        while !rest.is_empty() && !self.job.is_over() {
            match rustix::net::send(self.socket, rest, rustix::net::SendFlags::NOSIGNAL) {
                Ok(count) => {
                    (rest, self.job.course.lock().read_at) = (&rest[count..], Instant::now())
                }
                Err(rustix::io::Errno::AGAIN | rustix::io::Errno::INTR) => {}
                Err(_) => break,
            }
        }
        self.has_left = !rest.is_empty();
        if self.has_left { Err(ErrorKind::BrokenPipe.into()) } else { Ok(bytes.len()) }
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}
