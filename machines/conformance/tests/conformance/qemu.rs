//! What a real guest can do to itself, and what can go wrong only with QEMU.

use std::fs::{self, File};
use std::os::fd::AsRawFd;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::time::Duration;

use rustix::process::{Pid, Resource, Rlimit, Signal, prlimit};
use stillpoint_machine::encoding::add_field;
use stillpoint_machine::{MachineError, Start};
use stillpoint_runstate::{Command, HoldKind, Refusal, RunState};
use stillpoint_supervisor::protocol::{Addendum, DiskFacts, monotonic_ns};
use tokio::time::sleep;

use crate::rig::*;

/// A figure from the status that the test guest keeps on its disk.
pub fn says(rig: &Rig, name: &str) -> u64 {
    let disk = fs::read(rig.path("disk")).unwrap();
    let status = String::from_utf8_lossy(&disk[..512]).into_owned();
    let mut fields = status.split(|it: char| it.is_whitespace() || it == '\0');
    fields.find_map(|it| it.strip_prefix(name)?.strip_prefix('=')?.parse().ok()).unwrap_or(0)
}

pub fn tell(rig: &Rig, order: &str) {
    let disk = File::options().write(true).open(rig.path("disk")).unwrap();
    let order = format!("{} {order}\n\0", says(rig, "orders") + 1);
    disk.write_all_at(order.as_bytes(), 4096).unwrap();
    disk.sync_all().unwrap();
}

async fn until_it_checks(rig: &Rig, boots: u64) {
    until("it has booted", async || says(rig, "boots") == boots).await;
    let before = says(rig, "writes");
    until("it writes", async || says(rig, "writes") != before).await;
    assert_eq!(says(rig, "errors"), 0);
}

pub async fn until_held(guest: &Guest, kind: HoldKind) {
    until("it has stopped itself", async || state(guest).await.hold_of(kind).is_some()).await;
}

pub fn qemu_of(guest: &Guest) -> u32 {
    let threads = fs::read_dir(format!("/proc/{}/task", guest.pid())).unwrap();
    let children = threads.flat_map(|it| fs::read_to_string(it.unwrap().path().join("children")));
    children.collect::<String>().trim().parse().unwrap()
}

#[tokio::test(flavor = "multi_thread", worker_threads = 3)]
async fn what_a_guest_does_to_itself_goes_through_the_authority_and_travels() {
    let Some(rig) = Rig::qemu() else { return };
    let mut guest = rig.start(Start::Running).await;
    until_it_checks(&rig, 1).await;
    tell(&rig, "reboot");
    until_it_checks(&rig, 2).await;
    assert_eq!(state(&guest).await.reboots, 1);

    for (order, kind, boots) in [("poweroff", HoldKind::PowerOff, 3), ("panic", HoldKind::Panic, 4)]
    {
        tell(&rig, order);
        until_held(&guest, kind).await;
        let before = traces(&guest).await;
        guest = rig.moved(&guest).await;
        assert_eq!(state(&guest).await.run_state(), RunState::Stopped);
        assert_eq!(traces(&guest).await, before);
        submit(&guest, Command::Reboot).await.unwrap();
        until_it_checks(&rig, boots).await;
        assert_eq!(state(&guest).await.reboots, boots - 1);
    }

    // Last, since this Linux cannot power off after it has slept, even under plain QEMU.
    tell(&rig, "suspend");
    until("it sleeps", async || state(&guest).await.suspended_at.is_some()).await;
    let before = traces(&guest).await;
    let guest = rig.moved(&guest).await;
    assert_eq!(traces(&guest).await, before);
    let epoch = state(&guest).await.suspended_at.unwrap();
    submit(&guest, Command::Wake { epoch }).await.unwrap();
    until("it has woken", async || says(&rig, "wakes") == 1).await;
    until_it_checks(&rig, 4).await;
}

async fn pause_in_vain_while_frozen(guest: &Guest) {
    let qemu = qemu_of(guest);
    signal(qemu, Signal::STOP);
    let stat = || fs::read_to_string(format!("/proc/{qemu}/stat")).unwrap();
    until("QEMU is frozen", async || stat().contains(") T ")).await;
    let late = guest.submit(&request(pausing()), Duration::from_secs(1)).await;
    // On a busy machine the refusal itself may come too late.
    let is_refused = matches!(late, Err(MachineError::Refused(Refusal::VcpuUnresponsive)));
    assert!(is_refused || matches!(late, Err(MachineError::Silent)), "{late:?}");
    assert_eq!(state(guest).await.holds, []);
    signal(qemu, Signal::CONT);
}

/// Without disks, it is sent at once.
#[tokio::test(flavor = "multi_thread", worker_threads = 3)]
async fn a_late_stop_is_undone() {
    let Some(rig) = Rig::qemu().map(Rig::without_disks) else { return };
    let guest = rig.start(Start::Running).await;
    let serial = || fs::read_to_string(rig.path("serial")).unwrap();
    until("it has booted", async || serial().contains("checker: ready")).await;
    let before = rig.witnesses()[0].stretches.len();
    let steps = async || guest.status().await.unwrap().steps[0];
    // A freeze that meets the runner's look for a hang keeps it from sending any stop.
    for _ in 0..5 {
        pause_in_vain_while_frozen(&guest).await;
        // The first gain may be only the time that it was frozen.
        for _ in 0..2 {
            let then = steps().await;
            until("it runs on", async || steps().await > then + 100).await;
        }
        if rig.witnesses()[0].stretches.len() > before {
            return;
        }
    }
    panic!("no stop has landed and been undone");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 3)]
async fn a_vm_outlasts_a_refused_pause_and_a_failed_write_waits_for_its_resume() {
    let Some(rig) = Rig::qemu() else { return };
    let guest = rig.start(Start::Running).await;
    until_it_checks(&rig, 1).await;
    pause_in_vain_while_frozen(&guest).await;
    until_it_checks(&rig, 1).await;

    let nothing = Rlimit { current: Some(0), maximum: None };
    prlimit(Pid::from_raw(qemu_of(&guest) as i32), Resource::Fsize, nothing).unwrap();
    until_held(&guest, HoldKind::DiskError).await;
    let guest = rig.moved(&guest).await;
    let epoch = state(&guest).await.hold_of(HoldKind::DiskError).unwrap().epoch;
    submit(&guest, Command::Resume { epoch }).await.unwrap();
    until_it_checks(&rig, 1).await;

    signal(qemu_of(&guest), Signal::KILL);
    tokio::time::timeout(PATIENCE, guest.gone()).await.unwrap();
}

#[tokio::test(flavor = "multi_thread", worker_threads = 3)]
async fn a_write_that_the_copy_missed_stops_the_arrival() {
    let Some(rig) = Rig::qemu() else { return };
    let guest = rig.start(Start::Paused).await;
    let mut attempt = rig.begin(&guest).await;
    let hold = attempt.hold().await.unwrap();
    // No comparison follows this one, and the sum has yet to be taken.
    let last = guest.pages().devices().unwrap().take_last_dirty(true).await.unwrap();
    assert!(last.pages.is_empty() && last.is_compared);
    let qemu = qemu_of(&guest);
    let maps = fs::read_to_string(format!("/proc/{qemu}/maps")).unwrap();
    let mut ranges = maps.lines().filter(|line| line.contains(" rw")).map(|line| {
        let (start, end) = line.split(' ').next().unwrap().split_once('-').unwrap();
        [start, end].map(|it| u64::from_str_radix(it, 16).unwrap())
    });
    let [ram, _] = ranges.find(|[start, end]| end - start == guest.shape().memory_bytes).unwrap();
    let before = traces(&guest).await;
    write_unlogged(qemu, ram + (1 << 20));
    assert_ne!(traces(&guest).await, before);
    guest.streaming().unwrap().settle().await.unwrap();
    let saved = guest.seal(attempt.attempt, hold, attempt.outbound.cursor()).await.unwrap();
    let arrival = attempt.destination.arrive(&saved).await;
    assert!(matches!(arrival, Err(MachineError::Mismatch { .. })), "{arrival:?}");
    assert_eq!(guest.pages().devices().unwrap().audit().await.unwrap(), 1);
}

/// Writes to a page of a device's own memory.
fn write_past_the_log(qemu: u32, ram_bytes: u64) {
    let (maps, mut logged) = (fs::read_to_string(format!("/proc/{qemu}/smaps")).unwrap(), vec![]);
    let mut range = [0; 2];
    for line in maps.lines() {
        if let Some((start, end)) = line.split(' ').next().and_then(|it| it.split_once('-')) {
            range = [start, end].map(|it| u64::from_str_radix(it, 16).unwrap());
        } else if line.starts_with("VmFlags:") && line.contains(" uw") {
            logged.push(range);
        }
    }
    let [at, _] = logged.into_iter().find(|[start, end]| end - start < ram_bytes).unwrap();
    write_unlogged(qemu, at);
}

/// Writes to the page, and has the kernel's log forget that.
#[allow(unsafe_code)]
fn write_unlogged(qemu: u32, at: u64) {
    const PAGEMAP_SCAN: libc::Ioctl = 0xc060_6610_u32 as _;
    let memory = File::options().write(true).open(format!("/proc/{qemu}/mem")).unwrap();
    memory.write_all_at(b"behind its back", at).unwrap();
    let map = File::open(format!("/proc/{qemu}/pagemap")).unwrap();
    let mut protect = [96, 0b11, at, at + 4096, 0, 0, 0, 0, 0, 0, 0, 0];
    // SAFETY: the kernel writes only to `protect`, which has the size that it names.
    assert_eq!(unsafe { libc::ioctl(map.as_raw_fd(), PAGEMAP_SCAN, &raw mut protect) }, 0);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 3)]
async fn a_pause_that_compares_memory_finds_a_missed_write_outside_ram() {
    let Some(rig) = Rig::qemu() else { return };
    let guest = rig.start(Start::Paused).await;
    let mut attempt = rig.begin(&guest).await;
    let hold = attempt.hold().await.unwrap();
    write_past_the_log(qemu_of(&guest), guest.shape().memory_bytes);
    let saved = attempt.seal_under(hold).await.unwrap();
    attempt.destination.arrive(&saved).await.unwrap();
    let devices = guest.pages().devices().unwrap();
    let findings = devices.findings().await.unwrap();
    assert_eq!((findings.is_compared, findings.missed), (true, 1));
    assert_eq!(devices.audit().await.unwrap(), 0);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 3)]
async fn a_copy_arrives_only_with_the_memory_and_disks_that_the_sources_daemon_has_named() {
    let Some(rig) = Rig::qemu() else { return };
    let rig = rig.with_vm(|vm| (vm.compare_memory, vm.disks[0].read_only) = (false, true));
    let guest = rig.start(Start::Paused).await;
    let mut attempt = rig.begin(&guest).await;
    let (saved, (.., sum)) = (attempt.seal().await.unwrap(), traces(&guest).await);
    let (path, disk) =
        (rig.path("disk").display().to_string(), fs::metadata(rig.path("disk")).unwrap());
    let arrive = async |sum, bytes| {
        let disk =
            DiskFacts { path: path.clone(), bytes, modified: (disk.mtime(), disk.mtime_nsec()) };
        let (mut saved, addendum) =
            (saved.clone(), Addendum { memory: Some(sum), read_only_disks: vec![disk] });
        add_field(&mut saved.bytes, "addendum", &addendum).unwrap();
        attempt.destination.arrive(&saved).await
    };
    assert!(matches!(arrive(!sum, disk.len()).await, Err(MachineError::Mismatch { .. })));
    assert!(arrive(sum, 1).await.unwrap_err().to_string().contains("not the file"));
    arrive(sum, disk.len()).await.unwrap();
}

#[tokio::test(flavor = "multi_thread", worker_threads = 3)]
async fn no_move_aborts_or_runs_a_guest_under_a_hold_however_pauses_cross_it() {
    let Some(rig) = Rig::qemu() else { return };
    let mut guest = rig.start(Start::Running).await;
    until_it_checks(&rig, 1).await;
    let mut held = Vec::new();
    for _ in 0..5 {
        let mut attempt = rig.begin(&guest).await;
        let is_over = std::cell::Cell::new(false);
        let storm = async {
            while !is_over.get() {
                let epoch = stamp(submit(&guest, pausing()).await);
                let from_ns = monotonic_ns();
                sleep(Duration::from_millis(rand::random_range(0..4))).await;
                held.push(from_ns..monotonic_ns());
                submit(&guest, Command::Resume { epoch }).await.unwrap();
                sleep(Duration::from_millis(rand::random_range(0..4))).await;
            }
        };
        let last_pages = async {
            let hold = attempt.hold().await.unwrap();
            attempt.outbound.send_last_pages().await.unwrap();
            is_over.set(true);
            hold
        };
        let (hold, ()) = tokio::join!(last_pages, storm);
        let saved = guest.seal(attempt.attempt, hold, attempt.outbound.cursor()).await.unwrap();
        guest = attempt.commit(&saved).await;
    }
    until_it_checks(&rig, 1).await;
    for ran in rig.witnesses().iter().flat_map(|copy| &copy.stretches) {
        assert!(held.iter().all(|hold| ran.last_ns < hold.start || hold.end < ran.first_ns));
    }
}
