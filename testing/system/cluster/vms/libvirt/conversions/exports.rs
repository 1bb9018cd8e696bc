//! VMs of all kinds are given back, and the domain lacks nothing afterwards.

use serde_json::json;
use stillpoint_libvirt::{Leaving, write_domain};

use super::*;
use crate::vm_files::{idle_image, vm};

impl Rig {
    /// Moves a clone to B, where a default ACL lets libvirt's user in. Returns that user's rights.
    async fn rights_after_a_move(&self, path: &str) -> String {
        let [from, to] = [A, B].map(|host| self.lab.local_folder(host).display().to_string());
        sh(&format!(
            "setfacl -m d:u:4242:rwX {to}; cd {from}; mkdir bases; truncate -s 1M bases/os"
        ));
        self.create_idle("--disk local:qcow2:g.qcow2,size=1MiB,backing=bases/os").await;
        self.lab.assert_commits(&self.lab.api.migrate(unhurried("g", B)).await.unwrap().id).await;
        self.lab.assert_tidy().await;
        sh(&format!("getfacl --access --all-effective {to}/{path} | grep :4242:"))
    }
}

#[tokio::test]
async fn the_folder_of_a_base_that_a_move_has_brought_keeps_its_default_acl() {
    let Some(rig) = Rig::start().await else { return };
    let rights = rig.rights_after_a_move("bases").await;
    assert!(
        rights.trim().ends_with('x'),
        "libvirt's user cannot enter the base's folder: {rights}"
    );
}

/// libvirt would take the base for its own, and the host's other clones would lose it.
#[tokio::test]
async fn a_base_that_a_move_has_brought_keeps_its_default_acl() {
    let Some(rig) = Rig::start().await else { return };
    let rights = rig.rights_after_a_move("bases/os").await;
    assert!(rights.contains("effective:r"), "the base's ACL is masked: {rights}");
}

#[tokio::test]
async fn a_hook_can_tell_an_export_from_a_move() {
    let hook = "#!/bin/sh\nenv | grep ^STILLPOINT_ | grep -v -e _VM= -e _URI= >/run/env.$1\n";
    let Some(rig) = Rig::with_hook(Some(hook)).await else { return };
    rig.create_idle(&format!("--disk {}/g.disk", rig.folder)).await;
    rig.give_back("").await.done();
    rig.lab.assert_tidy().await;
    if within(PATIENCE, async || attempt("test -s /run/env.cleanup")).await {
        let is_told = attempt("grep -qi -e export -e libvirt /run/env.cleanup");
        assert!(is_told, "the hook is told to clean up under a running domain");
    }
}

#[tokio::test]
async fn an_export_keeps_or_names_a_clock_that_is_in_local_time() {
    let Some(rig) = Rig::start().await else { return };
    let guest = vm("g", "32MiB", json!({"disks": [{"path": idle_image(&rig.lab, "idle")}]}));
    rig.lab.create(NewGuest { clock_offset_s: Some(7200), ..guest }).await;
    let is_named = rig.give_back("").await.done().contains("clock");
    let is_kept = !sh("virsh dumpxml --inactive g").contains("offset='utc'");
    assert!(is_named || is_kept, "its time zone is dropped in silence");
}

#[tokio::test]
async fn a_vm_with_a_cd_is_given_back() {
    let Some(rig) = Rig::start().await else { return };
    rig.create_idle(&format!("--disk cdrom:{}/seed.iso", rig.folder)).await;
    rig.assert_is_given_back().await;
}

#[tokio::test]
async fn a_domain_with_the_smaller_uefi_firmware_is_given_back() {
    let Some(rig) = Rig::start().await else { return };
    sh(&format!("cp /usr/share/OVMF/OVMF_VARS.fd {}/vars", rig.folder));
    let firmware = "<loader readonly='yes' type='pflash'>/usr/share/OVMF/OVMF_CODE.fd</loader>\
        <nvram>FOLDER/vars</nvram></os>";
    rig.run_domain(&idle_domain("").replace("</os>", firmware));
    rig.take("").await.done();
    rig.assert_is_given_back().await;
}

#[tokio::test]
async fn a_card_on_open_vswitch_is_written_as_libvirt_takes_it_or_is_refused() {
    let Some(rig) = Rig::start().await else { return };
    rig.create_idle(&format!("--disk {}/g.disk --nic br0", rig.folder)).await;
    let mut vm = json!(rig.lab.show("g").await.vm.unwrap());
    let card = vm["nics"][0].as_object_mut().unwrap();
    card.remove("bridge");
    card.insert("network".into(), "br-int".into());
    card.insert("port".into(), "4c4c4544-0042-4a10-8054-b4c04f564d31".into());
    let vm = &serde_json::from_value(vm).unwrap();
    let leaving = Leaving {
        name: "g",
        id: 1,
        vcpus: 1,
        memory_bytes: 32 << 20,
        vm,
        sizes: &Default::default(),
        clock_offset_s: 0,
    };
    let xml = write_domain(&leaving).map_or(String::new(), |written| written.defined);
    let has_both = xml.contains("<virtualport") && xml.contains("<filterref");
    assert!(!has_both, "libvirt takes no filter on a port of Open vSwitch: {xml}");
}
