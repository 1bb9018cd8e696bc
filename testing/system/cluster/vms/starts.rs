//! A stopped VM starts from its present definition and files, and not from what its last QEMU had.

use std::fs;

use serde_json::json;
use stillpoint_api::ConsoleCall;

use super::power::until_off;
use super::*;
use crate::vm_copies::{lab_for, linux};
use crate::vm_files::{idle_image, on_disk, path, publish, vm};

/// In a host's notes, once a tick counts.
const COUNTED: &str = r#""disk_ticks":[["#;

fn stopped(guest: NewGuest) -> NewGuest {
    NewGuest { state: Some(GuestState::Stopped), ..guest }
}

fn copy(from: &Path, to: &Path) {
    assert!(
        std::process::Command::new("cp").arg("-aT").args([from, to]).status().unwrap().success()
    );
}

async fn until_stopped(lab: &Lab) {
    eventually("it is back", async || {
        anyhow::ensure!(lab.api.guest("g").await?.state == GuestState::Stopped);
        Ok(())
    })
    .await;
}

async fn try_to_move(lab: &Lab, to: &str) -> Ran {
    lab.cli(&format!("migrate g --to {to} --max-blackout 20s")).await
}

#[tokio::test]
async fn a_stopped_vm_neither_starts_nor_moves_with_a_folder_from_an_earlier_stay() {
    let Some(lab) = lab_for("a folder that goes back", |_| {}).await else { return };
    let disks = json!([{"path": "g.raw", "storage": "local", "size": "1MiB"}]);
    lab.create(stopped(vm("g", "16MiB", json!({"disks": disks})))).await;
    let (folder, old, current) = (lab.local_folder(A), scratch(), scratch());
    copy(&folder, old.path());
    for host in [B, A] {
        try_to_move(&lab, host).await.done();
        lab.assert_tidy().await;
    }
    eventually("the disk has its name", async || Ok(fs::metadata(folder.join("g.raw"))?)).await;
    let away = lab.fault(FaultKind::Freeze, A).await;
    copy(&folder, current.path());
    copy(old.path(), &folder);
    lab.recover(away).await;
    for command in ["start", "reboot"] {
        lab.cli(&format!("guest {command} g")).await.assert_fails(3, "is older than");
    }
    try_to_move(&lab, C).await.assert_fails(1, "is older than");
    copy(current.path(), &folder);
    lab.cli("guest start g").await.done();
}

#[tokio::test]
async fn a_disk_that_is_taken_from_a_stopped_vm_is_free_for_another() {
    let Some(lab) = lab_for("a removed disk", |_| {}).await else { return };
    let [own, spare] = ["own", "spare"].map(|name| idle_image(&lab, name));
    lab.create(stopped(vm("g", "16MiB", json!({"disks": [{"path": own}, {"path": spare}]})))).await;
    lab.cli(&format!("guest set g --remove-disk {spare}")).await.done();
    lab.create(on_disk("h", &spare, false, None)).await;
}

#[tokio::test]
async fn a_stopped_vm_moves_with_an_image_that_has_just_been_replaced() {
    let Some(lab) = lab_for("a replaced image", |_| {}).await else { return };
    lab.create(stopped(on_disk("g", &idle_image(&lab, "disk"), false, None))).await;
    until_off(&lab).await;
    idle_image(&lab, "disk");
    try_to_move(&lab, B).await.done();
}

#[tokio::test]
async fn a_vm_whose_kernels_file_is_gone_moves_starts_and_is_restored() {
    let Some(lab) = lab_for("a removed kernel", |_| {}).await else { return };
    let mut vm = Vm { disks: Vec::new(), ..lab.define_vm("g", "").unwrap() };
    let kernel = path(&lab, "old-kernel");
    fs::copy(vm.kernel.replace(kernel.clone()).unwrap(), &kernel).unwrap();
    lab.create(linux(vm)).await;
    let snapshot = lab.api.take_snapshot("g", Once::default()).await.unwrap();
    fs::remove_file(kernel).unwrap();
    try_to_move(&lab, B).await.done();
    lab.cli("guest shutdown g --force --timeout 1s").await.done();
    lab.cli("guest start g").await.done();
    let twin = Restore { name: "twin".into(), state: Some(GuestState::Paused), request_id: None };
    lab.api.restore(&snapshot.id, twin).await.unwrap();
}

#[tokio::test]
async fn a_disk_that_was_put_back_from_a_smaller_copy_grows_again() {
    let Some(lab) = lab_for("a disk's growth", |_| {}).await else { return };
    let disk = idle_image(&lab, "disk");
    lab.create(stopped(on_disk("g", &disk, false, None))).await;
    for _ in 0..2 {
        lab.cli(&format!("guest set g --grow-disk {disk}=2MiB")).await.done();
        assert_eq!(fs::metadata(&disk).unwrap().len(), 2 << 20);
        idle_image(&lab, "disk");
    }
}

#[tokio::test]
async fn a_change_of_one_disk_says_nothing_of_the_others() {
    let Some(lab) = lab_for("two changes", |_| {}).await else { return };
    let [own, old, new] = ["own", "old", "new"].map(|name| idle_image(&lab, name));
    lab.create(stopped(vm("g", "16MiB", json!({"disks": [{"path": own}, {"path": old}]})))).await;
    for _ in 0..2 {
        lab.cli(&format!("guest set g --add-disk {new} --request-id add")).await.done();
        lab.cli(&format!("guest set g --remove-disk {old} --request-id remove")).await.done();
    }
    let disks = lab.show("g").await.vm.unwrap().disks;
    assert_eq!(Vec::from_iter(disks.into_iter().map(|disk| disk.path)), [own, new]);
    let absent = format!("guest set g --remove-disk {old} --request-id another");
    lab.cli(&absent).await.assert_fails(2, "has no disk");
}

#[tokio::test]
async fn one_change_gives_a_disk_another_use_but_not_two() {
    let Some(lab) = lab_for("a disk's use", |_| {}).await else { return };
    let (disk, link) = (idle_image(&lab, "disk"), path(&lab, "link"));
    fs::hard_link(&disk, &link).unwrap();
    lab.create(stopped(on_disk("g", &disk, false, None))).await;
    let set = async |disks| lab.cli(&format!("guest set g --vm {}", json!({"disks": disks}))).await;
    let twice = set(json!([{"path": disk}, {"path": link, "read_only": true}])).await;
    twice.assert_fails(2, "this one twice");
    try_to_move(&lab, B).await.done();
    let (top, backing) = (path(&lab, "top"), json!([{"path": disk}]));
    set(json!([{"path": disk, "read_only": true}])).await.done();
    set(json!([{"path": disk}])).await.done();
    // The supervisor marks a replacement within half a second.
    idle_image(&lab, "disk");
    sleep(Duration::from_secs(1)).await;
    set(json!([{"path": top, "format": "qcow2", "size": "1MiB", "backing": backing}])).await.done();
    lab.cli("guest start g").await.done();
}

#[tokio::test]
async fn a_local_clone_that_was_flattened_starts_without_its_base() {
    let Some(lab) = lab_for("a flattened clone", |_| {}).await else { return };
    let flat = json!({"path": "g.qcow2", "format": "qcow2", "storage": "local", "size": "1MiB"});
    let mut clone = flat.clone();
    clone["backing"] = json!([{"path": idle_image(&lab, "base")}]);
    lab.create(stopped(vm("g", "16MiB", json!({"disks": [clone]})))).await;
    until_off(&lab).await;
    let change = format!("guest set g --vm {}", json!({"disks": [flat]}));
    lab.cli(&change).await.assert_fails(2, "backing file");
    let mut flatten = std::process::Command::new("qemu-img");
    flatten.args(["rebase", "-u", "-b", ""]).arg(lab.local_folder(A).join("g.qcow2"));
    assert!(flatten.status().unwrap().success());
    lab.cli(&change).await.done();
    lab.cli("guest start g").await.done();
}

#[tokio::test]
async fn a_forced_shutdown_ends_a_qemu_that_hangs_as_it_starts() {
    let Some(lab) = lab_for("a start that hangs", |_| {}).await else { return };
    lab.create(stopped(on_disk("g", &idle_image(&lab, "disk"), false, None))).await;
    until_off(&lab).await;
    let supervisor = lab.process_of("g").await;
    let freeze = std::thread::spawn(move || {
        let began = std::time::Instant::now();
        let threads = |it: &Process| fs::read_dir(format!("/proc/{}/task", it.pid()));
        loop {
            let mut children = supervisor.children().into_iter();
            if let Some(qemu) = children.find(|it| threads(it).is_ok_and(|all| all.count() > 1)) {
                qemu.signal(rustix::process::Signal::STOP);
                return;
            }
            assert!(began.elapsed() < PATIENCE, "no QEMU starts");
        }
    });
    lab.api.start("g", Default::default()).await.unwrap();
    freeze.join().unwrap();
    lab.cli("guest shutdown g --force --timeout 1s").await.done();
    until_off(&lab).await;
    lab.cli("guest start g").await.done();
}

#[tokio::test]
async fn a_guest_cannot_eject_its_disk_and_so_still_moves() {
    move_after_ejecting("lean").await.iter().for_each(|moved| _ = moved.done());
}

#[tokio::test]
#[should_panic(expected = "it cannot move")]
async fn a_guest_that_has_ejected_a_device_from_a_stock_board_still_moves() {
    let moved = move_after_ejecting("stock").await.expect("this test needs QEMU");
    assert!(!format!("{moved:?}").contains("has ejected"), "it cannot move");
    moved.done();
}

async fn move_after_ejecting(board: &str) -> Option<Ran> {
    // Selects bus 0, ejects its slot 3, prints `E`, and halts.
    const EJECTOR: &[u8] = b"\xba\x10\xae\x66\x31\xc0\x66\xef\xba\x08\xae\xb0\x08\x66\xef\
        \xb0E\xba\xf8\x03\xee\xf4\xeb\xfd";
    let lab = lab_for("an ejected disk", |_| {}).await?;
    let disks =
        json!([{"path": publish(&lab, "own", EJECTOR)}, {"path": idle_image(&lab, "data")}]);
    let log = path(&lab, "log");
    let mut parts = json!({"machine_type": "pc-i440fx-10.0", "disks": disks, "serial_log": log});
    if board == "stock" {
        parts["hardware"] = json!({"board": board, "devices": [{"model": "serial"}]});
    }
    lab.create(vm("g", "16MiB", parts)).await;
    eventually("it has tried", async || {
        anyhow::ensure!(fs::read_to_string(&log)?.ends_with('E'));
        Ok(())
    })
    .await;
    Some(try_to_move(&lab, B).await)
}

#[tokio::test]
async fn a_change_has_the_settings_of_the_hosts_present_daemon() {
    let Some(lab) = lab_for("new settings", |config| config.steps = false).await else { return };
    lab.create(stopped(on_disk("g", &idle_image(&lab, "disk"), false, None))).await;
    let (more, argv) = (scratch(), lab.node(A).unwrap().argv);
    let _killed = lab.fault(FaultKind::Kill, A).await;
    let mut daemon = stillpoint("host");
    let _daemon = daemon.args(&argv[2..]).arg("--vm-folder").arg(more.path()).spawn().unwrap();
    let folder = more.path().display().to_string();
    eventually("the host offers it", async || {
        anyhow::ensure!(lab.host(A).await.qemu.unwrap().folders.contains(&folder));
        Ok(())
    })
    .await;
    lab.cli(&format!("guest set g --add-disk {folder}/data,size=1MiB")).await.done();
}

#[tokio::test]
async fn the_snapshot_of_a_vm_without_a_balloon_is_restored_without_one() {
    let Some(lab) = lab_for("a restore's devices", |_| {}).await else { return };
    let disks = json!([{"path": idle_image(&lab, "disk"), "read_only": true}]);
    let parts = json!({"disks": disks, "guest_agent": true, "free_page_reporting": false});
    let made = lab.create(vm("g", "16MiB", parts)).await;
    let snapshot = lab.api.take_snapshot("g", Once::default()).await.unwrap();
    let twin = Restore { name: "twin".into(), state: None, request_id: None };
    assert_eq!(lab.api.restore(&snapshot.id, twin).await.unwrap().vm, made.vm);
}

#[tokio::test]
async fn a_stopped_vm_does_not_start_with_a_folder_from_before_its_last_run() {
    let Some(lab) = lab_for("a folder that goes back", |_| {}).await else { return };
    let disks = json!([{"path": "g.raw", "storage": "local", "size": "1MiB"}]);
    lab.create(stopped(vm("g", "16MiB", json!({"disks": disks})))).await;
    let (folder, old) = (lab.local_folder(A), scratch());
    copy(&folder, old.path());
    lab.cli("guest start g").await.done();
    lab.cli("guest shutdown g --force --timeout 1s").await.done();
    // A command does not wait for a slow folder.
    lab.until_noted(A, COUNTED).await;
    copy(old.path(), &folder);
    assert!(lab.cli("guest start g").await.code != 0, "an older disk boots");
}

#[tokio::test]
async fn a_reboot_that_boots_a_stopped_vm_dates_its_folder() {
    let Some(lab) = lab_for("a reboot of a stopped VM", |_| {}).await else { return };
    let disks = json!([{"path": "g.raw", "storage": "local", "size": "1MiB"}]);
    lab.create(stopped(vm("g", "16MiB", json!({"disks": disks})))).await;
    lab.cli("guest reboot g").await.done();
    lab.until_noted(A, COUNTED).await;
}

#[tokio::test]
async fn a_start_that_fails_is_no_run() {
    let Some(lab) = lab_for("a failed start", |_| {}).await else { return };
    let disks = json!([{"path": "g.qcow2", "format": "qcow2", "storage": "local", "size": "1MiB"}]);
    lab.create(stopped(vm("g", "16MiB", json!({"disks": disks})))).await;
    let (folder, old, mended) = (lab.local_folder(A), scratch(), scratch());
    copy(&folder, old.path());
    fs::write(folder.join("g.qcow2"), [0; 4096]).unwrap();
    assert!(lab.cli("guest start g").await.code != 0, "a ruined image boots");
    lab.until_noted(A, r#""ticks":"#).await;
    copy(&folder, mended.path());
    copy(&old.path().join("g.qcow2"), &mended.path().join("g.qcow2"));
    copy(old.path(), &folder);
    lab.cli("guest start g").await.done();

    // It ends with no tick, as when it powers itself off.
    Process::kill_all(&lab.process_of("g").await.children()).unwrap();
    lab.assert_lost("g").await;
    lab.until_noted(A, COUNTED).await;
    copy(mended.path(), &folder);
    lab.bounce(FaultKind::Kill, A).await;
    let refusal = lab.cli("guest recover g --afresh").await;
    assert!(refusal.code != 0, "the failed start's tick passes for the next one's");
}

#[tokio::test]
async fn a_start_is_a_run_although_no_daemon_sees_it_boot() {
    let Some(lab) = lab_for("a boot without a daemon", |_| {}).await else { return };
    let disks = json!([{"path": "g.raw", "storage": "local", "size": "1MiB"}]);
    lab.create(stopped(vm("g", "16MiB", json!({"disks": disks})))).await;
    lab.cli("guest pause g --ttl 3s").await.done();
    lab.api.start("g", Default::default()).await.unwrap();
    lab.until_noted(A, r#""ticks":"#).await;
    lab.bounce(FaultKind::Kill, A).await;
    lab.until_noted(A, COUNTED).await;
}

#[tokio::test]
async fn a_stopped_vms_copy_stays_current_across_its_hosts_reboot() {
    let Some(lab) = lab_for("a stopped VM's copy", |_| {}).await else { return };
    let disks = json!([{"path": "g.raw", "storage": "local", "size": "1MiB"}]);
    lab.create(stopped(vm("g", "16MiB", json!({"disks": disks})))).await;
    let (folder, backup, displaced) = (lab.local_folder(A), scratch(), scratch());
    copy(&folder, backup.path());
    lab.bounce(FaultKind::PowerOff, A).await;
    lab.until_noted(A, r#""disk_rests":[["#).await;
    until_stopped(&lab).await;
    copy(&folder, displaced.path());
    copy(backup.path(), &folder);
    lab.cli("guest start g").await.done();
    lab.until_noted(A, COUNTED).await;
    lab.cli("guest shutdown g --force --timeout 0s").await.done();
    for old in [backup, displaced] {
        copy(old.path(), &folder);
        let refusal = refused(lab.api.start("g", Default::default()).await, Code::NoCapacity);
        assert!(refusal.detail.contains("is older than g's last run"), "{refusal}");
    }
}

/// Copies a stopped VM's folder, and puts that back after `mishap`, which brings back a missing image.
async fn assert_copy_stays_current(mishap: impl AsyncFnOnce(&Lab, &dyn Fn())) {
    let Some(lab) = lab_for("a stopped VM's copy", |_| {}).await else { return };
    let (shared, away) = (idle_image(&lab, "shared"), path(&lab, "away"));
    let disks = json!([{"path": "g.raw", "storage": "local", "size": "1MiB"}, {"path": shared}]);
    lab.create(stopped(vm("g", "16MiB", json!({"disks": disks})))).await;
    until_off(&lab).await;
    let (folder, backup) = (lab.local_folder(A), scratch());
    copy(&folder, backup.path());
    fs::rename(&shared, &away).unwrap();
    mishap(&lab, &|| fs::rename(&away, &shared).unwrap()).await;
    until_stopped(&lab).await;
    copy(backup.path(), &folder);
    let start = lab.cli("guest start g").await;
    assert!(!start.stderr.contains("is older than"), "a current copy is called old: {start:?}");
    start.done();
}

#[tokio::test]
async fn a_stopped_vms_copy_stays_current_across_a_failed_start_and_a_reboot() {
    assert_copy_stays_current(async |lab, put_back| {
        assert!(lab.cli("guest start g").await.code != 0, "it boots without its image");
        // Until the host knows that the start has failed, it must take it for a run.
        lab.until_noted(A, r#""reboots":null"#).await;
        put_back();
        lab.bounce(FaultKind::PowerOff, A).await;
        lab.until_noted(A, r#""disk_rests":[["#).await;
    })
    .await;
}

#[tokio::test]
async fn a_stopped_vms_copy_stays_current_across_a_failed_try_to_bring_it_back() {
    assert_copy_stays_current(async |lab, put_back| {
        lab.bounce(FaultKind::PowerOff, A).await;
        eventually("a try has failed", async || {
            anyhow::ensure!(fs::read_to_string(lab.log_of(CONTROLLER))?.contains("No such file"));
            Ok(())
        })
        .await;
        put_back();
    })
    .await;
}

#[tokio::test]
async fn a_start_that_a_pause_puts_off_boots_no_folder_that_has_gone_back_meanwhile() {
    let Some(lab) = lab_for("a start under a pause", |_| {}).await else { return };
    let disks = json!([{"path": "g.raw", "storage": "local", "size": "1MiB"}]);
    lab.create(stopped(vm("g", "16MiB", json!({"disks": disks})))).await;
    let (folder, old, current) = (lab.local_folder(A), scratch(), scratch());
    copy(&folder, old.path());
    lab.cli("guest start g").await.done();
    lab.until_noted(A, COUNTED).await;
    lab.cli("guest shutdown g --force --timeout 0s").await.done();
    until_off(&lab).await;
    let hold = lab.pause("g").await;
    lab.api.start("g", Default::default()).await.unwrap();
    lab.until_noted(A, r#""boot_ticks":[["#).await;
    copy(&folder, current.path());
    copy(old.path(), &folder);
    lab.resume("g", hold.epoch).await;
    let after = eventually("it has tried to boot", async || {
        let now = lab.api.guest("g").await?;
        anyhow::ensure!(now.executing || now.state == GuestState::Stopped);
        Ok(now)
    })
    .await;
    assert!(!after.executing, "an older disk boots");
    lab.cli("guest start g").await.assert_fails(3, "is older than");
    copy(current.path(), &folder);
    lab.cli("guest start g").await.done();
}

#[tokio::test]
async fn a_copy_from_just_after_a_slow_shutdown_stays_current_across_a_daemons_restart() {
    let Some(lab) = lab_for("a slow shutdown", |_| {}).await else { return };
    let local = json!({"path": "g.raw", "storage": "local", "size": "1MiB"});
    let disks = json!([{"path": idle_image(&lab, "own")}, local]);
    lab.create(vm("g", "16MiB", json!({"disks": disks}))).await;
    // The guest ignores its button, and the host looks at it every 5 s.
    lab.cli("guest shutdown g --force --timeout 7s").await.done();
    lab.until_noted(A, COUNTED).await;
    let killed = lab.fault(FaultKind::Kill, A).await;
    let (folder, backup) = (lab.local_folder(A), scratch());
    copy(&folder, backup.path());
    lab.recover(killed).await;
    until_stopped(&lab).await;
    copy(backup.path(), &folder);
    lab.cli("guest start g").await.done();
}

#[tokio::test]
async fn a_vm_that_ignores_its_shutdown_is_dated_by_the_next_daemon() {
    let Some(lab) = lab_for("an ignored shutdown", |_| {}).await else { return };
    let local = json!({"path": "g.raw", "storage": "local", "size": "1MiB"});
    let disks = json!([{"path": idle_image(&lab, "own")}, local]);
    lab.create(vm("g", "16MiB", json!({"disks": disks}))).await;
    lab.cli("guest shutdown g --no-wait").await.done();
    lab.until_noted(A, COUNTED).await;
    let (qemu, folder, old) =
        (lab.process_of("g").await.children(), lab.local_folder(A), scratch());
    let killed = lab.fault(FaultKind::Kill, A).await;
    copy(&folder, old.path());
    // No daemon can tell for how long it has run by then.
    Process::kill_all(&qemu).unwrap();
    lab.recover(killed).await;
    until_stopped(&lab).await;
    copy(old.path(), &folder);
    lab.cli("guest start g").await.assert_fails(3, "is older than");
}

#[tokio::test]
async fn a_copy_from_just_after_a_vms_own_power_off_stays_current() {
    // Prints `R`, and waits for a key. Then it powers off.
    const QUITTER: &[u8] = b"\xb0R\xba\xf8\x03\xee\xba\xfd\x03\xec\xa8\x01\x74\xfb\
        \xba\x04\x06\xb8\x00\x20\xef\xf4\xeb\xfd";
    let Some(lab) = lab_for("a VM's own power-off", |_| {}).await else { return };
    let local = json!({"path": "g.raw", "storage": "local", "size": "1MiB"});
    let (disks, log) = (json!([{"path": publish(&lab, "own", QUITTER)}, local]), path(&lab, "log"));
    lab.create(vm("g", "16MiB", json!({"disks": disks, "serial_log": log}))).await;
    eventually("it has booted", async || {
        anyhow::ensure!(fs::read_to_string(&log)?.ends_with('R'));
        Ok(())
    })
    .await;
    let key = ConsoleCall { input: "\n".into(), ..Default::default() };
    lab.api.console("g", key).await.unwrap();
    until_stopped(&lab).await;
    let killed = lab.fault(FaultKind::Kill, A).await;
    let (folder, backup) = (lab.local_folder(A), scratch());
    copy(&folder, backup.path());
    lab.recover(killed).await;
    until_stopped(&lab).await;
    copy(backup.path(), &folder);
    lab.cli("guest start g").await.done();
}

#[tokio::test]
async fn a_running_vms_folder_that_is_copied_back_over_its_files_boots_only_once_accepted() {
    let Some(lab) = lab_for("a folder that is put back", |_| {}).await else { return };
    let disks = json!([{"path": "g.raw", "storage": "local", "size": "1MiB"}]);
    lab.create(vm("g", "16MiB", json!({"disks": disks}))).await;
    let (folder, old) = (lab.local_folder(A), scratch());
    let cut = lab.fault(FaultKind::PowerOff, A).await;
    // Even this copy, since nothing shows that it is from after the VM's last write.
    copy(&folder, old.path());
    copy(old.path(), &folder);
    lab.undo(cut).await.unwrap();
    lab.assert_lost("g").await;
    let refusal = lab.cli("guest recover g --afresh").await;
    assert!(refusal.stderr.contains("may be older"), "a restored folder boots: {refusal:?}");
    lab.cli(&format!("guest recover g --afresh --host {A} --accept-older-disks")).await.done();
}

#[tokio::test]
async fn a_folder_that_is_put_back_under_a_running_vm_does_not_boot_after_its_shutdown() {
    let Some(lab) = lab_for("a folder that is put back", |_| {}).await else { return };
    let disks = json!([{"path": "g.raw", "storage": "local", "size": "1MiB"}]);
    lab.create(vm("g", "16MiB", json!({"disks": disks}))).await;
    let [disk, own] = ["g.raw", "own"].map(|name| lab.local_folder(A).join(name));
    // As `rsync` does, which leaves the other files alone.
    fs::rename(&disk, &own).and_then(|()| fs::copy(&own, &disk)).unwrap();
    lab.cli("guest shutdown g --force --timeout 0s").await.done();
    lab.cli("guest start g").await.assert_fails(3, "other files");
    fs::rename(&own, &disk).unwrap();
    lab.cli("guest start g").await.done();

    // An operator may mean just that.
    fs::rename(&disk, &own).and_then(|()| fs::copy(&own, &disk)).unwrap();
    lab.cli("guest shutdown g --force --timeout 0s").await.done();
    let word = lab.local_folder(A).join(format!(".accept-{A}"));
    fs::write(&word, "").unwrap();
    lab.cli("guest start g").await.done();
    assert!(!word.exists(), "one word accepts every later file");
}

#[tokio::test]
async fn a_local_folder_whose_owner_is_set_after_a_power_cut_boots() {
    let Some(lab) = lab_for("a folder whose owner is set", |_| {}).await else { return };
    let disks = json!([{"path": "g.raw", "storage": "local", "size": "1MiB"}]);
    lab.create(vm("g", "16MiB", json!({"disks": disks}))).await;
    let (folder, cut) = (lab.local_folder(A), lab.fault(FaultKind::PowerOff, A).await);
    let mut chown = std::process::Command::new("chown");
    assert!(chown.args(["-R", "--reference"]).args([&folder, &folder]).status().unwrap().success());
    lab.undo(cut).await.unwrap();
    lab.assert_lost("g").await;
    lab.cli("guest recover g --afresh").await.done();
}
