//! The files that take what a guest overwrites during a backup, and the thread that bounds them.

use std::fs::File;
use std::io::{self, Error};
use std::os::unix::fs::MetadataExt;
use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use rustix::fs::{OFlags, fcntl_setfl};
use rustix::process::{Resource, getrlimit};
use stillpoint_api::{DiskFormat, is_device};
use stillpoint_supervisor::server::thread;

use super::job::Job;
use crate::files::drive::Drive;
use crate::files::image::{self, CLUSTER_BYTES};
use crate::files::{Draft, Policy};

const LOOK_EVERY: Duration = Duration::from_millis(10);

/// At most.
const EMPTY_QCOW2_BYTES: u64 = 2 << 20;

/// A pause waits for no more.
const LONG_COPY: (Duration, u64) = (Duration::from_millis(100), 64 << 20);

#[derive(Default)]
pub struct Scratch(Mutex<Vec<Draft>>);

impl Scratch {
    /// The files must not take the space into which a VM's disk would grow, whatever the backup's own
    /// thread waits for.
    pub fn watched_for(job: Arc<Job>) -> io::Result<Arc<Self>> {
        let scratch = Arc::<Self>::default();
        let watched = Arc::downgrade(&scratch);
        let watch = move || {
            let mut before_the_pause = (Instant::now(), 0);
            while let Some(scratch) = watched.upgrade() {
                let (since, bytes) = before_the_pause;
                if !job.has_a_pause_waiting() {
                    before_the_pause = (Instant::now(), scratch.used_bytes());
                } else if since.elapsed() > LONG_COPY.0
                    && scratch.used_bytes() > bytes + LONG_COPY.1
                {
                    job.end("a pause was waiting for its copy of what the guest discards");
                }
                let room = scratch.0.lock().iter().try_for_each(|it| it.check_room(0));
                if let Err(cause) = room {
                    job.end(format!("its scratch file has no room: {cause}"));
                }
                if job.is_over() {
                    scratch.give_up();
                }
                std::thread::sleep(LOOK_EVERY);
            }
        };
        thread("backup").spawn(watch).map(|_| scratch)
    }

    fn used_bytes(&self) -> u64 {
        self.0.lock().iter().flat_map(|it| it.file.metadata()).map(|it| it.blocks() * 512).sum()
    }

    pub fn add(
        &self,
        drive: &Drive,
        bytes: u64,
        policy: &Policy,
    ) -> io::Result<(File, DiskFormat)> {
        // Direct writes come in whole blocks.
        let (draft, format) = scratch_for(drive, bytes.next_multiple_of(CLUSTER_BYTES), policy)?;
        let file = draft.file.try_clone()?;
        self.0.lock().push(draft);
        Ok((file, format))
    }

    /// Only once nothing that is read from them can reach a client.
    pub fn give_up(&self) {
        self.0.lock().drain(..).for_each(|draft| fail_writes_to(&draft.file));
    }
}

/// QEMU copies all of a request's range, which for a discard may be the whole disk, and only an error
/// stops it. Its descriptor shares our flags, and nothing can be appended to a file of the largest size.
fn fail_writes_to(file: &File) {
    _ = file.set_len(0);
    // Passing a limit would kill this process, and QEMU.
    if getrlimit(Resource::Fsize).current.is_none() {
        let grow = |length: u64, bit: u32| {
            length | u64::from(file.set_len(length | 1 << bit).is_ok()) << bit
        };
        (0..63).rev().fold(0, grow);
        _ = fcntl_setfl(file, OFlags::APPEND);
    }
}

/// A raw file has no tables whose flush could fail. But a thin disk may be larger than any file.
fn lay_out(file: &File, bytes: u64) -> io::Result<DiskFormat> {
    let make = |format, length| {
        if getrlimit(Resource::Fsize).current.is_some_and(|limit| limit < length) {
            return Err(rustix::io::Errno::FBIG.into());
        }
        image::empty(file, format, bytes, None).map(|()| format)
    };
    match make(DiskFormat::Raw, bytes) {
        Err(cause) if cause.kind() == io::ErrorKind::FileTooLarge => {
            make(DiskFormat::Qcow2, EMPTY_QCOW2_BYTES)
        }
        made => made,
    }
}

/// A file without a name: beside the disk, or else in the first of the host's folders that will do.
fn scratch_for(drive: &Drive, bytes: u64, policy: &Policy) -> io::Result<(Draft, DiskFormat)> {
    let make = |path: &str| {
        let draft = Draft::new(policy, path)?;
        draft.check_room(0)?;
        let format = lay_out(&draft.file, bytes)?;
        // A cache could lose a write unnoticed.
        fcntl_setfl(&draft.file, OFlags::DIRECT)?;
        io::Result::Ok((draft, format))
    };
    let own = Some(drive.disk.path.clone()).filter(|path| !is_device(path));
    let local = policy.local_folder.as_ref().map(|_| "scratch".to_owned());
    let shared = policy.folders.iter().map(|it| it.join("scratch").display().to_string());
    let mut first = None;
    for path in own.into_iter().chain(local).chain(shared) {
        match make(&path) {
            Ok(draft) => return Ok(draft),
            Err(cause) => _ = first.get_or_insert(cause.to_string()),
        }
    }
    Err(Error::other(format!("no folder takes its scratch file: {}", first.unwrap_or_default())))
}
