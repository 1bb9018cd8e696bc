//! Known issues of imports and exports. Each test is expected to fail.

use stillpoint_libvirt::{Choices, translate};

use super::*;

#[tokio::test]
#[should_panic(expected = "the snapshot cannot be loaded")]
async fn an_exported_domain_is_reverted_to_a_snapshot() {
    let Some(rig) = Rig::start().await else { return };
    rig.create_idle(&format!("--disk qcow2:{}/a.qcow2", rig.folder)).await;
    rig.give_back("").await.done();
    sh("virsh snapshot-create-as g before");
    assert!(attempt("virsh snapshot-revert g before"), "the snapshot cannot be loaded");
}

#[tokio::test]
#[should_panic(expected = "it cannot be given back")]
async fn a_vm_whose_scsi_disk_has_no_serial_number_is_given_back() {
    let Some(rig) = Rig::start().await else { return };
    rig.create_idle(&format!("--disk {}/g.disk,bus=scsi", rig.folder)).await;
    rig.assert_is_given_back().await;
}

#[tokio::test]
#[should_panic(expected = "a running domain with the host's CPU is refused")]
async fn a_running_domain_that_has_the_hosts_own_cpu_can_be_taken_over() {
    let Some(rig) = Rig::start().await else { return };
    rig.run_domain(&idle_domain(""));
    // Only KVM runs such a domain.
    let (xml, offer) = (sh("virsh dumpxml g"), rig.lab.host(A).await.qemu.unwrap());
    let cpu = &xml[xml.find("<cpu ").unwrap()..xml.find("</cpu>").unwrap()];
    let xml = xml.replace(cpu, "<cpu mode='host-passthrough'>");
    let choices = Choices { is_live: true, ..Choices::default() };
    translate(&xml, &choices, &[offer]).expect("a running domain with the host's CPU is refused");
}
