//! Local disks and clones. QEMU's own tool compares the two copies after each arrival.

use std::fs::{self, File};
use std::os::unix::fs::{FileExt, MetadataExt};
use std::pin::pin;
use std::time::Duration;

use rustix::process::{Pid, Resource, Rlimit, Signal, prlimit};
use serde_json::{Value, json};
use stillpoint_api::{Firmware, Progress};
use stillpoint_machine::Start;
use stillpoint_runstate::{Command, HoldKind, Order};

use crate::qemu::{qemu_of, says, tell, until_held};
use crate::rig::*;

const MIB: u64 = 1 << 20;
/// The guest writes only below this.
const DATA_AT: u64 = 64 * MIB;

fn rig_with(disks: Value, settings: &str) -> Option<Rig> {
    Some(Rig::qemu()?.with_vm(|vm| {
        vm.disks.extend(serde_json::from_value::<Vec<_>>(disks).unwrap());
        *vm.cmdline.as_mut().unwrap() += &format!(" data_mib=64 {settings}");
    }))
}

fn raw_disk(data_mib: u64, settings: &str) -> Option<Rig> {
    let rig = rig_with(json!([{"path": "data", "storage": "local"}]), settings)?;
    make_image(&rig, "0/data", data_mib);
    Some(rig)
}

/// It is mostly a hole, and also has 8 MiB of zeros that were written.
fn make_image(rig: &Rig, name: &str, data_mib: u64) {
    let mut bytes = vec![0; ((data_mib + 8) * MIB) as usize];
    rand::fill(&mut bytes[..(data_mib * MIB) as usize]);
    let file = File::create(rig.path(name)).unwrap();
    file.set_len(256 * MIB).and_then(|()| file.write_all_at(&bytes, DATA_AT)).unwrap();
    file.sync_all().unwrap();
}

async fn until_it_flushes(rig: &Rig) {
    let before = says(rig, "flushed");
    until("it flushes a write", async || says(rig, "flushed") > before).await;
}

async fn assert_the_guest_finds_its_writes(rig: &Rig) {
    tell(rig, "verify");
    until("it has read its disk", async || says(rig, "verified") == 1).await;
    assert_eq!(says(rig, "errors"), 0);
}

async fn wake(guest: &Guest) {
    let epoch = state(guest).await.suspended_at.unwrap();
    submit(guest, Command::Wake { epoch }).await.unwrap();
}

async fn moved(rig: &Rig, guest: &mut Guest) -> Progress {
    let mut attempt = rig.begin(guest).await;
    let saved = attempt.seal().await.unwrap();
    let progress = attempt.progress.lock().clone();
    *guest = attempt.commit(&saved).await;
    progress
}

#[tokio::test(flavor = "multi_thread", worker_threads = 3)]
async fn disks_of_every_kind_move_with_a_running_vm_and_keep_their_holes() {
    let disks = json!([
        {"path": "vm/made", "storage": "local", "format": "qcow2", "size": "1TiB"},
        {"path": "raw", "storage": "local"},
        {"path": "seed", "storage": "local", "read_only": true},
    ]);
    let Some(rig) = rig_with(disks, "data_kib_s=400 data_write_kib=4") else { return };
    make_image(&rig, "0/raw", 16);
    make_image(&rig, "0/seed", 1);
    let mut guest = rig.start(Start::Running).await;
    for _ in 0..3 {
        until_it_flushes(&rig).await;
        assert!(moved(&rig, &mut guest).await.disk_bytes > 17 * MIB);
    }
    assert!(fs::metadata(rig.path("1/raw")).unwrap().blocks() * 512 < 17 * MIB);
    assert_the_guest_finds_its_writes(&rig).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 3)]
async fn a_disk_moves_with_a_vm_that_never_ran_is_held_sleeps_or_is_off() {
    let Some(rig) = raw_disk(4, "data_kib_s=1024") else { return };
    let mut guest = rig.start(Start::Suspended).await;
    assert_eq!(moved(&rig, &mut guest).await.disk_bytes, 4 * MIB);
    wake(&guest).await;
    until_it_flushes(&rig).await;
    let epoch = stamp(submit(&guest, pausing()).await);
    moved(&rig, &mut guest).await;
    moved(&rig, &mut guest).await;
    submit(&guest, Command::Resume { epoch }).await.unwrap();
    tell(&rig, "poweroff");
    until_held(&guest, HoldKind::PowerOff).await;
    moved(&rig, &mut guest).await;
    submit(&guest, Command::Reboot).await.unwrap();
    until_it_flushes(&rig).await;
    tell(&rig, "suspend");
    until("it sleeps", async || state(&guest).await.suspended_at.is_some()).await;
    moved(&rig, &mut guest).await;
    wake(&guest).await;
    assert_the_guest_finds_its_writes(&rig).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 3)]
async fn a_retry_sends_only_what_has_changed_unless_its_files_are_not_the_last_attempts() {
    let Some(rig) = raw_disk(128, "data_kib_s=200 data_write_kib=4") else { return };
    let mut guest = rig.start(Start::Running).await;
    for (forgets, is_whole) in [(false, true), (false, false), (false, false), (true, true)] {
        until_it_flushes(&rig).await;
        rig.left_by.lock().take_if(|_| forgets);
        let mut attempt = rig.begin(&guest).await;
        let saved = attempt.seal().await.unwrap();
        attempt.arrive(&saved).await;
        let sent = attempt.progress.lock().disk_bytes;
        assert!(if is_whole { sent >= 128 * MIB } else { sent < 25 * MIB }, "{sent}");
        attempt.abort().await;
    }
    moved(&rig, &mut guest).await;
    assert_the_guest_finds_its_writes(&rig).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 3)]
async fn a_guest_writes_and_is_paused_while_its_destination_hangs_in_the_middle_of_a_disk() {
    let Some(mut rig) = raw_disk(128, "data_kib_s=1024") else { return };
    rig.link_bytes_s = Some(20 * MIB);
    let mut guest = rig.start(Start::Running).await;
    until_it_flushes(&rig).await;
    let mut attempt = rig.begin(&guest).await;
    {
        let mut copy = pin!(attempt.outbound.converge(async {}));
        let is_under_way = async || attempt.progress.lock().disk_bytes > 32 * MIB;
        tokio::select! {
            ended = &mut copy => panic!("{ended:?}"),
            () = until("a part is sent", is_under_way) => {}
        }
        signal(attempt.destination.pid(), Signal::STOP);
        for _ in 0..10 {
            until_it_flushes(&rig).await;
            submit(&guest, Command::Resume { epoch: stamp(submit(&guest, pausing()).await) })
                .await
                .unwrap();
        }
        assert!(guest.streaming().unwrap().flow().await.unwrap().disks.lags, "the stream is open");
        let cause = copy.await.unwrap_err().to_string();
        assert!(cause.contains("did not answer"), "{cause}");
    }
    attempt.abort().await;
    rig.link_bytes_s = None;
    moved(&rig, &mut guest).await;
    assert_the_guest_finds_its_writes(&rig).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 3)]
async fn a_destination_whose_disk_takes_no_more_aborts_the_move_and_says_so() {
    let Some(mut rig) = raw_disk(128, "data_kib_s=64") else { return };
    rig.link_bytes_s = Some(10 * MIB);
    let mut guest = rig.start(Start::Running).await;
    let mut attempt = rig.begin(&guest).await;
    let fill = async {
        until("a part is sent", async || attempt.progress.lock().disk_bytes > 24 * MIB).await;
        let (qemu, limit) = (Pid::from_raw(qemu_of(&attempt.destination) as i32), Some(DATA_AT));
        prlimit(qemu, Resource::Fsize, Rlimit { current: limit, maximum: limit }).unwrap();
    };
    let cause = tokio::join!(attempt.outbound.converge(async {}), fill).0.unwrap_err().to_string();
    assert!(cause.contains("the disk data: No space left"), "{cause}");
    attempt.abort().await;
    rig.link_bytes_s = None;
    moved(&rig, &mut guest).await;
    assert_the_guest_finds_its_writes(&rig).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 3)]
async fn a_guest_that_writes_faster_than_the_link_is_slowed_until_the_copy_ends() {
    let Some(mut rig) = raw_disk(1, "data_kib_s=-1 data_write_kib=1024") else { return };
    (rig.link_bytes_s, rig.max_blackout) = (Some(16 * MIB), Duration::from_secs(4));
    let mut guest = rig.start(Start::Running).await;
    until("it has written most", async || says(&rig, "flushed") > 64).await;
    assert!(moved(&rig, &mut guest).await.slowed_ms > Some(0.0));
    assert_the_guest_finds_its_writes(&rig).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 3)]
async fn a_move_outlasts_a_final_pause_that_is_lifted_while_the_disks_send_their_rest() {
    let Some(mut rig) = raw_disk(1, "data_mib=24 data_kib_s=-1 data_write_kib=512") else { return };
    rig.link_bytes_s = Some(48 * MIB);
    let guest = rig.start(Start::Running).await;
    until_it_flushes(&rig).await;
    let mut attempt = rig.begin(&guest).await;
    attempt.outbound.converge(async {}).await.unwrap();
    // While the copy crawls, the guest writes more than the buffers hold.
    attempt.network.delay_replies(|| Duration::from_millis(400));
    for _ in 0..4 {
        until_it_flushes(&rig).await;
    }
    let hold = stamp(order(&guest, Order::HoldForMigration(attempt.attempt)).await);
    let disks = async || guest.streaming().unwrap().flow().await.unwrap().disks;
    let before = disks().await;
    attempt.network.delay_replies(|| Duration::ZERO);
    let end_of_pass = before.sent_bytes + before.left_bytes;
    let rest = until("the rest is under way", async || disks().await.sent_bytes > end_of_pass);
    // There is none if the guest has not written since the last harvest.
    _ = tokio::time::timeout(Duration::from_secs(5), rest).await;
    order(&guest, Order::Release(hold)).await.unwrap();
    let saved = attempt.seal().await.unwrap();
    attempt.commit(&saved).await;
    assert_the_guest_finds_its_writes(&rig).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 3)]
async fn a_clones_base_is_sent_once_and_a_namesake_with_other_content_is_refused() {
    let disks = json!([{
        "path": "clone", "storage": "local", "format": "qcow2", "size": "1GiB",
        "backing": [{"path": "bases/one"}],
    }]);
    let Some(rig) = rig_with(disks, "data_kib_s=64") else { return };
    fs::create_dir(rig.path("0/bases")).unwrap();
    make_image(&rig, "0/bases/one", 64);
    let mut guest = rig.start(Start::Running).await;
    until_it_flushes(&rig).await;
    assert!(moved(&rig, &mut guest).await.disk_bytes > 64 * MIB);
    assert!(moved(&rig, &mut guest).await.disk_bytes < 32 * MIB);

    let other = File::options().write(true).open(rig.path("1/bases/one")).unwrap();
    let time = other.metadata().and_then(|it| it.modified()).unwrap();
    other.write_all_at(b"x", 0).and_then(|()| other.set_modified(time)).unwrap();
    let mut attempt = rig.begin(&guest).await;
    let refusal = attempt.seal().await.unwrap_err().to_string();
    assert!(refusal.contains("bases/one") && refusal.contains("other content"), "{refusal}");
    attempt.abort().await;
    assert_the_guest_finds_its_writes(&rig).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 3)]
async fn uefis_variables_are_in_their_file_before_the_guest_has_run_on_its_new_host() {
    let Some(rig) = raw_disk(1, "data_kib_s=64") else { return };
    let rig = rig.with_memory(256 * MIB).with_vm(|vm| {
        vm.firmware = Firmware::Uefi;
        vm.nvram = serde_json::from_value(json!({"path": "nvram", "storage": "local"})).unwrap();
    });
    let mut guest = rig.start(Start::Running).await;
    until_it_flushes(&rig).await;
    moved(&rig, &mut guest).await;
    let epoch = stamp(submit(&guest, pausing()).await);
    moved(&rig, &mut guest).await;
    let name = Vec::from_iter("ConOut".bytes().flat_map(|letter| [letter, 0]));
    assert!(fs::read(rig.path("0/nvram")).unwrap().windows(name.len()).any(|it| it == name));
    submit(&guest, Command::Resume { epoch }).await.unwrap();
    submit(&guest, Command::Reboot).await.unwrap();
    until("it has booted again", async || says(&rig, "boots") == 2).await;
    assert_the_guest_finds_its_writes(&rig).await;
}

/// QEMU never ends a stop during which a connection to an export was made.
#[tokio::test(flavor = "multi_thread", worker_threads = 3)]
async fn pauses_that_cross_the_harvests_are_all_answered() {
    let Some(mut rig) = raw_disk(1, "data_kib_s=400 data_write_kib=4") else { return };
    // Memory's first pass then lasts through the storm.
    rig.link_bytes_s = Some(4 * MIB);
    let guest = rig.start(Start::Running).await;
    until_it_flushes(&rig).await;
    let mut attempt = rig.begin(&guest).await;
    let progress = attempt.progress.clone();
    let storm = async {
        let left_bytes = || progress.lock().remaining_bytes;
        until("harvests are frequent", async || (1..64 * MIB).contains(&left_bytes())).await;
        while left_bytes() > 8 * MIB {
            let epoch = stamp(submit(&guest, pausing()).await);
            submit(&guest, Command::Resume { epoch }).await.unwrap();
            tokio::time::sleep(Duration::from_millis(3)).await;
        }
    };
    let saved = tokio::join!(attempt.seal(), storm).0.unwrap();
    attempt.commit(&saved).await;
    assert_the_guest_finds_its_writes(&rig).await;
}
