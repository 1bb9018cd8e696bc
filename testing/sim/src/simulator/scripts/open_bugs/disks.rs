//! Old copies of a local disk that boot, and current ones that do not.

use super::super::local_disks::play_with_vm;
use super::*;
use crate::simulator::local_disks::Folder;

#[test]
#[should_panic(expected = "a disk that lacks a minute's writes boots")]
fn a_folder_that_is_rolled_back_by_a_minute_does_not_boot() {
    play_with_vm(|scene| async move {
        let (folder, old) = (scene.node(A).computer.local_folder.clone(), Folder::default());
        old.copy_from(&folder);
        sleep(ms(60_000)).await;
        let off = scene.fault(Kind::PowerOff, A, ms(1000)).await;
        sleep(ms(500)).await;
        folder.copy_from(&old);
        off.await.unwrap();
        sleep(ms(60_000)).await;
        let booted = scene.api().recover_guest("vm", afresh()).await;
        booted.expect_err("a disk that lacks a minute's writes boots");
    });
}

#[test]
#[should_panic(expected = "an obsolete disk boots")]
fn an_obsolete_disk_does_not_boot_although_the_hosts_that_know_so_are_excused() {
    play_with_vm(|scene| async move {
        let (folder, old) = (scene.node(A).computer.local_folder.clone(), Folder::default());
        let (files, ledger) =
            (scene.node(A).disk.files.lock().clone(), scene.fleet.store.memory.backup());
        old.copy_from(&folder);
        let id = scene.start(NewMigration { guest: "vm".into(), ..unhurried(B) }).await;
        assert_eq!(scene.outcome_of(&id).await, Outcome::Committed);
        sleep(ms(60_000)).await;
        for host in [B, C] {
            scene.fault(Kind::PowerOff, host, ms(300_000)).await;
        }
        let off = scene.fault(Kind::PowerOff, A, ms(1000)).await;
        sleep(ms(500)).await;
        folder.copy_from(&old);
        *scene.node(A).disk.files.lock() = files;
        scene.roll_back(ledger).await;
        off.await.unwrap();
        sleep(ms(60_000)).await;
        let others = Vec::from([B, C].map(String::from));
        let order = Recover { excuse: others.clone(), powered_off: others, ..afresh() };
        scene.api().recover_guest("vm", order).await.expect_err("an obsolete disk boots");
    });
}

#[test]
#[should_panic(expected = "its own current disk is called old")]
fn a_stopped_vms_copied_folder_boots_although_its_host_has_lost_its_notes() {
    play_with_vm(|scene| async move {
        let cut = Command::Shutdown { timeout: Duration::ZERO, force: true };
        scene.give(A, "vm", "off", cut).await.unwrap();
        sleep(ms(5000)).await;
        let (folder, copy) = (scene.node(A).computer.local_folder.clone(), Folder::default());
        copy.copy_from(&folder);
        let off = scene.fault(Kind::PowerOff, A, ms(1000)).await;
        sleep(ms(500)).await;
        folder.restore_from(&copy);
        scene.node(A).disk.files.lock().retain(|name, _| !name.contains("notes"));
        off.await.unwrap();
        sleep(ms(60_000)).await;
        if let Err(refusal) = scene.api().recover_guest("vm", afresh()).await {
            assert!(!refusal.detail.contains("from before"), "its own current disk is called old");
        }
    });
}
