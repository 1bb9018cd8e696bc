//! An import drops nothing in silence, and its dry run foresees its refusals.

use super::*;
use crate::vms::backups::{await_line, type_in};

impl Rig {
    /// An imported VM's console lacks the boot, for which `shell` waits.
    async fn ask(&self, command: &str) -> String {
        let mark: u32 = rand::random();
        type_in(&self.lab, "g", &format!("echo {mark}\"=\"$({command})")).await;
        await_line(&self.lab, "g", &format!("{mark}=")).await
    }

    async fn assert_dry_run_foresees_the_import(&self, flags: &str) {
        let dry = self.take(&format!("--dry-run {flags}")).await;
        let real = self.take(flags).await;
        assert!(
            dry.code != 0 || real.code == 0,
            "the dry run has passed an import that fails: {real:?}"
        );
    }
}

#[tokio::test]
async fn a_boards_serial_number_is_kept_or_named_although_the_board_has_no_manufacturer() {
    let Some(rig) = Rig::start().await else { return };
    let board = "<sysinfo type='smbios'><baseBoard><entry name='serial'>LICENSED-17</entry>\
        </baseBoard></sysinfo><os><smbios mode='sysinfo'/>";
    rig.run_domain(&idle_domain("").replace("<os>", board));
    let taken = rig.take("--json").await;
    let is_kept_or_named = taken.stdout.contains("LICENSED-17") || taken.code != 0;
    assert!(is_kept_or_named, "the serial number is dropped in silence");
}

#[tokio::test]
async fn an_import_names_every_change_that_awaits_the_domains_next_boot() {
    let Some(rig) = Rig::start().await else { return };
    rig.run_domain(&idle_domain("").replace("<vcpu>1", "<vcpu current='1'>4"));
    sh("virsh dumpxml --inactive g >/run/defined.xml");
    for change in [
        "virsh setvcpus g 4 --config",
        "virsh blkdeviotune g vda --total-iops-sec 100 --config",
        "virt-xml g --edit --define --disk readonly=on",
    ] {
        sh(&format!("virsh define /run/defined.xml; {change}"));
        let dry = rig.take("--dry-run").await;
        assert!(
            dry.stdout.contains("next boot"),
            "a pending change is dropped in silence: {dry:?}"
        );
    }
}

#[tokio::test]
async fn a_domain_that_is_imported_while_it_shuts_down_for_a_reboot_boots_again() {
    let Some(mut rig) = Rig::start().await else { return };
    rig.linux.cmdline = rig.linux.cmdline.map(|it| it + " button=ignored");
    rig.boot(PLAIN).await;
    sh("virsh reboot g");
    if rig.take("").await.code == 0 {
        rig.lab.order_vm("g", "poweroff").unwrap();
        let has_booted = || rig.lab.vm_status("g").is_ok_and(|now| now.boots == 2);
        while !has_booted() {
            let runs =
                within(PATIENCE, async || rig.lab.show("g").await.state != GuestState::Stopped)
                    .await;
            assert!(runs, "the reboot has become a power-off");
        }
    }
}

#[tokio::test]
async fn an_imported_vm_gets_all_its_memory_if_the_import_says_so() {
    let Some(rig) = Rig::start().await else { return };
    let xml = PLAIN.replace("<memballoon model='none'", "<memballoon model='virtio'");
    rig.boot(&xml.replace(">128<", ">256<")).await;
    sh("virsh setmem g 192M --live --config");
    until("it is inflated", || sh("virsh dumpxml g").contains(">196608</currentMemory>")).await;
    if rig.take("--accept-loss limits").await.done().contains("gets all") {
        let has_all = async || {
            let total = rig.ask("grep MemTotal /proc/meminfo | tr -cd 0-9").await;
            total.parse::<u64>().unwrap() > 192 << 10
        };
        assert!(within(PATIENCE, has_all).await, "its balloon stays inflated");
    }
}

#[tokio::test]
async fn a_card_whose_link_is_down_works_once_that_loss_is_accepted() {
    let Some(rig) = Rig::start().await else { return };
    rig.boot(&PLAIN.replace("</interface>", "<mac address='52:54:00:00:00:01'/></interface>"))
        .await;
    sh("virsh domif-setlink g 52:54:00:00:00:01 down");
    if rig.take("--accept-loss devices").await.code == 0 {
        let ask = "ip link set eth0 up; cat /sys/class/net/eth0/carrier";
        let is_up = within(PATIENCE, async || rig.ask(ask).await == "1").await;
        assert!(is_up, "its card stays unplugged");
    }
}

#[tokio::test]
async fn an_import_leaves_no_bitmap_of_a_checkpoint_in_the_image() {
    let Some(rig) = Rig::start().await else { return };
    rig.run_domain(&idle_domain(&qcow2_disk("FOLDER/a.qcow2")));
    sh("virsh checkpoint-create-as g nightly --diskspec vda,checkpoint=no \
        --diskspec vdb,checkpoint=bitmap");
    if rig.take("--accept-loss other").await.code == 0 {
        let image = sh(&format!("qemu-img info -U {}/a.qcow2", rig.folder));
        assert!(!image.contains("nightly"), "the new VM's image stores a bitmap: {image}");
    }
}

#[tokio::test]
async fn a_dry_run_sees_an_internal_snapshot_in_a_local_disk() {
    let Some(rig) = Rig::start().await else { return };
    let image = format!("{}/g.qcow2", rig.lab.local_folder(A).display());
    sh(&format!("qemu-img create -q -f qcow2 {image} 4M; qemu-img snapshot -c old {image}"));
    rig.run_domain(&idle_domain(&qcow2_disk(&image)));
    rig.assert_dry_run_foresees_the_import("").await;
}

#[tokio::test]
async fn a_dry_run_sees_a_console_log_that_cannot_be_opened() {
    let Some(rig) = Rig::start().await else { return };
    rig.run_domain(&idle_domain(""));
    // No mode keeps root out, as that of virtlogd's files does an ordinary daemon.
    sh(&format!("cd {}; mv g.log old.log; mkdir g.log", rig.folder));
    rig.assert_dry_run_foresees_the_import("").await;
}

#[tokio::test]
async fn a_dry_run_sees_that_the_stream_of_a_card_with_packed_rings_will_not_load() {
    let Some(rig) = Rig::start().await else { return };
    rig.boot(&PLAIN.replace("</interface>", "<driver packed='on'/></interface>")).await;
    rig.assert_dry_run_foresees_the_import("--accept-loss devices").await;
}

#[tokio::test]
async fn an_import_finds_libvirts_modular_daemon() {
    let Some(rig) = Rig::start().await else { return };
    rig.run_domain(&idle_domain(""));
    sh("mv /run/libvirt/libvirt-sock /run/libvirt/virtqemud-sock; virsh domstate g");
    let dry = rig.take("--dry-run").await;
    assert!(dry.code == 0, "the socket of virtqemud is not found: {dry:?}");
}

#[tokio::test]
async fn a_paused_domain_that_was_saved_and_started_is_taken_over() {
    let Some(rig) = Rig::start().await else { return };
    rig.run_domain(&idle_domain(""));
    sh("virsh suspend g; virsh managedsave g; virsh start g; virsh suspend g");
    let taken = rig.take("").await;
    assert!(taken.code == 0, "a domain that a user has paused is refused: {taken:?}");
}
