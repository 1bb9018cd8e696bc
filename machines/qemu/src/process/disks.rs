//! Finds out whether a VM's disks answer, while it runs on.
//!
//! QEMU's `stop` halts the vCPUs and then waits for the disks, and nothing can call it off. So it is
//! sent only once the two things for which it would wait have returned: the requests in flight, and
//! a flush.

use std::fs::{self, File};
use std::io;
use std::path::PathBuf;
use std::sync::Arc;
use std::thread::JoinHandle;

use serde_json::json;
use stillpoint_supervisor::server::thread;

use super::qmp::Qmp;

/// QEMU makes each request with one of these, on a thread of its own.
const DISK_CALLS: [i64; 10] = [
    libc::SYS_pread64,
    libc::SYS_pwrite64,
    libc::SYS_preadv,
    libc::SYS_pwritev,
    libc::SYS_preadv2,
    libc::SYS_pwritev2,
    libc::SYS_fsync,
    libc::SYS_fdatasync,
    libc::SYS_fallocate,
    libc::SYS_ftruncate,
];

#[derive(Default)]
pub struct Disks {
    /// None for a VM without disks.
    pub qemu: Option<u32>,
    writable: Arc<Vec<File>>,
    /// While an answer is awaited: the threads that were in a request, and their calls.
    in_flight: Option<Vec<(PathBuf, String)>>,
    flush: Option<JoinHandle<()>>,
    /// How many writes the guest had made when it was last asked.
    writes: u64,
    /// The same before QEMU's last stop. Only its own flush spares it the next.
    flushed_writes: u64,
}

impl Disks {
    pub fn new(qemu: u32, writable: Vec<File>) -> Self {
        Self { qemu: Some(qemu), writable: writable.into(), ..Self::default() }
    }

    /// Whether they have answered since the first call that followed [`Self::lose_interest`].
    pub fn have_answered(&mut self, qmp: &mut Qmp) -> io::Result<bool> {
        let Some(qemu) = self.qemu else { return Ok(true) };
        if self.in_flight.is_none() && !self.writable.is_empty() && !self.is_flushing() {
            self.flush_new_writes(qmp)?;
        }
        let in_flight = self.in_flight.get_or_insert_with(|| requests_of(qemu));
        in_flight.retain(is_under_way);
        Ok(in_flight.is_empty() && !self.is_flushing())
    }

    pub fn lose_interest(&mut self) {
        self.in_flight = None;
    }

    pub fn note_stop(&mut self) {
        self.flushed_writes = self.writes;
    }

    fn is_flushing(&self) -> bool {
        self.flush.as_ref().is_some_and(|flush| !flush.is_finished())
    }

    fn flush_new_writes(&mut self, qmp: &mut Qmp) -> io::Result<()> {
        let disks = qmp.call("query-blockstats", json!({}))?;
        let stats = disks.as_array().into_iter().flatten().map(|it| &it["stats"]);
        let counts = stats.flat_map(|it| [&it["wr_operations"], &it["unmap_operations"]]);
        self.writes = counts.filter_map(|count| count.as_u64()).fold(0, u64::wrapping_add);
        if self.writes != self.flushed_writes {
            let files = self.writable.clone();
            // An error is an answer too, and QEMU's own descriptor will get it.
            let flush = move || files.iter().for_each(|file| drop(file.sync_data()));
            self.flush = thread("helper").spawn(flush).ok();
        }
        Ok(())
    }
}

pub fn is_under_way((thread, call): &(PathBuf, String)) -> bool {
    fs::read_to_string(thread).is_ok_and(|it| it == *call)
}

/// None show on a kernel that lets nobody read another process.
pub fn requests_of(process: u32) -> Vec<(PathBuf, String)> {
    let threads = fs::read_dir(format!("/proc/{process}/task")).into_iter().flatten().flatten();
    let request = |thread: fs::DirEntry| {
        let path = thread.path().join("syscall");
        let call = fs::read_to_string(&path).ok()?;
        DISK_CALLS.contains(&call.split(' ').next()?.parse().ok()?).then_some((path, call))
    };
    threads.filter_map(request).collect()
}

#[cfg(test)]
mod tests {
    use std::io::Write;
    use std::os::unix::net::UnixStream;

    use super::*;

    #[test]
    fn a_disk_is_asked_for_a_flush_until_qemu_has_made_its_own() {
        let (ours, mut theirs) = UnixStream::pair().unwrap();
        let answer = json!({"return": [{"stats": {"wr_operations": 1}}]});
        (0..5).for_each(|_| writeln!(theirs, "{answer}").unwrap());
        let mut qmp = Qmp::greet(ours).unwrap();
        let mut disks = Disks::new(0, vec![tempfile::tempfile().unwrap()]);
        let mut flushes = |disks: &mut Disks| {
            while !disks.have_answered(&mut qmp).unwrap() {}
            disks.lose_interest();
            disks.flush.take().is_some()
        };
        assert!(flushes(&mut disks));
        assert!(flushes(&mut disks), "after a refused pause, the stop would flush unchecked");
        disks.note_stop();
        assert!(!flushes(&mut disks));
    }
}
