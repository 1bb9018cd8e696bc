//! Backups of a running VM's disks, and restores of them.

use std::fs;
use std::os::unix::fs::FileExt;
use std::path::PathBuf;

use anyhow::ensure;
use futures_util::{StreamExt, TryStreamExt};
use stillpoint_api::{Backup, ConsoleCall, Firmware, NewBackup, backup_file};
use stillpoint_lab::{DataDisk, DiskKind};

use super::*;
use crate::vm_copies::{lab_for, linux};

/// Its guest counts on a shared disk the writes that it has flushed to another.
async fn lab_with_writer(name: &str, kind: DiskKind) -> Option<Lab> {
    let lab = lab_for("a backup of disks", |_| {}).await?;
    let least =
        DataDisk { kind, bytes: 0, fill: 1.0, write_bytes_s: Some(2 << 20), random_percent: 100 };
    let mut vm = lab.define_vm(name, "shell=1").unwrap();
    let disk = DataDisk { bytes: least.least_bytes().max(40 << 20) + (7 << 20), ..least };
    lab.add_data_disk(&mut vm, name, A, &disk).unwrap();
    lab.create(NewGuest { name: name.into(), ..linux(vm) }).await;
    status_once(&lab, name, |status| status.flushed > 0).await;
    Some(lab)
}

/// Returns how many it has flushed.
async fn await_writes(lab: &Lab) -> u64 {
    let before = status_once(lab, "g", |_| true).await.flushed;
    status_once(lab, "g", |now| now.flushed > before + 16).await.flushed
}

pub async fn type_in(lab: &Lab, guest: &str, line: &str) {
    let call = ConsoleCall { input: format!("{line}\n").into(), ..ConsoleCall::default() };
    lab.api.console(guest, call).await.unwrap();
}

/// Returns the rest of the line that begins so.
pub async fn await_line(lab: &Lab, guest: &str, start: &str) -> String {
    let wait = async {
        loop {
            let output = lab.api.console(guest, ConsoleCall::default()).await.unwrap_or_default();
            let text = String::from_utf8_lossy(&output.output).into_owned();
            if let Some((rest, _)) = text.split_once(start).and_then(|it| it.1.split_once('\n')) {
                return rest.trim().to_owned();
            }
            sleep(Duration::from_millis(100)).await;
        }
    };
    tokio::time::timeout(5 * PATIENCE, wait).await.expect(start)
}

/// Returns what the command has printed, as one line.
pub async fn shell(lab: &Lab, guest: &str, command: &str) -> String {
    let mark: u32 = rand::random();
    await_line(lab, guest, "checker: ready").await;
    type_in(lab, guest, &format!("echo {mark}\"=\"$({command})")).await;
    await_line(lab, guest, &format!("{mark}=")).await
}

/// The guest reads back every write that it has counted, which are at least `flushed`.
async fn assert_boots_whole(lab: &Lab, guest: &str, flushed: u64) {
    let command = "echo 1 verify | dd of=/dev/vda bs=4096 seek=1 conv=sync oflag=direct; \
        until dd if=/dev/vda bs=4096 count=1 iflag=direct 2>&- | grep verified=1; do sleep 0.2; done";
    let status = shell(lab, guest, command).await;
    let counted = status.split(' ').find_map(|it| it.strip_prefix("flushed=")?.parse().ok());
    assert!(status.contains(" errors=0 ") && counted >= Some(flushed), "{status} of {flushed}");
}

pub async fn take(lab: &Lab, folder: &Path) -> Backup {
    let ran = lab.cli(&format!("backup take g {} --json", folder.display())).await;
    serde_json::from_str(ran.done()).unwrap()
}

pub async fn qemu_img(words: &str, files: &[&Path]) {
    let mut command = tokio::process::Command::new("qemu-img");
    let said = command.args(words.split(' ')).args(files).output().await.unwrap();
    assert!(said.status.success(), "{words} {files:?}: {said:?}");
}

async fn data_disk(lab: &Lab) -> PathBuf {
    let guest = lab.show("g").await;
    lab.local_folder(&guest.host).join(&guest.vm.unwrap().disks[1].path)
}

#[tokio::test]
async fn the_documented_commands_work() {
    let Some(lab) = lab_with_writer("web", DiskKind::Local).await else { return };
    let page = include_str!("../../../../docs/disk-backups.md");
    let (recipe, dir) =
        (page.split("```").nth(1).unwrap().strip_prefix("sh\n").unwrap(), scratch());
    let mut said = String::new();
    for line in recipe.lines().map(|line| line.split('#').next().unwrap().trim()) {
        let mut command = lab.command(line.strip_prefix("stillpoint ").unwrap());
        said += run(command.current_dir(&dir)).await.done();
    }
    assert!(said.contains(": full") && said.contains(": incremental"), "{said}");
    assert_boots_whole(&lab, "web-2", 1).await;
}

#[tokio::test]
async fn each_backup_of_a_busy_vm_that_has_moved_boots_whole_once_its_host_is_gone() {
    let Some(lab) = lab_with_writer("g", DiskKind::Clone).await else { return };
    let (dir, mut taken) = (scratch(), Vec::new());
    for round in 0..4 {
        if round == 2 {
            lab.assert_commits(&lab.api.migrate(unhurried("g", B)).await.unwrap().id).await;
        }
        let (flushed, backup) = (await_writes(&lab).await, take(&lab, dir.path()).await);
        // Only a full one has the base, which is never written.
        let has_base = backup.disks[1].file_bytes > 64 << 20;
        assert_eq!([backup.parent.is_none(), has_base], [round % 2 == 0; 2], "{backup:?}");
        taken.push((flushed, backup.id));
    }
    let _dead = lab.fault(FaultKind::PowerOff, B).await;
    for (number, (flushed, id)) in taken.into_iter().enumerate() {
        let line = format!("backup restore . --backup {id} --host {A} --name r{number}");
        run(lab.command(&line).current_dir(&dir)).await.done();
        assert_boots_whole(&lab, &format!("r{number}"), flushed).await;
        lab.cli(&format!("guest delete r{number}")).await.done();
    }
}

#[tokio::test]
async fn a_late_reader_gets_the_instant_and_a_stalled_one_holds_up_neither_guest_nor_drain() {
    let Some(lab) = lab_with_writer("g", DiskKind::Shared).await else { return };
    let dir = scratch();
    let (then, fetched) = (dir.path().join("then"), dir.path().join("fetched"));
    let hold = lab.pause("g").await;
    let new = NewBackup { request_id: Some("once".into()), ..NewBackup::default() };
    let Backup { id, .. } = lab.api.begin_backup("g", new.clone()).await.unwrap();
    assert_eq!(lab.api.begin_backup("g", new).await.unwrap().id, id);
    refused(lab.api.begin_backup("g", NewBackup::default()).await, Code::AlreadyExists);
    qemu_img("convert -U -T none", &[&data_disk(&lab).await, &then]).await;
    lab.resume("g", hold.epoch).await;
    lab.bounce(FaultKind::Kill, A).await;
    await_writes(&lab).await;
    let open = async || Ok(lab.api.backup_file("g", &id, "disk1").await?);
    let chunks: Vec<_> = eventually("it opens", open).await.try_collect().await.unwrap();
    fs::write(&fetched, chunks.concat()).unwrap();
    qemu_img("check", &[&fetched]).await;
    qemu_img("compare", &[&fetched, &then]).await;

    let mut stalled = open().await.unwrap();
    stalled.next().await.unwrap().unwrap();
    await_writes(&lab).await;
    lab.resume("g", lab.pause("g").await.epoch).await;
    let (hosts, max_blackout) = (vec![A.into()], Some(unit("20s")));
    let drain = NewDrain { hosts, max_blackout, ..NewDrain::default() };
    lab.wait_for_drain(&lab.api.start_drain(drain).await.unwrap().id, DrainState::Done).await;
    assert!(stalled.try_collect::<Vec<_>>().await.is_err());
    refused(lab.api.backup("g", &id).await, Code::TooLate);
    assert_boots_whole(&lab, "g", 1).await;
}

#[tokio::test]
async fn an_incremental_has_discards_and_what_a_failed_one_had_and_a_broken_chain_is_refused() {
    let Some(lab) = lab_for("a chain of backups", |_| {}).await else { return };
    let mut vm = lab.define_vm("g", "shell=1").unwrap();
    vm.disks.push(lab.name_disk("g.data", DiskKind::Local));
    vm.disks[1].size = Some(unit("2GiB"));
    lab.create(linux(vm)).await;
    let dir = scratch();
    let cli = async |line: &str| run(lab.command(line).current_dir(&dir)).await;
    let file_of = |backup: &Backup| dir.path().join(backup_file(&backup.id, "disk1"));
    let write = |mib| format!("dd if=/bin/busybox of=/dev/vdb bs=1M count=1 seek={mib} conv=fsync");
    shell(&lab, "g", &format!("{}; {}", write(0), write(700))).await;
    let full = take(&lab, dir.path()).await;
    shell(&lab, "g", &format!("blkdiscard -l 524288 /dev/vdb; {}", write(2047))).await;
    for _ in 0..6 {
        let new = NewBackup { parent: Some(full.id.clone()), ..NewBackup::default() };
        let unread = lab.api.begin_backup("g", new).await.unwrap();
        shell(&lab, "g", &write(9)).await;
        cli(&format!("backup cancel g {}", unread.id)).await.done();
    }
    let next = take(&lab, dir.path()).await;
    assert!(next.parent == Some(full.id.clone()) && next.disks[1].file_bytes < 3 << 20, "{next:?}");
    qemu_img("compare -U", &[&file_of(&next), &data_disk(&lab).await]).await;

    // QEMU ends with a backup under way, and another program writes to the disk.
    lab.api.begin_backup("g", NewBackup::default()).await.unwrap();
    cli("guest shutdown g").await.done();
    super::power::until_off(&lab).await;
    cli("backup take g .").await.assert_fails(3, "is stopped");
    let scribble = |path| fs::File::options().write(true).open(path)?.write_all_at(b"?!", 1 << 20);
    scribble(data_disk(&lab).await).unwrap();

    let restore = format!("backup restore . --host {B} --name twin");
    cli(&format!("backup restore . --host {B}")).await.assert_fails(3, "there is a guest g");
    scribble(file_of(&full)).unwrap();
    for line in ["backup verify .", &restore] {
        cli(line).await.assert_fails(1, "is damaged");
    }
    fs::remove_file(dir.path().join(format!("{}.backup.json", full.id))).unwrap();
    cli(&restore).await.assert_fails(1, "which is missing");
    lab.check_local_folder(B, &[]).unwrap();

    cli("guest start g").await.done();
    status_once(&lab, "g", |status| status.boots == 2).await;
    let anew = take(&lab, dir.path()).await;
    fs::remove_file(file_of(&anew)).unwrap();
    assert_eq!(take(&lab, dir.path()).await.parent, None);
    let new = NewBackup { parent: Some(next.id), ..NewBackup::default() };
    assert_eq!(lab.api.begin_backup("g", new).await.unwrap().parent, None);
}

#[tokio::test]
async fn only_an_administrator_of_that_vm_reads_its_disks_which_include_its_variables() {
    let Some(lab) = lab_for("a backup of variables", |_| {}).await else { return };
    let nvram = Some(lab.name_disk("g.vars", DiskKind::Local));
    let mut vm = Vm { firmware: Firmware::Uefi, nvram, ..lab.define_vm("g", "shell=1").unwrap() };
    fs::write(lab.local_folder(A).join("seed"), [7; 4096]).unwrap();
    vm.disks.push(lab.name_disk("seed", DiskKind::Local));
    vm.disks[1].read_only = true;
    let labels = [("tenant".into(), "a".into())].into();
    lab.create(NewGuest {
        labels,
        memory: unit("256MiB"),
        state: Some(GuestState::Paused),
        ..linux(vm)
    })
    .await;
    lab.create(small("other")).await;
    refused(lab.api.begin_backup("other", NewBackup::default()).await, Code::Invalid);
    let client_of = async |flags: &str| {
        let issued = lab.cli(&format!("token create job --json --scope {flags}")).await.json();
        lab.bearing(&serde_json::from_value(issued).unwrap(), CONTROLLER)
    };
    let owner = client_of("admin --label tenant=a").await;
    let id = owner.begin_backup("g", NewBackup::default()).await.unwrap().id;
    for stranger in [client_of("holds").await, client_of("admin --label tenant=b").await] {
        refused(stranger.begin_backup("g", NewBackup::default()).await, Code::Forbidden);
        refused(stranger.backup_file("g", &id, "disk0").await.map(drop), Code::Forbidden);
        refused(stranger.end_backup("g", &id).await, Code::Forbidden);
    }
    owner.end_backup("g", &id).await.unwrap();

    let dir = scratch();
    let id = take(&lab, dir.path()).await.id;
    lab.cli("guest delete g").await.done();
    run(lab.command(&format!("backup restore . --host {B}")).current_dir(&dir)).await.done();
    for (old, disk) in [("g.vars", "nvram"), ("seed", "disk1")] {
        let saved = dir.path().join(backup_file(&id, disk));
        qemu_img("compare", &[&saved, &lab.local_folder(A).join(old)]).await;
    }
    assert_eq!(shell(&lab, "g", "cat /sys/block/vdb/ro; od -An -N1 -tx1 /dev/vdb").await, "1 07");
}

#[tokio::test]
async fn an_agent_freezes_the_guest_which_thaws_even_on_another_host_and_without_daemons() {
    let Some(lab) = lab_for("a freeze", |_| {}).await else { return };
    let mut vm = Vm { guest_agent: true, ..lab.define_vm("g", "shell=1").unwrap() };
    vm.disks.push(lab.name_disk("g.data", DiskKind::Shared));
    vm.disks[1].size = Some(unit("8MiB"));
    lab.create(linux(vm)).await;
    shell(&lab, "g", "mkdir /mnt; mke2fs /dev/vdb >&-; mount -t ext4 /dev/vdb /mnt").await;
    let dir = scratch();
    let plain = take(&lab, dir.path()).await;
    assert!(!plain.frozen && plain.freeze_failure.unwrap().contains("no agent listens"));

    type_in(&lab, "g", "/agent & echo $((6*7))-unflushed >/mnt/file").await;
    shell(&lab, "g", "until ls -l /proc/$!/fd | grep vport; do sleep 0.1; done").await;
    let (frozen, flat) = (take(&lab, dir.path()).await, dir.path().join("flat"));
    assert!(frozen.frozen, "{frozen:?}");
    qemu_img("convert", &[&dir.path().join(backup_file(&frozen.id, "disk1")), &flat]).await;
    assert!(String::from_utf8_lossy(&fs::read(flat).unwrap()).contains("42-unflushed"));

    // The agent hangs with its guest frozen, until that is on the other host.
    let hook = "echo is\\ frozen; \
        until dd if=/dev/vda bs=4096 skip=1 count=1 iflag=direct 2>&- | grep -q go; do sleep 0.2; done; \
        (touch /mnt/file; echo is\\ thawed) &";
    shell(&lab, "g", &format!("echo '{hook}' >/frozen")).await;
    let (ended, ()) = tokio::join!(lab.api.begin_backup("g", NewBackup::default()), async {
        await_line(&lab, "g", "is frozen").await;
        let hold = lab.pause("g").await;
        lab.assert_commits(&lab.api.migrate(unhurried("g", B)).await.unwrap().id).await;
        lab.resume("g", hold.epoch).await;
    });
    assert!(!ended.is_ok_and(|backup| backup.frozen));
    let _dead = [lab.fault(FaultKind::Kill, CONTROLLER).await, lab.fault(FaultKind::Kill, B).await];
    lab.order_vm("g", "go").unwrap();
    eventually("it thaws", async || {
        ensure!(fs::read_to_string(lab.log_of_vm("g"))?.contains("is thawed"));
        Ok(())
    })
    .await;
}
