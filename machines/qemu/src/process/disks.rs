//! Finds out whether a VM's disks answer, while it runs on.
//!
//! QEMU's `stop` halts the vCPUs and then waits for the disks, and nothing can call it off. So it is
//! sent only once the two things for which it would wait have returned: the requests in flight, and
//! a flush.

use std::fs::{self, File};
use std::io;
use std::os::unix::fs::FileExt;
use std::path::PathBuf;
use std::sync::Arc;
use std::thread::JoinHandle;

use serde_json::json;
use stillpoint_supervisor::server::thread;

use super::qmp::Qmp;
use crate::files::name_of;

/// QEMU makes each request with one of these, on a thread of its own.
const DISK_CALLS: [i64; 11] = [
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
    libc::SYS_lseek,
];
/// It discards and zeroes a block device with an `ioctl` of this family.
const BLOCK_IOCTLS: u64 = 0x12;

#[derive(Default)]
pub struct Disks {
    /// None for a VM without disks.
    pub qemu: Option<u32>,
    writable: Arc<Vec<File>>,
    /// A final pause needs the storage, even for a guest that has written nothing.
    pub are_leaving: bool,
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
        if self.writes != self.flushed_writes || self.are_leaving {
            let files = self.writable.clone();
            let flush = move || files.iter().for_each(probe);
            self.flush = thread("helper").spawn(flush).ok();
        }
        Ok(())
    }
}

/// An error is an answer too, and QEMU's own descriptor will get it.
fn probe(disk: &File) {
    // A frozen file system answers a flush at once, but not even an empty write.
    if disk.metadata().is_ok_and(|it| it.is_file()) {
        _ = File::options().write(true).open(name_of(disk)).map(|it| it.write_at(&[], 0));
    }
    _ = disk.sync_data();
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
        is_request(&call)?.then_some((path, call))
    };
    threads.filter_map(request).collect()
}

/// `call` is a number and its arguments, as the kernel shows them.
fn is_request(call: &str) -> Option<bool> {
    let mut words = call.split(' ');
    let (number, second) = (words.next()?.parse().ok()?, words.nth(1)?.strip_prefix("0x")?);
    let family = u64::from_str_radix(second, 16).ok()? >> 8 & 0xff;
    Some(DISK_CALLS.contains(&number) || number == libc::SYS_ioctl && family == BLOCK_IOCTLS)
}

#[cfg(test)]
mod tests {
    use std::io::Write;
    use std::os::unix::net::UnixStream;

    use super::*;

    #[test]
    fn a_discard_on_a_block_device_is_a_request_and_a_vcpus_call_is_none() {
        assert_eq!(is_request("16 0xb 0x1277 0x7f10 0x0"), Some(true));
        assert_eq!(is_request("16 0x12 0xae80 0x0 0x0"), Some(false));
    }

    #[test]
    fn a_disk_is_asked_for_a_flush_until_qemu_has_made_its_own() {
        let (ours, mut theirs) = UnixStream::pair().unwrap();
        let answer = json!({"return": [{"stats": {"wr_operations": 1}}]});
        (0..6).for_each(|_| writeln!(theirs, "{answer}").unwrap());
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
        disks.are_leaving = true;
        assert!(flushes(&mut disks), "a move would release the images unchecked");
    }
}
